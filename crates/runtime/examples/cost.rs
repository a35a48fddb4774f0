//! Measures what one call of a workflow costs, in the thread's CPU time.
//!
//! Run it with `cargo run --release -p leaseflow-runtime --example cost [PART OF A LABEL]`.

use std::error::Error;
use std::hint::black_box;
use std::path::PathBuf;
use std::{env, fs, slice};

use foldhash::HashMap;
use leaseflow_protocol::Value;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Secret, Stop, Transaction};
use leaseflow_runtime::{Bundle, KeyPatterns, Limits, Sandbox, Tracing, compile};
use serde_json::json;

const KESTREL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/kestrel/index.ts");
const KESTREL_RIDE: &str =
    r#"{"id":"8f14e45f-1048576","riders":["1048576"],"driver":"65537","city":"42","fare":1850}"#;
const SETTLE: &str = include_str!("settle.ts");
const RIDE: &str =
    r#"{"ride":"8f14e45f","rider":"1048576","driver":"65537","city":"7","fare":1850}"#;
const SMALL: &str = "
    export const empty = workflow({ run() {} });
    export const rewrite = workflow({
        run(tx, key) { const value = tx.get(key); value.version++; tx.put(key, value) },
    });";
/// These need `npm ci`.
const SCHEMAS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/examples/schemas.ts");
const ROUNDS: usize = 201;
const ROUND_US: f64 = 5_000.0;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Always reads the same values, so that every run does the same work.
struct Fixed(HashMap<&'static str, Value>);

impl Transaction for Fixed {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        Ok(self.0.get(key).cloned())
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        black_box((key, value));
        Ok(())
    }
}

