//! Running and cancelling over plain HTTP/1.1, with one request at a time on a connection.
//!
//! A request costs one write and one read. A general client took four times the CPU, which
//! at 100,000 a second is a fifth of the machine that the cluster is measured on.

use std::cell::RefCell;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use leaseflow_client::{Answer, Code, Credentials, Operation, Outcome, Problem};
use reqwest::Url;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

/// From one sender to one worker. Requests beyond it wait, and that is timed.
const CONNECTIONS_MAX: usize = 512;
/// Without a bound, slow handshakes make more requests wait, and those start more handshakes.
const DIALS_MAX: usize = 4;
const HEADERS_MAX: usize = 16;
const READ_BYTES: usize = 1 << 10;

/// The way to one worker, for one thread.
pub(super) struct Http {
    /// The host and the port.
    address: String,
    /// Those that every request has.
    headers: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    turns: Semaphore,
    dials: Semaphore,
    idle: RefCell<Vec<Connection>>,
}

trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

struct Connection {
    stream: Box<dyn Stream>,
    /// The request, and then the response.
    buffer: Vec<u8>,
}

#[derive(Deserialize)]
struct Body<'a> {
    status: &'a str,
    result: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Abort {
    code: String,
    message: String,
}

impl Http {
    pub(super) fn new(url: &str, credentials: &Credentials) -> Result<Self> {
        let url = Url::parse(url)?;
        let (host, port) = url.host_str().zip(url.port_or_known_default()).context("no host")?;
        let address = format!("{host}:{port}");
        let mut headers = format!("host: {address}\r\ncontent-type: application/json\r\n");
        let mut tls = None;
        if url.scheme() == "https" {
            let Credentials { token, ca, tls_dir, .. } = credentials;
            let config = leaseflow_net::tls::client_config(ca.as_deref(), tls_dir.as_deref())?;
            let name = host.trim_matches(['[', ']']).to_owned().try_into()?;
            tls = Some((Arc::new(config).into(), name));
            headers
                .extend(token.iter().map(|it| format!("authorization: Bearer {}\r\n", it.trim())));
        }
        let [turns, dials] = [CONNECTIONS_MAX, DIALS_MAX].map(Semaphore::new);
        Ok(Self { address, headers, tls, turns, dials, idle: RefCell::default() })
    }

    pub(super) async fn call(&self, operation: Operation, timeout: Duration) -> Answer {
        // Timed apart. Otherwise, behind a long line, each request would be sent just before
        // its time ran out and then hung up on, and the sender would do little but reconnect.
        let Ok(_turn) = tokio::time::timeout(timeout, self.turns.acquire()).await else {
            return Answer::Unknown(Problem::new(Code::Timeout, "no connection came free"));
        };
        let exchange = async {
            let mut connection = match self.take_idle() {
                Some(connection) => connection,
                None => Box::pin(self.connect()).await?,
            };
            self.spell(&operation, timeout, &mut connection.buffer)?;
            let answer = connection.exchange().await?;
            self.idle.borrow_mut().push(connection);
            io::Result::Ok(answer)
        };
        match tokio::time::timeout(timeout, exchange).await {
            Ok(Ok(answer)) => answer,
            Ok(Err(error)) => Answer::Unknown(Problem::new(Code::Unavailable, error.to_string())),
            Err(error) => Answer::Unknown(Problem::new(Code::Timeout, error.to_string())),
        }
    }

    /// Passes over those that the worker has closed, which are the only ones with anything to read.
    fn take_idle(&self) -> Option<Connection> {
        loop {
            let mut connection = self.idle.borrow_mut().pop()?;
            if connection.stream.read(&mut [0]).now_or_never().is_none() {
                return Some(connection);
            }
        }
    }

    async fn connect(&self) -> io::Result<Connection> {
        let _dial = self.dials.acquire().await;
        if let Some(freed_meanwhile) = self.take_idle() {
            return Ok(freed_meanwhile);
        }
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn Stream> = match &self.tls {
            Some((tls, name)) => Box::new(tls.connect(name.clone(), socket).await?),
            None => Box::new(socket),
        };
        Ok(Connection { stream, buffer: Vec::new() })
    }

