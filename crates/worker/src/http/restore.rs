//! The HTTP calls of `leaseflow restore`.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::{Extension, Json};
use leaseflow_net::access::tokens;
use leaseflow_protocol::load::{LoadBatch, LoadStage, LoadStep, Stepped};
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::standby::{Follow, Promote, Stage, StandbyStatus};
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::call::{Call, malformed};
use super::hangup;
use super::spelling::Failure;
use crate::admin::deployments::off_the_runtime;
use crate::loader::{IN_DOUBT, Loader, load_batch};
use crate::part_loader::PartLoader;
use crate::shell::Shell;
use crate::standby::orders;

const BODY_BYTES_MAX: usize = 4 << 20;
const URL_BYTES_MAX: usize = 4 << 10;
const LATE: &str =
    "the archive or the store did not answer in time; see `leaseflow standby status`";
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Workers that have not begun a new tenure by then may be dead.
const REJOINING_MAX: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
struct StepQuery {
    incarnation: Option<String>,
}

pub(super) async fn step(call: Call, body: Body) -> Result<Json<Stepped>, Failure> {
    let (step, _reservation) = call.reserved_json(body, BODY_BYTES_MAX).await?;
    let shell = &*call.shell;
    // Another run may have begun the load again since, so that it is no longer in doubt.
    let (StepQuery { incarnation }, store_incarnation) = (call.query()?, shell.store_incarnation());
    if incarnation.is_some() && incarnation != store_incarnation {
        return Err(malformed(IN_DOUBT).into());
    }
    let sent = match &step {
        LoadStep::End { tokens, .. } => tokens.iter().map(|(hash, _)| *hash).collect(),
        _ => Vec::new(),
    };
    if matches!(step, LoadStep::Begin(_)) {
        call.log("restore");
    }
    let taking = async {
        let workers = shell.current_view().await?.live().count();
        let load = Loader { shell, by: call.caller.token() }.take(step).await?;
        if matches!(load.stage, LoadStage::Ended | LoadStage::Abandoned) {
            await_service(shell, workers).await?;
        }
        let good =
            if sent.is_empty() { Vec::new() } else { tokens::read(&*shell.store).await.tokens };
        let restored = good.into_iter().filter(|(hash, _)| sent.contains(hash));
        let token_names = Some(restored.map(|(_, spec)| spec.name).collect());
        Ok(Stepped { load, token_names, store_incarnation })
    };
    call.change("the store did not answer in time", taking).await.map(Json)
}

pub(super) async fn standby(call: Call) -> Result<Json<StandbyStatus>, Failure> {
    let _permit = call.acquire(&call.shell.limits.reports).await?;
    Ok(Json(call.ask(orders::status(&call.shell)).await?))
}

pub(super) async fn follow(call: Call, body: Body) -> Result<Json<StandbyStatus>, Failure> {
    let order: Follow = call.json(body, URL_BYTES_MAX).await?;
    call.log("start-standby");
    call.change(LATE, orders::follow(&call.shell, &order, call.caller.token())).await.map(Json)
}

pub(super) async fn promote(call: Call, body: Body) -> Result<Json<StandbyStatus>, Failure> {
    let order: Option<Promote> = call.json(body, URL_BYTES_MAX).await?;
    let consent = order.unwrap_or_default().consent();
    call.log("promote");
    let promoting = async {
        let status = orders::promote(&call.shell, consent, call.caller.token()).await?;
        if status.stage == Stage::Promoted {
            await_service(&call.shell, 1).await?;
        }
        Ok(status)
    };
    call.change(LATE, promoting).await.map(Json)
}

/// So that clients can be sent to the cluster as soon as the command has ended.
async fn await_service(shell: &Shell, workers: usize) -> Result<(), Problem> {
    let deadline = Instant::now() + REJOINING_MAX;
    loop {
        let view = shell.current_view().await?;
        let is_live = shell.standing.borrow().tenure.is_some_and(|own| !view.has_ended(own));
        let have_all_joined = view.live().count() >= workers.max(view.members.len())
            && view.live().all(|member| member.serving >= view.deployment);
        if is_live && shell.reason_not_ready().is_none() && have_all_joined
            || Instant::now() > deadline
        {
            return Ok(());
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub(super) async fn batch(call: Call, body: Body) -> Result<Json<()>, Failure> {
    let (bytes, _reservation) = call.read(body, BODY_BYTES_MAX).await?;
    let batch = off_the_runtime(move || postcard::from_bytes::<LoadBatch>(&bytes)).await;
    let batch = batch.map_err(|_| malformed("the batch is damaged"))?;
    call.change("the store did not take the batch in time", load_batch(&call.shell, batch))
        .await
        .map(Json)
}

pub(super) async fn part(
    Extension(loader): Extension<Arc<PartLoader>>,
    call: Call,
    body: Body,
) -> Result<Vec<u8>, Failure> {
    let (order, _reservation) = call.reserved_json(body, BODY_BYTES_MAX).await?;
    // Such a cluster cannot be restored into, and may be serving.
    if call.shell.standing.borrow().view.archive.is_some() {
        return Err(malformed("this cluster's own archive is on").into());
    }
    let taking = async {
        tokio::select! {
            report = loader.take(&call.shell, order) => report,
            () = call.socket.hung_up() => Err(hangup::problem()),
        }
    };
    let report = call.change("the archive or the store did not answer in time", taking).await?;
    Ok(postcard::to_stdvec(&report).expect("it is plain data"))
}
