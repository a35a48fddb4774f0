//! The checks pass an honest system, and catch wrong answers and cooked books.

mod bank;

use std::sync::Arc;
use std::time::Duration;

use self::bank::{Bank, Vault, Vice};

use crate::check::{Audit, Books, Page, Referee};
use crate::job::{Kind, Population, Ticket};
use crate::load::{GivenUp, Load, Summary};
use crate::traffic::{Class, Plan, Shape, Share, Source, Stream, Traffic};

fn population() -> Population {
    Population::of_savings(100).with_global_promo(30_001)
}

async fn run(vice: Vice) -> (Vault, Vec<Page>, Summary) {
    run_on(population(), vice).await
}

/// A second of every kind of request.
async fn run_on(population: Population, vice: Vice) -> (Vault, Vec<Page>, Summary) {
    let streams = vec![
        Stream::constant(Source::Cities, 10_000.0),
        Stream::constant(Source::HotRides, 500.0),
        Stream::constant(Source::UniformTransfers, 500.0),
        Stream::constant(Source::Tariffs, 20.0),
    ];
    let shape = Shape { read_only_share: 0.3, reads_tariff: true, ..Shape::default() };
    let patience = Duration::from_millis(300);
    let plan = Plan {
        warm_up_s: 0,
        length_s: 1,
        streams,
        shape,
        event_s: 1..1,
        patience,
        busy_s: 0..0,
        is_loss_known: Default::default(),
    };
    let referee = Arc::new(Referee::new(population.clone()));
    let given_up = match vice {
        Vice::AwaitsACancel => GivenUp::CancelledAfter(Duration::ZERO),
        _ => GivenUp::CancelledAtTheEnd,
    };
    let load = Load::new(Traffic::new(plan, population.clone(), 4), referee, given_up);
    let (bank, mut ledger) = (Bank::new(&population, vice), Vec::new());
    let (shared, whole) = (bank.clone(), Share { index: 0, count: 1 });
    let timeline = load.drive(whole, 2, 1, &mut ledger, move || Ok(shared.clone())).await.unwrap();
    let vault = bank.0.lock().unwrap().clone();
    (vault, ledger, timeline.summary(&Class::ALL, 0..3600))
}

fn audit(vault: &Vault, ledger: &[Page]) -> Books {
    let population = population();
    let mut audit = Audit::new(&population, ledger);
    vault.receipts.iter().for_each(|(ticket, receipt)| audit.receipt(*ticket, receipt));
    vault.balances.iter().for_each(|(account, cents)| audit.balance(*account, *cents));
    let books = audit.finish();
    let shared = audit_in_shares(vault, ledger);
    assert_eq!(shared.violations.count == 0, books.violations.count == 0, "{shared:?} {books:?}");
    books
}

/// Each of two generators has half of the pages, and reads half of the books.
fn audit_in_shares(vault: &Vault, ledger: &[Page]) -> Books {
    let (population, (low, high)) = (population(), ledger.split_at(ledger.len() / 2));
    let [mut totals, others] = [(0, low), (1, high)].map(|(index, pages)| {
        let mut audit = Audit::of_share(&population, pages);
        for (ticket, receipt) in vault.receipts.iter().skip(index).step_by(2) {
            audit.receipt(*ticket, receipt);
        }
        for (account, cents) in vault.balances.iter().skip(index).step_by(2) {
            audit.balance(*account, *cents);
        }
        audit.finish_share(Share { index, count: 2 })
    });
    totals.merge(serde_json::from_str(&serde_json::to_string(&others).unwrap()).unwrap());
    totals.judge()
}

#[track_caller]
fn assert_caught(books: &Books, complaint: &str) {
    let examples = &books.violations.examples;
    assert!(examples.iter().any(|found| found.contains(complaint)), "{complaint}: {examples:#?}");
}

#[tokio::test]
async fn an_honest_bank_passes_though_messages_are_lost() {
    let (vault, ledger, summary) = run(Vice::LosesMessages).await;
    let books = audit(&vault, &ledger);
    assert_eq!(books.violations.examples, [""; 0]);
    assert_eq!(books.receipts, vault.receipts.len() as u64);
    assert_eq!(vault.balances[&Kind::Promo.account(population().global_promo())], 0);
    assert_eq!(summary.due, summary.committed + summary.aborted + summary.unanswered);
    assert!(summary.aborted > 0 && summary.unanswered > 0, "{summary:?}");
    assert_eq!(summary.p99_ms, f64::INFINITY);
}

