//! A client's calls to one group, in order, through every change of leader.
//!
//! Calls are sent without waiting for replies. When the leader is lost, those
//! still unanswered are sent again to the next, which the contract allows. A
//! leader that only goes quiet is not dropped, since it may just be busy: the
//! session asks the other replicas, and moves when one of them has a later term.
//!
//! No call fails while its leader keeps answering. It would be made again, behind
//! its own first copy, and a queue that was once too long would stay so for ever.
//! Nor does one fail while it, its answer or an entry before it is still crossing a link.
//!
//! All workers fetch a deployment's code at once. That can fill the leader's link, and so have it
//! replaced. If they all began again at the next, the same would happen there. So a session for
//! code *finishes* an answer that is arriving, which is good whoever leads by then.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use leaseflow_protocol::Value;
use leaseflow_protocol::store::{JournalRequest, RecordRequest, Request, Unavailable};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, Interval, MissedTickBehavior, sleep};

use super::search::{CALL_TIMEOUT, Leader, QUIET_MAX, Search};
use crate::codec::{MESSAGE_BYTES_MAX, decode, encode};
use crate::command::{Answer, Command, Outcome};
use crate::consensus::{Leadership, request_bytes};
use crate::net::directory::Directory;
use crate::net::timeouts::Transfer;
use crate::net::{self, Connection, Priority, Response, Writer};
use crate::shape::{Group, NodeIndex};

/// How long a leader may say that it is at work, and neither answer nor show progress.
const BUSY_MAX: Duration = Duration::from_secs(15);
/// A copy that only trickles is given up after this long, if there is a later leader.
const FINISHING_MAX: Duration = Duration::from_secs(120);
const TICK: Duration = Duration::from_millis(25);
/// A renewal is nearly always owed, so hundreds of idle workers would each wake at every tick.
const CROWDED_TICK: Duration = Duration::from_millis(100);
/// Bounds every queue in a session. A call beyond it fails at once.
const QUEUED_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;
const FLUSH_BYTES: usize = 256 << 10;

pub(super) type Pending<T> = BoxFuture<'static, Result<T, Unavailable>>;

pub(super) struct Session {
    group: Group,
    calls: mpsc::UnboundedSender<Call>,
    room: Arc<Semaphore>,
}

/// An encoded request, which takes up room until it is neither awaited nor unsent.
struct Queued {
    call: net::Call,
    _room: OwnedSemaphorePermit,
}

struct Call {
    request: Arc<Queued>,
    deadline: Instant,
    /// Dropped if no answer comes in time.
    answer: oneshot::Sender<Value>,
}

impl Session {
    /// `progress` is raised whenever more of a long message has crossed.
    pub(super) fn new(
        directory: &Directory,
        search: Arc<Search>,
        group: Group,
        progress: Arc<AtomicU64>,
        finishes_answers: bool,
    ) -> Self {
        let (calls, incoming) = mpsc::unbounded_channel();
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let directory = directory.clone();
        let (waiting, transfer) = Default::default();
        let driver = Driver {
            directory,
            search,
            group,
            incoming,
            waiting,
            ticks,
            transfer,
            progress,
            finishes_answers,
        };
        tokio::spawn(driver.run());
        Self { group, calls, room: Arc::new(Semaphore::new(QUEUED_BYTES_MAX)) }
    }

