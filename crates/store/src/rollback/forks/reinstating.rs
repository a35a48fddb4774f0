//! Putting the history of a replica that has [stopped](super::stopping) back in service, at an operator's word.
//!
//! Its group may have moved away, so it cannot just be elected. It ends its own log with a membership
//! that has itself as the only voter, in a later term than the other history has reached. That wins in
//! every placement map. The other replicas have then moved away, so they stop in turn, and keep their data.
//!
//! Its stop is lifted only after that, since no other replica has a history. So a crash leaves it either
//! stopped or reinstated. The group is then given its other replicas as it is after any loss.

use std::io;

use leaseflow_protocol::store::Unavailable;
use leaseflow_protocol::version::ClusterVersion;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{EntryPayload, LogIdOptionExt};

use crate::client::Client;
use crate::consensus::{Entry, Leadership, LogId};
use crate::control::placement::PlacementMap;
use crate::membership::Membership;
use crate::net::Purpose;
use crate::raft::replica::Replica;
use crate::rollback::startup::{ABANDONMENT_TERMS, NOBODY};
use crate::shape::NodeIndex;

/// Too few for the other history to look given up on, so its nodes do not set their data aside unasked.
const SKIPPED_TERMS: u64 = ABANDONMENT_TERMS / 16;

impl Client {
    /// Has each group in which `node` has a stopped replica go on from that one, and gives their names.
    /// What those groups have written without it is **lost** from service. Their other replicas stop.
    pub async fn go_on_from(&self, node: NodeIndex) -> Result<Vec<String>, Unavailable> {
        let statuses = self.status().await;
        // One that is not told could go on serving the other history.
        if let Some(Unavailable(why)) = statuses.into_values().find_map(Result::err) {
            return Err(Unavailable(format!("{why}; start that node first, or remove it")));
        }
        let version = self.directory.placement().version();
        let allowed = version.require(ClusterVersion::BACKLOGS, "going on from a stopped replica");
        allowed.map_err(|problem| Unavailable(problem.message))?;
        let chosen = self.directory.ask(node, Purpose::GoOnFrom).await;
        chosen.map_err(|error| Unavailable(error.to_string()))
    }
}

impl Replica {
    /// For one that has stopped, and whose Raft has ended. It must be opened again afterwards.
    pub(crate) async fn reinstate(&self) -> io::Result<()> {
        let (context, group, mut log) = (&self.context, self.group, self.log.clone());
        tracing::warn!(%group, "an operator chose this history, so workers will start afresh");
        let theirs = context.directory.membership(group);
        let reports = self.ask_for_reports(&theirs.nodes()).await;
        let states = reports.values().map(|it| it.hard_state).chain([log.header().hard_state()]);
        let known =
            states.filter_map(|it| it.leadership()).chain(theirs.since.map(|it| it.leader_id));
        let term = known.max().map_or(0, |latest| latest.term).saturating_add(SKIPPED_TERMS);
        let leadership = Leadership::unelected(term, NOBODY);
        log.raise_vote(Some(leadership)).await?;

        let (_, applied) = self.machine.attendance().await;
        if let Some(ahead) = applied.filter(|_| applied > log.header().last) {
            log.purge(ahead).await?;
        }
        let log_id = LogId::new(leadership, log.header().last.next_index());
        let alone =
            Membership { since: Some(log_id), ..Membership::founding([context.identity.index]) };
        let entry = Entry { log_id, payload: EntryPayload::Membership(alone.to_raft()) };
        log.blocking_append([entry]).await.map_err(io::Error::other)?;

        context.begin_incarnation_with(PlacementMap::of_group(group, alone)).await?;
        context.exchange_placements(&context.other_nodes()).await.map(drop)
    }
}
