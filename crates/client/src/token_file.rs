//! A file that has a token or a JWT, and is replaced while the client runs.
//!
//! It is read again each second, and at once if its token is refused. A JWT is exchanged whenever it
//! is new, and again well before the longest life of its token. If that fails, the last token stays
//! in use. Should that be refused meanwhile, a failure that may pass is reported in place of the refusal.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use leaseflow_protocol::sign_on::EXCHANGED_LIFE_MS_MAX;
use reqwest::header::HeaderValue;
use tokio::time::Instant;

use crate::client::is_passing;
use crate::credentials::authorization;
use crate::endpoint::Endpoint;
use crate::{Code, Problem};

pub(crate) const READ_INTERVAL: Duration = Duration::from_secs(1);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(EXCHANGED_LIFE_MS_MAX / 2);

/// Clones share the token, so that a JWT is exchanged once for all of them.
#[derive(Clone)]
pub struct TokenFile(Arc<Shared>);

struct Shared {
    path: PathBuf,
    /// As an `Authorization` header.
    token: parking_lot::Mutex<Option<HeaderValue>>,
    /// Why the token that was last refused has no successor yet, if that may pass.
    delay: parking_lot::Mutex<Option<Problem>>,
    reading: tokio::sync::Mutex<Reading>,
}

#[derive(Default)]
struct Reading {
    read: Option<Instant>,
    /// The JWT that the token is for, and when it was exchanged.
    exchanged: Option<(String, Instant)>,
    /// The last JWT that a worker would not exchange, when, and why.
    failed: Option<(String, Instant, Problem)>,
}

impl From<OsString> for TokenFile {
    fn from(path: OsString) -> Self {
        Self(Arc::new(Shared {
            path: path.into(),
            token: None.into(),
            delay: None.into(),
            reading: Default::default(),
        }))
    }
}

impl TokenFile {
    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0.path
    }

    pub(crate) fn token(&self) -> Option<HeaderValue> {
        self.0.token.lock().clone()
    }

    pub(crate) fn delay(&self) -> Option<Problem> {
        self.0.delay.lock().clone()
    }

    pub(crate) fn read(&self) -> Result<String, Problem> {
        let text = std::fs::read_to_string(self.path()).map_err(|error| error.to_string());
        let checked = text.and_then(|text| match text.trim_start_matches('\u{feff}').trim() {
            "" => Err("it is empty".to_owned()),
            text if text.bytes().all(|byte| byte.is_ascii_graphic()) => Ok(text.to_owned()),
            _ => Err("it is not one token".to_owned()),
        });
        checked.map_err(|why| {
            let message = format!("cannot use the token file {}: {why}", self.path().display());
            Problem::new(Code::Unauthenticated, message)
        })
    }

    /// Reads it if that is due. It fails, or waits for another reader, only if there is no token.
    pub(crate) async fn keep_fresh(&self, worker: &Endpoint) -> Result<(), Problem> {
        let mut reading = match self.0.reading.try_lock() {
            Ok(reading) => reading,
            Err(_) if self.token().is_some() => return Ok(()),
            Err(_) => self.0.reading.lock().await,
        };
        if self.token().is_some() && reading.read.is_some_and(|at| at.elapsed() < READ_INTERVAL) {
            return Ok(());
        }
        let taken = self.take(&mut reading, worker, RENEWAL_INTERVAL).await;
        self.token().map_or(taken, |_| Ok(()))
    }

    /// Says whether there is now another token than `refused`.
    pub(crate) async fn replace(&self, refused: Option<&HeaderValue>, worker: &Endpoint) -> bool {
        let mut reading = self.0.reading.lock().await;
        if self.token().as_ref() == refused {
            let failure = self.take(&mut reading, worker, Duration::ZERO).await.err();
            *self.0.delay.lock() = failure.filter(|it| is_passing(it.code));
        }
        self.token().as_ref() != refused
    }

    /// An unchanged JWT is exchanged again only if its token is older than `age_max`.
    async fn take(
        &self,
        reading: &mut Reading,
        worker: &Endpoint,
        age_max: Duration,
    ) -> Result<(), Problem> {
        reading.read = Some(Instant::now());
        let mut text = self.read()?;
        let exchanged = reading.exchanged.as_ref();
        if exchanged.is_some_and(|(jwt, at)| *jwt == text && at.elapsed() < age_max) {
            return Ok(());
        }
        // No token of Leaseflow's has a dot.
        if text.contains('.') {
            if let Some((jwt, at, problem)) = &reading.failed
                && *jwt == text
                && at.elapsed() < READ_INTERVAL
            {
                return Err(problem.clone());
            }
            let token = worker.exchange(&text).await.inspect_err(|(is_answer, problem)| {
                // Otherwise another worker may do better.
                reading.failed = is_answer.then(|| (text.clone(), Instant::now(), problem.clone()));
            });
            let jwt = std::mem::replace(&mut text, token.map_err(|(_, problem)| problem)?);
            reading.exchanged = Some((jwt, Instant::now()));
        } else {
            reading.exchanged = None;
        }
        *self.0.token.lock() = authorization(&text).ok();
        *self.0.delay.lock() = None;
        Ok(())
    }
}
