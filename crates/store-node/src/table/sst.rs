//! Writing a sorted run as a file, for a table to ingest.
//!
//! RocksDB would write it in large pieces, which the log's syncs would wait behind, and drop
//! each from the page cache, where the next claims want it. So it is drafted in memory.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::path::Path;

use leaseflow_store::parts::{Change, Sorted, WRITE_BYTES_MAX, giving_way};
use rocksdb::{Options, SstFileWriter};
use rustix::fs::{MemfdFlags, memfd_create};

/// Has only one small write at the disk at a time.
pub(super) fn write(path: &Path, changes: Sorted<'_, '_>, options: &Options) -> io::Result<()> {
    let draft = File::from(memfd_create("run", MemfdFlags::CLOEXEC)?);
    fill(&draft, changes, options)
        .map_err(|error| io::Error::other(format!("cannot draft a sorted run: {error}")))?;
    // RocksDB keeps a link to the last one, which must not be written over.
    fs::remove_file(path).ok();
    let (mut file, mut piece) = (File::create_new(path)?, Vec::new());
    while (&draft).take(WRITE_BYTES_MAX).read_to_end(&mut piece)? > 0 {
        file.write_all(&piece)?;
        file.sync_data()?;
        piece.clear();
    }
    Ok(())
}

fn fill(draft: &File, changes: Sorted<'_, '_>, options: &Options) -> Result<(), rocksdb::Error> {
    let mut sst = SstFileWriter::create(options);
    sst.open(format!("/proc/self/fd/{}", draft.as_raw_fd()))?;
    for (key, change) in giving_way(changes) {
        match change {
            Change::Put([]) => sst.delete(key)?,
            Change::Put(row) => sst.put(key, row)?,
            Change::Merge(row) => sst.merge(key, row)?,
        }
    }
    sst.finish()
}
