//! A leader's side of a client's connection.
//!
//! Requests enter the log in the order that they arrive, and are answered in that
//! order. The connection is closed as soon as one of them cannot be. While an
//! answer is slow, a leader that still has its quorum says so, or the client
//! would give up and add a second copy to the same queue. It also says
//! when a long message is crossing: the client's own, or an entry to a follower.
//!
//! A connection whose request waits for room is not read, so only a write can show
//! that its client has gone. One on which there is nothing to say is closed.

use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, mem};

use futures::FutureExt;
use leaseflow_protocol::Value;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::Replica;
use super::proposer::PROPOSAL_BYTES;
use super::submissions::{SUBMITTED_BYTES_MAX, Submission};
use crate::codec::MESSAGE_BYTES_MAX;
use crate::consensus::request_bytes;
use crate::fingerprint::Fingerprint;
use crate::net::{Call, Connection, Priority, Reader, Response, Writer};
use crate::raft::{Raft, leader_in_touch};

/// For each connection.
const UNANSWERED_SUBMISSIONS_MAX: usize = 256;
const REASSURE_INTERVAL: Duration = Duration::from_millis(100);
/// Shorter than an election, so that a client is looking by the time that one ends.
const QUORUM_SILENCE_MAX: Duration = Duration::from_millis(250);
/// The same while a long message is crossing, since heartbeats queue behind it.
const CROSSING_QUORUM_SILENCE_MAX: Duration = Duration::from_secs(1);
/// Longer than a client usually bears silence.
const SILENCE_MAX: Duration = Duration::from_secs(2);
const WRITE_STALL_MAX: Duration = Duration::from_secs(10);

type Pending = oneshot::Receiver<Vec<Value>>;

impl Replica {
    pub(super) async fn serve_requests(
        &self,
        mut client: Connection,
        witnessed: Option<Fingerprint>,
        raft: &Raft,
    ) -> io::Result<()> {
        client.admit_client()?;
        // A client calls on every replica, and so hears of an election the moment it is won.
        let mut server = raft.server_metrics();
        let election = async {
            self.handovers.await_election().await;
            server.wait_until(|server| server.state == ServerState::Leader).await
        };
        let elected = tokio::select! {
            biased;
            elected = election => elected,
            hung_up = client.receive() => return hung_up,
        };
        let leadership = elected.map_err(io::Error::other)?.vote.leader_id;
        if let Some(entry) = witnessed
            && !client.while_open(self.has_entry(entry)).await?
        {
            self.hear_witness(entry);
            return Err(io::Error::other("this leader lacks an entry that its client has seen"));
        }
        client.send(&leadership).await?;

        let (pending, answerable) = mpsc::channel(UNANSWERED_SUBMISSIONS_MAX);
        let parts = Notify::new();
        let submitting = self.submit(client.reader, pending, &parts);
        let answering = self.answer(client.writer, answerable, &parts, raft);
        let hanging_up = self.handovers.hang_up.notified();
        let hanging_up =
            hanging_up.map(|()| Err::<(), _>(io::Error::other("this node is stopping")));
        tokio::try_join!(biased; answering, submitting, hanging_up).map(drop)
    }

    async fn submit(
        &self,
        mut reader: Reader,
        pending: mpsc::Sender<Pending>,
        parts: &Notify,
    ) -> io::Result<()> {
        let counter = self.context.metrics.requests_of(self.group);
        loop {
            let Some(first) = reader.next_or_part().await? else {
                parts.notify_one();
                continue;
            };
            let (mut calls, bytes) = gather(first, &mut reader)?;
            if calls.iter().any(|call| call.command.len() > MESSAGE_BYTES_MAX) {
                return Err(io::Error::other("a request is too large to replicate"));
            }
            let floor = self.context.directory.placement().version_floor();
            let screened =
                calls.iter_mut().map(|call| self.machine.screen(&mut call.command, floor));
            let version = screened.max().unwrap_or_default();
            counter.inc_by(calls.len() as u64);
            let (answers, receiver) = oneshot::channel();
            let receiver = self.with_listings_read(&calls, receiver);
            pending.send(receiver).await.map_err(io::Error::other)?;
            let is_resend = calls[0].priority == Priority::Resend;
            let queue = if is_resend { &self.resends } else { &self.requests };
            let room = queue.room.clone().acquire_many_owned(bytes.min(SUBMITTED_BYTES_MAX) as u32);
            let room = room.await.map_err(io::Error::other)?;
            let submission = Submission { calls, version, answers, room };
            queue.submissions.send(submission).map_err(|_| io::Error::other("Raft has stopped"))?;
        }
    }

