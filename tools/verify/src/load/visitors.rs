//! Tokens from an issuer, which read within a prefix, are audited, and end while they are in use.
//!
//! Each *visitor* exchanges a JWT, and keeps reading at every worker, inside its prefix and just
//! outside it. Its token ends with that JWT, or by the removal of its issuer. No read outside may
//! succeed, nor any that is sent after the end. Every read that succeeds must be in the audit log.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::select_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use leaseflow_client::{
    Answer, Client, Code, Connection, Credentials, Error, Operation, Problem, Scope, unix_ms,
};
use leaseflow_harness::MockIssuer;
use leaseflow_protocol::audit::AuditEvent;
use leaseflow_protocol::sign_on::{Exchanged, Issuer};
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{CALL_TIMEOUT, RETRY_PAUSE_MAX, STALL_TIMEOUT};
use crate::history::Recorder;

const PREFIX: &str = "visited/";
const OUTSIDE: [&str; 3] = ["visited", "visited.", "visited0"];
const STAY: Duration = Duration::from_secs(3);
/// How long a visitor goes on calling after its end. Longer than a short pause of a worker.
const LINGERING: Duration = Duration::from_secs(4);
const CALL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Visitors<'a> {
    urls: &'a [String],
    /// `None` unless the cluster is secured, and our own.
    host: Option<(Client, &'a Credentials, MockIssuer)>,
    recorder: &'a Recorder,
    /// The caller and the key of each read that succeeded.
    reads: Mutex<BTreeSet<(String, String)>>,
}

impl<'a> Visitors<'a> {
    pub(crate) async fn new(
        urls: &'a [String],
        admin: Option<&'a Credentials>,
        recorder: &'a Recorder,
    ) -> Result<Self> {
        let host = match admin {
            Some(it) => {
                Some((Client::connect_with(urls, it).await?, it, MockIssuer::start().await?))
            }
            None => None,
        };
        Ok(Self { urls, host, recorder, reads: Mutex::default() })
    }

    /// Receives visitors for as long as it is polled.
    pub(crate) async fn generate(&self) -> ! {
        if let Some((host, admin, issuer)) = &self.host {
            // It is refused until an upgrade is finalized.
            while host.set_audited(true).await.is_err() {
                sleep(RETRY_PAUSE_MAX).await;
            }
            for number in 0.. {
                let (host, name) = (host.shifted(number), format!("door-{number}"));
                let visited = self.visit((&host, admin, issuer), &name, number).await;
                self.recorder.note(visited).await;
                remove(&host, &name).await;
            }
        }
        std::future::pending().await
    }

    /// Fails if a read that succeeded is missing from it.
    pub(crate) async fn check_audit_log(&self) -> Result<()> {
        let Some((host, ..)) = &self.host else { return Ok(()) };
        let reading = async {
            loop {
                let read = async { host.audit_log(0).await?.0.try_collect::<Vec<_>>().await };
                match read.await {
                    Ok(chunks) => return chunks.concat(),
                    Err(_) => sleep(RETRY_PAUSE_MAX).await,
                }
            }
        };
        let text = timeout(STALL_TIMEOUT, reading).await.context("the audit log cannot be read")?;
        let mut missing = std::mem::take(&mut *self.reads.lock());
        eprintln!("{} reads were audited, by tokens that an issuer gave", missing.len());
        for event in serde_json::Deserializer::from_slice(&text).into_iter() {
            let AuditEvent { caller, target, .. } = event?;
            missing.remove(&(caller, target));
        }
        ensure!(
            missing.is_empty(),
            "the audit log lacks {} reads, such as {:?}",
            missing.len(),
            missing.first()
        );
        Ok(())
    }

    async fn visit(
        &self,
        (host, admin, issuer): (&Client, &Credentials, &MockIssuer),
        name: &str,
        number: usize,
    ) -> Result<()> {
        let rule = Issuer {
            name: name.to_owned(),
            url: issuer.url().to_owned(),
            audience: "leaseflow".to_owned(),
            claims: [("door".to_owned(), name.to_owned())].into(),
            scopes: vec![Scope::ReadPrefix(PREFIX.to_owned())],
            audit_reads: true,
        };
        let (url, is_removed) = (&self.urls[number % self.urls.len()], number % 2 == 1);
        let http = admin.http(url)?.timeout(CALL_TIMEOUT).build()?;
        let entering = async {
            host.add_issuer(&rule).await.ok()?;
            let end_s = unix_ms() / 1000 + if is_removed { 3600 } else { STAY.as_secs() };
            let jwt = issuer.sign(&json!({ "sub": "visitor", "door": name, "exp": end_s }));
            let request =
                http.post(format!("{url}/v1/tokens/exchange")).json(&json!({ "jwt": jwt }));
            Some((request.send().await.ok()?.json::<Exchanged>().await.ok()?, end_s * 1000))
        };
        let Some((Exchanged { token, name: caller, .. }, end_ms)) = entering.await else {
            sleep(RETRY_PAUSE_MAX).await;
            return Ok(());
        };
        let credentials = Credentials { token: Some(token), ..admin.clone() };
        let end_ms = watch::Sender::new(end_ms);
        let calling =
            self.urls.iter().map(|url| self.keep_reading(url, &credentials, &caller, &end_ms));
        let leaving = async {
            sleep(STAY).await;
            if is_removed {
                remove(host, name).await;
                // Calls of this very millisecond may have been sent before.
                end_ms.send_replace(unix_ms() + 1);
            }
            sleep(LINGERING).await;
        };
        tokio::select! {
            () = leaving => Ok(()),
            (breach, ..) = select_all(calling.map(Box::pin)) => breach,
        }
    }

    /// Ends only at a breach. Calls do not wait for each other, so that some are waiting at a worker
    /// that wakes.
    async fn keep_reading(
        &self,
        url: &str,
        credentials: &Credentials,
        caller: &str,
        end_ms: &watch::Sender<u64>,
    ) -> Result<()> {
        let connection = Connection::new_with(url, credentials)?;
        let read = async |number: usize| {
            let outside = OUTSIDE.get(number % 16).map(|key| (*key).to_owned());
            let key = outside.unwrap_or_else(|| format!("{PREFIX}{:x}", rand::random::<u64>()));
            let is_late = unix_ms() >= *end_ms.borrow();
            let answer = connection.call(Operation::Get { key: key.clone() }, CALL_TIMEOUT).await;
            if let Answer::Found(_) = answer {
                ensure!(
                    key.starts_with(PREFIX),
                    "{caller} read {key} at {url}, outside its prefix"
                );
                ensure!(!is_late, "{caller} was served at {url} after its token had ended");
                self.reads.lock().insert((caller.to_owned(), key));
            }
            Ok(())
        };
        let numbers = stream::iter(0..).then(|number| sleep(CALL_INTERVAL).map(move |()| number));
        Box::pin(numbers).map(read).buffer_unordered(usize::MAX).try_collect::<()>().await?;
        bail!("the numbers ran out")
    }
}

async fn remove(host: &Client, name: &str) {
    for places in 0.. {
        match host.shifted(places).remove_issuer(name).await {
            // An earlier try took it off the list. This one has waited for the workers all the same.
            Ok(()) | Err(Error::Refused(Problem { code: Code::BadRequest, .. })) => return,
            Err(_) => sleep(CALL_INTERVAL).await,
        }
    }
}
