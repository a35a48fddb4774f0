//! The types and contracts that Leaseflow's crates share. It has no logic of its own to speak of.
//!
//! Start at [`Record`], which is a key's value and its lease. Then [`request`] is what a client may
//! ask of a worker, [`store`] what a worker may ask of the store, [`membership`] how workers join
//! and are expired, and [`workflow`] the boundary with user code. `docs/reference/glossary.md` has the terms.

pub mod access;
pub mod admin;
pub mod advice;
pub mod archive;
pub mod audit;
pub mod backup;
pub mod batch;
mod bytes;
pub mod collection;
pub mod compat;
pub mod expiry;
pub mod failure;
pub mod feed;
pub mod guard;
pub mod id;
mod index;
mod json;
mod key;
pub mod limits;
pub mod load;
pub mod membership;
pub mod number;
pub mod overview;
mod packed;
pub mod portion;
mod prefetch;
mod problem;
mod record;
pub mod request;
pub mod restore;
pub mod self_describing;
pub mod sign_on;
pub mod standby;
pub mod store;
mod tag;
pub mod time;
pub mod totals;
pub mod traces;
pub mod upgrade;
mod value;
pub mod version;
pub mod workflow;

pub use id::{Id, IdWindow};
pub use index::Index;
pub use json::{Fingerprint, check_json, item_texts, measure_string, member_text, on_one_line};
pub use key::{Key, SLOT_COUNT, Space};
pub use packed::{PackedImages, Packer};
pub use prefetch::{Lines, prefetch};
pub use record::{
    AfterImage, BeforeImage, Extras, FencingToken, Record, SnapshotEpoch, Stamp, Tenure, Version,
};
pub use self_describing::is_default;
pub use tag::Tag;
pub use value::Value;

/// A number from `LAB_PLAN`, whose settings take turns. For experiments only.
#[macro_export]
macro_rules! lab {
    ($name:literal) => {{
        static VALUES: std::sync::OnceLock<Vec<Option<u64>>> = std::sync::OnceLock::new();
        let values = VALUES.get_or_init(|| $crate::lab_values($name));
        values[$crate::LAB_SLOT.load(std::sync::atomic::Ordering::Relaxed) % values.len()]
    }};
}

/// Whose turn it is.
pub static LAB_SLOT: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);

/// One for each turn.
pub fn lab_values(name: &str) -> Vec<Option<u64>> {
    use std::time::{Duration, UNIX_EPOCH};
    static STARTED: std::sync::Once = std::sync::Once::new();
    let Ok(plan) = std::env::var("LAB_PLAN") else { return vec![None] };
    STARTED.call_once(|| {
        std::thread::spawn(|| {
            let path = std::env::var("LAB_FILE").unwrap();
            let period: u64 = std::env::var("LAB_PERIOD").unwrap().parse().unwrap();
            let start = loop {
                std::thread::sleep(Duration::from_millis(500));
                if let Some(us) = std::fs::read_to_string(&path).ok().and_then(|it| it.parse().ok()) {
                    break Duration::from_micros(us);
                }
            };
            for slot in 1.. {
                let at = start + Duration::from_secs(period * slot);
                std::thread::sleep(at.saturating_sub(UNIX_EPOCH.elapsed().unwrap()));
                LAB_SLOT.store(slot as usize, std::sync::atomic::Ordering::Relaxed);
            }
        });
    });
    let value = |it: &str| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok();
    plan.split(';').map(|slot| slot.split(' ').find_map(value)).collect()
}
