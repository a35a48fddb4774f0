//! The HTTP calls that are not transactions.

use std::sync::Arc;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use leaseflow_protocol::access::Need;
use leaseflow_protocol::admin::{
    DeployOptions, Deployed, Deployments, KeyPage, KeyQuery, Lease, REPLACES_HEADER,
    SEEN_REVISION_HEADER, Status,
};
use leaseflow_protocol::limits::{
    DEPLOYMENT_BYTES_MAX, ID_WINDOW_MS_MIN, KEY_BYTES_MAX, LISTING_KEYS_MAX, LONG_PAGE_KEYS_MAX,
};
use leaseflow_protocol::membership::{DeploymentId, Note};
use leaseflow_protocol::overview::Overview;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::upgrade::Upgrade;
use leaseflow_protocol::workflow::Runner;
use leaseflow_protocol::{IdWindow, Key, Value};
use leaseflow_runtime::Limits;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedSemaphorePermit};

use super::call::{Call, malformed};
use super::spelling::{self, Failure};
use crate::admin::overview::Survey;
use crate::admin::{deployments, id_window, upgrade};
use crate::reads::loaded::Wanted;
use crate::reads::{listing, records};

/// The store keeps the notes of a thousand deployments in memory.
const NOTE_BYTES_MAX: usize = 256;
pub(super) const SETTING_BYTES_MAX: usize = 4 << 10;
pub(super) const CODE_IS_LATE: &str = "this worker has not loaded the current deployment, so it cannot tell \
                            what would be removed, and nothing was deployed; see its log, and ask \
                            another worker or pass --allow-removing";

pub(super) type Reply<T> = Result<Json<T>, Failure>;

pub(super) async fn deploy(call: Call, body: Body) -> Reply<Deployed> {
    let (code, _reservation) = call.read(body, DEPLOYMENT_BYTES_MAX).await?;
    let options: DeployOptions = call.query()?;
    call.audit("deploy", &options.message).await?;
    let permit = call.acquire(&call.shell.limits.trial_loads).await?;
    let (mut code, version) =
        (Value::from(code), call.ask(call.shell.current_view()).await?.version);
    match options.was_accepted {
        true => deployments::check_rules(&code, version)?,
        false => code = deployments::as_new(code, version),
    }
    switch_to(&call, code, options, permit).await
}

/// Deploys old code under a new number, so that the numbers that workers follow only rise.
pub(super) async fn roll_back(call: Call, body: Body) -> Reply<Deployed> {
    call.nothing(body).await?;
    let (number, options) = (call.subject("/rollback")?.parse(), call.query::<DeployOptions>()?);
    let number = number.map_err(|_| malformed("a deployment is named by its number"))?;
    call.audit("rollback", &format!("{number}")).await?;
    let reason = if options.message.is_empty() { "" } else { ": " };
    let message = format!("rollback to {number}{reason}{}", options.message);
    let permit = call.acquire(&call.shell.limits.trial_loads).await?;
    let code = call.ask(deployments::earlier_code(&call.shell, DeploymentId(number))).await?;
    let options = DeployOptions { was_accepted: true, message, ..options };
    switch_to(&call, code, options, permit).await
}

async fn switch_to(
    call: &Call,
    code: Value,
    options: DeployOptions,
    permit: OwnedSemaphorePermit,
) -> Reply<Deployed> {
    let limits = Limits::default();
    let limits = if options.was_accepted { limits.once_accepted() } else { limits };
    let seen = call.number(REPLACES_HEADER)?.map(DeploymentId);
    call.confirm_afresh().await?;
    let names = deployments::try_out(code.clone(), limits, permit).await?;
    // A rollback or a restore must not wait for a trial, and so stops it.
    if !options.was_accepted
        && let Some(open) = call.ask(call.shell.current_view()).await?.trial
    {
        return Err(open.refusal().into());
    }
    let note = note_of(call, options.author, options.message);
    let by = call.caller.token();
    let late = "the deployment has not reached every worker yet; see the status for who is behind";
    loop {
        let replaces = if options.allow_removing {
            seen
        } else {
            let current = call.ask(call.shell.current_view()).await?.deployment;
            let check = deployments::check_none_is_removed(&call.shell, current, &names);
            Some(call.within(CODE_IS_LATE, check).await?)
        };
        if seen.is_some() && replaces != seen {
            break;
        }
        let publishing = deployments::publish(
            &call.shell,
            code.clone(),
            note.clone(),
            replaces,
            by,
            options.was_accepted,
        );
        if let Some(deployment) = call.change(late, publishing).await? {
            return Ok(Json(Deployed { deployment, workflows: names.workflows }));
        } else if seen.is_some() {
            break;
        }
    }
    let message = "another deployment was made meanwhile, so this one was not; see \
                   `leaseflow deployments` for what it would have undone";
    Err(malformed(message).into())
}

pub(super) fn note_of(call: &Call, author: String, message: String) -> Note {
    let [author, message] =
        [author, message].map(|text| text[..text.floor_char_boundary(NOTE_BYTES_MAX)].to_owned());
    Note { author, message, token: call.caller.rights().token_name().map(String::from) }
}

pub(super) async fn deployments(call: Call) -> Reply<Deployments> {
    let _permit = call.acquire(&call.shell.limits.reports).await?;
    Ok(Json(call.ask(deployments::list(&call.shell)).await?))
}

