//! Gathering neither deadlocks nor starves, and a stuck workflow holds up nobody else.

use leaseflow_protocol::request::{Answer, Code};

use super::packet::Kind;
use super::world::World;
use super::{A, B, C};
use crate::Counter;

#[test]
fn the_older_of_two_crossed_workflows_goes_first() {
    let mut world = World::new();
    world.place(A, "x");
    world.place(B, "y");
    let older = world.submit(B, "add", &["x", "y"], None);
    let younger = world.submit(A, "add", &["x", "y"], None);
    world.settle();
    assert_eq!([older, younger].map(|add| world.result(add)), [[2, 2], [3, 3]]);
}

#[test]
fn of_two_crossed_copies_of_one_request_only_one_gives_way() {
    let mut world = World::new();
    world.place(A, "x");
    world.place(B, "y");
    world.ties_priorities = true;
    world.hold(A, Kind::Grant);
    world.hold(B, Kind::Grant);
    world.submit(A, "add", &["x", "y"], None);
    world.start(B, "add", &["x", "y"]);
    assert_eq!(world.count(Counter::Handoffs), 1);
}

#[test]
fn a_workflow_that_waits_for_a_paused_worker_lets_its_other_keys_go() {
    for mut world in World::both_ways() {
        world.place(A, "free");
        world.place(C, "stuck");
        world.pause(C);
        let stuck = world.start(A, "add", &["free", "stuck"]);
        assert_eq!(world.run(A, "add", &["free"]), [2]);
        let elsewhere = world.start(B, "add", &["free"]);
        world.wait(50);
        assert_eq!(world.result(elsewhere), [3]);
        world.resume(C);
        world.settle();
        assert_eq!(world.result(stuck), [4, 2]);
    }
}

#[test]
fn a_workflow_that_lost_a_key_in_a_slow_round_keeps_its_keys_through_the_next() {
    // A slow journal would not delay an early release.
    let mut world = World::with(|config| config.releases_early = false);
    world.place(A, "x");
    world.place(B, "y");
    world.hold(B, Kind::Append);
    let slow = world.start(A, "add", &["x", "y"]);
    world.wait(200);
    assert_eq!(world.run(C, "add", &["x"]), [2]);
    world.hold(C, Kind::Append);
    world.release(B, Kind::Append);
    world.start(B, "add", &["y"]);
    world.wait(200);
    world.release(C, Kind::Append);
    assert_eq!(world.result(slow), [3, 2]);
}

#[test]
fn a_replay_does_not_wait_for_the_workflows_keys() {
    let mut world = World::new();
    world.place(A, "x");
    world.submit(A, "add", &["x"], Some("id"));
    world.wait(100);
    world.pause(A);
    let replay = world.submit(B, "add", &["x"], Some("id"));
    world.settle();
    assert_eq!(world.result(replay), [2]);
}

/// Lets A's waiting workflows run, but only after the number that names their key has changed.
fn outdate(world: &mut World) {
    world.start(A, "add", &["next"]);
    let reply = world.intercept(A, Kind::ClaimReply);
    world.inject(reply);
}

/// A workflow reserves its keys once they have changed more often than it keeps spares for.
fn outdate_until_reserved(world: &mut World) {
    for _ in 0..4 {
        assert_eq!(world.count(Counter::Reservations), 0);
        outdate(world);
    }
    assert_ne!(world.count(Counter::Reservations), 0);
}

#[test]
fn a_workflow_whose_keys_keep_changing_makes_the_others_wait() {
    let mut world = World::new();
    world.place(A, "next");
    world.hold(A, Kind::ClaimReply);
    let issue = world.start(A, "issue", &["next"]);
    outdate_until_reserved(&mut world);
    outdate(&mut world);
    assert_eq!((world.result(issue), world.count(Counter::Reservations)), (vec![6], 1));
}

#[test]
fn a_workflow_that_a_reservation_holds_back_does_not_keep_its_keys_from_an_older_one() {
    let mut world = World::new();
    world.place(A, "next");
    world.place(A, "x");
    world.hold(B, Kind::ClaimReply);
    let oldest = world.start(B, "add", &["x"]);
    world.hold(A, Kind::ClaimReply);
    world.start(A, "issue", &["next"]);
    outdate_until_reserved(&mut world);
    let held_back = world.start(A, "add", &["next", "x"]);
    world.release(B, Kind::ClaimReply);
    world.wait(30);
    assert_eq!((world.result(oldest), world.answer(held_back)), (vec![2], None));
}

