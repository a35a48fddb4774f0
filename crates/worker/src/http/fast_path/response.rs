//! Writing a response out, byte for byte as the general server would.

use std::cell::RefCell;
use std::time::{Duration, UNIX_EPOCH};

use axum::response::Response;
use futures::{FutureExt, StreamExt};

use crate::clock::unix_ms;

/// Its body must be in one piece, and at hand.
pub(super) fn spell(response: Response, out: &mut Vec<u8>) {
    let (head, body) = response.into_parts();
    let body = body.into_data_stream().next().now_or_never().flatten().and_then(Result::ok);
    let body = body.expect("an answer is spelled whole");
    let reason = head.status.canonical_reason().unwrap_or_default();
    push(out, ["HTTP/1.1 ", head.status.as_str(), " ", reason, "\r\n"]);
    for (name, value) in &head.headers {
        let mut last = b'-';
        out.extend(name.as_str().bytes().map(|byte| match std::mem::replace(&mut last, byte) {
            b'-' => byte.to_ascii_uppercase(),
            _ => byte,
        }));
        push(out, [b": ", value.as_bytes(), b"\r\n"]);
    }
    push(out, ["Content-Length: ", itoa::Buffer::new().format(body.len()), "\r\nDate: "]);
    push_date(out);
    push(out, [b"\r\n\r\n", &body[..]]);
}

fn push<const N: usize>(out: &mut Vec<u8>, pieces: [impl AsRef<[u8]>; N]) {
    pieces.iter().for_each(|piece| out.extend_from_slice(piece.as_ref()));
}

fn push_date(out: &mut Vec<u8>) {
    thread_local!(static LATEST: RefCell<(u64, String)> = RefCell::default());
    let now = unix_ms() / 1000;
    LATEST.with_borrow_mut(|(second, text)| {
        if *second != now {
            (*second, *text) =
                (now, httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_secs(now)));
        }
        out.extend_from_slice(text.as_bytes());
    });
}
