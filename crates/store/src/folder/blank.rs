//! The log's next file, filled with zeros before it is needed.
//!
//! A growing log would otherwise stop for milliseconds in every few megabytes, to write them
//! itself. It still does if no blank is ready, so nothing here can fail in a way that matters.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use raft_engine::env::WriteExt;

use super::direct::Writer;

const NAME: &str = "blank";
/// The log's next sync waits for whatever has been written by then, so this goes in small steps.
const STEP_BYTES: usize = 128 << 10;
const STEP_PAUSE: Duration = Duration::from_millis(1);

pub(super) struct Blank {
    bytes: usize,
    /// A log that never outgrows one file needs no blank.
    is_growing: bool,
    filling: Option<JoinHandle<io::Result<PathBuf>>>,
}

impl Blank {
    pub(super) fn of(bytes: usize) -> Self {
        Self { bytes, is_growing: false, filling: None }
    }

    /// Moves the blank to `path`, if it is ready, and begins another.
    pub(super) fn offer(&mut self, path: &Path) {
        if let Some(Ok(Ok(blank))) =
            self.filling.take_if(|filling| filling.is_finished()).map(JoinHandle::join)
        {
            fs::rename(blank, path).ok();
        }
        if self.is_growing && self.filling.is_none() {
            let (blank, bytes) = (path.with_file_name(NAME), self.bytes);
            let thread = thread::Builder::new().name("store-blank".into());
            self.filling = thread.spawn(move || fill(blank, bytes)).ok();
        }
        self.is_growing = true;
    }
}

impl Drop for Blank {
    fn drop(&mut self) {
        if let Some(Ok(Ok(blank))) = self.filling.take().map(JoinHandle::join) {
            fs::remove_file(blank).ok();
        }
    }
}

fn fill(path: PathBuf, bytes: usize) -> io::Result<PathBuf> {
    let write = || {
        let (file, mut writer) = (File::create(&path)?, Writer::open(&path)?);
        for offset in (0..bytes).step_by(STEP_BYTES) {
            writer.allocate(offset, STEP_BYTES)?;
            thread::sleep(STEP_PAUSE);
        }
        file.sync_all()
    };
    // The disk may be full, and the log needs the room more.
    write().inspect_err(|_| drop(fs::remove_file(&path))).map(|()| path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_growing_log_gets_whole_files_of_zeros() -> io::Result<()> {
        let (directory, mut blank) = (tempfile::tempdir()?, Blank::of(2 * STEP_BYTES));
        for name in ["first", "second", "third"] {
            blank.offer(&directory.path().join(name));
            while blank.filling.as_ref().is_some_and(|filling| !filling.is_finished()) {
                thread::sleep(STEP_PAUSE);
            }
        }
        drop(blank);
        assert_eq!(fs::read(directory.path().join("third"))?, [0; 2 * STEP_BYTES]);
        assert_eq!(fs::read_dir(directory.path())?.count(), 1);
        Ok(())
    }
}
