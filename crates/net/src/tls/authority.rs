//! A cluster's certificate authority, which is a folder.
//!
//! ```text
//! ca.key            signs new certificates; no node needs it
//! ca.pem            every trusted authority, the newest first; for clients too
//! revoked.pem
//! issued/NAME.pem   every certificate that NAME was ever given
//! nodes/NAME/       what to copy to that node
//! ```
//!
//! Each file is replaced whole, so a node may read its folder at any time.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SignatureAlgorithm,
};
use rustls::pki_types::{CertificateDer, DnsName, ServerName};
use tempfile::NamedTempFile;
use time::{Duration, OffsetDateTime};
use x509_cert::der::{self, Decode};
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::{Certificate, TbsCertificate};

use crate::tls::files::{AUTHORITIES_FILE, Error, NODE_FILE, NODE_NAME, REVOKED_FILE};
use crate::tls::pem_file::{PemFile, encode};
use crate::tls::trust::{key_hash, keys_in};

const KEY_FILE: &str = "ca.key";
const AUTHORITY_DAYS: u16 = 20 * 365;
/// A certificate is good at once, even on a machine whose clock is behind.
const CLOCK_SLACK: Duration = Duration::days(1);
/// rcgen's default is P-384, for which ring has no fast code. Nodes make handshakes by
/// the hundred as they start, and with that a cluster could not start on one core.
const KEY_KIND: &SignatureAlgorithm = &PKCS_ECDSA_P256_SHA256;
const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// Issues and revokes the certificates of one cluster.
#[derive(Debug)]
pub struct Authority {
    dir: PathBuf,
}

