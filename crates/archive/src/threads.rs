//! The threads that do all of an archive's work: encoding, compressing, signing, TLS and waiting for
//! a disk. A process has none until it opens an archive.
//!
//! A call to a folder that hangs keeps its thread for good, so each folder has its own.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use tokio::runtime::{self, Runtime};
use tokio_util::task::AbortOnDropHandle;

use crate::error::Error;

const NETWORK_THREADS: usize = 2;
const BLOCKING_THREADS_MAX: usize = 64;

/// One folder's, or by default those that all archives share.
#[derive(Clone, Debug, Default)]
pub(crate) struct Threads(Option<Arc<Runtime>>);

fn start(workers: usize) -> Result<Runtime, Error> {
    let mut builder = runtime::Builder::new_multi_thread();
    builder.worker_threads(workers).max_blocking_threads(BLOCKING_THREADS_MAX);
    let built = builder.thread_name("archive").enable_all().build();
    built.map_err(|error| Error::Unavailable(error.to_string()))
}

impl Threads {
    /// They are kept until another folder is opened while they are unused. So one that hangs gets no
    /// more by being opened again and again.
    pub(crate) fn of(folder: &Path) -> Result<Self, Error> {
        static FOLDERS: Mutex<BTreeMap<PathBuf, Arc<Runtime>>> = Mutex::new(BTreeMap::new());
        let mut folders = FOLDERS.lock().expect("a panic stops the process");
        if !folders.contains_key(folder) {
            let unused = folders.extract_if(.., |_, runtime| Arc::strong_count(runtime) == 1);
            unused.filter_map(|(_, it)| Arc::into_inner(it)).for_each(Runtime::shutdown_background);
            folders.insert(folder.to_owned(), Arc::new(start(1)?));
        }
        Ok(Self(folders.get(folder).cloned()))
    }

    fn runtime(&self) -> Result<&Runtime, Error> {
        static SHARED: OnceLock<Runtime> = OnceLock::new();
        if let Some(runtime) = self.0.as_deref().or(SHARED.get()) {
            return Ok(runtime);
        }
        SHARED.set(start(NETWORK_THREADS)?).unwrap_or_else(Runtime::shutdown_background);
        Ok(SHARED.get().expect("it has been set"))
    }

    pub(crate) async fn aside<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Error> {
        let task = AbortOnDropHandle::new(self.runtime()?.spawn(work));
        Ok(task.await.expect("a panic stops the process"))
    }

    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        Ok(self.runtime()?.spawn_blocking(work).await.expect("a panic stops the process"))
    }
}

/// For work that makes no call to a folder by itself.
pub(crate) async fn aside<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> Result<T, Error> {
    Threads::default().aside(work).await
}

/// The same, for work that blocks.
pub(crate) async fn compute<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    Threads::default().compute(work).await
}
