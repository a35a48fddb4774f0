//! Checking a log's files, and clearing up after a crash, before raft-engine opens them.
//!
//! raft-engine passes over every file before a gap in their numbers, and never deletes those.
//! Purging leaves such a gap, since it keeps the oldest files to use again. So does a lost file.
//! The [extents](super::extents) tell one from the other.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use itertools::Itertools;
use leaseflow_store::parts::Fault;

use super::extents::{Extent, Extents, Found, Lengths};
use super::format::{FILE_HEADER, FileId, Queue, has_later_batch, number_of_spare};

type ByNumber = BTreeMap<u64, PathBuf>;

/// What is left for raft-engine to find.
pub(super) struct LogFiles {
    pub in_use: Vec<PathBuf>,
    pub spare_count: u64,
}

/// Changes no file if it finds damage.
pub(super) fn prepare(directory: &Path, extents: &Extents) -> io::Result<LogFiles> {
    let paths: Vec<_> = fs::read_dir(directory)?.map_ok(|entry| entry.path()).try_collect()?;
    let numbered = |number_of: &dyn Fn(&Path) -> Option<u64>| -> ByNumber {
        paths.iter().filter_map(|path| Some((number_of(path)?, path.clone()))).collect()
    };
    let (mut queues, mut useless, mut unbegun) = (Vec::new(), Vec::new(), Vec::new());
    for queue in [Queue::Append, Queue::Rewrite] {
        let mut files =
            numbered(&|path| Some(FileId::of(path).filter(|id| id.queue == queue)?.number));
        let needed = files.split_off(&extents.of(queue).first_file.unwrap_or(0));
        let lengths = needed.iter().map(|(number, path)| Ok((*number, fs::metadata(path)?.len())));
        let lengths = lengths.collect::<io::Result<_>>()?;
        check_all_are_there(directory, &lengths, extents.of(queue))?;
        extents.set_lengths(queue, lengths);
        if extents.must_be_current() {
            check_extents_are_current(queue, &needed, extents)?;
        }
        unbegun.extend(check_headers(queue, &needed, extents)?);
        useless.extend(files.into_values());
        queues.push((queue, needed));
    }
    let mut spares = numbered(&number_of_spare);
    let spare_count = spares.split_off(&after_last_gap(&spares).unwrap_or(0)).len() as u64;
    useless.extend(spares.into_values());

    for (queue, needed) in &queues {
        // With no extent to explain a gap, the files before it stay until purging passes them.
        if after_last_gap(needed).is_none() {
            extents.note_first_file(*queue, needed.keys().next().copied().unwrap_or(1))?;
        }
    }
    useless.iter().try_for_each(fs::remove_file)?;
    // raft-engine would begin these again in an older format, whose batches are not signed.
    for path in unbegun {
        let mut file = File::create(path)?;
        file.write_all(FILE_HEADER)?;
        file.sync_data()?;
    }
    let in_use = queues.into_iter().flat_map(|(_, needed)| needed.into_values()).collect();
    Ok(LogFiles { in_use, spare_count })
}

/// Whether all from `offset` on, in the newest file of its queue, can be a write that never ended.
pub(super) fn may_be_torn(
    path: &Path,
    file: FileId,
    offset: usize,
    extents: &Extents,
) -> Result<bool, Fault> {
    if extents.was_synced(file, offset as u64) {
        return Ok(false);
    }
    Ok(!has_later_batch(&read(path)?, offset, file))
}

fn read(path: &Path) -> Result<Vec<u8>, Fault> {
    fs::read(path).map_err(|error| Fault::of_read(path.display(), &error))
}

fn check_extents_are_current(queue: Queue, files: &ByNumber, extents: &Extents) -> io::Result<()> {
    if extents.found == Found::Nothing && !files.is_empty() {
        return Err(extents.report_damage("is missing or damaged"));
    }
    let (synced_file, synced_end) = extents.of(queue).synced;
    for (&number, path) in files.range(synced_file..) {
        // A file's header is noted before its first batch is begun.
        let start = if number == synced_file { synced_end as usize } else { 0 };
        if has_later_batch(&read(path)?, start, FileId { queue, number }) {
            return Err(extents.report_damage("is older than its log"));
        }
    }
    Ok(())
}

fn after_last_gap(files: &ByNumber) -> Option<u64> {
    let mut pairs = files.keys().rev().tuple_windows();
    pairs.find(|(later, earlier)| **later != **earlier + 1).map(|(later, _)| *later)
}

fn check_all_are_there(directory: &Path, files: &Lengths, extent: Extent) -> io::Result<()> {
    let (synced_file, synced_end) = extent.synced;
    let last_file = files.keys().next_back().map_or(synced_file, |last| synced_file.max(*last));
    let mut expected = extent.first_file.into_iter().flat_map(|first| first..=last_file);
    let loss = if let Some(lost) = expected.find(|number| !files.contains_key(number)) {
        format!("file {lost}")
    } else if files.get(&synced_file).is_some_and(|length| *length < synced_end) {
        format!("the end of file {synced_file}")
    } else if extent.measure_closed(files) < extent.closed_bytes {
        format!("the end of a file before {synced_file}")
    } else {
        return Ok(());
    };
    Err(Fault::Corrupt(format!("{} has lost {loss}", directory.display())).into())
}

/// Returns the newest file, if a crash came before it had its header.
fn check_headers(queue: Queue, files: &ByNumber, extents: &Extents) -> io::Result<Option<PathBuf>> {
    for (&number, path) in files {
        let mut header = Vec::new();
        let read = File::open(path)?.take(FILE_HEADER.len() as u64).read_to_end(&mut header);
        read.map_err(|error| Fault::of_read(path.display(), &error))?;
        if header == FILE_HEADER {
            continue;
        }
        let is_newest = files.keys().next_back() == Some(&number);
        return if is_newest && may_be_torn(path, FileId { queue, number }, 0, extents)? {
            Ok(Some(path.clone()))
        } else {
            Err(Fault::Corrupt(format!("{} has a broken header", path.display())).into())
        };
    }
    Ok(None)
}
