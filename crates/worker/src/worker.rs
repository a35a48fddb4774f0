//! Starting a worker, and stopping it.

use std::sync::Arc;
use std::time::Duration;
use std::{io, iter, mem};

use leaseflow_engine::{Counter, Queues, Redo};
use leaseflow_net::access::Keyring;
use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::store::{MetaRequest, Request, Store};
use tokio::net::TcpListener;
use tokio::runtime::{self, Handle, Runtime};
use tokio::sync::{mpsc, watch};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::admin::{deployments, overview};
use crate::archive::{indexing, keeper, scans};
use crate::clients::budget::Budget;
use crate::clients::limits::{ConcurrencyLimits, MemoryBudget, PATIENCE};
use crate::clients::preparing;
use crate::config::Config;

use crate::archive::holding::Holder;
use crate::driver::{event_loop, network, queues};
use crate::inbox::{Input, Report};
use crate::reads::records;
use crate::shell::Shell;
use crate::standby::{duties, guarding, looking, yielding};
use crate::stats::metrics::Metrics;
use crate::succession::Gate;
use crate::threads::nap::Nap;
use crate::threads::offload::{Offload, Stage};
use crate::threads::sandboxes::Sandboxes;
use crate::threads::tasks::Tasks;
use crate::uploads::Uploads;
use crate::{http, last_cut, peers};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// Other workers may never stop sending work, as when they are all leaving too.
const HAND_OVER_TIMEOUT: Duration = Duration::from_millis(1500);
/// With no work for this long, the others have taken the hot keys that they use.
const QUIET_MIN: Duration = Duration::from_millis(50);
const RESIGN_TIMEOUT: Duration = Duration::from_secs(1);

/// A running worker. Dropping it stops it as abruptly as a crash would.
pub struct Worker {
    pub(crate) shell: Arc<Shell>,
    profile: Profile,
    router: watch::Sender<http::Routes>,
    /// Those at the HTTP port, which outlast a shell.
    connections: Tasks,
    peer_listener: std::net::TcpListener,
    _threads: (Thread, Vec<Thread>),
}

/// A runtime with one thread. It can be dropped from a task, which a bare runtime cannot.
struct Thread(Option<Runtime>);

impl Thread {
    fn start(name: &str, before_parking: impl Fn() + Send + Sync + 'static) -> io::Result<Self> {
        let mut builder = runtime::Builder::new_multi_thread();
        builder.worker_threads(1).thread_name(name).on_thread_park(before_parking).enable_all();
        let runtime = builder.build()?;
        runtime.spawn(async { leaseflow_net::scheduling::be_prompt_alone() });
        Ok(Self(Some(runtime)))
    }

