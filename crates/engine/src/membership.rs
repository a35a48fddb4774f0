//! A worker's side of the membership service: beginning a tenure, heartbeats, and the latest view.
//!
//! This outlives any one tenure: a worker that has been fenced begins another.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use leaseflow_protocol::membership::{Changes, DeploymentId, Renewal, Stall, View};
use leaseflow_protocol::store::MetaRequest;
use leaseflow_protocol::{SnapshotEpoch, Tenure};

use crate::config::Config;

/// Workers that hurry still make no more than about this many calls a second between them.
const EARLY_CALLS_PER_SECOND_MAX: u64 = 2000;

/// What a renewal needs to know of the current tenure.
pub(crate) trait Renewing {
    fn tenure(&self) -> Tenure;
    /// The latest snapshot with everything before it durable.
    fn durable_snapshot(&self) -> SnapshotEpoch;
    /// The latest deployment with all that ran on older code durable.
    fn serving(&self) -> DeploymentId;
    /// The revision of the latest list of tokens that it has enforced.
    fn enforced_tokens(&self) -> u64;
    /// Whether news from the membership service is expected.
    fn awaits_view(&self) -> bool;
    /// The tenures that are silent, and those that are gone.
    fn complaints(&self) -> (Vec<Tenure>, Vec<Tenure>);
    fn stall(&self) -> Option<Stall>;
}

pub(crate) struct Membership {
    pub view: Arc<View>,
    /// Whether `view` has a suspect, or a tenure that is yet to be recovered.
    is_view_amiss: bool,
    /// The last changes did not fit `view`.
    wants_whole_view: bool,
    /// The deployment that was last reported.
    serving: DeploymentId,
    /// The revision of the latest view whose tokens have been enforced, and that of those tokens.
    heeded: (u64, u64),
    /// Names the tenure being begun, however often that has to be asked.
    pub nonce: u64,
    called_ms: Option<u64>,
    /// When the next call is due, as of the last poll.
    pub due_ms: u64,
    is_hurried: bool,
    /// A worker has come or gone since the last call, and jobs may be waiting to hear of that.
    is_prompted: bool,
    /// Whether news was expected at the last poll.
    awaited_view: bool,
    /// The snapshot that was last reported.
    snapshot: SnapshotEpoch,
    /// Whether the membership service has replied since the last call.
    is_answered: bool,
    /// From when until when it has replied, with no gap as long as a lease.
    in_touch_ms: Range<u64>,
    /// Why it was last refused a tenure.
    refusal: String,
}

