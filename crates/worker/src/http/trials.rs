//! The HTTP calls about [trials](leaseflow_protocol::trial).
//!
//! Each change names its trial, so a request that is delivered late never acts on a later one.

use axum::Json;
use axum::body::Body;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::admin::{Deployed, REPLACES_HEADER, SEEN_REVISION_HEADER};
use leaseflow_protocol::limits::DEPLOYMENT_BYTES_MAX;
use leaseflow_protocol::membership::{DeploymentId, View};
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::trial::{
    LatestTrial, OVERTAKEN, STOP_AFTER_DEFAULT, Trial, TrialOptions, TrialRequest, TrialStatus,
};
use leaseflow_runtime::Limits;
use serde::Deserialize;

use super::admin::{CODE_IS_LATE, Reply, SETTING_BYTES_MAX, note_of};
use super::call::{Call, malformed};
use crate::admin::{deployments, trials};

const LATE: &str = "it has not reached every worker yet; see `leaseflow trial status`";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Share {
    percent: u8,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Reason {
    author: String,
    message: String,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct StatusQuery {
    /// Whether every worker must first report what it has found.
    current: bool,
}

pub(super) async fn status(call: Call) -> Reply<LatestTrial> {
    let StatusQuery { current } = call.query()?;
    let _permit = call.acquire(&call.shell.limits.reports).await?;
    if current {
        let late = "a worker has not reported on the trial; see the status for which is slow";
        call.within(late, trials::hear_from_all(&call.shell)).await?;
    }
    let latest = trials::ask(&call.shell, TrialRequest::Status);
    let trial = call.ask(latest).await?;
    if trial.as_ref().is_some_and(|it| !it.findings.latest_differences.is_empty()) {
        call.audit_read("trial-status", "").await?;
    }
    Ok(Json(shown_to(&call, trial)))
}

pub(super) async fn begin(call: Call, body: Body) -> Reply<Deployed> {
    let (code, _reservation) = call.read(body, DEPLOYMENT_BYTES_MAX).await?;
    let TrialOptions { percent, compare, stop_after, allow_removing, author, message } =
        call.query()?;
    let stop_after = stop_after.unwrap_or(STOP_AFTER_DEFAULT);
    check_percent(percent)?;
    if stop_after == 0 {
        return Err(malformed("a trial stops after at least 1 failure").into());
    }
    let seen = call.number(REPLACES_HEADER)?.map(DeploymentId);
    let view = view_with_trials(&call).await?;
    view.trial.as_ref().map_or(Ok(()), |open| Err(open.refusal()))?;
    if seen.is_some_and(|seen| seen != view.deployment) {
        return Err(malformed(OVERTAKEN).into());
    }
    let kind = if compare { "compared" } else { "live" };
    call.audit("trial-begin", format!("{percent}% {kind} {message}").trim_end()).await?;
    let permit = call.acquire(&call.shell.limits.trial_loads).await?;
    let code = deployments::as_new(code.into(), view.version);
    let names = deployments::try_out(code.clone(), Limits::default(), permit).await?;
    if !allow_removing {
        let check = deployments::check_none_is_removed(&call.shell, view.deployment, &names);
        call.within(CODE_IS_LATE, check).await?;
    }
    // The store refuses it unless the deployment that was checked is still current.
    let trial =
        Trial { deployment: DeploymentId(view.deployment.0 + 1), percent, compare, stop_after };
    let (note, by) = (note_of(&call, author, message), call.caller.token());
    let request = TrialRequest::Begin { code, nonce: rand::random(), note, trial, by };
    let deployment = call.change(LATE, trials::begin(&call.shell, request)).await?;
    Ok(Json(Deployed { deployment, workflows: names.workflows }))
}

pub(super) async fn set(call: Call, body: Body) -> Reply<LatestTrial> {
    let Share { percent } = call.json(body, SETTING_BYTES_MAX).await?;
    let (deployment, seen) = (number_in(&call, "")?, call.number(SEEN_REVISION_HEADER)?);
    check_percent(percent)?;
    let revision = seen.unwrap_or(view_with_trials(&call).await?.revision);
    call.audit("trial-set", &format!("{} {percent}%", deployment.0)).await?;
    let request = TrialRequest::Set { deployment, percent, revision, by: call.caller.token() };
    let status =
        call.change(LATE, trials::set(&call.shell, (deployment, percent), request)).await?;
    Ok(Json(without_data(Some(status))))
}

pub(super) async fn promote(call: Call, body: Body) -> Reply<LatestTrial> {
    end(&call, body, true).await
}

pub(super) async fn stop(call: Call, body: Body) -> Reply<LatestTrial> {
    end(&call, body, false).await
}

async fn end(call: &Call, body: Body, promotes: bool) -> Reply<LatestTrial> {
    call.nothing(body).await?;
    let deployment = number_in(call, if promotes { "/promote" } else { "/stop" })?;
    let (Reason { author, message }, number) = (call.query()?, deployment.0.to_string());
    view_with_trials(call).await?;
    if promotes {
        call.audit("trial-promote", &number).await?;
    } else {
        call.audit_if_able("trial-stop", &number).await?;
    }
    let reason = if message.is_empty() { "" } else { ": " };
    let note = note_of(call, author, format!("trial {number} was stopped{reason}{message}"));
    let request = TrialRequest::End { deployment, promotes, note, by: call.caller.token() };
    let status =
        call.change(LATE, trials::end(&call.shell, (deployment, promotes), request)).await?;
    Ok(Json(without_data(Some(status))))
}

async fn view_with_trials(call: &Call) -> Result<View, Problem> {
    let view = call.ask(call.shell.current_view()).await?;
    if view.is_replaced() { Err(malformed(view.why_closed())) } else { Ok(view) }
}

fn number_in(call: &Call, suffix: &str) -> Result<DeploymentId, Problem> {
    let number = call.subject(suffix)?.parse();
    number.map(DeploymentId).map_err(|_| malformed("a trial is named by its number"))
}

fn check_percent(percent: u8) -> Result<(), Problem> {
    if percent > 100 { Err(malformed("a share is from 0 to 100 percent")) } else { Ok(()) }
}

/// A difference may show any key's value, and any result.
fn shown_to(call: &Call, trial: Option<Box<TrialStatus>>) -> LatestTrial {
    if call.caller.rights().allow(Need::Read) {
        LatestTrial { trial, is_data_withheld: false }
    } else {
        without_data(trial)
    }
}

fn without_data(mut trial: Option<Box<TrialStatus>>) -> LatestTrial {
    trial.iter_mut().for_each(|status| status.findings.latest_differences.clear());
    LatestTrial { trial, is_data_withheld: true }
}
