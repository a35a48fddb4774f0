//! Cold keys follow the work, hot keys stay, and idle keys go to nobody.

use std::collections::VecDeque;

use leaseflow_protocol::request::Answer;
use leaseflow_protocol::store::Shard;

use super::packet::Kind;
use super::world::World;
use super::{A, B, C};
use crate::Counter;

/// Runs each workflow at its worker a hundred times a second.
fn drive(world: &mut World, seconds: u64, traffic: &[(usize, &[&str])]) {
    for _ in 0..seconds * 100 {
        for (worker, keys) in traffic {
            world.run(*worker, "add", keys);
        }
        world.wait(10);
    }
}

#[test]
fn a_key_that_everybody_uses_stays_where_it_is() {
    let mut world = World::new();
    let traffic: &[(_, &[_])] = &[(A, &["hot"]), (B, &["hot"]), (C, &["hot"])];
    drive(&mut world, 1, traffic);
    let handoffs = world.count(Counter::Handoffs);
    drive(&mut world, 10, traffic);
    assert_eq!(world.count(Counter::Handoffs), handoffs);
}

#[test]
fn a_hot_key_moves_once_to_the_worker_that_uses_it_most() {
    let mut world = World::new();
    drive(&mut world, 3, &[(A, &["hot"])]);
    drive(&mut world, 1, &[(B, &["hot"])]);
    assert_eq!(world.holder("hot"), Some(A));
    drive(&mut world, 5, &[(B, &["hot"])]);
    assert_eq!((world.holder("hot"), world.count(Counter::Handoffs)), (Some(B), 1));
}

#[test]
fn busy_workers_that_hold_each_others_hot_keys_swap_them() {
    let mut world = World::new();
    drive(&mut world, 3, &[(A, &["one"]), (B, &["other"])]);
    for _ in 0..400 {
        [A, B].into_iter().for_each(|worker| world.hold(worker, Kind::Results));
        for (worker, key) in [(B, "one"), (B, "one"), (A, "other")] {
            world.start(worker, "add", &[key]);
        }
        world.wait(20);
        [A, B].into_iter().for_each(|worker| world.release(worker, Kind::Results));
    }
    assert_eq!(["one", "other"].map(|key| world.holder(key)), [Some(B), Some(A)]);
    assert_eq!(world.count(Counter::Handoffs), 2);
}

#[test]
fn with_no_optional_moves_the_work_goes_to_the_key() {
    let mut world = World::with_hot_keys_staying();
    drive(&mut world, 3, &[(A, &["hot"])]);
    drive(&mut world, 6, &[(B, &["hot"])]);
    assert_eq!((world.holder("hot"), world.count(Counter::Forwards)), (Some(A), 600));
}

#[test]
fn an_overloaded_worker_keeps_its_hottest_key_and_sheds_another() {
    let mut world = World::new();
    for _ in 0..250 {
        world.hold(A, Kind::Results);
        for key in ["hottest", "hottest", "hottest", "hot", "hot"] {
            world.start(A, "add", &[key]);
        }
        world.wait(20);
        world.release(A, Kind::Results);
    }
    assert_eq!(world.holder("hottest"), Some(A));
    assert!(matches!(world.holder("hot"), Some(B | C)));
    assert_eq!(world.count(Counter::Handoffs), 1);
}

#[test]
fn of_two_hot_keys_the_one_that_fewer_want_is_lent_and_comes_back() {
    let mut world = World::new();
    drive(&mut world, 1, &[(A, &["global"]), (B, &["local"])]);
    let everywhere: &[(_, &[_])] =
        &[(A, &["global"]), (B, &["global"]), (C, &["global"]), (B, &["local"])];
    drive(&mut world, 3, everywhere);
    world.run(B, "add", &["global", "local"]);
    world.wait(100);
    assert_eq!(["global", "local"].map(|key| world.holder(key)), [Some(A), Some(B)]);
    assert_eq!(world.count(Counter::Loans), 1);
}

