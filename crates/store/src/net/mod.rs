//! Connections to a store node, and the greeting that opens each one.
//!
//! A connection has one [`Purpose`], and most serve one group. So heartbeats never
//! queue behind entries, nor journals behind records, and whoever is at the other
//! end has not restarted since the greeting.

pub(crate) mod directory;
pub(crate) mod standing;
pub(crate) mod timeouts;

use std::collections::BTreeMap;
use std::io;
use std::sync::Once;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use leaseflow_machines::{Claim, LeaderEpoch};
use leaseflow_net::names;
use leaseflow_net::tls::{Stream, Transport};
use leaseflow_protocol::Value;
use leaseflow_protocol::store::Incarnation;
use leaseflow_protocol::version::{ClusterVersion, Versions};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use crate::codec::FRAME_BYTES_MAX;
use crate::command::ClaimOutcome;
use crate::control::placement::PlacementMap;
use crate::fingerprint::Fingerprint;
use crate::rollback::creation;
use crate::shape::{Group, Identity, NodeIndex};

const MAGIC: [u8; 8] = *b"lf-store";
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How far a timeout may grow for a node that is slow. See `pace`.
pub(crate) const PATIENCE_MAX: Duration = Duration::from_secs(16);
/// For one step of a move, which may ask other nodes and wait for a commit.
const MOVE_TIMEOUT: Duration = Duration::from_secs(6);
/// Frees the connections of machines that vanished.
const KEEPALIVE: Duration = Duration::from_secs(30);

pub(crate) type Reader = leaseflow_net::wire::Reader<ReadHalf<Socket>>;
pub(crate) type Writer = leaseflow_net::wire::Writer<WriteHalf<Socket>>;
type Socket = Either<Stream, Box<dyn Pipe>>;

/// Stands in for a socket, within a process or in a simulation.
pub trait Pipe: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Pipe for T {}

/// Opens connections: over TCP, within a process, or in a simulation.
pub trait Network: Send + Sync + 'static {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Connection>>;

    /// The same, but never to where a name only used to lead.
    fn connect_afresh<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Connection>> {
        self.connect(address)
    }
}

impl Network for Transport {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Connection>> {
        async move { secure(self, names::dial(address).await?).await }.boxed()
    }

    fn connect_afresh<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Connection>> {
        async move { secure(self, names::dial_afresh(address).await?).await }.boxed()
    }
}

async fn secure(transport: &Transport, stream: TcpStream) -> io::Result<Connection> {
    transport.connect(tuned(stream)?).await.map(Connection::over_tcp)
}

pub fn tuned(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    Ok(stream)
}

/// What a connection is for, and what follows the greeting.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// The node sends an [`Introduction`].
    Introduction,
    /// The node sends the id of its boot, by which it can be told from another with its index.
    BootId,
    /// The node sends its status.
    Status,
    /// The node's starting replicas stop waiting for this one. It sends `()`.
    GoOnWithout(NodeIndex),
    /// The caller sends its placement map, and the node its own.
    PlacementMap,
    /// The caller sends probes, and the node answers each. See `detector`.
    Probes,
    /// Something for the node's replica of one group.
    Replica(Group, Service),
    /// The caller sends [`ClaimCall`]s for any group, and the node [`Notice`]s.
    Claims,
    /// A worker sends what it has witnessed, as a [`Testimony`], and the node `()`.
    Testimony,
    /// The caller sends the revision and the length of a pause in healing, and the node the pause.
    Pause,
    /// The node's replica of this group may go on though it lacks old keys. The node sends `()`.
    /// Only a node whose status has shown that lack is asked, so no earlier release ever is.
    AcceptLostKeys(Group),
    /// The caller opens streams, and greets the node on each as on a connection. See [`standing`].
    Streams,
}