pub(super) async fn keys(call: Call) -> Result<Response, Failure> {
    let query @ KeyQuery { values: has_values, as_loaded, .. } = call.query()?;
    let may_be_long = query.start.is_some() && !has_values;
    let limit_max = if may_be_long { LONG_PAGE_KEYS_MAX } else { LISTING_KEYS_MAX };
    if query.limit.is_some_and(|limit| !(1..=limit_max).contains(&limit)) {
        return Err(malformed(format!("limit is from 1 to {limit_max}")).into());
    }
    let wants_all_it_can = query.limit >= Some(LISTING_KEYS_MAX);
    check_key(&query.prefix).and(check_key(query.start.as_deref().unwrap_or_default()))?;
    call.check_may_read(&query.prefix)?;
    call.audit_read("list", &query.prefix).await?;
    let _permit = call.acquire(&call.shell.limits.listings).await?;
    let read = async {
        let mut page = listing::page(&call.shell, query).await?;
        if !has_values {
            let is_offered = wants_all_it_can && page.next.is_some();
            let next_limit = is_offered.then_some(LONG_PAGE_KEYS_MAX);
            return Ok(Json(NamesPage { page, next_limit }).into_response());
        }
        let values = listing::values(&call.shell, &mut page).await?;
        Ok(spelling::page_with_values(&page, &values))
    };
    Ok(call.ask(Wanted::of(as_loaded).read(&call.shell, read)).await?)
}

#[derive(Serialize)]
struct NamesPage {
    #[serde(flatten)]
    page: KeyPage,
    #[serde(rename = "nextLimit", skip_serializing_if = "Option::is_none")]
    next_limit: Option<u16>,
}

pub(super) async fn lease(call: Call) -> Reply<Lease> {
    let key = call.subject("")?;
    check_key(&key)?;
    call.audit_read("lease", &key).await?;
    let _permit = call.acquire(&call.shell.limits.lease_lookups).await?;
    let read = records::lease(&call.shell, Key::user(&key));
    Ok(Json(call.ask(Wanted::Everything.read(&call.shell, read)).await?))
}

/// The caller's clock gives the horizon and this worker's checks it, since it can never fall again.
pub(super) async fn set_id_window(call: Call, body: Body) -> Reply<IdWindow> {
    let window: IdWindow = call.json(body, SETTING_BYTES_MAX).await?;
    if window.length_ms.is_some_and(|length_ms| length_ms < ID_WINDOW_MS_MIN) {
        let message = format!("an id window is at least {ID_WINDOW_MS_MIN} ms long");
        return Err(malformed(message).into());
    }
    let floor_ms = call.number("leaseflow-horizon-floor")?;
    let window = call.ask(id_window::dated(&call.shell, window, floor_ms)).await?;
    call.audit("set-id-window", &serde_json::json!(window).to_string()).await?;
    let late = "the window has not reached every worker yet; check the status, and set it again";
    let seen = call.number(SEEN_REVISION_HEADER)?;
    call.change(late, id_window::set(&call.shell, window, seen, call.caller.token()))
        .await
        .map(Json)
}

pub(super) async fn upgrade(call: Call) -> Reply<Upgrade> {
    let _permit = call.acquire(&call.shell.limits.reports).await?;
    Ok(Json(call.ask(upgrade::status(&call.shell)).await?))
}

pub(super) async fn finalize_upgrade(call: Call, body: Body) -> Reply<Upgrade> {
    call.nothing(body).await?;
    call.audit("finalize-upgrade", "").await?;
    let late = "the upgrade is not finalized yet; see `leaseflow upgrade status`, and run it again";
    call.change(late, upgrade::finalize(&call.shell, call.caller.token())).await.map(Json)
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct StatusQuery {
    /// Whether to give the store's view, and not the last that this worker heard.
    current: bool,
}

pub(super) async fn status(call: Call) -> Reply<Status> {
    let StatusQuery { current } = call.query()?;
    let view = if current { Some(call.ask(call.shell.current_view()).await?) } else { None };
    let Call { shell, caller, .. } = call;
    let hot_keys = shell.report_for(&caller).await.hot_keys;
    let standing = shell.standing.borrow().clone();
    let deployment = shell.deployment.borrow().clone();
    let loaded = shell.sandboxes.any_shared();
    let queries = deployment.workflows.iter().filter(|it| loaded.is_query(it)).cloned().collect();
    Ok(Json(Status {
        name: shell.config.name.clone(),
        tenure: standing.tenure,
        ready: shell.reason_not_ready().is_none(),
        serving: deployment.id,
        workflows: deployment.workflows,
        queries,
        view: view.unwrap_or_else(|| (*standing.view).clone()),
        departed: standing.departed(),
        hot_keys,
        store_progress: shell.store.progress(),
    }))
}

/// It needs only the scope that still holds while the store is down, when it matters most.
pub(super) async fn overview(
    survey: Extension<Arc<Mutex<Survey>>>,
    call: Call,
) -> Json<Arc<Overview>> {
    let mut overview = crate::admin::overview::gather(&call.shell, &survey).await;
    if !call.caller.rights().allow(Need::Read) {
        Arc::make_mut(&mut overview).withhold_data();
    }
    Json(overview)
}

pub(super) async fn readiness(call: Call) -> (StatusCode, String) {
    match call.shell.reason_not_ready() {
        None => (StatusCode::OK, "ok\n".to_owned()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

fn check_key(key: &str) -> Result<(), Problem> {
    if key.len() > KEY_BYTES_MAX {
        return Err(Problem::new(
            Code::TooLarge,
            format!("a key is at most {KEY_BYTES_MAX} bytes"),
        ));
    }
    Ok(())
}
