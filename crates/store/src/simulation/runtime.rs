//! Tokio for openraft, without its two sources of chance.
//!
//! One is the random election timeout. The other is that tokio wakes the receivers
//! of a watch channel in a random order, which only an unstable flag can seed.

#![expect(clippy::disallowed_types, reason = "this is what takes their place")]

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use openraft::async_runtime::watch::{RecvError, SendError, Watch, WatchReceiver, WatchSender};
use openraft::{AsyncRuntime, TokioRuntime};
use rand_openraft::rngs::SmallRng;
use rand_openraft::{Rng, SeedableRng};
use tokio::sync::{Notify, watch};

thread_local! {
    /// Each simulation has a thread to itself.
    pub(super) static NEXT_SEED: Cell<u64> = const { Cell::new(0) };
    /// `None` on a thread that has no simulation.
    pub(super) static NEXT_NONCE_SEED: Cell<Option<u64>> = const { Cell::new(None) };
    /// How long work that would wait for a disk may take.
    pub(super) static BLOCKING_MS_MAX: Cell<u64> = const { Cell::new(0) };
}

#[derive(Debug)]
pub struct Seeded(TokioRuntime);

impl AsyncRuntime for Seeded {
    type JoinError = tokio::task::JoinError;
    type JoinHandle<T: Send + 'static> = tokio::task::JoinHandle<T>;
    type Sleep = tokio::time::Sleep;
    type Instant = openraft::TokioInstant;
    type TimeoutError = tokio::time::error::Elapsed;
    type Timeout<R, T: Future<Output = R> + Send> = tokio::time::Timeout<T>;
    type ThreadLocalRng = SmallRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = OrderedWatch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn thread_rng() -> SmallRng {
        SmallRng::seed_from_u64(NEXT_SEED.replace(NEXT_SEED.get().wrapping_add(1)))
    }

    fn spawn<T: Future<Output: Send> + Send + 'static>(task: T) -> Self::JoinHandle<T::Output> {
        tokio::spawn(task)
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        TokioRuntime::sleep(duration)
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        TokioRuntime::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R> + Send>(limit: Duration, work: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(limit, work)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        at: Self::Instant,
        work: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(at, work)
    }

    fn is_panic(error: &Self::JoinError) -> bool {
        error.is_panic()
    }

    fn new(threads: usize) -> Self {
        Self(TokioRuntime::new(threads))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, work: F) -> T {
        self.0.block_on(work)
    }
}

/// Keeps its value in tokio's channel, and wakes receivers in the order that they waited.
pub struct OrderedWatch;

pub struct Sender<T>(watch::Sender<T>, Arc<Notify>);

pub struct Receiver<T>(watch::Receiver<T>, Arc<Notify>);

impl Watch for OrderedWatch {
    type Sender<T: Send + Sync> = Sender<T>;
    type Receiver<T: Send + Sync> = Receiver<T>;
    type Ref<'a, T: Send + 'a> = watch::Ref<'a, T>;

    fn channel<T: Send + Sync>(value: T) -> (Sender<T>, Receiver<T>) {
        let sender = Sender(watch::Sender::new(value), Arc::default());
        let receiver = sender.subscribe();
        (sender, receiver)
    }
}

impl<T: Send + Sync> WatchSender<OrderedWatch, T> for Sender<T> {
    fn send(&self, value: T) -> Result<(), SendError<T>> {
        self.1.notify_waiters();
        self.0.send(value).map_err(|error| SendError(error.0))
    }

    fn send_if_modified<F: FnOnce(&mut T) -> bool>(&self, modify: F) -> bool {
        self.0.send_if_modified(modify).then(|| self.1.notify_waiters()).is_some()
    }

    fn borrow_watched(&self) -> watch::Ref<'_, T> {
        self.0.borrow()
    }

    fn subscribe(&self) -> Receiver<T> {
        Receiver(self.0.subscribe(), self.1.clone())
    }
}

impl<T: Send + Sync> WatchReceiver<OrderedWatch, T> for Receiver<T> {
    async fn changed(&mut self) -> Result<(), RecvError> {
        loop {
            match tokio::task::unconstrained(self.0.changed()).now_or_never() {
                Some(changed) => return changed.map_err(|_| RecvError(())),
                None => self.1.notified().await,
            }
        }
    }

    fn borrow_watched(&self) -> watch::Ref<'_, T> {
        self.0.borrow()
    }

    fn borrow_and_update(&mut self) -> watch::Ref<'_, T> {
        self.0.borrow_and_update()
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        self.1.notify_waiters();
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

/// Gives the result of work that is already done, and so may be out of date by then.
pub(crate) async fn slowly<T>(result: T) -> T {
    if BLOCKING_MS_MAX.get() > 0 && Seeded::thread_rng().next_u64().is_multiple_of(8) {
        let ms = Seeded::thread_rng().next_u64() % BLOCKING_MS_MAX.get();
        tokio::time::sleep(Duration::from_millis(ms)).await;
    }
    result
}

pub(crate) fn next_nonce() -> Option<u64> {
    let seed = NEXT_NONCE_SEED.get()?;
    NEXT_NONCE_SEED.set(Some(seed.wrapping_add(1)));
    Some(SmallRng::seed_from_u64(seed).next_u64())
}
