//! Checkpoints such as a record group makes, for tests, and what its table must then have.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_machines::{Directive, MemoryTable, Records};
use leaseflow_protocol::expiry::with_deadline;
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::store::RecordRequest;
use leaseflow_protocol::{FencingToken, Key, Record, Space, Tenure, Value};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::Settings;
use crate::storage::table::changes::{Change, combine, encode_operand, may_create, newest};
use crate::storage::table::rows::{image_of, record_of, row_key};
use crate::storage::{Cursor, Table};

/// Settings of generations in which a few rows meet every chore, and nothing depends on the real time.
pub fn tiny_settings() -> Settings {
    Settings {
        young_rows_min: 1,
        young_count_max: 3,
        sealed_rows: 8,
        sweep_rows: 6,
        idle: Duration::MAX,
        patience: Duration::ZERO,
        has_threads: false,
        ..Settings::new(0, 1 << 10)
    }
}

/// Says how many checkpoints a table has had.
const COUNT_KEY: &[u8] = &[0];

#[cfg(test)]
pub(crate) type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, Default)]
struct State {
    records: Records,
    /// Every state that each key has had.
    keys: BTreeMap<Key, Vec<Record>>,
}

#[derive(Clone)]
pub struct Traffic {
    pub random: SmallRng,
    pub asks_for_compactions: bool,
    /// How many keys each checkpoint adds. It changes as many again.
    new_keys: usize,
    now: State,
    /// Before any checkpoint, and after each.
    past: Vec<Arc<State>>,
    buffer: BTreeMap<Vec<u8>, Vec<Vec<u8>>>,
}

impl Traffic {
    pub fn new(seed: u64, new_keys: usize) -> Self {
        let (random, (now, buffer)) = (SmallRng::seed_from_u64(seed), Default::default());
        Self {
            random,
            asks_for_compactions: true,
            new_keys,
            now,
            past: vec![Arc::default()],
            buffer,
        }
    }

    pub fn records(&self) -> Records {
        self.now.records.clone()
    }

    pub fn checkpoint(&mut self, table: &dyn Table) -> io::Result<()> {
        self.write(table).and_then(|()| self.flush(table))
    }

    /// Keys are made, held, changed and deleted, after-images come late, and ids are forgotten.
    pub fn write(&mut self, table: &dyn Table) -> io::Result<()> {
        let date_ms = self.past.len() as u64;
        let old = self.now.keys.keys().cloned().choose_multiple(&mut self.random, self.new_keys);
        let new = Vec::from_iter((0..self.new_keys).map(|it| self.new_key(it % 2 == 0)));
        for key in old.iter().chain(&new) {
            if let Some(states) = self.now.keys.get(key).filter(|_| self.random.random_bool(0.4)) {
                let late = states.choose(&mut self.random).unwrap().clone();
                self.merge(key, &late);
                continue;
            }
            let deletes = old.contains(key) && self.random.random_bool(0.5);
            let plain = with_deadline("1".into(), self.random.random_bool(0.5).then_some(date_ms));
            let value = if key.space() == Space::Id { dated(date_ms) } else { plain };
            self.put(key, (!deletes).then_some(value));
            if self.random.random_bool(0.8) {
                self.advance(key, |record| record.pass_to(None));
            }
        }
        if self.random.random_bool(0.4) {
            self.raise_low_water_mark();
            self.set_horizon(date_ms.saturating_sub(6));
        }
        self.write_buffer(table)
    }

    /// A checkpoint of so many new keys, which are ids if they have a date.
    pub fn create(
        &mut self,
        table: &dyn Table,
        count: usize,
        date_ms: Option<u64>,
    ) -> io::Result<Vec<Key>> {
        let keys = Vec::from_iter((0..count).map(|_| self.new_key(date_ms.is_some())));
        self.overwrite(table, &keys, Some(date_ms.map_or("1".into(), dated))).map(|()| keys)
    }

    pub(crate) fn overwrite(
        &mut self,
        table: &dyn Table,
        keys: &[Key],
        value: Option<Value>,
    ) -> io::Result<()> {
        for key in keys {
            self.put(key, value.clone());
            self.advance(key, |record| record.pass_to(None));
        }
        self.forget(table, 0)
    }

    pub fn forget(&mut self, table: &dyn Table, before_ms: u64) -> io::Result<()> {
        self.raise_low_water_mark();
        self.set_horizon(before_ms);
        self.write_buffer(table).and_then(|()| self.flush(table))
    }

    /// Goes on from the last checkpoint that `table` has.
    pub fn go_back_to(&mut self, table: &dyn Table) -> io::Result<()> {
        let count = checkpoints_in(table)?;
        self.past.truncate(count + 1);
        self.now = State::clone(&self.past[count]);
        self.buffer.clear();
        Ok(())
    }

    /// Panics unless `table` has just what it had after some checkpoint. Says after how many.
    pub fn check_rows(&self, table: Arc<dyn Table>) -> io::Result<usize> {
        let count = checkpoints_in(&*table)?;
        assert_eq!(self.past[count].live(table.cursor(b"a"))?, self.past[count].expected());
        Ok(count)
    }

