//! The rules of one record shard: claims, write-backs and retirement.
//!
//! A key's stamp never falls, even across the removal of its record, because
//! only a claim makes a record and it starts above the key's [`floor`].
//!
//! Forgetting ids touches no row. From then on their records read as absent, so
//! each replica can drop them whenever it likes, and all still give one answer.

mod floor;
mod forecast;
mod takings;

use leaseflow_protocol::admin::KeyPage;
use leaseflow_protocol::forecast::{Premise, Serial};
use leaseflow_protocol::id::forgettable_date_ms;
use leaseflow_protocol::limits::LISTING_KEYS_MAX;
use leaseflow_protocol::store::{Listing, RecordRequest, Reply};
use leaseflow_protocol::{Fact, Key, Record, Space, Tenure, Token, Value};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use self::floor::Floor;
pub use self::forecast::{Footprint, Unapplied};
use self::takings::Takings;
use crate::{PAGE_BYTES, Table};

/// Bounds the work of one page of a scan or a listing, which the shard's claims wait behind.
const SCAN_RECORDS_MAX: usize = 2 << 10;

/// All of a record shard but its [`Table`]. Small, and saved atomically with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Records {
    retired: RoaringBitmap,
    takings: Takings,
    floor: Floor,
    /// The highest token of any id that could be forgotten.
    id_token_max: Token,
    ids_forgotten_before_ms: u64,
}

impl Records {
    /// An empty shard that remembers only this many removals one by one.
    pub fn remembering(removals_max: usize) -> Self {
        Self { floor: Floor::remembering(removals_max), ..Self::default() }
    }

    /// Carries out a request. After an error, both `self` and the table's
    /// unsaved writes must be thrown away.
    pub fn apply<T: Table>(
        &mut self,
        table: &mut T,
        request: &RecordRequest,
    ) -> Result<Reply, T::Error> {
        match request {
            RecordRequest::Claim { tenure, keys, known, serial } => {
                self.write_back(table, known)?;
                self.claim(table, *tenure, keys, *serial).map(Reply::Records)
            }
            RecordRequest::Audit { tenure, premises, .. } if self.is_retired(*tenure) => {
                Ok(Reply::Unmet(self.takings.audit_retired(*tenure, premises)))
            }
            RecordRequest::Audit { tenure, premises, closes } => {
                Ok(Reply::Unmet(self.takings.audit(*tenure, premises, *closes)))
            }
            RecordRequest::WriteBack(facts) => self.write_back(table, facts).map(|()| Reply::Done),
            RecordRequest::Retire(tenure) => {
                self.retired.insert(tenure.0);
                self.retired.optimize();
                self.takings.retire(*tenure);
                Ok(Reply::Done)
            }
            RecordRequest::Read(keys) => self.read(table, keys).map(Reply::Records),
            RecordRequest::Scan { space, cursor } => self.scan(table, *space, cursor.as_ref()),
            RecordRequest::List(listing) => list(table, listing),
            RecordRequest::ForgetIds { before_ms, .. } => {
                self.ids_forgotten_before_ms = self.ids_forgotten_before_ms.max(*before_ms);
                self.floor.raise(self.id_token_max);
                Ok(Reply::Page { facts: Vec::new(), cursor: None })
            }
        }
    }

    /// Takes on what `former` knows, along with some of its keys. Both must be parts of one
    /// shard: a tenure is retired there only once all of its facts are written back there.
    pub fn inherit(&mut self, former: &Self) {
        self.retired |= &former.retired;
        self.retired.optimize();
        self.ids_forgotten_before_ms =
            self.ids_forgotten_before_ms.max(former.ids_forgotten_before_ms);
        self.id_token_max = self.id_token_max.max(former.id_token_max);
        // Its ids may be ones that are forgotten here already.
        self.floor.raise(former.floor.highest().max(self.id_token_max));
        self.takings.inherit(&former.takings, |tenure| self.retired.contains(tenure.0));
    }

    /// Once this state is saved, the table may drop [idle ids](forgettable_date_ms) dated
    /// before this.
    pub fn ids_forgotten_before_ms(&self) -> u64 {
        self.ids_forgotten_before_ms
    }

    /// Whether a record counts as absent, though the table may still have it.
    pub(crate) fn is_forgotten(&self, key: &Key, record: &Record) -> bool {
        forgettable_date_ms(key, record)
            .is_some_and(|date_ms| date_ms < self.ids_forgotten_before_ms)
    }

    fn get<T: Table>(&self, table: &T, key: &Key) -> Result<Option<Record>, T::Error> {
        Ok(table.get(key)?.filter(|record| !self.is_forgotten(key, record)))
    }

    /// The keys that [`Self::apply`] reads in order to change the table for `request`.
    pub fn keys_read(request: &RecordRequest) -> impl Iterator<Item = &Key> {
        let (keys, facts): (&[Key], &[Fact]) = match request {
            RecordRequest::Claim { keys, known, .. } => (keys, known),
            RecordRequest::WriteBack(facts) => (&[], facts),
            _ => (&[], &[]),
        };
        let read = facts.iter().filter(|fact| !is_blind(&fact.key, &fact.record));
        read.map(|fact| &fact.key).chain(keys)
    }

