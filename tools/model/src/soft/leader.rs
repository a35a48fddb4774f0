//! What a leader does from memory: it answers claims, and makes proposals of its own.

use super::Rule;
use super::state::{Attempt, Grant, Leader, LeaderId, Message, Proposal, Table, World};
use crate::record::{Record, Tenure};
use crate::set::Set;
use crate::step::{require, spend, tell};

impl World {
    /// The claim that uses this row may come at any later step.
    pub(super) fn read_row(&mut self) -> Option<()> {
        require(self.leader().read.is_none())?;
        spend(&mut self.left.early_reads)?;
        let leader = self.leader_mut();
        leader.read = Some((Table::of(leader.group.table.row()), leader.group.low_water_mark));
        tell!(self, "The leader reads the key's row, for a claim.");
        Some(())
    }

    /// The newest of the row, the claimed record and the table's grants, and whether that is a grant.
    fn newest(&self, at: LeaderId, lead: Option<Record>) -> (Option<Record>, bool) {
        let Leader { group, read, ref grants, .. } = self.leaders[at];
        let (table, low_water_mark) = match read {
            None => (group.table, group.low_water_mark),
            Some((table, _)) if self.follows(Rule::FloorIsReadAfterRow) => {
                (table, group.low_water_mark)
            }
            Some((_, low_water_mark)) => (group.table, low_water_mark),
        };
        let row = table.row();
        let lead = lead.filter(|lead| {
            row.is_some()
                || lead.stamp.token >= low_water_mark
                || self.lacks(Rule::KnownRecordObeysFloor)
        });
        let durable = row.max(lead);
        let soft = grants.iter().map(|grant| grant.record).max();
        let stamp = |record: Option<Record>| record.map(|record| record.stamp);
        if stamp(soft) > stamp(durable) { (soft, true) } else { (durable, false) }
    }

    pub(super) fn claim(
        &mut self,
        at: LeaderId,
        attempt: Attempt,
        lead: Option<Record>,
    ) -> Option<()> {
        let (taker, retired) = (attempt.tenure, self.leaders[at].group.retired);
        let (newest, is_soft) = self.newest(at, lead);
        let record = newest.unwrap_or_default();
        match record.holder.filter(|holder| !retired.contains(*holder)) {
            None => self.grant(at, attempt, newest)?,
            Some(holder) if holder == taker => {
                require(self.lacks(Rule::OwnNameComesFromLog))?;
                let grant = Grant { epoch: self.leaders[at].epoch, number: 0, record };
                self.network.insert(Message::SoftGrant(attempt, grant));
                tell!(self, "From memory, {at} tells {taker} that it has {record} already.");
            }
            // A hint that is only used to ask needs no step, since any holder may answer any request.
            Some(_) => {
                require(is_soft && self.lacks(Rule::HintIsNotPassedOn))?;
                self.network.insert(Message::AfterImage(record));
                tell!(self, "{taker} is told of {record} by {at}, and passes that on in a claim.");
            }
        }
        Some(())
    }

    fn grant(&mut self, at: LeaderId, attempt: Attempt, newest: Option<Record>) -> Option<()> {
        let Leader { group, epoch, granted: number, mark, proposal, .. } = self.leaders[at];
        let taker = attempt.tenure;
        let is_dismissed = proposal == Some(Proposal::Dismiss(taker));
        require(group.clients[taker].is_some() || self.lacks(Rule::OnlyRegisteredClients))?;
        require(!is_dismissed || self.lacks(Rule::DismissalStopsGrants))?;
        require(!group.is_in_grace() || self.lacks(Rule::GraceGrantsNothing))?;
        spend(&mut self.left.grants)?;

        let mut record = newest.unwrap_or_default();
        record.pass_to(Some(taker));
        let rule = if newest.is_some() { Rule::EveryTokenFromMark } else { Rule::NewTokenFromMark };
        if self.follows(rule) {
            record.stamp.token = record.stamp.token.max(mark);
        }
        if self.lacks(Rule::GrantOutlivesLaterOne) {
            self.leaders[at].grants = Set::default();
        }
        let (grant, leader) = (Grant { epoch, number, record }, &mut self.leaders[at]);
        leader.grants.insert(grant);
        (leader.granted, leader.read) = (number + 1, None);
        self.token_max = self.token_max.max(record.stamp.token);
        self.network.insert(Message::SoftGrant(attempt, grant));
        tell!(self, "For attempt {}, {at} grants {record}.", attempt.number);
        Some(())
    }

    pub(super) fn propose(&mut self, proposal: Proposal) -> Option<()> {
        require(self.leader().proposal.is_none())?;
        match proposal {
            Proposal::Persist(record) => self.propose_to_persist(record),
            Proposal::RaiseFloor(low_water_mark) => self.propose_floor(low_water_mark),
            Proposal::Dismiss(tenure) => self.propose_to_dismiss(tenure),
        }?;
        self.leader_mut().proposal = Some(proposal);
        Some(())
    }

    fn propose_to_persist(&mut self, record: Record) -> Option<()> {
        spend(&mut self.left.persists)?;
        if self.lacks(Rule::GrantStaysUntilApplied) {
            self.leader_mut().grants.remove_if(|grant| grant.record == record);
        }
        tell!(self, "The leader proposes to persist {record}.");
        Some(())
    }

    fn propose_floor(&mut self, low_water_mark: u8) -> Option<()> {
        let Leader { group, grants, .. } = self.leader();
        let is_behind = grants.iter().all(|grant| grant.record.stamp.token >= low_water_mark);
        require(is_behind || self.lacks(Rule::FloorPassesNoGrant))?;
        require(!group.is_in_grace() || self.lacks(Rule::FloorAwaitsGrace))?;
        spend(&mut self.left.floors)?;
        self.leader_mut().mark = low_water_mark;
        tell!(self, "The leader proposes a floor of {low_water_mark}.");
        Some(())
    }

    fn propose_to_dismiss(&mut self, tenure: Tenure) -> Option<()> {
        let Leader { group, grants, .. } = self.leader();
        let is_current = group.clients[tenure]? == group.epoch;
        require(is_current || self.lacks(Rule::AwaitedClientIsNotDismissed))?;
        let has_none = !grants.iter().any(|grant| grant.record.names(tenure));
        require(has_none || self.lacks(Rule::DismissalAwaitsPersistence))?;
        spend(&mut self.left.dismissals)?;
        tell!(self, "The leader proposes to dismiss {tenure}.");
        Some(())
    }
}
