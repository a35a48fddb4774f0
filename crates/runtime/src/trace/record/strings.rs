//! Strings, as lists of fixed text and holes. One is joined only when a run needs its bytes.

use std::slice;
use std::sync::Arc;

use super::recorder::{Followed, Recorder, decline};
use crate::trace::image::{Kind, Piece, Term};
use crate::trace::op::{Edit, Hole, NumberTest, Op, Part, Register, Test, TextTest, WORD};
use crate::trace::scalars::{HOLE_BYTES_MAX, NUMBER_BYTES_MAX, write_number};

const PIECES_MAX: usize = 1_000;
const BYTES_PER_STEP: usize = 64;
/// It bounds the time that a trace may spend in regular expressions.
const STEPS_PER_SEARCH: usize = 250;

/// Gives `pieces` the form in which they are matched or joined.
pub(super) fn parts(pieces: &[Piece]) -> Arc<[Part]> {
    let mut parts: Vec<Part> = Vec::new();
    let fixed = |chunk: &[u8]| {
        let mut text = [0; WORD];
        text[..chunk.len()].copy_from_slice(chunk);
        Part { text, bytes: chunk.len() as u8, hole: Hole::None }
    };
    for piece in pieces {
        match (piece, parts.last_mut()) {
            (Piece::Hole(hole), Some(last)) if last.hole == Hole::None => last.hole = *hole,
            (Piece::Hole(hole), _) => parts.push(Part { hole: *hole, ..fixed(b"") }),
            (Piece::Fixed(text), _) => parts.extend(text.as_bytes().chunks(WORD).map(fixed)),
        }
    }
    parts.into()
}

impl Recorder<'_, '_> {
    pub(super) fn string(&mut self, text: &str) -> Term {
        self.rope(vec![Piece::Fixed(text.to_owned())])
    }

    pub(super) fn rope(&mut self, pieces: Vec<Piece>) -> Term {
        self.strings.push(pieces);
        Term::String(self.image.strings.len() + self.strings.len() - 1)
    }

    fn pieces(&self, string: usize) -> &[Piece] {
        match string.checked_sub(self.image.strings.len()) {
            Some(own) => &self.strings[own],
            None => slice::from_ref(&self.image.strings[string]),
        }
    }

    /// Its text, if it is a string that is the same in every run.
    pub(super) fn fixed(&self, term: Term) -> Option<&str> {
        let Term::String(string) = term else { return None };
        match self.pieces(string) {
            [] => Some(""),
            [Piece::Fixed(text)] => Some(text),
            _ => None,
        }
    }

    /// Each use of a string is charged for as a copy of the longest that it could be.
    pub(super) fn use_string(&mut self, term: Term) -> Followed<Vec<Piece>> {
        let Term::String(string) = term else {
            return decline("something else in place of a string");
        };
        let bytes = |piece: &Piece| match piece {
            Piece::Fixed(text) => text.len(),
            Piece::Hole(Hole::Text(_)) => HOLE_BYTES_MAX,
            Piece::Hole(_) => NUMBER_BYTES_MAX,
        };
        self.spend(self.pieces(string).iter().map(bytes).sum::<usize>() / BYTES_PER_STEP)?;
        Ok(self.pieces(string).to_vec())
    }

    pub(super) fn push_text(&mut self, pieces: &mut Vec<Piece>, text: &str) -> Followed<()> {
        self.spend(1 + text.len() / BYTES_PER_STEP)?;
        match pieces.last_mut() {
            Some(Piece::Fixed(last)) => last.push_str(text),
            _ if text.is_empty() => {}
            _ => pieces.push(Piece::Fixed(text.to_owned())),
        }
        Ok(())
    }

    pub(super) fn push_number(
        &mut self,
        pieces: &mut Vec<Piece>,
        number: f64,
        is_json: bool,
    ) -> Followed<()> {
        let mut text = [0; NUMBER_BYTES_MAX];
        let Some(bytes) = write_number(number, is_json, &mut text) else {
            return decline("a fraction in a string, or a number that JSON cannot carry");
        };
        self.push_text(pieces, &String::from_utf8_lossy(&text[..bytes]))
    }

    /// Appends `String(term)`.
    pub(super) fn push_term(&mut self, pieces: &mut Vec<Piece>, term: Term) -> Followed<()> {
        match term {
            Term::Undefined => self.push_text(pieces, "undefined")?,
            Term::Null => self.push_text(pieces, "null")?,
            Term::Boolean(is) => self.push_text(pieces, &is.to_string())?,
            Term::Const(number) => self.push_number(pieces, number, false)?,
            Term::Number(register) => pieces.push(Piece::Hole(Hole::Digits(register))),
            _ => {
                for piece in self.use_string(term)? {
                    match piece {
                        Piece::Fixed(text) => self.push_text(pieces, &text)?,
                        hole @ Piece::Hole(_) => pieces.push(hole),
                    }
                }
            }
        }
        if pieces.len() > PIECES_MAX { decline("a string of many parts") } else { Ok(()) }
    }

