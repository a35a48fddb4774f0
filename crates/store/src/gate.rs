//! The start-up rule: when a replica that has just started may take part again.
//!
//! Raft assumes that a disk keeps its promises. One that comes back old or empty
//! has forgotten votes and entries that others count on, and looks no different.
//! So a starting replica is silent until it has a [`Floor`]: a vote and a position
//! that are at or above all it may have promised. It then takes entries only from
//! leaders at or above that vote, and campaigns only once it has that position.
//!
//! This module only decides. `replica::start` gathers the reports and obeys.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::consensus::{Leadership, LogId, Vote};
use crate::shape::NodeIndex;

/// How many terms a group skips when it goes on without a node. That node may have
/// seen later terms than the rest, and must not win with them if it comes back.
const EXCUSAL_TERMS: u64 = 1 << 20;

/// How far a replica has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub vote: Option<Vote>,
    /// The end of its log.
    pub position: Option<LogId>,
}

impl Standing {
    /// Whether a disk that stands here has kept all that `mark` promised.
    pub(crate) fn covers(&self, mark: &Self) -> bool {
        self.vote >= mark.vote && self.position >= mark.position
    }

    fn leadership(&self) -> Option<Leadership> {
        self.vote.map(|vote| vote.leader_id)
    }
}

/// What a replica says of itself. It counts only if it was asked for since this start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// Durable, and includes every entry that the replica has sent to anyone.
    pub standing: Standing,
    /// What its marker says that it once had, if its disk turned out not to.
    pub lost: Option<LogId>,
    /// Whether its own gate is open.
    pub open: bool,
    /// What it leads as, if it does.
    pub leading: Option<Leadership>,
}

/// An upper bound on what a replica may have promised before it started.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Floor {
    pub leadership: Option<Leadership>,
    pub position: Option<LogId>,
    /// Whether it is drawn from every replica, for want of a leader to catch up with.
    pub unanimous: bool,
}

/// Why a replica has no floor yet.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Obstacle {
    /// These replicas have not reported, and may have the only copy of a write.
    Awaiting(Vec<NodeIndex>),
    /// These replicas, a majority, acknowledged an entry that no disk has any more.
    Lost(Vec<NodeIndex>),
    /// Every disk is empty.
    NeverCreated,
}

/// What a replica may do.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Gate {
    /// Nothing but report.
    Closed(Obstacle),
    /// Follow a leader. If that is lost too soon, there may be an obstacle again.
    CatchingUp(Floor, Option<Obstacle>),
    /// Everything.
    Open,
}

impl Gate {
    /// Whether to consider a candidate whose log ends at `position`.
    pub(crate) fn hears_candidate(&self, position: Option<LogId>) -> bool {
        match self {
            Self::Closed(_) => false,
            // There is nobody to catch up with until the most advanced log has won.
            Self::CatchingUp(floor, _) => floor.unanimous && position >= floor.position,
            Self::Open => true,
        }
    }
}

