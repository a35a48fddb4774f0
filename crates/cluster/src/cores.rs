//! Giving each node of a busy machine cores of its own.
//!
//! A busy worker has three threads that wake each other thousands of times a second. Left to the
//! kernel they wander, find their caches cold, and queue behind other nodes' threads. So where a
//! cluster fills a machine, each worker gets three cores, of which it shares one with a neighbour,
//! and everything else has the rest. It is only for speed, and what the system refuses is done without.
//!
//! No worker gets a core that devices send much of their interrupts to. A busy disk's take a third of
//! it, and an engine that falls behind there never sleeps, so the kernel may leave it for seconds.

use std::str::FromStr;
use std::sync::LazyLock;
use std::thread::available_parallelism;
use std::{fmt, fs};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// For its network, its engine and an executor.
const CORES_PER_WORKER: usize = 3;
const CORES_PER_PAIR: usize = 5;
const WORKERS_MIN: usize = 3;
/// With less of the machine the cluster is not what it is for, and more would starve the store.
const WORKERS_PERCENT: std::ops::RangeInclusive<usize> = 40..=57;
/// A core is interrupted if it has had over this many times its share. So under a quarter are.
const INTERRUPT_SHARES_MAX: u128 = 4;

/// Read once, so that all of a cluster's nodes are dealt from one pack.
static INTERRUPTS: LazyLock<String> =
    LazyLock::new(|| fs::read_to_string("/proc/interrupts").unwrap_or_default());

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
        if has_quota {
            Self::default()
        } else {
            Self::among(allowed, &INTERRUPTS, worker, workers, seed)
        }
    }

    fn among(
        mut cores: Vec<usize>,
        interrupts: &str,
        worker: Option<usize>,
        workers: usize,
        seed: usize,
    ) -> Self {
        let (count, taken) = (cores.len().max(1), (workers * CORES_PER_PAIR).div_ceil(2));
        if workers < WORKERS_MIN || !WORKERS_PERCENT.contains(&(100 * taken / count)) {
            return Self::default();
        }
        cores.rotate_left(seed % count);
        let interrupted = interrupted_cores(interrupts);
        cores.sort_by_key(|core| interrupted.contains(core));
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

/// `table` is as in `/proc/interrupts`: a column for each core, and a numbered row for each source
/// that is a device.
fn interrupted_cores(table: &str) -> Vec<usize> {
    let mut rows = table.lines();
    let names = rows.next().unwrap_or_default().split_whitespace();
    let mut counts: Vec<(usize, u128)> =
        names.map_while(|name| Some((name.strip_prefix("CPU")?.parse().ok()?, 0))).collect();
    let sources = rows.filter_map(|row| row.split_once(':'));
    for (_, cells) in sources.filter(|(source, _)| source.trim().parse::<u32>().is_ok()) {
        for ((_, count), cell) in counts.iter_mut().zip(cells.split_whitespace()) {
            *count += u128::from(cell.parse::<u64>().unwrap_or(0));
        }
    }
    let all: u128 = counts.iter().map(|(_, count)| count).sum();
    let is_many = |count: u128| count * counts.len() as u128 > INTERRUPT_SHARES_MAX * all;
    counts.iter().filter(|(_, count)| is_many(*count)).map(|(core, _)| *core).collect()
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

    /// For 32 cores. One of them has had many from its timer, which is no device.
    fn interrupts(of_disk: impl Fn(usize) -> u64) -> String {
        let row = |cell: &dyn Fn(usize) -> String| (0..32).map(cell).collect::<Vec<_>>().join("  ");
        let names = row(&|core| format!("CPU{core}"));
        let disk = row(&|core| of_disk(core).to_string());
        let network = row(&|core| if core == 11 { "8985" } else { "0" }.to_owned());
        let timer = row(&|core| if core == 2 { "900000000" } else { "1000" }.to_owned());
        format!(
            "     {names}\n 36:  {disk}  1-edge  virtio1-req.0\n \
             38:  {network}  1-edge  virtio2-input.0\nLOC:  {timer}  Local timer\nERR:  0\n"
        )
    }

    #[test]
    fn no_worker_is_dealt_the_core_that_takes_the_disks_interrupts() {
        let table = interrupts(|core| if core == 31 { 3_346_006 } else { 0 });
        for seed in 0..32 {
            let chosen = |worker| Cores::among((0..32).collect(), &table, worker, 6, seed).0;
            let (workers, rest) = ((0..6).flat_map(|it| chosen(Some(it))), chosen(None));
            assert!(rest.contains(&31), "a worker has it with seed {seed}");
            assert_eq!((workers.filter(|core| !rest.contains(core)).count(), rest.len()), (18, 17));
        }
    }

    #[test]
    fn interrupts_that_are_spread_or_unknown_set_no_core_apart() {
        for table in [&interrupts(|core| 100_000 + 5000 * core as u64), "", "CPU0 CPU1\n 1: x"] {
            assert_eq!(interrupted_cores(table), [0; 0]);
        }
    }

    #[test]
    fn cores_are_dealt_out_only_to_a_cluster_that_fills_a_large_machine() {
        let chosen = |cores: usize, worker, workers| {
            Cores::among((100..100 + cores).collect(), "", worker, workers, 15).to_string()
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
