//! The same faults, while an operator who keeps being interrupted adds groups and moves replicas.
//!
//! Buffers are small here, so a handover takes many pages. Most faults wait for one.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_contract::records::{put, scan_all};
use leaseflow_protocol::store::{Claimed, Listing, RecordRequest, Reply, Request, Shard, Store};
use leaseflow_protocol::{
    AfterImage, FencingToken, Key, Record, SLOT_COUNT, Space, Tenure, Value, Version,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use super::bookkeeper::{BOOKKEEPERS, Bookkeeper, insist};
use super::faults::{FAULTS, Run, Story};
use super::moves::choose;
use super::world::World;
use crate::command::{Chunk, Outcome, SplitStep};
use crate::control::splits::key_range::{KeyPlace, spot_of};
use crate::shape::{Group, Shape};
use crate::{Client, GroupCounts};

const FINALLY: GroupCounts = GroupCounts { journals: 4, records: 9 };

pub(super) fn run(seed: u64) -> Story {
    run_with(seed, false)
}

pub(super) fn run_retiring(seed: u64) -> Story {
    run_with(seed, true)
}

fn run_with(seed: u64, retires_slots: bool) -> Story {
    let (mut run, is_over) = (Run::start(seed, 1), Rc::new(Cell::new(false)));
    let mut clients = Vec::new();
    for number in 0..BOOKKEEPERS {
        let (seed, is_over) = (seed << 8 | u64::from(number), is_over.clone());
        let disks = run.world.nodes.iter().map(|node| node.disk.clone()).collect();
        clients.push(
            run.world
                .add_client(move |client| Bookkeeper::run(client, disks, number, seed, is_over)),
        );
    }
    if retires_slots {
        let is_over = is_over.clone();
        clients.push(run.world.add_client(move |client| retire_all_but_one_slot(client, is_over)));
    }
    run.world.run_for(2000);
    let (node_count, is_healed) = (run.world.nodes.len(), Rc::new(Cell::new(false)));
    let healed = is_healed.clone();
    let operator = run.world.add_client(move |client| operate(client, node_count, seed, healed));

    let everyone: Vec<_> = (0..node_count).collect();
    for _ in 0..FAULTS / 2 {
        run.mend(&everyone);
        for _ in 0..300 {
            if is_amid_a_handover(&run.world) {
                run.reached.insert("a fault came amid a handover");
                break;
            }
            run.world.run_for(10);
        }
        for _ in 0..2 {
            run.inject();
            run.pass_time();
        }
    }
    is_healed.set(true);
    run.mend(&everyone);
    let is_usual = !retires_slots && super::SPREADING_SEEDS.contains(&seed);
    let wait = if is_usual { await_end } else { await_handovers };
    wait(&mut run.world, operator);
    is_over.set(true);
    clients.into_iter().for_each(|client| await_end(&mut run.world, client));
    run.audit(seed);
    run.into_story()
}

/// Keeps giving a key to a new tenure, and retiring that in every other slot. No handover may free it.
async fn retire_all_but_one_slot(client: Client, is_over: Rc<Cell<bool>>) {
    let mut held = Vec::new();
    while !is_over.get() {
        let tenure = Tenure(1_000_000 + held.len() as u32);
        let key = Key::user(&format!("held/{tenure}"));
        let shard = client.layout().shard_of(&key);
        hold(&client, &key, tenure).await;
        client.call(retire_all_but(shard, tenure, &key)).await.ok();
        held.push((key, tenure));
        sleep(Duration::from_millis(100)).await;
    }
    let checks = held.iter().map(async |(key, tenure)| {
        assert_eq!(holder_of(&client, key).await, Some(*tenure), "{key:?} was freed");
    });
    join_all(checks).await;
}

/// Under a token that is above any low-water mark.
async fn hold(client: &Client, key: &Key, tenure: Tenure) {
    let token = FencingToken(1 << 40);
    let record =
        Record { holder: Some(tenure), token, value: Some("held".into()), ..Record::default() };
    let write_back = RecordRequest::WriteBack(vec![AfterImage { key: key.clone(), record }].into());
    insist(client, Request::Records(client.layout().shard_of(key), write_back)).await;
}

fn retire_all_but(shard: Shard, tenure: Tenure, key: &Key) -> Request {
    let slots = (0..SLOT_COUNT).filter(|slot| *slot != key.slot()).map(|slot| slot as u16);
    Request::Records(shard, RecordRequest::RetireSlots { tenure, slots: slots.collect() })
}

async fn holder_of(client: &Client, key: &Key) -> Option<Tenure> {
    let read =
        Request::Records(client.layout().shard_of(key), RecordRequest::Read(vec![key.clone()]));
    let Reply::Records(records) = insist(client, read).await else { panic!() };
    records[0].holder
}

pub(super) async fn operate(
    client: Client,
    node_count: usize,
    seed: u64,
    is_healed: Rc<Cell<bool>>,
) {
    let mut random = SmallRng::seed_from_u64(!seed);
    while !is_healed.get() {
        let patience = Duration::from_millis(random.random_range(0..2000));
        if random.random_ratio(1, 4) {
            let (added, removed) = choose(node_count, client.shape().replicas.into(), &mut random);
            timeout(patience, client.rearrange(&added, &removed, drop)).await.ok();
        } else {
            let now = client.group_counts();
            let journals =
                FINALLY.journals.min(now.journals + u16::from(random.random_ratio(1, 3)));
            let wanted = GroupCounts { journals, records: FINALLY.records.min(now.records + 1) };
            timeout(patience, client.spread(wanted, drop)).await.ok();
        }
        sleep(Duration::from_millis(100)).await;
    }
    while client.spread(FINALLY, drop).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }
}

