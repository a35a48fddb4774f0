//! Making sure that this machine's clocks have neither stood still nor leapt, before a run goes by them.
//!
//! A virtual machine can be paused with all its clocks, and nothing on it can tell until it hears
//! another. A request that comes just after a pause of a second would get a life that is a second
//! short, or see a key a second late. A leap would end a key early. So a run that lacks the reading
//! which [the rule](crate::relay) asks for has no effects. It lets its keys go, waits for a reading,
//! and runs again. If that shows a standstill, the run is dated anew.
//!
//! - One reading is out at a time, and serves every request that came before it began.
//! - No other run waits, and nor does the journal.
//! - A standstill after the reading only makes the request one that has waited.

use std::mem;

use leaseflow_protocol::Tenure;

use super::state::Coordinator;
use crate::ids::JobId;
use crate::scheduler::Phase;

/// Asks the shell to read the store's time. Give it to `Engine::handle_time_read` once a reading
/// that began after it was given out has succeeded.
#[derive(Clone, Copy, Debug)]
pub struct TimeRequest {
    pub(crate) tenure: Tenure,
    arrivals: u64,
}

#[derive(Default)]
pub(crate) struct TimeReadings {
    /// Counts the jobs that have come.
    arrivals: u64,
    /// How many had come when the last reading began.
    covered: u64,
    waiting: Vec<JobId>,
    is_out: bool,
    allowed_ms: u64,
}

impl TimeReadings {
    /// Gives a new job's number.
    pub(crate) fn count_arrival(&mut self) -> u64 {
        self.arrivals += 1;
        self.arrivals
    }

    pub(crate) fn covers(&self, arrival: u64) -> bool {
        arrival <= self.covered
    }
}

impl Coordinator {
    pub(super) fn await_time(&mut self, id: JobId) {
        let job = &mut self.jobs[id];
        if self.cx.time_readings.covers(job.arrival) {
            // The last reading may not have reached a deadline that it has found passed.
            job.arrival = self.cx.time_readings.count_arrival();
        }
        job.crossed_workers |= self.leases.let_go(id);
        (job.phase, job.has_turn) = (Phase::AwaitingTime, false);
        self.admission.discharge(&mut job.seat);
        self.admission.set_aside(&mut job.seat);
        self.cx.time_readings.waiting.push(id);
    }

    /// While the time cannot be read, jobs run out of time, and others come.
    pub(super) fn review_time_readings(&mut self) {
        self.cx.time_readings.waiting.retain(|id| self.jobs.contains_key(*id));
    }

    pub(crate) fn poll_time_request(&mut self) -> Option<TimeRequest> {
        let (readings, now_ms) = (&mut self.cx.time_readings, self.cx.now_ms);
        if readings.waiting.is_empty() || readings.is_out || now_ms < readings.allowed_ms {
            return None;
        }
        // Each is a commit of the meta shard, so all workers together ask for one a millisecond.
        (readings.is_out, readings.allowed_ms) = (true, now_ms + self.cx.view.members.len() as u64);
        Some(TimeRequest { tenure: self.cx.tenure, arrivals: readings.arrivals })
    }

    pub(crate) fn handle_time_read(&mut self, request: TimeRequest) {
        let readings = &mut self.cx.time_readings;
        (readings.is_out, readings.covered) = (false, request.arrivals);
        for id in mem::take(&mut readings.waiting) {
            match self.jobs.get(id) {
                Some(job) if self.cx.time_readings.covers(job.arrival) => self.route(id),
                Some(_) => self.cx.time_readings.waiting.push(id),
                None => {}
            }
        }
    }
}
