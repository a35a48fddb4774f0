//! Putting and getting objects.

use std::num::NonZero;
use std::sync::{Arc, LazyLock};
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future};
use leaseflow_protocol::time::Timeline;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::callers::Callers;
use crate::error::Error;
use crate::layout::{Base, DISOWNED, Name, TIMELINES};
use crate::place::{Copies, Place};
use crate::threads::{aside, compute};
use crate::{location, packing};

/// The owner's. Standbys have another, since they may be allowed to write only among their own objects.
const PROBE: &str = "probe";
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Many objects are fetched at once, but half the cores are left to whatever else the process does.
static READERS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, NonZero::get).div_ceil(2)));

/// An open archive. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Archive {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) url: Arc<str>,
    pub(crate) place: Arc<Place>,
    pub(crate) owner: Arc<str>,
    pub(crate) patience: Duration,
    pub(crate) callers: Arc<Callers>,
}

/// Reading what was fetched takes turns.
pub(crate) async fn decode<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    // A caller may stop polling for a while, and must not keep its turn meanwhile.
    let in_turn = async move {
        let _turn = READERS.acquire().await;
        compute(work).await
    };
    aside(in_turn).await?
}

impl Archive {
    /// Reaches the place that `owner`'s archive should be in, and reads nothing there.
    pub async fn connect(url: &str, owner: &str) -> Result<Self, Error> {
        let copy = url.to_owned();
        Ok(Self::at(compute(move || location::connect(&copy)).await??, url, owner))
    }

    pub(crate) fn at(place: Place, url: &str, owner: &str) -> Self {
        let (store, url) = (place.store.clone(), url.trim_end_matches('/').into());
        let (patience, callers) = Default::default();
        Self { store, place: Arc::new(place), url, owner: owner.into(), patience, callers }
    }