pub(super) fn is_amid_a_handover(world: &World) -> bool {
    let mut groups = world.statuses().flat_map(|status| status.groups);
    groups.any(|group| group.handover.is_some_and(|handover| handover.percent.is_some()))
}

/// A client has 60 s.
fn await_end(world: &mut World, client: usize) {
    await_end_counting(world, client, true);
}

/// On a rare seed, slow disks and pages of one key need longer. So this does not count any tenth
/// of a second in which a handover got further than ever before.
pub(super) fn await_handovers(world: &mut World, operator: usize) {
    await_end_counting(world, operator, false);
}

fn await_end_counting(world: &mut World, client: usize, counts_progress: bool) {
    let (mut progress, mut idle_tenths) = (BTreeSet::new(), 0);
    while idle_tenths < 600 {
        if !world.sim.is_host_running(world.names[client].as_str()) {
            return;
        }
        world.run_for(100);
        let handovers =
            world.statuses().flat_map(|status| status.groups).filter_map(|it| it.handover);
        let before = progress.len();
        progress.extend(handovers.map(|handover| (handover.to, handover.percent)));
        idle_tenths += u32::from(counts_progress || progress.len() == before);
    }
    panic!("client {client} is stuck: {:#?}", world.statuses().collect::<Vec<_>>());
}

const PARENT: Group = Group::Records(Shard(0));
const CHILD: Group = Group::Records(Shard(1));
const DEAD: Tenure = Tenure(9);
const HANDOVER: Shape = Shape { nodes: 2, replicas: 1, journal_groups: 1, record_groups: 1 };

/// A parent on node 0 that has begun to fill its child on node 1.
fn amid_a_handover() -> World {
    begin_a_handover(World::new(0, HANDOVER, 1 << 10))
}

fn begin_a_handover(mut world: World) -> World {
    world.add_client(async |client| {
        let keys: Vec<_> = (0..100).map(|number| Key::user(&number.to_string())).collect();
        join_all(keys.iter().map(|key| put(&client, key, "old".into()))).await;
        client.take(PARENT, SplitStep::CreateChild(CHILD, [1].into())).await.unwrap();
    });
    world.run_until("began a handover", is_amid_a_handover);
    world
}

/// Cuts the parent off from its child amid a handover. Then releases all that is left, and
/// plays `script` with the first page of that.
fn with_a_page_on_its_way(script: impl AsyncFnOnce(Client, Box<Chunk>) + 'static) -> World {
    strand_a_page(amid_a_handover(), script)
}

fn strand_a_page(
    mut world: World,
    script: impl AsyncFnOnce(Client, Box<Chunk>) + 'static,
) -> World {
    world.cut(0, 1);
    world.cut(1, 0);
    world.run_for(100);
    let player = world.add_client(async move |client| {
        client.show_after(PARENT, SplitStep::Show).await.unwrap();
        let held = client.show_after(CHILD, SplitStep::Show).await.unwrap().places.end;
        let release = SplitStep::Release(held..KeyPlace::of_slot(HANDOVER.slots_of(CHILD).end));
        let Ok(Outcome::Chunk(chunk)) = client.take(PARENT, release).await else { panic!() };
        script(client, chunk).await;
    });
    await_end(&mut world, player);
    world
}

