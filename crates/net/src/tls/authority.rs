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

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SignatureAlgorithm,
};
use tempfile::NamedTempFile;
use time::{Duration, OffsetDateTime};

use crate::tls::files::{AUTHORITIES_FILE, Error, NODE_FILE, NODE_NAME, REVOKED_FILE};

const KEY_FILE: &str = "ca.key";
const AUTHORITY_DAYS: u16 = 20 * 365;
/// A certificate is good at once, even on a machine whose clock is behind.
const CLOCK_SLACK: Duration = Duration::days(1);
/// rcgen's default is P-384, for which ring has no fast code. Nodes make handshakes by
/// the hundred as they start, and with that a cluster could not start on one core.
const KEY_KIND: &SignatureAlgorithm = &PKCS_ECDSA_P256_SHA256;
const PEM_END: &str = "-----END CERTIFICATE-----\n";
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

    /// Gives `name` a new key and certificate, for the names and IP addresses by which
    /// clients reach it. Makes the authority first if there is none.
    pub fn issue(&self, name: &str, hosts: &[String], days: u16) -> Result<(), Error> {
        let (issued, dir) = (self.issued_file(name)?, self.node_dir(name));
        if !self.ca_file().exists() && !self.dir.join(KEY_FILE).exists() {
            write(&self.dir.join(REVOKED_FILE), "", PUBLIC)?;
            self.begin_before("")?;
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

        let earlier = if issued.exists() { read(&issued)? } else { String::new() };
        write(&issued, &(earlier + &certificate), PUBLIC)?;
        write(&dir.join(NODE_FILE), &(certificate + &key.serialize_pem()), SECRET)?;
        self.copy_trust_to(&dir)
    }

    /// Revokes every certificate that `name` has been given so far.
    pub fn revoke(&self, name: &str) -> Result<(), Error> {
        let revoked = self.dir.join(REVOKED_FILE);
        write(&revoked, &(read(&revoked)? + &read(&self.issued_file(name)?)?), PUBLIC)?;
        self.copy_trust_to_all()
    }

    /// Signs with a new key from now on. What the old ones signed is still trusted.
    pub fn rotate(&self) -> Result<(), Error> {
        self.begin_before(&read(&self.ca_file())?)?;
        self.copy_trust_to_all()
    }

    /// Stops trusting every authority but the newest.
    pub fn retire(&self) -> Result<(), Error> {
        let all = read(&self.ca_file())?;
        write(&self.ca_file(), all.split_inclusive(PEM_END).next().unwrap_or(&all), PUBLIC)?;
        self.copy_trust_to_all()
    }

    pub(crate) fn issuer(&self) -> Result<Issuer<'static, KeyPair>, Error> {
        let key_file = self.dir.join(KEY_FILE);
        let signer = KeyPair::from_pem(&read(&key_file)?);
        let signer = signer.map_err(|_| Error::new(&key_file, "it has no private key"))?;
        Ok(Issuer::new(authority_parameters(&signer), signer))
    }

    fn begin_before(&self, older_authorities: &str) -> Result<(), Error> {
        let key = KeyPair::generate_for(KEY_KIND).map_err(Error::at(&self.dir))?;
        let own = authority_parameters(&key).self_signed(&key).map_err(Error::at(&self.dir))?;
        write(&self.dir.join(KEY_FILE), &key.serialize_pem(), SECRET)?;
        write(&self.ca_file(), &(own.pem() + older_authorities), PUBLIC)
    }

    fn issued_file(&self, name: &str) -> Result<PathBuf, Error> {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        if name.is_empty() || name.starts_with('.') || !name.chars().all(is_plain) {
            let reason = "a node's name is made of letters, digits, `-`, `_` and `.`";
            return Err(Error::new(Path::new(name), reason));
        }
        Ok(self.dir.join("issued").join(format!("{name}.pem")))
    }

    fn copy_trust_to_all(&self) -> Result<(), Error> {
        let nodes = self.dir.join("nodes");
        for entry in fs::read_dir(&nodes).map_err(Error::at(&nodes))? {
            self.copy_trust_to(&entry.map_err(Error::at(&nodes))?.path())?;
        }
        Ok(())
    }

    fn copy_trust_to(&self, node_dir: &Path) -> Result<(), Error> {
        let copy = |file| write(&node_dir.join(file), &read(&self.dir.join(file))?, PUBLIC);
        copy(AUTHORITIES_FILE).and_then(|()| copy(REVOKED_FILE))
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

fn read(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(Error::at(path))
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
