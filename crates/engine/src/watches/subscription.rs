//! One query with its arguments: who waits for it, what it last gave, and when it runs next.

use std::collections::BTreeMap;
use std::sync::Arc;

use leaseflow_protocol::Key;
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::request::{Answer, Outcome, Problem};
use xxhash_rust::xxh3::xxh3_128;

use crate::ids::Ticket;
use crate::submission::Submission;

/// Runs are this far apart while each gives a new result,
const CHANGING_INTERVAL_MS: u64 = 100;
/// and this far while they do not. It is also how often one is repeated that ran elsewhere.
const UNCHANGED_INTERVAL_MS: u64 = 30;
/// After a quiet time they may be this far ahead of that, since one write can wake them twice.
const BURST_MS: u64 = 200;

pub(super) struct Subscription {
    /// The latest waiter's, and when that came.
    submission: (Arc<Submission>, u64),
    /// They are numbered as they come.
    waiters: BTreeMap<u64, Ticket>,
    arrivals: u64,
    /// When one last left.
    left_ms: u64,
    /// How many had come when the run in progress began.
    running_for: Option<u64>,
    latest: Option<Latest>,
    /// When that may no longer be true.
    pub stale_ms: u64,
    /// No run begins before this.
    allowed_ms: u64,
    /// What its last run here had gathered.
    pub keys: Vec<Key>,
    /// Its entry among the timers.
    pub timer_ms: Option<u64>,
    /// Whether it is in each of the table's queues.
    pub is_queued: [bool; 3],
}

/// What the last run gave.
struct Latest {
    answer: Answer,
    /// Only a result has one. Anything else ends every wait.
    digest: Option<String>,
    /// The run before gave something else.
    is_change: bool,
    /// It is an answer for the waiters with lower numbers than this.
    ran_for: u64,
    /// Those with lower numbers than this have seen it.
    compared: u64,
}

impl Subscription {
    pub(super) fn new(submission: Arc<Submission>, now_ms: u64) -> Self {
        Self {
            submission: (submission, now_ms),
            waiters: BTreeMap::new(),
            arrivals: 0,
            left_ms: now_ms,
            running_for: None,
            latest: None,
            stale_ms: 0,
            allowed_ms: 0,
            keys: Vec::new(),
            timer_ms: None,
            is_queued: [false; 3],
        }
    }

    pub(super) fn submission(&self) -> &Submission {
        &self.submission.0
    }

    /// Without its waiters, and the keys' values. Its arguments are also its name in the table.
    pub(super) fn bytes(&self) -> usize {
        let answer_bytes = match self.latest.as_ref().map(|latest| &latest.answer) {
            Some(Answer::Found(Some(json))) => json.len(),
            Some(Answer::Decided { outcome: Outcome::Aborted { code, message }, .. }) => {
                code.len() + message.len()
            }
            _ => 0,
        };
        let key_bytes = self.keys.iter().map(|key| 2 * size_of::<Key>() + key.encoded().len());
        2 * self.submission().bytes as usize + answer_bytes + key_bytes.sum::<usize>()
    }

    /// Gives the waiter's number.
    pub(super) fn join(&mut self, ticket: Ticket, submission: Arc<Submission>, now_ms: u64) -> u64 {
        self.submission = (submission, now_ms);
        self.waiters.insert(self.arrivals, ticket);
        self.arrivals += 1;
        self.arrivals - 1
    }

    /// Gives the latest answer, unless its run began before that waiter came.
    pub(super) fn leave(&mut self, number: u64, now_ms: u64) -> Option<Answer> {
        self.left_ms = now_ms;
        self.waiters.remove(&number);
        self.latest.as_ref().filter(|latest| number < latest.ran_for).map(|it| it.answer.clone())
    }

    pub(super) fn is_running(&self) -> bool {
        self.running_for.is_some()
    }

