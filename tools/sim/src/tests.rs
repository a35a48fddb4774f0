//! The part of the simulation that runs with every `cargo test`.

use std::thread;

use leaseflow_engine::Counter;
use leaseflow_protocol::request::Answer;

use crate::agenda::MS;
use crate::dice::Dice;
use crate::faults::FAULTS;
use crate::history::{Cell, Receipt};
use crate::workload::Workload;
use crate::world::World;
use crate::{Property, Tally, counting, simulate, simulate_with_archive};

const SEEDS: u64 = 400;
const ARCHIVE_SEEDS: u64 = 160;
const THREADS: u64 = 4;

/// What the simulator counts for itself, besides faults and answers.
const RARE_EVENTS: [&str; 33] = [
    "ambushes",
    "appends_after_seal",
    "claims_after_removal",
    "claims_ahead_of_their_releases",
    "claims_from_the_retired",
    "claims_of_expired_keys",
    "claims_of_forgotten_ids",
    "claims_put_off",
    "clients_unregistered",
    "cuts_read",
    "dead_letters",
    "directives_of_another_epoch",
    "failovers_during_grace",
    "floors_raised",
    "grants_by_the_deposed",
    "grants_persisted",
    "grants_replayed",
    "grants_void",
    "hints",
    "ids_expired",
    "links_parked",
    "overtaken_grants_stranded",
    "pages_read",
    "pasts_read",
    "queue_pages",
    "replies_of_earlier_epochs",
    "retirements_by_slot",
    "spare_chunks",
    "spare_lists",
    "split_groups_lost",
    "splits_read",
    "tombstones_dropped",
    "transfers_with_no_grace",
];

