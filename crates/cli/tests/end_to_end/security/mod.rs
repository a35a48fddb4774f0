//! What a secured cluster turns away, and what even an open one does.

mod data;
mod endpoints;
mod held;
mod ports;
mod restoring;
mod standby;
mod tokens;

use std::fs;

use leaseflow_client::{Client, Credentials};
use leaseflow_cluster::{Cluster, Guard, Spec};

use crate::harness::{Api, BINARY, Finished, Place, STORES, WORKFLOWS, leaseflow};

/// Two workers and three store nodes with TLS, which serve `workflows/main.ts`.
struct Secured {
    cluster: Guard,
    place: Place,
}

impl Secured {
    async fn start() -> Self {
        let place = Place::new().await;
        let flags = vec!["--log=debug,openraft=off".to_owned()];
        let spec = Spec::new(BINARY, place.path("cluster"), 2, STORES, place.base_port);
        Self::of(Spec { worker_flags: flags.clone(), store_flags: flags, ..spec }, place).await
    }

    async fn of(spec: Spec, place: Place) -> Self {
        let spec = Spec { secured: true, ..spec };
        let secured = Self { cluster: Cluster::up(&spec).await.unwrap().down_on_drop(), place };
        secured.operate(&["deploy", WORKFLOWS]).succeeds();
        secured
    }

    fn url(&self, name: &str) -> &str {
        &self.cluster.node(name).unwrap().url
    }

    /// Runs a command at `worker-0`, with a node's certificate and no token.
    fn operate(&self, arguments: &[&str]) -> Finished {
        let dir = self.cluster.operator_dir().display().to_string();
        let flags = ["--url", self.url("worker-0"), "--tls-dir", &dir];
        leaseflow(&self.place.path(""), &[arguments, &flags].concat())
    }

    fn token(&self, name: &str, scopes: &str) -> String {
        self.operate(&["tokens", "create", name, "--scopes", scopes]).succeeds().trim().to_owned()
    }

    fn credentials(&self, token: Option<&str>) -> Credentials {
        Credentials { token: token.map(String::from), ..self.cluster.credentials() }
    }

    fn api(&self, node: &str, token: Option<&str>) -> Api {
        Api::with(self.url(node).to_owned(), &self.credentials(token))
    }

    /// At `worker-1`, which is not where tokens are made and revoked.
    async fn client(&self, token: &str) -> Result<Client, leaseflow_client::Error> {
        let client =
            Client::connect_with([self.url("worker-1")], &self.credentials(Some(token))).await;
        client.map(|client| client.with_timeout(crate::harness::PATIENCE))
    }

    /// Looks through every log, command line and file of the store.
    fn assert_kept_nowhere(&self, secret: &str) {
        let mut paths = vec![self.place.path("cluster")];
        while let Some(path) = paths.pop() {
            if let Ok(entries) = fs::read_dir(&path) {
                paths.extend(entries.flatten().map(|entry| entry.path()));
            } else if let Ok(bytes) = fs::read(&path) {
                assert!(!String::from_utf8_lossy(&bytes).contains(secret), "it is in {path:?}");
            }
        }
    }
}
