//! The archive that a standby follows, and its own store.

use leaseflow_archive::{Archive, Name, StoredCut};
use leaseflow_protocol::archive::{ArchiveRequest, Cut};
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::standby::{Followed, Following, StandbyRequest};
use leaseflow_protocol::time::Tick;
use leaseflow_protocol::{FencingToken, Key, Value};

use crate::archive::progress::tell;
use crate::loader;
use crate::shell::Shell;

/// The primary's outboxes wait under this, since the standby will give their names to others.
pub(super) const SET_ASIDE: &str = "s/";

pub(super) struct Source<'a> {
    pub(super) shell: &'a Shell,
    pub(super) archive: Archive,
    pub(super) followed: &'a Followed,
    /// That of the first part.
    pub(super) token: FencingToken,
}

impl Source<'_> {
    pub(super) async fn following(&self) -> Following {
        tell(self.shell, ArchiveRequest::Status).await.standby
    }

    pub(super) async fn tell(&self, request: StandbyRequest) -> Following {
        tell(self.shell, ArchiveRequest::Standby(request)).await.standby
    }

    pub(super) async fn cut(&self, tick: Tick) -> Result<Cut, Problem> {
        Ok(self.archive.get::<StoredCut>(self.followed.timeline, Name::Cut(tick)).await?.cut)
    }

    pub(super) fn token_of(&self, part: u64) -> FencingToken {
        self.followed.token_of(part, self.token)
    }

    pub(super) async fn write(
        &self,
        (part, version): (u64, u32),
        writes: impl Iterator<Item = Result<(Key, Option<Value>), Problem>> + Send + 'static,
    ) -> Result<(), Problem> {
        let requests = loader::prepare(self.shell, (self.token_of(part), version), writes).await?;
        loader::write(self.shell, requests).await
    }
}
