//! Generations for tests: tiny, and in memory.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::Settings;
use super::files::{Files, Handle};

pub(crate) type Contents = BTreeMap<u64, Arc<Vec<u8>>>;

/// A few rows meet every chore, and nothing depends on the real time.
pub(crate) fn tiny_settings() -> Settings {
    Settings {
        young_rows_min: 1,
        young_count_max: 3,
        sealed_rows: 8,
        sweep_rows: 6,
        idle: Duration::MAX,
        patience: Duration::ZERO,
        has_threads: false,
        ..Settings::new(0, 1 << 10)
    }
}

/// Clones are the same. A file that is removed can no longer be read, as if it had been cut down.
#[derive(Clone, Default)]
pub(crate) struct MemoryFiles(Arc<Mutex<Contents>>);

impl MemoryFiles {
    pub(crate) fn holding(contents: Contents) -> Self {
        Self(Arc::new(contents.into()))
    }

    pub(crate) fn contents(&self) -> Contents {
        self.0.lock().clone()
    }
}

impl Files for MemoryFiles {
    fn numbers(&self) -> io::Result<Vec<u64>> {
        Ok(self.0.lock().keys().copied().collect())
    }

    fn create(&self, number: u64) -> io::Result<Box<dyn Handle>> {
        assert!(self.0.lock().insert(number, Arc::default()).is_none());
        self.open(number)
    }

    fn open(&self, number: u64) -> io::Result<Box<dyn Handle>> {
        Ok(Box::new((self.clone(), number)))
    }

    fn remove(&self, number: u64) {
        self.0.lock().remove(&number);
    }

    fn damaged(&self, number: u64) -> io::Error {
        io::Error::other(format!("generation {number} is damaged"))
    }
}

impl Handle for (MemoryFiles, u64) {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        Arc::make_mut(self.0.0.lock().get_mut(&self.1).unwrap()).extend(bytes);
        Ok(())
    }

    fn read_at(&self, piece: &mut [u8], offset: u64) -> io::Result<()> {
        let contents = self.0.0.lock();
        let bytes =
            contents.get(&self.1).and_then(|it| it.get(offset as usize..)?.get(..piece.len()));
        bytes.map(|bytes| piece.copy_from_slice(bytes)).ok_or_else(|| self.0.damaged(self.1))
    }
}
