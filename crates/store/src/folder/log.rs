//! Every group's log, in one raft-engine.
//!
//! raft-engine cannot truncate, so a group's header says which of its entries
//! count. It cuts a torn end off its last file, and would do the same to a
//! damaged one. That leaves an old disk, which the gate reports and repairs.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use leaseflow_protocol::store::Shard;
use openraft::LogIdOptionExt;
use protobuf::well_known_types::BytesValue;
use raft_engine::{Command, Config, Engine, Error, LogBatch, MessageExt, ReadableSize};

use super::Damage;
use super::direct::Direct;
use crate::config::NodeConfig;
use crate::consensus::{Entry, decode};
use crate::disk::{Header, LogWrite};
use crate::shape::Group;

pub(super) const DIRECTORY: &str = "log";
const FILE_BYTES_MAX: u64 = 32 << 20;
const HEADER_KEY: &[u8] = b"header";
/// A region that no group has.
const SYNC_REGION: u64 = u64::MAX;

pub(super) struct Logs {
    engine: Engine<Direct>,
    damage: Damage,
}

/// An entry as raft-engine wants it: a protobuf, whose first eight bytes here are its number.
struct Numbered;

impl MessageExt for Numbered {
    type Entry = BytesValue;

    fn index(stored: &BytesValue) -> u64 {
        stored.value.first_chunk().map_or(0, |number| u64::from_le_bytes(*number))
    }
}

impl Logs {
    pub(super) fn open(data: &Path, node: &NodeConfig) -> io::Result<Self> {
        let groups = node.shape.groups_per_node() as u64;
        let file_bytes = FILE_BYTES_MAX.min(node.log_retained_bytes);
        let config = Config {
            dir: data.join(DIRECTORY).to_string_lossy().into_owned(),
            target_file_size: ReadableSize(file_bytes),
            // Beyond this, idle groups' entries are moved so that old files can go.
            purge_threshold: ReadableSize(file_bytes + groups * node.log_retained_bytes),
            // Their leaders have compressed the entries.
            batch_compression_threshold: ReadableSize(0),
            ..Config::default()
        };
        let damage = Damage::in_folder(data);
        let logs = Self {
            engine: guard(&damage, || Engine::open_with_file_system(config, Direct.into()))?,
            damage,
        };
        // A killed process may have left writes that can be read and are not durable.
        // `Engine::sync` does nothing, so this writes something.
        logs.write(|batch| batch.put(SYNC_REGION, HEADER_KEY.into(), Vec::new()))?;
        Ok(logs)
    }

    pub(super) fn header(&self, group: Group) -> io::Result<Header> {
        let region = region(group);
        let header = self.engine.get(region, HEADER_KEY).map(|bytes| decode(&bytes));
        let header: Header = header.transpose()?.unwrap_or_default();
        let wanted = number(header.purged.next_index())..number(header.last.next_index());
        let complete = self.engine.first_index(region).is_some_and(|first| first <= wanted.start)
            && self.engine.last_index(region) >= Some(wanted.end - 1);
        if !wanted.is_empty() && !complete {
            return Err(self.damage.report(format!("the log of {group} has lost entries")));
        }
        Ok(header)
    }

    pub(super) fn entries(
        &self,
        group: Group,
        indexes: Range<u64>,
        bytes_max: usize,
    ) -> io::Result<Vec<Entry>> {
        let (start, end, mut stored) = (number(indexes.start), number(indexes.end), Vec::new());
        guard(&self.damage, || {
            let bytes_max = Some(bytes_max);
            self.engine.fetch_entries_to::<Numbered>(
                region(group),
                start,
                end,
                bytes_max,
                &mut stored,
            )
        })?;
        let encoded = stored.iter().map(|entry| entry.value.get(size_of::<u64>()..));
        encoded.map(|bytes| decode(bytes.unwrap_or_default())).collect()
    }

    pub(super) fn commit(&self, writes: &[&LogWrite]) -> io::Result<()> {
        self.write(|batch| {
            for LogWrite { group, entries, header } in writes {
                let region = region(*group);
                if entries.is_empty() {
                    let index = number(header.purged.next_index());
                    batch.add_command(region, Command::Compact { index });
                }
                let entries: Vec<_> = entries.iter().map(to_stored).collect();
                batch.add_entries::<Numbered>(region, &entries)?;
                batch.put(region, HEADER_KEY.into(), crate::consensus::encode(header))?;
            }
            Ok(())
        })
    }

