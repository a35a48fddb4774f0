//! Moving bytes to and from a folder or a bucket.
//!
//! No object is too large for a slow link, and a request that hangs is given up. Long before that, a
//! bucket is [asked again](crate::hedging) if that can do no harm. A listing is whole, or fails.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt, PutMode};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::error::Error;
use crate::hedging::{LateCopy, UsualTimes};
use crate::threads::Threads;

const SILENCE_MAX: Duration = Duration::from_secs(30);
/// An upload is first given time for this rate, which eight have that share a little over 1 Mbit/s.
const FIRST_BYTES_PER_SECOND: u64 = 16_000;
const FIRST_SECONDS_MAX: u64 = 120;
/// No upload is waited for as if the link were slower than this.
const BYTES_PER_SECOND_MIN: u64 = 1000;
/// Of writes that have been sent twice, and have a copy that is still out.
const DOUBLED_MAX: usize = 16;
const FILE_CHUNK_BYTES: usize = 128 << 10;

#[derive(Debug)]
pub(crate) struct Place {
    /// It gives each request half a minute.
    pub(crate) store: Arc<dyn ObjectStore>,
    /// The same with no such limit, for objects of any size.
    pub(crate) untimed: Arc<dyn ObjectStore>,
    /// The same, deleting with a request for each object. Some servers have no other way.
    pub(crate) singly: Arc<dyn ObjectStore>,
    pub(crate) folder: Option<PathBuf>,
    /// They make every call to it.
    pub(crate) threads: Threads,
    /// An upload's progress cannot be seen, so its time is doubled whenever that runs out, and halved
    /// whenever a quarter is enough.
    pub(crate) upload_seconds: AtomicU64,
    pub(crate) doubled: Arc<Semaphore>,
    pub(crate) writes: UsualTimes,
    /// Until their first byte.
    pub(crate) reads: UsualTimes,
}

/// How often a write may be sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Copies {
    /// One that landed late could replace a newer object.
    One,
    /// It does no harm whenever it lands, and a later write mends an object that it spoils.
    Any,
    /// Every copy has the same bytes, and none replaces an object that has them. Broken off as it did
    /// so, it could leave a server such as MinIO with half of each.
    Same,
}

async fn within<T>(
    limit: Duration,
    path: &Path,
    work: impl Future<Output = T>,
) -> Result<T, Error> {
    let late = |_| Error::Unavailable(format!("{path} got no answer in {} s", limit.as_secs()));
    timeout(limit, work).await.map_err(late)
}

/// An object's bytes, as they come.
pub(crate) struct Download {
    pub(crate) size_bytes: u64,
    path: Path,
    chunks: BoxStream<'static, Result<Bytes, Error>>,
    chunk: Bytes,
}

impl Download {
    /// Adds the next bytes to `buffer`, until it has `length`.
    pub(crate) async fn fill(&mut self, buffer: &mut Vec<u8>, length: usize) -> Result<(), Error> {
        let reserved = buffer.try_reserve_exact(length - buffer.len());
        reserved.map_err(|error| Error::Unavailable(format!("{}: {error}", self.path)))?;
        while buffer.len() < length {
            if self.chunk.is_empty() {
                let chunk = within(SILENCE_MAX, &self.path, self.chunks.try_next()).await??;
                let short = || Error::Unavailable(format!("{} broke off", self.path));
                self.chunk = chunk.ok_or_else(short)?;
            }
            let bytes = self.chunk.len().min(length - buffer.len());
            buffer.extend_from_slice(&self.chunk.split_to(bytes));
        }
        Ok(())
    }
}

/// The library would take a thread's turn for each 8 KiB.
fn chunks_of(
    threads: Threads,
    file: fs::File,
    range: Range<u64>,
) -> BoxStream<'static, Result<Bytes, Error>> {
    let (file, end) = (Arc::new(file), range.end);
    let read = move |start: u64| {
        let (threads, file) = (threads.clone(), file.clone());
        async move {
            let mut chunk = vec![0; FILE_CHUNK_BYTES.min((end - start) as usize)];
            let read = threads
                .compute(move || file.read_exact_at(&mut chunk, start).map(|()| chunk.into()));
            read.await?.map_err(|error| Error::Unavailable(error.to_string()))
        }
    };
    stream::iter(range.step_by(FILE_CHUNK_BYTES)).then(read).boxed()
}

