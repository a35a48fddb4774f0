//! Fuzzing of every decoder that faces the network, through a running node.
//!
//! A node that stops or panics fails the test. A well-formed lie from a peer can
//! still do harm, as it can to any Raft.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use leaseflow_machines::Claim;
use leaseflow_protocol::limits::CALL_KEYS_MAX;
use leaseflow_protocol::store::{RecordRequest, Request, Shard};
use leaseflow_protocol::{AfterImage, Key, Record, Tenure};
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::bad_links::PORT;
use super::world::{World, directory};
use crate::codec::{decode, encode};
use crate::command::{Answer, Command, SplitStep};
use crate::consensus::{Entry, LogId, Types, Vote};
use crate::control::placement::{Founding, PlacementMap};
use crate::control::splits::key_range::KeyPlace;
use crate::fingerprint::Fingerprint;
use crate::net::{
    Call, ClaimCall, Connection, Introduction, Notice, Priority, Purpose, Response, Service, within,
};
use crate::rollback::startup::Report;
use crate::shape::{ClusterId, Group, Identity, Shape};
use crate::state_machine::Applied;
use crate::status::NodeStatus;
use crate::storage::{Disk, Header, LogWrite};

const SHAPE: Shape = Shape { nodes: 1, replicas: 1, journal_groups: 1, record_groups: 1 };
const SERVICES: &[Service] = &[
    Service::Requests(None),
    Service::Append,
    Service::Vote,
    Service::PreVote,
    Service::Snapshot,
    Service::TransferLeader,
    Service::Move,
    Service::StepAside,
    Service::Extent,
    Service::Excerpt,
    Service::Contradict,
    Service::SaveCommits,
];

/// Mostly small bytes, which get further into a decoder than uniform ones.
fn noise() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![4 => 0..4_u8, 1 => any::<u8>()], 0..48)
}

fn mangled(valid: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    vec((any::<Index>(), any::<u8>()), 1..4).prop_map(move |changes| {
        let mut bytes = valid.clone();
        changes.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
        bytes
    })
}

fn request() -> impl Strategy<Value = Vec<u8>> {
    let key = Key::user("key");
    let known = vec![AfterImage { key: key.clone(), record: Record::default() }];
    let claim = RecordRequest::claim(Tenure(1), vec![key], known);
    let commands = [
        Command::Serve(Request::Records(Shard(0), claim)),
        Command::Step(SplitStep::Measure(KeyPlace::after(&Key::user("key")))),
        Command::Step(SplitStep::Release(KeyPlace::of_slot(1)..KeyPlace::after(&Key::user("key")))),
    ];
    prop_oneof![
        noise(),
        select(commands.map(|command| encode(&command)).to_vec()).prop_flat_map(mangled)
    ]
}

fn soft_claim() -> impl Strategy<Value = Vec<u8>> {
    let key = Key::user("key");
    let known = vec![AfterImage { key: key.clone(), record: Record::default() }];
    let claim = Claim { tenure: Tenure(1), keys: vec![key], known };
    let claim = Some((Group::Records(Shard(0)), claim));
    prop_oneof![noise(), mangled(encode(&ClaimCall { number: 1, is_for_gateway: true, claim }))]
}

fn group() -> impl Strategy<Value = Group> {
    select(SHAPE.groups().collect::<Vec<_>>())
}

fn survives(attack: impl Future<Output = ()> + 'static) {
    let (mut world, over) = (World::new(0, SHAPE, 1 << 10), Rc::new(Cell::new(false)));
    world.run_until("started", World::is_ready);
    let flag = over.clone();
    world.add_client(async move |_| {
        attack.await;
        flag.set(true);
    });
    world.run_until("ended the attack", |_| over.get());
    world.run_for(200);
    world.run_until("recovered", World::is_ready);
}

#[test]
fn a_long_greeting_is_not_waited_for() {
    survives(async {
        let mut stream = turmoil::net::TcpStream::connect(("store-0", PORT)).await.unwrap();
        stream.write_all(&(1_u32 << 20).to_le_bytes()).await.unwrap();
        let closed = tokio::time::timeout(Duration::from_secs(1), stream.read_u8()).await;
        assert!(closed.is_ok(), "a stranger may fill its memory");
    });
}

