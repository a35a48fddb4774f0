//! Reading every key as it was at one consistent snapshot, while commits go on.
//!
//! A task of its own holds the snapshot open. It lets go when the reader is dropped
//! or stalls, and the membership service does if this worker dies. What was read counts only
//! if the snapshot is still open afterwards, so a scan ends by checking that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{self, BoxFuture, Shared};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use leaseflow_engine::{Split, Walk};
use leaseflow_protocol::access::TokenList;
use leaseflow_protocol::feed::Share;
use leaseflow_protocol::membership::{DeploymentId, SnapshotStatus, View};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Shard, Store};
use leaseflow_protocol::{AfterImage, Key, Record, SnapshotEpoch, Space, Value};
use tokio::sync::{Mutex, OwnedSemaphorePermit, watch};
use tokio::time::{sleep, timeout};

use crate::admin::deployments;
use crate::reads::catching_up::catch_up;
use crate::reads::outage::Watched;
use crate::reads::records;
use crate::reads::scan_range::{RANGES_MAX, ScanRange};
use crate::shell::{Shell, ask, current_view, misfit};
use crate::stats::sample::Sample;

const ENTRY_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Well within the time that the membership service holds a snapshot for.
const HOLD_INTERVAL: Duration = Duration::from_millis(500);
/// A client that takes no page for this long loses its snapshot, if another wants one.
const IDLE_STALLED: Duration = Duration::from_secs(5);
/// And after this long even if none does.
const IDLE_MAX: Duration = Duration::from_secs(600);
pub(crate) const OUTAGE_MAX: Duration = Duration::from_secs(30);
/// Each is a reply to a scan, of about a mebibyte at most.
const REPLIES_AT_ONCE_MAX: usize = 16;
/// A worker with more requests a second than this reads one page of a shard at a time.
const QUIET_RATE_MAX: f64 = 100.0;
/// Pages of collections in one round of reads, which usually come to half a mebibyte.
const PAGES_AT_ONCE_MAX: usize = 256;

/// Names, and the values that they had at the snapshot.
pub(crate) type Pairs = Vec<(String, Value)>;

/// Who reads a snapshot, and how much of it.
#[derive(Clone, Copy)]
pub(crate) struct Reader {
    /// Readers that have the same one hold the same snapshot open.
    pub(crate) nonce: u64,
    /// The shards that it reads, if others read the rest. It then lets the snapshot lapse.
    pub(crate) share: Option<Share>,
}

impl Reader {
    pub(crate) fn alone() -> Self {
        Self { nonce: rand::random(), share: None }
    }
}

/// An open snapshot.
pub(crate) struct Snapshot {
    store: Arc<Watched>,
    share: Option<Share>,
    /// Ends once every write from before it is in the records.
    write_back: Shared<BoxFuture<'static, Result<(), Problem>>>,
    pub(crate) epoch: SnapshotEpoch,
    standing: watch::Receiver<SnapshotStatus>,
    /// Since when it has been waiting for its client, rather than for the store.
    idle_since: watch::Sender<Option<Instant>>,
    sample: watch::Receiver<Option<Arc<Sample>>>,
}

impl Snapshot {
    /// Waits for any other reader, then for every worker. The caller bounds the wait.
    pub(crate) async fn take(
        shell: Arc<Shell>,
        reader: Reader,
        permit: OwnedSemaphorePermit,
    ) -> Result<Arc<Self>, Problem> {
        let (reporter, mut standing) = watch::channel(SnapshotStatus::Queued);
        let (idle_since, watcher) = watch::channel(None);
        shell.tasks.spawn(hold(shell.clone(), reader, reporter, watcher, permit));
        let epoch = loop {
            standing.changed().await.map_err(|_| lost())?;
            if let SnapshotStatus::Entered(epoch) = *standing.borrow() {
                break epoch;
            }
        };
        let store = Arc::new(Watched::new(shell.store.clone()));
        let (target, share, sample) = (store.clone(), reader.share, shell.sample.subscribe());
        let write_back = async move { catch_up(&shell, target.as_ref()).await.map(drop) };
        let write_back = write_back.boxed().shared();
        Ok(Arc::new(Self { store, share, write_back, epoch, standing, idle_since, sample }))
    }

    /// Waits until it can be read. The caller bounds the wait, and may leave it to the scan.
    pub(crate) async fn written_back(&self) -> Result<(), Problem> {
        self.write_back.clone().await
    }

