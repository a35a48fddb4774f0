//! Importing the opening balances, and exporting the books for an audit.
//!
//! Keys that other runs or other users left in the cluster are passed over.

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use arrayvec::ArrayVec;
use futures::{Stream, TryStreamExt, stream};
use indicatif::ProgressBar;
use leaseflow_client::{Client, Operation, Value, new_id};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};
use tokio::task::{JoinSet, spawn_blocking};
use tokio_util::io::StreamReader;
use uuid::Uuid;

use super::{Testbed, history};
use crate::check::Audit;
use crate::job::{Account, DISCOUNT_CENTS, Kind, Names, Population, Receipt, Ticket, fee_percent};

const BATCH_KEYS: u32 = 1000;
const IMPORTS_AT_ONCE_PER_WORKER: usize = 8;
/// Unless there are more workers. More would only wait for the store.
const IMPORTS_AT_ONCE_MAX: usize = 64;
/// Of each string that pads a value, with its quotes and its comma.
const NOTE_BYTES: u32 = 64;
/// An export is parsed in pieces of about this size, on this many threads.
const PIECE_BYTES: usize = 256 << 10;
const PARSERS_MAX: usize = 16;

impl Testbed {
    /// Deals the accounts to the workers in turn, with no regard for who will use them.
    pub(super) async fn open_accounts(
        &self,
        names: Names,
        population: &Population,
        progress: &ProgressBar,
    ) -> Result<()> {
        let fee_percent = fee_percent(Some(0));
        let tariff = format!(r#"{{"version":0,"feePercent":{fee_percent}}}"#);
        self.clients[0].import([(format!("tariff:{}", names.tariff()), tariff.into())]).await?;
        let opened = names.books_note("opened");
        if self.clients[0].get(&opened).await?.is_some() {
            let promo = Kind::Promo.account(population.global_promo());
            let pair = (names.key(promo), opening_value(population, promo));
            return Ok(self.clients[0].import([pair]).await?);
        }

        // Old rides go first, so that the accounts are as near the top of the tables as use
        // would have left them.
        let population = Arc::new(population.clone());
        let shared = population.clone();
        let old_rides = move |numbers| history::batches(names, &shared, numbers);
        self.load(population.old_ride_count(), old_rides, progress)
            .await
            .context("cannot load the old receipts")?;
        for kind in Kind::ALL {
            let shared = population.clone();
            let accounts = move |indexes: Range<u32>| {
                let pair = |account| (names.key(account), opening_value(&shared, account));
                let pairs = indexes.map(|index| pair(kind.account(index))).collect();
                Ok([Operation::Import { id: new_id(), pairs }])
            };
            self.load(population.count(kind), accounts, progress)
                .await
                .context("cannot open the accounts")?;
        }
        if self.part.count > 1 {
            eprintln!("opened part {} of the accounts", self.part.index + 1);
        }
        self.meet(names, "loaded").await?;
        self.leave_note(&opened, &()).await
    }

    /// Loads this part's share of `count` things, whose `batches` are made on every core. Each
    /// worker takes the next when it has room.
    async fn load<const N: usize>(
        &self,
        count: u32,
        batches: impl Fn(Range<u32>) -> Result<[Operation; N]> + Clone + Send + 'static,
        progress: &ProgressBar,
    ) -> Result<()> {
        let [start, stride] =
            [self.part.index, self.part.count].map(|it| it as u64 * u64::from(BATCH_KEYS));
        let (next, mut loaders) = (Arc::new(AtomicU64::new(start)), JoinSet::new());
        let clients = self.part.of(&self.clients);
        let at_once = (IMPORTS_AT_ONCE_PER_WORKER * clients.len()).min(IMPORTS_AT_ONCE_MAX);
        for client in clients.iter().cycle().take(at_once.max(clients.len())) {
            let (client, next) = (Client::clone(client), next.clone());
            let (batches, progress) = (batches.clone(), progress.clone());
            loaders.spawn(async move {
                while let Ok(first) = u32::try_from(next.fetch_add(stride, Relaxed))
                    && first < count
                {
                    let size = BATCH_KEYS.min(count - first);
                    for batch in batches(first..first + size)? {
                        client.load(batch).await?;
                        progress.inc(size.into());
                    }
                }
                anyhow::Ok(())
            });
        }
        while let Some(loaded) = loaders.join_next().await {
            loaded??;
        }
        Ok(())
    }

    pub(crate) async fn balance(&self, key: &str) -> Result<i64> {
        let value = self.clients[0].get(key).await?.with_context(|| format!("{key} is gone"))?;
        Ok(cents_in(str::from_utf8(&value)?)?)
    }

    pub(super) async fn export_books(
        &self,
        names: Names,
        audit: &mut Audit<'_>,
        progress: &ProgressBar,
    ) -> Result<()> {
        let pieces =
            stream::select_all(self.export_together(names).await?.into_iter().map(|share| {
                Box::pin(whole_lines(StreamReader::new(share.map_err(io::Error::other))))
            }));
        let population = Arc::new(audit.population.clone());
        let parse = async |text: String| {
            let population = population.clone();
            let entries =
                move || text.lines().map(|line| Entry::of_line(line, names, &population)).collect();
            io::Result::<Vec<Entry>>::Ok(spawn_blocking(entries).await?)
        };
        let mut parsed = pin!(pieces.map_ok(parse).try_buffer_unordered(PARSERS_MAX));
        while let Some(entries) = parsed.try_next().await? {
            progress.inc(entries.len() as u64);
            entries.into_iter().for_each(|entry| entry.enter(audit));
        }
        Ok(())
    }
}

/// Cuts `source` into pieces that each end where a line does.
fn whole_lines(source: impl AsyncBufRead + Unpin) -> impl Stream<Item = io::Result<String>> {
    stream::try_unfold(source, async |mut source| {
        let mut piece = Vec::with_capacity(2 * PIECE_BYTES);
        (&mut source).take(PIECE_BYTES as u64).read_to_end(&mut piece).await?;
        source.read_until(b'\n', &mut piece).await?;
        let text = String::from_utf8(piece).map_err(io::Error::other)?;
        Ok((!text.is_empty()).then_some((text, source)))
    })
}

fn opening_value(population: &Population, account: Account) -> Value {
    let cents = population.opening_cents(account);
    match account.kind {
        kind if population.is_counter(kind) => cents.to_string().into(),
        Kind::Promo => format!(r#"{{"cents":{cents},"centsPerRide":{DISCOUNT_CENTS}}}"#).into(),
        _ if population.padding_bytes(account) > 0 => {
            // Many short strings that hardly compress, as a long history would be.
            let note =
                |_| format!("{:032x}{:029x}", rand::random::<u128>(), rand::random::<u128>() >> 12);
            let notes: Vec<_> =
                (0..population.padding_bytes(account) / NOTE_BYTES).map(note).collect();
            serde_json::json!({ "cents": cents, "notes": notes }).to_string().into()
        }
        _ => format!(r#"{{"cents":{cents}}}"#).into(),
    }
}

#[derive(Deserialize)]
struct Line<'a> {
    #[serde(borrow)]
    key: Cow<'a, str>,
    value: &'a RawValue,
    #[serde(rename = "sortKey")]
    sort_key: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct FiledRide<'a> {
    driver: &'a str,
    fare: u32,
    discount: u32,
}

#[derive(Deserialize)]
struct Balance {
    cents: i64,
}

/// Reads a counter, or an ordinary account.
fn cents_in(value: &str) -> serde_json::Result<i64> {
    value.parse().or_else(|_| Ok(serde_json::from_str::<Balance>(value)?.cents))
}

#[derive(Deserialize)]
struct StoredReceipt<'a> {
    #[serde(borrow)]
    riders: ArrayVec<&'a str, 4>,
    shares: ArrayVec<u32, 4>,
    driver: &'a str,
    city: &'a str,
    promo: Option<&'a str>,
    fare: u32,
    discount: u32,
    fee: u32,
}

impl StoredReceipt<'_> {
    /// `None` unless every name in it is this run's.
    fn resolve(self, names: Names) -> Option<Receipt> {
        let Self { shares, fare, discount, fee, .. } = self;
        let riders = self.riders.iter().map(|name| names.index(name)).collect::<Option<_>>()?;
        let (driver, city) = (names.index(self.driver)?, names.index(self.city)?);
        let promo = self.promo.map_or(Some(None), |name| names.index(name).map(Some))?;
        Some(Receipt { riders, shares, driver, city, promo, fare, discount, fee })
    }
}

