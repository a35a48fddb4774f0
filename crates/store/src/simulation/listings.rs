//! Listings are slow, and payments must not wait for them.

use futures::future::{Either, join_all, select};
use leaseflow_protocol::store::{Listing, RecordRequest, Request, Shard, Store};

use super::operators::play;
use super::runtime::BLOCKING_MS_MAX;
use super::scripts::SHAPE;
use super::world::World;

#[test]
fn a_write_back_is_answered_before_the_listings_that_its_client_sent_first() {
    let mut world = World::with_joiners(1, SHAPE, 1 << 20, 0);
    world.run_until("started", World::is_ready);
    BLOCKING_MS_MAX.set(200);
    play(&mut world, async |client| {
        let call = |request| client.call(Request::Records(Shard(0), request));
        let listing = Listing { prefix: String::new(), start: String::new(), limit: 10 };
        let pages = join_all((0..30).map(|_| call(RecordRequest::List(listing.clone()))));
        let first = select(pages, call(RecordRequest::WriteBack(Vec::new().into()))).await;
        assert!(matches!(first, Either::Right((Ok(_), _))));
    });
}
