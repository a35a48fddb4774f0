//! Whatever a request does, its journal entry is one that the store will take, and its part ends in time.

use leaseflow_protocol::limits::WORKFLOW_KEYS_MAX;
use leaseflow_protocol::request::{Answer, Code, Outcome, Problem};
use leaseflow_protocol::store::Reply;
use xxhash_rust::xxh3::xxh3_64;

use super::A;
use super::packet::Kind;
use super::world::World;
use crate::Counter;

/// Each bit of `number` changes two stripes of the name, in ways that cancel out in XXH3.
fn colliding_name(number: usize) -> String {
    let mut name = format!("{:a<80}{:a<128}{:a<112}", "", "````!!!@", "oekfZm4~").into_bytes();
    let bits = [0, 1, 2, 3, 8, 10, 16].into_iter().enumerate();
    for (_, bit) in bits.filter(|(digit, _)| number >> digit & 1 == 1) {
        [80, 208].into_iter().for_each(|stripe| name[stripe + bit / 8] ^= 1 << (bit % 8));
    }
    String::from_utf8(name).unwrap()
}

fn answer_to(world: &mut World, workflow: &str, names: &[String]) -> Answer {
    let ticket = world.start(A, workflow, &Vec::from_iter(names.iter().map(String::as_str)));
    world.answer(ticket).unwrap().clone()
}

#[test]
fn names_that_share_a_hash_are_as_many_keys() {
    let names: Vec<String> = (0..=WORKFLOW_KEYS_MAX).map(colliding_name).collect();
    assert!(names.iter().all(|name| xxh3_64(name.as_bytes()) == xxh3_64(names[0].as_bytes())));
    let answer = answer_to(&mut World::new(), "add", &names);
    assert!(matches!(answer, Answer::Decided { outcome: Outcome::Aborted { code, .. }, .. }
        if code == "limit_exceeded"));
}

#[test]
fn a_run_that_would_not_fit_in_an_entry_is_refused() {
    let names: Vec<String> = (0..100).map(|number| number.to_string()).collect();
    let mut world = World::new();
    let answer = answer_to(&mut world, "flood", &names);
    assert!(matches!(answer, Answer::Refused(Problem { code: Code::TooLarge, .. })));
    assert!(world.largest_entry_bytes < 1 << 20, "{}", world.largest_entry_bytes);
    assert_eq!(world.run(A, "add", &["0"]), [1]);
}

#[test]
fn an_entry_that_the_store_refuses_all_the_same_is_not_sent_again() {
    let mut world = World::new();
    world.place(A, "x");
    world.hold(A, Kind::Append);
    let (tenure, add) = (world.tenure(A), world.start(A, "add", &["x"]));
    let append = world.intercept(A, Kind::Append);
    world.reply(append, Reply::TooLarge);
    world.wait(100);
    assert!(matches!(world.answer(add), Some(Answer::Unknown(_))), "it is still waiting");

    world.release(A, Kind::Append);
    world.wait(5000);
    assert_ne!(world.tenure(A), tenure);
    assert_eq!(world.run(A, "add", &["x"]), [2]);
}

#[test]
fn a_part_whose_time_is_up_does_not_start_a_run_over() {
    let (keys, mut world) = (["a", "b", "c", "d"], World::with(|config| config.executors = 1));
    keys.iter().for_each(|key| world.place(A, key));
    world.looks_in_time = 0;
    let finder = world.submit(A, "add_existing_undeclared", &keys, None);
    world.start(A, "read", &keys);
    assert_eq!((world.result(finder), world.runs_in_a_part_max), (vec![2; 4], 1));
}

#[test]
fn a_part_whose_time_is_up_makes_no_more_reconnaissance_runs() {
    let mut world = World::with(|config| config.executors = 1);
    world.place(A, "tickets");
    // The rest join the chain of the first that misses, with no further look at the time.
    world.looks_in_time = 2;
    let requests = [(); 50].map(|()| world.submit(A, "issue", &["tickets"], None));
    world.wait(100);
    let mut numbers = requests.map(|ticket| world.result(ticket)[0]);
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(2..52));
    assert!(world.count(Counter::ReconnaissanceRuns) > 0);
    assert!(world.runs_in_a_part_max <= 4, "{}", world.runs_in_a_part_max);
}
