//! Sending claims on [links](super), keeping those up, and resending grants to new leaders.

use std::cell::LazyCell;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use leaseflow_machines::{Claim, LeaderEpoch, SoftAnswer, SoftReply};
use leaseflow_protocol::Key;
use leaseflow_protocol::store::Reply;
use parking_lot::MutexGuard;
use tokio::io::AsyncWriteExt;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{Hop, Known, Link, Sent, State};
use crate::client::Router;
use crate::client::search::CALL_TIMEOUT;
use crate::command::{Command, Outcome};
use crate::health::detector::crowd::gateway_for;
use crate::net::directory::Directory;
use crate::net::{Connection, Notice, Purpose, Reader, Writer};
use crate::shape::{Group, NodeIndex};

/// A connection that has been quiet this long is tried, in case its node has vanished.
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// Timers fire on whole milliseconds. A sleep of this ends at the next.
const NEXT_TICK: Duration = Duration::from_micros(1);
const RESEND_BYTES_MAX: usize = 1 << 20;
const RESEND_PAUSE: Duration = Duration::from_millis(16);
const REDIAL_PAUSE_MIN: Duration = Duration::from_millis(25);
const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(200);

impl Router {
    /// `None` if no leader of `group` can be reached.
    pub(crate) fn send_claim(
        self: &Arc<Self>,
        group: Group,
        claim: &Claim,
        may_use_gateway: bool,
    ) -> Option<Sent> {
        let mut state = self.linked();
        let gateway = may_use_gateway.then(|| self.gateway(&mut state, claim)).flatten();
        let State { links, groups, .. } = &mut *state;
        let known = groups.get_mut(&group)?;
        let (node, hop) = match gateway {
            Some(gateway) => (gateway, Hop::ToGateway),
            None => (known.leader?.1, Hop::Direct),
        };
        let sent = links.get_mut(&node)?.send(group, claim, hop)?;
        known.keeper.handle_claim(claim.tenure);
        Some(sent)
    }

    /// The clients of a node that is passed over spread over the others in their zone.
    fn gateway(&self, state: &mut State, claim: &Claim) -> Option<NodeIndex> {
        let (State { links, gateway, .. }, detector) = (state, &self.directory.detector);
        if detector.call_interval_ms() == 0 {
            return None;
        }
        let is_fit = |node: &NodeIndex| links[node].is_up && detector.is_calm(*node);
        if !gateway.as_ref().is_some_and(is_fit) {
            let fit = Vec::from_iter(links.keys().copied().filter(is_fit));
            let (placement, zone) = (self.directory.placement(), self.zone.get());
            let leaders = LazyCell::new(|| placement.journal_leaders(self.directory.shape));
            let is_near = |node: &_| placement.zone_of_node(*node) == zone.map(String::as_str);
            *gateway = gateway_for(claim.tenure.0, &fit, is_near, |node| leaders.contains(node));
        }
        *gateway
    }

    /// For a gateway, which must never conclude a resend for its clients. `None` if the client had
    /// better try the leader itself.
    pub(crate) fn forward_claim(self: &Arc<Self>, group: Group, claim: &Claim) -> Option<Sent> {
        let State { links, groups, write_due, .. } = &mut *self.linked();
        write_due.get_or_insert_with(Instant::now);
        let (_, leader) = groups.get(&group)?.leader?;
        let link = links.get_mut(&leader).filter(|_| self.directory.detector.is_calm(leader))?;
        link.send(group, claim, Hop::FromGateway)
    }

