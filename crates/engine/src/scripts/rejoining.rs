//! A worker that was fenced serves again once it has shown that it is in touch.

use leaseflow_protocol::request::Answer;
use leaseflow_protocol::store::Reply;
use leaseflow_protocol::{Key, Stamp};

use super::links::seconds_of_trickle;
use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::Counter;
use crate::peers::Message;

#[test]
fn any_response_ends_probation_even_if_every_pong_is_lost() {
    let mut world = World::new();
    world.pause(A);
    world.wait(FAILOVER_MS);
    world.hold(A, Kind::Pong);
    world.resume(A);
    world.wait(300);
    let early = world.start(A, "add", &["x"]);
    assert!(matches!(world.answer(early), Some(Answer::Refused(_))));

    let pong = world.intercept(A, Kind::Pong);
    world.inject(pong.carrying(Message::Released(Key::user("y"), Stamp::default())));
    assert_eq!(world.run(A, "add", &["x"]), [1]);
}

#[test]
fn a_worker_that_is_cut_off_while_idle_is_not_ready() {
    let (mut world, links) = (World::new(), [Kind::Membership, Kind::Append, Kind::Other]);
    links.into_iter().for_each(|kind| world.hold(A, kind));
    world.wait(3000);
    for _ in 0..60 {
        assert!(!world.engine(A).is_ready());
        world.wait(1000);
    }
    links.into_iter().for_each(|kind| world.release(A, kind));
    world.wait(1000);
    assert!(world.engine(A).is_ready());
}

#[test]
fn nor_is_one_that_reaches_only_its_journal_and_has_been_sealed() {
    let mut world = World::new();
    world.hold(A, Kind::Membership);
    world.wait(FAILOVER_MS + 1000);
    assert!(!world.engine(A).is_ready());
}

#[test]
fn a_worker_that_wakes_is_not_ready_until_it_has_heard_whether_it_was_fenced() {
    let mut world = World::new();
    let first = world.tenure(A);
    world.hold(A, Kind::Membership);
    world.wait(200);
    let earlier = world.intercept(A, Kind::Membership);
    world.pause(A);
    world.wait(FAILOVER_MS);
    world.hold(A, Kind::Append);
    world.resume(A);
    world.reply(earlier, Reply::Done);
    assert!(world.tenure(A) == first && !world.engine(A).is_ready());
    [Kind::Membership, Kind::Append].into_iter().for_each(|kind| world.release(A, kind));
    world.wait(300);
    assert!(world.tenure(A) != first && world.engine(A).is_ready());
}

/// Or a load balancer would turn an outage of the meta group into one of every key.
#[test]
fn idle_workers_stay_ready_while_only_the_membership_service_is_down() {
    let mut world = World::new();
    [A, B, C].into_iter().for_each(|worker| world.hold(worker, Kind::Membership));
    for _ in 0..100 {
        world.wait(100);
        assert!(world.engine(A).is_ready());
    }
    assert_eq!(world.run(A, "add", &["x"]), [1]);
}

/// Its appends are lost until it has been fenced for that, and has begun another tenure.
fn world_where_a_cannot_commit() -> World {
    let mut world = World::new();
    world.place(A, "x");
    let first = world.tenure(A);
    world.hold(A, Kind::Append);
    world.start(A, "add", &["x"]);
    while world.engine(A).tenure().is_none_or(|tenure| tenure == first) {
        world.wait(100);
    }
    world.wait(500);
    world
}

#[test]
fn a_worker_that_could_not_commit_takes_no_keys_until_its_journal_answers() {
    let mut world = world_where_a_cannot_commit();
    for count in 2..12 {
        let refused = world.start(A, "add", &["x"]);
        assert!(matches!(world.answer(refused), Some(Answer::Refused(_))), "it took the key");
        assert_eq!(world.run(B, "add", &["x"]), [count]);
        world.wait(1000);
    }
    world.release(A, Kind::Append);
    assert!(world.largest_entry_bytes >= 9000, "a path may lose only large packets");
    assert_eq!(world.run(A, "add", &["x"]), [12]);
}

/// If no worker's large packets get through, small commits are still better than none.
#[test]
fn it_tries_again_in_the_end_though_its_journal_has_not_answered() {
    let mut world = world_where_a_cannot_commit();
    world.wait(30_000);
    assert!(world.engine(A).is_ready());
}

