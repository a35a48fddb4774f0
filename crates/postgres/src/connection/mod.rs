//! Reaching one server as libpq would, and telling a slow one from a silent one.

pub(crate) mod certificate;
pub(crate) mod drill;
pub(crate) mod login;
pub(crate) mod parameters;
pub(crate) mod plain;
pub(crate) mod tls;
pub(crate) mod transfer;
