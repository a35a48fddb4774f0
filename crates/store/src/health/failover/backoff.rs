//! How long a node waits before it [takes a group back](super::hand_back).

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const FIRST_WAIT: Duration = Duration::from_secs(3);
const FIRST_WAIT_PER_CLIENT: Duration = Duration::from_millis(200);
const WAIT_MAX: Duration = Duration::from_secs(900);
/// A node that has kept its groups for this long starts afresh.
const MEMORY: Duration = Duration::from_secs(900);
/// For each to dial the new leader, and for that to catch up with them all.
const TRIAL_PER_CLIENT: Duration = Duration::from_millis(20);
const TRIAL_MAX: Duration = Duration::from_secs(10);

/// What a node's replicas share.
#[derive(Default)]
pub struct HandBacks {
    pub(super) turn: tokio::sync::Mutex<()>,
    pub(super) backoff: Mutex<Backoff>,
}

impl HandBacks {
    /// No group is taken back for as long as this is `lasting`.
    pub(crate) fn record_lag(&self, lasting: Duration) {
        let lags_until = &mut self.backoff.lock().lags_until;
        *lags_until = Some(Instant::now() + lasting).max(*lags_until);
    }
}

#[derive(Default)]
pub(super) struct Backoff {
    /// Groups that are lost together count once.
    losses: u32,
    /// When it first took a group back after the last of those.
    tried_at: Option<Instant>,
    slow_at: Option<Instant>,
    lags_until: Option<Instant>,
}

impl Backoff {
    pub(super) fn record_loss(&mut self) {
        self.losses = match self.tried_at.take() {
            Some(at) if at.elapsed() >= MEMORY => 1,
            Some(_) => self.losses + 1,
            None => self.losses.max(1),
        };
        self.slow_at = Some(Instant::now());
    }

    /// A wait that is under way begins again.
    pub(super) fn record_impairment(&mut self) {
        if self.tried_at.is_none() {
            self.slow_at = Some(Instant::now());
        }
    }

    pub(super) fn is_over(&self, clients: usize) -> bool {
        let end = self.slow_at.map(|at| at + self.wait(clients));
        end.max(self.lags_until) <= Some(Instant::now())
    }

    /// Notes that a group was taken back, and says how long it must be borne before the next.
    pub(super) fn trial(&mut self, clients: usize) -> Duration {
        self.tried_at.get_or_insert_with(Instant::now);
        (self.wait(clients) / 8).max(TRIAL_PER_CLIENT * clients as u32).min(TRIAL_MAX)
    }

    fn wait(&self, clients: usize) -> Duration {
        let first = FIRST_WAIT + FIRST_WAIT_PER_CLIENT * clients as u32;
        WAIT_MAX.min(first * (2_u32.saturating_pow(self.losses) / 2))
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn the_wait_doubles_with_each_failed_try_up_to_a_limit_and_is_forgotten() {
    let mut backoff = Backoff::default();
    let fail = |backoff: &mut Backoff| {
        backoff.trial(300);
        (0..3).for_each(|_| backoff.record_loss());
        backoff.wait(300).as_secs()
    };
    assert!(backoff.is_over(300));
    assert_eq!([(); 6].map(|()| fail(&mut backoff)), [63, 126, 252, 504, 900, 900]);
    backoff.trial(300);
    tokio::time::sleep(MEMORY).await;
    assert_eq!(fail(&mut backoff), 63);
}
