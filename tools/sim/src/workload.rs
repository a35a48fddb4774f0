//! Making up requests.
//!
//! Keys come in families, so that the order of every key's values can be
//! worked out afterwards. Only `list` keys are imported, each at most once, and
//! they are never deleted or written blindly. A delete always has an id, since
//! it leaves no value to show that it happened. So does all work on counters, each of
//! which is imported at most once.

use std::collections::BTreeSet;

use leaseflow_protocol::Id;
use leaseflow_protocol::request::Operation;

use crate::counting::{COUNTERS, Step};
use crate::deadlines::Look;
use crate::dice::Dice;
use crate::history::{Cell, Writer};
use crate::workflows::{Arguments, Program};

#[derive(Clone, Copy, Debug)]
enum Kind {
    Append,
    Read,
    Get,
    Import,
    Bank,
    Follow,
    Enrol,
    Notes,
    Hot,
    TwoHot,
    ReadMostly,
    Count,
    Shelve,
    Look,
    /// A look that leaves a mark if it finds its key.
    Spend,
}

/// Read-mostly keys and counters come up most, since it takes much use to share or split one.
const KINDS: [Kind; 16] = {
    use Kind::*;
    [
        Append, Read, Get, Import, Bank, Follow, Enrol, Notes, Hot, TwoHot, ReadMostly, ReadMostly,
        ReadMostly, Count, Count, Count,
    ]
};

const TARIFFS: [&str; 2] = ["tariff/0", "tariff/1"];

/// One seed's mix of requests.
#[derive(Debug)]
pub(crate) struct Workload {
    kinds: Vec<Kind>,
    family_size: usize,
    keys_max: u64,
    id_chance: f64,
    undeclared_chance: f64,
    tariff_write_chance: f64,
    padding_bytes_max: u64,
    imported: BTreeSet<String>,
    /// If counters are used by plain gets and puts, the chance that a step does more than add.
    merge_chance: Option<f64>,
}

