//! The primary's side.
//!
//! - Once it has seen a claim, it takes no more work, whether or not it can write to the archive.
//! - Its tenures end only once they have uploaded everything, since a backlog is only in memory.
//! - It names a last cut only when no tenure that could commit is left.
//!
//! A gap meanwhile loses nothing. The next timeline gets a base, and a last cut is named there.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::archive::Progress;
use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::standby::Answer;
use leaseflow_protocol::time::{Archiving, Tick, Timeline};

use crate::flush::Flush;

/// Between one worker's pulses.
pub const PULSE_INTERVAL_MS: u64 = 1000;
/// So many workers drive this, so that the pulse outlasts one that is paused.
const DRIVERS: usize = 2;
/// The pulse outlasts an election in the store, but not its loss.
const STORE_SILENCE_MS_MAX: u64 = 5000;
/// After this, [`Answer::Stopping`] becomes [`Answer::Uploading`].
const STOPPING_MS_MAX: u64 = 10_000;

/// One worker's part in stopping its cluster for good.
#[derive(Debug, Default)]
pub struct Yielding {
    /// When it learned of the claim.
    claimed_ms: Option<u64>,
    flush: Flush,
    /// A cut that has every commit, written or not.
    last: Option<(Timeline, Tick)>,
    /// What the store last said, and when.
    archiving: Option<(Archiving, u64)>,
    answer: Option<Answer>,
}

impl Yielding {
    /// Whether the worker with this tenure is to drive it.
    pub fn is_duty_of(view: &View, own: Option<Tenure>) -> bool {
        view.live().take_while(|member| Some(member.tenure) != own).count() < DRIVERS
    }

    /// The archive has a standby's claim.
    pub fn handle_claim(&mut self, now_ms: u64) {
        self.claimed_ms.get_or_insert(now_ms);
    }

    /// Takes the view, and the progress as read after that. Gives what the load is to become.
    pub fn poll(&mut self, now_ms: u64, view: &View, progress: &Progress) -> Option<Load> {
        self.archiving = progress.archiving.clone().map(|archiving| (archiving, now_ms));
        if view.is_replaced() {
            self.handle_claim(now_ms);
        }
        let is_slow = now_ms - self.claimed_ms? > STOPPING_MS_MAX;
        self.answer = Some(if is_slow { Answer::Uploading } else { Answer::Stopping });
        let load = view.load.as_deref().cloned().unwrap_or_default();
        if !load.is_replaced() {
            return Some(load.yielding());
        }
        if load.stage != LoadStage::Replaced {
            let may_close = self.flush.poll(progress);
            return may_close.then_some(Load { stage: LoadStage::Replaced, ..load });
        }
        let archiving = progress.archiving.as_ref()?;
        self.last.take_if(|(timeline, _)| *timeline != archiving.timeline);
        if view.live().count() == view.members.len() {
            self.last.get_or_insert((archiving.timeline, archiving.tick_max()));
        }
        let (_, last) = self.last.filter(|(_, last)| progress.written >= Some(*last))?;
        self.answer = Some(Answer::Last(last));
        None
    }

    /// Where to write a pulse now, unless the cluster cannot go on.
    pub fn pulse(&self, now_ms: u64) -> Option<&Archiving> {
        let (archiving, heard_ms) = self.archiving.as_ref()?;
        (now_ms - heard_ms <= STORE_SILENCE_MS_MAX).then_some(archiving)
    }

    /// What the archive is to say, and where. It replaces anything but a [last cut](Answer::Last).
    pub fn answer(&self) -> Option<(Archiving, Answer)> {
        Some((self.archiving.clone()?.0, self.answer?))
    }

    /// Whether a standby is waiting for its next step.
    pub fn is_awaited(&self) -> bool {
        self.claimed_ms.is_some() && !matches!(self.answer, Some(Answer::Last(_)))
    }
}
