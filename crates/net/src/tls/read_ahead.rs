//! A socket that is read in large pieces while much is arriving.
//!
//! rustls asks for 4 KiB at a time, which would be a system call each. A buffer is kept only while
//! it has bytes in it, so an idle connection has none.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const READ_BYTES: usize = 64 << 10;

pub(super) struct ReadAhead {
    pub socket: TcpStream,
    ahead: Vec<u8>,
    taken_bytes: usize,
    /// Whether the last read of the socket gave all that the caller had room for.
    is_busy: bool,
}

impl ReadAhead {
    pub(super) fn new(socket: TcpStream) -> Self {
        Self { socket, ahead: Vec::new(), taken_bytes: 0, is_busy: false }
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, ahead, taken_bytes, is_busy } = self.get_mut();
        if ahead.is_empty() {
            if !*is_busy {
                ready!(Pin::new(socket).poll_read(context, buffer))?;
                *is_busy = buffer.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            ready!(socket.poll_read_ready(context))?;
            let mut arrived = Vec::with_capacity(READ_BYTES);
            let bytes = ready!(pin!(socket.read_buf(&mut arrived)).poll(context))?;
            (*ahead, *taken_bytes, *is_busy) = (arrived, 0, bytes >= buffer.remaining());
        }
        let end = ahead.len().min(*taken_bytes + buffer.remaining());
        buffer.put_slice(&ahead[*taken_bytes..end]);
        *taken_bytes = end;
        if end == ahead.len() {
            *ahead = Vec::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn bytes_come_in_order_whatever_the_sizes_and_no_buffer_outlasts_them() -> io::Result<()>
    {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut far = TcpStream::connect(listener.local_addr()?).await?;
        far.set_nodelay(true)?;
        let mut near = ReadAhead::new(listener.accept().await?.0);
        let mut has_read_ahead = false;
        for (bytes, piece_bytes) in [(1, 9), (4096, 4096), (300_000, 4096), (3, 9), (70_000, 7)] {
            let sent = Vec::from_iter((0..bytes).map(|place| (place % 251) as u8));
            let mut received = vec![0; bytes];
            let receiving = async {
                for piece in received.chunks_mut(piece_bytes) {
                    near.read_exact(piece).await?;
                    has_read_ahead |= !near.ahead.is_empty();
                }
                Ok(())
            };
            tokio::try_join!(far.write_all(&sent), receiving)?;
            assert!(received == sent, "{bytes} bytes in pieces of {piece_bytes}");
            assert_eq!(near.ahead.capacity(), 0);
        }
        drop(far);
        assert_eq!(near.read(&mut [0; 9]).await?, 0);
        assert!(has_read_ahead);
        Ok(())
    }
}
