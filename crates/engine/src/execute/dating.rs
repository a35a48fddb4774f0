//! When a run's `tx.now` is too old to act on, so that the run is given the present.
//!
//! A request is dated as a worker takes it, and keeps that date however long it waits. These are the
//! exceptions. The new date is by the lower bound on the time, so one fast clock moves nothing.

use std::sync::Arc;

use leaseflow_protocol::expiry::{CLOCK_TOLERANCE_MS, StoreTime};
use leaseflow_protocol::request::{Answer, Code};

use super::run::Run;
use crate::command::Command;
use crate::transaction::Transaction;

/// A timer has no caller whose moment it must keep, and after a pause its date may be seconds old.
/// It is dated only once this way, since its keys may be named after its date.
pub(super) fn date_if_old_timer(run: &mut Run, time: StoreTime) {
    let old = &run.submission;
    if matches!(old.command, Command::Timer(..))
        && old.new_date.is_none()
        && time.earliest.passed_ms(0) > old.now_ms() + CLOCK_TOLERANCE_MS
        && let Some(new) = old.dated_anew(time)
    {
        run.submission = Arc::new(new);
    }
}

/// Whether what `run` has done with deadlines does not fit its date.
pub(super) fn is_outdated(run: &Run, transaction: &Transaction<'_>, cutoff_age_ms: u64) -> bool {
    transaction.deadlines.last_passed_ms > run.submission.now_ms()
        || is_late(transaction, cutoff_age_ms)
}

/// Whether it acts on a key which a reader may have left out as expired.
fn is_late(transaction: &Transaction<'_>, cutoff_age_ms: u64) -> bool {
    let Some(deadline_ms) = transaction.deadlines.first_alive_ms else { return false };
    let cutoff_ms = transaction.store_time.latest.map(|it| it.before_ms(cutoff_age_ms));
    cutoff_ms.is_none_or(|cutoff_ms| deadline_ms <= cutoff_ms) && transaction.has_effects()
}

/// Or gives its answer, if the clocks allow no later date.
pub(super) fn date_anew(run: &mut Run, time: StoreTime) -> Result<(), Answer> {
    let old = &run.submission;
    let new = old.dated_anew(time).filter(|new| new.now_ms() > old.now_ms());
    let reason = "a key may have expired, but the cluster's clocks disagree or cannot be read; \
                  try again";
    run.submission = Arc::new(new.ok_or_else(|| old.not_run(Code::Unavailable, reason))?);
    Ok(())
}
