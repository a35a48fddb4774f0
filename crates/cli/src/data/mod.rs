//! The commands that read and write a cluster's keys: one, many or all.

pub(crate) mod backup;
pub(crate) mod backup_contents;
pub(crate) mod changes;
pub(crate) mod dead_letters;
pub(crate) mod each;
pub(crate) mod history;
pub(crate) mod import;
pub(crate) mod mirror;
pub(crate) mod read;
pub(crate) mod restore;
pub(crate) mod run;
pub(crate) mod window;
