//! When a node takes back the groups that it should lead: one at a time, and only while it keeps up.
//!
//! It is the node itself that decides, and says so in its reports, since its groups have different leaders.
//!
//! A slow node seems sound until it leads. So one that loses a group without having handed it over
//! *backs off*, for twice as long each time. The first wait grows with the number of workers, as does
//! the cost of losing a leader.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, mem};

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use crate::consensus::Leadership;
use crate::raft::replica::Replica;
use crate::raft::{Raft, leader_in_touch};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A replica lags if it has not applied what was committed this long ago.
const LAG_MAX: Duration = Duration::from_millis(500);
/// A leader that is not ready by then leaves the turn to another group.
const TURN_MAX: Duration = Duration::from_secs(2);
const OFFER_MEMORY: Duration = Duration::from_secs(5);

impl Replica {
    pub(crate) async fn take_back_in_turn(&self, raft: &Raft) -> io::Result<Infallible> {
        let node = &self.context.hand_backs;
        loop {
            sleep(LAG_MAX).await;
            if !self.is_ready_to_take_back() {
                continue;
            }
            let _turn = node.turn.lock().await;
            while !node.backoff.lock().is_over(self.clients()) {
                sleep(CHECK_INTERVAL).await;
            }
            self.failover.has_turn.store(true, Ordering::Relaxed);
            let mut server = raft.server_metrics();
            timeout(TURN_MAX, server.wait_until(|it| it.state == ServerState::Leader)).await.ok();
            self.failover.has_turn.store(false, Ordering::Relaxed);
            if self.leading().is_some() {
                let trial = node.backoff.lock().trial(self.clients());
                sleep(trial).await;
            }
        }
    }

    fn is_ready_to_take_back(&self) -> bool {
        self.leading().is_none() && self.is_warm() && self.context.is_to_lead(self.group)
    }

    /// Whether `leadership`, which has just ended, was given up on purpose.
    fn has_offered(&self, leadership: Leadership) -> bool {
        let offered = *self.failover.offered.lock();
        offered.is_some_and(|(it, at)| it == leadership && at.elapsed() < OFFER_MEMORY)
    }

    fn clients(&self) -> usize {
        self.context.directory.detector.clients_served(self.context.identity.index)
    }

    /// Tells its node of every sign that it could not bear another group.
    pub(crate) async fn watch_own_pace(&self, raft: &Raft) -> io::Result<Infallible> {
        let (me, backoff) = (self.context.identity.index, &self.context.hand_backs.backoff);
        let (mut due, mut led) = (None, None);
        loop {
            sleep(LAG_MAX).await;
            let (applied, committed) = {
                let metrics = raft.metrics();
                let metrics = metrics.borrow_watched();
                (metrics.last_applied, metrics.cluster_committed)
            };
            if applied < mem::replace(&mut due, committed)
                && leader_in_touch(raft, LAG_MAX).is_some()
            {
                self.context.hand_backs.record_lag(2 * LAG_MAX);
            }
            if self.context.directory.detector.is_impaired(me) {
                backoff.lock().record_impairment();
            }
            let lost = mem::replace(&mut led, self.leading()).filter(|it| Some(*it) != led);
            if lost.is_some_and(|lost| !self.has_offered(lost))
                && self.context.is_to_lead(self.group)
            {
                backoff.lock().record_loss();
            }
        }
    }
}
