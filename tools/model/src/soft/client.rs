//! What the store's client does in each worker: it keeps soft grants, and resends them.
//!
//! It goes on doing so after its tenure is sealed, or even retired.

use super::Rule;
use super::state::{Attempt, Client, Grant, Leader, Message, World};
use crate::record::{Record, Tenure};
use crate::step::{require, tell};

impl World {
    /// Grants of an epoch before the one heard of are dropped from the network.
    pub(super) fn on_soft_grant(&mut self, attempt: Attempt, grant: Grant) -> Option<()> {
        self.clients[attempt.tenure].kept.insert(grant);
        tell!(self, "{} keeps the grant {}.", attempt.tenure, grant.record);
        self.adopt(attempt, grant.record);
        Some(())
    }

    pub(super) fn stop_keeping(&mut self, tenure: Tenure, grant: Grant) -> Option<()> {
        let has_left = |leader: &Leader| {
            let is_own = leader.epoch == grant.epoch || self.lacks(Rule::NumbersAreOfOneEpoch);
            is_own && grant.number < leader.oldest_grant()
        };
        let token = grant.record.stamp.token;
        let is_covered = self.leader().group.table.row().is_some_and(|written| {
            written.stamp.token >= token || self.lacks(Rule::OlderWriteBackCoversNothing)
        });
        let cached = self.workers[tenure].record;
        let is_only_read = cached == grant.record && self.lacks(Rule::KeptThoughOnlyRead);
        let is_handed_on = cached.stamp.token > token && self.lacks(Rule::KeptThoughHandedOn);
        require(is_covered || self.leaders.iter().any(has_left) || is_only_read || is_handed_on)?;
        self.clients[tenure].kept.remove_if(|kept| kept == grant);
        tell!(self, "{tenure} stops keeping {}.", grant.record);
        Some(())
    }

    pub(super) fn hear(&mut self, tenure: Tenure, epoch: u8) -> Option<()> {
        self.clients[tenure].heard = epoch;
        tell!(self, "{tenure} hears of epoch {epoch}.");
        for grant in self.clients[tenure].kept.iter().filter(|grant| grant.epoch < epoch) {
            self.network.insert(Message::Resend(grant.record));
            tell!(self, "It replays {}.", grant.record);
        }
        Some(())
    }

    pub(super) fn on_resend(&mut self, record: Record) -> Option<()> {
        self.clients[record.holder?].kept.remove_if(|grant| grant.record == record);
        self.apply_grant(record);
        tell!(self, "The replay of {record} is applied.");
        Some(())
    }

    pub(super) fn conclude(&mut self, tenure: Tenure) -> Option<()> {
        let Client { ref kept, heard, .. } = self.clients[tenure];
        let is_done = kept.iter().all(|grant| grant.epoch >= heard);
        require(is_done || self.lacks(Rule::ConclusionAwaitsResend))?;
        self.clients[tenure].concluded = heard;
        tell!(self, "{tenure} concludes epoch {heard}.");
        Some(())
    }
}
