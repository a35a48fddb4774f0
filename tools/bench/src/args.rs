//! The command line, and defaults that suit the machine's size.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Context;
use clap::{ValueEnum, value_parser};
use leaseflow_cluster::SyncStretch;
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::choices::{Protocol, Scenario, System};
use crate::finding::P99_MS_MAX;
use crate::traffic::Share;

/// Enough to keep every core busy while most sessions wait for a standby.
const POSTGRES_CONNECTIONS_PER_CORE: usize = 3;
/// The servers take 400, and one stretch's may still be closing as the next one's open.
const POSTGRES_CONNECTIONS_MAX: u16 = 180;
/// Generators that can share one run.
const PARTS_MAX: usize = 256;
/// With fewer cores, the fixed rates of `hot-promo` and `storm-flood` are scaled down.
const FULL_RATE_CORES: usize = 16;
/// Kestrel's rate at scale 1. A crowd's scale goes by its rate, so that each key is as busy as there.
const TARGET_RATE: f64 = 400_000.0;
const THIN_WORKER_FLAGS: [&str; 2] = ["--intake-threads=1", "--cache-mib=64"];

/// The command line of `leaseflow bench`.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// What to measure. Several scenarios are run in turn
    #[arg(required = true, value_name = "SCENARIO")]
    pub(crate) scenarios: Vec<Scenario>,
    /// Run `steady` on PostgreSQL and Redis too, and print them side by side
    #[arg(long, conflicts_with = "systems")]
    compare: bool,
    /// Which systems to run on, separated by commas
    #[arg(long, value_delimiter = ',', default_value = "leaseflow")]
    systems: Vec<System>,
    /// Run the scenarios alternately this many times, and give each one's range
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub(crate) runs: u32,
    /// Print each report as one line of JSON
    #[arg(long)]
    pub(crate) json: bool,
    /// Draw each run's course over time as an SVG file in this folder
    #[arg(long, value_name = "DIR")]
    pub(crate) plots: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Load")]
    pub(crate) load: LoadArgs,
    #[command(flatten, next_help_heading = "Cluster")]
    pub(crate) cluster: ClusterArgs,
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct LoadArgs {
    /// Requests a second, or for `overload` the sustainable rate [default: found by a search]
    #[arg(long, value_parser = value_parser!(u32).range(1..=10_000_000))]
    #[arg(default_value_if("crowd", "true", "6000"))]
    pub(crate) rate: Option<u32>,
    /// The longest p99 that a search accepts
    #[arg(long, value_name = "MS", default_value_t = P99_MS_MAX, conflicts_with = "rate")]
    #[arg(value_parser = within(0.1, 1000.0))]
    pub(crate) p99_ms: f64,
    /// How long to measure [default: 60, or 120 for a storm]
    #[arg(long, value_parser = value_parser!(u32).range(1..=86_400))]
    #[arg(default_value_if("crowd", "true", "24"))]
    pub(crate) seconds: Option<u32>,
    /// Seconds of load before measuring. It rises to the full rate over most of them
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    #[arg(value_parser = value_parser!(u32).range(0..=3_600))]
    #[arg(default_value_if("crowd", "true", "6"))]
    pub(crate) warm_up: u32,
    /// 1 is 40 million riders and 2 million drivers [default: 0.001 for each core]
    #[arg(long, value_parser = within(1e-6, 50.0))]
    scale: Option<f64>,
    /// Load this many old rides' receipts beforehand, and their ids' outcomes
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub(crate) old_receipts: u32,
    /// Repeats an earlier run's traffic [default: a new one for each run]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// Send plain HTTP instead of the batched protocol
    #[arg(long)]
    http: bool,
    /// Send each request to its entry worker, though the client library has learned a better
    #[arg(long, conflicts_with = "http")]
    no_learned_routes: bool,
    /// The default
    #[arg(long, hide = true, conflicts_with_all = ["http", "no_learned_routes"])]
    learn_routes: bool,
    /// The share of the cities' rides that draw on one global promo, such as 0.2
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = within(0.0, 1.0))]
    pub(crate) global_promo: f64,
    /// Have all rides in this many of the largest cities. With 1, all credit one key [default: 600]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=600))]
    pub(crate) cities: Option<u16>,
    /// Keep fees and budgets as counters, with tx.add and tx.take
    #[arg(long)]
    pub(crate) counters: bool,
    /// Emit an event from each settle, and consume those at every worker
    #[arg(long, conflicts_with_all = ["counters", "compare", "systems"])]
    pub(crate) events: bool,
    /// File each settle's receipt in its rider's sorted collection too
    #[arg(long, conflicts_with_all = ["counters", "events", "compare", "systems"])]
    pub(crate) filed: bool,
    /// Set the cluster's id window to this, which cannot be undone [default: leave it alone]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..))]
    pub(crate) id_window: Option<u32>,
    /// Have each new receipt expire after this long. The books cannot be read then
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..))]
    #[arg(requires = "answers_only")]
    #[arg(conflicts_with_all = ["counters", "events", "filed", "compare", "systems"])]
    pub(crate) receipt_ttl: Option<u32>,
    /// Turn the cluster's archive on, once the accounts are open [default place: beside its data]
    #[arg(long, value_name = "ARCHIVE")]
    #[arg(conflicts_with_all = ["compare", "systems"])]
    pub(crate) archive: Option<Option<String>>,
    /// Extra rides a second in `hot-promo` and `paused-owner`, or orders in each of `spikes`
    #[arg(long, value_name = "RATE", default_value_t = for_this_machine(5_000))]
    #[arg(value_parser = value_parser!(u32).range(1..=10_000_000))]
    pub(crate) hot_rate: u32,
    /// How many times what it can take `overload` offers the cluster, or `hot-key` the key [default: 2, or 3]
    #[arg(long, value_name = "TIMES", value_parser = within(1.0, 20.0))]
    pub(crate) multiple: Option<f64>,
    /// What the key can take a second in `hot-key` [default: found by a search]
    #[arg(long, value_name = "RATE", value_parser = value_parser!(u32).range(1..=10_000_000))]
    pub(crate) key_rate: Option<u32>,
    /// Pad the key's value in `hot-key` to about this size, such as 60000
    #[arg(long, value_name = "BYTES", default_value_t = 0, value_parser = value_parser!(u32).range(..=65_000))]
    pub(crate) value_bytes: u32,
    /// Keys a second that each worker wants from others in `storm-flood`
    #[arg(long, value_name = "RATE", default_value_t = for_this_machine(5_600))]
    #[arg(value_parser = value_parser!(u32).range(1..=100_000))]
    pub(crate) flood_rate: u32,
    /// Have other programs take half the cores for 10 s, from when the scenario's event begins
    #[arg(long)]
    pub(crate) busy_host: bool,
    /// Keep the accounts under this name, so that later runs need not open them again
    #[arg(long, value_name = "NAME")]
    pub(crate) books: Option<String>,
    /// Save the store's data in this folder once it is loaded, and start later runs from a copy
    #[arg(long, value_name = "DIR", conflicts_with_all = ["url", "postgres", "tls"])]
    pub(crate) images: Option<PathBuf>,
    /// Check each answer, but do not read the books, which takes long in a large cluster
    #[arg(long)]
    pub(crate) answers_only: bool,
    /// Send this part of the load, such as 2/4. The other parts need the same flags
    #[arg(long, value_name = "N/OF", default_value = "1/1", value_parser = parse_part)]
    #[arg(requires_all = ["url", "books", "rate", "seed"], conflicts_with = "runs")]
    pub(crate) part: Share,
    /// Start the warm-up at this time, so that faults on other machines can be planned [default: when ready]
    #[arg(long, value_name = "UNIX_MS", requires_all = ["url", "rate"], conflicts_with = "runs")]
    pub(crate) start_at: Option<u64>,
    /// Threads that send [default: as few as the rate needs]
    #[arg(long)]
    senders: Option<NonZeroUsize>,
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ClusterArgs {
    /// Use the running cluster that this worker is in, instead of starting one
    #[arg(long, conflicts_with_all = ["workers", "stores", "postgres", "worker_flags", "store_flags"])]
    pub(crate) url: Option<String>,
    /// With --url: the store nodes, so that their CPU and memory are counted
    #[arg(long, value_name = "URLS", value_delimiter = ',', requires = "url")]
    pub(crate) store_urls: Vec<String>,
    /// Start a crowd of thin workers on this machine: 300 of them and 12 store nodes, secured and in
    /// three zones, at 6,000 rides a second for 24 s. Other flags override each of those numbers
    #[arg(long, conflicts_with_all = ["url", "postgres", "compare", "systems", "images"])]
    crowd: bool,
    /// Workers to start [default: one for every five cores, and at least two, and one in each zone]
    #[arg(long)]
    #[arg(default_value_if("crowd", "true", "300"))]
    workers: Option<NonZeroUsize>,
    /// Store nodes to start
    #[arg(long, default_value_t = 3)]
    #[arg(default_value_if("crowd", "true", "12"))]
    pub(crate) stores: usize,
    /// Start PostgreSQL as the store: this many shards, each a primary and two standbys
    #[arg(long, value_name = "SHARDS", conflicts_with = "stores")]
    pub(crate) postgres: Option<u8>,
    /// Connections for the job's PostgreSQL versions [default: to suit the cores]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=POSTGRES_CONNECTIONS_MAX.into()))]
    postgres_connections: Option<u16>,
    /// Where to make the cluster's temporary folder [default: the system's place for them]
    #[arg(long)]
    pub(crate) dir: Option<PathBuf>,
    /// Added to each worker's command, such as "--cache-mib 512"
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, value_delimiter = ' ')]
    pub(crate) worker_flags: Vec<String>,
    /// Added to each store node's command, and to each PostgreSQL server's
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, value_delimiter = ' ')]
    pub(crate) store_flags: Vec<String>,
    /// The release that `rolling-upgrade` starts on [default: this program, standing in for it]
    #[arg(long, value_name = "PROGRAM", conflicts_with = "url")]
    pub(crate) previous: Option<PathBuf>,
    /// Start the cluster with TLS and tokens
    #[arg(long, conflicts_with = "url")]
    #[arg(default_value_if("crowd", "true", "true"))]
    pub(crate) tls: bool,
    /// Deal the nodes, and each worker's clients, among this many zones [default: none, or 3 for `lost-zone`]
    #[arg(long, value_name = "N", conflicts_with_all = ["url", "postgres", "compare", "systems"])]
    #[arg(value_parser = value_parser!(u16).range(1..=16))]
    #[arg(default_value_if("crowd", "true", "3"))]
    pub(crate) zones: Option<u16>,
    /// The round trip from one zone to another
    #[arg(long, value_name = "MS", default_value_t = 1.0, value_parser = within(0.0, 1000.0))]
    #[arg(requires = "zones")]
    #[arg(default_value_if("crowd", "true", "0"))]
    pub(crate) zone_rtt_ms: f64,
    #[arg(skip)]
    pub(crate) may_cut_a_zone: bool,
    /// Stretch each sync of a store node's logs to a time in this range, such as 0.5-1
    #[arg(long, value_name = "MS-MS", conflicts_with_all = ["url", "postgres", "compare", "systems"])]
    pub(crate) sync_ms: Option<SyncStretch>,
    #[command(flatten)]
    pub(crate) credentials: leaseflow_client::Credentials,
}

