//! Putting and getting objects.
//!
//! All the work is done on threads of the archive's own: encoding, compressing, signing, TLS and
//! waiting for a disk. A process has none until it opens an archive.

use std::num::NonZero;
use std::sync::{Arc, LazyLock, OnceLock};
use std::thread::available_parallelism;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future};
use leaseflow_protocol::time::Timeline;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::{self, Runtime};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::Error;
use crate::layout::Name;
use crate::{location, packing};

const IDENTITY: &str = "archive.json";
/// Rises with any change to what an object holds.
const FORMAT: u32 = 1;
const NETWORK_THREADS: usize = 2;
const BLOCKING_THREADS_MAX: usize = 64;

/// Many objects are fetched at once, but half the cores are left to whatever else the process does.
static READERS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, NonZero::get).div_ceil(2)));

#[derive(Debug, Serialize, Deserialize)]
struct Identity {
    format: u32,
    owner: String,
}

/// An open archive. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Archive {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) url: Arc<str>,
    owner: Arc<str>,
}

fn threads() -> Result<&'static Runtime, Error> {
    static THREADS: OnceLock<Runtime> = OnceLock::new();
    if THREADS.get().is_none() {
        let mut builder = runtime::Builder::new_multi_thread();
        builder.worker_threads(NETWORK_THREADS).max_blocking_threads(BLOCKING_THREADS_MAX);
        let built = builder.thread_name("archive").enable_all().build();
        let built = built.map_err(|error| Error::Unavailable(error.to_string()))?;
        THREADS.set(built).unwrap_or_else(Runtime::shutdown_background);
    }
    Ok(THREADS.get().expect("it has been set"))
}

pub(crate) async fn aside<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> Result<T, Error> {
    Ok(AbortOnDropHandle::new(threads()?.spawn(work)).await.expect("a panic stops the process"))
}

pub(crate) async fn compute<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    Ok(threads()?.spawn_blocking(work).await.expect("a panic stops the process"))
}

impl Archive {
    /// Opens one that exists, whoever owns it.
    pub async fn open(url: &str) -> Result<Self, Error> {
        let archive = Self::connect(url, false).await?;
        Ok(Self { owner: archive.read_owner().await?.into(), ..archive })
    }

    /// The same, but it must be `owner`'s.
    pub async fn open_as(url: &str, owner: &str) -> Result<Self, Error> {
        let archive = Self { owner: owner.into(), ..Self::connect(url, false).await? };
        archive.check_owner().await.map(|()| archive)
    }

    /// The same, but if there is none, it makes one.
    pub async fn create(url: &str, owner: &str) -> Result<Self, Error> {
        let archive = Self { owner: owner.into(), ..Self::connect(url, true).await? };
        if archive.bytes(IDENTITY.into()).await?.is_none() && archive.timelines().await?.is_empty()
        {
            let identity = Identity { format: FORMAT, owner: owner.to_owned() };
            archive
                .put_first(IDENTITY, serde_json::to_vec(&identity).expect("it is plain data"))
                .await?;
        }
        archive.check_owner().await.map(|()| archive)
    }

    /// Changes nothing if there is such an object. Says whether it made one.
    pub(crate) async fn put_first(
        &self,
        name: &'static str,
        bytes: Vec<u8>,
    ) -> Result<bool, Error> {
        let store = self.store.clone();
        let put =
            async move { store.put_opts(&name.into(), bytes.into(), PutMode::Create.into()).await };
        match aside(put).await? {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    async fn connect(url: &str, creates: bool) -> Result<Self, Error> {
        let (copy, url) = (url.to_owned(), url.trim_end_matches('/').into());
        let store = compute(move || location::connect(&copy, creates)).await??;
        Ok(Self { store, url, owner: "".into() })
    }

    /// Names the cluster that writes it.
    pub fn owner(&self) -> &str {
        &self.owner
    }

    async fn read_owner(&self) -> Result<String, Error> {
        let url = &self.url;
        let json = self.bytes(IDENTITY.into()).await?.ok_or_else(|| {
            Error::Refused(format!(
                "{url} has no {IDENTITY}, so it is no archive; check that it is mounted here"
            ))
        })?;
        match serde_json::from_slice(&json) {
            Ok(Identity { format: FORMAT, owner }) => Ok(owner),
            Ok(_) => Err(Error::Refused(format!(
                "{url} is in another format; use the version of Leaseflow that made it"
            ))),
            Err(_) => Err(Error::Damaged(format!("{url}/{IDENTITY}"))),
        }
    }

    pub(crate) async fn check_owner(&self) -> Result<(), Error> {
        if self.read_owner().await? == *self.owner {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "{} is another cluster's archive; give each cluster its own",
            self.url
        )))
    }

    fn seed(&self, path: &Path) -> u64 {
        xxh3_64(format!("{}/{path}", self.owner).as_bytes())
    }

