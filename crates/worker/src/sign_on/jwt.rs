//! Checking a JWT's signature and its times, with `jsonwebtoken` over `ring`.
//!
//! Only signatures by a public key are taken, so `none` and the HMACs are refused.

use jsonwebtoken::crypto::{CryptoProvider, JwtVerifier, KeyUtils};
use jsonwebtoken::errors::{Error, ErrorKind};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::signature::{self, Verifier};
use jsonwebtoken::{Algorithm, DecodingKey, DecodingKeyKind, Header, Validation, dangerous};
use leaseflow_protocol::request::{Code, Problem};
use ring::signature::{self as by_ring, RsaPublicKeyComponents, UnparsedPublicKey};
use serde::Deserialize;

pub(super) type Claims = serde_json::Map<String, serde_json::Value>;

static RING: CryptoProvider = CryptoProvider {
    signer_factory: |_, _| Err(ErrorKind::InvalidAlgorithm.into()),
    verifier_factory: verifier,
    key_utils: KeyUtils::new_unimplemented(),
};

/// One that nobody has vouched for yet.
pub(super) struct Unchecked<'a> {
    text: &'a str,
    header: Header,
    pub issuer: String,
}

impl<'a> Unchecked<'a> {
    pub(super) fn parse(text: &'a str) -> Result<Self, Problem> {
        #[derive(Deserialize)]
        struct Origin {
            iss: String,
        }
        let parsed = dangerous::insecure_decode::<Origin>(text);
        let parsed = parsed.map_err(|_| rejected("it is no signed JWT that names its issuer"))?;
        Ok(Self { text, header: parsed.header, issuer: parsed.claims.iss })
    }

    pub(super) fn key_id(&self) -> Option<&str> {
        self.header.kid.as_deref()
    }

    /// Gives its claims if one of its issuer's `keys` signed it, and its time has come.
    pub(super) fn check(&self, keys: &[Jwk]) -> Result<Claims, Problem> {
        _ = RING.install_default();
        let mut validation = Validation::new(self.header.alg);
        // Each of the issuer's rules has its own audience.
        (validation.validate_aud, validation.validate_nbf) = (false, true);
        let named =
            keys.iter().filter(|it| self.key_id().is_none() || it.common.key_id == self.header.kid);
        let keys = named.filter_map(|key| DecodingKey::from_jwk(key).ok());
        for key in keys.filter(|key| key.family() == self.header.alg.family()) {
            match jsonwebtoken::decode(self.text, &key, &validation).map_err(Error::into_kind) {
                Ok(checked) => return Ok(checked.claims),
                Err(ErrorKind::InvalidSignature | ErrorKind::InvalidAlgorithm) => {}
                Err(ErrorKind::ExpiredSignature) => return Err(rejected("it has expired")),
                Err(ErrorKind::ImmatureSignature) => return Err(rejected("it is not valid yet")),
                Err(_) => return Err(rejected("it is malformed, or has no exp")),
            }
        }
        Err(rejected("no key of its issuer has signed it"))
    }
}

pub(super) fn rejected(why: &str) -> Problem {
    Problem::new(Code::Unauthenticated, format!("the JWT is refused: {why}"))
}

struct RingVerifier(Algorithm, DecodingKey);

fn verifier(algorithm: &Algorithm, key: &DecodingKey) -> Result<Box<dyn JwtVerifier>, Error> {
    Ok(Box::new(RingVerifier(*algorithm, key.clone())))
}

impl JwtVerifier for RingVerifier {
    fn algorithm(&self) -> Algorithm {
        self.0
    }
}

impl Verifier<Vec<u8>> for RingVerifier {
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> Result<(), signature::Error> {
        let verified = match self.1.kind() {
            DecodingKeyKind::RsaModulusExponent { n, e } => {
                let parameters = match self.0 {
                    Algorithm::RS256 => &by_ring::RSA_PKCS1_2048_8192_SHA256,
                    Algorithm::RS384 => &by_ring::RSA_PKCS1_2048_8192_SHA384,
                    Algorithm::RS512 => &by_ring::RSA_PKCS1_2048_8192_SHA512,
                    Algorithm::PS256 => &by_ring::RSA_PSS_2048_8192_SHA256,
                    Algorithm::PS384 => &by_ring::RSA_PSS_2048_8192_SHA384,
                    Algorithm::PS512 => &by_ring::RSA_PSS_2048_8192_SHA512,
                    _ => return Err(signature::Error::new()),
                };
                // Some issuers keep the zero that makes the number positive in DER.
                let n = n.strip_prefix(&[0]).unwrap_or(n);
                RsaPublicKeyComponents { n, e: &e[..] }.verify(parameters, message, signature)
            }
            DecodingKeyKind::SecretOrDer(point) => {
                let curve: &dyn by_ring::VerificationAlgorithm = match self.0 {
                    Algorithm::ES256 => &by_ring::ECDSA_P256_SHA256_FIXED,
                    Algorithm::ES384 => &by_ring::ECDSA_P384_SHA384_FIXED,
                    Algorithm::EdDSA => &by_ring::ED25519,
                    _ => return Err(signature::Error::new()),
                };
                UnparsedPublicKey::new(curve, point).verify(message, signature)
            }
        };
        verified.map_err(|_| signature::Error::new())
    }
}
