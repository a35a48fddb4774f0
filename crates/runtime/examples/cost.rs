//! Measures what a workflow costs: one `keys` call and one `run` call.
//!
//! Run it with `cargo run --release -p leaseflow-runtime --example cost`.

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;
use std::{fs, thread};

use foldhash::HashMap;
use leaseflow_protocol::Value;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Stop, Transaction};
use leaseflow_runtime::{Bundle, Limits, Sandbox, compile};

const SETTLE: &str = include_str!("settle.ts");
const ARGUMENTS: &str =
    r#"{"ride":"8f14e45f","rider":"1048576","driver":"65537","city":"42","fare":1850}"#;
const ROUNDS: usize = 21;
const WORKFLOWS_PER_ROUND: usize = 5_000;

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

fn main() -> Result<(), Box<dyn Error>> {
    let (header, settle) = SETTLE.split_at(SETTLE.find("export").ok_or("no workflow")?);
    let copies = |count: usize| -> String {
        let copies = (0..count).map(|copy| settle.replace("settle", &format!("settle{copy}")));
        header.to_owned() + &copies.collect::<String>()
    };
    let table = "export const table = Array.from({ length: 100000 }, (_, id) => ({ id }));";
    let empty =
        format!("{header} export const settle0 = workflow({{ keys: () => [], run() {{}} }});");

    println!("{:<44} {:>8} {:>9} {:>10}", "module", "load ms", "best µs", "median µs");
    for (label, source, used, threads) in [
        ("an empty workflow", empty, 1, 1),
        ("a settle", copies(1), 1, 1),
        ("a settle, on each of 8 threads", copies(1), 1, 8),
        ("500 settles, one in use", copies(500), 1, 1),
        ("500 settles, 20 in use by turns", copies(500), 20, 1),
        ("500 settles, all in use by turns", copies(500), 500, 1),
        ("a settle beside a table of 100,000 objects", copies(1) + table, 1, 1),
    ] {
        let folder = tempfile::tempdir()?;
        let entry = folder.path().join("main.ts");
        fs::write(&entry, source)?;
        let bundle = compile(&entry)?;
        let (load_ms, rounds_us) = thread::scope(|scope| {
            for _ in 1..threads {
                scope.spawn(|| measure(&bundle, used));
            }
            measure(&bundle, used)
        });
        println!(
            "{label:<44} {load_ms:>8.1} {:>9.1} {:>10.1}",
            rounds_us[0],
            rounds_us[ROUNDS / 2]
        );
    }
    Ok(())
}

/// The time to load, and each round's time for one workflow, in order.
fn measure(bundle: &Bundle, used: usize) -> (f64, [f64; ROUNDS]) {
    let started = Instant::now();
    let mut sandbox = Sandbox::load(bundle, Limits::default()).expect("the module loads");
    let load_ms = started.elapsed().as_secs_f64() * 1e3;

    let names: Vec<String> = (0..used).map(|copy| format!("settle{copy}")).collect();
    let mut values = Fixed(HashMap::from_iter([
        ("rider:1048576", r#"{"cents":500000,"rides":17}"#.into()),
        ("driver:65537", r#"{"cents":1234567,"rides":803}"#.into()),
        ("city:42", r#"{"feePercent":20,"rides":99120}"#.into()),
        ("fees:42", r#"{"cents":36674400}"#.into()),
    ]));
    let mut rounds_us = [(); ROUNDS].map(|()| {
        let started = Instant::now();
        for workflow in names.iter().cycle().take(WORKFLOWS_PER_ROUND) {
            let arguments = ARGUMENTS.as_bytes();
            let invocation = Invocation { workflow, arguments, now_unix_ms: 1 << 40, seed: 1 };
            black_box(sandbox.keys(invocation));
            let ending = sandbox.run(invocation, &mut values);
            assert!(matches!(ending, Ending::Finished(Outcome::Committed { .. })), "{ending:?}");
        }
        started.elapsed().as_secs_f64() * 1e6 / WORKFLOWS_PER_ROUND as f64
    });
    rounds_us.sort_by(f64::total_cmp);
    (load_ms, rounds_us)
}
