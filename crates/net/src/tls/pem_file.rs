//! Reading a file of certificates and keys.
//!
//! A block that was passed over could be a revocation, so each is read or the file is refused.
//! Blocks may share a line, as they do where files with no last newline were joined.

use std::path::{Path, PathBuf};

use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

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

    pub(super) fn certificates(&self) -> Result<Vec<CertificateDer<'static>>, Error> {
        let blocks = self.blocks("CERTIFICATE");
        let blocks = blocks.ok_or_else(|| Error::new(&self.path, "it is not in PEM format"))?;
        Ok(blocks.map(CertificateDer::from).collect())
    }

    pub(super) fn roots(&self) -> Result<RootCertStore, Error> {
        let mut roots = RootCertStore::empty();
        for certificate in self.certificates()? {
            roots.add(certificate).map_err(Error::at(&self.path))?;
        }
        if roots.is_empty() {
            return Err(Error::new(&self.path, "it has no certificate"));
        }
        Ok(roots)
    }

    pub(super) fn private_key(&self) -> Result<PrivateKeyDer<'static>, Error> {
        let key = self.blocks("PRIVATE KEY").and_then(|mut keys| keys.next()?.try_into().ok());
        key.ok_or_else(|| Error::new(&self.path, "it has no private key"))
    }

    /// The parser's own errors quote the text, which may be part of a key.
    fn blocks(&self, kind: &str) -> Option<impl Iterator<Item = Vec<u8>>> {
        let blocks = pem::parse_many(&self.text).ok()?;
        let is_in_each = |mark: &[u8]| {
            self.text.windows(mark.len()).filter(|it| *it == mark).count() == blocks.len()
        };
        let is_whole = is_in_each(b"-BEGIN ") && is_in_each(b"-END ") && !self.text.contains(&0);
        let wanted = blocks.into_iter().filter(move |block| block.tag().ends_with(kind));
        is_whole.then(|| wanted.map(pem::Pem::into_contents))
    }
}

pub(super) fn encode(certificates: &[CertificateDer<'_>]) -> String {
    let style = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    let blocks = certificates.iter().map(|it| pem::Pem::new("CERTIFICATE", it.to_vec()));
    blocks.map(|block| pem::encode_config(&block, style)).collect()
}
