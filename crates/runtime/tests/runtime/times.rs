//! A time before 2001 is a slip, and neither deletes a key nor runs a timer.

use leaseflow_protocol::Value;
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Stop, Transaction};
use leaseflow_runtime::{EarlyTimes, Limits, Sandbox};

use crate::support::*;

/// Each way to give the time `a`.
const CALLS: [&str; 4] = [
    "tx.put('k', 2, { expiresAtMs: a })",
    "tx.expire('k', a)",
    "tx.schedule('main', {}, { atMs: a })",
    "tx.schedule('main', {}, { afterMs: a - tx.now })",
];
const NOW_MS: u64 = 1_800_000_000_000;

fn sandbox_for(call: &str, limits: Limits) -> Sandbox {
    Sandbox::load(&bundle(&main_with(call)), limits).unwrap()
}

/// With whether the key `k` is as it was.
fn give(sandbox: &mut Sandbox, at_ms: u64, now_unix_ms: u64) -> (Ending, bool) {
    let (at_ms, mut keys) = (at_ms.to_string(), Keys([("k".into(), "1".into())].into()));
    let ending = sandbox.run(Invocation { now_unix_ms, ..invocation("main", &at_ms) }, &mut keys);
    (ending, keys.0["k"] == "1".into())
}

#[test]
fn a_length_or_a_time_in_seconds_is_no_deadline() {
    let midnights_in_seconds = (20_835..21_835).map(|day| day * 86_400);
    let slips = [0, 1, 600_000, 21 * 86_400_000, NOW_MS / 1000 + 61, 999_999_999_999];
    for call in CALLS {
        let mut sandbox = sandbox_for(call, Limits::default());
        for at_ms in slips.into_iter().chain(midnights_in_seconds.clone()) {
            let (ending, is_kept) = give(&mut sandbox, at_ms, NOW_MS);
            let says_how = aborted_saying(&ending, "exception", "add tx.now");
            assert!(says_how && is_kept, "{call} with {at_ms}: {ending:?}");
        }
    }
}

#[test]
fn a_time_that_has_passed_since_2001_is_taken() {
    for call in CALLS {
        let mut sandbox = sandbox_for(call, Limits::default());
        for at_ms in [1_000_000_000_000, NOW_MS - 1, NOW_MS, NOW_MS + 1] {
            assert_eq!(give(&mut sandbox, at_ms, NOW_MS).0, committed("null"), "{call}");
        }
    }
}

#[test]
fn only_a_testbed_whose_clock_is_early_takes_an_early_time() {
    let testbed = Limits { early_times: EarlyTimes::RefusedUnlessNowIsEarly, ..Limits::default() };
    for call in CALLS {
        let takes = |limits, now_ms| {
            give(&mut sandbox_for(call, limits), 1005, now_ms).0 == committed("null")
        };
        assert!(takes(testbed, 1000) && !takes(testbed, NOW_MS), "{call}");
        assert!(!takes(Limits::default(), 1000), "{call}");
    }
}

/// As at a worker whose clock the others contradict.
struct InDoubt(Keys);

impl Transaction for InDoubt {
    fn start_ms(&mut self, _: u64) -> Result<u64, Stop> {
        Err(Stop)
    }

    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        self.0.get(key)
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.0.set(key, value)
    }
}

#[test]
fn no_time_is_refused_by_a_clock_that_is_in_doubt() {
    for call in CALLS {
        let mut sandbox = sandbox_for(call, Limits::default());
        // The second is over ten years ahead of a clock in 1970, which only a timer minds.
        for at_ms in [600_000, NOW_MS].into_iter().take(1 + usize::from(call.contains("schedule")))
        {
            let at_ms = at_ms.to_string();
            let invocation = Invocation { now_unix_ms: 60_000, ..invocation("main", &at_ms) };
            assert_eq!(
                sandbox.run(invocation, &mut InDoubt(Keys::default())),
                Ending::Stopped,
                "{call}"
            );
        }
    }
}
