//! Whom a client trusts, and how it proves itself.
//!
//! A token is sent only over TLS, and only to the URL that was asked for.

use std::fmt;
use std::path::PathBuf;

use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{ClientBuilder, redirect};

use crate::{Error, TokenFile};

/// What a secured cluster asks of a client. The default is enough for an open one.
#[derive(Clone, Default)]
#[cfg_attr(feature = "clap", derive(clap::Args))]
pub struct Credentials {
    /// An access token. Prefer the variable, since other users can see a command line.
    #[cfg_attr(feature = "clap", arg(long, env = "LEASEFLOW_TOKEN", hide_env_values = true))]
    pub token: Option<String>,
    /// A file with a token, or with an issuer's JWT to exchange for one. It is read again when it
    /// changes.
    #[cfg_attr(feature = "clap", arg(long, value_name = "FILE", env = "LEASEFLOW_TOKEN_FILE"))]
    pub token_file: Option<TokenFile>,
    /// A PEM file of the only authorities to trust, in place of the system's.
    #[cfg_attr(feature = "clap", arg(long, value_name = "FILE", env = "LEASEFLOW_CA"))]
    pub ca: Option<PathBuf>,
    /// A node's folder from `leaseflow certs`. With no token, its certificate allows everything.
    #[cfg_attr(feature = "clap", arg(long, value_name = "DIR", env = "LEASEFLOW_TLS_DIR"))]
    pub tls_dir: Option<PathBuf>,
}

impl Credentials {
    /// An HTTP client that uses them, for `url` and others with its scheme. Of a token file, it has
    /// only the token that a [`Client`](crate::Client) last took from that.
    pub fn http(&self, url: &str) -> Result<ClientBuilder, Error> {
        let builder = ClientBuilder::new().no_proxy().redirect(redirect::Policy::none());
        if !url.get(..6).is_some_and(|scheme| scheme.eq_ignore_ascii_case("https:")) {
            return Ok(builder);
        }
        let tls = leaseflow_net::tls::client_config(self.ca.as_deref(), self.tls_dir.as_deref());
        let tls = tls.map_err(|error| Error::Address(error.to_string()))?;
        let mut headers = HeaderMap::new();
        if let Some(token) = self.token.as_deref().map(str::trim).filter(|it| !it.is_empty()) {
            if self.token_file.is_some() {
                let advice = "give a token or a token file, and not both; check LEASEFLOW_TOKEN";
                return Err(Error::Address(advice.into()));
            }
            headers.insert(AUTHORIZATION, authorization(token)?);
        } else if let Some(token) = self.token_file.as_ref().and_then(TokenFile::token) {
            headers.insert(AUTHORIZATION, token);
        }
        Ok(builder.use_preconfigured_tls(tls).https_only(true).default_headers(headers))
    }

    /// The variables that pass them to another `leaseflow` command, unseen by other users.
    pub fn environment(&self) -> impl Iterator<Item = (&'static str, &std::ffi::OsStr)> {
        let token = self.token.as_ref().map(|token| ("LEASEFLOW_TOKEN", token.as_ref()));
        let ca = self.ca.as_ref().map(|file| ("LEASEFLOW_CA", file.as_ref()));
        let tls_dir = self.tls_dir.as_ref().map(|dir| ("LEASEFLOW_TLS_DIR", dir.as_ref()));
        let file = self.token_file.as_ref().map(|it| ("LEASEFLOW_TOKEN_FILE", it.path().as_ref()));
        [token, file, ca, tls_dir].into_iter().flatten()
    }
}

pub(crate) fn authorization(token: &str) -> Result<HeaderValue, Error> {
    let garbled = |_| Error::Address("the token is not one line of text".into());
    let mut value = HeaderValue::try_from(format!("Bearer {token}")).map_err(garbled)?;
    value.set_sensitive(true);
    Ok(value)
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut shown = formatter.debug_struct("Credentials");
        shown.field("ca", &self.ca).field("tls_dir", &self.tls_dir).finish_non_exhaustive()
    }
}
