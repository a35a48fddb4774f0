//! Bringing all of a job's keys to this worker at once, as in conservative two-phase locking.
//!
//! Gathering goes in rounds. A round wants every missing key in parallel, and ends when each has
//! come. If one has left again by then, the job restarts with another round.
//!
//! It cannot deadlock, since a job keeps a key only from younger jobs (wound-wait), and only for a
//! while. It does not starve, since after a restart that while is twice what the last round took.
//! And a job that is stuck on one key does not keep pulling the others back, since its round has
//! not ended.

use std::mem;

use leaseflow_protocol::{Key, Space};
use smallvec::SmallVec;

use super::line::{Lease, User};
use super::table::{Event, Fetch, Leases, LockRequest, Need, Stage};
use crate::context::Context;
use crate::ids::{JobId, LineId};
use crate::peers::Task;
use crate::placement::{Terms, Weight};

/// What a job asks of a round of gathering.
pub(crate) struct GatherRequest<'a> {
    pub task: &'a Task,
    /// With only this key of the task's, the job's run will miss, and it will be routed afresh.
    pub only: Option<&'a Key>,
    pub hottest: Weight,
    /// For how long it keeps the keys that it has from younger jobs.
    pub patience_ms: u64,
}

impl LockRequest {
    fn terms(&self, exclusive: bool) -> Terms {
        Terms { priority: self.priority, hottest: self.hottest, exclusive, is_lender: false }
    }
}

impl Leases {
    /// Starts a round, which ends in an [`Event`].
    pub(crate) fn gather(&mut self, cx: &mut Context, job: JobId, wanted: GatherRequest<'_>) {
        let GatherRequest { task, only, hottest, patience_ms } = wanted;
        let fetched = self.jobs.get(job).map_or((0, 0), |request| request.fetched);
        let has_asked = self.let_go(job);
        let passed_over = self.passed_over(cx, task);
        let mut needs = SmallVec::new();
        task.wants(&cx.placement).enumerate().for_each(|(place, (key, exclusive))| {
            if !passed_over.contains(&place) && only.is_none_or(|only| only == key) {
                self.enlist(job, (key, exclusive), &mut needs, cx.now_ms);
            }
        });
        let (priority, round_began_ms) = (task.submission.priority, cx.now_ms);
        self.youngest = self.youngest.max(priority);
        let stage = Stage::Running;
        let has_own_id = task.submission.command.stops_at_a_decided_id() && only.is_none();
        let mut request = LockRequest {
            priority,
            hottest,
            needs,
            has_own_id,
            stage,
            round_began_ms,
            round_ms: 0,
            has_asked,
            fetched,
        };
        let (mut awaited, is_replay) = (0, self.is_replay(&request));
        for Need { line, exclusive } in request.needs.iter().copied().filter(|_| !is_replay) {
            let cached = &mut self.cache[line];
            if cached.is_usable(exclusive) {
                continue;
            }
            awaited += 1;
            cached.last_user_mut().expect("it was just enlisted").awaiting = true;
            if cached.lease == Lease::Held {
                self.begin_revocation(cx, line);
            } else {
                self.want(cx, line, request.terms(exclusive));
            }
        }
        request.stage = Stage::Gathering { awaited, pins_until_ms: cx.now_ms + patience_ms };
        self.jobs.insert(job, request);
        if awaited == 0 {
            self.make_ready(cx, job);
        }
    }

    /// The places of the declared keys that are not waited for. A queue's step does what it can
    /// without those of a lost shard.
    fn passed_over(&self, cx: &Context, task: &Task) -> Vec<usize> {
        if cx.outage().lost().is_empty() {
            return Vec::new();
        }
        let is_lost = |key: &Key| {
            key.space() == Space::Queue && cx.outage().covers(key) && !self.can_read(key)
        };
        let keys = &task.submission.keys;
        (0..keys.len()).filter(|place| is_lost(&keys[*place])).collect()
    }

    /// Those of a gathering job's keys that are not here.
    pub(crate) fn missing_keys(&self, job: JobId) -> impl Iterator<Item = &Key> {
        let cached = self.jobs[job].needs.iter().map(|need| &self.cache[need.line]);
        cached.filter(|cached| cached.lease == Lease::None).map(|cached| &cached.key)
    }

    /// Lists the job as a user of the key, unless it is one.
    #[inline]
    fn enlist(
        &mut self,
        job: JobId,
        (key, exclusive): (&Key, bool),
        needs: &mut SmallVec<[Need; 8]>,
        now_ms: u64,
    ) {
        let line = self.cache.find_or_insert(key, now_ms);
        let cached = &mut self.cache[line];
        match cached.last_user_mut().filter(|user| user.job == job) {
            None => {
                cached.add_user(User { job, exclusive, awaiting: false });
                needs.push(Need { line, exclusive });
            }
            Some(user) if exclusive => {
                user.exclusive = true;
                let need = needs.iter_mut().find(|need| need.line == line);
                need.expect("it has been enlisted").exclusive = true;
            }
            Some(_) => {}
        }
    }

