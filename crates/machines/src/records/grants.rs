//! A leader's table of soft grants: the keys that it has given out from memory.
//!
//! Suppose that A claims `k`, whose record is free at token 4. The table gets (`k`, A, 5), and A
//! is told at once. If B claims `k` now, it gets a hint to ask A. A's write-back at token 5 then
//! takes the grant out of the table. If none comes in time, the leader *persists* the grant: it
//! logs that record itself.
//!
//! These always hold:
//!
//! - A grant leaves the table only once the group has *applied* an after-image with its token or a
//!   higher one, or has retired its taker (S3).
//! - Whoever has a grant here is registered, and stays so until it has none (S2).
//! - No grant here is below the low-water mark (S9), so each can still make its record.
//!
//! A deposed leader may go on granting. Either the next still awaits the taker, who will resend
//! the grant, or the taker has heard of the later epoch, and ignores it.

use std::collections::{BTreeMap, VecDeque};

use leaseflow_protocol::store::{Claimed, RecordRequest, bounded};
use leaseflow_protocol::{AfterImage, FencingToken, Index, Key, Lines, Record, Tenure};
use serde::{Deserialize, Serialize};

use super::releases::Releases;
use super::{Directive, LeaderEpoch, Loaded, Records};
use crate::Sink;

/// In one entry of the log. Each takes a round trip, so this sets the pace of a full table.
const PERSISTED_BYTES_MAX: usize = 4 << 20;

/// Grants of new keys are persisted this many times later while write-backs lag. Those are on their
/// way, so to persist the grants would write each key twice, just when the store is behind.
const LAGGING_PATIENCE: u64 = 4;
/// Write-backs are taken to lag where so many grants in a row have more than an eighth such left.
const STRETCH_GRANTS: usize = 1024;

/// None of these affects what is correct.
#[derive(Clone, Copy, Debug)]
pub struct GrantLimits {
    /// Even a quiet worker writes its grants back within this. It bounds what a failover resends.
    pub persist_after_ms: u64,
    /// A tenure that has claimed nothing for this long is unregistered.
    pub idle_ms: u64,
    /// Between rises of the low-water mark.
    pub low_water_interval_ms: u64,
    /// A table this full grants nothing. From half of it, grants are persisted early.
    pub bytes_max: usize,
}

impl Default for GrantLimits {
    fn default() -> Self {
        Self {
            persist_after_ms: 750,
            idle_ms: 2000,
            low_water_interval_ms: 1000,
            bytes_max: 64 << 20,
        }
    }
}

/// A [`RecordRequest::Claim`], to be answered from memory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// The taker.
    pub tenure: Tenure,
    /// What it wants.
    #[serde(deserialize_with = "bounded")]
    pub keys: Vec<Key>,
    /// Durable after-images that may not have been written back yet: of those keys, and releases
    /// of others (S11).
    #[serde(deserialize_with = "bounded")]
    pub known: Vec<AfterImage>,
}

/// What a leader says, from memory, of one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SoftAnswer {
    /// The taker has the key, once its client has kept this.
    Granted(Record),
    /// The taker does not get it.
    Denied(Claimed),
    /// The claim must be logged: the taker is not registered, or the key is its own already.
    NeedsLog,
    /// The key is free, but nothing is being granted just now.
    NotYet,
}

/// A leader's reply to a claim.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SoftReply {
    /// The leader's.
    pub epoch: LeaderEpoch,
    /// One for each key, in order.
    pub answers: Vec<SoftAnswer>,
    /// An epoch's grants are numbered from 0. All before this one have left the table.
    pub oldest: u64,
    /// Every grant in this reply has a lower number.
    pub next: u64,
}

/// The soft state of one epoch. It must never be made twice for the same one (S1).
#[derive(Clone, Debug)]
pub struct Grants {
    epoch: LeaderEpoch,
    limits: GrantLimits,
    /// From number `oldest` on. `None` where a grant has left.
    queue: VecDeque<Option<SoftGrant>>,
    oldest: u64,
    /// The low bits of the numbers of those in `queue`. A key may have several.
    by_key: Index,
    /// Of the keys and values in `queue`.
    contents_bytes: usize,
    clients: BTreeMap<Tenure, Client>,
    /// Those whose unregistration has been proposed.
    leaving: Vec<Tenure>,
    mark: Mark,
    is_draining: bool,
    /// The grants before this number are persisted without delay.
    hastened_end: u64,
    releases: Releases,
}

#[derive(Clone, Debug)]
struct SoftGrant {
    image: AfterImage,
    granted_ms: u64,
}

