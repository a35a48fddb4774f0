//! What `archive` and `standby` share: showing how they stand, and waiting while that gets on.

use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use humantime::format_duration;
use leaseflow_client::{Client, Error};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::output;
use crate::remote::Remote;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub(crate) struct StatusArgs {
    /// Print it as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

impl StatusArgs {
    pub(super) async fn print<Status: Serialize>(
        self,
        ask: impl AsyncFnOnce(&Client) -> Result<Status, Error>,
        show: fn(&Status) -> Result<()>,
    ) -> Result<()> {
        let status = ask(&self.remote.connect().await?).await?;
        if !self.json {
            return show(&status);
        }
        Ok(writeln!(output::stdout()?, "{}", serde_json::to_string(&status)?)?)
    }
}

pub(super) fn show_lag(lag_ms: Option<u64>) -> Result<()> {
    let Some(lag) = lag_ms.map(Duration::from_millis) else { return Ok(()) };
    Ok(writeln!(output::stdout()?, "its lag is {}", format_duration(lag))?)
}

/// For work that may take any time, as long as it gets on.
pub(super) struct Patience {
    timeout: Duration,
    reached: Option<u64>,
    moved: Instant,
}

impl Patience {
    pub(super) fn new(remote: &Remote) -> Self {
        Self { timeout: remote.timeout(), reached: None, moved: Instant::now() }
    }

    /// Waits for the next look. It gives false if `reached` has not risen for a whole timeout.
    pub(super) async fn lasts(&mut self, reached: Option<u64>) -> bool {
        if reached > std::mem::replace(&mut self.reached, reached) {
            self.moved = Instant::now();
        }
        let lasts = self.moved.elapsed() < self.timeout;
        sleep(POLL_INTERVAL).await;
        lasts
    }
}
