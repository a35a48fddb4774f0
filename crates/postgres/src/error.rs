//! Why a database could not be used.

use std::error::Error as _;
use std::io;

/// The classes of SQLSTATE for a missing feature, a bad login, a missing database, and forbidden SQL.
const LASTING_CLASSES: [&str; 4] = ["0A", "28", "3D", "42"];

/// Why a database could not be used. No message includes a password.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It may work if it is tried again.
    #[error("{0}")]
    Unavailable(String),
    /// Somebody has to change something first.
    #[error("{0}")]
    Refused(String),
}

impl Error {
    /// Says where it happened.
    pub(crate) fn at(self, place: &str) -> Self {
        match self {
            Self::Unavailable(reason) => Self::Unavailable(format!("{place}: {reason}")),
            Self::Refused(reason) => Self::Refused(format!("{place}: {reason}")),
        }
    }

    /// For an error in the handshake, where what is neither the network's nor the server's will last.
    pub(crate) fn of_login(error: tokio_postgres::Error) -> Self {
        let cause = error.source().and_then(|cause| cause.downcast_ref::<io::Error>());
        let is_of_network = |cause: &io::Error| {
            !matches!(cause.kind(), io::ErrorKind::InvalidData | io::ErrorKind::InvalidInput)
        };
        if error.as_db_error().is_some() || error.is_closed() || cause.is_some_and(is_of_network) {
            return error.into();
        }
        match cause.and_then(|cause| cause.get_ref()?.downcast_ref()) {
            Some(rustls::Error::Other(reason)) => Self::Refused(reason.to_string()),
            _ => Self::Refused(format!(
                "{}; check that the server takes the URL's sslmode, channel_binding and means of \
                 logging in, and that PGPASSWORD is set if it wants a password",
                Self::from(error)
            )),
        }
    }

    pub(crate) fn not_loaded() -> Self {
        let reason =
            "a table has not been loaded; let its restore finish, or run that again if it failed";
        Self::Unavailable(reason.to_owned())
    }

    pub(crate) fn malformed(what: &str) -> Self {
        Self::Refused(format!("{what} is malformed; run one version of Leaseflow on every worker"))
    }
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Self {
        let Some(refusal) = error.as_db_error() else {
            let cause = error.source().map(|cause| format!(": {cause}"));
            return Self::Unavailable(format!("{error}{}", cause.unwrap_or_default()));
        };
        let message = refusal.message();
        if LASTING_CLASSES.iter().any(|class| refusal.code().code().starts_with(class)) {
            Self::Refused(format!(
                "{message}; check the URL, its user's rights and the server's version"
            ))
        } else {
            Self::Unavailable(message.to_owned())
        }
    }
}

/// PostgreSQL has no unsigned numbers. No honest counter gets near the difference.
pub(crate) fn bigint(number: u64) -> Result<i64, Error> {
    number.try_into().map_err(|_| Error::malformed("a number in a request"))
}

/// The inverse of [`bigint`].
pub(crate) fn unsigned<T: TryFrom<i64>>(number: i64) -> Result<T, Error> {
    number.try_into().map_err(|_| Error::malformed("a number in the database"))
}

pub(crate) fn in_shard(index: u16) -> impl Fn(Error) -> Error {
    move |error| error.at(&format!("PostgreSQL shard {index}"))
}
