//! What servers use, seen from outside, for those that have no `/metrics`.

use std::collections::HashMap;

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// What some servers have used.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    /// By all their processes. One that has ended counts as it was last seen.
    pub cpu_seconds: f64,
    /// By the largest process of each, since a server's processes share most of their memory.
    pub resident_bytes: u64,
}

/// Follows the processes of some servers.
#[derive(Debug)]
pub(crate) struct UsageWatch {
    servers: Vec<Pid>,
    system: System,
    cpu_ms: HashMap<Pid, u64>,
}

impl UsageWatch {
    /// Takes the id of each server's first process, and reads nothing yet.
    pub(crate) fn new(servers: impl IntoIterator<Item = u32>) -> Self {
        let servers = servers.into_iter().map(Pid::from_u32).collect();
        Self {
            servers,
            system: System::new().expect("on Linux this cannot fail"),
            cpu_ms: HashMap::new(),
        }
    }

    /// The totals so far.
    pub(crate) fn read(&mut self) -> Usage {
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        self.system.refresh_processes_specifics(ProcessesToUpdate::All, true, wanted);
        let mut resident_bytes = 0;
        for &first in &self.servers {
            let all = self.system.processes().values();
            let family = all.filter(|other| other.pid() == first || other.parent() == Some(first));
            self.cpu_ms.extend(family.clone().map(|own| (own.pid(), own.accumulated_cpu_time())));
            resident_bytes += family.map(|own| own.memory()).max().unwrap_or(0);
        }
        Usage { cpu_seconds: self.cpu_ms.values().sum::<u64>() as f64 / 1e3, resident_bytes }
    }
}