    /// The answers to `calls`, once they are `applied` and any pages of listings have been read.
    fn with_listings_read(&self, calls: &[Call], applied: Pending) -> Pending {
        let listings = calls.iter().map(|call| self.machine.listing_in(&call.command)).enumerate();
        let listings = Vec::from_iter(listings.filter_map(|(place, it)| Some((place, it?))));
        if listings.is_empty() {
            return applied;
        }
        let (machine, (mut sender, receiver)) = (self.machine.clone(), oneshot::channel());
        let reading = async move {
            let mut answers = applied.await.ok()?;
            for (place, request) in listings {
                let answer = answers.get_mut(place)?;
                // Damage has been reported by then, and the client asks again.
                *answer = machine.complete_listing(request, answer.clone()).await.ok()?;
            }
            Some(answers)
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = sender.closed() => None,
                answers = reading => sender.send(answers?).ok(),
            }
        });
        receiver
    }

    async fn answer(
        &self,
        mut writer: Writer,
        mut answerable: mpsc::Receiver<Pending>,
        parts: &Notify,
        raft: &Raft,
    ) -> io::Result<()> {
        let has_quorum = |silence_max| leader_in_touch(raft, silence_max) == Some(*raft.node_id());
        let parts_replicated = || self.peers.parts_replicated.load(Ordering::Relaxed);
        let mut named = None;
        loop {
            let mut next = tokio::select! {
                biased;
                pending = answerable.recv() => Some(pending.ok_or(io::ErrorKind::BrokenPipe)?),
                () = parts.notified() => None,
            };
            if next.is_none() && has_quorum(CROSSING_QUORUM_SILENCE_MAX) {
                writer.push(&Response::Progress);
                writer.flush_steadily(WRITE_STALL_MAX).await?;
            }
            let (mut spoke_at, mut replicated) = (Instant::now(), parts_replicated());
            while let Some(mut pending) = next {
                next = match timeout(REASSURE_INTERVAL, &mut pending).await {
                    Ok(answers) => {
                        let answers = answers.map_err(io::Error::other)?;
                        if let Some(entry) = self.log.committed_fingerprint()
                            && named.replace(entry) != Some(entry)
                        {
                            writer.push(&Response::Committed(entry));
                        }
                        answers.into_iter().for_each(|it| writer.push(&Response::Answer(it)));
                        answerable.try_recv().ok()
                    }
                    Err(_) => {
                        let is_crossing = parts.notified().now_or_never().is_some()
                            | (mem::replace(&mut replicated, parts_replicated()) != replicated);
                        if is_crossing && has_quorum(CROSSING_QUORUM_SILENCE_MAX) {
                            writer.push(&Response::Progress);
                        } else if has_quorum(QUORUM_SILENCE_MAX) {
                            writer.push(&Response::Busy);
                        } else if spoke_at.elapsed() >= SILENCE_MAX {
                            return Err(io::Error::other("this leader has no quorum"));
                        }
                        Some(pending)
                    }
                };
                // Those that shared an entry share a write too.
                if writer.queued_bytes() > 0 && next.as_ref().is_none_or(Pending::is_empty) {
                    writer.flush_steadily(WRITE_STALL_MAX).await?;
                    spoke_at = Instant::now();
                }
            }
        }
    }
}

fn gather(first: Call, reader: &mut Reader) -> io::Result<(Vec<Call>, usize)> {
    let mut bytes = request_bytes(&first.command);
    let mut calls = vec![first];
    while bytes < PROPOSAL_BYTES
        && let Some(call) = reader.buffered::<Call>()?
    {
        bytes += request_bytes(&call.command);
        calls.push(call);
    }
    Ok((calls, bytes))
}
