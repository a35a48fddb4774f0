//! A premise is judged the same wherever its key has gone, and whenever it went.
//! So is an id that has been forgotten.

use std::collections::BTreeSet;

use leaseflow_machines::{MemoryTable, Records};
use leaseflow_protocol::forecast::{ClaimNumber, Premise, Serial};
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::store::{RecordRequest, Reply};
use leaseflow_protocol::{Fact, Key, Space, Stamp, Tenure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const TENURE: Tenure = Tenure(1);
const KEYS: usize = 8;

/// A shard whose keys go from a parent to its child one by one, from the first.
#[derive(Default)]
struct Spreading {
    parent: Records,
    child: Records,
    /// Rows move whole, so one table stands for both.
    table: MemoryTable,
    moved: usize,
    /// What the parent knew when it released the next key, which nobody serves meanwhile.
    parcel: Option<Records>,
}

impl Spreading {
    fn step(&mut self) {
        if let Some(parcel) = self.parcel.take() {
            self.child.inherit(&parcel);
            self.moved += 1;
        } else if self.moved < KEYS {
            self.parcel = Some(self.parent.clone());
        }
    }

    fn apply(&mut self, index: usize, request: &RecordRequest) -> Option<Reply> {
        if index == self.moved && self.parcel.is_some() {
            return None;
        }
        let group = if index < self.moved { &mut self.child } else { &mut self.parent };
        group.apply(&mut self.table, request).ok()
    }

    /// Waits for the key if it is on its way.
    fn is_met(&mut self, index: usize, premise: &Premise, closes: bool) -> bool {
        let audit =
            RecordRequest::Audit { tenure: TENURE, premises: vec![premise.clone()], closes };
        loop {
            match self.apply(index, &audit) {
                Some(reply) => return reply == Reply::Unmet(Vec::new()),
                None => self.step(),
            }
        }
    }

    /// Gives the stamp, if the claim gave the key.
    fn claim(&mut self, index: usize, serial: Serial) -> Option<Stamp> {
        let (keys, known) = (vec![key(index)], Vec::new());
        let claim = RecordRequest::Claim { tenure: TENURE, keys, known, serial };
        let Reply::Records(records) = self.apply(index, &claim)? else { panic!("not records") };
        (records[0].holder == Some(TENURE)).then(|| records[0].stamp())
    }
}

fn key(index: usize) -> Key {
    Key::user(&index.to_string())
}

/// Each claim has one piece for each of its keys, and pieces come late, twice or never.
fn live_and_be_recovered(random: &mut SmallRng) {
    let mut shard = Spreading::default();
    let (mut pieces, mut given) = (Vec::<(usize, Serial)>::new(), BTreeSet::new());
    let mut stamps = [Stamp::default(); KEYS];
    for number in (1..=6).map(ClaimNumber) {
        let is_open =
            |(index, serial): &&(usize, Serial)| !given.contains(&(*index, serial.number));
        let oldest = pieces.iter().find(is_open).map_or(number, |(_, serial)| serial.number);
        let serial = Serial { number, vouched: ClaimNumber(oldest.0 - 1) };
        pieces.extend([(); 2].map(|()| (random.random_range(0..KEYS), serial)));
        for _ in 0..random.random_range(0..12) {
            let (index, serial) = *pieces.choose(random).unwrap();
            if random.random_ratio(1, 6) {
                shard.step();
            } else if let Some(stamp) = shard.claim(index, serial) {
                given.insert((index, serial.number));
                stamps[index] = stamp;
            }
        }
    }
    let premise = |index, claim| Premise { claim, key: key(index), stamp: stamps[index] };
    let audit_all = |shard: &mut Spreading, random: &mut SmallRng, closes| {
        for &(index, Serial { number, .. }) in &pieces {
            let is_met = shard.is_met(index, &premise(index, number), closes);
            assert_eq!(is_met, given.contains(&(index, number)), "{number:?} of key {index}");
            if random.random_ratio(1, 8) {
                shard.step();
            }
        }
    };
    audit_all(&mut shard, random, false);
    audit_all(&mut shard, random, true);
    pieces.iter().for_each(|(index, serial)| assert_eq!(shard.claim(*index, *serial), None));
    audit_all(&mut shard, random, true);
    // The child is told only once it has all that the parent had released.
    shard.parent.apply(&mut shard.table, &RecordRequest::Retire(TENURE)).ok();
    if shard.parcel.is_some() {
        shard.step();
    }
    shard.child.apply(&mut shard.table, &RecordRequest::Retire(TENURE)).ok();
    audit_all(&mut shard, random, true);
}

#[test]
fn claims_vouching_closing_and_retirement_may_all_come_amid_a_move() {
    (0..2000).for_each(|seed| live_and_be_recovered(&mut SmallRng::seed_from_u64(seed)));
}

#[test]
fn a_forgotten_id_stays_forgotten_after_a_move() {
    let Spreading { mut parent, mut child, mut table, .. } = Spreading::default();
    let key = Key::new(Space::Id, "old");
    let claim = |group: &mut Records, table: &mut MemoryTable| {
        let (keys, known, serial) = (vec![key.clone()], Vec::new(), Serial::default());
        let claim = RecordRequest::Claim { tenure: TENURE, keys, known, serial };
        let Ok(Reply::Records(mut records)) = group.apply(table, &claim) else { panic!() };
        records.remove(0)
    };
    let mut record = claim(&mut parent, &mut table);
    record.value = Some(encode_date(5).to_vec().into());
    record.version.0 += 1;
    record.pass_to(None);
    let write_back = RecordRequest::WriteBack(vec![Fact { key: key.clone(), record }]);
    parent.apply(&mut table, &write_back).ok();
    parent.apply(&mut table, &RecordRequest::ForgetIds { before_ms: 6, cursor: None }).ok();

    child.inherit(&parent);
    assert_eq!(claim(&mut child, &mut table).value, None);
}
