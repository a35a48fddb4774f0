//! Giving each node of a busy machine cores of its own.
//!
//! A busy worker has three threads that wake each other thousands of times a second. Left to the
//! kernel they wander, find their caches cold, and queue behind other nodes' threads. So where a
//! cluster fills a machine, each worker gets three cores, of which it shares one with a neighbour,
//! and everything else has the rest. It is only for speed, and what the system refuses is done without.

use std::fmt;
use std::str::FromStr;
use std::thread::available_parallelism;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// For its network, its engine and an executor.
const CORES_PER_WORKER: usize = 3;
const CORES_PER_PAIR: usize = 5;
const WORKERS_MIN: usize = 3;
/// With less of the machine the cluster is not what it is for, and more would starve the store.
const WORKERS_PERCENT: std::ops::RangeInclusive<usize> = 40..=57;

/// Cores, as the kernel numbers them. With none, a thread runs wherever it could before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cores(Vec<usize>);

impl Cores {
    /// Those of this machine for one of `workers` workers, or with `None` for all else. Clusters
    /// with different `seed`s seldom choose alike.
    pub(crate) fn choose(worker: Option<usize>, workers: usize, seed: usize) -> Self {
        let set = sched_getaffinity(None).unwrap_or_default();
        let allowed: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect();
        // With a quota, the cores are shared with strangers.
        let has_quota = available_parallelism().is_ok_and(|cores| cores.get() != allowed.len());
        if has_quota { Self::default() } else { Self::among(allowed, worker, workers, seed) }
    }

    fn among(mut cores: Vec<usize>, worker: Option<usize>, workers: usize, seed: usize) -> Self {
        let (count, taken) = (cores.len().max(1), (workers * CORES_PER_PAIR).div_ceil(2));
        if workers < WORKERS_MIN || !WORKERS_PERCENT.contains(&(100 * taken / count)) {
            return Self::default();
        }
        cores.rotate_left(seed % count);
        Self(match worker {
            Some(worker) => cores[worker * CORES_PER_PAIR / 2..][..CORES_PER_WORKER].to_vec(),
            None => cores.split_off(taken),
        })
    }

    /// Keeps the calling thread to them, and so all that it goes on to start.
    pub fn enter(&self) {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|core| set.set(*core));
        sched_setaffinity(None, &set).ok();
    }
}

impl FromStr for Cores {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let core = |word: &str| word.trim().parse().ok().filter(|core| *core < CpuSet::MAX_CPU);
        let cores = text.split_terminator(',').map(core).collect::<Option<_>>();
        cores.map(Self).ok_or_else(|| "give the cores' numbers, such as 0,1,2".to_owned())
    }
}

impl fmt::Display for Cores {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cores: Vec<_> = self.0.iter().map(usize::to_string).collect();
        formatter.write_str(&cores.join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_dealt_out_only_to_a_cluster_that_fills_a_large_machine() {
        let chosen = |cores: usize, worker, workers| {
            Cores::among((100..100 + cores).collect(), worker, workers, 15).to_string()
        };
        assert_eq!(chosen(16, Some(0), 3), "115,100,101");
        assert_eq!(chosen(16, Some(1), 3), "101,102,103");
        assert_eq!(chosen(16, Some(2), 3), "104,105,106");
        assert_eq!(chosen(16, None, 3), "107,108,109,110,111,112,113,114");
        assert_eq!([chosen(32, None, 4), chosen(32, None, 8), chosen(12, None, 2)], ["", "", ""]);
    }

    #[test]
    fn no_cores_or_ones_that_are_not_there_leave_the_thread_where_it_was() {
        let before = sched_getaffinity(None).unwrap();
        ["", "1023"].iter().for_each(|cores| cores.parse::<Cores>().unwrap().enter());
        assert_eq!(sched_getaffinity(None).unwrap(), before);
        assert!("1024".parse::<Cores>().is_err());
    }
}
