//! A tenure's parts, and what can be asked of them.

use std::collections::VecDeque;
use std::sync::Arc;

use leaseflow_protocol::admin::HotKey;
use leaseflow_protocol::membership::{DeploymentId, Stall, View};
use leaseflow_protocol::store::{Groups, Layout};
use leaseflow_protocol::{Key, Record, SnapshotEpoch, Tenure};

use super::access::Access;
use super::reading_time::TimeReadings;
use crate::action::Action;
use crate::admission::{Admission, Quotas};
use crate::archive::Recorder;
use crate::calls::Pace;
use crate::commit::{Barrier, Commit, Cutoffs, Snapshots};
use crate::config::Config;
use crate::context::Context;
use crate::execute::Part;
use crate::health::{Health, Outage};
use crate::ids::{JobId, Set, Ticket};
use crate::leases::Leases;
use crate::membership::Renewing;
use crate::peers::Peers;
use crate::placement::Placement;
use crate::scheduler::{Jobs, Scheduler};
use crate::stats::{Gauges, Stats};
use crate::watches::Watches;

pub(crate) struct Coordinator {
    pub(super) cx: Context,
    pub(super) admission: Admission,
    pub(super) leases: Leases,
    pub(super) scheduler: Scheduler,
    pub(super) access: Access,
    pub(super) watches: Watches,
    /// Oldest first, each with when it came, and at most one for each executor.
    pub(super) parked: VecDeque<(Part, u64)>,
    pub(super) jobs: Jobs,
    /// The requests whose callers have gone since the last poll.
    pub(super) abandoned: Set<Ticket>,
    /// The forwarded jobs that we have yet to answer. Their senders repeat them
    /// when we are slow, which is just when more copies would do most harm.
    pub(super) forwards_open: Set<(Tenure, JobId)>,
    /// What goes out last at the next poll.
    pub(super) answers: Vec<Action>,
    pub(super) ticked_ms: u64,
    /// Whether its journal will never take another entry.
    pub(super) is_sealed: bool,
    /// The deployment that was current when the tenure began.
    pub(super) required: DeploymentId,
}

impl Coordinator {
    pub(crate) fn new(
        tenure: Tenure,
        config: Config,
        (layout, groups): (Layout, Groups),
        now_ms: u64,
        is_rejoining: bool,
        (loaded, view): (DeploymentId, &View),
    ) -> Self {
        Self {
            admission: Admission::new(tenure, &config),
            leases: Leases::new(tenure, &groups),
            scheduler: Scheduler::new(&config),
            cx: Context {
                tenure,
                view: Arc::default(),
                now_ms,
                clock_us: 0,
                pace: Pace::default(),
                stats: Stats::default(),
                commit: Commit::new(tenure, &config, &groups),
                snapshots: Snapshots::default(),
                deployments: Barrier::at(loaded),
                cutoffs: Cutoffs::new(now_ms),
                time_readings: TimeReadings::default(),
                peers: Peers::new(tenure, is_rejoining),
                health: Health::new(&layout, &groups),
                placement: Placement::new(tenure, &config, view.salt, now_ms),
                config,
                layout,
                groups,
            },
            access: Access::default(),
            watches: Watches::default(),
            parked: VecDeque::new(),
            jobs: Jobs::with_key(),
            abandoned: Set::default(),
            forwards_open: Set::default(),
            answers: Vec::new(),
            ticked_ms: now_ms,
            is_sealed: false,
            required: view.deployment,
        }
    }

    pub(crate) fn set_clock_us(&mut self, clock_us: u32) {
        self.cx.clock_us = clock_us;
    }

    pub(crate) fn is_fenced(&self) -> bool {
        self.is_sealed || self.cx.view.has_ended(self.cx.tenure)
    }

    pub(crate) fn is_serving(&self) -> bool {
        !self.cx.peers.is_on_probation() && !self.cx.health.trials.is_on_trial()
    }

    pub(crate) fn renew(&mut self, last: &Quotas) -> Quotas {
        self.admission.renew(last)
    }

    pub(crate) fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a Key> + Clone) {
        self.leases.prefetch(keys);
    }

    pub(crate) fn set_parallel(&mut self, is_parallel: bool) {
        self.scheduler.is_parallel = is_parallel;
    }

    /// When the next ping is due, and the next step of getting or giving a key.
    pub(crate) fn timers_ms(&self) -> impl Iterator<Item = u64> {
        let ping_ms = self.cx.peers.next_ping_ms(self.admission.overdue_ms());
        ping_ms.into_iter().chain(self.leases.next_wake_ms())
    }

    pub(crate) fn next_call_ms(&self) -> Option<u64> {
        self.cx.pace.next_call_ms(self.cx.now_ms)
    }

    pub(crate) fn stats(&self) -> &Stats {
        &self.cx.stats
    }

    pub(crate) fn gauges(&self) -> Gauges {
        let (cached_keys, cached_bytes) = self.leases.size();
        Gauges {
            jobs: self.jobs.len(),
            cached_keys,
            cached_bytes,
            journal_bytes: self.cx.commit.bytes(),
            archive_bytes: self.cx.commit.journal.recorder.backlog_bytes(),
            watches: self.watches.len(),
            watch_bytes: self.watches.bytes(),
        }
    }

    pub(crate) fn recorder(&mut self) -> &mut Recorder {
        &mut self.cx.commit.journal.recorder
    }

    pub(crate) fn broken_links(&self) -> Vec<String> {
        self.cx.peers.broken_links(&self.cx.view)
    }

    pub(crate) fn hot_keys(&self) -> impl Iterator<Item = HotKey> {
        self.cx.placement.hot_keys(self.cx.now_ms)
    }

    pub(crate) fn take_written_outboxes(&mut self) -> u64 {
        self.leases.outboxes.take_written()
    }

    pub(crate) fn outage(&self) -> &Arc<Outage> {
        self.cx.outage()
    }

    pub(crate) fn read_lease_of(&self, key: &Key) -> Option<&Record> {
        self.leases.read_lease_of(key)
    }
}

impl Renewing for Coordinator {
    fn tenure(&self) -> Tenure {
        self.cx.tenure
    }

    fn durable_snapshot(&self) -> SnapshotEpoch {
        self.cx.snapshots.durable
    }

    fn serving(&self) -> DeploymentId {
        self.cx.deployments.durable
    }

    fn enforced_tokens(&self) -> u64 {
        self.access.enforced()
    }

    fn awaits_view(&self) -> bool {
        self.cx.peers.awaits_view()
    }

    fn complaints(&self) -> (Vec<Tenure>, Vec<Tenure>) {
        let mut silent = self.cx.peers.silent();
        silent.retain(|tenure| self.cx.health.trials.accuses(*tenure));
        (silent, self.cx.peers.gone())
    }

    fn stall(&self) -> Option<Stall> {
        let Context { health, commit, config, now_ms, .. } = &self.cx;
        let lease_ms = config.profile.lease_timeout_ms.into();
        health.trials.stall(commit.journal.stalled_since_ms(), lease_ms, *now_ms)
    }
}
