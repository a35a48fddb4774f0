//! Reads of absent keys, and deletions, leave nothing behind on any replica, with no other load.

use itertools::Itertools;
use leaseflow_contract::insist;
use leaseflow_protocol::store::{Claimed, Listing, RecordRequest, Reply, Request, Store};
use leaseflow_protocol::{AfterImage, Key, Tenure, Value};
use leaseflow_store::Client;

use crate::cluster::{Cluster, sorted_run_bytes};

const KEYS: usize = 20_000;
/// For the files of all a node's groups, with no rows. Even a hundred tombstones add more than 1 KiB.
const EMPTY_BYTES_MAX: u64 = 16 << 10;

/// Claims each key, and frees it with `value`, as a worker would.
async fn leave(client: &Client, prefix: &str, value: Option<Value>) {
    let keys = (0..KEYS).map(|number| Key::user(&format!("{prefix}{number}")));
    for (shard, keys) in keys.into_group_map_by(|key| client.layout().shard_of(key)) {
        for keys in keys.chunks(500) {
            let claim = RecordRequest::claim(Tenure(1), keys.to_vec(), Vec::new());
            let Reply::Claimed(claimed) = insist(client, Request::Records(shard, claim)).await
            else {
                panic!("a claim got another kind of reply")
            };
            let freed = keys.iter().zip(claimed).map(|(key, claimed)| {
                let Claimed::Record(mut record) = claimed else { panic!("{key:?} is held") };
                record.pass_to(None);
                record.value.clone_from(&value);
                AfterImage { key: key.clone(), record }
            });
            insist(client, Request::Records(shard, RecordRequest::WriteBack(freed.collect())))
                .await;
        }
    }
}

async fn read_and_delete(client: &Client) {
    leave(client, "absent:", None).await;
    leave(client, "deleted:", Some("1".into())).await;
    leave(client, "deleted:", None).await;
}

/// A listing gives up after some thousands of rows, and says where to go on.
async fn lists_nothing_at_once(client: &Client) -> bool {
    let mut is_done = true;
    for shard in client.layout().shards() {
        let listing = Listing { prefix: String::new(), start: String::new(), limit: 10 };
        let reply = insist(client, Request::Records(shard, RecordRequest::List(listing))).await;
        let Reply::Keys(page) = reply else { panic!("{reply:?}") };
        assert!(page.keys.is_empty(), "{:?} came back", page.keys);
        is_done &= page.next.is_none();
    }
    is_done
}

async fn until_nothing_is_left(cluster: &Cluster, client: &Client) {
    let is_empty = |node| sorted_run_bytes(cluster.directory(node)) < EMPTY_BYTES_MAX;
    for _ in 0..300 {
        if lists_nothing_at_once(client).await && (0..3).all(is_empty) {
            return;
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    panic!("{:?} bytes are left", [0, 1, 2].map(|node| sorted_run_bytes(cluster.directory(node))));
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_of_absent_keys_and_deletions_leave_nothing_behind() {
    let cluster = Cluster::up(3, |_| ()).await;
    let client = cluster.client().await;
    read_and_delete(&client).await;
    until_nothing_is_left(&cluster, &client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tombstones_go_though_every_node_restarts_first() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    let client = cluster.client().await;
    read_and_delete(&client).await;
    cluster.stop(0..3);
    cluster.start(0..3).await;
    until_nothing_is_left(&cluster, &client).await;
}