#[derive(Clone, Copy, Debug)]
struct Client {
    claimed_ms: u64,
    /// All its grants have lower numbers.
    grants_end: u64,
}

/// What the low-water mark is to become. No grant from number `since` on has a lower token.
#[derive(Clone, Copy, Debug, Default)]
struct Mark {
    token: FencingToken,
    since: u64,
    raised_ms: u64,
}

impl Grants {
    /// For a leader that has applied an entry of its own epoch to `records`.
    pub fn new(records: &Records, limits: GrantLimits) -> Self {
        Self {
            epoch: records.epoch,
            limits,
            queue: VecDeque::new(),
            oldest: 0,
            by_key: Index::default(),
            contents_bytes: 0,
            clients: BTreeMap::new(),
            leaving: Vec::new(),
            mark: Mark::default(),
            is_draining: false,
            hastened_end: 0,
            releases: Releases::default(),
        }
    }

    /// The only one in which it may be used.
    pub fn epoch(&self) -> LeaderEpoch {
        self.epoch
    }

    /// Answers a claim, given the row of each key. Those and `records` must show just the entries
    /// that have been [applied](Self::watch): a row read earlier must be brought up to date.
    pub fn claim(
        &mut self,
        records: &Records,
        Claim { tenure: taker, keys, known }: &Claim,
        rows: Vec<Option<Record>>,
        now_ms: u64,
    ) -> SoftReply {
        let taker = *taker;
        assert_eq!(keys.len(), rows.len(), "every key has a row");
        assert_eq!(records.epoch, self.epoch, "a table outlived its epoch");
        let mut known_by_key: BTreeMap<_, _> =
            known.iter().map(|image| (&image.key, image)).collect();
        let refusal = self.refusal(records, taker);
        let mut answers = Vec::with_capacity(keys.len());
        for (key, row) in keys.iter().zip(rows) {
            let stored = row.filter(|record| !records.is_obsolete(key, record));
            let brought = known_by_key.get(key).map(|image| &image.record);
            let last_known = brought.into_iter().chain(self.releases.get(key));
            let (newest, is_soft) =
                self.newest(records, key, stored, last_known.max_by_key(|it| it.stamp()));
            answers.push(match (newest.holder, &refusal) {
                (Some(holder), _) if holder == taker => SoftAnswer::NeedsLog,
                (Some(holder), _) if is_soft => {
                    SoftAnswer::Denied(Claimed::Hint { holder, token: newest.token })
                }
                (Some(_), _) => SoftAnswer::Denied(Claimed::Record(newest)),
                (None, Some(refusal)) => refusal.clone(),
                (None, None) => self.grant(records, taker, key, newest, now_ms),
            });
        }
        keys.iter().for_each(|key| _ = known_by_key.remove(key));
        known_by_key.into_values().for_each(|image| self.releases.insert(image));
        if refusal.is_none() {
            self.clients.insert(taker, Client { claimed_ms: now_ms, grants_end: self.next() });
        } else if let Some(client) = self.clients.get_mut(&taker) {
            // Were those who wait out a grace period unregistered, its straggler would not seem one.
            client.claimed_ms = now_ms;
        }
        SoftReply { epoch: self.epoch, answers, oldest: self.oldest, next: self.next() }
    }

    /// What `taker` is told of a free key, unless it may have it.
    fn refusal(&self, records: &Records, taker: Tenure) -> Option<SoftAnswer> {
        if records.is_retired(taker) {
            Some(SoftAnswer::Denied(Claimed::Record(Record::default())))
        } else if self.is_draining || self.leaving.contains(&taker) {
            Some(SoftAnswer::NotYet)
        } else if !records.registered.contains(&taker) && !records.awaited.contains(&taker) {
            Some(SoftAnswer::NeedsLog)
        } else if !records.awaited.is_empty() {
            Some(SoftAnswer::NotYet)
        } else {
            None
        }
    }

    /// The latest state of `key` that is known here, and whether that is a soft grant.
    fn newest(
        &self,
        records: &Records,
        key: &Key,
        stored: Option<Record>,
        last_known: Option<&Record>,
    ) -> (Record, bool) {
        let last_known = last_known
            .filter(|last_known| stored.is_some() || last_known.token >= records.low_water_mark);
        let (mut newest, mut is_soft) = (stored.unwrap_or_default(), false);
        if let Some(last_known) =
            last_known.filter(|last_known| last_known.stamp() > newest.stamp())
        {
            newest = last_known.clone();
        }
        for AfterImage { record, .. } in self.of(key) {
            if record.stamp() > newest.stamp() {
                (newest, is_soft) = (record.clone(), true);
            }
        }
        (records.in_effect(key, newest), is_soft)
    }

