//! Running on a claim before the store has applied it.
//!
//! A forecast is what a claim would give at some step, and the network may deliver it at
//! any later one. So it covers a leader that is lost, and one that does not know it is
//! deposed. A worker whose forecast was wrong just never has it confirmed.

use crate::Rule;
use crate::network::{Attempt, Message, Sequence};
use crate::record::{KEYS, Key, PerKey, Record, Stamp, Tenure};
use crate::world::{World, require, spend, tell};

/// That a claim made for this attempt gives the key, with this stamp.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Premise {
    attempt: Attempt,
    stamp: Stamp,
}

/// Those that were unconfirmed when an entry was appended. A worker does not claim a key
/// again until it has given that away durably, so there is at most one for each.
pub(crate) type Premises = PerKey<Option<Premise>>;

/// What recovery has learned from one shard: the first entry with a premise unmet there.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Verdict(Option<Sequence>);

impl World {
    pub(crate) fn forecast(&mut self, attempt: Attempt, known: Option<Record>) -> Option<()> {
        let Attempt { tenure, key, number } = attempt;
        require(self.is_in_progress(attempt))?;
        let record = self.clone().claim(attempt, known);
        require(record.names(tenure))?;
        spend(&mut self.left.forecasts)?;
        tell!(self, "The store forecasts {key} = {record} for {tenure}'s attempt {number}.");
        self.network.send(Message::Forecast(attempt, record));
        let premise = self.premise(attempt, record);
        self.shards[key].is_met.entry(premise).or_default();
        Some(())
    }

    pub(crate) fn on_forecast(&mut self, attempt: Attempt, record: Record) -> Option<()> {
        let Attempt { tenure, key, .. } = attempt;
        require(self.is_in_progress(attempt) && self.pipelines[tenure].premises()[key].is_none())?;
        self.adopt(tenure, key, record)?;
        tell!(self, "{tenure} adopts {key} = {record} from the forecast.");
        let premise = self.premise(attempt, record);
        self.pipelines[tenure].assume(key, premise);
        Some(())
    }

    fn premise(&self, attempt: Attempt, record: Record) -> Premise {
        let is_stamped = self.follows(Rule::PremiseNamesStamp);
        Premise { attempt, stamp: if is_stamped { record.stamp } else { Stamp::default() } }
    }

    /// A claim has given its tenure `record`.
    pub(crate) fn on_taken(&mut self, attempt: Attempt, record: Record) {
        let Attempt { tenure, key, .. } = attempt;
        let premise = self.premise(attempt, record);
        self.shards[key].is_met.entry(premise).and_modify(|is_met| *is_met = true);
        if self.pipelines[tenure].confirm(key, premise) {
            tell!(self, "That confirms the forecast.");
        }
        self.release_durable(tenure);
    }

    /// The first untrimmed entry with a premise about `key` that no claim has met.
    pub(crate) fn first_unmet(&self, tenure: Tenure, key: Key) -> Option<Sequence> {
        let is_unmet = |premise: Premise| !self.shards[key].is_met[&premise];
        let mut tail = self.journals[tenure].tail.iter();
        tail.find(|entry| entry.premises[key].is_some_and(is_unmet)).map(|entry| entry.sequence)
    }

    /// The last entry that counts, as things stand.
    pub(crate) fn last_met(&self, tenure: Tenure) -> Sequence {
        let first_unmet = KEYS.into_iter().filter_map(|key| self.first_unmet(tenure, key)).min();
        first_unmet.map_or(self.journals[tenure].end, |sequence| sequence - 1)
    }

    /// Whether no claim could make more of the journal count.
    pub(crate) fn is_past_doubt(&self, tenure: Tenure) -> bool {
        let next = self.last_met(tenure) + 1;
        let is_lost =
            |key| self.first_unmet(tenure, key) == Some(next) && !self.admits_claims(tenure, key);
        next > self.journals[tenure].end || KEYS.into_iter().any(is_lost)
    }

    fn has_premises(&self, tenure: Tenure, key: Key) -> bool {
        self.journals[tenure].tail.iter().any(|entry| entry.premises[key].is_some())
    }

    /// May be taken again at any step, as by a second recovery.
    pub(crate) fn audit(&mut self, tenure: Tenure, key: Key) -> Option<()> {
        require(self.journals[tenure].sealed && self.has_premises(tenure, key))?;
        let is_forgotten =
            self.shards[key].retired.contains(tenure) && self.lacks(Rule::UnmetOutlivesRetirement);
        let first_unmet = self.first_unmet(tenure, key).filter(|_| !is_forgotten);
        self.journals[tenure].verdicts[key] = Some(Verdict(first_unmet));
        if self.follows(Rule::AuditCloses) {
            self.shards[key].closed.insert(tenure);
        }
        let finding =
            first_unmet.map_or("all met".into(), |first| format!("unmet from entry {first}"));
        tell!(self, "Recovery audits {tenure}'s premises about {key}, and finds them {finding}.");
        self.settle_ledger(tenure);
        Some(())
    }

    /// The last entry that recovery writes back. `None` until it has all its verdicts.
    pub(crate) fn recovered_end(&self, tenure: Tenure) -> Option<Sequence> {
        let mut end = self.journals[tenure].end;
        for key in KEYS.into_iter().filter(|key| self.has_premises(tenure, *key)) {
            if let Verdict(Some(first_unmet)) = self.journals[tenure].verdicts[key]?
                && self.follows(Rule::RecoveryDropsUnmet)
            {
                end = end.min(first_unmet - 1);
            }
        }
        Some(end)
    }

    /// A backup writes a journal back without sealing it, or closing anything.
    pub(crate) fn back_up(&mut self, tenure: Tenure, key: Key) -> Option<()> {
        spend(&mut self.left.backups)?;
        let is_careful = self.follows(Rule::BackupSkipsUnmet);
        let end = if is_careful { self.last_met(tenure) } else { self.journals[tenure].end };
        tell!(
            self,
            "A backup writes back what {tenure}'s journal says of {key}, through entry {end}."
        );
        self.apply_tail(tenure, key, end);
        Some(())
    }
}
