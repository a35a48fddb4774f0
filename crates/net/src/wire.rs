//! Framed, batched connections between Leaseflow's processes.
//!
//! A frame is a four-byte little-endian length, then one message in postcard.
//! Writers gather many frames into one system call. What the messages mean,
//! and what to do when a connection breaks, is left to the caller.
//!
//! A legal message may take minutes on a slow or shared link, so no timeout may be for a whole one.
//! Its reader learns of each *part* as it comes, and should tell the sender, who cannot know how
//! much of what its own kernel took has arrived.

use std::io::{self, ErrorKind};
use std::mem;
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout};

const HEADER_BYTES: usize = 4;
const READ_BYTES: usize = 64 << 10;
/// Most of a crowd's connections carry only a short message now and then.
const FIRST_READ_BYTES: usize = 2 << 10;
/// All that a caller can make a process keep before it has said who it is.
const GREETING_BYTES_MAX: usize = READ_BYTES;
/// The least time between two reports of a part. Most frames take less, and so cause none.
const PART_INTERVAL: Duration = Duration::from_millis(100);

/// The receiving half of a connection.
pub struct Reader<R> {
    source: R,
    buffer: BytesMut,
    frame_bytes_max: usize,
    /// Since when every read has ended inside a frame, and no part has been reported.
    behind_since: Option<Instant>,
    /// Whether bytes have come since the last look at that.
    has_read: bool,
    /// Whether [`FIRST_READ_BYTES`] has ever been too little.
    has_filled_buffer: bool,
}

impl<R: AsyncRead + Unpin> Reader<R> {
    /// Reads frames of at most `frame_bytes_max` from `source`.
    pub fn new(source: R, frame_bytes_max: usize) -> Self {
        Self {
            source,
            buffer: BytesMut::new(),
            frame_bytes_max,
            behind_since: None,
            has_read: false,
            has_filled_buffer: false,
        }
    }

