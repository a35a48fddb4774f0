//! The archive that a standby follows, and its own store.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_archive::{Archive, Base, Error, Name, StoredCut};
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::archive::{ArchiveRequest, Cut, Progress};
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::standby::{Followed, Following, PartOf, StandbyRequest};
use leaseflow_protocol::store::{RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::time::Tick;
use leaseflow_protocol::{AfterImage, FencingToken, Key, Space, Value};
use tokio::sync::OnceCell;

use crate::archive::progress::tell;
use crate::loader;
use crate::shell::{Shell, misfit};

/// The primary's outboxes wait under this, since the standby will give their names to others.
pub(super) const SET_ASIDE: &str = "s/";
const CHECKS_AT_ONCE: usize = 8;

pub(super) struct Source<'a> {
    pub(super) shell: &'a Shell,
    pub(super) archive: Archive,
    pub(super) followed: &'a Followed,
    /// That of the first part.
    pub(super) token: FencingToken,
    /// The shards that clients have written, since their load had ended.
    pub(super) spared: BTreeSet<Shard>,
    /// Read only if needed, since the archive drops a base that is old.
    base: OnceCell<Base>,
}

impl<'a> Source<'a> {
    pub(super) async fn open(
        shell: &'a Shell,
        followed: &'a Followed,
        token: FencingToken,
    ) -> Result<Self, Error> {
        let archive = Archive::open_as(&followed.url, &followed.owner).await?;
        Ok(Self { shell, archive, followed, token, spared: BTreeSet::new(), base: OnceCell::new() })
    }

    /// The same, but it writes nothing to these shards.
    pub(super) fn sparing(self, spared: BTreeSet<Shard>) -> Self {
        Self { spared, ..self }
    }

    /// Whether a shard or the membership service knows that all was once loaded.
    pub(super) fn is_reopening(&self) -> bool {
        !self.spared.is_empty() || self.followed.opening.is_some()
    }

    pub(super) async fn following(&self) -> Following {
        self.ask(ArchiveRequest::Status).await.standby
    }

    pub(super) async fn tell(&self, request: StandbyRequest) -> Following {
        self.ask(ArchiveRequest::Standby(request)).await.standby
    }

    /// Never returns once the standby has crossed to another base. The next view ends this duty.
    pub(super) async fn ask(&self, request: ArchiveRequest) -> Progress {
        let progress = tell(self.shell, request).await;
        if self.followed.is_left_by(&progress.standby) {
            return std::future::pending().await;
        }
        progress
    }

    pub(super) async fn cut(&self, tick: Tick) -> Result<Cut, Error> {
        Ok(self.archive.get::<StoredCut>(self.followed.timeline, Name::Cut(tick)).await?.cut)
    }

    /// Tells the store that all is loaded through this cut, and gives the cut.
    pub(super) async fn reach(&self, tick: Tick) -> Result<Cut, Error> {
        let dating = self.archive.dating(self.followed.timeline, tick);
        let (cut, dating) = tokio::try_join!(self.cut(tick), dating)?;
        self.tell(StandbyRequest::Reached(dating.whole_ms)).await;
        Ok(cut)
    }

    /// The number of the base's page in this place.
    pub(super) async fn page(&self, place: u64) -> Result<u64, Error> {
        let Followed { url, timeline, after, .. } = self.followed;
        let base = self.base.get_or_try_init(|| self.archive.get(*timeline, Name::Base(*after)));
        let changed = || Error::Damaged(format!("{url}/timelines/{timeline}/bases/{after}"));
        base.await?.pages.get(place as usize).copied().ok_or_else(changed)
    }

    /// Fails unless every object of these parts is there, and whole.
    pub(super) async fn check(&self, parts: Range<u64>) -> Result<(), Error> {
        let check = |name| self.archive.check(self.followed.timeline, name);
        let check_part = |part| async move {
            match self.followed.part(part) {
                PartOf::Page(place) => {
                    check(Name::Page(self.followed.after, self.page(place).await?)).await
                }
                PartOf::Sweep => Ok(()),
                PartOf::Cut(tick) => {
                    let tenures = stream::iter(self.cut(tick).await?.tenures);
                    let segments = tenures.map(|tenure| Ok(Name::Segment(tick, tenure)));
                    segments.try_for_each_concurrent(CHECKS_AT_ONCE, check).await
                }
            }
        };
        stream::iter(parts).map(Ok).try_for_each_concurrent(CHECKS_AT_ONCE, check_part).await
    }

    pub(super) fn token_of(&self, part: u64) -> FencingToken {
        self.followed.token_of(part, self.token)
    }

    pub(super) async fn write(
        &self,
        (part, version): (u64, u32),
        writes: impl Iterator<Item = Result<(Key, Option<Value>), Problem>> + Send + 'static,
    ) -> Result<(), Problem> {
        let mut requests =
            loader::prepare(self.shell, (self.token_of(part), version), writes).await?;
        requests
            .retain(|it| !matches!(it, Request::Records(shard, _) if self.spared.contains(shard)));
        loader::write(self.shell, requests).await
    }

    /// Lets every group drop what was deleted before this part, which is the first not loaded.
    pub(super) async fn advance(&self, part: u64) -> Result<(), Problem> {
        let advance = |it| Request::Records(it, RecordRequest::AdvanceLoad(self.token_of(part)));
        loader::write(self.shell, self.shell.store.layout().shards().map(advance).collect()).await
    }

    /// Gives `take` each page of the standby's own records that have values.
    pub(super) async fn scan<Taking: Future<Output = Result<(), Problem>>>(
        &self,
        (space, prefix): (Space, &str),
        take: impl Fn(Vec<AfterImage>) -> Taking,
    ) -> Result<(), Problem> {
        let take = &take;
        let of_shard = |shard| async move {
            let mut next = Some(None);
            while let Some(cursor) = next {
                let scan = RecordRequest::Scan { space, prefix: prefix.to_owned(), cursor };
                let reply = self.shell.ask_store(Request::Records(shard, scan)).await;
                let Reply::Page { images, cursor } = reply else { return Err(misfit()) };
                take(images).await?;
                next = cursor.map(Some);
            }
            Ok(())
        };
        all_or_first_error(self.shell.store.layout().shards().map(of_shard)).await.map(drop)
    }
}
