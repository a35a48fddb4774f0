//! The tables: creating them, knowing whose they are, and bringing them up to date.

pub(crate) mod identity;
pub(crate) mod migrations;
pub(crate) mod soundness;
pub(crate) mod version;
