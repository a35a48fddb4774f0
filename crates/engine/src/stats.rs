//! What the engine counts: for operators, and as proof that tests reach rare branches.

macro_rules! counters {
    ($($variant:ident $name:literal $help:literal,)*) => {
        /// Something that happens.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Counter {
            $(#[doc = $help] $variant,)*
        }

        impl Counter {
            /// Every counter.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Its name in metrics.
            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            /// What it counts.
            pub fn help(self) -> &'static str {
                match self { $(Self::$variant => $help,)* }
            }
        }
    };
}

counters! {
    Requests "requests" "Requests that entered at this worker",
    Overloaded "overloaded" "Requests turned away for overload",
    TimedOut "timed_out" "Requests whose time ran out",
    GatherMicroseconds "gather_microseconds" "Time that requests which entered here waited for keys",
    RunMicroseconds "run_microseconds" "Time that they were at executors",
    CommitMicroseconds "commit_microseconds" "Time that they waited for their appends",
    Finished "finished" "Requests that ran to their end here",
    FinishedLocally "finished_locally" "Those of them that needed no hop and no other worker's key",
    Forwards "forwards" "Requests sent on to the holder of their keys",
    ForwardsRepeated "forwards_repeated" "Forwarded requests routed again for want of an answer",
    Queued "queued" "Times that a request waited for room before it gathered its keys",
    Parts "parts" "Parts of batches given to executors",
    PartsPipelined "parts_pipelined" "Those of them that were queued behind a part with the same keys",
    Reruns "reruns" "Runs that ended at a key that was not gathered",
    ReconnaissanceRuns "reconnaissance_runs" "Workflows that were run ahead, to find the key that each names after a sequence",
    Runaways "runaways" "Long runs that passed a limit, after which their workflow is batched apart",
    Restarts "restarts" "Times that a workflow lost a key before it could run",
    Escalations "escalations" "Times that workflows went to the worker that they were fighting for a key",
    Reservations "reservations" "Workflows that held others back because their keys kept changing",
    WatchRuns "watch_runs" "Times that a query was run for the watches that wait here",
    Claims "claims" "Keys claimed from the store, taken or not",
    LeaseRequests "lease_requests" "Keys asked of other workers",
    LeaseRequestsRedirected "lease_requests_redirected" "Requests for a key that had moved on",
    LeaseRequestsTimedOut "lease_requests_timed_out" "Lease requests that got no reply in time",
    Stays "stays" "Lease requests answered with: send the work here",
    Handoffs "handoffs" "Leases handed to another worker, loans included",
    EarlyReleases "early_releases" "Those of them that were idle, and went with no wait for a commit",
    Loans "loans" "Hot keys lent to another worker",
    AffinityMoves "affinity_moves" "Hot keys handed to the worker that uses them most",
    Sheds "sheds" "Hot keys handed away because this worker was overloaded",
    Releases "releases" "Leases handed to nobody",
    Evictions "evictions" "Keys dropped because they were idle or the cache was full",
    StaleGrants "stale_grants" "Grants, read leases and claims' replies that came too late to count",
    ReadLeases "read_leases" "Read leases given",
    Revocations "revocations" "Times that a key's read leases were revoked",
    Splits "splits" "Times that a counter was split over workers",
    ValueSplits "value_splits" "Those of them in which it was a plain value",
    Escrows "escrows" "Escrows of split counters that were opened",
    Merges "merges" "Times that a split counter was made whole again",
    Appends "appends" "Appends sent to the journal",
    AppendBytes "append_bytes" "Bytes sent to the journal",
    AppendsRewound "appends_rewound" "Times that appends were sent again",
    RecordsCarried "records_carried" "After-images journaled again, as their shard was out of reach",
    Diversions "diversions" "Runs that stopped waiting for a lost shard, and looked for other keys for their events and timers",
    RecordsWrittenBack "records_written_back" "After-images copied from the journal to records",
    StoreCalls "store_calls" "Calls to the store",
    PeerMessages "peer_messages" "Messages to other workers",
    Relayed "relayed" "Those of them that were on a detour round a broken link",
    TenuresBegun "tenures_begun" "Tenures that this worker began",
    TenuresEnded "tenures_ended" "Tenures of this worker that were fenced",
    Recoveries "recoveries" "Ended tenures that this worker recovered",
    EventsQueued "events_queued" "Events that this worker put in their topics",
    EventsDelivered "events_delivered" "Events given to consumers here, repeats included",
    EventsAcknowledged "events_acknowledged" "Events that consumers here removed",
    TimersQueued "timers_queued" "Timers that this worker put in their queue",
    TimersRun "timers_run" "Timers that came due here and have an outcome",
    TimersDeferred "timers_deferred" "Tries of a timer that got no outcome, and will be made again",
}

/// A value for each [`Counter`].
#[derive(Clone, Debug)]
pub struct Stats([u64; Counter::ALL.len()]);

impl Default for Stats {
    fn default() -> Self {
        Self([0; Counter::ALL.len()])
    }
}

impl Stats {
    /// How often it has happened.
    pub fn get(&self, counter: Counter) -> u64 {
        self.0[counter as usize]
    }

    /// Adds all of `other`'s counts to these.
    pub fn merge(&mut self, other: &Self) {
        for (sum, count) in self.0.iter_mut().zip(other.0) {
            *sum += count;
        }
    }

    pub(crate) fn count(&mut self, counter: Counter) {
        self.add(counter, 1);
    }

    pub(crate) fn add(&mut self, counter: Counter, amount: usize) {
        self.0[counter as usize] += amount as u64;
    }
}

/// How full the engine is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gauges {
    /// Requests in progress.
    pub jobs: usize,
    /// Keys in memory, including those on their way in or out.
    pub cached_keys: usize,
    /// What the held and shared keys take.
    pub cached_bytes: usize,
    /// The part of the journal that is not written back.
    pub journal_bytes: usize,
    /// What waits to be uploaded to the archive.
    pub archive_bytes: usize,
    /// Watches that are waiting.
    pub watches: usize,
    /// What they take, with their results and keys.
    pub watch_bytes: usize,
}
