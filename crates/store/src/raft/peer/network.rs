//! The network, as openraft sees it.

use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, stream};
use leaseflow_protocol::version::ClusterVersion;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};

use super::append::{Pipeline, Watch};
use super::transfers::outgrown;
use super::{DISK_TIMEOUT, Peers, snapshot, vote};
use crate::consensus::{Types, Vote};
use crate::membership::Membership;
use crate::net::timeouts::Transfer;
use crate::net::{Connection, Purpose, Service, within};
use crate::shape::{NodeIndex, Tier};
use crate::state_machine::{Contents, Snapshot};

/// Short, since no heartbeat is sent to a peer while another is unanswered.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(500);
const DOUBLINGS_MAX: u32 = 4;

type Outcome<T> = Result<T, RPCError<Types>>;

/// One of them, for one of openraft's tasks.
pub(crate) struct Peer {
    peers: Peers,
    target: NodeIndex,
    append_timeout: Duration,
    /// How often in a row it was too slow over entries, and yet took the next connection. It would be
    /// sent them again with more, and never be heard to have any.
    doublings: u32,
    pipeline: Option<Pipeline>,
    transfer: Transfer,
}

impl Peer {
    async fn dial(&self, service: Service) -> io::Result<Connection> {
        self.peers.fork.check()?;
        self.peers.directory.dial(self.target, Purpose::Replica(self.peers.group, service)).await
    }

    async fn open_pipeline(&self) -> io::Result<Pipeline> {
        let mut connection = self.dial(Service::Append).await?;
        let theirs: Vec<_> =
            within(self.patience(self.append_timeout), connection.receive()).await?;
        self.peers.compare_logs(self.target, &theirs).await?;
        Ok(Pipeline::new(connection))
    }

    fn patience(&self, usual: Duration) -> Duration {
        self.peers.directory.patience(self.target, usual)
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, target: NodeIndex, _: &EmptyNode) -> Peer {
        let (pipeline, transfer) = Default::default();
        Peer {
            peers: self.clone(),
            target,
            append_timeout: DISK_TIMEOUT,
            doublings: 0,
            pipeline,
            transfer,
        }
    }

    async fn new_heartbeat_client(&mut self, target: NodeIndex, node: &EmptyNode) -> Peer {
        Peer { append_timeout: HEARTBEAT_TIMEOUT, ..self.new_client(target, node).await }
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Contents;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Outcome<AppendResult<Types>> {
        let mut results = self.stream_append(stream::iter([request]), option).await?;
        results.next().await.expect("every request has a result")
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Outcome<BoxStream<'s, Outcome<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        async move {
            self.peers.fork.check().map_err(unreachable)?;
            let has_timed_out = self.pipeline.as_ref().is_some_and(|it| it.has_timed_out);
            let pipeline = match self.pipeline.take().filter(Pipeline::is_idle) {
                Some(pipeline) => pipeline,
                None => {
                    self.transfer.record_hang_up();
                    let doublings = std::mem::take(&mut self.doublings);
                    let pipeline = self.open_pipeline().await.map_err(unreachable)?;
                    if has_timed_out {
                        self.doublings = DOUBLINGS_MAX.min(doublings + 1);
                    }
                    pipeline
                }
            };
            let timeout = self.patience(self.append_timeout * (1 << self.doublings));
            let (peers, mut least_lag) = (&self.peers, u64::MAX);
            let committed = || peers.metrics.get()?.borrow_watched().local_committed;
            let watch = Watch {
                timeout,
                transfer: &mut self.transfer,
                parts_replicated: &peers.parts_replicated,
                follower: self.target,
                may_be_spare: peers.group.tier() != Tier::Journals,
                crossings: &peers.directory.detector.crossings,
            };
            let (follower, has_matched) = (self.target, peers.matched.of(self.target));
            let requests = requests.inspect(move |it| peers.sent.record(follower, &it.entries));
            let results = self.pipeline.insert(pipeline).send(requests, watch, committed);
            let check = move |mut result: io::Result<AppendResult<Types>>| {
                peers.fork.check().map_err(unreachable)?;
                let checked = match &mut result {
                    Ok(Ok(matched)) => {
                        peers.sent.record_answer(follower, *matched);
                        matched.inspect(|entry| has_matched.raise(*entry));
                        peers.check_pace(*matched, &mut least_lag)
                    }
                    Ok(Err(AppendError::HigherVote(vote))) => {
                        *vote = peers.disown(*vote);
                        peers.check_term(*vote)
                    }
                    _ => Ok(()),
                };
                Ok(checked.and(result).map_err(unreachable)?)
            };
            Ok(results.map(check).boxed())
        }
        .boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Outcome<VoteResponse<Types>> {
        let voting = async {
            self.peers.fork.check()?;
            let connection = match self.peers.ballots.take_connection(self.target, request.vote) {
                Some(connection) => connection,
                None => self.dial(Service::Vote).await?,
            };
            let metrics = self.peers.metrics.get().ok_or(io::ErrorKind::NotConnected)?;
            let membership = Membership::of(&metrics.borrow_watched().membership_config);
            self.peers.ballots.request((self.target, connection), &request, membership).await
        };
        let response = within(self.patience(DISK_TIMEOUT), voting).await.map_err(unreachable)?;
        Ok(VoteResponse { vote: self.peers.disown(response.vote), ..response })
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Outcome<VoteResponse<Types>> {
        let voting = async {
            let mut connection = self.dial(Service::PreVote).await?;
            let response = vote::ask(&mut connection, &request).await?;
            if response.vote_granted
                && self.peers.directory.placement().version() >= ClusterVersion::ONE_DIAL_ELECTIONS
            {
                self.peers.ballots.keep_connection(self.target, request.vote, connection);
            }
            Ok(response)
        };
        let (voting, slack) =
            (within(self.patience(DISK_TIMEOUT), voting), self.patience(Duration::ZERO));
        let canvassed = self.peers.ballots.canvass(self.target, request.vote, slack, voting).await;
        let response = canvassed.map_err(unreachable)?;
        if response.vote_granted {
            self.peers.check_candidate(request.last_log_id).await.map_err(unreachable)?;
        }
        Ok(VoteResponse { vote: self.peers.disown(response.vote), ..response })
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let outgrown = outgrown(&snapshot, &self.peers.log, self.peers.log_retained_bytes);
        let sending = async {
            // A snapshot would wipe out what shows a fork.
            self.open_pipeline().await?;
            let connection = self.dial(Service::Snapshot).await?;
            let _keeping_log = self.peers.transfers.begin(&snapshot);
            snapshot::send(connection, vote, snapshot, &self.peers.log).await
        };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            sent = sending => Ok(SnapshotResponse::new(self.peers.disown(sent.map_err(unreachable)?))),
            error = outgrown => {
                self.peers.transfers.was_given_up.store(true, Ordering::Relaxed);
                Err(unreachable(error).into())
            }
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Outcome<TransferLeaderResponse<Types>> {
        let transferring = async {
            let dialled = self.peers.heir.lock().take_if(|(heir, _)| *heir == self.target);
            let mut connection = match dialled {
                Some((_, connection)) => connection,
                None => self.dial(Service::TransferLeader).await?,
            };
            connection.send(&request).await?;
            connection.receive().await
        };
        Ok(within(self.patience(DISK_TIMEOUT), transferring).await.map_err(unreachable)?)
    }
}

fn unreachable(error: io::Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}
