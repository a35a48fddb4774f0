//! The rules of soft claims, S1 to S10, and the races that each is there for.

use leaseflow_machines::{
    Claim, Directive, GrantLimits, Grants, LeaderEpoch, MemoryTable, Records, Resend, ResendQueue,
    SoftAnswer, SoftReply,
};
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::store::{Claimed, RecordRequest};
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record, Tenure};

const ANN: Tenure = Tenure(1);
const BOB: Tenure = Tenure(2);
/// Long enough for all upkeep to be due.
const A_WHILE_MS: u64 = 10_000;

/// One leader of a group. Whatever it logs is applied at once, and a clone is a deposed leader.
#[derive(Clone)]
struct Leader {
    records: Records,
    table: MemoryTable,
    grants: Grants,
    now_ms: u64,
}

impl Leader {
    /// With Ann and Bob registered.
    fn first() -> Self {
        let records = Records::default();
        let grants = Grants::new(&records, GrantLimits::default());
        let mut leader = Self { records, table: MemoryTable::new(), grants, now_ms: 0 };
        leader.log(&Directive { register: vec![ANN, BOB], ..Directive::default() });
        leader
    }

    fn successor(&self) -> Self {
        let mut records = self.records.clone();
        records.enter(LeaderEpoch(records.epoch().0 + 1));
        Self { grants: Grants::new(&records, GrantLimits::default()), records, ..self.clone() }
    }

    fn reply(&mut self, tenure: Tenure, key: &Key, known_by_key: &[Record]) -> SoftReply {
        let known = known_by_key.iter().map(|last_known| image(key, last_known)).collect();
        let claim = Claim { tenure, keys: vec![key.clone()], known };
        self.grants.claim(&self.records, &claim, vec![self.table.get(key).cloned()], self.now_ms)
    }

    fn claim(&mut self, tenure: Tenure, key: &Key, known_by_key: &[Record]) -> SoftAnswer {
        self.reply(tenure, key, known_by_key).answers.remove(0)
    }

    #[track_caller]
    fn grant(&mut self, tenure: Tenure, key: &Key, known_by_key: &[Record]) -> Record {
        match self.claim(tenure, key, known_by_key) {
            SoftAnswer::Granted(record) => record,
            other => panic!("{tenure} got {other:?}"),
        }
    }

    /// Claims through a client, and says whether that accepts the reply.
    fn claim_through(&mut self, resend_queue: &mut ResendQueue, tenure: Tenure, key: &Key) -> bool {
        resend_queue.handle_claim(tenure);
        resend_queue.handle_reply(std::slice::from_ref(key), self.reply(tenure, key, &[])).is_some()
    }

    fn apply(&mut self, request: RecordRequest) {
        self.records.apply(&mut Grants::watch(Some(&mut self.grants), &mut self.table), &request);
    }

    fn write_back(&mut self, key: &Key, record: &Record) {
        self.apply(RecordRequest::WriteBack(vec![image(key, record)].into()));
    }

    fn log(&mut self, directive: &Directive) {
        let mut sink = Grants::watch(Some(&mut self.grants), &mut self.table);
        self.records.apply_directive(&mut sink, directive);
    }

    fn resend(&mut self, resend: &Resend) {
        let mut sink = Grants::watch(Some(&mut self.grants), &mut self.table);
        self.records.apply_resend(&mut sink, resend);
    }

    fn conclude(&mut self, tenures: &[Tenure]) {
        let (epoch, concluded) = (self.records.epoch(), tenures.to_vec());
        self.resend(&Resend { epoch, grants: Vec::new(), concluded });
    }

    /// The upkeep that is due after a while.
    fn propose(&mut self) -> Directive {
        self.now_ms += A_WHILE_MS;
        self.grants.poll_upkeep(&self.records, self.now_ms).unwrap_or_default()
    }

