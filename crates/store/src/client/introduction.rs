//! Finding a store from a list of addresses, at which there may be a stranger.

use std::io;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use leaseflow_protocol::store::Unavailable;
use leaseflow_protocol::version::Versions;

use crate::net::{Connection, Introduction, Network, Purpose, within};
use crate::shape::{ClusterId, NodeIndex};

const INTRODUCTION_TIMEOUT: Duration = Duration::from_secs(1);

/// A node that has answered, with its place in the list.
type Met = (NodeIndex, Introduction);

/// The first node of the `expected` cluster. If none is expected, that is the cluster at most
/// addresses, or else the only one that answers. So is it if every address has answered for others.
pub(super) async fn meet(
    network: &dyn Network,
    addresses: &[String],
    expected: Option<ClusterId>,
) -> Result<Met, Unavailable> {
    let attempt = |(place, address)| {
        // Whoever answers is believed, and an address may have passed to another cluster.
        ask_over(network.connect_afresh(address)).map(move |met| (place, address, met))
    };
    let mut attempts: FuturesUnordered<_> =
        (0..).zip(addresses.iter().map(String::as_str)).map(attempt).collect();
    let (mut answers, mut reasons) = (Vec::<Met>::new(), Vec::new());
    let cluster_of = |(_, introduction): &Met| introduction.identity.cluster;
    while let Some((place, address, met)) = attempts.next().await {
        let met = match met {
            Ok(introduction) => (place, introduction),
            Err(error) => {
                reasons.push(format!("{address}: {error}"));
                continue;
            }
        };
        let cluster = cluster_of(&met);
        let agreeing = 1 + answers.iter().filter(|other| cluster_of(other) == cluster).count();
        if expected.map_or(2 * agreeing > addresses.len(), |expected| expected == cluster) {
            return Ok(met);
        }
        reasons.push(format!("{address}: it belongs to cluster {cluster}"));
        answers.push(met);
    }
    let may_yet_answer = expected.is_some() && answers.len() < addresses.len();
    if !answers.is_empty() && answers.iter().map(cluster_of).all_equal() && !may_yet_answer {
        return Ok(answers.swap_remove(0));
    }
    reasons.sort();
    let failure = match expected {
        _ if answers.is_empty() => "no store node answered".to_owned(),
        Some(expected) => format!("no store node of cluster {expected} answered"),
        None => "the store nodes belong to different clusters, so check their addresses".to_owned(),
    };
    Err(Unavailable(format!("{failure} ({})", reasons.join("; "))))
}

pub(crate) async fn introduce(network: &dyn Network, address: &str) -> io::Result<Introduction> {
    ask_over(network.connect(address)).await
}

async fn ask_over(
    connecting: impl Future<Output = io::Result<Connection>>,
) -> io::Result<Introduction> {
    let introduction: Introduction = within(INTRODUCTION_TIMEOUT, async {
        connecting.await?.greet(Versions::own(), None, Purpose::Introduction).await?.receive().await
    })
    .await?;
    introduction.identity.shape.check().map_err(io::Error::other)?;
    Ok(introduction)
}

#[cfg(test)]
mod tests {
    use futures::future::{BoxFuture, ready};

    use super::*;

    struct NameIsGone;

    impl Network for NameIsGone {
        fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Connection>> {
            panic!("it dialled an old address, which may be another cluster's")
        }

        fn connect_afresh<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Connection>> {
            ready(Err(io::ErrorKind::NotFound.into())).boxed()
        }
    }

    #[tokio::test]
    async fn a_store_is_not_looked_for_where_its_names_used_to_lead() {
        assert!(meet(&NameIsGone, &["store-0:7501".to_owned()], None).await.is_err());
    }
}
