//! Every bound and interval that the engine works within.

use leaseflow_protocol::roster::Profile;

/// How a worker is set up. Any values are safe, and change only its speed.
#[derive(Clone, Debug)]
pub struct Config {
    /// Who it is, and how long its tenure lasts without a renewal.
    pub profile: Profile,
    /// How many [`Part`](crate::Part)s can run at once.
    pub executors: usize,
    /// What the cached keys may take, overhead included.
    pub cache_bytes_max: usize,
    /// A key that is unused for this long is handed to nobody.
    pub idle_timeout_ms: u32,

    /// Requests in progress, including those that wait for unreachable keys.
    pub jobs_max: usize,
    /// What those requests may take.
    pub job_bytes_max: usize,
    /// The most jobs that one hot key may have in progress, and all other work together. It
    /// also bounds the keys that wait for the store. A stall may pile up this much unrefused.
    pub backlog_max: usize,
    /// Under overload that bound on jobs falls, but no lower than this,
    pub backlog_min: usize,
    /// until most take no longer than this, beyond what the store's latency explains.
    pub wait_ms_max: u64,
    /// Requests are turned away while this much of the journal is not written
    /// back, which keeps recovery short.
    pub journal_bytes_max: usize,

    /// How many of one hot key's jobs gather and run at once. The rest wait in line.
    pub turns_max: usize,
    /// Workflows in one batch.
    pub batch_jobs_max: usize,
    /// A journal entry, or a part's writes, take no more once they reach this.
    pub entry_bytes_max: usize,
    /// Appends that may await the store at once.
    pub appends_in_flight_max: usize,
    /// Claims that may await one shard at once, not counting full ones.
    pub claims_in_flight_max: usize,
    /// Keys in one claim, or in one write-back while that is keeping up.
    pub call_keys_max: usize,
    /// How long durable facts are gathered before they are written back, if shards are few.
    pub write_back_interval_ms: u64,

    /// How long a waiting workflow keeps a key from leaving. It at least
    /// doubles each time that was not enough.
    pub patience_ms: u64,
    /// How long to wait for another worker before asking again.
    pub ask_timeout_ms: u64,
    /// Hot keys that are tracked, here and elsewhere.
    pub hot_keys_max: usize,
    /// A hot key is shared only if it has this many uses for each write.
    pub uses_per_write_min: u32,
    /// New keys are handed to nobody at once while more than about this many are made a second.
    pub births_per_second_max: u32,
    /// How long a hot key stays after an optional move, before it may make another.
    pub least_stay_ms: u64,
    /// No optional move starts while this many leases a second are leaving this worker,
    pub moves_per_second_max: u32,
    /// or while it has this many claims outstanding at any one record shard.
    pub shard_claims_max: usize,
}

impl Config {
    /// Defaults that suit a worker with a few cores.
    pub fn new(profile: Profile) -> Self {
        Self {
            profile,
            executors: 2,
            cache_bytes_max: 1 << 30,
            idle_timeout_ms: 600_000,
            jobs_max: 1 << 17,
            job_bytes_max: 256 << 20,
            backlog_max: 8192,
            backlog_min: 512,
            wait_ms_max: 30,
            journal_bytes_max: 32 << 20,
            turns_max: 512,
            batch_jobs_max: 256,
            entry_bytes_max: 1 << 20,
            appends_in_flight_max: 8,
            claims_in_flight_max: 8,
            call_keys_max: 256,
            write_back_interval_ms: 50,
            patience_ms: 20,
            ask_timeout_ms: 250,
            hot_keys_max: 1 << 14,
            uses_per_write_min: 32,
            births_per_second_max: 100,
            least_stay_ms: 2000,
            moves_per_second_max: 20_000,
            shard_claims_max: 1024,
        }
    }

    pub(crate) fn renew_interval_ms(&self) -> u64 {
        (u64::from(self.profile.lease_timeout_ms) / 10).clamp(4, 200)
    }
}

/// The pause before a failed call to the store is made again.
pub(crate) const RETRY_PAUSE_MS: u64 = 20;
