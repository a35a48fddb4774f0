//! The logs of one tier's groups, in one raft-engine.
//!
//! raft-engine cannot truncate, so a group's header says which of its entries
//! count. It cuts a torn end off its last file, and would do the same to a
//! damaged one, so [`FailStop`] lets it cut only what was never synced.

mod direct;
mod extents;
pub(crate) mod fail_stop;
mod files;
pub(crate) mod format;
pub(crate) mod guard;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use leaseflow_protocol::store::Shard;
use leaseflow_store::NodeConfig;
use leaseflow_store::parts::{
    Entry, Fault, Group, Header, Index, LogWrite, Retention, Stop, Suspects, Tier, decode, encode,
    encode_after, entry_bytes, sync_directory,
};
use openraft::LogIdOptionExt;
use protobuf::well_known_types::BytesValue;
use raft_engine::internals::LogQueue;
use raft_engine::{Command, Config, Engine, Error, LogBatch, MessageExt, ReadableSize};

use crate::log::fail_stop::FailStop;
use crate::log::guard::Guard;

pub(super) const DIRECTORY: &str = "log";
const FILE_BYTES_MAX: u64 = 32 << 20;
const PURGE_ROUNDS_MAX: usize = 10;
const VERIFY_BYTES: usize = 4 << 20;
const HEADER_KEY: &[u8] = b"header";
const INDEX_KEY: &[u8] = b"index";
const STOP_KEY: &[u8] = b"stop";
/// A region that no group has.
const SYNC_REGION: u64 = u64::MAX;

pub(super) struct Logs {
    engine: Engine<FailStop>,
    guard: Guard,
    /// The fewest files that the rewrite queue has had since it was last compacted here.
    compacted_files: AtomicU64,
    /// The most that the logs have held since then.
    peak_bytes: AtomicU64,
    retention: Retention,
    file_bytes: u64,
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
    pub(super) fn open(
        data: &Path,
        node: &NodeConfig,
        tier: Tier,
        suspects: Suspects,
    ) -> io::Result<Self> {
        let directory = data.join(DIRECTORY).join(tier.name());
        let first_groups = node.shape.groups_per_node(tier);
        let usual_bytes = node.log_retained_bytes;
        let file_bytes = FILE_BYTES_MAX.min(usual_bytes);
        let files = FailStop::over(&directory, node.shape.replicas == 1)?;
        let guard = Guard::new(files, tier, suspects)?;
        sync_directory(&data.join(DIRECTORY))?;
        let spare_files = guard.files.spare_files;
        let config = Config {
            dir: directory.to_string_lossy().into_owned(),
            target_file_size: ReadableSize(file_bytes),
            // Beyond this, idle groups' entries are moved so that old files can go.
            purge_threshold: ReadableSize(file_bytes + first_groups as u64 * usual_bytes),
            // It makes none, but keeps those that it has. Freeing them all would stall the disk.
            prefill_for_recycle: true,
            // It allows half as much again as this.
            prefill_limit: Some(ReadableSize(spare_files * 2 / 3 * file_bytes)),
            // Their leaders have compressed the entries.
            batch_compression_threshold: ReadableSize(0),
            ..Config::default()
        };
        let files = guard.files.clone().into();
        let engine = guard.run(|| Engine::open_with_file_system(config, files))?;
        let (compacted_files, peak_bytes) = (1.into(), 0.into());
        let retention = Retention { tier, usual_bytes, first_groups };
        let logs = Self { engine, guard, compacted_files, peak_bytes, retention, file_bytes };
        // A killed process may have left writes that can be read and are not durable.
        // `Engine::sync` does nothing, so this writes something.
        logs.write(|batch| batch.put(SYNC_REGION, HEADER_KEY.into(), Vec::new()))?;
        Ok(logs)
    }

    pub(super) fn header(&self, group: Group) -> io::Result<Header> {
        self.header_of(region(group))
    }

    pub(super) fn index(&self, group: Group) -> io::Result<Index> {
        self.index_of(region(group))
    }

    pub(super) fn entries(
        &self,
        group: Group,
        indexes: Range<u64>,
        bytes_max: usize,
    ) -> io::Result<Vec<Entry>> {
        self.entries_of(region(group), indexes, bytes_max)
    }