    fn linked(self: &Arc<Self>) -> MutexGuard<'_, State> {
        let mut state = self.links.state.lock();
        if state.links.is_empty() {
            self.link_to_all(&mut state);
        }
        state
    }

    /// Keeps the grants in `reply`. `None` if it must be ignored.
    pub(crate) fn keep(
        self: &Arc<Self>,
        group: Group,
        keys: &[Key],
        reply: SoftReply,
    ) -> Option<Vec<SoftAnswer>> {
        let mut state = self.links.state.lock();
        let known = state.groups.entry(group).or_default();
        let epoch = reply.epoch;
        self.hear_epoch(group, known, epoch);
        let answers = known.keeper.handle_reply(keys, reply)?;
        #[cfg(test)]
        state.answered_in.insert((group, epoch));
        Some(answers)
    }

    /// The epochs whose leaders' answers to claims were accepted since this was last called.
    #[cfg(test)]
    pub(crate) fn take_answering_epochs(&self) -> std::collections::BTreeSet<(Group, LeaderEpoch)> {
        std::mem::take(&mut self.links.state.lock().answered_in)
    }

    /// Claims and pings.
    #[cfg(test)]
    pub(crate) fn calls_on_links(&self) -> u64 {
        self.links.state.lock().links.values().map(|link| link.calls).sum()
    }

    fn hear_epoch(self: &Arc<Self>, group: Group, known: &mut Known, epoch: LeaderEpoch) {
        if known.keeper.handle_epoch(epoch) && !std::mem::replace(&mut known.is_resending, true) {
            self.runtime.spawn(resend(Arc::downgrade(self), group));
        }
    }

    fn link_to_all(self: &Arc<Self>, state: &mut State) {
        for node in self.directory.nodes() {
            state.links.entry(node).or_insert_with(|| {
                let (router, wake) = (Arc::downgrade(self), Arc::<Notify>::default());
                let end =
                    End { router, directory: self.directory.clone(), node, wake: wake.clone() };
                let task = AbortOnDropHandle::new(self.runtime.spawn(end.run()));
                let (unsent, owed, transfer) = Default::default();
                Link {
                    is_up: false,
                    unsent,
                    owed,
                    longest_owed_bytes: 0,
                    calls: 0,
                    heard: 0,
                    transfer,
                    wake,
                    _task: task,
                }
            });
        }
    }

    /// `None` if the node has said something that it should not have.
    fn hear(self: &Arc<Self>, node: NodeIndex, notice: Notice) -> Option<()> {
        let mut state = self.links.state.lock();
        let link = state.links.get_mut(&node)?;
        link.heard += 1;
        match notice {
            Notice::Progress => link.transfer.record_progress(),
            Notice::Outcome(number, outcome) => {
                link.transfer.record_answer();
                if let Some(caller) = link.owed.remove(&number)? {
                    caller.outcome.send(outcome).ok();
                }
            }
            Notice::Epochs(epochs) => {
                link.is_up = true;
                epochs.into_iter().for_each(|led| self.hear_leader(&mut state, node, led));
            }
            Notice::PlacementMap(placement) => {
                self.directory.learn(*placement);
                self.link_to_all(&mut state);
            }
        }
        Some(())
    }

    fn hear_leader(
        self: &Arc<Self>,
        state: &mut State,
        node: NodeIndex,
        led: (Group, LeaderEpoch),
    ) {
        let (group, epoch) = led;
        state.retries.get(&group).inspect(|retries| retries.handle_news());
        let known = state.groups.entry(group).or_default();
        if known.leader >= Some((epoch, node)) {
            return;
        }
        self.search.announce(group, epoch, node);
        self.hear_epoch(group, known, epoch);
        if known.leader.replace((epoch, node)).is_some() {
            // The last leader may never answer, and its grants would no longer count.
            state.links.values_mut().for_each(|link| link.abandon(|caller| caller.group == group));
        }
    }
}

