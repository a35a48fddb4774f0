//! When a message arrives, if it does, and how often.
//!
//! A link keeps its messages in order, as a connection would, except for
//! stragglers and copies, which may come many seconds late.

use std::collections::BTreeMap;

use leaseflow_protocol::store::{Request, Shard};

use crate::agenda::MS;
use crate::dice::Dice;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Node {
    Worker(usize),
    Meta,
    Journals(u32),
    Records(Shard),
}

impl Node {
    pub(crate) const JOURNAL_SHARDS: u32 = 2;

    /// The shard that `request` is for.
    pub(crate) fn serving(request: &Request) -> Self {
        match request {
            Request::Meta(_) => Self::Meta,
            Request::Journal(tenure, _) => Self::Journals(tenure.0 % Self::JOURNAL_SHARDS),
            Request::Records(shard, _) => Self::Records(*shard),
        }
    }
}

/// Stops messages in one direction, for a time.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub(crate) from: Vec<Node>,
    pub(crate) to: Vec<Node>,
    pub(crate) until_us: u64,
    /// Whether messages arrive once it ends, as they do if the connection survives.
    pub(crate) holds: bool,
}

/// The chances of each thing that can happen to one message.
#[derive(Clone, Copy, Debug, Default)]
struct Noise {
    loss: f64,
    straggling: f64,
    copying: f64,
}

#[derive(Debug)]
pub(crate) struct Network {
    peer_delay_us: u64,
    journal_delay_us: u64,
    record_delay_us: u64,
    peer_noise: Noise,
    store_noise: Noise,
    cuts: Vec<Cut>,
    last_arrivals_us: BTreeMap<(Node, Node), u64>,
}

impl Network {
    /// A network that only delays, by amounts that differ from seed to seed.
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        Self {
            peer_delay_us: dice.magnitude(20..=4 * MS),
            journal_delay_us: dice.magnitude(50..=8 * MS),
            record_delay_us: dice.magnitude(50..=8 * MS),
            peer_noise: Noise::default(),
            store_noise: Noise::default(),
            cuts: Vec::new(),
            last_arrivals_us: BTreeMap::new(),
        }
    }

    pub(crate) fn add_noise(&mut self, dice: &mut Dice) {
        let mut chance = || dice.pick(&[0.0, 0.0, 0.002, 0.02, 0.1]);
        let mut noise = || Noise { loss: chance(), straggling: chance(), copying: chance() };
        (self.peer_noise, self.store_noise) = (noise(), noise());
    }

    /// On average, since each way takes from half of the delay to twice it.
    pub(crate) fn claim_round_trip_us(&self) -> u64 {
        self.record_delay_us * 5 / 2
    }

    pub(crate) fn cut(&mut self, cut: Cut) {
        self.cuts.push(cut);
    }

    /// Ends the noise. Cuts end by themselves.
    pub(crate) fn quieten(&mut self) {
        (self.peer_noise, self.store_noise) = Default::default();
    }

    /// When a message sent now arrives, and when a copy of it does.
    pub(crate) fn arrivals_us(
        &mut self,
        dice: &mut Dice,
        now_us: u64,
        (from, to): (Node, Node),
    ) -> [Option<u64>; 2] {
        let (delay_us, noise) = match from.max(to) {
            Node::Worker(_) => (self.peer_delay_us, self.peer_noise),
            Node::Meta | Node::Journals(_) => (self.journal_delay_us, self.store_noise),
            Node::Records(_) => (self.record_delay_us, self.store_noise),
        };
        self.cuts.retain(|cut| cut.until_us > now_us);
        let mut leaves_us = now_us;
        for cut in self.cuts.iter().filter(|cut| cut.from.contains(&from) && cut.to.contains(&to)) {
            if !cut.holds {
                return [None, None];
            }
            leaves_us = leaves_us.max(cut.until_us);
        }
        if dice.chance(noise.loss) {
            return [None, None];
        }
        let due_us = leaves_us + dice.within(delay_us / 2..=delay_us * 2);
        let late_us = |dice: &mut Dice| due_us + dice.magnitude(100..=4000 * MS);
        let arrival_us = if dice.chance(noise.straggling) {
            late_us(dice)
        } else {
            let last_us = self.last_arrivals_us.entry((from, to)).or_default();
            *last_us = due_us.max(*last_us);
            *last_us
        };
        [Some(arrival_us), dice.chance(noise.copying).then(|| late_us(dice))]
    }
}
