//! Framed, batched connections between Leaseflow's processes.
//!
//! A frame is a four-byte little-endian length, then one message in postcard.
//! Writers gather many frames into one system call. What the messages mean,
//! and what to do when a connection breaks, is left to the caller.

use std::io::{self, ErrorKind};

use bytes::{Buf, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const HEADER_BYTES: usize = 4;
const READ_BYTES: usize = 64 << 10;

/// The receiving half of a connection.
pub struct Reader<R> {
    source: R,
    buffer: BytesMut,
    frame_bytes_max: usize,
}

impl<R: AsyncRead + Unpin> Reader<R> {
    /// Reads frames of at most `frame_bytes_max` from `source`.
    pub fn new(source: R, frame_bytes_max: usize) -> Self {
        Self { source, buffer: BytesMut::new(), frame_bytes_max }
    }

    /// Waits for the next message. Cancelling the wait loses nothing.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(message);
            }
            // Memory follows the bytes that arrive, not the length announced.
            self.buffer.reserve(READ_BYTES);
            if self.source.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed"));
            }
        }
    }

    /// Drops whatever has arrived and has not been read.
    pub fn into_source(self) -> R {
        self.source
    }

    /// The next message, if it has already arrived.
    pub fn buffered<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some((header, rest)) = self.buffer.split_first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let bytes = u32::from_le_bytes(*header) as usize;
        if bytes > self.frame_bytes_max {
            return Err(malformed(format!("its {bytes} bytes are over the limit")));
        }
        let Some(frame) = rest.get(..bytes) else { return Ok(None) };
        let message = postcard::from_bytes(frame).map_err(malformed)?;
        self.buffer.advance(HEADER_BYTES + bytes);
        Ok(Some(message))
    }
}

fn malformed(why: impl std::fmt::Display) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("a frame is malformed: {why}"))
}

/// Adds `message` to `buffer` as one frame.
pub fn encode<T: Serialize>(message: &T, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    postcard::to_io(message, &mut *buffer).expect("our own messages can be encoded");
    let bytes = buffer.len() - start - HEADER_BYTES;
    let header = u32::try_from(bytes).expect("messages are far below 4 GiB").to_le_bytes();
    buffer[start..start + HEADER_BYTES].copy_from_slice(&header);
}

/// The sending half of a connection.
pub struct Writer<W> {
    sink: W,
    buffer: Vec<u8>,
}

impl<W: AsyncWrite + Unpin> Writer<W> {
    /// Writes frames to `sink`.
    pub fn new(sink: W) -> Self {
        Self { sink, buffer: Vec::new() }
    }

    /// Queues a message for the next [`Writer::flush`].
    pub fn push<T: Serialize>(&mut self, message: &T) {
        encode(message, &mut self.buffer);
    }

    /// Drops whatever has not been flushed.
    pub fn into_sink(self) -> W {
        self.sink
    }

    /// How much is waiting to be flushed.
    pub fn queued_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Sends all that is queued. After a failure or a cancellation, drop the writer.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.sink.write_all(&self.buffer).await?;
        self.buffer.clear();
        self.sink.flush().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn messages_survive_being_split_anywhere() {
        let (near, far) = tokio::io::duplex(3);
        let mut writer = Writer::new(near);
        writer.push(&"first");
        writer.push(&"second");
        tokio::spawn(async move { writer.flush().await });
        let mut reader = Reader::new(far, 16);
        assert_eq!(reader.next::<String>().await.unwrap(), "first");
        assert_eq!(reader.next::<String>().await.unwrap(), "second");
        assert_eq!(reader.next::<String>().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }

    #[tokio::test]
    async fn bad_frames_are_errors() {
        let oversized = Reader::new(&[0xff; 4][..], 16).next::<String>().await;
        assert!(oversized.unwrap_err().to_string().contains("over the limit"));
        let malformed = Reader::new(&[1, 0, 0, 0, 9][..], 16).next::<String>().await;
        assert_eq!(malformed.unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
