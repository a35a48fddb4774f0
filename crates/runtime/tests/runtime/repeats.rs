//! An id that is made of a counter in a variable never replaces what it named before.

use std::collections::BTreeSet;

use leaseflow_protocol::Value;
use leaseflow_protocol::workflow::{
    Ending, Invocation, Runner, Schedule, Scheduled, SortedCall, Stop, Transaction,
};
use leaseflow_runtime::Sandbox;

use crate::support::*;
use crate::traces::UNCHECKED;

/// Entries of collections are kept as keys.
#[derive(Default)]
struct Store {
    keys: Keys,
    timers: BTreeSet<String>,
    reads: usize,
}

impl Transaction for Store {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        self.reads += 1;
        self.keys.get(key)
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.keys.set(key, value)
    }

    fn sorted(&mut self, name: &str, call: SortedCall) -> Result<Option<Value>, Stop> {
        match call {
            SortedCall::Get(key) => self.get(&format!("{name} {key:?}")),
            SortedCall::Put(entry) => {
                let (key, value) = entry.into_parts();
                self.set(&format!("{name} {key:?}"), Some(value)).map(|()| None)
            }
            _ => Ok(None),
        }
    }

    fn schedule(&mut self, timer: Schedule<'_>) -> Result<Scheduled, Stop> {
        let id = timer.id.unwrap().to_owned();
        Ok(if self.timers.insert(id.clone()) { Scheduled::New(id) } else { Scheduled::Repeat(id) })
    }
}

/// How a request with each of these arguments ends, and how many reads they made. As the engine
/// does, it makes a stopped run again, and keeps the effects only of one that commits.
fn serve(top_level: &str, body: &str, all_arguments: &[&str]) -> (Vec<Ending>, usize) {
    let mut sandbox = [load(&format!("{top_level}; {}", main_with(body)))];
    let _traces = Sandbox::trace(&mut sandbox, UNCHECKED).unwrap();
    let mut store = Store::default();
    let mut attempt = |seed, arguments| {
        let (keys, timers) = (Keys(store.keys.0.clone()), store.timers.clone());
        let mut copy = Store { keys, timers, reads: store.reads };
        let ending =
            sandbox[0].run(Invocation { seed, ..invocation("main", arguments) }, &mut copy);
        if ending == committed("null") {
            store = copy;
        }
        Some(ending).filter(|it| *it != Ending::Stopped)
    };
    let requests = (0..).zip(all_arguments.iter().copied());
    let endings =
        requests.map(|(seed, it)| attempt(seed, it).or_else(|| attempt(seed, it)).unwrap());
    (endings.collect(), store.reads)
}

fn is_refused(ending: &Ending) -> bool {
    aborted_saying(ending, "exception", "already exists, and its name comes from a counter")
}

#[test]
fn an_id_fails_the_run_that_repeats_it_wherever_its_counter_is_kept() {
    for generator in [
        "let last = 0; const next = () => ++last",
        "const next = ((n) => () => `id_${(n += 7).toString(36)}`)(28)",
        "const flakes = new (class { #n = 0n; next = () => `${BigInt(Date.now()) << 22n | this.#n++}` }), { next } = flakes",
        "const counts = new Map(), next = () => counts.set('a', (counts.get('a') ?? 0) + 1).get('a')",
        "const all = [], next = () => all.push(0)",
        "let ids; const next = () => (ids ??= (function* () { for (let n = 0; ; ) yield n++ })()).next().value",
        "let last = 0; const next = () => (crypto.randomUUID(), last++)",
    ] {
        for write in [
            "tx.put(`receipt:${next()}`, a)",
            "tx.put('total', (tx.get('total') ?? 0) + a); tx.put(`${next()}`, a)",
            "tx.sorted('receipts').put([next()], a)",
            "tx.schedule('main', 0, { afterMs: 1, id: `${next()}` })",
        ] {
            let (endings, _) = serve(generator, write, &["1", "2", "3"]);
            assert_eq!(endings[0], committed("null"), "{generator}; {write}");
            assert!(endings[1..].iter().all(is_refused), "{generator}; {write}: {endings:?}");
        }
    }
}

#[test]
fn that_holds_on_a_path_that_is_seldom_taken() {
    let all = [&[r#""order:given""#; 20][..], &["null"; 2]].concat();
    for untraced in ["", "Math.random();"] {
        let body = format!("{untraced} tx.put(a ?? `order:${{++last}}`, 1)");
        let (endings, _) = serve("let last = 0", &body, &all);
        assert_eq!(endings.iter().position(is_refused), Some(21), "{endings:?}");
    }
}

#[test]
fn a_counter_may_number_things_within_a_run() {
    for (body, all_arguments) in [
        ("for (const n of [1, 2]) tx.put(`order:${a}:${++line}`, n)", ["1", "2", "3"]),
        ("const key = `order:${a}:${++line}`; tx.get(key); tx.put(key, 1)", ["1"; 3]),
    ] {
        assert_eq!(serve("let line = 0", body, &all_arguments).0, vec![committed("null"); 3]);
    }
}

#[test]
fn caches_and_random_ids_cost_no_failure_and_no_read() {
    for (top_level, body) in [
        ("const memo = {}; let size = 0", "tx.put(memo[a] ??= (size++, `user:${a}`), size)"),
        ("let calls = 0", "tx.put('latest', ++calls)"),
        ("const parts = ['user']", "parts.push(a); tx.put(parts.join(':'), 1)"),
        ("let pool, at = 0", "pool ??= crypto.randomUUID(); tx.put(pool.slice(at, at += 8), 1)"),
    ] {
        let served = serve(top_level, body, &["1"; 3]);
        assert_eq!(served, (vec![committed("null"); 3], 0), "{body}");
    }
}

/// Only the names that a run writes under are compared.
#[test]
#[should_panic(expected = "known issue")]
fn an_id_from_a_counter_replaces_nothing_inside_a_value() {
    let body = "tx.put('receipts', { ...tx.get('receipts'), [++last]: a })";
    let (endings, _) = serve("let last = 0", body, &["1", "2"]);
    assert!(is_refused(&endings[1]), "known issue: a receipt was replaced");
}
