//! Making the names in a folder outlast a power cut.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// The most that a sync of the log should find ahead of it, from any one file.
pub const WRITE_BYTES_MAX: u64 = 256 << 10;

pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes the folder, and any above it that are missing, so that a power cut leaves them.
pub fn create_durably(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing = directory.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&directory)?;
    directory.ancestors().skip(1).take(missing).try_for_each(sync_directory)
}
