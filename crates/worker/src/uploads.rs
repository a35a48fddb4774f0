//! This worker's connection to the archive, and putting the engine's segments there.
//!
//! A timeline is opened only once the archive's [head](leaseflow_protocol::archive::claim) is this
//! cluster's, and a drill opens only an archive of its own. So a copy writes nothing to the live one.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use leaseflow_archive::{Archive, Error, Identity};
use leaseflow_engine::{Upload, UploadId, UploadOutcome};
use leaseflow_protocol::archive::{ArchiveRequest, Status};
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use leaseflow_protocol::time::{Archiving, Timeline};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::sleep;

use crate::archive::holding::is_own;
use crate::archive::progress::POLL_INTERVAL;
use crate::shell::ask;

const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// The keeper takes a moment to write a new timeline's first head, which is no failure.
const HEAD_WAIT_MAX: Duration = Duration::from_secs(2);

pub(crate) struct Uploads {
    store: Arc<dyn Store>,
    is_drill: bool,
    /// The last that was reached, by its URL.
    reached: Mutex<Option<(String, Archive)>>,
    inherited: OnceLock<String>,
    /// The last that was opened.
    opened: Mutex<Option<Timeline>>,
    warned: Mutex<Option<Instant>>,
    pub(crate) failures: Counter,
    pub(crate) gaps_found: Counter,
    /// The whole archive's, if this is the worker that keeps it.
    pub(crate) status: Mutex<Option<Status>>,
}

impl Uploads {
    pub(crate) fn new(store: Arc<dyn Store>, is_drill: bool) -> Self {
        let (reached, inherited, opened, warned, failures, gaps_found, status) = Default::default();
        Self { store, is_drill, reached, inherited, opened, warned, failures, gaps_found, status }
    }

    /// The URL of the last archive that this worker has used, in any incarnation of its store.
    pub(crate) fn last_url(&self) -> Option<String> {
        self.reached.lock().as_ref().map(|(url, _)| url).or(self.inherited.get()).cloned()
    }

    pub(crate) fn inherit(&self, former: &Self) {
        former.last_url().into_iter().for_each(|url| drop(self.inherited.set(url)));
    }

    /// With no check that it is there, or that this cluster may write it.
    pub(crate) async fn reach(&self, archiving: &Archiving) -> Result<Archive, Error> {
        self.reach_at(&archiving.url, &archiving.owner).await
    }

    pub(crate) async fn reach_at(&self, url: &str, owner: &str) -> Result<Archive, Error> {
        if let Some((_, archive)) = self.reached.lock().as_ref().filter(|it| it.0 == *url) {
            return Ok(archive.clone());
        }
        let archive = Archive::connect(url, owner).await?;
        *self.reached.lock() = Some((url.to_owned(), archive.clone()));
        Ok(archive)
    }

    pub(crate) async fn open(&self, archiving: &Archiving) -> Result<Archive, Error> {
        let (archive, began) = (self.reach(archiving).await?, Instant::now());
        while *self.opened.lock() != Some(archiving.timeline) {
            let identity = archive.identity().await?;
            self.check_may_write(&identity)?;
            if self.is_claimed(&archive, &identity, archiving.timeline).await? {
                *self.opened.lock() = Some(archiving.timeline);
            } else if began.elapsed() < HEAD_WAIT_MAX {
                sleep(POLL_INTERVAL).await;
            } else {
                let why = "this cluster has yet to see that no copy of it writes there";
                return Err(Error::Unavailable(why.to_owned()));
            }
        }
        Ok(archive)
    }

    pub(crate) fn check_may_write(&self, identity: &Identity) -> Result<(), Error> {
        if self.is_drill && !identity.is_drill {
            return Err(Error::Refused(
                "a drill leaves the live cluster's archive alone; for one of its own, run \
                 `leaseflow archive stop`, and start one in a new place"
                    .to_owned(),
            ));
        }
        Ok(())
    }

    async fn is_claimed(
        &self,
        archive: &Archive,
        identity: &Identity,
        timeline: Timeline,
    ) -> Result<bool, Error> {
        let Some(head) = archive.head().await? else { return Ok(!identity.has_head) };
        let status = Request::Meta(MetaRequest::Archive(ArchiveRequest::Status));
        let Reply::Archive(now) = ask(self.store.as_ref(), status).await else { return Ok(false) };
        Ok(head.timeline >= timeline && is_own(Some(&head), &now))
    }

    pub(crate) async fn put(&self, upload: Upload) -> UploadOutcome {
        let UploadId { timeline, tick, tenure } = upload.id;
        let put = async {
            let archive = self.open(&upload.archive).await?;
            let (bytes, transactions) = (upload.size_bytes(), || upload.into_transactions());
            archive.put_segment(timeline, (tick, tenure), bytes, transactions).await
        };
        let stored = put.await.inspect_err(|error| self.note_failure(error));
        stored.map_or(UploadOutcome::Failed, |portions| UploadOutcome::Stored { portions })
    }

    pub(crate) fn note_failure(&self, error: &Error) {
        self.warn("commits are not being archived", error);
    }

    pub(crate) fn warn(&self, effect: &str, error: &Error) {
        self.failures.inc();
        let mut warned = self.warned.lock();
        if warned.is_none_or(|warned| warned.elapsed() >= WARNING_INTERVAL) {
            *warned = Some(Instant::now());
            tracing::warn!("{effect}: {error}");
        }
    }
}