    fn handle(&self) -> Handle {
        self.0.as_ref().expect("it is there until it is dropped").handle().clone()
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Worker {
    /// Listens, and returns. The worker joins the cluster in the background,
    /// and answers `/healthz` and `/v1/status` even while the store is down.
    ///
    /// Its connections, and all else while it has little to do, run on the caller's runtime. That is
    /// fastest with a single thread, which `store`'s own tasks share.
    /// Workflows may run there too, and a thread that has run one takes no more signals.
    pub async fn start(config: Config, store: Arc<dyn Store>) -> io::Result<Self> {
        let (engine, nap) = (Thread::start("engine", || {})?, Nap::default());
        let start = |nap: Nap| Thread::start("intake", move || nap.take());
        let intake: Vec<_> = iter::repeat_n(nap.clone(), config.intake_threads())
            .map(start)
            .collect::<io::Result<_>>()?;
        let http_listener = TcpListener::from_std(leaseflow_net::bind(config.listen)?)?;
        let peer_listener = leaseflow_net::bind(config.peer_listen)?;
        let profile = config.profile(http_listener.local_addr()?, peer_listener.local_addr()?)?;
        let (connections, transport) = (Tasks::default(), config.transport.clone());
        let handles = intake.iter().map(Thread::handle).collect();
        let offload = Arc::new(Offload::new(engine.handle(), handles, nap, connections.clone()));
        let is_drained = watch::Sender::default();
        let shell =
            start_shell(config, store, None, &offload, &profile, &peer_listener, &is_drained)?;
        let (router, routers) = watch::channel(http::guarded_router(&shell));
        connections.spawn(http::serve(transport, offload, routers, is_drained, http_listener));
        Ok(Self { shell, profile, router, connections, peer_listener, _threads: (engine, intake) })
    }

    /// Forgets all that it knew, and joins `store` as a new worker would. Only its ports and its
    /// clients' HTTP connections are kept. Requests in progress are left unknown.
    pub fn start_afresh(&mut self, store: Arc<dyn Store>) -> io::Result<()> {
        let Shell { config, offload, is_drained, .. } = &*self.shell;
        let fresh = start_shell(
            config.clone(),
            store,
            Some(&self.shell),
            offload,
            &self.profile,
            &self.peer_listener,
            is_drained,
        )?;
        fresh.uploads.inherit(&self.shell.uploads);
        fresh.holder.inherit(&self.shell.holder);
        drop(self.router.send_replace(http::guarded_router(&fresh)));
        mem::replace(&mut self.shell, fresh).tasks.stop();
        Ok(())
    }

    /// Where clients reach it.
    pub fn url(&self) -> &str {
        &self.profile.url
    }

    /// Whether its present store has ever shown it the cluster.
    pub fn has_had_a_view(&self) -> bool {
        self.shell.standing.borrow().view.revision > 0
    }

    /// Waits until it has a tenure and serves the current deployment.
    pub async fn ready(&self) {
        drop(self.shell.standing.subscribe().wait_for(|standing| standing.ready).await);
    }

    /// Hands its hot keys to other workers, finishes the requests that it has, and ends
    /// its own tenure, so that nobody waits for its lease. Takes a few seconds at most, unless the
    /// archive is behind.
    pub async fn shutdown(self) {
        self.shutdown_within(DRAIN_TIMEOUT).await;
    }

    /// Like [`Worker::shutdown`], but gives requests and their answers this long.
    pub async fn shutdown_within(self, drain_timeout: Duration) {
        let (shell, deadline) = (self.shell.clone(), Instant::now() + drain_timeout);
        shell.tell_engine(Input::Leave);
        let (drained, _) = tokio::join!(
            timeout_at(deadline, shell.memory.drain()),
            timeout(HAND_OVER_TIMEOUT, fall_quiet(&shell)),
        );
        shell.refusals.release_all(&shell.metrics);
        if drained.is_err() {
            tracing::warn!("stopping with requests unanswered; their clients will retry");
        }
        let left = deadline.saturating_duration_since(Instant::now());
        last_cut::wait(&shell).await;
        let deadline = Instant::now() + left;
        // An engine that outlived its tenure would begin another.
        shell.tell_engine(Input::Stop);
        shell.inputs.closed().await;
        shell.is_drained.send_replace(true);
        let tenure = shell.standing.borrow().tenure;
        if let Some(tenure) = tenure {
            let resigning = async {
                shell.ask_store(Request::Meta(MetaRequest::Resign(tenure))).await;
                let layout = shell.store.layout().clone();
                records::settle(shell.store.as_ref(), Redo::recovery(tenure, layout)).await;
            };
            if timeout(RESIGN_TIMEOUT, resigning).await.is_err() {
                tracing::warn!(
                    "the store is slow to answer, so {tenure} is left for others to end"
                );
            }
        }
        if timeout_at(deadline, shell.is_drained.closed()).await.is_err() {
            tracing::warn!("stopping with answers that clients may not have read");
        }
        shell.tasks.stop();
        self.connections.stop();
        tokio::join!(shell.tasks.stopped(), self.connections.stopped());
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.shell.tasks.stop();
        self.connections.stop();
    }
}

/// Starts all that depends on the store.
fn start_shell(
    config: Config,
    store: Arc<dyn Store>,
    former: Option<&Shell>,
    offload: &Offload,
    profile: &Profile,
    peer_listener: &std::net::TcpListener,
    is_drained: &watch::Sender<bool>,
) -> io::Result<Arc<Shell>> {
    let peer_listener = TcpListener::from_std(peer_listener.try_clone()?)?;
    let (inputs, inbox) = mpsc::unbounded_channel();
    let (tasks, gate) = (Tasks::default(), Arc::new(Gate::new(store)));
    let queues = Arc::new(Queues::new(gate.layout().clone()));
    former.iter().for_each(|former| queues.inherit(&former.queues));
    queues.place_on(leaseflow_net::machine_id());
    if config.trust_clock {
        queues.trust_clock();
    }
    let keyring = match former {
        Some(former) => former.keyring.as_deref().map(Keyring::successor),
        None => config.transport.is_secured().then(Keyring::default),
    };
    let shell = Arc::new(Shell {
        trial_reporter: Default::default(),
        offload: Arc::new(offload.for_tasks(tasks.clone())),
        sandboxes: Arc::new(Sandboxes::new(config.intake_threads() + 2, config.executors, &queues)),
        queues,
        queued: Default::default(),
        uploads: Uploads::new(gate.clone(), config.is_drill),
        holder: Holder::new(),
        looks: former.map(|it| it.looks.clone()).unwrap_or_default(),
        queue_news: Default::default(),
        keyring: keyring.map(Arc::new),
        denials: Default::default(),
        config,
        store: gate.clone(),
        tasks,
        memory: MemoryBudget::new(),
        limits: ConcurrencyLimits::new(),
        peers: Default::default(),
        quotas: Default::default(),
        refusals: Default::default(),
        large_requests: Default::default(),
        backlog: Budget::new(PATIENCE),
        is_drained: is_drained.clone(),
        metrics: Metrics::new(),
        sample: watch::Sender::default(),
        standing: watch::Sender::default(),
        deployment: watch::Sender::default(),
        inputs,
    });
    let (network, outgoing) = mpsc::unbounded_channel();
    let driver = event_loop::start(shell.clone(), profile.clone(), inbox, network)?;
    shell.offload.spawn(Stage::Engine, Box::pin(driver));
    shell.tasks.spawn(gate.keep(shell.clone(), profile.clone()));
    shell.tasks.spawn(unconstrained(network::carry(shell.clone(), outgoing)));
    shell.tasks.spawn(keeper::keep(shell.clone()));
    shell.tasks.spawn(keeper::stand_by(shell.clone()));
    shell.tasks.spawn(scans::share(shell.clone()));
    shell.tasks.spawn(indexing::share(shell.clone()));
    shell.tasks.spawn(looking::keep(shell.clone()));
    shell.tasks.spawn(yielding::watch(shell.clone()));
    shell.tasks.spawn(guarding::tell_of_abandoned(shell.clone()));
    shell.tasks.spawn(duties::follow(shell.clone()));
    shell.tasks.spawn(deployments::follow(shell.clone()));
    shell.tasks.spawn(peers::serve(shell.clone(), peer_listener));
    shell.tasks.spawn(overview::keep_sampling(shell.clone()));
    shell.tasks.spawn(preparing::keep_preparing(shell.clone()));
    let refusing = shell.clone();
    shell.tasks.spawn(async move { refusing.refusals.keep_releasing(&refusing.metrics).await });
    queues::start(&shell);
    Ok(shell)
}

async fn fall_quiet(shell: &Shell) {
    let mut counted = None;
    while shell.standing.borrow().view.live().count() > 1 {
        let Report { stats, gauges, .. } = shell.report().await;
        let count =
            Some([Counter::Forwards, Counter::Finished, Counter::Sheds].map(|it| stats.get(it)));
        if mem::replace(&mut counted, count) == count && gauges.jobs == 0 {
            return;
        }
        sleep(QUIET_MIN).await;
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_machines::MemoryStore;
    use leaseflow_net::tls::{Authority, Transport};
    use leaseflow_protocol::store::{Layout, PendingReply, Unavailable};
    use parking_lot::Mutex;
    use socket2::SockRef;
    use tokio::sync::Notify;

    use super::*;

    /// Gives the tokens only while its flag is set.
    struct Withholding(Layout, Mutex<MemoryStore>, watch::Sender<bool>);

    impl Store for Withholding {
        fn layout(&self) -> &Layout {
            &self.0
        }

        fn call(&self, request: Request) -> PendingReply {
            if matches!(request, Request::Meta(MetaRequest::Tokens { .. })) && !*self.2.borrow() {
                return Box::pin(std::future::ready(Err(Unavailable("withheld".into()))));
            }
            Box::pin(std::future::ready(self.1.lock().apply(request, 0)))
        }
    }

    #[tokio::test]
    async fn a_peer_that_takes_connections_and_ignores_even_small_packets_is_unreachable() {
        let (layout, anywhere) = (Layout::even(1), "127.0.0.1:0".parse().unwrap());
        let memory = Mutex::new(MemoryStore::new(layout.clone()));
        let store = Arc::new(Withholding(layout, memory, watch::Sender::new(true)));
        let worker = Worker::start(Config::new("a", "1", anywhere, anywhere), store).await.unwrap();
        let mute = TcpListener::bind(anywhere).await.unwrap();
        let (address, verdict) = (mute.local_addr().unwrap().to_string(), Notify::new());
        let terms = peers::Terms { reply_bytes_max: 0, is_shared: true, is_doubted: true };
        tokio::select! {
            _ = peers::dial(&worker.shell, &address, terms, || verdict.notify_one()) => panic!("it ended"),
            verdict = timeout(Duration::from_secs(60), verdict.notified()) => verdict.unwrap(),
        }
        for is_narrow in [false, true] {
            let (caller, _) = mute.accept().await.unwrap();
            assert_eq!(SockRef::from(&caller).tcp_mss().unwrap() <= 536, is_narrow);
        }
    }

    #[tokio::test]
    async fn a_worker_that_cannot_check_tokens_is_not_ready() {
        let (dir, layout) = (tempfile::tempdir().unwrap(), Layout::even(1));
        let (authority, anywhere) = (Authority::at(dir.path()), "127.0.0.1:0".parse().unwrap());
        authority.issue("a", &[], 1).unwrap();
        let mut config = Config::new("a", "1", anywhere, anywhere);
        config.transport = Transport::secured(&authority.node_dir("a")).unwrap();
        let memory = Mutex::new(MemoryStore::new(layout.clone()));
        let store = Arc::new(Withholding(layout, memory, watch::Sender::new(false)));
        let worker = Worker::start(config, store.clone()).await.unwrap();
        worker.ready().await;
        assert_eq!(worker.shell.reason_not_ready(), Some("waiting for the store"));
        store.2.send_replace(true);
        while worker.shell.reason_not_ready().is_some() {
            sleep(QUIET_MIN).await;
        }
    }
}
