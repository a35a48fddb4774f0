//! Connections to several workers, which learn where requests end up running.

use std::iter::repeat;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::connection::future_answer;
use crate::recipient::{Completions, Recipient};
use crate::routes::Routes;
use crate::table::Sending;
use crate::{Answer, Connection, Operation};

/// One attempt at each request, at the worker that the caller names or at a better one.
pub struct Pool {
    connections: Vec<Connection>,
    routes: Arc<Routes>,
}

impl Pool {
    /// A connection's advice goes to the last pool that was given it.
    pub fn new(connections: Vec<Connection>) -> Self {
        let places = connections.iter().zip(0..);
        let urls = places.flat_map(|(it, place)| it.endpoint().aliases().zip(repeat(place)));
        let routes = Routes::new(urls);
        Self::with(connections, routes)
    }

    /// The same, for workers that are dialled at other `urls` than they know themselves by.
    pub fn advertised_as(connections: Vec<Connection>, urls: &[String]) -> Self {
        let routes = Routes::new(urls.iter().cloned().zip(0..connections.len()));
        Self::with(connections, routes)
    }

    fn with(connections: Vec<Connection>, routes: Routes) -> Self {
        let routes = Arc::new(routes);
        connections.iter().zip(0..).for_each(|(it, place)| it.report_advice_to(&routes, place));
        Self { connections, routes }
    }

    /// The connections, in the order given. They go where they are told.
    pub fn connections(&self) -> &[Connection] {
        &self.connections
    }

    /// Whether both are for one cluster.
    pub(crate) fn has_home_of(&self, other: &Self) -> bool {
        let home = |pool: &Self| pool.connections[0].endpoint().home().map(Arc::as_ptr);
        home(self) == home(other)
    }

    /// Like [`Connection::call`], on connection number `worker` unless another is known
    /// to be better.
    pub async fn call(&self, worker: usize, operation: Operation, timeout: Duration) -> Answer {
        self.call_marked(worker, operation, false, timeout).await
    }

    pub(crate) async fn call_marked(
        &self,
        worker: usize,
        operation: Operation,
        is_new_id: bool,
        timeout: Duration,
    ) -> Answer {
        let (recipient, answer) = future_answer();
        self.enqueue(worker, &operation, is_new_id, timeout, recipient);
        drop(operation);
        answer.await
    }

    /// The same for [`Connection::post`].
    pub fn post(
        &self,
        worker: usize,
        operation: &Operation,
        timeout: Duration,
        completions: &Completions,
        tag: usize,
    ) {
        let recipient = Recipient::Queue(completions.clone(), tag);
        self.enqueue(worker, operation, false, timeout, recipient);
    }

    fn enqueue(
        &self,
        worker: usize,
        operation: &Operation,
        is_new_id: bool,
        timeout: Duration,
        recipient: Recipient,
    ) {
        let now = Instant::now();
        // A watch that waited there would make the route look dead.
        let learned = self.routes.choose(operation, now).filter(|_| !operation.is_watch());
        let learned = learned.filter(|it| !self.connections[*it].is_quiet(now));
        self.connections[learned.unwrap_or(worker)].enqueue(
            operation,
            (now, timeout),
            Sending { is_routed: learned.is_some(), is_new_id },
            recipient,
        );
    }
}