#[test]
fn a_hot_key_is_given_to_a_hotter_ones_home_only_if_much_of_its_work_borrows_it() {
    for (own_uses, home) in [(2, A), (15, B)] {
        let mut world = World::with_hot_keys_staying();
        drive(&mut world, 1, &[(A, &["global"]), (B, &["local"])]);
        let global = [A, B, C].map(|worker| (worker, &["global"][..])).repeat(4);
        let apart = [global, vec![(B, &["local"][..]); own_uses]].concat();
        drive(&mut world, 1, &apart);
        drive(&mut world, 3, &[&apart[..], &[(A, &["global", "local"])]].concat());
        world.wait(100);
        assert_eq!(["global", "local"].map(|key| world.holder(key)), [Some(A), Some(home)]);
    }
}

#[test]
fn whoever_wants_a_key_that_is_on_loan_is_sent_to_its_home() {
    let mut world = World::new();
    drive(&mut world, 1, &[(A, &["global"]), (B, &["local"])]);
    drive(&mut world, 3, &[(A, &["global"]), (B, &["global"]), (C, &["global"]), (B, &["local"])]);
    let handoffs = world.count(Counter::Handoffs);
    world.hold(A, Kind::Results);
    world.hold(C, Kind::Claim);
    let stranger = world.start(C, "add", &["local"]);
    let borrower = world.start(A, "add", &["global", "local"]);
    world.wait(100);
    world.release(C, Kind::Claim);
    world.release(A, Kind::Results);
    assert_eq!([world.result(borrower)[1], world.result(stranger)[0]], [401, 402]);
    assert_eq!(world.count(Counter::Handoffs) - handoffs, 2);
}

#[test]
fn keys_made_in_bulk_go_to_nobody_at_once_and_idle_ones_in_time() {
    let mut world = World::with(|config| config.idle_timeout_ms = 1000);
    world.place(A, "old");
    world.run(A, "add", &["lone"]);
    for number in 0..400 {
        world.run(A, "add", &[&number.to_string()]);
    }
    world.run(A, "add", &["new"]);
    world.wait(100);
    assert_eq!(["old", "lone", "new"].map(|key| world.holder(key)), [Some(A), Some(A), None]);
    world.wait(2000);
    world.pause(A);
    assert_eq!(world.run(B, "read", &["old", "new"]), [1, 1]);
}

#[test]
fn a_forward_that_is_repeated_to_a_slow_worker_makes_no_more_work() {
    let mut world = World::new();
    drive(&mut world, 1, &[(A, &["hot"])]);
    let finished = world.count(Counter::Finished);
    world.hold(A, Kind::Claim);
    let slow = world.submit(B, "add", &["hot"], Some("id"));
    world.wait(3500);
    world.release(A, Kind::Claim);
    world.wait(500);
    assert_eq!(world.result(slow), [101]);
    assert!(world.count(Counter::ForwardsRepeated) > 0);
    assert_eq!(world.count(Counter::Finished), finished + 1);
}

#[test]
fn nor_does_its_sender_compete_with_it_for_keys_when_it_has_no_room_for_the_hint() {
    let mut world = World::with(|config| {
        config.hot_keys_max = usize::from(config.profile.name == A.to_string());
    });
    drive(&mut world, 1, &[(A, &["hot"])]);
    world.hold(A, Kind::Results);
    let slow = world.submit(B, "add", &["hot", "cold"], Some("id"));
    world.wait(500);
    let asks = world.count(Counter::LeaseRequests);
    world.wait(3000);
    assert!(world.count(Counter::ForwardsRepeated) > 0);
    assert_eq!(world.count(Counter::LeaseRequests), asks);
    world.release(A, Kind::Results);
    assert_eq!(world.result(slow), [101, 1]);
}

#[test]
fn a_dead_workers_hot_key_does_not_bounce_among_those_who_wait_for_it() {
    let mut world = World::new();
    drive(&mut world, 2, &[(A, &["hot"]), (B, &["hot"]), (C, &["hot"])]);
    world.pause(A);
    let handoffs = world.count(Counter::Handoffs);
    let waiting =
        [B, C].map(|worker| world.submit(worker, "add", &["hot"], Some(&worker.to_string())));
    world.wait(3000);
    assert!(waiting.iter().all(|add| world.result(*add)[0] > 600));
    assert_eq!(world.count(Counter::Handoffs), handoffs);
}

