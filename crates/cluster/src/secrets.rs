//! The certificates and the first token of a local cluster that is secured.
//!
//! They are files of their own, which only their owner can read. Neither
//! `cluster.json` nor any node's command has more than their paths.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use leaseflow_client::{Client, Credentials, Scope, TokenSpec};
use leaseflow_net::tls::Authority;

use crate::{Cluster, Node};

/// Has a node's certificate, but no process.
const OPERATOR: &str = "operator";
const HOSTS: [&str; 2] = ["127.0.0.1", "localhost"];
const CERTIFICATE_DAYS: u16 = 825;

pub(crate) fn authority(dir: &Path) -> Authority {
    Authority::at(dir.join("certs"))
}

impl Cluster {
    /// Where a secured cluster's first token is, whose scope is `admin`.
    pub fn token_file(&self) -> PathBuf {
        self.dir.join("admin.token")
    }

    /// That token and the authority to trust, or nothing if the cluster is open.
    pub fn credentials(&self) -> Credentials {
        let token = fs::read_to_string(self.token_file()).ok().map(|text| text.trim().to_owned());
        let ca = self.spec.secured.then(|| authority(&self.dir).ca_file());
        Credentials { token, ca, tls_dir: None }
    }

    /// A node's certificate, which needs no token and opens peer ports too.
    pub fn operator_dir(&self) -> PathBuf {
        authority(&self.dir).node_dir(OPERATOR)
    }

    pub(crate) fn issue_certificates(&self) -> Result<()> {
        for node in self.nodes().iter().filter(|node| !node.is_postgres()) {
            self.issue_certificate(node)?;
        }
        Ok(authority(&self.dir).issue(OPERATOR, &[], CERTIFICATE_DAYS)?)
    }

    pub(crate) fn issue_certificate(&self, node: &Node) -> Result<()> {
        Ok(authority(&self.dir).issue(&node.name, &HOSTS.map(String::from), CERTIFICATE_DAYS)?)
    }

    pub(crate) async fn make_first_token(&self) -> Result<()> {
        let operator = Credentials { tls_dir: Some(self.operator_dir()), ..Credentials::default() };
        let client = Client::connect_with(self.worker_urls().first(), &operator).await?;
        // An earlier `up` may have made one, and been stopped before it could save it.
        let name = format!("admin-{:04x}", rand::random::<u16>());
        let token = client.create_token(&TokenSpec { name, scopes: vec![Scope::Admin] }).await?;
        let path = self.token_file();
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
        file.and_then(|mut file| writeln!(file, "{token}"))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
