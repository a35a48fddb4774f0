//! The rules of `tx.schedule` and of deadlines, for the interpreter and for traces alike.

use std::ffi::CStr;

use leaseflow_protocol::Value;
use leaseflow_protocol::id::{is_id, unquoted};
use leaseflow_protocol::limits::TIMER_DELAY_MS_MAX;
use leaseflow_protocol::workflow::{Schedule, Scheduled, Stop, Transaction};

const ID_REUSED: &CStr =
    c"id_reused: this timer's id was first used with another workflow or other \
    arguments, so it would never run; give it another id, or none";

const TOO_FAR: &CStr = c"a timer may be at most ten years ahead; its time is in milliseconds";
const BEFORE_2001: &CStr =
    c"a time must be Unix milliseconds, and this one is before 2001; add tx.now to a length of \
    time, multiply Unix seconds by 1000, or use Math.max(tx.now, ...) if it may mean at once";
const IN_SECONDS: &CStr =
    c"a time must be Unix milliseconds, and this is in Unix seconds; multiply it by 1000";
/// In 2001.
const UNIX_MS_MIN: u64 = 1_000_000_000_000;

/// Which deadlines and timers' times before 2001 are refused. Such a time is nearly always a
/// length or Unix seconds, and would delete its key or run its timer at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EarlyTimes {
    /// All, even if this machine's clock is that early too.
    Refused,
    /// For a testbed, whose clock a test may set to 0.
    RefusedUnlessNowIsEarly,
    /// The rule of bundles from before cluster version 26, which keep it. They refuse a time that
    /// as Unix seconds would be in the next ten years, unless it is whole days or a delay's end.
    RefusedIfLikeSeconds,
}

impl EarlyTimes {
    /// Gives the rule that a time breaks, if any. `is_delay` says that it was counted from now.
    pub(crate) fn check(
        self,
        at_ms: u64,
        now_unix_ms: u64,
        is_delay: bool,
    ) -> Result<(), &'static CStr> {
        match self {
            _ if at_ms >= UNIX_MS_MIN => Ok(()),
            Self::Refused => Err(BEFORE_2001),
            _ if now_unix_ms <= UNIX_MS_MIN => Ok(()),
            Self::RefusedUnlessNowIsEarly => Err(BEFORE_2001),
            Self::RefusedIfLikeSeconds => {
                let ahead = now_unix_ms..now_unix_ms.saturating_add(TIMER_DELAY_MS_MAX);
                let is_length = is_delay || at_ms.is_multiple_of(86_400_000);
                if ahead.contains(&(at_ms * 1000)) && !is_length { Err(IN_SECONDS) } else { Ok(()) }
            }
        }
    }
}

/// Call it before a time is refused. It stops the run if `tx.now` is in doubt, since the fault may
/// then be this machine's clock, and an abort would use up the id.
pub(crate) fn check_now(transaction: &mut dyn Transaction, now_unix_ms: u64) -> Result<(), Stop> {
    transaction.start_ms(now_unix_ms).map(drop)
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
    early_times: EarlyTimes,
) -> Result<Result<String, &'static CStr>, Stop> {
    let is_delay = options.starts_with('+');
    let mut options = options.splitn(3, ' ');
    let at_ms = options.next().and_then(|at_ms| at_ms.parse::<u64>().ok());
    let id = options.next().filter(|id| !id.is_empty());
    let (Some(at_ms), true, Some(workflow)) = (at_ms, id.is_none_or(is_id), options.next()) else {
        return Ok(Err(TOO_FAR));
    };
    let is_near = at_ms <= now_unix_ms.saturating_add(TIMER_DELAY_MS_MAX);
    let checked =
        if is_near { early_times.check(at_ms, now_unix_ms, is_delay) } else { Err(TOO_FAR) };
    if let Err(rule) = checked {
        return check_now(transaction, now_unix_ms).map(|()| Err(rule));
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
