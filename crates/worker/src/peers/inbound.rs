//! Connections that other workers open to this one.

use std::io;
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use leaseflow_net::tls::{Port, Stream};
use leaseflow_net::wire::{Reader, Writer};
use leaseflow_protocol::version::{ClusterVersion, Versions};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::frames::{Echo, FRAME_BYTES_MAX, Frame, Hello, LATENESS_MAX, SILENCE_MAX, Welcome};
use super::link::{Inlet, Link, tuned};
use crate::admin::trials::report_here;
use crate::reads::catching_up::hurry_here;
use crate::reads::cutting_off::cut_off_here;
use crate::shell::Shell;

const CONNECTIONS_MAX: usize = 4096;

pub(crate) async fn serve(shell: Arc<Shell>, listener: TcpListener) {
    let mut callers = pin!(shell.config.transport.clone().listen(Port::Peer, listener, tuned));
    let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    while let Some(stream) = callers.next().await {
        let (shell, places) = (shell.clone(), places.clone());
        shell.tasks.clone().spawn(async move {
            if let Err(error) = receive(&shell, stream, &places).await {
                tracing::debug!("a connection from a peer ended: {error}");
            }
        });
    }
}

async fn receive(shell: &Arc<Shell>, stream: Stream, places: &Semaphore) -> io::Result<()> {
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
    let (hello, welcome) = timeout(LATENESS_MAX, greeting).await??;
    // Only now, so that callers who say nothing keep no peer out.
    let _place = places.try_acquire().map_err(io::Error::other)?;
    writer.push(&welcome);
    writer.flush().await?;
    welcome.map_err(io::Error::other)?;

    let inlet = Inlet::new(shell, &hello.sender);
    loop {
        let mut next = timeout(SILENCE_MAX, reader.next_or_part()).await??;
        if next.is_none() {
            writer.push(&Echo);
            inlet.report_progress();
        }
        let (mut envelopes, mut is_surveyed) = (Vec::new(), false);
        while let Some(frame) = next {
            match frame {
                Frame::Envelope(envelope) => envelopes.push(envelope),
                Frame::Probe => writer.push(&Echo),
                Frame::Share => {
                    let (link, halves) = (Arc::<Link>::default(), (reader, writer.into_sink()));
                    let ended = link.carry(shell, &hello.sender, None, halves).await;
                    shell.peers.handle_end(shell, link, ended);
                    return Ok(());
                }
                Frame::Echo | Frame::Progress => {}
                Frame::CutOff(tenure, made) => {
                    writer.push(&cut_off_here(shell, tenure, made).await)
                }
                Frame::ReportTrial => writer.push(&report_here(shell).await),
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
        inlet.deliver(envelopes).await;
        timeout(LATENESS_MAX, writer.flush()).await??;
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
