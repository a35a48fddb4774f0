//! Disks that come back empty, old or damaged.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Request, Sequence, Store};
use leaseflow_store::{Client, Error, GroupStatus, NodeStatus, Phase};
use leaseflow_store_node::{Embedded, Node};
use tokio::runtime::Runtime;
use tokio::task::block_in_place;

use crate::cluster::{Cluster, PATIENCE, assert_holds, once_answered, sorted_run_bytes, write};

#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Empty,
    Old,
}

#[derive(Clone, Copy, PartialEq)]
enum Markers {
    Kept,
    Lost,
}

/// Nodes 0 and 1 acknowledge writes while node 2 is down. Then node 2 starts beside
/// node 1, whose disk has lost them. Plain Raft would elect one of the two.
async fn strand_writes_on_node_0(disk: Disk, markers: Markers) -> (Cluster, Client) {
    let mut cluster = Cluster::up(3, |_| ()).await;
    let client = cluster.client().await;
    write(&client, 0..5).await;
    assert_holds(&client, 5).await;
    let applied = |node| cluster.status(node).groups.into_iter().map(|group| group.applied_index);
    cluster.until(|| applied(1).eq(applied(0)) && applied(2).eq(applied(0))).await;
    cluster.stop([1, 2]);
    let copy = cluster.scratch.path().join("copy");
    copy_folder(cluster.directory(1), &copy);
    cluster.start([1]).await;
    write(&client, 5..105).await;

    cluster.stop([0, 1]);
    cluster.wipe(1);
    if disk == Disk::Old {
        fs::rename(copy, cluster.directory(1)).unwrap();
    }
    if markers == Markers::Lost {
        (0..3).for_each(|node| cluster.lose_marker(node));
    }
    cluster.start([1, 2]).await;

    for tenure in [1, 2].map(Tenure) {
        let read = Request::Journal(tenure, JournalRequest::Read { after: Sequence(0) });
        assert!(client.call(read).await.is_err(), "answered without the acknowledged writes");
    }
    cluster.until(|| cluster.status(1).awaiting() == [0].into()).await;
    (cluster, client)
}

