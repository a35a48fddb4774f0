//! Running a workflow on the real keys, only to say what it would do.

use std::collections::BTreeMap;

use leaseflow_protocol::Value;
use leaseflow_protocol::collection::{Misuse, SortKey};
use leaseflow_protocol::expiry::{spelled, with_deadline};
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::{Deadline, Schedule, Scheduled, SortedCall, Stop, Transaction};
use serde_json::json;

/// All that a workflow has done to a transaction, whose writes the caller then discards.
#[derive(Default)]
pub(super) struct Effects {
    /// By key, and for an entry by sort key.
    writes: BTreeMap<(String, Option<SortKey>), Option<Value>>,
    events: Vec<String>,
    timers: Vec<String>,
}

/// It reads and writes counters whole, so that the effects have their new counts.
struct Recorder<'a> {
    effects: &'a mut Effects,
    transaction: &'a mut dyn Transaction,
}

impl Effects {
    pub(super) fn of<'a>(&'a mut self, transaction: &'a mut dyn Transaction) -> impl Transaction {
        Recorder { effects: self, transaction }
    }

    /// Values are JSON already, and are never parsed, which could round their numbers.
    pub(super) fn describe(self, outcome: &Outcome) -> Value {
        let ending = match outcome {
            Outcome::Committed { result } => {
                let write =
                    |((key, sort_key), value): (&(String, Option<SortKey>), &Option<Value>)| {
                        let sort_key = sort_key
                            .as_ref()
                            .map(|it| format!(r#","sortKey":{}"#, text(&it.to_json())));
                        let place =
                            format!(r#""key":{}{}"#, json!(key), sort_key.unwrap_or_default());
                        match value {
                            Some(value) => {
                                format!(r#"{{{place},"value":{}}}"#, text(&spelled(value)))
                            }
                            None => format!(r#"{{{place},"deleted":true}}"#),
                        }
                    };
                let writes: Vec<_> = self.writes.iter().map(write).collect();
                let [writes, events, timers] =
                    [writes, self.events, self.timers].map(|it| it.join(","));
                let effects =
                    format!(r#""writes":[{writes}],"events":[{events}],"timers":[{timers}]"#);
                format!(r#""would":"commit","result":{},{effects}"#, text(result))
            }
            Outcome::Aborted { code, message } => {
                format!(r#""would":"abort","code":{},"message":{}"#, json!(code), json!(message))
            }
        };
        format!(r#"{{"status":"dry_run",{ending}}}"#).into()
    }
}

fn text(json: &[u8]) -> &str {
    str::from_utf8(json).expect("a runner writes JSON")
}

impl Transaction for Recorder<'_> {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        self.transaction.get(key)
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.transaction.set(key, value.clone())?;
        self.effects.writes.insert((key.to_owned(), None), value);
        Ok(())
    }

    fn set_expiring(&mut self, key: &str, value: Value, deadline: Deadline) -> Result<(), Stop> {
        self.transaction.set_expiring(key, value.clone(), deadline)?;
        let stored = self.expires_at(key)?.map(|at_ms| with_deadline(value, Some(at_ms)));
        self.effects.writes.insert((key.to_owned(), None), stored);
        Ok(())
    }

    fn expires_at(&mut self, key: &str) -> Result<Option<u64>, Stop> {
        self.transaction.expires_at(key)
    }

    fn start_ms(&mut self, now_ms: u64) -> Result<u64, Stop> {
        self.transaction.start_ms(now_ms)
    }

    fn sorted(&mut self, name: &str, call: SortedCall) -> Result<Option<Value>, Stop> {
        let result = self.transaction.sorted(name, call.clone())?;
        let (key, value) = match call {
            SortedCall::Put(entry) => {
                let (key, value) = entry.into_parts();
                (key, Some(value))
            }
            SortedCall::Delete(key) => (key, None),
            _ => return Ok(result),
        };
        self.effects.writes.insert((name.to_owned(), Some(key)), value);
        Ok(result)
    }

    fn take_misuse(&mut self) -> Option<Misuse> {
        self.transaction.take_misuse()
    }

    fn chores(&self) -> usize {
        self.transaction.chores()
    }

    fn set_limits(&mut self, keys: usize, key_bytes: usize, value_bytes: usize) {
        self.transaction.set_limits(keys, key_bytes, value_bytes);
    }

    fn emit(&mut self, topic: &str, value: Value) -> Result<(), Stop> {
        self.effects.events.push(format!(
            r#"{{"topic":{},"value":{}}}"#,
            json!(topic),
            text(&value)
        ));
        self.transaction.emit(topic, value)
    }

    fn schedule(&mut self, timer: Schedule<'_>) -> Result<Scheduled, Stop> {
        let (workflow, id, at_ms) = (json!(timer.workflow), json!(timer.id), timer.at_ms);
        let arguments = text(&timer.arguments);
        let listed = format!(
            r#"{{"workflow":{workflow},"arguments":{arguments},"atMs":{at_ms},"id":{id}}}"#
        );
        let scheduled = self.transaction.schedule(timer)?;
        self.effects.timers.extend(matches!(scheduled, Scheduled::New(_)).then_some(listed));
        Ok(scheduled)
    }
}
