//! Tokens that are revoked while they are in use, at every worker.
//!
//! Each *guest* has a token, and a count of its own that it keeps raising and reading. Once the
//! revocation has returned, no call that it sends may succeed, and its count may never change.
//! A breach is recorded as trouble.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::select_all;
use futures::{FutureExt, StreamExt};
use leaseflow_client::{
    Answer, Client, Code, Connection, Credentials, Error, Operation, Problem, Scope, TokenSpec,
    Value,
};
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{CALL_TIMEOUT, RETRY_PAUSE_MAX, STALL_TIMEOUT};
use crate::history::Recorder;

/// So that some revocation begins during most faults, while others wait for an earlier one.
const GUESTS_AT_ONCE: usize = 3;
const STAY_MAX: Duration = Duration::from_secs(2);
/// How long a guest goes on calling after its revocation. Longer than a short pause of a worker.
const LINGERING: Duration = Duration::from_secs(4);
const CALL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Guests<'a> {
    urls: &'a [String],
    /// `None` unless the cluster is secured, and our own.
    host: Option<(Client, &'a Credentials)>,
    recorder: &'a Recorder,
    /// Each guest that has been revoked, and its count as it was read just afterwards.
    departed: Mutex<Vec<(String, Option<Value>)>>,
}

impl<'a> Guests<'a> {
    pub(crate) async fn new(
        urls: &'a [String],
        admin: Option<&'a Credentials>,
        recorder: &'a Recorder,
    ) -> Result<Self> {
        let host = match admin {
            Some(admin) => Some((Client::connect_with(urls, admin).await?, admin)),
            None => None,
        };
        Ok(Self { urls, host, recorder, departed: Mutex::default() })
    }

    /// Receives guests for as long as it is polled.
    pub(crate) async fn generate(&self) -> ! {
        if let Some((host, admin)) = &self.host {
            let visit = async |number| self.visit(&host.shifted(number), admin, number).await;
            let mut visits = futures::stream::iter(0..).map(visit).buffer_unordered(GUESTS_AT_ONCE);
            while let Some(visited) = visits.next().await {
                self.recorder.note(visited).await;
            }
        }
        std::future::pending().await
    }

    /// Fails if any count has changed since its guest was revoked.
    pub(crate) async fn check_counts(&self) -> Result<()> {
        let Some((host, _)) = &self.host else { return Ok(()) };
        let departed = std::mem::take(&mut *self.departed.lock());
        for (name, then) in &departed {
            let now = timeout(STALL_TIMEOUT, count_of(host, name)).await;
            let now = now.with_context(|| format!("the count of {name} cannot be read"))?;
            ensure!(now == *then, "{name} committed after its revocation had returned");
        }
        let active = departed.iter().filter(|(_, count)| count.is_some()).count();
        eprintln!(
            "{} tokens were revoked, {active} of them after they had committed",
            departed.len()
        );
        Ok(())
    }

    async fn visit(&self, host: &Client, admin: &Credentials, number: usize) -> Result<()> {
        let name = format!("guest-{number}");
        let spec = TokenSpec::new(&name, vec![Scope::RunAny, Scope::Read]);
        let Ok(token) = host.create_token(&spec).await else {
            sleep(RETRY_PAUSE_MAX).await;
            return Ok(());
        };
        let credentials = Credentials { token: Some(token), ..admin.clone() };
        let is_revoked = watch::Sender::new(false);
        let calling =
            self.urls.iter().map(|url| keep_calling(url, &credentials, &name, &is_revoked));
        let leaving = async {
            sleep(STAY_MAX.mul_f64(rand::random())).await;
            revoke(host, &name).await;
            is_revoked.send_replace(true);
            let count = count_of(host, &name).await;
            self.departed.lock().push((name.clone(), count));
            sleep(LINGERING).await;
        };
        tokio::select! {
            () = leaving => Ok(()),
            (breach, ..) = select_all(calling.map(Box::pin)) => breach,
        }
    }
}

/// Ends only if a call that was sent after the revocation succeeds. Calls do not wait for each
/// other, so that some are waiting at a worker that wakes.
async fn keep_calling(
    url: &str,
    credentials: &Credentials,
    name: &str,
    is_revoked: &watch::Sender<bool>,
) -> Result<()> {
    let (connection, http) = (Connection::new_with(url, credentials)?, credentials.http(url)?);
    let http = http.timeout(CALL_TIMEOUT).build()?;
    let arguments = json!({ "prefix": name, "accounts": [0], "writes": true }).to_string();
    let call = async |number: u64| {
        let (was_revoked, workflow) = (*is_revoked.borrow(), "verify_bulk".into());
        let batched = async |operation| {
            let answer = connection.call(operation, CALL_TIMEOUT).await;
            !matches!(answer, Answer::Refused(_) | Answer::Unknown(_))
        };
        let has_succeeded = match number % 16 {
            0 => {
                let listing = http.get(format!("{url}/v1/leases/{name}")).send().await;
                listing.is_ok_and(|response| response.status().is_success())
            }
            1..4 => batched(Operation::Get { key: key_of(name) }).await,
            _ => {
                batched(Operation::Run { workflow, arguments: arguments.as_str().into(), id: None })
                    .await
            }
        };
        was_revoked && has_succeeded
    };
    let calls =
        futures::stream::iter(0..).then(|number| sleep(CALL_INTERVAL).map(move |()| number));
    Box::pin(calls).map(call).buffer_unordered(usize::MAX).any(std::future::ready).await;
    bail!("{name} was served at {url} after its revocation had returned")
}

pub(super) async fn revoke(host: &Client, name: &str) {
    for places in 0.. {
        match host.shifted(places).revoke_token(name).await {
            // An earlier try took it off the list. This one has waited for the workers all the same.
            Ok(()) | Err(Error::Refused(Problem { code: Code::BadRequest, .. })) => return,
            Err(_) => sleep(CALL_INTERVAL).await,
        }
    }
}

async fn count_of(host: &Client, name: &str) -> Option<Value> {
    loop {
        match host.get(&key_of(name)).await {
            Ok(count) => return count,
            Err(_) => sleep(CALL_INTERVAL).await,
        }
    }
}

fn key_of(name: &str) -> String {
    format!("{name}bulk/0")
}
