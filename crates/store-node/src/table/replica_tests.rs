//! Replicas on real tables answer as a map in memory does, whenever each of them
//! writes its buffer, restarts, or drops its obsolete rows.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use itertools::{Itertools, iproduct};
use leaseflow_machines::{Claim, Directive, GrantLimits, Grants, MemoryTable, Records, SoftAnswer};
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::limits::CALL_KEYS_MAX;
use leaseflow_protocol::store::{Claimed, Listing, RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record, Space, Tenure, Version};
use leaseflow_store::Shape;
use leaseflow_store::parts::{
    Answer, CacheBudget, ClaimOutcome, Command, Disk, Entry, Group, Leadership, LogId, Outcome,
    PlacementMap, Proposal, StateMachine, Table, UNREAD, decode, encode, encode_answer, epoch_of,
};
use leaseflow_store::testing::seeds;
use leaseflow_store::{ClusterId, NodeConfig};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::folder::Folder;

const GROUP: Group = Group::Records(Shard(0));
const SHAPE: Shape = Shape { nodes: 1, replicas: 1, journal_groups: 1, record_groups: 1 };
const LEADERSHIP: Leadership = Leadership::unelected(1, 0);

struct Replicas {
    machines: Vec<StateMachine>,
    model: (Records, MemoryTable),
    next_index: u64,
    _scratch: tempfile::TempDir,
}

fn machine_over(table: Arc<dyn Table>) -> StateMachine {
    StateMachine::over(
        table,
        GROUP,
        SHAPE,
        ClusterVersion::NEWEST,
        64 << 20,
        CacheBudget::new(64 << 20, SHAPE),
    )
    .unwrap()
    .0
}

impl Replicas {
    fn new() -> Self {
        Self::at(ClusterVersion::default())
    }

    fn at(raised_floor: ClusterVersion) -> Self {
        let (scratch, unused) = (tempfile::tempdir().unwrap(), SocketAddr::from(([0; 4], 0)));
        let machines = (0..2).map(|number| {
            let directory = scratch.path().join(number.to_string());
            let mut config = NodeConfig::new(ClusterId(1), 0, directory, vec![], unused, unused);
            (config.shape, config.marker_directory) = (SHAPE, None);
            let disk = Folder::lock(&config).unwrap().open().unwrap();
            disk.save_placement(&PlacementMap { raised_floor, ..disk.placement() }).unwrap();
            machine_over(disk.open_table(GROUP).unwrap())
        });
        let mut model = <(Records, MemoryTable)>::default();
        model.0.enter(epoch_of(LEADERSHIP));
        Self { machines: machines.collect(), model, next_index: 0, _scratch: scratch }
    }

    async fn log(&mut self, directive: Option<Directive>, request: RecordRequest) -> Reply {
        let (records, table) = &mut self.model;
        directive.iter().for_each(|directive| assert!(records.apply_directive(table, directive)));
        records.apply(table, &request);
        let Ok(expected) = records.answer(table, &request);
        let is_scan = matches!(request, RecordRequest::Scan { .. });
        let commands = vec![encode(&Command::Serve(Request::Records(Shard(0), request))).into()];
        let (proposal, mut replies) = (Proposal { wall_ms: 0, directive, commands }, Vec::new());
        let log_id = LogId::new(LEADERSHIP, self.next_index);
        self.next_index += 1;
        for machine in &self.machines {
            let entry = Entry {
                log_id,
                payload: EntryPayload::Normal(
                    proposal.clone().pack(GROUP.tier(), ClusterVersion::NEWEST),
                ),
            };
            let mut answer = machine.apply_entry(entry, true).await.unwrap().remove(0);
            if let Some(listing) = machine.listing_in(&proposal.commands[0]) {
                let page = machine.complete_listing(listing, encode_answer(&answer)).await;
                answer = decode(&page.unwrap()).unwrap();
            }
            let Ok(Outcome::Reply(reply) | Outcome::Partial(reply, _)) = answer else {
                panic!("entry {log_id} got no reply")
            };
            // A scan is in each table's own order.
            assert!(is_scan || reply == expected, "entry {log_id} got the wrong answer");
            replies.push(reply);
        }
        assert!(replies[0] == replies[1], "entry {log_id} got two answers");
        replies.remove(0)
    }

