//! Making the engine's calls to the store, and sending its messages to other workers.
//!
//! This task stays on the thread that has the sockets, wherever the engine is. It encodes,
//! compresses and decodes, which with the system calls is two fifths of what a commit would
//! otherwise cost the engine's thread.
//!
//! - Calls are made in the order given, which is what lets appends be pipelined.
//! - Each call's reply or failure goes back once, with all others that have come by then.

use std::iter;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use leaseflow_engine::{Call, Envelope, Submission};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::store::{MetaRequest, PendingReply, Reply, Request};
use tokio::sync::mpsc;

use crate::inbox::Input;
use crate::shell::Shell;

/// What one poll of the engine gave out. The engine bounds its calls in flight, and so these.
#[derive(Default)]
pub(crate) struct Outgoing {
    pub(crate) calls: Vec<(Call, Request)>,
    pub(crate) envelopes: Vec<Envelope>,
    /// If it has changed. It has every tenure that a message is sent to.
    pub(crate) view: Option<Arc<View>>,
    /// Requests that are answered. Memory is far cheaper to free on the thread that allocated it.
    pub(crate) spent: Vec<Arc<Submission>>,
}

impl Outgoing {
    pub(crate) fn is_empty(&self) -> bool {
        self.calls.is_empty()
            && self.envelopes.is_empty()
            && self.view.is_none()
            && self.spent.is_empty()
    }
}

/// Runs until the driver has stopped.
pub(crate) async fn carry(shell: Arc<Shell>, mut outgoing: mpsc::UnboundedReceiver<Outgoing>) {
    let mut replies = FuturesUnordered::new();
    loop {
        let next = tokio::select! {
            biased;
            Some(first) = replies.next() => {
                let others = iter::from_fn(|| replies.next().now_or_never().flatten());
                shell.tell_engine(Input::Replies(iter::once(first).chain(others).collect()));
                continue;
            }
            next = outgoing.recv() => next,
        };
        let Some(Outgoing { calls, envelopes, view, spent }) = next else { return };
        for (call, request) in calls {
            replies.push(call_store(&shell, request).map(|reply| (call, reply)));
        }
        if let Some(view) = view {
            shell.peers.handle_view(view);
        }
        envelopes.into_iter().for_each(|envelope| shell.peers.send(&shell, envelope));
        Submission::prefetch_all(spent.iter().map(Arc::as_ref));
    }
}

/// The engine hears of a new tenure only once the time has been asked for it.
fn call_store(shell: &Arc<Shell>, request: Request) -> PendingReply {
    if !matches!(request, Request::Meta(MetaRequest::Begin { .. } | MetaRequest::BeginAmong(..))) {
        return shell.store.call(request);
    }
    let (reply, shell) = (shell.store.call(request), shell.clone());
    Box::pin(async move {
        let reply = reply.await?;
        if let Reply::Begun(tenure, view) = &reply {
            shell.queues.prepare_tenure(&shell.host(), *tenure, view.version).await;
        }
        Ok(reply)
    })
}
