//! Noting what a workflow does to its transaction, so that two versions of it can be compared.
//!
//! Every call is passed on unchanged. So counters and split values stay split, and a counter is
//! noted by how much it moved.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;

use super::Item;
use crate::collection::Misuse;
use crate::portion::Places;
use crate::request::Outcome;
use crate::workflow::{
    Deadline, NotACounter, Proof, Schedule, Scheduled, SortedCall, Stop, Transaction,
};
use crate::{Fingerprint, Value};

/// The store keeps each difference in memory.
const ITEMS_MAX: usize = 8;
const TEXT_BYTES_MAX: usize = 256;
/// No JSON is spelled so.
const DELETED: &str = "deleted";

/// All that one run has done.
#[derive(Debug, Default)]
pub struct Effects {
    /// By [`Item::what`].
    texts: BTreeMap<String, Value>,
    /// How much each counter has moved since it was last put.
    counters: BTreeMap<String, i128>,
    events: usize,
    /// The workflow of each timer that it has set.
    pub scheduled: Vec<String>,
}

struct Recorder<'a> {
    effects: &'a mut Effects,
    transaction: &'a mut dyn Transaction,
}

impl Effects {
    /// The transaction to give to the workflow.
    pub fn of<'a>(&'a mut self, transaction: &'a mut dyn Transaction) -> impl Transaction {
        Recorder { effects: self, transaction }
    }

    /// The first few ways in which two runs differ. The order of an object's members is none, and
    /// nor is an abort's message. No outcome means that the arguments were refused.
    pub fn compare(old: (Self, Option<&Outcome>), new: (Self, Option<&Outcome>)) -> Vec<Item> {
        let spell = |outcome| match outcome {
            Some(&Outcome::Committed { .. }) => "committed".to_owned(),
            Some(Outcome::Aborted { code, .. }) => format!("aborted: {code}"),
            None => "refused".to_owned(),
        };
        let (Some(Outcome::Committed { result: first }), Some(Outcome::Committed { result })) =
            (old.1, new.1)
        else {
            let [old, new] = [old.1, new.1].map(|it| Some(spell(it)));
            return Vec::from_iter((old != new).then(|| Item { what: "outcome".into(), old, new }));
        };
        let (old, new) = (old.0.into_texts(first), new.0.into_texts(result));
        if old == new {
            return Vec::new();
        }
        let item = |what: &String| {
            let (old, new) = (old.get(what), new.get(what));
            let is_same = old.zip(new).is_some_and(|(old, new)| is_same_json(old, new));
            let [old, new] = [old, new].map(|text| text.map(|it| shortened(it)));
            (!is_same).then(|| Item { what: shortened(what.as_bytes()), old, new })
        };
        let all: BTreeSet<_> = old.keys().chain(new.keys()).collect();
        all.into_iter().filter_map(item).take(ITEMS_MAX).collect()
    }

    fn into_texts(mut self, result: &Value) -> BTreeMap<String, Value> {
        let moved = self.counters.into_iter().filter(|(_, change)| *change != 0);
        let spell = |(key, change)| (format!("counter {key}"), format!("{change:+}").into());
        self.texts.extend(moved.map(spell).chain([("result".to_owned(), result.clone())]));
        self.texts
    }

    fn put(&mut self, key: &str, value: Option<Value>, deadline: Option<String>) {
        self.counters.remove(key);
        self.texts.insert(["key ", key].concat(), value.unwrap_or_else(|| DELETED.into()));
        let what = ["deadline of ", key].concat();
        match deadline {
            Some(deadline) => self.texts.insert(what, deadline.into()),
            None => self.texts.remove(&what),
        };
    }

    fn count(&mut self, key: &str, change: i128) {
        *self.counters.entry(key.to_owned()).or_default() += change;
    }
}

fn is_same_json(one: &[u8], other: &[u8]) -> bool {
    let digest = |json| Fingerprint::of("", json).ok();
    one == other || digest(one).is_some_and(|one| Some(one) == digest(other))
}