    /// Panics unless every way of reading `table` gives the last checkpoint.
    pub fn check(&mut self, table: Arc<dyn Table>) -> io::Result<()> {
        assert_eq!(self.check_rows(table.clone())? + 1, self.past.len());
        let (State { records, keys }, expected) = (&self.now, self.now.expected());
        let row_keys = Vec::from_iter(keys.keys().map(row_key));
        let rows = table.get_many(&Vec::from_iter(row_keys.iter().map(|key| &**key)))?;
        for ((key, states), row) in keys.iter().zip(rows) {
            assert_eq!(table.get(&row_key(key))?, row);
            let is_in_a_generation = table.may_be_in_generations(key.space(), key.stable_hash());
            assert!(row.is_none() || is_in_a_generation || is_mutable(&*table, &row_key(key))?);
            let found = row.map(|row| record_of(&row)).transpose()?;
            let live = |it: Option<Record>| it.filter(|it| !records.is_obsolete(key, it));
            assert_eq!(live(found), live(states.last().cloned()), "{key:?}");
        }
        for row_key in row_keys.choose_multiple(&mut self.random, 6) {
            let from = &row_key[..row_key.len() - self.random.random_range(0..2)];
            let (before, after) = expected.split_at(expected.partition_point(|it| *it.0 < *from));
            assert_eq!(self.now.live(table.clone().cursor(from))?, after);
            assert!(self.now.live(table.clone().cursor_back(from))?.iter().rev().eq(before));
        }
        Ok(())
    }

    fn new_key(&mut self, is_id: bool) -> Key {
        let space = if is_id { Space::Id } else { Space::User };
        Key::new(space, &format!("key:{:x}", self.random.random::<u64>()))
    }

    /// Claims the key first, unless it is held.
    fn put(&mut self, key: &Key, value: Option<Value>) {
        let mark = self.now.records.low_water_mark();
        self.advance(key, |record| {
            if record.holder.is_none() {
                record.pass_to(Some(Tenure(1)));
                record.token = record.token.max(mark);
            }
            (record.value, record.version.0) = (value, record.version.0 + 1);
        });
    }

    fn advance(&mut self, key: &Key, change: impl FnOnce(&mut Record)) {
        let states = self.now.keys.entry(key.clone()).or_default();
        let mut record = states.last().cloned().unwrap_or_default();
        change(&mut record);
        states.push(record.clone());
        self.merge(key, &record);
    }

    fn merge(&mut self, key: &Key, record: &Record) {
        let mut operand = Vec::new();
        encode_operand(record, record.token >= self.now.records.low_water_mark(), &mut operand);
        self.buffer.entry(row_key(key).to_vec()).or_default().push(operand);
    }

    fn raise_low_water_mark(&mut self) {
        let tokens = self.now.keys.values().flatten().map(|record| record.token.0 + 1);
        let low_water_mark = FencingToken(tokens.max().unwrap_or(0));
        let directive = Directive { low_water_mark, ..Directive::default() };
        self.now.records.apply_directive(&mut MemoryTable::new(), &directive);
    }

    fn set_horizon(&mut self, before_ms: u64) {
        let request = RecordRequest::ForgetIds { before_ms, cursor: None };
        self.now.records.apply(&mut MemoryTable::new(), &request);
        let request = RecordRequest::ForgetExpired { before_ms, cursor: None };
        self.now.records.apply(&mut MemoryTable::new(), &request);
    }

    fn write_buffer(&mut self, table: &dyn Table) -> io::Result<()> {
        let (buffer, count) = (std::mem::take(&mut self.buffer), self.past.len().to_le_bytes());
        self.past.push(self.now.clone().into());
        let mut changes = vec![(COUNT_KEY, Change::Put(&count))];
        for (key, operands) in &buffer {
            let is_new = may_create(&operands[0]) && !is_mutable(table, key)?;
            let operands = operands.iter().map(|it| &**it);
            changes.push(match is_new {
                true => (key, Change::Put(newest(operands).unwrap())),
                false => (key, Change::Merge(combine(operands).unwrap())),
            });
        }
        table.write(&mut changes.into_iter())
    }

    fn flush(&self, table: &dyn Table) -> io::Result<()> {
        let compactions = if self.asks_for_compactions { self.past.len() as u64 } else { 0 };
        table.flush().map(|()| table.drop_obsolete(self.records(), compactions))
    }
}

impl State {
    fn expected(&self) -> Vec<(Vec<u8>, Record)> {
        let all = self.keys.iter().map(|(key, states)| (key, states.last().unwrap()));
        let live = all.filter(|(key, record)| !self.records.is_obsolete(key, record));
        let sorted = BTreeMap::from_iter(live.map(|it| (row_key(it.0).to_vec(), it.1.clone())));
        sorted.into_iter().collect()
    }

    fn live(&self, rows: Cursor) -> io::Result<Vec<(Vec<u8>, Record)>> {
        let mut live = Vec::new();
        for row in rows.filter(|row| !matches!(row, Ok((key, _)) if key == COUNT_KEY)) {
            let (key, row) = row?;
            let image = image_of(&key, &row)?;
            if !self.records.is_obsolete(&image.key, &image.record) {
                live.push((key, image.record));
            }
        }
        Ok(live)
    }
}

fn dated(date_ms: u64) -> Value {
    [&encode_date(date_ms)[..], b"outcome"].concat().into()
}

fn checkpoints_in(table: &dyn Table) -> io::Result<usize> {
    Ok(table.get(COUNT_KEY)?.map_or(0, |row| usize::from_le_bytes(row.try_into().unwrap())))
}

fn is_mutable(table: &dyn Table, key: &[u8]) -> io::Result<bool> {
    let mut is_found = false;
    table.for_each(key.to_vec()..[key, &[0]].concat(), &mut |_, _| {
        is_found = true;
        false
    })?;
    Ok(is_found)
}
