//! Running timers as they come due. Every worker is a consumer of their queue.
//!
//! A first try is short, so that no timer delays others for long. Those that run out of time go to
//! loops of their own, where each try is twice as long as the last. A try always has a lease that
//! outlasts it, and counts as first sent at the end of that, so no id window cuts it short.

use std::mem;

use leaseflow_protocol::Key;
use leaseflow_protocol::id::Id;
use leaseflow_protocol::request::{Answer, Code, Outcome, Problem};

use super::batch_size::{BATCH_TIMERS_MAX, BATCH_TIMERS_MIN};
use super::consumer::{Receive, by_chunk, remove};
use super::host::{Host, RETRY_PAUSE_MS, sleep, step};
use super::state::{Late, Queues};
use crate::command::Command;
use crate::layers::queues::chunks::Opened;
use crate::layers::queues::format::{Guard, Message, MessageId, Names, TIMERS, Timer, decode};
use crate::layers::queues::index::{Due, Name};
use crate::layers::queues::steps::QueueStep;
use crate::stats::Counter;

/// While there are timers, their index is looked at no more and no less often than this.
const PAUSE_MS_MIN: u64 = 20;
const PAUSE_MS_MAX: u64 = 1000;
const FIRST_TIMEOUT_MS: u32 = 2000;
/// Several times what a workflow takes that finds each of its keys by a run at the CPU limit.
const TIMEOUT_MS_MAX: u32 = 512_000;
/// How much longer a lease is than its try.
const LEASE_MARGIN_MS: u64 = 3000;
/// A timer with no outcome, such as one whose workflow is not deployed, is tried this often.
const FIRST_LEASE_MS: u64 = FIRST_TIMEOUT_MS as u64 + LEASE_MARGIN_MS;
/// A batch is sent this many times at most while the cluster is overloaded.
const TRIES_MAX: usize = 8;
/// The timers of a batch that is dropped come again when their lease is over.
const LATE_BATCHES_MAX: usize = 64;
/// Removing timers writes their outcomes again, with before-images, all in one journal entry.
const REMOVED_OUTCOME_BYTES_MAX: usize = 2 << 20;

impl Queues {
    /// Makes sure that this worker looks at the timers' index by about `due_ms`.
    pub(super) fn look_for_timers(&self, host: &impl Host, due_ms: u64) {
        let due_ms = host.steady_ms() + self.clock.wait_ms(host, due_ms).min(PAUSE_MS_MAX);
        let mut state = self.state();
        if state.timers_due_ms.is_none_or(|planned_ms| due_ms < planned_ms) {
            state.timers_due_ms = Some(due_ms);
            drop(state);
            host.wake();
        }
    }

    /// Runs timers as they come due, for ever. With several of these, a slow batch delays no other.
    pub async fn run_timers(&self, host: &impl Host) {
        loop {
            let planned_ms = self.state().timers_due_ms;
            let wait_ms = planned_ms.map(|planned_ms| planned_ms.saturating_sub(host.steady_ms()));
            if wait_ms != Some(0) {
                host.wait(wait_ms, || self.state().timers_due_ms != planned_ms).await;
                continue;
            }
            self.state().timers_due_ms = None;
            if self.run_next_batch(host).await.is_err() {
                sleep(host, RETRY_PAUSE_MS).await;
                self.look_for_timers(host, 0);
            }
        }
    }

    /// Runs one batch of the full size. Says when more may be due, unless there are none at all.
    pub async fn run_due_timers(&self, host: &impl Host) -> Result<Option<u64>, Problem> {
        self.lease_and_run(host, BATCH_TIMERS_MAX).await
    }

    /// The same, but of the size that this worker has shown that it can manage.
    pub(crate) async fn run_next_batch(&self, host: &impl Host) -> Result<Option<u64>, Problem> {
        let max = self.state().batch_size.get();
        self.lease_and_run(host, max).await.inspect_err(|_| self.state().batch_size.record(0, None))
    }

    async fn lease_and_run(&self, host: &impl Host, max: usize) -> Result<Option<u64>, Problem> {
        let (ask, began_ms) = (Receive { max, lease_ms: FIRST_LEASE_MS }, host.steady_ms());
        let (messages, now_ms, next) = self.lease(host, TIMERS, ask).await?;
        let (count, leasing_ms) = (messages.len(), host.steady_ms() - began_ms);
        let next_ms = next.map(Due::unix_ms);
        if let Some(next_ms) = next_ms {
            let soonest_ms = if next_ms > now_ms { now_ms + PAUSE_MS_MIN } else { 0 };
            self.look_for_timers(host, next_ms.max(soonest_ms));
        }
        if messages.is_empty() {
            return Ok(next_ms);
        }
        let removal_ms = self.run_batch(host, messages, now_ms, FIRST_TIMEOUT_MS).await;
        self.state().batch_size.record(count, removal_ms.map(|it| leasing_ms + it));
        Ok(Some(now_ms))
    }

