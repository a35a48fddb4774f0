//! Waiting for many calls at once, until one fails.
//!
//! Given more than 30, the `try_join_all` of `futures` looks at their results in order. A failure
//! then stays hidden for as long as any earlier call goes on, so `clippy.toml` forbids it.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::StreamExt;
use futures::future::{self, Join, Ready};
use futures::stream::FuturesUnordered;

/// Gives every result in order, or else the first error as soon as it happens.
pub fn all_or_first_error<T, E, Call: Future<Output = Result<T, E>>>(
    calls: impl IntoIterator<Item = Call>,
) -> AllOrFirstError<T, Call> {
    let numbered = |(place, call)| future::join(future::ready(place), call);
    let running: FuturesUnordered<_> = calls.into_iter().enumerate().map(numbered).collect();
    AllOrFirstError { results: (0..running.len()).map(|_| None).collect(), running }
}

/// What [`all_or_first_error`] gives. It borrows nothing of the iterator's.
#[must_use = "no call is made until this is polled"]
pub struct AllOrFirstError<T, Call: Future> {
    running: FuturesUnordered<Join<Ready<usize>, Call>>,
    results: Vec<Option<T>>,
}

impl<T, Call: Future> Unpin for AllOrFirstError<T, Call> {}

impl<T, E, Call: Future<Output = Result<T, E>>> Future for AllOrFirstError<T, Call> {
    type Output = Result<Vec<T>, E>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        while let Some((place, result)) = ready!(self.running.poll_next_unpin(context)) {
            self.results[place] = Some(result.inspect_err(|_| self.running.clear())?);
        }
        Poll::Ready(Ok(self.results.drain(..).flatten().collect()))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::channel::oneshot;

    use super::*;

    #[test]
    fn the_last_of_many_calls_fails_them_all_while_the_rest_go_on() {
        let (mut senders, calls): (Vec<_>, Vec<_>) =
            (0..100).map(|_| oneshot::channel::<()>()).unzip();
        senders.pop();
        assert_eq!(all_or_first_error(calls).now_or_never(), Some(Err(oneshot::Canceled)));
    }

    #[test]
    fn results_are_in_the_order_of_the_calls() {
        let (senders, calls): (Vec<_>, Vec<_>) = (0..100).map(|_| oneshot::channel()).unzip();
        let mut all = all_or_first_error(calls);
        for (place, sender) in senders.into_iter().enumerate().rev() {
            assert_eq!((&mut all).now_or_never(), None);
            sender.send(place).unwrap();
        }
        assert_eq!(all.now_or_never(), Some(Ok((0..100).collect())));
    }
}
