//! A node's side of a client's connection for claims.
//!
//! One connection carries the claims for every group that the node leads, and is served on a
//! thread that never applies an entry. They are answered from memory. As a gateway, the node also
//! passes other groups' claims on to their leaders. And it says which epochs it leads in, so that
//! even a quiet client hears at once that it must resend.
//!
//! Claims that came together are a *batch*, and are answered in one write, unless some are slow.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use super::Host;
use crate::client::Router;
use crate::command::ClaimOutcome;
use crate::net::{ClaimCall, Connection, Notice, PATIENCE_MAX};

/// A connection is not read while so many of its keys are unanswered.
const KEYS_AT_ONCE_MAX: usize = 2048;
/// How long an outcome waits for the rest of its batch. On a long beat it waits half a call
/// interval, since a worker reads only that often.
const STRAGGLER_WAIT: Duration = Duration::from_millis(1);
const FLUSH_BYTES: usize = 256 << 10;
const WRITE_STALL_MAX: Duration = Duration::from_secs(10);

pub(crate) async fn serve(host: &Host, client: Connection) -> io::Result<()> {
    client.admit_client()?;
    let Connection { mut reader, mut writer, .. } = client;
    let (mut epochs_sent, mut placement_sent) = Default::default();
    let (mut answers, mut batches) = (FuturesUnordered::new(), Batches::default());
    let mut straggling = pin!(sleep(Duration::ZERO));
    loop {
        let is_holding = writer.queued_bytes() > 0;
        tokio::select! {
            biased;
            epochs = host.context().epochs.after(&epochs_sent) => {
                writer.push(&Notice::Epochs((*epochs).clone()));
                epochs_sent = epochs;
            }
            Some(first) = answers.next() => {
                let (mut is_due, others) = (false, || answers.next().now_or_never().flatten());
                for (share, number, outcome) in iter::once(first).chain(iter::from_fn(others)) {
                    writer.push(&Notice::Outcome(number, outcome?));
                    is_due |= batches.finish(share);
                }
                if !is_due && writer.queued_bytes() < FLUSH_BYTES {
                    if !is_holding {
                        let turn_ms = host.context().directory.detector.paced_interval_ms() / 2;
                        let wait = STRAGGLER_WAIT.max(Duration::from_millis(turn_ms));
                        straggling.as_mut().reset(Instant::now() + wait);
                    }
                    continue;
                }
            }
            () = &mut straggling, if is_holding => {}
            // It is not being read, so only time can show that its client has given up.
            () = async { sleep(PATIENCE_MAX).await }, if batches.keys >= KEYS_AT_ONCE_MAX => {
                return Err(io::Error::other("no claim is being answered"));
            }
            first = reader.next_or_part::<ClaimCall>(), if batches.keys < KEYS_AT_ONCE_MAX => {
                let mut next = first?;
                let is_part = next.is_none();
                batches.latest += 1;
                while let Some(call) = next.take() {
                    let share = batches.add(&call);
                    answers.push(async move { (share, call.number, answer(host, &call).await) });
                    if batches.keys < KEYS_AT_ONCE_MAX {
                        next = reader.buffered().map_err(io::Error::other)?;
                    }
                }
                if !is_part {
                    continue;
                }
                writer.push(&Notice::Progress);
            }
        }
        // So that the client is connected to any node that may come to lead.
        let placement = host.context().directory.placement();
        if !Arc::ptr_eq(&placement, &placement_sent) {
            writer.push(&Notice::PlacementMap(Box::new((*placement).clone())));
            placement_sent = placement;
        }
        writer.flush_steadily(WRITE_STALL_MAX).await?;
    }
}

async fn answer(host: &Host, call: &ClaimCall) -> io::Result<ClaimOutcome> {
    let Some((group, claim)) = &call.claim else { return Ok(ClaimOutcome::NotNow) };
    if call.is_for_gateway && !host.context().epochs.leads(*group) {
        let connect = || Arc::new(Router::new(host.context().directory.copy()));
        if let Some(sent) = host.gateway.get_or_init(connect).forward_claim(*group, claim) {
            host.context().metrics.claims_forwarded.inc();
            return Ok(sent.await.unwrap_or(ClaimOutcome::NotNow));
        }
    } else if let Some(replica) = host.replica(*group) {
        return replica.claim(claim).await;
    }
    Ok(ClaimOutcome::NotNow)
}

/// One claim's batch, and how many keys it counts as.
type Share = (u64, usize);

/// How many keys are unanswered, in each batch and in all.
#[derive(Default)]
struct Batches {
    open: BTreeMap<u64, usize>,
    keys: usize,
    latest: u64,
}

impl Batches {
    fn add(&mut self, call: &ClaimCall) -> Share {
        let keys = call.claim.as_ref().map_or(0, |(_, claim)| claim.keys.len()).max(1);
        *self.open.entry(self.latest).or_default() += keys;
        self.keys += keys;
        (self.latest, keys)
    }

    /// Says whether that was the last of its batch.
    fn finish(&mut self, (batch, keys): Share) -> bool {
        let Entry::Occupied(mut open) = self.open.entry(batch) else {
            unreachable!("it was added")
        };
        self.keys -= keys;
        *open.get_mut() -= keys;
        (*open.get() == 0).then(|| open.remove()).is_some()
    }
}
