//! All that an engine can be asked to do.
//!
//! Clients' bytes are decoded only as an [`Operation`], so they cannot name any of the rest.

use leaseflow_protocol::failure::valid_traceparent;
use leaseflow_protocol::request::{Mode, Operation};
use leaseflow_protocol::{Id, Value};
use serde::{Deserialize, Serialize};

/// One strictly serializable transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// What any client may send.
    Client(Operation),
    /// Runs the workflow, with the arguments, of a timer that has come due.
    Timer(String, Value, Id),
    /// Runs a workflow with arguments, to no effect. Answered by `Found`, with JSON that says what
    /// it would have done. Only HTTP offers it, since that may be longer than a frame.
    DryRun(String, Value),
    /// One encoded step in the delivery of events and timers. Answered by `Found`.
    Queue(Value),
    /// Reads a range of a collection, with options in JSON. Answered by `Found`, and only over HTTP.
    Range(String, Value),
    /// Runs a query with arguments.
    Query(String, Value, Option<Mode>),
    /// The same, unless the id has an outcome: a workflow of that name may have decided it before a
    /// deploy. It stores nothing under the id.
    QueryWithId(String, Value, Option<Mode>, Id),
}

impl From<Operation> for Command {
    fn from(operation: Operation) -> Self {
        Self::Client(operation)
    }
}

impl Command {
    /// Commits an event of the audit log, which is JSON. Answered by `Found`.
    pub fn audit(event: Value) -> Self {
        Self::Queue(crate::layers::queues::QueueStep::Audit(event).encode())
    }

    /// Turns a client's run into a query, if it calls one.
    pub(crate) fn or_query(self, is_query: impl Fn(&str) -> bool) -> Self {
        let query = |workflow, arguments, mode, id| match id {
            Some(id) => Self::QueryWithId(workflow, arguments, mode, id),
            None => Self::Query(workflow, arguments, mode),
        };
        match self {
            Self::Client(Operation::RunWith {
                workflow,
                arguments,
                mode: mode @ Mode::Watch(_),
                ..
            }) => Self::Query(workflow, arguments, Some(mode)),
            Self::Client(Operation::Run { workflow, arguments, id }) if is_query(&workflow) => {
                query(workflow, arguments, None, id)
            }
            Self::Client(Operation::RunWith { workflow, arguments, id, mode })
                if is_query(&workflow) =>
            {
                query(workflow, arguments, Some(mode), id)
            }
            other => other,
        }
    }

    /// For an id that has never been sent before, and so has no outcome. If this calls a query, it
    /// becomes one with no id, which claims no key for that. A workflow keeps its id.
    pub fn sparing_lookup(self, is_query: impl Fn(&str) -> bool) -> Self {
        match self.or_query(is_query) {
            Self::QueryWithId(workflow, arguments, mode, _) => {
                Self::Query(workflow, arguments, mode)
            }
            other => other,
        }
    }

    /// The workflow that it calls, if any, and the arguments.
    pub fn call(&self) -> Option<(&str, &Value)> {
        match self {
            Self::Client(
                Operation::Run { workflow, arguments, .. }
                | Operation::RunWith { workflow, arguments, .. },
            )
            | Self::Timer(workflow, arguments, _)
            | Self::Query(workflow, arguments, _)
            | Self::QueryWithId(workflow, arguments, ..)
            | Self::DryRun(workflow, arguments) => Some((workflow, arguments)),
            Self::Client(_) | Self::Queue(_) | Self::Range(..) => None,
        }
    }

    /// The trace that it is part of, unless that is malformed.
    pub fn traceparent(&self) -> Option<&str> {
        let (Self::Client(Operation::RunWith { mode: Mode::Traced(parent), .. })
        | Self::Query(.., Some(Mode::Traced(parent)))
        | Self::QueryWithId(.., Some(Mode::Traced(parent)), _)) = self
        else {
            return None;
        };
        valid_traceparent(parent)
    }

    /// Whether it waits for a query's result to change.
    pub fn is_watch(&self) -> bool {
        self.seen().is_some()
    }

    /// The digest that a watch was sent with.
    pub(crate) fn seen(&self) -> Option<&str> {
        let Self::Query(.., Some(Mode::Watch(seen))) = self else { return None };
        Some(seen)
    }

    /// The name of its id, if it has one.
    pub fn id(&self) -> Option<&str> {
        self.dated_id().map(|id| id.name.as_str())
    }

    pub(crate) fn dated_id(&self) -> Option<&Id> {
        match self {
            Self::Client(operation) => operation.dated_id(),
            Self::Timer(.., id) | Self::QueryWithId(.., id) => Some(id),
            Self::DryRun(..) | Self::Queue(_) | Self::Range(..) | Self::Query(..) => None,
        }
    }

    pub(crate) fn dated_id_mut(&mut self) -> Option<&mut Id> {
        match self {
            Self::Client(operation) => operation.dated_id_mut(),
            Self::Timer(.., id) | Self::QueryWithId(.., id) => Some(id),
            Self::DryRun(..) | Self::Queue(_) | Self::Range(..) | Self::Query(..) => None,
        }
    }

    /// Whether it needs no other key once its id has an outcome. A query still runs if that is
    /// another request's.
    pub(crate) fn stops_at_a_decided_id(&self) -> bool {
        self.id().is_some() && !matches!(self, Self::QueryWithId(..))
    }

    pub(crate) fn is_repeatable(&self) -> bool {
        match self {
            Self::Client(operation) => operation.is_repeatable(),
            Self::Timer(..) | Self::Range(..) | Self::Query(..) | Self::QueryWithId(..) => true,
            Self::DryRun(..) | Self::Queue(_) => false,
        }
    }

    pub(crate) fn is_bulk(&self) -> bool {
        matches!(self, Self::Client(operation) if operation.is_bulk())
    }

    /// About what it takes up in a queue.
    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Self::Client(operation) => return operation.size_bytes(),
            Self::Timer(workflow, arguments, _) | Self::DryRun(workflow, arguments) => {
                workflow.len() + arguments.len()
            }
            Self::Queue(step) => step.len(),
            Self::Query(workflow, arguments, mode)
            | Self::QueryWithId(workflow, arguments, mode, _) => {
                workflow.len() + arguments.len() + mode.as_ref().map_or(0, Mode::size_bytes)
            }
            Self::Range(name, options) => name.len() + options.len(),
        };
        Operation::OVERHEAD_BYTES + contents + self.id().map_or(0, str::len)
    }
}
