//! A record shard that takes no calls for a long time, while the other one does.

use leaseflow_protocol::request::{Answer, Code};
use leaseflow_protocol::store::{
    JournalRequest, Layout, RecordGroup, Reply, Request, Sequence, Shard,
};
use leaseflow_protocol::{Key, SLOT_COUNT};

use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::{Counter, Redo};

const LOST: Shard = Shard(0);
const SOUND: Shard = Shard(1);
const JOURNAL_BYTES_MAX: usize = 1 << 20;

pub(super) fn names_in(shard: Shard) -> impl Iterator<Item = String> {
    let names = (0..).map(|number| format!("key-{number}"));
    names.filter(move |name| Layout::even(2).shard_of(&Key::user(name)) == shard)
}

/// Has A hold `count` keys of a shard that is then lost.
fn lose_a_shard(count: usize, journal_bytes_max: usize) -> (World, Vec<String>) {
    let mut world = World::with(|config| config.journal_bytes_max = journal_bytes_max);
    let held: Vec<_> = names_in(LOST).take(count).collect();
    held.iter().for_each(|key| world.place(A, key));
    world.lost_shard = Some(LOST);
    (world, held)
}

/// Journals 64 KiB so many times, about keys of the sound shard.
fn work_on(world: &mut World, count: usize) {
    for key in names_in(SOUND).take(8).collect::<Vec<_>>().iter().cycle().take(count) {
        assert_eq!(world.run(A, "bloat", &[key]), [1]);
        world.wait(20);
    }
}

fn journal_bytes(world: &mut World) -> usize {
    let (tenure, mut after, mut bytes) = (world.tenure(A), Sequence::default(), 0);
    loop {
        let read = Request::Journal(tenure, JournalRequest::Read { after });
        let Reply::Entries { entries, .. } = world.ask(read) else { unreachable!() };
        let Some((last, _)) = entries.last() else { return bytes };
        (after, bytes) = (*last, bytes + entries.iter().map(|(_, it)| it.len()).sum::<usize>());
    }
}

#[test]
fn work_on_other_shards_goes_on_and_the_journal_stays_short() {
    let (mut world, held) = lose_a_shard(1, JOURNAL_BYTES_MAX);
    assert_eq!(world.run(A, "add", &[&held[0]]), [2]);
    world.wait(3000);
    work_on(&mut world, 200);
    world.wait(1500);
    assert!(journal_bytes(&mut world) < JOURNAL_BYTES_MAX);
    assert_eq!(world.run(A, "add", &[&held[0]]), [3]);
    world.lost_shard = None;
    world.wait(2000);
    assert_eq!((world.stored(&held[0]), journal_bytes(&mut world)), (3, 0));
}

#[test]
fn nothing_is_carried_until_the_journal_has_caught_up() {
    let (mut world, held) = lose_a_shard(1, 32 << 20);
    world.run(A, "add", &[&held[0]]);
    work_on(&mut world, 40);
    world.hold(A, Kind::Append);
    for key in names_in(SOUND).take(300) {
        world.start(A, "bloat", &[&key]);
    }
    for _ in 0..6 {
        world.wait(500);
        world.show_journal_progress(A);
    }
    assert_eq!(world.count(Counter::RecordsCarried), 0);
    world.release(A, Kind::Append);
    world.wait(2000);
    assert!(journal_bytes(&mut world) < JOURNAL_BYTES_MAX);
}

#[test]
fn what_was_carried_forward_outlives_its_worker() {
    carry_and_fail_over(5);
}

/// Each round takes a call, until the shard has no room for more and rewrites wait in its outbox.
#[test]
fn what_was_carried_forward_includes_rewrites_that_no_call_had_room_for() {
    carry_and_fail_over(20);
}

fn carry_and_fail_over(last_round: u64) {
    let (mut world, held) = lose_a_shard(3, JOURNAL_BYTES_MAX);
    for round in 2..=last_round {
        held.iter().for_each(|key| assert_eq!(world.run(A, "add", &[key]), [round]));
        world.wait(3000);
        work_on(&mut world, 20);
    }
    world.wait(1500);
    world.pause(A);
    world.lost_shard = None;
    world.wait(FAILOVER_MS);
    held.iter().for_each(|key| assert_eq!(world.run(B, "read", &[key]), [last_round]));
}

#[test]
fn a_backup_finds_what_was_carried_past_the_end_that_it_first_saw() {
    let (mut world, held) = lose_a_shard(41, 32 << 20);
    work_on(&mut world, 1);
    world.wait(1500);
    for key in &held[1..] {
        world.run(A, "bloat", &[key]);
    }
    assert_eq!(world.run(A, "add", &[&held[0]]), [2]);
    let mut redo = Redo::new(world.tenure(A), Layout::even(2));
    let mut step = |world: &mut World| {
        let (call, request) = redo.poll(0)?;
        redo.handle(0, call, Ok(world.ask(request)));
        Some(())
    };
    step(&mut world);
    world.wait(3000);
    work_on(&mut world, 100);
    world.wait(1500);
    assert!(journal_bytes(&mut world) < 7 << 20);
    while step(&mut world).is_some() {}
    assert_eq!(world.stored(&held[0]), 2);
}

