//! The time that a worker vouches for, which is not always what its wall clock shows.
//!
//! Once the store has agreed with that clock, the worker counts on by its steady one. So if its wall
//! clock alone jumps, it casts no doubt on the store's. If both jump ahead, they may be one clock,
//! and it holds out for a while in case that is put right.

use std::ops::RangeInclusive;

use leaseflow_protocol::expiry::CLOCK_TOLERANCE_MS;
use leaseflow_protocol::store::Basis;

/// A leap that has lasted so long is taken for a correction.
const LEAP_PROBATION_MS: u64 = 30_000;

/// What a worker's two clocks show.
#[derive(Clone, Copy)]
pub(super) struct OwnClocks {
    pub wall_ms: u64,
    pub steady_ms: u64,
}

impl OwnClocks {
    pub(super) fn since_ms(self, earlier: Self) -> u64 {
        self.steady_ms.saturating_sub(earlier.steady_ms)
    }

    /// Whether either has jumped.
    pub(super) fn have_parted(self, earlier: Self) -> bool {
        self.wall_ms.abs_diff(earlier.wall_ms + self.since_ms(earlier)) >= CLOCK_TOLERANCE_MS
    }
}

#[derive(Default)]
pub(super) struct Witness {
    /// When the wall clock was last right, unless the store has contradicted that.
    confirmed: Option<OwnClocks>,
    /// When it was found to have leapt ahead, with the store no longer vouching for the old time.
    leapt: Option<OwnClocks>,
    /// The time that it last gave, if that follows on from one which the cluster's clocks bore out.
    corroborated: Option<OwnClocks>,
    /// An operator has said that this machine's clock is right.
    pub is_trusted: bool,
}

impl Witness {
    pub(super) fn time_ms(&self, now: OwnClocks) -> u64 {
        self.confirmed.map_or(now.wall_ms, |then| then.wall_ms + now.since_ms(then))
    }

    fn given(&self, now: OwnClocks) -> OwnClocks {
        OwnClocks { wall_ms: self.time_ms(now), ..now }
    }

    pub(super) fn basis(&self, now: OwnClocks) -> Basis {
        match self.corroborated {
            _ if self.is_trusted => Basis::Trusted,
            Some(then) if !self.given(now).have_parted(then) => Basis::Corroborated,
            _ => Basis::OwnClock,
        }
    }

    /// Call it after each reading, so that the two clocks' drift does not add up to a jump.
    pub(super) fn corroborate(&mut self, is_borne_out: bool, now: OwnClocks) {
        let is_kept = is_borne_out || self.basis(now) == Basis::Corroborated;
        self.corroborated = is_kept.then(|| self.given(now));
    }

    /// The process has run through the store's restart.
    pub(super) fn inherit(&mut self, earlier: &Self) {
        self.corroborated = self.corroborated.or(earlier.corroborated);
    }

    /// The store's own clock is now within `store_ms`.
    pub(super) fn hear(&mut self, store_ms: RangeInclusive<u64>, now: OwnClocks) {
        let is_agreed = |time_ms: u64| {
            time_ms.abs_diff(time_ms.clamp(*store_ms.start(), *store_ms.end())) < CLOCK_TOLERANCE_MS
        };
        let (time_ms, leapt) = (self.time_ms(now), self.leapt.take().unwrap_or(now));
        if self.confirmed.is_some_and(|then| now.have_parted(then)) {
            if is_agreed(time_ms) {
                return;
            }
            if now.wall_ms > time_ms && now.since_ms(leapt) < LEAP_PROBATION_MS {
                self.leapt = Some(leapt);
                return;
            }
        }
        self.confirmed = is_agreed(now.wall_ms).then_some(now);
    }
}
