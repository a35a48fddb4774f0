//! A leader with a cache answers claims as a map does, whatever happens while it reads its table.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;

use leaseflow_machines::{
    Claim, Directive, GrantLimits, Grants, LeaderEpoch, MemoryTable, Records, Sink,
};
use leaseflow_protocol::store::{RecordRequest, Request, Shard};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record, SLOT_COUNT, Tenure, Version};
use openraft::storage::RaftStateMachine;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::command::{Chunk, ClaimOutcome, Command, SplitStep};
use crate::control::splits::key_range::KeyPlace;
use crate::membership::FIRST_LOG_ID;
use crate::shape::{Group, Shape};
use crate::state_machine::{Applied, Contents, StateMachine};
use crate::storage::table::rows::is_obsolete_row;
use crate::storage::{Cursor, Sorted, Visit};

/// A child, so that it can adopt pages.
const GROUP: Group = Group::Records(Shard(1));
const SHAPE: Shape = Shape { nodes: 1, replicas: 1, journal_groups: 1, record_groups: 1 };
const TAKER: Tenure = Tenure(2);
const SLOTS: u16 = 4;

#[derive(Default)]
struct TestTable {
    rows: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
    /// Happens once, after a read has seen the rows and before it returns.
    during_read: Mutex<Option<Box<dyn FnOnce() + Send>>>,
    keys_read: AtomicUsize,
}

impl TestTable {
    fn finish_read<T>(&self, read: T) -> io::Result<T> {
        let interruption = self.during_read.lock().take();
        interruption.into_iter().for_each(|interruption| interruption());
        Ok(read)
    }
}

impl Table for TestTable {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows.lock().get(key).cloned())
    }

    fn get_many(&self, keys: &[&[u8]]) -> io::Result<Vec<Option<Vec<u8>>>> {
        self.keys_read.fetch_add(keys.len(), Ordering::Relaxed);
        self.finish_read(keys.iter().map(|key| self.get(key).unwrap()).collect())
    }

    fn for_each(&self, keys: Range<Vec<u8>>, visit: Visit<'_>) -> io::Result<()> {
        let is_last_space = keys.start[0] == Space::Queue as u8;
        self.rows.lock().range(keys).all(|(key, row)| visit(key, row));
        if is_last_space { self.finish_read(()) } else { Ok(()) }
    }

    fn for_each_in_generations(&self, _: Range<Vec<u8>>, _: Visit<'_>) -> io::Result<()> {
        self.finish_read(())
    }

    fn cursor(self: Arc<Self>, _: &[u8]) -> Cursor {
        unreachable!()
    }

    fn cursor_back(self: Arc<Self>, _: &[u8]) -> Cursor {
        unreachable!()
    }

    fn write(&self, changes: Sorted<'_, '_>) -> io::Result<()> {
        let mut rows = self.rows.lock();
        for (key, change) in changes {
            let row = change.made_to(&rows.remove(key).unwrap_or_default()).to_vec();
            rows.extend((!row.is_empty()).then(|| (key.to_vec(), row)));
        }
        Ok(())
    }

    fn flush(&self) -> io::Result<()> {
        Ok(())
    }

    fn drop_obsolete(&self, records: Records, _: u64) {
        self.rows.lock().retain(|key, row| !is_obsolete_row(key, row, &records));
    }

    fn row_count_estimate(&self) -> u64 {
        0
    }

    fn drop_ranges(&self, _: &[Range<Vec<u8>>]) -> io::Result<()> {
        unreachable!()
    }

    fn adopt(&self) -> io::Result<()> {
        Ok(())
    }
}

struct World {
    machine: StateMachine,
    table: Arc<TestTable>,
    model: (Records, MemoryTable),
    /// Those of the slots that have been adopted.
    keys: Vec<Key>,
    random: SmallRng,
}

impl World {
    fn new(budget_bytes: usize, seed: u64) -> Arc<Mutex<Self>> {
        let (table, budget) = (Arc::<TestTable>::default(), CacheBudget::new(budget_bytes, SHAPE));
        let machine = StateMachine::over(
            table.clone(),
            GROUP,
            SHAPE,
            ClusterVersion::NEWEST,
            1 << 20,
            budget,
        )
        .unwrap()
        .0;
        let random = SmallRng::seed_from_u64(seed);
        let mut world = Self { machine, table, model: Default::default(), keys: vec![], random };
        world.raise_low_water_mark(0);
        world.adopt_slot(0);
        Arc::new(Mutex::new(world))
    }

