//! One group of records: what its replicas agree on, and what each entry of its log does.
//!
//! A free key is given out by the group's leader from memory, with no entry: see [`grants`].
//! The taker remembers that *soft grant*, and resends it to any later leader: see [`resend_queue`].
//! NFSv4 and Lustre recover their locks so. The rules are numbered as in
//! `docs/internals/soft-claims.md`.
//!
//! These always hold:
//!
//! - A key's stamp never falls. A record that says nothing is a *tombstone*, and may be dropped
//!   only once its token is below the group's *low-water mark*. No after-image below the low-water mark makes a
//!   record (S8).
//! - A tenure is granted keys only while it is *registered* (S2). At each new *epoch*, which is
//!   one leader's time in office, all the registered become *awaited*. Nothing is granted during
//!   that *grace period*, until each has resent its grants or has been retired (S5).
//! - No change reads a row, so every replica applies an entry at the speed of memory.
//!
//! Forgetting ids or expired keys touches no row either. From then on their records count as
//! tombstones, so each replica can drop them when it likes, and all still give one answer.

pub(crate) mod grants;
mod reads;
mod releases;
pub(crate) mod resend_queue;

use std::collections::BTreeSet;

use leaseflow_protocol::expiry::{deadline_of, kept_until_ms};
use leaseflow_protocol::id::split_date;
use leaseflow_protocol::store::{RecordRequest, Traces};
use leaseflow_protocol::time::FIRST_TIME;
use leaseflow_protocol::{AfterImage, Extras, FencingToken, Key, Record, Space, Tenure, Version};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::Sink;

/// Names one leader's time in office, and so one table of soft grants. Later is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderEpoch(pub u64);

/// What a leader logs of its own accord. It applies only in the epoch that proposed it (S1).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directive {
    /// The proposer's.
    pub epoch: LeaderEpoch,
    /// Soft grants to write to their records.
    pub persist: Vec<AfterImage>,
    /// Tenures that may be granted keys from now on.
    pub register: Vec<Tenure>,
    /// Tenures that the next leader need not wait for.
    pub unregister: Vec<Tenure>,
    /// The least that the low-water mark is to be.
    #[serde(rename = "floor")]
    pub low_water_mark: FencingToken,
}

/// Grants of earlier epochs, sent back by the client that kept them (S7).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resend {
    /// The latest that the client has heard of. It accepts no grant from before this.
    pub epoch: LeaderEpoch,
    /// To be written to their records.
    pub grants: Vec<AfterImage>,
    /// Tenures that have no more to resend.
    pub concluded: Vec<Tenure>,
}

/// How far a group's one [load](leaseflow_protocol::load) has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Loaded {
    #[default]
    Never,
    /// The low-water mark stands still.
    Partly,
    Finally,
}

/// All that a group replicates but its [table](crate::Table). Small, and saved atomically with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Records {
    retired: RoaringBitmap,
    epoch: LeaderEpoch,
    registered: BTreeSet<Tenure>,
    /// Registered in an earlier epoch, and so not in `registered`.
    awaited: BTreeSet<Tenure>,
    #[serde(rename = "floor")]
    low_water_mark: FencingToken,
    /// Above the token of any record that may become a tombstone without a further after-image.
    #[serde(rename = "floor_wanted")]
    low_water_wanted: FencingToken,
    /// The latest [time](leaseflow_protocol::time) of any after-image, which outlasts its row.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    latest_time: Version,
    /// A guess at how many tombstones have been made: now, and by the last two rises of the low-water mark.
    valueless_images: [u64; 3],
    ids_forgotten_before_ms: u64,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    expired_before_ms: u64,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    load: Loaded,
}

leaseflow_protocol::self_describing!(Records);

impl Records {
    /// Call it before each entry, with the epoch of the leader that logged that. A new epoch
    /// begins the grace period (S5).
    pub fn enter(&mut self, epoch: LeaderEpoch) {
        if epoch > self.epoch {
            self.epoch = epoch;
            self.awaited.append(&mut self.registered);
        }
    }