    /// Gives longer tries to timers that have run out of time, for ever.
    pub async fn run_late_timers(&self, host: &impl Host) {
        loop {
            host.wait(None, || !self.state().late.is_empty()).await;
            self.retry_late_timers(host).await;
        }
    }

    /// Tries one such batch, less any timers that another has taken meanwhile.
    pub(crate) async fn retry_late_timers(&self, host: &impl Host) {
        let Some(late) = self.state().late.pop_front() else { return };
        let Some(now) = self.clock.now(host).await.ok().filter(|it| it.is_known) else { return };
        let (now_ms, from_ms) = (now.unix_ms.max(late.now_ms), late.lease_end_ms);
        let (queue, lease_ms) = (TIMERS.into(), u64::from(late.timeout_ms) + LEASE_MARGIN_MS);
        let renew = QueueStep::Renew { queue, messages: late.places, from_ms, now_ms, lease_ms };
        if let Ok(Opened { messages, .. }) = step(host, renew, now_ms).await {
            self.run_batch(host, messages, now_ms, late.timeout_ms).await;
        }
    }

    /// Those that get no outcome are left, and come again when their lease is over at the latest.
    /// Says how long it took to remove the rest, unless that failed.
    async fn run_batch(
        &self,
        host: &impl Host,
        messages: Vec<(Name, Message)>,
        now_ms: u64,
        timeout_ms: u32,
    ) -> Option<u64> {
        // The message keeps this, and so its id is never released at an earlier date.
        let lease_end_ms = messages.first()?.1.due_ms;
        // A timer may wait so long for its next try that it comes again, with a short one.
        let doublings = messages.iter().fold(0, |most, (_, it)| it.failures.max(most));
        let longest_ms = doubled_ms(doublings);
        let timer = |(name, it): (Name, Message)| ((name, it.number), decode::<Timer>(&it.body));
        let mut timers: Vec<_> = messages.into_iter().map(timer).collect();
        // A timer that was set for a time gone by is late only from when it was set.
        let dues = timers.iter().map(|((name, _), it)| it.at_ms.max(Names::unix_ms_of(*name)));
        self.note_timers_late(now_ms.saturating_sub(dues.min()?), host.steady_ms());
        // These could only keep the others waiting.
        let outage = self.outage();
        timers.retain(|(_, timer)| outage.lost().is_empty() || !outage.covers(&Key::id(&timer.id)));
        // Its placeholder lets such a timer run however late, and its outcome is kept for a window
        // after its time. So a second message, which a store that went back may leave, never runs.
        let is_guarded = |it: &Timer| it.guard == Guard::Placeholder;
        let (mut done, mut late) = (Vec::new(), Vec::new());
        for _ in 0..TRIES_MAX {
            let run = |(_, timer): &(_, Timer)| {
                assert!(timer.at_ms <= now_ms, "a timer never runs early");
                let sent_ms = if is_guarded(timer) { timer.at_ms } else { lease_end_ms };
                let id = Id { name: timer.id.clone(), first_sent_ms: Some(sent_ms) };
                Command::Timer(timer.workflow.clone(), timer.arguments.clone(), id)
            };
            let runs = timers.iter().map(run).collect();
            // Leasing them may have taken long, and what they write counts from `tx.now`.
            let (own_ms, steady_ms) = (host.unix_ms(), host.steady_ms());
            let sent_ms = now_ms.max(self.store_time(own_ms, steady_ms).earliest.passed_ms(own_ms));
            let answers = host.perform(runs, sent_ms, timeout_ms).await;
            for ((place, timer), answer) in mem::take(&mut timers).into_iter().zip(answers) {
                if let Answer::Decided { outcome, .. } | Answer::IdReused { original: outcome } =
                    &answer
                {
                    self.state().stats.count(Counter::TimersRun);
                    done.push((place, Key::id(&timer.id), size_bytes(outcome)));
                    continue;
                }
                if is_guarded(&timer)
                    && let Answer::Refused(Problem { code: Code::IdExpired, .. }) = &answer
                {
                    let why = "the store went back, and this timer has been set again for later, or \
                               is overdue by more than the id window and may have run; it is dropped";
                    tracing::warn!(id = timer.id, workflow = timer.workflow, "{why}");
                    done.push((place, Key::id(&timer.id), 0));
                    continue;
                }
                self.defer(host, &timer, &answer, now_ms);
                if answer.is_overloaded() {
                    timers.push((place, timer));
                } else if matches!(answer, Answer::Unknown(Problem { code: Code::Timeout, .. })) {
                    late.push((place, timer));
                }
            }
            if timers.is_empty() || !late.is_empty() {
                break;
            }
            sleep(host, RETRY_PAUSE_MS).await;
        }
        if let Some((_, Timer { id, workflow, .. })) = late.first() {
            let advice = "a timer ran out of time, and is given longer; if its workflow is slow \
                          to find its keys, declare them";
            tracing::warn!(id, workflow, timeout_ms, others = late.len() - 1, "{advice}");
            let places = by_chunk(late.into_iter().chain(timers).map(|(place, _)| place).collect());
            let timeout_ms = TIMEOUT_MS_MAX.min(timeout_ms.max(longest_ms).saturating_mul(2));
            self.keep_for_later(host, Late { places, now_ms, lease_end_ms, timeout_ms });
        }
        let began_ms = host.steady_ms();
        remove_timers(host, &done).await.then(|| host.steady_ms() - began_ms)
    }

