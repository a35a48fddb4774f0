//! JSON, as text with holes. A value's shape is guarded, and its numbers and strings are not.

use super::recorder::{DEPTH_MAX, Followed, Recorder, decline, throw};
use super::strings::parts;
use crate::trace::image::{Kind, Piece, Term};
use crate::trace::op::{Hole, Op, Register};
use crate::trace::scalars::{read_number, read_text};

const DEEP: &str = "a value that is nested over 64 deep";

/// Who writes a value.
#[derive(Clone, Copy, PartialEq)]
enum Writer {
    Sandbox,
    /// `JSON.stringify`, whose result is a string like any other.
    Stringify,
}

impl Recorder<'_, '_> {
    /// The JSON that the sandbox would store or return.
    pub(super) fn json(&mut self, term: Term) -> Followed<Register> {
        let mut pieces = Vec::new();
        self.write(&mut pieces, term, Writer::Sandbox, 0)?;
        self.join(pieces)
    }

    pub(super) fn stringify(&mut self, term: Term) -> Followed {
        let mut pieces = Vec::new();
        self.write(&mut pieces, term, Writer::Stringify, 0)?;
        Ok(self.rope(pieces))
    }

    fn write_text(&mut self, pieces: &mut Vec<Piece>, text: &str) -> Followed<()> {
        let quoted = serde_json::Value::from(text).to_string();
        self.push_text(pieces, &quoted[1..quoted.len() - 1])
    }

    fn write(
        &mut self,
        pieces: &mut Vec<Piece>,
        term: Term,
        writer: Writer,
        depth: usize,
    ) -> Followed<()> {
        match (term, writer) {
            (Term::Const(number), Writer::Sandbox) => self.push_number(pieces, number, true)?,
            (Term::Number(number), Writer::Sandbox) => {
                pieces.push(Piece::Hole(Hole::Number(number)))
            }
            (Term::Null | Term::Boolean(_) | Term::Const(_) | Term::Number(_), _) => {
                self.push_term(pieces, term)?;
            }
            (Term::String(_), _) => {
                self.push_text(pieces, "\"")?;
                for piece in self.use_string(term)? {
                    match piece {
                        Piece::Fixed(text) => self.write_text(pieces, &text)?,
                        hole @ Piece::Hole(_) => pieces.push(hole),
                    }
                }
                self.push_text(pieces, "\"")?;
            }
            (Term::Object(_), _) if depth == DEPTH_MAX => return decline(DEEP),
            (Term::Object(_), _) => self.write_object(pieces, term, writer, depth + 1)?,
            _ => return decline("a value that JSON cannot carry"),
        }
        Ok(())
    }

    fn write_object(
        &mut self,
        pieces: &mut Vec<Piece>,
        object: Term,
        writer: Writer,
        depth: usize,
    ) -> Followed<()> {
        if self.has(object, &"toJSON".into())? {
            return decline("toJSON");
        }
        let (members, [open, close]): (Vec<_>, _) = match self.kind(object) {
            Some(Kind::Array(_)) => {
                (self.items(object)?.into_iter().map(|item| (None, item)).collect(), ["[", "]"])
            }
            Some(Kind::Plain) if writer == Writer::Sandbox && self.may_hide_state(object)? => {
                return decline("an instance that may hide its state from JSON");
            }
            Some(Kind::Plain) => {
                let defined =
                    self.entries(object)?.into_iter().filter(|it| it[1] != Term::Undefined);
                (defined.map(|[name, value]| (Some(name), value)).collect(), ["{", "}"])
            }
            _ => return decline("a value that JSON cannot carry"),
        };
        self.push_text(pieces, open)?;
        for (place, (name, value)) in members.into_iter().enumerate() {
            self.push_text(pieces, if place > 0 { "," } else { "" })?;
            if let Some(name) = name {
                self.write(pieces, name, writer, depth)?;
                self.push_text(pieces, ":")?;
            }
            self.write(pieces, value, writer, depth)?;
        }
        self.push_text(pieces, close)
    }

