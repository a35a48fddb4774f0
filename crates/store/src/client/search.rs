//! Finding the leaders of groups.
//!
//! When a store is slow, all the sessions of all its clients search at once, and a dial costs it
//! far more than a call. So a client's sessions take turns: however many are searching, each node
//! has only a few dials in progress, and the slower it is, the fewer it gets.
//!
//! A client that claims keys is also told of each record group's new leader. It dials that one alone,
//! or hundreds of workers' handshakes at the other replicas would hold up their election.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use leaseflow_machines::LeaderEpoch;
use tokio::sync::{Mutex, Notify, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};

use crate::consensus::{Leadership, epoch_of};
use crate::leadership::nonce;
use crate::membership::Nodes;
use crate::net::directory::Directory;
use crate::net::{Connection, Purpose, Service};
use crate::shape::{Group, NodeIndex};

/// Outlasts an election, so that most calls never notice one.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a leader may owe a reply before the session looks for a later one. Half of
/// what an election takes: any sooner, and a leader that is only slow gets a crowd of callers.
pub(super) const QUIET_MAX: Duration = Duration::from_millis(250);
/// How long a search asks only the announced leader.
const ANNOUNCEMENT_WAIT: Duration = Duration::from_millis(500);
/// How long a session stays on a stream: until its failover is over, and then a random while, so that
/// a crowd's handshakes do not come together.
const LEISURE_MIN: Duration = Duration::from_secs(2);
const LEISURE_SPREAD_MS: u64 = 8000;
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
    announced: parking_lot::Mutex<BTreeMap<Group, (LeaderEpoch, NodeIndex)>>,
    news: Notify,
}

struct Surveys {
    next: Instant,
    pause: Duration,
}

impl Search {
    pub(super) fn new(directory: Directory) -> Self {
        let surveys = Mutex::new(Surveys { next: Instant::now(), pause: Duration::ZERO });
        let (turns, announced, news) = Default::default();
        Self { directory, turns, surveys, announced, news }
    }

    pub(super) fn announce(&self, group: Group, epoch: LeaderEpoch, node: NodeIndex) {
        self.announced.lock().insert(group, (epoch, node));
        self.news.notify_waiters();
    }

    /// Waits until a leader later than `epoch` has been announced.
    async fn announced_after(&self, group: Group, epoch: LeaderEpoch) -> (LeaderEpoch, NodeIndex) {
        loop {
            let (news, latest) = (self.news.notified(), self.announced.lock().get(&group).copied());
            match latest {
                Some(latest) if latest.0 > epoch => return latest,
                _ => news.await,
            }
        }
    }

    /// Waits for any replica to say that it leads, other than `after` and later than it.
    pub(super) fn seek(
        self: Arc<Self>,
        group: Group,
        after: Option<Leadership>,
    ) -> BoxFuture<'static, Leader> {
        async move {
            let asking_all = async {
                if self.announced.lock().contains_key(&group) {
                    sleep(ANNOUNCEMENT_WAIT).await;
                }
                let leader = self.court_all(group, after).await;
                // The last announcement has not helped, and must not hold up the next search.
                self.announced.lock().remove(&group);
                leader
            };
            tokio::select! {
                biased;
                leader = self.court_announced(group, after) => leader,
                leader = asking_all => leader,
            }
        }
        .boxed()
    }

    /// Waits until a successor of `leader` is announced, and has said that it leads.
    pub(super) async fn follow(self: Arc<Self>, group: Group, leader: Leadership) -> Leader {
        match group {
            Group::Records(_) => self.court_announced(group, Some(leader)).await,
            Group::Meta | Group::Journals(_) => std::future::pending().await,
        }
    }

    /// Gives a session that reaches `leader` by a stream a connection of its own. `None` if that
    /// fails, as when the node no longer leads.
    pub(super) async fn dial_at_leisure(
        self: Arc<Self>,
        group: Group,
        leader: Leadership,
    ) -> Option<Leader> {
        sleep(LEISURE_MIN + Duration::from_millis(nonce() % LEISURE_SPREAD_MS)).await;
        let dialed = self.directory.dial_over(None, leader.node_id, self.requests(group)).await;
        self.await_election(dialed, leader.node_id).await.ok().filter(|it| it.leadership >= leader)
    }

    async fn court_announced(&self, group: Group, after: Option<Leadership>) -> Leader {
        let mut latest = self.announced_after(group, after.map(epoch_of).unwrap_or_default()).await;
        loop {
            latest = tokio::select! {
                biased;
                later = self.announced_after(group, latest.0) => later,
                leader = self.court(group, latest.1, after) => return leader,
            }
        }
    }

    async fn court_all(&self, group: Group, after: Option<Leadership>) -> Leader {
        let mut courted: Nodes = after.iter().map(|quiet| quiet.node_id).collect();
        let mut courting = FuturesUnordered::new();
        // A leader that is only quiet is no sign that its group has moved.
        let mut surveys = pin!(OptionFuture::from(after.is_none().then(|| self.keep_surveying())));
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

    async fn keep_surveying(&self) -> Infallible {
        // Whoever is told of leaders is told of moves too, and a survey is a dial to every node.
        let is_told = !self.announced.lock().is_empty();
        sleep(if is_told { CALL_TIMEOUT } else { PLACEMENT_INTERVAL }).await;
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
            match self.await_election(self.dial(group, node).await, node).await {
                Ok(leader) if Some(leader.leadership) > after => return leader,
                Ok(_) => sleep(QUIET_MAX).await,
                Err(_) => sleep(REDIAL_PAUSE).await,
            }
        }
    }

    async fn await_election(
        &self,
        dialed: io::Result<Connection>,
        node: NodeIndex,
    ) -> io::Result<Leader> {
        let mut connection = dialed?;
        let leadership = self.directory.in_time(node, connection.receive()).await?;
        Ok(Leader { leadership, connection })
    }

    async fn dial(&self, group: Group, node: NodeIndex) -> io::Result<Connection> {
        let fresh = || Arc::new(Semaphore::new(DIALS_AT_ONCE_MAX));
        let turns = self.turns.lock().await.entry(node).or_insert_with(fresh).clone();
        let _turn = turns.acquire().await;
        tracing::debug!(%group, node, "looking for a leader");
        let dialed = self.directory.dial(node, self.requests(group)).await;
        if dialed.is_err() {
            // A refusal comes at once, so it is this that paces the dials to a node that is down.
            sleep(REDIAL_PAUSE).await;
        }
        dialed
    }

    fn requests(&self, group: Group) -> Purpose {
        Purpose::Replica(group, Service::Requests(self.directory.last_witnessed(group)))
    }
}
