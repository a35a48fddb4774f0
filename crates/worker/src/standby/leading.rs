//! What a standby's oldest worker does for all: releasing parts, and stopping the primary.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_archive::{Name, StoredCut};
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::{Following, Promotion, StandbyRequest};
use leaseflow_protocol::store::{RecordRequest, Request};
use leaseflow_protocol::time::Tick;
use tokio::time::{Instant, sleep};

use super::opening::{open, set_id_window};
use super::source::Source;
use crate::archive::progress::{POLL_INTERVAL, tell};

/// So many cuts are asked for by name. Beyond them a listing is cheaper.
const PROBES_MAX: usize = 16;
/// After so long with no new cut, a listing finds one that is missing, or a later timeline.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// A primary that writes no cut for so long is taken for dead.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(4);
/// The same, once it has said that it is stopping.
const STOPPING_SILENCE_MAX: Duration = Duration::from_secs(20);
pub(super) const STRANDED: &str = "the archive has a gap, which a standby cannot follow it across; \
                                   make a new standby, or restore the archive into a new cluster";

struct Releaser<'a> {
    source: &'a Source<'a>,
    following: Following,
    review_due: Instant,
    /// When there last was a new cut.
    heard: Instant,
}

pub(super) async fn release(source: &Source<'_>) -> Result<Infallible, Problem> {
    let (following, now) = (source.following().await, Instant::now());
    let mut releaser = Releaser { source, following, review_due: now, heard: now };
    while releaser.following.promotion == Promotion::Unasked {
        releaser.step().await?;
    }
    if releaser.following.promotion == Promotion::Asked {
        releaser.conclude().await?;
    }
    loop {
        let following = source.following().await;
        assert!(following.promotion > Promotion::Asked, "rule 22: no more parts are released");
        if following.loaded() >= following.released {
            open(source, following.released).await?;
            return std::future::pending().await;
        }
        sleep(POLL_INTERVAL).await;
    }
}

impl Releaser<'_> {
    async fn step(&mut self) -> Result<(), Problem> {
        let source @ Source { archive, followed, .. } = self.source;
        let (mut last, mut found) = (followed.cut_of(self.following.released), 0);
        let probe = |tick: Tick| archive.find::<StoredCut>(followed.timeline, Name::Cut(tick));
        while found < PROBES_MAX && probe(last.next()).await?.is_some() {
            (last, found) = (last.next(), found + 1);
        }
        if found > 0 {
            self.review_due = Instant::now() + REVIEW_INTERVAL;
        }
        if found == PROBES_MAX || Instant::now() >= self.review_due {
            if archive.timelines().await?.pop() > Some(followed.timeline) {
                source.tell(StandbyRequest::Trouble(STRANDED.to_owned())).await;
            }
            (last, self.review_due) = (self.listed().await?, Instant::now() + REVIEW_INTERVAL);
        }
        let parts = followed.parts_through(last);
        self.following = if parts > self.following.released {
            self.heard = Instant::now();
            source.tell(StandbyRequest::Release(parts)).await
        } else {
            sleep(POLL_INTERVAL).await;
            source.following().await
        };
        Ok(())
    }

    async fn listed(&self) -> Result<Tick, Problem> {
        let Source { archive, followed, .. } = self.source;
        let last = archive.last_cut(followed.timeline).await?;
        let gone = || format!("{} is not mounted, or has dropped what is followed", followed.url);
        Ok(last.ok_or_else(|| Problem::new(Code::Unavailable, gone()))?.0.max(followed.good_from))
    }

    async fn conclude(&mut self) -> Result<(), Problem> {
        let source @ Source { shell, archive, followed, .. } = self.source;
        // The primary is not stopped for a standby that is far behind, or stuck.
        let due = self.following.released;
        while self.following.loaded() < due {
            self.step().await?;
        }
        let name = ArchiveRequest::Name(format!("{:032x}", rand::random::<u128>()));
        archive.promote(&tell(shell, name).await.owner).await?;
        self.heard = Instant::now();
        while self.following.promotion == Promotion::Asked {
            // Taken first, so that a pause of this worker's is never taken for the primary's.
            let looked = Instant::now();
            self.step().await?;
            let answer = archive.find::<Option<Tick>>(followed.timeline, Name::Replaced).await?;
            let silence_max = if answer.is_some() { STOPPING_SILENCE_MAX } else { SILENCE_MAX };
            let (last, is_whole) = match answer.flatten() {
                Some(last) => (last, true),
                None if looked > self.heard + silence_max => (self.listed().await?, false),
                None => continue,
            };
            let parts = followed.parts_through(last);
            self.following = source.tell(StandbyRequest::Conclude { parts, is_whole }).await;
        }
        Ok(())
    }
}

/// Says how far every lane has got, and lets the store drop what the primary's has.
pub(super) async fn tidy(source: &Source<'_>) -> Result<Infallible, Problem> {
    let (Source { shell, followed, .. }, mut before) = (source, 0);
    loop {
        sleep(POLL_INTERVAL).await;
        let loaded = source.following().await.loaded();
        if loaded == before || followed.cut_of(loaded) < followed.good_from {
            continue;
        }
        let cut = source.cut(followed.cut_of(loaded)).await?;
        source.tell(StandbyRequest::Reached(cut.unix_ms)).await;
        let token = source.token_of(loaded);
        if token > source.token_of(std::mem::replace(&mut before, loaded)) {
            let advance = |shard| Request::Records(shard, RecordRequest::AdvanceLoad(token));
            join_all(shell.store.layout().shards().map(|it| shell.ask_store(advance(it)))).await;
        }
        if shell.standing.borrow().view.id_window.length_ms != cut.id_window.length_ms {
            set_id_window(shell, cut.id_window).await?;
        }
    }
}
