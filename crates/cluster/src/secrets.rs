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

use crate::Node;

/// Has a node's certificate, but no process.
const OPERATOR: &str = "operator";
const HOSTS: [&str; 2] = ["127.0.0.1", "localhost"];
const CERTIFICATE_DAYS: u16 = 825;

pub(crate) fn authority(dir: &Path) -> Authority {
    Authority::at(dir.join("certs"))
}

pub(crate) fn token_file(dir: &Path) -> PathBuf {
    dir.join("admin.token")
}

pub(crate) fn credentials(dir: &Path, is_secured: bool) -> Credentials {
    let token = fs::read_to_string(token_file(dir)).ok().map(|text| text.trim().to_owned());
    Credentials {
        token,
        ca: is_secured.then(|| authority(dir).ca_file()),
        ..Credentials::default()
    }
}

pub(crate) fn operator_dir(dir: &Path) -> PathBuf {
    authority(dir).node_dir(OPERATOR)
}

pub(crate) fn issue_certificates(dir: &Path, nodes: &[Node]) -> Result<()> {
    for node in nodes.iter().filter(|node| !node.is_postgres()) {
        issue_certificate(dir, node)?;
    }
    Ok(authority(dir).issue(OPERATOR, &[], CERTIFICATE_DAYS)?)
}

pub(crate) fn issue_certificate(dir: &Path, node: &Node) -> Result<()> {
    Ok(authority(dir).issue(&node.name, &HOSTS.map(String::from), CERTIFICATE_DAYS)?)
}

pub(crate) async fn make_first_token(dir: &Path, worker_urls: &[String]) -> Result<()> {
    let operator = Credentials { tls_dir: Some(operator_dir(dir)), ..Credentials::default() };
    let client = Client::connect_with(worker_urls.first(), &operator).await?;
    // An earlier `up` may have made one, and been stopped before it could save it.
    let name = format!("admin-{:04x}", rand::random::<u16>());
    let token = client.create_token(&TokenSpec::new(name, vec![Scope::Admin])).await?;
    let path = token_file(dir);
    let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
    file.and_then(|mut file| writeln!(file, "{token}"))
        .with_context(|| format!("cannot write {}", path.display()))
}