#[test]
fn a_worker_that_is_leaving_hands_over_even_its_hottest_key_and_is_not_missed() {
    let mut world = World::with_hot_keys_staying();
    drive(&mut world, 2, &[(A, &["hot"]), (A, &["hot"]), (B, &["hot"]), (C, &["hot"])]);
    assert_eq!(world.holder("hot"), Some(A));
    let handoffs = world.count(Counter::Handoffs);
    world.leave(A);
    drive(&mut world, 1, &[(B, &["hot"]), (C, &["hot"])]);
    world.pause(A);
    assert_eq!([B, C].map(|worker| world.run(worker, "add", &["hot"])), [[1001], [1002]]);
    assert_eq!(world.count(Counter::Handoffs), handoffs + 1);
}

#[test]
fn a_worker_that_is_leaving_shares_its_hot_keys_out() {
    let (mut world, keys) = (World::new(), [["a"], ["b"], ["c"], ["d"]]);
    let at = |worker| keys.each_ref().map(|key| (worker, &key[..]));
    drive(&mut world, 1, &at(A));
    drive(&mut world, 2, &[at(A), at(A), at(B)].concat());
    world.leave(A);
    drive(&mut world, 1, &at(A));
    let mut holders = keys.map(|[key]| world.holder(key));
    holders.sort();
    assert_eq!(holders, [B, B, C, C].map(Some));
}

/// Half of the runs need a new key, as those whose ids are in an unreachable shard do.
/// Says whether all of B's and C's in the last second were answered.
fn drive_with_ids(world: &mut World, seconds: u64) -> bool {
    let mut tickets = Vec::new();
    for _ in 0..seconds * 20 {
        for worker in [A, A, A, A, A, B, C] {
            let id = format!("{}/{}", world.now_ms, tickets.len());
            let named = world.submit(worker, "add", &["hot"], Some(&id));
            tickets.push([named, world.start(worker, "add", &["hot"])].map(|it| (worker, it)));
        }
        world.wait(50);
    }
    let is_decided = |ticket| matches!(world.answer(ticket), Some(Answer::Decided { .. }));
    let latest = tickets.iter().rev().take(7 * 20).flatten();
    latest.filter(|(worker, _)| *worker != A).all(|(_, ticket)| is_decided(*ticket))
}

#[test]
fn a_worker_whose_claims_go_unanswered_gives_up_its_hot_keys_until_they_are() {
    let mut world = World::new();
    assert!(drive_with_ids(&mut world, 3));
    let tenure = world.tenure(A);
    assert_eq!(world.holder("hot"), Some(A));

    world.hold(A, Kind::Claim);
    assert!(drive_with_ids(&mut world, 5), "the others' requests still wait for it");
    for _ in 0..20 {
        assert!(drive_with_ids(&mut world, 1), "the key has gone back to its main user");
    }
    world.release(A, Kind::Claim);
    assert!(drive_with_ids(&mut world, 10));
    assert_eq!((world.holder("hot"), world.tenure(A)), (Some(A), tenure));
}

/// Each run also rewrites a large value that is cached, so nothing is ever claimed.
/// Says whether all of B's and C's in the last second were decided.
fn drive_with_large_values(world: &mut World, seconds: u64) -> bool {
    let mut tickets = Vec::new();
    for _ in 0..seconds * 10 {
        for worker in [A, A, A, A, A, B, C] {
            let large = format!("large-{}", tickets.len() % 8);
            tickets.push((worker, world.start(worker, "bloat", &["hot", &large])));
            world.wait(14);
        }
    }
    let is_decided = |ticket| matches!(world.answer(ticket), Some(Answer::Decided { .. }));
    let latest = tickets.iter().rev().take(7 * 10);
    latest.filter(|(worker, _)| *worker != A).all(|(_, ticket)| is_decided(*ticket))
}