    fn keep_for_later(&self, host: &impl Host, late: Late) {
        let mut state = self.state();
        if state.late.len() == LATE_BATCHES_MAX {
            state.late.pop_front();
        }
        state.late.push_back(late);
        drop(state);
        host.wake();
    }

    /// A refusal, as when its workflow is gone, lasts until somebody acts. So it is logged.
    fn defer(
        &self,
        host: &impl Host,
        Timer { id, workflow, .. }: &Timer,
        answer: &Answer,
        now_ms: u64,
    ) {
        let mut state = self.state();
        state.stats.count(Counter::TimersDeferred);
        if let Answer::Refused(Problem { code, .. }) = answer
            && !matches!(code, Code::Overloaded | Code::Unavailable | Code::Timeout)
        {
            // Its id and the refusal's message may have users' data, which a monitor may not read.
            let why = format!("a due timer cannot run {workflow}");
            state.stuck_timer.set(why, host.steady_ms());
        }
        if let Answer::Refused(Problem { message, .. }) = answer
            && now_ms.abs_diff(state.warned_ms) >= FIRST_LEASE_MS
        {
            state.warned_ms = now_ms;
            drop(state);
            let advice =
                "a timer cannot run, and waits; deploy code that takes it, or cancel its id";
            tracing::warn!(id, workflow, error = message, "{advice}");
        }
    }
}

fn doubled_ms(doublings: u32) -> u32 {
    FIRST_TIMEOUT_MS.saturating_mul(2_u32.saturating_pow(doublings)).min(TIMEOUT_MS_MAX)
}

/// Twice the lease of a timer that has run out of time so often.
pub(super) fn lease_ms_max(failures: u32) -> u64 {
    2 * (u64::from(doubled_ms(failures)) + LEASE_MARGIN_MS)
}

/// Each comes with its id's key, and the size of its outcome. Says whether no step failed.
///
/// Any that are left only replay, but that costs as much as running them. So after a step that may
/// have had too many keys to gather in time, smaller ones are tried.
async fn remove_timers(host: &impl Host, mut timers: &[(MessageId, Key, usize)]) -> bool {
    let mut count_max = BATCH_TIMERS_MAX;
    while !timers.is_empty() {
        let (mut places, mut keys, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (place, key, size) in timers.iter().take(count_max) {
            if bytes < REMOVED_OUTCOME_BYTES_MAX {
                places.push(*place);
                keys.push(key.clone());
                bytes += size;
            }
        }
        let count = places.len();
        match remove(host, TIMERS, places, keys).await {
            Ok(_) => timers = &timers[count..],
            Err(_) if count > BATCH_TIMERS_MIN => count_max = BATCH_TIMERS_MIN,
            Err(_) => return false,
        }
    }
    count_max == BATCH_TIMERS_MAX
}

fn size_bytes(outcome: &Outcome) -> usize {
    match outcome {
        Outcome::Committed { result } => result.len(),
        Outcome::Aborted { code, message } => code.len() + message.len(),
    }
}
