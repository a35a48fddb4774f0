//! Only what a run keeps counts towards its memory limit, though cycles are freed late.

use leaseflow_runtime::{Limits, Sandbox};

use crate::support::*;

/// Keeps `kept` bytes, and makes and drops cycles of `each` until it has made twice the limit.
fn churn(limit: usize, kept: usize, each: usize) -> String {
    format!(
        "const kept = new Uint8Array({kept});
        for (let made = 0; made < 2 * {limit}; made += {each}) {{
            const basket = [new Uint8Array({each})];
            basket.push(basket);
        }}"
    )
}

#[test]
fn garbage_passes_no_limit_of_a_run() {
    for (limit, kept, each) in [
        (1 << 20, 0, 3_000),
        (4 << 20, 0, 3_000),
        (4 << 20, 0, 1 << 20),
        (4 << 20, 3 << 20, 100),
        (32 << 20, 24 << 20, 50_000),
    ] {
        let limits = Limits { memory_bytes: limit, cpu_ms: 20_000, ..Limits::default() };
        let bundle = bundle(&main_with(&churn(limit, kept, each)));
        let ending = run(&mut Sandbox::load(&bundle, limits).unwrap(), "main");
        assert_eq!(ending, committed("null"), "{limit}, {kept}, {each}");
    }
}

#[test]
fn garbage_passes_no_limit_of_a_load() {
    let limits = Limits { load_cpu_ms: 60_000, ..Limits::default() };
    let top_level = churn(limits.load_memory_bytes, 48 << 20, 50_000);
    Sandbox::load(&bundle(&format!("{{ {top_level} }} {}", main_with(""))), limits).unwrap();
}
