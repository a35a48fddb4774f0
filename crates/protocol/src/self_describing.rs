//! Control types that can gain fields.
//!
//! Postcard writes no names, so a type's layout is fixed once it has been stored or sent. That suits
//! the few types that every commit passes through. The others are written, wherever they appear in
//! postcard, as a string of MessagePack with their fields' names. A reader passes over a field that
//! it does not know, and gives one that is missing its `#[serde(default)]`.

use rmp_serde::{decode, encode};
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Value;

/// For `skip_serializing_if` on a new field, so that it changes no bytes until it is used.
pub fn is_default<T: Default + PartialEq>(field: &T) -> bool {
    *field == T::default()
}

/// Far deeper than any of our types, and far too shallow to overflow a stack.
const DEPTH_MAX: usize = 64;

/// Makes a struct [self-describing](mod@crate::self_describing). It must derive `Serialize` and
/// `Deserialize` with `#[serde(remote = "Self")]`. Its JSON is not affected.
#[macro_export]
macro_rules! self_describing {
    ($type:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    Self::serialize(self, serializer)
                } else {
                    $crate::self_describing::serialize(self, serializer)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    Self::deserialize(deserializer)
                } else {
                    $crate::self_describing::deserialize(deserializer)
                }
            }
        }
    };
}

#[doc(hidden)]
pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&with_names(value).map_err(S::Error::custom)?)
}

#[doc(hidden)]
pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    by_names(&Value::deserialize(deserializer)?).map_err(D::Error::custom)
}

/// Copies `value` into another type, field by field and variant by variant, by their names.
pub fn convert<T: DeserializeOwned>(value: &impl Serialize) -> Option<T> {
    by_names(&with_names(value).ok()?).ok()
}

/// It passes for human-readable, so that the types within are not wrapped again.
fn with_names(value: &impl Serialize) -> Result<Vec<u8>, encode::Error> {
    let mut serializer =
        encode::Serializer::new(Vec::new()).with_struct_map().with_human_readable();
    value.serialize(&mut serializer)?;
    Ok(serializer.into_inner())
}

fn by_names<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, decode::Error> {
    let mut deserializer = decode::Deserializer::from_read_ref(bytes).with_human_readable();
    deserializer.set_max_depth(DEPTH_MAX);
    T::deserialize(&mut deserializer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    struct Earlier {
        name: String,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    struct Later {
        #[serde(default)]
        zone: u32,
        name: String,
    }

    self_describing!(Earlier);
    self_describing!(Later);

    fn pass<T: DeserializeOwned>(value: impl Serialize) -> postcard::Result<T> {
        postcard::from_bytes(&postcard::to_stdvec(&value)?)
    }

    #[test]
    fn each_of_two_releases_reads_what_the_other_writes_and_whatever_follows_it() {
        let (earlier, later) =
            (|| Earlier { name: "a".into() }, |zone| Later { zone, name: "a".into() });
        assert_eq!(pass((earlier(), 7_u8)), Ok((later(0), 7_u8)));
        assert_eq!(pass((later(3), 7_u8)), Ok((earlier(), 7_u8)));
    }

    #[test]
    fn an_unknown_field_cannot_overflow_the_stack() {
        let nested = [b"\x82\xa4name\xa1a\xa1z", &[0x91; 1 << 20][..], &[0]].concat();
        assert!(pass::<Earlier>(Value::from(nested)).is_err());
    }
}
