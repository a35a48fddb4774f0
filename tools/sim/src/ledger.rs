//! Watching the store, to catch a broken rule at the moment that it is broken.
//!
//! The ledger knows each key's true state: the last that a grant or a journal
//! gave it, wherever write-back has got to. Clients might take seconds
//! to notice what it sees at once, or might never notice.
//!
//! A soft grant counts from when its group applies it, or from when the client of a tenure that
//! could still commit accepts it. In the second case it is void if that tenure is retired before
//! anything has come of it, and its token may then be given again.
//!
//! An early release frees its key from when a claim brings it. It is a state only once it is in a log.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use leaseflow_engine::Entry;
use leaseflow_machines::SoftAnswer;
use leaseflow_protocol::expiry::kept_until_ms;
use leaseflow_protocol::id::{
    forgettable_date_ms, is_pinned, is_placeholder, split_date, unpinned,
};
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::store::{
    Claimed, JournalRequest, Layout, RecordRequest, Reply, Request, Sequence, Shard,
};
use leaseflow_protocol::time::Tick;
use leaseflow_protocol::{AfterImage, Key, Record, Space, Stamp, Tenure, Value};

use crate::group::Group;
use crate::history::{Cell, History, Receipt, Writer};
use crate::tally::Tally;
use crate::violation::{Checked, require, violated};
use crate::worker::Worker;

pub(crate) struct Ledger {
    layout: Layout,
    /// Every state of each key, oldest first. Iterated only to pass judgement, so seeds replay.
    states: HashMap<Key, Vec<Record>>,
    /// Every grant that any leader has made.
    granted: HashMap<Key, Vec<Record>>,
    /// The keys whose latest state is a grant that is in no log, with its taker.
    unlogged: BTreeMap<Key, Tenure>,
    /// The early releases that claims have brought.
    released: BTreeSet<(Key, Stamp)>,
    ends: BTreeMap<Tenure, Sequence>,
    sealed: BTreeSet<Tenure>,
    retired: BTreeSet<(Tenure, Shard)>,
    /// Each tenure's last after-image of each key, until its group is offered that or a later one.
    unwritten: BTreeMap<Key, BTreeMap<Tenure, Stamp>>,
    ids_forgotten_before_ms: u64,
    expired_before_ms: u64,
}

impl Ledger {
    pub(crate) fn new(layout: Layout) -> Self {
        let (states, granted, unlogged, ends, sealed, retired) = Default::default();
        Self {
            layout,
            states,
            granted,
            unlogged,
            ends,
            sealed,
            retired,
            released: BTreeSet::new(),
            unwritten: BTreeMap::new(),
            ids_forgotten_before_ms: 0,
            expired_before_ms: 0,
        }
    }

    /// A leader, who may have been deposed, says this of a key from memory.
    pub(crate) fn observe_answer(
        &mut self,
        key: &Key,
        answer: &SoftAnswer,
        tally: &mut Tally,
    ) -> Checked {
        match answer {
            SoftAnswer::Granted(record) => {
                self.granted.entry(key.clone()).or_default().push(record.clone())
            }
            SoftAnswer::Denied(Claimed::Record(record)) if record.holder.is_some() => {
                self.check_durable(&AfterImage { key: key.clone(), record: record.clone() })?;
            }
            SoftAnswer::Denied(Claimed::Hint { .. }) => tally.add("hints", 1),
            SoftAnswer::NotYet => tally.add("claims_put_off", 1),
            SoftAnswer::Denied(Claimed::Record(_)) | SoftAnswer::NeedsLog => {}
        }
        Ok(())
    }

    /// A client has kept a grant, and shown it to its engine.
    pub(crate) fn observe_acceptance(&mut self, grant: AfterImage, tally: &mut Tally) -> Checked {
        let taker = grant.record.holder.expect("a grant names its taker");
        if !self.sealed.contains(&taker) && !self.has_been(&grant.key, &grant.record) {
            self.claimed(&grant.key, &grant.record, tally)?;
            self.unlogged.insert(grant.key, taker);
        }
        Ok(())
    }

    /// A group offers this to its table, be it a write-back, a known record, or a grant.
    pub(crate) fn observe_write(
        &mut self,
        AfterImage { key, record }: AfterImage,
        tally: &mut Tally,
    ) -> Checked {
        if !self.has_been(&key, &record) && !self.enter_if_released(&key, &record) {
            let is_grant = self.granted.get(&key).is_some_and(|grants| grants.contains(&record));
            require!(is_grant, Invariant, "{key:?} is offered {record:?}, which nobody made");
            self.claimed(&key, &record, tally)?;
        }
        if self.latest(&key) == Some(&record) {
            self.unlogged.remove(&key);
        }
        if let Some(stamps) = self.unwritten.get_mut(&key) {
            stamps.retain(|_, stamp| *stamp > record.stamp());
        }
        Ok(())
    }

