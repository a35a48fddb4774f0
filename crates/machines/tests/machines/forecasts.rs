//! A forecast is right whenever requests are applied in the order that they were counted.

use std::collections::VecDeque;

use leaseflow_machines::{MemoryStore, MemoryTable, Records, Unapplied};
use leaseflow_protocol::forecast::{ClaimNumber, Premise, Serial};
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::store::{Layout, RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::{Fact, Key, Record, Space, Tenure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// The holder writes or deletes the key, and hands it to nobody.
fn freed(key: &Key, mut record: Record, date_ms: Option<u64>) -> Fact {
    record.value = date_ms.map(|date_ms| encode_date(date_ms).to_vec().into());
    record.version.0 += 1;
    record.pass_to(None);
    Fact { key: key.clone(), record }
}

fn any_request(random: &mut SmallRng, step: u64, facts: &[Fact]) -> RecordRequest {
    let recent = &facts[facts.len().saturating_sub(8)..];
    let recent: Vec<_> = recent.choose_multiple(random, 3).cloned().collect();
    let space = if random.random() { Space::User } else { Space::Id };
    // Most keys are fought over for a while, and then left alone.
    let key = Key::new(space, &(step / 8 + random.random_range(0..6)).to_string());
    let tenure = Tenure(random.random_range(1..=3));
    match random.random_range(0..100) {
        0 => RecordRequest::ForgetIds { before_ms: step, cursor: None },
        1..30 => RecordRequest::WriteBack(recent),
        30..50 => RecordRequest::claim(
            tenure,
            recent.iter().map(|fact| fact.key.clone()).collect(),
            recent,
        ),
        _ => RecordRequest::claim(tenure, vec![key], Vec::new()),
    }
}

#[test]
fn no_request_before_a_claim_spoils_its_forecast() {
    let (mut records, mut table) = (Records::remembering(6), MemoryTable::new());
    let (mut random, mut unapplied) = (SmallRng::seed_from_u64(1), Unapplied::default());
    let (mut queue, mut facts, mut checked) = (VecDeque::new(), Vec::new(), 0);
    for step in 0..100_000 {
        let request = any_request(&mut random, step, &facts);
        let footprint = records.register(&request, &mut unapplied);
        let Ok(forecast) = records.forecast(&table, &request, &unapplied);
        queue.push_back((request, footprint, forecast.unwrap_or_default()));
        for (request, footprint, forecast) in
            queue.drain(..queue.len().saturating_sub(random.random_range(0..12)))
        {
            let Ok(reply) = records.apply(&mut table, &request);
            unapplied.remove(&footprint);
            let (RecordRequest::Claim { tenure, keys, .. }, Reply::Records(given)) =
                (request, reply)
            else {
                continue;
            };
            for (expected, given) in forecast.iter().zip(&given) {
                assert!(expected.holder != Some(tenure) || expected == given, "step {step}");
                checked += usize::from(expected.holder == Some(tenure));
            }
            for (key, record) in keys.iter().zip(given) {
                let is_new = |fact: &Fact| fact.key != *key || fact.record.token <= record.token;
                if record.holder == Some(tenure) && facts.iter().rev().take(500).all(is_new) {
                    facts.push(freed(key, record, random.random_bool(0.6).then_some(step)));
                }
            }
        }
    }
    assert!(checked > 5_000, "only {checked} keys were forecast");
}

struct OneShard(MemoryStore);

impl OneShard {
    fn apply(&mut self, request: RecordRequest) -> Reply {
        self.0.apply(Request::Records(Shard(0), request), 0).unwrap()
    }

    fn claim(&mut self, key: &Key, number: u64, vouched: u64) -> Record {
        let serial = Serial { number: ClaimNumber(number), vouched: ClaimNumber(vouched) };
        let (tenure, keys, known) = (Tenure(1), vec![key.clone()], Vec::new());
        let reply = self.apply(RecordRequest::Claim { tenure, keys, known, serial });
        let Reply::Records(mut records) = reply else { panic!("not records") };
        records.remove(0)
    }

    fn is_met(&mut self, premise: &Premise, closes: bool) -> bool {
        let premises = vec![premise.clone()];
        self.apply(RecordRequest::Audit { tenure: Tenure(1), premises, closes })
            == Reply::Unmet(vec![])
    }
}

#[test]
fn a_removal_raises_the_token_of_its_own_key_at_once_and_of_others_later() {
    let mut shard = OneShard(MemoryStore::remembering(Layout::even(1), 2));
    let keys = ["a", "b", "c"].map(Key::user);
    for key in &keys {
        let record = shard.claim(key, 0, 0);
        assert_eq!(record.token.0, 1);
        shard.apply(RecordRequest::WriteBack(vec![freed(key, record, None)]));
    }
    assert_eq!(keys.map(|key| shard.claim(&key, 0, 0).token.0), [3; 3]);
}

#[test]
fn a_premise_stays_met_once_vouched_for_and_a_closed_tenure_is_given_nothing() {
    let (mut shard, key) = (OneShard(MemoryStore::new(Layout::even(1))), Key::user("k"));
    let stamp = shard.claim(&key, 1, 0).stamp();
    let premise = |number| Premise { claim: ClaimNumber(number), key: key.clone(), stamp };
    assert!(shard.is_met(&premise(1), false));
    assert!(!shard.is_met(&Premise { stamp: Default::default(), ..premise(1) }, false));
    shard.claim(&Key::user("other"), 2, 1);
    assert!(shard.is_met(&premise(1), false));

    assert!(!shard.is_met(&premise(3), true));
    assert_eq!(shard.claim(&key, 3, 1).holder, None, "that would confirm the premise");
    shard.apply(RecordRequest::Retire(Tenure(1)));
    assert_eq!([1, 3].map(|number| shard.is_met(&premise(number), true)), [true, false]);
}
