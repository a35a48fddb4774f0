//! Generations on a disk that has little room.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use leaseflow_protocol::Key;
use leaseflow_protocol::version::ClusterVersion;
use rand::distr::{Alphanumeric, SampleString};

use super::files::{Files, Handle};
use super::memory::{MemoryFiles, tiny_settings};
use super::tests::{Mutable, settle, stage};
use super::traffic::Traffic;
use super::{Layered, Settings};
use crate::storage::Table;
use crate::testing::dialled;

fn open(settings: Settings) -> (Arc<Layered>, Arc<Mutable>, Traffic) {
    settings.handle_version_floor(ClusterVersion::GENERATIONS);
    let (table, mutable) = stage(Default::default(), &settings.into());
    table.adopt().unwrap();
    (table, mutable, Traffic::new(0, 0))
}

fn patient() -> Settings {
    Settings { patience: Duration::MAX, sealed_rows: 1 << 10, ..tiny_settings() }
}

#[test]
fn a_short_disk_seals_nothing_but_is_given_back_the_room_of_a_few_deleted_keys_at_once() {
    let (volume, set_free) = dialled(Some(1));
    let (table, mutable, mut traffic) = open(Settings { volume: volume.clone(), ..patient() });
    set_free(1 << 19);
    assert!(volume.check().unwrap().is_short);
    let keys = [(); 5].map(|()| traffic.create(&*table, 30, None).unwrap());
    settle(&table);
    assert_eq!(mutable.files.numbers().unwrap(), [0, 1, 2, 3, 4]);

    // There is no room to copy the first, which must not hold up the second.
    set_free(100);
    traffic.overwrite(&*table, &[&keys[0][..1], &keys[1]].concat(), None).unwrap();
    settle(&table);
    assert_eq!(mutable.files.numbers().unwrap(), [0, 2, 3, 4]);
    set_free(1 << 19);
    settle(&table);
    assert_eq!(table.census_of_generations().keys, 119);

    set_free(1 << 30);
    settle(&table);
    assert_eq!(mutable.files.numbers().unwrap().len(), 1);
    traffic.check(table).unwrap();
}

#[test]
fn one_large_key_among_small_ones_gives_back_its_room() {
    let (table, _, mut traffic) = open(patient());
    let large = [Key::user("large")];
    let noise = Alphanumeric.sample_string(&mut traffic.random, 60_000);
    traffic.overwrite(&*table, &large, Some(noise.into())).unwrap();
    (0..2).for_each(|_| drop(traffic.create(&*table, 30, None).unwrap()));
    settle(&table);
    assert_eq!(table.census_of_generations().keys, 61);
    traffic.overwrite(&*table, &large, None).unwrap();
    settle(&table);
    assert_eq!(table.census_of_generations().keys, 60);
}

/// Counts the files that it fails to create.
struct Unwritable(MemoryFiles, AtomicU64);

impl Files for Unwritable {
    fn numbers(&self) -> io::Result<Vec<u64>> {
        self.0.numbers()
    }

    fn create(&self, _: u64) -> io::Result<Box<dyn Handle>> {
        self.1.fetch_add(1, Ordering::Relaxed);
        Err(io::ErrorKind::StorageFull.into())
    }

    fn open(&self, number: u64) -> io::Result<Box<dyn Handle>> {
        self.0.open(number)
    }

    fn remove(&self, number: u64) {
        self.0.remove(number);
    }

    fn damaged(&self, number: u64) -> io::Error {
        self.0.damaged(number)
    }
}

#[test]
fn a_merge_that_has_failed_rests() {
    let (_, mutable, traffic) = {
        let (table, mutable, mut traffic) = open(patient());
        (traffic.create(&*table, 30, None).unwrap(), mutable, traffic)
    };
    let settings = Settings { has_threads: true, idle: Duration::ZERO, ..patient() };
    settings.handle_version_floor(ClusterVersion::GENERATIONS);
    let files = Arc::new(Unwritable(mutable.files.clone(), 0.into()));
    let table = Layered::open(mutable, Default::default(), files.clone(), settings.into()).unwrap();
    let (began, failures) = (Instant::now(), || files.1.load(Ordering::Relaxed));
    table.drop_obsolete(traffic.records(), 0);
    while failures() == 0 {
        assert!(began.elapsed() < Duration::from_secs(120), "no merge was tried");
        thread::sleep(Duration::from_millis(5));
    }
    thread::sleep(Duration::from_secs(1));
    assert!(failures() <= 1 + began.elapsed().as_secs() / 30, "{} failures", failures());
}
