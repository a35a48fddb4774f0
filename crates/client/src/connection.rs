//! One connection to one worker, in the batched protocol, or by plain HTTP where that cannot pass.
//!
//! Each request is sent at most once and answered exactly once. One task does
//! the reading, the writing and the timeouts for all of them. Retrying is
//! [`Client`](crate::Client)'s job.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use leaseflow_net::wire::{Reader, Writer};
use leaseflow_protocol::batch::{Call, FRAME_BYTES_MAX, Return};
use parking_lot::Mutex;
use reqwest::Upgraded;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use crate::endpoint::{Endpoint, Link, Stream};
use crate::routes::Routes;
use crate::table::{TIMEOUT_MAX, Table, Waiting};
use crate::{Answer, Code, Credentials, Error, Operation, Problem};

const SWEEP_INTERVAL: Duration = Duration::from_millis(25);
const RECONNECT_PAUSE: Duration = Duration::from_millis(25);
/// A worker answers every request in time, so a socket that stays silent this
/// long after one expired is dead, whatever TCP thinks.
const SILENCE_MAX: Duration = Duration::from_secs(3);
const WRITE_BYTES_MAX: usize = 256 << 10;
/// Calls in flight with no upgrade, each of which takes a socket.
const POSTS_MAX: usize = 64;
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
    routes: OnceLock<Arc<Routes>>,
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

    fn spawn(endpoint: Endpoint, link: Option<Link>) -> Self {
        let shared = Arc::new(Shared {
            endpoint,
            table: Mutex::default(),
            has_unsent: Notify::new(),
            routes: OnceLock::new(),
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

    pub(crate) fn report_advice_to(&self, routes: &Arc<Routes>) {
        self.shared.routes.get_or_init(|| routes.clone());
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
        let (sender, receiver) = oneshot::channel();
        self.send(operation, timeout, |answer| drop(sender.send(answer)));
        futures::FutureExt::map(receiver, |answer| {
            answer.unwrap_or_else(|_| Answer::Unknown(stopped()))
        })
    }

    /// Like [`Connection::call`], with no future to poll. `on_answer` runs exactly
    /// once, perhaps before this returns, and must not block.
    pub fn send(
        &self,
        operation: Operation,
        timeout: Duration,
        on_answer: impl FnOnce(Answer) + Send + 'static,
    ) {
        // The worker would hang up on such a frame, and so on every other request.
        if operation.size_bytes() > FRAME_BYTES_MAX {
            let message = format!("the request is over {FRAME_BYTES_MAX} bytes; send less at once");
            return on_answer(Answer::Refused(Problem::new(Code::TooLarge, message)));
        }
        let deadline = Instant::now() + timeout.min(TIMEOUT_MAX);
        let mut table = self.shared.table.lock();
        let crowded = || {
            let message = format!("too many requests are waiting for {}; slow down", self.url());
            Problem::new(Code::Overloaded, message)
        };
        if let Some(problem) = table.is_stopped.then(stopped).or(table.is_full().then(crowded)) {
            drop(table);
            return on_answer(Answer::turned_away(operation.id().is_some(), problem));
        }
        let was_idle = !table.has_unsent();
        table.insert(operation, deadline, Box::new(on_answer));
        drop(table);
        if was_idle {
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
        let (mut posts, mut calls) = (FuturesUnordered::new(), Vec::new());
        let mut upgrade = pin!(self.upgrade_in_the_end());
        let stream = loop {
            tokio::select! {
                stream = &mut upgrade => break stream,
                Some(()) = posts.next() => {}
                () = self.wait_for_unsent(), if posts.len() < POSTS_MAX => {
                    self.table.lock().take_unsent(Instant::now(), 1, &mut calls);
                    posts.extend(calls.drain(..).map(|call| self.post(call)));
                }
            }
        };
        tokio::join!(self.exchange(stream), posts.count());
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
        let (number, answer) = (call.number, self.endpoint.post(call).await);
        let waiting = self.table.lock().answered(number);
        if let Some(waiting) = waiting {
            (waiting.on_answer)(answer);
        }
    }

    async fn wait_for_unsent(&self) {
        while !self.table.lock().has_unsent() {
            self.has_unsent.notified().await;
        }
    }

    /// Uses `stream` until it breaks. Requests that are still unsent wait for the next one.
    async fn exchange(&self, stream: Stream) {
        *self.overdue_since.lock() = None;
        let (source, sink) = tokio::io::split(stream.bytes);
        let reason = tokio::select! {
            Err(error) = self.read(source) => error.to_string(),
            Err(error) = self.write(sink) => error.to_string(),
            () = self.fall_silent() => "it stopped answering".to_owned(),
        };
        let message = format!("lost {} before it answered: {reason}", self.endpoint.url());
        self.fail_if(|waiting| waiting.sent, Problem::new(Code::Unavailable, message));
    }

    async fn read(&self, source: ReadHalf<Upgraded>) -> io::Result<Infallible> {
        let mut reader = Reader::new(source, FRAME_BYTES_MAX);
        loop {
            let mut next = Some(reader.next().await?);
            *self.overdue_since.lock() = None;
            while let Some(Return { number, answer, advice }) = next {
                if let Some((advice, routes)) = advice.zip(self.routes.get()) {
                    routes.learn(advice);
                }
                let waiting = self.table.lock().answered(number);
                if let Some(waiting) = waiting {
                    (waiting.on_answer)(answer);
                }
                next = reader.buffered()?;
            }
        }
    }

    async fn write(&self, sink: WriteHalf<Upgraded>) -> io::Result<Infallible> {
        let mut writer = Writer::new(sink);
        let mut calls = Vec::new();
        loop {
            self.wait_for_unsent().await;
            let now = Instant::now();
            self.table.lock().take_unsent(now, WRITE_BYTES_MAX, &mut calls);
            calls.drain(..).for_each(|call| writer.push(&call));
            writer.flush().await?;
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
                waiting.fail(Problem::new(Code::Timeout, message));
            }
        }
    }

    fn fail_if(&self, condition: impl Fn(&Waiting) -> bool, problem: Problem) {
        let failed = self.table.lock().remove_if(condition);
        failed.into_iter().for_each(|waiting| waiting.fail(problem.clone()));
    }
}
