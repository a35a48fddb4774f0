//! Scripts in which a deposed leader still speaks of a commit that the others' disks have lost.

use std::time::Duration;

use futures::future::join_all;
use openraft::raft::AppendEntriesRequest;
use tokio::time::sleep;

use super::markers::{JOURNALS, has_the_write};
use super::scripts::{append, call, settled};
use super::world::World;
use crate::consensus::{LogId, Types};
use crate::fingerprint::Fingerprint;
use crate::net::{Purpose, Service};
use crate::storage::{Disk, Header};

/// To nodes 1 and 2, for `count` times 10 ms. Each has its own connection, since a refusal ends one.
fn send_heartbeats(world: &mut World, heartbeat: AppendEntriesRequest<Types>, count: u64) {
    world.add_client(async move |client| {
        let send = async |(number, node)| {
            sleep(Duration::from_millis(10 * number)).await;
            let purpose = Purpose::Replica(JOURNALS, Service::Append);
            let mut node = client.router().directory.dial(node, purpose).await?;
            node.receive::<Vec<Fingerprint>>().await?;
            node.send(&heartbeat).await?;
            node.receive::<()>().await
        };
        join_all(itertools::iproduct!(0..count, [1, 2]).map(send)).await;
    });
}

/// They may first hear of that commit while they still follow it. Slow disks leave time between the
/// successor's election and its own first commit.
#[test]
fn a_deposed_leader_cannot_have_its_successor_apply_an_entry_that_it_lacks() {
    for is_heard_early in [false, true] {
        let mut world = settled();
        world.run_for(1000);
        let header = |world: &World, node: usize| world.nodes[node].disk.header(JOURNALS).unwrap();
        let Header { vote, last, .. } = header(&world, 0);
        let lost = last.map(|last| LogId { index: last.index + 20, ..last });
        let heartbeat = |names_it: bool| AppendEntriesRequest {
            vote: vote.unwrap(),
            prev_log_id: last,
            entries: Vec::new(),
            leader_commit: lost.filter(|_| names_it),
        };
        world.kill(&[0]);
        send_heartbeats(&mut world, heartbeat(is_heard_early), 1);
        world.nodes.iter().for_each(|node| node.disk.state().sync_ms_max = 80);
        world.run_until("voted", |world| (1..3).all(|node| header(world, node).vote > vote));
        send_heartbeats(&mut world, heartbeat(!is_heard_early), 200);
        for _ in 0..3000 {
            world.run_for(1);
            for group in (1..3).flat_map(|node| world.status(node).unwrap().groups) {
                assert!(group.applied_index <= group.last_index, "{group:?}");
            }
        }
        call(&mut world, &[1, 2], append(1)).unwrap();
        assert_eq!(has_the_write(&mut world), Some(true));
    }
}
