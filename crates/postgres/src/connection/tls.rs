//! What libpq's `ssl` parameters ask of a connection.
//!
//! They mean what they do there, but that whoever demands encryption, or gives authorities to trust,
//! gets a server that has proved who it is.

use std::env;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use leaseflow_net::text;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, SupportedProtocolVersion};
use tokio_postgres::config::{ChannelBinding, SslMode, SslNegotiation};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::Error;
use crate::connection::certificate::{Trust, Verifier};
use crate::connection::parameters::Parameters;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Mode {
    Disable,
    Allow,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

const MODES: [(&str, Mode); 6] = [
    ("disable", Mode::Disable),
    ("allow", Mode::Allow),
    ("prefer", Mode::Prefer),
    ("require", Mode::Require),
    ("verify-ca", Mode::VerifyCa),
    ("verify-full", Mode::VerifyFull),
];

const SWITCH: [(&str, bool); 2] = [("0", false), ("1", true)];

#[derive(Clone)]
pub(crate) struct Tls {
    pub connector: MakeRustlsConnect,
    /// What to try next if a server turns the login's own mode away.
    pub fallback: Option<SslMode>,
    /// Whether the server is verified though no `sslmode` was given.
    pub is_strict_unasked: bool,
}

impl Tls {
    /// Takes its parameters, and sets `login` by them. If `is_strict`, the default mode is `require`.
    pub(crate) fn new(
        parameters: &mut Parameters,
        login: &mut tokio_postgres::Config,
        is_strict: bool,
    ) -> Result<Self, Error> {
        let asked = parameters.choose("sslmode", &MODES)?;
        let mode = asked.unwrap_or(if is_strict { Mode::Require } else { Mode::Prefer });
        let bindings = [
            ("disable", ChannelBinding::Disable),
            ("prefer", ChannelBinding::Prefer),
            ("require", ChannelBinding::Require),
        ];
        let binding = parameters.choose("channel_binding", &bindings)?;
        let binding = binding.unwrap_or(ChannelBinding::Prefer);
        let trust = trust(parameters, mode, binding)?;
        let (first, fallback) = match mode {
            _ if trust.is_some() => (SslMode::Require, None),
            Mode::Disable => (SslMode::Disable, None),
            Mode::Allow => (SslMode::Disable, Some(SslMode::Require)),
            Mode::Prefer => (SslMode::Prefer, Some(SslMode::Disable)),
            Mode::Require => (SslMode::Require, None),
            Mode::VerifyCa | Mode::VerifyFull => {
                let advice = "to verify a server, set PGSSLROOTCERT to a file of the certificates \
                              to trust, or to `system`";
                return Err(Error::Refused(advice.to_owned()));
            }
        };
        let ways = [("postgres", SslNegotiation::Postgres), ("direct", SslNegotiation::Direct)];
        let way = parameters.choose("sslnegotiation", &ways)?.unwrap_or(SslNegotiation::Postgres);
        if way == SslNegotiation::Direct && first != SslMode::Require {
            return Err(Error::Refused("sslnegotiation=direct needs sslmode=require".to_owned()));
        }
        login.ssl_mode(first).ssl_negotiation(way).channel_binding(binding);
        let config =
            client_config(parameters, trust, first != SslMode::Disable || fallback.is_some())?;
        let is_strict_unasked = is_strict && asked.is_none();
        Ok(Self { connector: MakeRustlsConnect::new(config), fallback, is_strict_unasked })
    }
}

fn trust(
    parameters: &mut Parameters,
    mode: Mode,
    binding: ChannelBinding,
) -> Result<Option<Trust>, Error> {
    let checks_name = parameters.choose("sslcheckname", &SWITCH)?.unwrap_or(true);
    // One that is empty by mistake must not turn the check off.
    let named = parameters.take_even_if_empty("sslrootcert").map(PathBuf::from);
    let usual = || usual_file("root.crt").filter(|_| mode >= Mode::Require);
    // With channel binding, a server proves itself by the password.
    let needs_proof = mode == Mode::Require && binding != ChannelBinding::Require;
    let system = || needs_proof.then(|| "system".into());
    let Some(source) = named.or_else(usual).or_else(system) else { return Ok(None) };
    let is_system = source.as_os_str() == "system";
    // Anybody can have a public authority's certificate for some name.
    if !checks_name && (is_system || mode != Mode::VerifyCa) {
        let advice = "sslcheckname=0 needs sslmode=verify-ca, and a file of your own authorities";
        return Err(Error::Refused(advice.to_owned()));
    }
    let authorities = if is_system {
        Ok(rustls_native_certs::load_native_certs().certs)
    } else {
        certificates_in(&source)
    };
    let unusable = |why: &dyn Display| {
        Error::Refused(format!(
            "cannot use the root certificates {source:?}: {why}; check PGSSLROOTCERT and sslrootcert"
        ))
    };
    let trust = Trust::new(authorities.map_err(|error| unusable(&error))?, checks_name);
    trust.map(Some).ok_or_else(|| unusable(&"there is no certificate in PEM form"))
}

fn certificates_in(file: &Path) -> Result<Vec<CertificateDer<'static>>, pem::Error> {
    CertificateDer::pem_slice_iter(&text::read(file).map_err(pem::Error::Io)?).collect()
}

