//! Applying a write-back, which is nearly all that a record group's replicas do.
//!
//! It has the effect that [`State::apply`](super::state::State::apply) would give it, at less
//! cost. A row ends with its record just as that was sent, so a record is checked and copied, but
//! never built. And that is done with no lock held, a slice at a time, so that claims hardly wait.
//!
//! It stops at the first slice that is not all this group's. Its sender then makes it again
//! elsewhere, and an after-image that comes twice does no harm.

use std::ops::Range;

use leaseflow_protocol::expiry::deadline_of;
use leaseflow_protocol::store::{RecordRequest, Reply, Request};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{FencingToken, Key, Lines, Version};
use postcard::take_from_bytes;

use super::StateMachine;
use super::applier::Applier;
use super::prefetch::{Access, Level};
use super::raw_image::RawImage;
use super::state::{Shard, State};
use crate::codec::encode;
use crate::command::{Answer, Command, Outcome};
use crate::control::splits::key_range::spot_of;
use crate::scheduling::give_way;
use crate::shape::{Group, Shape};

/// The most that a claim waits to see applied.
const SLICE_IMAGES: usize = 48;
const USUAL_SLICE_BYTES: usize = 8 << 10;

/// Some after-images, as operands.
struct Slice {
    images: Vec<Image>,
    bytes: Vec<u8>,
}

struct Image {
    key: Key,
    version: Version,
    token: FencingToken,
    has_value: bool,
    expires: bool,
    /// In the slice's bytes.
    operand: Range<usize>,
}

/// The requests that are nothing but after-images.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    WriteBack,
    Load,
}

impl Kind {
    /// The first that an entry with one may name.
    pub(super) fn version(self) -> ClusterVersion {
        match self {
            Self::WriteBack => ClusterVersion::BASE,
            Self::Load => ClusterVersion::FENCED_LOADS,
        }
    }
}

/// How each kind begins, at one group: all that comes before the number of its after-images.
pub(super) type Prefixes = [(Kind, Vec<u8>); 2];

pub(super) fn prefixes(shape: Shape, group: Group) -> Option<Prefixes> {
    let Group::Records(shard) = shape.root_of(group) else { return None };
    let prefix_of = |empty| {
        let mut bytes = encode(&Command::Serve(Request::Records(shard, empty)));
        assert_eq!(bytes.pop(), Some(0), "an empty write-back ends with its length");
        bytes
    };
    Some([
        (Kind::WriteBack, prefix_of(RecordRequest::WriteBack(Vec::new().into()))),
        (Kind::Load, prefix_of(RecordRequest::Load(Vec::new().into()))),
    ])
}

/// Whether [`StateMachine::apply_write_back`] would take all of it. It copies nothing.
pub(super) fn is_well_formed(encoded: &[u8]) -> bool {
    let skip_image = |rest, _| {
        let (RawImage { key, .. }, rest) = RawImage::take(rest)?;
        Key::is_encoding(key).then_some(rest)
    };
    take_from_bytes::<usize>(encoded)
        .is_ok_and(|(count, rest)| (0..count).try_fold(rest, skip_image).is_some())
}

impl StateMachine {
    /// What follows the prefix, if `command` has one of this group's.
    pub(super) fn images_in<'a>(&self, command: &'a [u8]) -> Option<(Kind, &'a [u8])> {
        let mut prefixes = self.write_back_prefixes.iter().flatten();
        prefixes.find_map(|(kind, prefix)| Some((*kind, command.strip_prefix(&prefix[..])?)))
    }

    /// Takes what follows the prefix. `None` if it is malformed.
    pub(super) fn apply_write_back(&self, kind: Kind, encoded: &[u8]) -> Option<Answer> {
        let (count, mut rest) = take_from_bytes::<usize>(encoded).ok()?;
        let images = Vec::with_capacity(count.min(SLICE_IMAGES));
        let bytes = Vec::with_capacity(rest.len().min(USUAL_SLICE_BYTES));
        let (mut slice, mut lines) = (Slice { images, bytes }, Lines::default());
        for remaining in (0..count).rev() {
            rest = slice.push(rest)?;
            if remaining == 0 || slice.images.len() == SLICE_IMAGES {
                self.prefetch(&slice.images, &mut lines);
                if let Some(refusal) = self.applier.lock().apply_slice(kind, &mut slice) {
                    return Some(refusal);
                }
                slice.images.clear();
                slice.bytes.clear();
                give_way();
            }
        }
        Some(Ok(Outcome::Reply(Reply::Done)))
    }

    /// Waiting for memory is most of the work, so the lock is held only to learn what to wait for.
    fn prefetch(&self, images: &[Image], lines: &mut Lines) {
        let (keys, mut next) = (images.iter().map(|image| &image.key), Some(Level::Slots));
        while let Some(level) = next {
            next = self.applier.lock().locate(keys.clone(), (Access::WriteBack, level), lines);
            lines.prefetch();
        }
    }
}

impl Slice {
    /// Takes the first after-image in `encoded`, and returns the rest.
    fn push<'a>(&mut self, encoded: &'a [u8]) -> Option<&'a [u8]> {
        let (RawImage { key, record, value, stamp, token, version }, rest) =
            RawImage::take(encoded)?;
        let (key, start) = (Key::from_encoded(key)?, self.bytes.len());
        self.bytes.push(false.into());
        self.bytes.extend_from_slice(stamp);
        self.bytes.extend_from_slice(record);
        let operand = start..self.bytes.len();
        let expires = deadline_of(key.space(), value).is_some();
        self.images.push(Image {
            key,
            version,
            token,
            has_value: value.is_some(),
            expires,
            operand,
        });
        Some(rest)
    }
}

impl Applier {
    /// Applies all of it, or none and says why.
    fn apply_slice(&mut self, kind: Kind, Slice { images, bytes }: &mut Slice) -> Option<Answer> {
        let State { key_range, shard: Shard::Records(records), .. } = &mut self.state else {
            unreachable!("only a record group takes write-backs");
        };
        let root = self.shape.root_of(self.group);
        if !images.iter().all(|image| self.shape.group_of_key(&image.key) == root) {
            return Some(Err(format!("this is not a request for {}", self.group)));
        }
        if !images.iter().all(|image| key_range.contains(spot_of(&image.key))) {
            return Some(Ok(Outcome::KeyRange(Box::new(key_range.clone()))));
        }
        if kind == Kind::Load && records.has_load_ended() {
            return Some(Ok(Outcome::Reply(Reply::Done)));
        }
        let mut grants = self.leader.as_mut().map(|leader| &mut leader.grants);
        for Image { key, version, token, has_value, expires, operand } in &*images {
            records.admit_version(*version);
            let may_create = records.admit(key, *token, *has_value, *expires);
            bytes[operand.start] = may_create.into();
            grants.iter_mut().for_each(|grants| grants.handle_merged(key, *token, may_create));
        }
        self.cache.merge(images.iter().map(|image| (&image.key, &bytes[image.operand.clone()])));
        None
    }
}
