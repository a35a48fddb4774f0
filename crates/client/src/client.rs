//! A client of a whole cluster.
//!
//! It stays with one worker while that one answers, which keeps the keys that it uses
//! together, and goes straight to the holders of hot keys. A request is sent again only
//! if that cannot make it take effect twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;

use crate::endpoint::{CONNECT_TIMEOUT, Endpoint};
use crate::hosts::{Host, LookUp, Workers, ask_the_system};
use crate::pace::{Crossing, Pace};
use crate::table::TIMEOUT_MAX;
use crate::{
    Answer, Code, Credentials, Error, Id, Operation, Outcome, Pool, Problem, RetryBudget, Value,
    unix_ms,
};

/// How long the first worker gets. It doubles, so that slow work still finishes.
const ATTEMPT_TIMEOUT_FIRST: Duration = Duration::from_secs(1);
const PAUSE_FIRST: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// Overload outlasts a fault, and each retry adds to it.
const OVERLOAD_PAUSE_FIRST: Duration = Duration::from_millis(100);
const OVERLOAD_PAUSE_MAX: Duration = Duration::from_secs(2);
/// A request leaves an overloaded worker after this many tries. The client stays, since
/// moving all of its keys is more work for a cluster that has too much.
const OVERLOAD_TRIES: usize = 3;
/// However many addresses a name has, a read's time is cut into no more shares for those.
const ADDRESS_SHARES_MAX: usize = 4;

/// A new id that no other client will make, first sent now. Keep all of it for retries.
pub fn new_id() -> Id {
    Id { name: format!("{:032x}", rand::random::<u128>()), first_sent_ms: Some(unix_ms()) }
}

/// A client that makes ids, and retries under them on other workers. Cheap to clone.
///
/// Each address of a URL's host is a worker. Names are looked up again every 10 s. It keeps to
/// the cluster that answers first, until that has been replaced or no address leads there.
#[derive(Clone)]
pub struct Client {
    workers: Arc<Workers>,
    preferred: Arc<AtomicUsize>,
    budget: Arc<RetryBudget>,
    pace: Arc<Pace>,
    pub(crate) timeout: Duration,
}

impl Client {
    /// Fails at once unless a worker answers at one of `urls` at least.
    pub async fn connect(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        Self::connect_with(urls, &Credentials::default()).await
    }

    /// Like [`Client::connect`], for a cluster that is secured.
    pub async fn connect_with(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        credentials: &Credentials,
    ) -> Result<Self, Error> {
        Self::connect_resolving(urls, credentials, ask_the_system()).await
    }

    /// Like [`Client::connect_with`], with a name server of the caller's own.
    pub async fn connect_resolving(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        credentials: &Credentials,
        look_up: LookUp,
    ) -> Result<Self, Error> {
        let mut hosts = Host::all(urls, credentials, &look_up)?;
        let index = open_any(&mut hosts).await?;
        Ok(Self::over(hosts, index))
    }

    /// Like [`Client::connect_with`], but silence does not show that an address is wrong, and is
    /// tried again for this long. Calls get the same timeout.
    pub async fn connect_within(
        urls: &[impl AsRef<str>],
        credentials: &Credentials,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let start = Instant::now();
        loop {
            let attempt = Instant::now();
            match Self::connect_with(urls, credentials).await {
                Err(Error::Address(_))
                    if attempt.elapsed() >= CONNECT_TIMEOUT && start.elapsed() < timeout => {}
                connected => return Ok(connected?.with_timeout(timeout)),
            }
        }
    }

    /// One that asks the worker at `index` first.
    pub(crate) fn over(hosts: Vec<Host>, index: usize) -> Self {
        let preferred = Arc::new(AtomicUsize::new(index));
        Self {
            workers: Arc::new(Workers::follow(hosts, preferred.clone())),
            preferred,
            budget: Arc::default(),
            pace: Arc::default(),
            timeout: Duration::from_millis(TIMEOUT_MS_DEFAULT.into()),
        }
    }

