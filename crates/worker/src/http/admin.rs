//! The HTTP calls that are not transactions.

use std::sync::Arc;

use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use leaseflow_net::access::Caller;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::admin::{DeployOptions, Deployed, Deployments, KeyQuery, Lease, Status};
use leaseflow_protocol::limits::{
    DEPLOYMENT_BYTES_MAX, ID_WINDOW_MS_MIN, KEY_BYTES_MAX, LISTING_KEYS_MAX,
};
use leaseflow_protocol::membership::{DeploymentId, Note};
use leaseflow_protocol::overview::Overview;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::{IdWindow, Key, Value};
use tokio::sync::{Mutex, OwnedSemaphorePermit};
use tokio::time::Instant;

use super::deadlines::{STORE_IS_LATE, acquire, by, deadline};
use super::spelling::{self, Failure};
use super::{prometheus, reading};
use crate::clock::unix_ms;
use crate::overview::Survey;
use crate::shell::Shell;
use crate::{deployments, id_window, listing, records};

/// The store keeps the notes of a thousand deployments in memory.
const NOTE_BYTES_MAX: usize = 256;
const SETTING_BYTES_MAX: usize = 1024;

pub(super) async fn deploy(
    State(shell): State<Arc<Shell>>,
    caller: Caller,
    request: Request,
) -> Result<Json<Deployed>, Failure> {
    let (head, body) = request.into_parts();
    let (code, _reservation) = reading::body(body, DEPLOYMENT_BYTES_MAX, &shell.memory).await?;
    let (code, deadline) = (Value::from(code), deadline(&head.headers)?);
    let options = deploy_options(&head.uri)?;
    let permit = acquire(&shell.limits.trial_loads, deadline).await?;
    switch_to(&shell, code, (options, caller), permit, deadline).await
}

