//! The marker, as a small file in memory-backed storage.
//!
//! It outlives the process but not the machine, and no backup of the disk has
//! it. One that cannot be read counts as gone, which is always safe.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use leaseflow_store::parts::{Holders, Marker, Marks, Notes};
use rustix::fs::{Mode, OFlags};
use rustix::process::geteuid;
use serde::de::DeserializeOwned;

use crate::seal;

const PART_BYTES_MAX: usize = 256 << 10;
/// Apart from the marks, which every commit writes.
const HOLDERS_OFFSET: u64 = PART_BYTES_MAX as u64;
const NOTES_OFFSET: u64 = 2 * HOLDERS_OFFSET;

pub(super) struct MarkerFile(pub File);

/// Any user can make files in shared memory. One who made this could pass off an old
/// disk, or point the node's writes at another file.
pub(super) fn open(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let is_own = |found: fs::Metadata| found.uid() == geteuid().as_raw() && found.nlink() == 1;
    match rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR).map(File::from) {
        Ok(file) if is_own(file.metadata()?) => Ok(file),
        Err(error) if !path.is_symlink() => Err(error.into()),
        _ => Err(io::Error::other("it is a link, or belongs to another user; remove it")),
    }
}

impl MarkerFile {
    fn read_at<T: DeserializeOwned + Default>(&self, offset: u64) -> T {
        let mut bytes = vec![0; PART_BYTES_MAX];
        let length = self.0.read_at(&mut bytes, offset).unwrap_or(0);
        seal::open(&bytes[..length]).unwrap_or_default()
    }
}

impl Marker for MarkerFile {
    fn read(&self) -> Marks {
        self.read_at(0)
    }

    fn write(&self, marks: &Marks) -> io::Result<()> {
        self.0.write_all_at(&seal::close(marks), 0)
    }

    fn holders(&self) -> Holders {
        self.read_at(HOLDERS_OFFSET)
    }

    fn write_holders(&self, holders: &Holders) -> io::Result<()> {
        self.0.write_all_at(&seal::close(holders), HOLDERS_OFFSET)
    }

    fn notes(&self) -> Notes {
        self.read_at(NOTES_OFFSET)
    }

    fn write_notes(&self, notes: &Notes) -> io::Result<()> {
        self.0.write_all_at(&seal::close(notes), NOTES_OFFSET)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use leaseflow_store::parts::{Group, HardState, Leadership, Vote};

    fn marks(term: u64) -> Marks {
        let vote = Vote { leader_id: Leadership::unelected(term, 0), committed: false };
        [(Group::Meta, HardState { vote: Some(vote), ..HardState::default() })].into()
    }

    proptest! {
        #[test]
        fn a_torn_write_reads_as_the_old_marks_or_the_new_or_none(
            old: u64,
            new: u64,
            torn_at: prop::sample::Index,
        ) {
            let file = MarkerFile(tempfile::tempfile()?);
            file.write(&marks(old))?;
            let bytes = seal::close(&marks(new));
            file.0.write_all_at(&bytes[..torn_at.index(bytes.len())], 0)?;
            prop_assert!([marks(old), marks(new), Marks::new()].contains(&file.read()));
            file.write(&marks(new))?;
            prop_assert_eq!(file.read(), marks(new));
        }
    }
}