    pub(crate) fn observe(
        &mut self,
        request: &Request,
        reply: &Reply,
        workers: &[Worker],
        tally: &mut Tally,
    ) -> Checked {
        match (request, reply) {
            (Request::Journal(tenure, JournalRequest::Seal), _) => {
                self.sealed.insert(*tenure);
            }
            (
                Request::Journal(tenure, JournalRequest::Append { entry, .. }),
                Reply::Journal { end, .. },
            ) => {
                let is_sealed = self.sealed.contains(tenure);
                tally.add("appends_after_seal", is_sealed.into());
                if self.ends.insert(*tenure, *end).unwrap_or_default() < *end {
                    require!(!is_sealed, Fencing, "the sealed journal of {tenure} took {end:?}");
                    let entry = Entry::decode(entry).expect("the engine wrote it");
                    if let Entry::Carried(images) = &entry {
                        tally.add("images_carried", images.len() as u64);
                        return images.iter().try_for_each(|image| self.check_durable(image));
                    }
                    for image in entry.into_images() {
                        self.check_revoked(&image, workers)?;
                        let stamps = self.unwritten.entry(image.key.clone()).or_default();
                        stamps.insert(*tenure, image.record.stamp());
                        self.journaled(*tenure, image)?;
                    }
                }
            }
            (Request::Records(_, RecordRequest::Claim { keys, .. }), Reply::Claimed(claimed)) => {
                for (key, claimed) in keys.iter().zip(claimed) {
                    self.observe_answer(key, &SoftAnswer::Denied(claimed.clone()), tally)?;
                }
            }
            (Request::Records(shard, RecordRequest::Retire(tenure)), _) => {
                require!(self.sealed.contains(tenure), Fencing, "{tenure} was retired unsealed");
                self.retired.insert((*tenure, *shard));
                let is_void = |key: &Key, taker: &mut Tenure| {
                    taker == tenure && self.layout.shard_of(key) == *shard
                };
                for (key, _) in self.unlogged.extract_if(.., is_void) {
                    self.states.get_mut(&key).and_then(Vec::pop);
                    tally.add("grants_void", 1);
                }
            }
            // One log serves a whole shard here, and frees nothing for this. But a store may.
            (Request::Records(_, RecordRequest::RetireSlots { tenure, slots }), _) => {
                require!(self.sealed.contains(tenure), Fencing, "{tenure} was retired unsealed");
                let mut unwritten = self.unwritten.iter().filter(|(_, it)| it.contains_key(tenure));
                let early = unwritten.find(|(key, _)| slots.contains(&(key.slot() as u16)));
                require!(early.is_none(), Fencing, "{tenure} was retired before {early:?}");
                tally.add("retirements_by_slot", 1);
            }
            (Request::Records(_, RecordRequest::ForgetIds { before_ms, .. }), _) => {
                self.ids_forgotten_before_ms = self.ids_forgotten_before_ms.max(*before_ms);
            }
            (Request::Records(_, RecordRequest::ForgetExpired { before_ms, .. }), _) => {
                self.expired_before_ms = self.expired_before_ms.max(*before_ms);
            }
            _ => {}
        }
        Ok(())
    }

    /// What the key truly holds.
    pub(crate) fn value(&self, key: &Key) -> Option<&[u8]> {
        self.latest(key)?.value.as_deref()
    }

    /// The same for every key, in no order.
    pub(crate) fn values(&self) -> impl Iterator<Item = (Key, Option<Value>)> {
        self.states.keys().map(|key| (key.clone(), self.value(key).map(Value::from)))
    }

    /// Each key that was given a new value in a tick, in no order.
    pub(crate) fn timed_writes(&self) -> impl Iterator<Item = (Key, Tick)> {
        self.states.iter().flat_map(|(key, states)| {
            // Only the store takes an id's value away.
            let may_be_written = |it: &Record| it.value.is_some() || key.space() != Space::Id;
            let writes = states
                .windows(2)
                .filter(move |it| it[0].value != it[1].value && may_be_written(&it[1]));
            writes.filter_map(|it| Some((key.clone(), it[1].version.tick()?)))
        })
    }

    /// The same for each of the queues' keys that has a value, by name, in no order.
    pub(crate) fn queue_values(&self) -> impl Iterator<Item = (&str, &[u8])> {
        let keys = self.states.keys().filter(|key| key.space() == Space::Queue);
        keys.filter_map(|key| Some((key.name(), self.value(key)?)))
    }