    /// Logs the upkeep's low-water mark and nothing else, and then drops every row that it may.
    fn raise_low_water_mark(&mut self) {
        let Directive { epoch, low_water_mark, .. } = self.propose();
        self.log(&Directive { epoch, low_water_mark, ..Directive::default() });
        self.grants.finish_upkeep();
        self.table.retain(|key, record| !self.records.is_obsolete(key, record));
    }
}

fn key() -> Key {
    Key::user("key")
}

fn image(key: &Key, record: &Record) -> AfterImage {
    AfterImage { key: key.clone(), record: record.clone() }
}

/// The holder writes `value`, or deletes, and hands the key to nobody.
fn freed(mut record: Record, value: Option<&str>) -> Record {
    record.value = value.map(|value| value.as_bytes().to_vec().into());
    record.version.0 += 1;
    record.pass_to(None);
    record
}

/// A tombstone with a high token, on a key of its own, which the low-water mark will want to pass.
fn delete_another_key(leader: &mut Leader) {
    leader.write_back(
        &Key::user("another"),
        &Record { token: FencingToken(50), ..Record::default() },
    );
}

fn hint(holder: Tenure, token: FencingToken) -> SoftAnswer {
    SoftAnswer::Denied(Claimed::Hint { holder, token })
}

#[test]
fn s01_a_proposal_dies_with_its_epoch() {
    let mut deposed = Leader::first();
    let mut leader = deposed.successor();
    deposed.grant(ANN, &key(), &[]);
    let late = deposed.propose();
    leader.conclude(&[ANN, BOB]);
    let granted = leader.grant(BOB, &key(), &[]);

    leader.log(&late);
    assert_eq!(leader.claim(ANN, &key(), &[]), hint(BOB, granted.token));
}

#[test]
fn s02_only_a_registered_tenure_is_granted_a_key() {
    assert_eq!(Leader::first().claim(Tenure(3), &key(), &[]), SoftAnswer::NeedsLog);
}

#[test]
fn s02_a_tenure_stays_registered_while_it_has_a_grant() {
    let mut leader = Leader::first();
    leader.grant(ANN, &key(), &[]);
    let upkeep = leader.propose();
    assert_eq!((upkeep.persist.len(), &upkeep.unregister), (1, &vec![]));
    leader.log(&upkeep);
    leader.grants.finish_upkeep();
    assert_eq!(leader.propose().unregister, [ANN, BOB]);
}

#[test]
fn s02_grants_stop_once_unregistering_is_proposed() {
    let mut leader = Leader::first();
    leader.raise_low_water_mark();
    assert_eq!(leader.propose().unregister, [ANN, BOB]);
    assert_eq!(leader.claim(ANN, &key(), &[]), SoftAnswer::NotYet);
}

#[test]
fn a_tenure_that_keeps_claiming_through_a_grace_period_stays_registered() {
    let mut leader = Leader::first().successor();
    leader.conclude(&[ANN]);
    leader.log(&Directive {
        epoch: leader.records.epoch(),
        register: vec![ANN],
        ..Directive::default()
    });
    leader.propose();
    leader.grants.finish_upkeep();
    leader.now_ms += A_WHILE_MS;
    assert_eq!(leader.claim(ANN, &key(), &[]), SoftAnswer::NotYet);
    let upkeep = leader.grants.poll_upkeep(&leader.records, leader.now_ms).unwrap_or_default();
    assert_eq!(upkeep.unregister, []);
}

#[test]
fn s03_a_grant_stays_until_an_image_with_its_token_is_applied() {
    let mut leader = Leader::first();
    let old = freed(leader.grant(BOB, &key(), &[]), Some("old"));
    let granted = leader.grant(ANN, &key(), std::slice::from_ref(&old));
    leader.write_back(&key(), &old);
    leader.propose();
    assert_eq!(leader.claim(BOB, &key(), &[]), hint(ANN, granted.token));

    leader.write_back(&key(), &granted);
    assert_eq!(leader.grants.iter().count(), 0);
}