#[test]
fn no_peer_can_use_up_the_terms() {
    let mut world = World::new(0, Shape::for_nodes(3), 1 << 10);
    world.run_until("started", World::is_ready);
    world.add_client(async |_| {
        let directory = directory(Shape::for_nodes(3));
        let dial = async |service| directory.dial(1, Purpose::Replica(Group::Meta, service)).await;
        let vote = Vote::new_committed(u64::MAX, 2);
        let heartbeat = AppendEntriesRequest::<Types> {
            vote,
            prev_log_id: None,
            entries: Vec::new(),
            leader_commit: None,
        };
        let candidacy = VoteRequest::<Types>::new(Vote::new(u64::MAX, 2), None);
        let (mut follower, mut voter) =
            (dial(Service::Append).await.unwrap(), dial(Service::Vote).await.unwrap());
        follower.receive::<Vec<Fingerprint>>().await.unwrap();
        follower.send(&heartbeat).await.unwrap();
        voter.send(&candidacy).await.unwrap();
        for mut node in [follower, voter] {
            assert!(node.receive::<()>().await.is_err(), "it was given an answer");
        }
    });
    world.run_for(1000);
    world.kill(&[0]);
    world.start(0);
    world.run_until("elected a leader", World::is_ready);
}

/// Node 1 reports such a term, to a node that starts with its marker, with only its disk, or with neither.
#[test]
fn nor_does_a_node_that_starts_take_such_a_term_from_a_report() {
    const ABSURD: u64 = u64::MAX / 2;
    for (has_marker, has_disk) in [(true, true), (false, true), (false, false)] {
        let mut world = World::new(0, Shape::for_nodes(3), 1 << 10);
        world.run_until("started", World::is_ready);
        world.kill(&[0, 1]);
        let disks = [0, 1].map(|node| world.nodes[node].disk.clone());
        let header = |node: usize| disks[node].header(Group::Meta).unwrap();
        let report = |header| {
            let write = LogWrite { group: Group::Meta, entries: Vec::new(), header, index: None };
            disks[1].state().durable.apply([&write]);
        };
        let truth = header(1);
        report(Header { vote: Some(Vote::new(ABSURD, 2)), ..header(1) });
        if !has_marker {
            disks[0].state().marks.clear();
        }
        if !has_disk {
            disks[0].state().durable = Default::default();
        }
        world.start(1);
        world.start(0);
        world.run_for(3000);
        let term = header(0).vote.map(|vote| vote.leader_id.term);
        assert!(term < Some(ABSURD), "it took the term {term:?}");

        world.kill(&[1]);
        report(Header { vote: truth.vote, ..header(1) });
        disks[1].state().marks.clear();
        world.start(1);
        world.run_until("went on", World::is_ready);
    }
}

#[test]
fn no_peer_can_name_an_index_that_has_no_next() {
    let mut world = World::new(0, Shape::for_nodes(3), 1 << 10);
    world.run_until("started", World::is_ready);
    world.add_client(async |_| {
        let directory = directory(Shape::for_nodes(3));
        let vote = Vote::new_committed(1000, 2);
        let last = Some(LogId::new(vote.leader_id, u64::MAX));
        for (prev_log_id, leader_commit) in [(last, None), (None, last)] {
            let purpose = Purpose::Replica(Group::Meta, Service::Append);
            let (mut node, entries) = (directory.dial(1, purpose).await.unwrap(), Vec::new());
            let heartbeat =
                AppendEntriesRequest::<Types> { vote, prev_log_id, entries, leader_commit };
            node.receive::<Vec<Fingerprint>>().await.unwrap();
            node.send(&heartbeat).await.unwrap();
            assert!(node.receive::<()>().await.is_err(), "it was given an answer");
        }
    });
    world.run_for(1000);
    world.run_until("went on", World::is_ready);
}

/// A node would open that group twice at every start, and fail on its table's lock.
#[test]
fn no_peer_can_add_a_group_that_the_store_was_founded_with() {
    survives(async {
        let founding =
            Founding { attempt: 0, is_over: true, filled_by: None, initial_nodes: [0].into() };
        let added = SHAPE.groups().map(|group| (group, founding.clone())).collect();
        let news = PlacementMap { added, ..PlacementMap::default() };
        let kept = directory(SHAPE).swap_placements(0, &news).await.unwrap();
        assert_eq!(kept.added, [].into());
    });
}

/// Zeros are the id of every log's first entry.
#[test]
fn a_frame_of_zeros_sets_no_data_aside() {
    let mut world = World::new(0, Shape::for_nodes(3), 1 << 20);
    world.run_until("started", World::is_ready);
    world.add_client(async |_| {
        let directory = directory(Shape::for_nodes(3));
        for service in SERVICES {
            let mut node =
                directory.dial(1, Purpose::Replica(Group::Meta, *service)).await.unwrap();
            node.send(&[0_u8; 32]).await.ok();
            within(Duration::from_millis(50), node.receive::<()>()).await.ok();
        }
    });
    world.run_for(3000);
    assert_eq!(world.nodes[1].disk.state().condemned, None);
}