    /// Reads every entry that counts.
    pub(super) fn verify(&self) -> io::Result<()> {
        for region in self.engine.raft_groups().into_iter().filter(|found| *found != SYNC_REGION) {
            let Header { purged, last, .. } = self.header_of(region)?;
            let mut unread = purged.next_index()..last.next_index();
            while !unread.is_empty() {
                unread.start += self.entries_of(region, unread.clone(), VERIFY_BYTES)?.len() as u64;
            }
        }
        Ok(())
    }

    fn index_of(&self, region: u64) -> io::Result<Index> {
        self.engine.get(region, INDEX_KEY).map_or(Ok(Index::default()), |it| decode(&it))
    }

    fn header_of(&self, region: u64) -> io::Result<Header> {
        let header = self.engine.get(region, HEADER_KEY).map(|bytes| decode(&bytes));
        let header: Header = header.transpose()?.unwrap_or_default();
        let wanted = number(header.purged.next_index())..number(header.last.next_index());
        let complete = self.engine.first_index(region).is_some_and(|first| first <= wanted.start)
            && self.engine.last_index(region) >= Some(wanted.end - 1);
        if !wanted.is_empty() && !complete {
            return Err(self.guard.fail(Fault::Corrupt("the log has lost entries".into())));
        }
        Ok(header)
    }

    fn entries_of(&self, region: u64, indexes: Range<u64>, bytes: usize) -> io::Result<Vec<Entry>> {
        let (start, end, mut stored) = (number(indexes.start), number(indexes.end), Vec::new());
        let first_files =
            || [LogQueue::Append, LogQueue::Rewrite].map(|queue| self.engine.file_span(queue).0);
        self.guard.read(|| {
            loop {
                let (engine, before) = (&self.engine, first_files());
                match engine.fetch_entries_to::<Numbered>(
                    region,
                    start,
                    end,
                    Some(bytes),
                    &mut stored,
                ) {
                    // raft-engine finds the entries' places, and reads them with no lock. If their
                    // file is purged or used again meanwhile, it takes that for corruption.
                    Err(_) if first_files() != before => stored.clear(),
                    read => return read,
                }
            }
        })?;
        let encoded = stored.iter().map(|entry| entry.value.get(size_of::<u64>()..));
        encoded.map(|bytes| decode(bytes.unwrap_or_default())).collect()
    }

    pub(super) fn commit(&self, writes: &[&LogWrite]) -> io::Result<()> {
        self.write(|batch| {
            for LogWrite { group, entries, header, index } in writes {
                let region = region(*group);
                if entries.is_empty() {
                    let index = number(header.purged.next_index());
                    batch.add_command(region, Command::Compact { index });
                }
                let entries: Vec<_> = entries.iter().map(to_stored).collect();
                batch.add_entries::<Numbered>(region, &entries)?;
                batch.put(region, HEADER_KEY.into(), encode(header))?;
                if let Some(index) = index {
                    batch.put(region, INDEX_KEY.into(), encode(index))?;
                }
            }
            Ok(())
        })
    }

    pub(super) fn stop(&self, group: Group) -> io::Result<Option<Stop>> {
        self.engine.get(region(group), STOP_KEY).map(|bytes| decode(&bytes)).transpose()
    }

    pub(super) fn save_stop(&self, group: Group, stop: Option<&Stop>) -> io::Result<()> {
        self.write(|batch| match stop {
            Some(stop) => batch.put(region(group), STOP_KEY.into(), encode(stop)),
            None => {
                batch.delete(region(group), STOP_KEY.into());
                Ok(())
            }
        })
    }

    pub(super) fn erase(&self, group: Group) -> io::Result<()> {
        self.write(|batch| {
            batch.add_command(region(group), Command::Clean);
            Ok(())
        })
    }

    pub(super) fn reclaim(&self) -> io::Result<()> {
        self.guard.run(|| Ok(self.guard.files.sync_extents()?))?;
        self.purge()?;
        self.bound_rewrite_queue()
    }

    /// Whether the node has gained groups, so that raft-engine would purge too soon.
    fn needs_more_room(&self) -> bool {
        let regions = self.engine.raft_groups().into_iter();
        let groups = regions.filter(|it| ![SYNC_REGION, region(Group::Meta)].contains(it)).count();
        let (first, last) = self.engine.file_span(LogQueue::Append);
        let first_bytes = self.retention.first_groups as u64 * self.retention.usual_bytes;
        (first_bytes..self.retention.unpurged_bytes(groups))
            .contains(&((last - first) * self.file_bytes))
    }

