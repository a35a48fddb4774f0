//! Making the archive's bases, and stopping it.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use leaseflow_archive::{Archive, Moment, Name, Pair};
use leaseflow_protocol::archive::Setting;
use leaseflow_protocol::store::{
    JournalRequest, MetaRequest, RecordRequest, Reply, Request, Sequence, Store,
};
use leaseflow_protocol::{Space, Value};
use parking_lot::Mutex;

use crate::fixture::{Node, TestStore, cluster, config, eventually};
use crate::queues::Failing;

pub(crate) async fn kill(node: Node, store: &TestStore) {
    let tenure = node.tenure().await;
    drop(node);
    store.call(Request::Meta(MetaRequest::Resign(tenure))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_share_a_base_and_others_go_on_with_the_shards_of_those_that_die() {
    let (store, folder) = (TestStore::new(), tempfile::tempdir().unwrap());
    let (scanners, mut nodes) = (Arc::new(Mutex::new(BTreeSet::new())), Vec::new());
    for index in 0..5 {
        let scanners = scanners.clone();
        let note = move |request: &Request| {
            if let Request::Records(_, RecordRequest::Scan { prefix, .. }) = request {
                scanners.lock().extend(prefix.is_empty().then_some(index));
            }
            false
        };
        let way = Arc::new(Failing(store.clone(), note));
        nodes.push(Node::start(config(&index.to_string()), way).await);
        nodes[index].worker.ready().await;
    }
    let names = BTreeSet::from_iter((0..10_000).map(|number| number.to_string()));
    for some in Vec::from_iter(&names).chunks(500) {
        let pairs = some.iter().map(|name| (name.to_string(), Value::from("1")));
        nodes[0].client.import(pairs).await.unwrap();
    }
    store.scans_stuck.store(true, SeqCst);
    let url = format!("file://{}", folder.path().display());
    nodes[0].client.start_archive(&Setting { url: url.clone(), keep_ms: u64::MAX }).await.unwrap();
    eventually(async || scanners.lock().len() > 1).await;
    let doomed = &*scanners.lock() | &BTreeSet::from([0]);
    for index in doomed.into_iter().rev() {
        kill(nodes.remove(index), &store).await;
    }
    store.scans_stuck.store(false, SeqCst);
    eventually(async || nodes[0].client.archive().await.unwrap().has_base()).await;

    let archive = Archive::open(&url).await.unwrap();
    let (Moment { timeline, base, .. }, mut found) =
        (archive.moment(None).await.unwrap(), BTreeSet::new());
    let take = |found: &mut BTreeSet<_>, (key, _): Pair| {
        found.extend((key.space() == Space::User).then(|| key.name().to_owned()));
    };
    for page in base.pages {
        found = archive.fold(timeline, Name::Page(base.after, page), found, take).await.unwrap();
    }
    assert!(found == names, "it has {} keys", found.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lagging_archive_can_be_stopped_which_frees_all_that_waited_for_it() {
    let ((store, [node, doomed]), folder) = (cluster().await, tempfile::tempdir().unwrap());
    let [mounted, unmounted] = ["mounted", "unmounted"].map(|name| folder.path().join(name));
    let setting = Setting { url: format!("file://{}", mounted.display()), keep_ms: u64::MAX };
    let status = async || node.client.archive().await.unwrap();
    node.client.start_archive(&setting).await.unwrap();
    eventually(async || status().await.has_base()).await;

    fs::rename(&mounted, &unmounted).unwrap();
    assert_eq!([node.add(&["a"]).await, doomed.add(&["b"]).await], [[1], [1]]);
    let tenures = [node.tenure().await, doomed.tenure().await];
    kill(doomed, &store).await;
    assert_eq!(node.add(&["a", "b"]).await, [2, 2]);
    let is_trimmed = async |tenure| {
        let read =
            store.call(Request::Journal(tenure, JournalRequest::Read { after: Sequence(0) }));
        matches!(read.await, Ok(Reply::Entries { entries, .. }) if entries.is_empty())
    };
    let freed = async || {
        let has_no_backlog = node.metric("leaseflow_archive_backlog_bytes").await == 0.0;
        [has_no_backlog, is_trimmed(tenures[0]).await, is_trimmed(tenures[1]).await]
    };
    eventually(async || freed().await == [false; 3]).await;

    let stopped = node.client.stop_archive().await.unwrap();
    assert_eq!((stopped.url, stopped.lag_ms), (None, None));
    assert_eq!(node.add(&["a", "b"]).await, [3, 3]);
    eventually(async || freed().await == [true; 3]).await;
    // A write that was under way may have made the folder again.
    fs::remove_dir_all(&mounted).ok();
    fs::rename(&unmounted, &mounted).unwrap();
    let gaps = node.client.start_archive(&setting).await.unwrap().gaps;
    assert_eq!(Vec::from_iter(gaps.iter().map(|gap| Some(gap.from_ms))), [stopped.latest_ms]);
}
