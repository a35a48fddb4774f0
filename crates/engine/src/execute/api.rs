//! The `tx` that a workflow is given. It keeps to the limits, and takes each call to its layer.

use leaseflow_protocol::collection::{Misuse, is_collection};
use leaseflow_protocol::id::is_id;
use leaseflow_protocol::limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX, WORKFLOW_KEYS_MAX};
use leaseflow_protocol::portion::Places;
use leaseflow_protocol::workflow::{
    self, Deadline, NotACounter, Proof, Schedule, Scheduled, SortedCall, Stop,
};
use leaseflow_protocol::{Tag, Tenure, Value};

use super::quoted_ids::{stored_name, used_twin};
use crate::layers::collections::Collections;
use crate::layers::counters::{Additions, Counters, replace};
use crate::layers::expiry::Expiry;
use crate::layers::queues::{Posting, Sender, check_identified};
use crate::transaction::{PlainKey, Transaction};

pub(super) struct Api<'a, 'b> {
    keys: &'a mut Transaction<'b>,
    counters: &'a Counters<'a>,
    additions: Additions,
    posting: Posting<'a>,
    collections: Collections,
    expiry: Expiry<'a>,
    keys_max: usize,
    key_bytes_max: usize,
    value_bytes_max: usize,
    is_query: bool,
}

impl<'a, 'b> Api<'a, 'b> {
    #[inline]
    pub(super) fn new(
        keys: &'a mut Transaction<'b>,
        counters: &'a Counters<'a>,
        sender: Sender<'a>,
        expiry: Expiry<'a>,
        is_query: bool,
    ) -> Self {
        Self {
            keys,
            counters,
            additions: counters.additions(),
            posting: Posting::new(sender).in_view(expiry.view),
            collections: Collections::new(expiry.view),
            expiry,
            keys_max: WORKFLOW_KEYS_MAX,
            key_bytes_max: KEY_BYTES_MAX,
            value_bytes_max: VALUE_BYTES_MAX,
            is_query,
        }
    }

    /// Call it as soon as the workflow has returned or aborted.
    #[inline]
    pub(super) fn end(&mut self, commits: bool) {
        self.additions.finish(self.keys, commits);
    }

    /// For a run that commits: writes what the layers have kept back. Says whether there was room.
    pub(super) fn finish(&mut self, tenure: Tenure) -> Result<bool, Stop> {
        // Both go on past the other's miss, so that their keys are gathered together.
        let flushed = self.flush();
        flushed.and(self.posting.finish(self.keys, tenure))
    }

    /// For a run whose writes are to be discarded.
    pub(super) fn abandon(&mut self) {
        self.keys.miss_unseen_writes();
    }

    /// Writes the pages of its collections, of which there may prove to be too many.
    pub(super) fn flush(&mut self) -> Result<(), Stop> {
        if self.collections.is_flushed() { Ok(()) } else { self.collections.flush(self.keys) }
    }

    fn check_writable(&mut self) -> Result<(), Stop> {
        let rule = c"a query only reads; to write, emit or schedule, define it with workflow()";
        if self.is_query { Err(self.keys.misuse(rule)) } else { Ok(()) }
    }

    /// Gives the key if no layer has a say in it.
    #[inline]
    fn check_plain(&mut self, key: &str) -> Result<Option<PlainKey>, Stop> {
        match self.check_key(key)? {
            Some(plain) if self.collections.is_flushed() => Ok(Some(plain)),
            _ => self.collections.check_plain(self.keys, key).map(|()| None),
        }
    }

    #[inline]
    fn check_key(&mut self, key: &str) -> Result<Option<PlainKey>, Stop> {
        self.keys.check("bytes in a key", key.len(), self.key_bytes_max)?;
        self.additions.note_call(key);
        let (named, plain) = self.keys.name_key(key);
        self.keys.check("keys in a workflow", named, self.keys_max).map(|()| plain)
    }
}

