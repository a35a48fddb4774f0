//! A client's calls to one group, in order, through every change of leader.
//!
//! Calls are sent without waiting for replies. When the leader is lost, those
//! still unanswered are sent again to the next, which the contract allows. A
//! leader that only goes quiet is not dropped, since it may just be busy: the
//! session asks the other replicas, and moves when one of them has a later term.
//!
//! If it stays quiet, the connection *lapses*: calls fail in their time, no more are sent, and the
//! session takes any leader that answers, even the same. A connection that speaks first is kept.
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

/// How one connection to a leader is going.
struct Talk {
    leadership: Leadership,
    outbox: mpsc::UnboundedSender<Arc<Queued>>,
    heard_at: Instant,
    advanced_at: Instant,
    finishing_since: Option<Instant>,
    /// A leader that is about to be replaced may keep answering, and never get to say so.
    is_suspect: bool,
    /// The search for a later leader, or during a lapse for any.
    rival: Option<BoxFuture<'static, Leader>>,
    lapse: Option<Lapse>,
    /// Answers that are still to come for calls that have failed.
    abandoned: usize,
}

impl Talk {
    fn new(leadership: Leadership, outbox: mpsc::UnboundedSender<Arc<Queued>>) -> Self {
        Self {
            leadership,
            outbox,
            heard_at: Instant::now(),
            advanced_at: Instant::now(),
            finishing_since: None,
            is_suspect: false,
            rival: None,
            lapse: None,
            abandoned: 0,
        }
    }

    fn send(&self, call: &Call) {
        self.outbox.send(call.request.clone()).ok();
    }
}

/// A silence that has outlasted the session's patience.
struct Lapse {
    began: Instant,
    /// How many of the calls that wait were sent before it.
    sent: usize,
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
                _ = self.ticks.tick() => drop(self.expire()),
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
    async fn converse(&mut self, Leader { leadership, connection }: Leader) -> Option<Leader> {
        self.transfer.record_hang_up();
        let Connection { mut reader, writer, is_stream, .. } = connection;
        let (outbox, unsent) = mpsc::unbounded_channel();
        let mut sending = pin!(transmit(writer, unsent));
        let mut talk = Talk::new(leadership, outbox);
        self.waiting.iter().for_each(|call| talk.send(call));

        let mut successor = pin!(self.search.clone().follow(self.group, leadership));
        let (mut dialing, mut dialed) = (self.leave_stream(is_stream, leadership), None);
        loop {
            let owed = talk.abandoned + self.waiting.len();
            // New calls wait for this, so that none is sent twice or overtakes another. If the dial
            // has failed, the next call searches afresh.
            if let Some(own) = dialed.take_if(|_| owed == 0 || talk.lapse.is_some()) {
                return own;
            }
            tokio::select! {
                biased;
                response = reader.next_or_part::<Response>() => {
                    self.hear(&mut talk, response.ok()?, reader.arriving_bytes())?;
                }
                () = tick(&mut self.ticks, &self.directory), if owed > 0 => self.review(&mut talk)?,
                later = &mut successor => return Some(later),
                Some(later) = OptionFuture::from(talk.rival.as_mut()) => return Some(later),
                own @ Some(_) = OptionFuture::from(dialing.as_mut()) => (dialing, dialed) = (None, own),
                call = self.incoming.recv(), if dialed.is_none() && (owed == 0 || !self.incoming.is_closed()) => {
                    let call = call?;
                    if owed == 0 {
                        (talk.heard_at, talk.advanced_at) = (Instant::now(), Instant::now());
                    }
                    if talk.lapse.is_none() {
                        talk.send(&call);
                    }
                    self.waiting.push_back(call);
                }
                _ = &mut sending => return None,
            }
        }
    }

    /// `response` is `None` for a part of one. Gives `None` for an answer that is not owed.
    fn hear(
        &mut self,
        talk: &mut Talk,
        response: Option<Response>,
        arriving_bytes: usize,
    ) -> Option<()> {
        let node = talk.leadership.node_id;
        let is_finishing = response.is_none() && self.finishes_answers;
        talk.finishing_since =
            is_finishing.then(|| talk.finishing_since.unwrap_or_else(Instant::now));
        if let Some(Lapse { sent, .. }) = talk.lapse.take() {
            self.waiting.iter().skip(sent).for_each(|call| talk.send(call));
            self.directory.pace(node).record_silence(CALL_TIMEOUT);
            talk.rival = None;
        } else if !talk.is_suspect && talk.rival.take().is_some() {
            self.directory.pace(node).record_silence(talk.heard_at.elapsed());
        }
        talk.heard_at = Instant::now();
        match response.unwrap_or(Response::Progress) {
            Response::Busy => return Some(()),
            Response::Committed(entry) => self.directory.record_commit(self.group, entry),
            Response::Progress => self.record_progress(node, arriving_bytes),
            Response::Answer(answer) => {
                self.transfer.record_answer();
                if talk.abandoned > 0 {
                    talk.abandoned -= 1;
                } else {
                    self.waiting.pop_front()?.answer.send(answer).ok();
                }
            }
        }
        talk.advanced_at = talk.heard_at;
        Some(())
    }

    /// At each tick while an answer is owed. Gives `None` once the connection is to be given up.
    fn review(&mut self, talk: &mut Talk) -> Option<()> {
        let (node, silence) = (talk.leadership.node_id, talk.heard_at.elapsed());
        if talk.advanced_at.elapsed() >= self.transfer.patience(BUSY_MAX) {
            return None;
        }
        if talk.lapse.is_none()
            && silence >= self.transfer.patience(self.directory.patience(node, CALL_TIMEOUT))
        {
            talk.lapse = Some(Lapse { began: Instant::now(), sent: self.waiting.len() });
            talk.rival = Some(self.search.clone().seek(self.group, None));
        }
        if let Some(Lapse { began, sent }) = &mut talk.lapse {
            let failed = self.expire().min(*sent);
            (*sent, talk.abandoned) = (*sent - failed, talk.abandoned + failed);
            let is_over = self.waiting.is_empty() && began.elapsed() >= self.seeking_min();
            return (!is_over).then_some(());
        }
        talk.is_suspect = self.directory.detector.suspects(node);
        let is_quiet = silence >= self.directory.pace(node).patience(QUIET_MAX);
        if talk.finishing_since.is_some_and(|since| since.elapsed() < FINISHING_MAX) {
            talk.rival = None;
        } else if (is_quiet || talk.is_suspect) && talk.rival.is_none() {
            talk.rival = Some(self.search.clone().seek(self.group, Some(talk.leadership)));
        }
        Some(())
    }

    fn leave_stream(
        &self,
        is_stream: bool,
        leader: Leadership,
    ) -> Option<BoxFuture<'static, Option<Leader>>> {
        is_stream.then(|| self.search.clone().dial_at_leisure(self.group, leader).boxed())
    }

    fn record_progress(&mut self, node: NodeIndex, arriving_bytes: usize) {
        self.transfer.record_progress();
        let calls = self.waiting.iter().map(|it| it.request.call.command.len());
        self.directory.detector.crossings.record_part(node, calls.fold(arriving_bytes, usize::max));
        self.progress.fetch_add(1, Ordering::Relaxed);
    }

    /// Fails the calls that are out of time, and says how many.
    fn expire(&mut self) -> usize {
        let now = Instant::now();
        std::iter::from_fn(|| self.waiting.pop_front_if(|call| call.deadline <= now)).count()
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
