//! What a node counts, for Prometheus.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::response::Response;
use leaseflow_protocol::overview::HealingActivity;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::config::NodeConfig;
use crate::shape::{Group, Tier};
use crate::state_machine::CacheBudget;
use crate::status::{GroupStatus, NodeStatus, Phase, Room};

type ByGroup<M> = Family<[(&'static str, String); 1], M>;
type ByPart<M> = Family<[(&'static str, &'static str); 1], M>;
type ByLog<M> = Family<[(&'static str, &'static str); 1], M, fn() -> M>;

/// Clones count together.
#[derive(Clone)]
pub struct Metrics {
    requests: ByGroup<Counter>,
    pub claims_forwarded: Counter,
    pub log_bytes: Counter,
    log_sync_seconds: ByLog<Histogram>,
    pub snapshots_installed: Counter,
    pub faults: Counter,
    pub room: Arc<Mutex<Option<Room>>>,
    pub(crate) cache_mib_needed: Arc<Mutex<Option<usize>>>,
    filter_keys: ByPart<Gauge>,
    filter_bits_per_key: ByPart<Gauge<f64, AtomicU64>>,
    index_bytes: Gauge,
}

impl Default for Metrics {
    fn default() -> Self {
        Self::new()
    }
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            requests: Family::default(),
            claims_forwarded: Counter::default(),
            log_bytes: Counter::default(),
            log_sync_seconds: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.000_125, 2.0, 15))
            }),
            snapshots_installed: Counter::default(),
            faults: Counter::default(),
            room: Arc::default(),
            cache_mib_needed: Arc::default(),
            filter_keys: Family::default(),
            filter_bits_per_key: Family::default(),
            index_bytes: Gauge::default(),
        }
    }

    pub(crate) fn requests_of(&self, group: Group) -> Counter {
        self.requests.get_or_create(&[("group", group.to_string())]).clone()
    }

    pub(crate) fn log_sync_seconds_of(&self, tier: Tier) -> Histogram {
        self.log_sync_seconds.get_or_create(&[("log", tier.name())]).clone()
    }

    pub(crate) fn note_filters(&self, budget: &CacheBudget, config: &NodeConfig) {
        let total = budget.total();
        *self.cache_mib_needed.lock() = config.cache_mib_needed(total.generations);
        self.index_bytes.set(total.generations.index_bytes as i64);
        for (part, census) in [("mutable", total.mutable), ("generations", total.generations)] {
            let label = [("part", part)];
            self.filter_keys.get_or_create(&label).set(census.keys as i64);
            // More than a whole hash would mean nothing, and there may be no keys at all.
            let bits = 8.0 * census.filter_bytes as f64 / census.keys as f64;
            self.filter_bits_per_key.get_or_create(&label).set(bits.min(u64::BITS.into()));
        }
    }

    pub fn render(&self, status: &NodeStatus, config: &NodeConfig) -> Response {
        let Self {
            requests,
            claims_forwarded,
            log_bytes,
            log_sync_seconds,
            snapshots_installed,
            faults,
            room,
            cache_mib_needed: _,
            filter_keys,
            filter_bits_per_key,
            index_bytes,
        } = self.clone();
        let mut root = Registry::default();
        let registry = root.sub_registry_with_prefix("leaseflow_store");
        registry.register("requests", "Requests taken as leader", requests);
        registry.register("claims_forwarded", "Claims passed on as a gateway", claims_forwarded);
        registry.register("log_bytes", "Bytes appended to the log", log_bytes);
        registry.register("log_sync_seconds", "Time for one group commit", log_sync_seconds);
        registry.register("snapshots_installed", "Snapshots from leaders", snapshots_installed);
        registry.register("faults", "Times that the node had to reopen its disk", faults);
        registry.register("filter_keys", "Keys that its tables' filters answer for", filter_keys);
        registry.register("filter_bits_per_key", "The memory that those have", filter_bits_per_key);
        registry.register("index_bytes", "The memory of its generations' indexes", index_bytes);
        if let Ok(disk) = rustix::fs::statvfs(&config.directory) {
            let bytes = |blocks| ConstGauge::new((blocks * disk.f_frsize) as i64);
            let (size, free) = (bytes(disk.f_blocks), bytes(disk.f_bavail));
            registry.register("disk_size_bytes", "The volume that its folder is on", size);
            registry.register("disk_free_bytes", "What it may yet write there", free);
        }
        if let Some(Room { full_in_s, is_short, .. }) = *room.lock() {
            let time = ConstGauge::new(full_in_s.map_or(f64::INFINITY, |it| it as f64));
            registry.register("disk_full_in_seconds", "At the last hour's rate", time);
            let is_short = ConstGauge::new(i64::from(is_short));
            registry.register("disk_short", "Whether it is into its reserve", is_short);
        }

        let healing = ByGroup::<Gauge>::default();
        for activity in HealingActivity::ALL {
            let is_now = status.healing.as_ref().is_some_and(|it| it.activity == activity);
            let label = format!("{activity:?}").to_lowercase();
            healing.get_or_create(&[("activity", label)]).set(is_now.into());
        }
        registry.register("healing", "What the store is doing by itself", healing);

        let mut gauge = |name, help, read: &dyn Fn(&GroupStatus) -> u64| {
            let family = ByGroup::<Gauge>::default();
            for group in &status.groups {
                family.get_or_create(&[("group", group.name.clone())]).set(read(group) as i64);
            }
            registry.register(name, help, family);
        };
        gauge("leader", "Whether this node leads", &|group| {
            (group.leader == Some(status.index)).into()
        });
        gauge("has_leader", "Whether any node leads", &|group| group.leader.is_some().into());
        gauge("voting", "Whether the replica has started", &|group| {
            (group.phase == Phase::Voting).into()
        });
        gauge("table_bytes", "What its table takes on disk", &|group| group.table_bytes);
        gauge("term", "Rises with each election", &|group| group.term);
        gauge("unapplied_entries", "Entries in the log and not yet applied", &|group| {
            group.last_index.unwrap_or(0).saturating_sub(group.applied_index.unwrap_or(0))
        });
        leaseflow_net::access::scrape(root, &config.transport)
    }
}
