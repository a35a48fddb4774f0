//! A thread that takes over another's duty while that one is held up, as Go's `sysmon` does.
//!
//! Handing short work to another thread costs more than doing it. But how long user code will take
//! is known only afterwards. So a thread does such work itself, and meanwhile *lends* its duty. If
//! the loan lasts, the stand-in takes the duty's turns until it ends. Until then it costs no wake-up.

use std::io;
use std::sync::{Arc, Weak};
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::threads::tasks::spawn_thread;

/// A loan is taken up after one or two of these.
const WATCH_INTERVAL: Duration = Duration::from_millis(2);
const TURN_INTERVAL: Duration = Duration::from_micros(200);
/// With no loan to watch, it wakes only to see whether it is still wanted.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct StandIn<T> {
    loan: Arc<Mutex<Loan<T>>>,
    thread: Thread,
}

struct Loan<T> {
    number: u64,
    duty: Option<T>,
}

impl<T: Send + 'static> StandIn<T> {
    pub(crate) fn start(take_turn: fn(&mut T)) -> io::Result<Self> {
        let loan = Arc::new(Mutex::new(Loan { number: 0, duty: None }));
        let (watched, runtime) = (Arc::downgrade(&loan), Handle::try_current());
        let stand_in = move || {
            // A turn may start a task, such as an upload.
            let _entered = runtime.as_ref().map(Handle::enter);
            watch(&watched, take_turn);
        };
        let thread = spawn_thread("stand-in", stand_in)?.thread().clone();
        Ok(Self { loan, thread })
    }

    /// Does `work`, and then has `duty` back, once any turn that is being taken is over.
    pub(crate) fn lend<R>(&self, duty: T, work: impl FnOnce() -> R) -> (T, R) {
        let mut loan = self.loan.lock();
        *loan = Loan { number: loan.number + 1, duty: Some(duty) };
        drop(loan);
        self.thread.unpark();
        let result = work();
        (self.loan.lock().duty.take().expect("only its lender takes it"), result)
    }
}

fn watch<T>(loan: &Weak<Mutex<Loan<T>>>, take_turn: fn(&mut T)) {
    let mut seen = 0;
    while let Some(shared) = loan.upgrade() {
        let mut loan = shared.lock();
        let is_new = std::mem::replace(&mut seen, loan.number) != seen;
        let has_stood_in = loan.duty.as_mut().filter(|_| !is_new).map(take_turn).is_some();
        // Fairly, or turns that follow each other closely could keep the lender out.
        parking_lot::MutexGuard::unlock_fair(loan);
        match (is_new, has_stood_in) {
            (true, _) => thread::sleep(WATCH_INTERVAL),
            (_, true) => thread::sleep(TURN_INTERVAL),
            _ => thread::park_timeout(IDLE_INTERVAL),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};

    use super::*;

    #[tokio::test]
    async fn a_turn_can_start_a_task() {
        let tell = |duty: &mut Sender<bool>| duty.send(Handle::try_current().is_ok()).unwrap();
        let (stand_in, (duty, turns)) = (StandIn::start(tell).unwrap(), channel());
        assert_eq!(stand_in.lend(duty, || turns.recv()).1, Ok(true));
    }

    #[test]
    fn turns_are_taken_for_as_long_as_the_lender_is_held_up() {
        let stand_in = StandIn::start(|duty: &mut Sender<()>| duty.send(()).unwrap()).unwrap();
        let (mut duty, turns) = channel();
        for _ in 0..2 {
            let three_turns = || (0..3).try_for_each(|_| turns.recv_timeout(60 * IDLE_INTERVAL));
            let waited;
            (duty, waited) = stand_in.lend(duty, three_turns);
            assert_eq!(waited, Ok(()));
            turns.try_iter().for_each(drop);
        }
    }
}
