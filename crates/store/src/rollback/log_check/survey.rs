//! Asking peers how far their logs go, and judging a candidate by that.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{LEADERLESS_MAX, WAIT_MAX};
use crate::consensus::LogId;
use crate::net::{Purpose, Service, within};
use crate::raft::peer::Peers;
use crate::rollback::startup::has_skipped;

/// What a silent peer adds to an election, at the voter and again at the candidate.
const SURVEY_TIMEOUT: Duration = Duration::from_millis(200);
/// Outlasts a round of pre-votes, so that the next need not wait again.
const SURVEY_LIFE: Duration = Duration::from_millis(500);

impl Peers {
    /// Fails if a candidate whose log ends at `position` is not to be helped yet.
    pub(crate) async fn check_candidate(&self, position: Option<LogId>) -> io::Result<()> {
        if self.log_check.state.lock().is_led() && self.last_witnessed() <= position {
            return Ok(());
        }
        self.survey().await;
        let (witnessed, mut state) = (self.last_witnessed(), self.log_check.state.lock());
        state.witnessed = witnessed;
        if state.awaits_witnesses() {
            return Err(io::Error::other("workers have not had time to show what they have seen"));
        }
        let lacks_a_commit = !state.keepers(position).is_empty();
        if !lacks_a_commit && state.logs().all(|(_, log)| log.last <= position) {
            return Ok(());
        }
        let since = *state.waiting_since.get_or_insert_with(Instant::now);
        if lacks_a_commit || since.elapsed() < WAIT_MAX {
            return Err(io::Error::other("a peer has a longer log than that candidate"));
        }
        Ok(())
    }

    /// Surveys as soon as a leader is missed. Or where dials are slow, a candidate would wait for
    /// its voter's survey and then for its own.
    pub(crate) async fn survey_ahead(&self) -> io::Result<Infallible> {
        loop {
            sleep(SURVEY_LIFE).await;
            let led_at = self.log_check.state.lock().led_at;
            if led_at.is_some_and(|at| (LEADERLESS_MAX..WAIT_MAX).contains(&at.elapsed())) {
                self.survey().await;
            }
        }
    }

    /// Unless the group has since skipped terms, as it does when an operator gives writes up.
    fn last_witnessed(&self) -> Option<LogId> {
        let term = self.log.header().hard_state().leadership().map_or(0, |it| it.term);
        self.witnessed.latest().filter(|id| !has_skipped(id.leader_id.term, term))
    }

    async fn survey(&self) {
        let mut surveyed_at = self.log_check.surveyed_at.lock().await;
        let membership = self.directory.membership(self.group);
        let others = &(&membership.voters | &membership.outgoing) - &[self.me].into();
        self.log_check.state.lock().voters.clone_from(&others);
        let slack = others.iter().map(|node| self.directory.patience(*node, Duration::ZERO)).max();
        if surveyed_at.is_some_and(|at| at.elapsed() < SURVEY_LIFE + slack.unwrap_or_default()) {
            return;
        }
        let asking = others.iter().map(async |&node| {
            let asking = self.directory.ask(node, Purpose::Replica(self.group, Service::Extent));
            if let Ok(extent) = within(self.directory.patience(node, SURVEY_TIMEOUT), asking).await
            {
                self.log_check.state.lock().shown.insert(node, (extent, Instant::now()));
            }
        });
        join_all(asking).await;
        *surveyed_at = Some(Instant::now());
    }
}
