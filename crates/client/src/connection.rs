//! One connection to one worker, in the batched protocol, or by plain HTTP where that cannot pass.
//!
//! Each request is sent at most once and answered exactly once. One task does
//! the reading, the writing and the timeouts for all of them. Retrying is
//! [`Client`](crate::Client)'s job.
//!
//! A request is written at once, unless the connection is [busy](Table::can_gather). It then writes
//! once a millisecond, since a write costs both ends far more than a request does.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use leaseflow_net::wire::Reader;
use leaseflow_protocol::batch::{Call, FRAME_BYTES_MAX, Return};
use parking_lot::Mutex;
use reqwest::Upgraded;
use reqwest::header::HeaderValue;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout_at};

use crate::endpoint::{Endpoint, Link, Stream};
use crate::recipient::{Completions, Recipient};
use crate::routes::Routes;
use crate::table::{Sending, TIMEOUT_MAX, Table, Waiting};
use crate::{Answer, Code, Credentials, Error, Operation, Problem};

const SWEEP_INTERVAL: Duration = Duration::from_millis(25);
const RECONNECT_PAUSE: Duration = Duration::from_millis(25);
/// A worker answers every request in time, so a socket that stays silent this
/// long after one expired is dead, whatever TCP thinks.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// To give up a route costs only a hop, so it need not wait for a request to expire.
const ROUTE_SILENCE_MAX: Duration = Duration::from_millis(250);
const WRITE_BYTES_MAX: usize = 256 << 10;
/// Calls in flight with no upgrade, each of which takes a socket. Watches are not counted.
const POSTS_MAX: usize = 64;
/// A stream keeps the token that opened it, so a new token needs a new stream.
const REPLACED: &str = "its token was replaced";
const UPGRADE_PAUSE_MAX: Duration = Duration::from_secs(60);

/// A connection to one worker, which reconnects by itself. Clones share it.
///
/// It closes once every clone is dropped and every request is answered.
#[derive(Clone)]
pub struct Connection {
    shared: Arc<Shared>,
}

struct Shared {
    endpoint: Endpoint,
    table: Mutex<Table>,
    has_unsent: Notify,
    /// Its pool's, and its own place in that.
    routes: Mutex<Option<(Arc<Routes>, usize)>>,
    express: OnceLock<Connection>,
    /// When the first request expired, of those since the worker last spoke.
    overdue_since: Mutex<Option<Instant>>,
}

/// Held by the connection's task. Its runtime may drop that while the connection is still in use.
struct Running(Arc<Shared>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.table.lock().is_stopped = true;
        self.0.fail_if(|_| true, stopped());
    }
}

fn stopped() -> Problem {
    Problem::new(Code::Unavailable, "the runtime that made this client has stopped; make another")
}

pub(crate) fn future_answer() -> (Recipient, impl Future<Output = Answer> + Send + Unpin) {
    let (sender, receiver) = oneshot::channel();
    let or_stopped = |answer: Result<_, _>| answer.unwrap_or_else(|_| Answer::Unknown(stopped()));
    (Recipient::Future(sender), futures::FutureExt::map(receiver, or_stopped))
}

impl Connection {
    /// Connects when the first request is sent. Must be called within a tokio runtime.
    pub fn new(url: &str) -> Result<Self, Error> {
        Self::new_with(url, &Credentials::default())
    }

    /// Like [`Connection::new`], for a cluster that is secured.
    pub fn new_with(url: &str, credentials: &Credentials) -> Result<Self, Error> {
        Ok(Self::spawn(Endpoint::new(url, credentials)?, None))
    }

    /// Connects now, and fails if no worker is at `url`.
    pub async fn open(url: &str) -> Result<Self, Error> {
        Self::open_at(Endpoint::new(url, &Credentials::default())?).await
    }

    pub(crate) async fn open_at(endpoint: Endpoint) -> Result<Self, Error> {
        let link = endpoint.open().await.map_err(|problem| match problem.code {
            Code::Unavailable => Error::Address(problem.message),
            _ => Error::Refused(problem),
        })?;
        Ok(Self::spawn(endpoint, Some(link)))
    }

    pub(crate) fn spawn(endpoint: Endpoint, link: Option<Link>) -> Self {
        let shared = Arc::new(Shared {
            endpoint,
            table: Mutex::default(),
            has_unsent: Notify::new(),
            routes: Mutex::default(),
            express: OnceLock::new(),
            overdue_since: Mutex::default(),
        });
        let running = Running(shared.clone());
        tokio::spawn(async move {
            let Running(shared) = &running;
            tokio::select! {
                _ = shared.stay_connected(link) => {}
                () = shared.sweep_until_abandoned() => {}
            }
        });
        Self { shared }
    }

    /// The worker's URL.
    pub fn url(&self) -> &str {
        self.shared.endpoint.url()
    }

