//! The host's half of the web's globals: `crypto`, `TextEncoder`, `TextDecoder` and `URL`.
//!
//! The scripts beside this file are the interfaces, and libraries do the work. That runs outside
//! the guest's heap, where no limit can stop it, so each function takes a bounded input. What it
//! makes is owned by the call before the guest is touched again.

use std::borrow::Cow;
use std::str;

use leaseflow_protocol::Value;
use url::{Url, quirks};

use super::call::{Call, Failure};
use super::loading::Impurity;
use super::quickjs::{Context, Handle, Kind, Thrown};
use crate::isolate::halt;
use crate::limits::{Limit, URL_BYTES_MAX};
use crate::panics::catching;

/// The standard's bound on `getRandomValues`.
const RANDOM_BYTES_MAX: usize = 64 << 10;
/// More than `text.js` passes at once.
const DECODED_BYTES_MAX: usize = 128 << 10;

pub(super) const NO_TIME_ZONES: Failure = Failure::Misused(
    "Intl.DateTimeFormat was asked for a time zone, but workflows have no Intl; for a local day \
     and time, use date.toLocaleString(\"sv-SE\", { timeZone })",
);

/// In the order of `PARTS` in `url.js`.
const URL_PARTS: [fn(&Url) -> &str; 10] = [
    quirks::href,
    quirks::protocol,
    quirks::username,
    quirks::password,
    quirks::host,
    quirks::hostname,
    quirks::port,
    quirks::pathname,
    quirks::search,
    quirks::hash,
];

pub(super) fn random_bytes(
    call: &Call<'_>,
    context: Context,
    [count, _]: [&Handle; 2],
) -> Result<Handle, Thrown> {
    call.note(context, Impurity::Random);
    let count = if let Kind::Number(count) = count.kind() { count as usize } else { 0 };
    let bytes = &mut call.buffers.borrow_mut().text;
    bytes.resize(count.min(RANDOM_BYTES_MAX), 0);
    call.progress.stream.fill(call.secret, call.seed, call.now_unix_ms, bytes);
    Ok(context.bytes(bytes))
}

/// For a string with no lone surrogate.
pub(super) fn encode_utf8(
    _: &Call<'_>,
    _: Context,
    [string, _]: [&Handle; 2],
) -> Result<Handle, Thrown> {
    Ok(string.text()?.to_bytes())
}

/// For some bytes. Gives `undefined` if they are malformed and that is fatal.
pub(super) fn decode_utf8(
    call: &Call<'_>,
    context: Context,
    [bytes, is_fatal]: [&Handle; 2],
) -> Result<Handle, Thrown> {
    let mut buffers = call.buffers.borrow_mut();
    buffers.text.clear();
    bytes.append_bytes_to(&mut buffers.text, DECODED_BYTES_MAX)?;
    let decoded = match String::from_utf8_lossy(&buffers.text) {
        Cow::Owned(_) if is_fatal.kind() == Kind::Boolean(true) => None,
        decoded => Some(Value::from(&*decoded)),
    };
    Ok(hand_over(call, context, decoded))
}

/// Takes a URL and a base, which may be `undefined`. Gives its parts, or `undefined`.
pub(super) fn parse_url(
    call: &Call<'_>,
    context: Context,
    arguments: [&Handle; 2],
) -> Result<Handle, Thrown> {
    let has_base = arguments[1].kind() != Kind::Undefined;
    make_url(call, context, arguments, |input, base| match has_base {
        true => Url::parse(base).ok()?.join(input).ok(),
        false => Url::parse(input).ok(),
    })
}

/// Takes a URL and "PART VALUE". Gives its new parts, or `undefined` if the value is ignored.
pub(super) fn change_url(
    call: &Call<'_>,
    context: Context,
    arguments: [&Handle; 2],
) -> Result<Handle, Thrown> {
    make_url(call, context, arguments, |href, change| {
        let (mut url, (part, value)) = (Url::parse(href).ok()?, change.split_once(' ')?);
        match part {
            "protocol" => quirks::set_protocol(&mut url, value).ok()?,
            "username" => quirks::set_username(&mut url, value).ok()?,
            "password" => quirks::set_password(&mut url, value).ok()?,
            "host" => quirks::set_host(&mut url, value).ok()?,
            "hostname" => quirks::set_hostname(&mut url, value).ok()?,
            "port" => quirks::set_port(&mut url, value).ok()?,
            "pathname" => quirks::set_pathname(&mut url, value),
            "search" => quirks::set_search(&mut url, value),
            "hash" => quirks::set_hash(&mut url, value),
            _ => return None,
        }
        Some(url)
    })
}

/// Gives the parts and then the origin, a line for each. No URL has a line break.
fn make_url(
    call: &Call<'_>,
    context: Context,
    [first, second]: [&Handle; 2],
    make: impl FnOnce(&str, &str) -> Option<Url>,
) -> Result<Handle, Thrown> {
    let (first, second) = (first.text()?, second.text()?);
    if first.bytes.max(second.bytes) > URL_BYTES_MAX {
        halt(Some(Limit::UrlSize));
    }
    let mut buffers = call.buffers.borrow_mut();
    buffers.text.clear();
    first.append_to(&mut buffers.text, URL_BYTES_MAX);
    second.append_to(&mut buffers.text, URL_BYTES_MAX);
    let (first, second) = buffers.text.split_at(first.bytes);
    let lines = catching(|| {
        let url = make(str::from_utf8(first).ok()?, str::from_utf8(second).ok()?)?;
        let parts = URL_PARTS.map(|part| part(&url)).join("\n");
        Some(Value::from(format!("{parts}\n{}", quirks::origin(&url))))
    });
    match lines.map_err(drop) {
        Ok(lines) => Ok(hand_over(call, context, lines)),
        Err(()) => Err(context.throw_type_error(c"this URL meets a bug in the parser")),
    }
}

fn hand_over(call: &Call<'_>, context: Context, text: Option<Value>) -> Handle {
    let Some(text) = text else { return context.undefined() };
    *call.progress.value_read.borrow_mut() = text;
    context.string(&call.progress.value_read.borrow())
}