    fn is_retired(&self, tenure: Tenure) -> bool {
        self.retired.contains(tenure.0)
    }

    fn without_retired_holder(&self, record: Record) -> Record {
        Record { holder: record.holder.filter(|holder| !self.is_retired(*holder)), ..record }
    }

    fn is_removal(&self, key: &Key, record: &Record) -> bool {
        record.is_vacant() || self.is_forgotten(key, record)
    }

    fn unborn(&self, key: &Key) -> Record {
        Record { token: self.floor.of(key), ..Record::default() }
    }

    fn admits_claims(&self, tenure: Tenure) -> bool {
        !self.is_retired(tenure) && self.takings.admits_claims(tenure)
    }

    /// A reply names the taker as a holder only if that would also meet a premise.
    fn claim<T: Table>(
        &mut self,
        table: &mut T,
        taker: Tenure,
        keys: &[Key],
        serial: Serial,
    ) -> Result<Vec<Record>, T::Error> {
        if !self.is_retired(taker) {
            self.takings.account(taker).vouch(serial.vouched);
        }
        if !self.admits_claims(taker) {
            let mut records = self.read(table, keys)?;
            records
                .iter_mut()
                .for_each(|record| _ = record.holder.take_if(|holder| *holder == taker));
            return Ok(records);
        }
        let records = keys.iter().map(|key| self.take(table, taker, key));
        let records = records.collect::<Result<Vec<_>, _>>()?;
        let taken = keys.iter().zip(&records).filter(|(_, record)| record.holder == Some(taker));
        self.takings.account(taker).record(taken.map(|(key, record)| Premise {
            claim: serial.number,
            key: key.clone(),
            stamp: record.stamp(),
        }));
        Ok(records)
    }

    fn take<T: Table>(&self, table: &mut T, taker: Tenure, key: &Key) -> Result<Record, T::Error> {
        let stored = self.get(table, key)?.map(|record| self.without_retired_holder(record));
        let mut record = stored.unwrap_or_else(|| self.unborn(key));
        // Only a forged fact could have used up the tokens.
        if record.holder.is_none() && record.token.0 < u64::MAX {
            record.pass_to(Some(taker));
        }
        // Even if it has not changed, so that a key that is fought over stays in memory.
        if record.holder.is_some() {
            table.put(key, &record);
        }
        Ok(record)
    }

    fn write_back<T: Table>(&mut self, table: &mut T, facts: &[Fact]) -> Result<(), T::Error> {
        for Fact { key, record } in facts {
            if is_blind(key, record) {
                table.offer(key, record);
                continue;
            }
            if self.get(table, key)?.is_none_or(|stored| stored.stamp() >= record.stamp()) {
                continue;
            }
            if self.is_removal(key, record) {
                self.floor.record_removal(key, record.token);
                table.delete(key);
            } else {
                if forgettable_date_ms(key, record).is_some() {
                    self.id_token_max = self.id_token_max.max(record.token);
                }
                table.put(key, record);
            }
        }
        Ok(())
    }

    fn read<T: Table>(&self, table: &T, keys: &[Key]) -> Result<Vec<Record>, T::Error> {
        let read = |key| Ok(self.without_retired_holder(self.get(table, key)?.unwrap_or_default()));
        keys.iter().map(read).collect()
    }

    /// The cursor is the last key looked at. Nothing follows one that no scan gave out.
    fn scan<T: Table>(
        &self,
        table: &T,
        space: Space,
        cursor: Option<&Value>,
    ) -> Result<Reply, T::Error> {
        let mut facts = Vec::new();
        let after = cursor.cloned().and_then(Key::decode).filter(|key| key.space() == space);
        if cursor.is_some() && after.is_none() {
            return Ok(Reply::Page { facts, cursor: None });
        }
        let mut bytes = 0;
        for (index, fact) in table.scan(space, after.as_ref()).enumerate() {
            let Fact { key, record } = fact?;
            if record.has_any_value() && !self.is_forgotten(&key, &record) {
                bytes += key.encoded().len() + record.value_bytes();
                facts.push(Fact { key: key.clone(), record: self.without_retired_holder(record) });
            }
            if bytes >= PAGE_BYTES || index + 1 >= SCAN_RECORDS_MAX {
                return Ok(Reply::Page { facts, cursor: Some(key.encoded().into()) });
            }
        }
        Ok(Reply::Page { facts, cursor: None })
    }
}

/// Whether a fact changes nothing but its own record, so that it can be applied unread.
fn is_blind(key: &Key, record: &Record) -> bool {
    key.space() != Space::Id && !record.is_vacant()
}

fn list<T: Table>(table: &T, listing: &Listing) -> Result<Reply, T::Error> {
    let limit = usize::from(listing.limit.min(LISTING_KEYS_MAX));
    let mut page = KeyPage::default();
    for (index, fact) in table.sorted_from(&listing.first()).enumerate() {
        let Fact { key, record } = fact?;
        if !key.name().starts_with(&listing.prefix) {
            break;
        }
        if page.keys.len() >= limit || index >= SCAN_RECORDS_MAX {
            page.next = Some(key.name().to_owned());
            break;
        }
        page.keys.extend(record.value.map(|_| key.name().to_owned()));
    }
    Ok(Reply::Keys(page))
}
