//! What a leader lets into its log.
//!
//! A replica that cannot decode a command must stop, since the others may be applying it. So that no
//! caller can stop one, a leader first decodes each command itself, and logs an empty one in place of
//! any that is malformed or of a later version. Every replica answers that with a refusal.
//!
//! Appends and write-backs are nearly all the bytes, so they are checked where they lie.

use leaseflow_protocol::Value;
use leaseflow_protocol::version::ClusterVersion;

use super::write_back::Kind;
use super::{StateMachine, write_back};
use crate::command::Command;

/// The variants `Serve` and `Journal`, a tenure, the variant `Append`, a sequence and an entry.
type Append<'a> = (u32, u32, u32, u32, u64, &'a [u8]);

impl StateMachine {
    /// Empties `command` unless every replica that speaks `floor` can decode it. Gives the first
    /// version that its entry may name.
    pub(crate) fn screen(&self, command: &mut Value, floor: ClusterVersion) -> ClusterVersion {
        let needed = match self.images_in(command) {
            Some((Kind::Load, _)) if floor < ClusterVersion::FENCED_LOADS => None,
            Some((kind, images)) => write_back::is_well_formed(images).then_some(kind.version()),
            None if is_append(command) => Some(ClusterVersion::BASE),
            None => Command::decode(command, floor).map(|command| command.version()),
        };
        needed.unwrap_or_else(|| {
            *command = Value::default();
            ClusterVersion::BASE
        })
    }
}

fn is_append(command: &[u8]) -> bool {
    matches!(postcard::from_bytes::<Append<'_>>(command), Ok((0, 1, _, 0, ..)))
}
