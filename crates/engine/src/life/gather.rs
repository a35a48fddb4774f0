//! Bringing all of a job's keys to this worker at once.
//!
//! Gathering goes in rounds. A round wants every missing key in parallel, and
//! ends when each has come. If one has left again by then, another round starts.
//!
//! It cannot deadlock, since a job keeps a key only from younger jobs, and only
//! for a while. It does not starve, since after a setback that while is twice
//! what the last round took. And a job that is stuck on one key does not keep
//! pulling the others back, since its round has not ended.

use std::mem;

use leaseflow_protocol::{Key, Space};

use super::Life;
use crate::cache::{Cache, Cached, Lease, Slot, User};
use crate::job::{Job, JobId, Need, Phase, Want};
use crate::message::Terms;
use crate::{Counter, Set};

/// However many its setbacks, a job that is stuck keeps its other keys no longer than this.
const PATIENCE_MS_MAX: u64 = 1280;
/// How many keys a job goes on gathering that earlier runs touched, and its last did not.
const SPARE_KEYS_MAX: usize = 4;

impl Life {
    /// Starts a round. With `only` one key, the job's run will miss, and it will be routed afresh.
    pub(super) fn gather(&mut self, id: JobId, only: Option<&Key>) {
        self.let_go(id);
        self.enlist(id, only);
        let job = &mut self.jobs[id];
        let is_decided = is_replay(job, &self.cache);
        let needs = mem::take(&mut job.needs);
        let mut awaited = 0;
        for need in needs.iter().filter(|_| !is_decided) {
            if !self.cache[need.slot].is_usable(need.exclusive) {
                awaited += 1;
                self.await_key(id, *need);
            }
        }
        let job = &mut self.jobs[id];
        job.needs = needs;
        job.round_began_ms = self.now_ms;
        job.phase = Phase::Gathering { awaited, pins_until_ms: self.now_ms + job.patience_ms };
        if awaited == 0 {
            self.make_ready(id);
        } else if job.reserves {
            self.queue.insert((job.priority(), id));
        }
    }

    /// Lists the job as a user of each of its keys, once.
    fn enlist(&mut self, id: JobId, only: Option<&Key>) {
        let Job { task, needs, .. } = &mut self.jobs[id];
        needs.reserve(task.submission.keys.len());
        for (key, exclusive) in
            task.wants(&self.placement).filter(|(key, _)| only.is_none_or(|only| only == *key))
        {
            let slot = self.cache.find_or_insert(key, self.now_ms);
            let users = &mut self.cache[slot].activity_mut().users;
            match users.back_mut().filter(|user| user.job == id) {
                None => {
                    users.push_back(User { job: id, exclusive, awaiting: false });
                    needs.push(Need { slot, exclusive });
                }
                Some(user) if exclusive => {
                    user.exclusive = true;
                    let need = needs.iter_mut().find(|need| need.slot == slot);
                    need.expect("it has been enlisted").exclusive = true;
                }
                Some(_) => {}
            }
        }
    }

    fn await_key(&mut self, id: JobId, need: Need) {
        let terms = terms_of(&self.jobs[id], need.exclusive);
        let entry = &mut self.cache[need.slot];
        let is_held = entry.lease() == Lease::Held;
        entry.activity_mut().users.back_mut().expect("it was just enlisted").awaiting = true;
        if is_held {
            self.begin_recall(need.slot);
        } else {
            self.want(need.slot, terms);
        }
    }

    /// The terms that would satisfy every job that awaits the key, if any does.
    pub(super) fn awaited_terms(&self, slot: Slot) -> Option<Terms> {
        let users = self.cache[slot].activity()?.users.iter().filter(|user| user.awaiting);
        users.map(|user| terms_of(&self.jobs[user.job], user.exclusive)).reduce(Terms::merge)
    }

    /// Tells the jobs that await the key that it has come, or become writable.
    pub(super) fn announce(&mut self, slot: Slot, crossed_workers: bool) {
        let entry = &mut self.cache[slot];
        let (is_writable, is_decided) = (entry.is_writable(), is_decided_id(entry));
        let mut complete = Vec::new();
        for user in &mut entry.activity_mut().users {
            if user.awaiting && (is_writable || !user.exclusive) {
                user.awaiting = false;
                let job = &mut self.jobs[user.job];
                job.crossed_workers |= crossed_workers;
                job.place.has_asked |= crossed_workers;
                let Phase::Gathering { awaited, .. } = &mut job.phase else {
                    unreachable!("only a gathering job awaits a key");
                };
                *awaited -= 1;
                if *awaited == 0 || is_decided && job.needs[0].slot == slot {
                    complete.push(user.job);
                }
            }
        }
        complete.into_iter().for_each(|job| self.make_ready(job));
        // Those who were waiting get their turn before the key moves on.
        let mut courtesy = self.courtesy();
        courtesy.until_ms = courtesy.until_ms.max(self.end_loan(slot).unwrap_or(0));
        self.cache[slot].activity_mut().asks.iter_mut().for_each(|ask| ask.courtesy = courtesy);
        self.stir(slot);
    }