impl Purpose {
    pub(crate) fn patience(self) -> Duration {
        if let Self::Replica(_, Service::Move | Service::Heal) = self {
            MOVE_TIMEOUT
        } else {
            DIAL_TIMEOUT
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Service {
    /// The replica sends its leadership once it has one, then answers requests in order. A worker
    /// names the last entry that it has witnessed, and only a leader that has that answers.
    Requests(Option<Fingerprint>),
    /// The replica sends its report.
    Report,
    /// The replica sends the fingerprints of its last entries, and then answers a leader's requests.
    Append,
    Vote,
    /// After one answer, it goes on as `Vote`.
    PreVote,
    Snapshot,
    TransferLeader,
    /// The caller names its desired placement and the voters that it wants, and a leader takes one step towards them.
    Move,
    /// The caller says who it is, and how many clients it serves. A leader with fewer hands over to it.
    StepAside,
    /// The replica sends how far its log goes, without waiting for its disk.
    Extent,
    /// The caller sends an index, and the replica a page of its log from there, whole or in pieces.
    Excerpt,
    /// A leader sends the fingerprint of an entry that the replica should not have, and the replica sends `()`.
    Contradict,
    /// The caller names entries that are committed, and the replica each again once it has saved that.
    SaveCommits,
    /// A replica that has moved away names two indexes, and a member says which log it has applied.
    Summary,
    /// As `Move`, from a controller, which also names the membership that it has seen.
    Heal,
    /// This node is stopping. The replica says whether it has made room, and sends `()` for any deposit.
    Deposit(NodeIndex),
    /// The replica drops what it holds of this node's, and sends `()`.
    Reclaim(NodeIndex),
    /// The caller sends a deposit of this node's that it has dropped. The replica sends `()`.
    Release(NodeIndex),
    /// The replica sends its holdings. See `state_machine::backlogs`.
    Holdings,
    /// This node sends its holdings, and the replica its verdict on them.
    Verdict(NodeIndex),
}

/// The last entry of each group that a worker knows to be committed. See `replica::witnesses`.
pub(crate) type Testimony = BTreeMap<Group, Fingerprint>;

/// What a client sends to a leader, to be logged.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Call {
    pub priority: Priority,
    pub command: Value,
}

/// What a leader must know of a call without decoding it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Priority {
    /// A resend of grants, which the whole group is waiting for.
    Resend,
    Usual,
    /// A write-back or a trim, which can wait and depends on no grant.
    Cleanup,
}

/// What a leader sends back.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    /// It is at work, and has its quorum.
    Busy,
    /// Encoded. To the oldest call that has had none.
    Answer(Value),
    /// As [`Response::Busy`], and what it waits for is a message that is still crossing a link.
    Progress,
    /// The answers that follow rest on no later entry than this, which is committed.
    Committed(Fingerprint),
}

/// What a client sends on a connection for claims. `C` is a claim, or a reference to one.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ClaimCall<C = Claim> {
    pub number: u64,
    /// Whether the node should pass it on, if another leads its group.
    pub is_for_gateway: bool,
    /// `None` only asks for a sign of life.
    pub claim: Option<(Group, C)>,
}

/// What a node sends on a connection for claims.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// Of the call with this number.
    Outcome(u64, ClaimOutcome),
    /// The record groups that it now leads.
    Epochs(BTreeMap<Group, LeaderEpoch>),
    PlacementMap(Box<PlacementMap>),
    /// More of a call has arrived.
    Progress,
}

/// All that a client needs to know, from any one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Introduction {
    pub identity: Identity,
    pub peers: Vec<String>,
    pub placement: PlacementMap,
}

leaseflow_protocol::self_describing!(Introduction);

/// Sent first and never changed, so that any two releases can tell whether they may talk.
#[derive(Serialize, Deserialize)]
struct Preamble {
    magic: [u8; 8],
    oldest: ClusterVersion,
}

/// Whom a caller means to reach.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Callee {
    pub identity: Identity,
    /// Given by workers. Nodes and operators take the store as they find it.
    pub incarnation: Option<Incarnation>,
    /// The id of the store's [`creation`], if the caller knows it.
    pub creation: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Self")]
struct Hello {
    newest: ClusterVersion,
    /// Only an introduction needs none.
    to: Option<Callee>,
    purpose: Purpose,
}

leaseflow_protocol::self_describing!(Hello);

/// The reply to a greeting: nothing, or why the caller is turned away.
type Welcome = Result<(), String>;

pub struct Connection {
    pub reader: Reader,
    pub writer: Writer,
    /// Whether it takes room that is kept for the node's peers.
    pub is_in_reserve: bool,
    /// Whether this process opened it on a [`standing`] connection.
    pub is_stream: bool,
}

impl Connection {
    pub fn over(pipe: impl Pipe + 'static) -> Self {
        Self::split(Either::Right(Box::new(pipe)))
    }

    pub fn over_tcp(stream: Stream) -> Self {
        Self::split(Either::Left(stream))
    }

    fn split(socket: Socket) -> Self {
        let (reader, writer) = tokio::io::split(socket);
        let (reader, writer) = (Reader::new(reader, FRAME_BYTES_MAX), Writer::new(writer));
        Self { reader, writer, is_in_reserve: false, is_stream: false }
    }