    fn spell(&self, operation: &Operation, timeout: Duration, out: &mut Vec<u8>) -> io::Result<()> {
        out.clear();
        let body: &[u8] = match operation {
            Operation::Run { workflow, arguments, id } => {
                write!(out, "POST /v1/workflows/{workflow} HTTP/1.1\r\n")?;
                id.iter().try_for_each(|id| write!(out, "idempotency-key: {}\r\n", id.name))?;
                arguments
            }
            Operation::Cancel { id } => {
                write!(out, "POST /v1/outcomes/{}/cancel HTTP/1.1\r\n", id.name)?;
                &[]
            }
            _ => unreachable!("the benchmark only runs and cancels"),
        };
        if let Some(first_sent_ms) = operation.dated_id().and_then(|id| id.first_sent_ms) {
            write!(out, "leaseflow-first-sent: {first_sent_ms}\r\n")?;
        }
        write!(out, "{}leaseflow-timeout-ms: {}\r\n", self.headers, timeout.as_millis() as u64)?;
        write!(out, "content-length: {}\r\n\r\n", body.len())?;
        out.extend_from_slice(body);
        Ok(())
    }
}

impl Connection {
    /// Sends the request in the buffer.
    async fn exchange(&mut self) -> io::Result<Answer> {
        self.stream.write_all(&self.buffer).await?;
        self.stream.flush().await?;
        self.buffer.clear();
        loop {
            self.buffer.reserve(READ_BYTES);
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            if let Some(answer) = parse_response(&self.buffer) {
                return Ok(answer);
            }
        }
    }
}

/// `None` until it is all there. What no worker may send becomes a refusal, which is judged wrong.
fn parse_response(bytes: &[u8]) -> Option<Answer> {
    let strange =
        || Answer::Refused(Problem::new(Code::BadRequest, String::from_utf8_lossy(bytes)));
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut response = httparse::Response::new(&mut headers);
    let body = match response.parse(bytes) {
        Ok(httparse::Status::Complete(head_bytes)) => &bytes[head_bytes..],
        Ok(httparse::Status::Partial) => return None,
        Err(_) => return Some(strange()),
    };
    let header = |name| response.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name));
    let length =
        header("content-length").and_then(|it| str::from_utf8(it.value).ok()?.parse().ok());
    if length.is_some_and(|length: usize| body.len() < length) {
        return None;
    }
    Some(parse_body(body, header("idempotent-replayed").is_some()).unwrap_or_else(strange))
}

fn parse_body(body: &[u8], replayed: bool) -> Option<Answer> {
    let Body { status, result } = serde_json::from_slice(body).ok()?;
    let outcome = match status {
        "committed" => Outcome::Committed { result: result.map_or("null", RawValue::get).into() },
        "aborted" => {
            let Abort { code, message } = serde_json::from_slice(body).ok()?;
            Outcome::Aborted { code, message }
        }
        "refused" => return serde_json::from_slice(body).ok().map(Answer::Refused),
        "unknown" => return serde_json::from_slice(body).ok().map(Answer::Unknown),
        _ => return None,
    };
    Some(Answer::Decided { outcome, replayed })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_counts_only_once_it_is_whole() {
        let response =
            b"HTTP/1.1 200 OK\r\nIdempotent-Replayed: true\r\nContent-Length: 33\r\n\r\n\
                         {\"status\":\"committed\",\"result\":7}";
        assert!((0..response.len()).all(|bytes| parse_response(&response[..bytes]).is_none()));
        let outcome = Outcome::Committed { result: "7".into() };
        assert_eq!(parse_response(response), Some(Answer::Decided { outcome, replayed: true }));
        let twice = [&response[..], response].concat();
        assert!(matches!(parse_response(&twice), Some(Answer::Refused(_))));
    }
}