#[test]
fn a_few_hundred_seeds_keep_the_promises_and_reach_every_rare_branch() {
    let run_share = |first: u64| {
        let run = |seed| simulate(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        (first..SEEDS).step_by(THREADS as usize).map(run).collect::<Vec<_>>()
    };
    let threads: Vec<_> =
        (0..THREADS).map(|first| thread::spawn(move || run_share(first))).collect();
    let mut total = Tally::default();
    for tally in threads.into_iter().flat_map(|thread| thread.join().unwrap()) {
        total.merge(&tally);
    }
    // Few of those seeds lose a shard for long enough, while there is much to journal.
    for seed in 0..60 {
        let mut world = World::new(seed);
        world.workers.iter_mut().for_each(|worker| worker.config.journal_bytes_max = 4000);
        world.faults.dwell_on_lost_shards();
        total.merge(&world.run().unwrap_or_else(|it| panic!("seed {seed}, with losses: {it}")).1);
    }
    // Few seeds fill a page of an index, and any change to the engine's timing picks others.
    // These count for nothing else, so every other branch must be reached by the seeds above.
    for seed in SEEDS..5 * SEEDS {
        if total.0.get("queue_pages").is_some_and(|count| *count > 0) {
            break;
        }
        let mut tally = simulate(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        tally.0.retain(|name, _| *name == "queue_pages");
        total.merge(&tally);
    }
    // Nor do these, whose queries are sent as watches.
    for seed in 0..12 {
        let world = World { watches_queries: true, ..World::new(seed).with_shelves() };
        let (_, mut tally) = world.run().unwrap_or_else(|it| panic!("seed {seed}, watched: {it}"));
        tally.0.retain(|name, _| *name == Counter::WatchRuns.name());
        total.merge(&tally);
    }
    for name in Counter::ALL.iter().map(|counter| counter.name()).chain(RARE_EVENTS) {
        assert!(total.0.get(name).is_some_and(|count| *count > 0), "no seed reached {name}");
    }
    let kinds = |prefix| total.0.keys().filter(|name| name.starts_with(prefix)).count();
    assert_eq!((kinds("fault_"), kinds("answer_")), (FAULTS.len(), 9), "{total:?}");
}

#[test]
fn calls_that_wait_for_a_beat_keep_the_promises() {
    for seed in 0..40 {
        let mut world = World::new(seed);
        world.workers.iter_mut().for_each(|worker| worker.config.call_interval_ms = 1 + seed % 8);
        world.run().unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}

#[test]
fn with_the_archive_on_every_cut_is_whole_and_consistent() {
    let run_share = |first: u64| {
        let run =
            |seed| simulate_with_archive(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
        (first..ARCHIVE_SEEDS).step_by(THREADS as usize).map(run).collect::<Vec<_>>()
    };
    let threads: Vec<_> =
        (0..THREADS).map(|first| thread::spawn(move || run_share(first))).collect();
    let mut total = Tally::default();
    threads.into_iter().flat_map(|thread| thread.join().unwrap()).for_each(|it| total.merge(&it));
    for name in [
        "gaps",
        "deaths_of_the_exposed",
        "segments_of_the_expired",
        "segments_of_the_retired",
        "transactions_replayed",
        "portions_fed",
    ] {
        assert!(total.0[name] > 0, "no seed reached {name}");
    }
}

#[test]
fn keys_expire_once_and_on_time() {
    for seed in 0..40 {
        let ran = World::new(seed).run_with_expiry(Workload::dwell_on_deadlines);
        ran.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}

#[test]
fn no_key_is_spent_once_an_export_has_left_it_out() {
    for seed in 0..40 {
        let ran = World::new(seed).run_with_expiry(Workload::dwell_on_spending);
        ran.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}

#[test]
fn other_work_keeps_its_promises_beside_keys_that_expire() {
    for seed in 0..40 {
        let ran = World::new(seed).run_with_expiry(Workload::mix_in_deadlines);
        ran.unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let [first, second] = [(); 2].map(|()| World::new(seed).run().unwrap());
        assert!(first == second, "seed {seed} went two ways");
    }
}

/// The numbers that each request of a script saw, when they were sent one at a time.
fn run_serially(script_seed: u64, cluster_seed: u64) -> Vec<Vec<Option<u64>>> {
    let mut dice = Dice::new(script_seed);
    let mut workload = Workload::draw(&mut dice);
    let script: Vec<_> = (0..150)
        .map(|request| {
            workload.operation(&mut dice, request, format!("request-{request}").into(), None)
        })
        .collect();
    let mut world = World::new(cluster_seed);
    world.history.requests = script.clone();
    world.clients.expect_service = true;
    world.clients.mischief = 0.0;
    world.await_membership().unwrap();
    for request in 0..script.len() {
        world.insist_on(request, 0);
        world.await_clients().unwrap();
    }
    let numbers = |(_, _, answer): (_, _, &Answer)| match answer {
        Answer::Decided { outcome, .. } => Some(Receipt::of(outcome)?.numbers),
        Answer::Found(value) => {
            let number =
                |value| Cell::parse(value).map(|cell| cell.number).or(counting::parse(value));
            Some(vec![value.as_deref().and_then(number)])
        }
        _ => None,
    };
    world.history.answers().filter_map(numbers).collect()
}

#[test]
fn placement_and_limits_do_not_change_a_serial_script() {
    for script_seed in 0..12 {
        let expected = run_serially(script_seed, 0);
        for cluster_seed in (1..=6).map(|cluster| script_seed * 6 + cluster) {
            let results = run_serially(script_seed, cluster_seed);
            assert!(results == expected, "script {script_seed} differs on cluster {cluster_seed}");
        }
    }
}

#[test]
fn a_stall_gets_no_more_time_than_the_patience() {
    let mut world = World::new(0);
    world.await_membership().unwrap();
    world.workers.iter_mut().for_each(|worker| worker.executors_stuck_until_us = 3_600_000 * MS);
    let began_us = world.now_us();
    (0..100).for_each(|_| world.plan_new_request(0));
    assert_eq!(world.await_clients().unwrap_err().property, Property::Progress);
    assert_eq!(world.now_us() - began_us, 30_000 * MS);
}

#[test]
fn seeds_that_once_failed_on_progress_pass() {
    for seed in [7310049228, 9200005126, 9200014563, 7310048260, 20270125144, 20270102120148] {
        // They are from before there were splits, which would take them another way.
        let mut world = World::new(seed);
        world.splits.call_off();
        world.run().unwrap_or_else(|violation| panic!("seed {seed} {violation}"));
    }
}

#[test]
fn a_seed_whose_leader_dies_with_thousands_of_grants_passes() {
    simulate(202701021600286).unwrap_or_else(|violation| panic!("{violation}"));
}

/// Almost any change takes a seed another way, but its cluster stays the same.
#[test]
fn clusters_with_one_tiny_append_in_flight_make_progress() {
    for seed in [20270125144, 20270102120148] {
        for workload in 20..32 {
            let mut world = World::new(seed);
            world.splits.call_off();
            world.dice = Dice::new(workload);
            world.run().unwrap_or_else(|it| panic!("seed {seed}, with dice {workload}: {it}"));
        }
    }
}

/// Few seeds are ready to split a value before their timeline's first cut. These two were.
#[test]
fn no_value_is_split_before_the_first_cut() {
    for seed in [375, 663] {
        simulate_with_archive(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }
}