async fn stranded_writes_return(disk: Disk, markers: Markers) {
    let (mut cluster, client) = strand_writes_on_node_0(disk, markers).await;
    cluster.start([0]).await;
    assert_holds(&client, 105).await;
    cluster.ready().await;
    cluster.stop([0]);
    assert_holds(&client, 105).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_waits_for_the_only_copy() {
    stranded_writes_return(Disk::Empty, Markers::Kept).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_waits_for_the_only_copy_with_no_markers() {
    stranded_writes_return(Disk::Empty, Markers::Lost).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_waits_for_the_only_copy() {
    stranded_writes_return(Disk::Old, Markers::Kept).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_waits_for_the_only_copy_with_no_markers() {
    stranded_writes_return(Disk::Old, Markers::Lost).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_can_give_up_on_the_only_copy() {
    let (mut cluster, client) = strand_writes_on_node_0(Disk::Old, Markers::Kept).await;
    assert!(cluster.get(1, "/readyz").await.1.contains("waiting for store node 0"));
    client.go_on_without(0).await;
    assert_holds(&client, 5).await;

    // What was given up must not come back when its node leads again.
    cluster.start([0]).await;
    let leads = || cluster.status(0).groups.get(1).is_some_and(|group| group.leader == Some(0));
    cluster.until(|| leads() && cluster.status(0).is_ready()).await;
    assert_holds(&client, 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_can_give_up_on_the_only_copy_with_no_markers() {
    let (_cluster, client) = strand_writes_on_node_0(Disk::Old, Markers::Lost).await;
    client.go_on_without(0).await;
    assert_holds(&client, 5).await;
}

/// Node 1 is put back with its marker. Only node 3, which has no replicas, knows that it has run since.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_found_out_late_still_goes_on_without_those_that_were_given_up_on() {
    let mut cluster = Cluster::plan(4, |config| {
        config.shape.nodes = 3;
        config.peers.truncate(usize::from(config.index + 1).max(3));
    });
    cluster.configs[..3].iter().for_each(|config| Node::create(config).unwrap());
    cluster.start(0..4).await;
    cluster.ready().await;
    let client = cluster.client().await;
    write(&client, 0..5).await;
    let applied = |node| cluster.status(node).groups.into_iter().map(|group| group.applied_index);
    cluster.until(|| applied(1).eq(applied(0)) && applied(2).eq(applied(0))).await;
    cluster.stop(1..4);
    let (copy, marker) = (cluster.scratch.path().join("copy"), cluster.configs[1].marker_path());
    let marks = fs::read(marker.as_ref().unwrap()).unwrap();
    copy_folder(cluster.directory(1), &copy);
    cluster.start([1]).await;
    write(&client, 5..10).await;
    cluster.start([3]).await;
    cluster.ready().await;

    cluster.stop(0..4);
    cluster.wipe(1);
    fs::rename(copy, cluster.directory(1)).unwrap();
    fs::write(marker.unwrap(), marks).unwrap();
    cluster.lose_marker(2);
    cluster.start([1, 2]).await;
    let is_voting = |status: NodeStatus| {
        status.knows_its_groups && status.groups.iter().all(|group| group.phase == Phase::Voting)
    };
    cluster
        .until(|| is_voting(cluster.status(1)) && cluster.status(2).awaiting() == [0].into())
        .await;
    client.go_on_without(0).await;
    let awaits_node_3 = |group: &GroupStatus| group.awaiting == [3];
    cluster.until(|| cluster.status(2).groups.iter().all(awaits_node_3)).await;
    client.go_on_without(3).await;
    assert_holds(&cluster.client().await, 5).await;

    cluster.start([3]).await;
    let has_restarted = async || cluster.get(1, "/metrics").await.1.contains("faults_total 1");
    let waiting = async {
        while !has_restarted().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.expect("it was never found out");
    cluster.ready().await;
    assert_holds(&cluster.client().await, 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loss_that_markers_prove_is_never_served_in_silence() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    let client = cluster.client().await;
    cluster.stop([2]);
    write(&client, 0..5).await;
    cluster.stop([0, 1]);
    [0, 1].into_iter().for_each(|node| cluster.wipe(node));
    cluster.start(0..3).await;
    let is_lost = |advice: &String| advice.contains("no disk has");
    let journals = || cluster.status(0).groups.into_iter().nth(1);
    cluster.until(|| journals().and_then(|group| group.advice).as_ref().is_some_and(is_lost)).await;
    assert_eq!(journals().unwrap().phase, Phase::Waiting);
}

/// Damages node 0, and then checks its data with nobody left to help it.
async fn is_repaired(damage: impl Fn(&Path)) {
    let mut cluster = Cluster::up(3, |config| config.log_retained_bytes = 256 << 10).await;
    let client = cluster.client().await;
    write(&client, 0..200).await;
    cluster.stop([0]);
    damage(&cluster.directory(0).join("data"));
    cluster.start([0]).await;
    for _ in 0..2 {
        let leads = || cluster.status(0).groups.get(3).is_some_and(|group| group.leader == Some(0));
        cluster.until(leads).await;
        // Some damage is only found when it is read.
        assert_holds(&client, 200).await;
    }
    cluster.ready().await;

    cluster.go_on_from_the_disk_of(0).await;
    assert_holds(&client, 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_damaged_in_the_middle_is_repaired() {
    is_repaired(|data| garble(data, ".raftlog", 20_000)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_damaged_at_its_start_is_repaired() {
    is_repaired(|data| garble(data, ".raftlog", 0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_table_is_repaired() {
    is_repaired(|data| garble(&data.join("tables/records-0"), ".sst", 600)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_table_is_repaired() {
    is_repaired(|data| fs::remove_dir_all(data.join("tables")).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_log_is_repaired() {
    is_repaired(|data| fs::remove_dir_all(data.join("log")).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_identity_is_repaired() {
    is_repaired(|data| garble(data, "identity.json", 30)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_first_and_the_last_damaged_folders_are_kept() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    for round in ["first", "second", "third", "last"] {
        cluster.stop([0]);
        fs::write(cluster.directory(0).join("data/condemned"), round).unwrap();
        cluster.start([0]).await;
        cluster.ready().await;
    }
    let notes = files(cluster.directory(0)).into_iter().filter(|path| path.ends_with("reason"));
    let mut notes: Vec<_> = notes.map(|path| fs::read_to_string(path).unwrap()).collect();
    notes.sort();
    assert_eq!(notes, ["first", "last"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_wait_point_to_the_data_that_they_set_aside() {
    for damaged in [1..3, 0..3] {
        let mut cluster = Cluster::up(3, |_| ()).await;
        cluster.stop(0..3);
        for node in damaged {
            let directory = cluster.directory(node);
            fs::rename(directory.join("data"), directory.join("damaged-1")).unwrap();
            cluster.lose_marker(node);
        }
        cluster.start(0..3).await;
        let advice = || cluster.status(1).groups.first()?.advice.clone();
        cluster.until(|| advice().is_some_and(|it| !it.starts_with("waiting for"))).await;
        let (advice, copy) = (advice().unwrap(), cluster.directory(1).join("damaged-"));
        assert!(
            advice.contains(copy.to_str().unwrap()) && !advice.contains("create it"),
            "{advice}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_data_stays_in_its_place_while_it_may_be_the_only_copy() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    cluster.stop([2]);
    write(&cluster.client().await, 0..5).await;
    cluster.stop([0, 1]);
    garble(cluster.directory(0), "identity.json", 30);
    cluster.start([0, 2]).await;
    cluster.until(|| cluster.status(0).fault.is_some_and(|it| it.contains("only copy"))).await;
    assert_eq!(quarantined_copy(&cluster, 0), None);
    cluster.start([1]).await;
    cluster.ready().await;
    assert!(quarantined_copy(&cluster, 0).is_some());
    assert_holds(&cluster.client().await, 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_that_are_created_again_do_not_stand_in_for_damaged_data() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    write(&cluster.client().await, 0..5).await;
    cluster.stop(0..3);
    (0..3).for_each(|node| cluster.lose_marker(node));
    for node in [1, 2] {
        cluster.wipe(node);
        Node::create(&cluster.configs[node]).unwrap();
    }
    cluster.start([1, 2]).await;
    cluster.until(|| (1..3).all(|node| cluster.status(node).awaiting() == [0].into())).await;
    garble(cluster.directory(0), "identity.json", 30);
    cluster.start([0]).await;
    let is_kept = || cluster.status(0).fault.is_some_and(|it| it.contains("only copy"));
    cluster.until(|| is_kept() || quarantined_copy(&cluster, 0).is_some()).await;
    assert_eq!(quarantined_copy(&cluster, 0), None);
}

fn quarantined_copy(cluster: &Cluster, node: usize) -> Option<PathBuf> {
    let mut paths = fs::read_dir(cluster.directory(node)).unwrap().map(|it| it.unwrap().path());
    paths.find(|path| path.to_str().unwrap().contains("/damaged-"))
}

/// Node 1 is put back with its marker, and goes on with node 2. Only node 0 has rounds 5 to 10.
async fn with_two_histories() -> Cluster {
    let mut cluster = Cluster::up(3, |_| ()).await;
    let (runtime, peers) = (Runtime::new().unwrap(), cluster.configs[0].peers.clone());
    let connecting = async move { once_answered(|| Client::connect(&peers)).await.unwrap() };
    let client = runtime.spawn(connecting).await.unwrap();
    write(&client, 0..5).await;
    let applied = |node| cluster.status(node).groups.into_iter().map(|group| group.applied_index);
    cluster.until(|| applied(1).eq(applied(0)) && applied(2).eq(applied(0))).await;
    cluster.stop([1, 2]);
    let (copy, marker) = (cluster.scratch.path().join("copy"), cluster.configs[1].marker_path());
    let marks = fs::read(marker.as_ref().unwrap()).unwrap();
    copy_folder(cluster.directory(1), &copy);
    cluster.start([1]).await;
    write(&client, 5..10).await;
    assert_holds(&client, 10).await;
    // The client knows of node 1's later boot, and would prevent the fork by saying so in a search
    // for a leader. One that is under way outlives its client, but not its runtime.
    block_in_place(|| drop(runtime));
    cluster.stop([0, 1]);
    cluster.wipe(1);
    fs::rename(copy, cluster.directory(1)).unwrap();
    fs::write(marker.unwrap(), marks).unwrap();
    cluster.start([1, 2]).await;
    assert_holds(&cluster.client().await, 5).await;
    cluster.start([0]).await;
    cluster.until(|| (0..3).any(|node| cluster.status(node).has_stopped_replicas())).await;
    assert!((0..3).all(|node| quarantined_copy(&cluster, node).is_none()));
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_can_keep_the_history_of_the_node_that_was_away() {
    let mut cluster = with_two_histories().await;
    cluster.go_on_from_the_disk_of(0).await;
    assert_holds(&cluster.client().await, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_can_keep_the_history_of_the_nodes_that_went_on() {
    let mut cluster = with_two_histories().await;
    cluster.go_on_from_the_disk_of(2).await;
    assert_holds(&cluster.client().await, 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn data_that_was_set_aside_can_be_put_back() {
    let mut cluster = Cluster::up(3, |_| ()).await;
    write(&cluster.client().await, 0..5).await;
    let applied = |node| cluster.status(node).groups.into_iter().map(|group| group.applied_index);
    cluster.until(|| applied(1).eq(applied(0)) && applied(2).eq(applied(0))).await;
    cluster.stop([0]);
    let data = cluster.directory(0).join("data");
    fs::write(data.join("condemned"), "a test").unwrap();
    cluster.start([0]).await;
    cluster.ready().await;

    cluster.stop(0..3);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(quarantined_copy(&cluster, 0).unwrap(), &data).unwrap();
    cluster.lose_marker(0);
    cluster.go_on_from_the_disk_of(0).await;
    assert_holds(&cluster.client().await, 5).await;
}

#[tokio::test]
async fn a_marker_folder_that_a_reboot_would_not_clear_is_refused() {
    let on_disk = PathBuf::from(env!("CARGO_TARGET_TMPDIR"));
    let cluster = Cluster::plan(3, |config| config.marker_directory = Some(on_disk.clone()));
    let refusal = Node::start(cluster.configs[0].clone()).await.err().expect("it started");
    assert!(refusal.to_string().contains("is not in memory"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_replica_is_never_set_aside() {
    for file in ["CURRENT", "identity.json"] {
        let directory = tempfile::tempdir().unwrap();
        write(Embedded::open(directory.path()).await.unwrap().client(), 0..5).await;
        garble(directory.path(), file, 0);
        for _ in 0..2 {
            assert!(matches!(Embedded::open(directory.path()).await, Err(Error::Stuck(_))));
        }
        assert!(directory.path().join("data/log").exists());
    }
}

/// RocksDB takes a manifest that ends early for an older table, and deletes every later file.
#[tokio::test(flavor = "multi_thread")]
async fn the_only_replica_keeps_the_files_that_a_damaged_manifest_leaves_out() {
    let mut cluster = Cluster::up(1, |config| config.log_retained_bytes = 16 << 10).await;
    let table = cluster.directory(0).join("data/tables/journals-0/0");
    let manifest = table.join(fs::read_to_string(table.join("CURRENT")).unwrap().trim());
    let beginning = fs::read(&manifest).unwrap();
    let client = cluster.client().await;
    write(&client, 0..200).await;
    cluster.stop([0]);
    fs::write(manifest, beginning).unwrap();
    let before = sorted_run_bytes(&table);
    cluster.start([0]).await;
    cluster.until(|| cluster.status(0).fault.is_some() || cluster.status(0).is_ready()).await;
    if cluster.status(0).is_ready() {
        // On a slow machine, the log may still have every entry.
        assert_holds(&client, 200).await;
    } else {
        assert_eq!(sorted_run_bytes(&table), before);
    }
}

/// Flips bits at `offset` in every file under `folder` whose name has this ending.
fn garble(folder: &Path, ending: &str, offset: usize) {
    let named = files(folder).into_iter().filter(|path| path.to_str().unwrap().ends_with(ending));
    let garbled = named.filter(|path| {
        let mut bytes = fs::read(path).unwrap();
        bytes.iter_mut().skip(offset).take(64).for_each(|byte| *byte ^= 0x5a);
        fs::write(path, &bytes).unwrap();
        bytes.len() > offset
    });
    assert!(garbled.count() > 0, "there is no {ending} to damage");
}

fn copy_folder(from: &Path, to: &Path) {
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}
