//! Reading what the script keeps under an id.

use uuid::Uuid;

use crate::job::{Names, Receipt, Reply, Settled};

pub(super) const CANCELLED: &str = "cancelled";
const ID_PREFIX: &str = "ride:";

pub(super) fn key_of(id: Uuid) -> String {
    format!("{ID_PREFIX}{id}")
}

pub(super) fn id_of(key: &str) -> Option<Uuid> {
    Uuid::try_parse(key.strip_prefix(ID_PREFIX)?).ok()
}

/// The outcome, and the receipt if it is a commit.
pub(super) fn parse(record: &str, names: Names) -> Option<(Reply, Option<Receipt>)> {
    let words: Vec<&str> = record.split(' ').collect();
    let index = |key: &str| Some(names.account(key)?.index);
    match words[..] {
        ["short"] => Some((Reply::Short, None)),
        [CANCELLED] => Some((Reply::Cancelled, None)),
        ["committed", discount, fee, left, fare, driver, fees, promo, ref charges @ ..] => {
            let mut receipt = Receipt {
                riders: Default::default(),
                shares: Default::default(),
                driver: index(driver)?,
                city: index(fees)?,
                promo: if promo == "-" { None } else { Some(index(promo)?) },
                fare: fare.parse().ok()?,
                discount: discount.parse().ok()?,
                fee: fee.parse().ok()?,
            };
            for charge in charges.chunks(2) {
                receipt.riders.try_push(index(charge[0])?).ok()?;
                receipt.shares.try_push(charge.get(1)?.parse().ok()?).ok()?;
            }
            let Receipt { discount, fee, promo, .. } = receipt;
            let promo_left = promo.and(left.parse().ok());
            let settled = Settled { discount, fee, promo_left, tariff_version: None };
            Some((Reply::Settled(settled), Some(receipt)))
        }
        _ => None,
    }
}
