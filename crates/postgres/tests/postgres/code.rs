//! Deployed code is kept apart from the log that every worker replays.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use leaseflow_contract::insist;
use leaseflow_postgres::PostgresStore;
use leaseflow_protocol::Value;
use leaseflow_protocol::membership::{DeploymentId, Note};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use tokio::io::copy;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::io::InspectReader;

use crate::servers::{Servers, open, trusting_names};

const CODE_BYTES: usize = 512 << 10;

fn code(nonce: u64) -> Value {
    let length = CODE_BYTES as u64 + nonce % 2;
    (0..length).map(|place| (place % 251 + nonce) as u8).collect::<Vec<_>>().into()
}

async fn deploy(store: &PostgresStore, nonce: u64, replaces: Option<DeploymentId>) -> Reply {
    let deploy =
        MetaRequest::Deploy { code: code(nonce), nonce, note: Note::default(), replaces, by: None };
    insist(store, Request::Meta(deploy)).await
}

/// A URL that leads to the primary, and a count of the bytes that it has sent that way.
async fn metered(servers: &Servers) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = leaseflow_cluster::postgres::url([listener.local_addr().unwrap()]);
    let (primary, sent) = (servers.primary().peer_address, Arc::new(AtomicUsize::new(0)));
    let counter = sent.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut from_client, mut to_client) = client.into_split();
            let (from_server, mut to_server) =
                TcpStream::connect(primary).await.unwrap().into_split();
            let counter = counter.clone();
            let count = move |bytes: &[u8]| _ = counter.fetch_add(bytes.len(), Ordering::Relaxed);
            let mut from_server = InspectReader::new(from_server, count);
            tokio::spawn(async move { copy(&mut from_client, &mut to_server).await });
            tokio::spawn(async move { copy(&mut from_server, &mut to_client).await });
        }
    });
    (url, sent)
}

#[tokio::test]
async fn a_worker_that_connects_fetches_no_code_that_it_did_not_ask_for() {
    let servers = Servers::start().await;
    let store = servers.open().await;
    for nonce in 1..=8 {
        deploy(&store, nonce, None).await;
    }
    let (url, sent) = metered(&servers).await;
    let newcomer = open(&trusting_names(vec![url])).await.unwrap();
    insist(&newcomer, Request::Meta(MetaRequest::View)).await;
    let sent_bytes = sent.load(Ordering::Relaxed);
    assert!(sent_bytes < CODE_BYTES, "it was sent {sent_bytes} bytes");

    for number in 1..=8 {
        let found = insist(&newcomer, Request::Meta(MetaRequest::Code(DeploymentId(number)))).await;
        assert!(found == Reply::Code(Some(code(number))), "deployment {number}");
    }
}

#[tokio::test]
async fn code_is_deleted_once_no_deployment_has_it() {
    let servers = Servers::start().await;
    let store = servers.open().await;
    for nonce in (1..=10).chain([10]) {
        deploy(&store, nonce, None).await;
    }
    assert_eq!(deploy(&store, 11, Some(DeploymentId(1))).await, Reply::Done);

    let kept = servers.primary().sql("select count(*) from leaseflow.code where key <> 0").await;
    assert_eq!(kept.unwrap().unwrap(), "8");
    let code_of = |number| insist(&store, Request::Meta(MetaRequest::Code(DeploymentId(number))));
    assert_eq!(code_of(2).await, Reply::Code(None));
    assert!(code_of(3).await == Reply::Code(Some(code(3))));
}
