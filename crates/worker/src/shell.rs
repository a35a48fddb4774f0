//! What all of one worker's tasks and threads share.

use std::sync::{Arc, Weak};
use std::time::Duration;

use leaseflow_engine::{Queues, Quotas};
use leaseflow_net::access::{Caller, Keyring};
use leaseflow_protocol::access::Need;
use leaseflow_protocol::advice::Advice;
use leaseflow_protocol::guard::{Guard, LAPSED, LEASE_MS};
use leaseflow_protocol::load::REPLACED;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::overview;
use leaseflow_protocol::request::{Answer, Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request as StoreRequest, Store};
use leaseflow_protocol::version::Versions;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::admin::trials::Reporter;
use crate::archive::holding::Holder;
use crate::clients::budget::Budget;
use crate::clients::denials::Denials;
use crate::clients::limits::{ConcurrencyLimits, MemoryBudget};
use crate::clients::preparing::LargeRequests;
use crate::clients::refusals::Refusals;
use crate::clients::responder::{ReplyTo, Responder};
use crate::config::Config;
use crate::inbox::{Deployment, Input, Report, Standing};
use crate::peers::Peers;
use crate::sockets::outbox::Room;
use crate::standby::looking::Looks;
use crate::stats::metrics::Metrics;
use crate::stats::sample::Sample;
use crate::threads::offload::Offload;
use crate::threads::sandboxes::Sandboxes;
use crate::threads::tasks::Tasks;
use crate::uploads::Uploads;

const STORE_RETRY_PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct Shell {
    pub(crate) config: Config,
    pub(crate) store: Arc<dyn Store>,
    /// Only a secured worker has one.
    pub(crate) keyring: Option<Arc<Keyring>>,
    /// For the audit log.
    pub(crate) denials: Denials,
    pub(crate) tasks: Tasks,
    pub(crate) offload: Arc<Offload>,
    pub(crate) sandboxes: Arc<Sandboxes>,
    /// That of the latest trial, until it has sent its last report.
    pub(crate) trial_reporter: Mutex<Weak<Reporter>>,
    pub(crate) memory: MemoryBudget,
    pub(crate) limits: ConcurrencyLimits,
    pub(crate) peers: Peers,
    /// What the engine's admission control has room for, as of its last turn.
    pub(crate) quotas: Mutex<Quotas>,
    pub(crate) large_requests: LargeRequests,
    pub(crate) refusals: Refusals,
    /// Of the answers that clients have not read.
    pub(crate) backlog: Arc<Budget>,
    /// True once a worker that is stopping has given its last outcome. Each client's connection
    /// keeps a receiver until its client has all that came before.
    pub(crate) is_drained: watch::Sender<bool>,
    pub(crate) metrics: Metrics,
    pub(crate) uploads: Uploads,
    pub(crate) holder: Holder,
    pub(crate) looks: Arc<Looks>,
    pub(crate) queues: Arc<Queues>,
    /// What is waiting in them, if this is the worker that watches that.
    pub(crate) queued: Mutex<Option<overview::Backlog>>,
    /// Wakes the queues' loops.
    pub(crate) queue_news: Notify,
    /// The latest, unless the engine has stopped answering.
    pub(crate) sample: watch::Sender<Option<Arc<Sample>>>,
    pub(crate) standing: watch::Sender<Standing>,
    pub(crate) deployment: watch::Sender<Deployment>,
    pub(crate) inputs: mpsc::UnboundedSender<Input>,
}

impl Shell {
    pub(crate) fn tell_engine(&self, input: Input) {
        // This fails only once the worker has stopped, when nobody is left to tell.
        drop(self.inputs.send(input));
    }

    /// Empty once the engine has stopped.
    pub(crate) async fn report(&self) -> Report {
        let (sender, receiver) = oneshot::channel();
        self.tell_engine(Input::Report(sender));
        receiver.await.unwrap_or_default()
    }

    /// Keys' names are data, so only a caller that may read is given them.
    pub(crate) async fn report_for(&self, caller: &Caller) -> Report {
        let mut report = self.report().await;
        if !caller.rights().allow(Need::Read) {
            report.hot_keys.clear();
        }
        report
    }

    /// Whether the audit log is on. An open worker knows no callers, and so has none.
    pub(crate) fn is_audited(&self) -> bool {
        self.keyring.as_ref().is_some_and(|keyring| keyring.is_audited())
    }

    /// Whether this worker knows of its standby's promotion.
    pub(crate) fn is_replaced(&self) -> bool {
        self.looks.is_claimed() || self.standing.borrow().view.is_replaced()
    }