#[test]
fn a_worker_that_turns_work_away_for_its_write_backs_gives_up_its_hot_keys() {
    let mut world = World::with(|config| config.journal_bytes_max = 4 << 20);
    assert!(drive_with_large_values(&mut world, 3));
    assert_eq!(world.holder("hot"), Some(A));

    world.hold(A, Kind::WriteBack);
    assert!(drive_with_large_values(&mut world, 8), "the others' requests are still turned away");
    for _ in 0..10 {
        assert!(drive_with_large_values(&mut world, 1), "the key has gone back to its main user");
    }
    world.release(A, Kind::WriteBack);
    assert!(drive_with_large_values(&mut world, 10));
    // The large values are hot too, and keep that work where they are, cut or no cut.
    drive(&mut world, 10, &[(A, &["hot"])]);
    assert_eq!(world.holder("hot"), Some(A));
}

#[test]
fn write_backs_that_are_stuck_for_all_move_no_hot_key() {
    for shard in [0, 1] {
        let mut world = World::with(|config| config.journal_bytes_max = 4 << 20);
        assert!(drive_with_large_values(&mut world, 3));
        world.lost_shard = Some(Shard(shard));
        assert!(!drive_with_large_values(&mut world, 10));
        assert_eq!(world.count(Counter::Sheds), 0);
    }
}

/// A's commits take up to 1.2 s, which is too little for it to be fenced. B and C use its key as much.
/// It does `other_work` as often as its replies come. Says whether the others are rid of it in 30 s.
fn others_escape_a_slow_link(other_work: impl Fn(&mut World)) -> bool {
    let mut world = World::new();
    drive(&mut world, 3, &[(A, &["hot"])]);
    drive(&mut world, 3, &[(A, &["hot"]), (B, &["hot"]), (C, &["hot"])]);
    assert_eq!(world.holder("hot"), Some(A));

    world.hold(A, Kind::AppendReply);
    for _ in 0..25 {
        for _ in 0..12 {
            for worker in [A, B, C] {
                world.start(worker, "add", &["hot"]);
            }
            world.wait(100);
        }
        other_work(&mut world);
        world.let_through(A, Kind::AppendReply);
    }
    let ticket = world.start(B, "add", &["hot"]);
    matches!(world.answer(ticket), Some(Answer::Decided { .. }))
}

#[test]
fn a_worker_on_a_slow_link_gives_up_its_hot_keys() {
    assert!(others_escape_a_slow_link(|_| {}), "after 30 s the others still wait for its link");
}

/// The large values, of 64 KiB each, have nothing to do with the hot key.
#[test]
fn a_slow_worker_gives_up_its_hot_keys_though_it_has_much_on_its_way() {
    let escape = |keys: &[&str]| others_escape_a_slow_link(|it| _ = it.start(A, "bloat", keys));
    assert!(escape(&["a"]), "even one large value keeps the key there");
    assert!(escape(&["a", "b", "c", "d", "e"]), "none of its commits is timed");
}

fn start_most_at_a(world: &mut World) {
    for worker in [A, A, A, A, A, A, B, C] {
        world.start(worker, "add", &["hot"]);
    }
}

/// Those that `is_slow` picks get their appends' replies 400 ms late.
fn drive_slowly(world: &mut World, seconds: u64, is_slow: impl Fn(&World, usize) -> bool) {
    let mut late = VecDeque::new();
    for _ in 0..seconds * 10 {
        start_most_at_a(world);
        world.wait(100);
        for worker in [A, B, C] {
            if is_slow(world, worker) {
                world.hold(worker, Kind::AppendReply);
                let replies = world.intercept_all(worker, Kind::AppendReply);
                late.extend(replies.into_iter().map(|reply| (world.now_ms + 400, reply)));
            } else {
                world.release(worker, Kind::AppendReply);
            }
        }
        while let Some((_, reply)) = late.pop_front_if(|(due_ms, _)| *due_ms <= world.now_ms) {
            world.inject(reply);
        }
    }
    late.into_iter().for_each(|(_, reply)| world.inject(reply));
}

