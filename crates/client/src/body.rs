//! Reading the body of an HTTP answer, from a worker that may freeze at any byte.
//!
//! What is bounded is each silence, and only while the caller waits. So a body may be of any
//! length, and time that the caller spends on writing it out does not count.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use leaseflow_net::lines::END_LINE;
use reqwest::Response;

use crate::{Code, Error, Problem};

/// Chunks that may end in the middle of a line. It is complete only if it ends without an error.
pub type Download = BoxStream<'static, Result<Bytes, Error>>;

/// `what` names it in errors.
pub(crate) fn chunks(response: Response, silence_max: Duration, what: &'static str) -> Download {
    let next = move |mut response: Response| async move {
        match tokio::time::timeout(silence_max, response.chunk()).await {
            Ok(Ok(chunk)) => Ok(chunk.map(|chunk| (chunk, response))),
            Ok(Err(_)) => Err(cut_short(Code::Unavailable, what, "")),
            Err(_) => Err(cut_short(Code::Timeout, what, ", since its worker stopped answering")),
        }
    };
    stream::try_unfold(response, next).boxed()
}

pub(crate) async fn whole(response: Response, silence_max: Duration) -> Result<Vec<u8>, Error> {
    chunks(response, silence_max, "answer").map_ok(Vec::from).try_concat().await
}

/// Chunks of whole JSON lines, without the one that marks the end. A heartbeat gives an empty chunk.
pub(crate) fn lines(chunks: Download, is_marked: bool, what: &'static str) -> Download {
    let next = move |(mut chunks, mut rest): (Download, Vec<u8>)| async move {
        if rest == END_LINE {
            return Ok(None);
        }
        let Some(chunk) = chunks.try_next().await? else {
            let is_whole = !is_marked && rest.is_empty();
            return if is_whole { Ok(None) } else { Err(cut_short(Code::Unavailable, what, "")) };
        };
        let whole = chunk.iter().rposition(|byte| *byte == b'\n').map(|it| rest.len() + it + 1);
        rest.extend_from_slice(&chunk);
        let mut lines = &rest[..whole.unwrap_or(0)];
        if let Some(before @ ([] | [.., b'\n'])) = lines.strip_suffix(END_LINE) {
            lines = before;
        }
        let after = rest.split_off(lines.len());
        Ok(Some((Bytes::from(rest), (chunks, after))))
    };
    stream::try_unfold((without_blank_lines(chunks), Vec::new()), next).boxed()
}

fn cut_short(code: Code, what: &str, why: &str) -> Error {
    Error::Unknown(Problem::new(code, format!("the {what} was cut short{why}; run it again")))
}

fn without_blank_lines(lines: Download) -> Download {
    let mut last = b'\n';
    let strip = move |chunk: Bytes| {
        let mut chunk = Vec::from(chunk);
        chunk.retain(|byte| [mem::replace(&mut last, *byte), *byte] != *b"\n\n");
        Bytes::from(chunk)
    };
    lines.map_ok(strip).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read(text: &str, chunk_bytes: usize, is_marked: bool) -> Result<Vec<u8>, Error> {
        let chunks =
            Vec::from_iter(text.as_bytes().chunks(chunk_bytes).map(Bytes::copy_from_slice));
        let chunks = stream::iter(chunks).map(Ok).boxed();
        lines(chunks, is_marked, "export").map_ok(Vec::from).try_concat().await
    }

    #[tokio::test]
    async fn marked_lines_are_whole_only_with_their_last() {
        let content = "{\"value\":{\"end\":true}}\n{\"value\":2}\n";
        let sent = format!("\n{content}\n{{\"end\":true}}\n");
        for chunk_bytes in 1..=sent.len() {
            assert_eq!(read(&sent, chunk_bytes, true).await.unwrap(), content.as_bytes());
            assert_eq!(read(content, chunk_bytes, false).await.unwrap(), content.as_bytes());
            for end in 0..sent.len() {
                assert!(read(&sent[..end], chunk_bytes, true).await.is_err());
            }
        }
    }
}