impl Authority {
    /// The authority that is, or will be, in `dir`.
    pub fn at(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into() }
    }

    /// The file that clients should trust.
    pub fn ca_file(&self) -> PathBuf {
        self.dir.join(AUTHORITIES_FILE)
    }

    /// The folder of the node `name`.
    pub fn node_dir(&self, name: &str) -> PathBuf {
        self.dir.join("nodes").join(name)
    }

    /// Whether it has been made.
    pub fn exists(&self) -> bool {
        [AUTHORITIES_FILE, KEY_FILE, "issued"].iter().any(|name| self.dir.join(name).exists())
    }

    /// Fails if no certificate can have this name, or one of these hosts.
    pub fn check(&self, name: &str, hosts: &[String]) -> Result<(), Error> {
        self.issued_file(name)?;
        let is_sound = |host: &str| match host.strip_prefix("*.") {
            Some(domain) => DnsName::try_from(domain).is_ok(),
            None => ServerName::try_from(host).is_ok(),
        };
        hosts.iter().find(|host| host.ends_with('.') || !is_sound(host)).map_or(Ok(()), |host| {
            let reason = "a host is an IP address or a DNS name, with no scheme, port, brackets, \
                          space or last dot, and commas part them";
            Err(Error::new(Path::new(&format!("the host {host:?}")), reason))
        })
    }

    /// Those in the last certificate that `name` was given, if any.
    pub fn hosts_of(&self, name: &str) -> Result<Vec<String>, Error> {
        let file = self.issued_file(name)?;
        let Some(last) = certificates_if_any(&file)?.pop() else { return Ok(Vec::new()) };
        let names = contents(&last).and_then(|it| it.get::<SubjectAltName>());
        let host = |name| match name {
            GeneralName::DnsName(name) => Some(name.to_string()).filter(|it| it != NODE_NAME),
            GeneralName::IpAddress(bytes) => {
                let short = <[u8; 4]>::try_from(bytes.as_bytes()).map(IpAddr::from);
                let long = <[u8; 16]>::try_from(bytes.as_bytes()).map(IpAddr::from);
                Some(short.or(long).ok()?.to_string())
            }
            _ => None,
        };
        let names = names.map_err(Error::at(&file))?.into_iter().flat_map(|(_, names)| names.0);
        Ok(names.filter_map(host).collect())
    }

    /// Gives `name` a new key and certificate, for the names and IP addresses by which
    /// clients reach it. Makes the authority first if there is none.
    pub fn issue(&self, name: &str, hosts: &[String], days: u16) -> Result<(), Error> {
        self.check(name, hosts)?;
        let (issued, dir) = (self.issued_file(name)?, self.node_dir(name));
        fs::create_dir_all(&self.dir).map_err(Error::at(&self.dir))?;
        let _lock = self.lock()?;
        if !self.exists() {
            write(&self.dir.join(REVOKED_FILE), "", PUBLIC)?;
            self.begin_before(&[])?;
        }
        let issuer = self.issuer()?;

        let names = [hosts, &[NODE_NAME.to_owned()]].concat();
        let mut parameters = CertificateParams::new(names).map_err(Error::at(&dir))?;
        describe(&mut parameters, name, days);
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate_for(KEY_KIND).map_err(Error::at(&dir))?;
        let certificate = parameters.signed_by(&key, &issuer).map_err(Error::at(&dir))?.pem();

        self.copy_trust_to(&dir)?;
        write(&issued, &(encode(&certificates_if_any(&issued)?) + &certificate), PUBLIC)?;
        write(&dir.join(NODE_FILE), &(certificate + &key.serialize_pem()), SECRET)
    }

    /// Revokes every certificate that `name` has been given so far.
    pub fn revoke(&self, name: &str) -> Result<(), Error> {
        let (_lock, list) = (self.lock()?, self.dir.join(REVOKED_FILE));
        let (mut revoked, issued) = (revocable(&list)?, self.issued_file(name)?);
        let given = revocable(&issued)?;
        if given.is_empty() {
            return Err(Error::new(&issued, "it has no certificate"));
        }
        revoked.retain(|certificate| !given.contains(certificate));
        write(&list, &encode(&[revoked, given].concat()), PUBLIC)?;
        self.copy_trust_to_all()
    }

    /// Signs with a new key from now on. What the old ones signed is still trusted.
    pub fn rotate(&self) -> Result<(), Error> {
        let _lock = self.lock()?;
        // This also shows that it is an authority's folder, and not a node's or a client's.
        self.node_dirs()?;
        revocable(&self.dir.join(REVOKED_FILE))?;
        self.begin_before(&PemFile::read(&self.ca_file())?.authorities()?)?;
        self.copy_trust_to_all()
    }

    /// Stops trusting every authority but the newest. Fails while that would shut a node out.
    pub fn retire(&self) -> Result<(), Error> {
        let _lock = self.lock()?;
        let (_, newest) = self.signer()?;
        let signer = contents(&newest).map_err(Error::at(&self.ca_file()))?.subject;
        let revoked = keys_in(&PemFile::read(&self.dir.join(REVOKED_FILE))?)?;
        let is_good =
            |it: &CertificateDer<'_>| !key_hash(it).is_ok_and(|key| revoked.contains(&key));
        let mut behind = Vec::new();
        for file in entries(&self.dir.join("issued"))? {
            let name = file.file_name().and_then(|name| name.to_str()?.strip_suffix(".pem"));
            if let Some(name) = name.filter(|name| !name.starts_with('.'))
                && let Some(last) = certificates(&file)?.pop().filter(is_good)
                && contents(&last).map_err(Error::at(&file))?.issuer != signer
            {
                behind.push(name.to_owned());
            }
        }
        if !behind.is_empty() {
            let reason = format!(
                "that would shut out {}; `certs issue` to each, or `certs revoke` one that is gone",
                behind.join(", ")
            );
            return Err(Error::new(Path::new("only the newest authority"), reason));
        }
        write(&self.ca_file(), &encode(&[newest]), PUBLIC)?;
        self.copy_trust_to_all()
    }

    pub(crate) fn issuer(&self) -> Result<Issuer<'static, KeyPair>, Error> {
        let (key, _) = self.signer()?;
        Ok(Issuer::new(authority_parameters(&key), key))
    }

    /// The key that signs, and its own certificate.
    fn signer(&self) -> Result<(KeyPair, CertificateDer<'static>), Error> {
        let file = self.dir.join(KEY_FILE);
        let key = KeyPair::try_from(&PemFile::read(&file)?.private_key()?);
        let key = key.map_err(|_| Error::new(&file, "it has no private key"))?;
        let has_key = |it: TbsCertificate| {
            it.subject_public_key_info.subject_public_key.raw_bytes() == key.public_key_raw()
        };
        let mut trusted = PemFile::read(&self.ca_file())?.authorities()?.into_iter();
        let own = trusted.find(|certificate| contents(certificate).is_ok_and(has_key));
        let untrusted = "it is the key of no authority in ca.pem; put the right one back, or begin \
                         another with `certs rotate`";
        Ok((key, own.ok_or_else(|| Error::new(&file, untrusted))?))
    }

    fn begin_before(&self, older: &[CertificateDer<'_>]) -> Result<(), Error> {
        let key = KeyPair::generate_for(KEY_KIND).map_err(Error::at(&self.dir))?;
        let own = authority_parameters(&key).self_signed(&key).map_err(Error::at(&self.dir))?;
        write(&self.dir.join(KEY_FILE), &key.serialize_pem(), SECRET)?;
        write(&self.ca_file(), &(own.pem() + &encode(older)), PUBLIC)
    }

    /// Or one of two revocations at once would be lost.
    fn lock(&self) -> Result<File, Error> {
        let lock = File::create(self.dir.join(".lock"));
        lock.and_then(|lock| lock.lock().map(|()| lock)).map_err(Error::at(&self.dir))
    }

    fn issued_file(&self, name: &str) -> Result<PathBuf, Error> {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        if name.is_empty() || name.starts_with('.') || !name.chars().all(is_plain) {
            let reason = "a node's name is made of letters, digits, `-`, `_` and `.`";
            return Err(Error::new(Path::new(name), reason));
        }
        Ok(self.dir.join("issued").join(format!("{name}.pem")))
    }

    fn node_dirs(&self) -> Result<Vec<PathBuf>, Error> {
        Ok(entries(&self.dir.join("nodes"))?.into_iter().filter(|path| path.is_dir()).collect())
    }

    fn copy_trust_to_all(&self) -> Result<(), Error> {
        self.node_dirs()?.iter().try_for_each(|dir| self.copy_trust_to(dir))
    }

    /// Fails rather than give a node what it would refuse.
    fn copy_trust_to(&self, node_dir: &Path) -> Result<(), Error> {
        let (trusted, revoked) =
            (PemFile::read(&self.ca_file())?, revocable(&self.dir.join(REVOKED_FILE))?);
        trusted.roots()?;
        write(&node_dir.join(AUTHORITIES_FILE), &encode(&trusted.authorities()?), PUBLIC)?;
        write(&node_dir.join(REVOKED_FILE), &encode(&revoked), PUBLIC)
    }
}

