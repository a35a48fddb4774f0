//! The store's control types as they were in version 19. Never change these.
//!
//! What they take from the rest of the crate has the same layout in every version.

use std::collections::BTreeMap;
use std::ops::Range;

use leaseflow_machines::{Journals, Resend};
use leaseflow_protocol::compat::v19::{Meta, MetaRequest};
use leaseflow_protocol::store::{self, JournalRequest, RecordRequest};
use leaseflow_protocol::{AfterImage, Tenure, Value};
use serde::{Deserialize, Serialize};

use crate::consensus::LogId;
use crate::membership::Nodes;
use crate::shape::{Group, NodeIndex};

#[derive(Serialize, Deserialize)]
pub(crate) enum Command {
    Serve(Request),
    Step(Step),
    Replay(Resend),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Meta(MetaRequest),
    Journal(Tenure, JournalRequest),
    Records(store::Shard, RecordRequest),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Step {
    Show,
    CreateChild(Group, Nodes),
    Measure(Place),
    Release(Range<Place>),
    Adopt(Chunk),
    Settle(Group),
    Cede(Range<Place>),
    Aim(Aim),
    RestoreChild(Group, Nodes),
    Refill(Group),
    DropCopies(Group, LogId),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Place {
    slot: u16,
    key: Value,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Chunk {
    places: Range<Place>,
    images: Vec<AfterImage>,
    records: Records,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Aim {
    revision: u64,
    nodes: Nodes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct State {
    key_range: KeyRange,
    shard: Shard,
}

#[derive(Serialize, Deserialize)]
enum Shard {
    Meta(Box<Meta>),
    Journals(Journals),
    Records(Records),
}

#[derive(Serialize, Deserialize)]
struct Records {
    retired: Value,
    epoch: u64,
    registered: Vec<Tenure>,
    awaited: Vec<Tenure>,
    floor: u64,
    floor_wanted: u64,
    valueless_images: [u64; 3],
    ids_forgotten_before_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct KeyRange {
    revision: u64,
    places: Range<Place>,
    children: Vec<Child>,
    aim: Aim,
}

#[derive(Serialize, Deserialize)]
struct Child {
    group: Group,
    initial_nodes: Nodes,
    stage: Stage,
    copies: Copies,
}

#[derive(Serialize, Deserialize)]
enum Stage {
    Founding,
    Filling,
    Settled { first_tenure: u64 },
}

#[derive(Serialize, Deserialize)]
enum Copies {
    Needed,
    Kept,
    Dropped { filled_by: Option<LogId> },
}

#[derive(Serialize, Deserialize)]
pub struct PlacementMap {
    aim: Aim,
    addresses: BTreeMap<NodeIndex, Address>,
    runs: BTreeMap<NodeIndex, Run>,
    added: BTreeMap<Group, Founding>,
    moved: BTreeMap<Group, Membership>,
    dismissed: Nodes,
    incarnation: u128,
    creation: Vec<Option<u64>>,
}

#[derive(Serialize, Deserialize)]
struct Address {
    revision: u64,
    text: String,
    zone: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Run {
    number: u64,
    follows: Option<u64>,
    is_belied: bool,
}

#[derive(Serialize, Deserialize)]
struct Founding {
    is_over: bool,
    filled_by: Option<LogId>,
    initial_nodes: Nodes,
}

#[derive(Serialize, Deserialize)]
struct Membership {
    since: Option<LogId>,
    voters: Nodes,
    outgoing: Nodes,
    learners: Nodes,
}