#[test]
fn a_listing_or_a_scan_waits_for_a_page_that_is_on_its_way() {
    with_a_page_on_its_way(async |client, chunk| {
        let listing = Listing { prefix: String::new(), start: String::new(), limit: 100 };
        let scan = RecordRequest::Scan {
            space: Space::User,
            prefix: String::new(),
            cursor: chunk.places.end.to_cursor(),
        };
        for request in [RecordRequest::List(listing), scan] {
            let refusal = client.call(Request::Records(Shard(0), request)).await.unwrap_err();
            assert!(refusal.0.contains("on their way"), "{refusal}");
        }
    });
}

#[test]
fn a_parents_floor_stands_still_until_its_child_has_every_page() {
    with_a_page_on_its_way(async |client, chunk| {
        let kept = client.show_after(PARENT, SplitStep::Show).await.unwrap();
        let mut keys = (0..).map(|number| Key::user(&format!("deleted/{number}")));
        let key = keys.find(|key| kept.contains(spot_of(key))).unwrap();
        let tombstone =
            AfterImage { key, record: Record { token: FencingToken(1000), ..Record::default() } };
        let write_back = RecordRequest::WriteBack(vec![tombstone].into());
        client.call(Request::Records(Shard(0), write_back)).await.unwrap();
        sleep(Duration::from_secs(3)).await;

        let again = client.take(PARENT, SplitStep::Release(chunk.places.clone())).await;
        let Ok(Outcome::Chunk(again)) = again else { panic!() };
        assert_eq!(again.records.low_water_mark(), chunk.records.low_water_mark());
    });
}

/// The parent awaits a dead tenure, whose retirement needs every page to have arrived.
#[test]
fn a_grace_period_strands_no_page_that_is_on_its_way() {
    let mut world = with_a_page_on_its_way(async |client, _| {
        let kept = client.show_after(PARENT, SplitStep::Show).await.unwrap();
        let mut keys = (0..).map(|number| Key::user(&format!("claimed/{number}")));
        let key = keys.find(|key| kept.contains(spot_of(key))).unwrap();
        let claim = RecordRequest::claim(DEAD, vec![key], Vec::new());
        client.call(Request::Records(Shard(0), claim)).await.unwrap();
    });
    world.kill(&[0]);
    world.start(0);
    world.heal();
    let recovery = world.add_client(async |client| {
        insist(&client, Request::Records(Shard(0), RecordRequest::Retire(DEAD))).await;
        assert_eq!(scan_all(&client, Space::User).await.len(), 100);
    });
    await_end(&mut world, recovery);
}

#[test]
fn a_load_that_ends_amid_a_handover_takes_no_late_batch_at_parent_or_child() {
    const TOKEN: FencingToken = FencingToken(1);
    let ask =
        async |client: &Client, request| insist(client, Request::Records(Shard(0), request)).await;
    let batch = |version: u64| {
        let (value, version) = (Some(version.to_string().into()), Version(version));
        let record = Record { value, token: TOKEN, version, ..Record::default() };
        let keys = (0..100).map(|number| Key::user(&number.to_string()));
        RecordRequest::Load(keys.map(|key| AfterImage { key, record: record.clone() }).collect())
    };
    let mut world = World::new(0, HANDOVER, 1 << 10);
    world.add_client(async move |client| {
        ask(&client, RecordRequest::BeginLoad).await;
        ask(&client, batch(1)).await;
        client.take(PARENT, SplitStep::CreateChild(CHILD, [1].into())).await.unwrap();
    });
    world.run_until("began a handover", is_amid_a_handover);
    let ender = world.add_client(async move |client| {
        ask(&client, RecordRequest::EndLoad { token: TOKEN, cursor: None }).await;
        ask(&client, batch(2)).await;
    });
    await_end(&mut world, ender);
    world.kill(&[0, 1]);
    world.start(0);
    world.start(1);
    let straggler = world.add_client(async move |client| {
        ask(&client, batch(3)).await;
        let values = scan_all(&client, Space::User).await.into_values();
        assert_eq!(Vec::from_iter(values), vec![Value::from("1"); 100]);
    });
    await_end(&mut world, straggler);
}

#[test]
fn a_late_copy_of_a_page_undoes_no_write() {
    let mut world = with_a_page_on_its_way(async |client, chunk| {
        client.take(CHILD, SplitStep::Adopt(chunk.clone())).await.unwrap();
        put(&client, &chunk.images[0].key, "new".into()).await;
        client.take(CHILD, SplitStep::Adopt(chunk)).await.unwrap();
    });
    world.heal();
    let reader = world.add_client(async |client| {
        let values = scan_all(&client, Space::User).await;
        let new_count = values.values().filter(|value| **value == Value::from("new")).count();
        assert_eq!((values.len(), new_count), (100, 1));
    });
    await_end(&mut world, reader);
}

