//! Naming the caller of a transaction, which the log knows only by its [`CallerMark`].
//!
//! A cut's tokens are read after its transactions have run. So a token that they lack was revoked
//! meanwhile, and an earlier cut's have it, unless it came and went between two cuts.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use leaseflow_protocol::access::TokenList;
use leaseflow_protocol::feed::CallerMark;
use leaseflow_protocol::time::{Tick, Timeline};

use crate::error::{Error, unless_lost};
use crate::layout::{Name, StoredCut};
use crate::objects::Archive;

const KNOWN_MAX: usize = 32 << 10;
/// The search goes twice as far back at each step, which comes to half an hour of cuts.
const STEPS_BACK: u32 = 13;

/// The names that have been found so far.
#[derive(Debug, Default)]
pub(crate) struct Callers(Mutex<HashMap<CallerMark, Arc<str>>>);

impl Callers {
    fn get(&self, mark: CallerMark) -> Option<Arc<str>> {
        self.0.lock().expect("a panic stops the process").get(&mark).cloned()
    }

    fn learn(&self, list: &TokenList) {
        let mut known = self.0.lock().expect("a panic stops the process");
        if known.len() >= KNOWN_MAX {
            known.clear();
        }
        let names = list.tokens.iter();
        known.extend(names.map(|(hash, spec)| (CallerMark::of_token(hash), (&*spec.name).into())));
    }
}

impl Archive {
    /// The name of a caller of the cut `tick`, or else its mark.
    pub async fn caller(
        &self,
        timeline: Timeline,
        tick: Tick,
        mark: CallerMark,
    ) -> Result<Arc<str>, Error> {
        if mark == CallerMark::CERTIFICATE {
            return Ok("(certificate)".into());
        }
        let mut tried = None;
        for step in 0..STEPS_BACK {
            if let Some(name) = self.callers.get(mark) {
                return Ok(name);
            }
            let cut = Name::Cut(Tick(tick.0.saturating_sub((1 << step) - 1)));
            let Some(cut) = unless_lost(self.get::<StoredCut>(timeline, cut).await)? else {
                continue;
            };
            if tried.replace(cut.tokens_revision) != Some(cut.tokens_revision) {
                let list = self.get(timeline, Name::Tokens(cut.tokens_revision)).await;
                unless_lost(list)?.inspect(|list| self.callers.learn(list));
            }
        }
        Ok(self.callers.get(mark).unwrap_or_else(|| format!("({mark})").into()))
    }
}
