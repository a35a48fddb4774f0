//! Reading and writing the numbers and strings in a hole, exactly as the sandbox's JSON does.
//!
//! Each gives nothing for what that would refuse, and for what is merely unusual.

use leaseflow_protocol::number::{EXACT_INTEGER_MAX, check_numbers, is_inexact_integer};

use crate::plain::plain_prefix;

/// QuickJS copies strings that a trace does not. This bounds the memory that it would have used.
pub(super) const HOLE_BYTES_MAX: usize = 1 << 10;
/// No number is longer.
pub(super) const NUMBER_BYTES_MAX: usize = 32;

/// How much of `json` is a string's contents, if that has no escapes.
#[inline(always)]
pub(super) fn read_text(json: &[u8]) -> Option<usize> {
    let plain = plain_prefix(json);
    if json.get(plain)?.is_ascii() {
        return (plain <= HOLE_BYTES_MAX).then_some(plain);
    }
    let bytes = json.iter().position(|byte| matches!(byte, ..b' ' | b'"' | b'\\'))?;
    (bytes <= HOLE_BYTES_MAX && str::from_utf8(&json[..bytes]).is_ok()).then_some(bytes)
}

/// The number at the start of `json`, and its length.
#[inline(always)]
pub(super) fn read_number(json: &[u8]) -> Option<(f64, usize)> {
    let (mut whole, mut bytes) = (0_i64, 0);
    while let Some(digit @ b'0'..=b'9') = json.get(bytes) {
        whole = whole.wrapping_mul(10).wrapping_add((digit - b'0').into());
        bytes += 1;
    }
    let is_whole = !matches!(json.get(bytes), Some(b'.' | b'e' | b'E'));
    if is_whole && (bytes == 1 || (2..=15).contains(&bytes) && json[0] != b'0') {
        return Some((whole as f64, bytes));
    }
    read_other_number(json)
}

#[inline(never)]
fn read_other_number(json: &[u8]) -> Option<(f64, usize)> {
    let digits = |from: usize| {
        let count = json.get(from..)?.iter().take_while(|byte| byte.is_ascii_digit()).count();
        (count > 0).then_some(from + count)
    };
    let sign = usize::from(json.first() == Some(&b'-'));
    let mut end = if json.get(sign) == Some(&b'0') { sign + 1 } else { digits(sign)? };
    if json.get(end) == Some(&b'.') {
        end = digits(end + 1)?;
    }
    if let Some(b'e' | b'E') = json.get(end) {
        end = digits(end + 1 + usize::from(matches!(json.get(end + 1), Some(b'+' | b'-'))))?;
    }
    check_numbers(&json[..end]).ok()?;
    Some((str::from_utf8(&json[..end]).ok()?.parse().ok()?, end))
}

/// In a string only whole numbers are taken, since QuickJS may spell a fraction otherwise.
#[inline(always)]
pub(super) fn write_number(
    number: f64,
    is_json: bool,
    out: &mut [u8; NUMBER_BYTES_MAX],
) -> Option<usize> {
    let mut copy = |text: &str| {
        out[..text.len()].copy_from_slice(text.as_bytes());
        Some(text.len())
    };
    if number.abs() <= EXACT_INTEGER_MAX && number as i64 as f64 == number {
        return copy(itoa::Buffer::new().format(number as i64));
    }
    (is_json && number.is_finite() && !is_inexact_integer(number)).then_some(())?;
    copy(dragonbox_ecma::Buffer::new().format_finite(number))
}
