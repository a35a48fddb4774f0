//! When a run's `tx.now` is too old to act on, so that the run is given the present.
//!
//! A request is dated as a worker takes it, and keeps that date however long it waits. These are the
//! exceptions. The new date is by the lower bound on the time, so one fast clock moves nothing.

use std::sync::Arc;

use leaseflow_protocol::expiry::{CLOCK_TOLERANCE_MS, StoreTime};
use leaseflow_protocol::request::{Answer, Code};

use super::run::Run;
use crate::command::Command;
use crate::layers::expiry::DATE_AGE_MS_MAX;
use crate::submission::Submission;
use crate::transaction::Transaction;

/// A run's keys may be named after its date, so that each new date makes it wait again. After so many
/// it keeps its date where it can. Its lives and delays count from the present even so.
const DATINGS_MAX: u8 = 3;

/// Whether `run` must wait for a reading of the time, by the rule in `relay/timekeeping.rs`.
pub(super) fn needs_time(run: &Run, transaction: &Transaction<'_>) -> bool {
    let deadlines = &transaction.deadlines;
    deadlines.needs_upper_bound() && !run.has_read_time
        || !transaction.store_time.was_read_past(deadlines.last_ended_ms)
}

/// The time that its deadlines go by.
fn taken_ms(submission: &Submission, time: StoreTime) -> u64 {
    let (now_ms, lag) = submission.date();
    time.when_taken(now_ms, lag).map_or(now_ms, |it| it.after_ms(0))
}

/// A timer has no caller whose moment it must keep, and after a pause its date may be seconds old.
/// It is dated only once this way, since its keys may be named after its date. Any other run keeps its
/// date for as long as the tombstones of later deadlines are sure to last. None do before the store's
/// `horizon_ms`, which is past the present only after every clock was ahead.
pub(super) fn date_if_old(run: &mut Run, time: StoreTime, horizon_ms: u64) {
    let old = &run.submission;
    let is_new_timer = matches!(old.command, Command::Timer(..)) && old.new_date.is_none();
    let age_ms_max = if is_new_timer { CLOCK_TOLERANCE_MS } else { DATE_AGE_MS_MAX };
    let lacks_tombstones = old.now_ms() < horizon_ms
        && old.datings < DATINGS_MAX
        && time.latest.is_some_and(|it| time.earliest.passed_ms(it.after_ms(0)) > old.now_ms());
    if (time.earliest.passed_ms(0) > old.now_ms() + age_ms_max || lacks_tombstones)
        && let Some(new) = old.dated_anew(time, 0)
    {
        run.submission = Arc::new(new);
    }
}

/// For a run that has set a deadline or a timer by `time`, which its part began with. Brings that and
/// the run's date up to `present`, and says whether it must run again.
pub(super) fn catch_up(run: &mut Run, time: &mut StoreTime, present: StoreTime) -> bool {
    let Some(present_ms) = present.latest.map(|it| it.after_ms(0)) else { return false };
    let is_old = |then_ms: u64| present_ms > then_ms.saturating_add(CLOCK_TOLERANCE_MS);
    let old = &run.submission;
    if !is_old(taken_ms(old, present)) {
        return false;
    }
    *time = present;
    if let Some(new) = old.dated_anew(present, 0).filter(|_| old.datings < DATINGS_MAX) {
        run.submission = Arc::new(new);
    }
    true
}

/// Whether what `run` has done with deadlines does not fit its date.
pub(super) fn is_outdated(run: &Run, transaction: &Transaction<'_>, cutoff_age_ms: u64) -> bool {
    transaction.deadlines.last_passed_ms > run.submission.now_ms()
        || is_late(transaction, cutoff_age_ms)
        || transaction.deadlines.needs_upper_bound() && came_outdated(run, transaction.store_time)
}

/// Whether its date was already old when it came to this worker. The clocks of the machine that
/// dated it may have stood still, whether that is this one or another.
fn came_outdated(run: &Run, time: StoreTime) -> bool {
    let came_ms = time.latest.map_or(0, |it| it.before_ms(run.age_ms.into()));
    came_ms > taken_ms(&run.submission, time).saturating_add(CLOCK_TOLERANCE_MS)
}

/// Whether it acts on a key which a reader may have left out as expired.
fn is_late(transaction: &Transaction<'_>, cutoff_age_ms: u64) -> bool {
    let Some(deadline_ms) = transaction.deadlines.first_alive_ms else { return false };
    let cutoff_ms = transaction.store_time.latest.map(|it| it.before_ms(cutoff_age_ms));
    cutoff_ms.is_none_or(|cutoff_ms| deadline_ms <= cutoff_ms) && transaction.has_effects()
}

/// Or gives its answer, if the clocks allow no later date. The run has found `passed_ms` to be past.
pub(super) fn date_anew(run: &mut Run, time: StoreTime, passed_ms: u64) -> Result<(), Answer> {
    let old = &run.submission;
    let is_later =
        |new: &Submission| new.now_ms() > old.now_ms() || taken_ms(new, time) > taken_ms(old, time);
    let new = old.dated_anew(time, passed_ms).filter(is_later);
    let reason = "a key may have expired, but the cluster's clocks disagree or cannot be read; \
                  try again";
    run.submission = Arc::new(new.ok_or_else(|| old.not_run(Code::Unavailable, reason))?);
    Ok(())
}