    fn raise_low_water_mark(&mut self, by: u64) {
        let ((records, table), register) = (&mut self.model, vec![TAKER]);
        let low_water_mark = FencingToken(records.low_water_mark().0 + by);
        let directive = Directive { register, low_water_mark, ..Directive::default() };
        assert!(records.apply_directive(table, &directive));
        assert!(self.machine.applier.lock().apply_directive(directive));
    }

    fn adopt_slot(&mut self, slot: u16) {
        let all =
            (0..).flat_map(|name| [Key::user(&format!("{name}")), Key::id(&format!("{name}"))]);
        let keys = Vec::from_iter(all.filter(|key| key.slot() == usize::from(slot)).take(12));
        let images = Vec::from_iter(keys[..6].iter().map(|key| self.next_image(key, true)));
        images.iter().for_each(|image| self.model.1.merge_record(&image.key, &image.record, true));
        let places = KeyPlace::of_slot(slot)..KeyPlace::of_slot(slot + 1);
        let chunk = Box::new(Chunk { places, images, records: Records::default() });
        self.machine.applier.lock().apply(
            &Command::Step(SplitStep::Adopt(chunk)),
            (FIRST_LOG_ID, 0),
            false,
        );
        self.keys.extend(keys);
    }

    fn next_image(&mut self, key: &Key, has_value: bool) -> AfterImage {
        let last = self.model.1.get(key).map_or(0, |record| record.token.0);
        let token = FencingToken(self.model.0.low_water_mark().0.max(last + 1));
        let value = has_value.then(|| "x".repeat(self.random.random_range(1..40)).into());
        AfterImage { key: key.clone(), record: Record { value, token, ..Record::default() } }
    }

    fn write_back(&mut self, image: AfterImage) {
        let request = RecordRequest::WriteBack(vec![image].into());
        self.model.0.apply(&mut self.model.1, &request);
        let command = Command::Serve(Request::Records(Shard(0), request));
        self.machine.applier.lock().apply(&command, (FIRST_LOG_ID, 0), false);
    }

    fn write(&mut self, key: &Key) {
        let image = self.next_image(key, true);
        self.write_back(image);
    }

    /// Says whether it could.
    fn checkpoint(&self) -> bool {
        let Ok(_turn) = self.machine.table_turn.try_lock() else { return false };
        let frozen = self.machine.applier.lock().freeze().unwrap();
        frozen.write().unwrap();
        self.machine.applier.lock().cache.buffer.take_frozen();
        true
    }

    fn change_something(&mut self) {
        let key = self.keys.choose(&mut self.random).unwrap().clone();
        match self.random.random_range(0..10) {
            0 | 1 => _ = self.checkpoint(),
            2 => {
                self.raise_low_water_mark(3);
                if self.checkpoint() {
                    self.table.drop_obsolete(self.model.0.clone(), 0);
                }
            }
            3 => {
                let value = Some("late".into());
                let record = Record { value, version: Version(1), ..Record::default() };
                if self.model.1.contains_key(&key) {
                    self.write_back(AfterImage { key, record });
                }
            }
            kind => {
                let image = self.next_image(&key, kind % 2 == 0);
                self.write_back(image);
            }
        }
    }
}

fn clear(world: &Mutex<World>) {
    let world = world.lock();
    let Cache { slots, budget, .. } = &mut world.machine.applier.lock().cache;
    slots.iter_mut().for_each(|slot| budget.change(slot, |slot| *slot = Slot::default()));
}

async fn warm(world: &Mutex<World>, keeps_rows: bool) {
    let machine = world.lock().machine.clone();
    while machine.warm_cache(keeps_rows).await.unwrap() {}
    assert_eq!(machine.is_cache_warm(), keeps_rows);
}

fn during_next_read(world: &Arc<Mutex<World>>, work: impl FnOnce(&mut World) + Send + 'static) {
    let shared = world.clone();
    *world.lock().table.during_read.lock() = Some(Box::new(move || work(&mut shared.lock())));
}

