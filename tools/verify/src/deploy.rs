//! Deploys the workload as a user would, with `leaseflow deploy`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use leaseflow_client::{Client, Credentials};
use tokio::process::Command;

use crate::workload::{SOURCE, TRIED_SOURCE, WATCHED_SOURCE};

pub(crate) struct Deployer {
    binary: PathBuf,
    module: PathBuf,
    credentials: Credentials,
}

impl Deployer {
    pub(crate) fn new(binary: &Path, dir: &Path, credentials: Credentials) -> Result<Self> {
        let module = dir.join("workflows.ts");
        write_module(&module, 0, false)?;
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
        let deploy = ["deploy", &self.module.to_string_lossy()];
        match self.operate(url, &deploy).await {
            // Stopping it deploys too, and so meets the same fault.
            Err(refusal) if refusal.to_string().contains("trial promote") => {
                self.operate(url, &["trial", "stop"]).await?;
                self.operate(url, &deploy).await
            }
            deployed => deployed,
        }
    }

    /// Gives half of the runs to a module whose `verify_tried` returns `stamp`, which is its message too.
    pub(crate) async fn begin_trial(
        &self,
        url: &str,
        stamp: u64,
        throws: bool,
        compare: bool,
    ) -> Result<()> {
        let (module, message) = (self.module.with_file_name("tried.ts"), stamp.to_string());
        write_module(&module, stamp, throws)?;
        let words =
            ["deploy", &module.to_string_lossy(), "--trial=50", "-m", &message, "--compare"];
        self.operate(url, &words[..words.len() - usize::from(!compare)]).await
    }

    async fn operate(&self, url: &str, words: &[&str]) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(words).args(["--url", url]).kill_on_drop(true);
        command.envs(self.credentials.environment());
        let output = command.output().await.context("cannot run `leaseflow deploy`")?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "cannot deploy the workload: {}", complaint.trim());
        Ok(())
    }
}

fn write_module(path: &Path, stamp: u64, throws: bool) -> Result<()> {
    let constants = format!("const STAMP = {stamp};\nconst THROWS = {throws};\n");
    std::fs::write(path, [SOURCE, WATCHED_SOURCE, &constants, TRIED_SOURCE].concat())
        .with_context(|| format!("cannot write {}", path.display()))
}
