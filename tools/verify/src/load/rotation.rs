//! A client whose token file is replaced again and again, each time just before the last token is
//! revoked. It must never be told that its token is not good.

use std::fs;
use std::time::Duration;

use anyhow::{Result, bail};
use leaseflow_client::{Answer, Client, Code, Credentials, Operation, Scope, TokenSpec};
use tokio::time::sleep;

use super::RETRY_PAUSE_MAX;
use super::guests::revoke;
use crate::history::Recorder;

const ROTATION_INTERVAL: Duration = Duration::from_secs(2);
const CALL_INTERVAL: Duration = Duration::from_millis(10);

/// It does nothing unless the cluster is secured, and our own. A breach is recorded as trouble.
pub(crate) async fn keep_rotating(
    urls: &[String],
    admin: Option<&Credentials>,
    recorder: &Recorder,
) -> ! {
    if let Some(admin) = admin {
        recorder.note(rotate(urls, admin).await).await;
    }
    std::future::pending().await
}

async fn rotate(urls: &[String], admin: &Credentials) -> Result<()> {
    let (host, folder) = (connect(urls, admin).await, tempfile::tempdir()?);
    let (file, next, mut number) = (folder.path().join("token"), folder.path().join("next"), 0);
    let mut replace = async || loop {
        number += 1;
        let spec = TokenSpec::new(format!("rotated-{number}"), vec![Scope::Read]);
        match host.shifted(number).create_token(&spec).await {
            Ok(token) => {
                fs::write(&next, token)?;
                return fs::rename(&next, &file).map(|()| spec.name);
            }
            Err(_) => sleep(RETRY_PAUSE_MAX).await,
        }
    };
    let mut current = replace().await?;
    let token_file = Some(file.clone().into_os_string().into());
    let client = connect(urls, &Credentials { token: None, token_file, ..admin.clone() }).await;
    let rotating = async {
        loop {
            sleep(ROTATION_INTERVAL).await;
            revoke(&host, &std::mem::replace(&mut current, replace().await?)).await;
        }
    };
    let reading = async {
        loop {
            let answer = client.submit(Operation::Get { key: "rotated".to_owned() }).await;
            if let Answer::Refused(problem) | Answer::Unknown(problem) = answer
                && problem.code == Code::Unauthenticated
            {
                bail!("a client whose token file has a good token was told: {}", problem.message);
            }
            sleep(CALL_INTERVAL).await;
        }
    };
    tokio::select! {
        failure = rotating => failure,
        breach = reading => breach,
    }
}

async fn connect(urls: &[String], credentials: &Credentials) -> Client {
    loop {
        match Client::connect_with(urls, credentials).await {
            Ok(client) => return client,
            Err(_) => sleep(RETRY_PAUSE_MAX).await,
        }
    }
}
