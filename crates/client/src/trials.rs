//! The calls about [trials](leaseflow_protocol::trial).

use leaseflow_protocol::admin::{Deployed, REPLACES_HEADER, SEEN_REVISION_HEADER};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::trial::{LatestTrial, TrialOptions};
use reqwest::Method;

use crate::admin::query_of;
use crate::{Client, Error};

impl Client {
    /// Opens a trial of an encoded bundle, and returns once every live worker has loaded it. It is
    /// refused unless `beside` is the current deployment, or without that, the one that is now.
    pub async fn begin_trial(
        &self,
        beside: Option<DeploymentId>,
        bundle: Vec<u8>,
        options: &TrialOptions,
    ) -> Result<Deployed, Error> {
        let beside = match beside {
            Some(beside) => beside,
            None => self.view().await?.deployment,
        };
        let path = format!("/v1/trials?{}", query_of(options));
        let condition = Some((REPLACES_HEADER, beside.0));
        self.json(self.request_if(condition, Method::POST, &path, bundle).await?).await
    }

    /// The latest trial, whether it is open or not.
    pub async fn trial(&self) -> Result<LatestTrial, Error> {
        self.call(Method::GET, "/v1/trial", "").await
    }

    /// The same, once every live worker has reported what it has found.
    pub async fn current_trial(&self) -> Result<LatestTrial, Error> {
        self.call(Method::GET, "/v1/trial?current=true", "").await
    }

    /// Changes a trial's share, and returns once every worker goes by that.
    pub async fn set_trial(&self, trial: DeploymentId, percent: u8) -> Result<LatestTrial, Error> {
        let condition = Some((SEEN_REVISION_HEADER, self.view().await?.revision));
        let (path, body) =
            (format!("/v1/trials/{}", trial.0), format!(r#"{{"percent":{percent}}}"#));
        self.json(self.request_if(condition, Method::PUT, &path, body).await?).await
    }

    /// Makes a trial's code current, and returns once every worker serves it.
    pub async fn promote_trial(&self, trial: DeploymentId) -> Result<LatestTrial, Error> {
        self.call(Method::POST, &format!("/v1/trials/{}/promote", trial.0), "").await
    }

    /// Ends a trial, and returns once its code can commit nothing more.
    pub async fn stop_trial(
        &self,
        trial: DeploymentId,
        author: &str,
        message: &str,
    ) -> Result<LatestTrial, Error> {
        let query = query_of([("author", author), ("message", message)]);
        self.call(Method::POST, &format!("/v1/trials/{}/stop?{query}", trial.0), "").await
    }
}