fn shortened(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(text);
    let end = text.floor_char_boundary(TEXT_BYTES_MAX);
    [&text[..end], if end < text.len() { "…" } else { "" }].concat()
}

impl Transaction for Recorder<'_> {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        self.transaction.get(key)
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.transaction.set(key, value.clone())?;
        self.effects.put(key, value, None);
        Ok(())
    }

    fn set_expiring(&mut self, key: &str, value: Value, deadline: Deadline) -> Result<(), Stop> {
        self.transaction.set_expiring(key, value.clone(), deadline)?;
        let deadline = match deadline {
            Deadline::At { unix_ms } => format!("at {unix_ms}"),
            Deadline::After { ttl_ms } => format!("after {ttl_ms} ms"),
        };
        self.effects.put(key, Some(value), Some(deadline));
        Ok(())
    }

    fn expires_at(&mut self, key: &str) -> Result<Option<u64>, Stop> {
        self.transaction.expires_at(key)
    }

    fn start_ms(&mut self, now_ms: u64) -> Result<u64, Stop> {
        self.transaction.start_ms(now_ms)
    }

    fn add(&mut self, key: &str, amount: u64) -> Result<Result<(), NotACounter>, Stop> {
        Ok(self.transaction.add(key, amount)?.inspect(|()| self.effects.count(key, amount.into())))
    }

    fn take(&mut self, key: &str, amount: u64) -> Result<Result<u64, NotACounter>, Stop> {
        let taken = self.transaction.take(key, amount)?;
        Ok(taken.inspect(|taken| self.effects.count(key, -i128::from(*taken))))
    }

    fn may_need_proof(&self) -> bool {
        self.transaction.may_need_proof()
    }

    fn proof(&self) -> Proof {
        self.transaction.proof()
    }

    fn prove(&mut self, key: &str, calls: u32, places: Places) {
        self.transaction.prove(key, calls, places);
    }

    fn sorted(&mut self, name: &str, call: SortedCall) -> Result<Option<Value>, Stop> {
        let result = self.transaction.sorted(name, call.clone())?;
        let (key, value) = match call {
            SortedCall::Put(entry) => entry.into_parts(),
            SortedCall::Delete(key) => (key, DELETED.into()),
            _ => return Ok(result),
        };
        let what = format!("entry {name} {}", String::from_utf8_lossy(&key.to_json()));
        self.effects.texts.insert(what, value);
        Ok(result)
    }

    fn take_misuse(&mut self) -> Option<Misuse> {
        self.transaction.take_misuse()
    }

    fn set_limits(&mut self, keys: usize, key_bytes: usize, value_bytes: usize) {
        self.transaction.set_limits(keys, key_bytes, value_bytes);
    }

    fn chores(&self) -> usize {
        self.transaction.chores()
    }

    fn id(&self) -> Option<&str> {
        self.transaction.id()
    }

    fn is_timer(&mut self) -> Result<bool, Stop> {
        self.transaction.is_timer()
    }

    fn emit(&mut self, topic: &str, value: Value) -> Result<(), Stop> {
        self.transaction.emit(topic, value.clone())?;
        self.effects.events += 1;
        self.effects.texts.insert(format!("event {} to {topic}", self.effects.events), value);
        Ok(())
    }

    fn schedule(&mut self, timer: Schedule<'_>) -> Result<Scheduled, Stop> {
        let scheduled = self.transaction.schedule(timer.clone())?;
        if let Scheduled::New(_) = scheduled {
            let Schedule { workflow, arguments, at_ms, id } = timer;
            let (arguments, id) = (String::from_utf8_lossy(&arguments), json!(id));
            let text = format!(r#"{{"atMs":{at_ms},"id":{id},"arguments":{arguments}}}"#);
            self.effects.scheduled.push(workflow.to_owned());
            let what = format!("timer {} for {workflow}", self.effects.scheduled.len());
            self.effects.texts.insert(what, text.into());
        }
        Ok(scheduled)
    }
}
