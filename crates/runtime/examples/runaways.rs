//! Measures how long each line of `runaways.txt` holds its thread.
//!
//! Run it with `cargo run --release -p leaseflow-runtime --example runaways`.

use std::error::Error;
use std::fs;
use std::time::Instant;

use leaseflow_protocol::workflow::{Invocation, Runner, Secret};
use leaseflow_runtime::{Limits, Sandbox, compile};

fn main() -> Result<(), Box<dyn Error>> {
    let folder = tempfile::tempdir()?;
    let entry = folder.path().join("main.js");
    for attack in include_str!("runaways.txt").lines() {
        // `keys` has the same limits as `run`, and needs no transaction.
        let main = format!("export const main = workflow({{ keys() {{ {attack} }}, run() {{}} }})");
        fs::write(&entry, format!("import {{ workflow }} from 'leaseflow'; {main}"))?;
        let mut sandbox = Sandbox::load(&compile(&entry)?, Limits::default())?;
        let started = Instant::now();
        sandbox.keys(Invocation {
            workflow: "main",
            arguments: b"null",
            now_unix_ms: 0,
            seed: 0,
            secret: Secret::default(),
        });
        println!("{:>5} ms  {attack}", started.elapsed().as_millis());
    }
    Ok(())
}