    /// The ids that no window would ever forget.
    pub(crate) fn pinned_ids(&self) -> BTreeSet<&str> {
        let date_ms = |key| self.value(key).and_then(split_date).map(|(date_ms, _)| date_ms);
        let ids = self.states.keys().filter(|key| key.space() == Space::Id);
        ids.filter(|key| date_ms(key).is_some_and(is_pinned)).map(Key::name).collect()
    }

    /// How many of the queues' keys that start with `prefix`, and have so many parts, have ever had
    /// a value.
    pub(crate) fn queue_keys_ever(&self, prefix: &str, parts: usize) -> u64 {
        let is_wanted = |key: &&Key| {
            key.space() == Space::Queue
                && key.name().starts_with(prefix)
                && key.name().split('/').count() == parts
        };
        self.states.keys().filter(is_wanted).filter(|key| self.has_had_a_value(key)).count() as u64
    }

    fn latest(&self, key: &Key) -> Option<&Record> {
        self.states.get(key)?.last()
    }

    fn has_been(&self, key: &Key, record: &Record) -> bool {
        self.states.get(key).is_some_and(|states| states.iter().rev().any(|state| state == record))
    }

    /// A timer's placeholder does not count, since it is no outcome.
    pub(crate) fn has_had_a_value(&self, key: &Key) -> bool {
        let has_one = |state: &Record| state.value.as_deref().is_some_and(|it| !is_placeholder(it));
        self.states.get(key).is_some_and(|states| states.iter().any(has_one))
    }

    pub(crate) fn check_durable(&self, image @ AfterImage { key, record }: &AfterImage) -> Checked {
        let is_soft = self.unlogged.contains_key(key) && self.latest(key) == Some(record);
        let is_durable = self.has_been(key, record) && !is_soft;
        require!(is_durable, Invariant, "{image:?} was passed on, but is in no journal or log");
        Ok(())
    }

    /// A claim brings this. It must be durable, or the early release of a token's last durable state.
    pub(crate) fn observe_known(
        &mut self,
        image @ AfterImage { key, record }: &AfterImage,
    ) -> Checked {
        if self.place_of_release(key, record).is_none() {
            return self.check_durable(image);
        }
        self.released.insert((key.clone(), record.stamp()));
        Ok(())
    }

    /// Where among the key's states `record` belongs, if it is an early release that is in no log.
    fn place_of_release(&self, key: &Key, record: &Record) -> Option<usize> {
        let states = self.states.get(key)?;
        let place = 1 + states.iter().rposition(|state| state.token == record.token)?;
        let (last, is_soft) =
            (&states[place - 1], place == states.len() && self.unlogged.contains_key(key));
        (last.holder.is_some() && released_early(last) == *record && !is_soft).then_some(place)
    }

    /// Says whether it is an early release that a claim has brought, and that is now in a log.
    fn enter_if_released(&mut self, key: &Key, record: &Record) -> bool {
        if record.holder.is_some() || !self.released.contains(&(key.clone(), record.stamp())) {
            return false;
        }
        if let Some(place) = self.place_of_release(key, record) {
            self.states.entry(key.clone()).or_default().insert(place, record.clone());
        }
        self.has_been(key, record)
    }

    /// A client would have to read at just the right worker, and at just the right time.
    fn check_revoked(
        &self,
        AfterImage { key, record }: &AfterImage,
        workers: &[Worker],
    ) -> Checked {
        for engine in workers.iter().filter_map(Worker::engine) {
            if let Some((tenure, read_lease)) = engine.tenure().zip(engine.read_lease_of(key)) {
                let is_harmless = read_lease.value == record.value || self.sealed.contains(&tenure);
                require!(
                    is_harmless,
                    Invariant,
                    "{tenure} could read {read_lease:?} after {record:?}"
                );
            }
        }
        Ok(())
    }

    fn journaled(&mut self, writer: Tenure, AfterImage { key, record }: AfterImage) -> Checked {
        if self.enter_if_released(&key, &record) {
            return Ok(());
        }
        let latest = self.latest(&key);
        let Some(latest) = latest.filter(|latest| latest.holder == Some(writer)) else {
            violated!(Fencing, "{writer} journaled {record:?} for {key:?}, which was {latest:?}")
        };
        let is_in_order = record.stamp() > latest.stamp() && record.token.0 <= latest.token.0 + 1;
        require!(is_in_order, Fencing, "{writer} took {key:?} from {latest:?} to {record:?}");
        let is_unshared = latest.sharers().is_empty() || record.value == latest.value;
        require!(is_unshared, Invariant, "{writer} wrote {key:?} while it was shared: {latest:?}");
        let decides = key.space() == Space::Id
            && record.value != latest.value
            && !only_redates(latest, &record);
        require!(
            !(decides && self.has_had_a_value(&key)),
            ExactlyOnce,
            "{key:?} was decided again"
        );
        self.unlogged.remove(&key);
        self.states.entry(key).or_default().push(record);
        Ok(())
    }

