//! Watch channels, which are tokio's except in a simulation.
//!
//! Tokio wakes their receivers in a random order, and a seed would then not replay.

use openraft::type_config::TypeConfigExt;
use openraft::type_config::alias::WatchSenderOf;

use crate::consensus::Types;

pub(crate) type Sender<T> = WatchSenderOf<Types, T>;

pub(crate) fn sender<T: Send + Sync>(value: T) -> Sender<T> {
    Types::watch_channel(value).0
}
