//! Making the archive's bases, and keeping up with a burst.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use leaseflow_archive::{Archive, Base, Moment, Name, Pair, StoredCut};
use leaseflow_protocol::archive::Setting;
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Request, Store};
use leaseflow_protocol::{Space, Value};
use leaseflow_worker::Config;
use parking_lot::Mutex;

use crate::fixture::{Node, TestStore, cluster, config, deploy_workflows, eventually, join};
use crate::promotion::progress;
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
async fn a_keeper_that_is_late_with_a_base_leaves_the_one_that_another_has_written() {
    let ((store, [node]), folder) = (cluster().await, tempfile::tempdir().unwrap());
    let url = format!("file://{}", folder.path().display());
    store.scans_stuck.store(true, SeqCst);
    node.client.start_archive(&Setting { url: url.clone(), keep_ms: u64::MAX }).await.unwrap();
    let archiving = async || progress(&store).await.archiving.unwrap();
    eventually(async || archiving().await.scanning.is_some()).await;
    let (archive, now) = (Archive::open(&url).await.unwrap(), archiving().await);
    let (timeline, after) = (now.timeline, now.scanning.unwrap().after);
    let StoredCut { cut, .. } = archive.get(timeline, Name::Cut(after)).await.unwrap();
    let first = Base { after, good_from: after, good_from_ms: cut.unix_ms, pages: vec![], keys: 0 };
    archive.put(timeline, Name::Base(after), [first.clone()]).await.unwrap();
    store.scans_stuck.store(false, SeqCst);
    eventually(async || node.client.archive().await.unwrap().has_base()).await;
    assert_eq!(archive.get(timeline, Name::Base(after)).await, Ok(first));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_burst_of_many_times_what_may_wait_for_the_archive_makes_no_gap() {
    let (store, folder) = (TestStore::new(), tempfile::tempdir().unwrap());
    let node = join(&store, Config { archive_bytes_max: Some(4 << 20), ..config("bounded") }).await;
    deploy_workflows(&node).await;
    let url = format!("file://{}", folder.path().display());
    node.client.start_archive(&Setting { url, keep_ms: u64::MAX }).await.unwrap();
    eventually(async || node.client.archive().await.unwrap().has_base()).await;
    let padding = format!("{:?}", "x".repeat(50_000));
    let write = async |_| {
        for _ in 0..100 {
            node.client.run("echo", &*padding).await.unwrap();
        }
    };
    futures::future::join_all((0..4).map(write)).await;
    let due = Some(progress(&store).await.archiving.unwrap().tick_max());
    eventually(async || progress(&store).await.written > due).await;
    assert_eq!(progress(&store).await.status.gaps, []);
}
