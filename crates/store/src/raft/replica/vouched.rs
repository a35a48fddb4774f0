//! Starting a replica whose marker vouches for its disk.
//!
//! It waits for no peer that is down. But the marker may have been restored along with the disk, so
//! it still takes a floor from the peers that answer, and gives the most advanced time to lead.

use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Replica;
use crate::startup::{self, Floor, Obstacle, Startup};

/// The peer that is ahead may never be able to lead, and most likely the marker is right.
const DEFERENCE_MAX: Duration = Duration::from_secs(15);
/// The same, once that peer has stopped answering.
const SILENCE_MAX: Duration = Duration::from_secs(5);
const ASKING_INTERVAL: Duration = Duration::from_millis(500);

impl Replica {
    /// Whether its disk has all that its marker says it had, and no peer has shown both to be old.
    pub(super) fn is_vouched_for(&self) -> bool {
        self.mark.is_some_and(|mark| self.log.header().hard_state().covers(&mark))
            && self.context.is_marker_stale.get() != Some(&true)
    }

    /// Makes it safe to follow a leader, or says that the marker is not to be believed.
    pub(super) async fn start_on_marker(&self) -> io::Result<bool> {
        self.set_startup(Startup::Waiting(Obstacle::Awaiting(Vec::new())));
        let (is_stale, reports) =
            futures::join!(self.context.is_marker_stale.wait(), self.gather_reports());
        if *is_stale {
            return Ok(false);
        }
        let mut reports = reports?;
        if reports.len() == 1 {
            // Some peer has answered since.
            reports = self.gather_reports().await?;
        }
        let (highest, own) = (startup::highest(&reports), self.log.header().hard_state());
        self.log.trust().await?;
        if highest.leadership > own.leadership() {
            self.log.raise_vote(highest.leadership).await?;
        }
        let is_behind = own.position < highest.position;
        self.set_startup(if is_behind {
            Startup::CatchingUp(highest, None)
        } else {
            Startup::Voting
        });
        Ok(true)
    }

    pub(super) async fn defer_to_peers(&self) -> io::Result<()> {
        if let Startup::CatchingUp(floor, _) = self.startup() {
            tokio::select! {
                biased;
                reached = self.reach(floor) => reached?,
                silent = self.until_no_peer_shows(floor) => silent?,
                () = sleep(DEFERENCE_MAX) => {}
            }
            self.set_startup(Startup::Voting);
        }
        Ok(())
    }

    async fn until_no_peer_shows(&self, floor: Floor) -> io::Result<()> {
        let mut shown_at = Instant::now();
        while shown_at.elapsed() < SILENCE_MAX {
            sleep(ASKING_INTERVAL).await;
            if startup::highest(&self.gather_reports().await?).position >= floor.position {
                shown_at = Instant::now();
            }
        }
        Ok(())
    }
}
