//! A saved table, with a manifest, and a young and a sealed generation in each lane.
//!
//! A compressor may come to choose other bytes, so the saved ones need only read the same.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::{Itertools, iproduct};
use leaseflow_contract::golden;
use leaseflow_protocol::expiry::with_deadline;
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{FencingToken, Key, Record, Version};

use super::Settings;
use super::lane::Lane;
use super::memory::tiny_settings;
use super::tests::{settle, stage};
use super::traffic::Rows;
use crate::codec::{decode, encode};
use crate::storage::Table;
use crate::storage::table::changes::{Change, encode_operand};
use crate::storage::table::rows::row_key;

/// Enough for several blocks, and two pages of filter.
const SEALED_ROWS: usize = 130;

/// The mutable part, and the files.
type Saved = (Rows, BTreeMap<u64, Vec<u8>>);

/// A row's number is also its token, and its date or deadline.
fn rows(per_lane: u64) -> Rows {
    let row = |(lane, number): (Lane, u64)| {
        let (name, value) = match lane {
            Lane::Ids => ("ride", [&encode_date(number)[..], b"ok"].concat().into()),
            Lane::Lasting => ("receipt", "1".into()),
            Lane::Expiring => ("session", with_deadline("2".into(), Some(number))),
        };
        let (token, version, mut row) = (FencingToken(number), Version(1), Vec::new());
        let record = Record { value: Some(value), token, version, ..Record::default() };
        encode_operand(&record, true, &mut row);
        (row_key(&Key::new(lane.space(), &format!("{name}:{number}"))).to_vec(), row)
    };
    iproduct!(Lane::ALL, 1..=per_lane).map(row).collect()
}

fn settings(memory_bytes_max: usize) -> Arc<Settings> {
    let settings = Settings { sealed_rows: SEALED_ROWS, memory_bytes_max, ..tiny_settings() };
    settings.handle_version_floor(ClusterVersion::GENERATIONS);
    settings.into()
}

fn save(rows: &Rows) -> Saved {
    let (table, mutable) = stage(Default::default(), &settings(0));
    table.adopt().unwrap();
    table.write(&mut rows.iter().map(|(key, row)| (&**key, Change::Put(row)))).unwrap();
    settle(&table);
    let files = mutable.files.contents().into_iter().map(|(number, file)| (number, file.to_vec()));
    (mutable.rows.lock().clone(), files.collect())
}

fn check((mutable, files): Saved, per_lane: u64, memory_bytes_max: usize) {
    let files = files.into_iter().map(|(number, file)| (number, file.into())).collect();
    let ((table, _), rows) = (stage((mutable, files), &settings(memory_bytes_max)), rows(per_lane));
    assert_eq!(table.census_of_generations().keys, rows.len());
    assert!(rows.iter().all(|(key, row)| table.get(key).unwrap().as_ref() == Some(row)));
    assert!(table.clone().cursor(&[]).map(Result::unwrap).eq(rows));
    assert!(table.clone().export().all(|row| row.is_ok()), "a file's checksum has changed");
    let view = table.shared.parts.current.get();
    for (lane, last_ms) in Lane::ALL.into_iter().zip([per_lane, u64::MAX, per_lane]) {
        let own = view.generations.iter().map(|it| it.summary).filter(|it| it.lane == lane);
        let (sealed, young) = own.collect_tuple().unwrap();
        assert_eq!((sealed.is_sealed, sealed.rows, young.is_sealed), (true, SEALED_ROWS, false));
        assert_eq!(sealed.token_max.max(young.token_max), FencingToken(per_lane));
        assert_eq!(sealed.date_ms_max.max(young.date_ms_max), last_ms);
    }
}

#[test]
fn saved_generations_read_the_same_with_their_filters_in_memory_or_not() {
    golden::check(include_str!("golden.txt"), |sample| {
        if sample.bytes.is_empty() {
            return encode(&save(&rows(sample.value())));
        }
        for memory_bytes_max in [0, usize::MAX] {
            check(decode(&sample.bytes).unwrap(), sample.value(), memory_bytes_max);
        }
        sample.bytes.clone()
    });
}