#[test]
fn reservations_that_have_run_out_hold_up_nobody() {
    let mut world = World::with(|config| config.batch_jobs_max = 1);
    world.place(A, "next");
    world.place(A, "x");
    world.hold(A, Kind::ClaimReply);
    for _ in 0..4 {
        world.start(A, "issue", &["next"]);
    }
    outdate_until_reserved(&mut world);
    world.wait(500);
    assert_eq!(world.count(Counter::Reservations), 4);
    assert_eq!(world.run(A, "add", &["x"]), [2]);
}

#[test]
fn without_an_id_a_workflow_that_never_ran_is_refused_and_with_one_it_is_unknown() {
    let mut world = World::new();
    world.hold(A, Kind::Claim);
    let anonymous = world.submit(A, "add", &["x"], None);
    let named = world.submit(A, "add", &["x"], Some("id"));
    world.wait(10_100);
    assert!(
        matches!(world.answer(anonymous), Some(Answer::Refused(why)) if why.code == Code::Timeout)
    );
    assert!(matches!(world.answer(named), Some(Answer::Unknown(_))));
    world.release(A, Kind::Claim);
    assert_eq!(world.run(B, "read", &["x"]), [0]);
}

#[test]
fn write_back_that_falls_behind_stops_admission() {
    let mut world = World::with(|config| config.journal_bytes_max = 1);
    world.hold(A, Kind::WriteBack);
    assert_eq!(world.run(A, "add", &["x"]), [1]);
    let add = world.start(A, "add", &["x"]);
    world.wait(500);
    assert_eq!((world.answer(add), world.count(Counter::Finished)), (None, 1));
    world.release(A, Kind::WriteBack);
    assert_eq!(world.result(add), [2]);
}

#[test]
fn a_backlog_that_stops_admission_is_written_back_at_once() {
    let mut world = World::with(|config| {
        (config.journal_bytes_max, config.write_back_delay_ms_max) = (1, 60_000);
    });
    let adds = [(); 20].map(|()| world.start(A, "add", &["x"]));
    world.wait(100);
    assert!(adds.iter().all(|add| world.answer(*add).is_some()));
}

#[test]
fn a_long_queue_of_appends_stops_admission_however_few_bytes_it_has() {
    let mut world = World::with(|config| config.entry_bytes_max = 1);
    world.place(A, "x");
    world.hold(A, Kind::Append);
    for _ in 0..100 {
        world.start(A, "add", &["x"]);
    }
    assert!(world.count(Counter::Finished) < 30 && world.count(Counter::Queued) > 70);
}

#[test]
fn what_waits_behind_a_stuck_journal_is_bounded_and_the_rest_is_refused() {
    for stuck in [Kind::WriteBack, Kind::Append] {
        let mut world = World::with(|config| {
            (config.entry_bytes_max, config.job_bytes_max) = (1, 400_000);
            if stuck == Kind::WriteBack {
                config.journal_bytes_max = 1;
            }
        });
        world.hold(A, stuck);
        let adds = [(); 1000].map(|()| world.start(A, "add", &["x"]));
        let is_refused = |add: &&_| matches!(world.answer(**add), Some(Answer::Refused(why)) if why.code == Code::Overloaded);
        let refused = adds.iter().filter(is_refused).count() as u64;
        assert!(refused > 500, "only {refused} were refused");
        world.release(A, stuck);
        world.wait(2000);
        assert_eq!(world.run(A, "read", &["x"]), [1000 - refused]);
    }
}

#[test]
fn a_workflow_that_runs_away_lets_the_others_go_first() {
    let mut world = World::with(|config| config.executors = 1);
    world.place(A, "x");
    world.hold(A, Kind::Results);
    let runaways = [(); 3].map(|()| world.submit(A, "sprawl", &[], None));
    let add = world.start(A, "add", &["x"]);
    world.wait(100);
    world.release(A, Kind::Results);
    assert_eq!(world.result(add), [2]);
    assert_eq!(runaways.map(|runaway| world.answer(runaway).is_some()), [true, false, false]);
    world.wait(100);
    assert!(runaways.iter().all(|runaway| world.answer(*runaway).is_some()));
}