/// Deploys old code under a new number, so that the numbers that workers follow only rise.
/// It may remove workflows, since undoing a deploy that added one must not be held up.
pub(super) async fn roll_back(
    State(shell): State<Arc<Shell>>,
    caller: Caller,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Json<Deployed>, Failure> {
    let number = reading::path_tail(&uri).trim_end_matches("/rollback").parse();
    let number = number.map_err(|_| reading::malformed("a deployment is named by its number"))?;
    let (options, deadline) = (deploy_options(&uri)?, deadline(&headers)?);
    let reason = if options.message.is_empty() { "" } else { ": " };
    let message = format!("rollback to {number}{reason}{}", options.message);
    let options = DeployOptions { allow_removing: true, message, ..options };
    let permit = acquire(&shell.limits.trial_loads, deadline).await?;
    let code =
        by(deadline, STORE_IS_LATE, deployments::code_of(&shell, DeploymentId(number))).await?;
    switch_to(&shell, code, (options, caller), permit, deadline).await
}

fn deploy_options(uri: &Uri) -> Result<DeployOptions, Problem> {
    Ok(Query::try_from_uri(uri).map_err(|error| reading::malformed(error.body_text()))?.0)
}

async fn switch_to(
    shell: &Shell,
    code: Value,
    (options, caller): (DeployOptions, Caller),
    permit: OwnedSemaphorePermit,
    deadline: Instant,
) -> Result<Json<Deployed>, Failure> {
    let workflows = deployments::try_out(code.clone(), permit).await?;
    let [author, message] = [options.author, options.message]
        .map(|text| text[..text.floor_char_boundary(NOTE_BYTES_MAX)].to_owned());
    let note = Note { author, message, token: caller.rights().token_name().map(str::to_owned) };
    let late = "the deployment has not reached every worker yet; see the status for who is behind";
    loop {
        let replaces = if options.allow_removing {
            None
        } else {
            let check = deployments::check_none_is_removed(shell, &workflows);
            Some(by(deadline, STORE_IS_LATE, check).await?)
        };
        let publishing = deployments::publish(shell, code.clone(), note.clone(), replaces);
        if let Some(deployment) = by(deadline, late, publishing).await.map_err(Failure::Unknown)? {
            return Ok(Json(Deployed { deployment, workflows }));
        }
    }
}

pub(super) async fn deployments(
    State(shell): State<Arc<Shell>>,
    headers: HeaderMap,
) -> Result<Json<Deployments>, Failure> {
    let deadline = deadline(&headers)?;
    let _permit = acquire(&shell.limits.listings, deadline).await?;
    Ok(Json(by(deadline, STORE_IS_LATE, deployments::list(&shell)).await?))
}

pub(super) async fn keys(
    State(shell): State<Arc<Shell>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    let query = Query::try_from_uri(&uri).map_err(|error| reading::malformed(error.body_text()))?;
    let (Query::<KeyQuery>(query), deadline) = (query, deadline(&headers)?);
    if query.limit.is_some_and(|limit| !(1..=LISTING_KEYS_MAX).contains(&limit)) {
        return Err(reading::malformed(format!("limit is from 1 to {LISTING_KEYS_MAX}")).into());
    }
    check_key(&query.prefix).and(check_key(query.start.as_deref().unwrap_or_default()))?;
    let _permit = acquire(&shell.limits.listings, deadline).await?;
    let has_values = query.values;
    let mut page = by(deadline, STORE_IS_LATE, listing::page(&shell, query)).await?;
    if !has_values {
        return Ok(Json(page).into_response());
    }
    let values = by(deadline, STORE_IS_LATE, listing::values(&shell, &mut page)).await?;
    Ok(spelling::page_with_values(&page, &values))
}

pub(super) async fn lease(
    State(shell): State<Arc<Shell>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Json<Lease>, Failure> {
    let (key, deadline) = (reading::decode(reading::path_tail(&uri))?, deadline(&headers)?);
    check_key(&key)?;
    let _permit = acquire(&shell.limits.lease_lookups, deadline).await?;
    Ok(Json(by(deadline, STORE_IS_LATE, records::lease(&shell, Key::user(&key))).await?))
}

/// The caller's clock gives the horizon and this worker's checks it, since it can never fall again.
pub(super) async fn set_id_window(
    State(shell): State<Arc<Shell>>,
    request: Request,
) -> Result<Json<IdWindow>, Failure> {
    let (head, body) = request.into_parts();
    let (body, _reservation) = reading::body(body, SETTING_BYTES_MAX, &shell.memory).await?;
    let window: IdWindow = serde_json::from_slice(&body)
        .map_err(|error| reading::malformed(format!("that is not an id window: {error}")))?;
    if window.length_ms.is_some_and(|length_ms| length_ms < ID_WINDOW_MS_MIN) {
        let message = format!("an id window is at least {ID_WINDOW_MS_MIN} ms long");
        return Err(reading::malformed(message).into());
    }
    if window.horizon_ms > unix_ms() {
        let message = "that horizon is in this worker's future; check both machines' clocks";
        return Err(reading::malformed(message).into());
    }
    let late = "the window has not reached every worker yet; check the status, and set it again";
    let setting = by(deadline(&head.headers)?, late, id_window::set(&shell, window));
    Ok(Json(setting.await.map_err(Failure::Unknown)?))
}

pub(super) async fn status(State(shell): State<Arc<Shell>>, caller: Caller) -> Json<Status> {
    let hot_keys = shell.report_for(&caller).await.hot_keys;
    let standing = shell.standing.borrow().clone();
    let deployment = shell.deployment.borrow().clone();
    Json(Status {
        name: shell.config.name.clone(),
        tenure: standing.tenure,
        ready: shell.reason_not_ready().is_none(),
        serving: deployment.id,
        workflows: deployment.workflows,
        view: (*standing.view).clone(),
        store_addresses: shell.config.store_addresses.clone(),
        hot_keys,
    })
}

/// It needs only the scope that still holds while the store is down, when it matters most.
pub(super) async fn overview(
    State(shell): State<Arc<Shell>>,
    Extension(survey): Extension<Arc<Mutex<Survey>>>,
    caller: Caller,
) -> Json<Arc<Overview>> {
    let mut overview = crate::overview::gather(&shell, &survey).await;
    if !caller.rights().allow(Need::Read) {
        Arc::make_mut(&mut overview).withhold_data();
    }
    Json(overview)
}

pub(super) async fn readiness(State(shell): State<Arc<Shell>>) -> (StatusCode, String) {
    match shell.reason_not_ready() {
        None => (StatusCode::OK, "ok\n".to_owned()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

pub(super) async fn metrics(State(shell): State<Arc<Shell>>, caller: Caller) -> impl IntoResponse {
    let report = shell.report_for(&caller).await;
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, content_type)], prometheus::render(&shell, &report))
}

fn check_key(key: &str) -> Result<(), Problem> {
    if key.len() > KEY_BYTES_MAX {
        let message = format!("a key is at most {KEY_BYTES_MAX} bytes");
        return Err(Problem::new(Code::TooLarge, message));
    }
    Ok(())
}
