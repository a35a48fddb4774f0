//! What a group keeps in memory, and what each command does to it.
//!
//! The shard's own rules are in [`leaseflow_machines`]. This confines them to the
//! group's [key range](crate::control::splits::key_range), and takes the steps that change that.
//!
//! A command is first applied, in memory and on every replica. If its answer must then be read
//! from the table, only the replica that was asked does so.

use std::io;
use std::ops::Range;

use leaseflow_machines::{Journals, Meta, Records, Resend, Sink};
use leaseflow_protocol::compat::{Unreadable, decode_stamped};
use leaseflow_protocol::store::{JournalRequest, RecordRequest, Reply, Request};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{AfterImage, Key, Space, Value};
use serde::{Deserialize, Serialize};

use super::records::Rows;
use crate::command::{Answer, Chunk, Command, Outcome, SplitStep, is_for_whole_shard};
use crate::compat::v19;
use crate::control::splits::key_range::{KeyPlace, KeyRange, spot_of};
use crate::shape::{Group, Shape};

/// What a record is taken to add to a page beyond its bytes, so that small ones are bounded too.
const RECORD_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct State {
    pub key_range: KeyRange,
    pub shard: Shard,
    /// The latest that any entry has named. It is saved as the stamp.
    #[serde(skip)]
    pub version: ClusterVersion,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Shard {
    Meta(Box<Meta>),
    Journals(Journals),
    Records(Records),
}

/// What a command is applied with.
#[derive(Clone, Copy)]
pub(super) struct Setting {
    pub shape: Shape,
    pub group: Group,
    pub wall_ms: u64,
    /// Whether the leader of this epoch has put the grants that it depends on ahead of it.
    pub is_prepared: bool,
}

/// What comes of applying a command.
#[allow(clippy::large_enum_variant, reason = "a box would cost every entry an allocation")]
pub(super) enum Effect {
    Answer(Answer),
    Unread(Query),
}

/// An answer that has yet to be read from the table, before any other command is applied.
pub(super) enum Query {
    Serve(RecordRequest),
    /// Where the first page of these places ends.
    Measure(Range<KeyPlace>),
    /// The first records of these places, which have been released.
    Chunk(Range<KeyPlace>),
}

impl State {
    pub(super) fn first(shape: Shape, group: Group) -> Self {
        let shard = match group {
            Group::Meta => Shard::Meta(Meta::before_any_entry().into()),
            Group::Journals(_) => Shard::Journals(Journals::default()),
            Group::Records(_) => Shard::Records(Records::default()),
        };
        Self {
            key_range: KeyRange::first(shape, group),
            shard,
            version: ClusterVersion::UNVERSIONED,
        }
    }

    /// As it was saved, by any release up to the one whose `newest` version this is.
    pub(super) fn decode(saved: &[u8], newest: ClusterVersion) -> Result<Self, Unreadable> {
        let (version, state) = decode_stamped::<v19::State, Self>(saved, newest)?;
        Ok(Self { version, ..state })
    }

    /// Begins an entry that names `version`. A new leader may not have heard of the latest.
    pub(super) fn enter(&mut self, version: ClusterVersion) {
        self.version = self.version.max(version);
        if let Shard::Meta(meta) = &mut self.shard {
            meta.enter(version);
        }
    }

    pub(super) fn apply(
        &mut self,
        sink: &mut impl Sink,
        command: &Command,
        setting: Setting,
    ) -> Effect {
        let Setting { shape, group, wall_ms, .. } = setting;
        let key_range = &self.key_range;
        let misfit = || Effect::Answer(Err(format!("this is not a request for {group}")));
        let outcome = match (command, &mut self.shard) {
            (Command::Step(step), _) => return self.take(sink, step, setting),
            (Command::Resend(resend), Shard::Records(records)) => {
                // A key left only once its grants were in its row, and took that row along.
                let mut resend = Resend::clone(resend);
                resend.grants.retain(|grant| key_range.contains(spot_of(&grant.key)));
                records.apply_resend(sink, &resend);
                Outcome::Reply(Reply::Done)
            }
            (
                Command::Serve(Request::Journal(tenure, request @ JournalRequest::SealThrough)),
                Shard::Journals(journals),
            ) => Outcome::Reply(journals.apply(*tenure, request.clone())),
            (Command::Serve(request), _) if !shape.owns(shape.root_of(group), request) => {
                return misfit();
            }
            (Command::Serve(Request::Meta(request)), Shard::Meta(meta)) => {
                Outcome::Reply(meta.apply(request.clone(), wall_ms))
            }
            (Command::Serve(Request::Journal(tenure, request)), Shard::Journals(journals)) => {
                match key_range.child_with_tenure(shape, *tenure) {
                    Some(_) => shown(key_range),
                    None => Outcome::Reply(journals.apply(*tenure, request.clone())),
                }
            }
            (Command::Serve(Request::Records(_, request)), Shard::Records(records)) => {
                if !request.keys().all(|key| key_range.contains(spot_of(&key))) {
                    return Effect::Answer(Ok(shown(key_range)));
                }
                records.apply(sink, request);
                match request {
                    RecordRequest::WriteBack(_) => Outcome::Reply(Reply::Done),
                    _ => return Effect::Unread(Query::Serve(request.clone())),
                }
            }
            _ => return misfit(),
        };
        Effect::Answer(Ok(outcome))
    }

    fn take(&mut self, sink: &mut impl Sink, step: &SplitStep, setting: Setting) -> Effect {
        let Setting { shape, group, is_prepared, .. } = setting;
        let key_range = &mut self.key_range;
        match (step, &mut self.shard) {
            (SplitStep::CreateChild(_, initial_nodes), _)
                if !key_range.desired.admits(initial_nodes) => {}
            (SplitStep::CreateChildAsOf(.., desired), _) if key_range.desired > *desired => {}
            (
                SplitStep::CreateChild(child, initial_nodes)
                | SplitStep::CreateChildAsOf(child, initial_nodes, _)
                | SplitStep::RestoreChild(child, initial_nodes),
                _,
            ) => key_range.create_child(shape, group, *child, initial_nodes),
            (SplitStep::DesiredPlacement(desired), _) => key_range.set_desired(desired),
            (SplitStep::Measure(start), Shard::Records(_)) => {
                if let Some(end) = key_range.end_of_share(shape, start) {
                    return Effect::Unread(Query::Measure(start.clone()..end));
                }
            }
            (SplitStep::Release(places), Shard::Records(records)) => {
                // No grant may be left behind, in this leader's table or with a client (S10).
                let may_release = is_prepared && records.awaited().is_empty();
                // But a page that is on its way must arrive, even during grace: recovery may
                // have to write to it before it can retire the tenure that is awaited.
                let released = &key_range.places.start;
                let end = if may_release { &places.end } else { released.min(&places.end) };
                let places = places.start.clone()..end.clone();
                if !places.is_empty() && key_range.release(shape, &places) {
                    return Effect::Unread(Query::Chunk(places));
                }
            }
            (SplitStep::Adopt(chunk), Shard::Records(records)) => {
                if key_range.extend(&chunk.places) {
                    records.inherit(&chunk.records);
                    chunk
                        .images
                        .iter()
                        .for_each(|image| sink.merge_record(&image.key, &image.record, true));
                }
            }
            // Its grants are left behind, but every tenure that has any is about to be retired.
            (SplitStep::Cede(places), _) => _ = key_range.release(shape, places),
            (SplitStep::Settle(child), Shard::Journals(journals)) => {
                let unheard_of = journals.last_tenure().map_or(0, |last| u64::from(last.0) + 1);
                key_range.settle(shape, *child, unheard_of);
            }
            (SplitStep::Settle(child), _) => key_range.settle(shape, *child, 0),
            (SplitStep::Refill(child), _) => key_range.refill(*child),
            (SplitStep::DropCopies(child, filled_by), _) => {
                key_range.drop_copies(*child, *filled_by)
            }
            (
                SplitStep::Show
                | SplitStep::Measure(_)
                | SplitStep::Release(_)
                | SplitStep::Adopt(_),
                _,
            ) => {}
        }
        Effect::Answer(Ok(shown(key_range)))
    }

    /// `page_bytes` is how much is handed over at a time. Replicas may differ in it.
    pub(super) fn read(
        &self,
        rows: Rows<'_>,
        query: Query,
        page_bytes: usize,
    ) -> io::Result<Outcome> {
        let (key_range, Shard::Records(records)) = (&self.key_range, &self.shard) else {
            unreachable!("only a record group has rows");
        };
        Ok(match query {
            Query::Serve(RecordRequest::Scan { space, prefix, cursor }) => {
                scan(key_range, records, rows, (space, prefix), cursor.as_ref())?
            }
            Query::Serve(request) if is_for_whole_shard(&request) => {
                Outcome::Partial(records.answer(&rows, &request)?, Box::new(key_range.clone()))
            }
            Query::Serve(request) => Outcome::Reply(records.answer(&rows, &request)?),
            Query::Measure(places) => {
                Outcome::Measured(read_page(Rows { places, ..rows }, page_bytes)?.1)
            }
            Query::Chunk(places) => {
                // With room for whatever was written there since the page was measured.
                let start = places.start.clone();
                let (images, end) = read_page(Rows { places, ..rows }, 2 * page_bytes)?;
                let records = records.clone();
                Outcome::Chunk(Box::new(Chunk { places: start..end, images, records }))
            }
        })
    }
}

fn shown(key_range: &KeyRange) -> Outcome {
    Outcome::KeyRange(Box::new(key_range.clone()))
}

/// The cursor is a place, so the next page can come from whichever group has that by then.
fn scan(
    key_range: &KeyRange,
    records: &Records,
    mut rows: Rows<'_>,
    (space, prefix): (Space, String),
    cursor: Option<&Value>,
) -> io::Result<Outcome> {
    let Some(start) = KeyPlace::of_cursor(cursor) else {
        return Ok(Outcome::Reply(Reply::Page { images: Vec::new(), cursor: None }));
    };
    if !key_range.contains(start.spot()) {
        return Ok(shown(key_range));
    }
    rows.places = start..key_range.places.end.clone();
    let mut reply = records.answer(&rows, &RecordRequest::Scan { space, prefix, cursor: None })?;
    if let Reply::Page { cursor, .. } = &mut reply {
        let after_last = cursor.take().and_then(Key::decode).map(|last| KeyPlace::after(&last));
        *cursor = after_last.as_ref().unwrap_or(&key_range.places.end).to_cursor();
    }
    Ok(Outcome::Reply(reply))
}

/// The first records of `rows`, just as they are stored, and the place that they reach.
fn read_page(rows: Rows<'_>, bytes_max: usize) -> io::Result<(Vec<AfterImage>, KeyPlace)> {
    let (mut images, mut bytes) = (Vec::new(), 0);
    for image in rows.in_order_of_places() {
        let image = image?;
        bytes += RECORD_OVERHEAD_BYTES + image.key.encoded().len() + image.record.value_bytes();
        let end = (bytes >= bytes_max).then(|| KeyPlace::after(&image.key));
        images.push(image);
        if let Some(end) = end {
            return Ok((images, end));
        }
    }
    Ok((images, rows.places.end.clone()))
}

#[cfg(test)]
mod tests {
    use leaseflow_machines::{Directive, LeaderEpoch, MemoryTable};
    use leaseflow_protocol::{Tenure, store};

    use super::*;

    const SHAPE: Shape = Shape { nodes: 1, replicas: 1, journal_groups: 1, record_groups: 1 };
    const PARENT: Group = Group::Records(store::Shard(0));

    fn take(state: &mut State, step: SplitStep, is_prepared: bool) -> Effect {
        let setting = Setting { shape: SHAPE, group: PARENT, wall_ms: 0, is_prepared };
        state.apply(&mut MemoryTable::new(), &Command::Step(step), setting)
    }

    fn parent() -> State {
        let mut state = State::first(SHAPE, PARENT);
        take(&mut state, SplitStep::CreateChild(Group::Records(store::Shard(1)), [0].into()), true);
        state
    }

    /// Asks for the slots before `end`, and says where the chunk ends, if there is one.
    fn release(state: &mut State, end: u16, is_prepared: bool) -> Option<KeyPlace> {
        match take(
            state,
            SplitStep::Release(KeyPlace::of_slot(0)..KeyPlace::of_slot(end)),
            is_prepared,
        ) {
            Effect::Unread(Query::Chunk(places)) => Some(places.end),
            _ => None,
        }
    }

    /// It may have been proposed before the epoch began, and grants made there since.
    #[test]
    fn a_page_is_released_only_by_the_leader_that_put_its_grants_ahead() {
        assert_eq!(release(&mut parent(), 1, false), None);
        assert_eq!(release(&mut parent(), 1, true), Some(KeyPlace::of_slot(1)));
    }

    #[test]
    fn during_grace_a_page_on_its_way_is_sent_again_and_no_other() {
        let mut state = parent();
        release(&mut state, 1, true);
        let Shard::Records(records) = &mut state.shard else { unreachable!() };
        let register = Directive { register: vec![Tenure(1)], ..Directive::default() };
        records.apply_directive(&mut MemoryTable::new(), &register);
        records.enter(LeaderEpoch(1));
        assert_eq!(release(&mut state, 2, true), Some(KeyPlace::of_slot(1)));
    }
}
