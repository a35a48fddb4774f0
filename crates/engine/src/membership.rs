//! A worker's standing with the roster, and its share of recovering others.
//!
//! This outlives any one tenure: a worker that has been fenced begins another.

use std::collections::BTreeMap;
use std::sync::Arc;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::roster::{DeploymentId, Renewal, View};
use leaseflow_protocol::store::{Layout, MetaRequest, Reply, Unavailable};

use crate::action::Purpose;
use crate::life::Life;
use crate::{Action, Call, Config, Errand, Settlement};

/// How long each worker leaves a recovery to the one before it in line.
const RECOVERY_STAGGER_MS: u64 = 150;
/// From this place in line all workers step in together, so many dead ones delay nothing.
const RECOVERY_PLACES_MAX: usize = 8;

pub(crate) struct Membership {
    pub view: Arc<View>,
    pub serving: DeploymentId,
    /// Names the tenure being begun, however often that has to be asked.
    pub nonce: u64,
    called_ms: Option<u64>,
}

impl Membership {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            view: Arc::default(),
            serving: DeploymentId::default(),
            nonce: seed,
            called_ms: None,
        }
    }

    /// Takes `view` if it is news, and says whether it was.
    pub(crate) fn learn(&mut self, view: View) -> bool {
        let is_news = view.revision > self.view.revision;
        if is_news {
            self.view = Arc::new(view);
        }
        is_news
    }

    /// Asks for a new tenure at the next poll.
    pub(crate) fn start_over(&mut self) {
        self.nonce = self.nonce.wrapping_add(1);
        self.called_ms = None;
    }

    /// Renews at the next poll.
    pub(crate) fn hurry(&mut self) {
        self.called_ms = None;
    }

    /// The next call to the roster. It does not wait for the last, which may be lost.
    pub(crate) fn poll(
        &mut self,
        now_ms: u64,
        config: &Config,
        life: Option<&Life>,
    ) -> Option<(Purpose, MetaRequest)> {
        let is_amiss = life.is_none_or(Life::awaits_view)
            || !self.view.suspects.is_empty()
            || self.view.members.len() > self.view.live().count();
        let interval_ms = config.renew_interval_ms() / if is_amiss { 4 } else { 1 };
        if self.called_ms.is_some_and(|called_ms| now_ms < called_ms + interval_ms) {
            return None;
        }
        self.called_ms = Some(now_ms);
        let Some(life) = life else {
            let (profile, nonce) = (config.profile.clone(), self.nonce);
            return Some((Purpose::Begin { nonce }, MetaRequest::Begin { profile, nonce }));
        };
        if life.is_stalled() {
            // Its keys are no use to anyone while it cannot commit, so it lets itself expire.
            return Some((Purpose::Renew, MetaRequest::View));
        }
        let (silent, gone) = life.complaints();
        let (tenure, revision, serving) = (life.tenure(), self.view.revision, self.serving);
        Some((
            Purpose::Renew,
            MetaRequest::Renew(Renewal { tenure, revision, serving, silent, gone }),
        ))
    }
}

/// The ended tenures that are not retired yet, and when this worker steps in.
#[derive(Default)]
pub(crate) struct Recoveries(BTreeMap<Tenure, (u64, Settlement)>);

impl Recoveries {
    pub(crate) fn handle_view(
        &mut self,
        now_ms: u64,
        view: &View,
        own: Option<Tenure>,
        layout: &Layout,
    ) {
        self.0.retain(|tenure, _| !view.is_retired(*tenure));
        let live_count = view.live().count().max(1);
        let rank = view.live().position(|member| Some(member.tenure) == own).unwrap_or(0);
        for member in view.members.iter().filter(|member| member.verdict.is_some()) {
            let place = ((rank + member.tenure.0 as usize) % live_count).min(RECOVERY_PLACES_MAX);
            self.0.entry(member.tenure).or_insert_with(|| {
                let start_ms = now_ms + place as u64 * RECOVERY_STAGGER_MS;
                (start_ms, Settlement::recovery(member.tenure, layout.clone()))
            });
        }
    }

    /// Says whether this completed the recovery.
    pub(crate) fn handle_store(
        &mut self,
        now_ms: u64,
        tenure: Tenure,
        errand: Errand,
        reply: Result<Reply, Unavailable>,
    ) -> bool {
        let Some((_, settlement)) = self.0.get_mut(&tenure) else { return false };
        let was_done = settlement.is_done();
        settlement.handle(now_ms, errand, reply);
        settlement.is_done() && !was_done
    }

    pub(crate) fn poll(&mut self, now_ms: u64, actions: &mut Vec<Action>) {
        for (tenure, (start_ms, settlement)) in &mut self.0 {
            while now_ms >= *start_ms
                && let Some((errand, request)) = settlement.poll(now_ms)
            {
                actions.push(Action::Store(Call(Purpose::Recover(*tenure, errand)), request));
            }
        }
    }
}
