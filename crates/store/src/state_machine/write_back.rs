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
use leaseflow_protocol::{Extras, FencingToken, Key, Lines, Stamp, Tenure, Version};
use postcard::take_from_bytes;
use serde::Deserialize;

use super::StateMachine;
use super::applier::Applier;
use super::state::{Shard, State};
use crate::codec::{encode, encode_after};
use crate::command::{Answer, Command, Outcome};
use crate::control::splits::key_range::spot_of;
use crate::shape::{Group, Shape};

/// The most that a claim waits to see applied.
const SLICE_IMAGES: usize = 48;

/// A [`Record`](leaseflow_protocol::Record) that leaves its value where it is.
#[derive(Deserialize)]
struct BorrowedRecord<'a> {
    value: Option<&'a [u8]>,
    _holder: Option<Tenure>,
    token: FencingToken,
    version: Version,
    _extras: Extras,
}

/// Some after-images, as operands.
#[derive(Default)]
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

/// How every write-back to `group` begins: all that comes before the number of its after-images.
pub(super) fn prefix(shape: Shape, group: Group) -> Option<Vec<u8>> {
    let Group::Records(shard) = shape.root_of(group) else { return None };
    let empty = Request::Records(shard, RecordRequest::WriteBack(Vec::new().into()));
    let mut bytes = encode(&Command::Serve(empty));
    assert_eq!(bytes.pop(), Some(0), "an empty write-back ends with its length");
    Some(bytes)
}

/// Whether [`StateMachine::apply_write_back`] would take all of it. It copies nothing.
pub(super) fn is_well_formed(encoded: &[u8]) -> bool {
    let skip_image = |rest, _| {
        let ((key, _), rest) = take_from_bytes::<(&[u8], BorrowedRecord<'_>)>(rest).ok()?;
        Key::is_encoding(key).then_some(rest)
    };
    take_from_bytes::<usize>(encoded)
        .is_ok_and(|(count, rest)| (0..count).try_fold(rest, skip_image).is_some())
}

impl StateMachine {
    /// What follows the [`prefix`], if `command` is a write-back to this group.
    pub(super) fn images_in<'a>(&self, command: &'a [u8]) -> Option<&'a [u8]> {
        command.strip_prefix(self.write_back_prefix.as_deref()?)
    }

    /// Takes what follows the [`prefix`]. `None` if it is malformed.
    pub(super) fn apply_write_back(&self, encoded: &[u8]) -> Option<Answer> {
        let (count, mut rest) = take_from_bytes::<usize>(encoded).ok()?;
        let (mut slice, mut lines) = (Slice::default(), Lines::default());
        for remaining in (0..count).rev() {
            rest = slice.push(rest)?;
            if remaining == 0 || slice.images.len() == SLICE_IMAGES {
                self.prefetch(&slice.images, &mut lines);
                if let Some(refusal) = self.applier.lock().apply_slice(&mut slice) {
                    return Some(refusal);
                }
                slice.images.clear();
                slice.bytes.clear();
            }
        }
        Some(Ok(Outcome::Reply(Reply::Done)))
    }

    /// Waiting for memory is most of the work, so the lock is held only to learn what to wait for.
    fn prefetch(&self, images: &[Image], lines: &mut Lines) {
        let keys = || images.iter().map(|image| &image.key);
        let applier = self.applier.lock();
        for key in keys() {
            applier.cache.locate_index(key, lines);
            applier.cache.buffer.locate_end(key, lines);
            applier.leader.iter().for_each(|leader| leader.grants.locate_index(key, lines));
        }
        let is_leader = applier.leader.is_some();
        drop(applier);
        lines.prefetch();
        if is_leader {
            let applier = self.applier.lock();
            for key in keys() {
                applier.cache.locate_row(key, lines);
                applier.leader.iter().for_each(|leader| leader.grants.locate_grants(key, lines));
            }
            drop(applier);
            lines.prefetch();
        }
    }
}

impl Slice {
    /// Takes the first after-image in `encoded`, and returns the rest.
    fn push<'a>(&mut self, encoded: &'a [u8]) -> Option<&'a [u8]> {
        let (key, after_key) = take_from_bytes::<Key>(encoded).ok()?;
        let (BorrowedRecord { value, token, version, .. }, rest) =
            take_from_bytes(after_key).ok()?;
        let start = self.bytes.len();
        self.bytes = encode_after(std::mem::take(&mut self.bytes), &(false, Stamp(token, version)));
        self.bytes.extend_from_slice(&after_key[..after_key.len() - rest.len()]);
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
    fn apply_slice(&mut self, Slice { images, bytes }: &mut Slice) -> Option<Answer> {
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
