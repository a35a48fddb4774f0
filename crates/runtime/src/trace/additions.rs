//! Finding the numbers that a trace only adds to, so that their keys can be
//! [split](leaseflow_protocol::portion).
//!
//! A number that was read may pass through additions, and the left side of subtractions, into the
//! same place of the same key. Any other use of it or of such a sum, by a guard above all, *exposes*
//! it. If none does, the run would have gone the same way whatever the number was.

use std::sync::Arc;

use leaseflow_protocol::limits::KEY_BYTES_MAX;
use leaseflow_protocol::portion::{AMOUNT_MAX, Places, numbers};
use leaseflow_protocol::workflow::Transaction;

use super::op::{Edit, Hole, Math, Op, Part, REGISTERS, Register};
use super::registers::Registers;

/// A sum of more numbers that were read exposes them all, which bounds the work here.
const TERMS_MAX: usize = 8;

/// What one trace does with the key that one register names. Another may name the same.
#[derive(Clone)]
pub(super) struct KeyUse {
    key: Register,
    /// Its gets, and its puts of a value with no deadline.
    calls: u32,
    /// The numbers that are not exposed, and that each put carries over.
    places: Places,
    /// What is added to which.
    amounts: Vec<(Places, Register)>,
}

/// A number that was read: its key's register, and its place in the value.
type Source = (Register, Places);

struct Flow<'a> {
    uses: Vec<KeyUse>,
    /// By register: what it is a sum of, or a text of.
    sources: Vec<Vec<Source>>,
    /// By register: the operation that made it, if that was a get or a join.
    makers: Vec<Option<&'a Op>>,
}

pub(super) fn key_uses(ops: &[Op]) -> Arc<[KeyUse]> {
    let (sources, makers) = (vec![Vec::new(); REGISTERS], vec![None; REGISTERS]);
    let mut flow = Flow { uses: Vec::new(), sources, makers };
    ops.iter().for_each(|op| flow.follow(op));
    flow.uses.into_iter().filter(|it| it.places != 0).collect()
}

/// Tells the transaction of them, given the registers that a run of that trace has left.
pub(super) fn prove(uses: &[KeyUse], registers: &Registers, transaction: &mut dyn Transaction) {
    let is_exact = |amount: f64| amount.abs() <= AMOUNT_MAX && amount as i64 as f64 == amount;
    for KeyUse { key, calls, places, amounts } in uses {
        let inexact = amounts.iter().filter(|(_, amount)| !is_exact(registers.number(*amount)));
        let places = inexact.fold(*places, |places, (place, _)| places & !place);
        if let Some(key) = registers.string(*key, KEY_BYTES_MAX) {
            transaction.prove(key, *calls, places);
        }
    }
}

/// The holes that are numbers of this JSON, with their places. Its fixed text may have others.
fn number_holes(parts: &[Part]) -> Vec<(Places, Register)> {
    let (mut json, mut holes) = (Vec::new(), Vec::new());
    for part in parts {
        json.extend(&part.text[..part.bytes.into()]);
        if let Hole::Number(register) = part.hole {
            holes.push((json.len(), register));
            json.push(b'0');
        }
    }
    let hole_at = |start| holes.binary_search_by_key(&start, |hole| hole.0).ok();
    numbers(&json)
        .filter_map(|(place, span)| Some((place, holes[hole_at(span.start)?].1)))
        .collect()
}

impl<'a> Flow<'a> {
    fn of_key(&mut self, key: Register) -> &mut KeyUse {
        let known = self.uses.iter().position(|it| it.key == key).unwrap_or_else(|| {
            self.uses.push(KeyUse { key, calls: 0, places: Places::MAX, amounts: Vec::new() });
            self.uses.len() - 1
        });
        &mut self.uses[known]
    }

    fn sources(&self, register: Register) -> Vec<Source> {
        self.sources[usize::from(register)].clone()
    }

    fn expose_sources(&mut self, sources: impl IntoIterator<Item = Source>) {
        sources.into_iter().for_each(|(key, place)| self.of_key(key).places &= !place);
    }

