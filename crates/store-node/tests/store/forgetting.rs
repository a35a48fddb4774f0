//! Forgotten ids give their disk back, on every replica, with no other load.

use futures::future::join_all;
use leaseflow_contract::{insist, records};
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::store::{RecordRequest, Request, Store};
use leaseflow_protocol::{AfterImage, Key, Space};
use leaseflow_store::Client;

use crate::cluster::{Cluster, sorted_run_bytes};

const IDS: u64 = 200;
const OUTCOME_BYTES: u64 = 32 << 10;

/// With an outcome that does not compress.
async fn decide(client: &Client, date_ms: u64) {
    let key = Key::id(&date_ms.to_string());
    let outcome = (0..OUTCOME_BYTES).map(|_| rand::random::<u8>());
    let value = Vec::from_iter(encode_date(date_ms).into_iter().chain(outcome));
    let mut record = records::put(client, &key, value.into()).await;
    record.pass_to(None);
    let shard = client.layout().shard_of(&key);
    let release = RecordRequest::WriteBack(vec![AfterImage { key, record }].into());
    insist(client, Request::Records(shard, release)).await;
}

async fn forget(client: &Client, before_ms: u64) {
    for shard in client.layout().shards() {
        let request = RecordRequest::ForgetIds { before_ms, cursor: None };
        insist(client, Request::Records(shard, request)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_replica_shrinks_to_the_ids_that_are_kept() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    let client = cluster.client().await;
    let holds_about = |cluster: &Cluster, node: usize, ids: u64| {
        (ids..ids + 10).contains(&(sorted_run_bytes(cluster.directory(node)) / OUTCOME_BYTES))
    };
    join_all((1..=IDS).map(|date_ms| decide(&client, date_ms))).await;
    forget(&client, 1).await;
    cluster.until(|| (0..3).all(|node| holds_about(&cluster, node, IDS))).await;

    cluster.stop([2]);
    forget(&client, IDS - 9).await;
    cluster.until(|| (0..2).all(|node| holds_about(&cluster, node, 10))).await;
    assert_eq!(records::scan_all(&client, Space::Id).await.len(), 10);
    cluster.start([2]).await;
    cluster.until(|| holds_about(&cluster, 2, 10)).await;
}
