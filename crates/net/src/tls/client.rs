//! Which servers a client of the HTTP ports believes.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
};

use crate::tls::files::{AUTHORITIES_FILE, Error, NODE_FILE, REVOKED_FILE};
use crate::tls::pem_file::PemFile;
use crate::tls::trust::{certified_key, dialing, key_hash, keys_in, provider};

/// How a client reaches HTTP ports. It trusts the authorities in `ca`, or else those
/// in `node_dir`, or else the system's. With `node_dir` it shows that node's certificate.
/// Each connection heeds the `revoked.pem` that is then beside `ca`, or in `node_dir`.
pub fn client_config(ca: Option<&Path>, node_dir: Option<&Path>) -> Result<ClientConfig, Error> {
    let files = [ca.map(Path::to_owned), node_dir.map(|dir| dir.join(AUTHORITIES_FILE))];
    let files: Vec<_> = files.into_iter().flatten().collect();
    let key = || node_dir.map(|dir| certified_key(&PemFile::read(&dir.join(NODE_FILE))?));
    let Some(path) = files.first() else {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        return Ok(dialing(Arc::new(roots), None));
    };
    let roots = Arc::new(PemFile::read(path)?.roots()?);
    let usual = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider()).build();
    let lists = files.iter().map(|file| file.with_file_name(REVOKED_FILE)).collect();
    let verifier = UnlessRevoked { usual: usual.map_err(Error::at(path))?, lists };
    let mut config = dialing(roots, key().transpose()?);
    config.dangerous().set_certificate_verifier(Arc::new(verifier));
    Ok(config)
}

/// A link that leads nowhere is a list that cannot be read.
fn is_absent(list: &Path) -> bool {
    list.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

#[derive(Debug)]
struct UnlessRevoked {
    usual: Arc<WebPkiServerVerifier>,
    lists: Vec<PathBuf>,
}

impl ServerCertVerifier for UnlessRevoked {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        issuers: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        for list in self.lists.iter().filter(|list| !is_absent(list)) {
            let revoked = PemFile::read(list).and_then(|file| keys_in(&file));
            let revoked = revoked.map_err(|error| rustls::Error::General(error.to_string()))?;
            if revoked.contains(&key_hash(own)?) {
                return Err(CertificateError::Revoked.into());
            }
        }
        self.usual.verify_server_cert(own, issuers, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
