//! What a record group replicates, and how its leaders succeed one another.
//!
//! Raft is taken for granted. Only the latest leader can commit, so only it takes these steps.

use super::Rule;
use super::state::{Attempt, Group, Leader, LeaderId, Message, Operand, Proposal, Table, World};
use crate::record::{PerTenure, Record, Tenure};
use crate::step::{require, spend, tell};

impl World {
    pub(super) fn register(&mut self, tenure: Tenure) -> Option<()> {
        let Group { epoch, clients, retired, .. } = self.leader().group;
        require(!retired.contains(tenure))?;
        require(clients[tenure].is_none() || self.lacks(Rule::ClaimIsNoConclusion))?;
        self.leader_mut().group.clients[tenure] = Some(epoch);
        tell!(self, "{tenure} is registered in epoch {epoch}.");
        Some(())
    }

    /// The leader has logged the key's grants and the claim's lead, as steps of their own.
    pub(super) fn answer_from_log(&mut self, tenure: Tenure) -> Option<()> {
        let Group { table, retired, .. } = self.leader().group;
        let record = table.row().filter(|record| record.names(tenure))?;
        let attempt = Attempt { tenure, number: self.workers[tenure].attempts };
        require(self.workers[tenure].awaits(attempt) && !retired.contains(tenure))?;
        self.network.insert(Message::DurableGrant(attempt, record));
        tell!(self, "{tenure} is told through the log that it has {record}.");
        Some(())
    }

    pub(super) fn apply_conclusion(&mut self, tenure: Tenure) -> Option<()> {
        let (group, concluded) = (self.leader().group, self.clients[tenure].concluded);
        let registered = group.clients[tenure].filter(|_| concluded > 0)?;
        let named = if self.follows(Rule::ConclusionNamesEpoch) { concluded } else { group.epoch };
        self.leader_mut().group.clients[tenure] = Some(registered.max(named));
        tell!(self, "{tenure}'s conclusion of epoch {concluded} is applied.");
        Some(())
    }

    pub(super) fn apply_image(&mut self, record: Record) {
        let Leader { group, read, .. } = *self.leader();
        let is_above =
            record.stamp.token >= group.low_water_mark || self.lacks(Rule::ImageObeysFloor);
        let operand =
            Operand { record, may_create: is_above && self.follows(Rule::ImageMayCreate) };
        self.leader_mut().group.table = self.merge(group.table, operand);
        if self.follows(Rule::StaleRowIsUpdated) {
            self.leader_mut().read =
                read.map(|(row, low_water_mark)| (self.merge(row, operand), low_water_mark));
        }
        self.leader_mut().grants.remove_if(|grant| grant.record.stamp.token <= record.stamp.token);
    }

    /// Applies a soft grant that is resent or persisted.
    pub(super) fn apply_grant(&mut self, record: Record) {
        let retired = self.leader().group.retired;
        let is_retired = record.holder.is_some_and(|taker| retired.contains(taker));
        if !is_retired || self.lacks(Rule::RetiredGrantIsIgnored) {
            self.apply_image(record);
        }
    }

    pub(super) fn apply_proposal_of(&mut self, by: LeaderId) -> Option<()> {
        require(by == self.latest() || self.lacks(Rule::ProposalDiesWithEpoch))?;
        let proposal = self.leaders[by].proposal.take()?;
        tell!(self, "The proposal of {by} is applied.");
        self.apply_proposal(proposal);
        Some(())
    }

    fn apply_proposal(&mut self, proposal: Proposal) {
        match proposal {
            Proposal::Persist(record) => self.apply_grant(record),
            Proposal::Dismiss(tenure) => self.leader_mut().group.clients[tenure] = None,
            // Judged here, since the proposal may have been made before the child was born.
            Proposal::RaiseFloor(_)
                if self.child_floor.is_some() && self.follows(Rule::FloorAwaitsSplit) => {}
            Proposal::RaiseFloor(low_water_mark) => {
                let leader = self.leader_mut();
                leader.group.low_water_mark = leader.group.low_water_mark.max(low_water_mark);
                leader.mark = leader.mark.max(low_water_mark);
            }
        }
    }

    pub(super) fn elect(&mut self, inherits_proposal: bool, has_compacted: bool) -> Option<()> {
        let Leader { mut group, proposal, .. } = *self.leader();
        let inherited = if inherits_proposal { Some(proposal?) } else { None };
        if !has_compacted {
            group.table = self.uncompacted()?;
        }
        spend(&mut self.left.elections)?;
        group.epoch += u8::from(self.follows(Rule::NewTableNewEpoch));
        self.succeed(group);
        if let Some(proposal) = inherited {
            tell!(self, "Its log has the last leader's proposal.");
            self.apply_proposal(proposal);
        }
        Some(())
    }

    fn succeed(&mut self, group: Group) {
        let deposed = self.leader_mut();
        (deposed.group.table, deposed.dropped) = (Table::of(deposed.group.table.row()), None);
        self.leaders.push(Leader::of(group));
        let latest = self.latest();
        tell!(self, "Epoch {} opens, under {latest}.", group.epoch);
    }

    /// A deposed leader goes on applying the log. By the rule, it then does nothing more.
    pub(super) fn catch_up(&mut self, deposed: LeaderId) -> Option<()> {
        require(deposed != self.latest() && self.lacks(Rule::GrantsEndWithEpoch))?;
        let group = self.leader().group;
        self.leaders[deposed].group = group;
        tell!(self, "As a follower, {deposed} catches up.");
        Some(())
    }

    /// A child group is born, with its parent's low-water mark. It is filled a page at a time.
    pub(super) fn split(&mut self) -> Option<()> {
        spend(&mut self.left.splits)?;
        let low_water_mark = if self.follows(Rule::ChildInheritsFloor) {
            self.leader().group.low_water_mark
        } else {
            1
        };
        self.child_floor = Some(low_water_mark);
        tell!(self, "A child group is born, with a floor of {low_water_mark}.");
        Some(())
    }

    /// Gives the key's page to the child, or else the group to a chosen successor. Neither has
    /// any grace. A child may have raised its own low-water mark, for the pages that it had already.
    pub(super) fn move_key(&mut self, raises_floor: bool) -> Option<()> {
        let Leader { mut group, ref grants, proposal, .. } = *self.leader();
        require(proposal.is_none())?;
        require(grants.is_empty() || self.lacks(Rule::MoveAwaitsPersistence))?;
        require(!group.is_in_grace() || self.lacks(Rule::MoveAwaitsGrace))?;
        if raises_floor {
            self.child_floor?;
            spend(&mut self.left.floors)?;
            self.child_floor = Some(self.token_max + 2);
        }
        if let Some(low_water_mark) = self.child_floor.take() {
            (group.low_water_mark, group.table) = (low_water_mark, Table::of(group.table.row()));
            tell!(self, "The key moves to the child, whose floor is {low_water_mark}.");
        } else {
            spend(&mut self.left.transfers)?;
            tell!(self, "The leader dismisses every client, and transfers its leadership.");
        }
        self.leader_mut().group.clients = PerTenure::default();
        self.succeed(Group { epoch: group.epoch + 1, clients: PerTenure::default(), ..group });
        Some(())
    }
}
