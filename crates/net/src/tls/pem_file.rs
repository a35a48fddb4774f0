//! Reading a file of certificates and keys.
//!
//! A block that was passed over could be a revocation, so a list of authorities or revocations
//! is refused unless it has only certificates, and perhaps the private keys that came with them.
//! Blocks may share a line, as they do where files with no last newline were joined.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use pem::Pem;
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_cert::der::{Reader, SliceReader};

use crate::text;
use crate::tls::files::Error;

/// One file, as it was at one moment.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct PemFile {
    pub(super) path: PathBuf,
    text: Vec<u8>,
}

impl PemFile {
    pub(super) fn read(path: &Path) -> Result<Self, Error> {
        Ok(Self { path: path.to_owned(), text: text::read(path).map_err(Error::at(path))? })
    }

    /// Whatever else it has, and without the settings of OpenSSL's trusted form.
    pub(super) fn certificates(&self) -> Result<Vec<CertificateDer<'static>>, Error> {
        let blocks = self.blocks()?.into_iter().filter(is_certificate);
        Ok(blocks.map(|block| without_settings(block.contents()).to_vec().into()).collect())
    }

    /// The same, for a file in which nothing may be passed over.
    pub(super) fn list(&self) -> Result<Vec<CertificateDer<'static>>, Error> {
        let certificates = self.certificates()?;
        let is_known = |it: &Pem| is_certificate(it) || is_of_a_key(it) && !certificates.is_empty();
        let Some(other) = self.blocks()?.into_iter().find(|it| !is_known(it)) else {
            return Ok(certificates);
        };
        let reason = format!("it has a block of {}, and only certificates are read", other.tag());
        Err(Error::new(&self.path, reason))
    }

    /// Settings may limit what an authority vouches for, so they cannot be left out.
    pub(super) fn authorities(&self) -> Result<Vec<CertificateDer<'static>>, Error> {
        let has_settings = |it: &Pem| without_settings(it.contents()) != it.contents();
        if self.blocks()?.iter().any(|it| is_certificate(it) && has_settings(it)) {
            let reason = "it has a certificate with OpenSSL's trust settings, which are not read; \
                          `openssl x509 -in FILE` prints one without them";
            return Err(Error::new(&self.path, reason));
        }
        self.list()
    }

    pub(super) fn roots(&self) -> Result<RootCertStore, Error> {
        let mut roots = RootCertStore::empty();
        for (index, certificate) in self.authorities()?.into_iter().enumerate() {
            roots.add(certificate).map_err(|error| self.unreadable(index, &error))?;
        }
        if roots.is_empty() {
            return Err(Error::new(&self.path, "it has no certificate"));
        }
        Ok(roots)
    }

    pub(super) fn private_key(&self) -> Result<PrivateKeyDer<'static>, Error> {
        let mut blocks = self.blocks().into_iter().flatten();
        let key = blocks.find(|block| block.tag().ends_with("PRIVATE KEY"));
        let key = key.and_then(|block| block.into_contents().try_into().ok());
        key.ok_or_else(|| Error::new(&self.path, "it has no private key"))
    }

    pub(super) fn unreadable(&self, index: usize, error: &rustls::Error) -> Error {
        let cause: &dyn Display = match error {
            rustls::Error::InvalidCertificate(cause) => cause,
            other => other,
        };
        Error::new(
            &self.path,
            format!("its certificate number {} cannot be read: {cause}", index + 1),
        )
    }

    /// The parser's own errors quote the text, which may be part of a key.
    fn blocks(&self) -> Result<Vec<Pem>, Error> {
        let malformed = || Error::new(&self.path, "it is not in PEM format");
        let blocks = pem::parse_many(&self.text).map_err(|_| malformed())?;
        let is_in_each = |mark: &[u8]| {
            self.text.windows(mark.len()).filter(|it| *it == mark).count() == blocks.len()
        };
        let is_whole = is_in_each(b"-BEGIN ") && is_in_each(b"-END ") && !self.text.contains(&0);
        is_whole.then_some(blocks).ok_or_else(malformed)
    }
}

fn is_certificate(block: &Pem) -> bool {
    block.tag().ends_with("CERTIFICATE")
}

fn is_of_a_key(block: &Pem) -> bool {
    block.tag().ends_with("PRIVATE KEY") || block.tag().ends_with("PARAMETERS")
}

/// Its first element. What is not DER is left for the certificate's parser to refuse.
fn without_settings(der: &[u8]) -> &[u8] {
    SliceReader::new(der).and_then(|mut reader| reader.tlv_bytes()).unwrap_or(der)
}

pub(super) fn encode(certificates: &[CertificateDer<'_>]) -> String {
    let style = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    let blocks = certificates.iter().map(|it| Pem::new("CERTIFICATE", it.to_vec()));
    blocks.map(|block| pem::encode_config(&block, style)).collect()
}
