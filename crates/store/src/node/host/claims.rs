//! A node's side of a client's connection for claims.
//!
//! One connection carries the claims for every group that the node leads, and is served on a
//! thread that never applies an entry. Claims are answered in order, from memory. The node also
//! says which epochs it leads in, so that even a quiet client hears at once that it must replay.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use leaseflow_machines::Claim;

use super::Host;
use crate::command::ClaimOutcome;
use crate::net::{Connection, Notice, within};
use crate::shape::Group;

/// How many of one connection's claims may be reading rows at once.
const CLAIMS_AT_ONCE_MAX: usize = 16;
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// `None` only asks for a sign of life.
pub(crate) type ClaimCall = Option<(Group, Claim)>;

pub(crate) async fn serve(host: &Host, client: Connection) -> io::Result<()> {
    let Connection { mut reader, mut writer, .. } = client;
    let (mut epochs_sent, mut placement_sent) = Default::default();
    loop {
        tokio::select! {
            biased;
            epochs = host.context().epochs.after(&epochs_sent) => {
                writer.push(&Notice::Epochs((*epochs).clone()));
                epochs_sent = epochs;
            }
            first = reader.next::<ClaimCall>() => {
                let mut calls = vec![first.map_err(io::Error::other)?];
                while calls.len() < CLAIMS_AT_ONCE_MAX
                    && let Some(call) = reader.buffered().map_err(io::Error::other)?
                {
                    calls.push(call);
                }
                for outcome in try_join_all(calls.iter().map(|call| answer(host, call))).await? {
                    writer.push(&Notice::Outcome(outcome));
                }
            }
        }
        // So that the client is connected to any node that may come to lead.
        let placement = host.context().directory.placement();
        if !Arc::ptr_eq(&placement, &placement_sent) {
            writer.push(&Notice::PlacementMap(Box::new((*placement).clone())));
            placement_sent = placement;
        }
        within(WRITE_TIMEOUT, async { writer.flush().await.map_err(io::Error::other) }).await?;
    }
}

async fn answer(host: &Host, call: &ClaimCall) -> io::Result<ClaimOutcome> {
    match call.as_ref().and_then(|(group, claim)| Some((host.replica(*group)?, claim))) {
        Some((replica, claim)) => replica.claim(claim).await,
        None => Ok(ClaimOutcome::NotNow),
    }
}
