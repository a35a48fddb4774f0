//! Connections that other workers open to this one.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use leaseflow_net::tls::{Port, Stream};
use leaseflow_net::wire::{Reader, Writer};
use leaseflow_protocol::version::{ClusterVersion, Versions};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::frames::{Echo, FRAME_BYTES_MAX, Frame, GREETING_PATIENCE, Hello, PATIENCE, Welcome};
use crate::inbox::Input;
use crate::reads::catching_up::hurry_here;
use crate::reads::cutting_off::cut_off_here;
use crate::shell::Shell;
use crate::sockets::listener::tuned;

const CONNECTIONS_MAX: usize = 4096;
/// Reads of one connection that the engine has not yet seen. Beyond them, the
/// sender's outbox fills, and it is the sender that drops messages.
const UNSEEN_READS_MAX: usize = 4;
/// A sender that is still there hangs up sooner than this.
const SILENCE_MAX: Duration = Duration::from_secs(120);

pub(crate) async fn serve(shell: Arc<Shell>, listener: TcpListener) {
    let mut callers = pin!(shell.config.transport.clone().listen(Port::Peer, listener, tuned));
    let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    while let Some(stream) = callers.next().await {
        let (shell, places) = (shell.clone(), places.clone());
        shell.tasks.clone().spawn(async move {
            let Err(error) = receive(&shell, stream, &places).await;
            tracing::debug!("a connection from a peer ended: {error}");
        });
    }
}

async fn receive(shell: &Shell, stream: Stream, places: &Semaphore) -> io::Result<Infallible> {
    let (source, sink) = tokio::io::split(stream);
    let (mut reader, mut writer) = (Reader::new(source, FRAME_BYTES_MAX), Writer::new(sink));
    let greeting = async {
        let (hello, name): (Hello, _) = (reader.greeting().await?, &shell.config.name);
        let welcome = match shell.spoken().may_meet(name, hello.oldest, &hello.sender) {
            Ok(()) => check_hello(shell, &hello, reader.greeting().await?),
            refusal => refusal,
        };
        io::Result::Ok((hello, welcome))
    };
    let (hello, welcome) = timeout(GREETING_PATIENCE, greeting).await??;
    // Only now, so that callers who say nothing keep no peer out.
    let _place = places.try_acquire().map_err(io::Error::other)?;
    writer.push(&welcome);
    writer.flush().await?;
    welcome.map_err(io::Error::other)?;

    let unseen_reads = Arc::new(Semaphore::new(UNSEEN_READS_MAX));
    loop {
        let mut next = timeout(SILENCE_MAX, reader.next_or_part()).await??;
        if next.is_none() {
            // A probe or a pong may be far behind what is arriving.
            writer.push(&Echo);
            let view = shell.standing.borrow().view.clone();
            let senders = view.live().filter(|member| member.profile.name == hello.sender);
            senders.for_each(|sender| shell.tell_engine(Input::PeerProgress(sender.tenure)));
        }
        let (mut envelopes, mut is_surveyed) = (Vec::new(), false);
        while let Some(frame) = next {
            match frame {
                Frame::Envelope(envelope) => envelopes.push(envelope),
                Frame::Probe => writer.push(&Echo),
                Frame::CutOff(tenure, made) => {
                    writer.push(&cut_off_here(shell, tenure, made).await)
                }
                Frame::Survey => is_surveyed = true,
                Frame::HurryWriteBack(tenure, entry) => {
                    writer.push(&hurry_here(shell, tenure, entry).await)
                }
            }
            next = reader.buffered()?;
        }
        if is_surveyed {
            writer.push(&*shell.sample.borrow());
        }
        if !envelopes.is_empty() {
            let permit = unseen_reads.clone().acquire_owned().await.expect("it is never closed");
            shell.tell_engine(Input::Envelopes(envelopes, permit));
        }
        timeout(PATIENCE, writer.flush()).await??;
    }
}

fn check_hello(shell: &Shell, hello: &Hello, newest: ClusterVersion) -> Welcome {
    let (name, sender) = (&shell.config.name, &hello.sender);
    shell.spoken().meet(name, Versions { oldest: hello.oldest, newest }, sender)?;
    if hello.cluster_id != shell.cluster() {
        return Err(format!(
            "{name} belongs to cluster {} and {sender} to {}; check the peer addresses",
            shell.cluster(),
            hello.cluster_id
        ));
    }
    Ok(())
}