    /// Whether a waiter may be missing a change, and is not just beginning or renewing its wait.
    pub(super) fn is_urgent(&self, now_ms: u64) -> bool {
        let Some(latest) = self.latest.as_ref().filter(|_| !self.waiters.is_empty()) else {
            return false;
        };
        let is_telling = self.waiters.range(latest.compared..latest.ran_for).next().is_some();
        let seen = self.submission().command.seen().filter(|seen| !seen.is_empty());
        self.stale_ms <= now_ms + CHANGING_INTERVAL_MS
            || latest.is_change && is_telling
            || seen.is_some() && seen != latest.digest.as_deref()
    }

    pub(super) fn unused_since_ms(&self) -> Option<u64> {
        self.waiters.is_empty().then_some(self.left_ms)
    }

    /// The next waiter that may not have seen the latest answer, and the digest of that.
    pub(super) fn next_to_compare(&mut self) -> Option<(Ticket, Option<&str>)> {
        let latest = self.latest.as_mut()?;
        let (number, ticket) = self.waiters.range(latest.compared..latest.ran_for).next()?;
        latest.compared = number + 1;
        Some((*ticket, latest.digest.as_deref()))
    }

    /// Each waiter has a run, even if it has seen the latest. Only an append shows that this tenure
    /// still has its leases (rule 2).
    pub(super) fn next_run_ms(&self) -> u64 {
        let ran_for = self.latest.as_ref().map_or(0, |latest| latest.ran_for);
        let has_newcomer = self.waiters.range(ran_for..).next().is_some();
        self.allowed_ms.max(if has_newcomer { 0 } else { self.stale_ms })
    }

    /// The run is nobody's. Each waiter's credential is checked as it is answered.
    pub(super) fn begin_run(&mut self, now_ms: u64) -> Submission {
        (self.running_for, self.stale_ms) = (Some(self.arrivals), now_ms + UNCHANGED_INTERVAL_MS);
        let mut submission = self.submission().clone().on_behalf_of(None).timed(false);
        submission.priority.unix_ms = self.unix_ms(now_ms);
        Submission { timeout_ms: TIMEOUT_MS_DEFAULT, ..submission }
    }

    fn unix_ms(&self, now_ms: u64) -> u64 {
        let (submission, came_ms) = &self.submission;
        submission.priority.unix_ms + (now_ms - came_ms)
    }

    /// The same, plus whatever that clock is behind. Deadlines go by this.
    pub(super) fn latest_ms(&self, now_ms: u64) -> u64 {
        self.submission().lag.corrected_ms(self.unix_ms(now_ms))
    }

    pub(super) fn end_run(&mut self, answer: Answer, now_ms: u64) {
        let ran_for = self.running_for.take().expect("a job is answered once");
        // Its waiters would only ask again, and add to the load.
        if answer.is_overloaded() {
            (self.stale_ms, self.allowed_ms) = (now_ms, now_ms + UNCHANGED_INTERVAL_MS);
            return;
        }
        let (answer, digest) = with_digest(answer);
        let is_change = self.latest.as_ref().is_some_and(|last| last.digest != digest);
        let same = self.latest.take().filter(|last| last.digest == digest && digest.is_some());
        let interval_ms = if same.is_some() { UNCHANGED_INTERVAL_MS } else { CHANGING_INTERVAL_MS };
        self.allowed_ms = self.allowed_ms.max(now_ms.saturating_sub(BURST_MS)) + interval_ms;
        let compared = same.map_or(0, |same| same.compared);
        self.latest = Some(Latest { answer, digest, is_change, ran_for, compared });
    }

    /// Ends the waits that the latest answer is for with this instead.
    pub(super) fn refuse(&mut self, problem: Problem) {
        if let Some(latest) = &mut self.latest {
            (latest.answer, latest.digest, latest.compared) = (Answer::Refused(problem), None, 0);
        }
    }
}

/// A result is spelled once, for all its waiters.
fn with_digest(answer: Answer) -> (Answer, Option<String>) {
    let Answer::Decided { outcome: outcome @ Outcome::Committed { result }, .. } = &answer else {
        return (answer, None);
    };
    let (digest, mut json) = (format!("{:032x}", xxh3_128(result)), outcome.to_json());
    json.pop();
    json.extend(format!(r#","digest":"{digest}"}}"#).bytes());
    (Answer::Found(Some(json.into())), Some(digest))
}
