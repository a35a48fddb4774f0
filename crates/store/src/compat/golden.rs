//! What a store node stores.

use leaseflow_contract::golden;
use leaseflow_protocol::{Record, Stamp};

use crate::command::Command;
use crate::consensus::{Entry, Proposal};
use crate::machine::{Applied, History, State};
use crate::raft::log::index::Index;
use crate::rebalance::placement::PlacementMap;
use crate::storage::{Header, Marks};

#[test]
fn what_a_store_node_stores_keeps_its_bytes() {
    golden::check(include_str!("golden.txt"), |sample| match sample.type_name {
        "Command" => sample.encoded::<Command>(),
        "State" => sample.encoded::<State>(),
        "PlacementMap" => sample.encoded::<PlacementMap>(),
        "Entries" => sample.encoded::<Vec<Entry>>(),
        "Proposal" => sample.encoded::<Proposal>(),
        "Header" => sample.encoded::<Header>(),
        "Index" => sample.encoded::<Index>(),
        "Marks" => sample.encoded::<Marks>(),
        "Applied" => sample.encoded::<Applied>(),
        "History" => sample.encoded::<History>(),
        "Row" => sample.encoded::<(bool, Stamp, Record)>(),
        other => panic!("{other} is not a stored type"),
    });
}
