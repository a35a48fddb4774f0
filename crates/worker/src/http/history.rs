//! The HTTP calls about one key's past.

use axum::Json;
use leaseflow_protocol::Key;
use leaseflow_protocol::history::{
    DEFAULT_LINES, HistoryQuery, LINES_MAX, Page, PastQuery, PastValue,
};
use leaseflow_protocol::limits::KEY_BYTES_MAX;
use leaseflow_protocol::request::{Code, Problem};

use super::archive::check_times;
use super::call::{Call, malformed};
use super::spelling::Failure;
use crate::archive::history::{self, Times};

const LATE: &str = "the archive is behind, or that time is yet to be indexed; see `leaseflow archive \
                    status`, and try again later or with a shorter time";

fn key_of(call: &Call) -> Result<Key, Problem> {
    let name = call.subject("")?;
    let long = || Problem::new(Code::TooLarge, format!("a key has at most {KEY_BYTES_MAX} bytes"));
    (name.len() <= KEY_BYTES_MAX).then(|| Key::user(&name)).ok_or_else(long)
}

pub(super) async fn page(call: Call) -> Result<Json<Page>, Failure> {
    let HistoryQuery { since_unix_ms, until_unix_ms, after, limit } = call.query()?;
    let (key, limit) = (key_of(&call)?, limit.unwrap_or(DEFAULT_LINES));
    if !(1..=LINES_MAX).contains(&limit) {
        return Err(malformed(format!("the limit must be from 1 to {LINES_MAX}")).into());
    }
    check_times(since_unix_ms, until_unix_ms)?;
    let after = after.map(|cursor| cursor.parse()).transpose().map_err(Problem::from)?;
    let times = Times { since_ms: since_unix_ms, until_ms: until_unix_ms.unwrap_or(u64::MAX) };
    call.audit("history", key.name()).await?;
    let _permit = call.acquire(&call.shell.limits.histories).await?;
    let page = history::page(&call.shell, key, (after, times), limit.into());
    Ok(Json(call.within(LATE, page).await?))
}

pub(super) async fn value(call: Call) -> Result<Json<PastValue>, Failure> {
    let (PastQuery { at_unix_ms }, key) = (call.query()?, key_of(&call)?);
    call.audit("get-at", key.name()).await?;
    let _permit = call.acquire(&call.shell.limits.histories).await?;
    Ok(Json(call.within(LATE, history::value_at(&call.shell, key, at_unix_ms)).await?))
}
