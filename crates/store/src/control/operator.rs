//! How an operator's command finds the store.
//!
//! Its list may have any of the nodes, in any order. So an address stands for a node only once that
//! node has answered there. For the rest it uses the addresses that the nodes have for each other.

use std::io::ErrorKind;
use std::sync::Arc;

use futures::future::join_all;
use itertools::Itertools;
use leaseflow_net::tls::Transport;
use leaseflow_protocol::store::Unavailable;

use crate::client::Client;
use crate::client::introduction::introduce;
use crate::net::directory::Directory;

/// A peer port says nothing to a stranger, so the way in which the call failed is all there is to go by.
fn advice(transport: &Transport, failure: ErrorKind) -> &'static str {
    use ErrorKind::{BrokenPipe, ConnectionReset, InvalidData, UnexpectedEof};
    if !matches!(failure, BrokenPipe | ConnectionReset | InvalidData | UnexpectedEof) {
        ""
    } else if transport.is_secured() {
        "; check that this is its peer address, as `leaseflow status` shows it, and that \
         --tls-dir or LEASEFLOW_TLS_DIR is of this cluster"
    } else {
        "; a secured store needs an operator's certificate in --tls-dir, and no token will do. \
         Otherwise, check that this is its peer address, as `leaseflow status` shows it"
    }
}

impl Client {
    /// Learns about a store from all of `addresses` that answer within about a second.
    pub async fn connect_as_operator(
        transport: &Transport,
        addresses: &[String],
    ) -> Result<Self, Unavailable> {
        let attempts =
            addresses.iter().map(async |address| match introduce(transport, address).await {
                Ok(introduction) => Ok((address, introduction)),
                Err(error) => Err(format!("{address}: {error}{}", advice(transport, error.kind()))),
            });
        let (met, failures): (Vec<_>, Vec<_>) =
            join_all(attempts).await.into_iter().partition_result();
        let Some((first, fullest)) = met.iter().max_by_key(|(_, node)| node.peers.len()) else {
            return Err(Unavailable(format!("no store node answered ({})", failures.join("; "))));
        };
        let (identity, mut given) = (fullest.identity, fullest.peers.clone());
        for (address, node) in &met {
            if node.identity.cluster != identity.cluster {
                let fault = format!("{first} and {address} belong to different clusters");
                return Err(Unavailable(format!("{fault}; list the nodes of one")));
            }
            if let Some(known) = given.get_mut(usize::from(node.identity.index)) {
                known.clone_from(address);
            }
        }
        let network = Arc::new(transport.clone());
        let directory = Directory::new(network, identity.cluster, identity.shape, given.into());
        met.into_iter().for_each(|(_, node)| directory.learn(node.placement));
        Ok(Self::over(directory))
    }
}
