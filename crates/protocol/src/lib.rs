//! The words that Leaseflow's parts share.
//!
//! This crate holds types and contracts only: what a [`Key`] and a [`Record`]
//! are, what a client may ask ([`request`]), what a worker may ask of the
//! store ([`store`]) and what it expects of user code ([`workflow`]).

pub mod access;
pub mod admin;
pub mod advice;
pub mod backup;
pub mod batch;
mod bytes;
pub mod id;
mod json;
mod key;
pub mod limits;
pub mod membership;
pub mod number;
pub mod overview;
mod record;
pub mod request;
pub mod store;
mod value;
pub mod workflow;

pub use id::{Id, IdWindow};
pub use json::{Fingerprint, check_json, item_texts, member_text};
pub use key::{Key, SLOT_COUNT, Space};
pub use record::{
    AfterImage, BeforeImage, Extras, FencingToken, Record, SnapshotEpoch, Stamp, Tenure, Version,
};
pub use value::Value;
