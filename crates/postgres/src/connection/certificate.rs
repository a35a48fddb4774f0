//! Checking a server's certificate as libpq does, and not as a browser would.
//!
//! PostgreSQL's manual makes certificates that the web's rules forbid: of version 1, or marked as an
//! authority, and with the host only as their common name. rustls judges every chain that it can.
//! Those two kinds are followed by hand, and only through authorities with no limits on names.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SignatureVerificationAlgorithm, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, OtherError, RootCertStore, SignatureScheme};
use x509_cert::Certificate;
use x509_cert::der::oid::AssociatedOid;
use x509_cert::der::oid::db::{rfc4519, rfc5280};
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::ext::pkix::{
    BasicConstraints, ExtendedKeyUsage, KeyUsage, NameConstraints, SubjectAltName,
};

/// The most authorities that may lie between a server and a root.
const INTERMEDIATES_MAX: u8 = 6;

type Algorithms<'a> = &'a [&'a dyn SignatureVerificationAlgorithm];

/// What a server must prove.
#[derive(Debug)]
pub(crate) struct Trust {
    store: RootCertStore,
    roots: Vec<Certificate>,
    checks_name: bool,
}

impl Trust {
    /// `None` if there is no authority among them.
    pub(crate) fn new(authorities: Vec<CertificateDer>, checks_name: bool) -> Option<Self> {
        let (roots, mut store) = (parse_all(&authorities), RootCertStore::empty());
        store.add_parsable_certificates(authorities);
        (!store.is_empty()).then_some(Self { store, roots, checks_name })
    }

    /// For a certificate that rustls will not judge.
    fn vouches_for(
        &self,
        own: &Certificate,
        sent: &[Certificate],
        now: UnixTime,
        algorithms: Algorithms,
    ) -> bool {
        if !is_fit(own, now) || !may_serve(own) {
            return false;
        }
        if self.roots.contains(own) {
            return true;
        }
        let mut last = own;
        for below in 0..=INTERMEDIATES_MAX {
            let has_issued = |issuer: &&Certificate| {
                issuer.tbs_certificate.subject == last.tbs_certificate.issuer
                    && is_fit(issuer, now)
                    && has_signed(issuer, last, algorithms)
            };
            // A root of version 1 has no way to say that it is an authority.
            let is_old = |root: &Certificate| root.tbs_certificate.extensions.is_none();
            let mut roots = self.roots.iter().filter(has_issued);
            if roots.any(|root| is_old(root) || may_issue(root, below)) {
                return true;
            }
            match sent.iter().filter(|issuer| may_issue(issuer, below)).find(has_issued) {
                Some(issuer) => last = issuer,
                None => break,
            }
        }
        false
    }
}

/// With no `trust`, a server need only have the key of the certificate that it shows.
#[derive(Debug)]
pub(crate) struct Verifier {
    pub trust: Option<Trust>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer,
        intermediates: &[CertificateDer],
        server: &ServerName,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let Some(trust) = &self.trust else { return Ok(ServerCertVerified::assertion()) };
        let (own, sent, all) = (parse(end_entity)?, parse_all(intermediates), self.algorithms.all);
        let verdict = match ParsedCertificate::try_from(end_entity) {
            Ok(parsed) if !is_authority(&own) && !trust.roots.contains(&own) => {
                // rustls does not ask whether an authority's key is for signing certificates.
                let (roots, mut issuers) = (&trust.store, intermediates.to_vec());
                issuers.retain(|der| parse(der).ok().is_none_or(|issuer| may_issue(&issuer, 0)));
                verify_server_cert_signed_by_trust_anchor(&parsed, roots, &issuers, now, all)
                    .map_err(|error| format!(" ({error})"))
            }
            _ => trust.vouches_for(&own, &sent, now, all).then_some(()).ok_or(String::new()),
        };
        let body = &own.tbs_certificate;
        verdict.map_err(|detail| {
            refusal(format!(
                "no trusted authority vouches for its certificate{detail}, which {} issued for {} \
                 to {}; check the dates, and that PGSSLROOTCERT or sslrootcert has that issuer",
                body.issuer, body.validity.not_before, body.validity.not_after
            ))
        })?;
        // rustls holds only alternative names to an authority's limits.
        let is_limited = sent.len() < intermediates.len()
            || sent.iter().any(limits_names)
            || trust.roots.iter().filter(|root| limits_names(root)).any(|root| {
                let issued = |below: &Certificate| {
                    below.tbs_certificate.issuer == root.tbs_certificate.subject
                };
                issued(&own) || sent.iter().any(issued)
            });
        let (host, names) = (server.to_str(), names_for(&own, server, !is_limited));
        if trust.checks_name && !names.iter().any(|name| stands_for(name, server)) {
            return Err(refusal(format!(
                "its certificate is for {names:?}, and not for {host}; put one of those in the URL, \
                 or give the certificate a subjectAltName, or, if that authority vouches only for \
                 this database's servers, say sslmode=verify-ca&sslcheckname=0"
            )));
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let scheme = self.algorithms.mapping.iter().find(|(scheme, _)| *scheme == signed.scheme);
        let algorithms = scheme.map_or(&[][..], |(_, algorithms)| algorithms);
        let is_valid = verifies(&parse(certificate)?, message, signed.signature(), algorithms);
        is_valid
            .then(HandshakeSignatureValid::assertion)
            .ok_or(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let key = parse(certificate)?.tbs_certificate.subject_public_key_info.to_der();
        let key = key.map_err(|_| CertificateError::BadEncoding)?;
        verify_tls13_signature_with_raw_key(message, &key.into(), signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

fn refusal(reason: String) -> rustls::Error {
    rustls::Error::Other(OtherError(Arc::new(io::Error::other(reason))))
}

fn parse(der: &CertificateDer) -> Result<Certificate, CertificateError> {
    Certificate::from_der(der).map_err(|_| CertificateError::BadEncoding)
}

fn parse_all(all: &[CertificateDer]) -> Vec<Certificate> {
    all.iter().filter_map(|der| parse(der).ok()).collect()
}

/// It is in date, may be used for servers, and demands nothing that is not checked here.
fn is_fit(certificate: &Certificate, now: UnixTime) -> bool {
    let body = &certificate.tbs_certificate;
    let [from, until] = [body.validity.not_before, body.validity.not_after]
        .map(|time| time.to_unix_duration().as_secs());
    let known = [BasicConstraints::OID, KeyUsage::OID, ExtendedKeyUsage::OID, SubjectAltName::OID];
    let mut critical = body.extensions.iter().flatten().filter(|extension| extension.critical);
    let is_for_servers =
        |(_, uses): (_, ExtendedKeyUsage)| uses.0.contains(&rfc5280::ID_KP_SERVER_AUTH);
    (from..=until).contains(&now.as_secs())
        && critical.all(|extension| known.contains(&extension.extn_id))
        && body.get().is_ok_and(|uses| uses.is_none_or(is_for_servers))
        && !limits_names(certificate)
}

fn limits_names(certificate: &Certificate) -> bool {
    !matches!(certificate.tbs_certificate.get::<NameConstraints>(), Ok(None))
}

fn is_authority(certificate: &Certificate) -> bool {
    matches!(certificate.tbs_certificate.get(), Ok(Some((_, BasicConstraints { ca: true, .. }))))
}

/// An authority's own key may be only for signing certificates.
fn may_serve(certificate: &Certificate) -> bool {
    let is_for_handshakes = |(_, uses): (_, KeyUsage)| {
        uses.digital_signature() || uses.key_encipherment() || uses.key_agreement()
    };
    certificate.tbs_certificate.get().is_ok_and(|uses| uses.is_none_or(is_for_handshakes))
}

/// With so many other authorities `below` it.
fn may_issue(issuer: &Certificate, below: u8) -> bool {
    let body = &issuer.tbs_certificate;
    let Ok(Some((_, limits))) = body.get::<BasicConstraints>() else { return false };
    limits.ca
        && limits.path_len_constraint.is_none_or(|most| below <= most)
        && body
            .get::<KeyUsage>()
            .is_ok_and(|uses| uses.is_none_or(|(_, uses)| uses.key_cert_sign()))
}

fn has_signed(issuer: &Certificate, certificate: &Certificate, algorithms: Algorithms) -> bool {
    let signature = certificate.signature.raw_bytes();
    let body = certificate.tbs_certificate.to_der();
    body.is_ok_and(|body| verifies(issuer, &body, signature, algorithms))
}

fn verifies(
    signer: &Certificate,
    message: &[u8],
    signature: &[u8],
    algorithms: Algorithms,
) -> bool {
    let key = &signer.tbs_certificate.subject_public_key_info;
    let kind = key.algorithm.to_der().unwrap_or_default();
    algorithms.iter().any(|algorithm| {
        let key = key.subject_public_key.raw_bytes();
        kind.ends_with(&algorithm.public_key_alg_id())
            && algorithm.verify_signature(key, message, signature).is_ok()
    })
}

/// Its alternative names, and its common name if none of those is of the same kind as `server`.
fn names_for(certificate: &Certificate, server: &ServerName, takes_common: bool) -> Vec<String> {
    let body = &certificate.tbs_certificate;
    let Ok(alternatives) = body.get::<SubjectAltName>() else { return Vec::new() };
    let (mut hosts, mut addresses) = (Vec::new(), Vec::new());
    for name in alternatives.into_iter().flat_map(|(_, names)| names.0) {
        match name {
            GeneralName::DnsName(host) => hosts.push(host.to_string()),
            GeneralName::IpAddress(bytes) => {
                let short = <[u8; 4]>::try_from(bytes.as_bytes()).map(IpAddr::from);
                let address = short.or(<[u8; 16]>::try_from(bytes.as_bytes()).map(IpAddr::from));
                addresses.extend(address.map(|address| address.to_string()));
            }
            _ => {}
        }
    }
    let of_its_kind = if matches!(server, ServerName::DnsName(_)) { &hosts } else { &addresses };
    let mut parts = body.subject.0.iter().flat_map(|part| part.0.iter());
    let common = parts.find(|part| part.oid == rfc4519::CN);
    let common = common.filter(|_| takes_common && of_its_kind.is_empty());
    hosts.extend(common.map(|name| String::from_utf8_lossy(name.value.value()).into_owned()));
    [hosts, addresses].concat()
}

/// A `*` stands for the whole of a host's first label.
fn stands_for(name: &str, server: &ServerName) -> bool {
    let host = server.to_str();
    let domain = host.split_once('.').filter(|_| matches!(server, ServerName::DnsName(_)));
    name.eq_ignore_ascii_case(&host)
        || name
            .strip_prefix("*.")
            .zip(domain)
            .is_some_and(|(own, (_, domain))| own.eq_ignore_ascii_case(domain))
}
