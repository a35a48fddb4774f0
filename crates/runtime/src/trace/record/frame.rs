//! One call of a function: its variables, and its stack of operands.

use std::sync::Arc;

use super::recorder::{Followed, decline};
use crate::trace::image::{Code, Term};

/// Each instruction that only moves operands: how many it takes, and which of them it leaves.
const SHUFFLES: [(&str, usize, &[usize]); 20] = [
    ("nop", 0, &[]),
    ("drop", 1, &[]),
    ("nip", 2, &[1]),
    ("nip1", 3, &[1, 2]),
    ("dup", 1, &[0, 0]),
    ("dup1", 2, &[0, 0, 1]),
    ("dup2", 2, &[0, 1, 0, 1]),
    ("dup3", 3, &[0, 1, 2, 0, 1, 2]),
    ("insert2", 2, &[1, 0, 1]),
    ("insert3", 3, &[2, 0, 1, 2]),
    ("insert4", 4, &[3, 0, 1, 2, 3]),
    ("perm3", 3, &[1, 0, 2]),
    ("perm4", 4, &[2, 0, 1, 3]),
    ("perm5", 5, &[3, 0, 1, 2, 4]),
    ("swap", 2, &[1, 0]),
    ("swap2", 4, &[2, 3, 0, 1]),
    ("rot3l", 3, &[1, 2, 0]),
    ("rot3r", 3, &[2, 0, 1]),
    ("rot4l", 4, &[1, 2, 3, 0]),
    ("rot5l", 5, &[1, 2, 3, 4, 0]),
];

pub(super) fn unexpected<T>() -> Followed<T> {
    decline("bytecode that is not as expected")
}

pub(super) struct Frame<'a> {
    pub code: &'a Code,
    pub function: Term,
    pub home: Term,
    pub this: Term,
    pub new_target: Term,
    pub arguments: &'a [Term],
    /// Every variable is a cell, whether or not a closure captures it.
    pub parameters: Vec<usize>,
    pub locals: Vec<usize>,
    pub captured: Arc<[usize]>,
    pub stack: Vec<Term>,
    /// The place of the next instruction.
    pub next: usize,
    pub result: Option<Term>,
}

impl Frame<'_> {
    pub(super) fn cell(&self, among: &str, index: usize) -> Followed<usize> {
        let cells = match among {
            "arg" => &self.parameters[..],
            "loc" => &self.locals,
            _ => &self.captured,
        };
        cells.get(index).copied().map_or_else(unexpected, Ok)
    }

    pub(super) fn peek<const N: usize>(&self) -> Followed<[Term; N]> {
        self.stack.last_chunk().copied().map_or_else(unexpected, Ok)
    }

    /// The operand that has this many above it.
    pub(super) fn below(&mut self, depth: usize) -> Followed<&mut Term> {
        self.stack.iter_mut().nth_back(depth).map_or_else(unexpected, Ok)
    }

    pub(super) fn pop<const N: usize>(&mut self) -> Followed<[Term; N]> {
        self.peek().inspect(|_| self.stack.truncate(self.stack.len() - N))
    }

    pub(super) fn pop_many(&mut self, count: usize) -> Followed<Vec<Term>> {
        let start = self.stack.len().checked_sub(count).map_or_else(unexpected, Ok)?;
        Ok(self.stack.split_off(start))
    }

    pub(super) fn jump(&mut self, offset: u32) -> Followed<()> {
        let place = self.code.instructions.binary_search_by_key(&offset, |it| it.offset);
        place.map(|place| self.next = place).or_else(|_| unexpected())
    }

    /// Says whether the instruction was one that only moves operands.
    pub(super) fn shuffle(&mut self, instruction: &str) -> Followed<bool> {
        let Some((_, count, kept)) = SHUFFLES.iter().find(|it| it.0 == instruction) else {
            return Ok(false);
        };
        let taken = self.pop_many(*count)?;
        self.stack.extend(kept.iter().map(|place| taken[*place]));
        Ok(true)
    }
}
