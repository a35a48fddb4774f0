//! Reaching one shard's database, on whichever of its servers is the primary.

use std::fmt::Display;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use crate::binding::Binding;
use crate::connection::login::{Endpoint, Login};
use crate::connection::parameters::{Parameters, Server};
use crate::connection::transfer::{Link, REPLY_TIMEOUT, in_time};
use crate::session::Session;
use crate::standbys::durability::Standbys;
use crate::{Config, Durability, Error};

#[derive(Clone)]
pub(crate) struct Database {
    login: Arc<Login>,
    standbys: Option<Arc<Standbys>>,
    is_drill: bool,
}

impl Database {
    pub(crate) fn new(url: &str, config: &Config) -> Result<Self, Error> {
        let login =
            Arc::new(Login::new(Parameters::parse(url, &config.defaults)?, config.is_secured)?);
        let standbys = (config.durability == Durability::Majority).then(|| {
            let roster = config.rosters.of(url, login.servers.len());
            let (is_primary_listed, trusts_names) =
                (config.is_primary_listed, config.trusts_standby_names);
            Arc::new(Standbys { login: login.clone(), is_primary_listed, trusts_names, roster })
        });
        Ok(Self { login, standbys, is_drill: config.is_drill })
    }

    pub(crate) fn link(&self) -> Arc<Link> {
        self.login.link.clone()
    }

    /// The database on each server that the URL names, with no credentials.
    pub(crate) fn addresses(&self) -> Vec<String> {
        let address = |Server { host, port, .. }: &Server| match host.parse::<IpAddr>() {
            Ok(ip) => self.address_at(SocketAddr::new(ip, *port)),
            Err(_) => self.address_at(format!("{}:{port}", host.to_lowercase())),
        };
        self.login.servers.iter().map(address).collect()
    }

    pub(crate) fn address_at(&self, server: impl Display) -> String {
        format!("{server}/{}", self.login.database().escape_debug())
    }

    /// Tries every server at once, and takes the first that can pass a barrier. Asking
    /// each in turn whether it is the primary would stop at a deposed one.
    ///
    /// A refusal is the shard's only if no server that failed to answer can be the primary.
    pub(crate) async fn connect(&self) -> Result<Session, Error> {
        let mut attempts = FuturesUnordered::new();
        for server in 0..self.login.servers.len() {
            attempts.push(async move {
                let opening = self.login.at_any_address(server, |at| self.connect_to(at));
                (self.login.label(server), opening.await)
            });
        }
        let (mut reasons, mut refusals, mut have_all_answered) = (Vec::new(), Vec::new(), true);
        while let Some((server, opened)) = attempts.next().await {
            match opened.map_err(|error| error.at(&server)) {
                Ok(Some(session)) => return Ok(session),
                Ok(None) => reasons.push(format!("{server}: it is a standby")),
                Err(Error::Unavailable(reason)) => {
                    reasons.push(reason);
                    have_all_answered = false;
                }
                Err(refused) => {
                    reasons.push(refused.to_string());
                    refusals.push(refused.to_string());
                }
            }
        }
        reasons.sort();
        // Each is given, since a standby that lags may refuse for another reason than its primary.
        refusals.sort();
        Err(match have_all_answered && !refusals.is_empty() {
            true => Error::Refused(refusals.join("; ")),
            false => Error::Unavailable(reasons.join("; ")),
        })
    }

    pub(crate) async fn connect_bound(&self, binding: &Binding) -> Result<Session, Error> {
        let mut session = self.connect().await?;
        session.bind(binding).await?;
        Ok(session)
    }

    async fn connect_to(&self, endpoint: Endpoint) -> Result<Option<Session>, Error> {
        let deadline = Instant::now() + REPLY_TIMEOUT;
        let beginning = async {
            let connection = self.login.open(endpoint).await?;
            Session::begin(connection, endpoint, self.standbys.clone(), self.is_drill).await
        };
        let Some(mut session) = in_time(beginning).await? else { return Ok(None) };
        timeout_at(deadline, session.call("select", &[])).await.map_err(|_| {
            Error::Unavailable(format!(
                "it is a primary, but confirmed no commit in {REPLY_TIMEOUT:?}; check that enough of \
                 the standbys in synchronous_standby_names follow it, under those names"
            ))
        })??;
        Ok(Some(session))
    }
}
