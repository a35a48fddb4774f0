//! Reading what earlier releases stored.
//!
//! Nothing is rewritten when a cluster is upgraded, so any old layout may be met at any time. One
//! that has been released is frozen here, and is [converted](convert) to today's type as it is read.

pub mod v19;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::self_describing::convert;
use crate::version::ClusterVersion;

/// Whatever is unversioned begins with a number, and these are too many for one. So an old value is
/// never taken for a stamped one, and an old program cannot decode a stamped one.
const STAMP: [u8; 10] = [0xff; 10];

/// What to encode, in postcard, so that `value` is stored with the version that it was written under.
pub fn stamped<T: Serialize>(version: ClusterVersion, value: &T) -> impl Serialize {
    (STAMP, version, value)
}

/// The version that `bytes` were [stamped] with, if any, and the rest.
pub fn split_stamp(bytes: &[u8]) -> Option<(ClusterVersion, &[u8])> {
    postcard::take_from_bytes(bytes.strip_prefix(&STAMP)?).ok()
}

/// Why stored bytes cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// A later release wrote them.
    #[error(
        "is of cluster version {0}, which this program does not speak; run the release that the \
         cluster was upgraded to"
    )]
    Later(ClusterVersion),
    /// They are not what their version allows.
    #[error(
        "cannot be decoded, though it is of cluster version {0}; run the same release as the \
         newest node"
    )]
    Malformed(ClusterVersion),
}

/// Decodes what was [stamped] with a version up to `newest`, or else was written as `Old` with none.
pub fn decode_stamped<Old: Serialize + DeserializeOwned, T: DeserializeOwned>(
    bytes: &[u8],
    newest: ClusterVersion,
) -> Result<(ClusterVersion, T), Unreadable> {
    let (version, value) = match split_stamp(bytes) {
        Some((version, _)) if version > newest => return Err(Unreadable::Later(version)),
        Some((version, rest)) => (version, postcard::from_bytes(rest).ok()),
        None => (ClusterVersion::UNVERSIONED, decode_as::<Old, T>(bytes)),
    };
    Ok((version, value.ok_or(Unreadable::Malformed(version))?))
}

/// Decodes the frozen layout `Old`, and gives today's type.
pub fn decode_as<Old: Serialize + DeserializeOwned, T: DeserializeOwned>(
    bytes: &[u8],
) -> Option<T> {
    convert(&postcard::from_bytes::<Old>(bytes).ok()?)
}
