//! Reading the store directly, with no lease: one record, a listing or a snapshot.

pub(crate) mod catching_up;
pub(crate) mod cutting_off;
pub(crate) mod listing;
pub(crate) mod loaded;
pub(crate) mod outage;
pub(crate) mod records;
pub(crate) mod scan_range;
pub(crate) mod snapshot;
mod turns;

use std::sync::atomic::AtomicU64;

use self::catching_up::Connections;
use self::turns::Turns;
use crate::shared_chore::SharedChore;

/// What one worker's reads share, so that the store's work does not grow with their number.
#[derive(Default)]
pub(crate) struct Reads {
    /// Each takes a core of every record group.
    pages: Turns,
    values: Turns,
    journals: Turns,
    /// Each first page needs it.
    catching_up: SharedChore,
    /// A page needs it, and then the other, if one of its keys has newly expired.
    cutting_off: SharedChore,
    /// The last deadline that had passed before both were last done.
    final_ms: AtomicU64,
    connections: Connections,
}