#[test]
fn s03_a_grant_outlives_a_later_one_whose_taker_is_retired() {
    let mut leader = Leader::first();
    let first = leader.grant(ANN, &key(), &[]);
    leader.grant(BOB, &key(), &[freed(first.clone(), Some("not yet written back"))]);
    leader.apply(RecordRequest::Retire(BOB));
    assert_eq!(leader.grants.iter().next(), Some(&image(&key(), &first)));
    leader.propose();
    assert_eq!(leader.grants.iter().next(), Some(&image(&key(), &first)));
}

#[test]
fn s03_a_full_table_grants_nothing_until_it_is_persisted() {
    let mut leader = Leader::first();
    let limits = GrantLimits { bytes_max: 1, persist_after_ms: u32::MAX.into(), ..<_>::default() };
    leader.grants = Grants::new(&leader.records, limits);
    leader.grant(ANN, &key(), &[]);
    assert_eq!(leader.claim(ANN, &Key::user("next"), &[]), SoftAnswer::NotYet);
    let upkeep = leader.propose();
    leader.log(&upkeep);
    leader.grant(ANN, &Key::user("next"), &[]);
}

#[test]
fn s03_new_keys_are_persisted_late_while_many_await_their_write_backs() {
    let mut leader = Leader::first();
    let keys = Vec::from_iter((0..2000).map(|number| Key::user(&number.to_string())));
    let grants = Vec::from_iter(keys.iter().map(|key| leader.grant(ANN, key, &[])));
    let persisted_by = |leader: &Leader, now_ms| {
        let upkeep = leader.grants.clone().poll_upkeep(&leader.records, now_ms);
        upkeep.unwrap_or_default().persist.len()
    };
    assert_eq!([750, 2999, 3000].map(|ms| persisted_by(&leader, ms)), [0, 0, 2000]);

    for (number, grant) in grants.into_iter().enumerate().filter(|(number, _)| number % 10 > 0) {
        leader.write_back(&keys[number], &freed(grant, Some("written")));
    }
    assert_eq!([749, 750].map(|ms| persisted_by(&leader, ms)), [0, 200]);
}

#[test]
fn s04_others_get_only_a_hint_and_the_taker_hears_through_the_log() {
    let mut leader = Leader::first();
    let granted = leader.grant(ANN, &key(), &[]);
    assert_eq!(leader.claim(BOB, &key(), &[]), hint(ANN, granted.token));
    assert_eq!(leader.claim(ANN, &key(), &[]), SoftAnswer::NeedsLog);

    let mut directive = Directive::default();
    leader.grants.prepare(&RecordRequest::claim(ANN, vec![key()], Vec::new()), &mut directive);
    leader.log(&directive);
    assert_eq!(leader.claim(BOB, &key(), &[]), SoftAnswer::Denied(Claimed::Record(granted)));
}

#[test]
fn s05_nothing_is_granted_until_every_client_has_concluded_or_is_retired() {
    let mut leader = Leader::first().successor();
    leader.conclude(&[BOB]);
    let epoch = leader.records.epoch();
    leader.log(&Directive { epoch, register: vec![ANN], ..Directive::default() });
    assert!(!leader.records.registered().contains(&ANN), "a claim is no conclusion");
    assert_eq!(leader.claim(BOB, &key(), &[]), SoftAnswer::NotYet);

    leader.apply(RecordRequest::Retire(ANN));
    leader.grant(BOB, &key(), &[]);
}

#[test]
fn s05_a_second_failover_awaits_those_that_the_first_did() {
    let mut first = Leader::first().successor();
    first.conclude(&[BOB]);
    assert_eq!(first.successor().records.awaited().len(), 2);
}

