//! A tenure's parts, and what can be asked of them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use leaseflow_protocol::admin::HotKey;
use leaseflow_protocol::membership::{DeploymentId, Stall};
use leaseflow_protocol::store::{Groups, Layout, RecordGroup};
use leaseflow_protocol::{Key, Record, SnapshotEpoch, Tenure};

use super::outages::Suspect;
use super::parking::Parked;
use super::trial::Trial;
use crate::access::Access;
use crate::action::Action;
use crate::admission::{Admission, Quotas};
use crate::barrier::Barrier;
use crate::calls::Pace;
use crate::commit::Commit;
use crate::config::Config;
use crate::context::Context;
use crate::ids::{JobId, Map, Set, Ticket};
use crate::job::Jobs;
use crate::leases::{Leases, Seals};
use crate::membership::Renewing;
use crate::outage::Outage;
use crate::peers::Peers;
use crate::placement::Placement;
use crate::scheduler::Scheduler;
use crate::snapshots::Snapshots;
use crate::stats::{Gauges, Stats};

pub(crate) struct Coordinator {
    pub(super) cx: Context,
    pub(super) admission: Admission,
    pub(super) leases: Leases,
    pub(super) scheduler: Scheduler,
    /// Oldest first, and at most one for each executor.
    pub(super) parked: VecDeque<Parked>,
    pub(super) jobs: Jobs,
    pub(super) by_ticket: Map<Ticket, JobId>,
    /// The forwarded jobs that we have yet to answer. Their senders repeat them
    /// when we are slow, which is just when more copies would do most harm.
    pub(super) forwards_open: Set<(Tenure, JobId)>,
    /// The shards that are being read for another worker.
    pub(super) probing: Set<RecordGroup>,
    /// Those that are late with a claim of our own.
    pub(super) suspects: BTreeMap<RecordGroup, Suspect>,
    /// What goes out last at the next poll.
    pub(super) answers: Vec<Action>,
    pub(super) ticked_ms: u64,
    /// When a call to the store last got no reply.
    pub(super) failed_ms: u64,
    /// Whether its journal will never take another entry.
    pub(super) is_sealed: bool,
    pub(super) trial: Option<Trial>,
    /// When its trial ran out unanswered.
    pub(super) trial_failed_ms: Option<u64>,
    /// The peers that have been silent since before a trial append was answered, or a dial failed.
    pub(super) accused: Vec<Tenure>,
    pub(super) next_check_ms: u64,
    /// The membership service has not replied for a lease.
    pub(crate) is_out_of_touch: bool,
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
        (loaded, required): (DeploymentId, DeploymentId),
    ) -> Self {
        let mut placement = Placement::new(tenure, &config, now_ms);
        placement.loads.lacks_code = loaded < required;
        Self {
            admission: Admission::new(tenure, &config),
            leases: Leases::new(tenure, &groups),
            scheduler: Scheduler::new(&config),
            cx: Context {
                seals: Seals::default(),
                tenure,
                view: Arc::default(),
                access: Access::default(),
                now_ms,
                pace: Pace::default(),
                stats: Stats::default(),
                commit: Commit::new(tenure, &config, &groups),
                snapshots: Snapshots::default(),
                deployments: Barrier::at(loaded),
                peers: Peers::new(tenure, is_rejoining),
                outage: Outage::of(&layout, &groups, Vec::new()),
                placement,
                config,
                layout,
                groups,
            },
            parked: VecDeque::new(),
            jobs: Jobs::with_key(),
            by_ticket: Map::default(),
            forwards_open: Set::default(),
            probing: Set::default(),
            suspects: BTreeMap::new(),
            answers: Vec::new(),
            ticked_ms: now_ms,
            failed_ms: 0,
            is_sealed: false,
            trial: None,
            trial_failed_ms: None,
            accused: Vec::new(),
            next_check_ms: 0,
            is_out_of_touch: false,
            required,
        }
    }

    pub(crate) fn is_fenced(&self) -> bool {
        self.is_sealed || self.cx.view.has_ended(self.cx.tenure)
    }

    pub(crate) fn is_serving(&self) -> bool {
        !self.cx.peers.is_on_probation() && !self.is_on_trial()
    }

    pub(crate) fn renew(&mut self, last: &Quotas) -> Quotas {
        self.admission.renew(last)
    }

    pub(crate) fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a Key> + Clone) {
        self.leases.prefetch(keys);
    }

    pub(crate) fn next_beat_ms(&self) -> Option<u64> {
        self.cx.pace.next_beat_ms(self.cx.now_ms)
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
        }
    }

    pub(crate) fn broken_links(&self) -> Vec<String> {
        self.cx.peers.broken_links(&self.cx.view)
    }

    pub(crate) fn hot_keys(&self) -> impl Iterator<Item = HotKey> {
        self.cx.placement.hot_keys(self.cx.now_ms)
    }

    pub(crate) fn take_written_outboxes(&mut self) -> u64 {
        self.leases.take_written_outboxes()
    }

    pub(crate) fn outage(&self) -> &Arc<Outage> {
        &self.cx.outage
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
        self.cx.access.enforced()
    }

    fn awaits_view(&self) -> bool {
        self.cx.peers.awaits_view()
    }

    fn complaints(&self) -> (Vec<Tenure>, Vec<Tenure>) {
        let (mut silent, gone) = self.cx.peers.complaints();
        silent.retain(|tenure| self.accused.contains(tenure));
        (silent, gone)
    }

    fn stall(&self) -> Option<Stall> {
        let since_ms = self.stalled_since_ms()?;
        let stall = if self.failed_ms > since_ms { Stall::Failing } else { Stall::Waiting };
        (self.cx.now_ms > since_ms + u64::from(self.cx.config.profile.lease_timeout_ms) / 4)
            .then_some(stall)
    }
}
