//! Leading a group from where the most workers can reach it, when the network is partly cut.
//!
//! With one link between three zones down, a leader in either is out of reach for only a third of the
//! workers, and so is not impaired. It hands over to a voter that hears more store nodes *and* serves
//! more clients. Either alone is one bad link, which moves nothing. Both only rise, so this ends.

use std::convert::Infallible;
use std::time::Duration;
use std::{io, mem};

use tokio::time::{sleep, timeout};

use crate::raft::Raft;
use crate::raft::replica::Replica;
use crate::rollback::startup::Report;
use crate::shape::NodeIndex;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Nodes notice a zone that has died at slightly different times, and that must move no leader.
const STEADY_CHECKS: u32 = 3;
/// They notice its return further apart, since each waits for a dial to time out.
const RETURN_PAUSE: Duration = Duration::from_secs(3);
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);

impl Replica {
    pub(crate) async fn yield_to_wider_reach(&self, raft: &Raft) -> io::Result<Infallible> {
        let (mut steady_checks, mut missed) = (0, 0);
        loop {
            sleep(CHECK_INTERVAL).await;
            let reach = self.context.directory.detector.reach(self.context.identity.index);
            if mem::replace(&mut missed, reach.nodes_missed) > missed && missed > 0 {
                sleep(RETURN_PAUSE).await;
                steady_checks = 0;
            }
            let successor = self.voter_with_wider_reach().await;
            steady_checks = successor.map_or(0, |_| steady_checks + 1);
            if let Some(successor) = successor.filter(|_| steady_checks >= STEADY_CHECKS) {
                tracing::warn!(
                    group = %self.group,
                    "handing over to store node {successor}, which more nodes and workers can reach"
                );
                self.transfer_to(successor, raft).await;
                steady_checks = 0;
            }
        }
    }

    async fn voter_with_wider_reach(&self) -> Option<NodeIndex> {
        self.leading()?;
        let (directory, me) = (&self.context.directory, self.context.identity.index);
        if directory.detector.reach(me).nodes_missed == 0 {
            return None;
        }
        let mut voters = directory.membership(self.group).voters;
        voters.retain(|node| *node != me && !self.is_impaired(*node));
        let mut reports = timeout(REPORT_TIMEOUT, self.ask_for_reports(&voters)).await.ok()?;
        let own = directory.detector.reach(me);
        reports
            .retain(|_, it| it.open && !it.stopping && it.reach.is_some_and(|it| it.exceeds(own)));
        reports
            .into_iter()
            .max_by_key(|(_, it)| it.reach.map(|it| it.clients))
            .map(|(node, _)| node)
    }

    /// Whether the replica could lead at no cost, and would not hand the group back for its reach.
    pub(crate) fn may_hand_back_to(&self, report: &Report) -> bool {
        let own = self.context.directory.detector.reach(self.context.identity.index);
        report.open
            && !report.stopping
            && report.warm
            && !report.reach.is_some_and(|theirs| own.exceeds(theirs))
    }
}
