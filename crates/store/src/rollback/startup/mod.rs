//! The start-up rule: when a replica that has just started may take part again.
//!
//! Raft assumes that a disk keeps its promises. One that comes back old or empty
//! has forgotten votes and entries that others count on, and looks no different.
//! So a starting replica is silent until it has a [`CatchUpTarget`]: a vote and a position
//! that are at or above all it may have promised. It then takes entries only from
//! leaders at or above that vote, and campaigns only once it has that position.
//!
//! An old disk also has an old idea of who its peers are. So whom to ask is
//! taken from the reports themselves: see [`witnesses`]. Even they may all be nodes that
//! the group has left, so a target with no leader behind it waits for every other node too.
//!
//! This module only decides. [`steps`] gathers the reports and obeys.

mod report;
pub(crate) mod standing;
mod steps;
mod verified;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::consensus::{HardState, Leadership, LogId};
use crate::health::reach::Reach;
use crate::membership::{FIRST_LOG_ID, Membership, Nodes};
use crate::rollback::deposits::Deposit;
use crate::shape::NodeIndex;

/// How many terms a group skips when it goes on without a node. That node may have
/// seen later terms than the rest, and must not win with them if it comes back.
pub(crate) const ABANDONMENT_TERMS: u64 = 1 << 20;
/// Whom that later term is given to. A leader that is shown a later vote for itself
/// neither steps down nor campaigns, and its group would never serve again.
pub(crate) const NOBODY: NodeIndex = NodeIndex::MAX;

/// Whether a group has gone on without some node between these two terms.
pub(crate) fn has_skipped(earlier: u64, later: u64) -> bool {
    later.saturating_sub(earlier) > ABANDONMENT_TERMS / 2
}

/// What a replica says of itself. It counts only if it was asked for since this start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Report {
    /// Durable, and includes every entry that the replica has sent to anyone.
    pub hard_state: HardState,
    /// What its marker says that it once had, if its disk turned out not to.
    pub lost: Option<LogId>,
    /// Whether it has passed its startup check.
    pub open: bool,
    /// Whether no marker verifies its disk, and it has neither caught up nor begun an incarnation.
    pub is_in_doubt: bool,
    /// What it leads as, if it does.
    pub leading: Option<Leadership>,
    /// The last membership in its log, which may never be committed.
    pub membership: Membership,
    /// The last that its node knows to be committed.
    pub committed_membership: Membership,
    /// Whether its node is about to stop, and so should not be made leader.
    pub stopping: bool,
    /// Whether its node takes the leader of its vote for impaired.
    pub wants_new_leader: bool,
    /// Whether it could lead at once, and without reading its table for every claim.
    pub warm: bool,
    /// An entry that it has applied and made durable, by which it had all of its share of the keys.
    pub filled_by: Option<LogId>,
    /// What peers have left with it as they stopped, or may be about to.
    #[serde(default)]
    pub deposits: BTreeMap<NodeIndex, Option<Deposit>>,
    /// The last deposit of each peer that a holder is known to have dropped.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub released: BTreeMap<NodeIndex, Deposit>,
    /// Its node's, unless that is too old to say.
    #[serde(default)]
    pub reach: Option<Reach>,
    /// Whether its node would rather not be handed this group back just yet.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    pub awaits_turn: bool,
}

leaseflow_protocol::self_describing!(Report);

impl Report {
    /// Whether it has only the founding entry, and nothing shows that it never had more.
    pub(crate) fn is_as_created(&self) -> bool {
        self.hard_state.position == Some(FIRST_LOG_ID) && !self.open && self.lost.is_none()
    }
}

pub(crate) type Reports = BTreeMap<NodeIndex, Report>;

/// An upper bound on what a replica may have promised before it started.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct CatchUpTarget {
    pub leadership: Option<Leadership>,
    pub position: Option<LogId>,
    /// Whether it is drawn from every replica, for want of a leader to catch up with.
    pub unanimous: bool,
}

impl CatchUpTarget {
    fn term(self) -> u64 {
        self.leadership.map_or(0, |known| known.term)
    }

