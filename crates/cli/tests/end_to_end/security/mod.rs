//! What a secured cluster turns away, and what even an open one does.

mod audit;
mod data;
mod endpoints;
mod expiring;
mod held;
mod ports;
mod prefixes;
mod restoring;
mod sign_on;
mod standby;
mod tokens;
mod trials;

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

    /// Runs a command at `worker-1`, with no credential but what `flags` give.
    fn command(&self, flags: &[&str], arguments: &[&str]) -> Finished {
        self.command_at("worker-1", flags, arguments)
    }

    fn command_at(&self, node: &str, flags: &[&str], arguments: &[&str]) -> Finished {
        let ca = self.cluster.credentials().ca.unwrap().display().to_string();
        let common = ["--url", self.url(node), "--ca", &ca];
        leaseflow(&self.place.path(""), &[arguments, &common, flags].concat())
    }

    /// With a credential that allows everything.
    fn admin(&self) -> Api {
        self.api("worker-0", self.cluster.credentials().token.as_deref())
    }

    /// Replaces a file in one step.
    fn replace(&self, name: &str, text: &str) {
        fs::rename(self.place.write("next", text), self.place.path(name)).unwrap();
    }

    async fn client_by_file(&self, name: &str) -> Client {
        let token_file = Some(self.place.path(name).into_os_string().into());
        let credentials = Credentials { token_file, ..self.credentials(None) };
        let connecting =
            async || Client::connect_with(self.cluster.worker_urls(), &credentials).await.ok();
        crate::harness::eventually("a client", connecting)
            .await
            .with_timeout(crate::harness::PATIENCE)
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
