//! Which rows may go to a generation, and which go together.
//!
//! A row is *free* if it has a value and nothing else: no holder, sharer or before-image. Rows that
//! expire by different horizons are in different *lanes*, so that a whole file expires at once.

use leaseflow_machines::Records;
use leaseflow_protocol::expiry::kept_until_ms;
use leaseflow_protocol::id::split_date;
use leaseflow_protocol::{Extras, FencingToken, Space, Stamp, Tenure};
use serde::{Deserialize, Serialize};

use crate::storage::table::rows::Stem;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Lane {
    Ids,
    Lasting,
    Expiring,
}

impl Lane {
    pub(super) const ALL: [Self; 3] = [Self::Ids, Self::Lasting, Self::Expiring];

    pub(super) fn space(self) -> Space {
        if self == Self::Ids { Space::Id } else { Space::User }
    }

    /// Its rows that are dated before this, and are below the low-water mark, are obsolete.
    pub(super) fn horizon_ms(self, records: &Records) -> u64 {
        match self {
            Self::Ids => records.ids_forgotten_before_ms(),
            Self::Lasting => 0,
            Self::Expiring => records.expired_before_ms(),
        }
    }
}

/// The deadline of any row, free or not. `u64::MAX` if it has none.
pub(super) fn deadline_ms_of(row_key: &[u8], row: &[u8]) -> u64 {
    let value = || postcard::from_bytes::<(bool, Stamp, Option<&[u8]>)>(row).ok()?.2;
    let value = row_key.starts_with(&[Space::User as u8]).then(value).flatten();
    value.and_then(kept_until_ms).unwrap_or(u64::MAX)
}

/// What a generation notes of a free row.
#[derive(Clone, Copy)]
pub(super) struct Free {
    pub lane: Lane,
    pub token: FencingToken,
    /// An id's date, or a value's deadline.
    pub date_ms: u64,
}

impl Free {
    pub(super) fn of(row_key: &[u8], row: &[u8]) -> Option<Self> {
        let space = row_key.first_chunk().map(|stem: &Stem| stem[0])?;
        if space != Space::Id as u8 && space != Space::User as u8 {
            return None;
        }
        type Row<'a> = (bool, Stamp, Option<&'a [u8]>, Option<Tenure>, Stamp, Extras);
        let (_, Stamp(token, _), value, holder, _, extras): Row = postcard::from_bytes(row).ok()?;
        let value = value.filter(|_| holder.is_none() && extras == Extras::default())?;
        let (lane, date_ms) = if space == Space::Id as u8 {
            (Lane::Ids, split_date(value)?.0)
        } else if let Some(deadline_ms) = kept_until_ms(value) {
            (Lane::Expiring, deadline_ms)
        } else {
            (Lane::Lasting, u64::MAX)
        };
        Some(Self { lane, token, date_ms })
    }
}
