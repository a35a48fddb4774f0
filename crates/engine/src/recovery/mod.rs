//! The store's housekeeping that workers do for each other: recovering ended tenures, and
//! forgetting old ids. It belongs to no tenure, and any of it may be done twice.

mod forgetting;
mod redo;
mod turns;

pub(crate) use self::forgetting::Forgetting;
pub use self::redo::Redo;
pub(crate) use self::turns::Recoveries;
