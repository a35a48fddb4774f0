//! Which worker to send a request to, as learned from earlier answers.
//!
//! A worker that had to forward a request says so with its answer. Later requests
//! like it go straight there. Advice that has gone stale costs one hop, and is replaced.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use leaseflow_protocol::advice::{Advice, ArgumentHash, argument_hashes};
use leaseflow_protocol::request::Operation;
use parking_lot::RwLock;

const ROUTES_MAX: usize = 1 << 16;
/// After this long a request goes its own way again, in case its key has cooled.
const ROUTE_LIFETIME: Duration = Duration::from_secs(20);

struct Route {
    worker: usize,
    strength: u64,
    expires: Instant,
}

pub(crate) struct Routes {
    /// Advice to go anywhere else is ignored.
    workers: HashMap<String, usize>,
    learned: RwLock<HashMap<ArgumentHash, Route>>,
}

impl Routes {
    /// It takes each URL with its worker's place.
    pub(crate) fn new(urls: impl Iterator<Item = (String, usize)>) -> Self {
        Self { workers: urls.collect(), learned: RwLock::default() }
    }

    pub(crate) fn learn(&self, advice: Advice) {
        let (argument_hash, Advice { url, strength, .. }) = (advice.argument_hash(), advice);
        if url.is_empty() {
            self.learned.write().remove(&argument_hash);
        }
        let Some(&worker) = self.workers.get(url.trim_end_matches('/')) else { return };
        let mut learned = self.learned.write();
        if learned.len() >= ROUTES_MAX {
            learned.clear();
        }
        learned.insert(
            argument_hash,
            Route { worker, strength, expires: Instant::now() + ROUTE_LIFETIME },
        );
    }

    pub(crate) fn forget(&self, worker: usize) {
        self.learned.write().retain(|_, route| route.worker != worker);
    }

    pub(crate) fn choose(&self, operation: &Operation, now: Instant) -> Option<usize> {
        let (Operation::Run { workflow, arguments, .. }
        | Operation::RunWith { workflow, arguments, .. }) = operation
        else {
            return None;
        };
        let learned = Some(self.learned.read()).filter(|learned| !learned.is_empty())?;
        let routes = argument_hashes(workflow, arguments)
            .filter_map(|(argument_hash, _)| learned.get(&argument_hash));
        let fresh = routes.filter(|route| now < route.expires);
        fresh.max_by_key(|route| route.strength).map(|route| route.worker)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advice_with_no_url_retracts_a_route() {
        let (routes, arguments) =
            (Routes::new(["a", "b"].map(String::from).into_iter().zip(0..)), r#"{"city":"oslo"}"#);
        let run = Operation::Run { workflow: "pay".into(), arguments: arguments.into(), id: None };
        for (url, chosen) in [("b", Some(1)), ("stranger", Some(1)), ("", None)] {
            routes.learn(Advice::new("fees/oslo", "pay", arguments.as_bytes(), url, 9).unwrap());
            assert_eq!(routes.choose(&run, Instant::now()), chosen);
        }
    }
}
