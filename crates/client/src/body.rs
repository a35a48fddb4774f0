//! Reading the body of an HTTP answer, from a worker that may freeze at any byte.
//!
//! What is bounded is each silence, and only while the caller waits. So a body may be of any
//! length, and time that the caller spends on writing it out does not count.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use reqwest::Response;

use crate::{Code, Error, Problem};

/// Chunks that may end in the middle of a line. It is complete only if it ends without an error.
pub type Download = BoxStream<'static, Result<Bytes, Error>>;

/// `what` names it in errors.
pub(crate) fn chunks(response: Response, silence_max: Duration, what: &'static str) -> Download {
    let next = move |mut response: Response| async move {
        let (code, message) = match tokio::time::timeout(silence_max, response.chunk()).await {
            Ok(Ok(chunk)) => return Ok(chunk.map(|chunk| (chunk, response))),
            Ok(Err(_)) => (Code::Unavailable, "was cut short"),
            Err(_) => (Code::Timeout, "was cut short, since its worker stopped answering"),
        };
        Err(Error::Unknown(Problem::new(code, format!("the {what} {message}; run it again"))))
    };
    stream::try_unfold(response, next).boxed()
}

pub(crate) async fn whole(response: Response, silence_max: Duration) -> Result<Vec<u8>, Error> {
    chunks(response, silence_max, "answer").map_ok(Vec::from).try_concat().await
}

/// Drops the heartbeats from JSON lines.
pub(crate) fn without_blank_lines(lines: Download) -> Download {
    let mut last = b'\n';
    let strip = move |chunk: Bytes| {
        let mut chunk = Vec::from(chunk);
        chunk.retain(|byte| [mem::replace(&mut last, *byte), *byte] != *b"\n\n");
        Bytes::from(chunk)
    };
    lines.map_ok(strip).boxed()
}