#[test]
fn a_late_copy_of_a_page_brings_back_no_deleted_value() {
    with_a_page_on_its_way(async |client, chunk| {
        client.take(CHILD, SplitStep::Adopt(chunk.clone())).await.unwrap();
        let call = async |request| insist(&client, Request::Records(Shard(0), request)).await;
        let mut tombstones = chunk.images.clone();
        for AfterImage { record, .. } in &mut tombstones {
            *record = Record { token: FencingToken(record.token.0 + 1), ..Record::default() };
        }
        let keys = tombstones.iter().map(|image| image.key.clone()).collect();
        call(RecordRequest::WriteBack(tombstones.into())).await;
        // For the low-water mark to pass them, and the table to drop them.
        sleep(Duration::from_secs(10)).await;

        client.take(CHILD, SplitStep::Adopt(chunk)).await.unwrap();
        let Reply::Records(records) = call(RecordRequest::Read(keys)).await else { panic!() };
        assert!(!records.is_empty() && records.iter().all(|record| record.value.is_none()));
    });
}

#[test]
fn a_new_client_reaches_a_child_while_its_parent_is_out() {
    let shape = Shape { nodes: 2, replicas: 1, journal_groups: 1, record_groups: 1 };
    let mut world = World::new(0, shape, 1 << 10);
    let key = key_in(shape.slots_of(CHILD));
    let read = Request::Records(Shard(0), RecordRequest::Read(vec![key.clone()]));
    let (again, answers) = (read.clone(), Rc::new(Cell::new([false; 2])));
    let (of_old, of_new) = (answers.clone(), answers.clone());
    world.add_client(async move |client| {
        put(&client, &key, "value".into()).await;
        client.take(PARENT, SplitStep::CreateChild(CHILD, [1].into())).await.unwrap();
        loop {
            let is_answered = client.call(read.clone()).await.is_ok();
            of_old.update(|[_, new]| [is_answered, new]);
            sleep(Duration::from_millis(100)).await;
        }
    });
    world.run_for(10_000);
    world.kill(&[0]);
    world.add_client(async move |client| {
        client.status().await;
        assert_eq!(client.groups().map(|groups| groups.all().len()), Some(2));
        loop {
            let is_answered = client.call(again.clone()).await.is_ok();
            of_new.update(|[old, _]| [old, is_answered]);
            sleep(Duration::from_millis(100)).await;
        }
    });
    world.run_for(10_000);
    let [old, new] = answers.get();
    assert!(old, "a client that has been sent to the child goes there");
    assert!(new, "one that has not asks the child which keys it has");
}

#[test]
fn a_new_client_claims_from_a_grandchild_while_both_its_ancestors_are_out() {
    const GRANDCHILD: Group = Group::Records(Shard(3));
    let shape = Shape { nodes: 2, replicas: 1, journal_groups: 1, record_groups: 1 };
    let mut world = World::new(0, shape, 1 << 10);
    let key = key_in(shape.slots_of(GRANDCHILD));
    for (parent, child, node) in [(PARENT, CHILD, 0), (CHILD, GRANDCHILD, 1)] {
        world.add_client(async move |client| {
            client.status().await;
            client.take(parent, SplitStep::CreateChild(child, [node].into())).await.unwrap();
        });
        world.run_for(5000);
    }
    world.kill(&[0]);
    let claimer = world.add_client(async move |client| {
        client.status().await;
        let claim = RecordRequest::claim(Tenure(1), vec![key], Vec::new());
        insist(&client, Request::Records(Shard(0), claim)).await;
    });
    await_end(&mut world, claimer);
}

