//! A client's connections for claims, one to each store node, and what it hears on them.
//!
//! Claims that are made together leave in one write for each node. A node says which groups it
//! leads, and in which epochs, so nobody searches for a leader here. A client that has ever
//! claimed stays connected to every node, since a new leader waits for it to replay.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use leaseflow_machines::{Claim, Epoch, Replay, ReplayQueue, SoftAnswer, SoftReply};
use leaseflow_protocol::Key;
use leaseflow_protocol::store::Reply;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Router;
use crate::client::CALL_TIMEOUT;
use crate::codec::MESSAGE_BYTES_MAX;
use crate::command::{ClaimOutcome, Command, Outcome};
use crate::net::directory::Directory;
use crate::net::{Connection, Notice, Purpose, Reader, Writer};
use crate::shape::{Group, NodeIndex};

/// A connection that has been quiet this long is tried, in case its node has vanished.
const PING_INTERVAL: Duration = Duration::from_millis(250);
const REPLAY_BYTES_MAX: usize = 1 << 20;
const REPLAY_PAUSE: Duration = Duration::from_millis(16);
const REDIAL_PAUSE_MIN: Duration = Duration::from_millis(25);
const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Links {
    state: Mutex<State>,
    /// Told when a group has a new leader, or a link has come up.
    pub news: Notify,
}

#[derive(Default)]
struct State {
    links: BTreeMap<NodeIndex, Link>,
    groups: BTreeMap<Group, Known>,
}

struct Link {
    is_up: bool,
    unsent: Vec<u8>,
    /// In the order sent. A ping has no caller, nor has a claim that was taken elsewhere.
    owed: VecDeque<Option<(Group, oneshot::Sender<ClaimOutcome>)>>,
    /// How many notices have come.
    heard: u64,
    wake: Arc<Notify>,
    _task: AbortOnDropHandle<Option<()>>,
}

#[derive(Default)]
struct Known {
    /// The node that has announced the latest epoch.
    leader: Option<(Epoch, NodeIndex)>,
    keeper: ReplayQueue,
    is_replaying: bool,
}

impl Link {
    /// Encodes a [`crate::node::host::claims::ClaimCall`].
    fn push(&mut self, call: Option<(Group, &Claim)>) {
        if self.unsent.is_empty() {
            self.wake.notify_one();
        }
        leaseflow_net::wire::encode(&call, &mut self.unsent);
    }
}

impl Links {
    /// `None` once there is nothing left, which also ends the replay.
    pub(super) fn poll_replay(&self, group: Group, bytes_max: usize) -> Option<Replay> {
        let mut state = self.state.lock();
        let known = state.groups.get_mut(&group)?;
        let replay = known.keeper.poll_replay(bytes_max);
        known.is_replaying = replay.is_some();
        replay
    }

    pub(super) fn handle_replayed(&self, group: Group, replay: &Replay) {
        self.state.lock().groups.entry(group).or_default().keeper.handle_replayed(replay);
    }
}

impl Router {
    /// `None` if no leader of `group` can be reached. The outcome is dropped if that one is lost.
    pub(super) fn send_claim(
        self: &Arc<Self>,
        group: Group,
        claim: &Claim,
    ) -> Option<oneshot::Receiver<ClaimOutcome>> {
        let mut state = self.links.state.lock();
        if state.links.is_empty() {
            self.link_to_all(&mut state);
        }
        let State { links, groups } = &mut *state;
        let known = groups.get_mut(&group)?;
        let link = links.get_mut(&known.leader?.1)?;
        if !link.is_up || link.unsent.len() > MESSAGE_BYTES_MAX {
            return None;
        }
        known.keeper.handle_claim(claim.tenure);
        let (outcome, answered) = oneshot::channel();
        link.push(Some((group, claim)));
        link.owed.push_back(Some((group, outcome)));
        Some(answered)
    }

    /// Keeps the grants in `reply`. `None` if it must be ignored.
    pub(super) fn keep(
        self: &Arc<Self>,
        group: Group,
        keys: &[Key],
        reply: SoftReply,
    ) -> Option<Vec<SoftAnswer>> {
        let mut state = self.links.state.lock();
        let known = state.groups.entry(group).or_default();
        self.hear_epoch(group, known, reply.epoch);
        known.keeper.handle_reply(keys, reply)
    }

    fn hear_epoch(self: &Arc<Self>, group: Group, known: &mut Known, epoch: Epoch) {
        if known.keeper.handle_epoch(epoch) && !std::mem::replace(&mut known.is_replaying, true) {
            self.runtime.spawn(replay(Arc::downgrade(self), group));
        }
    }