impl Workload {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        Self {
            kinds: dice.swarm(&KINDS),
            family_size: dice.magnitude(2..=100) as usize,
            keys_max: dice.magnitude(1..=12),
            id_chance: dice.pick(&[0.0, 0.5, 0.9, 1.0]),
            undeclared_chance: dice.pick(&[0.0, 0.0, 0.2, 1.0]),
            tariff_write_chance: dice.pick(&[0.005, 0.01, 0.02]),
            padding_bytes_max: dice.pick(&[0, 0, 16, 400]),
            imported: BTreeSet::new(),
            merge_chance: None,
        }
    }

    pub(crate) fn dwell_on_tariffs(&mut self) {
        (self.kinds, self.tariff_write_chance) = (vec![Kind::ReadMostly], 0.2);
    }

    /// Half of all requests are then on sorted collections.
    pub(crate) fn dwell_on_shelves(&mut self) {
        self.kinds.resize(2 * self.kinds.len(), Kind::Shelve);
    }

    pub(crate) fn dwell_on_credits(&mut self, dice: &mut Dice) {
        self.kinds.resize(4 * self.kinds.len(), Kind::Count);
        self.merge_chance = Some(dice.pick(&[0.0, 0.002, 0.02]));
    }

    pub(crate) fn dwell_on_deadlines(&mut self) {
        self.kinds = vec![Kind::Look];
    }

    pub(crate) fn dwell_on_spending(&mut self) {
        self.kinds = vec![Kind::Spend];
    }

    pub(crate) fn has_spending(&self) -> bool {
        matches!(self.kinds.last(), Some(Kind::Spend))
    }

    /// Half of all requests are then on keys that expire.
    pub(crate) fn mix_in_deadlines(&mut self) {
        self.kinds.resize(2 * self.kinds.len(), Kind::Look);
    }

    pub(crate) fn has_shelves(&self) -> bool {
        matches!(self.kinds.last(), Some(Kind::Shelve))
    }

    /// Makes up request number `request`. If it is a workflow, it uses `reused_id`.
    pub(crate) fn operation(
        &mut self,
        dice: &mut Dice,
        request: usize,
        own_id: Id,
        reused_id: Option<Id>,
    ) -> Operation {
        let read_chance = self.merge_chance.map_or(0.02, |chance| chance / 4.0);
        let program = match dice.pick(&self.kinds) {
            Kind::Get => return Operation::Get { key: self.any_key(dice) },
            Kind::Look => return Look::draw(dice, request, own_id, false),
            Kind::Spend => return Look::draw(dice, request, own_id, true),
            Kind::Import => return self.import(dice, request, own_id),
            Kind::Append => {
                Program::Append { reads: self.keys(dice, "list"), writes: self.keys(dice, "list") }
            }
            Kind::Read => {
                let reads = (0..dice.within(1..=self.keys_max)).map(|_| self.any_key(dice));
                Program::Append { reads: reads.collect(), writes: Vec::new() }
            }
            Kind::Bank => self.bank(dice),
            Kind::Follow => {
                let keys = (0..6).map(|_| self.key(dice, "list")).collect();
                Program::Follow { keys, depth: dice.within(1..=4) as u8 }
            }
            Kind::Enrol => Program::Enrol { counter: dice.pick(&["counter/0", "hot/0"]).into() },
            Kind::Notes if dice.chance(0.8) => Program::Toggle { keys: self.keys(dice, "note") },
            Kind::Notes => Program::Overwrite { key: self.key(dice, "note"), number: 7 },
            Kind::Hot => {
                let hot = dice.pick(&["hot/0", "hot/1"]);
                self.beside_a_cold_key(dice, &[], &[hot])
            }
            Kind::TwoHot => self.beside_a_cold_key(dice, &[], &["hot/0", "hot/1"]),
            Kind::ReadMostly => self.read_mostly(dice),
            Kind::Count if dice.chance(read_chance) => return self.import_counter(dice, own_id),
            Kind::Count if dice.chance(read_chance) => {
                return Operation::Get { key: dice.pick(&COUNTERS).into() };
            }
            Kind::Count => self.count(dice),
            Kind::Shelve => self.shelve(dice),
        };
        let has_id = matches!(
            program,
            Program::Toggle { .. }
                | Program::Count { .. }
                | Program::Shelve { change: Some(_), .. }
        ) || dice.chance(self.id_chance);
        let mut declared = program.known_keys();
        declared.retain(|_| !dice.chance(self.undeclared_chance));
        if dice.chance(self.undeclared_chance / 4.0) {
            declared.push(self.any_key(dice));
        }
        let padding_bytes = dice.within(0..=self.padding_bytes_max) as usize;
        let id = reused_id.or(has_id.then_some(own_id));
        Arguments { request, program, declared, padding_bytes }.to_operation(id)
    }

    fn key(&self, dice: &mut Dice, family: &str) -> String {
        format!("{family}/{}", dice.below(self.family_size))
    }

    fn keys(&self, dice: &mut Dice, family: &str) -> Vec<String> {
        (0..dice.within(1..=self.keys_max)).map(|_| self.key(dice, family)).collect()
    }

    /// Mostly a key that this workload writes.
    fn any_key(&self, dice: &mut Dice) -> String {
        match dice.pick(&self.kinds) {
            Kind::Bank => dice.pick(&self.accounts()),
            Kind::Notes => self.key(dice, "note"),
            Kind::Hot | Kind::TwoHot | Kind::Enrol => dice.pick(&["hot/0", "hot/1"]).into(),
            Kind::ReadMostly => dice.pick(&TARIFFS).into(),
            _ => self.key(dice, "list"),
        }
    }

    fn accounts(&self) -> Vec<String> {
        (0..self.family_size.min(12)).map(|index| format!("account/{index}")).collect()
    }

    fn bank(&self, dice: &mut Dice) -> Program {
        let accounts = self.accounts();
        if dice.chance(0.15) {
            return Program::Audit { accounts };
        }
        let (from, to) = (dice.pick(&accounts), dice.pick(&accounts));
        Program::Transfer { from, to, amount: dice.within(1..=120) }
    }

    fn shelve(&self, dice: &mut Dice) -> Program {
        let first = dice.below(self.family_size) as u64;
        let count = dice.within(1..=2 * self.keys_max);
        let change = (first + dice.within(0..=count - 1), dice.within(1..=count) as usize);
        let shelf = dice.pick(&["shelf/0", "shelf/1"]).into();
        Program::Shelve {
            shelf,
            slots: first..first + count,
            change: dice.chance(0.7).then_some(change),
        }
    }

    fn read_mostly(&self, dice: &mut Dice) -> Program {
        let tariffs = dice.pick(&[&TARIFFS[..], &TARIFFS[..1], &TARIFFS[1..]]);
        if !dice.chance(self.tariff_write_chance) {
            self.beside_a_cold_key(dice, tariffs, &[])
        } else if dice.chance(0.2) {
            Program::Toggle { keys: vec![dice.pick(&TARIFFS).into()] }
        } else {
            self.beside_a_cold_key(dice, &[], tariffs)
        }
    }

    fn beside_a_cold_key(&self, dice: &mut Dice, reads: &[&str], writes: &[&str]) -> Program {
        let owned = |keys: &[&str]| keys.iter().map(|key| key.to_string()).collect::<Vec<_>>();
        let mut writes = owned(writes);
        if dice.chance(0.8) {
            writes.push(self.key(dice, "list"));
        }
        Program::Append { reads: owned(reads), writes }
    }

    fn count(&self, dice: &mut Dice) -> Program {
        let step_count = dice.pick(&[1, 1, 1, 2, 3]);
        let draw = |dice: &mut Dice| match self.merge_chance {
            Some(chance) => Step::draw_plain(dice, chance),
            None => Step::draw(dice),
        };
        let steps = (0..step_count).map(|_| (dice.pick(&COUNTERS).into(), draw(dice)));
        let mut steps: Vec<(String, Step)> = steps.collect();
        // Amounts that are drawn apart would hardly ever leave an escrow with exactly nothing.
        if let (key, Step::Add(amount)) = steps[0].clone()
            && dice.chance(0.3)
        {
            steps.insert(1, (key, Step::Take(amount)));
        }
        let beside = [None, Some(self.key(dice, "list")), Some("hot/0".into())];
        Program::Count {
            steps,
            writes: Vec::from_iter(dice.pick(&beside)),
            commits: dice.chance(0.9),
        }
    }

    /// Reads the counter instead, if it has been imported before.
    fn import_counter(&mut self, dice: &mut Dice, id: Id) -> Operation {
        let key = dice.pick(&COUNTERS).to_owned();
        if !self.imported.insert(key.clone()) {
            return Operation::Get { key };
        }
        Operation::Import { id, pairs: vec![(key, dice.magnitude(1..=1 << 22).to_string().into())] }
    }

    fn import(&mut self, dice: &mut Dice, request: usize, id: Id) -> Operation {
        let mut keys = self.keys(dice, "list");
        keys.retain(|key| self.imported.insert(key.clone()));
        keys.push(format!("imported/{request}"));
        let value = Cell { by: Writer::Import(request), number: 3, padding: String::new() };
        Operation::Import {
            id,
            pairs: keys.into_iter().map(|key| (key, value.to_value())).collect(),
        }
    }
}
