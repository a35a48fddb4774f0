//! A node's connections, in the clear or in TLS.
//!
//! The node's folder is read again every second. No byte passes over a connection whose
//! other end showed a certificate that is no longer good, by those files or by the clock.
//! Every other connection stays open, so changing certificates costs no outage.

use std::os::fd::AsFd;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{fmt, io};

use leaseflow_protocol::access::RevokedKeys;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::tls::Error;
use crate::tls::descriptors::{Port, Probation, is_kept_for_peers, outside_reserve};
use crate::tls::folder::{Folder, PeerCertificate};
use crate::tls::read_ahead::ReadAhead;
use crate::tls::trust::node_name;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// How a node makes and takes connections. The default is in the clear, and local. Cheap to clone.
#[derive(Clone, Default)]
pub struct Transport {
    folder: Option<Arc<Folder>>,
    pub(crate) exposure: Exposure,
}

/// Whether other machines may call a node, and what vouches for the name that they use.
#[derive(Clone, Copy, Default)]
pub(crate) enum Exposure {
    #[default]
    Loopback,
    Insecure,
    Secured,
}

/// A connection that a [`Transport`] made or took.
pub struct Stream {
    socket: Either<TcpStream, Box<Secured>>,
    pub(crate) probation: Option<Probation>,
}

struct Secured {
    stream: TlsStream<ReadAhead>,
    certificate: Option<PeerCertificate>,
}

impl Transport {
    /// TLS, with the certificates in a node's folder, whatever they become.
    pub fn secured(dir: &Path) -> Result<Self, Error> {
        Ok(Self { folder: Some(Folder::follow(dir)?), exposure: Exposure::Secured })
    }

    /// In the clear, and yet open to other machines.
    pub fn insecure() -> Self {
        Self { folder: None, exposure: Exposure::Insecure }
    }

    /// Whether it uses TLS.
    pub fn is_secured(&self) -> bool {
        self.folder.is_some()
    }

    /// When this node's certificate expires, in Unix seconds, if it has one.
    pub fn expiry_seconds(&self) -> Option<u64> {
        self.folder.as_ref()?.trust().expiry_seconds
    }

    /// Those that this node has been told of.
    pub fn revoked_keys(&self) -> Arc<RevokedKeys> {
        self.folder.as_ref().map(|folder| folder.trust().revoked.clone()).unwrap_or_default()
    }

    /// How the URL of an HTTP port begins.
    pub fn scheme(&self) -> &'static str {
        if self.is_secured() { "https" } else { "http" }
    }

    /// Begins a connection that this node has opened to another's peer port.
    pub async fn connect(&self, stream: TcpStream) -> io::Result<Stream> {
        let Some(folder) = &self.folder else { return Ok(Stream::plain(stream)) };
        let connector = TlsConnector::from(folder.trust().for_dialing.clone());
        let stream =
            timeout(HANDSHAKE_TIMEOUT, connector.connect(node_name(), ReadAhead::new(stream)))
                .await??;
        Stream::secured(stream.into(), folder)
    }

    /// Begins a connection that somebody has opened to this node.
    pub async fn accept(&self, port: Port, stream: TcpStream) -> io::Result<Stream> {
        let Some(folder) = &self.folder else { return Ok(Stream::plain(stream)) };
        let acceptor = TlsAcceptor::from(match port {
            Port::Peer => folder.trust().for_peers.clone(),
            Port::Http => folder.trust().for_clients.clone(),
        });
        let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(ReadAhead::new(stream))).await??;
        Stream::secured(stream.into(), folder)
    }
}

impl fmt::Debug for Transport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.is_secured() { "TLS" } else { "in the clear" })
    }
}

impl Stream {
    fn plain(stream: TcpStream) -> Self {
        Self { socket: Either::Left(stream), probation: None }
    }

    fn secured(stream: TlsStream<ReadAhead>, folder: &Arc<Folder>) -> io::Result<Self> {
        let chain = stream.get_ref().1.peer_certificates();
        let certificate = chain.map(|chain| PeerCertificate::new(chain, folder));
        let mut secured = Secured { stream, certificate };
        secured.checked()?;
        Ok(Self { socket: Either::Right(Box::new(secured)), probation: None })
    }

    /// Whether the other end has shown a node's certificate.
    pub fn is_node(&self) -> bool {
        self.certificate().is_some()
    }

    pub(crate) fn certificate(&self) -> Option<&PeerCertificate> {
        let Either::Right(secured) = &self.socket else { return None };
        secured.certificate.as_ref()
    }

    /// Whether it has one of the last descriptors that callers get, which no client may keep.
    pub fn has_a_peers_descriptor(&self) -> bool {
        is_kept_for_peers(self.socket())
    }

    /// What carries it.
    pub fn socket(&self) -> &TcpStream {
        match &self.socket {
            Either::Left(plain) => plain,
            Either::Right(secured) => &secured.stream.get_ref().0.socket,
        }
    }

    /// Has the current runtime watch the socket, in place of the one that did. Its descriptor changes.
    pub fn move_here(&mut self) -> io::Result<()> {
        let socket = match &mut self.socket {
            Either::Left(plain) => plain,
            Either::Right(secured) => &mut secured.stream.get_mut().0.socket,
        };
        *socket =
            TcpStream::from_std(outside_reserve(socket.as_fd().try_clone_to_owned()?)?.into())?;
        Ok(())
    }

    fn check_may_write(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        self.probation.take_if(|probation| probation.ends_with_an_answer());
        self.probation.as_mut().map_or(Ok(()), |probation| probation.check(context))
    }

    fn io(&mut self) -> io::Result<Either<&mut TcpStream, &mut TlsStream<ReadAhead>>> {
        Ok(match &mut self.socket {
            Either::Left(plain) => Either::Left(plain),
            Either::Right(secured) => Either::Right(secured.checked()?),
        })
    }
}

impl Secured {
    fn checked(&mut self) -> io::Result<&mut TlsStream<ReadAhead>> {
        self.certificate.as_ref().map_or(Ok(()), PeerCertificate::check)?;
        Ok(&mut self.stream)
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(probation) = &mut self.probation {
            probation.check(context)?;
        }
        Pin::new(&mut self.io()?).poll_read(context, buffer)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.check_may_write(context)?;
        Pin::new(&mut self.io()?).poll_write(context, bytes)
    }

    /// Without this, the HTTP library copies each answer into a buffer that it never shrinks.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.check_may_write(context)?;
        match self.io()? {
            Either::Left(plain) => Pin::new(plain).poll_write_vectored(context, pieces),
            Either::Right(secured) => Pin::new(secured).poll_write_vectored(context, pieces),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io()?).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io()?).poll_shutdown(context)
    }
}

#[cfg(test)]
impl Stream {
    pub(super) fn key_exchange(&self) -> Option<rustls::NamedGroup> {
        let Either::Right(secured) = &self.socket else { return None };
        Some(secured.stream.get_ref().1.negotiated_key_exchange_group()?.name())
    }
}
