//! Records as rows of `leaseflow.records`, and back.
//!
//! Keys are sent in order and once each, which is what keeps batches from deadlocking.

use std::cmp::Reverse;
use std::collections::HashMap;

use leaseflow_protocol::{
    AfterImage, BeforeImage, Extras, FencingToken, Key, Record, SnapshotEpoch, Tenure, Value,
    Version,
};
use postgres_types::{FromSql, ToSql};

use crate::Error;
use crate::error::{bigint, unsigned};

/// A row of `leaseflow.records`.
#[derive(Debug, FromSql, ToSql)]
#[postgres(name = "records")]
pub(crate) struct Stored {
    token: i64,
    version: i64,
    holder: Option<i64>,
    key: Vec<u8>,
    value: Option<Vec<u8>>,
    /// Never empty.
    sharers: Option<Vec<i64>>,
    /// The before-image: its snapshot epoch, and its value.
    past_cut: Option<i64>,
    past_value: Option<Vec<u8>>,
}

impl Stored {
    fn new(AfterImage { key, record }: &AfterImage) -> Result<Self, Error> {
        let sharers = record.sharers().iter().map(|sharer| sharer.0.into());
        Ok(Self {
            token: bigint(record.token.0)?,
            version: bigint(record.version.0)?,
            holder: record.holder.map(|holder| holder.0.into()),
            key: key.encoded().to_vec(),
            value: record.value.as_deref().map(Vec::from),
            sharers: (!record.sharers().is_empty()).then(|| sharers.collect()),
            past_cut: record.before_image().map(|it| bigint(it.snapshot.0)).transpose()?,
            past_value: record.before_image().and_then(|it| it.value.as_deref()).map(Vec::from),
        })
    }

    pub(crate) fn into_image(self) -> Result<AfterImage, Error> {
        let tenure = |id| unsigned(id).map(Tenure);
        let mut record = Record {
            value: self.value.map(Value::from),
            holder: self.holder.map(tenure).transpose()?,
            token: FencingToken(unsigned(self.token)?),
            version: Version(unsigned(self.version)?),
            extras: Extras::default(),
        };
        if let Some(sharers) = self.sharers {
            record.set_sharers(sharers.into_iter().map(tenure).collect::<Result<_, _>>()?);
        }
        if let Some(snapshot) = self.past_cut {
            let value = self.past_value.map(Value::from);
            record.set_before_image(Some(BeforeImage {
                snapshot: SnapshotEpoch(unsigned(snapshot)?),
                value,
            }));
        }
        Ok(AfterImage { key: decode_key(self.key)?, record })
    }
}

pub(crate) fn decode_key(stored: Vec<u8>) -> Result<Key, Error> {
    Key::decode(stored.into()).ok_or_else(|| Error::malformed("a stored key"))
}

pub(crate) fn sorted(keys: &[Key]) -> Vec<&[u8]> {
    let mut keys: Vec<_> = keys.iter().map(Key::encoded).collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

pub(crate) fn newest_by_key(mut images: Vec<AfterImage>) -> Result<Vec<Stored>, Error> {
    let newest_first = |image: &AfterImage| Reverse(image.record.stamp());
    images.sort_unstable_by(|one, other| {
        (&one.key, newest_first(one)).cmp(&(&other.key, newest_first(other)))
    });
    images.dedup_by(|older, newer| older.key == newer.key);
    images.iter().map(Stored::new).collect()
}

pub(crate) fn in_order_of(keys: &[Key], found: Vec<Stored>) -> Result<Vec<Record>, Error> {
    let pair = |stored: Stored| stored.into_image().map(|image| (image.key, image.record));
    let found = found.into_iter().map(pair).collect::<Result<HashMap<_, _>, _>>()?;
    Ok(keys.iter().map(|key| found.get(key).cloned().unwrap_or_default()).collect())
}