/// A and B each hold a key, and have an append on its way.
fn world_where_most_cannot_commit() -> World {
    let mut world = World::new();
    for (worker, key) in [(A, "x"), (B, "y")] {
        world.place(worker, key);
        world.hold(worker, Kind::Append);
        world.start(worker, "add", &[key]);
    }
    world
}

fn fail_appends(world: &mut World, seconds: u64) {
    for _ in 0..seconds {
        world.wait(1000);
        [A, B].into_iter().for_each(|worker| world.fail(worker, Kind::Append));
    }
}

#[test]
fn workers_that_renew_but_cannot_commit_give_up_their_keys_though_they_are_most() {
    let mut world = world_where_most_cannot_commit();
    fail_appends(&mut world, 9);
    assert_eq!(world.count(Counter::TenuresEnded), 0, "a grace period may last this long");
    fail_appends(&mut world, 3);
    assert_eq!(world.count(Counter::TenuresEnded), 2);
    assert_eq!(world.run(C, "add", &["x", "y"]), [2, 2]);

    // After trials that failed, they hold the keys that they take for much less.
    fail_appends(&mut world, 21);
    world.start(A, "add", &["x"]);
    world.start(B, "add", &["y"]);
    fail_appends(&mut world, 4);
    assert_eq!(world.count(Counter::TenuresEnded), 4);
    assert_eq!(world.run(C, "add", &["x", "y"]), [3, 3]);
}

/// A and B have had their trials run out, and serve again. C has their keys.
fn world_where_most_have_failed_a_trial() -> World {
    let mut world = world_where_most_cannot_commit();
    fail_appends(&mut world, 12);
    world.run(C, "add", &["x", "y"]);
    fail_appends(&mut world, 21);
    world
}

fn cut_off_c(world: &mut World) {
    world.broken_links = vec![(A, C), (B, C)];
    world.start(A, "add", &["x"]);
    world.start(B, "add", &["y"]);
}

#[test]
fn workers_whose_trials_failed_do_not_vote_a_healthy_one_out_of_reach() {
    let mut world = world_where_most_have_failed_a_trial();
    let healthy = world.tenure(C);
    cut_off_c(&mut world);
    world.wait(10_000);
    assert_eq!(world.engine(C).tenure(), Some(healthy), "it was outvoted");
    fail_appends(&mut world, 60);
    assert_eq!(world.engine(C).tenure(), Some(healthy), "it was outvoted later");
}

#[test]
fn nor_do_those_that_have_had_nothing_to_commit_and_they_give_up_their_own_keys() {
    let mut world = World::new();
    for (worker, key) in [(A, "a"), (B, "b"), (C, "x"), (C, "y")] {
        world.place(worker, key);
    }
    let healthy = world.tenure(C);
    [A, B].into_iter().for_each(|worker| world.hold(worker, Kind::Append));
    cut_off_c(&mut world);
    fail_appends(&mut world, 15);
    assert_eq!(world.engine(C).tenure(), Some(healthy), "it was outvoted");
    assert_eq!(world.run(C, "add", &["a", "b"]), [2, 2]);
}

fn fail_dials_to_c(world: &mut World) {
    let (now_ms, tenure) = (world.now_ms, world.tenure(C));
    for worker in [A, B] {
        world.engine(worker).handle_peer_unreachable(now_ms, tenure);
    }
}

#[test]
fn they_do_vote_out_one_that_they_cannot_even_dial() {
    let mut world = world_where_most_have_failed_a_trial();
    let first = world.tenure(C);
    // It was not silent then, so this says nothing of what comes later.
    fail_dials_to_c(&mut world);
    cut_off_c(&mut world);
    world.wait(5000);
    assert_eq!(world.engine(C).tenure(), Some(first));
    fail_dials_to_c(&mut world);
    world.wait(1000);
    assert_ne!(world.engine(C).tenure(), Some(first), "it kept its keys");
}

/// Its machine takes connections, so the shell tries a greeting in small packets, which takes 4 s.
#[test]
fn they_vote_out_one_that_takes_connections_and_says_nothing() {
    let mut world = world_where_most_have_failed_a_trial();
    let first = world.tenure(C);
    for second in 0..60 {
        if second == 4 {
            fail_dials_to_c(&mut world);
        }
        cut_off_c(&mut world);
        world.broken_links.extend([(C, A), (C, B)]);
        fail_appends(&mut world, 1);
    }
    assert_ne!(world.engine(C).tenure(), Some(first), "nobody accuses it");
}

