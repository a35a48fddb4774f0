//! Reading the store directly, with no lease: one record, a listing or a snapshot.

pub(crate) mod catching_up;
pub(crate) mod listing;
pub(crate) mod outage;
pub(crate) mod records;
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
    /// The last deadline that had passed before that was last done.
    caught_up_ms: AtomicU64,
    connections: Connections,
}
