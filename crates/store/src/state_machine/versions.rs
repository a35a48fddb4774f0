//! A replica applies an entry as its leader meant it, or stops.

use leaseflow_protocol::store::{JournalRequest, RecordRequest, Request, Sequence, Shard};
use leaseflow_protocol::{AfterImage, Key, Record, Tenure};
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::*;
use crate::consensus::{Body, Leadership, Packed};
use crate::shape::Tier;
use crate::simulation::disk::SimulatedDisk;
use crate::storage::Disk;

const SHAPE: Shape = Shape { nodes: 1, replicas: 1, journal_groups: 1, record_groups: 1 };
const OLD: ClusterVersion = ClusterVersion::BASE;
const NEW: ClusterVersion = ClusterVersion::NEWEST;
/// `Serve`, `Meta`, `Heartbeat`, and its four numbers.
const HEARTBEAT: &[u8] = &[0, 0, 20, 1, 2, 3, 4];

struct Replica {
    table: Arc<dyn Table>,
    group: Group,
}

impl Replica {
    fn of(group: Group) -> Self {
        Self { table: SimulatedDisk::new(0).open_table(group).unwrap(), group }
    }

    fn run_by(&self, newest: ClusterVersion) -> io::Result<StateMachine> {
        let budget = CacheBudget::new(1 << 20, SHAPE);
        Ok(StateMachine::over(self.table.clone(), self.group, SHAPE, newest, 1 << 20, budget)?.0)
    }
}

async fn apply(machine: &StateMachine, packed: Packed) -> Result<Vec<Answer>, String> {
    let log_id = LogId::new(Leadership::unelected(1, 0), 1);
    let entry = Entry { log_id, payload: EntryPayload::Normal(packed) };
    machine.apply_entry(entry, true).await.map_err(|error| error.to_string())
}

fn entry(version: ClusterVersion, command: &[u8]) -> Packed {
    Proposal { commands: vec![command.into()], ..Proposal::default() }.pack(Tier::Journals, version)
}

#[tokio::test]
async fn a_replica_stops_at_what_it_cannot_decode() {
    let replica = Replica::of(Group::Meta);
    let by = async |newest, packed| apply(&replica.run_by(newest).unwrap(), packed).await;
    assert!(by(NEW, entry(NEW, HEARTBEAT)).await.unwrap()[0].is_ok());
    assert!(
        by(OLD, entry(NEW, b"")).await.unwrap_err().contains("does not speak; run the release")
    );
    let body = Body::Compressed { unpacked_bytes: 9, bytes: "not LZ4".into(), original: None };
    for packed in [entry(OLD, HEARTBEAT), entry(NEW, &[9]), Packed { version: NEW, body }] {
        assert!(by(NEW, packed).await.unwrap_err().contains("entry 1 of meta cannot be decoded"));
    }
}

#[tokio::test]
async fn what_an_unversioned_entry_could_not_mean_is_refused_as_it_was_then() {
    let replica = Replica::of(Group::Meta);
    for command in [HEARTBEAT, &[9]] {
        let packed = entry(ClusterVersion::UNVERSIONED, command);
        assert!(apply(&replica.run_by(NEW).unwrap(), packed).await.unwrap()[0].is_err());
    }
}

#[tokio::test]
async fn a_saved_state_opens_with_the_previous_release_until_an_entry_names_the_new_version() {
    for (version, opens) in [(OLD, true), (NEW, false)] {
        let replica = Replica::of(Group::Meta);
        let machine = replica.run_by(NEW).unwrap();
        apply(&machine, entry(version, b"")).await.unwrap();
        machine.write_buffer().await.unwrap();
        assert_eq!(replica.run_by(OLD).is_ok(), opens);
        assert_eq!(replica.run_by(NEW).unwrap().applier.lock().state.version, version);
    }
}

#[test]
fn a_leader_lets_in_just_those_appends_and_write_backs_that_decode() {
    let machine = Replica::of(Group::Records(Shard(0))).run_by(NEW).unwrap();
    let mut record = Record { value: Some("1".into()), ..Record::default() };
    record.set_sharers([Tenure(2)].into());
    let images = vec![AfterImage { key: Key::user("key"), record }; 2];
    let append = JournalRequest::Append { sequence: Sequence(300), entry: "entry".into() };
    let requests = [
        Request::Records(Shard(0), RecordRequest::WriteBack(images.into())),
        Request::Journal(Tenure(1), append),
    ];
    let valid = select(requests.map(|request| encode(&Command::Serve(request))).to_vec());
    proptest!(ProptestConfig::with_cases(20_000), |(mut bytes in valid, at: Index, byte: u8, is_cut: bool)| {
        *at.get_mut(&mut bytes) = byte;
        bytes.truncate(bytes.len() - usize::from(is_cut));
        let mut command = Value::from(&bytes[..]);
        machine.screen(&mut command, NEW);
        prop_assert_eq!(command.is_empty(), Command::decode(&bytes, NEW).is_none());
    });
}

#[test]
fn a_leader_lets_in_no_load_until_every_replica_speaks_its_version() {
    let needed = ClusterVersion::FENCED_LOADS;
    let machine = Replica::of(Group::Records(Shard(0))).run_by(needed).unwrap();
    let load = Request::Records(Shard(0), RecordRequest::Load(Vec::new().into()));
    let mut command = Value::from(encode(&Command::Serve(load)));
    assert_eq!(machine.screen(&mut command, needed), needed);
    machine.screen(&mut command, ClusterVersion(needed.0 - 1));
    assert!(command.is_empty());
}