/// Says how many keys it read from the table.
async fn check_claim(world: &Mutex<World>, keys: Vec<Key>) -> usize {
    let (machine, limits) = (world.lock().machine.clone(), GrantLimits::default());
    let claim = Claim { tenure: TAKER, keys, known: Vec::new() };
    assert!(machine.begin_leading(LeaderEpoch::default(), limits));
    let outcome = machine.claim(&claim, 0).await.unwrap();
    machine.end_leading();

    let World { model: (records, model), table, .. } = &*world.lock();
    let rows = claim.keys.iter().map(|key| model.get(key).cloned()).collect();
    let ClaimOutcome::Answered(reply) = outcome else { panic!("{outcome:?}") };
    assert_eq!(reply, Grants::new(records, limits).claim(records, &claim, rows, 0));
    table.keys_read.swap(0, Ordering::Relaxed)
}

/// One that is ahead of this replica by a write.
async fn install_snapshot(world: &Mutex<World>, key: &Key) {
    let (mut machine, table) = {
        let world = &mut *world.lock();
        let behind = world.machine.clone();
        world.checkpoint();
        let rows = Mutex::new(world.table.rows.lock().clone());
        world.table.during_read.lock().take();
        world.table = Arc::new(TestTable { rows, ..TestTable::default() });
        let budget = CacheBudget::new(0, SHAPE);
        world.machine = StateMachine::over(
            world.table.clone(),
            GROUP,
            SHAPE,
            ClusterVersion::NEWEST,
            0,
            budget,
        )
        .unwrap()
        .0;
        world.write(key);
        world.checkpoint();
        world.machine = behind.clone();
        (behind, world.table.clone())
    };
    machine.install_snapshot(&Applied::default(), Contents::Incoming(table)).await.unwrap();
}

#[tokio::test]
async fn a_cache_of_any_size_changes_no_answer() {
    for (seed, budget_bytes) in (0..).zip([0, 5000, 6000, 7000, 8000, 40 << 10, 64 << 20]) {
        let (world, mut random) = (World::new(budget_bytes, seed), SmallRng::seed_from_u64(!seed));
        let mut keeps_rows = true;
        for step in 1..SLOTS * 5000 {
            let keys: Vec<_> = world.lock().keys.choose_multiple(&mut random, 3).cloned().collect();
            let machine = world.lock().machine.clone();
            match random.random_range(0..400) {
                _ if step % 5000 == 0 => world.lock().adopt_slot(step / 5000),
                0 => install_snapshot(&world, &keys[0]).await,
                1 => clear(&world),
                2 => keeps_rows = random.random_bool(0.8),
                3..20 => _ = machine.warm_cache(keeps_rows).await.unwrap(),
                20..60 => during_next_read(&world, |world| {
                    (0..20).for_each(|_| world.change_something());
                }),
                60..200 => drop(check_claim(&world, keys).await),
                _ => world.lock().change_something(),
            }
            // A filter has at least a word.
            assert!(
                machine.budget.used_bytes() <= budget_bytes + 8 * SLOT_COUNT + budget_bytes / 4
            );
        }
        world.lock().table.during_read.lock().take();
        clear(&world);
        assert_eq!(world.lock().machine.budget.used_bytes(), 0);
    }
}

#[tokio::test]
async fn a_row_read_before_two_checkpoints_is_neither_used_nor_cached_stale() {
    let world = World::new(64 << 20, 0);
    let key = world.lock().keys[0].clone();
    world.lock().checkpoint();
    during_next_read(&world, |world| {
        world.write(&world.keys[0].clone());
        world.checkpoint();
        world.checkpoint();
    });
    assert_eq!(check_claim(&world, vec![key]).await, 2);
}

#[tokio::test]
async fn keys_written_during_a_scan_are_in_its_filter_and_not_cached_stale() {
    for keeps_rows in [false, true] {
        let world = World::new(64 << 20, 0);
        let keys = world.lock().keys.clone();
        world.lock().checkpoint();
        during_next_read(&world, |world| {
            world.keys.clone().iter().for_each(|key| world.write(key));
            assert!(world.checkpoint(), "a scan holds up no checkpoint");
        });
        warm(&world, keeps_rows).await;
        check_claim(&world, keys).await;
    }
}

