//! What `locale.js` needs tables for: the order of texts, and time zones.
//!
//! Both tables are part of the program, so that no answer depends on the machine's own.

use std::str;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use leaseflow_protocol::limits::ARGUMENTS_BYTES_MAX;

use super::call::Call;
use super::collator::Unordered;
use super::quickjs::{Context, Handle, Kind, Thrown};

/// No locale or zone has a longer name.
const NAME_BYTES_MAX: usize = 128;
/// Texts are compared outside the call's memory, and without a pause.
const COMPARED_BYTES_MAX: usize = ARGUMENTS_BYTES_MAX;

/// Compares the two `texts`, by settings of the form "LOCALE SENSITIVITY IGNORES_PUNCTUATION".
/// Gives `undefined` if those are not valid, or a text has half of a surrogate pair.
pub(super) fn collate(
    call: &Call<'_>,
    context: Context,
    [texts, settings]: [&Handle; 2],
) -> Result<Handle, Thrown> {
    let (settings, one, other) = (settings.text()?, texts.item(0)?.text()?, texts.item(1)?.text()?);
    if one.bytes.max(other.bytes) > COMPARED_BYTES_MAX {
        return Err(context.throw_type_error(c"localeCompare takes texts of up to 1 MiB; use <"));
    }
    let order = {
        let text = &mut call.buffers.borrow_mut().text;
        text.clear();
        one.append_to(text, COMPARED_BYTES_MAX);
        other.append_to(text, COMPARED_BYTES_MAX);
        settings.append_to(text, NAME_BYTES_MAX);
        let (texts, settings) = text.split_at(one.bytes + other.bytes);
        let (one, other) = texts.split_at(one.bytes);
        call.progress.collator.compare(settings, [one, other])
    };
    let too_slow = c"localeCompare takes no text with such long runs of marks or digits; use <";
    match order {
        Ok(order) => Ok(context.number((order as i8).into())),
        Err(Unordered::Invalid) => Ok(context.undefined()),
        Err(Unordered::TooSlow) => Err(context.throw_type_error(too_slow)),
    }
}

/// How many milliseconds the named zone is ahead of UTC at a time, or `undefined` if none has that name.
pub(super) fn zone_offset(
    call: &Call<'_>,
    context: Context,
    [name, unix_ms]: [&Handle; 2],
) -> Result<Handle, Thrown> {
    let (name, Kind::Number(unix_ms)) = (name.text()?, unix_ms.kind()) else {
        return Ok(context.undefined());
    };
    let offset_ms = {
        let text = &mut call.buffers.borrow_mut().text;
        text.clear();
        name.append_to(text, NAME_BYTES_MAX);
        offset_ms(text, unix_ms)
    };
    Ok(offset_ms.map_or(context.undefined(), |offset_ms| context.number(offset_ms)))
}

fn offset_ms(name: &[u8], unix_ms: f64) -> Option<f64> {
    let is_a_place = |zone: &TimeZone| zone.iana_name().is_some_and(|name| name != "Factory");
    let zone = TimeZone::get(str::from_utf8(name).ok()?).ok().filter(is_a_place)?;
    let offset = zone.to_offset(Timestamp::from_millisecond(unix_ms as i64).ok()?);
    Some(f64::from(offset.seconds()) * 1_000.0)
}