#[test]
fn a_long_line_for_one_key_does_not_hide_other_work() {
    let mut world = World::with(|config| config.batch_jobs_max = 1);
    ["busy", "free"].into_iter().for_each(|key| world.place(A, key));
    world.hold(A, Kind::Results);
    world.start(A, "add", &["busy"]);
    world.intercept(A, Kind::Results);
    world.release(A, Kind::Results);
    for _ in 0..100 {
        world.start(A, "add", &["busy"]);
    }
    let add = world.start(A, "add", &["free"]);
    world.wait(20);
    assert_eq!(world.result(add), [2]);
}

#[test]
fn work_that_would_wait_too_long_for_a_slow_executor_is_turned_away_at_once() {
    let mut world = World::with(|config| config.executors = 1);
    world.place(A, "x");
    world.hold(A, Kind::Results);
    world.start(A, "add", &["x"]);
    world.wait(400);
    world.release(A, Kind::Results);
    let adds = [(); 100].map(|()| world.submit(A, "add", &["x"], None));
    world.settle();
    assert_eq!(world.result(adds[0]), [3]);
    assert!(
        matches!(world.answer(adds[99]), Some(Answer::Refused(why)) if why.code == Code::Overloaded)
    );
}

#[test]
fn six_evictions_take_one_more_append_however_small_entries_are() {
    let mut world = World::with(|config| (config.entry_bytes_max, config.cache_bytes_max) = (1, 1));
    let before = world.count(Counter::Appends);
    world.run(A, "add", &["a", "b", "c", "d", "e", "f"]);
    assert_eq!((world.count(Counter::Releases), world.count(Counter::Appends) - before), (6, 2));
}

#[test]
fn a_second_executor_is_woken_for_much_work_or_when_the_first_is_slow() {
    let mut world = World::new();
    let keys: Vec<_> = (0..50).map(|key| key.to_string()).collect();
    keys.iter().for_each(|key| world.place(A, key));
    let parts_while_one_is_stuck = |world: &mut World, keys: &[String], wait_ms| {
        let before = world.count(Counter::Parts);
        world.hold(A, Kind::Results);
        let tickets: Vec<_> = keys.iter().map(|key| world.start(A, "add", &[key])).collect();
        world.wait(wait_ms);
        let parts = world.count(Counter::Parts) - before;
        world.release(A, Kind::Results);
        assert!(tickets.into_iter().all(|ticket| world.answer(ticket).is_some()));
        parts
    };
    assert_eq!(parts_while_one_is_stuck(&mut world, &keys[..5], 0), 1);
    assert_eq!(parts_while_one_is_stuck(&mut world, &keys, 0), 2);
    assert_eq!(parts_while_one_is_stuck(&mut world, &keys[..5], 10), 2);
}

#[test]
fn a_workflow_that_declares_none_of_its_keys_finds_them_in_two_tries() {
    let mut world = World::new();
    let names: Vec<_> = (0..60).map(|number| format!("account:{number:x}")).collect();
    let keys: Vec<_> = names.iter().map(String::as_str).collect();
    world.run(B, "add", &keys);
    assert_eq!(world.run(A, "add_existing_undeclared", &keys), [2; 60]);
    assert_eq!(world.count(Counter::Reruns), 2);
}

#[test]
fn a_guess_that_leads_round_a_loop_has_no_effects_and_the_chain_is_still_followed() {
    let mut world = World::new();
    // Each link's count names the next, and the fifth is absent.
    for link in 0..4 {
        (0..=link).for_each(|_| drop(world.run(B, "add", &[&format!("link/{link}")])));
    }
    assert_eq!(world.run(A, "chase", &["link"]), [4]);
}

#[test]
fn a_request_whose_caller_has_gone_is_dropped_unless_it_has_run() {
    let mut world = World::new();
    world.place(A, "held");
    [Kind::Claim, Kind::Append].into_iter().for_each(|kind| world.hold(A, kind));
    let [waiting, committing] = ["new", "held"].map(|key| world.start(A, "add", &[key]));
    [waiting, committing].into_iter().for_each(|ticket| world.abandon(A, ticket));
    [Kind::Claim, Kind::Append].into_iter().for_each(|kind| world.release(A, kind));
    assert!(matches!(world.answer(waiting), Some(Answer::Refused(_))));
    assert_eq!((world.result(committing), world.run(A, "read", &["new"])), (vec![2], vec![0]));
}
