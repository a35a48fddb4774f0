//! Where an answer goes.

use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::Answer;

/// A queue that the answers to many requests share, which costs far less than a future for each.
/// Clones are the same queue.
#[derive(Clone, Default)]
pub struct Completions(Arc<Queue>);

#[derive(Default)]
struct Queue {
    answers: Mutex<Vec<(usize, Answer)>>,
    has_some: Notify,
}

impl Completions {
    /// Waits for an answer, and replaces `answers` with all that have come, each beside its
    /// request's tag. Cancelling the wait loses nothing.
    pub async fn take(&self, answers: &mut Vec<(usize, Answer)>) {
        answers.clear();
        loop {
            mem::swap(&mut *self.0.answers.lock(), answers);
            if !answers.is_empty() {
                return;
            }
            self.0.has_some.notified().await;
        }
    }
}

pub(crate) enum Recipient {
    Callback(Box<dyn FnOnce(Answer) + Send>),
    Future(oneshot::Sender<Answer>),
    Queue(Completions, usize),
}

impl Recipient {
    pub(crate) fn give(self, answer: Answer) {
        match self {
            Self::Callback(on_answer) => on_answer(answer),
            Self::Future(sender) => drop(sender.send(answer)),
            Self::Queue(Completions(queue), tag) => {
                let mut answers = queue.answers.lock();
                answers.push((tag, answer));
                if answers.len() == 1 {
                    queue.has_some.notify_one();
                }
            }
        }
    }
}
