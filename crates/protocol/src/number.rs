//! Finding the numbers in JSON text that a workflow would round.
//!
//! Workflows have JavaScript's numbers, which are doubles. A number may reach one only if it
//! would be written back with the same value, so `0.1` may and `0.12345678901234567891` may not.
//! Integers beyond 2^53 are refused even if they happen to be doubles, or one large id in
//! two would work. Only from 10^21, and with an exponent, is a number taken for a float again.

/// Every integer up to this has its own double.
pub const EXACT_INTEGER_MAX: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
/// From here JavaScript writes a number with an exponent, and so not as an integer.
const FLOAT_MIN: f64 = 1e21;
/// No number is rounded that is this short and has no exponent.
const SHORT_BYTES_MAX: usize = f64::DIGITS as usize;

/// So nor is any integer below this, if it is spelled as one.
pub(crate) const SHORT_INTEGER_END: u64 = 10_u64.pow(f64::DIGITS);

/// A number that a workflow would round, as it was spelled. An error shows only its start.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the number {0:.48} may be rounded in a workflow, where integers are exact up to 2^53 and \
     fractions to 15 digits; use a string"
)]
pub struct InexactNumber<'a>(&'a str);

/// Whether JavaScript would write `number` as an integer, though its last digits may be lost.
pub fn is_inexact_integer(number: f64) -> bool {
    number.abs() > EXACT_INTEGER_MAX && number.abs() < FLOAT_MIN
}

/// Fails at the first number that a workflow would round. It makes one pass, and allocates only
/// for a long number or an exponent. Any bytes are safe to pass, but only JSON has a meaning.
pub fn check_numbers(json: &[u8]) -> Result<(), InexactNumber<'_>> {
    let mut place = 0;
    while let Some(&first) = json.get(place) {
        let start = place;
        place += 1;
        if first == b'"' {
            while let Some(&byte) = json.get(place) {
                place += if byte == b'\\' { 2 } else { 1 };
                if byte == b'"' {
                    break;
                }
            }
        } else if first.is_ascii_digit() {
            let mut has_exponent = false;
            while let Some(&byte @ (b'0'..=b'9' | b'.' | b'e' | b'E' | b'+' | b'-')) =
                json.get(place)
            {
                has_exponent |= byte > b'9';
                place += 1;
            }
            if has_exponent || place - start > SHORT_BYTES_MAX {
                let text = str::from_utf8(&json[start..place]).expect("it is ASCII");
                if !is_exact(text, has_exponent) {
                    return Err(InexactNumber(text));
                }
            }
        }
    }
    Ok(())
}

/// The value of a JSON number that is whole, however it is spelled: `100`, `100.00` or `1e2`.
pub fn whole_number(text: &str) -> Option<i128> {
    text.parse().ok().or_else(|| {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        whole.parse::<i128>().ok()?;
        let digits = [whole, fraction].concat();
        let significant = digits.trim_end_matches('0');
        if matches!(significant, "" | "-") {
            return Some(0);
        }
        let shift = whole.len() as i64 - significant.len() as i64;
        let zeros = exponent.parse::<i64>().ok()?.checked_add(shift)?.try_into().ok()?;
        significant.parse::<i128>().ok()?.checked_mul(10_i128.checked_pow(zeros)?)
    })
}

fn is_exact(text: &str, has_exponent: bool) -> bool {
    let Ok(number) = text.parse::<f64>() else { return false };
    let is_too_large = number > EXACT_INTEGER_MAX && !has_exponent;
    if is_too_large || is_inexact_integer(number) || number.is_infinite() {
        return false;
    }
    let mut buffer = dragonbox_ecma::Buffer::new();
    let as_javascript = buffer.format_finite(number);
    // Both spell the same double, so with the same digits they have the same exponent.
    let is_spelled = |spelling: &str| significant_digits(spelling) == significant_digits(text);
    // Of two shortest spellings that are equally near, Rust may choose the other one. C's
    // `%.17g` is the third usual way to write a double, as in `0.10000000000000001`.
    text == as_javascript
        || is_spelled(as_javascript)
        || is_spelled(&format!("{number:e}"))
        || is_spelled(&format!("{number:.16e}"))
}

fn significant_digits(number: &str) -> String {
    let mantissa = number.split(['e', 'E']).next().unwrap_or(number);
    mantissa.replace('.', "").trim_matches('0').to_owned()
}

#[cfg(test)]
mod tests {
    use proptest::proptest;

    use super::*;

    #[test]
    fn numbers_that_keep_their_value_pass() {
        let numbers = "0 -0.0 0e999 9007199254740992 -9007199254740992 9007199254740992.000 1E3 \
            0.30000000000000004 0.10000000000000001 1.50000000000000000000 1e21 6.02e+23 5e-324 \
            1.7976931348623157e308 562949953421312.2 562949953421312.3";
        for number in numbers.split(' ') {
            assert_eq!(check_numbers(format!("[true,{number}]").as_bytes()), Ok(()));
        }
    }

    #[test]
    fn the_others_are_named() {
        let numbers = "9007199254740993 9007199254740993.0 9.007199254740993e15 9007199254740994 \
            1e18 1000000000000000000000 1.2345678901234567890123e25 90071992547409.93 \
            0.12345678901234567891 1e-400 3e-324 1e999";
        for number in numbers.split(' ') {
            let json = format!(r#"{{"a\\":[1,-{number}]}}"#);
            assert_eq!(check_numbers(json.as_bytes()), Err(InexactNumber(number)));
        }
    }

    #[test]
    fn a_whole_number_is_one_however_it_is_spelled() {
        for text in ["1200", "1200.00", "1.2e3", "1.2E+03", "12e2", "0.012e5", "120000e-2"] {
            assert_eq!(whole_number(text), Some(1200), "{text}");
            assert_eq!(whole_number(&format!("-{text}")), Some(-1200), "{text}");
        }
        assert_eq!(whole_number("12345678901234567891.000"), Some(12345678901234567891));
        assert_eq!(["0.00", "-0.0", "0E-8"].map(whole_number), [Some(0); 3]);
        for text in ["1.5", "15e-1", "1.00000000000000000001", "1e99", "\"1\"", "[1.0]", "true"] {
            assert_eq!(whole_number(text), None, "{text}");
        }
    }

    #[test]
    fn digits_in_a_string_are_no_number() {
        assert_eq!(check_numbers(br#"{"9007199254740993":"\"9007199254740993"}"#), Ok(()));
    }

    proptest! {
        #[test]
        fn whatever_a_workflow_may_write_it_may_read(number: f64) {
            let is_read = check_numbers(format!("{number:e}").as_bytes()).is_ok();
            assert_eq!(is_read, !is_inexact_integer(number));
        }

        #[test]
        fn no_text_causes_a_panic(text in r#"["\\019é.eE+-]{0,24}"#) {
            _ = check_numbers(text.as_bytes());
        }
    }
}
