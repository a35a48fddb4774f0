//! Digests of a log's last entries, by which a [fork](crate::rollback::forks) is found.

use std::io;

use openraft::LogIdOptionExt;

use super::latest::Latest;
use super::{Log, PAGE_BYTES};
use crate::consensus::LogId;
use crate::fingerprint::{Digests, Fingerprint};

/// More than a leader logs without a quorum.
pub(crate) const SHOWN_MAX: usize = 16;

impl Log {
    /// For a log that has just been opened.
    pub(crate) fn read_fingerprints(&self) -> io::Result<()> {
        let (header, mut latest) = (self.header(), Latest::default());
        let end = header.last.next_index();
        let mut next = header.purged.next_index().max(end.saturating_sub(SHOWN_MAX as u64));
        while next < end
            && let page @ [.., last] = &self.disk.entries(self.group, next..end, PAGE_BYTES)?[..]
        {
            page.iter().for_each(|entry| latest.push(entry));
            next = last.log_id.index + 1;
        }
        self.state.lock().fingerprints = latest;
        Ok(())
    }

    pub(crate) fn last_fingerprints(&self) -> Vec<Fingerprint> {
        let latest = &self.state.lock().fingerprints.0;
        latest.range(latest.len().saturating_sub(SHOWN_MAX)..).copied().collect()
    }

    /// Of the entries after `last`, or as many of the latest as it has in memory.
    pub(crate) fn digests_after(&self, last: Option<LogId>) -> Digests {
        let latest = &self.state.lock().fingerprints.0;
        Digests::of(&Vec::from_iter(latest.iter().filter(|it| Some(it.id) > last).copied()))
    }

    /// Of the last entry that is known to be committed, unless the log has gone far past that.
    pub(crate) fn committed_fingerprint(&self) -> Option<Fingerprint> {
        let state = self.state.lock();
        state.fingerprints.0.iter().rfind(|it| Some(it.id) == state.header.committed).copied()
    }

    /// Of some of its entries at the same indexes as `theirs`, which are in order. The last that has
    /// the same id is among them, though long entries leave room for few in a page.
    pub(crate) async fn fingerprints_beside(
        &self,
        theirs: &[Fingerprint],
    ) -> io::Result<Vec<Fingerprint>> {
        let Some((first, last)) = theirs.first().zip(theirs.last()) else { return Ok(Vec::new()) };
        let mut own = self.fingerprints(first.id.index, last.id.index).await?;
        for Fingerprint { id, .. } in theirs.iter().rev() {
            if own.iter().all(|own| own.id.index != id.index) {
                own.extend(self.fingerprints(id.index, id.index).await?);
            }
            if own.iter().any(|own| own.id == *id) {
                break;
            }
        }
        Ok(own)
    }

    /// Of some of the entries from `first` to `last`, if it has any.
    pub(crate) async fn fingerprints(&self, first: u64, last: u64) -> io::Result<Vec<Fingerprint>> {
        let latest = self.last_fingerprints();
        if latest.first().is_some_and(|oldest| oldest.id.index <= last) {
            return Ok(latest);
        }
        Ok(self.page(first..last.saturating_add(1)).await?.iter().map(Fingerprint::of).collect())
    }
}
