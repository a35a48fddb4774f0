//! Recognizing a usual call of a workflow.
//!
//! Nothing is refused here. Whatever is not plainly right is unusual, and the general server judges it.

use std::str;

use smallvec::SmallVec;

use crate::http::needs::WORKFLOWS;

/// Of a head and its body together.
const BYTES_MAX: usize = 8 << 10;
const HEADERS_MAX: usize = 24;
/// These bear only on whether a browser has sent the call.
const DESCRIPTIVE: [&str; 7] = [
    "host",
    "content-type",
    "user-agent",
    "accept",
    "accept-encoding",
    "accept-language",
    "sec-fetch-mode",
];

/// Why some bytes do not begin with a usual call.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Other {
    Incomplete,
    Unusual,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct UsualCall<'a> {
    pub path: &'a str,
    pub authorization: Option<&'a str>,
    pub id: Option<&'a str>,
    pub first_sent_ms: Option<u64>,
    pub timeout_ms: Option<u32>,
    /// See [`DESCRIPTIVE`].
    pub descriptive: SmallVec<[(&'a str, &'a str); 8]>,
    pub arguments: &'a [u8],
    /// Where the next request begins.
    pub end: usize,
}

impl<'a> UsualCall<'a> {
    pub(super) fn parse(bytes: &'a [u8]) -> Result<Self, Other> {
        let incomplete = if bytes.len() < BYTES_MAX { Other::Incomplete } else { Other::Unusual };
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut head = httparse::Request::new(&mut headers);
        let start = match head.parse(bytes) {
            Ok(httparse::Status::Complete(head_bytes)) => head_bytes,
            Ok(httparse::Status::Partial) => return Err(incomplete),
            Err(_) => return Err(Other::Unusual),
        };
        let (mut call, length) = Self::of(&head).ok_or(Other::Unusual)?;
        call.end = start + usize::from(length);
        if call.end > BYTES_MAX {
            return Err(Other::Unusual);
        }
        call.arguments = bytes.get(start..call.end).ok_or(incomplete)?;
        Ok(call)
    }

    /// With the length of its body.
    fn of(head: &httparse::Request<'_, 'a>) -> Option<(Self, u16)> {
        let (mut call, mut length) = (Self { path: head.path?, ..Self::default() }, None);
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        let name = call.path.strip_prefix(WORKFLOWS).filter(|name| !name.is_empty())?;
        (head.method? == "POST" && head.version? == 1 && name.bytes().all(is_plain))
            .then_some(())?;
        for &httparse::Header { name, value } in &*head.headers {
            let is = |known: &str| name.eq_ignore_ascii_case(known);
            let text = str::from_utf8(value).ok().filter(|text| text.is_ascii())?;
            if is("content-length") {
                set_once(&mut length, number(text)?)?;
            } else if is("authorization") {
                set_once(&mut call.authorization, text)?;
            } else if is("idempotency-key") {
                set_once(&mut call.id, text)?;
            } else if is("leaseflow-first-sent") {
                set_once(&mut call.first_sent_ms, number(text)?)?;
            } else if is("leaseflow-timeout-ms") {
                set_once(&mut call.timeout_ms, number(text)?)?;
            } else if is("accept") && (text.contains("target=") || text.contains("cluster=")) {
                // Only the general server checks those against the path and this cluster.
                return None;
            } else if DESCRIPTIVE.into_iter().any(is) {
                call.descriptive.push((name, text));
            } else if !is_meaningless(name, text) {
                return None;
            }
        }
        Some((call, length?))
    }

    pub(super) fn workflow(&self) -> &'a str {
        &self.path[WORKFLOWS.len()..]
    }
}

/// What proxies add, and what only repeats the default.
fn is_meaningless(name: &str, text: &str) -> bool {
    let is = |known: &str| name.eq_ignore_ascii_case(known);
    matches!(name.as_bytes(), [b'x' | b'X', b'-', ..])
        || ["via", "forwarded"].into_iter().any(is)
        || is("connection") && text.eq_ignore_ascii_case("keep-alive")
}

fn set_once<T>(place: &mut Option<T>, value: T) -> Option<()> {
    place.replace(value).is_none().then_some(())
}

fn number<T: str::FromStr>(text: &str) -> Option<T> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL: &str = "POST /v1/workflows/pay HTTP/1.1\r\nHost: a\r\nX-Forwarded-For: b\r\n\
                        Idempotency-Key: k\r\nContent-Length: 2\r\n\r\n{}";

    #[test]
    fn a_call_counts_once_it_is_whole_and_ends_where_it_says() {
        for end in 0..CALL.len() {
            assert_eq!(UsualCall::parse(&CALL.as_bytes()[..end]), Err(Other::Incomplete));
        }
        let twice = CALL.repeat(2);
        let call = UsualCall::parse(twice.as_bytes()).unwrap();
        let found = (call.workflow(), call.id, call.arguments, call.end);
        assert_eq!(found, ("pay", Some("k"), &b"{}"[..], CALL.len()));
    }

    #[test]
    fn whatever_could_be_read_in_another_way_is_unusual() {
        let added = [
            "Transfer-Encoding: chunked",
            "Content-Length: 2",
            "Idempotency-Key: j",
            "Connection: close",
            "Expect: 100-continue",
            "Origin: http://elsewhere",
            "Leaseflow-Timeout-Ms: soon",
            "Leaseflow-Target: /v1/workflows/refund",
            r#"Accept: */*; target="/v1/workflows/refund""#,
        ];
        let added = added.map(|header| CALL.replace("Host: a", header));
        let changed = [(": 2", ": +2"), (": 2", ": 9000"), ("1.1", "1.0"), ("pay", "p%61y")];
        for call in added.into_iter().chain(changed.map(|(old, new)| CALL.replace(old, new))) {
            assert_eq!(UsualCall::parse(call.as_bytes()), Err(Other::Unusual), "{call}");
        }
    }
}
