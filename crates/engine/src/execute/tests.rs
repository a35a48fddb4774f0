//! The escrow against the plain meaning of a counter, with several workers taking turns.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::limits::{IMPORT_KEYS_MAX, KEY_BYTES_MAX, WORKFLOW_KEYS_MAX};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::portion::{AMOUNT_MAX, Era, numbers};
use leaseflow_protocol::workflow::{self, NotACounter, Stop, count_of};
use leaseflow_protocol::{Key, Space, Value};
use proptest::collection::vec;
use proptest::prelude::*;

use super::api::Api;
use crate::ids::Priority;
use crate::layers::counters::{Counters, ESCROWS_MAX, Owner, Split, merge};
use crate::layers::expiry::Expiry;
use crate::layers::queues::Sender;
use crate::transaction::{Cell, Transaction};

const COUNTERS: [&str; 2] = ["fees", "budget"];
/// Each miss teaches a run something, and there is only so much to learn.
const RUNS_MAX: usize = 16;

#[derive(Clone, Debug)]
enum Call {
    Add(u64),
    Take(u64),
    Get,
    Set(Option<String>),
    /// Adds to its first number with a get and a put. It vouches for that, unless it tells the sum.
    Credit {
        amount: i64,
        tells: bool,
        renames: bool,
    },
}

#[derive(Clone, Debug)]
struct Turn {
    worker: u8,
    escrow_owner: u8,
    calls: Vec<(&'static str, Call)>,
    /// For each counter, whether its key and this worker's escrow are gathered at first.
    hints: [(bool, bool); 2],
    is_contended: bool,
    aborts: bool,
    /// Its view has no members, so it folds escrows back.
    folds: bool,
    era: Era,
}

fn turn() -> impl Strategy<Value = Turn> {
    let amount =
        |bits: u32| (0..bits, any::<u64>()).prop_map(|(bits, random)| random % (1_u64 << bits));
    let value = prop_oneof![
        6 => amount(24).prop_map(|count| Some(count.to_string())),
        1 => prop::option::of(prop::sample::select(&["-7", "1.5", "{}"]).prop_map(String::from)),
    ];
    let call = prop_oneof![
        6 => amount(22).prop_map(Call::Add),
        12 => amount(16).prop_map(Call::Take),
        1 => Just(Call::Get),
        1 => value.prop_map(Call::Set),
    ];
    let calls = vec((prop::sample::select(&COUNTERS), call), 1..5);
    (
        [0..4_u8, 0..4],
        calls,
        any::<[(bool, bool); 2]>(),
        any::<bool>(),
        [prop::bool::weighted(0.2); 2],
    )
        .prop_map(|([worker, escrow_owner], calls, hints, is_contended, [aborts, folds])| {
            Turn { worker, escrow_owner, calls, hints, is_contended, aborts, folds, era: None }
        })
}

/// Most of its calls are credits, so that plain values stay split for a while.
fn turn_of_credits() -> impl Strategy<Value = Turn> {
    let values =
        &["5", r#"{"a\"1":-3,"b":[0.5,2]}"#, r#"["a",4503599627370000]"#, "[9007190000000000]"];
    let amount = prop_oneof![-9..9_i64, Just(AMOUNT_MAX as i64)];
    let rarely = prop::bool::weighted(0.02);
    let call = prop_oneof![
        40 => (amount, rarely, rarely)
            .prop_map(|(amount, tells, renames)| Some(Call::Credit { amount, tells, renames })),
        2 => prop::sample::select(values).prop_map(|it| Some(Call::Set(Some(it.into())))),
        1 => Just(Some(Call::Add(0))),
        2 => Just(None),
    ];
    (turn(), vec(call, 4), rarely).prop_map(|(mut turn, calls, is_archived)| {
        for ((_, old), new) in turn.calls.iter_mut().zip(calls) {
            *old = new.unwrap_or(old.clone());
        }
        Turn { era: is_archived.then(Default::default), ..turn }
    })
}

/// As JavaScript would, so it is inexact from 2^53.
fn credited(value: &[u8], amount: i64, renames: bool) -> Option<Value> {
    let (mut json, span) = (String::from_utf8(value.into()).unwrap(), numbers(value).next()?.1);
    let sum = json[span.clone()].parse::<f64>().unwrap() + amount as f64;
    json.replace_range(span, &sum.to_string());
    Some(if renames { json.replace('a', "aa") } else { json }.into())
}

type Seen = Vec<Result<Option<Value>, NotACounter>>;

fn perform(turn: &Turn, keys: &mut dyn workflow::Transaction) -> Result<Seen, Stop> {
    let call = |(key, call): &(&str, Call)| match call {
        Call::Add(amount) => Ok(keys.add(key, *amount)?.map(|()| None)),
        Call::Take(amount) => Ok(keys.take(key, *amount)?.map(|got| Some(got.to_string().into()))),
        Call::Get => keys.get(key).map(Ok),
        Call::Set(value) => keys.set(key, value.clone().map(Value::from)).map(|()| Ok(None)),
        &Call::Credit { amount, tells, renames } => {
            let value = keys.get(key)?.and_then(|value| credited(&value, amount, renames));
            keys.set(key, value.clone().or(Some("0".into())))?;
            keys.prove(key, 2, (!tells).into());
            Ok(Ok(value.filter(|_| tells)))
        }
    };
    turn.calls.iter().map(call).collect()
}

/// As a transaction it has the trait's own `add` and `take`, which define them.
#[derive(Clone, Debug, Default, PartialEq)]
struct Keys(BTreeMap<Key, Value>);

impl workflow::Transaction for Keys {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        Ok(self.0.get(&Key::user(key)).cloned())
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.store(Key::user(key), value);
        Ok(())
    }
}

impl Keys {
    fn store(&mut self, key: Key, value: Option<Value>) {
        match value {
            Some(value) => self.0.insert(key, value),
            None => self.0.remove(&key),
        };
    }