fn client_config(
    parameters: &mut Parameters,
    trust: Option<Trust>,
    is_used: bool,
) -> Result<ClientConfig, Error> {
    #[expect(deprecated, reason = "it only lacks post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let verifier = Verifier { trust, algorithms: provider.signature_verification_algorithms };
    let builder = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&versions(parameters)?)
        .map_err(|_| Error::Refused("the URL must allow TLSv1.2 or TLSv1.3".to_owned()))?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier));
    let mut file = |name, usual| parameters.take(name).map(PathBuf::from).or(usual_file(usual));
    let (chain, key) = (file("sslcert", "postgresql.crt"), file("sslkey", "postgresql.key"));
    let mut config = match chain.filter(|_| is_used) {
        None => builder.with_no_client_auth(),
        Some(chain) => {
            let unusable = |why: &dyn Display| {
                Error::Refused(format!(
                    "cannot use the client certificate {chain:?}: {why}; sslcert and sslkey must be \
                     PEM files, the key with no passphrase"
                ))
            };
            let certificates = certificates_in(&chain).map_err(|error| unusable(&error))?;
            let key =
                text::read(key.as_ref().unwrap_or(&chain)).map_err(|error| unusable(&error))?;
            let key = PrivateKeyDer::from_pem_slice(&key).map_err(|error| unusable(&error))?;
            // The usual way would parse the certificate, and refuse one of version 1.
            let signer = builder.crypto_provider().key_provider.load_private_key(key);
            let signer = signer.map_err(|error| unusable(&error))?;
            let own = rustls::sign::CertifiedKey::new(certificates, signer);
            builder.with_client_cert_resolver(Arc::new(rustls::sign::SingleCertAndKey::from(own)))
        }
    };
    config.enable_sni = parameters.choose("sslsni", &SWITCH)?.unwrap_or(true);
    config.alpn_protocols = vec![b"postgresql".to_vec()];
    Ok(config)
}

fn versions(parameters: &mut Parameters) -> Result<Vec<&'static SupportedProtocolVersion>, Error> {
    let minors = [("TLSv1", 0), ("TLSv1.1", 1), ("TLSv1.2", 2), ("TLSv1.3", 3)];
    let least = parameters.choose("ssl_min_protocol_version", &minors)?.unwrap_or(2);
    let most = parameters.choose("ssl_max_protocol_version", &minors)?.unwrap_or(3);
    let all = [(2, &TLS12), (3, &TLS13)].into_iter();
    Ok(all
        .filter(|(minor, _)| (least..=most).contains(minor))
        .map(|(_, version)| version)
        .collect())
}

/// Where libpq looks when no parameter says.
fn usual_file(name: &str) -> Option<PathBuf> {
    Some(env::home_dir()?.join(".postgresql").join(name)).filter(|path| path.exists())
}
