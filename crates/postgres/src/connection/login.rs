//! Logging in to the servers that one URL names.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt, stream};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio_postgres::config::SslMode;
use tokio_postgres::error::Severity;
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{AsyncMessage, Client, Config};
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::connection::parameters::{Parameters, Server};
use crate::connection::tls::Tls;
use crate::connection::transfer::{Link, Meter, in_time};

/// One of the addresses of one of a URL's servers.
#[derive(Clone, Copy)]
pub(crate) struct Endpoint {
    pub server: usize,
    pub address: SocketAddr,
}

/// A connection that has logged in.
pub(crate) struct Connection {
    pub client: Client,
    pub meter: Meter,
    /// Set before the reply that the warning came with is delivered.
    pub warning: Arc<Mutex<Option<String>>>,
    /// Dropping this closes the socket, even in the middle of a call.
    _task: AbortOnDropHandle<()>,
}

pub(crate) struct Login {
    pub servers: Vec<Server>,
    pub link: Arc<Link>,
    config: Config,
    tls: Tls,
}

impl Login {
    pub(crate) fn new(mut parameters: Parameters, is_secured: bool) -> Result<Self, Error> {
        let mut config = Config::new();
        config.application_name("leaseflow");
        parameters.take("user").map(|user| config.user(user));
        parameters.take("password").map(|password| config.password(password));
        parameters.take("dbname").map(|name| config.dbname(name));
        parameters.take("options").map(|options| config.options(options));
        let servers = parameters.take_servers()?;
        let is_strict = is_secured && !servers.iter().all(Server::is_loopback);
        let tls = Tls::new(&mut parameters, &mut config, is_strict)?;
        parameters.finish()?;
        Ok(Self { servers, link: Arc::default(), config, tls })
    }

    pub(crate) fn database(&self) -> &str {
        self.config.get_dbname().or(self.config.get_user()).unwrap_or_default()
    }

    pub(crate) fn label(&self, server: usize) -> String {
        format!("{}:{}", self.servers[server].host, self.servers[server].port)
    }

    /// Tries all of a server's addresses at once, since one name may stand for a primary and its
    /// standbys, and any may be silent. Gives the first thing found, or else the most that any has said.
    pub(crate) async fn at_any_address<T, Attempt: Future<Output = Result<Option<T>, Error>>>(
        &self,
        server: usize,
        attempt: impl Fn(Endpoint) -> Attempt,
    ) -> Result<Option<T>, Error> {
        let Server { host, port, .. } = &self.servers[server];
        let lookup = leaseflow_net::names::resolve(host, *port);
        let addresses =
            in_time(lookup.map_err(|error| Error::Unavailable(error.to_string()))).await?;
        let mut attempts: FuturesUnordered<_> =
            addresses.into_iter().map(|address| attempt(Endpoint { server, address })).collect();
        let mut errors = Vec::new();
        while let Some(outcome) = attempts.next().await {
            match outcome {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                Err(error) => errors.push(error),
            }
        }
        let rank = |error: &Error| (matches!(error, Error::Refused(_)), error.to_string());
        errors.into_iter().max_by_key(rank).map_or(Ok(None), Err)
    }

    pub(crate) async fn open(&self, endpoint: Endpoint) -> Result<Connection, Error> {
        match (self.open_with(self.config.get_ssl_mode(), endpoint).await, self.tls.fallback) {
            (Err(Error::Refused(first)), Some(mode)) => {
                self.open_with(mode, endpoint).await.map_err(|second| match second {
                    Error::Refused(second) if second == first => Error::Refused(first),
                    Error::Refused(second) => Error::Refused(format!("{first}; and then {second}")),
                    passing => passing,
                })
            }
            (Err(Error::Refused(reason)), None) if self.tls.is_strict_unasked => {
                Err(Error::Refused(format!(
                    "{reason}. A secured worker verifies a server on another machine: set \
                     PGSSLROOTCERT to its authority, or name a weaker sslmode in the URL"
                )))
            }
            (opened, _) => opened,
        }
    }

    async fn open_with(&self, mode: SslMode, endpoint: Endpoint) -> Result<Connection, Error> {
        let socket = TcpStream::connect(endpoint.address).await;
        let socket = socket.and_then(|socket| socket.set_nodelay(true).and(Ok(socket)));
        let socket = socket.map_err(|error| Error::Unavailable(error.to_string()))?;
        let (meter, socket) = Meter::on(socket, self.link.clone());
        let (mut connector, name) =
            (self.tls.connector.clone(), &self.servers[endpoint.server].name);
        let Ok(tls) = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut connector, name);
        let connected = self.config.clone().ssl_mode(mode).connect_raw(socket, tls).await;
        let (client, mut connection) = connected.map_err(Error::of_login)?;
        let warning = Arc::new(Mutex::new(None));
        let last_warning = warning.clone();
        let task = tokio::spawn(async move {
            let mut messages = stream::poll_fn(|context| connection.poll_message(context));
            while let Some(Ok(message)) = messages.next().await {
                if let AsyncMessage::Notice(notice) = message
                    && notice.parsed_severity() == Some(Severity::Warning)
                {
                    *last_warning.lock() = Some(notice.message().to_owned());
                }
            }
        });
        Ok(Connection { client, meter, warning, _task: AbortOnDropHandle::new(task) })
    }
}