    async fn call(&mut self, request: RecordRequest) -> Reply {
        self.log(None, request).await
    }

    async fn checkpoint(&mut self, number: usize, restarts: bool) {
        let table = self.machines[number].write_buffer().await.unwrap();
        if restarts {
            self.machines[number] = machine_over(table);
        }
    }

    async fn check_scan(&mut self) {
        let (mut scanned, mut next) = (MemoryTable::new(), Some(None));
        while let Some(cursor) = next {
            let page = self
                .call(RecordRequest::Scan { space: Space::User, prefix: String::new(), cursor })
                .await;
            let Reply::Page { images, cursor } = page else { panic!("{page:?}") };
            for AfterImage { key, record } in images {
                assert_eq!(scanned.insert(key, record), None, "a key came twice");
            }
            next = cursor.map(Some);
        }
        let expected = self.model.1.iter().filter(|(_, record)| record.value.is_some());
        assert!(scanned.iter().eq(expected), "a scan gave {} keys", scanned.len());
    }

    /// As the first claim that a leader with this replica's table would get.
    async fn check_claim(&self, number: usize, claim: Claim) {
        let (machine, (records, table)) = (&self.machines[number], &self.model);
        let rows = claim.keys.iter().map(|key| table.get(key).cloned()).collect();
        let expected = Grants::new(records, GrantLimits::default()).claim(records, &claim, rows, 0);
        assert!(machine.begin_leading(records.epoch(), GrantLimits::default()));
        let outcome = machine.claim(&claim, 0).await.unwrap();
        assert!(matches!(outcome, ClaimOutcome::Answered(reply) if reply == expected));
        // Its cache stays, for later claims.
        machine.end_leading();
    }
}

fn images(keys: &[Key], record: impl Fn(u64) -> Option<Record>) -> RecordRequest {
    let image =
        |(key, number): (&Key, _)| Some(AfterImage { key: key.clone(), record: record(number)? });
    RecordRequest::WriteBack(keys.iter().zip(0..).filter_map(image).collect())
}

fn any_image(random: &mut SmallRng, (records, table): &(Records, MemoryTable)) -> AfterImage {
    let space = if random.random() { Space::User } else { Space::Id };
    let key = Key::new(space, &random.random_range(0..6).to_string());
    let token = table.get(&key).map_or(records.low_water_mark(), |stored| stored.token);
    let record = Record {
        value: random.random_bool(0.7).then(|| "x".repeat(random.random_range(1..9)).into()),
        holder: random.random_bool(0.3).then_some(Tenure(1)),
        token: FencingToken((token.0 + random.random_range(0..3)).saturating_sub(1)),
        version: Version(random.random_range(0..4)),
        ..Record::default()
    };
    AfterImage { key, record }
}

#[tokio::test]
async fn checkpoints_and_restarts_change_no_answer() {
    let (mut replicas, mut random) = (Replicas::new(), SmallRng::seed_from_u64(1));
    let epoch = epoch_of(LEADERSHIP);
    for step in 0..100_000 {
        let (image, number) = (any_image(&mut random, &replicas.model), random.random_range(0..2));
        let (keys, start) = (vec![image.key.clone()], image.key.name().to_owned());
        let request = match random.random_range(0..10) {
            0 => RecordRequest::List(Listing { prefix: String::new(), start, limit: 3 }),
            1 => RecordRequest::Read(keys),
            2 => RecordRequest::claim(Tenure(1), keys, vec![image]),
            3 | 4 if step > 0 => {
                let known = Vec::from_iter(random.random::<bool>().then_some(image));
                replicas.check_claim(number, Claim { tenure: Tenure(2), keys, known }).await;
                continue;
            }
            5 if step > 0 => {
                if random.random_ratio(1, 64) {
                    replicas.machines[number].warm_cache(random.random()).await.unwrap();
                }
                replicas.checkpoint(number, random.random_ratio(1, 8)).await;
                continue;
            }
            _ => RecordRequest::WriteBack(vec![image].into()),
        };
        let (register, low_water_mark) = (vec![Tenure(2)], FencingToken(step / 100));
        replicas
            .log(Some(Directive { epoch, register, low_water_mark, ..Default::default() }), request)
            .await;
    }
}

