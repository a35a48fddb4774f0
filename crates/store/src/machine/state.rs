//! What a group keeps in memory, and what each order does to it.
//!
//! The shard's own rules are in [`leaseflow_machines`]. This confines them to the
//! group's [territory](crate::territory), and takes the steps that change that.

use std::io;
use std::ops::Range;

use leaseflow_machines::{Journals, Meta, Records, Table};
use leaseflow_protocol::store::{RecordRequest, Reply, Request};
use leaseflow_protocol::{Fact, Key, Space, Value};
use serde::{Deserialize, Serialize};

use super::records::Rows;
use crate::order::{Answer, Order, Outcome, Parcel, Step, is_for_whole_shard};
use crate::shape::{Group, Shape};
use crate::territory::{Place, Territory, spot_of};

/// What a record is taken to add to a page beyond its bytes, so that small ones are bounded too.
const RECORD_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct State {
    pub territory: Territory,
    pub shard: Shard,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Shard {
    Meta(Meta),
    Journals(Journals),
    Records(Records),
}

/// What an order is applied with.
#[derive(Clone, Copy)]
pub(super) struct Setting {
    pub shape: Shape,
    pub group: Group,
    pub wall_ms: u64,
    /// How much is handed over at a time. Only answers depend on it, so replicas may differ.
    pub page_bytes: usize,
    /// Whether anyone waits for the answer. If not, reads are skipped.
    pub is_awaited: bool,
}

const UNHEARD: Outcome = Outcome::Reply(Reply::Done);

impl State {
    pub(super) fn first(shape: Shape, group: Group) -> Self {
        let shard = match group {
            Group::Meta => Shard::Meta(Meta::default()),
            Group::Journals(_) => Shard::Journals(Journals::default()),
            Group::Records(_) => Shard::Records(Records::default()),
        };
        Self { territory: Territory::first(shape, group), shard }
    }

    pub(super) fn apply(
        &mut self,
        rows: &mut Rows<'_>,
        order: Option<&Order>,
        setting: Setting,
    ) -> io::Result<Answer> {
        let Setting { shape, group, wall_ms, is_awaited, .. } = setting;
        let request = match order {
            Some(Order::Step(step)) => return self.take(rows, step, setting).map(Ok),
            Some(Order::Serve(request)) => Some(request),
            None => None,
        };
        let territory = &self.territory;
        let request = request.filter(|request| shape.owns(shape.root_of(group), request));
        Ok(Ok(match (&mut self.shard, request) {
            (Shard::Meta(meta), Some(Request::Meta(request))) => {
                Outcome::Reply(meta.apply(request.clone(), wall_ms))
            }
            (Shard::Journals(journals), Some(Request::Journal(tenure, request))) => {
                match territory.heir_of_tenure(shape, *tenure) {
                    Some(_) => shown(territory),
                    None => Outcome::Reply(journals.apply(*tenure, request.clone())),
                }
            }
            (_, Some(Request::Records(_, request))) if is_read(request) && !is_awaited => UNHEARD,
            (Shard::Records(records), Some(Request::Records(_, request))) => {
                serve(territory, records, rows, request)?
            }
            _ => return Ok(Err(format!("this is not a request for {group}"))),
        }))
    }

    fn take(&mut self, rows: &mut Rows<'_>, step: &Step, setting: Setting) -> io::Result<Outcome> {
        let Setting { shape, group, page_bytes, is_awaited, .. } = setting;
        let territory = &mut self.territory;
        match (step, &mut self.shard) {
            (Step::Beget(child, founders), _) => territory.beget(shape, group, *child, founders),
            (Step::Measure(start), Shard::Records(_)) if is_awaited => {
                if let Some(child) = territory.unsettled_child() {
                    let due = start.clone()..Place::of_slot(shape.slots_of(child.group).end);
                    return Ok(Outcome::Measured(read_page(rows, due, page_bytes)?.1));
                }
            }
            (Step::Release(places), Shard::Records(records)) => {
                if territory.release(shape, places) && is_awaited {
                    // With room for whatever was written there since the page was measured.
                    let (facts, end) = read_page(rows, places.clone(), 2 * page_bytes)?;
                    let (places, records) = (places.start.clone()..end, records.clone());
                    return Ok(Outcome::Parcel(Box::new(Parcel { places, facts, records })));
                }
            }
            (Step::Adopt(parcel), Shard::Records(records)) => {
                if territory.extend(&parcel.places) {
                    records.inherit(&parcel.records);
                    parcel.facts.iter().for_each(|fact| rows.put(&fact.key, &fact.record));
                }
            }
            (Step::Settle(child), Shard::Journals(journals)) => {
                let unheard_of = journals.last_tenure().map_or(0, |last| u64::from(last.0) + 1);
                territory.settle(shape, *child, unheard_of);
            }
            (Step::Settle(child), _) => territory.settle(shape, *child, 0),
            (Step::Show | Step::Measure(_) | Step::Release(_) | Step::Adopt(_), _) => {}
        }
        Ok(shown(territory))
    }
}

fn shown(territory: &Territory) -> Outcome {
    Outcome::Territory(Box::new(territory.clone()))
}

fn serve(
    territory: &Territory,
    records: &mut Records,
    rows: &mut Rows<'_>,
    request: &RecordRequest,
) -> io::Result<Outcome> {
    if let RecordRequest::Scan { space, cursor } = request {
        scan(territory, records, rows, *space, cursor.as_ref())
    } else if is_for_whole_shard(request) {
        rows.places = territory.places.clone();
        Ok(Outcome::Partial(records.apply(rows, request)?, Box::new(territory.clone())))
    } else if request.keys().all(|key| territory.contains(spot_of(key))) {
        records.apply(rows, request).map(Outcome::Reply)
    } else {
        Ok(shown(territory))
    }
}

/// The cursor is a place, so the next page can come from whichever group has that by then.
fn scan(
    territory: &Territory,
    records: &mut Records,
    rows: &mut Rows<'_>,
    space: Space,
    cursor: Option<&Value>,
) -> io::Result<Outcome> {
    let Some(start) = Place::of_cursor(cursor) else {
        return Ok(Outcome::Reply(Reply::Page { facts: Vec::new(), cursor: None }));
    };
    if !territory.contains(start.spot()) {
        return Ok(shown(territory));
    }
    rows.places = start..territory.places.end.clone();
    let mut reply = records.apply(rows, &RecordRequest::Scan { space, cursor: None })?;
    if let Reply::Page { cursor, .. } = &mut reply {
        let after_last = cursor.take().and_then(Key::decode).map(|last| Place::after(&last));
        *cursor = after_last.as_ref().unwrap_or(&territory.places.end).to_cursor();
    }
    Ok(Outcome::Reply(reply))
}

/// The first records of `places`, just as they are stored, and the place that they reach.
fn read_page(
    rows: &mut Rows<'_>,
    places: Range<Place>,
    bytes_max: usize,
) -> io::Result<(Vec<Fact>, Place)> {
    rows.places = places;
    let (mut facts, mut bytes) = (Vec::new(), 0);
    for fact in rows.in_order_of_places() {
        let fact = fact?;
        bytes += RECORD_OVERHEAD_BYTES + fact.key.encoded().len() + fact.record.value_bytes();
        let end = (bytes >= bytes_max).then(|| Place::after(&fact.key));
        facts.push(fact);
        if let Some(end) = end {
            return Ok((facts, end));
        }
    }
    Ok((facts, rows.places.end.clone()))
}

fn is_read(request: &RecordRequest) -> bool {
    matches!(request, RecordRequest::Read(_) | RecordRequest::Scan { .. } | RecordRequest::List(_))
}

/// Whether its answer is read from the table.
pub(super) fn reads_to_answer(order: &Order) -> bool {
    matches!(order, Order::Step(Step::Measure(_) | Step::Release(_)))
        || order.about_records().is_some_and(is_read)
}