    fn claimed(&mut self, key: &Key, record: &Record, tally: &mut Tally) -> Checked {
        if let Some(latest) = self.latest(key) {
            let change = || format!("a claim took {key:?} from {latest:?} to {record:?}");
            let is_retired =
                |tenure: &Tenure| self.retired.contains(&(*tenure, self.layout.shard_of(key)));
            let is_released =
                self.released.contains(&(key.clone(), released_early(latest).stamp()));
            let is_free = latest.holder.as_ref().is_none_or(is_retired) || is_released;
            require!(is_free, Fencing, "{}", change());
            let is_dropped = record.value.is_none() && latest.sharers().iter().all(is_retired);
            let is_forgotten = is_dropped
                && forgettable_date_ms(
                    key,
                    &Record { value: latest.value.clone(), ..Record::default() },
                )
                .is_some_and(|date_ms| date_ms < self.ids_forgotten_before_ms);
            tally.add("claims_of_forgotten_ids", is_forgotten.into());
            let deadline_ms = latest
                .value
                .as_deref()
                .filter(|_| key.space() == Space::User)
                .and_then(kept_until_ms);
            let has_expired =
                is_dropped && deadline_ms.is_some_and(|it| it < self.expired_before_ms);
            tally.add("claims_of_expired_keys", has_expired.into());
            let is_forgotten = is_forgotten || has_expired;
            require!(record.value == latest.value || is_forgotten, Durability, "{}", change());
            let is_in_order =
                record.token > latest.token && (record.extras == latest.extras || is_forgotten);
            require!(is_in_order, Invariant, "{}", change());
            tally.add(
                "claims_from_the_retired",
                latest.holder.as_ref().is_some_and(is_retired).into(),
            );
            tally.add("claims_ahead_of_their_releases", is_released.into());
            tally.add("claims_after_removal", latest.is_vacant().into());
        }
        self.states.entry(key.clone()).or_default().push(record.clone());
        Ok(())
    }

    /// An outcome that a client hears must already be in a journal.
    pub(crate) fn check_acknowledged(
        &self,
        history: &History,
        request: usize,
        outcome: &Outcome,
    ) -> Checked {
        let value = |key: Key| self.latest(&key).and_then(|latest| latest.value.as_deref());
        if let Some(id) = history.requests[request].id() {
            let is_durable = self.has_had_a_value(&Key::id(id));
            require!(is_durable, Durability, "{id} was answered before its outcome was durable");
        } else if let (Outcome::Committed { .. }, Some(Receipt { run, .. })) =
            (outcome, Receipt::of(outcome))
        {
            for (key, _) in &history.runs[run].writes {
                let writer = value(Key::user(key)).and_then(Cell::parse).map(|cell| cell.by);
                let is_behind = matches!(writer, Some(Writer::Run(earlier)) if earlier < run);
                require!(!is_behind, Durability, "run {run} was answered before {key} was durable");
            }
        }
        Ok(())
    }

    /// Once the cluster is quiet, every replica must have caught up with every key.
    pub(crate) fn check_written_back(&self, groups: &[Group]) -> Checked {
        let keys = groups.iter().flat_map(|group| group.tables.iter().flat_map(BTreeMap::keys));
        for key in keys.chain(self.states.keys()).collect::<BTreeSet<_>>() {
            let Group { records, tables, .. } = &groups[usize::from(self.layout.shard_of(key).0)];
            let latest = self.latest(key);
            for stored in tables.iter().map(|table| table.get(key)) {
                let is_dropped =
                    stored.is_none() && latest.is_some_and(|it| records.is_obsolete(key, it));
                require!(
                    stored == latest || is_dropped,
                    Progress,
                    "{key:?} is {stored:?}, not {latest:?}"
                );
            }
        }
        Ok(())
    }
}

fn released_early(state: &Record) -> Record {
    let mut released = state.clone();
    released.release_early();
    released
}

/// Whether an id's outcome is the same, and is now kept for longer or is no longer pinned.
fn only_redates(old: &Record, new: &Record) -> bool {
    let [old, new] = [old, new].map(|record| record.value.as_deref().and_then(split_date));
    old.zip(new)
        .is_some_and(|((old_ms, old), (new_ms, new))| old == new && unpinned(old_ms) <= new_ms)
}
