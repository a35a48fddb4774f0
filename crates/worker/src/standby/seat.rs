//! Showing that this is the standby, and no copy of it, by keeping its [`Seat`].

use std::convert::Infallible;
use std::time::Duration;

use leaseflow_archive::Error;
use leaseflow_promotion::{PULSE_INTERVAL_MS, Seat, Seating};
use leaseflow_protocol::FencingToken;
use leaseflow_protocol::load::LoadStage;
use leaseflow_protocol::standby::Followed;
use tokio::time::{Instant, sleep};

use super::source::Source;
use crate::archive::progress::POLL_INTERVAL;
use crate::inbox::Standing;
use crate::shell::Shell;

const DRILL: &str = "a drill's copy is never promoted, since that would stop the live primary; \
                     to rehearse, restore the archive into a new cluster";
const COPY: &str = "this is a copy of a standby that still runs, and promoting it would stop the \
                    live primary; promote that one, or stop it first";

struct Watch<'a> {
    source: &'a Source<'a>,
    seat: Seat,
    origin: Instant,
}

impl<'a> Watch<'a> {
    fn new(source: &'a Source<'a>) -> Self {
        let incarnation = source.shell.store.incarnation().map_or(0, |it| it.0);
        Self { source, seat: Seat::new(incarnation), origin: Instant::now() }
    }

    async fn sit(&mut self) -> Result<Seating, Error> {
        let (archive, cluster) = (&self.source.archive, &self.source.shell.config.cluster_id);
        let now_ms = self.origin.elapsed().as_millis() as u64;
        let seating = self.seat.observe(now_ms, archive.seat(cluster).await?.as_deref());
        if seating == Seating::Ours {
            archive.put_seat(cluster, self.seat.entry(rand::random())).await?;
        }
        Ok(seating)
    }
}

/// A standby that may only read the archive can follow it, so a failure here is no trouble.
pub(super) async fn keep(source: &Source<'_>) -> Infallible {
    let mut watch = Watch::new(source);
    loop {
        if let Err(error) = watch.sit().await {
            tracing::debug!("the standby cannot keep its seat: {error}");
        }
        sleep(Duration::from_millis(PULSE_INTERVAL_MS)).await;
    }
}

/// A copy from before the promotion has the standby's claim too. So the oldest worker of one that was
/// promoted keeps the seat, until that archive is deleted.
pub(super) async fn keep_once_promoted(shell: &Shell) {
    let duty = |Standing { view, tenure, .. }: &Standing| {
        let load = view
            .load
            .as_deref()
            .filter(|it| it.stage == LoadStage::Ended && !shell.config.is_drill)?;
        Followed::of(load).filter(|_| view.live().next().map(|it| it.tenure) == *tenure)
    };
    let mut standing = shell.standing.subscribe();
    let due = standing.wait_for(|now| duty(now).is_some()).await;
    let Some(followed) = due.ok().and_then(|now| duty(&now)) else { return };
    while let Err(Error::Unavailable(_)) = sit_on(shell, &followed).await {
        sleep(Duration::from_millis(PULSE_INTERVAL_MS)).await;
    }
}

async fn sit_on(shell: &Shell, followed: &Followed) -> Result<Infallible, Error> {
    let source = Source::open(shell, followed, FencingToken::default()).await?;
    let mut watch = Watch::new(&source);
    loop {
        watch.sit().await?;
        sleep(Duration::from_millis(PULSE_INTERVAL_MS)).await;
    }
}

/// Fails if this is a copy, or may not write to the archive.
pub(super) async fn take(source: &Source<'_>) -> Result<(), Error> {
    if source.shell.config.is_drill {
        return Err(Error::Refused(DRILL.to_owned()));
    }
    let mut watch = Watch::new(source);
    loop {
        match watch.sit().await? {
            Seating::Ours => return Ok(()),
            Seating::Taken => return Err(Error::Refused(COPY.to_owned())),
            Seating::Unsettled => sleep(POLL_INTERVAL).await,
        }
    }
}
