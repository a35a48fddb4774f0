//! An encoded after-image, read where it lies.
//!
//! It takes just the bytes that postcard would for an [`AfterImage`](leaseflow_protocol::AfterImage),
//! but for the key's own rules, and also says where the parts are that a row is made of.

use leaseflow_protocol::{Extras, FencingToken, Version};
use postcard::take_from_bytes;
use serde::de::DeserializeOwned;

pub(super) struct RawImage<'a> {
    pub key: &'a [u8],
    /// All of it, encoded.
    pub record: &'a [u8],
    pub value: Option<&'a [u8]>,
    /// The token and the version, encoded.
    pub stamp: &'a [u8],
    pub token: FencingToken,
    pub version: Version,
}

impl<'a> RawImage<'a> {
    /// The first in `encoded`, and the rest.
    #[inline(always)]
    pub(super) fn take(encoded: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (key, from_record) = take_bytes(encoded)?;
        let (value, rest) = take_option(from_record, take_bytes)?;
        let (_holder, from_stamp) = take_option(rest, take_number::<u32>)?;
        let (token, rest) = take_number(from_stamp)?;
        let (version, rest) = take_number(rest)?;
        let stamp = &from_stamp[..from_stamp.len() - rest.len()];
        let rest = match rest {
            [0, rest @ ..] => rest,
            extras => take_from_bytes::<Extras>(extras).ok()?.1,
        };
        let record = &from_record[..from_record.len() - rest.len()];
        let (token, version) = (FencingToken(token), Version(version));
        Some((Self { key, record, value, stamp, token, version }, rest))
    }
}

#[inline(always)]
fn take_number<T: From<u8> + DeserializeOwned>(encoded: &[u8]) -> Option<(T, &[u8])> {
    match encoded {
        [small @ ..0x80, rest @ ..] => Some(((*small).into(), rest)),
        _ => take_from_bytes(encoded).ok(),
    }
}

#[inline(always)]
fn take_bytes(encoded: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = take_number(encoded)?;
    rest.split_at_checked(length)
}

#[inline(always)]
fn take_option<'a, T>(
    encoded: &'a [u8],
    take: impl FnOnce(&'a [u8]) -> Option<(T, &'a [u8])>,
) -> Option<(Option<T>, &'a [u8])> {
    match encoded {
        [0, rest @ ..] => Some((None, rest)),
        [1, rest @ ..] => take(rest).map(|(taken, rest)| (Some(taken), rest)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::{Record, Stamp, Tenure};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::codec::{decode, encode};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn it_takes_just_what_postcard_does(
            (value, holder, is_shared) in (any::<Option<u8>>(), any::<Option<u32>>(), any::<bool>()),
            numbers in [(any::<u64>(), 0..64), (any::<u64>(), 0..64)],
            damage in vec((0..40_usize, any::<bool>(), prop_oneof![0..3_u8, any::<u8>()]), 0..3),
        ) {
            let [token, version] = numbers.map(|(number, shift)| number >> shift);
            let mut record = Record {
                value: value.map(|length| vec![1; length.into()].into()),
                holder: holder.map(Tenure),
                token: FencingToken(token),
                version: Version(version),
                ..Record::default()
            };
            record.set_sharers(is_shared.then_some(Tenure(7)).into_iter().collect());
            let mut encoded = encode(&("ukey", record, "next"));
            for (place, is_from_end, byte) in damage {
                let (length, place) = (encoded.len(), place % encoded.len());
                encoded[if is_from_end { length - 1 - place } else { place }] = byte;
            }
            let expected = take_from_bytes::<(&[u8], Record)>(&encoded).ok();
            let taken = RawImage::take(&encoded);
            prop_assert_eq!(taken.is_some(), expected.is_some());
            if let Some(((raw, rest), ((key, record), expected_rest))) = taken.zip(expected) {
                prop_assert_eq!((raw.key, raw.value, rest), (key, record.value.as_deref(), expected_rest));
                prop_assert_eq!([Stamp(raw.token, raw.version), decode(raw.stamp)?], [record.stamp(); 2]);
                prop_assert_eq!(take_from_bytes(raw.record)?, (record, &[][..]));
            }
        }
    }
}
