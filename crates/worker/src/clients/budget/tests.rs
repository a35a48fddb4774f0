use futures::FutureExt;
use leaseflow_net::access::Caller;

use super::*;

const CEILING: usize = 10;

/// Only a loan that a test dates back to zero has stalled.
fn budget() -> Arc<Budget> {
    Budget::new(Duration::from_millis(u64::MAX))
}

fn stranger(host: u8) -> Arc<Connection> {
    Connection::new([10, 0, 0, host].into())
}

fn client(host: u8) -> Arc<Connection> {
    let connection = stranger(host);
    connection.note_call(&Caller::default());
    connection
}

fn borrow(budget: &Arc<Budget>, connection: &Arc<Connection>, amount: usize) -> Option<Loan> {
    let mut loan = budget.lend(connection, Purpose::Receiving);
    loan.resize(amount, CEILING).then_some(loan)
}

fn stalled(loan: Option<Loan>) -> Loan {
    loan.inspect(|loan| loan.terms.moved_ms.store(0, Relaxed)).unwrap()
}

fn is_recalled(loan: &Loan) -> bool {
    loan.recalled().now_or_never().is_some()
}

#[test]
fn a_loan_that_trickles_is_recalled_only_for_want_of_room_and_one_that_moves_is_not() {
    let (budget, ann) = (budget(), client(1));
    let [mut trickling, mut moving] = [4, 4].map(|amount| stalled(borrow(&budget, &ann, amount)));
    trickling.advance(1);
    moving.advance(STRIDE_BYTES);
    let fitting = borrow(&budget, &ann, 2).unwrap();
    assert!(!is_recalled(&trickling));
    let reservation = budget.reserve(3, CEILING, None).unwrap();
    assert!(is_recalled(&trickling) && !trickling.resize(1, CEILING));
    assert!(borrow(&budget, &ann, 2).is_none() && !is_recalled(&moving));
    drop((trickling, moving, fitting, reservation));
    assert_eq!(budget.used(), 0);
}

#[test]
fn a_client_that_has_over_half_makes_way_for_another_and_not_another_for_it() {
    let (budget, ann) = (budget(), client(1));
    let modest = stalled(borrow(&budget, &client(2), 1));
    let greedy = [(); 9].map(|()| borrow(&budget, &ann, 1).unwrap());
    assert!(borrow(&budget, &ann, 1).is_none() && borrow(&budget, &stranger(1), 1).is_none());
    let others = Vec::from_iter(std::iter::from_fn(|| borrow(&budget, &client(3), 1)).take(4));
    assert_eq!((others.len(), greedy.iter().filter(|it| is_recalled(it)).count()), (4, 4));
    assert!(!is_recalled(&modest));
}

#[test]
fn a_stream_that_is_being_read_keeps_its_loan_however_large() {
    let budget = budget();
    let mut stream = budget.lend(&client(1), Purpose::Stream);
    assert!(stream.resize(CEILING, CEILING) && borrow(&budget, &client(2), 1).is_none());
}

#[test]
fn strangers_make_way_first() {
    let budget = budget();
    let loans = [client(1), stranger(2)].map(|it| stalled(borrow(&budget, &it, 5)));
    assert!(borrow(&budget, &stranger(3), 1).is_some());
    assert_eq!(loans.each_ref().map(is_recalled), [false, true]);
}
