//! One of the world's workers as the [`Host`] of its queues. Its loops run only when a script calls
//! them, and the world moves on while they wait.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::mem;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use leaseflow_protocol::Id;
use leaseflow_protocol::expiry::StoreTime;
use leaseflow_protocol::request::{Answer, Code, Operation, Outcome, Problem};
use leaseflow_protocol::store::{Reply, Request};

use super::world::World;
use crate::config::TICK_MS;
use crate::layers::queues::QueueStep;
use crate::{Command, Host, Queues};

pub(super) struct Worker<'a> {
    pub world: &'a RefCell<World>,
    index: usize,
    pub queues: Queues,
    pub clock_error_ms: Cell<i64>,
    /// How far its steady clock has leapt, or fallen behind in a standstill.
    pub steady_error_ms: Cell<i64>,
    /// How long a batch of timers takes to find its keys, each time that it is tried.
    pub timers_need_ms: Cell<u32>,
    /// Its timers get the lag that a worker's intake gives them, and run when the time is known.
    pub dates_timers: Cell<bool>,
    /// How long the store's replies take to be seen, as at a worker that is paused.
    pub reply_delay_ms: Cell<u64>,
    /// A step with more keys than this cannot gather them in its time.
    pub step_keys_max: Cell<Option<usize>>,
    /// How long a step takes for each of its keys.
    pub step_key_ms: Cell<u64>,
    /// Its links take effect, but seem to have timed out.
    pub misses_link_replies: Cell<bool>,
    /// A loop goes back to the script before a sleep of this length, so each poll is one pass.
    pub yields_at_ms: Cell<u64>,
}

pub(super) fn workers(world: &RefCell<World>) -> [Worker<'_>; 3] {
    [0, 1, 2].map(|index| Worker {
        world,
        index,
        queues: Queues::new(world.borrow().layout().clone()),
        clock_error_ms: Cell::new(0),
        steady_error_ms: Cell::new(0),
        timers_need_ms: Cell::new(0),
        dates_timers: Cell::new(false),
        reply_delay_ms: Cell::new(0),
        step_keys_max: Cell::new(None),
        step_key_ms: Cell::new(0),
        misses_link_replies: Cell::new(false),
        yields_at_ms: Cell::new(u64::MAX),
    })
}

pub(super) fn finish<T>(work: impl Future<Output = T>) -> T {
    match pin!(work).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => unreachable!("this host never keeps a future waiting"),
    }
}

impl Worker<'_> {
    /// An id that is first sent now.
    pub(super) fn id(&self, name: &str) -> Id {
        Id { name: name.into(), first_sent_ms: Some(self.unix_ms()) }
    }

    /// Whatever it posts is in its queue afterwards.
    pub(super) fn ask(&self, operation: Operation) -> Answer {
        let answer = finish(self.perform(vec![operation.into()], self.unix_ms(), 10_000)).remove(0);
        self.observe();
        finish(self.queues.flush(self));
        answer
    }

    #[track_caller]
    pub(super) fn commit(&self, workflow: &str, arguments: &[&str], id: Option<&str>) -> Vec<u64> {
        let arguments = serde_json::to_vec(arguments).unwrap().into();
        let id = id.map(|name| self.id(name));
        match self.ask(Operation::Run { workflow: workflow.into(), arguments, id }) {
            Answer::Decided { outcome: Outcome::Committed { result }, .. } => {
                serde_json::from_slice(&result).unwrap()
            }
            other => panic!("expected a commit, not {other:?}"),
        }
    }

    pub(super) fn observe(&self) {
        self.queues.observe(self.world.borrow_mut().engine(self.index));
    }

    /// Moves both of its clocks, so that it cannot tell.
    pub(super) fn shift_clocks(&self, by_ms: i64) {
        self.clock_error_ms.update(|it| it + by_ms);
        self.steady_error_ms.update(|it| it + by_ms);
    }

    pub(super) fn pass(&self, duration_ms: u64) {
        self.world.borrow_mut().wait(duration_ms);
    }
}

impl Host for Worker<'_> {
    fn unix_ms(&self) -> u64 {
        self.world.borrow().now_ms.saturating_add_signed(self.clock_error_ms.get())
    }

    fn steady_ms(&self) -> u64 {
        self.world.borrow().now_ms.saturating_add_signed(self.steady_error_ms.get())
    }

    async fn perform(&self, commands: Vec<Command>, unix_ms: u64, timeout_ms: u32) -> Vec<Answer> {
        let world = &mut *self.world.borrow_mut();
        if let Some(Command::Timer(..)) = commands.first() {
            if self.dates_timers.get() {
                world.lag = self.queues.clock_lag(unix_ms, world.now_ms);
                world.store_time = StoreTime::at(world.now_ms);
            }
            world.wait(self.timers_need_ms.get().min(timeout_ms).into());
            if self.timers_need_ms.get() > timeout_ms {
                return vec![Answer::Unknown(Problem::new(Code::Timeout, "")); commands.len()];
            }
        }
        if let [Command::Queue(step)] = &commands[..] {
            let keys = QueueStep::decode(step).unwrap().keys().len();
            world.wait(keys as u64 * self.step_key_ms.get());
            if self.step_keys_max.get().is_some_and(|max| keys > max) {
                return vec![Answer::Unknown(Problem::new(Code::Timeout, ""))];
            }
        }
        let is_link = |command: &Command| matches!(command, Command::Queue(it) if matches!(QueueStep::decode(it), Some(QueueStep::Link { .. })));
        let is_missed = self.misses_link_replies.get() && commands.iter().all(is_link);
        let submit = |command| world.submit_at(self.index, command, unix_ms, timeout_ms);
        let tickets: Vec<_> = commands.into_iter().map(submit).collect();
        world.settle();
        while tickets.iter().any(|ticket| world.answer(*ticket).is_none()) {
            world.wait(TICK_MS);
        }
        self.queues.observe(world.engine(self.index));
        if is_missed {
            return vec![Answer::Unknown(Problem::new(Code::Timeout, "")); tickets.len()];
        }
        tickets.into_iter().filter_map(|ticket| world.answer(ticket).cloned()).collect()
    }

    async fn call_store(&self, request: Request) -> Option<Reply> {
        let reply = self.world.borrow_mut().ask(request);
        self.pass(self.reply_delay_ms.get());
        Some(reply)
    }

    async fn wait(&self, timeout_ms: Option<u64>, _: impl Fn() -> bool) {
        let timeout_ms = timeout_ms.expect("no script waits for ever");
        let mut yields = timeout_ms >= self.yields_at_ms.get();
        poll_fn(|_| if mem::take(&mut yields) { Poll::Pending } else { Poll::Ready(()) }).await;
        self.pass(timeout_ms);
    }

    fn wake(&self) {}
}
