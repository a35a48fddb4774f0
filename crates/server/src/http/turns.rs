//! Bounding the calls that are not transactions, in number and in time.
//!
//! They go to the store directly, past the engine's admission control, so each
//! kind has a small bound of its own on how many run at once.

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use leaseflow_protocol::request::{Code, Problem};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use super::reading;

const TRIAL_LOADS_MAX: usize = 2;
const EXPORTS_MAX: usize = 4;
const LEASE_LOOKUPS_MAX: usize = 64;
const LISTINGS_MAX: usize = 4;

pub(super) const STORE_IS_LATE: &str = "the store did not answer in time; check its status";

/// Turns at each kind of call.
pub(crate) struct Turns {
    pub(super) trial_loads: Arc<Semaphore>,
    pub(super) exports: Arc<Semaphore>,
    pub(super) lease_lookups: Arc<Semaphore>,
    pub(super) listings: Arc<Semaphore>,
}

impl Turns {
    pub(crate) fn new() -> Self {
        Self {
            trial_loads: Arc::new(Semaphore::new(TRIAL_LOADS_MAX)),
            exports: Arc::new(Semaphore::new(EXPORTS_MAX)),
            lease_lookups: Arc::new(Semaphore::new(LEASE_LOOKUPS_MAX)),
            listings: Arc::new(Semaphore::new(LISTINGS_MAX)),
        }
    }
}

pub(super) fn deadline(headers: &HeaderMap) -> Result<Instant, Problem> {
    Ok(Instant::now() + Duration::from_millis(reading::timeout_ms(headers)?.into()))
}

pub(super) async fn by<T>(
    deadline: Instant,
    if_late: &str,
    work: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    timeout_at(deadline, work).await.unwrap_or_else(|_| Err(Problem::new(Code::Timeout, if_late)))
}

pub(super) async fn turn(
    turns: &Arc<Semaphore>,
    deadline: Instant,
) -> Result<OwnedSemaphorePermit, Problem> {
    let waiting = async { Ok(turns.clone().acquire_owned().await.expect("it is never closed")) };
    by(deadline, "too many calls of this kind are under way; try again later", waiting).await
}