    pub(super) fn erase(&self, group: Group) -> io::Result<()> {
        self.write(|batch| {
            batch.add_command(region(group), Command::Clean);
            Ok(())
        })
    }

    pub(super) fn reclaim(&self) -> io::Result<()> {
        guard(&self.damage, || self.engine.purge_expired_files().map(drop))
    }

    fn write(&self, fill: impl FnOnce(&mut LogBatch) -> Result<(), Error>) -> io::Result<()> {
        guard(&self.damage, || {
            let mut batch = LogBatch::default();
            fill(&mut batch)?;
            self.engine.write(&mut batch, true).map(drop)
        })
    }
}

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread, now, means a damaged log, which the node mends
/// from its peers. A panic hook that aborts the process must let those unwind.
pub fn handles_panic() -> bool {
    // raft-engine replays its files on a pool, which passes a panic on to the guarded thread.
    IS_GUARDED.get() || rayon::current_thread_index().is_some()
}

/// Tells damage from trouble that passes, such as a full disk. raft-engine panics
/// when a sync fails, and after that nothing read from its files can be believed.
fn guard<T>(damage: &Damage, work: impl FnOnce() -> Result<T, Error>) -> io::Result<T> {
    let was_guarded = IS_GUARDED.replace(true);
    let ended = catch_unwind(AssertUnwindSafe(work));
    IS_GUARDED.set(was_guarded);
    match ended {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(error @ (Error::Corruption(_) | Error::Codec(_) | Error::Protobuf(_)))) => {
            Err(damage.report(format!("the log is corrupt: {error}")))
        }
        Ok(Err(Error::Io(error))) if error.kind() == io::ErrorKind::UnexpectedEof => {
            Err(damage.report(format!("a file of the log is cut short: {error}")))
        }
        Ok(Err(Error::Io(error))) if error.kind() == io::ErrorKind::InvalidData => {
            Err(damage.report(format!("the log is corrupt: {error}")))
        }
        Ok(Err(error)) => Err(io::Error::other(format!("cannot use the log: {error}"))),
        Err(_) => Err(damage.report("the log could not be synced or understood".into())),
    }
}

fn to_stored(entry: &Entry) -> BytesValue {
    let number = number(entry.log_id.index).to_le_bytes().to_vec();
    let value = postcard::to_extend(entry, number).expect("an entry can be encoded");
    BytesValue { value, ..BytesValue::default() }
}

/// Raft counts entries from 0, and raft-engine from 1.
fn number(index: u64) -> u64 {
    index + 1
}

fn region(group: Group) -> u64 {
    match group {
        Group::Meta => 1,
        Group::Journals(number) => 1 << 16 | u64::from(number),
        Group::Records(Shard(number)) => 2 << 16 | u64::from(number),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::shape::ClusterId;

    #[test]
    fn damage_at_the_end_of_an_older_file_is_reported() -> io::Result<()> {
        let (data, address) = (tempfile::tempdir()?, ([127, 0, 0, 1], 0).into());
        let peers = vec![String::new()];
        let node = NodeConfig::new(ClusterId(1), 0, data.path().into(), peers, address, address);
        let logs = Logs::open(data.path(), &node)?;
        for (number, bytes) in [(1u64, FILE_BYTES_MAX), (2, 1)] {
            let value = [&number.to_le_bytes(), &*vec![7; bytes as usize]].concat();
            let entry = BytesValue { value, ..BytesValue::default() };
            logs.write(|batch| batch.add_entries::<Numbered>(region(Group::Meta), &[entry]))?;
        }
        drop(logs);
        let first = data.path().join(DIRECTORY).join("0000000000000001.raftlog");
        File::options().write(true).open(first)?.write_all_at(&[8], FILE_BYTES_MAX / 2)?;

        assert!(Logs::open(data.path(), &node).is_err());
        assert!(Damage::in_folder(data.path()).reported().is_some());
        Ok(())
    }
}
