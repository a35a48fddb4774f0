//! Files of generations in memory, for tests.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::files::{Files, Handle};
pub(crate) use crate::testing::tiny_settings;

pub(crate) type Contents = BTreeMap<u64, Arc<Vec<u8>>>;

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
