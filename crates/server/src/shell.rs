//! What all of one worker's tasks and threads share.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use leaseflow_access::Caller;
use leaseflow_engine::Part;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::roster::View;
use leaseflow_protocol::store::{MetaRequest, Reply, Request as StoreRequest, Store};
use tokio::sync::{mpsc, oneshot, watch};

use crate::Config;
use crate::admission::Admission;
use crate::breather::Breather;
use crate::deployments::Deployment;
use crate::driver::{Input, Report};
use crate::http::Turns;
use crate::intake::Intake;
use crate::metrics::Metrics;
use crate::outbox::Backlog;
use crate::overview::Lookout;
use crate::queue::Queue;
use crate::refusals::Refusals;
use crate::tasks::Tasks;

const STORE_RETRY_PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct Shell {
    pub(crate) config: Config,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) tasks: Tasks,
    pub(crate) admission: Admission,
    pub(crate) refusals: Refusals,
    /// Of the answers that clients have not read.
    pub(crate) backlog: Backlog,
    pub(crate) turns: Turns,
    pub(crate) metrics: Metrics,
    pub(crate) lookout: Lookout,
    pub(crate) standing: watch::Sender<Standing>,
    pub(crate) deployment: watch::Sender<Deployment>,
    pub(crate) intake: Intake,
    pub(crate) breather: Arc<Breather>,
    /// Bounded by the engine, which knows how many executors there are.
    pub(crate) parts: Queue<Part>,
    /// Each kind of [`Input`] has a bound of its own.
    pub(crate) inputs: mpsc::UnboundedSender<Input>,
}

/// How the engine last stood in the cluster.
#[derive(Clone, Default)]
pub(crate) struct Standing {
    pub(crate) view: Arc<View>,
    pub(crate) tenure: Option<Tenure>,
    pub(crate) ready: bool,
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

    pub(crate) fn reason_not_ready(&self) -> Option<&'static str> {
        let Standing { view, tenure, ready } = self.standing.borrow().clone();
        if self.admission.is_closed() {
            Some("stopping")
        } else if ready {
            None
        } else if tenure.is_some() && view.deployment > self.deployment.borrow().id {
            Some("loading the current deployment")
        } else {
            Some("waiting for the store")
        }
    }

    /// Repeats `request` until the store replies. The caller bounds the wait.
    pub(crate) async fn ask_store(&self, request: StoreRequest) -> Reply {
        loop {
            match self.store.call(request.clone()).await {
                Ok(reply) => return reply,
                Err(error) => tracing::debug!("asking again: {error}"),
            }
            tokio::time::sleep(STORE_RETRY_PAUSE).await;
        }
    }

    /// The roster as it is now, where [`Standing`] may be a renewal behind.
    pub(crate) async fn current_view(&self) -> Result<View, Problem> {
        match self.ask_store(StoreRequest::Meta(MetaRequest::View)).await {
            Reply::View(view) => Ok(view),
            _ => Err(misfit()),
        }
    }
}

/// The store's reply was not of the kind that the request names.
pub(crate) fn misfit() -> Problem {
    let message = "the store's reply does not fit the request; run one version on every node";
    Problem::new(Code::Unavailable, message)
}

/// The wall clock, which nothing relies on to be right.
pub(crate) fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}
