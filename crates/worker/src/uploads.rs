//! This worker's connection to the archive, and putting the engine's segments there.

use std::time::{Duration, Instant};

use leaseflow_archive::{Archive, Error};
use leaseflow_engine::{Upload, UploadId, UploadOutcome};
use leaseflow_protocol::archive::Status;
use leaseflow_protocol::time::Archiving;
use leaseflow_protocol::version::ClusterVersion;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;

const WARNING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Uploads {
    /// The last that was opened, by its URL.
    opened: Mutex<Option<(String, Archive)>>,
    warned: Mutex<Option<Instant>>,
    pub(crate) failures: Counter,
    /// The whole archive's, if this is the worker that keeps it.
    pub(crate) status: Mutex<Option<Status>>,
}

impl Uploads {
    pub(crate) async fn open(&self, archiving: &Archiving) -> Result<Archive, Error> {
        self.open_as(&archiving.url, &archiving.owner).await
    }

    pub(crate) async fn open_as(&self, url: &str, owner: &str) -> Result<Archive, Error> {
        if let Some((opened, archive)) = &*self.opened.lock()
            && opened == url
            && archive.owner() == owner
        {
            return Ok(archive.clone());
        }
        let archive = Archive::open_as(url, owner).await?;
        *self.opened.lock() = Some((url.to_owned(), archive.clone()));
        Ok(archive)
    }

    pub(crate) async fn put(&self, upload: Upload, version: ClusterVersion) -> UploadOutcome {
        let UploadId { timeline, tick, tenure } = upload.id;
        let put = async {
            let archive = self.open(&upload.archive).await?;
            let transactions = upload.into_transactions();
            archive.put_segment(timeline, (tick, tenure), transactions, version).await
        };
        let stored = put.await.inspect_err(|error| self.note_failure(error));
        stored.map_or(UploadOutcome::Failed, |portions| UploadOutcome::Stored { portions })
    }

    pub(crate) fn note_failure(&self, error: &Error) {
        self.failures.inc();
        let mut warned = self.warned.lock();
        if warned.is_none_or(|warned| warned.elapsed() >= WARNING_INTERVAL) {
            *warned = Some(Instant::now());
            tracing::warn!("commits go on, but are not being archived: {error}");
        }
    }
}
