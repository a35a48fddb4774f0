//! Deploying, and rolling back.
//!
//! Each says which deployment it replaces, so no second copy can take effect. If a copy that was
//! sent again is refused, the list of deployments shows whether that is for the first one's sake.

use std::time::Duration;

use bytes::Bytes;
use leaseflow_protocol::admin::REPLACES_HEADER;
use leaseflow_protocol::membership::DeploymentId;
use reqwest::Method;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::admin::query_of;
use crate::{Client, Code, DeployOptions, Deployed, Deployments, Error, Problem};

const ROLLOUT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The code that is to be served.
#[derive(Clone)]
enum Source {
    Bundle(Bytes),
    Earlier(u64),
}

impl Client {
    /// Deploys an encoded bundle, and returns once every live worker serves it.
    /// It is refused if it lacks a workflow that is served now, unless `options` allow that.
    pub async fn deploy(
        &self,
        bundle: Vec<u8>,
        options: &DeployOptions,
    ) -> Result<Deployed, Error> {
        self.replace_latest(&Source::Bundle(bundle.into()), options).await
    }

    /// The same, but it is refused unless `current` still is.
    pub async fn deploy_over(
        &self,
        current: DeploymentId,
        bundle: Vec<u8>,
        options: &DeployOptions,
    ) -> Result<Deployed, Error> {
        self.replace_only(current, &Source::Bundle(bundle.into()), options).await
    }

    /// The latest deployments.
    pub async fn deployments(&self) -> Result<Deployments, Error> {
        self.call(Method::GET, "/v1/deployments", "").await
    }

    /// Deploys the code of an earlier deployment again, under a new number.
    /// As a deploy is, it is refused if it lacks a workflow that is served now.
    pub async fn roll_back(&self, number: u64, options: &DeployOptions) -> Result<Deployed, Error> {
        self.replace_latest(&Source::Earlier(number), options).await
    }

    /// The same, but it is refused unless `current` still is.
    pub async fn roll_back_over(
        &self,
        current: DeploymentId,
        number: u64,
        options: &DeployOptions,
    ) -> Result<Deployed, Error> {
        self.replace_only(current, &Source::Earlier(number), options).await
    }

    async fn replace_latest(
        &self,
        source: &Source,
        options: &DeployOptions,
    ) -> Result<Deployed, Error> {
        let current = async || {
            let Deployments { deployments, .. } = self.deployments().await?;
            Ok::<_, Error>(deployments.first().map_or(DeploymentId(0), |deployment| deployment.id))
        };
        let (deadline, mut replaces) = (Instant::now() + self.timeout, current().await?);
        loop {
            match self.replace_only(replaces, source, options).await {
                Err(refusal @ Error::Refused(Problem { code: Code::BadRequest, .. })) => {
                    match current().await {
                        Ok(newer) if newer != replaces && Instant::now() < deadline => {
                            replaces = newer
                        }
                        _ => return Err(refusal),
                    }
                }
                answer => return answer,
            }
        }
    }

    async fn replace_only(
        &self,
        current: DeploymentId,
        source: &Source,
        options: &DeployOptions,
    ) -> Result<Deployed, Error> {
        let (deadline, query) = (Instant::now() + self.timeout, query_of(options));
        let (path, body) = match source {
            Source::Bundle(bundle) => (format!("/v1/deployments?{query}"), bundle.clone()),
            Source::Earlier(number) => {
                (format!("/v1/deployments/{number}/rollback?{query}"), Bytes::new())
            }
        };
        match self.request_if(Some((REPLACES_HEADER, current.0)), Method::POST, &path, body).await {
            Err(doubt @ Error::Unknown(Problem { code: Code::BadRequest, .. })) => {
                self.await_first_copy(current, source, deadline).await.ok_or(doubt)
            }
            answer => self.json(answer?).await,
        }
    }

    /// The deployment that has replaced `current`, if it has that code, once every worker serves it.
    async fn await_first_copy(
        &self,
        current: DeploymentId,
        source: &Source,
        deadline: Instant,
    ) -> Option<Deployed> {
        let Deployments { deployments, .. } = self.deployments().await.ok()?;
        let digest = match source {
            Source::Bundle(bundle) => format!("{:016x}", xxh3_64(bundle)),
            Source::Earlier(number) => {
                deployments.iter().find(|it| it.id.0 == *number)?.digest.clone()
            }
        };
        let next = deployments.iter().rfind(|it| it.id > current)?;
        let deployment = (next.digest == digest).then_some(next.id)?;
        while self.view().await.ok()?.members.iter().any(|it| it.serving < deployment) {
            (Instant::now() < deadline).then_some(())?;
            sleep(ROLLOUT_POLL_INTERVAL).await;
        }
        let status = self.status().await.ok().filter(|it| it.serving == deployment)?;
        Some(Deployed { deployment, workflows: status.workflows })
    }
}
