//! Finding the leaders of groups.
//!
//! When a store is slow, all the sessions of all its clients search at once, and a dial costs it
//! far more than a call. So a client's sessions take turns: however many are searching, each node
//! has only a few dials in progress, and the slower it is, the fewer it gets.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};

use crate::consensus::Leadership;
use crate::membership::Nodes;
use crate::net::directory::Directory;
use crate::net::{Connection, Purpose, Service, within};
use crate::shape::{Group, NodeIndex};

/// Outlasts an election, so that most calls never notice one.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a leader may owe a reply before the session looks for a later one. Half of
/// what an election takes: any sooner, and a leader that is only slow gets a crowd of callers.
pub(super) const QUIET_MAX: Duration = Duration::from_millis(250);
/// For each node.
const DIALS_AT_ONCE_MAX: usize = 2;
const REDIAL_PAUSE: Duration = Duration::from_millis(25);
/// How often a search looks at the placement map again.
const PLACEMENT_INTERVAL: Duration = Duration::from_millis(25);
/// While a leader is missing, a client asks every node whether any group has moved. The
/// pause doubles each time that none has.
const SURVEY_PAUSE_MIN: Duration = Duration::from_millis(250);
const SURVEY_PAUSE_MAX: Duration = Duration::from_secs(4);

pub(super) struct Leader {
    pub leadership: Leadership,
    pub connection: Connection,
}

/// What one client's sessions share.
pub(super) struct Search {
    directory: Directory,
    turns: Mutex<BTreeMap<NodeIndex, Arc<Semaphore>>>,
    /// Held by whichever session is surveying for them all.
    surveys: Mutex<Surveys>,
}

struct Surveys {
    next: Instant,
    pause: Duration,
}

impl Search {
    pub(super) fn new(directory: Directory) -> Self {
        let surveys = Mutex::new(Surveys { next: Instant::now(), pause: Duration::ZERO });
        Self { directory, turns: Mutex::default(), surveys }
    }

    /// Waits for any replica to say that it leads, other than `after` and later than it.
    pub(super) fn seek(
        self: Arc<Self>,
        group: Group,
        after: Option<Leadership>,
    ) -> BoxFuture<'static, Leader> {
        async move {
            let mut courted: Nodes = after.iter().map(|quiet| quiet.node_id).collect();
            let mut courting = FuturesUnordered::new();
            // A leader that is only quiet is no sign that its group has moved.
            let mut surveys =
                pin!(OptionFuture::from(after.is_none().then(|| self.keep_surveying())));
            loop {
                let nodes = self.directory.membership(group).nodes().into_iter();
                let unasked = nodes.filter(|node| courted.insert(*node));
                courting.extend(unasked.map(|node| self.court(group, node, after)));
                tokio::select! {
                    biased;
                    Some(leader) = courting.next() => return leader,
                    () = sleep(PLACEMENT_INTERVAL) => {}
                    Some(never) = &mut surveys => match never {},
                }
            }
        }
        .boxed()
    }

    async fn keep_surveying(&self) -> Infallible {
        sleep(PLACEMENT_INTERVAL).await;
        let mut surveys = self.surveys.lock().await;
        loop {
            if surveys.next.elapsed() >= SURVEY_PAUSE_MAX {
                surveys.pause = Duration::ZERO;
            }
            sleep_until(surveys.next).await;
            // Beforehand, since this session may find its leader meanwhile.
            surveys.pause = (2 * surveys.pause).clamp(SURVEY_PAUSE_MIN, SURVEY_PAUSE_MAX);
            surveys.next = Instant::now() + surveys.pause;
            let known = self.directory.placement();
            self.directory.survey().await;
            if self.directory.placement() != known {
                *surveys =
                    Surveys { next: Instant::now() + SURVEY_PAUSE_MIN, pause: Duration::ZERO };
            }
        }
    }

    async fn court(&self, group: Group, node: NodeIndex, after: Option<Leadership>) -> Leader {
        loop {
            match self.await_election(group, node).await {
                Ok(leader) if Some(leader.leadership) > after => return leader,
                Ok(_) => sleep(QUIET_MAX).await,
                Err(_) => sleep(REDIAL_PAUSE).await,
            }
        }
    }

    async fn await_election(&self, group: Group, node: NodeIndex) -> io::Result<Leader> {
        let mut connection = self.dial(group, node).await?;
        let patience = self.directory.patience(node, CALL_TIMEOUT);
        Ok(Leader { leadership: within(patience, connection.receive()).await?, connection })
    }

    async fn dial(&self, group: Group, node: NodeIndex) -> io::Result<Connection> {
        let fresh = || Arc::new(Semaphore::new(DIALS_AT_ONCE_MAX));
        let turns = self.turns.lock().await.entry(node).or_insert_with(fresh).clone();
        let _turn = turns.acquire().await;
        tracing::debug!(%group, node, "looking for a leader");
        let service = Service::Requests(self.directory.last_witnessed(group));
        let dialed = self.directory.dial(node, Purpose::Replica(group, service)).await;
        if dialed.is_err() {
            // A refusal comes at once, so it is this that paces the dials to a node that is down.
            sleep(REDIAL_PAUSE).await;
        }
        dialed
    }
}
