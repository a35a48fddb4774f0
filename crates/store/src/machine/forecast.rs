//! A leader's forecasts of the claims that it is about to propose.
//!
//! It gives them only while it can account for every entry that will come before them:
//! it has applied one of its own term, and has the footprints of all that it has not.
//! So a forecast is wrong only if its claim does not commit where this leader put it.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use leaseflow_machines::{Footprint, Unapplied};
use leaseflow_protocol::Value;
use leaseflow_protocol::store::{RecordRequest, Reply, Request};

use super::applier::Applier;
use super::lookup::{Read, keys_read};
use super::records::{Bases, Rows};
use super::state::{Shard, State};
use super::{Machine, encode_answer};
use crate::consensus::Leadership;
use crate::order::{Order, Outcome, Step};
use crate::territory::spot_of;

/// The requests that have been looked up, and not applied. Clones are the same.
#[derive(Clone, Default)]
pub(super) struct Outstanding(Arc<Mutex<Unapplied>>);

impl Outstanding {
    fn lock(&self) -> MutexGuard<'_, Unapplied> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

/// Keeps some requests [`Outstanding`] until it is dropped.
pub(super) struct Registration {
    outstanding: Outstanding,
    footprints: Vec<Footprint>,
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut unapplied = self.outstanding.lock();
        self.footprints.iter().for_each(|footprint| unapplied.remove(footprint));
    }
}

impl Machine {
    /// Registers `requests`, and gives the encoded answer that it expects for each, if any.
    pub(super) async fn forecast(
        &self,
        requests: &[Option<Order>],
        read: Option<&Read>,
        leading: Option<Leadership>,
    ) -> io::Result<(Registration, Vec<Option<Value>>)> {
        let mut applier = self.applier.lock().await;
        let author = applier.applied.last_log_id.map(|applied| applied.leader_id);
        let is_established = leading.is_some() && author == leading;
        // With these rows, it waits for no disk.
        let read = read.filter(|read| is_established && applier.buffer.covers(read.next_index));
        let bases = read.map(|read| bases_of_claims(requests, read)).unwrap_or_default();
        let Applier { table, buffer, state: State { territory, shard }, .. } = &mut *applier;
        let Shard::Records(records) = shard else { unreachable!("only a record group looks up") };
        let rows = Rows { table, buffer, bases, places: Range::default(), scratch: Vec::new() };

        let outstanding = self.outstanding.clone();
        let mut registration = Registration { outstanding, footprints: Vec::new() };
        let mut forecasts = Vec::with_capacity(requests.len());
        for order in requests {
            let (mut unapplied, mut forecast) = (self.outstanding.lock(), None);
            match order {
                Some(Order::Serve(whole @ Request::Records(_, request))) => {
                    registration.footprints.push(records.register(request, &mut unapplied));
                    let is_served = || {
                        self.shape.owns(self.shape.root_of(self.group), whole)
                            && request.keys().all(|key| territory.contains(spot_of(key)))
                    };
                    if read.is_some()
                        && matches!(request, RecordRequest::Claim { .. })
                        && is_served()
                    {
                        forecast = records.forecast(&rows, request, &unapplied)?;
                    }
                }
                Some(Order::Step(Step::Release(_) | Step::Adopt(_))) => {
                    registration.footprints.push(unapplied.register_upheaval());
                }
                _ => {}
            }
            let answer = forecast.map(|forecast| Ok(Outcome::Reply(Reply::Records(forecast))));
            forecasts.push(answer.as_ref().map(encode_answer));
        }
        Ok((registration, forecasts))
    }
}

fn bases_of_claims<'a>(requests: &'a [Option<Order>], read: &'a Read) -> Bases<'a> {
    let mut bases = Bases { next_index: read.next_index, ..Bases::default() };
    let mut rows = read.rows.iter().map(|row| &**row);
    for request in requests.iter().flatten() {
        let is_claim = matches!(request.about_records(), Some(RecordRequest::Claim { .. }));
        bases.rows.extend(keys_read(request).zip(&mut rows).filter(|_| is_claim));
    }
    bases
}