    fn grant(
        &mut self,
        records: &Records,
        taker: Tenure,
        key: &Key,
        mut record: Record,
        now_ms: u64,
    ) -> SoftAnswer {
        // Only a forged after-image could have used up the tokens.
        if self.bytes() >= self.limits.bytes_max || record.token.0 == u64::MAX {
            return SoftAnswer::NotYet;
        }
        assert!(record.holder.is_none(), "rule 4: a claim takes only a key that is free");
        record.pass_to(Some(taker));
        record.token = record.token.max(self.mark.token).max(records.low_water_mark);
        // Whoever finds the key missing comes after its deletion, though the row has gone (rule 18).
        if record.value.is_none() {
            record.version = record.version.max(records.latest_time);
        }
        let image = AfterImage { key: key.clone(), record: record.clone() };
        self.contents_bytes += contents_bytes(&image);
        let number = self.next();
        self.queue.push_back(Some(SoftGrant { image, granted_ms: now_ms }));
        self.by_key.insert(key.stable_hash(), number as u32);
        SoftAnswer::Granted(record)
    }

    /// Every entry of this epoch must be applied through this, so that grants can leave.
    pub fn watch<'a>(grants: Option<&'a mut Self>, sink: &'a mut impl Sink) -> impl Sink + 'a {
        Watched { grants, sink }
    }

    /// Notes where the grants of `key` are indexed.
    #[inline]
    pub fn locate_index(&self, key: &Key, lines: &mut Lines) {
        self.by_key.locate(key.stable_hash(), lines);
    }

    /// Notes where the grants of `key` are.
    #[inline]
    pub fn locate_grants(&self, key: &Key, lines: &mut Lines) {
        self.places_of(key).for_each(|place| lines.add(&self.queue[place], SLOT_BYTES));
    }

    /// Drops the grants that an applied after-image covers. [`Self::watch`] calls it.
    #[inline]
    pub fn handle_merged(&mut self, key: &Key, token: FencingToken, may_create: bool) {
        while let Some(number) = self.covered_by(key, token) {
            assert!(may_create, "the floor has passed a grant");
            self.remove(number);
        }
    }

    /// Adds what must be logged ahead of `request`, for its reply to show this table.
    pub fn prepare(&self, request: &RecordRequest, directive: &mut Directive) {
        if let RecordRequest::Claim { keys, .. } | RecordRequest::Read(keys) = request {
            directive.persist.extend(keys.iter().flat_map(|key| self.of(key)).cloned());
        }
        if let RecordRequest::Claim { tenure, .. } = request
            && !self.is_draining
        {
            directive.register.push(*tenure);
        }
    }