#[test]
fn a_worker_that_can_dial_nobody_votes_nobody_out() {
    let mut world = World::new();
    [(A, "x"), (B, "y")].into_iter().for_each(|(worker, key)| world.place(worker, key));
    let healthy = [A, B].map(|worker| world.tenure(worker));
    world.broken_links = vec![(C, A), (C, B)];
    world.start(C, "add", &["x", "y"]);
    for _ in 0..20 {
        world.wait(500);
        let now_ms = world.now_ms;
        healthy.into_iter().for_each(|it| world.engine(C).handle_peer_unreachable(now_ms, it));
    }
    assert_eq!([A, B].map(|worker| world.tenure(worker)), healthy);
}

#[test]
fn once_their_links_are_mended_they_vote_again_and_keep_their_tenures() {
    let mut world = world_where_most_have_failed_a_trial();
    let before = [A, B, C].map(|worker| world.engine(worker).tenure());
    [A, B].into_iter().for_each(|worker| world.release(worker, Kind::Append));
    cut_off_c(&mut world);
    world.wait(10_000);
    let after = [A, B, C].map(|worker| world.engine(worker).tenure());
    assert_eq!(after[..C], before[..C]);
    assert_ne!(after[C], before[C]);
}

/// Such as an entry that it reads to recover another tenure.
#[test]
fn a_check_behind_a_long_message_is_no_stall_unless_that_only_trickles() {
    let mut world = World::new();
    world.place(B, "x");
    let first = world.tenure(A);
    world.hold(A, Kind::Append);
    world.broken_links = vec![(A, B)];
    let waiting = world.start(A, "add", &["x"]);
    world.abandon(A, waiting);
    let seconds = seconds_of_trickle(&mut world, |world| world.engine(A).tenure() != Some(first));
    assert!((30..45).contains(&seconds), "{seconds}");
}

/// If no worker's large packets get through, one that dies must not take the rest with it.
#[test]
fn a_check_is_given_up_once_nobody_is_silent() {
    let mut world = World::new();
    ["x", "y"].into_iter().for_each(|key| world.place(C, key));
    let before = [A, B].map(|worker| world.engine(worker).tenure());
    [A, B].into_iter().for_each(|worker| world.hold(worker, Kind::Append));
    world.pause(C);
    let waiting = [world.start(A, "add", &["x"]), world.start(B, "add", &["y"])];
    world.wait(1000);
    for (worker, ticket) in [A, B].into_iter().zip(waiting) {
        assert!(world.is_in_flight(worker, Kind::Append));
        world.abandon(worker, ticket);
    }
    world.resume(C);
    fail_appends(&mut world, 15);
    assert_eq!([A, B].map(|worker| world.engine(worker).tenure()), before);
}

#[test]
fn a_check_that_was_made_for_one_silent_peer_does_not_stand_for_the_next() {
    for are_links_sound in [false, true] {
        let mut world = World::new();
        for (worker, key) in [(A, "a"), (B, "b"), (C, "x"), (C, "y")] {
            world.place(worker, key);
        }
        world.broken_links = vec![(A, B), (B, A)];
        world.start(A, "add", &["b"]);
        world.start(B, "add", &["a"]);
        world.wait(10_000);
        let first = world.tenure(C);
        // Or C would vote A out at the same time. This stall is too short to fence it.
        world.hold(C, Kind::Append);
        if !are_links_sound {
            [A, B].into_iter().for_each(|worker| world.hold(worker, Kind::Append));
        }
        world.broken_links.extend([(A, C), (B, C)]);
        world.start(A, "add", &["x"]);
        world.start(B, "add", &["y"]);
        world.wait(3000);
        let was_outvoted = world.engine(C).tenure() != Some(first);
        assert_eq!(was_outvoted, are_links_sound);
    }
}

#[test]
fn most_workers_keep_their_tenures_while_their_journal_is_only_busy() {
    let mut world = world_where_most_cannot_commit();
    fail_appends(&mut world, 2);
    world.wait(60_000);
    assert_eq!(world.count(Counter::TenuresEnded), 0);
}

#[test]
fn an_outage_of_the_whole_store_is_not_held_against_a_workers_own_link() {
    let mut world = world_where_most_cannot_commit();
    [A, B, C].into_iter().for_each(|worker| world.hold(worker, Kind::Membership));
    fail_appends(&mut world, 30);
    for worker in [A, B, C] {
        world.intercept_all(worker, Kind::Membership);
        world.release(worker, Kind::Membership);
    }
    fail_appends(&mut world, 5);
    assert_eq!(world.count(Counter::TenuresEnded), 0);
}
