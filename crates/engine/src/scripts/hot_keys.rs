//! Operators are told only of hot keys that a user would know. Leaseflow's own get hot too.

use leaseflow_protocol::Key;

use super::A;
use super::world::World;
use crate::Command;
use crate::layers::queues::QueueStep;

#[test]
fn a_topics_index_is_not_reported_and_does_not_crowd_out_a_users_key() {
    let mut world = World::new();
    let take = Command::Queue(
        QueueStep::Take { queue: "emails".into(), max: 1, now_ms: 0, lost: Vec::new() }.encode(),
    );
    for _ in 0..100 {
        for _ in 0..10 {
            world.submit_operation(A, take.clone());
        }
        world.run(A, "add", &["wallet"]);
        world.wait(10);
    }
    assert_eq!(world.hot_keys_reported_by(A, 1), [Key::user("wallet")]);
}
