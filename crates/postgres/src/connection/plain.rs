//! A connection to a database that is no shard, such as a mirror's.

use std::ops::Deref;

use tokio_postgres::Client;

use crate::Error;
use crate::connection::login::{Connection, Login};
use crate::connection::parameters::{Parameters, defaults_from_environment};
use crate::connection::transfer::in_time;

/// Dropping it closes its socket, which ends any transaction.
pub struct PlainConnection(Connection);

impl PlainConnection {
    /// Logs in to the first of a URL's servers that takes writes. It heeds libpq's variables.
    pub async fn open(url: &str) -> Result<Self, Error> {
        let login = &Login::new(Parameters::parse(url, &defaults_from_environment()?)?, false)?;
        let attempt = |endpoint| {
            in_time(async move {
                let connection = login.open(endpoint).await?;
                // In one round trip, since a pooler may give the next to another session.
                let row =
                    connection.client.query_typed_one("select pg_is_in_recovery()", &[]).await?;
                Ok((!row.try_get::<_, bool>(0)?).then_some(connection))
            })
        };
        let mut failure = Error::Unavailable("none of its servers is a primary".to_owned());
        for server in 0..login.servers.len() {
            match login.at_any_address(server, attempt).await {
                Ok(Some(connection)) => return Ok(Self(connection)),
                Ok(None) => {}
                Err(error) => failure = error.at(&login.label(server)),
            }
        }
        Err(failure)
    }
}

impl Deref for PlainConnection {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.0.client
    }
}
