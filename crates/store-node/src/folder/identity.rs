//! The file that says whose data a folder holds.
//!
//! It has a checksum, so that a damaged file is not mistaken for a stranger's. Its *format* is the
//! latest cluster version that anything in the folder may have, so a program that lacks that
//! refuses the folder before it has touched anything.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use leaseflow_protocol::version::{ClusterVersion, Versions};
use leaseflow_store::parts::{Fault, Identity, sync_directory};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The folder that begins with this file goes on to hold every key, in the clear.
const OWNER_ONLY: u32 = 0o700;
const NAME: &str = "identity.json";

/// The same in every format.
#[derive(Serialize, Deserialize)]
struct Envelope {
    format: u32,
    node: Box<RawValue>,
    checksum: u64,
}

#[derive(Debug, PartialEq)]
pub(super) enum Found {
    /// The file is missing or damaged.
    Nothing,
    /// This program cannot read the folder.
    Format(u32),
    Node(Identity, ClusterVersion),
}

pub(super) fn read(data: &Path) -> io::Result<Found> {
    match fs::read(data.join(NAME)) {
        Ok(bytes) => Ok(parse(&bytes).unwrap_or(Found::Nothing)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Found::Nothing),
        Err(error) => Err(Fault::of_read(data.join(NAME).display(), &error).into()),
    }
}

/// Never lowers the format. Gives it as it then is.
pub(super) fn write(
    data: &Path,
    identity: Identity,
    format: ClusterVersion,
) -> io::Result<ClusterVersion> {
    if let Found::Node(_, found) = read(data)?
        && found >= format
    {
        return Ok(found);
    }
    DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(data)?;
    let draft = data.join(NAME).with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&seal(format.0, identity))?;
    file.sync_all()?;
    fs::rename(&draft, data.join(NAME))?;
    sync_directory(data).map(|()| format)
}

fn seal(format: u32, identity: Identity) -> Vec<u8> {
    let node = to_raw_value(&identity).expect("an identity is plain data");
    let checksum = checksum(format, &node);
    serde_json::to_vec(&Envelope { format, node, checksum }).expect("and so is its envelope")
}

fn parse(bytes: &[u8]) -> Option<Found> {
    let envelope: Envelope = serde_json::from_slice(bytes).ok()?;
    let format = ClusterVersion(envelope.format);
    if envelope.checksum != checksum(envelope.format, &envelope.node) {
        None
    } else if !(ClusterVersion::UNVERSIONED..=Versions::own().newest).contains(&format) {
        Some(Found::Format(envelope.format))
    } else {
        serde_json::from_str(envelope.node.get()).ok().map(|node| Found::Node(node, format))
    }
}

fn checksum(format: u32, node: &RawValue) -> u64 {
    xxh3_64_with_seed(node.get().as_bytes(), format.into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Node;
    use leaseflow_store::{ClusterId, NodeConfig, Shape};

    const FORMAT: u32 = ClusterVersion::NEWEST.0;

    fn identity() -> Identity {
        Identity { cluster: ClusterId(7), shape: Shape::for_nodes(3), index: 1 }
    }

    #[test]
    fn another_format_is_told_from_damage() {
        assert_eq!(
            parse(&seal(FORMAT, identity())),
            Some(Found::Node(identity(), ClusterVersion::NEWEST))
        );
        assert_eq!(parse(&seal(FORMAT + 1, identity())), Some(Found::Format(FORMAT + 1)));
    }

    #[test]
    fn a_folder_of_another_format_is_refused_and_left_alone() {
        let (scratch, unused) = (tempfile::tempdir().unwrap(), ([127, 0, 0, 1], 0).into());
        let (directory, peers) = (scratch.path().to_owned(), vec![String::new(); 3]);
        let config = NodeConfig::new(ClusterId(7), 1, directory, peers, unused, unused);
        let config = NodeConfig { marker_directory: None, ..config };
        Node::create(&config).unwrap();
        let (file, other) = (scratch.path().join("data").join(NAME), seal(99, identity()));
        fs::write(&file, &other).unwrap();
        let created = Node::create(&config).err();
        for refusal in [created, futures::executor::block_on(Node::start(config)).err()] {
            let refusal = refusal.unwrap().to_string();
            assert!(refusal.contains("in format 99") && refusal.contains("run the version"));
        }
        assert_eq!(fs::read(&file).unwrap(), other);
    }

    proptest! {
        #[test]
        fn damage_is_never_taken_for_another_node(at: prop::sample::Index, flips in 1..=u8::MAX) {
            let mut bytes = seal(FORMAT, identity());
            *at.get_mut(&mut bytes) ^= flips;
            prop_assert_eq!(parse(&bytes), None);
        }
    }
}
