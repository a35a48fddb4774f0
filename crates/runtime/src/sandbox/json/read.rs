//! Reading JSON into JavaScript values.
//!
//! This gives what `JSON.parse` would, except that it refuses a number that would be rounded.
//! It exists because QuickJS's parser makes a string for each name, calls `strtod` for each
//! number, and leaves whole numbers as floats, which slows the arithmetic that follows.
//!
//! No user code runs until the text has been read: properties are defined, never assigned.

use leaseflow_protocol::number::check_numbers;

use crate::isolate::halt;
use crate::limits::Limit;
use crate::plain::plain_prefix;
use crate::sandbox::call::{Buffers, Call};
use crate::sandbox::quickjs::{Atom, Context, Handle, Items, Thrown};

/// Far more than a worker lets in, and far less than the stack's reserve holds.
const DEPTH_MAX: usize = 1024;
/// Any integer of this many digits is a double, and so is ten to that power. One division
/// of the two is then correctly rounded (Clinger's fast path).
const FAST_DIGITS_MAX: usize = f64::DIGITS as usize;

/// Why text gave no value.
pub(in crate::sandbox) enum Refusal {
    Malformed,
    Inexact,
}

impl Refusal {
    /// This runs JavaScript, which may call the host again.
    pub(in crate::sandbox) fn throw(self, context: Context) -> Thrown {
        context.throw_type_error(match self {
            Self::Malformed => c"a value or an argument is not JSON",
            Self::Inexact => {
                c"the value has a number that would be rounded, such as an integer beyond 2^53; \
                  read it from outside a workflow"
            }
        })
    }
}

/// Makes a value of `json`, which the guest's own frames must not own.
pub(in crate::sandbox) fn read(
    call: &Call<'_>,
    context: Context,
    json: &[u8],
) -> Result<Handle, Refusal> {
    let Buffers { text, items, .. } = &mut **call.buffers.borrow_mut();
    Reader { context, rest: json, text, items }.whole()
}

struct Reader<'a> {
    context: Context,
    rest: &'a [u8],
    /// A string whose escapes have been replaced.
    text: &'a mut Vec<u8>,
    /// The items so far of the arrays that are open.
    items: &'a mut Items,
}

impl<'a> Reader<'a> {
    fn whole(&mut self) -> Result<Handle, Refusal> {
        let value = self.value(0)?;
        if self.peek().is_some() { Err(Refusal::Malformed) } else { Ok(value) }
    }

    /// Skips white space.
    fn peek(&mut self) -> Option<u8> {
        while let [b' ' | b'\t' | b'\n' | b'\r', rest @ ..] = self.rest {
            self.rest = rest;
        }
        self.rest.first().copied()
    }