#[test]
fn s06_a_grant_is_kept_until_its_own_epoch_says_that_it_has_left() {
    let (mut leader, mut resend_queue) = (Leader::first(), ResendQueue::default());
    let keys = ["written back", "only read", "last"].map(Key::user);
    leader.claim_through(&mut resend_queue, ANN, &keys[0]);
    leader.claim_through(&mut resend_queue, ANN, &keys[1]);
    leader.write_back(&keys[0], &Record { token: FencingToken(2), ..Record::default() });
    leader.claim_through(&mut resend_queue, ANN, &keys[2]);

    resend_queue.handle_epoch(LeaderEpoch(1));
    let resent = resend_queue.poll_resend(usize::MAX).unwrap().grants;
    assert!(resent.iter().map(|grant| &grant.key).eq(&keys[1..]), "{resent:?}");
}

#[test]
fn s07_a_deposed_leaders_grant_is_either_replayed_or_ignored() {
    let (mut deposed, mut resend_queue) = (Leader::first(), ResendQueue::default());
    let mut leader = deposed.successor();
    assert!(deposed.claim_through(&mut resend_queue, ANN, &key()));
    resend_queue.handle_epoch(leader.records.epoch());
    assert!(!deposed.claim_through(&mut resend_queue, ANN, &Key::user("too late")));

    leader.resend(&resend_queue.poll_resend(usize::MAX).unwrap());
    assert_eq!(leader.table.keys().collect::<Vec<_>>(), [&key()]);
    assert!(!leader.records.awaited().contains(&ANN));
}

#[test]
fn s07_a_client_concludes_only_with_its_last_grant() {
    let (mut leader, mut resend_queue) = (Leader::first(), ResendQueue::default());
    leader.claim_through(&mut resend_queue, ANN, &Key::user("first"));
    leader.claim_through(&mut resend_queue, BOB, &Key::user("second"));
    resend_queue.handle_epoch(LeaderEpoch(1));
    let first = resend_queue.poll_resend(0).unwrap();
    assert_eq!((first.grants.len(), &first.concluded), (1, &vec![]));
    resend_queue.handle_resent(&first);
    assert_eq!(resend_queue.poll_resend(0).unwrap().concluded, [ANN, BOB]);
}

#[test]
fn s07_a_conclusion_counts_only_for_the_epoch_that_it_names() {
    let mut resend_queue = ResendQueue::default();
    resend_queue.handle_claim(ANN);
    resend_queue.handle_epoch(LeaderEpoch(1));
    let late = resend_queue.poll_resend(0).unwrap();
    let mut leader = Leader::first().successor().successor();
    leader.resend(&late);
    assert!(leader.records.awaited().contains(&ANN));

    resend_queue.handle_epoch(LeaderEpoch(2));
    resend_queue.handle_resent(&late);
    assert_eq!(resend_queue.poll_resend(0).map(|resend| resend.epoch), Some(LeaderEpoch(2)));
}

#[test]
fn s07_a_retired_tenures_replay_does_not_displace_the_next_grant() {
    let (mut deposed, mut resend_queue) = (Leader::first(), ResendQueue::default());
    deposed.claim_through(&mut resend_queue, ANN, &key());
    let mut leader = deposed.successor();
    leader.apply(RecordRequest::Retire(ANN));
    leader.conclude(&[BOB]);
    let granted = leader.grant(BOB, &key(), &[]);

    resend_queue.handle_epoch(leader.records.epoch());
    leader.resend(&resend_queue.poll_resend(0).unwrap());
    assert_eq!(leader.grants.iter().next(), Some(&image(&key(), &granted)));
}

#[test]
fn s08_a_deleted_value_comes_back_neither_as_a_write_back_nor_as_a_lead() {
    let mut leader = Leader::first();
    let old = freed(leader.grant(ANN, &key(), &[]), Some("old"));
    let tombstone = freed(leader.grant(ANN, &key(), std::slice::from_ref(&old)), None);
    leader.write_back(&key(), &tombstone);
    assert!(!leader.records.is_obsolete(&key(), &tombstone), "the floor has not passed it");
    leader.raise_low_water_mark();

    leader.write_back(&key(), &old);
    assert_eq!(leader.table.get(&key()), None);
    let granted = leader.grant(BOB, &key(), &[old]);
    assert!(granted.value.is_none() && granted.token > tombstone.token, "{granted:?}");
}