    /// Far beyond every vote, and beyond the last move, which no log may have any more.
    fn skipping_terms(self, reports: &Reports) -> Self {
        let moved_in = committed_membership(reports).since.map_or(0, |id| id.leader_id.term);
        let term = self.term().max(moved_in).saturating_add(ABANDONMENT_TERMS);
        Self { leadership: Some(Leadership::unelected(term, NOBODY)), ..self }
    }
}

/// Why a replica has no target yet.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Obstacle {
    /// These replicas have not reported, and may have the only copy of a write.
    Awaiting(Vec<NodeIndex>),
    /// These other nodes have not answered, and may alone know that the group has moved.
    Unconsulted(Vec<NodeIndex>),
    /// These replicas, a majority, may have acknowledged an entry that no disk has any more.
    Lost(Vec<NodeIndex>),
    /// Every disk is empty.
    NeverCreated,
    /// The same, in a group that a split added to these nodes.
    Emptied(Vec<NodeIndex>),
}

/// What a replica may do.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Startup {
    /// Nothing but report.
    Waiting(Obstacle),
    /// Follow a leader. If that is lost too soon, there may be an obstacle again.
    CatchingUp(CatchUpTarget, Option<Obstacle>),
    /// Everything.
    Voting,
}

impl Startup {
    /// Whether to consider a candidate whose log ends at `position`.
    pub(crate) fn hears_candidate(&self, position: Option<LogId>) -> bool {
        match self {
            Self::Waiting(_) => false,
            // There is nobody to catch up with until the most advanced log has won.
            Self::CatchingUp(target, _) => target.unanimous && position >= target.position,
            Self::Voting => true,
        }
    }
}

/// The last membership that any reporter knows to be committed.
fn committed_membership(reports: &Reports) -> Membership {
    let committed_membership = reports.values().map(|report| &report.committed_membership);
    committed_membership.max_by_key(|membership| membership.since).cloned().unwrap_or_default()
}

/// Whose reports count: the nodes of the last committed membership, and of any after it.
/// Each membership is in the logs of a majority of the one before, so asking leads on to
/// the latest. Learners are included, as one may have been given a vote and won with it.
pub(crate) fn witnesses(reports: &Reports) -> Nodes {
    let committed_membership = committed_membership(reports);
    let memberships = reports.values().map(|report| &report.membership);
    let later = memberships.filter(|membership| membership.since > committed_membership.since);
    later.chain([&committed_membership]).flat_map(Membership::nodes).collect()
}

/// The target, if no replica had more than those that have reported.
pub(crate) fn highest(reports: &Reports) -> CatchUpTarget {
    let witnesses = witnesses(reports);
    let heard = || reports.iter().filter(|(node, _)| witnesses.contains(node));
    let leadership = heard().filter_map(|(_, report)| report.hard_state.leadership()).max();
    // What only a learner has was never committed, and no candidate could match it.
    let voters = heard().filter(|(node, report)| report.membership.gives_a_vote(**node));
    let position = voters.filter_map(|(_, report)| report.hard_state.position).max();
    CatchUpTarget { leadership, position, unanimous: true }
}

/// Those of the founders that were `created_again` whose founding entry may hide a lost log. That no
/// other replica has seen an election shows nothing, since it may have been down for them all.
fn emptied(reports: &Reports, created_again: &Nodes) -> Nodes {
    let new = reports.iter().filter(|(_, report)| report.is_as_created());
    &new.map(|(node, _)| *node).collect() & created_again
}