    fn expose(&mut self, registers: &[Register]) {
        registers.iter().for_each(|register| self.expose_sources(self.sources(*register)));
    }

    /// No pattern here leaves a field out, so that a new one cannot be overlooked.
    fn follow(&mut self, op: &'a Op) {
        match *op {
            Op::Get { to, key } => {
                self.expose(&[key]);
                self.of_key(key).calls += 1;
                self.sources[usize::from(to)] = vec![(key, Places::MAX)];
                self.makers[usize::from(to)] = Some(op);
            }
            Op::Match { text, ref parts } => match self.makers[usize::from(text)] {
                Some(&Op::Get { to: _, key }) => {
                    for (place, number) in number_holes(parts) {
                        self.sources[usize::from(number)] = vec![(key, place)];
                    }
                }
                _ => self.expose(&[text]),
            },
            Op::Math { math: Math::Add, to, a, b } => self.sum(to, &[(a, b), (b, a)]),
            Op::Math { math: Math::Subtract, to, a, b } => {
                self.expose(&[b]);
                self.sum(to, &[(a, b)]);
            }
            Op::Join { to, ref parts } => {
                for part in parts.iter() {
                    match part.hole {
                        Hole::None => {}
                        Hole::Text(from) | Hole::Digits(from) => self.expose(&[from]),
                        Hole::Number(from) => {
                            let sources = self.sources(from);
                            self.sources[usize::from(to)].extend(sources);
                        }
                    }
                }
                self.makers[usize::from(to)] = Some(op);
            }
            Op::Put { key, json: Some(json) } => self.put(key, json),
            Op::Const { to: _, bits: _ } | Op::Now { to: _ } | Op::Id { to: _ } => {}
            Op::Test { test: _, a, b, is: _ } => self.expose(&[a, b]),
            Op::Math { math: _, to: _, a, b }
            | Op::Sorted { to: _, method: _, key: a, json: b }
            | Op::Count { to: _, key: a, amount: b, takes: _ }
            | Op::Emit { topic: a, json: b }
            | Op::Schedule { to: _, options: a, json: b }
            | Op::Abort { code: a, message: b } => self.expose(&[a, b]),
            Op::Pin { number: only, is: _ }
            | Op::Length { to: _, text: only }
            | Op::Search { to: _, pattern: _, text: only }
            | Op::Put { key: only, json: None }
            | Op::ExpiresAt { to: _, key: only }
            | Op::Return { json: only } => self.expose(&[only]),
            Op::PutExpiring { key, json, milliseconds, is_ttl: _ } => {
                self.expose(&[key, json, milliseconds]);
            }
            Op::Edit { edit, to: _, text } => match edit {
                Edit::Slice { start, end } => self.expose(&[text, start, end]),
                Edit::PadStart { length, with: _ } => self.expose(&[text, length]),
                Edit::Trim | Edit::ToLowerCase | Edit::ToUpperCase => self.expose(&[text]),
            },
        }
    }

    /// Each of `terms` goes into the sum, changed by the amount beside it.
    fn sum(&mut self, to: Register, terms: &[(Register, Register)]) {
        let mut all = Vec::new();
        for &(term, amount) in terms {
            for source @ (key, place) in self.sources(term) {
                if all.contains(&source) || all.len() == TERMS_MAX {
                    self.expose_sources([source]);
                } else {
                    self.of_key(key).amounts.push((place, amount));
                    all.push(source);
                }
            }
        }
        self.sources[usize::from(to)] = all;
    }

    fn put(&mut self, key: Register, json: Register) {
        self.expose(&[key]);
        let (mut carried, mut strays) = (0, self.sources(json));
        if let Some(Op::Join { to: _, parts }) = self.makers[usize::from(json)] {
            for (place, number) in number_holes(parts) {
                if self.sources(number).contains(&(key, place))
                    && let Some(own) = strays.iter().position(|it| *it == (key, place))
                {
                    carried |= place;
                    strays.swap_remove(own);
                }
            }
        }
        self.expose_sources(strays);
        let of_key = self.of_key(key);
        of_key.calls += 1;
        of_key.places &= carried;
    }
}
