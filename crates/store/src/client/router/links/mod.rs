//! A client's connections for claims, one to each store node, and what it hears on them.
//!
//! Claims that are made together leave in one write for each node. A node says which groups it
//! leads, and in which epochs, so nobody searches for a leader here. A client that has ever
//! claimed stays connected to every node, since a new leader waits for it to resend.
//!
//! If 300 workers each called 12 leaders, nearly every key would have a packet to itself. So the
//! client of a crowded store sends all its claims to one node, its *gateway*. That has links too,
//! on which it sends all its clients' claims together. It waits a millisecond at most if they come on
//! one beat, and otherwise writes once in each call interval. A gateway keeps nothing, and changes no
//! claim or reply. To the rules of soft claims it is only a slow network.

mod tasks;

use std::collections::BTreeMap;
use std::sync::Arc;

use leaseflow_machines::{Claim, LeaderEpoch, Resend, ResendQueue};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::retries::Retries;
use crate::codec::MESSAGE_BYTES_MAX;
use crate::command::ClaimOutcome;
use crate::net::ClaimCall;
use crate::net::timeouts::Transfer;
use crate::shape::{Group, NodeIndex};

/// A claim's outcome. It is dropped if the link is lost, or the group has a new leader.
type Sent = oneshot::Receiver<ClaimOutcome>;

#[derive(Clone, Copy, PartialEq)]
enum Hop {
    Direct,
    ToGateway,
    FromGateway,
}

#[derive(Default)]
pub(super) struct Links {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    links: BTreeMap<NodeIndex, Link>,
    groups: BTreeMap<Group, Known>,
    retries: BTreeMap<Group, Arc<Retries>>,
    /// In a client. It is chosen again now and then, since an earlier node may have become fit.
    gateway: Option<NodeIndex>,
    /// In a gateway: when its links would next write, if they did once in each call interval. They
    /// may be one interval early. All write together, since each client waits for the last of them.
    write_due: Option<Instant>,
    #[cfg(test)]
    answered_in: std::collections::BTreeSet<(Group, LeaderEpoch)>,
}

struct Link {
    is_up: bool,
    unsent: Vec<u8>,
    /// By number. A ping has no caller, nor has a claim that was taken elsewhere.
    owed: BTreeMap<u64, Option<Caller>>,
    /// Of the calls since nothing was owed.
    longest_owed_bytes: usize,
    calls: u64,
    /// How many notices have come, or parts of one.
    heard: u64,
    transfer: Transfer,
    wake: Arc<Notify>,
    _task: AbortOnDropHandle<Option<()>>,
}

struct Caller {
    group: Group,
    /// Whether its claim goes by a gateway, and so has another way to the leader.
    is_indirect: bool,
    outcome: oneshot::Sender<ClaimOutcome>,
}

#[derive(Default)]
struct Known {
    /// The node that has announced the latest epoch.
    leader: Option<(LeaderEpoch, NodeIndex)>,
    keeper: ResendQueue,
    is_resending: bool,
}

impl Link {
    fn push(&mut self, claim: Option<(Group, &Claim)>, is_for_gateway: bool) {
        if self.unsent.is_empty() {
            self.wake.notify_one();
        }
        self.calls += 1;
        let call = ClaimCall { number: self.calls, is_for_gateway, claim };
        let start = self.unsent.len();
        leaseflow_net::wire::encode(&call, &mut self.unsent);
        let earlier_bytes = if self.owed.is_empty() { 0 } else { self.longest_owed_bytes };
        self.longest_owed_bytes = earlier_bytes.max(self.unsent.len() - start);
    }

    fn send(&mut self, group: Group, claim: &Claim, hop: Hop) -> Option<Sent> {
        (self.is_up && self.unsent.len() <= MESSAGE_BYTES_MAX).then(|| {
            let (outcome, answered) = oneshot::channel();
            self.push(Some((group, claim)), hop == Hop::ToGateway);
            let caller = Caller { group, is_indirect: hop != Hop::Direct, outcome };
            self.owed.insert(self.calls, Some(caller));
            answered
        })
    }

    /// Has these callers try again.
    fn abandon(&mut self, is_hopeless: impl Fn(&Caller) -> bool) {
        self.owed.values_mut().for_each(|owed| drop(owed.take_if(|caller| is_hopeless(caller))));
    }
}

impl Links {
    pub(super) fn retries(&self, group: Group) -> Arc<Retries> {
        self.state.lock().retries.entry(group).or_default().clone()
    }

    /// `None` once there is nothing left, which also ends the resend.
    pub(super) fn poll_resend(&self, group: Group, bytes_max: usize) -> Option<Resend> {
        let mut state = self.state.lock();
        let known = state.groups.get_mut(&group)?;
        let resend = known.keeper.poll_resend(bytes_max);
        known.is_resending = resend.is_some();
        resend
    }

    pub(super) fn handle_resent(&self, group: Group, resend: &Resend) {
        self.state.lock().groups.entry(group).or_default().keeper.handle_resent(resend);
    }
}