impl Place {
    pub(crate) fn of(store: Arc<dyn ObjectStore>) -> Self {
        let upload_seconds = SILENCE_MAX.as_secs().into();
        Self {
            untimed: store.clone(),
            singly: store.clone(),
            store,
            folder: None,
            threads: Threads::default(),
            upload_seconds,
            doubled: Arc::new(Semaphore::new(DOUBLED_MAX)),
            writes: UsualTimes::default(),
            reads: UsualTimes::default(),
        }
    }

    /// A call to a folder that hangs keeps its thread, and another would hang too.
    fn is_hedged(&self) -> bool {
        self.folder.is_none()
    }

    pub(crate) async fn get(
        self: Arc<Self>,
        path: Path,
        range: Option<Range<u64>>,
    ) -> Result<Option<Bytes>, Error> {
        let Some(mut download) = self.download(path, range).await? else { return Ok(None) };
        let mut bytes = Vec::new();
        download.fill(&mut bytes, download.size_bytes as usize).await?;
        Ok(Some(bytes.into()))
    }

    /// Begins to fetch an object, or a range of it.
    pub(crate) async fn download(
        &self,
        path: Path,
        range: Option<Range<u64>>,
    ) -> Result<Option<Download>, Error> {
        let get = || {
            let get = self.untimed.get_opts(&path, GetOptions::new().with_range(range.clone()));
            get.map(|found| match found {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(Some),
            })
        };
        let get = match self.is_hedged() {
            true => self.reads.hedge(0, LateCopy::Replaced, get).left_future(),
            false => get().right_future(),
        };
        let Some(found) = within(SILENCE_MAX, &path, get).await?? else { return Ok(None) };
        let size_bytes = found.range.end - found.range.start;
        let chunks = match found.payload {
            GetResultPayload::File(file, _) => chunks_of(self.threads.clone(), file, found.range),
            GetResultPayload::Stream(chunks) => chunks.err_into().boxed(),
        };
        Ok(Some(Download { size_bytes, path, chunks, chunk: Bytes::new() }))
    }

    pub(crate) async fn put(
        self: Arc<Self>,
        path: Path,
        bytes: Vec<u8>,
        copies: Copies,
    ) -> Result<(), Error> {
        let bytes = Bytes::from(bytes);
        let seconds_at = |rate| SILENCE_MAX.as_secs() + bytes.len() as u64 / rate;
        let first = seconds_at(FIRST_BYTES_PER_SECOND).min(FIRST_SECONDS_MAX);
        let seconds =
            self.upload_seconds.load(Relaxed).clamp(first, seconds_at(BYTES_PER_SECOND_MIN));
        let limit = Duration::from_secs(seconds);
        let put = || {
            let (place, path, bytes) = (self.clone(), path.clone(), bytes.clone());
            async move { within(limit, &path, place.put_copy(&path, bytes, copies)).await? }
        };
        // The copy that loses is left to finish, and the write keeps its turn until then.
        let (is_sent, turn) = (AtomicBool::new(false), Arc::new(OnceLock::new()));
        let detached = || async {
            if is_sent.swap(true, Relaxed) && turn.get().is_none() {
                turn.set(self.doubled.clone().acquire_owned().await).ok();
            }
            let turn = turn.clone();
            let ended = tokio::spawn(put().inspect(move |_| drop(turn)));
            ended.await.map_err(|it| Error::Unavailable(it.to_string()))?
        };
        let began = Instant::now();
        let answer = match copies != Copies::One && self.is_hedged() {
            true => self.writes.hedge(bytes.len(), LateCopy::Awaited, detached).await,
            false => put().await,
        };
        if answer.is_err() && began.elapsed() >= limit {
            self.upload_seconds.fetch_max(2 * seconds, Relaxed);
        } else if answer.is_ok() && began.elapsed() < limit / 4 && seconds > first {
            // A smaller object was given less time, and says nothing of the rest.
            self.upload_seconds.compare_exchange(seconds, seconds / 2, Relaxed, Relaxed).ok();
        }
        answer
    }

    /// A folder replaces an object in one step. In a bucket, only one that differs is replaced.
    async fn put_copy(
        self: Arc<Self>,
        path: &Path,
        bytes: Bytes,
        copies: Copies,
    ) -> Result<(), Error> {
        if copies == Copies::Same && self.folder.is_none() {
            match self.untimed.put_opts(path, bytes.clone().into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => {}
                created => return Ok(created.map(drop)?),
            }
            match self.clone().get(path.clone(), None).await? {
                Some(found) if found == bytes => return Ok(()),
                Some(_) => {}
                None => return Err(Error::Unavailable(format!("{path} is being written"))),
            }
        }
        Ok(self.untimed.put(path, bytes.into()).await.map(drop)?)
    }

