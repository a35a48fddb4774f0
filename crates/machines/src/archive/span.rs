//! What is known of the latest archive: the times that it can restore, and the gaps between them.

use leaseflow_protocol::archive::Gap;
use leaseflow_protocol::self_describing::is_default;
use serde::{Deserialize, Serialize};

const GAPS_MAX: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Span {
    pub url: String,
    pub earliest_ms: Option<u64>,
    pub latest_ms: Option<u64>,
    /// By the logical clock: when the latest cut was, or else when the archive was started.
    pub covered_ms: u64,
    pub gaps: Vec<Gap>,
    /// Why none of this can be vouched for.
    #[serde(default, skip_serializing_if = "is_default")]
    pub trouble: Option<String>,
}

impl Span {
    /// Opens a gap after the latest cut, unless one is open.
    pub(super) fn note_gap(&mut self, reason: &str) {
        let Some(from_ms) = self.latest_ms else { return };
        if self.gaps.last().is_none_or(|gap| gap.to_ms.is_some()) {
            self.gaps.push(Gap { from_ms, to_ms: None, reason: reason.to_owned() });
        }
        self.bound_gaps();
    }

    /// Adds a gap anywhere, and joins those that overlap.
    pub(super) fn lose(&mut self, lost: Gap) {
        self.gaps.push(lost);
        self.gaps.sort_by_key(|gap| gap.from_ms);
        self.gaps.dedup_by(|later, earlier| {
            let overlaps = earlier.to_ms.is_none_or(|to_ms| later.from_ms < to_ms);
            if overlaps {
                earlier.to_ms = earlier.to_ms.zip(later.to_ms).map(|(one, other)| one.max(other));
            }
            overlaps
        });
        if let Some(&Gap { from_ms, to_ms: None, .. }) = self.gaps.last() {
            self.latest_ms = self.latest_ms.min(Some(from_ms));
        }
        self.bound_gaps();
    }

    /// The first and the last cut that can be restored.
    pub(super) fn offered(&self) -> (Option<u64>, Option<u64>) {
        let lost = self.gaps.iter().rfind(|gap| Some(gap.from_ms) < self.earliest_ms);
        match lost.map(|gap| gap.to_ms) {
            _ if self.trouble.is_some() => (None, None),
            Some(None) => (None, None),
            to_ms => (self.earliest_ms.max(to_ms.flatten()), self.latest_ms),
        }
    }

    fn bound_gaps(&mut self) {
        let gaps = &mut self.gaps;
        if gaps.len() > GAPS_MAX {
            gaps[1].from_ms = gaps[0].from_ms;
            gaps[1].reason = "several gaps, with times between them that can be restored".into();
            gaps.remove(0);
        }
    }

    /// There is a base that restores all from `from_ms` on. Gaps that ended by `old_ms` are forgotten.
    pub(super) fn restorable(&mut self, from_ms: u64, earliest_ms: u64, old_ms: u64) {
        self.gaps.iter_mut().for_each(|gap| gap.to_ms = gap.to_ms.or(Some(from_ms)));
        self.gaps.retain(|gap| gap.to_ms > Some(old_ms));
        self.earliest_ms = Some(earliest_ms);
    }
}