#[tokio::test]
async fn large_runs_hold_offers_that_may_make_a_row_and_offers_that_may_not() {
    let (mut replicas, epoch) = (Replicas::new(), epoch_of(LEADERSHIP));
    let keys: Vec<_> = (0..40_000).map(|number| Key::user(&number.to_string())).collect();
    let held = Record { holder: Some(Tenure(1)), token: FencingToken(1), ..Record::default() };
    replicas.call(images(&keys[1000..], |_| Some(held.clone()))).await;
    for round in 0..3 {
        replicas.checkpoint(0, true).await;
        let images = images(&keys, |number| {
            let value = (number % 7 != round).then(|| round.to_string().into());
            Some(Record { value, token: FencingToken((number + round) % 4), ..Record::default() })
        });
        replicas
            .log(
                Some(Directive { epoch, low_water_mark: FencingToken(3), ..Default::default() }),
                images,
            )
            .await;
    }
    replicas.checkpoint(0, true).await;
    for keys in keys.chunks(CALL_KEYS_MAX) {
        replicas.call(RecordRequest::Read(keys.to_vec())).await;
    }
}

#[tokio::test]
async fn scans_and_listings_see_through_the_buffer_without_writing_it() {
    let mut replicas = Replicas::new();
    let keys: Vec<_> = (0..9000).map(|number| Key::user(&format!("{number:020}"))).collect();
    let held = Record { holder: Some(Tenure(1)), token: FencingToken(1), ..Record::default() };
    replicas.call(images(&keys, |_| Some(held.clone()))).await;
    // One round ends up in the table, one in the frozen half, and one in the fresh half.
    for round in 2..5 {
        if round < 4 {
            replicas.checkpoint(0, false).await;
        } else {
            replicas.machines[0].freeze_buffer();
        }
        let images = images(&keys, |number| {
            let value = (number % 5 != round).then(|| round.to_string().into());
            let record =
                Record { value, token: FencingToken(number % 7 + round), ..Record::default() };
            number.is_multiple_of(round).then_some(record)
        });
        replicas.call(images).await;
    }
    let start = keys[4000].name().to_owned();
    let listing = Listing { prefix: String::new(), start, limit: 999 };
    replicas.call(RecordRequest::List(listing.clone())).await;
    replicas.call(RecordRequest::ListReverse(listing)).await;

    replicas.check_scan().await;
    assert!(replicas.machines.iter().all(|machine| machine.fresh_rows() > 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_row_that_was_read_before_a_checkpoint_is_read_again() {
    let (mut replicas, keys) = (Replicas::new(), vec![Key::user("key")]);
    let held = Record { holder: Some(Tenure(1)), token: FencingToken(1), ..Record::default() };
    replicas.call(RecordRequest::WriteBack(Vec::new().into())).await;
    let machine = replicas.machines[0].clone();
    assert!(machine.begin_leading(epoch_of(LEADERSHIP), GrantLimits::default()));
    let claim = Claim { tenure: Tenure(2), keys: keys.clone(), known: Vec::new() };
    // While reads are quick they are made in place, and no checkpoint can come between.
    machine.expect_slow_reads();
    let claiming = loop {
        // Until it has to wait for the thread that reads the row, as it nearly always does.
        let mut claiming = Box::pin(machine.claim(&claim, 0));
        if futures::poll!(&mut claiming).is_pending() {
            break claiming;
        }
    };
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    replicas.call(images(&keys, |_| Some(held.clone()))).await;
    replicas.checkpoint(0, false).await;

    let ClaimOutcome::Answered(reply) = claiming.await.unwrap() else { panic!() };
    assert_eq!(reply.answers, [SoftAnswer::Denied(Claimed::Record(held))]);
}

#[tokio::test]
async fn forgotten_ids_are_merged_away_once_the_floor_has_passed_them() {
    let (mut replicas, epoch) = (Replicas::new(), epoch_of(LEADERSHIP));
    let value = Some(encode_date(1).to_vec().into());
    let outcome = Record { value, token: FencingToken(5), ..Record::default() };
    replicas.call(images(&[Key::id("old")], |_| Some(outcome.clone()))).await;
    replicas.call(RecordRequest::ForgetIds { before_ms: 2, cursor: None }).await;
    let mut machine = replicas.machines[0].clone();
    machine.build_snapshot().await.unwrap();

    let raise = Directive { epoch, low_water_mark: FencingToken(6), ..Default::default() };
    replicas.log(Some(raise), RecordRequest::WriteBack(Vec::new().into())).await;
    assert!(machine.reasons_to_checkpoint().1, "nothing asks for the merge that can drop it");
    machine.build_snapshot().await.unwrap();
    assert!(!machine.reasons_to_checkpoint().1);
}

#[tokio::test]
async fn tombstones_are_weighed_against_what_the_last_merge_left() {
    let (mut replicas, epoch) = (Replicas::new(), epoch_of(LEADERSHIP));
    let keys: Vec<_> = (0..3300).map(|number| Key::user(&number.to_string())).collect();
    let (early, late) = keys.split_at(3200);
    let delete = async |replicas: &mut Replicas, keys, token| {
        let tombstone = Record { token: FencingToken(token), ..Record::default() };
        replicas.call(images(keys, |_| Some(tombstone.clone()))).await;
        let raise =
            Directive { epoch, low_water_mark: FencingToken(token + 1), ..Default::default() };
        replicas.log(Some(raise), RecordRequest::WriteBack(Vec::new().into())).await;
    };
    let kept = Record { value: Some("1".into()), token: FencingToken(1), ..Record::default() };
    replicas.call(images(late, |_| Some(kept.clone()))).await;
    delete(&mut replicas, early, 1).await;
    let mut machine = replicas.machines[0].clone();
    machine.build_snapshot().await.unwrap();
    let table = machine.bare_table();
    let merged = async {
        while table.rows_left_by_compaction().is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), merged).await.unwrap();

    delete(&mut replicas, late, 2).await;
    assert!(machine.reasons_to_checkpoint().1, "every row is a tombstone, and none is to go");
}

#[tokio::test]
async fn a_listing_waits_for_no_entry_and_its_pages_see_every_change_in_the_buffer() {
    let mut replicas = Replicas::new();
    let keys = Vec::from_iter((0..1200).map(|number| Key::user(&format!("{number:04}"))));
    let record = |token, has_value: bool| {
        let value = has_value.then(|| "1".into());
        Record { value, token: FencingToken(token), ..Record::default() }
    };
    replicas.call(images(&keys, |number| (number % 2 == 0).then(|| record(1, true)))).await;
    replicas.checkpoint(0, false).await;
    replicas.call(images(&keys, |number| Some(record(2, number % 199 == 0)))).await;
    let machine = &replicas.machines[0];
    let _applying = machine.hold_entries().await;
    for (reverse, first) in [(false, ""), (true, "9")] {
        let (mut names, mut next) = (Vec::new(), Some(first.to_owned()));
        while let Some(start) = next {
            let listing = Listing { prefix: String::new(), start, limit: 2 };
            let request = RecordRequest::ListUnexpired { listing, reverse, now_ms: 0 };
            let page = machine.complete_listing(request, encode_answer(&UNREAD)).await;
            let page: Answer = decode(&page.unwrap()).unwrap();
            let Ok(Outcome::Partial(Reply::Keys(page), _)) = page else { panic!("{page:?}") };
            names.extend(page.keys);
            next = page.next;
        }
        if reverse {
            names.reverse();
        }
        assert_eq!(names, Vec::from_iter(keys.iter().step_by(199).map(Key::name)));
    }
}

#[tokio::test]
async fn grants_that_come_after_their_rows_have_gone_cut_no_page_short_and_go_too() {
    let (mut replicas, epoch) = (Replicas::new(), epoch_of(LEADERSHIP));
    let (holder, value) = (Some(Tenure(1)), Some("1".into()));
    let record = Record { holder, value, token: FencingToken(1), ..Record::default() };
    let grant = |it: u32| AfterImage { key: Key::user(&it.to_string()), record: record.clone() };
    let listing = Listing { prefix: String::new(), start: String::new(), limit: 10 };
    for directive in [
        Directive { epoch, low_water_mark: FencingToken(3), ..Default::default() },
        Directive { epoch, persist: (0..5000).map(grant).collect(), ..Default::default() },
    ] {
        let page = replicas.log(Some(directive), RecordRequest::List(listing.clone())).await;
        assert_eq!(page, Reply::Keys(Default::default()));
    }
    assert!(replicas.machines[0].reasons_to_checkpoint().1, "they would stay for ever");
}

/// As when a client resends a grant to a new leader, or a write-back comes twice.
#[tokio::test]
async fn a_late_after_image_hides_no_row_of_a_generation_from_a_scan() {
    let mut replicas = Replicas::at(ClusterVersion::GENERATIONS);
    let keys = Vec::from_iter((0..2000).map(|number| Key::user(&number.to_string())));
    let state = |version: u64| Record {
        holder: (version == 0).then_some(Tenure(1)),
        value: (version > 0).then(|| version.to_string().into()),
        token: FencingToken(1),
        version: Version(version),
        ..Record::default()
    };
    replicas.call(RecordRequest::WriteBack(Vec::new().into())).await;
    for request in [images(&keys, |_| Some(state(2))), images(&keys, |it| Some(state(it % 4)))] {
        for machine in &replicas.machines {
            while machine.warm_cache(false).await.unwrap() {}
        }
        replicas.call(request).await;
        replicas.check_scan().await;
        for number in 0..2 {
            replicas.checkpoint(number, true).await;
            let table = replicas.machines[number].bare_table();
            assert_eq!(table.census_of_generations().keys, keys.len());
        }
        replicas.check_scan().await;
    }
}

#[tokio::test]
async fn late_after_images_change_no_answer_while_rows_go_to_generations() {
    for seed in seeds(0..2) {
        let mut replicas = Replicas::at(ClusterVersion::GENERATIONS);
        let (mut random, mut sent) = (SmallRng::seed_from_u64(seed), Vec::<AfterImage>::new());
        replicas.call(RecordRequest::BeginLoad).await;
        for round in 1..10 {
            let token = FencingToken(round / 3 + 1);
            for machine in &replicas.machines {
                let keeps_rows = random.random();
                while machine.warm_cache(keeps_rows).await.unwrap() {}
            }
            let late = Vec::from_iter(sent.iter().filter(|_| random.random_bool(0.1)).cloned());
            let (first_new, count) = (1500 * (round - 1), sent.len());
            for (number, version) in iproduct!(0..first_new + 1500, [2 * round, 2 * round + 1]) {
                if number >= first_new || random.random_bool(0.1) {
                    let value = random.random_bool(0.8).then(|| version.to_string().into());
                    let record =
                        Record { value, token, version: Version(version), ..Record::default() };
                    sent.push(AfterImage { key: Key::user(&number.to_string()), record });
                }
            }
            let keys =
                Vec::from_iter(late.iter().rev().map(|it| it.key.clone()).unique().take(200));
            let mut requests = [
                RecordRequest::AdvanceLoad(token),
                RecordRequest::WriteBack(late.into()),
                RecordRequest::WriteBack(sent[count..].to_vec().into()),
            ];
            requests.shuffle(&mut random);
            for request in requests {
                replicas.call(request).await;
            }
            replicas.check_scan().await;
            replicas.call(RecordRequest::Read(keys.clone())).await;
            let (epoch, register) = (epoch_of(LEADERSHIP), vec![Tenure(2)]);
            let listing = Listing { prefix: String::new(), start: round.to_string(), limit: 500 };
            let directive = Directive { epoch, register, ..Default::default() };
            replicas.log(Some(directive), RecordRequest::List(listing)).await;
            for number in 0..2 {
                let claim = Claim { tenure: Tenure(2), keys: keys.clone(), known: Vec::new() };
                replicas.check_claim(number, claim).await;
                replicas.checkpoint(number, random.random()).await;
            }
        }
    }
}
