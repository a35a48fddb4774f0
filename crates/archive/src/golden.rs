//! What an archive stores. It outlives any release that wrote it.

use leaseflow_contract::golden::{self, Sample};
use leaseflow_protocol::archive::claim::Head;
use leaseflow_protocol::feed::{Abort, Transaction};
use leaseflow_protocol::standby::{Answer, Pulse};
use leaseflow_protocol::totals::{Portions, Totals};

use crate::index::{Bucket, Outline, Site};
use crate::packing::{checked, pack, unpack};
use crate::{Base, Pair, Scan, Start, StoredCut};

const SEED: u64 = 7;

/// A compressor may come to choose other bytes. But these must read the same.
fn packed(sample: &Sample) -> Vec<u8> {
    let (pairs, mut read) = (sample.value::<Vec<Pair>>(), Vec::<Pair>::new());
    checked(&sample.bytes, SEED).and_then(|blocks| unpack(blocks, |pair| read.push(pair)));
    if read == pairs { sample.bytes.clone() } else { pack(pairs, SEED) }
}

#[test]
fn what_an_archive_stores_keeps_its_bytes() {
    golden::check(include_str!("golden.txt"), |sample| match sample.type_name {
        "Transactions" => sample.encoded::<Vec<Transaction>>(),
        "Start" => sample.encoded::<Start>(),
        "StoredCut" => sample.encoded::<StoredCut>(),
        "Totals" => sample.encoded::<Totals>(),
        "Portions" => sample.encoded::<Portions>(),
        "Base" => sample.encoded::<Base>(),
        "Head" => sample.encoded::<Head>(),
        "Scan" => sample.encoded::<Scan>(),
        "Answers" => sample.encoded::<Vec<Answer>>(),
        "Pulse" => sample.encoded::<Pulse>(),
        "Abort" => sample.encoded::<Abort>(),
        "Bucket" => sample.encoded::<Bucket>(),
        "Sites" => sample.encoded::<Vec<Site>>(),
        "Outlines" => sample.encoded::<Vec<(u64, Outline)>>(),
        "Page" => packed(sample),
        other => panic!("{other} is not a stored type"),
    });
}