    pub(super) fn call(&self, command: &Command) -> Result<Pending<Outcome>, Unavailable> {
        let (group, request) = (self.group, Value::from(encode(command)));
        if request.len() > MESSAGE_BYTES_MAX {
            return Err(Unavailable(format!("a request is over {MESSAGE_BYTES_MAX} bytes")));
        }
        let room = self.room.clone().try_acquire_many_owned(request_bytes(&request) as u32);
        let room = room.map_err(|_| Unavailable(format!("too much is queued for {group}")))?;
        let (answer, answered) = oneshot::channel();
        let deadline = Instant::now() + CALL_TIMEOUT;
        let priority = match command {
            Command::Resend(_) => Priority::Resend,
            Command::Serve(
                Request::Records(_, RecordRequest::WriteBack(_) | RecordRequest::Load(_))
                | Request::Journal(_, JournalRequest::Trim { .. }),
            ) => Priority::Cleanup,
            _ => Priority::Usual,
        };
        let call = net::Call { priority, command: request };
        let request = Arc::new(Queued { call, _room: room });
        self.calls.send(Call { request, deadline, answer }).ok();
        Ok(Box::pin(async move {
            let silent = |_| Unavailable(format!("no leader of {group} answered in time"));
            let answer = decode::<Answer>(&answered.await.map_err(silent)?);
            answer.map_err(|error| error.to_string()).flatten().map_err(Unavailable)
        }))
    }
}

struct Driver {
    directory: Directory,
    search: Arc<Search>,
    group: Group,
    incoming: mpsc::UnboundedReceiver<Call>,
    /// Unanswered, the oldest first.
    waiting: VecDeque<Call>,
    ticks: Interval,
    transfer: Transfer,
    progress: Arc<AtomicU64>,
    finishes_answers: bool,
}

impl Driver {
    async fn run(mut self) {
        while let Some(call) = self.incoming.recv().await {
            self.waiting.push_back(call);
            while let Some(mut leader) = self.find_leader().await {
                while let Some(later) = self.converse(leader).await {
                    leader = later;
                }
                // A leader that is handing over still says that it leads.
                sleep(Duration::from_millis(1)).await;
            }
        }
    }

    /// Gives up once no call is waiting, but not before a dial has had its time: one that
    /// takes longer than a call may wait can still serve the next.
    async fn find_leader(&mut self) -> Option<Leader> {
        self.expire();
        self.waiting.front()?;
        let (mut seeking, began) = (self.search.clone().seek(self.group, None), Instant::now());
        while !self.waiting.is_empty() || began.elapsed() < self.seeking_min() {
            tokio::select! {
                biased;
                _ = self.ticks.tick() => self.expire(),
                leader = &mut seeking => return Some(leader),
                Some(call) = self.incoming.recv() => self.waiting.push_back(call),
            }
        }
        None
    }

    fn seeking_min(&self) -> Duration {
        let nodes = self.directory.membership(self.group).nodes().into_iter();
        2 * nodes.map(|node| self.directory.patience(node, CALL_TIMEOUT)).max().unwrap_or_default()
    }