    /// For how long its calls to the store have all failed.
    pub(crate) fn outage(&self) -> Duration {
        self.store.outage()
    }

    /// That of the current deployment.
    pub(crate) async fn code(&self) -> Result<Option<Value>, Problem> {
        match self.unless_down(current_view(&*self.store)).await?.deployment {
            DeploymentId(0) => Ok(None),
            id => self.unless_down(deployments::code_of(&*self.store, id)).await.map(Some),
        }
    }

    /// The access tokens as they are now.
    pub(crate) async fn tokens(&self) -> Result<TokenList, Problem> {
        let request = Request::Meta(MetaRequest::Tokens { known: None });
        let reply = self.unless_down(ask(&*self.store, request).map(Ok)).await?;
        if let Reply::Tokens(tokens) = reply { Ok(tokens) } else { Err(misfit()) }
    }

    /// Every key that begins with `prefix`, and had a value. A range's next page is read only
    /// when its last has been taken.
    pub(crate) fn scan(self: Arc<Self>, prefix: Key) -> impl Stream<Item = Result<Pairs, Problem>> {
        let (shards, share) = (self.store.layout().shards(), self.share);
        let is_own = |shard: &Shard| share.is_none_or(|it| it.has_number(shard.0.into()));
        let shards = Vec::from_iter(shards.filter(is_own));
        let ranges = (REPLIES_AT_ONCE_MAX / shards.len().max(1)).clamp(1, RANGES_MAX);
        let pages_of = move |shard| {
            let whole = ScanRange::to_end(shard, prefix.clone(), None);
            self.clone().scan_shard(whole, ranges).try_flatten_stream().boxed()
        };
        stream::iter(shards).flat_map_unordered(REPLIES_AT_ONCE_MAX, pages_of)
    }

    /// The same for users' keys, with the leaves of their collections under those keys' names.
    pub(crate) fn scan_with_leaves(
        self: Arc<Self>,
        prefix: &str,
    ) -> impl Stream<Item = Result<Pairs, Problem>> + use<> {
        let with_leaves = |snapshot: Arc<Self>, pairs: Pairs| {
            let leaves = stream::try_unfold((snapshot, Walk::below(&pairs)), Self::next_leaves);
            stream::iter([Ok(pairs)]).chain(leaves)
        };
        let keys = self.clone().scan(Key::user(prefix));
        keys.map_ok(move |pairs| with_leaves(self.clone(), pairs)).try_flatten()
    }

    async fn next_leaves(
        (snapshot, mut walk): (Arc<Self>, Walk),
    ) -> Result<Option<(Pairs, (Arc<Self>, Walk))>, Problem> {
        let wanted = Vec::from_iter(walk.wanted().take(PAGES_AT_ONCE_MAX));
        if wanted.is_empty() {
            return Ok(None);
        }
        let records = snapshot.unless_down(records::read_all(&*snapshot.store, &wanted)).await?;
        let page = |key| records.get(key)?.value_at(snapshot.epoch).cloned();
        let leaves = walk.take(wanted.iter().map(page).collect());
        Ok(Some((leaves, (snapshot, walk))))
    }

    /// Hands `pages` to a client, and notes how long that takes to come back for each.
    ///
    /// A page may take long, and any number may be empty. So `heartbeat` fills each `silence_max`,
    /// or the client could not tell a scan from a worker that has frozen.
    pub(crate) fn serve<T: Clone>(
        self: Arc<Self>,
        pages: impl Stream<Item = Result<Vec<T>, Problem>>,
        (heartbeat, silence_max): (T, Duration),
    ) -> impl Stream<Item = Result<Vec<T>, Problem>> {
        let pages = Box::pin(pages.try_filter(|page| future::ready(!page.is_empty())));
        stream::unfold((self, pages), move |(snapshot, mut pages)| {
            let heartbeat = heartbeat.clone();
            async move {
                snapshot.idle_since.send_replace(None);
                let page = timeout(silence_max, pages.next()).await;
                snapshot.idle_since.send_replace(Some(Instant::now()));
                Some((page.unwrap_or_else(|_| Some(Ok(vec![heartbeat])))?, (snapshot, pages)))
            }
        })
    }

    async fn scan_shard(
        self: Arc<Self>,
        mut whole: ScanRange,
        ranges: usize,
    ) -> Result<impl Stream<Item = Result<Pairs, Problem>>, Problem> {
        let first = self.unless_down(self.page(&mut whole)).await?;
        let (ranges, turn) = (whole.split(&*self.store, ranges), Arc::new(Mutex::new(())));
        let pages_of = move |range| self.clone().scan_range(range, turn.clone()).boxed();
        Ok(stream::iter([Ok(first)]).chain(stream::select_all(ranges.into_iter().map(pages_of))))
    }