    fn link_to_all(self: &Arc<Self>, state: &mut State) {
        for node in self.directory.nodes() {
            state.links.entry(node).or_insert_with(|| {
                let (router, wake) = (Arc::downgrade(self), Arc::<Notify>::default());
                let end =
                    End { router, directory: self.directory.clone(), node, wake: wake.clone() };
                let task = AbortOnDropHandle::new(self.runtime.spawn(end.run()));
                let (unsent, owed) = Default::default();
                Link { is_up: false, unsent, owed, heard: 0, wake, _task: task }
            });
        }
    }

    /// `None` if the node has said something that it should not have.
    fn hear(self: &Arc<Self>, node: NodeIndex, notice: Notice) -> Option<()> {
        let mut state = self.links.state.lock();
        let link = state.links.get_mut(&node)?;
        link.heard += 1;
        match notice {
            Notice::Outcome(outcome) => {
                if let Some((_, caller)) = link.owed.pop_front()? {
                    caller.send(outcome).ok();
                }
            }
            Notice::Epochs(epochs) => {
                link.is_up = true;
                epochs.into_iter().for_each(|led| self.hear_leader(&mut state, node, led));
                self.links.news.notify_waiters();
            }
            Notice::PlacementMap(placement) => {
                self.directory.learn(*placement);
                self.link_to_all(&mut state);
            }
        }
        Some(())
    }

    fn hear_leader(self: &Arc<Self>, state: &mut State, node: NodeIndex, led: (Group, Epoch)) {
        let (group, epoch) = led;
        let known = state.groups.entry(group).or_default();
        if known.leader >= Some((epoch, node)) {
            return;
        }
        self.hear_epoch(group, known, epoch);
        let former = known.leader.replace((epoch, node));
        // It may never answer, and its grants would no longer count.
        if let Some(link) = former.and_then(|(_, former)| state.links.get_mut(&former)) {
            link.owed.iter_mut().for_each(|owed| drop(owed.take_if(|(to, _)| *to == group)));
        }
    }
}

/// Replays what was kept for `group`, until the latest epoch has been told that that is all.
///
/// It has a connection of its own, since the usual one may have a long backlog for a new leader.
async fn replay(router: Weak<Router>, group: Group) -> Option<()> {
    let session = router.upgrade()?.open_session(group);
    loop {
        let replay = router.upgrade()?.links.poll_replay(group, REPLAY_BYTES_MAX)?;
        let command = Command::Replay(replay.clone());
        loop {
            if let Ok(sent) = session.call(&command)
                && sent.await == Ok(Outcome::Reply(Reply::Done))
            {
                break;
            }
            router.upgrade()?;
            sleep(REPLAY_PAUSE).await;
        }
        router.upgrade()?.links.handle_replayed(group, &replay);
    }
}

/// The task behind a [`Link`].
struct End {
    router: Weak<Router>,
    directory: Directory,
    node: NodeIndex,
    wake: Arc<Notify>,
}

impl End {
    fn with_link<T>(&self, work: impl FnOnce(&mut Link) -> T) -> Option<T> {
        self.router.upgrade()?.links.state.lock().links.get_mut(&self.node).map(work)
    }

    async fn run(self) -> Option<()> {
        let mut pause = REDIAL_PAUSE_MIN;
        loop {
            if !self.directory.placement().has_left(self.directory.shape, self.node)
                && let Ok(Connection { reader, writer, .. }) =
                    self.directory.dial(self.node, Purpose::Claims).await
            {
                tokio::select! {
                    biased;
                    _ = self.transmit(writer) => {}
                    _ = self.receive(reader) => {}
                    _ = self.watch() => {}
                }
                self.with_link(|link| (link.is_up, link.unsent, link.owed) = Default::default())?;
                pause = REDIAL_PAUSE_MIN;
            }
            sleep(pause).await;
            pause = REDIAL_PAUSE_MAX.min(2 * pause);
        }
    }

    async fn transmit(&self, writer: Writer) -> io::Result<()> {
        let (mut socket, mut bytes) = (writer.into_sink(), Vec::new());
        loop {
            self.wake.notified().await;
            self.with_link(|link| std::mem::swap(&mut link.unsent, &mut bytes));
            socket.write_all(&bytes).await?;
            socket.flush().await?;
            bytes.clear();
        }
    }

    async fn receive(&self, mut reader: Reader) -> Option<()> {
        loop {
            let notice = reader.next().await.ok()?;
            self.router.upgrade()?.hear(self.node, notice)?;
        }
    }

    /// Ends once the node has been silent for too long.
    async fn watch(&self) -> Option<()> {
        let (mut heard, mut heard_at) = (0, Instant::now());
        while heard_at.elapsed() < self.directory.patience(self.node, CALL_TIMEOUT) {
            sleep(PING_INTERVAL).await;
            self.with_link(|link| {
                if std::mem::replace(&mut heard, link.heard) != link.heard {
                    heard_at = Instant::now();
                } else if link.owed.is_empty() {
                    link.push(None);
                    link.owed.push_back(None);
                    heard_at = Instant::now();
                }
            })?;
        }
        Some(())
    }
}