/// The name follows from the key, so that two authorities never share one.
fn authority_parameters(key: &KeyPair) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    let bytes = key.public_key_raw().iter().rev().take(8);
    let tag = bytes.fold(0_u64, |tag, byte| tag << 8 | u64::from(*byte));
    describe(&mut parameters, &format!("Leaseflow authority {tag:016x}"), AUTHORITY_DAYS);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

fn describe(parameters: &mut CertificateParams, name: &str, days: u16) {
    let now = OffsetDateTime::now_utc();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.not_before = now - CLOCK_SLACK;
    parameters.not_after = now + Duration::days(days.into());
}

fn contents(certificate: &CertificateDer<'_>) -> der::Result<TbsCertificate> {
    Ok(Certificate::from_der(certificate)?.tbs_certificate)
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    PemFile::read(path)?.certificates()
}

/// Its certificates, if a node would take the file as its list of revocations.
fn revocable(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let file = PemFile::read(path)?;
    keys_in(&file).and_then(|_| file.certificates())
}

fn certificates_if_any(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    if path.exists() { certificates(path) } else { Ok(Vec::new()) }
}

fn entries(dir: &Path) -> Result<BTreeSet<PathBuf>, Error> {
    let paths = fs::read_dir(dir).and_then(|all| all.map(|entry| Ok(entry?.path())).collect());
    paths.map_err(Error::at(dir))
}

fn write(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let replace = || -> io::Result<()> {
        let dir = path.parent().unwrap_or(path);
        fs::create_dir_all(dir)?;
        let mut draft = NamedTempFile::new_in(dir)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        draft.as_file().sync_all()?;
        Ok(draft.persist(path).map(drop)?)
    };
    replace().map_err(Error::at(path))
}