#[test]
fn s08_a_key_that_was_only_read_leaves_no_row_once_its_holder_is_retired() {
    let mut leader = Leader::first();
    let granted = leader.grant(ANN, &key(), &[]);
    leader.write_back(&key(), &granted);
    leader.raise_low_water_mark();
    assert_eq!(leader.table.get(&key()), Some(&granted), "Ann may still write it");

    leader.apply(RecordRequest::Retire(ANN));
    leader.raise_low_water_mark();
    assert_eq!(leader.table.get(&key()), None);
}

#[test]
fn s09_the_floor_passes_no_grant() {
    let mut leader = Leader::first();
    let granted = leader.grant(ANN, &key(), &[]);
    delete_another_key(&mut leader);
    leader.raise_low_water_mark();
    leader.write_back(&key(), &granted);
    assert_eq!(leader.table.get(&key()), Some(&granted));
}

#[test]
fn s09_a_grant_made_while_the_floor_is_on_its_way_is_above_it() {
    let (mut leader, id) = (Leader::first(), Key::id("old"));
    let value = Some(encode_date(5).to_vec().into());
    leader.write_back(&id, &Record { value, token: FencingToken(2), ..Record::default() });
    delete_another_key(&mut leader);
    let low_water_mark = leader.propose().low_water_mark;
    assert!(low_water_mark > FencingToken(50));
    // The id has a record, but is about to be forgotten.
    for key in [key(), id] {
        assert!(leader.grant(ANN, &key, &[]).token >= low_water_mark);
    }
}

#[test]
fn s09_the_floor_stands_still_during_grace() {
    let mut deposed = Leader::first();
    let granted = deposed.grant(ANN, &key(), &[]);
    let mut leader = deposed.successor();
    delete_another_key(&mut leader);
    leader.raise_low_water_mark();
    leader.write_back(&key(), &granted);
    assert_eq!(leader.table.get(&key()), Some(&granted));
}

#[test]
fn s10_a_drained_leader_leaves_its_successor_no_grace() {
    let mut leader = Leader::first();
    let granted = leader.grant(ANN, &key(), &[]);
    leader.grants.set_draining(true);
    assert_eq!(leader.claim(ANN, &Key::user("next"), &[]), SoftAnswer::NotYet);
    while let Some(upkeep) = leader.grants.poll_upkeep(&leader.records, 0) {
        leader.log(&upkeep);
        leader.grants.finish_upkeep();
    }
    let mut successor = leader.successor();
    assert!(successor.records.awaited().is_empty());
    assert_eq!(successor.claim(BOB, &key(), &[]), SoftAnswer::Denied(Claimed::Record(granted)));
}

#[test]
fn s10_a_leader_persists_what_it_can_before_it_stops_granting() {
    let mut leader = Leader::first();
    let early = leader.grant(ANN, &key(), &[]);
    leader.grants.hasten();
    let upkeep = leader
        .grants
        .poll_upkeep(&leader.records, 0)
        .expect("it waits for the grant to be overdue");
    let late = leader.grant(ANN, &Key::user("next"), &[]);
    leader.log(&upkeep);
    leader.grants.finish_upkeep();
    assert_eq!(leader.table.get(&key()), Some(&early));
    assert!(leader.grants.iter().eq([&image(&Key::user("next"), &late)]));
    assert_eq!(leader.grants.poll_upkeep(&leader.records, 0), None, "it is still in haste");
}

#[test]
fn s10_a_child_starts_with_its_parents_floor() {
    let (mut parent, mut child) = (Leader::first(), Records::default());
    delete_another_key(&mut parent);
    parent.raise_low_water_mark();
    child.inherit(&parent.records);
    assert_eq!(child.low_water_mark(), FencingToken(51));
}
