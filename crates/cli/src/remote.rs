//! The flags that every client command shares.

use std::time::Duration;

use anyhow::{Result, bail};
use leaseflow_client::{Client, Code, Credentials, Error};

/// Which cluster to talk to.
#[derive(Debug, clap::Args)]
pub(crate) struct Remote {
    /// A worker's URL. With several, separated by commas, any one that answers will do.
    #[arg(
        long = "url",
        value_name = "URL",
        env = "LEASEFLOW_URL",
        value_delimiter = ',',
        default_value = "http://127.0.0.1:7400"
    )]
    pub(crate) urls: Vec<String>,
    /// How long to wait for each answer, retries included.
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    timeout_ms: u64,
    #[command(flatten)]
    pub(crate) credentials: Credentials,
}

impl Remote {
    pub(crate) fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }

    pub(crate) async fn connect(&self) -> Result<Client> {
        let has_both = self.credentials.token.is_some() && self.credentials.tls_dir.is_some();
        let client = match Client::connect_with(&self.urls, &self.credentials).await {
            Err(Error::Refused(it)) if has_both && it.code == Code::Unauthenticated => bail!(
                "{}; to use the certificate in --tls-dir instead, unset LEASEFLOW_TOKEN",
                it.message
            ),
            connected => connected?,
        };
        client.check_is_of_one_cluster().await?;
        Ok(client.with_timeout(self.timeout()))
    }

    /// A client for each URL, which asks that worker first.
    pub(crate) async fn connect_to_each(&self) -> Result<Vec<Client>> {
        let client = self.connect().await?;
        Ok((0..self.urls.len()).map(|turn| client.shifted(turn)).collect())
    }
}