/// Resends what was kept for `group`, until the latest epoch has been told that that is all.
///
/// It has a connection of its own, since the usual one may have a long backlog for a new leader.
async fn resend(router: Weak<Router>, group: Group) -> Option<()> {
    let session = router.upgrade()?.open_session(group);
    loop {
        let resend = router.upgrade()?.links.poll_resend(group, RESEND_BYTES_MAX)?;
        let command = Command::Resend(resend.clone());
        loop {
            if let Ok(sent) = session.call(&command)
                && sent.await == Ok(Outcome::Reply(Reply::Done))
            {
                break;
            }
            router.upgrade()?;
            sleep(RESEND_PAUSE).await;
        }
        router.upgrade()?.links.handle_resent(group, &resend);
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
        let (mut pause, mut rival) = (REDIAL_PAUSE_MIN, None);
        loop {
            if rival.is_none()
                && !self.directory.placement().has_left(self.directory.shape, self.node)
            {
                rival = self.directory.dial(self.node, Purpose::Claims).await.ok();
            }
            if let Some(Connection { reader, writer, .. }) = rival.take() {
                let spoke = Notify::new();
                tokio::select! {
                    biased;
                    _ = self.transmit(writer) => {}
                    _ = self.receive(reader, &spoke) => {}
                    winner = self.watch(&spoke) => rival = winner,
                }
                self.with_link(|link| {
                    link.transfer.record_hang_up();
                    (link.is_up, link.unsent, link.owed) = Default::default();
                })?;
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
            self.await_company().await;
            self.with_link(|link| std::mem::swap(&mut link.unsent, &mut bytes));
            socket.write_all(&bytes).await?;
            socket.flush().await?;
            bytes.clear();
        }
    }

    /// Only a gateway's links wait.
    async fn await_company(&self) -> Option<()> {
        let due = self.router.upgrade()?.links.state.lock().write_due?;
        let interval = Duration::from_millis(self.directory.detector.paced_interval_ms());
        sleep(due.saturating_duration_since(Instant::now() + interval).max(NEXT_TICK)).await;
        let router = self.router.upgrade()?;
        let write_due = &mut router.links.state.lock().write_due;
        // The first link to write does this for all.
        if *write_due == Some(due) {
            *write_due = Some(due.max(Instant::now()) + interval);
        }
        Some(())
    }

    async fn receive(&self, mut reader: Reader, spoke: &Notify) -> Option<()> {
        loop {
            let notice = reader.next_or_part().await.ok()?.unwrap_or(Notice::Progress);
            if matches!(notice, Notice::Progress) {
                let bytes = self.with_link(|link| link.longest_owed_bytes)?;
                let crossings = &self.directory.detector.crossings;
                crossings.record_part(self.node, bytes.max(reader.arriving_bytes()));
            }
            self.router.upgrade()?.hear(self.node, notice)?;
            spoke.notify_waiters();
        }
    }

    /// Takes the link out of use while it is silent. Ends once its node is gone, or with a rival
    /// connection that has answered first.
    async fn watch(&self, spoke: &Notify) -> Option<Connection> {
        loop {
            self.await_silence().await?;
            let was_up = self.with_link(|link| {
                link.abandon(|_| true);
                std::mem::take(&mut link.is_up)
            })?;
            tokio::select! {
                biased;
                () = spoke.notified() => self.with_link(|link| link.is_up |= was_up)?,
                rival = self.directory.redial(self.node, Purpose::Claims) => return rival.ok(),
            }
        }
    }

    /// Ends once the node has been silent for too long.
    async fn await_silence(&self) -> Option<()> {
        let (mut heard, mut heard_at, mut idle_rounds) = (0, Instant::now(), 0);
        let usual = || self.directory.patience(self.node, CALL_TIMEOUT);
        while heard_at.elapsed() < self.with_link(|link| link.transfer)?.patience(usual()) {
            self.directory.detector.pause(PING_INTERVAL).await;
            self.router.upgrade()?.links.state.lock().gateway.take_if(|node| *node == self.node);
            self.with_link(|link| {
                if !self.directory.detector.is_calm(self.node) {
                    link.abandon(|caller| caller.is_indirect);
                }
                if std::mem::replace(&mut heard, link.heard) != link.heard {
                    heard_at = Instant::now();
                } else if link.owed.is_empty() {
                    (heard_at, idle_rounds) = (Instant::now(), idle_rounds + 1);
                    // Most of a crowd's links are idle, so it tries them less often.
                    if idle_rounds > self.directory.detector.call_interval_ms() {
                        link.push(None, false);
                        link.owed.insert(link.calls, None);
                        idle_rounds = 0;
                    }
                }
            })?;
        }
        Some(())
    }
}
