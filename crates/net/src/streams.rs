//! Many streams of bytes on one connection, so that opening one costs no handshake and no round trip.
//!
//! A stream behaves like a socket: it is in order, a writer waits for its reader, and to drop one end
//! closes it. One that is not read holds up no other. Each is an HTTP/2 request and its response,
//! whose headers say nothing.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use h2::{RecvStream, SendStream, client, server};
use hyper::{Request, Response};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// How far a stream's writer may be ahead of its reader. So it is also all that one stream can queue
/// in front of the others.
const WINDOW_BYTES: u32 = 256 << 10;
/// The same towards the end that opens. A page of a journal, which a recovery waits for, takes one trip.
const ANSWER_WINDOW_BYTES: u32 = 1536 << 10;
/// On one connection.
const STREAMS_MAX: u32 = 1024;

/// Opens streams on one connection. That closes once it has no opener and no stream.
#[derive(Clone)]
pub struct Opener(client::SendRequest<Bytes>);

/// Begins the opening end. Its streams work for as long as the future is polled.
pub async fn connect(
    connection: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<(Opener, impl Future<Output = io::Result<()>>)> {
    let handshake = client::Builder::new()
        .initial_window_size(ANSWER_WINDOW_BYTES)
        .initial_connection_window_size(ANSWER_WINDOW_BYTES * STREAMS_MAX)
        // A dropped stream is forgotten at once, and not by the wall clock, which a simulation lacks.
        // What still arrives for it is then an error, though a harmless one.
        .max_concurrent_reset_streams(0)
        .max_local_error_reset_streams(None)
        .handshake(connection);
    let (requests, driver) = handshake.await.map_err(broken)?;
    Ok((Opener(requests), driver.map_err(broken)))
}

/// Runs the other end until the connection closes, and gives `take` each stream that is opened.
pub async fn serve(
    connection: impl AsyncRead + AsyncWrite + Unpin,
    mut take: impl FnMut(Stream),
) -> io::Result<()> {
    let handshake = server::Builder::new()
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES * STREAMS_MAX)
        .max_concurrent_streams(STREAMS_MAX)
        // A process that was paused finds many that were given up meanwhile.
        .max_pending_accept_reset_streams(STREAMS_MAX as usize)
        .max_concurrent_reset_streams(0)
        .max_local_error_reset_streams(None)
        .handshake(connection);
    let mut requests = handshake.await.map_err(broken)?;
    while let Some(accepted) = requests.accept().await {
        let (request, mut responder) = accepted.map_err(broken)?;
        if let Ok(outgoing) = responder.send_response(Response::new(()), false) {
            take(Stream {
                outgoing,
                incoming: Incoming::Open(request.into_body()),
                unread: Bytes::new(),
            });
        }
    }
    Ok(())
}

impl Opener {
    /// Fails if the connection is known to have closed.
    pub fn open(mut self) -> io::Result<Stream> {
        let request = Request::post("http://leaseflow/").body(()).map_err(io::Error::other)?;
        let (response, outgoing) = self.0.send_request(request, false).map_err(broken)?;
        Ok(Stream { outgoing, incoming: Incoming::Awaited(response), unread: Bytes::new() })
    }

    /// Gives it back once the other end has answered a stream, which then ends with nothing said.
    pub async fn pinged(self) -> io::Result<Self> {
        if let Incoming::Awaited(response) = &mut self.clone().open()?.incoming {
            response.await.map_err(broken)?;
        }
        Ok(self)
    }
}

/// One end of a stream. Any thread may use it.
pub struct Stream {
    outgoing: SendStream<Bytes>,
    incoming: Incoming,
    unread: Bytes,
}

