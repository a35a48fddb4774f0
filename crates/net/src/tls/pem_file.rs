//! Reading a file of certificates and keys.
//!
//! A block that was passed over could be a revocation, so a list of authorities or revocations
//! is refused unless it has only certificates, and perhaps the private keys that came with them.
//!
//! A block begins at the start of a line, or just after another, as where files with no last newline
//! were joined. Any other text is a comment. But it could be revocations in another encoding, so in
//! a list of those it must begin with `#`. The SDKs have the same rules, and the same `samples/`.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use pem::Pem;
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_cert::der::{Reader, SliceReader};

use crate::text;
use crate::tls::files::Error;

/// Any certificate has more characters than this between its markers.
const BODY_CHARACTERS_MIN: usize = 64;

/// What a file has.
struct Contents {
    blocks: Vec<Pem>,
    /// The first line outside the blocks that is not blank, and does not begin with `#`.
    stray_line: Option<usize>,
}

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
    fn list(&self) -> Result<Vec<CertificateDer<'static>>, Error> {
        let certificates = self.certificates()?;
        let is_known = |it: &Pem| is_certificate(it) || is_of_a_key(it) && !certificates.is_empty();
        let Some(other) = self.blocks()?.into_iter().find(|it| !is_known(it)) else {
            return Ok(certificates);
        };
        let reason = format!("it has a block of {}, and only certificates are read", other.tag());
        Err(Error::new(&self.path, reason))
    }

    /// The same, for a file that may have no other text but comments.
    pub(super) fn revocations(&self) -> Result<Vec<CertificateDer<'static>>, Error> {
        let Some(line) = self.contents()?.stray_line else { return self.list() };
        let advice = "if the file is in base64, decode it; begin any comment with #";
        Err(self.malformed(format!("line {line} is neither in a block nor a comment; {advice}")))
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

    fn blocks(&self) -> Result<Vec<Pem>, Error> {
        Ok(self.contents()?.blocks)
    }

    /// No error quotes the text, which may be part of a key.
    fn contents(&self) -> Result<Contents, Error> {
        if self.text.contains(&0) {
            return Err(self.malformed("it has zero bytes; save it as text in UTF-8"));
        }
        let text = String::from_utf8_lossy(&self.text);
        let (mut rest, mut contents) = (&*text, Contents { blocks: Vec::new(), stray_line: None });
        loop {
            rest = rest.trim_start_matches(|it: char| it.is_ascii_whitespace() || it == '\u{feff}');
            let before = &text[..text.len() - rest.len()];
            let number = || before.matches('\n').count() + 1;
            let fault = |what| self.malformed(format!("line {} {what}", number()));
            let (line, next) = rest.split_at(rest.find(['\r', '\n']).unwrap_or(rest.len()));
            if line.is_empty() {
                return Ok(contents);
            } else if line.starts_with("-----BEGIN ") {
                let block;
                (block, rest) = split_block(rest)
                    .ok_or_else(|| fault("begins a block that is damaged or cut short"))?;
                contents.blocks.push(block);
                continue;
            } else if line.starts_with("-----END ") {
                return Err(fault("ends a block that did not begin at the start of a line"));
            } else if has_a_block(line) {
                return Err(fault("has a block after other text; give that a line of its own"));
            } else if !line.starts_with('#') {
                contents.stray_line.get_or_insert_with(number);
            }
            rest = next;
        }
    }

    fn malformed(&self, why: impl Display) -> Error {
        Error::new(&self.path, format!("it is not in PEM format: {why}"))
    }
}

/// The block that `text` begins with, and what follows it.
fn split_block(text: &str) -> Option<(Pem, &str)> {
    let (label, rest) = text.strip_prefix("-----BEGIN ")?.split_once("-----")?;
    let (body, rest) = rest.split_once("-----")?;
    let rest = rest.strip_prefix(&format!("END {label}-----"))?;
    let body: String = body.split_ascii_whitespace().collect();
    match pem::parse(format!("-----BEGIN {label}-----\n{body}\n-----END {label}-----")) {
        Ok(block) => Some((block, rest)),
        // An encrypted key has headers.
        Err(_) if label.ends_with("PRIVATE KEY") => Some((Pem::new(label, []), rest)),
        Err(_) => None,
    }
}

/// As where a file's line breaks were lost. A comment that only names the markers has none.
fn has_a_block(line: &str) -> bool {
    let pieces: Vec<_> = line.split("-----").collect();
    pieces.windows(3).any(|it| {
        it[0].starts_with("BEGIN ")
            && it[1].len() >= BODY_CHARACTERS_MIN
            && it[2].starts_with("END ")
    })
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::trust::keys_in;

    #[test]
    fn each_sample_gives_its_certificates_or_the_cause_of_its_refusal() {
        let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/tls/samples");
        for line in include_str!("samples/expected.txt").lines().filter(|it| !it.starts_with('#')) {
            let row: Vec<_> = line.split(" | ").collect();
            let file = PemFile::read(&dir.join(row[0])).unwrap();
            let counts = [file.authorities().map(|it| it.len()), keys_in(&file).map(|it| it.len())];
            for (count, expected) in counts.into_iter().zip(&row[1..]) {
                let fits = |it: &str| match &count {
                    Ok(count) => count.to_string() == it,
                    Err(error) => it.parse::<usize>().is_err() && error.to_string().contains(it),
                };
                assert!(expected.split(" or ").any(fits), "{line}: {count:?}");
            }
        }
    }
}