    pub(crate) fn pool(&self) -> Arc<Pool> {
        self.workers.pool()
    }

    /// Has it and its clones never follow their URLs to another cluster. That is for work of many
    /// calls, which would otherwise be half done in each.
    pub fn keep_to_its_cluster(&self) {
        self.workers.stay_home();
    }

    /// Fails if its URLs lead to more than one cluster, since it is chance which of them it has.
    /// A worker that is silent for a second is passed over.
    pub async fn check_is_of_one_cluster(&self) -> Result<(), Error> {
        let Some([one, other]) = self.workers.find_two_clusters().await else { return Ok(()) };
        Err(Error::Address(format!(
            "{one} and {other} are workers of different clusters; name only those of one"
        )))
    }

    /// The same client, with another bound on each call, retries included.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(TIMEOUT_MAX), ..self.clone() }
    }

    /// A client that starts `places` further along the list of workers, and moves on by itself.
    /// This is how work with no keys in common is spread over a cluster.
    pub fn shifted(&self, places: usize) -> Self {
        let preferred = self.preferred.load(Ordering::Relaxed);
        let count = self.pool().connections().len();
        Self { preferred: Arc::new(((preferred + places % count) % count).into()), ..self.clone() }
    }

    /// A [shifted](Self::shifted) client for each worker: each URL, and each address of one that answers.
    pub async fn for_each_worker(&self) -> Vec<Self> {
        let count = self.workers.whole_pool().await.connections().len();
        (0..count).map(|turn| self.shifted(turn)).collect()
    }

    /// Runs a workflow on JSON `arguments`, under a new id. To learn its fate
    /// even after [`Error::Unknown`], use [`Client::run_with_id`].
    pub async fn run(&self, workflow: &str, arguments: impl Into<Value>) -> Result<Outcome, Error> {
        let (workflow, arguments, id) = (workflow.into(), arguments.into(), Some(new_id()));
        decided(self.settle(Operation::Run { workflow, arguments, id }, true).await)
    }

    /// Runs a workflow at most once for `id`, and gives that run's outcome.
    /// A bare name will do, unless the cluster has an id window.
    pub async fn run_with_id(
        &self,
        workflow: &str,
        arguments: impl Into<Value>,
        id: impl Into<Id>,
    ) -> Result<Outcome, Error> {
        let (workflow, arguments, id) = (workflow.into(), arguments.into(), Some(id.into()));
        decided(self.submit(Operation::Run { workflow, arguments, id }).await)
    }

    /// The JSON value of `key`, if it has one.
    pub async fn get(&self, key: &str) -> Result<Option<Value>, Error> {
        match self.submit(Operation::Get { key: key.into() }).await {
            Answer::Found(value) => Ok(value),
            other => Err(failure(other)),
        }
    }

    /// The outcome of `id`, if it has one yet.
    pub async fn outcome(&self, id: impl Into<Id>) -> Result<Option<Outcome>, Error> {
        match self.submit(Operation::Outcome { id: id.into() }).await {
            Answer::Undecided => Ok(None),
            other => decided(other).map(Some),
        }
    }

    /// Aborts `id` for good unless it has an outcome, and gives the outcome either way.
    pub async fn cancel(&self, id: impl Into<Id>) -> Result<Outcome, Error> {
        decided(self.submit(Operation::Cancel { id: id.into() }).await)
    }

    /// Sends `operation` to one worker after another, until it has a lasting
    /// answer, cannot safely be repeated, or runs out of time.
    pub async fn submit(&self, operation: Operation) -> Answer {
        self.settle(operation, false).await
    }

    /// An id is new only until its first attempt.
    async fn settle(&self, operation: Operation, mut is_new_id: bool) -> Answer {
        let deadline = Instant::now() + self.timeout;
        let crossing = operation.is_bulk().then(|| self.pace.begin(operation.size_bytes()));
        let mut patience = match &crossing {
            Some(crossing) => ATTEMPT_TIMEOUT_FIRST + crossing.time().min(self.timeout / 2),
            None if operation.is_repeatable() && !operation.is_watch() => ATTEMPT_TIMEOUT_FIRST,
            None => self.timeout,
        };
        let (mut pause, mut may_have_run, mut overloads) = (PAUSE_FIRST, false, 0);
        let mut pool = self.pool();
        loop {
            let preferred = self.preferred.load(Ordering::Relaxed) + overloads / OVERLOAD_TRIES;
            let index = preferred % pool.connections().len();
            let timeout = patience.min(deadline.saturating_duration_since(Instant::now()));
            let timed = crossing.as_ref().map(|crossing| (crossing, Instant::now()));
            let answer =
                call_and_confirm(&pool, index, operation.clone(), is_new_id, timeout).await;
            is_new_id = false;
            if let Some((crossing, began)) = timed {
                learn_pace(crossing, &answer, (!may_have_run).then_some(began));
            }
            let code = match &answer {
                Answer::Unknown(problem)
                    if operation.is_repeatable() && !is_about_access(problem.code) =>
                {
                    may_have_run = true;
                    problem.code
                }
                Answer::Refused(problem) if is_passing(problem.code) => problem.code,
                // A refusal speaks for its own copy alone, unless the id is another request's. An
                // earlier copy may have come before a deploy, a revocation or the id window.
                Answer::Refused(problem) if may_have_run && problem.code != Code::IdReused => {
                    return Answer::Unknown(problem.clone());
                }
                _ => {
                    self.budget.record_outcome(overloads > 0);
                    return answer;
                }
            };
            if code == Code::Overloaded {
                overloads += 1;
                pause = pause.clamp(OVERLOAD_PAUSE_FIRST, OVERLOAD_PAUSE_MAX);
            } else {
                self.move_on_from(&pool, index);
                (overloads, pause) = (0, pause.min(PAUSE_MAX));
            }
            loop {
                let jittered = pause.mul_f64(rand::random_range(0.5..1.0));
                if Instant::now() + jittered >= deadline {
                    return match answer {
                        Answer::Refused(problem) if may_have_run => Answer::Unknown(problem),
                        answer => answer,
                    };
                }
                tokio::time::sleep(jittered).await;
                if overloads == 0 || self.budget.take() {
                    break;
                }
                pause = OVERLOAD_PAUSE_MAX.min(pause * 2);
            }
            pause *= 2;
            if code == Code::Timeout {
                patience = self.timeout.min(patience * 2);
            }
            // A call in doubt stays with its cluster.
            let latest = self.pool();
            if !may_have_run || latest.has_home_of(&pool) {
                pool = latest;
            }
        }
    }

    /// Requests that fail together move the preference only once.
    fn move_on_from(&self, pool: &Pool, index: usize) {
        self.move_on(pool, index, index + 1);
        self.workers.look_again_soon();
    }

    fn move_on(&self, pool: &Pool, from: usize, to: usize) {
        let count = pool.connections().len();
        let moved = |it: usize| (it % count == from).then_some(to % count);
        _ = self.preferred.fetch_update(Ordering::Relaxed, Ordering::Relaxed, moved);
    }

    /// Asks one worker after another, the preferred one first, until `deadline` or an answer that
    /// ends the search. A frozen worker would use up all the time, so once one has had its share of
    /// that, a read asks the next as well.
    pub(crate) async fn at_any_worker<'a, T, F: Future<Output = Result<T, Error>>>(
        &self,
        pool: &'a Pool,
        deadline: tokio::time::Instant,
        is_read: bool,
        ask: impl Fn(&'a Endpoint) -> F,
        may_go_on: impl Fn(&Error) -> bool,
    ) -> Result<T, Error> {
        let connections = pool.connections();
        let first = self.preferred.load(Ordering::Relaxed) % connections.len();
        let shares = connections.len().min(self.workers.url_count.max(ADDRESS_SHARES_MAX));
        let ask = |index: usize| ask(connections[index].endpoint()).map(move |it| (index, it));
        let (mut asked, mut last) = (FuturesUnordered::from_iter([ask(first)]), None);
        let mut others = (first + 1..connections.len()).chain(0..first);
        loop {
            let share = tokio::time::sleep(self.timeout / shares as u32);
            tokio::select! {
                answer = asked.next() => match answer {
                    None => {
                        self.workers.look_again_soon();
                        return Err(last.expect("a client has a worker"));
                    }
                    Some((index, Ok(answer))) => {
                        self.move_on(pool, first, index);
                        return Ok(answer);
                    }
                    Some((_, Err(error))) if !may_go_on(&error) => return Err(error),
                    Some((_, Err(error @ Error::Address(_)))) => last = last.or(Some(error)),
                    // What a worker has said is of more use than that another was late.
                    Some((_, Err(Error::Unknown(_)))) if matches!(last, Some(Error::Refused(_))) => {}
                    Some((_, Err(error))) => last = Some(error),
                },
                () = share, if is_read => {}
            }
            if tokio::time::Instant::now() < deadline {
                asked.extend(others.next().map(&ask));
            }
        }
    }
}

