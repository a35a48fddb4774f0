//! Listing keys by prefix, in order, one page at a time.
//!
//! Keys are hashed over the shards, so every shard has some of every page. Nothing
//! is kept between pages, and any worker can give the next one.

use futures::future::try_join_all;
use leaseflow_protocol::admin::KeyPage;
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::store::{Listing, RecordRequest, Reply, Request};

use crate::records;
use crate::shell::{Shell, misfit};

/// With twice its even share and this many more, a shard almost never cuts a page short.
const SPARE_KEYS: u16 = 16;

pub(crate) async fn page(shell: &Shell, listing: Listing) -> Result<KeyPage, Problem> {
    // Records never go back, so once for the first page is enough for all the others.
    if listing.start.is_empty() {
        records::write_back_every_journal(shell).await?;
    }
    let shards = shell.store.layout().shards();
    let share = listing.limit.min(2 * listing.limit / shards.len() as u16 + SPARE_KEYS);
    let request = RecordRequest::List(Listing { limit: share, ..listing });
    let ask = async |shard| match shell.ask_store(Request::Records(shard, request.clone())).await {
        Reply::Keys(page) => Ok(page),
        _ => Err(misfit()),
    };
    Ok(KeyPage::merge(try_join_all(shards.map(ask)).await?, listing.limit.into()))
}
