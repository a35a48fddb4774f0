//! Who gets an answer from a peer port, and where a node agrees to listen.

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;

use leaseflow_client::Credentials;
use leaseflow_cluster::{Node, Role};
use leaseflow_net::tls::{NODE_NAME, client_config};
use reqwest::Method;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::Secured;
use crate::harness::{Api, Place, eventually, leaseflow};

/// Greets in a format that never was. Whoever has been let in is told so in words.
async fn is_answered(node: &Node, stream: impl AsyncRead + AsyncWrite) -> bool {
    let (source, sink) = tokio::io::split(stream);
    let mut writer = leaseflow_net::wire::Writer::new(sink);
    match node.role {
        Role::Worker => writer.push(&(0_u32, "cluster", "sender")),
        Role::Store => writer.push(&(*b"lf-store", 0_u32)),
    }
    let mut reader = leaseflow_net::wire::Reader::new(source, 4096);
    writer.flush().await.is_ok() && reader.next::<Result<(), String>>().await.is_ok()
}

async fn opens_peer_port(node: &Node, Credentials { ca, tls_dir, .. }: &Credentials) -> bool {
    let config = client_config(ca.as_deref(), tls_dir.as_deref()).unwrap();
    let stream = TcpStream::connect(node.peer_address).await.unwrap();
    let connecting =
        TlsConnector::from(Arc::new(config)).connect(NODE_NAME.try_into().unwrap(), stream);
    let Ok(stream) = connecting.await else { return false };
    is_answered(node, stream).await
}

async fn opens_http_port(node: &Node, credentials: &Credentials) -> bool {
    let sending = Api::with(node.url.clone(), credentials).request(Method::GET, "/metrics").send();
    sending.await.is_ok_and(|response| response.status().is_success())
}

#[tokio::test]
async fn every_port_of_every_node_turns_away_a_missing_foreign_or_revoked_certificate() {
    let test = Secured::start().await;
    let certs = |arguments: &str| {
        let arguments: Vec<_> = arguments.split(' ').collect();
        leaseflow(&test.place.path(""), &arguments).succeeds()
    };
    let holding =
        |dir: &str| Credentials { tls_dir: Some(test.place.path(dir)), ..test.credentials(None) };
    certs("certs issue worker-0=127.0.0.1 --dir foreign");
    certs("certs issue laptop --dir cluster/certs");
    fs::rename(test.place.path("cluster/certs/nodes/laptop"), test.place.path("stolen")).unwrap();
    let (foreign, stolen) = (holding("foreign/nodes/worker-0"), holding("stolen"));

    for node in test.cluster.nodes() {
        let is_let_in = async || opens_peer_port(node, &stolen).await.then_some(());
        eventually("a node's certificate to be let in", is_let_in).await;
        assert!(opens_http_port(node, &stolen).await, "{}", node.name);
        let in_the_clear = TcpStream::connect(node.peer_address).await.unwrap();
        assert!(!is_answered(node, in_the_clear).await, "{}", node.name);
        for credentials in [&test.credentials(None), &foreign] {
            assert!(!opens_peer_port(node, credentials).await, "{}", node.name);
            assert!(!opens_http_port(node, credentials).await, "{}", node.name);
        }
    }
    certs("certs revoke laptop --dir cluster/certs");
    for node in test.cluster.nodes() {
        let is_shut_out = async || (!opens_http_port(node, &stolen).await).then_some(());
        eventually("the revocation", is_shut_out).await;
        assert!(!opens_peer_port(node, &stolen).await, "{}", node.name);
    }

    let store = test.cluster.node("store-0").unwrap().peer_address;
    let go_on_without = |flags: &[&str]| {
        let command = ["go-on-without", "1", "--accept-data-loss", "--stores", &store.to_string()];
        leaseflow(&test.place.path(""), &[&command, flags].concat())
    };
    go_on_without(&[]).fails_saying("no store node answered");
    go_on_without(&["--tls-dir", "stolen"]).fails_saying("no store node answered");
    go_on_without(&["--tls-dir", "cluster/certs/nodes/operator"])
        .fails_saying("no replica is waiting");
    test.operate(&["run", "increment", r#"{"keys": ["a"]}"#]).succeeds();
}

#[tokio::test]
async fn no_node_listens_beyond_loopback_in_the_clear_unless_told_to() {
    let place = Place::new().await;
    let everywhere = SocketAddr::from(([0, 0, 0, 0], place.base_port));
    let worker = "worker --name w --stores 127.0.0.1:1";
    let markers = tempfile::tempdir_in("/dev/shm").unwrap();
    let store = &format!(
        "store --cluster-id 1 --index 0 --dir store --marker-dir {} --stores 127.0.0.1:1",
        markers.path().display()
    );
    let start = |command: &str, flags: &str| {
        let line = format!("{command} {flags} {everywhere}");
        leaseflow(&place.path(""), &line.split(' ').collect::<Vec<_>>())
    };
    for flag in ["--listen", "--peer-listen"] {
        start(worker, flag).fails_saying("--insecure");
        start(store, flag).fails_saying("--insecure");
    }
    start("dev", "--listen").fails_saying("--insecure");
    start(store, "--create --insecure --listen").succeeds();
}