    /// Ends a round. Whether the keys are all still here is checked when the job's turn comes.
    pub(super) fn make_ready(&mut self, id: JobId) {
        if is_replay(&self.jobs[id], &self.cache) {
            let needs = &mut self.jobs[id].needs;
            // A replay needs nothing else, and should not wait for anything else.
            needs[0].exclusive = false;
            needs.split_off(1).into_iter().for_each(|need| self.delist(id, need.slot));
        }
        self.turns += 1;
        let job = &mut self.jobs[id];
        job.phase = Phase::Ready { turn: self.turns, since_ms: self.now_ms };
        self.queue.insert((job.priority(), id));
        self.queue_changed = true;
    }

    /// Gathers what a run turned out to need. Most workflows choose among a few keys,
    /// and stop missing once they have them all. One that does not must reserve its keys.
    pub(super) fn rerun(&mut self, id: JobId, mut wants: Vec<Want>) {
        self.stats.count(Counter::Reruns);
        let job = &mut self.jobs[id];
        let wanted: Set<&Key> = wants.iter().map(|want| &want.key).collect();
        let unused = job.task.discovered.drain(..).filter(|old| !wanted.contains(&old.key));
        let spares: Vec<Want> = unused.take(SPARE_KEYS_MAX).collect();
        drop(wanted);
        let keys_keep_changing = spares.len() == SPARE_KEYS_MAX;
        wants.extend(spares);
        job.task.discovered = wants;
        if keys_keep_changing {
            self.stats.add(Counter::Reservations, usize::from(!job.reserves));
            job.reserves = true;
            self.set_back(id);
        } else {
            self.route(id);
        }
    }

    /// Gathers what a rehearsal needed. That holds only if no younger job runs first.
    pub(super) fn rerun_in_order(&mut self, id: JobId, wants: Vec<Want>) {
        self.stats.count(Counter::Rehearsals);
        let job = &mut self.jobs[id];
        (job.task.discovered, job.reserves) = (wants, true);
        self.start_over(id);
    }

    /// For a job that is in a fight for its keys.
    pub(super) fn set_back(&mut self, id: JobId) {
        self.stats.count(Counter::Setbacks);
        let job = &mut self.jobs[id];
        job.task.setbacks = job.task.setbacks.saturating_add(1);
        self.start_over(id);
    }

    /// Routes the job again, with more patience.
    pub(super) fn start_over(&mut self, id: JobId) {
        let job = &mut self.jobs[id];
        let round_ms = self.now_ms - job.round_began_ms;
        job.patience_ms = (2 * round_ms.max(job.patience_ms)).min(PATIENCE_MS_MAX);
        self.route(id);
    }

    /// Takes the job off the queue, and off its keys' lists.
    pub(super) fn let_go(&mut self, id: JobId) {
        let job = &mut self.jobs[id];
        if matches!(job.phase, Phase::Gathering { .. } | Phase::Ready { .. }) {
            self.queue_changed |= self.queue.remove(&(job.priority(), id));
        }
        mem::take(&mut job.needs).into_iter().for_each(|need| self.delist(id, need.slot));
    }

    fn delist(&mut self, id: JobId, slot: Slot) {
        let users = &mut self.cache[slot].activity_mut().users;
        let place = users.iter().position(|user| user.job == id);
        users.remove(place.expect("a job is a user of each key that it needs"));
        self.stir(slot);
    }
}

fn terms_of(job: &Job, exclusive: bool) -> Terms {
    Terms { priority: job.priority(), anchor: job.anchor, exclusive, is_lender: false }
}

/// A job's own id is the first of its keys. A restore has others, which decide nothing for it.
fn is_replay(job: &Job, cache: &Cache) -> bool {
    job.needs.first().is_some_and(|need| is_decided_id(&cache[need.slot]))
}

fn is_decided_id(entry: &Cached) -> bool {
    entry.is_usable(false) && entry.record().value.is_some() && entry.key.space() == Space::Id
}
