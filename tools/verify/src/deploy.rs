//! Deploys the workload as a user would, with `leaseflow deploy`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use leaseflow_client::{Client, Credentials};
use tokio::process::Command;

use crate::workload::{SOURCE, WATCHED_SOURCE};

pub(crate) struct Deployer {
    binary: PathBuf,
    module: PathBuf,
    credentials: Credentials,
}

impl Deployer {
    pub(crate) fn new(binary: &Path, dir: &Path, credentials: Credentials) -> Result<Self> {
        let module = dir.join("workflows.ts");
        std::fs::write(&module, [SOURCE, WATCHED_SOURCE].concat())
            .with_context(|| format!("cannot write {}", module.display()))?;
        Ok(Self { binary: binary.to_owned(), module, credentials })
    }

    /// A deployment replaces the last one whole, so this refuses a cluster that is in use.
    pub(crate) async fn deploy(&self, url: &str) -> Result<()> {
        let workflows =
            Client::connect_with([url], &self.credentials).await?.status().await?.workflows;
        ensure!(
            workflows.iter().all(|name| name.starts_with("verify_")),
            "{url} serves other workflows, which this would replace; use a cluster of its own"
        );
        let mut command = Command::new(&self.binary);
        command.arg("deploy").arg(&self.module).args(["--url", url]).kill_on_drop(true);
        command.envs(self.credentials.environment());
        let output = command.output().await.context("cannot run `leaseflow deploy`")?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "cannot deploy the workload: {}", complaint.trim());
        Ok(())
    }
}