impl Args {
    /// Fills in what `--crowd` implies, beyond the defaults of other flags.
    pub(crate) fn thin_out_a_crowd(&mut self) {
        let Self { load, cluster, .. } = self;
        if !cluster.crowd {
            return;
        }
        load.scale.get_or_insert(f64::from(load.rate.unwrap_or(1)) / TARGET_RATE);
        let (journals, records) = ((cluster.stores / 6 * 3).max(3), cluster.stores);
        let store =
            format!("--journal-groups={journals} --record-groups={records} --reserve-mib=64");
        cluster.store_flags.splice(..0, store.split(' ').map(String::from));
        cluster.worker_flags.splice(..0, THIN_WORKER_FLAGS.map(String::from));
    }

    pub(crate) fn systems(&self) -> &[System] {
        if self.compare { System::value_variants() } else { &self.systems }
    }

    /// Where the data that these flags load is saved, or will be.
    pub(crate) fn image(&self) -> Option<PathBuf> {
        let ClusterArgs { stores, store_flags, zones, .. } = &self.cluster;
        let zones = zones.map(|zones| format!(" {zones}")).unwrap_or_default();
        let contents = format!("{} {stores} {store_flags:?}{zones}", self.load.accounts_name()?);
        Some(self.load.images.as_ref()?.join(format!("{:016x}", xxh3_64(contents.as_bytes()))))
    }
}