    /// Talks to `leader` until it is lost, or until a later one or a better connection is found.
    async fn converse(&mut self, leader: Leader) -> Option<Leader> {
        self.transfer.record_hang_up();
        let Connection { mut reader, writer, is_stream, .. } = leader.connection;
        let (outbox, unsent) = mpsc::unbounded_channel();
        let send = |call: &Call| outbox.send(call.request.clone()).unwrap_or(());
        let mut sending = pin!(transmit(writer, unsent));
        self.waiting.iter().for_each(send);

        let node = leader.leadership.node_id;
        let pace = self.directory.pace(node);
        // One that is about to be replaced may keep answering, and never get to say so.
        let mut is_suspect = false;
        let mut rival: Option<BoxFuture<'static, Leader>> = None;
        let (mut heard_at, mut advanced_at) = (Instant::now(), Instant::now());
        let mut finishing_since: Option<Instant> = None;
        let mut successor = pin!(self.search.clone().follow(self.group, leader.leadership));
        let (mut dialing, mut dialed) = (self.leave_stream(is_stream, leader.leadership), None);
        loop {
            let owed = self.waiting.len();
            // New calls wait for this, so that none is sent twice or overtakes another. If the dial
            // has failed, the next call searches afresh.
            if let Some(own) = dialed.take_if(|_| owed == 0) {
                return own;
            }
            tokio::select! {
                biased;
                response = reader.next_or_part::<Response>() => {
                    let response = response.ok()?;
                    let is_finishing = response.is_none() && self.finishes_answers;
                    finishing_since =
                        is_finishing.then(|| finishing_since.unwrap_or_else(Instant::now));
                    let response = response.unwrap_or(Response::Progress);
                    if !is_suspect && rival.take().is_some() {
                        pace.record_silence(heard_at.elapsed());
                    }
                    heard_at = Instant::now();
                    match response {
                        Response::Busy => continue,
                        Response::Committed(entry) => self.directory.record_commit(self.group, entry),
                        Response::Progress => self.record_progress(node, reader.arriving_bytes()),
                        Response::Answer(answer) => {
                            self.transfer.record_answer();
                            self.waiting.pop_front()?.answer.send(answer).ok();
                        }
                    }
                    advanced_at = heard_at;
                }
                () = tick(&mut self.ticks, &self.directory), if owed > 0 => {
                    if self.has_waited_enough(node, heard_at, advanced_at) {
                        return None;
                    }
                    is_suspect = self.directory.detector.suspects(node);
                    let is_quiet = heard_at.elapsed() >= pace.patience(QUIET_MAX);
                    if finishing_since.is_some_and(|since| since.elapsed() < FINISHING_MAX) {
                        rival = None;
                    } else if (is_quiet || is_suspect) && rival.is_none() {
                        rival = Some(self.search.clone().seek(self.group, Some(leader.leadership)));
                    }
                }
                later = &mut successor => return Some(later),
                Some(later) = OptionFuture::from(rival.as_mut()) => return Some(later),
                own @ Some(_) = OptionFuture::from(dialing.as_mut()) => (dialing, dialed) = (None, own),
                call = self.incoming.recv(), if dialed.is_none() && (owed == 0 || !self.incoming.is_closed()) => {
                    let call = call?;
                    if owed == 0 {
                        (heard_at, advanced_at) = (Instant::now(), Instant::now());
                    }
                    send(&call);
                    self.waiting.push_back(call);
                }
                _ = &mut sending => return None,
            }
        }
    }

    fn leave_stream(
        &self,
        is_stream: bool,
        leader: Leadership,
    ) -> Option<BoxFuture<'static, Option<Leader>>> {
        is_stream.then(|| self.search.clone().dial_at_leisure(self.group, leader).boxed())
    }

    fn has_waited_enough(&self, node: NodeIndex, heard_at: Instant, advanced_at: Instant) -> bool {
        heard_at.elapsed() >= self.transfer.patience(self.directory.patience(node, CALL_TIMEOUT))
            && !self.directory.is_excused(node, heard_at.elapsed())
            || advanced_at.elapsed() >= self.transfer.patience(BUSY_MAX)
    }

    fn record_progress(&mut self, node: NodeIndex, arriving_bytes: usize) {
        self.transfer.record_progress();
        let calls = self.waiting.iter().map(|it| it.request.call.command.len());
        self.directory.detector.crossings.record_part(node, calls.fold(arriving_bytes, usize::max));
        self.progress.fetch_add(1, Ordering::Relaxed);
    }

    /// Fails the calls that are out of time.
    fn expire(&mut self) {
        let now = Instant::now();
        while self.waiting.pop_front_if(|call| call.deadline <= now).is_some() {}
    }
}

async fn tick(ticks: &mut Interval, directory: &Directory) {
    ticks.tick().await;
    if directory.detector.call_interval_ms() > 0 {
        ticks.reset_after(CROWDED_TICK);
    }
}

/// Apart from reading, so that neither waits for the other.
async fn transmit(
    mut writer: Writer,
    mut unsent: mpsc::UnboundedReceiver<Arc<Queued>>,
) -> io::Result<()> {
    while let Some(request) = unsent.recv().await {
        writer.push(&request.call);
        while writer.queued_bytes() < FLUSH_BYTES
            && let Ok(request) = unsent.try_recv()
        {
            writer.push(&request.call);
        }
        writer.flush().await?;
    }
    Ok(())
}