    /// Makes whatever change a logged request makes. [`Self::answer`] then gives its reply.
    ///
    /// A logged claim takes nothing. It is for what a leader may not say from memory (S4).
    pub fn apply(&mut self, sink: &mut impl Sink, request: &RecordRequest) {
        match request {
            RecordRequest::Load(_) if self.has_load_ended() => {}
            RecordRequest::WriteBack(images) | RecordRequest::Load(images) => {
                images.iter().for_each(|image| self.write(sink, &image))
            }
            RecordRequest::Claim { known: images, .. } => {
                images.iter().for_each(|image| self.write(sink, image));
            }
            RecordRequest::Retire(tenure) => {
                self.retired.insert(tenure.0);
                self.drop_retired();
            }
            RecordRequest::BeginLoad => self.load = self.load.max(Loaded::Partly),
            // No key has a holder during a load, and by its end the mark is above all its tokens.
            RecordRequest::AdvanceLoad(token) => {
                self.low_water_mark = self.low_water_mark.max(*token)
            }
            RecordRequest::EndLoad { token, .. } => {
                self.load = Loaded::Finally;
                self.low_water_mark =
                    self.low_water_mark.max(FencingToken(token.0.saturating_add(1)));
            }
            RecordRequest::RetireThrough(tenure) => {
                self.retired.insert_range(1..=tenure.0);
                self.drop_retired();
            }
            RecordRequest::ForgetIds { before_ms, .. } => {
                self.ids_forgotten_before_ms = self.ids_forgotten_before_ms.max(*before_ms);
            }
            RecordRequest::ForgetExpired { before_ms, .. } => {
                self.expired_before_ms = self.expired_before_ms.max(*before_ms);
            }
            // Only a store knows which slots a group has. It sends `Retire` to those that may.
            RecordRequest::RetireSlots { .. }
            | RecordRequest::Read(_)
            | RecordRequest::Scan { .. }
            | RecordRequest::List(_)
            | RecordRequest::ListReverse(_)
            | RecordRequest::ListUnexpired { .. } => {}
        }
    }

    /// Applies a leader's directive, unless that is of another epoch. Says whether it did.
    pub fn apply_directive(&mut self, sink: &mut impl Sink, directive: &Directive) -> bool {
        if directive.epoch != self.epoch {
            return false;
        }
        self.write_grants(sink, &directive.persist);
        for tenure in &directive.register {
            if !self.is_retired(*tenure) && !self.awaited.contains(tenure) {
                self.registered.insert(*tenure);
            }
        }
        self.registered.retain(|tenure| !directive.unregister.contains(tenure));
        if directive.low_water_mark > self.low_water_mark {
            self.low_water_mark = directive.low_water_mark;
            let [now, by_last_rise, _] = self.valueless_images;
            self.valueless_images = [now, now, by_last_rise];
        }
        true
    }

    /// Applies a client's resend. Its conclusion counts only for the epoch that it names.
    pub fn apply_resend(&mut self, sink: &mut impl Sink, resend: &Resend) {
        self.write_grants(sink, &resend.grants);
        if resend.epoch == self.epoch {
            let concluded = resend.concluded.iter().filter(|tenure| self.awaited.remove(tenure));
            self.registered.extend(concluded);
        }
    }

    /// Takes on what `former` knows, along with some of its keys. Both must be parts of one
    /// shard: a tenure is retired there only once all of its after-images are written back there.
    ///
    /// The low-water mark of `former` must stand still from the first such call to the last, or it
    /// could pass a grant that was made here in between (S10).
    pub fn inherit(&mut self, former: &Self) {
        self.retired |= &former.retired;
        self.drop_retired();
        self.low_water_mark = self.low_water_mark.max(former.low_water_mark);
        self.load = self.load.max(former.load);
        self.latest_time = self.latest_time.max(former.latest_time);
        self.low_water_wanted = self.low_water_wanted.max(former.low_water_wanted);
        self.ids_forgotten_before_ms =
            self.ids_forgotten_before_ms.max(former.ids_forgotten_before_ms);
        self.expired_before_ms = self.expired_before_ms.max(former.expired_before_ms);
    }

    /// That of the last entry applied.
    pub fn epoch(&self) -> LeaderEpoch {
        self.epoch
    }

    /// The tenures that may be granted keys, and that the next leader would wait for.
    pub fn registered(&self) -> &BTreeSet<Tenure> {
        &self.registered
    }

    /// The tenures that have yet to resend. The grace period lasts while there are any.
    pub fn awaited(&self) -> &BTreeSet<Tenure> {
        &self.awaited
    }

    /// Whether a [`RecordRequest::Load`] comes too late.
    pub fn has_load_ended(&self) -> bool {
        self.load == Loaded::Finally
    }

    /// No after-image with a lower token makes a record.
    pub fn low_water_mark(&self) -> FencingToken {
        self.low_water_mark
    }

    /// Once the low-water mark is here, it has passed every id and tombstone that has been written so far.
    pub fn low_water_wanted(&self) -> FencingToken {
        self.low_water_wanted
    }