impl LoadArgs {
    pub(crate) fn scale(&self) -> f64 {
        self.scale.unwrap_or(core_count() as f64 / 1000.0)
    }

    /// What the accounts are known by, if they outlast the run.
    pub(crate) fn accounts_name(&self) -> Option<String> {
        let books = self.books.as_deref().or(self.images.as_ref().map(|_| ""))?;
        Some(format!("{books} {} {} {}", self.scale(), self.counters, self.old_receipts))
    }

    pub(crate) fn protocol(&self) -> Protocol {
        match (self.http, !self.no_learned_routes) {
            (true, _) => Protocol::Http,
            (false, true) => Protocol::Routed,
            (false, false) => Protocol::Batched,
        }
    }

    /// As few as will do, since a thread's wake-ups cost more than its requests.
    pub(crate) fn sender_count(&self, requests_per_second: f64, each: f64) -> usize {
        let needed = (requests_per_second / self.part.count as f64 / each).ceil() as usize;
        self.senders.map_or(needed.clamp(1, core_count().div_ceil(4)), usize::from)
    }
}

impl ClusterArgs {
    /// It is removed when dropped.
    pub(crate) fn new_folder(&self) -> anyhow::Result<TempDir> {
        let parent = self.dir.clone().unwrap_or_else(std::env::temp_dir);
        std::fs::create_dir_all(&parent)
            .and_then(|()| TempDir::with_prefix_in("leaseflow-bench-", &parent))
            .with_context(|| format!("cannot write in {}; pass another --dir", parent.display()))
    }

