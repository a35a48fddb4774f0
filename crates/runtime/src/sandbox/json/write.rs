//! Writing a JavaScript value as JSON.
//!
//! Unlike `JSON.stringify`, this refuses whatever would not read back as it
//! was. The exceptions are ordinary JavaScript's: a property that is
//! `undefined` is left out, an object's own `toJSON` is obeyed, and -0 is 0.

use std::{iter, str};

use leaseflow_protocol::number::{EXACT_INTEGER_MAX, is_inexact_integer};

use super::hidden::hides_state;
use crate::isolate::halt;
use crate::limits::Limit;
use crate::plain::plain_prefix;
use crate::sandbox::call::{Buffers, Call, Failure, Program};
use crate::sandbox::quickjs::{Handle, Kind, Text, Thrown};

/// serde_json, and so many a client, reads no deeper.
const DEPTH_MAX: usize = 127;

#[derive(Clone, Copy)]
pub(in crate::sandbox) enum Purpose {
    Value,
    Result,
}

/// Appends `value` to the call's `json` buffer.
pub(in crate::sandbox) fn write(
    call: &Call<'_>,
    value: &Handle,
    purpose: Purpose,
) -> Result<(), Thrown> {
    let program =
        call.program.unwrap_or_else(|| call.fail(Failure::Misused("tx was used on load")));
    let (bytes_max, limit) = match purpose {
        Purpose::Value => (call.limits.value_bytes, Limit::ValueSize),
        Purpose::Result => (call.limits.result_bytes, Limit::ResultSize),
    };
    let writer = Writer { call, program, bytes_max, limit };
    match (purpose, value.kind()) {
        (Purpose::Result, Kind::Undefined) => writer.push(b"null"),
        _ => writer.value(value, None)?,
    }
    Ok(())
}

struct Writer<'a, 'call> {
    call: &'a Call<'call>,
    program: &'a Program,
    bytes_max: usize,
    limit: Limit,
}

/// An object being written, and those that it is inside.
struct Nesting<'a> {
    object: &'a Handle,
    outer: Option<&'a Nesting<'a>>,
    depth: usize,
}

impl Writer<'_, '_> {
    fn check_size(&self, json: &[u8]) {
        if json.len() > self.bytes_max {
            halt(Some(self.limit));
        }
    }

    #[inline]
    fn push(&self, bytes: &[u8]) {
        let json = &mut self.call.buffers.borrow_mut().json;
        json.extend_from_slice(bytes);
        self.check_size(json);
    }

    fn value(&self, value: &Handle, outer: Option<&Nesting<'_>>) -> Result<(), Thrown> {
        match value.kind() {
            Kind::Null => self.push(b"null"),
            Kind::Boolean(true) => self.push(b"true"),
            Kind::Boolean(false) => self.push(b"false"),
            Kind::Number(number) if number.is_finite() => self.number(number)?,
            Kind::String => self.string(&value.text()?)?,
            Kind::Object => self.container(value, outer)?,
            _ => self.reject(value, false)?,
        }
        Ok(())
    }

    fn number(&self, number: f64) -> Result<(), Thrown> {
        if number.abs() <= EXACT_INTEGER_MAX && number as i64 as f64 == number {
            self.push(itoa::Buffer::new().format(number as i64).as_bytes());
        } else if is_inexact_integer(number) {
            let message = c"an integer beyond 2^53 may have been rounded; use a string";
            return Err(self.program.context.throw_type_error(message));
        } else {
            self.push(dragonbox_ecma::Buffer::new().format_finite(number).as_bytes());
        }
        Ok(())
    }

    fn string(&self, string: &Text) -> Result<(), Thrown> {
        if string.bytes > self.bytes_max {
            halt(Some(self.limit));
        }
        let mut buffers = self.call.buffers.borrow_mut();
        let Buffers { json, text, .. } = &mut **buffers;
        let start = json.len();
        json.push(b'"');
        string.append_to(json, self.bytes_max);
        if plain_prefix(&json[start + 1..]) == string.bytes {
            json.push(b'"');
        } else {
            text.clear();
            text.extend_from_slice(&json[start + 1..]);
            json.truncate(start);
            let Ok(text) = str::from_utf8(text) else {
                drop(buffers);
                let message = c"JSON cannot carry a lone surrogate; use toWellFormed()";
                return Err(self.program.context.throw_type_error(message));
            };
            serde_json::to_writer(&mut *json, text).expect("a vector takes any string");
        }
        self.check_size(json);
        Ok(())
    }

    fn container(&self, object: &Handle, outer: Option<&Nesting<'_>>) -> Result<(), Thrown> {
        if iter::successors(outer, |nesting| nesting.outer).any(|outer| outer.object.is(object)) {
            return self.reject(object, true);
        }
        let nesting = Nesting { object, outer, depth: outer.map_or(0, |outer| outer.depth) + 1 };
        if nesting.depth > DEPTH_MAX {
            let message = c"a value is nested more than 127 deep; flatten it";
            return Err(self.program.context.throw_type_error(message));
        }
        if object.is_array() {
            return self.array(&nesting);
        }
        if object.class() != self.program.plain_class {
            return self.reject(object, false);
        }
        let to_json = object.get(&self.program.to_json)?;
        if to_json.is_function() {
            return self.value(&to_json.call(object, [])?, Some(&nesting));
        }
        if hides_state(self.program.context, object)? {
            return self.reject(object, false);
        }
        self.object(&nesting)
    }

    fn array(&self, nesting: &Nesting<'_>) -> Result<(), Thrown> {
        self.push(b"[");
        for index in 0..nesting.object.length()? {
            if index > 0 {
                self.push(b",");
            }
            self.value(&nesting.object.item(index)?, Some(nesting))?;
        }
        self.push(b"]");
        Ok(())
    }

    fn object(&self, nesting: &Nesting<'_>) -> Result<(), Thrown> {
        self.push(b"{");
        let mut is_first = true;
        nesting.object.for_each_property(|name, value| {
            if value.kind() == Kind::Undefined {
                return Ok(());
            }
            if !std::mem::take(&mut is_first) {
                self.push(b",");
            }
            self.string(&name.text()?)?;
            self.push(b":");
            self.value(value, Some(nesting))
        })?;
        self.push(b"}");
        Ok(())
    }

    /// Throws an error that says what the value is.
    fn reject(&self, value: &Handle, is_cycle: bool) -> Result<(), Thrown> {
        let context = self.program.context;
        let is_cycle = context.number(u8::from(is_cycle).into());
        self.program.reject_value.call(&context.undefined(), [value, &is_cycle])?;
        unreachable!("the prelude always throws")
    }
}