    /// The value of the JSON in a register, or `undefined` if that is empty.
    pub(super) fn parse(&mut self, json: Register) -> Followed {
        let text = [self.replay.registers.text(json), &[0]].concat();
        let mut reader = Reader { text: &text, place: 0, copied: 0, pieces: Vec::new() };
        let value = if text.len() == 1 { Term::Undefined } else { self.read(&mut reader, 0)? };
        reader.skip_space();
        if reader.place + 1 != text.len() {
            return throw();
        }
        reader.hole(None, 0)?;
        let shape = self.rope(reader.pieces);
        let shape = self.use_string(shape)?;
        self.emit(Op::Match { text: json, parts: parts(&shape) }).map(|()| value)
    }

    fn read(&mut self, reader: &mut Reader<'_>, depth: usize) -> Followed {
        self.spend(1)?;
        if depth > DEPTH_MAX {
            decline(DEEP)
        } else if reader.accept("{") {
            let object = self.plain_object();
            reader.list("}", |reader| {
                reader.expect("\"")?;
                let bytes = reader.string()?;
                let name = String::from_utf8_lossy(&reader.text[reader.place..][..bytes]);
                reader.place += bytes + 1;
                reader.expect(":")?;
                let value = self.read(reader, depth + 1)?;
                self.define_value(object, (*name).into(), value)
            })?;
            Ok(object)
        } else if reader.accept("[") {
            let mut items = Vec::new();
            reader.list("]", |reader| self.read(reader, depth + 1).map(|item| items.push(item)))?;
            self.array(items)
        } else if reader.accept("\"") {
            let hole = Hole::Text(self.fresh()?);
            reader.hole(Some(hole), reader.string()?)?;
            reader.place += 1;
            Ok(self.rope(vec![Piece::Hole(hole)]))
        } else if let Some((_, bytes)) = read_number(&reader.text[reader.place..]) {
            let register = self.fresh()?;
            reader.hole(Some(Hole::Number(register)), bytes).map(|()| Term::Number(register))
        } else {
            let words = [
                ("true", Term::Boolean(true)),
                ("false", Term::Boolean(false)),
                ("null", Term::Null),
            ];
            words
                .into_iter()
                .find(|word| reader.accept(word.0))
                .map_or_else(throw, |word| Ok(word.1))
        }
    }
}

struct Reader<'a> {
    /// It ends with a zero.
    text: &'a [u8],
    place: usize,
    /// How much of the text is in `pieces`.
    copied: usize,
    pieces: Vec<Piece>,
}

impl Reader<'_> {
    fn skip_space(&mut self) {
        while b" \t\n\r".contains(&self.text[self.place]) {
            self.place += 1;
        }
    }

    fn accept(&mut self, word: &str) -> bool {
        self.skip_space();
        let is_there = self.text[self.place..].starts_with(word.as_bytes());
        self.place += if is_there { word.len() } else { 0 };
        is_there
    }

    fn expect(&mut self, word: &str) -> Followed<()> {
        if self.accept(word) { Ok(()) } else { throw() }
    }

    fn list(
        &mut self,
        close: &str,
        mut member: impl FnMut(&mut Self) -> Followed<()>,
    ) -> Followed<()> {
        if self.accept(close) {
            return Ok(());
        }
        member(self)?;
        while self.accept(",") {
            member(self)?;
        }
        self.expect(close)
    }

    /// The length of the string that has just been opened.
    fn string(&self) -> Followed<usize> {
        let rest = &self.text[self.place..];
        let bytes = read_text(rest).filter(|bytes| rest[*bytes] == b'"');
        bytes.map_or_else(|| decline("a string that has an escape, or is over 1 KiB"), Ok)
    }

    fn hole(&mut self, hole: Option<Hole>, bytes: usize) -> Followed<()> {
        let fixed = str::from_utf8(&self.text[self.copied..self.place]).or_else(|_| throw())?;
        self.pieces.push(Piece::Fixed(fixed.to_owned()));
        self.pieces.extend(hole.map(Piece::Hole));
        self.place += bytes;
        self.copied = self.place;
        Ok(())
    }
}