#[tokio::test]
async fn ids_that_would_be_forgotten_are_cancelled_while_the_load_goes_on() {
    let ended = tokio::time::timeout(Duration::from_secs(120), run(Vice::AwaitsACancel)).await;
    let (vault, ledger, summary) = ended.expect("no id was cancelled before the load had ended");
    assert_eq!(audit(&vault, &ledger).violations.examples, [""; 0]);
    assert!(summary.unanswered > 0, "{summary:?}");
}

#[tokio::test]
async fn wrong_answers_are_caught() {
    let cases = [
        (Vice::ForgetsIds, "copies"),
        (Vice::ChangesReplays, "its copies disagree"),
        (Vice::OverchargesFees, "the fee is wrong"),
        (Vice::AbortsGoodRides, "aborted, yet its riders can pay"),
        (Vice::DrawsOnStaleBudget, "it drew on a stale budget"),
        (Vice::ReadsStaleFees, "it read stale fees"),
        (Vice::ReadsStaleTariff, "it read a stale tariff"),
        (Vice::CommitsAfterCancel, "did not commit, yet has a receipt"),
    ];
    for (vice, complaint) in cases {
        let (vault, ledger, _) = run(vice).await;
        assert_caught(&audit(&vault, &ledger), complaint);
    }
}

#[tokio::test]
async fn a_budget_that_is_a_counter_must_be_spent_to_the_cent() {
    let books = async |vice| {
        let (vault, ledger, _) = run_on(population().with_counters(true), vice).await;
        audit(&vault, &ledger)
    };
    assert_eq!(books(Vice::None).await.violations.examples, [""; 0]);
    assert_caught(&books(Vice::StrandsBudget).await, "gave a short discount, yet is not empty");
}

type Recipe = fn(&mut Vault);

/// All but the first leave the total of money as it was.
const RECIPES: [(&str, Recipe); 9] = [
    ("money is not conserved", |vault| vault.post([(Kind::Driver.account(3), 1)])),
    ("differs from its receipts by +1", |vault| {
        vault.post([(Kind::Driver.account(3), 1), (Kind::Wallet.account(3), -1)]);
    }),
    ("differs from its receipts by -1", |vault| {
        vault.post([(Kind::Savings.account(3), 1), (Kind::Savings.account(4), -1)]);
    }),
    ("is negative", |vault| {
        let promo = Kind::Promo.account(population().global_promo());
        vault.post([(promo, -300), (Kind::Driver.account(3), 300)]);
    }),
    ("is missing", |vault| {
        let idle = vault.balances.iter().find(|(at, cents)| at.kind == Kind::Fees && **cents == 0);
        vault.balances.remove(&idle.unwrap().0.clone());
    }),
    ("committed, yet has no receipt", |vault| {
        let (_, receipt) = vault.receipts.pop().unwrap();
        vault.post(receipt.postings().map(|(account, cents)| (account, -cents)));
    }),
    ("has a second receipt", |vault| {
        let (ticket, receipt) = vault.receipts[0].clone();
        vault.post(receipt.postings());
        vault.receipts.push((ticket, receipt));
    }),
    ("did not commit, yet has a receipt", |vault| {
        let (_, receipt) = vault.receipts[0].clone();
        vault.post(receipt.postings());
        vault.receipts.push((Ticket { page: 0, line: u32::MAX }, receipt));
    }),
    ("has a receipt that differs from its answer", |vault| {
        let (_, receipt) = &mut vault.receipts[0];
        receipt.fee += 1;
        let (city, driver) =
            (Kind::Fees.account(receipt.city), Kind::Driver.account(receipt.driver));
        vault.post([(city, 1), (driver, -1)]);
    }),
];

#[tokio::test]
async fn cooked_books_are_caught() {
    let (honest, ledger, _) = run(Vice::None).await;
    assert_eq!(audit(&honest, &ledger).violations.count, 0);
    for (complaint, cook) in RECIPES {
        let mut cooked = honest.clone();
        cook(&mut cooked);
        assert_caught(&audit(&cooked, &ledger), complaint);
    }
}