    /// Runs the turn as an engine would: again, with what it touched, until it misses nothing.
    fn escrow(&mut self, turn: &Turn) -> Seen {
        let owner = Owner::named(&turn.worker.to_string(), 0);
        let escrow_owner = Owner::named(&turn.escrow_owner.to_string(), 0);
        let escrow = |counter: &str| Key::new(Space::Escrow, &owner.escrow_of(counter));
        let hints = COUNTERS.iter().zip(turn.hints).flat_map(|(counter, (whole, own))| {
            [whole.then(|| Key::user(counter)), own.then(|| escrow(counter))]
        });
        let declared: BTreeSet<Key> = hints.flatten().collect();
        let (mut gathered, nobody) = (declared.clone(), View::default());
        let mut era = Some(turn.era);
        for _ in 0..RUNS_MAX {
            let cell = |key: &Key| Cell {
                is_contended: turn.is_contended,
                is_crowded: turn.is_contended,
                ..Cell::held(key.clone(), self.0.get(key).cloned())
            };
            let mut cells: Vec<Cell> = gathered.iter().map(cell).collect();
            let indexes: Vec<usize> = (0..cells.len()).collect();
            let mut transaction = Transaction::new(&mut cells, &indexes);
            let mut counters = Counters::new(Some(escrow_owner), turn.folds.then_some(&nobody));
            counters.era = era;
            let priority = Priority { unix_ms: 0, seed: 0 };
            let sender = Sender {
                priority,
                id: None,
                fingerprint: None,
                is_due_timer: false,
                traceparent: None,
            };
            let expiry = Expiry { now_ms: 0, lag: Default::default(), view: &nobody };
            let mut api = Api::new(&mut transaction, &counters, sender, expiry, false);
            let seen = perform(turn, &mut api).inspect(|_| api.end(!turn.aborts));
            drop(api);
            era = era.filter(|_| seen.is_err() || !transaction.is_unproved);
            if seen.is_ok() && turn.aborts {
                transaction.discard_writes();
            }
            if let (Ok(seen), false) = (seen, transaction.has_missed()) {
                transaction.commit();
                cells.into_iter().for_each(|cell| self.store(cell.key, cell.value));
                return seen;
            }
            let wants = transaction.wants().into_iter();
            let found = wants.map(|it| if it.is_counter { escrow(it.key.name()) } else { it.key });
            gathered = declared.iter().cloned().chain(found).collect();
        }
        panic!("{turn:?} never got all its keys");
    }

