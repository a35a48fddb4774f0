//! Giving back the space of deleted files a little at a time.
//!
//! A file system that discards what is freed tells the disk of a whole file at once, and the
//! log's syncs wait for that. So each of the tables' files is held open here, which makes
//! deleting it free, and is then cut down in steps. A file that has a name is never touched.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{self, File};
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

const STEP_BYTES: u64 = 2 << 20;
/// The pause after a step, as a multiple of the time that it took.
const REST_PER_WORK: u32 = 2;
/// For one call, whose caller has other chores.
const WORK_MAX: Duration = Duration::from_millis(500);

pub(super) struct PacedDeletion {
    root: PathBuf,
    /// By inode, which is not reused while it is held.
    held: HashMap<u64, File>,
}

impl PacedDeletion {
    pub(super) fn of(root: PathBuf) -> Self {
        Self { root, held: HashMap::new() }
    }

    /// What all the files take, with those that are not yet cut down.
    pub(super) fn held_bytes(&self) -> u64 {
        self.held.values().flat_map(File::metadata).map(|it| it.len()).sum()
    }

    /// Call it now and then. A file that comes and goes between two calls is freed at once.
    pub(super) fn work(&mut self) {
        let mut unseen = std::mem::take(&mut self.held);
        hold_all(&self.root, &mut unseen, &mut self.held);
        let deadline = Instant::now() + WORK_MAX;
        // After an error, closing the file frees it just as well.
        unseen.retain(|_, file| shrink(file, deadline).is_ok_and(|is_gone| !is_gone));
        self.held.extend(unseen);
    }
}

/// Files come and go meanwhile, and those that are missed only cost a pause.
fn hold_all(folder: &Path, unseen: &mut HashMap<u64, File>, held: &mut HashMap<u64, File>) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let path = entry.path();
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            hold_all(&path, unseen, held);
        } else if path.extension().is_some_and(|ending| ending == "sst")
            && let Entry::Vacant(place) = held.entry(entry.ino())
            && let Some(file) =
                unseen.remove(&entry.ino()).or_else(|| File::options().write(true).open(path).ok())
        {
            place.insert(file);
        }
    }
}

/// Says whether the file is deleted, and all of its space given back.
fn shrink(file: &File, deadline: Instant) -> io::Result<bool> {
    let metadata = file.metadata()?;
    let mut bytes = metadata.len();
    while metadata.nlink() == 0 && bytes > 0 && Instant::now() < deadline {
        let began = Instant::now();
        bytes = bytes.saturating_sub(STEP_BYTES);
        file.set_len(bytes)?;
        thread::sleep(began.elapsed() * REST_PER_WORK);
    }
    Ok(metadata.nlink() == 0 && bytes == 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_with_no_name_left_is_cut_down() {
        let scratch = tempfile::tempdir().unwrap();
        let (root, aside) = (scratch.path().join("tables"), scratch.path().join("aside"));
        fs::create_dir_all(root.join("group")).unwrap();
        let paths = ["kept", "moved", "deleted"].map(|name| root.join(format!("group/{name}.sst")));
        let readers = paths.each_ref().map(|path| {
            fs::write(path, vec![1; 5 << 20]).unwrap();
            File::open(path).unwrap()
        });
        let mut paced_deletion = PacedDeletion::of(root);
        paced_deletion.work();
        fs::rename(&paths[1], aside).unwrap();
        fs::remove_file(&paths[2]).unwrap();
        // Each call takes at least one of its three steps.
        (0..3).for_each(|_| paced_deletion.work());
        assert_eq!(readers.map(|file| file.metadata().unwrap().len()), [5 << 20, 5 << 20, 0]);
        assert_eq!(paced_deletion.held.len(), 2);
    }
}
