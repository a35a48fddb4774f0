//! What the tests of this crate share with those of `leaseflow-store-node`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub use crate::storage::table::generations::traffic::{Traffic, tiny_settings};
use crate::storage::volume::Volume;

const GIB: u64 = 1 << 30;

/// A large disk, and how to set what is free of it.
pub fn dialled(reserve_mib: Option<u64>) -> (Arc<Volume>, impl Fn(u64)) {
    let free_bytes = Arc::new(AtomicU64::new(100 * GIB));
    let shown = free_bytes.clone();
    let gauge = move || Some([100 * GIB, shown.load(Ordering::Relaxed)]);
    let dial = move |bytes| free_bytes.store(bytes, Ordering::Relaxed);
    (Volume::measured_by(reserve_mib, gauge).into(), dial)
}

pub fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var("STORE_SEEDS") else { return usual };
    let (start, end) = seeds.split_once("..").expect("STORE_SEEDS is a range, such as 0..100");
    start.parse().unwrap()..end.parse().unwrap()
}
