//! Sending a whole table to a replica that is too far behind for the log.
//!
//! The rows are streamed in chunks into a staged table, so neither end holds more
//! than a chunk in memory, and a transfer that breaks off changes nothing. The
//! receiver keeps saying that it is getting on, and each end gives up only on silence.
//!
//! While the group is busy the rows are paced, since they share its leader's thread, disk and link.

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use leaseflow_protocol::Value;
use leaseflow_protocol::compat::split_stamp;
use tokio::time::{Instant, sleep_until};

use super::Peers;
use super::validator::{Validator, check_term};
use crate::consensus::Vote;
use crate::net::{Connection, within};
use crate::raft::Raft;
use crate::raft::log::Log;
use crate::state_machine::{Contents, Saved, Snapshot};
use crate::storage::table::changes::Change;
use crate::storage::{Cursor, Table};
use crate::threads::blocking;

const CHUNK_BYTES: usize = 1 << 20;
/// While the log grows, which makes 64 MiB a second.
const CHUNK_INTERVAL_MIN: Duration = Duration::from_micros(15_625);
const SILENCE_MAX: Duration = Duration::from_secs(5);

/// Keys and values. An empty one ends the transfer.
type Chunk = Vec<(Value, Value)>;
/// What the receiver sends: `None` as it gets on, and its vote at the end.
type Notice = Option<Vote>;

/// Returns the receiver's vote.
pub(super) async fn send(
    mut connection: Connection,
    vote: Vote,
    snapshot: Snapshot,
    log: &Log,
) -> io::Result<Vote> {
    let Contents::Outgoing(mut rows, _) = snapshot.snapshot else {
        return Err(io::Error::other("only a replica's own snapshot can be sent"));
    };
    // The receiver may be taking another, and nothing is read for it meanwhile.
    let first = within(SILENCE_MAX, async {
        connection.send(&vote).await?;
        connection.receive::<Notice>().await
    });
    first.await?;
    let Connection { mut reader, mut writer, .. } = connection;
    let sending = async {
        let mut end = log.header().last;
        loop {
            let next_at = Instant::now() + CHUNK_INTERVAL_MIN;
            let chunk;
            (chunk, rows) = blocking(move || Ok((next_chunk(&mut rows)?, rows))).await?;
            writer.push(&chunk);
            writer.flush().await?;
            if chunk.is_empty() {
                return Ok(());
            }
            if mem::replace(&mut end, log.header().last) != end {
                sleep_until(next_at).await;
            }
        }
    };
    let listening = async {
        loop {
            if let Some(theirs) = within(SILENCE_MAX, reader.next::<Notice>()).await? {
                return check_term(theirs, vote).map(|()| theirs);
            }
        }
    };
    tokio::try_join!(biased; sending, listening).map(|((), vote)| vote)
}

fn next_chunk(rows: &mut Cursor) -> io::Result<Chunk> {
    let (mut chunk, mut bytes) = (Chunk::new(), 0);
    while bytes < CHUNK_BYTES
        && let Some((key, value)) = rows.next().transpose()?
    {
        bytes += key.len() + value.len();
        chunk.push((key.into(), value.into()));
    }
    Ok(chunk)
}

pub(crate) async fn receive(
    mut connection: Connection,
    staged: Arc<dyn Table>,
    raft: &Raft,
    peers: &Peers,
    validator: Validator,
    mut may_go_on: impl FnMut() -> io::Result<()>,
) -> io::Result<()> {
    let vote: Vote = within(SILENCE_MAX, connection.receive()).await?;
    loop {
        let chunk = within(SILENCE_MAX, async {
            connection.send::<Notice>(&None).await?;
            connection.reader.next_or_part::<Chunk>().await
        });
        let Some(chunk) = chunk.await? else { continue };
        if chunk.is_empty() {
            break;
        }
        if !chunk.is_sorted_by(|(before, _), (after, _)| before < after) {
            return Err(io::Error::other("a snapshot's rows are out of order"));
        }
        may_go_on()?;
        let table = staged.clone();
        blocking(move || {
            table.write(&mut chunk.iter().map(|(key, row)| (&**key, Change::Put(row))))
        })
        .await?;
    }
    let table = staged.clone();
    let Saved { applied: meta, history, attendance, backlogs, state } =
        blocking(move || table.flush().and_then(|()| Saved::read(table))).await?;
    validator
        .directory
        .check_storable(split_stamp(&state).map(|(version, _)| version).unwrap_or_default())?;
    let position = meta.last_log_id;
    validator.check(vote, position)?;
    history.ids().try_for_each(|id| validator.check(vote, Some(id)))?;
    peers.compare_attendance(&attendance, position).await?;
    peers.heed(backlogs.judge(peers.me, &peers.holdings().await?, position), position)?;
    let snapshot = Snapshot { meta, snapshot: Contents::Incoming(staged) };
    let response = raft.install_full_snapshot(vote, snapshot).await.map_err(io::Error::other)?;
    // openraft answers once the table is in place. The log and the marker must show it too.
    let marked = async {
        while response.vote == vote && peers.log.hard_state().await?.position < position {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        connection.send::<Notice>(&Some(response.vote)).await
    };
    within(SILENCE_MAX, marked).await
}
