//! From the files in a node's folder to whom it trusts, and how it proves itself.
//!
//! Sessions are never resumed, so every connection shows a certificate that is
//! judged by the files as they are now.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use leaseflow_protocol::access::RevokedKeys;
use ring::digest::{SHA256, digest};
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, RootCertStore, ServerConfig};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;

use crate::text;
use crate::tls::files::{AUTHORITIES_FILE, Error, NODE_FILE, NODE_NAME, REVOKED_FILE};

/// One file, as it was at one moment.
#[derive(Clone, PartialEq, Eq)]
struct Pem {
    path: PathBuf,
    text: Vec<u8>,
}

/// A node's folder, as it was at one moment.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Files {
    node: Pem,
    authorities: Pem,
    revoked: Pem,
}

pub(crate) struct Trust {
    pub(crate) for_peers: Arc<ServerConfig>,
    /// Lets a caller in with no certificate.
    pub(crate) for_clients: Arc<ServerConfig>,
    pub(crate) for_dialing: Arc<ClientConfig>,
    /// When the first of the node's certificates expires, in Unix seconds.
    pub(crate) expiry_seconds: Option<u64>,
    verifier: Arc<dyn ClientCertVerifier>,
    /// Keys rather than certificates, since anybody can respell an ECDSA signature.
    pub(crate) revoked: Arc<RevokedKeys>,
}

impl Files {
    pub(crate) fn read(dir: &Path) -> Result<Self, Error> {
        Ok(Self {
            node: Pem::read(&dir.join(NODE_FILE))?,
            authorities: Pem::read(&dir.join(AUTHORITIES_FILE))?,
            revoked: Pem::read(&dir.join(REVOKED_FILE))?,
        })
    }
}

impl Trust {
    pub(crate) fn new(Files { node, authorities, revoked }: &Files) -> Result<Self, Error> {
        let (key, roots) = (node.certified_key()?, Arc::new(authorities.roots()?));
        let verifiers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let verifier = verifiers.clone().build().map_err(Error::at(&authorities.path))?;
        let lenient = verifiers.allow_unauthenticated().build();
        let revoked_keys: Result<_, _> = revoked.certificates()?.iter().map(key_hash).collect();
        Ok(Self {
            for_peers: serving(verifier.clone(), key.clone()),
            for_clients: serving(lenient.map_err(Error::at(&authorities.path))?, key.clone()),
            for_dialing: Arc::new(dialing(roots, Some(key))),
            expiry_seconds: first_expiry_seconds(&node.certificates()?),
            verifier,
            revoked: Arc::new(revoked_keys.map_err(Error::at(&revoked.path))?),
        })
    }

    /// Fails unless `chain` begins with a node's certificate.
    pub(crate) fn check_node(&self, chain: &[CertificateDer<'_>]) -> io::Result<()> {
        let check = || {
            let (own, issuers) =
                chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
            self.verifier.verify_client_cert(own, issuers, UnixTime::now())?;
            let parsed = ParsedCertificate::try_from(own)?;
            if self.revoked.contains(&key_hash(own)?) {
                return Err(CertificateError::Revoked.into());
            }
            verify_server_name(&parsed, &node_name())
        };
        check().map_err(|error| io::Error::new(io::ErrorKind::PermissionDenied, error))
    }
}

/// How a client reaches HTTP ports. It trusts the authorities in `ca`, or else those
/// in `node_dir`, or else the system's. With `node_dir` it shows that node's certificate.
pub fn client_config(ca: Option<&Path>, node_dir: Option<&Path>) -> Result<ClientConfig, Error> {
    let roots = match ca.map(Path::to_owned).or(node_dir.map(|dir| dir.join(AUTHORITIES_FILE))) {
        Some(path) => Pem::read(&path)?.roots()?,
        None => {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            roots
        }
    };
    let key = node_dir.map(|dir| Pem::read(&dir.join(NODE_FILE))?.certified_key());
    Ok(dialing(Arc::new(roots), key.transpose()?))
}

/// Whether the folder's certificate is like an operator's, which no client accepts from a server.
/// It is false of one that cannot be read, since using that gives a better error.
pub fn names_no_host(node_dir: &Path) -> bool {
    let names = || {
        let chain = Pem::read(&node_dir.join(NODE_FILE)).ok()?.certificates().ok()?;
        let own = Certificate::from_der(chain.first()?).ok()?;
        own.tbs_certificate.get::<SubjectAltName>().ok()?
    };
    names().is_some_and(|(_, SubjectAltName(names))| {
        matches!(&names[..], [GeneralName::DnsName(name)] if name.as_str() == NODE_NAME)
    })
}

/// The SHA-256 of its public key.
pub(crate) fn key_hash(certificate: &CertificateDer<'_>) -> Result<[u8; 32], rustls::Error> {
    let key = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    Ok(digest(&SHA256, &key).as_ref().try_into().expect("SHA-256 has 32 bytes"))
}

/// When the first certificate of `chain` to expire does so, in Unix seconds.
pub(crate) fn first_expiry_seconds(chain: &[CertificateDer<'_>]) -> Option<u64> {
    chain.iter().filter_map(expiry_seconds).min()
}

fn expiry_seconds(certificate: &CertificateDer<'_>) -> Option<u64> {
    let validity = Certificate::from_der(certificate).ok()?.tbs_certificate.validity;
    Some(validity.not_after.to_unix_duration().as_secs())
}

pub(crate) fn node_name() -> ServerName<'static> {
    NODE_NAME.try_into().expect("it is a DNS name")
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but is small to build")]
fn provider() -> Arc<CryptoProvider> {
    // A server that has P-384 prefers it. That has no fast code, and would be most of a handshake.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() })
}

fn serving(verifier: Arc<dyn ClientCertVerifier>, key: Arc<SingleCertAndKey>) -> Arc<ServerConfig> {
    let builder = ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    let builder = builder.expect("ring has TLS 1.3").with_client_cert_verifier(verifier);
    let mut config = builder.with_cert_resolver(key);
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

fn dialing(roots: Arc<RootCertStore>, key: Option<Arc<SingleCertAndKey>>) -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    let builder = builder.expect("ring has TLS 1.3").with_root_certificates(roots);
    let mut config = match key {
        Some(key) => builder.with_client_cert_resolver(key),
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config
}

impl Pem {
    fn read(path: &Path) -> Result<Self, Error> {
        Ok(Self { path: path.to_owned(), text: text::read(path).map_err(Error::at(path))? })
    }

    fn certificates(&self) -> Result<Vec<CertificateDer<'static>>, Error> {
        // The parser's own errors quote the line, which may be part of a key.
        let parsed: Result<_, _> = CertificateDer::pem_slice_iter(&self.text).collect();
        parsed.map_err(|_| Error::new(&self.path, "it is not in PEM format"))
    }

    fn roots(&self) -> Result<RootCertStore, Error> {
        let mut roots = RootCertStore::empty();
        for certificate in self.certificates()? {
            roots.add(certificate).map_err(Error::at(&self.path))?;
        }
        if roots.is_empty() {
            return Err(Error::new(&self.path, "it has no certificate"));
        }
        Ok(roots)
    }

    fn certified_key(&self) -> Result<Arc<SingleCertAndKey>, Error> {
        let key = PrivateKeyDer::from_pem_slice(&self.text);
        let key = key.map_err(|_| Error::new(&self.path, "it has no private key"))?;
        let certified = CertifiedKey::from_der(self.certificates()?, key, &provider());
        Ok(Arc::new(certified.map_err(Error::at(&self.path))?.into()))
    }
}
