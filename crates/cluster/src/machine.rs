//! What this process may use of its machine, within the limits of its container or its unit.

use std::thread::available_parallelism;

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// More threads would have no work, in a worker or in a store node.
const THREADS_MAX: usize = 16;
const STORE_THREADS_MIN: usize = 2;
const STORE_CACHE_MIB_MIN: usize = 512;

/// Cores and memory.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    cores: usize,
    memory_mib: usize,
}

impl Machine {
    /// As the calling thread's affinity and its control groups allow.
    pub fn here() -> Self {
        let (mut system, me) =
            (System::new().expect("on Linux this cannot fail"), Pid::from_u32(std::process::id()));
        system.refresh_memory();
        let nothing = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[me]), false, nothing);
        let limits = system.process(me).and_then(|process| process.cgroup_limits());
        let limits = limits.or_else(|| system.cgroup_limits());
        let bytes = limits.map_or(system.total_memory(), |limits| limits.total_memory);
        let cores = available_parallelism().map_or(1, usize::from);
        Self { cores, memory_mib: (bytes >> 20) as usize }
    }

    /// For the record groups of a store node that has the machine to itself. Claims, journals and
    /// merges have threads of their own.
    pub fn store_threads(self) -> usize {
        (self.cores * 2 / 3).clamp(STORE_THREADS_MIN, THREADS_MAX)
    }

    /// For the same node. It may take a quarter more, which leaves half of memory to the page cache.
    pub fn store_cache_mib(self) -> usize {
        (self.memory_mib * 2 / 5).max(STORE_CACHE_MIB_MIN)
    }

    /// For each of so many nodes, which share half of the cores.
    pub(crate) fn threads_for_each(self, nodes: usize) -> usize {
        (self.cores / 2 / nodes).clamp(1, THREADS_MAX)
    }

    pub(crate) fn memory_mib(self) -> usize {
        self.memory_mib
    }
}

#[test]
fn a_store_nodes_defaults_follow_its_machine_and_never_fall_below_a_small_nodes() {
    let defaults = |cores, memory_gib: usize| {
        let machine = Machine { cores, memory_mib: memory_gib << 10 };
        (machine.store_threads(), machine.store_cache_mib())
    };
    assert_eq!(defaults(1, 1), (2, 512));
    assert_eq!(defaults(6, 24), (4, 9830));
    assert_eq!(defaults(96, 500), (16, 204_800));
}
