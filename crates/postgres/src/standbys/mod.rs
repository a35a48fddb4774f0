//! Whether enough of a primary's own standbys have a commit.

pub(crate) mod durability;
pub(crate) mod roll_call;
pub(crate) mod roster;
mod settings;
pub(crate) mod standby_list;