/// What one line of an export means to this run.
#[derive(Debug)]
enum Entry {
    Balance(Account, i64),
    Receipt(Ticket, Box<Receipt>),
    ReceiptOfOtherRun(Box<Receipt>),
    OldReceipt(u32),
    Filed(Ticket, [u32; 4]),
    Unrelated,
    /// No workflow of this run could have written this line.
    Strange(String),
}

impl Entry {
    fn of_line(line: &str, names: Names, population: &Population) -> Self {
        Self::parse(line, names, population).unwrap_or_else(|| Self::Strange(line.to_owned()))
    }

    fn parse(line: &str, names: Names, population: &Population) -> Option<Self> {
        let Line { key, value, sort_key } = serde_json::from_str(line).ok()?;
        if let Some(sort_key) = sort_key {
            let id = serde_json::from_str::<(u64, &str)>(sort_key.get()).ok();
            let ticket = id.and_then(|(_, id)| names.ticket(Uuid::try_parse(id).ok()?));
            let Some(ticket) = ticket else { return Some(Self::Unrelated) };
            let FiledRide { driver, fare, discount } = serde_json::from_str(value.get()).ok()?;
            let rider = names.index(key.strip_prefix("rides:")?)?;
            return Some(Self::Filed(ticket, [rider, names.index(driver)?, fare, discount]));
        }
        if let Some(account) = names.account(&key) {
            return Some(Self::Balance(account, cents_in(value.get()).ok()?));
        }
        let Some(id) = key.strip_prefix("receipt:") else { return Some(Self::Unrelated) };
        let id = Uuid::try_parse(id).ok();
        if let Some(number) = id.and_then(|id| names.old_number(id)) {
            let is_unchanged =
                value.get().as_bytes() == history::receipt(names, population, number);
            return is_unchanged.then_some(Self::OldReceipt(number));
        }
        let ticket = id.and_then(|id| names.ticket(id));
        let stored = serde_json::from_str::<StoredReceipt<'_>>(value.get()).ok();
        match (ticket, stored.and_then(|stored| stored.resolve(names)).map(Box::new)) {
            (Some(ticket), Some(receipt)) => Some(Self::Receipt(ticket, receipt)),
            (None, None) => Some(Self::Unrelated),
            (None, Some(receipt)) if names.is_shared() => Some(Self::ReceiptOfOtherRun(receipt)),
            (Some(_), None) | (None, Some(_)) => None,
        }
    }

