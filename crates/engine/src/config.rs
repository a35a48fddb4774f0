//! Every bound and interval that the engine works within.

use leaseflow_protocol::membership::Profile;

/// How a worker is set up. Any values are safe, and change only its speed.
#[derive(Clone, Debug)]
pub struct Config {
    /// Who it is, and how long its tenure lasts without a renewal.
    pub profile: Profile,
    /// How many threads run workflows.
    pub executors: usize,
    /// What the cached keys may take, overhead included.
    pub cache_bytes_max: usize,
    /// A key that is unused for this long is handed to nobody.
    pub idle_timeout_ms: u32,

    /// What the requests in progress may take, including those that wait for unreachable keys.
    pub job_bytes_max: usize,
    /// Jobs with large values start only while those, and the journal, take less than this.
    pub fetched_bytes_max: usize,
    /// How many jobs may have their keys and only wait to run. The rest wait their turn.
    pub ready_jobs_max: usize,
    /// A record group may leave this many keys unanswered, and the journal this many commits.
    pub party_room: usize,
    /// That changes to what it answers in this time beyond its quickest answer,
    pub latency_target_ms: u64,
    /// and is always more by this worker's share of this many jobs.
    pub cluster_jobs_min: usize,
    /// A key or a workflow whose jobs all wait longer than this has its excess refused,
    pub delay_target_ms: u64,
    /// though it may always have this many.
    pub flow_jobs_min: usize,
    /// No job starts while this much of the journal is not written back, which keeps recovery short.
    pub journal_bytes_max: usize,
    /// With more than this waiting to be uploaded, it is dropped, and the archive has a gap. Only an
    /// archive that is slow or out of reach lets that happen.
    pub archive_bytes_max: usize,
    /// Watches that may wait at once.
    pub watches_max: usize,
    /// What they may take, with their results and the keys that they keep in the cache.
    pub watch_bytes_max: usize,

    /// Workflows in one batch.
    pub batch_jobs_max: usize,
    /// A journal entry, or a part's writes, take no more once they reach this.
    pub entry_bytes_max: usize,
    /// Appends that may await the store at once.
    pub appends_in_flight_max: usize,
    /// Keys in one write-back while that is keeping up. A claim has no more, and a bound of its own.
    pub call_keys_max: usize,
    /// What a crowded store asks for. Claims that are not full leave only once in two of these.
    pub call_interval_ms: u64,
    /// What the wall clock read when the engine's read zero. It only times those claims.
    pub origin_ms: u64,
    /// The longest that a durable after-image waits to be written back.
    pub write_back_delay_ms_max: u64,

    /// How long a waiting workflow keeps a key from leaving. It at least
    /// doubles each time that was not enough.
    pub patience_ms: u64,
    /// How long to wait for another worker before asking again.
    pub peer_timeout_ms: u64,
    /// Hot keys that are tracked, here and elsewhere.
    pub hot_keys_max: usize,
    /// A hot key is shared only if it has this many uses for each write.
    pub uses_per_write_min: u32,
    /// A plain value that is only added to is split from this many runs a second, if that is also
    /// more than other workers have in all. With 0 any hot one is, and with `None` none.
    pub split_runs_per_second_min: Option<u32>,
    /// New keys are handed to nobody at once while more than about this many are made a second.
    pub births_per_second_max: u32,
    /// How long a hot key stays after an optional move, before it may make another.
    pub least_stay_ms: u64,
    /// Whether hot keys move for affinity, and to spread load.
    pub rebalances: bool,
    /// Whether an idle key goes to whoever asks with no wait for a commit.
    pub releases_early: bool,
    /// The shell makes the time up, as a testbed does, so no run waits for it to be read.
    pub has_exact_clock: bool,
}

impl Config {
    /// Defaults that suit a worker with a few cores.
    pub fn new(profile: Profile) -> Self {
        Self {
            profile,
            executors: 2,
            cache_bytes_max: 1 << 30,
            idle_timeout_ms: 600_000,
            job_bytes_max: 256 << 20,
            fetched_bytes_max: 32 << 20,
            ready_jobs_max: 1024,
            party_room: 256,
            latency_target_ms: 200,
            cluster_jobs_min: 1 << 11,
            delay_target_ms: 30,
            flow_jobs_min: 64,
            journal_bytes_max: 32 << 20,
            archive_bytes_max: 256 << 20,
            watches_max: 100_000,
            watch_bytes_max: 512 << 20,
            batch_jobs_max: 256,
            entry_bytes_max: 1 << 20,
            appends_in_flight_max: 8,
            // A call costs the store about as much as a hundred of its after-images.
            call_keys_max: 512,
            call_interval_ms: 0,
            origin_ms: 0,
            write_back_delay_ms_max: 500,
            patience_ms: 20,
            peer_timeout_ms: 250,
            hot_keys_max: 1 << 14,
            uses_per_write_min: 32,
            split_runs_per_second_min: Some(5000),
            births_per_second_max: 100,
            least_stay_ms: 2000,
            rebalances: true,
            releases_early: true,
            has_exact_clock: false,
        }
    }

    pub(crate) fn renew_interval_ms(&self) -> u64 {
        (u64::from(self.profile.lease_timeout_ms) / 10).clamp(4, 200)
    }
}

/// Timers are looked at this often, so this is also how late one can be.
pub(crate) const TICK_MS: u64 = 10;
/// In a crowd, a worker that nothing else wakes may leave its upkeep for this long. It is whole ticks.
pub(crate) const IDLE_TICK_MS_MAX: u64 = 5 * TICK_MS;
