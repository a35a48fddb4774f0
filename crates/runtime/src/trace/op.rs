//! The operations of a trace, and what each does to numbers.
//!
//! There are no objects. A value that is read is matched against the text that was seen when the
//! trace was recorded, with holes for its numbers and strings. One that is written is joined from
//! fixed text and holes.

use std::sync::Arc;

use leaseflow_protocol::number::EXACT_INTEGER_MAX;

use super::pattern::Pattern;
use crate::sorted::SortedMethod;

/// Holds a number or a text, and is written once in a run. Register 0 has the arguments.
pub(crate) type Register = u16;
pub(super) const REGISTERS: usize = 1024;
/// Text is compared and copied this much at a time.
pub(super) const WORD: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Hole {
    None,
    /// UTF-8 that stands for itself in a JSON string.
    Text(Register),
    /// A number in JSON.
    Number(Register),
    /// A number in a string.
    Digits(Register),
}

/// Some fixed text, and then a hole.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Part {
    pub text: [u8; WORD],
    pub bytes: u8,
    pub hole: Hole,
}

#[derive(Clone, Debug, PartialEq)]
#[rustfmt::skip]
pub(super) enum Op {
    /// A guard, which also fills the holes. A key with no value matches no parts.
    Match { text: Register, parts: Arc<[Part]> },
    /// A guard.
    Test { test: Test, a: Register, b: Register, is: bool },
    /// A guard, for an index or a length.
    Pin { number: Register, is: u16 },
    Const { to: Register, bits: u64 },
    Math { math: Math, to: Register, a: Register, b: Register },
    Join { to: Register, parts: Arc<[Part]> },
    Length { to: Register, text: Register },
    Edit { edit: Edit, to: Register, text: Register },
    /// Gives 1 or 0.
    Search { to: Register, pattern: Pattern, text: Register },
    Now { to: Register },
    /// Gives JSON, as `Get` and `Schedule` do.
    Id { to: Register },
    Get { to: Register, key: Register },
    Put { key: Register, json: Option<Register> },
    PutExpiring { key: Register, json: Register, milliseconds: Register, is_ttl: bool },
    /// Gives JSON.
    ExpiresAt { to: Register, key: Register },
    /// Gives JSON.
    Sorted { to: Register, method: SortedMethod, key: Register, json: Register },
    Count { to: Register, key: Register, amount: Register, takes: bool },
    Emit { topic: Register, json: Register },
    Schedule { to: Register, options: Register, json: Register },
    Return { json: Register },
    Abort { code: Register, message: Register },
}

impl Op {
    pub(super) fn is_guard(&self) -> bool {
        matches!(self, Self::Match { .. } | Self::Test { .. } | Self::Pin { .. })
    }
}

/// A method of strings. It is given only ASCII that needs no escape.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Edit {
    Slice { start: Register, end: Register },
    PadStart { length: Register, with: u8 },
    Trim,
    ToLowerCase,
    ToUpperCase,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Math {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Min,
    Max,
    Negate,
    Abs,
    Floor,
    Ceil,
    Trunc,
    Round,
}

impl Math {
    #[inline(always)]
    pub(super) fn of(self, a: f64, b: f64) -> f64 {
        let is_count = |number: f64| number >= 1.0 && f64::from(number as u32) == number;
        match self {
            Self::Add => a + b,
            Self::Subtract => a - b,
            Self::Multiply => a * b,
            Self::Divide => a / b,
            Self::Remainder if is_count(a) && is_count(b) => (a as u32 % b as u32).into(),
            Self::Remainder => a % b,
            Self::Min | Self::Max if a.is_nan() || b.is_nan() => f64::NAN,
            Self::Min => std::cmp::min_by(a, b, f64::total_cmp),
            Self::Max => std::cmp::max_by(a, b, f64::total_cmp),
            Self::Negate => -a,
            Self::Abs => a.abs(),
            Self::Floor => a.floor(),
            Self::Ceil => a.ceil(),
            Self::Trunc => a.trunc(),
            Self::Round => (a.floor() + f64::from(a - a.floor() >= 0.5)).copysign(a),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Test {
    Numbers(NumberTest),
    Texts(TextTest),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum NumberTest {
    Less,
    AtMost,
    Equal,
    Truthy,
    Finite,
    Integer,
    SafeInteger,
}

impl NumberTest {
    #[inline(always)]
    pub(super) fn holds(self, a: f64, b: f64) -> bool {
        match self {
            Self::Less => a < b,
            Self::AtMost => a <= b,
            Self::Equal => a == b,
            Self::Truthy => a != 0.0 && !a.is_nan(),
            Self::Finite => a.is_finite(),
            Self::Integer => a.is_finite() && a.floor() == a,
            Self::SafeInteger => a.abs() < EXACT_INTEGER_MAX && a as i64 as f64 == a,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum TextTest {
    Same,
    StartsWith,
    EndsWith,
    Includes,
    Empty,
}

impl TextTest {
    /// Both are UTF-8, so the answer is the same as in UTF-16.
    #[inline(always)]
    pub(super) fn holds(self, a: &[u8], b: &[u8]) -> bool {
        match self {
            Self::Same => a == b,
            Self::StartsWith => a.starts_with(b),
            Self::EndsWith => a.ends_with(b),
            Self::Includes => b.is_empty() || a.windows(b.len()).any(|window| window == b),
            Self::Empty => a.is_empty(),
        }
    }
}
