//! When to make another call to the store, while some are still out.
//!
//! Calls that left whenever there was room would leave in a bunch, and come back in one, and
//! all that arrived in between would wait a whole round trip. So a further call waits until
//! it is a fair share of what is out. That spaces them evenly, and needs no clock.

/// So many go at once, however little they carry.
const PROMPT_CALLS_MAX: usize = 2;
/// Another goes once this part of a round trip's work is waiting.
const SHARES: usize = 6;
/// For each this many workers, a further claim must carry one more key.
const WORKERS_PER_KEY: usize = 8;

/// Whether `waiting` things should go now. `calls` says how many each call in flight has.
pub(crate) fn is_due(waiting: usize, calls: impl Iterator<Item = usize>) -> bool {
    let (count, in_flight) = calls.fold((0, 0), |(count, sum), size| (count + 1, sum + size));
    // Many thin workers must not answer a slow store with more calls.
    let is_worth_its_cost = waiting >= count * count;
    count < PROMPT_CALLS_MAX || is_worth_its_cost && waiting * SHARES >= in_flight
}

/// Whether a shard has room for a claim of `waiting` keys, beside `calls` in flight. Every worker
/// claims at every shard, so with many it is the number of calls that makes a shard slow.
pub(crate) fn is_affordable(waiting: usize, calls: usize, workers: usize) -> bool {
    waiting >= calls * (workers / WORKERS_PER_KEY)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The sizes of the last calls, when one thing arrives each tick.
    fn calls(round_trip_ticks: usize) -> Vec<usize> {
        let (mut out, mut waiting) = (VecDeque::new(), 0);
        for tick in 0..100 * round_trip_ticks {
            out.pop_front_if(|(sent, _)| *sent + round_trip_ticks <= tick);
            waiting += 1;
            if is_due(waiting, out.iter().map(|(_, size)| *size)) {
                out.push_back((tick, std::mem::take(&mut waiting)));
            }
        }
        out.into_iter().map(|(_, size)| size).collect()
    }

    #[test]
    fn steady_work_goes_in_even_calls() {
        let sizes = calls(360);
        assert!(sizes.iter().all(|size| (30..=65).contains(size)), "{sizes:?}");
    }

    #[test]
    fn a_trickle_gets_no_more_calls_than_the_prompt_ones() {
        assert_eq!(calls(4).len(), PROMPT_CALLS_MAX);
    }

    #[test]
    fn among_many_workers_a_trickle_gets_one_claim_at_a_time() {
        assert!(is_affordable(1, 1, 8) && is_affordable(1, 0, 300));
        assert!(!is_affordable(10, 1, 300) && is_affordable(40, 1, 300));
    }
}
