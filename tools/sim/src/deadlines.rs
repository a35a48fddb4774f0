//! A workflow that looks at a key which expires, and may give it another life.

use std::collections::BTreeMap;

use leaseflow_judge::Number;
use leaseflow_judge::expiry::{Sighting, TOLERANCE_MS};
use leaseflow_protocol::expiry::StoreTime;
use leaseflow_protocol::request::{Operation, Outcome};
use leaseflow_protocol::workflow::{Deadline, Invocation, Stop, Transaction};
use leaseflow_protocol::{Id, Value, is_default};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::dice::Dice;
use crate::history::{History, Receipt, Run};

pub(crate) const LOOK: &str = "look";

/// What the simulator knows of the time, as a run begins.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Clocks {
    pub(crate) true_ms: u64,
    pub(crate) store_ms: u64,
    /// Of the worker that runs it.
    pub(crate) worker_ms: u64,
    /// What stood in for the `tx.now` of each request that a worker took while behind the store.
    corrected_ms: BTreeMap<usize, u64>,
    /// The latest time that has truly come, or on which a run's clock and the store's have agreed.
    pub(crate) passed_ms: u64,
}

impl Clocks {
    /// A worker takes `request` when its clock and the store's show these.
    pub(crate) fn note_request(&mut self, request: usize, own_ms: u64, store_ms: u64) {
        if store_ms > own_ms + TOLERANCE_MS {
            let corrected_ms = self.corrected_ms.entry(request).or_default();
            *corrected_ms = store_ms.max(*corrected_ms);
        }
    }

    fn note_run(&mut self, request: usize, now_ms: u64) {
        let agreed_ms = self.worker_ms.min(self.store_ms) + TOLERANCE_MS;
        let taken_ms = self.corrected_ms.get(&request).map_or(now_ms, |it| now_ms.max(*it));
        self.passed_ms = self.passed_ms.max(taken_ms.min(agreed_ms));
    }

