//! Noticing that a module, or a file that it imports, has been saved.
//!
//! Files are polled. There are few, and polling works with every editor's way
//! of saving and on shared folders, where change events often do not.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use leaseflow_runtime::{Bundle, CompileError, compile};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

type Compiled = Result<Bundle, CompileError>;
/// When each watched path was last changed, and its size.
type Marks = Vec<Option<(SystemTime, u64)>>;

/// A module as it is edited.
pub(super) struct Watch {
    entry: PathBuf,
    last: Option<Compiled>,
    marks: Marks,
}

impl Watch {
    pub(super) fn new(entry: PathBuf) -> Self {
        Self { entry, last: None, marks: Marks::new() }
    }

    /// Waits until the module compiles to something new, or fails to in a new way.
    pub(super) async fn next(&mut self) -> &Compiled {
        loop {
            let before = self.read_marks();
            tokio::time::sleep(POLL_INTERVAL).await;
            // A file that is still changing may be half written.
            if before == self.marks || before != self.read_marks() {
                continue;
            }
            self.marks = before;
            let compiled = compile(&self.entry);
            if self.last.as_ref() != Some(&compiled) {
                return self.last.insert(compiled);
            }
        }
    }

    fn read_marks(&self) -> Marks {
        let sources = match &self.last {
            None => &[],
            Some(Ok(bundle)) => bundle.sources(),
            Some(Err(error)) => &error.sources[..],
        };
        // A folder changes when a missing import is created in it, or a package installed.
        let paths = sources.iter().flat_map(|source| source.ancestors().take(2));
        let packages = sources.iter().take(1).flat_map(|entry| entry.ancestors());
        let packages = packages.map(|folder| mark(&folder.join("node_modules")));
        paths.chain([self.entry.as_path()]).map(mark).chain(packages).collect()
    }
}

fn mark(path: &Path) -> Option<(SystemTime, u64)> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.modified().ok()?, metadata.len()))
}