enum Incoming {
    Awaited(client::ResponseFuture),
    Open(RecvStream),
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { incoming, unread, .. } = self.get_mut();
        let body = loop {
            match incoming {
                Incoming::Open(body) => break body,
                Incoming::Awaited(response) => {
                    let response = ready!(response.poll_unpin(context)).map_err(broken)?;
                    *incoming = Incoming::Open(response.into_body());
                }
            }
        };
        while unread.is_empty() {
            let Some(data) = ready!(body.poll_data(context)) else { return Poll::Ready(Ok(())) };
            *unread = data.map_err(broken)?;
            body.flow_control().release_capacity(unread.len()).map_err(broken)?;
        }
        buffer.put_slice(&unread.split_to(unread.len().min(buffer.remaining())));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        self.outgoing.reserve_capacity(bytes.len());
        while self.outgoing.capacity() == 0 {
            let grown = ready!(self.outgoing.poll_capacity(context));
            grown.ok_or(io::ErrorKind::BrokenPipe)?.map_err(broken)?;
        }
        let taken = &bytes[..bytes.len().min(self.outgoing.capacity())];
        self.outgoing.send_data(Bytes::copy_from_slice(taken), false).map_err(broken)?;
        Poll::Ready(Ok(taken.len()))
    }

    /// The connection sends what is written without being asked.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.outgoing.send_data(Bytes::new(), true).map_err(broken))
    }
}

impl Drop for Stream {
    /// Or a last answer that has yet to leave would be dropped too.
    fn drop(&mut self) {
        self.outgoing.send_data(Bytes::new(), true).ok();
    }
}

fn broken(error: h2::Error) -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionReset, error)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
    use tokio::task::JoinHandle;
    use tokio::time::timeout;

    use super::*;

    /// The last is the task of the end that serves.
    async fn pair() -> (Opener, UnboundedReceiver<Stream>, JoinHandle<io::Result<()>>) {
        let ((near, far), (sender, opened)) = (tokio::io::duplex(1000), unbounded_channel());
        let serving = tokio::spawn(serve(far, move |stream| drop(sender.send(stream))));
        let (opener, driver) = connect(near).await.unwrap();
        tokio::spawn(driver);
        (opener, opened, serving)
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_is_not_read_stops_its_writer_and_no_other() -> io::Result<()> {
        let (opener, mut opened, _serving) = pair().await;
        let long = Vec::from_iter((0..3 * WINDOW_BYTES).map(|place| (place % 251) as u8));
        let (mut stalled, mut unread) = (opener.clone().open()?, opened.recv().await.unwrap());
        let mut writing = std::pin::pin!(stalled.write_all(&long));
        assert!(timeout(Duration::from_secs(1), &mut writing).await.is_err());

        let (mut near, mut far) = (opener.open()?, opened.recv().await.unwrap());
        near.write_u8(7).await?;
        assert_eq!(far.read_u8().await?, 7);

        let mut received = vec![0; long.len()];
        tokio::try_join!(writing, unread.read_exact(&mut received))?;
        assert!(received == long);
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn a_last_answer_arrives_however_many_streams_were_given_up() -> io::Result<()> {
        let (opener, mut opened, _serving) = pair().await;
        tokio::spawn(async move {
            while let Some(mut stream) = opened.recv().await {
                if stream.read_u8().await.is_ok() {
                    stream.write_all(b"answer").await.ok();
                }
            }
        });
        for _ in 0..4 * STREAMS_MAX / 32 {
            for _ in 0..32 {
                opener.clone().open()?.write_all(b"given up").await?;
            }
            let (mut stream, mut answer) = (opener.clone().open()?, String::new());
            stream.write_u8(0).await?;
            stream.read_to_string(&mut answer).await?;
            assert_eq!(answer, "answer");
        }
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn either_end_learns_that_the_other_is_gone() -> io::Result<()> {
        let (opener, mut opened, serving) = pair().await;
        let (near, mut far) = (opener.clone().open()?, opened.recv().await.unwrap());
        drop(near);
        assert!(far.read_u8().await.is_err());

        let (mut near, _far) = (opener.clone().open()?, opened.recv().await.unwrap());
        serving.abort();
        assert!(near.read_u8().await.is_err() && near.write_u8(0).await.is_err());
        assert!(opener.open().is_err());
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_outlasts_its_opener_only_while_it_has_streams() -> io::Result<()> {
        let (opener, mut opened, serving) = pair().await;
        let (mut near, mut far) = (opener.open()?, opened.recv().await.unwrap());
        far.write_u8(7).await?;
        assert_eq!(near.read_u8().await?, 7);
        drop(near);
        timeout(Duration::from_secs(1), serving).await.map(drop).map_err(Into::into)
    }
}