/// `first_began` is when the attempt began, if no earlier one can have arrived.
fn learn_pace(crossing: &Crossing, answer: &Answer, first_began: Option<Instant>) {
    match (answer, first_began) {
        (Answer::Unknown(Problem { code: Code::Timeout, .. }), _) => crossing.back_off(),
        (Answer::Decided { .. } | Answer::Found(_), Some(began)) => {
            crossing.record_first_try(began.elapsed());
        }
        _ => {}
    }
}

/// A batch is confirmed only here, so none is once its caller has stopped waiting.
async fn call_and_confirm(
    pool: &Pool,
    index: usize,
    operation: Operation,
    is_new_id: bool,
    timeout: Duration,
) -> Answer {
    let began = Instant::now();
    let mut answer = pool.call_marked(index, operation, is_new_id, timeout).await;
    while let Answer::Held(nonce) = answer {
        let left = timeout.saturating_sub(began.elapsed());
        // Its keys are held meanwhile, and on a narrow link other batches take seconds to pass.
        let express = pool.connections()[index].express();
        answer = express.call(Operation::Confirm(nonce), left).await;
    }
    answer
}

async fn open_any(hosts: &mut [Host]) -> Result<usize, Error> {
    let mut attempts = FuturesUnordered::new();
    for (index, host) in hosts.iter_mut().enumerate() {
        attempts.push(async move { (index, host.open().await) });
    }
    let mut error = Error::Address("no worker's URL was given".to_owned());
    while let Some((index, attempt)) = attempts.next().await {
        match attempt {
            Ok(()) => return Ok(index),
            Err(failure) => error = failure,
        }
    }
    Err(error)
}

pub(crate) fn is_passing(code: Code) -> bool {
    matches!(code, Code::Overloaded | Code::Unavailable | Code::Timeout)
}

fn is_about_access(code: Code) -> bool {
    matches!(code, Code::Unauthenticated | Code::Forbidden)
}

pub(crate) fn decided(answer: Answer) -> Result<Outcome, Error> {
    match answer {
        Answer::Decided { outcome, .. } => Ok(outcome),
        other => Err(failure(other)),
    }
}

pub(crate) fn failure(answer: Answer) -> Error {
    match answer {
        Answer::Refused(problem) => Error::Refused(problem),
        Answer::Unknown(problem) => Error::Unknown(problem),
        Answer::IdReused { original } => Error::IdReused { original },
        Answer::Decided { .. } | Answer::Undecided | Answer::Found(_) | Answer::Held(_) => {
            let message = format!("the worker's answer does not fit the request: {answer:?}");
            Error::Unknown(Problem::new(Code::Unavailable, message))
        }
    }
}
