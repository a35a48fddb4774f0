//! One worker: its machine, its settings, and the process that runs on it.

use leaseflow_engine::{Config, Engine, Envelope, Executed, TimeRequest, UploadId, UploadOutcome};
use leaseflow_machines::LeaderEpoch;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::request::Nonce;
use leaseflow_protocol::store::{Shard, Unavailable};

use crate::agenda::MS;
use crate::dice::Dice;
use crate::queues::host::Tasks;
use crate::store_client::{Response, StoreClient};

#[derive(Debug)]
pub(crate) enum Input {
    Request { call: usize, timeout_ms: u32 },
    Confirmation { call: usize, nonce: Nonce },
    Peer(Envelope),
    PeerGone(Tenure),
    Store(u64, Result<Response, Unavailable>),
    LeaderEpoch(Shard, LeaderEpoch),
    Executed(Executed),
    Uploaded(UploadId, UploadOutcome),
    TimeRead(TimeRequest),
}

pub(crate) struct Worker {
    pub(crate) config: Config,
    pub(crate) process: Option<Process>,
    /// While it is down, its machine is up and refuses connections.
    pub(crate) refuses: bool,
    pub(crate) paused_until_us: u64,
    pub(crate) executors_stuck_until_us: u64,
    /// How far its monotonic clock has run ahead.
    pub(crate) clock_lead_ms: u64,
    pub(crate) wall_clock_error_ms: i64,
    /// The longest that an input waits for a poll, and so how much is batched.
    pub(crate) poll_delay_us: u64,
    pub(crate) execution_us: u64,
}

/// All that a crash loses.
pub(crate) struct Process {
    pub(crate) engine: Engine,
    pub(crate) inbox: Vec<Input>,
    pub(crate) store: StoreClient,
    pub(crate) tasks: Option<Tasks>,
    pub(crate) poll_us: u64,
}

impl Worker {
    pub(crate) fn draw_all(dice: &mut Dice) -> Vec<Self> {
        let lease_timeout_ms = dice.pick(&[2000, 2000, 1000, 500]);
        let tightness = dice.pick(&[0.0, 0.1, 0.1, 0.3, 0.7]);
        let slowness = dice.pick(&[0.0, 0.0, 0.5]);
        let count = dice.pick(&[1, 2, 2, 3, 3, 3, 4, 5, 7]);
        let draw = |index: u64| {
            let (name, peer_address) = (format!("worker-{index}"), index.to_string());
            let profile = Profile {
                name,
                url: String::new(),
                peer_address,
                lease_timeout_ms,
                program: Default::default(),
                zone: None,
            };
            Self {
                config: draw_config(dice, profile, tightness),
                process: None,
                refuses: false,
                paused_until_us: 0,
                executors_stuck_until_us: 0,
                clock_lead_ms: dice.magnitude(1..=1 << 40),
                wall_clock_error_ms: 0,
                poll_delay_us: dice.magnitude(1..=MS),
                execution_us: match dice.chance(slowness) {
                    true => dice.within(5 * MS..=20 * MS),
                    false => dice.magnitude(10..=2 * MS),
                },
            }
        };
        (0..count).map(draw).collect()
    }

    /// `None` while it is down.
    pub(crate) fn engine(&self) -> Option<&Engine> {
        self.process.as_ref().map(|process| &process.engine)
    }

    pub(crate) fn tasks(&mut self) -> Option<&mut Tasks> {
        self.process.as_mut()?.tasks.as_mut()
    }

    pub(crate) fn engine_and_tasks(&mut self) -> (&mut Engine, &mut Option<Tasks>) {
        let process = self.process.as_mut().expect("it is being polled");
        (&mut process.engine, &mut process.tasks)
    }

    pub(crate) fn store_client(&mut self) -> &mut StoreClient {
        &mut self.process.as_mut().expect("it has just been polled").store
    }
}

/// Each limit has a chance, `tightness`, of being far below its default.
fn draw_config(dice: &mut Dice, profile: Profile, tightness: f64) -> Config {
    let usual = Config::new(profile);
    let (executors, idle_timeout_ms) = (dice.within(1..=4), dice.pick(&[50, 1000, 600_000]));
    let least_stay_ms = dice.pick(&[0, usual.least_stay_ms]);
    let births_per_second_max = dice.pick(&[0, usual.births_per_second_max]);
    let mut limit = |usual: usize, tight| match dice.chance(tightness) {
        true => dice.magnitude(tight) as usize,
        false => usual,
    };
    let config = Config {
        executors: executors as usize,
        cache_bytes_max: limit(usual.cache_bytes_max, 1..=8000),
        idle_timeout_ms,
        job_bytes_max: limit(usual.job_bytes_max, 20_000..=500_000),
        flow_jobs_min: limit(usual.flow_jobs_min, 4..=60),
        journal_bytes_max: limit(usual.journal_bytes_max, 4000..=100_000),
        ready_jobs_max: limit(usual.ready_jobs_max, 2..=200),
        batch_jobs_max: limit(usual.batch_jobs_max, 1..=16),
        entry_bytes_max: limit(usual.entry_bytes_max, 1..=2000),
        appends_in_flight_max: limit(usual.appends_in_flight_max, 1..=16),
        call_keys_max: limit(usual.call_keys_max, 1..=8),
        write_back_delay_ms_max: limit(usual.write_back_delay_ms_max as usize, 1..=500) as u64,
        patience_ms: limit(usual.patience_ms as usize, 1..=50) as u64,
        peer_timeout_ms: limit(usual.peer_timeout_ms as usize, 10..=250) as u64,
        hot_keys_max: limit(usual.hot_keys_max, 1..=4),
        births_per_second_max,
        least_stay_ms,
        rebalances: limit(1, 1..=2) == 1,
        ..usual
    };
    // The other parties have as little room as the worker itself.
    match config.ready_jobs_max {
        jobs if jobs == usual.ready_jobs_max => config,
        jobs => Config { party_room: jobs, cluster_jobs_min: jobs, ..config },
    }
}
