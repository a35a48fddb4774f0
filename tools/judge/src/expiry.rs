//! Checks that a key goes at its deadline, and never comes back.
//!
//! A job that gives a key a *life* also notes that in a twin, which has no deadline. So whoever
//! finds the key gone knows which life has ended.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::anomaly::{Anomaly, Findings};
use crate::job::{Moment, NEVER, Number};

/// Clocks that are no further apart than this agree.
pub const TOLERANCE_MS: u64 = 100;

/// What one job found in a key and its twin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Sighting {
    /// By the twin, the job that last put the key.
    pub life: Number,
    /// And the deadline that it gave.
    pub deadline_ms: u64,
    /// By the key itself, if it was there.
    pub found: Option<Number>,
    /// A time that the job's clock and the store's had both reached.
    pub now_ms: u64,
}

/// For each life, when it was first known to be over, and when the last job to find it was sent.
#[derive(Default)]
pub struct Lives(BTreeMap<Number, (Moment, Moment)>);

impl Lives {
    /// By the time that this was `known`, no deadline after `passed_ms` could have passed.
    pub fn observe(
        &mut self,
        sighting @ Sighting { life, deadline_ms, found, now_ms }: Sighting,
        [sent, known]: [Moment; 2],
        passed_ms: u64,
        findings: &mut Findings,
    ) {
        let (over, alive) = self.0.entry(life).or_insert((NEVER, 0));
        match found {
            Some(_) => *alive = sent.max(*alive),
            None => *over = known.min(*over),
        }
        let (anomaly, fault) = match found {
            None if passed_ms < deadline_ms => (Anomaly::LostWrite, "went before its deadline"),
            Some(found) if found != life => (Anomaly::Outlived, "has an earlier life"),
            Some(_) if now_ms >= deadline_ms + TOLERANCE_MS => (Anomaly::Outlived, "is overdue"),
            _ if over < alive => (Anomaly::Outlived, "was seen gone, and came back"),
            _ => return,
        };
        findings.add(anomaly, &[], format!("a key {fault}: {sighting:?}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn anomalies(sightings: &[(Option<Number>, u64, [Moment; 2])]) -> Vec<Anomaly> {
        let (mut lives, mut findings) = (Lives::default(), Findings::default());
        for &(found, now_ms, span) in sightings {
            let sighting = Sighting { life: 7, deadline_ms: 1000, found, now_ms };
            lives.observe(sighting, span, now_ms, &mut findings);
        }
        findings.0.into_keys().collect()
    }

    #[test]
    fn a_key_may_not_go_early_stay_late_or_come_back() {
        assert_eq!(anomalies(&[(None, 1000, [1, 3]), (Some(7), 1099, [2, 4])]), []);
        assert_eq!(anomalies(&[(None, 999, [1, 2])]), [Anomaly::LostWrite]);
        assert_eq!(anomalies(&[(Some(7), 1100, [1, 2])]), [Anomaly::Outlived]);
        assert_eq!(anomalies(&[(Some(6), 900, [1, 2])]), [Anomaly::Outlived]);
        assert_eq!(anomalies(&[(None, 1000, [1, 2]), (Some(7), 990, [3, 4])]), [Anomaly::Outlived]);
    }
}