    fn advance(&mut self, bytes: usize) -> &'a [u8] {
        let (taken, rest) = self.rest.split_at(bytes);
        self.rest = rest;
        taken
    }

    /// Skips the next byte, if it is `byte`.
    fn skip(&mut self, byte: u8) -> bool {
        self.rest.strip_prefix(&[byte]).inspect(|rest| self.rest = rest).is_some()
    }

    /// The same, after any white space.
    fn accept(&mut self, byte: u8) -> bool {
        self.skip(byte) || self.peek() == Some(byte) && self.skip(byte)
    }

    fn expect(&mut self, byte: u8) -> Result<(), Refusal> {
        if self.accept(byte) { Ok(()) } else { Err(Refusal::Malformed) }
    }

    #[inline(always)]
    fn value(&mut self, depth: usize) -> Result<Handle, Refusal> {
        let context = self.context;
        match self.peek().ok_or(Refusal::Malformed)? {
            b'{' | b'[' if depth == DEPTH_MAX => halt(Some(Limit::Stack)),
            b'{' => self.object(depth + 1),
            b'[' => self.array(depth + 1),
            b'"' => self.string(|text| context.string(text), |text| context.string(text)),
            b't' => self.word(b"true", context.boolean(true)),
            b'f' => self.word(b"false", context.boolean(false)),
            b'n' => self.word(b"null", context.null()),
            _ => self.number(),
        }
    }

    fn word(&mut self, word: &[u8], value: Handle) -> Result<Handle, Refusal> {
        self.rest = self.rest.strip_prefix(word).ok_or(Refusal::Malformed)?;
        Ok(value)
    }

    /// Reads what `open` and `close` enclose, which commas separate.
    fn list(
        &mut self,
        [open, close]: [u8; 2],
        mut member: impl FnMut(&mut Self) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        self.expect(open)?;
        if self.accept(close) {
            return Ok(());
        }
        loop {
            member(self)?;
            if !self.accept(b',') {
                return self.expect(close);
            }
        }
    }

    #[inline(never)]
    fn array(&mut self, depth: usize) -> Result<Handle, Refusal> {
        let start = self.items.len();
        let read = self.list(*b"[]", |reader| {
            let item = reader.value(depth)?;
            reader.items.push(item);
            Ok(())
        });
        // Even after a refusal, the array is what frees them.
        let array = self.items.take_array(self.context, start);
        read.map(|()| array)
    }

    #[inline(never)]
    fn object(&mut self, depth: usize) -> Result<Handle, Refusal> {
        let (context, object) = (self.context, self.context.object());
        self.list(*b"{}", |reader| {
            let name: Atom =
                reader.string(|text| context.atom(text), |text| context.string(text).to_atom())?;
            reader.expect(b':')?;
            object.define(&name, reader.value(depth)?);
            Ok(())
        })?;
        Ok(object)
    }

    /// Gives a string's contents to `ascii` if they are that, as written. Otherwise gives `other`
    /// UTF-8 in which each escaped surrogate is encoded by itself, as QuickJS allows.
    #[inline]
    fn string<T>(
        &mut self,
        ascii: impl FnOnce(&[u8]) -> T,
        other: impl FnOnce(&[u8]) -> T,
    ) -> Result<T, Refusal> {
        self.expect(b'"')?;
        let plain = self.advance(plain_prefix(self.rest));
        if self.skip(b'"') {
            return Ok(ascii(plain));
        }
        self.text.clear();
        self.text.extend_from_slice(plain);
        self.rest_of_string()?;
        Ok(other(self.text))
    }

    fn rest_of_string(&mut self) -> Result<(), Refusal> {
        while !self.skip(b'"') {
            if self.skip(b'\\') {
                self.escape().ok_or(Refusal::Malformed)?;
            } else {
                let wide = self.rest.iter().take_while(|byte| !byte.is_ascii()).count();
                let wide = str::from_utf8(self.advance(wide)).ok().filter(|wide| !wide.is_empty());
                self.text.extend_from_slice(wide.ok_or(Refusal::Malformed)?.as_bytes());
            }
            let plain = self.advance(plain_prefix(self.rest));
            self.text.extend_from_slice(plain);
        }
        Ok(())
    }

    fn escape(&mut self) -> Option<()> {
        let unit = match *self.rest.split_off_first()? {
            byte @ (b'"' | b'\\' | b'/') => byte.into(),
            b'b' => 0x08,
            b'f' => 0x0c,
            b'n' => 0x0a,
            b'r' => 0x0d,
            b't' => 0x09,
            b'u' => (self.rest.split_off(..4)?.iter())
                .try_fold(0, |unit, digit| Some(unit << 4 | char::from(*digit).to_digit(16)?))?,
            _ => return None,
        };
        match char::from_u32(unit) {
            Some(whole) => self.text.extend(whole.encode_utf8(&mut [0; 4]).bytes()),
            None => {
                self.text.extend([0xed, 0x80 | (unit >> 6 & 0x3f) as u8, 0x80 | unit as u8 & 0x3f])
            }
        }
        Some(())
    }

    #[inline(always)]
    fn number(&mut self) -> Result<Handle, Refusal> {
        let is_negative = self.skip(b'-');
        let (start, mut mantissa) = (self.rest, 0);
        let whole = if self.skip(b'0') { 1 } else { self.digits(&mut mantissa)? };
        let fraction = if self.skip(b'.') { self.digits(&mut mantissa)? } else { 0 };
        let has_exponent = matches!(self.rest, [b'e' | b'E', ..]);
        let magnitude = if has_exponent || whole + fraction > FAST_DIGITS_MAX {
            self.rest_of_long_number(start)?
        } else if fraction > 0 {
            mantissa as f64 / 10_i64.pow(fraction as u32) as f64
        } else {
            mantissa as f64
        };
        Ok(self.context.number(if is_negative { -magnitude } else { magnitude }))
    }

    fn rest_of_long_number(&mut self, start: &[u8]) -> Result<f64, Refusal> {
        if self.skip(b'e') || self.skip(b'E') {
            _ = self.skip(b'+') || self.skip(b'-');
            self.digits(&mut 0)?;
        }
        let text = &start[..start.len() - self.rest.len()];
        check_numbers(text).map_err(|_| Refusal::Inexact)?;
        let number = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
        Ok(number.expect("Rust reads any number that JSON allows"))
    }

    /// Appends one or more digits to `mantissa`, which may wrap, and counts them.
    fn digits(&mut self, mantissa: &mut i64) -> Result<usize, Refusal> {
        let mut count = 0;
        while let Some(digit @ b'0'..=b'9') = self.rest.get(count) {
            *mantissa = mantissa.wrapping_mul(10).wrapping_add((digit - b'0').into());
            count += 1;
        }
        self.advance(count);
        if count == 0 { Err(Refusal::Malformed) } else { Ok(count) }
    }
}
