//! A worker's tasks and threads, and which work runs on which.

pub(crate) mod nap;
pub(crate) mod offload;
pub(crate) mod sandboxes;
pub(crate) mod stand_in;
pub(crate) mod tasks;