    /// The same archive, whose reads are tried again for this long while it is unavailable.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    pub(crate) async fn patiently<T: Send + 'static, Read>(
        &self,
        read: impl Fn(Arc<Place>) -> Read,
    ) -> Result<T, Error>
    where
        Read: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let mut failed = None;
        loop {
            match self.place.threads.aside(read(self.place.clone())).await? {
                Err(Error::Unavailable(_))
                    if failed.get_or_insert_with(Instant::now).elapsed() < self.patience =>
                {
                    sleep(RETRY_PAUSE).await;
                }
                read => return read,
            }
        }
    }

    /// Changes nothing if there is such an object. Says whether it made one.
    pub(crate) async fn put_first(
        &self,
        path: impl Into<Path>,
        bytes: Vec<u8>,
    ) -> Result<bool, Error> {
        let (store, path) = (self.store.clone(), path.into());
        let put = async move { store.put_opts(&path, bytes.into(), PutMode::Create.into()).await };
        match self.place.threads.aside(put).await? {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Refuses a server that ignores a put's condition, where a late keeper could replace a base.
    pub async fn check_keeps_bases(&self) -> Result<(), Error> {
        let effect = "a base could be replaced while it is being restored; keep the archive on one \
                      that has conditional puts";
        self.probe(PROBE, effect).await?;
        // Like every other object, it is renewed before a bucket's own rule could expire it.
        self.put_plain(PROBE.into(), String::new()).await
    }

    /// Fails, and names the `effect`, if the empty object at `path` can be created twice.
    pub(crate) async fn probe(&self, path: &str, effect: &str) -> Result<(), Error> {
        self.check_owner().await?;
        for _ in 0..2 {
            if !self.put_first(path, Vec::new()).await? {
                return Ok(());
            }
        }
        let url = &self.url;
        Err(Error::Refused(format!("the server of {url} ignores If-None-Match, so {effect}")))
    }

    pub(crate) fn seed(&self, path: &Path) -> u64 {
        xxh3_64(format!("{}/{path}", self.owner).as_bytes())
    }

    pub(crate) async fn bytes(&self, path: Path) -> Result<Option<Bytes>, Error> {
        self.patiently(|place| place.get(path.clone(), None)).await
    }

    /// Writes an object durably, whole or not at all. `items` is walked on another thread.
    pub async fn put<T: Serialize>(
        &self,
        timeline: Timeline,
        name: Name,
        items: impl IntoIterator<Item = T> + Send + 'static,
    ) -> Result<(), Error> {
        self.put_at(name.path(timeline), items, name.copies()).await
    }

    pub(crate) async fn put_at<T: Serialize>(
        &self,
        path: Path,
        items: impl IntoIterator<Item = T> + Send + 'static,
        copies: Copies,
    ) -> Result<(), Error> {
        let seed = self.seed(&path);
        self.put_packed(path, compute(move || packing::pack(items, seed)).await?, copies).await
    }

    pub(crate) async fn put_packed(
        &self,
        path: Path,
        object: Vec<u8>,
        copies: Copies,
    ) -> Result<(), Error> {
        self.check_is_mounted().await?;
        self.place.threads.aside(self.place.clone().put(path, object, copies)).await??;
        self.check_is_mounted().await
    }

    /// Gives the base that was first to take this name. Loads count its pages, so none replaces it.
    pub async fn put_base(&self, timeline: Timeline, base: Base) -> Result<Base, Error> {
        self.check_keeps_bases().await?;
        let path = Name::Base(base.after).path(timeline);
        let (seed, items) = (self.seed(&path), [base.clone()]);
        let object = compute(move || packing::pack(items, seed)).await?;
        self.check_is_mounted().await?;
        let is_first = self.put_first(path.clone(), object).await?;
        self.check_is_mounted().await?;
        if is_first { Ok(base) } else { self.get_at(path).await }
    }

    /// A write would make a folder that is no longer mounted again, on this machine's own disk.
    pub(crate) async fn check_is_mounted(&self) -> Result<(), Error> {
        if self.is_folder() { self.check_owner().await } else { Ok(()) }
    }

    /// Whether it is in a folder, which looks empty while it is not mounted.
    pub fn is_folder(&self) -> bool {
        self.place.folder.is_some()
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
        self.read(name.path(timeline), read).await
    }

    /// Fails unless the object is there, and whole.
    pub async fn check(&self, timeline: Timeline, name: Name) -> Result<(), Error> {
        self.read(name.path(timeline), |_| Some(())).await
    }

    pub(crate) async fn read<T: Send + 'static>(
        &self,
        path: Path,
        read: impl FnOnce(&[u8]) -> Option<T> + Send + 'static,
    ) -> Result<T, Error> {
        let (seed, url) = (self.seed(&path), format!("{}/{path}", self.url));
        let Some(object) = self.bytes(path).await? else { return Err(Error::Missing(url)) };
        decode(move || read(packing::checked(&object, seed)?)).await?.ok_or(Error::Damaged(url))
    }

    /// Reads an object that has one item.
    pub async fn get<T: DeserializeOwned + Send + 'static>(
        &self,
        timeline: Timeline,
        name: Name,
    ) -> Result<T, Error> {
        self.get_at(name.path(timeline)).await
    }

    pub(crate) async fn get_at<T: DeserializeOwned + Send + 'static>(
        &self,
        path: Path,
    ) -> Result<T, Error> {
        let only = |blocks: &[u8]| {
            let mut last = None;
            packing::unpack(blocks, |item| last = Some(item)).and(last)
        };
        self.read(path, only).await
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

    /// Every timeline that has any object, oldest first, but for those that a copy wrote.
    pub async fn timelines(&self) -> Result<Vec<Timeline>, Error> {
        let [all, disowned] = [TIMELINES, DISOWNED].map(|folder| self.numbers_in(folder.into()));
        let (all, disowned) = future::try_join(all, disowned).await?;
        Ok(all.into_iter().filter(|it| !disowned.contains(it)).map(Timeline).collect())
    }

    /// Has every reader pass over a timeline that a copy of the owner wrote.
    pub async fn disown(&self, timeline: Timeline) -> Result<(), Error> {
        self.put_at(format!("{DISOWNED}/{timeline}").into(), [timeline], Copies::One).await
    }

    pub(crate) async fn names_in(&self, folder: Path) -> Result<Vec<String>, Error> {
        self.patiently(|place| place.list(folder.clone())).await
    }

    /// The names in a folder that are numbers, in order.
    pub(crate) async fn numbers_in(&self, folder: Path) -> Result<Vec<u64>, Error> {
        let names = self.names_in(folder).await?;
        let mut numbers: Vec<u64> = names.iter().filter_map(|name| name.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub(crate) async fn delete(&self, timeline: Timeline, name: Name) -> Result<(), Error> {
        self.delete_at(name.path(timeline)).await
    }

    pub(crate) async fn delete_at(&self, path: Path) -> Result<(), Error> {
        let store = self.place.singly.clone();
        match self.place.threads.aside(async move { store.delete(&path).await }).await? {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => Ok(deleted?),
        }
    }

    /// Deletes the objects below `folder` whose own names are `unwanted`.
    pub(crate) async fn delete_in(
        &self,
        folder: Path,
        is_unwanted: impl Fn(&str) -> bool + Clone + Send + Sync + 'static,
    ) -> Result<(), Error> {
        let delete_by = |store: &Arc<dyn ObjectStore>| {
            let (store, folder, is_unwanted) = (store.clone(), folder.clone(), is_unwanted.clone());
            self.place.threads.aside(async move {
                let paths = store.list(Some(&folder)).map_ok(|object| object.location);
                let paths = paths.try_filter(move |path| {
                    future::ready(path.filename().is_some_and(&is_unwanted))
                });
                store.delete_stream(paths.boxed()).try_for_each(|_| future::ok(())).await
            })
        };
        match delete_by(&self.store).await? {
            Ok(()) => Ok(()),
            Err(_) => Ok(delete_by(&self.place.singly).await??),
        }
    }
}

#[cfg(test)]
mod tests;
