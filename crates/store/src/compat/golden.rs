//! What a store node stores.

use leaseflow_contract::golden::{self, Sample};
use leaseflow_protocol::compat::decode_as;
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{Record, Stamp};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::v19;
use crate::codec::{decode, encode};
use crate::command::Command;
use crate::consensus::{Entry, Proposal};
use crate::control::placement::PlacementMap;
use crate::raft::log::index::Index;
use crate::rollback::notes::Notes;
use crate::state_machine::{Applied, Attendance, Backlogs, History, State};
use crate::storage::{Header, Marks, Stop};

/// A type that can gain fields is not written as it once was. But it must read the same.
fn converted<Old, T>(sample: &Sample) -> Vec<u8>
where
    Old: Serialize + DeserializeOwned,
    T: Serialize + DeserializeOwned,
{
    if sample.bytes.is_empty() {
        return sample.encoded::<T>();
    }
    let read: Option<T> = match ClusterVersion(sample.version) {
        ClusterVersion::UNVERSIONED => decode_as::<Old, T>(&sample.bytes),
        _ => decode(&sample.bytes).ok(),
    };
    let is_same = read.is_some_and(|read| encode(&read) == sample.encoded::<T>());
    if is_same { sample.bytes.clone() } else { b"misread".into() }
}

#[test]
fn what_a_store_node_stores_keeps_its_bytes() {
    golden::check(include_str!("golden.txt"), |sample| match sample.type_name {
        "Command" => converted::<v19::Command, Command>(sample),
        "State" => converted::<v19::State, State>(sample),
        "PlacementMap" => converted::<v19::PlacementMap, PlacementMap>(sample),
        "Entries" => sample.encoded::<Vec<Entry>>(),
        "Proposal" => sample.encoded::<Proposal>(),
        "Header" => sample.encoded::<Header>(),
        "Index" => sample.encoded::<Index>(),
        "Marks" => sample.encoded::<Marks>(),
        "Notes" => sample.encoded::<Notes>(),
        "Applied" => sample.encoded::<Applied>(),
        "History" => sample.encoded::<History>(),
        "Attendance" => sample.encoded::<Attendance>(),
        "Backlogs" => sample.encoded::<Backlogs>(),
        "Stop" => sample.encoded::<Stop>(),
        "Row" => sample.encoded::<(bool, Stamp, Record)>(),
        other => panic!("{other} is not a stored type"),
    });
}
