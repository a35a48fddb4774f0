//! Connections to several workers, which learn where requests end up running.
//!
//! A worker that had to forward a request says so with its answer. Later requests
//! like it go straight there. Advice that has gone stale costs one hop, and is replaced.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use leaseflow_protocol::advice::{Advice, ArgumentHash, argument_hashes};
use parking_lot::RwLock;

use crate::{Answer, Connection, Operation};

const ROUTES_MAX: usize = 1 << 16;
/// After this long a request goes its own way again, in case its key has cooled.
const ROUTE_LIFETIME: Duration = Duration::from_secs(20);

/// One attempt at each request, at the worker that the caller names or at a better one.
pub struct Pool {
    connections: Vec<Connection>,
    routes: Arc<Routes>,
}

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
    pub(crate) fn learn(&self, advice: Advice) {
        let (argument_hash, Advice { url, strength, .. }) = (advice.argument_hash(), advice);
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

    fn choose(&self, operation: &Operation) -> Option<usize> {
        let (Operation::Run { workflow, arguments, .. }
        | Operation::RunWith { workflow, arguments, .. }) = operation
        else {
            return None;
        };
        let learned = Some(self.learned.read()).filter(|learned| !learned.is_empty())?;
        let routes = argument_hashes(workflow, arguments)
            .filter_map(|(argument_hash, _)| learned.get(&argument_hash));
        let fresh = routes.filter(|route| Instant::now() < route.expires);
        fresh.max_by_key(|route| route.strength).map(|route| route.worker)
    }
}

impl Pool {
    /// Each connection can be in one pool.
    pub fn new(connections: Vec<Connection>) -> Self {
        let urls = connections.iter().map(|connection| connection.url().to_owned());
        let routes =
            Arc::new(Routes { workers: urls.zip(0..).collect(), learned: RwLock::default() });
        connections.iter().for_each(|connection| connection.report_advice_to(&routes));
        Self { connections, routes }
    }

    /// The connections, in the order given. They go where they are told.
    pub fn connections(&self) -> &[Connection] {
        &self.connections
    }

    /// Like [`Connection::call`], on connection number `worker` unless another is known
    /// to be better.
    pub async fn call(&self, worker: usize, operation: Operation, timeout: Duration) -> Answer {
        let learned = self.routes.choose(&operation);
        let answer = self.connections[learned.unwrap_or(worker)].call(operation, timeout).await;
        // The route to an overloaded holder is still right, and any other only adds a hop.
        if let (Some(failed), Answer::Unknown(_) | Answer::Refused(_)) = (learned, &answer)
            && !answer.is_overloaded()
        {
            self.routes.learned.write().retain(|_, route| route.worker != failed);
        }
        answer
    }
}