impl workflow::Transaction for Api<'_, '_> {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        if let Some(plain) = self.check_plain(key)? {
            return Ok(self.additions.get_plain(self.keys, plain));
        }
        if let Some(partial) = self.additions.get(self.keys, key) {
            return Ok(Some(partial));
        }
        // A guess may be any other key's value.
        Ok(self
            .expiry
            .read(self.keys, key)?
            .map(|(json, _)| json)
            .filter(|value| !is_collection(value)))
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.check_writable()?;
        let plain = self.check_plain(key)?;
        let bytes = value.as_ref().map_or(0, |value| value.len());
        self.keys.check("bytes in a value", bytes, self.value_bytes_max)?;
        match plain {
            Some(plain) => self.keys.write_plain(plain, value),
            None if self.additions.set(key, value.as_ref(), self.value_bytes_max) => {}
            None => replace(self.keys, key, value),
        }
        Ok(())
    }

    fn set_expiring(&mut self, key: &str, value: Value, deadline: Deadline) -> Result<(), Stop> {
        self.set(key, Some(value.clone()))?;
        self.keys.deadlines.sets_a_time = true;
        self.expiry.write(self.keys, key, value, deadline)
    }

    fn expires_at(&mut self, key: &str) -> Result<Option<u64>, Stop> {
        self.check_plain(key)?;
        Ok(self.expiry.read(self.keys, key)?.and_then(|(_, deadline_ms)| deadline_ms))
    }

    fn start_ms(&mut self, _: u64) -> Result<u64, Stop> {
        self.expiry.delay_start_ms(self.keys)
    }

    fn sorted(&mut self, name: &str, call: SortedCall) -> Result<Option<Value>, Stop> {
        if matches!(call, SortedCall::Put(_) | SortedCall::Delete(_)) {
            self.check_writable()?;
        }
        self.check_key(name)?;
        self.expiry.read_if_expiring(self.keys, name)?;
        self.collections.call(self.keys, name, call)
    }

    fn may_need_proof(&self) -> bool {
        self.keys.has_gathered(|value| Tag::Portion.strip(value).is_some())
    }

    fn proof(&self) -> Proof {
        self.additions.proof()
    }

    fn prove(&mut self, key: &str, calls: u32, places: Places) {
        self.additions.prove(key, calls, places);
    }

    fn take_misuse(&mut self) -> Option<Misuse> {
        self.keys.take_misuse()
    }

    fn set_limits(&mut self, keys: usize, key_bytes: usize, value_bytes: usize) {
        (self.keys_max, self.key_bytes_max, self.value_bytes_max) = (keys, key_bytes, value_bytes);
    }

    fn chores(&self) -> usize {
        self.keys.chores
    }

    fn add(&mut self, key: &str, amount: u64) -> Result<Result<(), NotACounter>, Stop> {
        self.check_writable()?;
        self.check_plain(key)?;
        Ok(self.expiry.count(self.counters, self.keys, key, amount.into())?.map(drop))
    }

    fn take(&mut self, key: &str, amount: u64) -> Result<Result<u64, NotACounter>, Stop> {
        self.check_writable()?;
        self.check_plain(key)?;
        Ok(self
            .expiry
            .count(self.counters, self.keys, key, -i128::from(amount))?
            .map(|change| -change as u64))
    }

    fn id(&self) -> Option<&str> {
        self.posting.sender.id
    }

    fn is_timer(&mut self) -> Result<bool, Stop> {
        self.posting.sender.is_timer(self.keys)
    }

    fn emit(&mut self, topic: &str, body: Value) -> Result<(), Stop> {
        self.check_writable()?;
        self.posting.emit(self.keys, topic, body)
    }

    fn schedule(&mut self, timer: Schedule<'_>) -> Result<Scheduled, Stop> {
        self.check_writable()?;
        assert!(timer.id.is_none_or(is_id), "the runner checks an id");
        let id = timer.id.map(|spelled| stored_name(spelled, self.keys)).transpose()?;
        // A miss does not stop the run, so that one miss finds all of its timers' ids.
        let twin = (id.as_deref().filter(|_| self.expiry.view.has_quoted_ids))
            .and_then(|name| used_twin(name, self.keys).ok()?);
        let id = twin.as_deref().or(id.as_deref());
        id.map_or(Ok(()), |id| check_identified(self.keys, id, self.expiry.view))?;
        self.keys.deadlines.sets_a_time = true;
        self.posting.schedule(self.keys, Schedule { id, ..timer })
    }
}
