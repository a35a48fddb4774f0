//! A leader with a cache answers claims as a map does, whatever happens while it reads its table.

use std::collections::BTreeMap;
use std::ops::Range;

use leaseflow_machines::{
    Claim, Directive, Epoch, GrantLimits, Grants, MemoryTable, Records, Sink,
};
use leaseflow_protocol::store::{RecordRequest, Request, Shard};
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record, Tenure, Version};
use openraft::storage::RaftStateMachine;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::command::{Chunk, ClaimOutcome, Command, Step};
use crate::machine::{Applied, Contents, Machine};
use crate::rebalance::key_range::Place;
use crate::shape::Group;
use crate::storage::changes::Change;
use crate::storage::rows::is_obsolete_row;
use crate::storage::rows::row_key;
use crate::storage::{Cursor, Sorted};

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

    fn for_each_key(&self, keys: Range<Vec<u8>>, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        self.rows.lock().range(keys).for_each(|(key, _)| visit(key));
        self.finish_read(())
    }

    fn cursor(self: Arc<Self>, from: &[u8]) -> Cursor {
        let rows = self.rows.lock().clone().split_off(from);
        self.finish_read(()).unwrap();
        Box::new(rows.into_iter().map(Ok))
    }

    fn cursor_back(self: Arc<Self>, _: &[u8]) -> Cursor {
        unreachable!()
    }

    fn write(&self, changes: Sorted<'_, '_>) -> io::Result<()> {
        let mut rows = self.rows.lock();
        for (key, change) in changes {
            let row = Change::made_to(change, &rows.remove(key).unwrap_or_default()).to_vec();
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
    machine: Machine,
    table: Arc<TestTable>,
    model: (Records, MemoryTable),
    /// Those of the slots that have been adopted.
    keys: Vec<Key>,
    random: SmallRng,
}

impl World {
    fn new(budget_bytes: usize, seed: u64) -> Arc<Mutex<Self>> {
        let (table, budget) = (Arc::<TestTable>::default(), CacheBudget::new(budget_bytes, SHAPE));
        let machine = Machine::over(table.clone(), GROUP, SHAPE, 1 << 20, budget).unwrap().0;
        let random = SmallRng::seed_from_u64(seed);
        let mut world = Self { machine, table, model: Default::default(), keys: vec![], random };
        world.cache().set_keeps_rows(true);
        world.raise_floor(0);
        world.adopt_slot(0);
        Arc::new(Mutex::new(world))
    }

    fn cache(&self) -> Arc<Cache> {
        self.machine.applier.read().cache.clone()
    }

    fn raise_floor(&mut self, by: u64) {
        let ((records, table), register) = (&mut self.model, vec![TAKER]);
        let floor = FencingToken(records.floor().0 + by);
        let directive = Directive { register, floor, ..Directive::default() };
        assert!(records.apply_directive(table, &directive));
        assert!(self.machine.applier.write().apply_directive(directive));
    }

    fn adopt_slot(&mut self, slot: u16) {
        let all =
            (0..).flat_map(|name| [Key::user(&format!("{name}")), Key::id(&format!("{name}"))]);
        let keys = Vec::from_iter(all.filter(|key| key.slot() == usize::from(slot)).take(12));
        let images = Vec::from_iter(keys[..6].iter().map(|key| self.next_image(key, true)));
        images.iter().for_each(|image| self.model.1.merge_record(&image.key, &image.record, true));
        let places = Place::of_slot(slot)..Place::of_slot(slot + 1);
        let chunk = Box::new(Chunk { places, images, records: Records::default() });
        self.machine.applier.write().apply(&Command::Step(Step::Adopt(chunk)), 0, false);
        self.keys.extend(keys);
    }

    fn next_image(&mut self, key: &Key, has_value: bool) -> AfterImage {
        let last = self.model.1.get(key).map_or(0, |record| record.token.0);
        let token = FencingToken(self.model.0.floor().0.max(last + 1));
        let value = has_value.then(|| "x".repeat(self.random.random_range(1..40)).into());
        AfterImage { key: key.clone(), record: Record { value, token, ..Record::default() } }
    }

    fn write_back(&mut self, image: AfterImage) {
        let request = RecordRequest::WriteBack(vec![image]);
        self.model.0.apply(&mut self.model.1, &request);
        let command = Command::Serve(Request::Records(Shard(0), request));
        self.machine.applier.write().apply(&command, 0, false);
    }

    fn write(&mut self, key: &Key) {
        let image = self.next_image(key, true);
        self.write_back(image);
    }

    fn checkpoint(&self) {
        let frozen = self.machine.applier.write().freeze(Changes::default());
        frozen.write().unwrap();
        self.machine.applier.write().buffer.take_frozen();
    }

    fn change_something(&mut self) {
        let key = self.keys.choose(&mut self.random).unwrap().clone();
        match self.random.random_range(0..10) {
            0 | 1 => self.checkpoint(),
            2 => {
                self.raise_floor(3);
                self.checkpoint();
                self.table.drop_obsolete(self.model.0.clone(), 0);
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

fn clear(cache: &Cache) {
    for slot in &cache.slots {
        cache.change(&mut slot.lock(), |slot| *slot = Slot::default());
    }
}

fn during_next_read(world: &Arc<Mutex<World>>, work: impl FnOnce(&mut World) + Send + 'static) {
    let shared = world.clone();
    *world.lock().table.during_read.lock() = Some(Box::new(move || work(&mut shared.lock())));
}

/// Says how many keys it read from the table.
async fn check_claim(world: &Mutex<World>, keys: Vec<Key>) -> usize {
    let (machine, limits) = (world.lock().machine.clone(), GrantLimits::default());
    let claim = Claim { tenure: TAKER, keys, known: Vec::new() };
    assert!(machine.begin_leading(Epoch::default(), limits));
    let outcome = machine.claim(&claim, 0).await.unwrap();
    machine.applier.read().leader.lock().take();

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
        world.machine = Machine::over(world.table.clone(), GROUP, SHAPE, 0, budget).unwrap().0;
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
        for step in 1..SLOTS * 5000 {
            let keys: Vec<_> = world.lock().keys.choose_multiple(&mut random, 3).cloned().collect();
            let cache = world.lock().cache();
            match random.random_range(0..400) {
                _ if step % 5000 == 0 => world.lock().adopt_slot(step / 5000),
                0 => install_snapshot(&world, &keys[0]).await,
                1 => clear(&cache),
                2 => cache.set_keeps_rows(random.random_bool(0.8)),
                3..20 => cache.warm().unwrap(),
                20..60 => during_next_read(&world, |world| {
                    (0..20).for_each(|_| world.change_something());
                }),
                60..200 => drop(check_claim(&world, keys).await),
                _ => world.lock().change_something(),
            }
            // A filter has at least a word.
            assert!(cache.budget.used_bytes() <= budget_bytes + 8 * SLOT_COUNT + budget_bytes / 4);
        }
        let cache = world.lock().cache();
        world.lock().table.during_read.lock().take();
        clear(&cache);
        assert_eq!(cache.budget.used_bytes(), 0);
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
async fn a_key_written_while_a_filter_is_built_is_in_it() {
    let world = World::new(64 << 20, 0);
    let keys = world.lock().keys.clone();
    let cache = world.lock().cache();
    during_next_read(&world, |world| {
        world.keys.clone().iter().for_each(|key| world.write(key));
        world.checkpoint();
    });
    cache.warm().unwrap();
    check_claim(&world, keys).await;
}

#[tokio::test]
async fn neither_a_new_key_nor_one_that_this_leader_wrote_or_read_needs_the_table() {
    let world = World::new(64 << 20, 0);
    let keys = world.lock().keys.clone();
    let cache = world.lock().cache();
    world.lock().checkpoint();
    assert_eq!(check_claim(&world, keys.clone()).await, 12, "a new leader reads every key");
    cache.warm().unwrap();
    assert_eq!(check_claim(&world, keys.clone()).await, 0);

    let users = Vec::from_iter(keys.into_iter().filter(|key| key.space() == Space::User));
    assert_eq!(cache.peek(&row_key(users.last().unwrap())), Some(Row::new()));
    users.iter().for_each(|key| world.lock().write(key));
    world.lock().checkpoint();
    assert_eq!(check_claim(&world, users).await, 0);
}

#[tokio::test]
async fn a_follower_keeps_filters_and_one_that_is_to_lead_loads_its_rows() {
    let world = World::new(64 << 20, 0);
    let (keys, cache) = {
        let world = world.lock();
        world.checkpoint();
        (world.keys.clone(), world.cache())
    };
    let warm = |keeps_rows| {
        cache.set_keeps_rows(keeps_rows);
        while cache.needs_warming() {
            assert!(!cache.is_warm());
            cache.warm().unwrap();
        }
        assert_eq!(cache.is_warm(), keeps_rows);
    };
    warm(false);
    assert_eq!(check_claim(&world, keys.clone()).await, 6, "only those that have rows are read");
    warm(false);
    warm(true);
    let ids = keys[..6].iter().filter(|key| key.space() == Space::Id).count();
    assert_eq!(check_claim(&world, keys).await, ids);
}

#[tokio::test]
async fn rows_written_while_they_are_preloaded_are_not_cached_stale() {
    let world = World::new(64 << 20, 0);
    let keys = world.lock().keys.clone();
    let cache = world.lock().cache();
    world.lock().checkpoint();
    cache.warm().unwrap();
    during_next_read(&world, |world| {
        world.keys.clone().iter().for_each(|key| world.write(key));
        world.checkpoint();
    });
    cache.warm().unwrap();
    check_claim(&world, keys).await;
}

#[test]
fn rows_that_found_no_room_are_loaded_once_there_is_some() {
    let world = World::new(64 << 20, 0);
    world.lock().checkpoint();
    let (cache, key) = {
        let world = world.lock();
        (
            world.cache(),
            row_key(world.keys[..6].iter().find(|key| key.space() == Space::User).unwrap()),
        )
    };
    let is_warmed = || {
        while cache.needs_warming() {
            cache.warm().unwrap();
        }
        cache.peek(&key).is_some()
    };
    cache.budget.used_bytes.fetch_add(50 << 20, Ordering::Relaxed);
    assert!(!is_warmed() && cache.is_warm());
    cache.budget.used_bytes.fetch_sub(50 << 20, Ordering::Relaxed);
    assert!(is_warmed());
}
