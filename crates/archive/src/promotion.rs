//! The objects by which a standby takes its primary's place.

use bytes::Bytes;

use crate::error::Error;
use crate::objects::Archive;

const PROMOTED: &str = "promoted";

impl Archive {
    /// Names the standby that takes the owner's place, if any does.
    pub async fn promoted(&self) -> Result<Option<Bytes>, Error> {
        self.bytes(PROMOTED.into()).await
    }

    /// Fails if that is another than `standby`.
    pub async fn check_is_free_for(&self, standby: &str) -> Result<(), Error> {
        if self.promoted().await?.is_none_or(|promoted| promoted == standby) {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "another standby of {} has been promoted; follow its archive",
            self.url
        )))
    }

    /// Has the owner stop for good. Only the first standby to ask succeeds.
    pub async fn promote(&self, standby: &str) -> Result<(), Error> {
        self.check_owner().await?;
        self.put_first(PROMOTED, standby.into()).await?;
        self.check_is_free_for(standby).await
    }
}
