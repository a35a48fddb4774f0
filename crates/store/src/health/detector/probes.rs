//! Sending the probes that a [detector](super) goes by.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::{Echo, Link, PROBE_INTERVAL, PROBE_TIMEOUT, Probe};
use crate::leadership::nonce;
use crate::membership::Nodes;
use crate::net::directory::Directory;
use crate::net::{Connection, Purpose};
use crate::shape::NodeIndex;

/// A crowd's probes add up, so its members skip rounds while a node has not been late.
const SKIPPED_ROUNDS_MAX: u64 = 3;
const PROMPT_ROUNDS: u32 = 8;
/// A crowd redials a node that is down at random within this, so that it meets them one by one on its return.
const REDIAL_SPREAD_MS: u64 = 1000;
/// Fills even a jumbo frame.
const PADDING_BYTES: usize = 9000;
/// One probe in so many is padded, beginning with a connection's first. One that is lost holds up
/// the rest, so the node stays late.
const PROBES_PER_PADDED: usize = 10;

impl Directory {
    /// Probes every other node that has a replica. `me` is `None` in a client.
    pub(crate) async fn probe_nodes(self, me: Option<NodeIndex>) -> Infallible {
        let (mut known, mut probing) = (Nodes::from_iter(me), FuturesUnordered::new());
        loop {
            let new = self.nodes().into_iter().filter(|node| known.insert(*node));
            probing.extend(new.map(|node| self.keep_probing(node, me.is_none())));
            tokio::select! {
                biased;
                Some(never) = probing.next() => return never,
                () = sleep(PROBE_INTERVAL) => self.detector.end_round(me.is_some()),
            }
        }
    }

    async fn keep_probing(&self, node: NodeIndex, is_client: bool) -> Infallible {
        if is_client {
            self.forget_standing(node);
        }
        loop {
            if self.is_in_use(node) {
                let Err(error) = self.probe(node, is_client).await;
                let is_down = error.kind() == io::ErrorKind::ConnectionRefused;
                self.detector.change(node, |link| link.is_down = is_down);
            } else {
                self.detector.lock().links.remove(&node);
                if is_client {
                    self.forget_standing(node);
                }
            }
            let is_spread = is_client && self.detector.is_left_to_probes(node);
            let extra_ms = if is_spread { nonce() % REDIAL_SPREAD_MS } else { 0 };
            sleep(PROBE_INTERVAL + Duration::from_millis(extra_ms)).await;
        }
    }

    async fn probe(&self, node: NodeIndex, is_client: bool) -> io::Result<Infallible> {
        self.detector.change(node, await_answer);
        let mut connection = self.dial(node, Purpose::Probes).await?;
        loop {
            let resumed = Notify::new();
            connection = tokio::select! {
                biased;
                rival = self.probe_over(connection, node, is_client, &resumed) => rival?,
                Err(error) = self.keep_testifying(node, &resumed) => return Err(error),
                never = self.keep_standing(node), if is_client => match never {},
            };
        }
    }

    /// A node that has restarted, or been put back, is first reached by probes: on a new connection,
    /// or after a silence.
    async fn keep_testifying(&self, node: NodeIndex, resumed: &Notify) -> io::Result<Infallible> {
        loop {
            match self.testify(node).await {
                Ok(()) => resumed.notified().await,
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                    sleep(PROBE_INTERVAL).await
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Until `connection` fails, or its rival has answered first, which it then gives.
    async fn probe_over(
        &self,
        mut connection: Connection,
        node: NodeIndex,
        is_client: bool,
        resumed: &Notify,
    ) -> io::Result<Connection> {
        let mut sent = 0_usize;
        loop {
            self.detector.change(node, await_answer);
            let padding_bytes =
                if sent.is_multiple_of(PROBES_PER_PADDED) { PADDING_BYTES } else { 0 };
            sent += 1;
            let suspects = is_client.then(|| self.detector.lock().suspects());
            let crossing = if is_client { self.detector.crossings.news() } else { Nodes::new() };
            let silent = self.detector.lock().silent();
            let probe =
                Probe { suspects, silent, crossing, padding: vec![0; padding_bytes].into() };
            let sent_at = Instant::now();
            let exchange = async {
                connection.send(&probe).await?;
                connection.receive().await
            };
            let rival = async {
                sleep(PROBE_TIMEOUT).await;
                // A node stretches Raft's timeouts by its round trips, so it counts none this long.
                if !is_client {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                self.doubt_standing(node);
                self.redial(node, Purpose::Probes).await
            };
            let (call_interval_ms, unix_ms, padding): Echo = tokio::select! {
                biased;
                echo = exchange => echo?,
                rival = rival => return rival,
            };
            if sent_at.elapsed() >= PROBE_TIMEOUT {
                resumed.notify_one();
            }
            self.detector.lock().clocks.record(node, unix_ms, sent_at, Instant::now());
            self.detector.lock().clocks.place(node, &padding);
            self.detector.change(node, |link| {
                // That a node was down says nothing of its links.
                if link.is_down {
                    *link = Link::default();
                }
                link.record_answer(sent_at.elapsed());
                link.call_interval_ms = call_interval_ms;
            });
            self.detector.pause(PROBE_INTERVAL).await;
            let is_prompt = |link: &Link| link.lag.late_in_last(PROMPT_ROUNDS) == 0;
            for _ in 0..self.detector.call_interval_ms().min(SKIPPED_ROUNDS_MAX) {
                if is_client && self.detector.lock().links.get(&node).is_none_or(is_prompt) {
                    self.detector.pause(PROBE_INTERVAL).await;
                }
            }
        }
    }
}

fn await_answer(link: &mut Link) {
    link.unanswered_since.get_or_insert(Instant::now());
}
