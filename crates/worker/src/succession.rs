//! Taking over from an earlier incarnation of the store, before anything else may use it (rule 16).
//!
//! Any of its shards may have gone back, each to its own moment. A journal may be of a tenure that
//! the membership service never began, or have after-images that outrank whatever their records
//! would now grant. A record may name a holder that was retired. So:
//!
//! 1. Have the membership service pick a number above every tenure that any shard knows of.
//! 2. Seal every journal up to that, and recover those that have anything left in them.
//! 3. Retire all those tenures at every record shard. No lease and no after-image is then left.
//! 4. Put a load in doubt, if a shard may have lost some of it.
//! 5. Tell the membership service, which begins tenures again.
//!
//! Each step is idempotent, and every worker takes them. So it matters little who is interrupted.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_engine::Redo;
use leaseflow_promotion::{after_going_back, lacks_opening};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::Value;
use leaseflow_protocol::archive::ArchiveRequest;
use leaseflow_protocol::load::Load;
use leaseflow_protocol::membership::{Profile, View};
use leaseflow_protocol::store::{
    Groups, Incarnation, JournalRequest, Layout, MetaRequest, PendingHealth, PendingRaise,
    PendingReply, RecordRequest, Reply, Request, Store, Succession, Traces, Unavailable,
};
use leaseflow_protocol::version::ClusterVersion;
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::raising::raise_if_older;
use crate::reads::records::settle;
use crate::shell::{Shell, ask, current_view};
use crate::standby::looking;

/// Each worker picks so many at random, and then looks at what the others have left.
const RECOVERIES_AT_ONCE_MAX: usize = 8;
const CALL_WAIT_MAX: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// The store as the rest of a worker sees it, which is unavailable until the succession is complete
/// and the cluster has been [raised](crate::raising) to a version that this release serves.
pub(crate) struct Gate {
    store: Arc<dyn Store>,
    is_open: watch::Sender<bool>,
}

impl Gate {
    pub(crate) fn new(store: Arc<dyn Store>) -> Self {
        Self { is_open: watch::Sender::new(store.incarnation().is_none()), store }
    }

    pub(crate) async fn keep(self: Arc<Self>, shell: Arc<Shell>, profile: Profile) {
        let Some(incarnation) = self.store.incarnation() else { return };
        loop {
            let succession = tokio::select! {
                succession = succeed(self.store.as_ref(), incarnation) => succession,
                () = keep_warning() => continue,
            };
            raise_if_older(self.store.as_ref(), &profile).await;
            review_load(self.store.as_ref(), succession).await;
            if !*self.is_open.borrow()
                && let Ok(view) = current_view(self.store.as_ref()).await
            {
                shell.looks.meet(&view);
                match looking::Place::of(&view) {
                    Some(it) => looking::before_serving(&shell, self.store.as_ref(), it).await,
                    None if succession.earlier == Tenure(0) => shell.looks.forget(),
                    None => {}
                }
            }
            self.is_open.send_replace(true);
            // A worker that loses its tenure may have lost it to another incarnation's succession,
            // and nobody else may be left to finish that.
            let tenure = shell.standing.borrow().tenure;
            sleep(CHECK_INTERVAL).await;
            if tenure.is_some() {
                shell.standing.subscribe().wait_for(|now| now.tenure != tenure).await.ok();
            }
        }
    }
}

impl Store for Gate {
    fn layout(&self) -> &Layout {
        self.store.layout()
    }

    fn groups(&self) -> Option<Groups> {
        self.store.groups()
    }

    fn has_durable_claims(&self) -> bool {
        self.store.has_durable_claims()
    }

    fn call_interval_ms(&self) -> u64 {
        self.store.call_interval_ms()
    }

    fn progress(&self) -> u64 {
        self.store.progress()
    }

    fn journal_progress(&self) -> u64 {
        self.store.journal_progress()
    }

    fn slot_of_cursor(&self, cursor: &Value) -> Option<usize> {
        self.store.slot_of_cursor(cursor)
    }

    fn cursor_of_slot(&self, slot: usize) -> Option<Value> {
        self.store.cursor_of_slot(slot)
    }

    fn call(&self, request: Request) -> PendingReply {
        // An operator needs a token to ask what is wrong.
        if *self.is_open.borrow() || matches!(request, Request::Meta(MetaRequest::Tokens { .. })) {
            return self.store.call(request);
        }
        let (store, mut is_open) = (self.store.clone(), self.is_open.subscribe());
        Box::pin(async move {
            let opened = timeout(CALL_WAIT_MAX, is_open.wait_for(|is_open| *is_open)).await;
            if !opened.is_ok_and(|opened| opened.is_ok()) {
                return Err(Unavailable("earlier tenures are still being recovered".to_owned()));
            }
            store.call(request).await
        })
    }