    /// Every grant in the table, the oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &AfterImage> {
        self.queue.iter().flatten().map(|grant| &grant.image)
    }

    /// While it drains, it grants nothing, and its upkeep persists every grant and unregisters
    /// every tenure. A successor then has no grace period (S10).
    pub fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = is_draining;
    }

    /// Has its upkeep persist the grants that it has now, while it goes on granting.
    pub fn hasten(&mut self) {
        self.hastened_end = self.next();
    }

    /// Whether any grant from before [`Self::hasten`] is left.
    pub fn is_hastening(&self) -> bool {
        self.oldest < self.hastened_end
    }

    /// What the leader should log now, if anything. Each directive must be applied at most once,
    /// and this may not be called again before [`Self::finish_upkeep`].
    pub fn poll_upkeep(&mut self, records: &Records, now_ms: u64) -> Option<Directive> {
        assert_eq!(records.epoch, self.epoch, "a table outlived its epoch");
        assert!(self.leaving.is_empty(), "the last upkeep is unfinished");
        while let Some(Some(SoftGrant { image, .. })) = self.queue.front()
            && image.record.holder.is_some_and(|taker| records.is_retired(taker))
        {
            self.remove(self.oldest);
        }
        self.clients.retain(|tenure, _| records.registered.contains(tenure));
        for &tenure in &records.registered {
            let unheard = Client { claimed_ms: now_ms, grants_end: 0 };
            let Client { claimed_ms, grants_end } = *self.clients.entry(tenure).or_insert(unheard);
            let is_idle = self.is_draining || now_ms >= claimed_ms + self.limits.idle_ms;
            if is_idle && grants_end <= self.oldest {
                self.leaving.push(tenure);
            }
        }
        let idle = Directive { epoch: self.epoch, ..Directive::default() };
        let directive = Directive {
            persist: self.overdue(now_ms),
            unregister: self.leaving.clone(),
            low_water_mark: self.next_low_water_mark(records, now_ms).unwrap_or_default(),
            ..idle.clone()
        };
        (directive != idle).then_some(directive)
    }

    /// The last upkeep has been applied, or never will be.
    pub fn finish_upkeep(&mut self) {
        self.leaving.clear();
    }

    /// Whether upkeep should follow upkeep with no pause.
    pub fn is_pressed(&self) -> bool {
        self.is_draining || self.is_hastening() || self.bytes() >= self.limits.bytes_max / 2
    }

    fn overdue(&self, now_ms: u64) -> Vec<AfterImage> {
        let (mut due, mut room_bytes) =
            (Vec::new(), (self.limits.bytes_max / 2 + 1).min(PERSISTED_BYTES_MAX));
        for start in (0..self.queue.len()).step_by(STRETCH_GRANTS) {
            let stretch = || self.queue.range(start..).take(STRETCH_GRANTS).flatten();
            let new_keys = stretch().filter(|grant| grant.image.record.value.is_none()).count();
            let patience = if new_keys > STRETCH_GRANTS / 8 { LAGGING_PATIENCE } else { 1 };
            for SoftGrant { image, granted_ms } in stretch() {
                let is_due = now_ms >= granted_ms + patience * self.limits.persist_after_ms;
                if room_bytes == 0 || !(is_due || self.is_pressed()) {
                    return due;
                }
                room_bytes = room_bytes.saturating_sub(SLOT_BYTES + contents_bytes(image));
                due.push(image.clone());
            }
        }
        due
    }

    /// An awaited tenure may have a grant below any mark of this epoch, so the low-water mark waits.
    fn next_low_water_mark(&mut self, records: &Records, now_ms: u64) -> Option<FencingToken> {
        if self.mark.token <= records.low_water_mark
            && records.load != Loaded::Partly
            && records.low_water_mark < records.low_water_wanted
            && now_ms >= self.mark.raised_ms + self.limits.low_water_interval_ms
        {
            self.mark =
                Mark { token: records.low_water_wanted, since: self.next(), raised_ms: now_ms };
        }
        let is_clear = self.oldest >= self.mark.since && records.awaited.is_empty();
        (is_clear && self.mark.token > records.low_water_mark).then_some(self.mark.token)
    }

    fn next(&self) -> u64 {
        self.oldest + self.queue.len() as u64
    }

    fn bytes(&self) -> usize {
        self.queue.len() * SLOT_BYTES + self.contents_bytes
    }

    /// Where in the queue the grants of `key` may be.
    #[inline]
    fn places_of(&self, key: &Key) -> impl Iterator<Item = usize> {
        let numbers = self.by_key.candidates(key.stable_hash());
        numbers.map(|number| number.wrapping_sub(self.oldest as u32) as usize)
    }

    fn numbers_of<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = (u64, &'a AfterImage)> {
        self.places_of(key).filter_map(move |place| {
            let SoftGrant { image, .. } = self.queue[place].as_ref().expect("it is indexed");
            (image.key == *key).then_some((self.oldest + place as u64, image))
        })
    }

    fn of<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = &'a AfterImage> {
        self.numbers_of(key).map(|(_, image)| image)
    }

    fn covered_by(&self, key: &Key, token: FencingToken) -> Option<u64> {
        let mut grants = self.numbers_of(key);
        grants.find(|(_, image)| image.record.token <= token).map(|(number, _)| number)
    }

    fn remove(&mut self, number: u64) {
        let grant = self.queue[(number - self.oldest) as usize].take().expect("it is in the table");
        self.contents_bytes -= contents_bytes(&grant.image);
        self.by_key.remove(grant.image.key.stable_hash(), number as u32);
        while self.queue.pop_front_if(|grant| grant.is_none()).is_some() {
            self.oldest += 1;
        }
    }
}

const SLOT_BYTES: usize = size_of::<Option<SoftGrant>>();

fn contents_bytes(image: &AfterImage) -> usize {
    image.key.allocated_bytes() + image.record.value_bytes()
}

struct Watched<'a, S> {
    grants: Option<&'a mut Grants>,
    sink: &'a mut S,
}

impl<S: Sink> Sink for Watched<'_, S> {
    fn merge_record(&mut self, key: &Key, record: &Record, may_create: bool) {
        self.sink.merge_record(key, record, may_create);
        if let Some(grants) = &mut self.grants {
            grants.handle_merged(key, record.token, may_create);
        }
    }
}