fn values() -> Fixed {
    let large = |items: serde_json::Value| json!({ "version": 1, "items": items }).to_string();
    let record = |n| json!({ "id": format!("order-{n}"), "cents": n * 37, "paid": n % 2 == 0 });
    Fixed(HashMap::from_iter([
        ("wallet:1048576", r#"{"cents":500000}"#.into()),
        ("rider:1048576", r#"{"cents":500000,"rides":17}"#.into()),
        ("driver:65537", r#"{"cents":1234567,"rides":803}"#.into()),
        ("city:7", r#"{"feePercent":20,"rides":99120}"#.into()),
        ("fees:42", r#"{"cents":36674400}"#.into()),
        ("records", large((0..1200).map(record).collect()).into()),
        ("numbers", large((0..8000).map(|n| n * 97).collect()).into()),
        ("fractions", large((0..8000).map(|n| f64::from(n) / 100.0 + 100.0).collect()).into()),
        ("map", large((0..3500).map(|n| (format!("user{n}"), n)).collect()).into()),
        ("text", large("A line of text. ".repeat(3500).into()).into()),
    ]))
}

#[derive(Clone, Copy)]
enum Entry {
    Keys,
    Patterns,
    Run,
    Traced,
}

fn main() -> Result<(), Box<dyn Error>> {
    let (header, settle) = SETTLE.split_at(SETTLE.find("export").ok_or("no workflow")?);
    let names: Vec<String> = (0..500).map(|copy| format!("settle{copy}")).collect();
    let names: Vec<&str> = names.iter().map(String::as_str).collect();
    let copies: String = names.iter().map(|name| settle.replace("settle", name)).collect();
    let table = "export const table = Array.from({ length: 100000 }, (_, id) => ({ id }));";
    let folder = tempfile::tempdir()?;
    let module = |name: &str, source: &str| {
        let path = folder.path().join(name);
        fs::write(&path, format!("{header}{source}")).map(|()| path)
    };
    let (kestrel, small) = (PathBuf::from(KESTREL), module("small.ts", SMALL)?);
    let schemas = PathBuf::from(SCHEMAS);
    let many = module("many.ts", &copies)?;
    let with_table = module("table.ts", &format!("{settle}{table}"))?;

    println!("{:<44} {:>9} {:>10}", "call", "best µs", "median µs");
    let wanted = env::args().nth(1).unwrap_or_default();
    for (label, path, workflows, arguments, entry) in [
        ("an empty workflow", &small, &["empty"][..], "null", Entry::Run),
        ("Kestrel's run", &kestrel, &["settle"], KESTREL_RIDE, Entry::Run),
        ("Kestrel's run, traced", &kestrel, &["settle"], KESTREL_RIDE, Entry::Traced),
        ("Kestrel's keys", &kestrel, &["settle"], KESTREL_RIDE, Entry::Keys),
        (
            "Kestrel's keys, from learned patterns",
            &kestrel,
            &["settle"],
            KESTREL_RIDE,
            Entry::Patterns,
        ),
        ("no schema, beside zod", &schemas, &["unchecked"], KESTREL_RIDE, Entry::Run),
        ("zod as args", &schemas, &["checked"], KESTREL_RIDE, Entry::Run),
        ("zod as args, traced", &schemas, &["checked"], KESTREL_RIDE, Entry::Traced),
        ("zod, parsing in run", &schemas, &["parses"], KESTREL_RIDE, Entry::Run),
        ("zod, not warmed", &schemas, &["cold"], KESTREL_RIDE, Entry::Run),
        ("zod, built in run", &schemas, &["builds"], KESTREL_RIDE, Entry::Run),
        ("500 workflows, one in use", &many, &names[..1], RIDE, Entry::Run),
        ("500 workflows, 20 in use by turns", &many, &names[..20], RIDE, Entry::Run),
        ("500 workflows, all in use by turns", &many, &names, RIDE, Entry::Run),
        ("one beside a table of 100,000 objects", &with_table, &["settle"], RIDE, Entry::Run),
        ("rewriting 55 KB of records", &small, &["rewrite"], r#""records""#, Entry::Run),
        ("the same, which cannot be traced", &small, &["rewrite"], r#""records""#, Entry::Traced),
        ("rewriting 55 KB of integers", &small, &["rewrite"], r#""numbers""#, Entry::Run),
        ("rewriting 55 KB of fractions", &small, &["rewrite"], r#""fractions""#, Entry::Run),
        ("rewriting 55 KB of one map", &small, &["rewrite"], r#""map""#, Entry::Run),
        ("rewriting 55 KB of text", &small, &["rewrite"], r#""text""#, Entry::Run),
    ] {
        if label.contains(&wanted) {
            let rounds_us = measure(&compile(path)?, workflows, arguments.as_bytes(), entry);
            println!("{label:<44} {:>9.2} {:>10.2}", rounds_us[0], rounds_us[ROUNDS / 2]);
        }
    }
    Ok(())
}

/// Each round's time for one call, in order.
fn measure(bundle: &Bundle, workflows: &[&str], arguments: &[u8], entry: Entry) -> [f64; ROUNDS] {
    let mut sandbox = Sandbox::load(bundle, Limits::default()).expect("the module loads");
    if let Entry::Traced = entry {
        Sandbox::trace(slice::from_mut(&mut sandbox), Tracing::default())
            .expect("it can be traced");
    }
    let mut patterns = KeyPatterns::new(bundle);
    let (mut values, mut workflows) = (values(), workflows.iter().cycle());
    let mut time_us = |calls: usize| {
        let started_us = cpu_time_us();
        for workflow in workflows.by_ref().take(calls) {
            let invocation = Invocation {
                workflow,
                arguments,
                now_unix_ms: 1 << 40,
                seed: 1,
                secret: Secret::default(),
            };
            match entry {
                Entry::Keys => assert!(!sandbox.keys(invocation).is_empty()),
                Entry::Patterns => {
                    assert!(!patterns.keys(invocation, || sandbox.keys(invocation)).is_empty())
                }
                Entry::Run | Entry::Traced => match sandbox.run(invocation, &mut values) {
                    Ending::Finished(Outcome::Committed { .. }) => {}
                    ending => panic!("{ending:?}"),
                },
            }
        }
        (cpu_time_us() - started_us) / calls as f64
    };
    time_us(500);
    let calls = (ROUND_US / time_us(100)).ceil() as usize;
    let mut rounds_us = [(); ROUNDS].map(|()| time_us(calls));
    rounds_us.sort_by(f64::total_cmp);
    rounds_us
}

fn cpu_time_us() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it only fills in `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
