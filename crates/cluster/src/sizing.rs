//! Dividing one machine among the nodes that run on it.
//!
//! Caches together take less than half of memory. The rest is for the page
//! cache, the nodes' other needs, and whatever puts load on the cluster.

use std::thread::available_parallelism;

use sysinfo::System;

const CACHE_MIB_MIN: u64 = 16;
const THREADS_MAX: usize = 16;

/// What a machine has to give.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Machine {
    cores: usize,
    memory_mib: u64,
}

/// What one node may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Share {
    /// Threads for its main work.
    pub threads: usize,
    /// The bound on its cache.
    pub cache_mib: u64,
}

impl Machine {
    /// This machine, or as much of it as this process's container allows.
    pub(crate) fn detect() -> Self {
        let mut system = System::new();
        system.refresh_memory();
        let memory_bytes =
            system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory);
        let cores = available_parallelism().map_or(1, usize::from);
        Self { cores, memory_mib: memory_bytes >> 20 }
    }

    /// The share of each of `workers` workers.
    pub(crate) fn worker_share(self, workers: usize) -> Share {
        Self::share(self.cores / 2, self.memory_mib / 4, workers)
    }

    /// The share of each of `stores` store nodes.
    pub(crate) fn store_share(self, stores: usize) -> Share {
        Self::share(self.cores / 2, self.memory_mib / 8, stores)
    }

    fn share(cores: usize, memory_mib: u64, nodes: usize) -> Share {
        Share {
            threads: (cores / nodes).clamp(1, THREADS_MAX),
            cache_mib: (memory_mib / nodes as u64).max(CACHE_MIB_MIN),
        }
    }
}
