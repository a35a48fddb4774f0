//! Old rides, loaded beforehand so that new ids and receipts are looked up in large tables.
//!
//! Each has a receipt and an id with its outcome, just as if it had been settled here before
//! the opening balances. It follows from its number, so the audit needs no list of them.

use anyhow::Result;
use leaseflow_client::{Operation, Outcome, Value, new_id, unix_ms};
use leaseflow_protocol::Fingerprint;
use leaseflow_protocol::id::encode_date;
use serde::Serialize;

use super::clients::write_ride;
use crate::job::{Names, Population};

/// As the example's `settle` writes it.
#[derive(Serialize)]
struct StoredReceipt<N> {
    riders: [N; 1],
    shares: [u32; 1],
    driver: N,
    city: N,
    #[serde(skip_serializing_if = "Option::is_none")]
    promo: Option<N>,
    fare: u32,
    discount: u32,
    fee: u32,
}

/// The value of old ride `number`'s receipt.
pub(super) fn receipt(names: Names, population: &Population, number: u32) -> Vec<u8> {
    let (ride, settled) = population.old_ride(number);
    let receipt = StoredReceipt {
        riders: [names.name(ride.riders[0])],
        shares: [ride.fare - settled.discount],
        driver: names.name(ride.driver),
        city: names.name(ride.city),
        promo: ride.promo.map(|promo| names.name(promo)),
        fare: ride.fare,
        discount: settled.discount,
        fee: settled.fee,
    };
    let mut text = Vec::with_capacity(256);
    serde_json::to_writer(&mut text, &receipt).expect("plain data can be written to memory");
    text
}

/// One batch with these old rides' receipts, and one with their ids.
pub(super) fn batches(
    names: Names,
    population: &Population,
    numbers: impl Iterator<Item = u32>,
) -> Result<[Operation; 2]> {
    let [receipts, ids] = pairs(names, population, numbers)?;
    Ok([
        Operation::Import { id: new_id(), pairs: receipts },
        Operation::Restore { id: new_id(), pairs: ids },
    ])
}

/// These old rides' receipts, and their ids.
pub(super) fn pairs(
    names: Names,
    population: &Population,
    numbers: impl Iterator<Item = u32>,
) -> Result<[Vec<(String, Value)>; 2]> {
    let (mut receipts, mut ids, date) = (Vec::new(), Vec::new(), encode_date(unix_ms()));
    let mut arguments = Vec::new();
    for number in numbers {
        let (id, (ride, settled)) =
            (String::from(names.old_id(number)), population.old_ride(number));
        arguments.clear();
        write_ride(&mut arguments, names, &id, &ride);
        // An id's value, as a backup has it. A worker refuses a batch with one that it cannot read.
        let outcome = Outcome::Committed { result: serde_json::to_vec(&settled)?.into() };
        let decision = (Some(Fingerprint::of("settle", &arguments)?), outcome);
        receipts.push((format!("receipt:{id}"), receipt(names, population, number).into()));
        ids.push((id, Value::from(postcard::to_extend(&decision, date.to_vec())?)));
    }
    Ok([receipts, ids])
}