#[tokio::test]
async fn keys_written_while_rows_are_loaded_are_not_cached_stale() {
    let world = World::new(64 << 20, 0);
    let keys = world.lock().keys.clone();
    world.lock().checkpoint();
    warm(&world, false).await;
    during_next_read(&world, |world| {
        world.keys[..6].to_vec().iter().for_each(|key| world.write(key));
        world.checkpoint();
    });
    warm(&world, true).await;
    assert!(world.lock().table.during_read.lock().is_none());
    check_claim(&world, keys).await;
}

#[test]
fn a_slots_share_of_memory_follows_the_slots_that_its_node_has() {
    let budget = CacheBudget::new(1 << 20, SHAPE);
    let cache = |slots: Range<u16>| {
        Cache::new(Arc::<TestTable>::default(), slots.collect(), budget.clone())
    };
    let (_kept, moved) = (cache(0..256), cache(256..1024));
    assert_eq!(budget.slot_bytes(), 1 << 10);
    drop(moved);
    assert_eq!(budget.slot_bytes(), 4 << 10);
}

fn ids_among(keys: &[Key]) -> usize {
    keys.iter().filter(|key| key.space() == Space::Id).count()
}

#[tokio::test]
async fn neither_a_new_key_nor_one_that_this_leader_wrote_or_read_needs_the_table() {
    let world = World::new(64 << 20, 0);
    let keys = world.lock().keys.clone();
    world.lock().checkpoint();
    assert_eq!(check_claim(&world, keys.clone()).await, 12, "a new leader reads every key");
    warm(&world, true).await;
    assert_eq!(check_claim(&world, keys.clone()).await, ids_among(&keys[..6]));

    let users = Vec::from_iter(keys.into_iter().filter(|key| key.space() == Space::User));
    let machine = world.lock().machine.clone();
    assert_eq!(machine.applier.lock().cache.peek(users.last().unwrap()), Some(&[][..]));
    users.iter().for_each(|key| world.lock().write(key));
    assert_eq!(check_claim(&world, users.clone()).await, 0);
    world.lock().checkpoint();
    assert_eq!(check_claim(&world, users).await, 0);
}

#[tokio::test]
async fn a_follower_keeps_filters_and_one_that_is_to_lead_loads_its_rows() {
    let world = World::new(64 << 20, 0);
    let keys = world.lock().keys.clone();
    world.lock().checkpoint();
    warm(&world, false).await;
    assert_eq!(check_claim(&world, keys.clone()).await, 6, "only those that have rows are read");
    assert_eq!(check_claim(&world, keys.clone()).await, ids_among(&keys[..6]), "and then kept");
    clear(&world);
    warm(&world, false).await;
    warm(&world, true).await;
    assert_eq!(check_claim(&world, keys.clone()).await, ids_among(&keys[..6]));
    warm(&world, false).await;
    assert_eq!(check_claim(&world, keys).await, 6, "a follower gives its rows up");
}

#[tokio::test]
async fn rows_that_found_no_room_are_loaded_once_there_is_some() {
    let world = World::new(64 << 20, 0);
    world.lock().checkpoint();
    let (machine, keys) = {
        let world = world.lock();
        (world.machine.clone(), world.keys.clone())
    };
    let key = keys[..6].iter().find(|key| key.space() == Space::User).unwrap();
    machine.budget.used_bytes.fetch_add(50 << 20, Ordering::Relaxed);
    warm(&world, true).await;
    assert!(machine.applier.lock().cache.peek(key).is_none());
    machine.budget.used_bytes.fetch_sub(50 << 20, Ordering::Relaxed);
    warm(&world, true).await;
    assert!(machine.applier.lock().cache.peek(key).is_some());
}

#[tokio::test]
async fn long_rows_that_nobody_has_read_leave_room_for_short_ones() {
    let world = World::new(4 << 20, 0);
    warm(&world, true).await;
    let mut keys = (0..).map(|it| Key::user(&format!("new:{it}"))).filter(|key| key.slot() == 0);
    for key in keys.by_ref().take(1000) {
        let world = &mut *world.lock();
        let mut image = world.next_image(&key, true);
        image.record.value = Some("x".repeat(4000).into());
        world.write_back(image);
    }
    let short = keys.next().unwrap();
    world.lock().write(&short);
    assert_eq!(check_claim(&world, vec![short]).await, 0);
}