    /// Any escrow that its counter does not list is left over.
    fn merged(mut self) -> Self {
        for counter in COUNTERS {
            let key = Key::user(counter);
            if let Some(split) = self.0.get(&key).and_then(|value| Split::decode(value)) {
                let escrows = split.escrows(counter).into_iter().map(|key| self.0.remove(&key));
                let escrows: Vec<_> = escrows.collect();
                let is_sound = |value: &Option<Value>| {
                    split.is_plain() || count_of(value.as_deref()).unwrap() >= 0
                };
                assert!(escrows.iter().all(is_sound), "an escrow is overdrawn");
                self.0.insert(key, split.total(escrows));
            }
        }
        self
    }
}

fn compare(turns: &[Turn]) -> Result<(), TestCaseError> {
    let (mut plain, mut split) = (Keys::default(), Keys::default());
    for turn in turns {
        let mut after = plain.clone();
        prop_assert_eq!(split.escrow(turn), perform(turn, &mut after).unwrap());
        if !turn.aborts {
            plain = after;
        }
        prop_assert_eq!(&split.clone().merged(), &plain);
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_workflow_can_tell_that_a_counter_is_split(turns in vec(turn(), 1..80)) {
        compare(&turns)?;
    }

    #[test]
    fn no_workflow_can_tell_that_a_plain_value_is_split(turns in vec(turn_of_credits(), 1..80)) {
        compare(&turns)?;
    }
}

#[test]
fn one_workflow_can_merge_as_many_escrows_as_the_limits_allow() {
    let counters: Vec<String> = (0..WORKFLOW_KEYS_MAX).map(|number| number.to_string()).collect();
    let owners: Vec<Owner> = (0..ESCROWS_MAX).map(|it| Owner::named(&it.to_string(), 0)).collect();
    let split = Split { pool: 7, owners };
    let whole = |counter: &String| Cell::held(Key::user(counter), Some(split.encode()));
    let mut cells: Vec<Cell> = counters.iter().map(whole).collect();
    let indexes: Vec<usize> = (0..WORKFLOW_KEYS_MAX * (1 + ESCROWS_MAX)).collect();

    let mut transaction = Transaction::new(&mut cells, &indexes[..counters.len()]);
    counters.iter().for_each(|counter| assert_eq!(merge(&mut transaction, counter), Err(Stop)));
    let found = transaction.wants().into_iter().skip(counters.len());
    cells.extend(found.rev().map(|want| Cell::held(want.key, Some("1".into()))));

    let mut transaction = Transaction::new(&mut cells, &indexes);
    let total = Value::from((7 + ESCROWS_MAX).to_string());
    counters.iter().for_each(|it| assert_eq!(merge(&mut transaction, it), Ok(Some(total.clone()))));
    assert!(!transaction.has_missed());
    counters.iter().for_each(|it| drop(merge(&mut transaction, it)));
    assert_eq!(transaction.chores, counters.len(), "only the merges are not the workflow's work");
}

#[test]
fn an_import_can_replace_any_counters_within_one_entry() {
    let name = "n".repeat(KEY_BYTES_MAX);
    let owners = (0..ESCROWS_MAX).map(|it| Owner::named(&it.to_string(), 0));
    let escrow = |owner: Owner| Cell::held(Key::new(Space::Escrow, &owner.escrow_of(&name)), None);
    let mut cells = vec![Cell { is_contended: true, ..Cell::held(Key::user(&name), None) }];
    cells.extend(owners.clone().map(escrow));
    for (owner, index) in owners.zip(1..) {
        let indexes = [0, index];
        let mut transaction = Transaction::new(&mut cells, &indexes);
        assert_eq!(Counters::new(Some(owner), None).count(&mut transaction, &name, 1), Ok(Ok(1)));
        transaction.commit();
    }
    let escrows = Split::decode(cells[0].value.as_ref().unwrap()).unwrap().escrows(&name);
    let bytes: usize = escrows.iter().map(|key| key.encoded().len()).sum();
    assert!(IMPORT_KEYS_MAX * bytes < 80 << 20, "{} escrows", escrows.len());
}