    fn enter(self, audit: &mut Audit<'_>) {
        match self {
            Self::Balance(account, cents) => audit.balance(account, cents),
            Self::Receipt(ticket, receipt) => audit.receipt(ticket, &receipt),
            Self::ReceiptOfOtherRun(receipt) => audit.receipt_of_other_run(*receipt),
            Self::OldReceipt(number) => audit.old_receipt(number),
            Self::Filed(ticket, facts) => audit.filed(ticket, facts),
            Self::Unrelated => {}
            Self::Strange(line) => {
                audit.object(format!("the export has a line that should not be there: {line}"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_that_names_our_accounts_under_a_strange_id_is_not_passed_over() {
        let (ours, theirs) = (Names::fresh(), Names::fresh());
        let line = |ids: Names, accounts: Names| {
            let (id, name) = (ids.id(Ticket { page: 0, line: 0 }), accounts.name(0));
            let receipt = serde_json::json!({
                "riders": [name], "shares": [500], "driver": name, "city": name,
                "fare": 500, "discount": 0, "fee": 100,
            });
            serde_json::json!({ "key": format!("receipt:{id}"), "value": receipt }).to_string()
        };
        let entry =
            |ids, accounts| Entry::of_line(&line(ids, accounts), ours, &Population::of_savings(0));
        assert!(matches!(entry(ours, ours), Entry::Receipt(..)));
        assert!(matches!(entry(theirs, theirs), Entry::Unrelated));
        assert!(matches!(entry(theirs, ours), Entry::Strange(_)));
        assert!(matches!(entry(ours, theirs), Entry::Strange(_)));
    }

    #[test]
    fn an_old_receipt_must_be_there_once_and_unchanged() {
        let (names, population) = (Names::fresh(), Population::of_savings(0).with_old_rides(4));
        let mut audit = Audit::new(&population, &[]);
        for (id, value) in [(0, 0), (1, 1), (1, 1), (2, 3), (3, 3)] {
            let value = String::from_utf8(history::receipt(names, &population, value)).unwrap();
            let line = format!(r#"{{"key":"receipt:{}","value":{value}}}"#, names.old_id(id));
            Entry::of_line(&line, names, &population).enter(&mut audit);
        }
        let books = audit.finish();
        let complaints = ["1 has a receipt too many", "should not be there", "2 has lost"];
        assert!(
            books.violations.examples.iter().zip(complaints).all(|(it, part)| it.contains(part))
        );
        assert_eq!(books.old_receipts, 3);
    }
}