impl Membership {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            view: Arc::default(),
            is_view_amiss: false,
            wants_whole_view: false,
            serving: DeploymentId::default(),
            heeded: (0, 0),
            nonce: seed,
            called_ms: None,
            due_ms: 0,
            is_hurried: false,
            is_prompted: false,
            awaited_view: false,
            snapshot: SnapshotEpoch::default(),
            is_answered: true,
            in_touch_ms: 0..0,
            refusal: String::new(),
        }
    }

    /// Takes `view` if it is news, and says whether it was.
    pub(crate) fn learn(&mut self, view: View) -> bool {
        let is_news = view.revision > self.view.revision;
        if is_news {
            self.is_view_amiss =
                !view.suspects.is_empty() || view.members.len() > view.live().count();
            self.view = Arc::new(view);
        }
        is_news
    }

    pub(crate) fn learn_changes(&mut self, changes: Changes) -> bool {
        if changes.view.revision <= self.view.revision {
            return false;
        }
        let view = changes.applied_to(&self.view);
        self.wants_whole_view = view.is_none();
        view.is_some_and(|view| self.learn(view))
    }

    /// It keeps asking, so each reason is logged once.
    pub(crate) fn handle_refusal(&mut self, reason: String) {
        if self.refusal != reason {
            tracing::error!("this worker cannot join: {reason}");
            self.refusal = reason;
        }
    }

    /// Asks for a new tenure at the next poll.
    pub(crate) fn start_over(&mut self) {
        self.nonce = self.nonce.wrapping_add(1);
        self.called_ms = None;
    }

    /// Renews as soon as the last call is answered.
    pub(crate) fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// Renews as soon as all workers could at once.
    pub(crate) fn prompt(&mut self) {
        self.is_prompted = true;
    }

    pub(crate) fn handle_answer(&mut self, now_ms: u64, config: &Config) {
        self.is_answered = true;
        self.in_touch_ms = self.in_touch_since_ms(now_ms, config)..now_ms;
    }

    /// Since when the membership service has kept replying, which is `now_ms` if it has not.
    pub(crate) fn in_touch_since_ms(&self, now_ms: u64, config: &Config) -> u64 {
        if self.is_out_of_touch(now_ms, config) { now_ms } else { self.in_touch_ms.start }
    }

    pub(crate) fn is_out_of_touch(&self, now_ms: u64, config: &Config) -> bool {
        now_ms >= self.in_touch_ms.end + u64::from(config.profile.lease_timeout_ms)
    }

    /// The next call to the membership service. It does not wait for the last, which may be lost.
    /// But only a membership service that keeps up is called early, or hundreds of hurried workers
    /// would bury it for good.
    pub(crate) fn poll(
        &mut self,
        now_ms: u64,
        config: &Config,
        current: Option<&dyn Renewing>,
    ) -> Option<MetaRequest> {
        let snapshot = current.map_or(self.snapshot, Renewing::durable_snapshot);
        self.is_hurried |= mem::replace(&mut self.snapshot, snapshot) < snapshot;
        let serving = current.map_or(self.serving, Renewing::serving);
        self.is_hurried |= mem::replace(&mut self.serving, serving) < serving;
        let View { revision, tokens_revision, .. } = *self.view;
        if current.is_some_and(|current| current.enforced_tokens() >= tokens_revision) {
            self.is_hurried |= self.heeded.1 < tokens_revision;
            self.heeded = (revision, tokens_revision);
        }
        let (usual_ms, workers) = (config.renew_interval_ms(), self.view.members.len() as u64);
        let early_ms = usual_ms.min(1000 * workers / EARLY_CALLS_PER_SECOND_MAX);
        let awaits_view = current.is_none_or(Renewing::awaits_view);
        self.is_prompted |= !mem::replace(&mut self.awaited_view, awaits_view) && awaits_view;
        let interval_ms = match self.is_answered {
            true if self.is_hurried => 0,
            true if self.is_prompted => early_ms,
            true if self.is_view_amiss || awaits_view => early_ms.max(usual_ms / 4),
            _ => usual_ms,
        };
        self.due_ms = self.called_ms.map_or(0, |called_ms| called_ms + interval_ms);
        if now_ms < self.due_ms {
            return None;
        }
        (self.called_ms, self.is_hurried, self.is_answered) = (Some(now_ms), false, false);
        (self.is_prompted, self.due_ms) = (false, now_ms + usual_ms);
        let Some(current) = current else {
            let (profile, nonce) = (config.profile.clone(), self.nonce);
            return Some(MetaRequest::Begin { profile, nonce });
        };
        let (silent, gone) = current.complaints();
        let revision = if self.wants_whole_view { 0 } else { self.heeded.0 };
        let (tenure, stall) = (current.tenure(), current.stall());
        Some(MetaRequest::Renew(Renewal {
            tenure,
            revision,
            serving,
            snapshot,
            silent,
            gone,
            stall,
        }))
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::membership::Profile;

    use super::*;

    #[test]
    fn a_membership_that_has_not_answered_is_not_called_early() {
        let (name, url, peer_address) = Default::default();
        let profile = Profile {
            name,
            url,
            peer_address,
            lease_timeout_ms: 2000,
            program: Default::default(),
            zone: None,
        };
        let (config, mut membership) = (Config::new(profile), Membership::new(0));
        let interval_ms = config.renew_interval_ms();
        assert!(membership.poll(0, &config, None).is_some());
        membership.hurry();
        assert!(membership.poll(interval_ms - 1, &config, None).is_none());
        assert!(membership.poll(interval_ms, &config, None).is_some());

        membership.hurry();
        membership.handle_answer(interval_ms, &config);
        assert!(membership.poll(interval_ms, &config, None).is_some());
    }
}
