//! Remembering how far a log is committed, so that a peer that has forgotten that is found out.
//!
//! Raft has no need of it, and is never told it. It goes to the marker before the entry is applied, and
//! to the disk with the next write, or once the log is idle. Unless every voter has an entry, a quorum
//! saves it [before the answer](crate::rollback::second_round).

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::sleep;

use super::Log;
use crate::consensus::{HardState, LogId};
use crate::storage::Header;

/// A power cut forgets the commits of up to twice this, and a sync, unless they were asked to be saved.
const IDLE_MAX: Duration = Duration::from_millis(100);

impl Log {
    pub(super) fn record_commit(&self, committed: Option<LogId>) -> io::Result<()> {
        {
            let mut state = self.state.lock();
            // Raft commits old entries again after each start.
            if committed <= state.header.committed {
                return Ok(());
            }
            state.header.committed = committed;
        }
        self.advanced.notify_waiters();
        let Some(marking) = &self.marking else { return Ok(()) };
        let (marker, marks) = &mut *marking.lock();
        let Some(mark) = marks.get_mut(&self.group) else { return Ok(()) };
        mark.committed = committed;
        marker.write(marks)
    }

    /// For a log that has just been opened. The mark may be another disk's, but one leader has one log.
    pub(crate) fn recall_commit(&self, mark: HardState) {
        let header = &mut self.state.lock().header;
        if let Some((committed, last)) = mark.committed.zip(header.last)
            && committed.leader_id == last.leader_id
            && header.hard_state().covers(&mark)
        {
            header.committed = header.committed.max(Some(committed.min(last)));
        }
    }

    /// Returns once the disk has `entry`, and shows that it is committed, as the caller knows it to be.
    pub(crate) async fn save_commit(&self, entry: LogId) -> io::Result<()> {
        loop {
            let advanced = self.advanced.notified();
            if self.is_known_to_have(entry) {
                break;
            }
            advanced.await;
        }
        self.record_commit(Some(entry))?;
        let is_queued = self.state.lock().saved_commit >= Some(entry);
        if is_queued {
            self.hard_state().await.map(drop)
        } else {
            self.change_durably(|_| ()).await
        }
    }

    /// Whether it has another entry at the index of `id`, and knows that entry to be committed.
    pub(crate) fn has_committed_instead(&self, id: LogId) -> bool {
        let state = self.state.lock();
        let Header { purged, last, committed, .. } = state.header;
        let own = |index: u64| {
            let kept = last.filter(|last| (purged.next_index()..=last.index).contains(&index));
            kept.map(|last| state.index.id_at(index, last))
        };
        // While a snapshot is being installed, the log may still have the entries that lost to it.
        committed.is_some_and(|it| id.index <= it.index && own(it.index) == Some(it))
            && own(id.index).is_some_and(|own| own != id)
    }

    /// For an entry that is committed. One leader has one log.
    fn is_known_to_have(&self, entry: LogId) -> bool {
        let Header { last, committed, .. } = self.header();
        last >= Some(entry)
            && (committed >= Some(entry) || last.is_some_and(|it| it.leader_id == entry.leader_id))
    }

    pub(crate) async fn save_commits_when_idle(&self) -> io::Result<Infallible> {
        loop {
            let known = self.header().committed;
            sleep(IDLE_MAX).await;
            if self.state.lock().saved_commit < known {
                self.change_durably(|_| ()).await?;
            }
        }
    }
}