    pub(crate) async fn bytes(&self, path: Path) -> Result<Option<Bytes>, Error> {
        let store = self.store.clone();
        match aside(async move { store.get(&path).await?.bytes().await }).await? {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    /// Writes an object durably, whole or not at all. `items` is walked on another thread.
    pub async fn put<T: Serialize>(
        &self,
        timeline: Timeline,
        name: Name,
        items: impl IntoIterator<Item = T> + Send + 'static,
    ) -> Result<(), Error> {
        let (store, path) = (self.store.clone(), name.path(timeline));
        // A folder that is no longer mounted would be made again, on this machine's own disk.
        let (seed, is_folder) = (self.seed(&path), location::is_folder(&self.url));
        if is_folder {
            self.check_owner().await?;
        }
        let object = compute(move || packing::pack(items, seed)).await?;
        aside(async move { store.put(&path, object.into()).await }).await??;
        if is_folder { self.check_owner().await } else { Ok(()) }
    }

    /// Gives each item of an object to `take`, on another thread.
    pub async fn fold<T: DeserializeOwned, State: Send + 'static>(
        &self,
        timeline: Timeline,
        name: Name,
        mut state: State,
        mut take: impl FnMut(&mut State, T) + Send + 'static,
    ) -> Result<State, Error> {
        let read = move |blocks: &[u8]| {
            packing::unpack(blocks, |item| take(&mut state, item)).map(|()| state)
        };
        self.read(timeline, name, read).await
    }

    /// Fails unless the object is there, and whole.
    pub async fn check(&self, timeline: Timeline, name: Name) -> Result<(), Error> {
        self.read(timeline, name, |_| Some(())).await
    }

    async fn read<T: Send + 'static>(
        &self,
        timeline: Timeline,
        name: Name,
        read: impl FnOnce(&[u8]) -> Option<T> + Send + 'static,
    ) -> Result<T, Error> {
        let path = name.path(timeline);
        let (seed, url) = (self.seed(&path), format!("{}/{path}", self.url));
        let Some(object) = self.bytes(path).await? else { return Err(Error::Missing(url)) };
        // A caller may stop polling for a while, and must not keep its turn meanwhile.
        let decode = async move {
            let _turn = READERS.acquire().await;
            compute(move || read(packing::checked(&object, seed)?)).await
        };
        aside(decode).await??.ok_or(Error::Damaged(url))
    }

    /// Reads an object that has one item.
    pub async fn get<T: DeserializeOwned + Send + 'static>(
        &self,
        timeline: Timeline,
        name: Name,
    ) -> Result<T, Error> {
        let only = |blocks: &[u8]| {
            let mut last = None;
            packing::unpack(blocks, |item| last = Some(item)).and(last)
        };
        self.read(timeline, name, only).await
    }

    /// The same, for one that need not be there.
    pub async fn find<T: DeserializeOwned + Send + 'static>(
        &self,
        timeline: Timeline,
        name: Name,
    ) -> Result<Option<T>, Error> {
        match self.get(timeline, name).await {
            Err(Error::Missing(_)) => Ok(None),
            found => found.map(Some),
        }
    }

    /// Every timeline that has any object, oldest first.
    pub async fn timelines(&self) -> Result<Vec<Timeline>, Error> {
        Ok(self.numbers_in("timelines".into()).await?.into_iter().map(Timeline).collect())
    }

    /// The names in a folder that are numbers, in order.
    pub(crate) async fn numbers_in(&self, folder: Path) -> Result<Vec<u64>, Error> {
        let store = self.store.clone();
        let listed = aside(async move { store.list_with_delimiter(Some(&folder)).await }).await??;
        let paths =
            listed.objects.iter().map(|object| &object.location).chain(&listed.common_prefixes);
        let mut numbers: Vec<u64> =
            paths.filter_map(|path| path.filename()?.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub(crate) async fn delete(&self, timeline: Timeline, name: Name) -> Result<(), Error> {
        let store = self.store.clone();
        match aside(async move { store.delete(&name.path(timeline)).await }).await? {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => Ok(deleted?),
        }
    }

    /// Deletes the objects below `folder` whose own names are `unwanted`.
    pub(crate) async fn delete_in(
        &self,
        folder: Path,
        is_unwanted: impl Fn(&str) -> bool + Send + 'static,
    ) -> Result<(), Error> {
        let store = self.store.clone();
        let delete = async move {
            let paths = store.list(Some(&folder)).map_ok(|object| object.location);
            let paths = paths
                .try_filter(move |path| future::ready(path.filename().is_some_and(&is_unwanted)));
            store.delete_stream(paths.boxed()).try_for_each(|_| future::ok(())).await
        };
        Ok(aside(delete).await??)
    }
}

#[cfg(test)]
mod tests;