    fn is_replay(&self, request: &LockRequest) -> bool {
        request.has_own_id && self.cache[request.needs[0].line].is_decided_id()
    }

    /// The terms that would satisfy every job that awaits the key, if any does.
    pub(super) fn awaited_terms(&self, line: LineId) -> Option<Terms> {
        let users = self.cache[line].users().filter(|user| user.awaiting);
        users.map(|user| self.jobs[user.job].terms(user.exclusive)).reduce(Terms::merge)
    }

    /// Tells the jobs that await the key that it has come, or become writable.
    pub(super) fn announce(&mut self, cx: &Context, line: LineId, has_asked: bool) {
        let cached = &mut self.cache[line];
        let (is_writable, is_decided) = (cached.is_writable(), cached.is_decided_id());
        let mut bytes = cached.record.value_bytes() as u32;
        let mut complete = SmallVec::<[JobId; 4]>::new();
        let served =
            cached.users_mut().filter(|user| user.awaiting && (is_writable || !user.exclusive));
        served.for_each(|user| {
            user.awaiting = false;
            let request = &mut self.jobs[user.job];
            request.has_asked |= has_asked;
            let (keys, earlier_bytes) = request.fetched;
            request.fetched =
                (keys.saturating_add(1), earlier_bytes.saturating_add(mem::take(&mut bytes)));
            let Stage::Gathering { awaited, .. } = &mut request.stage else {
                unreachable!("only a gathering job awaits a key");
            };
            *awaited -= 1;
            if *awaited == 0 || is_decided && request.has_own_id && request.needs[0].line == line {
                complete.push(user.job);
            }
        });
        complete.iter().for_each(|job| self.make_ready(cx, *job));
        // Those who were waiting get their turn before the key moves on.
        let mut quantum = self.quantum(cx);
        let cached = &mut self.cache[line];
        if let Some(contention) = cached.if_contended() {
            // After a loan it is at home for as long as it was away, so that both ends get on.
            if let Some(away_ms) = contention.lent_ms.take().map(|lent_ms| cx.now_ms - lent_ms) {
                let home_ms = away_ms.min(cx.config.peer_timeout_ms / 2);
                quantum.until_ms = quantum.until_ms.max(cx.now_ms + home_ms);
            }
            contention.requests.iter_mut().for_each(|request| request.quantum = quantum);
        } else if cached.user_count() > 0 {
            return;
        }
        self.mark_dirty(line);
    }

    /// Ends a round. Whether the keys are all still here is checked when the job's turn comes.
    pub(crate) fn make_ready(&mut self, cx: &Context, job: JobId) {
        if self.is_replay(&self.jobs[job]) {
            // A replay needs nothing else, and should not wait for anything else.
            let needs = &mut self.jobs[job].needs;
            needs[0].exclusive = false;
            let others: SmallVec<[Need; 8]> = needs.drain(1..).collect();
            others.into_iter().for_each(|need| self.delist(job, need.line));
        }
        self.turns += 1;
        let request = &mut self.jobs[job];
        let ready = Stage::Ready { turn: self.turns, since_ms: cx.now_ms };
        if mem::replace(&mut request.stage, ready) != Stage::Running {
            request.round_ms = cx.now_ms - request.round_began_ms;
        }
        self.events.push_back(Event::Gathered(job));
    }

    /// `None` if the job has no interest in any key.
    pub(crate) fn stage(&self, job: JobId) -> Option<Stage> {
        self.jobs.get(job).map(|request| request.stage)
    }

    /// When the job's latest round began, and how long it took if it is over.
    pub(crate) fn round(&self, job: JobId) -> (u64, u64) {
        let request = &self.jobs[job];
        (request.round_began_ms, request.round_ms)
    }

    pub(crate) fn fetch_of(&self, job: JobId) -> Fetch {
        let LockRequest { stage, fetched: (keys, bytes), .. } = self.jobs[job];
        let awaited = if let Stage::Gathering { awaited, .. } = stage { awaited } else { 0 };
        Fetch { keys: keys as usize, bytes: bytes as usize, awaited }
    }

    /// Takes the job off its keys' lists, if it is on them. Says whether it has asked for any.
    pub(crate) fn let_go(&mut self, job: JobId) -> bool {
        let Some(request) = self.jobs.remove(job) else { return false };
        request.needs.iter().for_each(|need| self.delist(job, need.line));
        request.has_asked
    }

    #[inline]
    fn delist(&mut self, job: JobId, line: LineId) {
        let cached = &mut self.cache[line];
        cached.remove_user(job);
        // A key that an executor has is looked at when it is checked in.
        if cached.running == 0 {
            self.mark_dirty(line);
        }
    }
}