/// Finds a floor in `reports`, which include the asker's own. An operator has
/// given up on whatever the `excused` nodes had.
pub(crate) fn floor(
    replicas: &[NodeIndex],
    reports: &BTreeMap<NodeIndex, Report>,
    excused: &BTreeSet<NodeIndex>,
) -> Result<Floor, Obstacle> {
    let majority = replicas.len() / 2 + 1;
    let leadership = reports.values().filter_map(|report| report.standing.leadership()).max();
    let position = reports.values().filter_map(|report| report.standing.position).max();

    let following = reports.values().filter(|report| report.standing.leadership() == leadership);
    let confirmed = following.filter(|report| report.open).count() >= majority;
    let led = leadership.is_some() && reports.values().any(|report| report.leading == leadership);
    if led && confirmed {
        return Ok(Floor { leadership, position, unanimous: false });
    }

    let needed = || replicas.iter().copied().filter(|node| !excused.contains(node));
    let silent: Vec<_> = needed().filter(|node| !reports.contains_key(node)).collect();
    if !silent.is_empty() {
        return Err(Obstacle::Awaiting(silent));
    }
    let bereft: Vec<_> = needed().filter(|node| reports[node].lost > position).collect();
    if bereft.len() >= majority {
        Err(Obstacle::Lost(bereft))
    } else if position.is_none() {
        Err(Obstacle::NeverCreated)
    } else if excused.is_empty() {
        Ok(Floor { leadership, position, unanimous: true })
    } else {
        let term = leadership.map_or(0, |known| known.term).saturating_add(EXCUSAL_TERMS);
        Ok(Floor { leadership: Some(Leadership { term, node_id: 0 }), position, unanimous: true })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THREE: &[NodeIndex] = &[0, 1, 2];
    const FIVE: &[NodeIndex] = &[0, 1, 2, 3, 4];

    fn position(term: u64, index: u64) -> Option<LogId> {
        Some(LogId::new(Leadership { term, node_id: 1 }, index))
    }

    fn starting(term: u64, index: u64) -> Report {
        let vote = Some(Vote::new_committed(term, 1));
        Report { standing: Standing { vote, position: position(term, index) }, ..empty() }
    }

    fn follower(term: u64, index: u64) -> Report {
        Report { open: true, ..starting(term, index) }
    }

    fn leader(term: u64, index: u64) -> Report {
        Report { leading: Some(Leadership { term, node_id: 1 }), ..follower(term, index) }
    }

    fn empty() -> Report {
        Report::default()
    }

    fn decide(replicas: &[NodeIndex], reports: &[Report]) -> Result<Floor, Obstacle> {
        floor(replicas, &(0..).zip(reports.iter().copied()).collect(), &BTreeSet::new())
    }

    #[test]
    fn a_confirmed_leader_sets_the_floor_and_nobody_gets_a_vote() {
        let reports = [empty(), leader(4, 90), follower(4, 80), follower(4, 70)];
        let floor = decide(FIVE, &reports).unwrap();
        assert_eq!(floor.position, position(4, 90));
        assert!(!Gate::CatchingUp(floor, None).hears_candidate(position(4, 90)));
    }

    #[test]
    fn a_starting_replica_confirms_no_leader() {
        let awaiting = |node| Err(Obstacle::Awaiting(vec![node]));
        assert_eq!(decide(THREE, &[starting(4, 90), leader(4, 90)]), awaiting(2));
        let reports = [empty(), leader(4, 90), follower(4, 90), starting(4, 90)];
        assert_eq!(decide(FIVE, &reports), awaiting(4));
    }

    #[test]
    fn a_deposed_leader_sets_no_floor() {
        let reports = [empty(), leader(4, 90), follower(4, 90), follower(5, 91)];
        assert_eq!(decide(FIVE, &reports), Err(Obstacle::Awaiting(vec![4])));
    }

    #[test]
    fn once_all_have_reported_only_the_most_advanced_log_can_win() {
        let floor = decide(THREE, &[empty(), starting(3, 99), starting(4, 90)]).unwrap();
        assert!(!Gate::CatchingUp(floor, None).hears_candidate(position(3, 99)));
        assert!(Gate::CatchingUp(floor, None).hears_candidate(position(4, 90)));
    }

    #[test]
    fn empty_disks_are_not_a_new_cluster() {
        assert_eq!(decide(THREE, &[empty(); 3]), Err(Obstacle::NeverCreated));
    }

    #[test]
    fn a_loss_that_markers_prove_needs_an_operator() {
        let wiped = Report { lost: position(4, 90), ..empty() };
        assert!(decide(THREE, &[wiped, starting(4, 10), starting(4, 10)]).is_ok());
        let reports = BTreeMap::from([(0, wiped), (1, wiped), (2, starting(4, 10))]);
        assert_eq!(floor(THREE, &reports, &[].into()), Err(Obstacle::Lost(vec![0, 1])));
        assert!(floor(THREE, &reports, &[0].into()).is_ok());
    }
}
