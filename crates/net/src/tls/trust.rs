//! From the files in a node's folder to whom it trusts, and how it proves itself.
//!
//! Sessions are never resumed, so every connection shows a certificate that is
//! judged by the files as they are now.

use std::io;
use std::path::Path;
use std::sync::Arc;

use leaseflow_protocol::access::RevokedKeys;
use ring::digest::{SHA256, digest};
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, RootCertStore, ServerConfig};
use x509_cert::Certificate;
use x509_cert::der::Decode;

use crate::tls::files::{AUTHORITIES_FILE, Error, NODE_FILE, NODE_NAME, REVOKED_FILE};
use crate::tls::pem_file::PemFile;
use crate::tls::signatures;

/// A node's folder, as it was at one moment.
#[derive(PartialEq, Eq)]
pub(crate) struct Files {
    node: Result<PemFile, Error>,
    authorities: Result<PemFile, Error>,
    revoked: Result<PemFile, Error>,
}

#[derive(Clone)]
pub(crate) struct Trust {
    pub(crate) for_peers: Arc<ServerConfig>,
    /// Lets a caller in with no certificate.
    pub(crate) for_clients: Arc<ServerConfig>,
    pub(crate) for_dialing: Arc<ClientConfig>,
    /// When the first of the node's certificates expires, or else its authority, in Unix seconds.
    pub(crate) expiry_seconds: Option<u64>,
    chain: Vec<CertificateDer<'static>>,
    roots: Arc<RootCertStore>,
    verifier: Arc<dyn ClientCertVerifier>,
    /// Keys rather than certificates, since anybody can respell an ECDSA signature.
    pub(crate) revoked: Arc<RevokedKeys>,
}

impl Files {
    pub(crate) fn read(dir: &Path) -> Self {
        let [node, authorities, revoked] =
            [NODE_FILE, AUTHORITIES_FILE, REVOKED_FILE].map(|it| PemFile::read(&dir.join(it)));
        Self { node, authorities, revoked }
    }

    fn revoked_keys(&self) -> Result<RevokedKeys, Error> {
        keys_in(&self.revoked.clone()?)
    }
}

impl Trust {
    pub(crate) fn new(files: &Files) -> Result<Self, Error> {
        let trust = Self::with_nothing_revoked(files)?;
        Ok(Self { revoked: Arc::new(files.revoked_keys()?), ..trust })
    }

    fn with_nothing_revoked(files: &Files) -> Result<Self, Error> {
        let (node, authorities) = (files.node.clone()?, files.authorities.clone()?);
        let (key, roots) = (certified_key(&node)?, Arc::new(authorities.roots()?));
        let verifiers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let verifier = verifiers.clone().build().map_err(Error::at(&authorities.path))?;
        let (lenient, chain) = (verifiers.allow_unauthenticated().build(), node.certificates()?);
        Ok(Self {
            for_peers: serving(verifier.clone(), key.clone()),
            for_clients: serving(lenient.map_err(Error::at(&authorities.path))?, key.clone()),
            for_dialing: Arc::new(dialing(roots.clone(), Some(key))),
            expiry_seconds: first_expiry_seconds(&chain)
                .into_iter()
                .chain(authority_expiry_seconds(&chain, authorities.authorities()?))
                .min(),
            chain,
            roots,
            verifier,
            revoked: Arc::default(),
        })
    }

    /// What a running node makes of new `files`, and why it has not taken them all, if it has not.
    /// It forgets no revocation, and hears of new ones whatever is wrong with the other files,
    /// or with the list's other blocks.
    pub(crate) fn updated(&self, files: &Files) -> (Self, Result<(), Error>) {
        let (successor, added) = (self.successor(files), files.revoked_keys());
        let listed = files.revoked.iter().flat_map(PemFile::certificates).flatten();
        let listed = listed.filter_map(|certificate| key_hash(&certificate).ok());
        let revoked = self.revoked.iter().copied().chain(listed).collect();
        let trust =
            Self { revoked: Arc::new(revoked), ..successor.as_ref().unwrap_or(self).clone() };
        (trust, successor.and(added).map(drop))
    }