/// Finds a target in `reports`, which include the asker's own. An operator has
/// given up on whatever the `abandoned` nodes had.
pub(crate) fn target(
    reports: &Reports,
    abandoned: &Nodes,
    created_again: &Nodes,
) -> Result<CatchUpTarget, Obstacle> {
    let (committed_membership, witnesses) = (committed_membership(reports), witnesses(reports));
    let heard = || reports.iter().filter(|(node, _)| witnesses.contains(node));
    let highest @ CatchUpTarget { leadership, position, .. } = highest(reports);

    let following = heard().filter(|(_, report)| report.hard_state.leadership() == leadership);
    let confirming = following.filter(|(_, report)| report.open).map(|(node, _)| *node).collect();
    let leader = heard().find(|(_, report)| leadership.is_some() && report.leading == leadership);
    if leader.is_some_and(|(_, leader)| leader.membership.is_quorum(&confirming)) {
        return Ok(CatchUpTarget { leadership, position, unanimous: false });
    }

    let needed = || witnesses.difference(abandoned).copied();
    let silent: Vec<_> = needed().filter(|node| !reports.contains_key(node)).collect();
    if !silent.is_empty() {
        return Err(Obstacle::Awaiting(silent));
    }
    // An empty disk with no marker cannot say what it had, which may have been a move.
    let is_empty = |report: &Report| match report.lost {
        Some(_) => report.lost > position,
        None => report.hard_state.position.is_none() && position.is_some(),
    };
    let emptied = emptied(reports, created_again);
    let empty: Nodes =
        needed().filter(|node| is_empty(&reports[node]) || emptied.contains(node)).collect();
    if committed_membership.is_quorum(&empty) {
        Err(Obstacle::Lost(empty.into_iter().collect()))
    } else if position.is_none() {
        Err(Obstacle::NeverCreated)
    } else if abandoned.is_empty() && position < committed_membership.since {
        Err(Obstacle::Lost(committed_membership.voters.into_iter().collect()))
    } else if abandoned.is_empty() {
        Ok(highest)
    } else {
        Ok(highest.skipping_terms(reports))
    }
}

/// The membership of the log that reaches `target`, if that log has lost a move, and so many of its
/// voters are out of the placement map that it could never be elected to say so. It is dated after that move.
pub(crate) fn stranded_membership(reports: &Reports, target: CatchUpTarget) -> Option<Membership> {
    let committed = committed_membership(reports);
    let position = target.position.filter(|position| Some(*position) < committed.since)?;
    let longest = reports.values().find(|it| it.hard_state.position == Some(position))?;
    let since = Some(LogId::new(target.leadership?, position.index));
    let is_stranded = since > committed.since && !longest.membership.is_quorum(&committed.nodes());
    is_stranded.then(|| Membership { since, ..longest.membership.clone() })
}