/// The group that is left has just restarted, and grants nothing while it awaits the dead tenure.
#[test]
fn either_group_frees_a_dead_tenures_keys_while_the_other_is_out() {
    let shape = Shape { nodes: 3, replicas: 1, journal_groups: 1, record_groups: 2 };
    let (parent, child) = (Group::Records(Shard(1)), Group::Records(Shard(3)));
    let half = SLOT_COUNT as u16 / 2;
    let [of_child, of_parent] = [0..half, half..2 * half].map(|slots| {
        let mut keys = (0..).map(|number: u32| Key::user(&number.to_string()));
        keys.find(|key| key.slot() % 2 == 1 && slots.contains(&(key.slot() as u16))).unwrap()
    });
    for (left, out, key, unwritten) in
        [(1, 2, &of_parent, &of_child), (2, 1, &of_child, &of_parent)]
    {
        let (mut world, unwritten) = (World::new(0, shape, 1 << 10), unwritten.clone());
        let claim = |tenure| {
            Request::Records(Shard(1), RecordRequest::claim(tenure, vec![key.clone()], Vec::new()))
        };
        let (first, second) = (claim(DEAD), claim(Tenure(10)));
        world.add_client(async move |client| {
            client.take(parent, SplitStep::CreateChild(child, [2].into())).await.unwrap();
        });
        world.run_for(10_000);
        let dead = world.add_client(async move |client| drop(insist(&client, first).await));
        await_end(&mut world, dead);
        world.kill(&[left]);
        world.start(left);
        world.run_for(5000);
        world.kill(&[out]);
        let heir = world.add_client(async move |client| {
            client.status().await;
            client.call(retire_all_but(Shard(1), DEAD, &unwritten)).await.ok();
            let Reply::Claimed(claimed) = insist(&client, second).await else { panic!() };
            assert!(matches!(&claimed[0], Claimed::Record(it) if it.holder == Some(Tenure(10))));
        });
        await_end(&mut world, heir);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_parent_frees_a_dead_tenures_keys_while_a_child_that_it_is_filling_is_out() {
    let mut world = amid_a_handover();
    world.kill(&[1]);
    let is_freed = Rc::new(Cell::new(false));
    let freed = is_freed.clone();
    let recovery = world.add_client(async move |client| {
        let (moved, kept) = (key_in(0..1), key_in(HANDOVER.slots_of(CHILD).end..SLOT_COUNT as u16));
        hold(&client, &kept, DEAD).await;
        client.call(retire_all_but(Shard(0), DEAD, &moved)).await.ok();
        freed.set(holder_of(&client, &kept).await.is_none());
    });
    await_end(&mut world, recovery);
    assert!(is_freed.get(), "known issue: its child would inherit the retirement");
}

/// A page takes its parent's retirements along.
#[test]
fn a_page_that_is_sent_again_frees_no_slot_that_was_not_retired() {
    with_a_page_on_its_way(async |client, chunk| {
        let moved = &chunk.images[0].key;
        client.call(retire_all_but(Shard(0), DEAD, moved)).await.unwrap();
        let again = client.take(PARENT, SplitStep::Release(chunk.places.clone())).await;
        let Ok(Outcome::Chunk(again)) = again else { panic!() };
        client.take(CHILD, SplitStep::Adopt(again)).await.unwrap();
        hold(&client, moved, DEAD).await;
        assert_eq!(holder_of(&client, moved).await, Some(DEAD));
    });
}

/// The write is below the low-water mark, so only the row of its holder lets it in.
#[test]
fn a_page_that_is_sent_again_after_a_compaction_takes_a_dead_tenures_write() {
    let mut world = World::new(0, HANDOVER, 1 << 10);
    let end = HANDOVER.slots_of(CHILD).end;
    let (key, token) = (key_in(end - 1..end), FencingToken(1));
    let held = Record { token, holder: Some(DEAD), ..Record::default() };
    let written = Record { version: Version(1), value: Some("confirmed".into()), ..held.clone() };
    let [hold, write] = [held, written].map(|record| {
        let images = vec![AfterImage { key: key.clone(), record }];
        Request::Records(Shard(0), RecordRequest::WriteBack(images.into()))
    });
    world.add_client(async move |client| drop(insist(&client, hold).await));
    world.run_for(10_000);
    strand_a_page(begin_a_handover(world), async move |client, chunk| {
        assert!(token < chunk.records.low_water_mark());
        client.call(retire_all_but(Shard(0), DEAD, &key)).await.unwrap();
        let mut left = chunk.places.start..KeyPlace::of_slot(end);
        while !left.is_empty() {
            let page = client.take(PARENT, SplitStep::Release(left.clone())).await;
            let Ok(Outcome::Chunk(mut page)) = page else { panic!() };
            // As the parent's table may at any time.
            page.images.retain(|image| !page.records.is_obsolete(&image.key, &image.record));
            left.start = page.places.end.clone();
            client.take(CHILD, SplitStep::Adopt(page)).await.unwrap();
        }
        insist(&client, write).await;
        let read = Request::Records(Shard(0), RecordRequest::Read(vec![key]));
        let Reply::Records(records) = insist(&client, read).await else { panic!() };
        assert_eq!(records[0].value, Some("confirmed".into()));
    });
}

fn key_in(slots: Range<u16>) -> Key {
    let mut keys = (0..).map(|number: u32| Key::user(&number.to_string()));
    keys.find(|key| slots.contains(&(key.slot() as u16))).unwrap()
}
