//! What is asked of RocksDB beyond an ordered map.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use leaseflow_protocol::store::Shard;
use leaseflow_protocol::{FencingToken, Stamp, Version};
use leaseflow_store::parts::{Change, Group, Table, Volume, encode};
use leaseflow_store::testing::dialled;
use leaseflow_store::{ClusterId, NodeConfig};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::tables::Tables;

const GROUP: Group = Group::Records(Shard(0));

fn open(data: &Path) -> Tables {
    open_on(Arc::default(), data)
}

fn open_on(volume: Arc<Volume>, data: &Path) -> Tables {
    let unused = SocketAddr::from(([0; 4], 0));
    let node = NodeConfig::new(ClusterId(1), 0, data.into(), vec!["".into()], unused, unused);
    Tables::on(volume, data, &node, Default::default()).unwrap()
}

fn until(is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_so() {
        assert!(Instant::now() < deadline, "it never came about");
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_table_is_merged_whole_only_in_its_turn_and_can_be_closed_while_it_waits() {
    let scratch = tempfile::tempdir().unwrap();
    let tables = open(scratch.path());
    let run_count = || {
        let files = scratch.path().join(format!("tables/{GROUP}/0")).read_dir().unwrap();
        files.flatten().filter(|file| file.path().extension() == Some("sst".as_ref())).count()
    };
    let ask_for_compaction = || {
        let table = tables.current(GROUP, Default::default()).unwrap();
        for _ in 0..2 {
            table.write(&mut [(&b"key"[..], Change::Put(b"row"))].into_iter()).unwrap();
            table.flush().unwrap();
        }
        // Whoever waits for the turn has a reference to it.
        let references = Arc::strong_count(&tables.turn.whole);
        table.drop_obsolete(Default::default(), 1);
        until(|| Arc::strong_count(&tables.turn.whole) > references);
        table
    };
    let turn = tables.turn.whole.blocking_lock();
    drop(ask_for_compaction());
    let _table = ask_for_compaction();
    assert!(run_count() > 1);
    drop(turn);
    until(|| run_count() == 1);
}

/// A batch and a memtable would each hold all of it, and the batch with room to grow.
#[test]
fn a_few_rows_that_are_very_large_go_straight_to_a_file() {
    let scratch = tempfile::tempdir().unwrap();
    let opened = open(scratch.path()).current_with_mutable_part(GROUP, Default::default());
    let (table, mutable) = opened.unwrap();
    let (keys, row) = (Vec::from_iter((0..48_u8).map(|key| [key])), vec![7; 256 << 10]);
    table.write(&mut [(&keys[0][..], Change::Put(b"older"))].into_iter()).unwrap();
    table.write(&mut keys.iter().map(|key| (&key[..], Change::Put(&row)))).unwrap();
    assert_eq!(mutable.memtable_rows(), 0);
    assert!(keys.iter().all(|key| table.get(key).unwrap().as_ref() == Some(&row)));
}

#[test]
fn rows_read_together_are_right_though_they_lie_in_many_runs_and_none_is_cached() {
    const KEYS: u32 = 20_000;
    let (scratch, mut random) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(0));
    let mut expected = BTreeMap::<[u8; 4], Vec<u8>>::new();
    let table = open(scratch.path()).current(GROUP, Default::default()).unwrap();
    for _ in 0..15 {
        let mut change = || {
            let row = encode(&(
                random.random::<bool>(),
                Stamp(FencingToken(random.random_range(1..99)), Version(0)),
            ));
            (random.random_range(0..KEYS).to_be_bytes(), (random.random_range(0..4), row))
        };
        let rows: BTreeMap<_, _> = (0..KEYS / 10).map(|_| change()).collect();
        let mut changes = rows.iter().map(|(key, (kind, row))| {
            let change = match kind {
                0 => Change::Put(&[]),
                1 => Change::Put(row),
                _ => Change::Merge(row.into()),
            };
            let stored = expected.entry(*key).or_default();
            *stored = change.made_to(stored).to_vec();
            (&key[..], change)
        });
        table.write(&mut changes).unwrap();
        table.flush().unwrap();
    }
    drop(table);

    let table = open(scratch.path()).current(GROUP, Default::default()).unwrap();
    for _ in 0..500 {
        let near = random.random_range(1..KEYS);
        let keys: Vec<_> = (0..50).map(|_| random.random_range(0..near).to_be_bytes()).collect();
        let rows = table.get_many(&Vec::from_iter(keys.iter().map(|key| &key[..]))).unwrap();
        let row_of = |key| expected.get(key).filter(|row| !row.is_empty()).cloned();
        assert_eq!(rows, Vec::from_iter(keys.iter().map(row_of)));
    }
}

#[test]
fn rocksdbs_own_log_does_not_grow_with_use() {
    let scratch = tempfile::tempdir().unwrap();
    let log = scratch.path().join(format!("tables/{GROUP}/0/LOG"));
    let table = open(scratch.path()).current(GROUP, Default::default()).unwrap();
    for _ in 0..8 {
        table.write(&mut [(&b"key"[..], Change::Put(b"row"))].into_iter()).unwrap();
        table.flush().unwrap();
    }
    drop(table);
    assert!(!std::fs::read_to_string(log).unwrap().contains("flush_finished"));
}

#[test]
fn a_table_is_compacted_only_once_what_is_left_of_it_fits() {
    let (scratch, (volume, set_free)) = (tempfile::tempdir().unwrap(), dialled(None));
    let table = open_on(volume, scratch.path()).current(GROUP, Default::default()).unwrap();
    let mut random = SmallRng::seed_from_u64(0);
    let mut put = |key: u8, bytes| {
        let row = Vec::from_iter((0..bytes).map(|_| random.random::<u8>()));
        let rows = [(&[0][..], &[1][..]), (&[1, key], &row), (&[2], &[1])];
        table.write(&mut rows.into_iter().map(|(key, row)| (key, Change::Put(row)))).unwrap();
        table.flush().unwrap();
        table.keep_room(0);
    };
    let runs = || {
        let files = scratch.path().join(format!("tables/{GROUP}/0")).read_dir().unwrap();
        files.flatten().filter(|file| file.path().extension() == Some("sst".as_ref())).count()
    };
    set_free(50_000);
    // More than would make writes wait for a compaction.
    (0..50).for_each(|key| put(key, 10_000));
    table.drop_obsolete(Default::default(), 1);
    (0..10).for_each(|key| put(key, 0));
    assert_eq!(runs(), 60);
    (10..48).for_each(|key| put(key, 0));
    until(|| table.size_bytes() < 50_000);
    assert_eq!(table.get(&[1, 49]).unwrap().unwrap().len(), 10_000);
}

#[test]
fn a_snapshot_is_given_up_before_it_fills_the_disk() {
    let (scratch, (volume, set_free)) = (tempfile::tempdir().unwrap(), dialled(None));
    let tables = open_on(volume, scratch.path());
    let _own = tables.current(GROUP, Default::default()).unwrap();
    let staged = tables.stage(GROUP).unwrap();
    let write = |key: &[u8]| staged.write(&mut [(key, Change::Put(b"row"))].into_iter());
    write(b"first").unwrap();
    set_free(100 << 20);
    assert_eq!(write(b"second").unwrap_err().kind(), std::io::ErrorKind::StorageFull);
}
