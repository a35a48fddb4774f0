//! How a worker gets a key, gives it away and forgets it.
//!
//! A worker keeps one record for each key, the newest that it knows, and holds
//! the key only if it adopted that record. It is never told that it was sealed.
//!
//! A loan needs no step of its own. It is a handoff followed at once by a new
//! attempt, whose ask any later holder may answer.

use super::Rule;
use super::network::{Answer, Attempt, Message};
use super::state::{Lease, Role, World};
use crate::record::{Key, Record, Tenure, Tenures};
use crate::step::{require, spend, tell};

impl Answer {
    /// The rule that ties this kind of answer to its attempt.
    pub(crate) fn attempt_rule(self) -> Rule {
        match self {
            Self::ReadLease => Rule::ReadLeaseMatchesAttempt,
            Self::ClaimReply | Self::Grant | Self::Moved => Rule::AnswerMatchesAttempt,
        }
    }
}

impl World {
    pub(crate) fn holds(&self, tenure: Tenure, key: Key) -> bool {
        self.leases[tenure][key].role == Role::Holder
    }

    pub(crate) fn is_in_progress(&self, attempt: Attempt) -> bool {
        let lease = &self.leases[attempt.tenure][attempt.key];
        lease.attempting && lease.attempts == attempt.number
    }

    pub(crate) fn awaits(&self, answer: Answer, attempt: Attempt) -> bool {
        let attempting = self.leases[attempt.tenure][attempt.key].attempting;
        self.is_in_progress(attempt) || attempting && self.lacks(answer.attempt_rule())
    }

    /// Abandons any attempt in progress, and both claims and asks under a new one.
    pub(crate) fn begin_attempt(&mut self, tenure: Tenure, key: Key) -> Option<()> {
        require(!self.holds(tenure, key))?;
        spend(&mut self.left.attempts)?;
        let lease = &mut self.leases[tenure][key];
        lease.end_attempt();
        lease.attempts += 1;
        lease.attempting = true;
        let attempt = Attempt { tenure, key, number: lease.attempts };
        self.network.insert(Message::Claim { attempt, known: None });
        self.network.insert(Message::Ask(attempt));
        tell!(self, "{tenure} begins attempt {} to get {key}.", attempt.number);
        Some(())
    }

    pub(crate) fn on_answer(
        &mut self,
        answer: Answer,
        attempt: Attempt,
        record: Record,
    ) -> Option<()> {
        require(self.awaits(answer, attempt))?;
        let Attempt { tenure, key, number } = attempt;
        let is_hearsay = answer == Answer::Moved && self.follows(Rule::MovedIsNotAdopted);
        if record.names(tenure) && !is_hearsay {
            self.adopt(tenure, key, record)?;
            tell!(self, "{tenure} adopts {key} = {record} from {answer} for attempt {number}.");
            return Some(());
        }
        // To keep a record in its own name would bar the worker from adopting that token.
        if !record.names(tenure) {
            self.leases[tenure][key].keep_if_newer(record);
        }
        if answer == Answer::Moved {
            self.network.insert(Message::Claim { attempt, known: Some(record) });
        }
        tell!(self, "{tenure} learns from {answer} that {key} = {record}.");
        Some(())
    }

    fn adopt(&mut self, tenure: Tenure, key: Key, record: Record) -> Option<()> {
        let is_higher = record.stamp.token > self.leases[tenure][key].record.stamp.token;
        require(is_higher || self.lacks(Rule::AdoptOnlyHigherToken))?;
        let lease = &mut self.leases[tenure][key];
        lease.record = record;
        lease.role = Role::Holder;
        lease.end_attempt();
        Some(())
    }

    /// Answers any request ever made, however long ago its attempt ended.
    pub(crate) fn hand_off(&mut self, holder: Tenure, ask: Attempt) -> Option<()> {
        let Attempt { tenure: taker, key, number } = ask;
        let record = self.give_up(holder, key, Some(taker))?;
        tell!(self, "{holder} hands {key} to {taker}, for {taker}'s attempt {number}.");
        self.append_image(holder, key, record);
        let grant = Message::Answer(Answer::Grant, ask, record);
        self.send_once_durable(holder, key, grant, Rule::GrantAfterDurable);
        Some(())
    }

    pub(crate) fn hand_to_nobody(&mut self, holder: Tenure, key: Key) -> Option<()> {
        let record = self.give_up(holder, key, None)?;
        tell!(self, "{holder} hands {key} to nobody.");
        self.append_image(holder, key, record);
        Some(())
    }

    /// The asker takes it as it would a redirection, and so may pass it on to anybody.
    pub(crate) fn release_early(&mut self, holder: Tenure, ask: Attempt) -> Option<()> {
        let (key, pipeline) = (ask.key, &self.pipelines[holder]);
        require(self.holds(holder, key))?;
        let is_durable = pipeline.newest_unwritten(key).is_none_or(|it| it <= pipeline.durable);
        require(is_durable || self.lacks(Rule::EarlyReleaseHasDurableValue))?;
        spend(&mut self.left.early_releases)?;
        let lease = &mut self.leases[holder][key];
        (lease.record.holder, lease.role, lease.revoking) = (None, Role::Bystander, None);
        lease.record.stamp.version += 1;
        let record = lease.record;
        tell!(self, "{holder} lets go of {key}, and tells {} at once.", ask.tenure);
        self.append_image(holder, key, record);
        self.network.insert(Message::Answer(Answer::Moved, ask, record));
        Some(())
    }

    fn give_up(&mut self, holder: Tenure, key: Key, taker: Option<Tenure>) -> Option<Record> {
        require(self.holds(holder, key))?;
        spend(if taker.is_some() { &mut self.left.handoffs } else { &mut self.left.releases })?;
        if self.lacks(Rule::HandoffKeepsSharers) {
            self.leases[holder][key].record.sharers = Tenures::NONE;
        }
        let lease = &mut self.leases[holder][key];
        lease.record.pass_to(taker);
        lease.role = Role::Bystander;
        lease.revoking = None;
        Some(lease.record)
    }

    /// Tells an asker where the key went, as far as this worker knows.
    pub(crate) fn redirect(&mut self, tenure: Tenure, ask: Attempt) -> Option<()> {
        let Lease { record, role, .. } = self.leases[tenure][ask.key];
        require(role != Role::Holder && record != Record::default())?;
        spend(&mut self.left.hints)?;
        tell!(self, "{tenure} tells {} that {} has moved.", ask.tenure, ask.key);
        let moved = Message::Answer(Answer::Moved, ask, record);
        self.send_once_durable(tenure, ask.key, moved, Rule::MovedAfterDurable);
        Some(())
    }

    /// Evicts a key, held or not, and tells nobody. Any attempt is abandoned with it.
    pub(crate) fn forget(&mut self, tenure: Tenure, key: Key) -> Option<()> {
        let Lease { record, attempts, attempting, revoked, .. } = self.leases[tenure][key];
        require(record != Record::default() || revoked.is_some())?;
        let is_written_back = self.pipelines[tenure].has_written_back(key);
        require(is_written_back || self.lacks(Rule::ForgetAfterWriteBack))?;
        spend(&mut self.left.evictions)?;
        let attempting = attempting && self.lacks(Rule::NoForgettingMidAttempt);
        self.leases[tenure][key] = Lease { attempts, attempting, ..Lease::default() };
        tell!(self, "{tenure} forgets {key}.");
        Some(())
    }
}
