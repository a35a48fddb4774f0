//! What a restore brings besides keys. It is set while the cluster is still closed.
//!
//! Another run may open the cluster at any moment, and its settings are then its users'. So each is
//! a compare-and-set, against what was seen while the cluster was closed.

use anyhow::Result;
use leaseflow_client::{Client, Error};
use leaseflow_protocol::access::{TokenHash, TokenSpec};
use leaseflow_protocol::membership::{Deployment, DeploymentId};
use leaseflow_protocol::{IdWindow, Value};

use crate::admin::deploy::Note;
use crate::terminal::{printable, time};

pub(super) struct Settings {
    pub(super) unix_ms: u64,
    pub(super) code: Option<Value>,
    pub(super) id_window: IdWindow,
    pub(super) tokens: Vec<(TokenHash, TokenSpec)>,
}

async fn latest(client: &Client) -> Result<Option<Deployment>> {
    Ok(client.deployments().await?.deployments.into_iter().next())
}

fn id_of(deployment: &Option<Deployment>) -> DeploymentId {
    deployment.as_ref().map_or(DeploymentId(0), |it| it.id)
}

impl Settings {
    /// No source can know that its cluster did not go on without it, and revoke some.
    pub(super) fn drop_tokens(&mut self) {
        if !self.tokens.is_empty() {
            let names: Vec<_> = self.tokens.drain(..).map(|(_, spec)| spec.name).collect();
            eprintln!(
                "leaving out these tokens, which may have been revoked since: {}\nmake new ones \
                 afterwards, or stop this and run it again with --with-tokens",
                printable(&names.join(", "))
            );
        }
    }

    pub(super) async fn set_id_window(&self, client: &Client) -> Result<()> {
        while self.id_window.is_in_force() {
            let view = client.view().await?;
            let length_ms = view.id_window.length_ms.or(self.id_window.length_ms);
            let window = IdWindow { length_ms, ..self.id_window };
            if !view.is_closed()
                || client.set_id_window_as_of(view.revision, window).await?.is_some()
            {
                break;
            }
        }
        Ok(())
    }

    /// `replaced` was current when the restore began.
    pub(super) async fn deploy(&self, client: &Client, replaced: DeploymentId) -> Result<()> {
        let Some(code) = &self.code else { return Ok(()) };
        let message = format!("restored from a backup of {}", time(self.unix_ms));
        let is_newer = |it: &&Deployment| it.id != replaced && it.note.message != message;
        let mut options = Note { message: Some(message.clone()), author: None }.options(true);
        options.was_accepted = true;
        let mut current = latest(client).await?;
        while client.view().await?.is_closed() {
            if let Some(Deployment { id, .. }) = current.as_ref().filter(is_newer) {
                let news =
                    "was made since this restore began, so it stays in place of the backup's";
                eprintln!("deployment {} {news}", id.0);
                return Ok(());
            }
            let seen = id_of(&current);
            let deployed = client.deploy_over(seen, code.to_vec(), &options).await;
            if let Err(Error::Refused(_)) = deployed {
                current = latest(client).await?;
            }
            if id_of(&current) == seen {
                return Ok(deployed.map(drop)?);
            }
        }
        Ok(())
    }
}