#[test]
fn only_the_lost_shards_work_is_turned_away_once_much_waits_for_it() {
    let (mut world, held) = lose_a_shard(6, JOURNAL_BYTES_MAX);
    for key in &held {
        world.run(A, "bloat", &[key]);
    }
    world.wait(3000);
    let add = world.start(A, "add", &[&held[0]]);
    assert!(
        matches!(world.answer(add), Some(Answer::Refused(why)) if why.code == Code::Unavailable)
    );
    work_on(&mut world, 50);
    world.lost_shard = None;
    world.wait(500);
    assert_eq!(world.run(A, "add", &[&held[0]]), [2]);
}

#[test]
fn workers_share_one_bound_on_what_waits_for_a_lost_shard() {
    // Under a quarter of the journal's bound, but over half of it if all three had as much.
    let (mut world, held) = lose_a_shard(3, JOURNAL_BYTES_MAX);
    for key in &held {
        world.run(A, "bloat", &[key]);
    }
    world.wait(3000);
    let add = world.start(A, "add", &[&held[0]]);
    assert!(matches!(world.answer(add), Some(Answer::Refused(_))), "{:?}", world.answer(add));
}

#[test]
fn a_late_claim_does_not_have_all_its_values_sent_again() {
    let (mut world, _) = lose_a_shard(0, JOURNAL_BYTES_MAX);
    let names: Vec<_> = names_in(LOST).take(20).collect();
    world.start(A, "read", &names.iter().map(String::as_str).collect::<Vec<_>>());
    world.wait(1000);
    let reads = world.intercept_all(A, Kind::Other);
    let is_read = |name: &&String| reads.iter().any(|it| it.asks_for(&Key::user(name)));
    assert_eq!(names.iter().filter(is_read).count(), 1);
}

#[test]
fn a_shard_is_lost_though_only_some_keys_of_a_late_claim_are_out_of_reach() {
    let names: Vec<_> = names_in(LOST).take(4).collect();
    for name in &names {
        let mut world = World::new();
        world.lost_key = Some(Key::user(name));
        world.start(A, "read", &names.iter().map(String::as_str).collect::<Vec<_>>());
        world.wait(9000);
        assert_eq!(world.engine(A).outage().unwrap().lost(), [RecordGroup(LOST.0)]);
    }
}

#[test]
fn keys_that_leave_are_forgotten_if_their_own_shard_has_them() {
    let (mut world, held) = lose_a_shard(1, JOURNAL_BYTES_MAX);
    world.run(A, "add", &[&held[0]]);
    world.wait(3000);
    for key in names_in(SOUND).skip(8).take(100) {
        world.run(A, "read", &[&key]);
    }
    work_on(&mut world, 20);
    assert!(world.count(Counter::Releases) >= 100 && world.gauges(A).cached_keys < 20);
}

/// Splits the shards, and gives keys of the first one's two groups.
fn split(world: &mut World) -> [Vec<String>; 2] {
    world.split(|slot| slot < SLOT_COUNT / 2);
    [0, 2].map(|group| {
        let is_there = |name: &String| world.groups.group_of(&Key::user(name)).0 == group;
        names_in(LOST).filter(is_there).take(20).collect()
    })
}

#[test]
fn claims_do_not_wait_for_another_group_of_their_shard() {
    let mut world = World::new();
    let [sound, lost] = split(&mut world);
    world.lost_group = Some(RecordGroup(2));
    for (sound, lost) in sound.iter().zip(&lost) {
        world.submit(A, "add", &[lost], None);
        assert_eq!(world.run(A, "add", &[sound]), [1]);
    }
}

#[test]
fn writes_are_not_turned_away_for_another_group_of_their_shard() {
    let mut world = World::with(|config| config.journal_bytes_max = JOURNAL_BYTES_MAX);
    let [sound, lost] = split(&mut world);
    lost[..6].iter().for_each(|key| world.place(A, key));
    world.lost_group = Some(RecordGroup(2));
    lost[..6].iter().for_each(|key| drop(world.run(A, "bloat", &[key])));
    world.wait(3000);
    for key in sound.iter().cycle().take(100) {
        assert_eq!(world.run(A, "bloat", &[key]), [1]);
        world.wait(20);
    }
    world.wait(1500);
    assert!(journal_bytes(&mut world) < JOURNAL_BYTES_MAX);
}

