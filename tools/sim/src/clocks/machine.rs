//! A machine's clocks, and the part of its worker that keeps time.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use leaseflow_engine::{Command, Host, Queues};
use leaseflow_machines::Meta;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::{Profile, Renewal};
use leaseflow_protocol::request::Answer;
use leaseflow_protocol::store::{Layout, MachineId, MetaRequest, Reply, Request};

const RENEWAL_INTERVAL_MS: u64 = 200;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Machine {
    pub wall_error_ms: i64,
    /// How long its steady clock has stood still in all, and how far it has leapt.
    pub lost_ms: u64,
    pub leapt_ms: u64,
    pub paused_until_ms: u64,
    /// Its clocks stand still during that pause.
    pub is_frozen: bool,
}

pub(super) struct Process {
    pub queues: Queues,
    pub unix_ms: Cell<u64>,
    pub steady_ms: Cell<u64>,
    pub call: RefCell<Option<Request>>,
    pub reply: RefCell<Option<Reply>>,
}

pub(super) struct Worker {
    pub process: Rc<Process>,
    pub tenure: Tenure,
    /// By the true time.
    pub begun_ms: u64,
    pub renewed_ms: u64,
    /// When its last reading of the time began, and when the one that is out did.
    pub read_ms: u64,
    asked_ms: u64,
    profile: Profile,
    task: Pin<Box<dyn Future<Output = ()>>>,
}

/// A new boot id. Nothing depends on which.
pub(super) fn boot() -> MachineId {
    static BOOTS: AtomicU64 = AtomicU64::new(1);
    MachineId(BOOTS.fetch_add(1, Ordering::Relaxed))
}

impl Worker {
    /// On a machine that has just booted.
    pub(super) fn new(index: usize) -> Self {
        Self::at(&index.to_string(), boot())
    }

    pub(super) fn at(address: &str, machine: MachineId) -> Self {
        let (unix_ms, steady_ms, call, reply) = Default::default();
        let queues = Queues::new(Layout::even(1));
        queues.place_on(machine);
        let profile = Profile {
            name: format!("worker-{address}"),
            url: String::new(),
            peer_address: address.to_owned(),
            lease_timeout_ms: 2000,
            program: Default::default(),
            zone: None,
        };
        let process = Rc::new(Process { queues, unix_ms, steady_ms, call, reply });
        let early = Rc::clone(&process);
        let task = Box::pin(async move { early.queues.keep_time(&*early).await });
        Self {
            process,
            tenure: Tenure(0),
            begun_ms: 0,
            renewed_ms: 0,
            read_ms: 0,
            asked_ms: 0,
            profile,
            task,
        }
    }

    pub(super) fn is_live(&self, meta: &Meta) -> bool {
        meta.view().live().any(|member| member.tenure == self.tenure)
    }

    /// Renews its tenure when that is due, or else begins another.
    pub(super) fn keep_tenure(&mut self, meta: &mut Meta, store_ms: u64, true_ms: u64) {
        if true_ms < self.renewed_ms + RENEWAL_INTERVAL_MS {
            return;
        }
        self.renewed_ms = true_ms;
        if self.is_live(meta) {
            let (serving, snapshot, silent, gone, stall) = Default::default();
            let (tenure, revision) = (self.tenure, meta.view().revision);
            let renewal = Renewal { tenure, revision, serving, snapshot, silent, gone, stall };
            meta.apply(MetaRequest::Renew(renewal), store_ms);
            return;
        }
        meta.apply(MetaRequest::Retire(self.tenure), store_ms);
        let begin = MetaRequest::Begin { profile: self.profile.clone(), nonce: true_ms };
        let Reply::Begun(tenure, view) = meta.apply(begin, store_ms) else { unreachable!() };
        let process = Rc::clone(&self.process);
        drop((process.call.take(), process.reply.take()));
        (self.tenure, self.begun_ms) = (tenure, true_ms);
        self.task = Box::pin(async move {
            process.queues.prepare_tenure(&*process, tenure, view.version).await;
            process.queues.keep_time(&*process).await;
        });
    }

    pub(super) fn poll(&mut self, machine: Machine, true_ms: u64) {
        self.process.unix_ms.set(true_ms.saturating_add_signed(machine.wall_error_ms));
        self.process.steady_ms.set(true_ms + machine.leapt_ms - machine.lost_ms - super::START_MS);
        let has_asked = self.process.call.borrow().is_some();
        if self.process.reply.borrow().is_some() {
            self.read_ms = self.asked_ms;
        }
        let _ = self.task.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        if !has_asked && self.process.call.borrow().is_some() {
            self.asked_ms = true_ms;
        }
    }
}

impl Host for Process {
    fn unix_ms(&self) -> u64 {
        self.unix_ms.get()
    }

    fn steady_ms(&self) -> u64 {
        self.steady_ms.get()
    }

    async fn perform(&self, _: Vec<Command>, _: u64, _: u32) -> Vec<Answer> {
        unreachable!("keeping time takes no engine")
    }

    async fn call_store(&self, request: Request) -> Option<Reply> {
        self.call.replace(Some(request));
        Some(poll_fn(|_| self.reply.take().map_or(Poll::Pending, Poll::Ready)).await)
    }

    async fn wait(&self, timeout_ms: Option<u64>, _: impl Fn() -> bool) {
        let end_ms = timeout_ms.map_or(u64::MAX, |timeout_ms| self.steady_ms() + timeout_ms);
        poll_fn(|_| if self.steady_ms() < end_ms { Poll::Pending } else { Poll::Ready(()) }).await;
    }

    fn wake(&self) {}
}
