//! The flags that every client command shares.

use std::time::Duration;

use anyhow::Result;
use leaseflow_client::{Client, Credentials};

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
        self.connect_to_follow().await.inspect(Client::keep_to_its_cluster)
    }

    /// For a reader that runs for long, and follows its URLs to a cluster that replaces this one.
    pub(crate) async fn connect_to_follow(&self) -> Result<Client> {
        let client = Client::connect_within(&self.urls, &self.credentials, self.timeout()).await?;
        client.check_is_of_one_cluster().await?;
        Ok(client)
    }

    /// A client for each worker, which asks that one first.
    pub(crate) async fn connect_to_each(&self) -> Result<Vec<Client>> {
        Ok(self.connect().await?.for_each_worker().await)
    }
}