    pub(super) fn concatenate(&mut self, terms: &[Term]) -> Followed {
        let mut pieces = Vec::new();
        terms.iter().try_for_each(|term| self.push_term(&mut pieces, *term))?;
        Ok(self.rope(pieces))
    }

    pub(super) fn join(&mut self, pieces: Vec<Piece>) -> Followed<Register> {
        if let [Piece::Hole(Hole::Text(register))] = pieces[..] {
            return Ok(register);
        }
        if let Some((_, register)) = self.joined.iter().find(|(joined, _)| *joined == pieces) {
            return Ok(*register);
        }
        let to = self.define(|to| Op::Join { to, parts: parts(&pieces) })?;
        self.joined.push((pieces, to));
        Ok(to)
    }

    pub(super) fn text_register(&mut self, term: Term) -> Followed<Register> {
        self.use_string(term).and_then(|pieces| self.join(pieces))
    }

    pub(super) fn test_texts(&mut self, test: TextTest, a: Term, b: Term) -> Followed<bool> {
        let (pieces, other_pieces) = (self.use_string(a)?, self.use_string(b)?);
        if let (Some(a), Some(b)) = (self.fixed(a), self.fixed(b)) {
            return Ok(test.holds(a.as_bytes(), b.as_bytes()));
        }
        let (a, b) = (self.join(pieces)?, self.join(other_pieces)?);
        self.guard(Test::Texts(test), a, b)
    }

    /// Makes this path one for the present value of a string.
    pub(super) fn pin_text(&mut self, term: Term) -> Followed<String> {
        let pieces = self.use_string(term)?;
        if let Some(text) = self.fixed(term) {
            return Ok(text.to_owned());
        }
        let register = self.join(pieces)?;
        let text = String::from_utf8_lossy(self.replay.registers.text(register)).into_owned();
        let guard = Op::Match { text: register, parts: parts(&[Piece::Fixed(text.clone())]) };
        self.emit(guard).map(|()| text)
    }

    pub(super) fn length_of_string(&mut self, term: Term) -> Followed {
        let pieces = self.use_string(term)?;
        if let Some(text) = self.fixed(term) {
            return Ok(text.encode_utf16().count().into());
        }
        let text = self.join(pieces)?;
        self.define(|to| Op::Length { to, text }).map(Term::Number)
    }

    /// Gives nothing for a method, or arguments, that it does not know.
    pub(super) fn string_method(
        &mut self,
        name: &str,
        this: Term,
        arguments: &[Term],
    ) -> Followed<Option<Term>> {
        let mut test = |test, part| self.test_texts(test, this, part).map(Term::Boolean).map(Some);
        let edit = match (name, arguments) {
            ("concat", _) => return self.concatenate(&[&[this], arguments].concat()).map(Some),
            ("toString" | "valueOf", _) => return Ok(Some(this)),
            ("startsWith", &[part] | &[part, Term::Undefined]) => {
                return test(TextTest::StartsWith, part);
            }
            ("endsWith", &[part] | &[part, Term::Undefined]) => {
                return test(TextTest::EndsWith, part);
            }
            ("includes", &[part] | &[part, Term::Undefined]) => {
                return test(TextTest::Includes, part);
            }
            ("trim", _) => Edit::Trim,
            ("toLowerCase", _) => Edit::ToLowerCase,
            ("toUpperCase", _) => Edit::ToUpperCase,
            ("slice", [start, rest @ ..]) => Edit::Slice {
                start: self.number_register(*start)?,
                end: self.number_register(*rest.first().unwrap_or(&Term::Const(f64::INFINITY)))?,
            },
            ("padStart", &[length, with]) => match self.fixed(with).map(str::as_bytes) {
                Some(&[with]) if with.is_ascii_alphanumeric() || with == b' ' => {
                    Edit::PadStart { length: self.number_register(length)?, with }
                }
                _ => return Ok(None),
            },
            _ => return Ok(None),
        };
        let text = self.text_register(this)?;
        self.spend(HOLE_BYTES_MAX / BYTES_PER_STEP)?;
        let edited = self.define(|to| Op::Edit { edit, to, text })?;
        Ok(Some(self.rope(vec![Piece::Hole(Hole::Text(edited))])))
    }

    /// `RegExp.prototype.test`.
    pub(super) fn search(&mut self, regexp: Term, text: Term) -> Followed {
        let Some(&Kind::RegExp(Term::Pattern(pattern))) = self.kind(regexp) else {
            return decline("a regular expression that is global or sticky");
        };
        let (exec, start) = (self.get_named(regexp, "exec")?, self.get_named(regexp, "lastIndex")?);
        if !self.is_native(exec, "RegExp.prototype", "exec") || !start.is_number() {
            return decline("a regular expression that has been changed");
        }
        self.spend(STEPS_PER_SEARCH)?;
        let (pattern, text) = (self.image.patterns[pattern].clone(), self.text_register(text)?);
        let found = Term::Number(self.define(|to| Op::Search { to, pattern, text })?);
        self.test_numbers(NumberTest::Truthy, found, found).map(Term::Boolean)
    }
}