    /// The names of what is directly in a folder.
    pub(crate) async fn list(self: Arc<Self>, folder: Path) -> Result<Vec<String>, Error> {
        let Some(root) = &self.folder else {
            let listed = self.store.list_with_delimiter(Some(&folder)).await?;
            let paths = listed.objects.iter().map(|it| &it.location).chain(&listed.common_prefixes);
            return Ok(paths.filter_map(|path| Some(path.filename()?.to_owned())).collect());
        };
        // The library leaves out any entry that it fails to `stat`.
        let folder = root.join(folder.as_ref());
        self.threads
            .compute(move || {
                let name =
                    |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().display().to_string());
                let names = match fs::read_dir(&folder) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
                    entries => entries.and_then(|entries| entries.map(name).collect()),
                };
                names.map_err(|error| Error::Unavailable(format!("{}: {error}", folder.display())))
            })
            .await?
    }
}

#[cfg(test)]
mod tests {
    use object_store::chunked::ChunkedStore;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_object_that_takes_minutes_gets_through_and_a_small_one_that_hangs_is_given_up() {
        let slow = ThrottleConfig {
            wait_put_per_call: Duration::from_secs(200),
            wait_get_per_byte: Duration::from_micros(200),
            ..ThrottleConfig::default()
        };
        let store = ThrottledStore::new(ChunkedStore::new(Arc::new(InMemory::new()), 1000), slow);
        let place = Arc::new(Place::of(Arc::new(store)));
        let put =
            async |bytes| place.clone().put("a".into(), vec![7; bytes], Copies::Any).await.is_ok();
        for succeeds in [false, false, true, true] {
            assert_eq!(put(1 << 20).await, succeeds);
        }
        assert!(!put(100).await);
        assert_eq!(place.get("a".into(), None).await, Ok(Some(vec![7; 1 << 20].into())));
    }

    #[tokio::test]
    async fn a_second_copy_leaves_a_whole_object_alone_and_mends_a_damaged_one() {
        let (store, path) = (Arc::new(InMemory::new()), Path::from("a"));
        let place = Arc::new(Place::of(store.clone()));
        let put = async || {
            place.clone().put(path.clone(), vec![7], Copies::Same).await.unwrap();
            store.head(&path).await.unwrap().e_tag
        };
        assert_eq!(put().await, put().await);
        store.put(&path, vec![8].into()).await.unwrap();
        put().await;
        assert_eq!(place.get(path, None).await, Ok(Some(vec![7].into())));
    }

    #[tokio::test(start_paused = true)]
    async fn only_so_many_copies_that_have_lost_are_left_running() {
        let store = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let (place, wait) = (Arc::new(Place::of(store.clone())), Duration::from_secs(25));
        place.clone().put("quick".into(), vec![7], Copies::Same).await.unwrap();
        store.config_mut(|config| config.wait_put_per_call = wait);
        let put = |name: usize| place.clone().put(name.to_string().into(), vec![7], Copies::Same);
        let puts = Vec::from_iter((0..3 * DOUBLED_MAX).map(put).map(tokio::spawn));
        tokio::time::sleep(wait / 100).await;
        store.config_mut(|config| config.wait_put_per_call = Duration::ZERO);
        tokio::time::sleep(wait / 2).await;
        assert_eq!(puts.iter().filter(|put| put.is_finished()).count(), DOUBLED_MAX);
        for put in puts {
            put.await.unwrap().unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_loses_to_its_copy_is_not_broken_off() {
        let wait = Duration::from_secs(10);
        let slow = ThrottleConfig { wait_put_per_call: wait, ..ThrottleConfig::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), slow));
        let (place, began) = (Arc::new(Place::of(store.clone())), Instant::now());
        let put = tokio::spawn(place.clone().put("a".into(), vec![7], Copies::Any));
        tokio::time::sleep(wait / 100).await;
        store.config_mut(|config| config.wait_put_per_call = Duration::ZERO);
        put.await.unwrap().unwrap();
        assert!(began.elapsed() < wait);
        store.delete(&"a".into()).await.unwrap();
        tokio::time::sleep(wait).await;
        assert_eq!(place.get("a".into(), None).await, Ok(Some(vec![7].into())));
    }
}
