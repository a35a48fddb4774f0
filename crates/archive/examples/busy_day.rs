//! Adds a made-up day of payments to a test cluster's archive, and indexes it, to time histories by.
//!
//! ```sh
//! cargo run --release --workspace --example busy_day file:///the/archive 100000000
//! leaseflow history wallet:17 --since 26h --until 2h
//! ```
//!
//! The day is a timeline of its own, which ended an hour ago. Each wallet pays about 25 times in it.

use std::time::{Instant, UNIX_EPOCH};

use futures::{StreamExt, stream};
use leaseflow_archive::index::Indexer;
use leaseflow_archive::{Archive, Base, Name, Start, StoredCut};
use leaseflow_protocol::archive::Cut;
use leaseflow_protocol::feed::{Meaning, Transaction, Write};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::time::{TICK_MS, Tick, Timeline};
use leaseflow_protocol::{Key, Tenure, Version};
use xxhash_rust::xxh3::xxh3_128;

const TIMELINE: Timeline = Timeline(1);
const FIRST: Tick = Tick(999);
const TICKS: u64 = 25 * 3_600_000 / TICK_MS;
const SLICE_TICKS: u64 = 250;
const TENURES: [Tenure; 2] = [Tenure(1), Tenure(2)];

fn payment(tick: Tick, number: u64, wallets: u64) -> Transaction {
    let id = xxh3_128(&number.to_le_bytes());
    let [rider, driver, city] = [id as u64 % wallets, (id >> 64) as u64 % 200_000, number % 600];
    let write = |key, value: String, meaning| Write { key, value: Some(value.into()), meaning };
    let cents = || format!(r#"{{"cents":{}}}"#, number % 9973);
    let keys = [format!("wallet:{rider}"), format!("driver:{driver}"), format!("fees:{city}")];
    let mut writes = Vec::from(keys.map(|name| write(Key::user(&name), cents(), Meaning::Set)));
    let receipt = format!(r#"{{"rider":{rider},"driver":{driver},"city":{city},"fare":{number}}}"#);
    writes.push(write(Key::user(&format!("receipt:{id:x}")), receipt, Meaning::Set));
    writes.push(write(Key::id(&format!("{id:x}")), format!("{:x}", !id), Meaning::Outcome));
    let (time, workflow) =
        (Version(tick.first_time().0 + 1), Some(("pay".into(), DeploymentId(1))));
    Transaction { time, snapshot: Default::default(), workflow, writes, explained: Vec::new() }
}

#[tokio::main]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [url, payments] = &arguments[..] else { panic!("give an archive's URL, and a count") };
    let (archive, payments) =
        (&Archive::open(url).await.unwrap(), payments.parse::<u64>().unwrap());
    let start_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 26 * 3_600_000 - 600_000;
    // The 24 hours that are asked for have that many.
    let per_segment = payments.div_ceil(24 * 3_600_000 / TICK_MS * TENURES.len() as u64);
    let put_cut = async |tick: Tick| {
        for (tenure, place) in TENURES.into_iter().zip(0..) {
            let first = (tick.0 * TENURES.len() as u64 + place) * per_segment;
            let segment =
                (first..first + per_segment).map(move |it| payment(tick, it, payments / 25));
            archive.put(TIMELINE, Name::Segment(tick, tenure), segment).await.unwrap();
        }
        let unix_ms = start_ms + (tick.0 - FIRST.0) * TICK_MS;
        let cut = Cut { unix_ms, tenures: TENURES.into(), ..Cut::default() };
        archive
            .put(TIMELINE, Name::Cut(tick), [StoredCut { cut, ..StoredCut::default() }])
            .await
            .unwrap();
    };
    stream::iter((FIRST.0..=FIRST.0 + TICKS).map(Tick)).for_each_concurrent(48, put_cut).await;
    archive.want_index().await.unwrap();
    let began = Instant::now();
    let index = async |first: u64| {
        let mut indexer = Indexer::new(archive.clone(), TIMELINE, Tick(first));
        indexer.add_through(Tick(first + SLICE_TICKS - 1)).await.unwrap();
        indexer.write().await.unwrap();
    };
    let slices = (FIRST.0 + 1..=FIRST.0 + TICKS).step_by(SLICE_TICKS as usize);
    stream::iter(slices).for_each_concurrent(16, index).await;
    println!("it was indexed in {:?}", began.elapsed());
    let base =
        Base { after: FIRST, good_from: FIRST, good_from_ms: start_ms, pages: vec![], keys: 0 };
    archive
        .put(TIMELINE, Name::Start, [Start { first: FIRST, reason: String::new() }])
        .await
        .unwrap();
    archive.put_base(TIMELINE, base).await.unwrap();
}