#[test]
fn a_slow_worker_gets_its_key_back_only_once_it_is_fast_again() {
    let mut world = World::new();
    drive(&mut world, 3, &[(A, &["hot"])]);
    drive_slowly(&mut world, 60, |_, worker| worker == A);
    assert_eq!((world.count(Counter::Sheds), world.count(Counter::Handoffs)), (1, 1));
    drive_slowly(&mut world, 10, |_, _| false);
    assert_eq!((world.holder("hot"), world.count(Counter::TenuresEnded)), (Some(A), 0));
}

#[test]
fn a_slow_workers_keys_all_go_to_one_other() {
    let (mut world, keys) = (World::new(), ["a", "b", "c", "d", "e", "f", "g", "h"]);
    drive(&mut world, 1, &[(A, &keys)]);
    world.hold(A, Kind::AppendReply);
    for _ in 0..20 {
        (0..10).for_each(|_| _ = world.start(A, "add", &keys));
        world.wait(500);
        world.let_through(A, Kind::AppendReply);
    }
    assert_eq!((world.count(Counter::Sheds), world.count(Counter::Handoffs)), (8, 8));
}

#[test]
fn a_store_that_is_slow_for_all_moves_no_key() {
    let mut world = World::new();
    drive(&mut world, 3, &[(A, &["hot"])]);
    drive_slowly(&mut world, 60, |_, _| true);
    // In fits and starts, so that some commits are lucky.
    for _ in 0..150 {
        (0..3).for_each(|_| start_most_at_a(&mut world));
        world.wait(400);
        [A, B, C].into_iter().for_each(|worker| world.let_through(worker, Kind::AppendReply));
    }
    assert_eq!((world.count(Counter::Handoffs), world.count(Counter::TenuresEnded)), (0, 0));
}

#[test]
fn a_key_that_slows_whoever_holds_it_moves_ever_less_often() {
    let mut world = World::new();
    drive(&mut world, 3, &[(A, &["hot"])]);
    let is_holder = |world: &World, worker| !world.hot_keys_reported_by(worker, 1).is_empty();
    drive_slowly(&mut world, 200, is_holder);
    let sheds = world.count(Counter::Sheds);
    assert!((2..=7).contains(&sheds), "{sheds}");
    drive_slowly(&mut world, 200, is_holder);
    assert!(world.count(Counter::Sheds) <= sheds + 2);
    assert!(world.count(Counter::Handoffs) <= 2 * world.count(Counter::Sheds));
}

/// One of the two shards has the key's own record, which whoever took the key would have to claim.
#[test]
fn a_shard_that_is_down_for_all_neither_stops_a_hot_key_nor_moves_it() {
    for shard in [0, 1] {
        let mut world = World::new();
        assert!(drive_with_ids(&mut world, 3));
        let handoffs = world.count(Counter::Handoffs);
        world.lost_shard = Some(Shard(shard));
        for _ in 0..10 {
            drive_with_ids(&mut world, 1);
            for worker in [A, B, C] {
                world.run(worker, "add", &["hot"]);
            }
        }
        assert_eq!(world.count(Counter::Handoffs), handoffs);
    }
}

#[test]
fn idle_keys_wait_to_leave_while_the_journal_is_congested() {
    let mut world =
        World::with(|config| (config.idle_timeout_ms, config.entry_bytes_max) = (500, 1));
    (0..200).for_each(|number| drop(world.run(A, "bloat", &[&number.to_string()])));
    world.hold(A, Kind::AppendReply);
    world.wait(1000);
    assert!(world.count(Counter::Evictions) < 50, "{}", world.count(Counter::Evictions));
    world.release(A, Kind::AppendReply);
    world.wait(1000);
    assert_eq!(world.count(Counter::Evictions), 200);
}

#[test]
fn under_even_load_no_key_is_shed_however_long_the_waits() {
    let mut world = World::new();
    for _ in 0..250 {
        for worker in [A, B, C] {
            // Only A's executors are slow, but the others have as much to do.
            world.hold(A, Kind::Results);
            for key in ["hottest", "hottest", "hottest", "hot", "hot"] {
                world.start(worker, "add", &[&format!("{key}/{worker}")]);
            }
        }
        world.wait(20);
        world.release(A, Kind::Results);
    }
    assert_eq!(world.count(Counter::Handoffs), 0);
}
