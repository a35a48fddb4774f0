//! Keeping a primary's [guard](leaseflow_protocol::guard) on for as long as a standby asks for one.
//!
//! The archive shows a guard only while every tenure obeys it:
//!
//! - A guard is first raised in the store, and is marked in the archive once all have heard of it.
//! - It is first lifted in the archive, and ends in the store only if there is still no claim.
//!
//! So a standby that is gone, or only seems to be, costs nothing but its right to count on the lease.

use leaseflow_protocol::guard::{Guard, Marks};

use crate::silence::Silence;

/// Between a standby's requests, once it has its guard.
pub const GUARD_REQUEST_INTERVAL_MS: u64 = 5000;
/// A request that has not changed for so long is of a standby that has ended.
const STALE_AFTER_MS: u64 = 300_000;
/// After a request is withdrawn, any other standby has made its own by now.
const UNWANTED_AFTER_MS: u64 = 2 * GUARD_REQUEST_INTERVAL_MS;

/// What the archive's keeper is to do before its next look.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ward {
    /// Nothing.
    Rest,
    /// Have the store begin a guard with a number above this.
    Raise(u64),
    /// Mark this guard in the archive, if every tenure has heard of it.
    Mark(u64),
    /// Delete the request.
    Withdraw,
    /// Lift this guard in the archive, and then end it, unless there is a claim.
    Lift(u64),
}

/// One keeper's watch on the standbys' request.
#[derive(Debug, Default)]
pub struct Guardian {
    silence: Silence<Option<Vec<u8>>>,
}

impl Guardian {
    /// Takes the guard that is in force, and what the archive has. The marks may be out of date.
    pub fn poll(
        &mut self,
        now_ms: u64,
        guard: Option<&Guard>,
        (request, marks): (Option<&[u8]>, Marks),
    ) -> Ward {
        let silent_ms = self.silence.observe(now_ms, request.map(<[u8]>::to_vec));
        match (guard.map(|guard| guard.number), request) {
            (Some(number), None) if silent_ms >= UNWANTED_AFTER_MS => Ward::Lift(number),
            (Some(_), None) => Ward::Rest,
            // A store that has gone back may have forgotten a guard that the archive still shows.
            (None, None) if marks.is_guarded() => Ward::Raise(marks.latest()),
            (None, None) => Ward::Rest,
            (_, Some(_)) if silent_ms >= STALE_AFTER_MS => Ward::Withdraw,
            (Some(number), Some(_)) if number > marks.latest() => Ward::Mark(number),
            (Some(_), Some(_)) if marks.is_guarded() => Ward::Rest,
            (_, Some(_)) => Ward::Raise(marks.latest()),
        }
    }
}
