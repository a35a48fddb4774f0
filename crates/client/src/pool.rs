//! Connections to several workers, which learn where requests end up running.

use std::sync::Arc;
use std::time::Duration;

use crate::routes::Routes;
use crate::{Answer, Connection, Operation};

/// One attempt at each request, at the worker that the caller names or at a better one.
pub struct Pool {
    connections: Vec<Connection>,
    routes: Arc<Routes>,
}

impl Pool {
    /// Each connection can be in one pool.
    pub fn new(connections: Vec<Connection>) -> Self {
        let urls: Vec<_> = connections.iter().map(|it| it.url().to_owned()).collect();
        Self::advertised_as(connections, &urls)
    }

    /// The same, for workers that are dialled at other `urls` than they know themselves by.
    pub fn advertised_as(connections: Vec<Connection>, urls: &[String]) -> Self {
        let routes = Arc::new(Routes::new(urls.iter().take(connections.len()).map(String::as_str)));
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
            self.routes.forget(failed);
        }
        answer
    }
}
