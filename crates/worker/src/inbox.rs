//! What other tasks and threads tell the driver, and what they can learn from it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use leaseflow_engine::{
    Call, Cutoff, Envelope, Executed, Gauges, Stats, Submission, TimeRequest, UploadId,
    UploadOutcome,
};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::admin::HotKey;
use leaseflow_protocol::membership::{DeploymentId, View};
use leaseflow_protocol::store::{Reply, Sequence, Unavailable};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::clients::responder::Responder;
use crate::stats::tally::Tally;

const DEPARTURES_MAX: usize = 16;
const DEPARTURE_MEMORY: Duration = Duration::from_secs(3600);

/// The inbox itself is unbounded, since each kind of input has a bound of its own.
pub(crate) enum Input {
    /// Bounded by the memory that each responder has reserved.
    Submissions(Vec<(Arc<Submission>, Responder)>),
    /// The permit holds the connection back until these are handled.
    Envelopes(Vec<Envelope>, OwnedSemaphorePermit),
    PeerGone(Tenure),
    PeerUnreachable(Tenure),
    /// More of a long message to or from it has crossed.
    PeerProgress(Tenure),
    /// From the store, each with the engine's reason for asking. It bounds its calls in flight.
    Replies(Vec<(Call, Result<Reply, Unavailable>)>),
    /// From that executor's thread. The engine gives out only a few parts at a time.
    Executed(usize, Executed),
    Deployed(DeploymentId),
    /// Whether it succeeded. The engine gives out only a few uploads at a time.
    Uploaded(UploadId, UploadOutcome),
    /// The engine asks for one at a time.
    TimeRead(TimeRequest),
    Report(oneshot::Sender<Report>),
    /// See [`leaseflow_engine::Engine::hurry_write_back`]. Each asker awaits its answer.
    HurryWriteBack(Tenure, Sequence, oneshot::Sender<Option<Sequence>>),
    /// See [`leaseflow_engine::Engine::cut_off`]. Each asker awaits its answer.
    CutOff(Tenure, Option<Cutoff>, oneshot::Sender<Option<(Cutoff, bool)>>),
    Leave,
    Stop,
}

impl Input {
    pub(crate) fn submissions(&self) -> &[(Arc<Submission>, Responder)] {
        if let Self::Submissions(submissions) = self { submissions } else { &[] }
    }
}

/// A look inside the engine.
#[derive(Default)]
pub(crate) struct Report {
    pub(crate) stats: Stats,
    pub(crate) gauges: Gauges,
    /// Hottest first.
    pub(crate) hot_keys: Vec<HotKey>,
    pub(crate) broken_links: Vec<String>,
    pub(crate) tally: Tally,
}

/// The engine's place in the cluster, as the driver last published it.
#[derive(Clone, Default)]
pub(crate) struct Standing {
    pub(crate) view: Arc<View>,
    pub(crate) tenure: Option<Tenure>,
    pub(crate) ready: bool,
    /// The workers that have gone from the view, and when, the latest first.
    departures: Vec<(String, Instant)>,
}

impl Standing {
    pub(crate) fn next(&self, view: Arc<View>, tenure: Option<Tenure>, ready: bool) -> Self {
        let gone = self.view.members.iter().filter(|old| view.is_retired(old.tenure));
        let departures = (gone.map(|old| (old.profile.name.clone(), Instant::now())))
            .chain(self.departures.iter().cloned())
            .filter(|(name, _)| view.members.iter().all(|member| member.profile.name != *name));
        Self { departures: departures.take(DEPARTURES_MAX).collect(), view, tenure, ready }
    }

    pub(crate) fn departed(&self) -> Vec<String> {
        let recent = self.departures.iter().filter(|(_, at)| at.elapsed() < DEPARTURE_MEMORY);
        recent.map(|(name, _)| name.clone()).collect()
    }
}

/// What this worker serves.
#[derive(Clone, Default)]
pub(crate) struct Deployment {
    pub(crate) id: DeploymentId,
    pub(crate) workflows: Vec<String>,
}