    /// Fails if `files` would cut the node off from its cluster.
    fn successor(&self, files: &Files) -> Result<Self, Error> {
        let next = Self::with_nothing_revoked(files)?;
        let is_known = |key| self.roots.roots.iter().any(|it| it.subject_public_key_info == key);
        if !next.roots.roots.iter().any(|root| is_known(root.subject_public_key_info.clone())) {
            let reason = "it has none of the authorities that this node trusts, so it may be \
                          another cluster's; if it is right, restart the node";
            return Err(Error::new(&files.authorities.clone()?.path, reason));
        }
        let is_revoked =
            |trust: &Self| key_hash(&trust.chain[0]).is_ok_and(|it| self.revoked.contains(&it));
        let is_older = issued_seconds(&next.chain[0]) < issued_seconds(&self.chain[0]);
        if is_revoked(&next) && !is_revoked(self)
            || is_older && next.vouch_for(&self.chain).is_err()
        {
            let reason =
                "it is from before a revocation or a rotation; if it is right, restart the node";
            return Err(Error::new(&files.node.clone()?.path, reason));
        }
        match (self.vouch_for(&self.chain), next.vouch_for(&next.chain)) {
            (Ok(()), Err(error)) => {
                let reason = format!("the {AUTHORITIES_FILE} beside it turns it away: {error}");
                Err(Error::new(&files.node.clone()?.path, reason))
            }
            _ => Ok(next),
        }
    }

    /// Fails unless `chain` begins with a node's certificate.
    pub(crate) fn check_node(&self, chain: &[CertificateDer<'_>]) -> io::Result<()> {
        let checked = self.vouch_for(chain).and_then(|()| {
            let is_revoked = self.revoked.contains(&key_hash(&chain[0])?);
            if is_revoked { Err(CertificateError::Revoked.into()) } else { Ok(()) }
        });
        checked.map_err(|error| io::Error::new(io::ErrorKind::PermissionDenied, error))
    }

    /// The same, whether or not it is revoked.
    fn vouch_for(&self, chain: &[CertificateDer<'_>]) -> Result<(), rustls::Error> {
        let (own, issuers) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        self.verifier.verify_client_cert(own, issuers, UnixTime::now())?;
        verify_server_name(&ParsedCertificate::try_from(own)?, &node_name())
    }
}

pub(super) fn keys_in(file: &PemFile) -> Result<RevokedKeys, Error> {
    let key = |(index, it)| key_hash(&it).map_err(|error| file.unreadable(index, &error));
    file.revocations()?.into_iter().enumerate().map(key).collect()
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

/// When the last of the `authorities` that vouch for `chain` expires. Nodes ignore that, but other
/// programs' clients do not.
fn authority_expiry_seconds(
    chain: &[CertificateDer<'_>],
    authorities: Vec<CertificateDer<'static>>,
) -> Option<u64> {
    let (own, issuers) = chain.split_first()?;
    let expiry_if_it_vouches = |authority: CertificateDer<'static>| {
        let (expiry, mut roots) = (expiry_seconds(&authority), RootCertStore::empty());
        roots.add(authority).ok()?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider());
        verifier.build().ok()?.verify_client_cert(own, issuers, UnixTime::now()).ok().and(expiry)
    };
    authorities.into_iter().filter_map(expiry_if_it_vouches).max()
}

fn issued_seconds(certificate: &CertificateDer<'_>) -> Option<u64> {
    let validity = Certificate::from_der(certificate).ok()?.tbs_certificate.validity;
    Some(validity.not_before.to_unix_duration().as_secs())
}

fn expiry_seconds(certificate: &CertificateDer<'_>) -> Option<u64> {
    let validity = Certificate::from_der(certificate).ok()?.tbs_certificate.validity;
    Some(validity.not_after.to_unix_duration().as_secs())
}

pub(crate) fn node_name() -> ServerName<'static> {
    NODE_NAME.try_into().expect("it is a DNS name")
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but is small to build")]
pub(super) fn provider() -> Arc<CryptoProvider> {
    // A server that has P-384 prefers it. That has no fast code, and would be most of a handshake.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    let signature_verification_algorithms = *signatures::ALGORITHMS;
    let usual = rustls::crypto::ring::default_provider();
    Arc::new(CryptoProvider { kx_groups, signature_verification_algorithms, ..usual })
}

fn serving(verifier: Arc<dyn ClientCertVerifier>, key: Arc<SingleCertAndKey>) -> Arc<ServerConfig> {
    let builder = ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    let builder = builder.expect("ring has TLS 1.3").with_client_cert_verifier(verifier);
    let mut config = builder.with_cert_resolver(key);
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

pub(super) fn dialing(
    roots: Arc<RootCertStore>,
    key: Option<Arc<SingleCertAndKey>>,
) -> ClientConfig {
    let builder = ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    let builder = builder.expect("ring has TLS 1.3").with_root_certificates(roots);
    let mut config = match key {
        Some(key) => builder.with_client_cert_resolver(key),
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config
}

pub(super) fn certified_key(file: &PemFile) -> Result<Arc<SingleCertAndKey>, Error> {
    let key = file.private_key()?;
    let certified = CertifiedKey::from_der(file.certificates()?, key, &provider());
    Ok(Arc::new(certified.map_err(Error::at(&file.path))?.into()))
}