    /// The guard that this worker obeys. No standby follows a drill.
    #[inline]
    pub(crate) fn guard_in<'a>(&self, view: &'a View) -> Option<&'a Guard> {
        view.guard_in_force().filter(|_| !self.config.is_drill)
    }

    /// How long ago it renewed its lease, if it needs one.
    pub(crate) fn lease_age_ms(&self) -> Option<u64> {
        let view = self.standing.borrow().view.clone();
        self.guard_in(&view).filter(|_| !self.is_replaced()).map(|it| self.looks.lease_age_ms(it))
    }

    /// Why its standby may serve by now, so that all it has may be stale.
    fn reason_stale(&self) -> Option<&'static str> {
        let has_lapsed = || self.lease_age_ms().is_some_and(|age_ms| age_ms >= LEASE_MS);
        if self.is_replaced() { Some(REPLACED) } else { has_lapsed().then_some(LAPSED) }
    }

    /// Fails if it is, or may be.
    pub(crate) fn check_is_not_replaced(&self) -> Result<(), Problem> {
        self.reason_stale().map_or(Ok(()), |why| Err(Problem::new(Code::Unavailable, why)))
    }

    pub(crate) fn reason_not_ready(&self) -> Option<&'static str> {
        let Standing { view, tenure, ready, .. } = self.standing.borrow().clone();
        let takes_tokens = self.keyring.as_ref().is_none_or(|it| it.good_tokens().is_some());
        if self.memory.is_closed() {
            Some("stopping")
        } else if let Some(why) = self.reason_stale() {
            Some(why)
        } else if ready && takes_tokens {
            None
        } else if tenure.is_some() && view.deployment > self.deployment.borrow().id {
            Some("loading the current deployment")
        } else {
            Some("waiting for the store")
        }
    }

    /// Repeats `request` until the store replies. The caller bounds the wait.
    pub(crate) async fn ask_store(&self, request: StoreRequest) -> Reply {
        ask(self.store.as_ref(), request).await
    }

    /// What its peers must belong to. A copy of a store has the cluster's id, and its addresses.
    pub(crate) fn cluster(&self) -> String {
        let cluster_id = &self.config.cluster_id;
        self.store.incarnation().map_or(cluster_id.clone(), |it| format!("{cluster_id} ({it})"))
    }

    /// As clients are told it.
    pub(crate) fn store_incarnation(&self) -> Option<String> {
        self.store.incarnation().map(|it| format!("{:x}", it.0))
    }

    /// What it offers in a greeting.
    pub(crate) fn spoken(&self) -> Versions {
        Versions::own().from_floor(self.standing.borrow().view.version_floor)
    }

    /// The view as it is now, where [`Standing`] may be a renewal behind. It shows a claim that this
    /// worker has read, even if the store has yet to hear of that.
    pub(crate) async fn current_view(&self) -> Result<View, Problem> {
        let mut view = current_view(self.store.as_ref()).await?;
        if self.looks.is_claimed() && !view.is_replaced() {
            view.load = Some(view.load.unwrap_or_default().yielding().into());
        }
        Ok(view)
    }
}

impl Responder {
    pub(crate) fn send(self, mut answer: Answer, advice: Option<Advice>, shell: &Shell) {
        if !self.may_read && matches!(answer, Answer::IdReused { .. }) {
            answer = Answer::Refused(Problem::id_reused());
        }
        // Advice that was held back would leave its client's next requests to make the same hop.
        let is_urgent = advice.is_some() && matches!(self.reply_to, ReplyTo::Batch { .. });
        if answer.is_overloaded() && !is_urgent && !matches!(self.reply_to, ReplyTo::Step(_)) {
            let Self { reply_to, received, timeout_ms, .. } = self;
            shell.refusals.send(reply_to, answer, received, timeout_ms, &shell.metrics);
        } else {
            // Watches leave room for other answers.
            let room = if self.reservation.is_given_back() { Room::Half } else { Room::All };
            self.reply_to.send_within(room, answer, advice, &shell.metrics);
        }
        // Only now, so that a worker that has drained has no answer left to give.
        drop(self.reservation);
    }
}

pub(crate) async fn current_view(store: &dyn Store) -> Result<View, Problem> {
    match ask(store, StoreRequest::Meta(MetaRequest::View)).await {
        Reply::View(view) => Ok(view),
        _ => Err(misfit()),
    }
}

pub(crate) async fn ask(store: &dyn Store, request: StoreRequest) -> Reply {
    loop {
        match store.call(request.clone()).await {
            Ok(reply) => return reply,
            Err(error) => tracing::debug!("asking again: {error}"),
        }
        tokio::time::sleep(STORE_RETRY_PAUSE).await;
    }
}

/// The store's reply was not of the kind that the request names.
pub(crate) fn misfit() -> Problem {
    let message = "the store's reply does not fit the request; run one version on every node";
    Problem::new(Code::Unavailable, message)
}
