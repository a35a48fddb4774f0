//! Getting every acknowledged write into its record, before the records are read.
//!
//! Each worker writes its own journal back anyway, so a reader only hurries it, and waits. That adds
//! nothing to a busy store's work, however many read. The reader redoes a journal itself only if its
//! worker has ended, does not answer, or gets no further.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::{Member, View};
use leaseflow_protocol::request::Problem;
use leaseflow_protocol::store::{JournalRequest, Reply, Request, Sequence, Store};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::inbox::Input;
use crate::peers::SampleClient;
use crate::reads::records::write_back_journals;
use crate::shell::{Shell, ask, current_view, misfit};

pub(crate) const WORKERS_AT_ONCE_MAX: usize = 64;
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(15);
/// As long as a worker itself waits before it takes a group for stuck.
const STALL_MAX: Duration = Duration::from_secs(2);

/// Those that are not in use.
#[derive(Default)]
pub(crate) struct Connections(pub(super) Mutex<BTreeMap<Tenure, SampleClient>>);

/// Gives how long it spent on redoing journals.
pub(crate) async fn catch_up(shell: &Shell, store: &dyn Store) -> Result<Duration, Problem> {
    // A tenure that is not in this view either is written back or has acknowledged nothing.
    let view = current_view(store).await?;
    shell.limits.reads.connections.0.lock().retain(|tenure, _| !view.has_ended(*tenure));
    let waits = Vec::from_iter(view.members.iter().map(|it| laggard(shell, store, &view, it)));
    let laggards: Vec<_> =
        stream::iter(waits).buffer_unordered(WORKERS_AT_ONCE_MAX).try_collect().await?;
    let began = Instant::now();
    write_back_journals(store, laggards.into_iter().flatten().collect()).await;
    Ok(began.elapsed())
}

/// Gives the member's tenure, unless it writes back all that its journal has now.
async fn laggard(
    shell: &Shell,
    store: &dyn Store,
    view: &View,
    member: &Member,
) -> Result<Option<Tenure>, Problem> {
    let (tenure, Connections(idle)) = (member.tenure, &shell.limits.reads.connections);
    if view.has_ended(tenure) {
        return Ok(Some(tenure));
    }
    let past_the_end = JournalRequest::Read { after: Sequence(u64::MAX) };
    let Reply::Entries { end, .. } = ask(store, Request::Journal(tenure, past_the_end)).await
    else {
        return Err(misfit());
    };
    let mut client = idle.lock().remove(&tenure).unwrap_or_default();
    let is_written_back = writes_back(shell, &mut client, member, end).await;
    idle.lock().insert(tenure, client);
    Ok((!is_written_back).then_some(tenure))
}

async fn writes_back(
    shell: &Shell,
    client: &mut SampleClient,
    member: &Member,
    end: Sequence,
) -> bool {
    let is_own = shell.standing.borrow().tenure == Some(member.tenure);
    let (mut last, mut since) = (Sequence::default(), Instant::now());
    loop {
        let through = match is_own {
            true => hurry_here(shell, member.tenure, end).await,
            false => client.hurry_write_back(shell, member, end).await,
        };
        match through {
            Some(through) if through >= end => return true,
            Some(through) if through > last => (last, since) = (through, Instant::now()),
            Some(_) if since.elapsed() < STALL_MAX => {}
            _ => return false,
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// See [`leaseflow_engine::Engine::hurry_write_back`].
pub(crate) async fn hurry_here(shell: &Shell, tenure: Tenure, entry: Sequence) -> Option<Sequence> {
    let (sender, receiver) = oneshot::channel();
    shell.tell_engine(Input::HurryWriteBack(tenure, entry, sender));
    receiver.await.ok()?
}