    fn incarnation(&self) -> Option<Incarnation> {
        self.store.incarnation()
    }

    fn raise_version(&self, version: ClusterVersion) -> PendingRaise<'_> {
        self.store.raise_version(version)
    }

    fn health(&self) -> PendingHealth<'_> {
        self.store.health()
    }
}

async fn keep_warning() {
    loop {
        sleep(WARNING_INTERVAL).await;
        tracing::warn!("waiting for the store; after a loss or a restart, every shard must answer");
    }
}

/// Gives the completed succession, whose last earlier tenure is zero for a store that was just created.
async fn succeed(store: &dyn Store, incarnation: Incarnation) -> Succession {
    loop {
        let Reply::Succession(known) = ask(store, Request::Meta(MetaRequest::Succession)).await
        else {
            sleep(CHECK_INTERVAL).await;
            continue;
        };
        let next = match known.filter(|known| known.incarnation == incarnation) {
            Some(known) if known.is_complete => return known,
            Some(known) => {
                end_tenures_through(store, known.earlier).await;
                review_load(store, known).await;
                MetaRequest::CompleteSuccession(known)
            }
            // No tenure has that number, so this only asks.
            None => MetaRequest::BeginSuccession {
                incarnation,
                traces: end_tenures_through(store, Tenure(0)).await,
            },
        };
        ask(store, Request::Meta(next)).await;
    }
}

/// A shard may have lost some of it, even if it has ended. Once the succession is complete, this only
/// notes the cut of a standby that an earlier release promoted.
async fn review_load(store: &dyn Store, succession: Succession) {
    loop {
        let Ok(View { load, .. }) = current_view(store).await else {
            sleep(CHECK_INTERVAL).await;
            continue;
        };
        let Some(load) = load else { return };
        if succession.is_complete && !lacks_opening(&load) {
            return;
        }
        let is_ended_everywhere = load.is_standby() && has_every_load_ended(store).await;
        let status = Request::Meta(MetaRequest::Archive(ArchiveRequest::Status));
        let Reply::Archive(progress) = ask(store, status).await else {
            sleep(CHECK_INTERVAL).await;
            continue;
        };
        let Some(next) = after_going_back(&load, is_ended_everywhere, &progress.standby) else {
            return;
        };
        // Asked after the view, so that a worker which is late doubts nothing that came later.
        let now = ask(store, Request::Meta(MetaRequest::Succession)).await;
        if now != Reply::Succession(Some(succession)) {
            return;
        }
        let load = Box::new(Load { revision: load.revision + 1, ..next });
        ask(store, Request::Meta(MetaRequest::ReplaceLoad { load, tenures: 0, by: None })).await;
    }
}

async fn has_every_load_ended(store: &dyn Store) -> bool {
    let begin = |shard| ask(store, Request::Records(shard, RecordRequest::BeginLoad));
    join_all(store.layout().shards().map(begin)).await.iter().all(|reply| *reply == Reply::Done)
}

async fn end_tenures_through(store: &dyn Store, through: Tenure) -> Traces {
    let mut recovered = BTreeSet::new();
    let in_journals = loop {
        let traces =
            ask_for_traces(store, Request::Journal(through, JournalRequest::SealThrough)).await;
        let left = traces.untrimmed.difference(&recovered).copied();
        let chosen = left.choose_multiple(&mut rand::rng(), RECOVERIES_AT_ONCE_MAX);
        if chosen.is_empty() {
            break traces;
        }
        let recover =
            |tenure: &Tenure| settle(store, Redo::recovery(*tenure, store.layout().clone()));
        join_all(chosen.iter().map(recover)).await;
        recovered.extend(chosen);
    };
    let retire = |shard| Request::Records(shard, RecordRequest::RetireThrough(through));
    let retiring = store.layout().shards().map(|shard| ask_for_traces(store, retire(shard)));
    join_all(retiring).await.into_iter().fold(in_journals, Traces::merge)
}

async fn ask_for_traces(store: &dyn Store, request: Request) -> Traces {
    loop {
        if let Reply::Traces(traces) = ask(store, request.clone()).await {
            return traces;
        }
        sleep(CHECK_INTERVAL).await;
    }
}
