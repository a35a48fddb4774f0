//! The variables of [the model](super), and its steps. A set of peers is one bit for each.

use super::scenario::{Rule, Scenario};
use crate::search::State;
use crate::step::{require, spend, tell};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Deposit {
    parting: u8,
    promised: u8,
    holders: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Voting,
    Closed,
    Down,
    Starting,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Peer {
    /// The parting that it has made room for, and what has arrived of that.
    room: Option<(u8, Option<Deposit>)>,
    on_its_way: Option<(u8, Deposit)>,
    has_new_members: bool,
    /// What the replica has found there since it started.
    vouched: Option<Deposit>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct World {
    left: Scenario,
    without: Option<Rule>,
    phase: Phase,
    /// How many promises it has made, and how many of those its disk has.
    promised: u8,
    disk: u8,
    marker: Option<Deposit>,
    /// The parting whose deposit a holder last said that it had dropped.
    released: Option<u8>,
    /// Since it started.
    heard: u8,
    peers: Vec<Peer>,
    story: Option<Vec<String>>,
}

#[derive(Clone, Copy)]
pub(super) enum Step {
    Promise,
    Part(u8),
    Deliver(usize),
    Exit,
    Reboot,
    PutBack,
    Start,
    Look(usize),
    Hear(usize),
    VoteOnMarker,
    RegainMarker,
    CatchUp,
    Release(usize),
    RestartPeer(usize),
    ChangeMembers(u8),
}

impl World {
    pub(super) fn new(left: Scenario, without: Option<Rule>) -> Self {
        let (peers, marker) = (vec![Peer::default(); left.peers.into()], Some(Deposit::default()));
        Self {
            left,
            without,
            phase: Phase::Voting,
            promised: 0,
            disk: 0,
            marker,
            released: None,
            heard: 0,
            peers,
            story: None,
        }
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn demands(&self, rule: Rule, condition: bool) -> Option<()> {
        require(condition || !self.obeys(rule))
    }

    fn is_quorum(&self, count: u32) -> bool {
        2 * count as usize > self.peers.len() + 1
    }

    fn among(&mut self, set: u8) -> impl Iterator<Item = &mut Peer> {
        self.peers
            .iter_mut()
            .enumerate()
            .filter(move |(it, _)| set >> it & 1 == 1)
            .map(|(_, it)| it)
    }

    fn have_members_changed(&self) -> bool {
        self.peers.iter().any(|peer| peer.has_new_members)
    }

    fn vote(&mut self, why: &str) {
        tell!(self, "It votes, {why}.");
        (self.phase, self.heard) = (Phase::Voting, 0);
        self.marker = Some(Deposit { promised: self.disk, ..Deposit::default() });
        self.peers.iter_mut().for_each(|peer| peer.vouched = None);
    }

    fn part(&mut self, holders: u8) -> Option<()> {
        require(self.phase == Phase::Voting && !self.have_members_changed())?;
        self.demands(Rule::HoldersMakeAQuorum, self.is_quorum(holders.count_ones() + 1))?;
        spend(&mut self.left.partings)?;
        tell!(self, "It begins to stop, and sends a deposit to the peers {holders:04b}.");
        let parting = self.left.partings;
        let deposit = Deposit { parting, promised: self.disk, holders };
        for peer in self.among(holders) {
            (peer.room, peer.on_its_way) = (Some((parting, None)), Some((parting, deposit)));
        }
        if self.obeys(Rule::MarkerNamesHolders) {
            self.marker = Some(deposit);
        }
        if self.obeys(Rule::LogIsClosedFirst) {
            self.phase = Phase::Closed;
        }
        Some(())
    }

    /// A report that it does not count yet.
    fn look(&mut self, index: usize) -> Option<()> {
        require(self.phase == Phase::Starting)?;
        tell!(self, "It sees what peer {index} holds.");
        let minds_members = self.obeys(Rule::MembersAreTheSame);
        let peer = &mut self.peers[index];
        let held = peer.room.and_then(|(_, held)| held);
        peer.vouched = held.filter(|_| !(minds_members && peer.has_new_members)).or(peer.vouched);
        Some(())
    }

    fn hear(&mut self, index: usize) -> Option<()> {
        self.look(index)?;
        tell!(self, "It counts the answer of peer {index}.");
        let reclaims = self.obeys(Rule::HearingReclaims);
        self.peers[index].room.take_if(|_| reclaims);
        self.heard |= 1 << index;
        Some(())
    }

    fn vote_on_marker(&mut self) -> Option<()> {
        let Deposit { parting, promised, holders } = self.marker?;
        require(self.phase == Phase::Starting && self.disk >= promised)?;
        let is_its_own = |it| it == parting || !self.obeys(Rule::ReleaseNamesItsDeposit);
        let is_released = self.released.is_some_and(is_its_own);
        require(holders == 0 || holders & self.heard != 0 || is_released)?;
        self.vote("by its marker");
        Some(())
    }

    fn regain_marker(&mut self) -> Option<()> {
        let deposit = self.peers.iter().find_map(|peer| peer.vouched)?;
        let is_unanimous = self.among(deposit.holders).all(|peer| peer.vouched == Some(deposit));
        self.demands(Rule::EveryHolderVouches, is_unanimous)?;
        self.demands(Rule::DiskCoversDeposit, self.disk >= deposit.promised)?;
        tell!(self, "A deposit gives it a marker.");
        let holders = if self.obeys(Rule::MarkerNamesHolders) { deposit.holders } else { 0 };
        self.marker = Some(Deposit { promised: self.disk, holders, ..deposit });
        Some(())
    }
}

impl State for World {
    type Scenario = Scenario;
    type Step = Step;

    fn steps(&self, _: &Scenario) -> Vec<Step> {
        use Step::*;
        let own = [Promise, Exit, Reboot, PutBack, Start, VoteOnMarker, RegainMarker, CatchUp];
        let each = (0..self.peers.len())
            .flat_map(|it| [Deliver(it), Look(it), Hear(it), Release(it), RestartPeer(it)]);
        let sets = (1..1 << self.peers.len()).flat_map(|set| [Part(set), ChangeMembers(set)]);
        own.into_iter().chain(each).chain(sets).collect()
    }

    fn take(&mut self, step: Step) -> Option<()> {
        match step {
            Step::Promise => {
                require(self.phase == Phase::Voting)?;
                spend(&mut self.left.promises)?;
                self.promised += 1;
                self.disk = self.promised;
                self.marker = self.marker.map(|it| Deposit { promised: self.disk, ..it });
                tell!(self, "It makes promise {}.", self.promised);
            }
            Step::Part(holders) => self.part(holders)?,
            Step::Deliver(index) => {
                let needs_room = self.obeys(Rule::RoomIsMadeFirst);
                let peer = &mut self.peers[index];
                let (parting, deposit) = peer.on_its_way.take()?;
                if !needs_room || peer.room == Some((parting, None)) {
                    peer.room = Some((parting, Some(deposit)));
                }
                tell!(self, "A deposit reaches peer {index}.");
            }
            Step::Exit => {
                (self.phase, self.heard) = (Phase::Down, 0);
                self.peers.iter_mut().for_each(|peer| peer.vouched = None);
                tell!(self, "Its process ends.");
            }
            Step::Reboot => {
                require(self.phase == Phase::Down)?;
                self.marker = None;
                tell!(self, "Its machine reboots.");
            }
            Step::PutBack => {
                require(self.phase == Phase::Down)?;
                spend(&mut self.disk)?;
                tell!(self, "Its disk goes back by one promise.");
            }
            Step::Start => {
                require(self.phase == Phase::Down)?;
                spend(&mut self.left.starts)?;
                self.phase = Phase::Starting;
                tell!(self, "It starts.");
            }
            Step::Look(index) => self.look(index)?,
            Step::Hear(index) => self.hear(index)?,
            Step::VoteOnMarker => self.vote_on_marker()?,
            Step::RegainMarker => self.regain_marker()?,
            Step::CatchUp => {
                require(self.phase == Phase::Starting)?;
                // New members may be a quorum with none of these peers.
                require(self.is_quorum(self.heard.count_ones()) || self.have_members_changed())?;
                self.disk = self.promised;
                self.vote("having caught up with a leader");
            }
            Step::Release(index) => {
                self.released = Some(self.peers[index].room?.1?.parting);
                self.peers[index].room = None;
                tell!(self, "Peer {index} drops its deposit, and says so.");
            }
            Step::RestartPeer(index) => {
                self.peers[index].room = None;
                tell!(self, "Peer {index} restarts.");
            }
            Step::ChangeMembers(set) => {
                require(self.phase == Phase::Down && !self.have_members_changed())?;
                require(self.is_quorum(set.count_ones()))?;
                self.among(set).for_each(|peer| peer.has_new_members = true);
                tell!(self, "The peers {set:04b} change the group's members.");
            }
        }
        Some(())
    }

    fn violation(&self) -> Option<String> {
        let is_wrong = self.phase == Phase::Voting && self.disk < self.promised;
        is_wrong.then(|| format!("It votes with a disk that lacks promise {}.", self.promised))
    }

    fn story(&mut self) -> &mut Option<Vec<String>> {
        &mut self.story
    }
}
