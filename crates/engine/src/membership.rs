//! A worker's standing with the roster, and its share of recovering others.
//!
//! This outlives any one tenure: a worker that has been fenced begins another.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use leaseflow_protocol::roster::{DeploymentId, Renewal, View};
use leaseflow_protocol::store::{Layout, MetaRequest, Reply, Unavailable};
use leaseflow_protocol::{Cut, Tenure};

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
    is_hurried: bool,
    /// The cut that was last reported.
    cut: Cut,
    /// Whether the roster has replied since the last call.
    is_answered: bool,
}

impl Membership {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            view: Arc::default(),
            serving: DeploymentId::default(),
            nonce: seed,
            called_ms: None,
            is_hurried: false,
            cut: Cut::default(),
            is_answered: true,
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

    /// Renews as soon as the last call is answered.
    pub(crate) fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub(crate) fn handle_answer(&mut self) {
        self.is_answered = true;
    }

    /// The next call to the roster. It does not wait for the last, which may be lost.
    /// But only a roster that keeps up is called early: each reply may be a whole
    /// view, and hundreds of hurried workers would bury it for good.
    pub(crate) fn poll(
        &mut self,
        now_ms: u64,
        config: &Config,
        life: Option<&Life>,
    ) -> Option<(Purpose, MetaRequest)> {
        let cut = life.map_or(self.cut, Life::durable_cut);
        self.is_hurried |= mem::replace(&mut self.cut, cut) < cut;
        let is_amiss = life.is_none_or(Life::awaits_view)
            || !self.view.suspects.is_empty()
            || self.view.members.len() > self.view.live().count();
        let interval_ms = match self.is_answered {
            true if self.is_hurried => 0,
            true if is_amiss => config.renew_interval_ms() / 4,
            _ => config.renew_interval_ms(),
        };
        if self.called_ms.is_some_and(|called_ms| now_ms < called_ms + interval_ms) {
            return None;
        }
        (self.called_ms, self.is_hurried, self.is_answered) = (Some(now_ms), false, false);
        let Some(life) = life else {
            let (profile, nonce) = (config.profile.clone(), self.nonce);
            return Some((Purpose::Begin { nonce }, MetaRequest::Begin { profile, nonce }));
        };
        let (silent, gone) = life.complaints();
        let (tenure, revision, serving) = (life.tenure(), self.view.revision, self.serving);
        Some((
            Purpose::Renew,
            MetaRequest::Renew(Renewal {
                tenure,
                revision,
                serving,
                cut,
                silent,
                gone,
                is_stalled: life.is_stalled(),
            }),
        ))
    }
}

/// The ended tenures that are not retired yet, and when this worker steps in.
///
/// Workers line up in another order for each tenure, and the first begins at once.
/// The others step in for one tenure at a time. Otherwise a full restart would have
/// every worker recover every tenure.
#[derive(Default)]
pub(crate) struct Recoveries {
    waiting: BTreeMap<Tenure, Turn>,
    running: BTreeMap<Tenure, Settlement>,
    next_step_in_ms: u64,
}

struct Turn {
    ended_ms: u64,
    /// This worker's place in line, from 0.
    place: usize,
}

impl Turn {
    fn due_ms(&self) -> u64 {
        self.ended_ms + self.place.min(RECOVERY_PLACES_MAX) as u64 * RECOVERY_STAGGER_MS
    }
}

impl Recoveries {
    pub(crate) fn handle_view(&mut self, now_ms: u64, view: &View, own: Option<Tenure>) {
        self.waiting.retain(|tenure, _| !view.is_retired(*tenure));
        self.running.retain(|tenure, _| !view.is_retired(*tenure));
        let live_count = view.live().count().max(1);
        let rank = view.live().position(|member| Some(member.tenure) == own).unwrap_or(0);
        let ended = view.members.iter().filter(|member| member.verdict.is_some());
        for member in ended.filter(|member| !self.running.contains_key(&member.tenure)) {
            let place = (rank + member.tenure.0 as usize) % live_count;
            self.waiting.entry(member.tenure).or_insert(Turn { ended_ms: now_ms, place }).place =
                place;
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
        let Some(settlement) = self.running.get_mut(&tenure) else { return false };
        let was_done = settlement.is_done();
        settlement.handle(now_ms, errand, reply);
        settlement.is_done() && !was_done
    }

    pub(crate) fn poll(&mut self, now_ms: u64, layout: &Layout, actions: &mut Vec<Action>) {
        while let Some(tenure) = self.take_turn(now_ms) {
            self.running.insert(tenure, Settlement::recovery(tenure, layout.clone()));
        }
        for (tenure, settlement) in &mut self.running {
            while let Some((errand, request)) = settlement.poll(now_ms) {
                actions.push(Action::Store(Call(Purpose::Recover(*tenure, errand)), request));
            }
        }
    }

    /// The next tenure to begin recovering, if it is time for one.
    fn take_turn(&mut self, now_ms: u64) -> Option<Tenure> {
        let due = self.waiting.iter().filter(|(_, turn)| turn.due_ms() <= now_ms);
        let (&tenure, turn) = due.min_by_key(|(_, turn)| turn.place)?;
        if turn.place > 0 {
            if now_ms < self.next_step_in_ms {
                return None;
            }
            self.next_step_in_ms = now_ms + RECOVERY_STAGGER_MS;
        }
        self.waiting.remove(&tenure);
        Some(tenure)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use leaseflow_protocol::roster::{Member, Profile, Verdict};

    use super::*;

    const WORKERS: u32 = 100;

    fn profile() -> Profile {
        let (name, url, peer_address) = Default::default();
        Profile { name, url, peer_address, lease_timeout_ms: 2000 }
    }

    /// The tenures that every worker has begun to recover by `now_ms`, after a full restart.
    fn begun_by(now_ms: u64) -> Vec<Tenure> {
        let member = |number| Member {
            tenure: Tenure(number),
            profile: profile(),
            verdict: (number <= WORKERS).then_some(Verdict::Replaced),
            serving: DeploymentId::default(),
        };
        let members = (1..=2 * WORKERS).map(member).collect();
        let view = View { members, tenures_begun: 2 * WORKERS, ..View::default() };
        let begun_at = |own: &Member| {
            let mut recoveries = Recoveries::default();
            recoveries.handle_view(0, &view, Some(own.tenure));
            for now_ms in (0..=now_ms).step_by(50) {
                recoveries.poll(now_ms, &Layout::even(1), &mut Vec::new());
            }
            recoveries.running.into_keys()
        };
        view.live().flat_map(begun_at).collect()
    }

    #[test]
    fn after_a_full_restart_workers_divide_the_recoveries() {
        let at_once = begun_by(0);
        assert_eq!(at_once.len(), WORKERS as usize);
        assert_eq!(BTreeSet::from_iter(at_once).len(), WORKERS as usize);
        assert_eq!(begun_by(20 * RECOVERY_STAGGER_MS).len(), 21 * WORKERS as usize);
    }

    #[test]
    fn a_roster_that_has_not_answered_is_not_called_early() {
        let (config, mut membership) = (Config::new(profile()), Membership::new(0));
        let interval_ms = config.renew_interval_ms();
        assert!(membership.poll(0, &config, None).is_some());
        membership.hurry();
        assert!(membership.poll(interval_ms - 1, &config, None).is_none());
        assert!(membership.poll(interval_ms, &config, None).is_some());

        membership.hurry();
        membership.handle_answer();
        assert!(membership.poll(interval_ms, &config, None).is_some());
    }
}
