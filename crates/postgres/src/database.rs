//! Reaching one shard's database, on whichever of its servers is the primary.
//!
//! A connection is either encrypted, to a server that has proved its name, or plain.
//! It never falls back from one to the other.

use std::fmt::Display;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::session::{Session, in_time};
use crate::transfer::{Link, Meter};
use crate::{Config, Durability, Error};

const PORT_DEFAULT: u16 = 5432;
const URL_ADVICE: &str = "give one like postgres://user@host:port,host:port/database";

#[derive(Clone)]
pub(crate) struct Database {
    login: tokio_postgres::Config,
    servers: Vec<(String, u16)>,
    tls: MakeRustlsConnect,
    durability: Durability,
    pub link: Arc<Link>,
}

impl Database {
    pub(crate) fn new(url: &str, config: &Config) -> Result<Self, Error> {
        let mut login: tokio_postgres::Config = with_known_ssl_mode(url)
            .parse()
            .map_err(|error| Error::Refused(format!("{}; {URL_ADVICE}", Error::from(error))))?;
        login.application_name("leaseflow");
        if let (None, Some(password)) = (login.get_password(), &config.password) {
            login.password(password);
        }
        login.ssl_mode(match (&config.root_certificates, login.get_ssl_mode()) {
            (Some(_), _) => SslMode::Require,
            (None, SslMode::Require) => {
                let advice = "for TLS, set PGSSLROOTCERT to a file of the certificates to trust";
                return Err(Error::Refused(advice.to_owned()));
            }
            (None, _) => SslMode::Disable,
        });
        let tls = tls_trusting(config.root_certificates.as_deref()).map_err(|error| {
            Error::Refused(format!(
                "cannot use the root certificates: {error}; check PGSSLROOTCERT"
            ))
        })?;
        let no_servers = || Error::Refused(format!("the URL must name TCP hosts; {URL_ADVICE}"));
        let servers = servers(&login).ok_or_else(no_servers)?;
        Ok(Self { login, servers, tls, durability: config.durability, link: Arc::default() })
    }

    /// The database on each server that the URL names, with no credentials.
    pub(crate) fn addresses(&self) -> Vec<String> {
        let address = |(host, port): &(String, u16)| match host.parse::<IpAddr>() {
            Ok(ip) => self.address_at(SocketAddr::new(ip, *port)),
            Err(_) => self.address_at(format!("{}:{port}", host.to_lowercase())),
        };
        self.servers.iter().map(address).collect()
    }

    pub(crate) fn address_at(&self, server: impl Display) -> String {
        let name = self.login.get_dbname().or(self.login.get_user()).unwrap_or_default();
        format!("{server}/{}", name.escape_debug())
    }

    /// Tries every server at once, and takes the first that can pass a barrier. Asking
    /// each in turn whether it is the primary would stop at a deposed one.
    ///
    /// A refusal is the shard's only if no server that failed to answer can be the primary.
    pub(crate) async fn connect(&self) -> Result<Session, Error> {
        let mut attempts = FuturesUnordered::new();
        for (host, port) in &self.servers {
            attempts.push(async move {
                (format!("{host}:{port}"), in_time(self.connect_to(host, *port)).await)
            });
        }
        let (mut reasons, mut refusal, mut have_all_answered) = (Vec::new(), None, true);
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
                    refusal = Some(refused);
                }
            }
        }
        reasons.sort();
        let refusal = refusal.filter(|_| have_all_answered);
        Err(refusal.unwrap_or_else(|| Error::Unavailable(reasons.join("; "))))
    }

    async fn connect_to(&self, host: &str, port: u16) -> Result<Option<Session>, Error> {
        let (server, socket) = leaseflow_net::names::dial_host(host, port)
            .await
            .and_then(|socket| socket.set_nodelay(true).and(Ok((socket.peer_addr()?, socket))))
            .map_err(|error| Error::Unavailable(error.to_string()))?;
        let tls = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut self.tls.clone(), host)
            .map_err(|error| Error::Refused(format!("{error}; {URL_ADVICE}")))?;
        let (meter, socket) = Meter::on(socket, self.link.clone());
        let (client, connection) = self.login.connect_raw(socket, tls).await?;
        Session::begin(client, connection, server, meter, self.durability).await
    }
}

/// The driver knows no stricter mode than `require`, and here that already verifies in full.
fn with_known_ssl_mode(url: &str) -> String {
    let starts = ['?', '&', ' '];
    let respell = |part: &str| match part.trim_end_matches(starts) {
        setting @ ("sslmode=verify-full" | "sslmode=verify-ca") => {
            part.replace(setting, "sslmode=require")
        }
        _ => part.to_owned(),
    };
    url.split_inclusive(starts).map(respell).collect()
}

fn servers(login: &tokio_postgres::Config) -> Option<Vec<(String, u16)>> {
    let ports = login.get_ports();
    let port = |index| ports.get(index).or(ports.first()).copied().unwrap_or(PORT_DEFAULT);
    let server = |(index, host): (usize, &Host)| match host {
        Host::Tcp(name) => Some((name.clone(), port(index))),
        Host::Unix(_) => None,
    };
    let servers: Vec<_> =
        login.get_hosts().iter().enumerate().map(server).collect::<Option<_>>()?;
    (!servers.is_empty()).then_some(servers)
}

fn tls_trusting(file: Option<&Path>) -> Result<MakeRustlsConnect, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in file.map(CertificateDer::pem_file_iter).transpose()?.into_iter().flatten() {
        roots.add(certificate?)?;
    }
    #[expect(deprecated, reason = "it only lacks post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(MakeRustlsConnect::new(builder.with_root_certificates(roots).with_no_client_auth()))
}