    fn into_bytes(self) -> impl AsyncRead + AsyncWrite + Unpin {
        tokio::io::join(self.reader.into_rest(), self.writer.into_sink())
    }

    /// Has this runtime watch the socket, in place of the one that accepted it. Call it
    /// right after the greeting: a caller sends nothing more until it is welcomed.
    pub(crate) fn moved_here(self) -> io::Result<Self> {
        let mut socket = self.reader.into_source().unsplit(self.writer.into_sink());
        let mut is_in_reserve = self.is_in_reserve;
        if let Either::Left(stream) = &mut socket {
            stream.move_here()?;
            is_in_reserve |= stream.has_a_peers_descriptor();
        }
        Ok(Self { is_in_reserve, ..Self::split(socket) })
    }

    /// Call it on finding that the caller is a client, who would stay for as long as it runs.
    pub(crate) fn admit_client(&self) -> io::Result<()> {
        static WARNING: Once = Once::new();
        let refusal = "clients are turned away, since the last connections are kept for other \
            store nodes; raise the limit on open files, or add store nodes";
        if self.is_in_reserve {
            WARNING.call_once(|| tracing::warn!("{refusal}"));
            return Err(io::Error::other(refusal));
        }
        Ok(())
    }

    /// The caller must limit how long this takes.
    pub(crate) async fn dial(
        network: &dyn Network,
        address: &str,
        versions: Versions,
        to: Option<Callee>,
        purpose: Purpose,
    ) -> io::Result<Self> {
        network.connect(address).await?.greet(versions, to, purpose).await
    }

    pub(crate) async fn greet(
        mut self,
        Versions { oldest, newest }: Versions,
        to: Option<Callee>,
        purpose: Purpose,
    ) -> io::Result<Self> {
        self.writer.push(&Preamble { magic: MAGIC, oldest });
        self.send(&Hello { newest, to, purpose }).await?;
        self.receive::<Welcome>().await?.map_err(io::Error::other)?;
        Ok(self)
    }

    /// Reads a greeting, and turns it away unless it has one of these `versions`, and is meant for
    /// `me`, of this `creation`, in an incarnation that `is_current`. Also gives that, if it was named.
    pub async fn accept(
        &mut self,
        me: Identity,
        versions: Versions,
        creation: impl FnOnce() -> Option<u64>,
        is_current: impl FnOnce(Incarnation) -> bool,
    ) -> io::Result<(Purpose, Option<Incarnation>)> {
        let greeting = within(PATIENCE_MAX, async {
            let Preamble { magic, oldest } = self.reader.greeting().await?;
            if magic != MAGIC {
                return Ok(Err("it is a store node".to_owned()));
            }
            let name = format!("store node {}", me.index);
            if let Err(refusal) = versions.may_meet(&name, oldest, "this process") {
                return Ok(Err(refusal));
            }
            let hello @ Hello { newest, .. } = self.reader.greeting().await?;
            if let Err(refusal) = versions.meet(&name, Versions { oldest, newest }, "this process")
            {
                return Ok(Err(refusal));
            }
            Ok(match hello {
                Hello { to: None, purpose: purpose @ Purpose::Introduction, .. } => {
                    Ok((purpose, None))
                }
                Hello { to: Some(to), purpose, .. } if to.identity == me => {
                    if to.creation.zip(creation()).is_some_and(|(named, own)| named != own) {
                        Err(creation::REFUSAL.to_owned())
                    } else if to.incarnation.is_none_or(is_current) {
                        Ok((purpose, to.incarnation))
                    } else {
                        Err("it is of another incarnation of the store".to_owned())
                    }
                }
                Hello { to, .. } => {
                    let expected = to.map_or("any node".into(), |to| to.identity.to_string());
                    Err(format!("it is {me}, not {expected}; check the addresses and their order"))
                }
            })
        });
        let greeting = greeting.await?;
        self.send::<Welcome>(&greeting.clone().map(drop)).await?;
        greeting.map_err(io::Error::other)
    }

    pub async fn send<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        self.writer.push(message);
        self.writer.flush().await
    }

    pub(crate) async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.reader.next().await
    }

    /// Gives `work` up if the caller hangs up. Whatever waits for a disk or a quorum must, since
    /// the caller will dial again for as long as that lasts.
    pub(crate) async fn while_open<T>(
        &mut self,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        tokio::select! {
            biased;
            done = work => done,
            closed = self.reader.closed() => Err(closed),
        }
    }
}

pub(crate) async fn within<T>(
    limit: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let late = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {limit:?}"));
    tokio::time::timeout(limit, work).await.map_err(late)?
}
