//! The numbers and texts of one traced run. All its text is in one arena, so it allocates nothing.

use super::op::{Edit, Hole, Part, REGISTERS, Register, Test, WORD};
use super::scalars::{HOLE_BYTES_MAX, NUMBER_BYTES_MAX, read_number, read_text, write_number};
use crate::plain::plain_prefix;

/// For all the text of one run: its arguments, keys, values and result.
pub(super) const ARENA_BYTES: usize = 32 << 10;
/// Whole words and numbers are written before the room is checked again.
const SLACK_BYTES: usize = 2 * (WORD + NUMBER_BYTES_MAX);

#[derive(Clone, Copy, Default)]
struct Span {
    start: u16,
    bytes: u16,
}

pub(super) struct Registers {
    numbers: [f64; REGISTERS],
    texts: [Span; REGISTERS],
    top: usize,
    arena: [u8; ARENA_BYTES + SLACK_BYTES],
}

impl Registers {
    pub(super) fn new() -> Box<Self> {
        let (numbers, texts) = ([0.0; REGISTERS], [Span::default(); REGISTERS]);
        Box::new(Self { numbers, texts, top: 0, arena: [0; _] })
    }

    pub(super) fn begin(&mut self, arguments: &[u8]) -> Option<()> {
        self.top = 0;
        self.take_in(0, Some(arguments))
    }

    #[inline(always)]
    pub(super) fn number(&self, register: Register) -> f64 {
        self.numbers[register as usize % REGISTERS]
    }

    #[inline(always)]
    pub(super) fn set_number(&mut self, register: Register, number: f64) {
        self.numbers[register as usize % REGISTERS] = number;
    }

    #[inline(always)]
    fn span(&self, register: Register) -> (usize, usize) {
        let Span { start, bytes } = self.texts[register as usize % REGISTERS];
        (start.into(), bytes.into())
    }

    #[inline(always)]
    pub(super) fn text(&self, register: Register) -> &[u8] {
        let (start, bytes) = self.span(register);
        &self.arena[start..][..bytes]
    }

    #[inline(always)]
    pub(super) fn within(&self, register: Register, bytes_max: usize) -> Option<&[u8]> {
        Some(self.text(register)).filter(|text| text.len() <= bytes_max)
    }

    #[inline(always)]
    pub(super) fn string(&self, register: Register, bytes_max: usize) -> Option<&str> {
        str::from_utf8(self.within(register, bytes_max)?).ok()
    }

    #[inline(always)]
    fn set_text(&mut self, register: Register, start: usize, end: usize) {
        let span = Span { start: start as u16, bytes: (end - start) as u16 };
        self.texts[register as usize % REGISTERS] = span;
    }

    /// Keeps what was written at the top. A zero follows it, which ends any scan.
    #[inline(always)]
    fn close(&mut self, to: Register, end: usize) {
        self.arena[end] = 0;
        self.set_text(to, self.top, end);
        self.top = end + 1;
    }

    /// No value at all is the empty text.
    #[inline(always)]
    pub(super) fn take_in(&mut self, to: Register, json: Option<&[u8]>) -> Option<()> {
        json.is_none_or(|json| !json.is_empty()).then_some(())?;
        let json = json.unwrap_or_default();
        let end = self.top + json.len();
        self.arena[..ARENA_BYTES].get_mut(self.top..end)?.copy_from_slice(json);
        self.close(to, end);
        Some(())
    }

    #[inline(always)]
    pub(super) fn test(&self, test: Test, a: Register, b: Register) -> bool {
        match test {
            Test::Numbers(test) => test.holds(self.number(a), self.number(b)),
            Test::Texts(test) => test.holds(self.text(a), self.text(b)),
        }
    }

    #[inline(always)]
    fn word(&self, place: usize) -> Option<[u8; WORD]> {
        self.arena.get(place..)?.first_chunk().copied()
    }

    /// Fills the holes from the text, if the rest of it is the same.
    #[inline(always)]
    pub(super) fn fill(&mut self, text: Register, parts: &[Part]) -> Option<()> {
        let (start, bytes) = self.span(text);
        let mut place = start;
        for part in parts {
            let differing = u128::from_le_bytes(self.word(place)?) ^ u128::from_le_bytes(part.text);
            (differing.trailing_zeros() / 8 >= part.bytes.into()).then_some(())?;
            place += part.bytes as usize;
            match part.hole {
                Hole::Number(to) => {
                    let (number, bytes) = read_number(self.arena.get(place..)?)?;
                    self.set_number(to, number);
                    place += bytes;
                }
                Hole::Text(to) => {
                    let end = place + read_text(self.arena.get(place..)?)?;
                    self.set_text(to, place, end);
                    place = end;
                }
                Hole::None | Hole::Digits(_) => {}
            }
        }
        (place == start + bytes).then_some(())
    }

    #[inline(always)]
    pub(super) fn join(&mut self, to: Register, parts: &[Part]) -> Option<()> {
        let mut end = self.top;
        (end < ARENA_BYTES).then_some(())?;
        for part in parts {
            self.arena[end..end + WORD].copy_from_slice(&part.text);
            end += part.bytes as usize;
            match part.hole {
                Hole::None => {}
                Hole::Text(from) => {
                    let (start, bytes) = self.span(from);
                    (end + bytes < ARENA_BYTES).then_some(())?;
                    if bytes <= WORD {
                        let word = self.word(start)?;
                        self.arena[end..end + WORD].copy_from_slice(&word);
                    } else {
                        self.arena.copy_within(start..start + bytes, end);
                    }
                    end += bytes;
                }
                Hole::Number(from) | Hole::Digits(from) => {
                    let (number, is_json) = (self.number(from), part.hole == Hole::Number(from));
                    end += write_number(number, is_json, self.arena[end..].first_chunk_mut()?)?;
                }
            }
            (end < ARENA_BYTES).then_some(())?;
        }
        self.close(to, end);
        Some(())
    }

    /// What this makes is fit for a [`Hole::Text`].
    pub(super) fn edit(&mut self, edit: Edit, to: Register, from: Register) -> Option<()> {
        let text = self.within(from, HOLE_BYTES_MAX).filter(|it| plain_prefix(it) == it.len())?;
        let place = |index: Register| match self.number(index) as isize {
            back @ ..0 => text.len().saturating_add_signed(back),
            index => text.len().min(index as usize),
        };
        let (kept, padding, with) = match edit {
            Edit::Slice { start, end } => (place(start)..place(end).max(place(start)), 0, 0),
            Edit::PadStart { length, with } => {
                let length = Some(self.number(length) as usize).filter(|it| *it <= HOLE_BYTES_MAX);
                (0..text.len(), length?.saturating_sub(text.len()), with)
            }
            Edit::Trim => {
                let start = text.len() - text.trim_ascii_start().len();
                (start..start + text.trim_ascii().len(), 0, 0)
            }
            Edit::ToLowerCase | Edit::ToUpperCase => (0..text.len(), 0, 0),
        };
        let (start, top, end) = (self.span(from).0, self.top, self.top + padding + kept.len());
        (end < ARENA_BYTES).then_some(())?;
        self.arena[top..top + padding].fill(with);
        self.arena.copy_within(start + kept.start..start + kept.end, top + padding);
        match edit {
            Edit::ToLowerCase => self.arena[top..end].make_ascii_lowercase(),
            Edit::ToUpperCase => self.arena[top..end].make_ascii_uppercase(),
            _ => {}
        }
        self.close(to, end);
        Some(())
    }
}