    fn scan_range(
        self: Arc<Self>,
        range: ScanRange,
        turn: Arc<Mutex<()>>,
    ) -> impl Stream<Item = Result<Pairs, Problem>> {
        stream::try_unfold((self, range, turn), |(snapshot, mut range, turn)| async move {
            if range.next.is_none() {
                return Ok(None);
            }
            let held = if snapshot.is_worker_quiet() { None } else { Some(turn.lock().await) };
            let pairs = snapshot.unless_down(snapshot.page(&mut range)).await?;
            drop(held);
            Ok(Some((pairs, (snapshot, range, turn))))
        })
    }

    fn is_worker_quiet(&self) -> bool {
        let rate = |it: &Sample| it.vitals.answers_per_second.max(it.vitals.runs_per_second);
        self.sample.borrow().as_deref().is_some_and(|sample| rate(sample) <= QUIET_RATE_MAX)
    }

    /// Whether this worker has stopped holding it open, and so has given its permit back.
    pub(crate) fn is_let_go(&self) -> bool {
        self.standing.has_changed().is_err()
    }

    /// Fails unless all that has been read so far was of the snapshot. Gives the latest view.
    pub(crate) async fn confirm(&self) -> Result<View, Problem> {
        let view = self.unless_down(current_view(&*self.store)).await?;
        view.check_is_not_replaced()?;
        if view.has_snapshot_ended(self.epoch) { Err(lost()) } else { Ok(view) }
    }

    async fn page(&self, range: &mut ScanRange) -> Result<Pairs, Problem> {
        self.written_back().await?;
        // Only to fail early: it is `confirm` that decides.
        self.standing.has_changed().map_err(|_| lost())?;
        let images = range.read(&*self.store).await?;
        let mut pairs = Pairs::with_capacity(images.len());
        for AfterImage { key, record } in images {
            let Some(value) = record.value_at(self.epoch) else { continue };
            let value = match (key.space() == Space::User).then(|| Split::decode(value)).flatten() {
                Some(split) => {
                    let value_of = |escrow: Record| escrow.value_at(self.epoch).cloned();
                    records::total(&*self.store, (key.name(), &split), value_of).await?
                }
                None => value.clone(),
            };
            pairs.push((key.name().to_owned(), value));
        }
        Ok(pairs)
    }

    async fn unless_down<T>(
        &self,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let down = || Err(Problem::new(Code::Timeout, "the store stopped answering during a scan"));
        self.store.unless_down(OUTAGE_MAX, work).await.unwrap_or_else(down)
    }
}

/// Tells the reader how its snapshot stands, until that is lost or no longer wanted.
async fn hold(
    shell: Arc<Shell>,
    Reader { nonce, share }: Reader,
    reporter: watch::Sender<SnapshotStatus>,
    idle_since: watch::Receiver<Option<Instant>>,
    _permit: OwnedSemaphorePermit,
) {
    let idle = || idle_since.borrow().map_or(Duration::ZERO, |since| since.elapsed());
    let holding = async {
        while idle() < IDLE_MAX {
            let request = MetaRequest::HoldSnapshot { nonce, is_stalled: idle() >= IDLE_STALLED };
            let Reply::Snapshot(standing) = shell.ask_store(Request::Meta(request)).await else {
                break;
            };
            let interval = match (reporter.send_replace(standing), standing) {
                (_, SnapshotStatus::Ended) => break,
                // It lapsed, and others have had the turn since.
                (SnapshotStatus::Entered(epoch), _)
                    if standing != SnapshotStatus::Entered(epoch) =>
                {
                    break;
                }
                (_, SnapshotStatus::Entered(_)) => HOLD_INTERVAL,
                _ => ENTRY_POLL_INTERVAL,
            };
            sleep(interval).await;
        }
    };
    tokio::select! {
        () = holding => {}
        () = reporter.closed() => {}
    }
    drop(reporter);
    if share.is_none() {
        // If this is lost, the next reader only waits a few seconds longer.
        shell.store.call(Request::Meta(MetaRequest::EndSnapshot { nonce })).await.ok();
    }
}

pub(crate) fn lost() -> Problem {
    Problem::new(Code::Unavailable, "the snapshot ended before it had been read; try again")
}
