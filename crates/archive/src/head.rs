//! The archive's [`Head`], which says who writes it and where it ends.
//!
//! It is written twice a second, and some servers allow an object only one write a second. So it goes
//! to `head-0` and `head-1` in turn.

use futures::future::join;
use leaseflow_protocol::archive::claim::{Head, Lineage};
use object_store::path::Path;

use crate::error::{Error, unless_lost};
use crate::layout::Name;
use crate::objects::Archive;
use crate::place::Copies;

fn path(count: u64) -> Path {
    format!("head-{}", count % 2).into()
}

impl Archive {
    /// Those that can be read, the later one last.
    async fn heads(&self) -> Result<Vec<Head>, Error> {
        let (even, odd) = join(self.get_at::<Head>(path(0)), self.get_at(path(1))).await;
        let mut heads = Vec::from_iter(unless_lost(even)?.into_iter().chain(unless_lost(odd)?));
        heads.sort_by_key(|head| head.count);
        Ok(heads)
    }

    /// The latest that can be read.
    pub async fn head(&self) -> Result<Option<Head>, Error> {
        Ok(self.heads().await?.pop())
    }

    /// The same, but it fails if a later one may have been lost, and the last cuts with it.
    pub(crate) async fn sure_head(&self) -> Result<Option<Head>, Error> {
        let (has_head, mut heads) = (self.identity().await?.has_head, self.heads().await?);
        if has_head && heads.len() < 2 {
            for timeline in self.timelines().await?.into_iter().rev() {
                let Some((last, _)) = self.last_whole_cut(timeline).await? else { continue };
                let was_stopped = unless_lost(self.check(timeline, Name::End).await)?.is_some();
                if was_stopped && !heads.is_empty() {
                    break;
                }
                return Err(Error::Refused(format!(
                    "{}/head-0 or head-1 is missing or damaged, so later cuts may be too; for the \
                     last that it has, pass --to {}",
                    self.url,
                    self.name_of(timeline, last).await?.1
                )));
            }
        }
        Ok(heads.pop())
    }

    /// Stands in for the heads once both are lost: one of no keeper's at the last cut, and the time
    /// that the store would have for that cut.
    pub async fn head_at_last_cut(&self) -> Result<Option<(Head, u64)>, Error> {
        for timeline in self.timelines().await?.into_iter().rev() {
            if let Some((tick, _)) = self.last_whole_cut(timeline).await? {
                let (stored, whole_ms) = self.noted_cut(timeline, tick).await?;
                let (lineage, clock_ms) = (Lineage::default(), tick.end_ms());
                let head = Head { count: 0, lineage, clock_ms, timeline, last: Some(tick) };
                return Ok(Some((head, whole_ms.unwrap_or(stored.cut.unix_ms))));
            }
        }
        Ok(None)
    }

    /// Writes it over the one before the last. A copy that lands late may hide a later head until the
    /// next is written. It names fewer cuts than there are, as does any head before its successor.
    pub async fn put_head(&self, head: Head) -> Result<(), Error> {
        self.put_at(path(head.count), [head], Copies::Any).await
    }
}
