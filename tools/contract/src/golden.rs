//! Golden bytes: samples of what Leaseflow stores, just as a release wrote them.
//!
//! A file of them has a paragraph for each: the type and the cluster version, the value in RON, and
//! its bytes in hexadecimal. Bytes are never edited. A new sample is given `?` for them, and the
//! failing test prints what to put there.

use serde::{Deserialize, Serialize};

/// One stored value.
pub struct Sample {
    /// Such as `Record`.
    pub type_name: &'static str,
    /// The cluster version that it was written under.
    pub version: u32,
    /// Empty if they are yet to be recorded.
    pub bytes: Vec<u8>,
    text: &'static str,
}

/// Gives each sample in `file` to `encode`, which must return its very bytes.
pub fn check(file: &'static str, encode: impl Fn(&Sample) -> Vec<u8>) {
    let mut differences = Vec::new();
    for paragraph in file.trim().split("\n\n") {
        let (heading, rest) = paragraph.split_once('\n').expect("a sample has a heading");
        let (type_name, version) = heading.split_once(' ').expect("a heading has a version");
        let (text, golden) = rest.rsplit_once('\n').expect("a sample has bytes");
        let (version, bytes) = (version.parse().unwrap(), hex::decode(golden).unwrap_or_default());
        let now = hex::encode(encode(&Sample { type_name, version, bytes, text }));
        differences.extend((now != golden).then(|| format!("{heading} is {now}, not {golden}")));
    }
    assert!(differences.is_empty(), "stored bytes must not change:\n{}", differences.join("\n"));
}

impl Sample {
    /// Its value, as today's type.
    pub fn value<T: Deserialize<'static>>(&self) -> T {
        use ron::extensions::Extensions;
        let brief = Extensions::UNWRAP_NEWTYPES | Extensions::IMPLICIT_SOME;
        let value = ron::Options::default().with_default_extension(brief).from_str(self.text);
        value.unwrap_or_else(|error| panic!("{}: {error}", self.text))
    }

    /// Its value, as today's type encodes it.
    pub fn encoded<T: Deserialize<'static> + Serialize>(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.value::<T>()).unwrap()
    }
}
