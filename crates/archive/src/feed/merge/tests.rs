use std::pin::pin;
use std::sync::Arc;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::feed::{Meaning, Write};
use leaseflow_protocol::time::{Tick, Timeline};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::place;

const TIMELINE: Timeline = Timeline(1);
const TICK: Tick = Tick(5);
const TENURES: [Tenure; 3] = [Tenure(1), Tenure(2), Tenure(3)];
const TRANSACTIONS: u64 = 600;

/// Times repeat, and one transaction in a hundred comes several steps late.
fn time_of(number: u64) -> Version {
    let count = if number.is_multiple_of(100) { number / 20 } else { number / 2 };
    Version(TICK.first_time().0 + 1 + count)
}

/// A cut of 17 MB, which does not compress.
async fn large_cut() -> Archive {
    let archive = Archive::at(place::Place::of(Arc::new(InMemory::new())), "", "");
    let transaction = |number: u64| {
        let noise =
            (0..600).map(|it| format!("{:016x}", xxh3_64(&(number << 16 | it).to_le_bytes())));
        let value = Some(format!("{:?}", String::from_iter(noise)).into());
        let writes = vec![Write { key: Key::user("k"), value, meaning: Meaning::Set }];
        let (snapshot, workflow, explained) = Default::default();
        Transaction { time: time_of(number), snapshot, workflow, writes, explained }
    };
    for tenure in TENURES {
        let transactions = (1..=TRANSACTIONS).map(transaction);
        archive.put(TIMELINE, Name::Segment(TICK, tenure), transactions).await.unwrap();
    }
    let cut = Cut { tenures: TENURES.into(), ..Cut::default() };
    let stored = StoredCut { cut, ..StoredCut::default() };
    archive.put(TIMELINE, Name::Cut(TICK), [stored]).await.unwrap();
    archive
}

async fn open(archive: &Archive, from: Cursor) -> Result<Box<Lines>, Error> {
    pin!(archive.feed(from, TICK, Filter::default())).next().await.unwrap()
}

#[tokio::test]
async fn a_large_cut_comes_in_small_pieces_and_in_order_from_any_cursor() {
    let archive = large_cut().await;
    let of_tenure = |it: Tenure| (1..=TRANSACTIONS).map(move |n| (time_of(n), it.0.into(), n));
    let mut places: Vec<Place> = TENURES.into_iter().flat_map(of_tenure).collect();
    let [start, end] = [TICK.previous(), TICK].map(|cut| Cursor::after(TIMELINE, cut));
    places.extend([start.place, end.place]);
    places.sort();
    for had in [0, 1000] {
        let from = Cursor { place: places[had], ..start };
        let (mut rest, mut given) = (Rest::More(open(&archive, from).await.unwrap()), Vec::new());
        while let Rest::More(lines) = rest {
            let text;
            (text, rest) = lines.step().await.unwrap();
            assert!(text.len() < 3 * STEP_BYTES, "a piece has {} bytes", text.len());
            let cursor = |line: &str| line.split('"').nth(3).unwrap().parse::<Cursor>().unwrap();
            given.extend(str::from_utf8(&text).unwrap().lines().map(|line| cursor(line).place));
        }
        assert!(given == places[had + 1..]);
    }
}

#[tokio::test]
async fn damage_anywhere_in_a_segment_is_found_before_any_line_is_given() {
    let archive = large_cut().await;
    let path = Name::Segment(TICK, TENURES[0]).path(TIMELINE);
    let whole = archive.bytes(path.clone()).await.unwrap().unwrap();
    let places = [0, 3, 4, 7, 9, whole.len() / 2, whole.len() - 8, whole.len() - 1];
    for place in places {
        let mut flipped = whole.to_vec();
        flipped[place] ^= 0x40;
        for damaged in [flipped.into(), whole.slice(..place)] {
            archive.store.put(&path, damaged.into()).await.unwrap();
            let opened = open(&archive, Cursor::after(TIMELINE, TICK.previous())).await;
            assert!(matches!(opened, Err(Error::Damaged(_))), "at {place}: {:?}", opened.err());
        }
    }
}
