//! A simulation of its own, in which keys expire while faults strike.
//!
//! No two workers' clocks quite agree. The faults come again a minute later, just as the store's
//! horizon passes the deadlines that were set during the first. Both the lives of keys and the
//! whole history are judged.

use leaseflow_judge::Findings;
use leaseflow_judge::expiry::{Lives, TOLERANCE_MS};
use leaseflow_protocol::expiry::kept_until_ms;
use leaseflow_protocol::request::{Answer, Operation};
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Request};
use leaseflow_protocol::{Key, Space};

use crate::agenda::MS;
use crate::check::{check, verdict};
use crate::deadlines::{mark, spent_deadline_ms, testimony};
use crate::tally::Tally;
use crate::violation::{Checked, require};
use crate::workload::Workload;
use crate::world::{Event, World};

const HORIZON_LAG_US: u64 = 60_000 * MS;
const PASS_INTERVAL_US: u64 = 200 * MS;

impl World {
    pub(crate) fn run_with_expiry(mut self, add_deadlines: fn(&mut Workload)) -> Checked<Tally> {
        add_deadlines(&mut self.clients.workload);
        self.await_membership()?;
        let again_us = self.now_us() + HORIZON_LAG_US + self.dice.within(0..=3000 * MS);
        self.suffer_with_deadlines()?;
        // The store drops no key that a worker has cached.
        if self.dice.chance(0.5) {
            self.restart_everything()?;
        }
        self.run_for(again_us.saturating_sub(self.now_us()))?;
        self.await_membership()?;
        self.suffer_with_deadlines()?;
        self.await_rest()?;

        self.reclaim()?;
        let horizon_ms = self.store.meta().view().expired_before_ms;
        self.wait_until(|world| {
            let kept = world.groups.iter().flat_map(|group| group.rows(0)).find(|(key, record)| {
                let value = record.value.as_deref().filter(|_| key.space() == Space::User);
                let is_idle = record.holder.is_none() && record.sharers().is_empty();
                is_idle && value.and_then(kept_until_ms).is_some_and(|it| it < horizon_ms)
            });
            require!(kept.is_none(), Progress, "{kept:?} is kept behind {horizon_ms}");
            Ok(())
        })?;

        self.clients.expect_service = false;
        self.restart_everything()?;
        self.read_everything()?;
        self.check_lives()?;
        self.check_exports()?;
        check(&self.history)?;
        Ok(self.tally)
    }

    fn suffer_with_deadlines(&mut self) -> Checked {
        for worker in &mut self.workers {
            worker.wall_clock_error_ms = self.dice.within(0..=100) as i64 - 50;
        }
        (0..40).for_each(|pass| self.agenda.after(pass * PASS_INTERVAL_US, Event::Reclaim));
        if self.clients.workload.has_spending() {
            (0..20).for_each(|export| self.plan_backup(export * PASS_INTERVAL_US));
        }
        self.suffer()?;
        // Two clocks that are far behind the horizon can set no deadline.
        self.store_clock_error_ms = 0;
        self.await_clients()
    }

    /// One pass of the sweeper.
    pub(crate) fn reclaim(&mut self) -> Checked {
        self.apply(Request::Meta(MetaRequest::AdvanceExpiry { now_ms: self.unix_ms() }))?;
        let before_ms = self.store.meta().view().expired_before_ms;
        for shard in self.store.layout().clone().shards() {
            if self.groups[usize::from(shard.0)].leader.is_some() {
                let forget = RecordRequest::ForgetExpired { before_ms, cursor: None };
                self.apply(Request::Records(shard, forget))?;
            }
        }
        Ok(())
    }

    /// An export leaves out the keys that had expired, so it must have all that was done with them.
    fn check_exports(&self) -> Checked {
        for (call, _, answer) in self.history.answers() {
            let Answer::Decided { outcome, .. } = answer else { continue };
            let Operation::Run { .. } = self.history.requests[call.request] else { continue };
            let Some(deadline_ms) = spent_deadline_ms(outcome) else { continue };
            let (mark, snapshots) = (Key::user(&mark(call.request)), self.history.snapshots.iter());
            let mut later = snapshots.filter(|it| deadline_ms + TOLERANCE_MS < it.began_ms);
            let is_in_all = later.all(|it| it.values.contains_key(&mark));
            require!(is_in_all, Snapshot, "it lacks {mark:?}, whose key expired at {deadline_ms}");
        }
        Ok(())
    }

    fn check_lives(&self) -> Checked {
        let (mut lives, mut findings) = (Lives::default(), Findings::default());
        for (call, known, answer) in self.history.answers() {
            // A lookup or a cancel gives what was seen before it was sent.
            if let Answer::Decided { outcome, .. } = answer
                && let Operation::Run { .. } = self.history.requests[call.request]
                && let Some((sighting, passed_ms)) = testimony(outcome)
                && let Some(first) = self.history.calls.iter().find(|it| it.request == call.request)
            {
                lives.observe(sighting, [first.sent, known], passed_ms, &mut findings);
            }
        }
        verdict(&findings)
    }
}
