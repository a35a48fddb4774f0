//! Commits that have yet to reach the archive when their worker stops or dies.

use futures::TryStreamExt;
use leaseflow_protocol::feed::FeedQuery;
use serde_json::Value;

use super::incarnations::incarnation_of;
use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clean_stop_waits_out_a_short_outage_of_the_archive_or_of_the_store() {
    for is_store_out in [false, true] {
        let pair = Pair::start().await;
        let blocked = Blocked::new(pair.timeline().await.join("log"));
        pair.old.node.add(&["last"]).await;
        let Pair { old, new, folder: _folder } = pair;
        old.store.down.store(is_store_out, SeqCst);
        let stopping = tokio::spawn(old.node.worker.shutdown());
        let_pass(&new.store, 7000).await;
        old.store.down.store(false, SeqCst);
        drop(blocked);
        stopping.await.unwrap();
        promote_alone(&new.node).await;
        assert_eq!(new.node.add(&["last"]).await, [2]);
    }
}

async fn feed(node: &Node, after: Option<&Value>) -> Option<Vec<Value>> {
    let after = after.map(|line| line["cursor"].as_str().unwrap().to_owned());
    let chunks = node.client.changes(FeedQuery { after, ..FeedQuery::default() });
    let text = String::from_utf8(chunks.map_ok(Vec::from).try_concat().await.ok()?).unwrap();
    let lines = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    Some(lines.filter(|line| line["changes"].is_array() || line["gap"].is_object()).collect())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_that_lost_its_power_gives_the_commits_that_its_standby_lacks() {
    let pair = Pair::start().await;
    let (timeline, last) = (pair.timeline().await, progress(&pair.old.store).await.written);
    // One commit is uploaded and has no cut, and the other is only in the journal.
    let cuts = (2..200).map(|step| last.unwrap().0 + step);
    let cuts = cuts.map(|tick| timeline.join(format!("cuts/{}/{tick}", tick / 1000)));
    let cuts =
        Vec::from_iter(cuts.filter(|cut| fs::create_dir_all(cut.join("in-the-way")).is_ok()));
    let_pass(&pair.old.store, 2000).await;
    pair.old.node.add(&["uploaded"]).await;
    let is_uploaded = |it: Progress| !it.resolved.iter().all(|(_, cut)| cut.tenures.is_empty());
    let resolved = async || tell(&pair.old.store, ArchiveRequest::Resolved).await;
    eventually(async || matches!(resolved().await, Reply::Archive(it) if is_uploaded(*it.clone())))
        .await;
    fs::rename(timeline.join("log"), timeline.join("aside")).unwrap();
    let blocked = Blocked::new(timeline.join("log"));
    pair.old.node.add(&["journaled"]).await;
    let Pair { old, new, folder: _folder } = pair;
    drop((old.node, blocked));
    fs::rename(timeline.join("aside"), timeline.join("log")).unwrap();
    cuts.iter().for_each(|cut| fs::remove_dir_all(cut).unwrap());
    assert!(!promote_alone(&new.node).await);
    assert_eq!(new.node.add(&["uploaded", "journaled"]).await, [1, 1]);

    let again = Node::start(config("again"), incarnation_of(&old.store, 1, false)).await;
    eventually(async || old.store.memory.lock().meta().view().is_replaced()).await;
    eventually(async || feed(&again, None).await.is_some()).await;
    let lines = feed(&again, None).await.unwrap();
    let keys = Vec::from_iter(lines.iter().map(|line| line["changes"][0]["key"].as_str()));
    assert_eq!(keys, [Some("uploaded"), Some("journaled"), None]);
    assert_eq!(feed(&again, Some(&lines[0])).await.unwrap(), lines[1..]);
}
