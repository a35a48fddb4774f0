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
pub mod history;
pub mod id;
mod index;
mod json;
mod key;
pub mod limits;
pub mod load;
pub mod load_parts;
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
pub mod trial;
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
