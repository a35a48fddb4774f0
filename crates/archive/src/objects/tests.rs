use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use object_store::memory::InMemory;
use tokio::time::timeout;

use super::*;

/// As a stream of cuts is left, while its reader waits for a segment.
#[tokio::test]
async fn reads_that_are_left_half_way_hold_up_no_other() {
    let archive = Archive { store: Arc::new(InMemory::new()), url: "".into(), owner: "".into() };
    archive.put(Timeline(1), Name::End, [7_u8]).await.unwrap();
    let read = || archive.get::<u8>(Timeline(1), Name::End).boxed();
    let reads = async {
        let mut left = Vec::new();
        for _ in 0..20 * READERS.available_permits() + 100 {
            let (mut read, mut polls) = (read(), 0);
            let poll_twice = |context: &mut std::task::Context<'_>| {
                polls += 1;
                let is_left = read.poll_unpin(context).is_ready() || polls == 2;
                if is_left { Poll::Ready(()) } else { Poll::Pending }
            };
            poll_fn(poll_twice).await;
            left.push(read);
        }
        read().await
    };
    assert_eq!(timeout(Duration::from_secs(30), reads).await, Ok(Ok(7)));
}