    /// Waits for the next message. Cancelling the wait loses nothing.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = self.next_or_part().await? {
                return Ok(message);
            }
        }
    }

    /// The same for a greeting, which must be short.
    pub async fn greeting<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = self.buffered_within(GREETING_BYTES_MAX)? {
                return Ok(message);
            }
            self.read().await?;
        }
    }

    /// Like [`Reader::next`], but gives `None` now and then while a message is still arriving.
    pub async fn next_or_part<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(Some(message));
            }
            if self.buffer.is_empty() {
                self.behind_since = None;
            } else if mem::take(&mut self.has_read) {
                let now = Instant::now();
                if now >= *self.behind_since.get_or_insert(now) + PART_INTERVAL {
                    self.behind_since = Some(now);
                    return Ok(None);
                }
            }
            self.read().await?;
        }
    }

    /// The whole length of the message that is arriving, or 0 if that is not known yet.
    pub fn arriving_bytes(&self) -> usize {
        self.buffer.first_chunk().map_or(0, |header| u32::from_le_bytes(*header) as usize)
    }

    /// Waits for the other end to hang up, and loses nothing that it sends meanwhile. If that is
    /// much, this waits for ever.
    pub async fn closed(&mut self) -> io::Error {
        while self.buffer.len() < READ_BYTES {
            if let Err(error) = self.read().await {
                return error;
            }
        }
        std::future::pending().await
    }

    async fn read(&mut self) -> io::Result<usize> {
        self.read_up_to(usize::MAX).await
    }

    /// Waits for a few more bytes, and says how many came. Cancelling the wait loses nothing.
    pub async fn read_piece(&mut self) -> io::Result<usize> {
        self.read_up_to(READ_BYTES).await
    }

    async fn read_up_to(&mut self, bytes_max: usize) -> io::Result<usize> {
        // Memory follows the bytes that arrive, not the length announced.
        self.buffer.reserve(if self.has_filled_buffer { READ_BYTES } else { FIRST_READ_BYTES });
        let bytes = self.source.read_buf(&mut (&mut self.buffer).limit(bytes_max)).await?;
        if bytes == 0 {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed"));
        }
        self.has_read = true;
        self.has_filled_buffer |= self.buffer.len() >= FIRST_READ_BYTES;
        Ok(bytes)
    }

    /// How much has arrived and has not been read.
    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Frees the room that a large message took.
    pub fn shrink(&mut self) {
        self.buffer = BytesMut::from(&self.buffer[..]);
    }

    /// Drops a message that has partly arrived, and the rest of it as that comes. Gives its first
    /// fields, which must be there already. After a cancellation, drop the reader.
    pub async fn skip<Start: DeserializeOwned>(&mut self) -> io::Result<Start> {
        let arrived = self.buffer.get(HEADER_BYTES..).unwrap_or_default();
        let start = postcard::from_bytes(arrived).map_err(malformed)?;
        let left_bytes = self.arriving_bytes().saturating_sub(arrived.len()) as u64;
        self.buffer = BytesMut::new();
        tokio::io::copy(&mut (&mut self.source).take(left_bytes), &mut tokio::io::sink()).await?;
        Ok(start)
    }

    /// Drops whatever has arrived and has not been read.
    pub fn into_source(self) -> R {
        self.source
    }

    /// All that follows the last message, for another protocol to read.
    pub fn into_rest(self) -> impl AsyncRead + Unpin {
        AsyncReadExt::chain(io::Cursor::new(self.buffer.to_vec()), self.source)
    }

    /// The next message, if it has already arrived.
    pub fn buffered<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        self.buffered_within(self.frame_bytes_max)
    }

    fn buffered_within<T: DeserializeOwned>(&mut self, bytes_max: usize) -> io::Result<Option<T>> {
        let Some((header, rest)) = self.buffer.split_first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let bytes = u32::from_le_bytes(*header) as usize;
        if bytes > bytes_max {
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
    encode_with_tail(message, &[], buffer);
}

/// The same, for the first fields of a message whose others are encoded already.
pub fn encode_with_tail<T: Serialize>(message: &T, tail: &[u8], buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    postcard::to_io(message, &mut *buffer).expect("our own messages can be encoded");
    buffer.extend_from_slice(tail);
    let bytes = buffer.len() - start - HEADER_BYTES;
    let header = u32::try_from(bytes).expect("messages are far below 4 GiB").to_le_bytes();
    buffer[start..start + HEADER_BYTES].copy_from_slice(&header);
}

/// The sending half of a connection.
pub struct Writer<W> {
    sink: W,
    buffer: Vec<u8>,
    /// How much of the buffer the sink has taken.
    written_bytes: usize,
}

impl<W: AsyncWrite + Unpin> Writer<W> {
    /// Writes frames to `sink`.
    pub fn new(sink: W) -> Self {
        Self { sink, buffer: Vec::new(), written_bytes: 0 }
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

    /// Sends all that is queued. Cancelling it loses nothing. After a failure, drop the writer.
    pub async fn flush(&mut self) -> io::Result<()> {
        while self.written_bytes < self.buffer.len() {
            self.written_bytes += write(&mut self.sink, &self.buffer[self.written_bytes..]).await?;
        }
        self.sink.flush().await?;
        self.buffer.clear();
        self.written_bytes = 0;
        Ok(())
    }

    /// The same, by [`write_steadily`]. After a failure or a cancellation, drop the writer.
    pub async fn flush_steadily(&mut self, stall_max: Duration) -> io::Result<()> {
        write_steadily(&mut self.sink, &self.buffer[self.written_bytes..], stall_max).await?;
        self.buffer.clear();
        self.written_bytes = 0;
        Ok(())
    }
}

/// Sends `bytes`, however long that takes, unless `sink` takes none of them for `stall_max`.
pub async fn write_steadily(
    sink: &mut (impl AsyncWrite + Unpin),
    mut bytes: &[u8],
    stall_max: Duration,
) -> io::Result<()> {
    while !bytes.is_empty() {
        bytes = &bytes[timeout(stall_max, write(sink, bytes)).await??..];
    }
    // TLS keeps back what the socket did not take at once.
    timeout(stall_max, sink.flush()).await?
}

async fn write(sink: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<usize> {
    match sink.write(bytes).await? {
        0 => Err(ErrorKind::WriteZero.into()),
        written => Ok(written),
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
    async fn a_reader_has_a_large_buffer_only_once_much_has_come_at_once() {
        let (near, far) = tokio::io::duplex(READ_BYTES);
        let (mut writer, mut reader) = (Writer::new(near), Reader::new(far, READ_BYTES));
        for (bytes, is_large) in [(10, false), (10, false), (3 * FIRST_READ_BYTES, true)] {
            writer.push(&"v".repeat(bytes));
            writer.flush().await.unwrap();
            assert_eq!(reader.next::<String>().await.unwrap().len(), bytes);
            assert_eq!(reader.buffer.capacity() > READ_BYTES / 2, is_large);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_message_is_not_a_stalled_one() {
        let (near, far) = tokio::io::duplex(10);
        let (mut writer, mut reader) = (Writer::new(near), Reader::new(far, 1 << 10));
        let (message, stall_max) = ("v".repeat(1000), 4 * PART_INTERVAL);
        writer.push(&message);
        let reading = async {
            let mut parts = 0;
            while reader.next_or_part::<String>().await.unwrap().is_none() {
                parts += 1;
            }
            parts
        };
        let slowly = async {
            let mut reading = std::pin::pin!(reading);
            loop {
                match futures::poll!(&mut reading) {
                    std::task::Poll::Ready(parts) => return parts,
                    std::task::Poll::Pending => tokio::time::sleep(PART_INTERVAL).await,
                }
            }
        };
        let (written, parts) = tokio::join!(writer.flush_steadily(stall_max), slowly);
        assert!(written.is_ok() && parts > 50, "{written:?} after {parts} parts");

        writer.push(&message);
        assert_eq!(writer.flush_steadily(stall_max).await.unwrap_err().kind(), ErrorKind::TimedOut);
    }

    #[tokio::test]
    async fn bad_frames_are_errors() {
        let oversized = Reader::new(&[0xff; 4][..], 16).next::<String>().await;
        assert!(oversized.unwrap_err().to_string().contains("over the limit"));
        let malformed = Reader::new(&[1, 0, 0, 0, 9][..], 16).next::<String>().await;
        assert_eq!(malformed.unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