/// Whether a target with no leader behind it may be below what the group has acknowledged. Without
/// an operator, that takes a majority of disks that nothing verifies: they may all be old copies.
pub(crate) fn may_have_gone_back(
    reports: &Reports,
    abandoned: &Nodes,
    created_again: &Nodes,
) -> bool {
    let emptied = emptied(reports, created_again);
    let is_new =
        |node| reports[node].hard_state.position == Some(FIRST_LOG_ID) && !emptied.contains(node);
    let doubted = reports.iter().filter(|(node, report)| report.is_in_doubt && !is_new(*node));
    !abandoned.is_empty()
        || committed_membership(reports).is_quorum(&doubted.map(|(node, _)| *node).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::Vote;

    const THREE: &[NodeIndex] = &[0, 1, 2];
    const FIVE: &[NodeIndex] = &[0, 1, 2, 3, 4];

    fn position(term: u64, index: u64) -> Option<LogId> {
        Some(LogId::new(Leadership::unelected(term, 1), index))
    }

    fn starting(term: u64, index: u64) -> Report {
        let vote = Some(Vote { leader_id: Leadership::unelected(term, 1), committed: true });
        let hard_state = HardState { vote, position: position(term, index), committed: None };
        Report { hard_state, ..empty() }
    }

    fn follower(term: u64, index: u64) -> Report {
        Report { open: true, ..starting(term, index) }
    }

    fn leader(term: u64, index: u64) -> Report {
        Report { leading: Some(Leadership::unelected(term, 1)), ..follower(term, index) }
    }

    fn empty() -> Report {
        Report::default()
    }

    /// Of a group that has never moved.
    fn joined(replicas: &[NodeIndex], reports: &[Report]) -> Reports {
        let membership = Membership::founding(replicas.iter().copied());
        let with_membership = |report: &Report| Report {
            membership: membership.clone(),
            committed_membership: membership.clone(),
            ..report.clone()
        };
        (0..).zip(reports.iter().map(with_membership)).collect()
    }

    /// Where no founder was created again.
    fn target(reports: &Reports, abandoned: &Nodes) -> Result<CatchUpTarget, Obstacle> {
        super::target(reports, abandoned, &Nodes::new())
    }

    fn decide(replicas: &[NodeIndex], reports: &[Report]) -> Result<CatchUpTarget, Obstacle> {
        target(&joined(replicas, reports), &Nodes::new())
    }

    /// Node 3 is taking the place of node 2.
    fn joint() -> Membership {
        let (voters, outgoing) = ([0, 1, 3].into(), [0, 1, 2].into());
        Membership { since: position(4, 50), voters, outgoing, learners: Nodes::new() }
    }

    #[test]
    fn one_log_that_shows_a_move_makes_the_newcomer_a_witness() {
        let mut reports = joined(THREE, &[empty(), starting(4, 10), starting(4, 50)]);
        reports.get_mut(&2).unwrap().membership = joint();
        assert_eq!(target(&reports, &Nodes::new()), Err(Obstacle::Awaiting(vec![3])));
    }

    #[test]
    fn during_a_move_a_leader_needs_both_majorities() {
        let mut reports = joined(THREE, &[empty(), leader(4, 90), follower(4, 90)]);
        reports.get_mut(&1).unwrap().membership = joint();
        assert_eq!(target(&reports, &Nodes::new()), Err(Obstacle::Awaiting(vec![3])));
        reports.insert(3, follower(4, 90));
        assert!(!target(&reports, &Nodes::new()).unwrap().unanimous);
    }

    #[test]
    fn logs_that_all_end_before_a_committed_move_prove_a_loss() {
        let mut reports = joined(THREE, &[empty(), starting(4, 10), starting(4, 10), empty()]);
        reports.get_mut(&3).unwrap().committed_membership = joint();
        assert_eq!(target(&reports, &Nodes::new()), Err(Obstacle::Lost(vec![0, 1, 3])));
    }

    #[test]
    fn a_confirmed_leader_sets_the_floor_and_nobody_gets_a_vote() {
        let reports = [empty(), leader(4, 90), follower(4, 80), follower(4, 70)];
        let target = decide(FIVE, &reports).unwrap();
        assert_eq!(target.position, position(4, 90));
        assert!(!Startup::CatchingUp(target, None).hears_candidate(position(4, 90)));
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
        let target = decide(THREE, &[empty(), starting(3, 99), starting(4, 90)]).unwrap();
        assert!(!Startup::CatchingUp(target, None).hears_candidate(position(3, 99)));
        assert!(Startup::CatchingUp(target, None).hears_candidate(position(4, 90)));
    }

    #[test]
    fn empty_disks_are_not_a_new_cluster() {
        assert_eq!(decide(THREE, &[empty(), empty(), empty()]), Err(Obstacle::NeverCreated));
    }

    #[test]
    fn a_majority_of_empty_disks_needs_an_operator() {
        let reports = joined(THREE, &[empty(), empty(), starting(4, 10)]);
        assert_eq!(target(&reports, &[].into()), Err(Obstacle::Lost(vec![0, 1])));
        let vote = target(&reports, &[0].into()).unwrap().leadership.unwrap();
        assert!(vote.term > 4 && !THREE.contains(&vote.node_id));
    }

    #[test]
    fn a_loss_that_markers_prove_needs_an_operator() {
        let wiped = Report { lost: position(4, 90), ..empty() };
        assert!(decide(THREE, &[wiped.clone(), starting(4, 10), starting(4, 10)]).is_ok());
        let reports = joined(THREE, &[wiped.clone(), wiped, starting(4, 10)]);
        assert_eq!(target(&reports, &[].into()), Err(Obstacle::Lost(vec![0, 1])));
        assert!(target(&reports, &[0].into()).is_ok());
    }
}
