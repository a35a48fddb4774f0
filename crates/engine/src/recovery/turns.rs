//! Dividing the recovery of ended tenures among the workers.
//!
//! Rendezvous hashing orders the workers for each tenure, and the first begins at once.
//! The others step in at intervals that double, and each for one tenure at a time. So a recovery
//! that is slow for want of room in the store is made by a few workers, however many there are.
//!
//! A recovery that is late while many others are is waiting for the store, and a second one would only
//! add to the queue. So the intervals grow with the number of tenures that are left to recover.

use std::collections::BTreeMap;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::{View, rendezvous_hash};
use leaseflow_protocol::store::{Groups, Layout, Reply, Request, Unavailable};

use super::redo::Redo;
use crate::calls::CallId;

/// How long the second in line leaves a recovery to the first.
const RECOVERY_STAGGER_MS: u64 = 300;
/// Added to that for each other tenure that is left to recover. It is little, since among many
/// workers one is nearly always slow.
const STAGGER_MS_PER_OTHER: u64 = 5;

/// The ended tenures that are not retired yet, and when this worker steps in.
#[derive(Default)]
pub(crate) struct Recoveries {
    waiting: BTreeMap<Tenure, Turn>,
    running: BTreeMap<Tenure, Redo>,
    /// The one of those that another worker should have recovered.
    stepped_in: Option<Tenure>,
}

struct Turn {
    ended_ms: u64,
    stagger_ms: u64,
    /// This worker's place in line, from 0.
    place: usize,
}

impl Turn {
    fn due_ms(&self) -> u64 {
        self.ended_ms + ((1 << self.place.min(32)) - 1) * self.stagger_ms
    }
}

impl Recoveries {
    pub(crate) fn handle_view(&mut self, now_ms: u64, view: &View, own: Option<Tenure>) {
        self.waiting.retain(|tenure, _| !view.is_retired(*tenure));
        self.running.retain(|tenure, _| !view.is_retired(*tenure));
        // Workers that are between tenures are in nobody's line.
        let Some(own) = own.filter(|own| !view.has_ended(*own)) else {
            return self.waiting.clear();
        };
        let ended = view.members.iter().filter(|member| member.expiry_reason.is_some());
        let others = ended.clone().skip(1).count() as u64;
        let stagger_ms = RECOVERY_STAGGER_MS + others * STAGGER_MS_PER_OTHER;
        for member in ended.filter(|member| !self.running.contains_key(&member.tenure)) {
            let own_hash = rendezvous_hash(member.tenure, own);
            let place = view
                .live()
                .filter(|it| rendezvous_hash(member.tenure, it.tenure) < own_hash)
                .count();
            let ended_ms = self.waiting.get(&member.tenure).map_or(now_ms, |turn| turn.ended_ms);
            self.waiting.insert(member.tenure, Turn { ended_ms, stagger_ms, place });
        }
    }

    /// Says whether this completed the recovery.
    pub(crate) fn handle_store(
        &mut self,
        now_ms: u64,
        tenure: Tenure,
        call: CallId,
        reply: Result<Reply, Unavailable>,
    ) -> bool {
        let Some(redo) = self.running.get_mut(&tenure) else { return false };
        let was_done = redo.is_done();
        redo.handle(now_ms, call, reply);
        let has_ended = redo.is_done() && !was_done;
        if has_ended {
            tracing::info!("recovered {tenure}");
        }
        has_ended
    }

    pub(crate) fn poll(
        &mut self,
        now_ms: u64,
        layout: &Layout,
        groups: &Groups,
    ) -> Option<(Tenure, CallId, Request)> {
        while let Some(tenure) = self.take_turn(now_ms) {
            self.running.insert(tenure, Redo::recovery(tenure, layout.clone()));
        }
        self.running.iter_mut().find_map(|(tenure, redo)| {
            redo.regroup(groups);
            redo.poll(now_ms).map(|(call, request)| (*tenure, call, request))
        })
    }

    /// When to poll again. A recovery that is running may have a call to repeat at any tick.
    pub(crate) fn due_ms(&self) -> Option<u64> {
        let running = self.running.values().filter(|redo| !redo.is_done()).map(|_| 0);
        running.chain(self.waiting.values().map(Turn::due_ms)).min()
    }

