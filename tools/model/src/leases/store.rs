//! The store, and the recovery of a tenure.
//!
//! Each step is one request to one shard. Replication is taken for granted: a
//! shard is linearizable and loses nothing.

use super::Rule;
use super::network::{AfterImages, Answer, Attempt, Message, Sequence};
use super::state::World;
use crate::record::{Key, Record, Stamp, Tenure, Tenures, Value};
use crate::step::{require, spend, tell};

impl World {
    pub(crate) fn takes_appends(&self, tenure: Tenure) -> bool {
        !self.journals[tenure].sealed || self.lacks(Rule::SealedJournalIsClosed)
    }

    pub(crate) fn on_append(
        &mut self,
        from: Tenure,
        sequence: Sequence,
        images: AfterImages,
    ) -> Option<()> {
        require(self.takes_appends(from))?;
        let next = self.journals[from].end + 1;
        require(sequence <= next || self.lacks(Rule::GapIsRefused))?;
        if sequence < next {
            require(self.lacks(Rule::RepeatIsIgnored) && self.pipelines[from].has_sent(next))?;
        }
        let journal = &mut self.journals[from];
        journal.end = next.max(sequence);
        journal.tail.push((journal.end, images));
        let end = journal.end;
        tell!(self, "{from}'s journal takes entry {sequence}, and says that it ends at {end}.");
        self.on_durable(from, end);
        Some(())
    }

    pub(crate) fn on_write_back(&mut self, from: Tenure, key: Key, record: Record) -> Option<()> {
        tell!(self, "{from}'s write-back of {key} = {record} reaches the store.");
        self.apply(key, record);
        self.pipelines[from].on_written_back(key, record.stamp);
        Some(())
    }

    fn apply(&mut self, key: Key, image: Record) {
        let applies = match self.shards[key].record {
            Some(record) => image.stamp > record.stamp || self.lacks(Rule::ImageNeedsNewerStamp),
            None => self.lacks(Rule::ImageNeedsRecord),
        };
        if !applies {
            return;
        }
        let is_unshared = image.sharers == Tenures::NONE || self.lacks(Rule::SharedRecordStays);
        let shard = &mut self.shards[key];
        if image.value == Value(None) && image.holder.is_none() && is_unshared {
            shard.record = None;
            shard.highest_removed_token = shard.highest_removed_token.max(image.stamp.token);
            tell!(self, "The store removes the record of {key}.");
        } else {
            shard.record = Some(image);
        }
    }

    pub(crate) fn on_claim(&mut self, attempt: Attempt, known: Option<Record>) -> Option<()> {
        let Attempt { tenure, key, number } = attempt;
        tell!(self, "{tenure}'s claim of {key} for attempt {number} reaches the store.");
        if let Some(image) = known {
            tell!(self, "It carries the after-image {image}.");
            self.apply(key, image);
        }
        let mut record = self.shards[key].record.unwrap_or_else(|| self.blank_record(key));
        if self.is_free(key, record) && !self.shards[key].retired.contains(tenure) {
            record.pass_to(Some(tenure));
            if self.lacks(Rule::ClaimKeepsSharers) {
                record.sharers = Tenures::NONE;
            }
            self.shards[key].record = Some(record);
        }
        tell!(self, "The reply is {record}.");
        if record.names(tenure)
            || self.is_in_progress(attempt) && spend(&mut self.left.hints).is_some()
        {
            self.network.insert(Message::Answer(Answer::ClaimReply, attempt, record));
        }
        Some(())
    }

    fn blank_record(&self, key: Key) -> Record {
        let is_above = self.follows(Rule::NewTokenAboveRemoved);
        let token = if is_above { self.shards[key].highest_removed_token } else { 0 };
        Record { stamp: Stamp { token, version: 0 }, ..Record::default() }
    }

    fn is_free(&self, key: Key, record: Record) -> bool {
        record.holder.is_none_or(|holder| {
            self.shards[key].retired.contains(holder)
                || self.journals[holder].sealed && self.lacks(Rule::ClaimAwaitsRetirement)
        })
    }

    /// Needs no reason: the worker may be alive and well.
    pub(crate) fn seal(&mut self, tenure: Tenure) -> Option<()> {
        require(!self.journals[tenure].sealed)?;
        spend(&mut self.left.recoveries)?;
        self.journals[tenure].sealed = true;
        tell!(self, "Recovery seals {tenure}'s journal.");
        self.settle_ledger(tenure);
        Some(())
    }

    /// A second recovery could only repeat write-backs, which the network does already.
    pub(crate) fn write_tail_back(&mut self, tenure: Tenure, key: Key) -> Option<()> {
        require(self.journals[tenure].sealed || self.lacks(Rule::SealBeforeReadingTail))?;
        require(!self.shards[key].recovered.contains(tenure))?;
        tell!(self, "Recovery writes back what {tenure}'s journal says of {key}.");
        for (_, images) in self.journals[tenure].tail.clone() {
            if let Some(image) = images[key] {
                self.apply(key, image);
            }
        }
        self.shards[key].recovered.insert(tenure);
        Some(())
    }

    /// Waits only for this shard's part of the tail, so the shards go at their own pace.
    pub(crate) fn retire(&mut self, tenure: Tenure, key: Key) -> Option<()> {
        require(self.journals[tenure].sealed)?;
        let is_recovered = self.shards[key].recovered.contains(tenure);
        require(is_recovered || self.lacks(Rule::RetireAfterWriteBack))?;
        self.shards[key].retired.insert(tenure);
        tell!(self, "Recovery retires {tenure} at the shard of {key}.");
        Some(())
    }
}