#[test]
fn a_key_is_not_forgotten_while_its_old_group_has_its_write_back() {
    let [_, moved] = split(&mut World::new());
    let (mut world, key) = (World::new(), &moved[0]);
    world.place(A, key);
    world.hold(A, Kind::WriteBack);
    assert_eq!(world.run(A, "add", &[key]), [2]);
    assert_eq!(world.run(B, "add", &[key]), [3]);
    world.hold(B, Kind::WriteBack);
    let cached_keys = world.gauges(A).cached_keys;
    split(&mut world);
    world.wait(500);
    assert_eq!(world.gauges(A).cached_keys, cached_keys);
    assert_eq!(world.run(C, "add", &[key]), [4]);
    world.release(A, Kind::WriteBack);
    world.wait(500);
    assert!(world.gauges(A).cached_keys < cached_keys);
}

#[test]
fn a_dead_workers_keys_do_not_wait_for_another_group_of_their_shard() {
    let mut world = World::new();
    let [sound, lost] = split(&mut world);
    [&sound[0], &lost[0]].into_iter().for_each(|key| world.place(A, key));
    world.lost_group = Some(RecordGroup(2));
    [&sound[0], &lost[0]].into_iter().for_each(|key| drop(world.run(A, "add", &[key])));
    world.pause(A);
    world.wait(FAILOVER_MS);
    let read = world.start(B, "read", &[&sound[0]]);
    world.wait(3000);
    assert!(world.answer(read).is_some(), "keys are freed a group at a time");
    assert_eq!(world.result(read), [2]);
}

/// Has A write a key of each group, and stop before it writes them back.
fn die_with_writes_in_both_groups(world: &mut World, keys: [&str; 2]) {
    keys.into_iter().for_each(|key| world.place(A, key));
    world.hold(A, Kind::WriteBack);
    keys.into_iter().for_each(|key| assert_eq!(world.run(A, "add", &[key]), [2]));
    world.lost_group = Some(RecordGroup(2));
    world.pause(A);
}

#[test]
fn no_group_frees_a_dead_workers_keys_before_it_has_their_writes() {
    let mut world = World::new();
    let [sound, lost] = split(&mut world);
    die_with_writes_in_both_groups(&mut world, [&sound[0], &lost[0]]);
    [B, C].into_iter().for_each(|worker| world.hold(worker, Kind::WriteBack));
    world.wait(FAILOVER_MS);
    let reads = [&sound[0], &lost[0]].map(|key| world.start(B, "read", &[key]));
    world.wait(2000);
    assert!(reads.iter().all(|read| world.answer(*read).is_none()));
    [B, C].into_iter().for_each(|worker| world.release(worker, Kind::WriteBack));
    world.wait(3000);
    assert_eq!((world.result(reads[0]), world.answer(reads[1])), (vec![2], None));
    world.lost_group = None;
    world.wait(1000);
    assert_eq!(world.result(reads[1]), [2]);
}

#[test]
fn a_recovery_that_hears_of_a_split_late_still_frees_the_other_group() {
    let mut told = World::new();
    let [sound, lost] = split(&mut told);
    let mut world = World::new();
    world.groups = told.groups.clone();
    die_with_writes_in_both_groups(&mut world, [&sound[0], &lost[0]]);
    world.wait(FAILOVER_MS);
    split(&mut world);
    let read = world.start(B, "read", &[&sound[0]]);
    world.wait(3000);
    assert_eq!(world.result(read), [2]);
    world.lost_group = None;
    world.wait(1000);
    assert_eq!(world.run(B, "read", &[&lost[0]]), [2]);
}

#[test]
fn a_group_with_a_late_claim_is_not_asked_for_the_next_key_in_that_cache_line() {
    let mut world = World::new();
    let [key, next] = [LOST, SOUND].map(|shard| names_in(shard).next().unwrap());
    world.place(A, &key);
    // The grant is so late that B claims again, and then it overtakes that claim.
    world.hold(B, Kind::Grant);
    let add = world.start(B, "add", &[&key]);
    world.hold(B, Kind::Claim);
    world.wait(300);
    let late_claim = world.intercept(B, Kind::Claim);
    world.release(B, Kind::Claim);
    world.release(B, Kind::Grant);
    assert_eq!(world.result(add), [2]);
    // The key leaves, and one of the other shard takes its line.
    assert_eq!(world.run(C, "add", &[&key]), [3]);
    world.place(B, &next);

    // The store would refuse a read of that one, here as a panic, and the group seem lost for good.
    world.wait(2000);
    world.inject(late_claim);
    world.wait(500);
    assert_eq!(world.engine(B).outage().unwrap().lost(), []);
    assert_eq!(world.run(B, "add", &[&key, &next]), [4, 2]);
}