    /// About how many tombstones the low-water mark has ever passed.
    pub fn tombstones(&self) -> u64 {
        self.valueless_images[if self.low_water_mark >= self.low_water_wanted { 0 } else { 2 }]
    }

    /// Ids that no live tenure holds or shares, and that are dated before this, count as tombstones.
    pub fn ids_forgotten_before_ms(&self) -> u64 {
        self.ids_forgotten_before_ms
    }

    /// The same for users' keys whose deadlines are before this.
    pub fn expired_before_ms(&self) -> u64 {
        self.expired_before_ms
    }

    /// Whether a table may drop this row, once this state is saved with it. It must drop all
    /// that it has of the key, or an older after-image would show through.
    pub fn is_obsolete(&self, key: &Key, record: &Record) -> bool {
        let is_tombstone = || {
            record.value.is_none()
                && record.extras == Extras::default()
                && record.holder.is_none_or(|holder| self.is_retired(holder))
        };
        record.token < self.low_water_mark && (is_tombstone() || self.is_forgotten(key, record))
    }

    /// Notes the version of an after-image that is about to be merged, as [`Self::admit`] does the rest.
    #[inline]
    pub fn admit_version(&mut self, version: Version) {
        if version >= FIRST_TIME {
            self.latest_time = self.latest_time.max(version);
        }
    }

    /// Notes an after-image that is about to be merged, and says whether it may create a record.
    /// [`Self::apply`] calls it. It is for a caller that merges them without decoding them.
    pub fn admit(
        &mut self,
        key: &Key,
        token: FencingToken,
        has_value: bool,
        expires: bool,
    ) -> bool {
        self.valueless_images[0] += u64::from(!has_value);
        if !has_value || key.space() == Space::Id || expires {
            self.low_water_wanted =
                self.low_water_wanted.max(FencingToken(token.0.saturating_add(1)));
        }
        token >= self.low_water_mark
    }

    fn write(&mut self, sink: &mut impl Sink, AfterImage { key, record }: &AfterImage) {
        self.admit_version(record.version);
        let expires = deadline_of(key.space(), record.value.as_deref()).is_some();
        sink.merge_record(
            key,
            record,
            self.admit(key, record.token, record.value.is_some(), expires),
        );
    }

    /// A retired tenure's grant may have a token that has since been given again.
    fn write_grants(&mut self, sink: &mut impl Sink, grants: &[AfterImage]) {
        for grant in grants {
            if grant.record.holder.is_some_and(|taker| !self.is_retired(taker)) {
                self.write(sink, grant);
                // One that comes after its row may have gone takes room, as a tombstone does.
                let is_spent = grant.record.token < self.low_water_mark;
                self.valueless_images[0] += u64::from(is_spent && grant.record.value.is_some());
            }
        }
    }

    fn drop_retired(&mut self) {
        self.retired.optimize();
        self.registered.retain(|tenure| !self.retired.contains(tenure.0));
        self.awaited.retain(|tenure| !self.retired.contains(tenure.0));
    }

    fn traces(&self) -> Traces {
        let unretired = self.registered.last().max(self.awaited.last()).copied();
        Traces {
            last_tenure: unretired.max(self.retired.max().map(Tenure)),
            ids_forgotten_before_ms: self.ids_forgotten_before_ms,
            ..Traces::default()
        }
    }

    fn is_retired(&self, tenure: Tenure) -> bool {
        self.retired.contains(tenure.0)
    }

    fn is_forgotten(&self, key: &Key, record: &Record) -> bool {
        let (space, value) = (key.space(), record.value.as_deref());
        let date = value.filter(|_| space == Space::Id).and_then(split_date);
        let kept_ms = value.filter(|_| space == Space::User).and_then(kept_until_ms);
        let is_past = date.is_some_and(|(date_ms, _)| date_ms < self.ids_forgotten_before_ms)
            || kept_ms.is_some_and(|it| it < self.expired_before_ms);
        is_past
            && record.sharers().iter().all(|sharer| self.is_retired(*sharer))
            && record.holder.is_none_or(|holder| self.is_retired(holder))
    }

    /// What `record` now means: a forgotten key has no value, and a retired holder is none.
    fn in_effect(&self, key: &Key, mut record: Record) -> Record {
        if self.is_forgotten(key, &record) {
            record = Record { token: record.token, version: record.version, ..Record::default() };
        }
        record.holder.take_if(|holder| self.is_retired(*holder));
        record
    }
}
