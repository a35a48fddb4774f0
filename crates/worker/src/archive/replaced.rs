//! Where the past of a primary ends, once its standby has been promoted.
//!
//! Such a cluster goes on making empty cuts with the present date. A reader that took those for the
//! state at that date would lack all that the standby has committed since.

use leaseflow_archive::{Archive, Name, StoredCut, unless_lost};
use leaseflow_promotion::SILENCE_MS_MAX;
use leaseflow_protocol::load::REPLACED;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::Answer;
use leaseflow_protocol::time::{Tick, Timeline};

use super::feed::if_on;
use super::progress::current;
use crate::shell::Shell;

#[derive(Clone, Copy)]
pub(super) struct End {
    /// The cut that has every commit of this cluster, once it has been named.
    pub last: Option<(Timeline, Tick)>,
    /// The standby had not opened by this date.
    pub alone_until_ms: u64,
}

impl End {
    /// `None` while this cluster is the primary. Fails if it cannot tell, as its lease has lapsed.
    pub(super) async fn of(shell: &Shell, archive: &Archive) -> Result<Option<Self>, Problem> {
        if !shell.is_replaced() {
            return shell.check_is_not_replaced().map(|()| None);
        }
        let timeline = if_on(current(shell).await.archiving)?.timeline;
        let (mut last, mut last_ms) = (None, None);
        if let Some(Some(Answer::Last(tick))) =
            unless_lost(archive.find(timeline, Name::Replaced).await)?
        {
            let stored = unless_lost(archive.get::<StoredCut>(timeline, Name::Cut(tick)).await)?;
            (last, last_ms) = (Some((timeline, tick)), stored.map(|it| it.cut.unix_ms));
        }
        // A standby opens once the last cut is named, or else after a silence that follows its claim.
        let given_up_ms = archive.claimed_ms().await?.map(|claimed_ms| claimed_ms + SILENCE_MS_MAX);
        let alone_until_ms = last_ms.into_iter().chain(given_up_ms).min().unwrap_or(0);
        Ok(Some(Self { last, alone_until_ms }))
    }

    /// Fails if the cut `next` is after every commit of this cluster.
    pub(super) fn check_has(&self, next: (Timeline, Tick)) -> Result<(), Problem> {
        if self.last.is_some_and(|last| next > last) { Err(refusal()) } else { Ok(()) }
    }

    /// Fails if the standby may have served by that date.
    pub(super) fn check_was_alone(&self, unix_ms: u64) -> Result<(), Problem> {
        if unix_ms > self.alone_until_ms { Err(refusal()) } else { Ok(()) }
    }
}

/// A client that is told this looks for another worker, and so follows its name to the new primary.
fn refusal() -> Problem {
    Problem::new(Code::Unavailable, REPLACED)
}