    pub(crate) fn postgres_connections(&self, system: System) -> usize {
        let default = match system {
            // These seldom wait, so more than the cores could run would only contend.
            System::PostgresPipelined => core_count() - core_count() / 4,
            _ => POSTGRES_CONNECTIONS_PER_CORE * core_count(),
        };
        let default = default.min(POSTGRES_CONNECTIONS_MAX.into());
        self.postgres_connections.map_or(default, usize::from)
    }

    pub(crate) fn worker_count(&self) -> usize {
        self.workers
            .map_or((core_count() / 5).max(self.zones.unwrap_or(0).max(2).into()), usize::from)
    }
}

pub(crate) fn core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A scenario's fixed rate, or a part of it on a machine too small for all of it.
fn for_this_machine(per_second: usize) -> u32 {
    (per_second * core_count().min(FULL_RATE_CORES) / FULL_RATE_CORES) as u32
}

fn parse_part(text: &str) -> Result<Share, String> {
    let numbers = text.split_once('/').and_then(|(n, of)| n.parse().ok().zip(of.parse().ok()));
    let numbers = numbers.filter(|(n, of)| (1..=*of).contains(n) && *of <= PARTS_MAX);
    let share = numbers.map(|(n, count): (usize, _)| Share { index: n - 1, count });
    share.ok_or_else(|| format!("give a part such as 2/4, of at most {PARTS_MAX}"))
}

fn within(min: f64, max: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (min..=max).contains(number));
        number.ok_or_else(|| format!("give a number from {min} to {max}"))
    }
}