    /// How a worker really finds these is simulated in `clocks`. A worker whose own clock is slow
    /// is outvoted, so it holds the lower bound back no further than a clock that agrees could.
    /// This takes the low end of what agrees. The real bound may be ahead of the true time by as much.
    pub(crate) fn bounds(&self) -> StoreTime {
        let workers_ms = self.worker_ms.max(self.true_ms.saturating_sub(TOLERANCE_MS));
        StoreTime::between(self.store_ms.min(workers_ms), self.store_ms)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Look {
    number: Number,
    key: u64,
    is_declared: bool,
    /// If the key is gone, it is put again for so long.
    ttl_ms: Option<u64>,
    commits: bool,
    /// If the key is there, it leaves a [`mark`].
    #[serde(default, skip_serializing_if = "is_default")]
    spends: bool,
}

/// The key that shows that this request has acted on a key with a deadline.
pub(crate) fn mark(request: usize) -> String {
    format!("spent/{request}")
}

fn parse<T: DeserializeOwned>(json: Value) -> T {
    serde_json::from_slice(&json).expect("the engine passes values on unchanged")
}

impl Look {
    pub(crate) fn draw(dice: &mut Dice, request: usize, id: Id, spends: bool) -> Operation {
        let look = Self {
            number: request as Number,
            key: dice.magnitude(1..=200),
            is_declared: dice.chance(0.8),
            ttl_ms: dice.chance(0.4).then(|| dice.magnitude(20..=5000)),
            commits: dice.chance(0.6),
            spends,
        };
        let (arguments, id) = (json!(look).to_string().into(), dice.chance(0.5).then_some(id));
        Operation::Run { workflow: LOOK.into(), arguments, id }
    }

    /// `None` if it is some other workflow.
    pub(crate) fn of(invocation: Invocation<'_>) -> Option<Self> {
        (invocation.workflow == LOOK).then(|| parse(invocation.arguments.into()))
    }

    fn names(&self) -> [String; 2] {
        ["mortal", "twin"].map(|family| format!("{family}/{}", self.key))
    }

    pub(crate) fn declared(self) -> Vec<String> {
        self.names().into_iter().filter(|_| self.is_declared).collect()
    }

    /// The history gets the run, for the sake of its id, but not its keys, which change by themselves.
    pub(crate) fn run(
        &self,
        now_ms: u64,
        history: &mut History,
        keys: &mut dyn Transaction,
    ) -> Result<Outcome, Stop> {
        let (request, at) = (self.number as usize, history.next_moment());
        history.clocks.note_run(request, now_ms);
        let receipt = Receipt { run: history.runs.len(), numbers: Vec::new() };
        let ended = self.look(now_ms, &history.clocks, receipt, keys);
        let (reads, writes, counts) = Default::default();
        let outcome = ended.as_ref().ok().cloned();
        history.runs.push(Run { request, at, reads, writes, counts, outcome });
        ended
    }

    fn look(
        &self,
        now_ms: u64,
        clocks: &Clocks,
        receipt: Receipt,
        keys: &mut dyn Transaction,
    ) -> Result<Outcome, Stop> {
        let ([key, twin], now_ms) = (self.names(), now_ms.min(clocks.store_ms));
        let found = keys.get(&key)?.map(parse);
        let sighting = (keys.get(&twin)?.map(parse)).map(|(life, deadline_ms)| Sighting {
            life,
            deadline_ms,
            found,
            now_ms,
        });
        if let (None, Some(ttl_ms)) = (found, self.ttl_ms) {
            keys.set_expiring(&key, self.number.to_string().into(), Deadline::After { ttl_ms })?;
            let life = json!([self.number, keys.expires_at(&key)?]);
            keys.set(&twin, Some(life.to_string().into()))?;
        }
        // A cutoff is only as good as the upper bound on the time.
        let has_spent =
            self.spends && found.is_some() && clocks.store_ms + TOLERANCE_MS > clocks.passed_ms;
        if has_spent {
            keys.set(&mark(self.number as usize), Some("0".into()))?;
        }
        let testimony =
            json!(Testimony { receipt, sighting, passed_ms: clocks.passed_ms, has_spent })
                .to_string();
        Ok(match self.commits {
            true => Outcome::Committed { result: testimony.into() },
            false => Outcome::Aborted { code: "on_purpose".into(), message: testimony },
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Testimony {
    #[serde(flatten)]
    receipt: Receipt,
    sighting: Option<Sighting>,
    passed_ms: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    has_spent: bool,
}

/// The deadline of the key that the run found, if it committed a [`mark`].
pub(crate) fn spent_deadline_ms(outcome: &Outcome) -> Option<u64> {
    let Outcome::Committed { result } = outcome else { return None };
    let Testimony { sighting, has_spent, .. } = serde_json::from_slice(result).ok()?;
    has_spent.then_some(sighting?.deadline_ms)
}

/// What the run saw, if its key had ever lived, and [`Clocks::passed_ms`] at the time.
pub(crate) fn testimony(outcome: &Outcome) -> Option<(Sighting, u64)> {
    let Testimony { sighting, passed_ms, .. } = match outcome {
        Outcome::Committed { result } => serde_json::from_slice(result).ok()?,
        Outcome::Aborted { message, .. } => serde_json::from_str(message).ok()?,
    };
    Some((sighting?, passed_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_was_once_ahead_excuses_no_later_request() {
        let mut clocks = Clocks { store_ms: 2000, worker_ms: 2000, ..Clocks::default() };
        clocks.note_request(0, 1000, 9000);
        clocks.note_request(1, 2000, 2000);
        clocks.note_run(1, 2000);
        assert_eq!(clocks.passed_ms, 2000);
        clocks.note_run(0, 1000);
        assert_eq!(clocks.passed_ms, 2000 + TOLERANCE_MS);
    }
}
