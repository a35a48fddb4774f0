//! Replicas on real tables answer as a map in memory does, whenever each of them
//! writes its buffer or restarts, and however old the rows that their leader found.

use std::collections::VecDeque;
use std::net::SocketAddr;

use leaseflow_machines::{MemoryTable, Records};
use leaseflow_protocol::store::{Listing, RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::{Fact, Key, Record, Space, Tenure, Token, Version};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::consensus::{Leadership, Proposal};
use crate::disk::Disk;
use crate::folder::Folder;
use crate::order::{Order, Outcome};
use crate::{ClusterId, NodeConfig};

const GROUP: Group = Group::Records(Shard(0));
const SHAPE: Shape = Shape { nodes: 1, replicas: 1, journal_groups: 1, record_groups: 1 };

const LEADERSHIP: Leadership = Leadership { term: 1, node_id: 0 };

struct Proposed {
    request: RecordRequest,
    proposal: Proposal,
    forecast: Option<Value>,
    _lookups: [Lookup; 1],
}

struct Replicas {
    /// The first leads.
    machines: Vec<Machine>,
    model: (Records, MemoryTable),
    proposed: VecDeque<Proposed>,
    forecasts_checked: usize,
    next_index: u64,
    _scratch: tempfile::TempDir,
}

impl Replicas {
    fn new() -> Self {
        let (scratch, unused) = (tempfile::tempdir().unwrap(), SocketAddr::from(([0; 4], 0)));
        let machines = (0..2).map(|number| {
            let directory = scratch.path().join(number.to_string());
            let mut config = NodeConfig::new(ClusterId(1), 0, directory, vec![], unused, unused);
            (config.shape, config.marker_directory) = (SHAPE, None);
            let table = Folder::lock(&config).unwrap().open().unwrap().open_table(GROUP).unwrap();
            Machine::over(table, GROUP, SHAPE, 64 << 20).unwrap().0
        });
        let (machines, model, proposed) = (machines.collect(), Default::default(), VecDeque::new());
        Self { machines, model, proposed, forecasts_checked: 0, next_index: 0, _scratch: scratch }
    }

    async fn propose(&mut self, request: RecordRequest) {
        let reading = self.machines[0].read_ahead(&encoded(&request)).await.unwrap();
        self.line_up(request, reading).await;
    }

    async fn line_up(&mut self, request: RecordRequest, reading: Reading) {
        let requests = encoded(&request);
        let (lookup, forecasts) =
            self.machines[0].line_up(reading, || Some(LEADERSHIP)).await.unwrap();
        // These tests make facts up, so any request that comes first could spoil a forecast.
        let forecast = forecasts[0].clone().filter(|_| self.proposed.is_empty());
        let mut lookups = [lookup];
        let proposal = Proposal { wall_ms: 0, requests, found: Found::take_from(&mut lookups) };
        self.proposed.push_back(Proposed { request, proposal, forecast, _lookups: lookups });
    }

    async fn apply_next(&mut self) {
        let Some(Proposed { request, proposal, forecast, _lookups }) = self.proposed.pop_front()
        else {
            return;
        };
        let Ok(expected) = self.model.0.apply(&mut self.model.1, &request);
        if let Some(forecast) = forecast {
            assert_eq!(forecast, encode_answer(&Ok(Outcome::Reply(expected.clone()))));
            self.forecasts_checked += 1;
        }
        let log_id = LogId::new(LEADERSHIP, self.next_index);
        self.next_index += 1;
        for machine in &self.machines {
            let entry = Entry { log_id, payload: EntryPayload::Normal(proposal.pack()) };
            let answers = machine.apply_entry(entry, true).await.unwrap();
            let [Ok(Outcome::Reply(reply) | Outcome::Partial(reply, _))] = &answers[..] else {
                panic!("entry {log_id} got no reply")
            };
            assert!(*reply == expected, "entry {log_id} got the wrong answer");
        }
    }

    async fn call(&mut self, request: RecordRequest) {
        self.propose(request).await;
        self.apply_next().await;
    }

    async fn checkpoint(&mut self, number: usize, restarts: bool) {
        let table = self.machines[number].write_buffer().await.unwrap();
        if restarts {
            self.machines[number] = Machine::over(table, GROUP, SHAPE, 64 << 20).unwrap().0;
        }
    }
}

fn encoded(request: &RecordRequest) -> Vec<Value> {
    vec![encode(&Order::Serve(Request::Records(Shard(0), request.clone()))).into()]
}

fn any_request(random: &mut SmallRng, model: &MemoryTable) -> RecordRequest {
    let space = if random.random() { Space::User } else { Space::Id };
    let key = Key::new(space, &random.random_range(0..6).to_string());
    let stored = model.get(&key).cloned().unwrap_or_default();
    let record = Record {
        value: random.random_bool(0.7).then(|| "x".repeat(random.random_range(1..9)).into()),
        holder: random.random_bool(0.3).then_some(Tenure(1)),
        token: Token((stored.token.0 + random.random_range(0..3)).saturating_sub(1)),
        version: Version(random.random_range(0..4)),
        ..Record::default()
    };
    let (keys, facts) = (vec![key.clone()], vec![Fact { key, record }]);
    match random.random_range(0..9) {
        8 => {
            let start = keys[0].name().to_owned();
            RecordRequest::List(Listing { prefix: String::new(), start, limit: 3 })
        }
        0 => RecordRequest::Read(keys),
        1 => RecordRequest::claim(Tenure(1), keys, facts),
        2..4 => RecordRequest::claim(Tenure(2), keys, Vec::new()),
        _ => RecordRequest::WriteBack(facts),
    }
}

#[tokio::test]
async fn checkpoints_and_stale_lookups_change_no_answer() {
    let (mut replicas, mut random) = (Replicas::new(), SmallRng::seed_from_u64(1));
    for _ in 0..100_000 {
        match random.random_range(0..100) {
            0..45 if replicas.proposed.len() < 12 => {
                replicas.propose(any_request(&mut random, &replicas.model.1)).await;
            }
            0..90 => replicas.apply_next().await,
            _ => replicas.checkpoint(random.random_range(0..2), random.random_ratio(1, 8)).await,
        }
    }
    assert!(replicas.forecasts_checked > 100);
}

/// A simulated disk is read in no time, so no seed has lookups that overlap.
#[tokio::test]
async fn rows_that_were_read_long_before_their_turn_change_no_forecast() {
    let (mut replicas, mut random) = (Replicas::new(), SmallRng::seed_from_u64(1));
    let mut readings = VecDeque::new();
    for _ in 0..10_000 {
        while readings.len() < 4 {
            let request = any_request(&mut random, &replicas.model.1);
            let reading = replicas.machines[0].read_ahead(&encoded(&request)).await.unwrap();
            readings.push_back((request, reading));
        }
        let (request, reading) = readings.pop_front().unwrap();
        replicas.line_up(request, reading).await;
        replicas.apply_next().await;
        if random.random_ratio(1, 3) {
            replicas.checkpoint(0, false).await;
        }
    }
    assert!(replicas.forecasts_checked > 100);
}

#[tokio::test]
async fn large_runs_hold_claims_offers_and_removals() {
    let mut replicas = Replicas::new();
    let keys: Vec<_> = (0..40_000).map(|number| Key::user(&number.to_string())).collect();
    let claimed = keys[1000..].to_vec();
    replicas.call(RecordRequest::claim(Tenure(1), claimed, vec![])).await;
    for round in 0..3 {
        replicas.checkpoint(0, true).await;
        let facts = keys.iter().zip(0..).map(|(key, number)| {
            let value = (number % 7 != round).then(|| round.to_string().into());
            let token = Token((number + round) % 4);
            Fact { key: key.clone(), record: Record { value, token, ..Record::default() } }
        });
        replicas.call(RecordRequest::WriteBack(facts.collect())).await;
    }
    replicas.checkpoint(0, true).await;
    replicas.call(RecordRequest::Read(keys)).await;
}

#[tokio::test]
async fn scans_and_listings_see_through_the_buffer_without_writing_it() {
    let mut replicas = Replicas::new();
    let keys: Vec<_> = (0..9000).map(|number| Key::user(&format!("{number:020}"))).collect();
    let (tenure, known) = (Tenure(1), Vec::new());
    replicas.call(RecordRequest::claim(tenure, keys.clone(), known)).await;
    // One round ends up in the table, one in the frozen half, and one in the fresh half.
    for round in 2..5 {
        replicas.checkpoint(0, false).await;
        let facts = keys.iter().zip(0..).step_by(round).map(|(key, number)| {
            let value = (number % 5 != round).then(|| round.to_string().into());
            let token = Token((number % 7 + round) as u64);
            Fact { key: key.clone(), record: Record { value, token, ..Record::default() } }
        });
        replicas.call(RecordRequest::WriteBack(facts.collect())).await;
    }
    let start = keys[4000].name().to_owned();
    replicas.call(RecordRequest::List(Listing { prefix: String::new(), start, limit: 999 })).await;

    for machine in &replicas.machines {
        let mut applier = machine.applier.lock().await;
        let (mut scanned, mut cursor) = (MemoryTable::new(), None);
        loop {
            let scan = RecordRequest::Scan { space: Space::User, cursor: cursor.take() };
            let requests = vec![encode(&Order::Serve(Request::Records(Shard(0), scan))).into()];
            let work = applier.prepare(Proposal { wall_ms: 0, requests, found: None }, true);
            let answer = applier.apply(&work).unwrap().remove(0);
            let Ok(Outcome::Reply(Reply::Page { facts, cursor: next })) = answer else {
                panic!("{answer:?}")
            };
            for Fact { key, record } in facts {
                assert_eq!(scanned.insert(key, record), None, "a key came twice");
            }
            let Some(next) = next else { break };
            cursor = Some(next);
        }
        let expected = replicas.model.1.iter().filter(|(_, record)| record.value.is_some());
        assert!(scanned.iter().eq(expected));
        assert!(applier.buffer.fresh_bytes() > 0);
    }
}

#[tokio::test]
async fn a_row_is_never_taken_from_the_cache_while_part_of_it_is_not_there() {
    let mut replicas = Replicas::new();
    let keys: Vec<_> = (0..40_000).map(|number| Key::user(&number.to_string())).collect();
    let (tenure, known) = (Tenure(1), Vec::new());
    replicas.call(RecordRequest::claim(tenure, keys.clone(), known)).await;
    let table = replicas.machines[0].write_buffer().await.unwrap();
    let row_keys: Vec<_> = keys.iter().map(records::row_key).collect();
    let claimed = table.get(&row_keys[0]).unwrap();

    let record = Record { value: Some("1".into()), token: Token(2), ..Record::default() };
    let facts = keys.iter().map(|key| Fact { key: key.clone(), record: record.clone() });
    replicas.call(RecordRequest::WriteBack(facts.collect())).await;
    replicas.machines[0].write_buffer().await.unwrap();
    assert_eq!(table.get_cached(&row_keys[0]).unwrap(), None, "only the claim is cached");
    for key in &row_keys {
        let (before, row) = (table.get_cached(key).unwrap(), table.get(key).unwrap());
        assert!(row.is_some() && row != claimed);
        assert!(before.is_none_or(|before| before == row));
        assert_eq!(table.get_cached(key).unwrap(), Some(row));
    }
}
