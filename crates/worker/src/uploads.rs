//! This worker's connection to the archive, and putting the engine's segments there.

use std::time::{Duration, Instant};

use leaseflow_archive::{Archive, Error};
use leaseflow_engine::{Upload, UploadId};
use leaseflow_protocol::archive::Status;
use leaseflow_protocol::time::Archiving;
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
    pub(crate) async fn open(
        &self,
        Archiving { url, owner, .. }: &Archiving,
    ) -> Result<Archive, Error> {
        if let Some((_, archive)) = self.opened.lock().as_ref().filter(|(opened, _)| opened == url)
        {
            return Ok(archive.clone());
        }
        let archive = Archive::open_as(url, owner).await?;
        *self.opened.lock() = Some((url.clone(), archive.clone()));
        Ok(archive)
    }

    /// Says whether it succeeded.
    pub(crate) async fn put(&self, upload: Upload) -> bool {
        let UploadId { timeline, tick, tenure } = upload.id;
        let put = async {
            let archive = self.open(&upload.archive).await?;
            let transactions = upload.into_transactions();
            archive.put_segment(timeline, (tick, tenure), transactions).await
        };
        put.await.inspect_err(|error| self.note_failure(error)).is_ok()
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