    fn purge(&self) -> io::Result<()> {
        if self.needs_more_room() {
            return Ok(());
        }
        // raft-engine moves an idle group's entries only after it has named the group so often.
        // Meanwhile the log would grow, and then have more files than it keeps to use again.
        for _ in 0..PURGE_ROUNDS_MAX {
            if self.guard.read_elsewhere(|| self.engine.purge_expired_files())?.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// raft-engine compacts this queue by its share of dead entries, but counts only those of the
    /// groups that had some there at the opening. So it is also compacted whenever it has doubled,
    /// and when the logs have become much shorter, since it may then never double.
    fn bound_rewrite_queue(&self) -> io::Result<()> {
        let count_files = || {
            let (first, last) = self.engine.file_span(LogQueue::Rewrite);
            last - first + 1
        };
        let files = count_files();
        let has_doubled = files > 2 * self.compacted_files.fetch_min(files, Ordering::Relaxed);
        let indexes = self.engine.raft_groups().into_iter().map(|region| self.index_of(region));
        let bytes: u64 = indexes.map(|index| Ok(index?.span_bytes())).sum::<io::Result<_>>()?;
        let peak_bytes = self.peak_bytes.fetch_max(bytes, Ordering::Relaxed);
        let has_shrunk = peak_bytes > bytes + self.retention.usual_bytes.max(bytes / 2);
        if has_doubled || has_shrunk {
            self.guard.read_elsewhere(|| {
                self.engine.purge_manager().must_rewrite_rewrite_queue();
                Ok(())
            })?;
            self.compacted_files.store(count_files(), Ordering::Relaxed);
            self.peak_bytes.store(bytes, Ordering::Relaxed);
        }
        Ok(())
    }

    fn write(&self, fill: impl FnOnce(&mut LogBatch) -> Result<(), Error>) -> io::Result<()> {
        self.guard.run(|| {
            let mut batch = LogBatch::default();
            fill(&mut batch)?;
            self.engine.write(&mut batch, true).map(drop)
        })
    }
}

fn to_stored(entry: &Entry) -> BytesValue {
    let mut value = Vec::with_capacity(entry_bytes(entry));
    value.extend(number(entry.log_id.index).to_le_bytes());
    BytesValue { value: encode_after(value, entry), ..BytesValue::default() }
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
    use leaseflow_store::ClusterId;

    /// RUSTSEC-2024-0437: parsed as a protobuf, these bytes would overflow the stack.
    #[test]
    fn an_entry_of_nested_protobuf_groups_is_read_back_unparsed() {
        use protobuf::Message;
        let stored = BytesValue { value: vec![0x13; 1 << 20], ..BytesValue::default() };
        assert!(BytesValue::parse_from_bytes(&stored.write_to_bytes().unwrap()).unwrap() == stored);
    }

    #[test]
    fn damage_at_the_end_of_an_older_file_is_reported() -> io::Result<()> {
        let (data, address) = (tempfile::tempdir()?, ([127, 0, 0, 1], 0).into());
        let peers = vec![String::new()];
        let node = NodeConfig::new(ClusterId(1), 0, data.path().into(), peers, address, address);
        let logs = Logs::open(data.path(), &node, Tier::Journals, Suspects::default())?;
        for (number, bytes) in [(1u64, FILE_BYTES_MAX), (2, 1)] {
            let value = [&number.to_le_bytes(), &*vec![7; bytes as usize]].concat();
            let entry = BytesValue { value, ..BytesValue::default() };
            logs.write(|batch| batch.add_entries::<Numbered>(region(Group::Meta), &[entry]))?;
        }
        drop(logs);
        let first = data.path().join(DIRECTORY).join("journals/0000000000000001.raftlog");
        File::options().write(true).open(first)?.write_all_at(&[8], FILE_BYTES_MAX / 2)?;

        let error =
            Logs::open(data.path(), &node, Tier::Journals, Suspects::default()).err().unwrap();
        assert!(matches!(Fault::within(&error), Some(Fault::Corrupt(_))));
        Ok(())
    }
}
