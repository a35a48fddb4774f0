//! Reading a page of a listing, while entries go on being applied.
//!
//! A listing is logged like any request, which shows that its leader has all that came before it.
//! But a page seeks in every slot of every file, and every write-back would wait for that. So
//! applying it reads nothing, and the page is read afterwards. A listing is no snapshot, so it may
//! see later entries, and more of them in one slot than in another.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use leaseflow_protocol::admin::KeyPage;
use leaseflow_protocol::store::{Listing, RecordRequest, Reply};
use leaseflow_protocol::{Key, SLOT_COUNT, Space, Value};
use parking_lot::MutexGuard;
use tokio::time::Instant;

use super::applier::Applier;
use super::buffer::Buffer;
use super::lock::Spinning;
use super::records::Rows;
use super::state::Query;
use super::{StateMachine, encode_answer};
use crate::codec::decode;
use crate::command::{Answer, Command, Outcome, listing_of};
use crate::control::splits::key_range::KeyPlace;
use crate::shape::Tier;
use crate::storage::table::rows::{Stem, key_of, stem};
use crate::threads::blocking;

/// Fewer than this are copied before a claim would notice.
const YIELD_CHANGES_MIN: usize = 128;
/// A group that is being written is left alone for so many times as long as it was locked.
const REST_PER_LOCKED: u32 = 3;
const REST_MAX: Duration = Duration::from_millis(2);
/// A window that ends before its page does is made so many times wider.
const WIDENING: usize = 16;

/// What applying a listing answers, in place of its page.
pub const UNREAD: Answer = Ok(Outcome::Reply(Reply::Done));

impl StateMachine {
    /// The request in `command`, if its answer must be [completed](Self::complete_listing).
    pub fn listing_in(&self, command: &[u8]) -> Option<RecordRequest> {
        if self.group.tier() != Tier::Records || self.images_in(command).is_some() {
            return None;
        }
        decode::<Command>(command)
            .ok()?
            .about_records()
            .filter(|it| listing_of(it).is_some())
            .cloned()
    }

    /// Takes what applying `request` has answered, and gives what its client is to be told.
    pub async fn complete_listing(
        &self,
        request: RecordRequest,
        applied: Value,
    ) -> io::Result<Value> {
        if applied != encode_answer(&UNREAD) {
            return Ok(applied);
        }
        let (_turn, mut no_checkpoint) = (self.listing_turn.lock().await, None);
        let (listing, is_reversed) = listing_of(&request).expect("it is a listing");
        // Some have no value.
        let mut names_max = 2 * usize::from(listing.limit) + 64;
        loop {
            let (table, state, generation) = {
                let Applier { cache, state, .. } = &*self.applier.lock();
                (cache.table.clone(), state.clone(), cache.buffer.generation())
            };
            let mut window = Window::of(listing, is_reversed, names_max);
            let (applier, places) = (self.applier.clone(), state.key_range.places.clone());
            let (buffer, window) =
                blocking(move || Ok((window.copy_all(&applier, places)?, window))).await?;
            let (query, stored) = (Query::Serve(request.clone()), table.clone());
            // At the usual priority, since a full buffer may be waiting for it.
            let reading = blocking(move || {
                let places = state.key_range.places.clone();
                state.read(Rows { table: &stored, buffer: &buffer, places }, query, 0)
            });
            let outcome = reading.await?;
            // A table drops rows only after a checkpoint.
            let is_sound = {
                let cache = &self.applier.lock().cache;
                Arc::ptr_eq(&cache.table, &table) && cache.buffer.generation() == generation
            };
            match outcome {
                Outcome::Partial(Reply::Keys(page), _) if !window.covers(&page) => {
                    names_max *= WIDENING;
                }
                _ if is_sound => return Ok(encode_answer(&Ok(outcome))),
                _ if no_checkpoint.is_none() => no_checkpoint = Some(self.table_turn.lock().await),
                _ => {}
            }
        }
    }
}

/// The names whose changes a page needs from the buffer. It narrows as enough are found.
struct Window {
    prefix: String,
    start: Key,
    is_reversed: bool,
    /// The first name that is left out.
    end: Option<Vec<u8>>,
    /// Those within it that have changes.
    names: BTreeSet<Vec<u8>>,
    names_max: usize,
}

impl Window {
    fn of(listing: &Listing, is_reversed: bool, names_max: usize) -> Self {
        Self {
            prefix: listing.prefix.clone(),
            start: if is_reversed { listing.last() } else { listing.first() },
            is_reversed,
            end: None,
            names: BTreeSet::new(),
            names_max,
        }
    }

    fn order(&self, one: &[u8], other: &[u8]) -> Ordering {
        if self.is_reversed { other.cmp(one) } else { one.cmp(other) }
    }

    fn is_before_end(&self, name: &[u8]) -> bool {
        self.end.as_ref().is_none_or(|end| self.order(name, end).is_lt())
    }

    fn contains(&self, name: &[u8]) -> bool {
        self.is_before_end(name)
            && self.order(&self.start.encoded()[1..], name).is_le()
            && name.starts_with(self.prefix.as_bytes())
    }

    fn copy_all(
        &mut self,
        applier: &Spinning<Applier>,
        places: Range<KeyPlace>,
    ) -> io::Result<Buffer> {
        let (mut buffer, changes) = (Buffer::default(), applier.lock().cache.buffer.fresh_rows());
        let slots = (0..SLOT_COUNT).take(usize::from(places.end.slot) + 1);
        for slot in slots.skip(places.start.slot.into()) {
            let (applier, began) = (applier.lock(), Instant::now());
            if self.copy(&applier.cache.buffer, slot, &mut buffer)? >= YIELD_CHANGES_MIN {
                let is_written = applier.cache.buffer.fresh_rows() != changes;
                // Claims are waiting for it, asleep or spinning.
                MutexGuard::unlock_fair(applier);
                if is_written {
                    thread::sleep(REST_MAX.min(began.elapsed() * REST_PER_LOCKED));
                } else {
                    thread::yield_now();
                }
            }
        }
        Ok(buffer)
    }

    /// Says how many changes the slot has.
    fn copy(&mut self, from: &Buffer, slot: usize, to: &mut Buffer) -> io::Result<usize> {
        let (mut found, mut count) = (Vec::new(), 0);
        for (row_key, operand) in from.of_stem(stem(Space::User, slot)) {
            let name = &row_key[size_of::<Stem>()..];
            count += 1;
            if self.contains(name) {
                found.push((name, row_key, operand));
                self.names.insert(name.into());
            }
            if self.names.len() > self.names_max {
                self.end =
                    if self.is_reversed { self.names.pop_first() } else { self.names.pop_last() };
            }
        }
        for (_, row_key, operand) in found.into_iter().filter(|it| self.is_before_end(it.0)) {
            to.fresh().add(&key_of(row_key)?, operand, false);
        }
        Ok(count)
    }

    /// Whether it had every change that `page` needed.
    fn covers(&self, page: &KeyPage) -> bool {
        page.next.as_ref().map_or(self.end.is_none(), |next| self.is_before_end(next.as_bytes()))
    }
}
