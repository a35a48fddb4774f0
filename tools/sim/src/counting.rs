//! What workflows do to counters.
//!
//! A counter holds a bare number, which cannot name its writer as other values
//! do. So counters have keys of their own, and a check of their own.

use leaseflow_protocol::workflow::{Stop, Transaction};
use serde::{Deserialize, Serialize};

use crate::dice::Dice;

pub(crate) const COUNTERS: [&str; 2] = ["tally/0", "tally/1"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Step {
    Add(u64),
    Take(u64),
    Read,
    Write(Option<u64>),
    /// Adds with a plain get and put, and vouches for that as a trace would.
    Credit(u64),
    /// The same, but it gives what it read, and so cannot vouch.
    CreditAndRead(u64),
}

impl Step {
    /// Amounts are of every size, so that a few takes are enough to empty an
    /// escrow, and a few more the whole counter.
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        match dice.below(100) {
            0..30 => Self::Add(dice.magnitude(1..=1 << 16) - 1),
            30..88 => Self::Take(dice.magnitude(1..=1 << 11) - 1),
            88..92 => Self::Take(dice.magnitude(1 << 11..=1 << 22)),
            92..96 => Self::Read,
            96..99 => Self::Write(Some(dice.magnitude(1..=1 << 22))),
            _ => Self::Write(None),
        }
    }

    /// Nearly always a credit, since any other step merges a plain value.
    pub(crate) fn draw_plain(dice: &mut Dice, other_chance: f64) -> Self {
        match (dice.chance(other_chance), dice.below(4)) {
            (false, _) => Self::Credit(dice.magnitude(1..=1 << 38) - 1),
            (true, 0) => Self::CreditAndRead(dice.within(0..=99)),
            (true, 1) => dice.pick(&[Self::Read, Self::Add(0), Self::Write(Some(7))]),
            (true, _) => Self::draw(dice),
        }
    }

    /// Gives what it took or read.
    pub(crate) fn run(self, key: &str, keys: &mut dyn Transaction) -> Result<Option<u64>, Stop> {
        const KIND: &str = "only whole numbers are written to counters";
        Ok(match self {
            Self::Add(amount) => keys.add(key, amount)?.map(|()| None).expect(KIND),
            Self::Take(amount) => Some(keys.take(key, amount)?.expect(KIND)),
            Self::Read => keys.get(key)?.map(|value| parse(&value).expect(KIND)),
            Self::Credit(amount) | Self::CreditAndRead(amount) => {
                let found = Self::Read.run(key, keys)?;
                Self::Write(Some(found.unwrap_or(0) + amount)).run(key, keys)?;
                if self == Self::CreditAndRead(amount) {
                    return Ok(found);
                }
                keys.prove(key, 2, found.is_some().into());
                None
            }
            Self::Write(count) => {
                keys.set(key, count.map(|count| count.to_string().into())).map(|()| None)?
            }
        })
    }

    /// What `run` must do and give, whether or not the counter is split.
    pub(crate) fn mean(self, count: &mut Option<u64>) -> Option<u64> {
        match self {
            Self::Add(0) => {}
            Self::Add(amount) | Self::Credit(amount) => *count = Some(count.unwrap_or(0) + amount),
            Self::CreditAndRead(amount) => return count.replace(count.unwrap_or(0) + amount),
            Self::Take(amount) => {
                let taken = amount.min(count.unwrap_or(0));
                *count = count.map(|count| count - taken);
                return Some(taken);
            }
            Self::Read => return *count,
            Self::Write(written) => *count = written,
        }
        None
    }
}

/// `None` unless it is a whole number from zero up.
pub(crate) fn parse(value: &[u8]) -> Option<u64> {
    serde_json::from_slice(value).ok()
}