    pub(crate) fn report_advice_to(&self, routes: &Arc<Routes>, place: usize) {
        *self.shared.routes.lock() = Some((routes.clone(), place));
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }

    /// A second connection to the same worker, for short calls that must not wait behind long ones.
    pub(crate) fn express(&self) -> &Self {
        self.shared.express.get_or_init(|| Self::spawn(self.shared.endpoint.clone(), None))
    }

    pub(crate) fn endpoint(&self) -> &Endpoint {
        &self.shared.endpoint
    }

    /// Sends `operation` now, whether or not the future is polled.
    ///
    /// If the connection is lost or the time runs out, the answer is
    /// [`Answer::Unknown`]. Only a request that has no id and was never sent is
    /// refused instead.
    pub fn call(
        &self,
        operation: Operation,
        timeout: Duration,
    ) -> impl Future<Output = Answer> + Send + Unpin + use<> {
        let (recipient, answer) = future_answer();
        self.enqueue(&operation, (Instant::now(), timeout), Sending::default(), recipient);
        answer
    }

    /// Like [`Connection::call`], with no future to poll. `on_answer` runs exactly
    /// once, perhaps before this returns, and must not block.
    pub fn send(
        &self,
        operation: Operation,
        timeout: Duration,
        on_answer: impl FnOnce(Answer) + Send + 'static,
    ) {
        self.enqueue(
            &operation,
            (Instant::now(), timeout),
            Sending::default(),
            Recipient::Callback(Box::new(on_answer)),
        );
    }

    /// Like [`Connection::call`], but the answer joins `completions`, under `tag`.
    pub fn post(
        &self,
        operation: &Operation,
        timeout: Duration,
        completions: &Completions,
        tag: usize,
    ) {
        self.enqueue(
            operation,
            (Instant::now(), timeout),
            Sending::default(),
            Recipient::Queue(completions.clone(), tag),
        );
    }

    /// Whether the worker has said nothing for a while, though a route brought it a request.
    pub(crate) fn is_quiet(&self, now: Instant) -> bool {
        self.shared.table.lock().routed_since.is_some_and(|since| now > since + ROUTE_SILENCE_MAX)
    }

    pub(crate) fn enqueue(
        &self,
        operation: &Operation,
        (now, timeout): (Instant, Duration),
        sending: Sending,
        recipient: Recipient,
    ) {
        // The worker would hang up on such a frame, and so on every other request.
        if operation.size_bytes() > FRAME_BYTES_MAX {
            let message = format!("the request is over {FRAME_BYTES_MAX} bytes; send less at once");
            return recipient.give(Answer::Refused(Problem::new(Code::TooLarge, message)));
        }
        let deadline = now + timeout.min(TIMEOUT_MAX);
        let mut table = self.shared.table.lock();
        let crowded = || {
            let message = format!("too many requests are waiting for {}; slow down", self.url());
            Problem::new(Code::Overloaded, message)
        };
        if let Some(problem) = table.is_stopped.then(stopped).or(table.is_full().then(crowded)) {
            drop(table);
            return recipient.give(Answer::turned_away(operation.id().is_some(), problem));
        }
        let (was_idle, could_gather) = (!table.has_unsent(), table.can_gather());
        table.insert(operation, deadline, sending, recipient);
        if sending.is_routed {
            table.routed_since.get_or_insert(now);
        }
        let wakes_the_writer = was_idle || could_gather && !table.can_gather();
        drop(table);
        if wakes_the_writer {
            self.shared.has_unsent.notify_one();
        }
    }
}

