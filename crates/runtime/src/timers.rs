//! The rules of `tx.schedule`, for the interpreter and for traces alike.

use std::ffi::CStr;

use leaseflow_protocol::Value;
use leaseflow_protocol::id::{is_id, unquoted};
use leaseflow_protocol::limits::TIMER_DELAY_MS_MAX;
use leaseflow_protocol::workflow::{Schedule, Scheduled, Stop, Transaction};

const ID_REUSED: &CStr =
    c"id_reused: this timer's id was first used with another workflow or other \
    arguments, so it would never run; give it another id, or none";

pub(crate) const NOT_UNIX_MS: &CStr =
    c"a time must be Unix milliseconds, and this is in Unix seconds; multiply it by 1000";
/// In 2001. A testbed's clock may be earlier.
pub(crate) const UNIX_MS_MIN: u64 = 1_000_000_000_000;

/// Any time is, unless as Unix seconds it would be in the next ten years.
///
/// Whole days are rather a length after 0, as in `(last ?? 0) + 21 * DAY`, which means at once.
pub(crate) fn is_unix_ms(at_ms: u64, now_unix_ms: u64) -> bool {
    let ahead = now_unix_ms..now_unix_ms.saturating_add(TIMER_DELAY_MS_MAX);
    !ahead.contains(&at_ms.saturating_mul(1000))
        || at_ms.is_multiple_of(86_400_000)
        || now_unix_ms <= UNIX_MS_MIN
}

/// Gives the timer's id, or the rule that it breaks.
///
/// The prelude has checked the options, and joined them as "TIME ID WORKFLOW". ID may be empty.
/// TIME has a plus sign if it was counted from `tx.now`.
pub(crate) fn schedule(
    transaction: &mut dyn Transaction,
    options: &str,
    arguments: Value,
    now_unix_ms: u64,
) -> Result<Result<String, &'static CStr>, Stop> {
    let is_near = |at_ms: &u64| *at_ms <= now_unix_ms.saturating_add(TIMER_DELAY_MS_MAX);
    let is_delay = options.starts_with('+');
    let mut options = options.splitn(3, ' ');
    let at_ms = options.next().and_then(|at_ms| at_ms.parse().ok()).filter(is_near);
    let id = options.next().filter(|id| !id.is_empty());
    let (Some(at_ms), true, Some(workflow)) = (at_ms, id.is_none_or(is_id), options.next()) else {
        return Ok(Err(c"a timer may be at most ten years ahead; its time is in milliseconds"));
    };
    if !is_delay && !is_unix_ms(at_ms, now_unix_ms) {
        return Ok(Err(NOT_UNIX_MS));
    }
    // It would only replay this run's outcome. But a timer may repeat itself.
    let is_own = id.zip(transaction.id()).is_some_and(|(id, own)| unquoted(id) == unquoted(own));
    if is_own && !transaction.is_timer()? {
        return Ok(Err(c"a timer with this run's own id would never run; give it another id"));
    }
    let start_ms = if is_delay { transaction.start_ms(now_unix_ms)? } else { now_unix_ms };
    let at_ms = at_ms.saturating_add(start_ms).saturating_sub(now_unix_ms);
    Ok(match transaction.schedule(Schedule { workflow, arguments, at_ms, id })? {
        Scheduled::New(id) | Scheduled::Repeat(id) => Ok(id),
        Scheduled::IdReused => Err(ID_REUSED),
    })
}