pub(super) async fn prompt_answer(node: &mut Connection) -> leaseflow_protocol::Value {
    loop {
        match node.receive().await.unwrap() {
            Response::Committed(_) => {}
            Response::Answer(answer) => return answer,
            Response::Busy | Response::Progress => {
                panic!("a node that is alone was slow to answer")
            }
        }
    }
}

/// Each may be two bytes in the call, and half a megabyte in the answer.
#[test]
fn a_call_that_names_too_many_keys_is_not_carried_out() {
    survives(async {
        let (group, keys) = (Group::Records(Shard(0)), vec![Key::user("key"); CALL_KEYS_MAX + 1]);
        let purpose = Purpose::Replica(group, Service::Requests(None));
        let mut node = directory(SHAPE).dial(0, purpose).await.unwrap();
        node.receive::<()>().await.unwrap();
        let claim = RecordRequest::claim(Tenure(1), keys.clone(), Vec::new());
        for request in [RecordRequest::Read(keys.clone()), claim] {
            let command = encode(&Command::Serve(Request::Records(Shard(0), request))).into();
            node.send(&Call { priority: Priority::Usual, command }).await.unwrap();
            let answer = prompt_answer(&mut node).await;
            assert!(decode::<Answer>(&answer).unwrap().is_err(), "it read them all");
        }
        let claim = Some((group, Claim { tenure: Tenure(1), keys, known: Vec::new() }));
        let mut node = directory(SHAPE).dial(0, Purpose::Claims).await.unwrap();
        node.send(&ClaimCall { number: 1, is_for_gateway: false, claim }).await.unwrap();
        while let Ok(notice) = node.receive().await {
            assert!(!matches!(notice, Notice::Outcome(..)), "it read them all");
        }
    });
}

proptest! {
    #[test]
    fn every_request_is_answered(group in group(), requests in vec(request(), 1..40)) {
        survives(async move {
            let purpose = Purpose::Replica(group, Service::Requests(None));
            let mut node = directory(SHAPE).dial(0, purpose).await.unwrap();
            node.receive::<()>().await.unwrap();
            for request in requests {
                let priority = match request.len() % 8 {
                    0 => Priority::Cleanup,
                    1 => Priority::Resend,
                    _ => Priority::Usual,
                };
                node.send(&Call { priority, command: request.into() }).await.unwrap();
                drop(decode::<Answer>(&prompt_answer(&mut node).await).unwrap());
            }
        });
    }

    #[test]
    fn no_frame_stops_a_node(group in group(), service in select(SERVICES), frames in vec(noise(), 1..4)) {
        survives(async move {
            let mut node = directory(SHAPE).dial(0, Purpose::Replica(group, service)).await.unwrap();
            for mut frame in frames {
                // An array is encoded as its bare bytes.
                frame.resize(32, 0);
                node.send(&<[u8; 32]>::try_from(frame).unwrap()).await.ok();
            }
            within(Duration::from_millis(50), node.receive::<()>()).await.ok();
        });
    }

    #[test]
    fn no_claim_stops_a_node(claims in vec(soft_claim(), 1..40)) {
        survives(async move {
            let mut node = directory(SHAPE).dial(0, Purpose::Claims).await.unwrap();
            for claim in claims.iter().filter_map(|bytes| decode::<ClaimCall>(bytes).ok()) {
                node.send(&claim).await.unwrap();
                while !matches!(node.receive().await.unwrap(), Notice::Outcome(..)) {}
            }
        });
    }

    #[test]
    fn no_greeting_stops_a_node(bytes in noise()) {
        survives(async move {
            let mut stream = turmoil::net::TcpStream::connect(("store-0", PORT)).await.unwrap();
            stream.write_all(&bytes).await.ok();
        });
    }

    #[test]
    fn no_reply_or_stored_value_causes_a_panic(
        bytes in prop_oneof![noise(), mangled(encode(&founding_entry()))],
    ) {
        decode::<Answer>(&bytes).ok();
        decode::<Response>(&bytes).ok();
        decode::<Notice>(&bytes).ok();
        decode::<Introduction>(&bytes).ok();
        decode::<NodeStatus>(&bytes).ok();
        decode::<Report>(&bytes).ok();
        decode::<Entry>(&bytes).ok();
        decode::<Header>(&bytes).ok();
        decode::<Applied>(&bytes).ok();
    }
}

fn founding_entry() -> Entry {
    let identity = Identity { cluster: ClusterId(0), shape: Shape::for_nodes(3), index: 0 };
    LogWrite::founding(identity).remove(0).entries.remove(0)
}