impl Shared {
    async fn stay_connected(&self, first: Option<Link>) -> Infallible {
        if let Some(link) = first {
            self.carry(link).await;
        }
        loop {
            self.wait_for_unsent().await;
            match self.endpoint.open().await {
                Ok(link) => self.carry(link).await,
                Err(problem) => self.fail_if(|_| true, problem),
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }

    /// Makes calls over `link` until there is need of another.
    async fn carry(&self, link: Link) {
        if let Link::Upgraded(stream) = link {
            return self.exchange(stream).await;
        }
        let (mut posts, mut watches) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut upgrade = pin!(self.upgrade_in_the_end());
        let stream = loop {
            tokio::select! {
                stream = &mut upgrade => break stream,
                Some(()) = posts.next() => {}
                Some(()) = watches.next() => {}
                () = self.wait_for_unsent(), if posts.len() < POSTS_MAX => {
                    let call = self.table.lock().take_call(Instant::now());
                    let is_watch = call.as_ref().is_some_and(|call| call.operation.is_watch());
                    let sent = if is_watch { &mut watches } else { &mut posts };
                    sent.extend(call.map(|call| self.post(call)));
                }
            }
        };
        tokio::join!(self.exchange(stream), posts.count(), watches.count());
    }

    /// What stood in its way may pass.
    async fn upgrade_in_the_end(&self) -> Stream {
        let mut pause = RECONNECT_PAUSE;
        loop {
            sleep(pause).await;
            match self.endpoint.upgrade().await {
                Ok(stream) => return stream,
                Err(_) => pause = UPGRADE_PAUSE_MAX.min(pause * 8),
            }
        }
    }

    async fn post(&self, call: Call) {
        self.handle_answer(call.number, self.endpoint.post(call).await);
    }

    fn handle_answer(&self, number: u64, mut answer: Answer) {
        if let Answer::Refused(problem) | Answer::Unknown(problem) = &mut answer {
            self.endpoint.excuse(problem);
        }
        let waiting = self.table.lock().answered(number);
        if let Some(waiting) = waiting {
            self.finish(waiting, answer);
        }
    }

    fn finish(&self, waiting: Waiting, answer: Answer) {
        // The route to an overloaded holder is still right, and any other only adds a hop.
        if waiting.is_routed
            && matches!(answer, Answer::Unknown(_) | Answer::Refused(_))
            && !answer.is_overloaded()
            && let Some((routes, worker)) = &*self.routes.lock()
        {
            routes.forget(*worker);
        }
        waiting.recipient.give(answer);
    }

    fn fail(&self, waiting: Waiting, problem: Problem) {
        let answer = waiting.failure(problem);
        self.finish(waiting, answer);
    }

    async fn wait_for_unsent(&self) {
        while !self.table.lock().has_unsent() {
            self.has_unsent.notified().await;
        }
    }

    async fn gather(&self) {
        while self.table.lock().can_gather() {
            self.has_unsent.notified().await;
        }
    }

    /// Uses `stream` until it breaks. Requests that are still unsent wait for the next one.
    async fn exchange(&self, stream: Stream) {
        *self.overdue_since.lock() = None;
        let (source, sink) = tokio::io::split(stream.bytes);
        let reason = tokio::select! {
            () = self.endpoint.token_changed(stream.token.as_ref()) => REPLACED.to_owned(),
            Err(error) = self.read(source, stream.token.as_ref()) => error.to_string(),
            Err(error) = self.write(sink) => error.to_string(),
            () = self.fall_silent() => "it stopped answering".to_owned(),
        };
        let message = format!("lost {} before it answered: {reason}", self.endpoint.url());
        self.fail_if(|waiting| waiting.sent, Problem::new(Code::Unavailable, message));
    }

    async fn read(
        &self,
        source: ReadHalf<Upgraded>,
        token: Option<&HeaderValue>,
    ) -> io::Result<Infallible> {
        let mut reader = Reader::new(source, FRAME_BYTES_MAX);
        loop {
            let mut next = Some(reader.next().await?);
            *self.overdue_since.lock() = None;
            while let Some(Return { number, answer, advice }) = next {
                if let Some(advice) = advice
                    && let Some((routes, _)) = &*self.routes.lock()
                {
                    routes.learn(advice);
                }
                if self.endpoint.is_mended(&answer, token).await {
                    return Err(io::Error::other(REPLACED));
                }
                self.handle_answer(number, answer);
                next = reader.buffered()?;
            }
            if !self.table.lock().can_gather() {
                self.has_unsent.notify_one();
            }
        }
    }

    async fn write(&self, mut sink: WriteHalf<Upgraded>) -> io::Result<Infallible> {
        let (mut frames, mut written_at) = (Vec::new(), Instant::now());
        loop {
            self.wait_for_unsent().await;
            // Tokio rounds a deadline up, so this is the first tick of its 1 ms after that write.
            timeout_at(written_at.into(), self.gather()).await.ok();
            written_at = Instant::now();
            self.table.lock().take_frames(written_at, WRITE_BYTES_MAX, &mut frames);
            sink.write_all(&frames).await?;
            sink.flush().await?;
            frames.clear();
        }
    }

    async fn fall_silent(&self) {
        while self.overdue_since.lock().is_none_or(|since| since.elapsed() < SILENCE_MAX) {
            sleep(SILENCE_MAX / 4).await;
        }
    }

    async fn sweep_until_abandoned(self: &Arc<Self>) {
        while Arc::strong_count(self) > 1 || !self.table.lock().is_empty() {
            sleep(SWEEP_INTERVAL).await;
            let now = Instant::now();
            let expired = self.table.lock().remove_expired(now);
            for waiting in expired {
                if waiting.sent {
                    self.overdue_since.lock().get_or_insert(now);
                }
                let message = format!("{} did not answer in time", self.endpoint.url());
                self.fail(waiting, Problem::new(Code::Timeout, message));
            }
        }
    }

    fn fail_if(&self, condition: impl Fn(&Waiting) -> bool, problem: Problem) {
        let failed = self.table.lock().remove_if(condition);
        failed.into_iter().for_each(|waiting| self.fail(waiting, problem.clone()));
    }
}