    /// The next tenure to begin recovering, if it is time for one.
    fn take_turn(&mut self, now_ms: u64) -> Option<Tenure> {
        let due = self.waiting.iter().filter(|(_, turn)| turn.due_ms() <= now_ms);
        let (&tenure, turn) = due.min_by_key(|(_, turn)| turn.place)?;
        if turn.place > 0 {
            let last = self.stepped_in.and_then(|tenure| self.running.get(&tenure));
            if last.is_some_and(|redo| !redo.is_done()) {
                return None;
            }
            self.stepped_in = Some(tenure);
        }
        tracing::info!(place_in_line = turn.place, "recovering {tenure}");
        self.waiting.remove(&tenure);
        Some(tenure)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use leaseflow_protocol::membership::{DeploymentId, ExpiryReason, Member, Profile};

    use super::*;

    const WORKERS: u32 = 100;

    fn view_of(ended: u32, live: u32) -> View {
        let (name, url, peer_address) = Default::default();
        let profile = Profile {
            name,
            url,
            peer_address,
            lease_timeout_ms: 2000,
            program: Default::default(),
            zone: None,
        };
        let member = |number| Member {
            tenure: Tenure(number),
            profile: profile.clone(),
            expiry_reason: (number <= ended).then_some(ExpiryReason::Replaced),
            serving: DeploymentId::default(),
        };
        let members = (1..=ended + live).map(member).collect();
        View { members, tenures_begun: ended + live, ..View::default() }
    }

    /// The tenures that every worker has begun to recover by `now_ms`, after a full restart.
    fn begun_by(now_ms: u64) -> Vec<Tenure> {
        let (view, layout) = (view_of(WORKERS, WORKERS), Layout::even(1));
        let groups = Groups::unsplit(&layout);
        let begun_at = |own: &Member| {
            let mut recoveries = Recoveries::default();
            recoveries.handle_view(0, &view, Some(own.tenure));
            for now_ms in (0..=now_ms).step_by(50.max(now_ms as usize / 1000)) {
                while recoveries.poll(now_ms, &layout, &groups).is_some() {}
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
        let stagger_ms = RECOVERY_STAGGER_MS + u64::from(WORKERS) * STAGGER_MS_PER_OTHER;
        assert!(begun_by(stagger_ms).len() > WORKERS as usize);
    }

    #[test]
    fn nobody_steps_in_soon_while_many_recoveries_are_late_but_only_for_a_straggler() {
        assert_eq!(begun_by(2 * RECOVERY_STAGGER_MS).len(), WORKERS as usize);
        let (many, layout) = (view_of(WORKERS, WORKERS), Layout::even(1));
        let (mut last, groups) = (many.clone(), Groups::unsplit(&layout));
        last.members.drain(..WORKERS as usize - 1);
        let recovers_the_last = |own: &&Member| {
            let mut recoveries = Recoveries::default();
            recoveries.handle_view(0, &many, Some(own.tenure));
            recoveries.handle_view(RECOVERY_STAGGER_MS, &last, Some(own.tenure));
            recoveries.poll(RECOVERY_STAGGER_MS, &layout, &groups).is_some()
        };
        assert_eq!(many.live().filter(recovers_the_last).count(), 2);
    }

    #[test]
    fn in_the_end_every_worker_steps_in_for_one_tenure() {
        const LIVE: u32 = 8;
        let (view, layout) = (view_of(1, LIVE), Layout::even(1));
        let groups = Groups::unsplit(&layout);
        for own in view.live() {
            let mut recoveries = Recoveries::default();
            recoveries.handle_view(0, &view, Some(own.tenure));
            assert!(recoveries.poll(RECOVERY_STAGGER_MS << (LIVE - 1), &layout, &groups).is_some());
        }
    }

    #[test]
    fn recoveries_that_make_no_progress_are_not_taken_up_by_ever_more_workers() {
        assert!(begun_by(10_000 * RECOVERY_STAGGER_MS).len() <= 2 * WORKERS as usize);
    }
}
