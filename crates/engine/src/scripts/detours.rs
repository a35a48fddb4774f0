//! Jobs that have hopped or restarted do not draw other work after them.

use std::sync::Arc;

use leaseflow_protocol::Key;
use leaseflow_protocol::request::Operation;
use leaseflow_protocol::workflow::Secret;

use super::packet::Kind;
use super::workflows::Workflows;
use super::world::World;
use super::{A, B, C};
use crate::peers::{Message, Task};
use crate::placement::{Notice, Weight};
use crate::{Counter, Envelope, Submission};

fn tell(world: &mut World, from: usize, worker: usize, message: Message) {
    let (from, to, now_ms) = (world.tenure(from), world.tenure(worker), world.now_ms);
    let (load, snapshot) = Default::default();
    world.engine(worker).handle_peer(now_ms, Envelope { from, to, load, snapshot, message });
    world.settle();
}

/// Gives `worker` a job from `from` that has restarted four times.
fn send_troubled(world: &mut World, from: usize, worker: usize, keys: &[&str]) {
    let arguments = serde_json::to_vec(keys).unwrap().into();
    let run = Operation::Run { workflow: "credit".into(), arguments, id: None };
    let submission =
        Submission::new(run, 10_000, 0, 0, Secret::default(), &mut Workflows::deployed());
    let (submission, entry) = (Arc::new(submission.unwrap()), world.tenure(from));
    let task = Task { submission, discovered: Vec::new(), entry, hops: 1, restarts: 4 };
    let (number, job) = (1 << 32, Default::default());
    tell(world, from, worker, Message::Forward { number, job, timeout_ms: 10_000, task });
}

#[test]
fn a_job_does_not_go_round_a_circle_of_old_routes() {
    for (circle, forwards) in [(&[A, B, A][..], 1), (&[A, B, C, A], 3)] {
        let mut world = World::new();
        for pair in circle.windows(2) {
            let routes = Notice::Routes(vec![(Key::user("hot"), Weight::of(100))]);
            tell(&mut world, pair[1], pair[0], Message::Placement(routes));
        }
        assert_eq!(world.run(A, "add", &["hot"]), [1]);
        assert_eq!(world.count(Counter::Forwards), forwards);
    }
}

#[test]
fn a_hot_key_is_not_given_to_an_older_worker_for_one_troubled_job_of_its_many() {
    let mut world = World::new();
    (0..200).for_each(|_| drop(world.run(C, "add", &["hot"])));
    world.wait(100);
    world.hold(C, Kind::ClaimReply);
    for cold in 0..10 {
        world.start(C, "add", &["hot", &cold.to_string()]);
    }
    send_troubled(&mut world, B, C, &["hot", "cold"]);
    send_troubled(&mut world, B, A, &["hot"]);
    world.release(C, Kind::ClaimReply);
    world.wait(200);
    assert_eq!((world.holder("hot"), world.stored("hot")), (Some(C), 212));
}

#[test]
fn a_troubled_job_with_a_split_key_still_goes_to_its_hottest() {
    let mut world = World::with(|config| config.split_runs_per_second_min = Some(0));
    for _ in 0..200 {
        [A, B, C].into_iter().for_each(|worker| drop(world.run(worker, "credit", &["fees"])));
        world.run(A, "credit", &["fees", "promo"]);
        (0..3).for_each(|_| drop(world.run(C, "add", &["promo"])));
        world.wait(10);
    }
    assert_eq!((world.count(Counter::Splits), world.holder("promo")), (1, Some(C)));
    let handoffs = world.count(Counter::Handoffs);
    send_troubled(&mut world, B, A, &["fees", "promo"]);
    assert_eq!(world.count(Counter::Handoffs), handoffs);
    assert_eq!(world.run(C, "read", &["promo"]), [801]);
}
