//! Reading part of a peer's log, whether or not that peer leads, or has even started Raft.
//!
//! A path with a wrong MTU passes only small packets. So a page can also be sent in *pieces*, each only
//! once the last has arrived, which leaves TCP nothing to fill a packet with.

use std::io;
use std::time::Duration;

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use crate::codec::{FRAME_BYTES_MAX, decode, encode};
use crate::consensus::{Entry, LogId, version_of};
use crate::net::{Connection, Purpose, Service, within};
use crate::raft::log::Log;
use crate::raft::peer::{DISK_TIMEOUT, Peers};
use crate::shape::NodeIndex;

/// With all its headers, it fits the least MTU that IPv6 allows.
const PIECE_BYTES: usize = 1024;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Delivery {
    Whole,
    InPieces,
}

/// A page of a log, and where that log ended meanwhile.
#[derive(Serialize, Deserialize)]
pub(crate) struct Excerpt {
    pub previous: Option<LogId>,
    pub entries: Vec<Entry>,
    pub last: Option<LogId>,
}

impl Excerpt {
    /// Raft takes this for granted.
    fn is_in_order(&self, start: u64) -> bool {
        let mut before = self.previous;
        before.is_none_or(|id| id.index < start)
            && self.entries.iter().all(|entry| {
                let follows =
                    Some(entry.log_id) > before && entry.log_id.index == before.next_index();
                before = Some(entry.log_id);
                follows
            })
            && before <= self.last
    }
}

impl Peers {
    /// From index `start`, or from the end if that comes first. `None` if those entries were dropped.
    pub(crate) async fn excerpt(
        &self,
        node: NodeIndex,
        start: u64,
        delivery: Delivery,
    ) -> io::Result<Option<Excerpt>> {
        let purpose = Purpose::Replica(self.group, Service::Excerpt);
        let mut peer = self.directory.dial(node, purpose).await?;
        let silence_max = self.directory.patience(node, DISK_TIMEOUT);
        within(silence_max, peer.send(&(start, delivery))).await?;
        let excerpt = match delivery {
            Delivery::Whole => receive_whole(peer, silence_max).await?,
            Delivery::InPieces => receive_pieces(peer, silence_max).await?,
        };
        if excerpt.as_ref().is_some_and(|excerpt| !excerpt.is_in_order(start)) {
            return Err(io::Error::other("a peer's entries are out of order"));
        }
        self.directory.check_storable(version_of(excerpt.iter().flat_map(|it| &it.entries)))?;
        Ok(excerpt)
    }
}

async fn receive_whole(mut peer: Connection, silence_max: Duration) -> io::Result<Option<Excerpt>> {
    loop {
        if let Some(excerpt) = within(silence_max, peer.reader.next_or_part()).await? {
            return Ok(excerpt);
        }
    }
}

async fn receive_pieces(
    mut peer: Connection,
    silence_max: Duration,
) -> io::Result<Option<Excerpt>> {
    let mut encoded = Vec::new();
    while encoded.len() <= FRAME_BYTES_MAX {
        let piece: Vec<u8> = within(silence_max, peer.receive()).await?;
        if piece.is_empty() {
            return decode(&encoded);
        }
        encoded.extend(piece);
        within(silence_max, peer.send(&())).await?;
    }
    Err(io::Error::other("a peer's page is longer than any can be"))
}

pub(crate) async fn serve(mut caller: Connection, log: &Log) -> io::Result<()> {
    let (start, delivery): (u64, Delivery) = caller.receive().await?;
    let excerpt = caller.while_open(read(log, start)).await?;
    if delivery == Delivery::Whole {
        return caller.send(&excerpt).await;
    }
    for piece in encode(&excerpt).chunks(PIECE_BYTES) {
        caller.send(&piece).await?;
        caller.receive::<()>().await?;
    }
    caller.send(&Vec::<u8>::new()).await
}

async fn read(log: &Log, start: u64) -> io::Result<Option<Excerpt>> {
    let header = log.header();
    let (first, start) = (header.purged.next_index(), start.min(header.last.next_index()));
    if start < first {
        return Ok(None);
    }
    let before = if start > first { log.page(start - 1..start).await? } else { Vec::new() };
    let previous = before.first().map(|entry| entry.log_id).or(header.purged);
    let entries = log.page(start..u64::MAX).await?;
    if log.header() != header {
        return Err(io::Error::other("this log changed while it was read"));
    }
    Ok(Some(Excerpt { previous, entries, last: header.last }))
}
