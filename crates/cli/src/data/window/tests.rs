use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(30);

/// The longest that any of 240 batches took, and all of them. They cross a link in turn.
async fn load(crossing: Duration, round_trip: Duration) -> (Duration, Duration) {
    let (window, link, began) = (Window::new(TIMEOUT), Mutex::new(()), Instant::now());
    let batch = [(String::new(), Value::from(vec![0; IMPORT_BYTES_MAX]))];
    let send = async |_| {
        let room = window.room_for(batch[0].1.len(), false).await;
        let turn = link.lock().await;
        sleep(crossing).await;
        drop(turn);
        sleep(round_trip).await;
        room.began.elapsed()
    };
    let times: Vec<_> = stream::iter(0..240).map(send).buffer_unordered(24).collect().await;
    (times.into_iter().max().unwrap(), began.elapsed())
}

#[tokio::test(start_paused = true)]
async fn no_batch_runs_out_of_time_behind_others_on_a_slow_link() {
    for crossing_ms in [300, 2000, 9000] {
        let (longest, _) = load(Duration::from_millis(crossing_ms), Duration::ZERO).await;
        assert!(longest < TIMEOUT / 3, "{longest:?}");
    }
}

/// How many of 240 batches are given up on, if each from the hundredth takes `crossing`.
async fn failures_once_slowed(crossing: Duration) -> usize {
    let (window, link) = (Window::new(TIMEOUT), Mutex::new(()));
    let batch = [(String::new(), Value::from(vec![0; IMPORT_BYTES_MAX]))];
    let cross = async |number| {
        let _turn = link.lock().await;
        sleep(if number < 100 { Duration::from_millis(20) } else { crossing }).await;
    };
    let late = |_| Error::Unknown(Problem::new(Code::Timeout, "too late"));
    let send = async |number| {
        window.send(&batch, async || timeout(TIMEOUT, cross(number)).await.map_err(late)).await
    };
    let sent: Vec<_> = stream::iter(0..240).map(send).buffer_unordered(24).collect().await;
    sent.iter().filter(|sent| sent.is_err()).count()
}

#[tokio::test(start_paused = true)]
async fn a_link_that_slows_abruptly_fails_no_batch_but_one_that_stops_does() {
    assert_eq!(failures_once_slowed(Duration::from_secs(4)).await, 0);
    assert_eq!(failures_once_slowed(TIMEOUT * 2).await, 140);
}

/// Sends 240 batches of `bytes`. From the hundredth on, each try takes a whole timeout and ends
/// with `code` if `fails`, given how many are in flight and the time since the first of them.
/// Gives how many were given up on, and when the last one ended.
async fn send_all(
    bytes: usize,
    code: Code,
    fails: impl Fn(usize, Duration) -> bool,
) -> (usize, Duration) {
    send_all_through(Window::new(TIMEOUT), bytes, code, fails).await
}

async fn send_all_through(
    window: Window,
    bytes: usize,
    code: Code,
    fails: impl Fn(usize, Duration) -> bool,
) -> (usize, Duration) {
    let (in_flight, slowed) = (Cell::new(0), OnceCell::new());
    let batch = [(String::new(), Value::from(vec![0; bytes]))];
    let attempt = async |number| {
        in_flight.update(|count| count + 1);
        sleep(Duration::from_millis(20)).await;
        let has_failed =
            number >= 100 && fails(in_flight.get(), slowed.get_or_init(Instant::now).elapsed());
        sleep(if has_failed { TIMEOUT } else { TIMEOUT / 6 * u32::from(number >= 100) }).await;
        in_flight.update(|count| count - 1);
        let error = if number % 2 == 0 { Error::Unknown } else { Error::Refused };
        if has_failed { Err(error(Problem::new(code, "too late"))) } else { Ok(()) }
    };
    let send = async |number| window.send(&batch, async || attempt(number).await).await;
    let sent: Vec<_> = stream::iter(0..240).map(send).buffered(24).collect().await;
    (sent.iter().filter(|sent| sent.is_err()).count(), slowed.get().unwrap().elapsed())
}

#[tokio::test(start_paused = true)]
async fn batches_that_crowd_each_other_out_so_that_none_gets_through_are_sent_by_themselves() {
    let (failures, _) = send_all(IMPORT_BYTES_MAX, Code::Timeout, |count, _| count > 1).await;
    assert_eq!(failures, 0);
}

#[tokio::test(start_paused = true)]
async fn batches_wait_for_workers_to_drain_those_that_were_crowded_out() {
    let is_draining = |_, since| since < 5 * TIMEOUT;
    for code in [Code::Timeout, Code::Overloaded] {
        assert_eq!(send_all(IMPORT_BYTES_MAX, code, is_draining).await.0, 0);
    }
}

fn showing_progress_for(time: Duration) -> Window {
    let began = Instant::now();
    let progress = move || async move { began.elapsed().min(time).as_secs() }.boxed_local();
    Window { progress: Box::new(progress), ..Window::new(TIMEOUT) }
}

#[tokio::test(start_paused = true)]
async fn batches_wait_for_workers_that_drain_very_slowly() {
    for code in [Code::Timeout, Code::Overloaded] {
        let (window, is_draining) =
            (showing_progress_for(12 * TIMEOUT), |_, since| since < 12 * TIMEOUT);
        assert_eq!(send_all_through(window, IMPORT_BYTES_MAX, code, is_draining).await.0, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn progress_that_stops_or_gets_no_batch_through_is_given_up_on() {
    for (lasting, timeouts) in [(12, 15), (u32::MAX, EXCUSED_MAX + 4)] {
        let window = showing_progress_for(lasting * TIMEOUT);
        let (failures, took) =
            send_all_through(window, IMPORT_BYTES_MAX, Code::Timeout, |_, _| true).await;
        assert!(failures == 140 && took < timeouts * TIMEOUT, "{failures} in {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_is_down_or_never_answers_is_given_up_on() {
    for (bytes, code, timeouts) in [
        (100, Code::Timeout, 3),
        (IMPORT_BYTES_MAX, Code::Unavailable, 3),
        (IMPORT_BYTES_MAX, Code::Timeout, 9),
    ] {
        let (failures, took) = send_all(bytes, code, |_, _| true).await;
        assert!(failures == 140 && took < timeouts * TIMEOUT, "{failures} in {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fast_link_is_soon_filled() {
    let (_, all) = load(Duration::ZERO, Duration::from_secs(1)).await;
    assert!(all < Duration::from_secs(20), "{all:?}, where a full window takes 10 s");
}
