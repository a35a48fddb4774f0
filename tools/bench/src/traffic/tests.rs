//! The traffic has the shape that the benchmark promises.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use super::*;
use crate::job::{CITY_COUNT, Kind, Population, Ride};

const WORKERS: usize = 8;
const RATE: f64 = 50_000.0;

fn population() -> Population {
    // As many as transfers at that rate touch in the event's two seconds.
    Population::at_scale(1.0).with_savings(4 * RATE as u32)
}

/// Six seconds, with an event in the middle two, as three senders draw it.
fn arrivals(source: Source, shape: Shape, worker_count: usize) -> Vec<Arrival> {
    let (streams, patience) = (vec![Stream::constant(source, RATE)], Duration::ZERO);
    let plan = Plan {
        warm_up_s: 1,
        length_s: 5,
        streams,
        shape,
        event_s: 1..3,
        patience,
        busy_s: 0..0,
        is_loss_known: Arc::new(true.into()),
    };
    let traffic = Arc::new(Traffic::new(plan, population(), worker_count));
    let schedule = |index| Schedule::new(traffic.clone(), Share { index, count: 3 }, index as u64);
    let mut arrivals: Vec<_> = (0..3).flat_map(schedule).collect();
    arrivals.sort_by_key(|arrival| arrival.due);
    arrivals
}

fn ride(arrival: &Arrival) -> &Ride {
    let Request::Settle(ride) = &arrival.request else { panic!("{arrival:?} is no ride") };
    ride
}

fn share<T>(items: &[T], condition: impl Fn(&T) -> bool) -> f64 {
    items.iter().filter(|item| condition(item)).count() as f64 / items.len() as f64
}

/// The arrivals before the event, and those after it.
fn around_event(arrivals: &[Arrival]) -> [&[Arrival]; 2] {
    let until = |second| arrivals.partition_point(|arrival| arrival.due.as_secs() < second);
    [&arrivals[..until(2)], &arrivals[until(4)..]]
}

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found / expected - 1.0).abs() < 0.05, "{found} is not near {expected}");
}

#[test]
fn a_large_citys_rides_at_lost_workers_are_spread_over_the_others() {
    let lost = Share { index: 0, count: 3 };
    let arrivals = arrivals(Source::Cities, Shape { lost: Some(lost), ..Shape::default() }, 300);
    assert_near(arrivals.len() as f64, 5.625 * RATE);
    for worker in 0..300 {
        let entering = share(&arrivals, |arrival| arrival.entry == worker);
        assert!(entering <= if lost.has(worker) { 0.0 } else { 0.03 }, "{entering} at {worker}");
    }
}

#[test]
fn the_senders_together_are_poisson_at_the_rate() {
    let arrivals = arrivals(Source::Cities, Shape::default(), WORKERS);
    let (warm_up, arrivals) =
        arrivals.split_at(arrivals.partition_point(|it| it.due.as_secs() < 1));
    assert_near(warm_up.len() as f64, 0.625 * RATE);
    assert_near(arrivals.len() as f64, 5.0 * RATE);
    let gaps: Vec<f64> =
        arrivals.windows(2).map(|at| (at[1].due - at[0].due).as_secs_f64()).collect();
    for means in [0.5, 1.0, 3.0] {
        assert_near(share(&gaps, |gap| *gap > means / RATE), f64::exp(-means));
    }
}

#[test]
fn steady_rides_are_as_specified() {
    let (arrivals, population) =
        (arrivals(Source::Cities, Shape::default(), WORKERS), population());
    assert_near(share(&arrivals, |arrival| arrival.copy_entry.is_some()), 0.01);
    assert!(arrivals.iter().all(|arrival| arrival.copy_entry != Some(arrival.entry)));
    assert_near(share(&arrivals, |arrival| arrival.entry == 5), 1.0 / WORKERS as f64);

    let mut rides: Vec<&Ride> = arrivals.iter().map(ride).collect();
    let locals = |ride: &Ride| population.riders_of(ride.city as usize);
    assert_near(share(&rides, |ride| ride.city == 0), 0.143);
    assert_near(share(&rides, |ride| ride.city == 9), 0.0143);
    assert_near(share(&rides, |ride| ride.promo.is_some()), 0.5);
    assert_near(share(&rides, |ride| ride.promo.is_some_and(|promo| promo % 50 == 1)), 0.0556);
    assert_near(share(&rides, |ride| ride.riders.len() > 1), 0.1);
    assert_near(share(&rides, |ride| ride.riders.len() == 4), 0.1 / 3.0);
    assert_near(share(&rides, |ride| !locals(ride).contains(&ride.riders[0])), 0.15);

    rides.retain(|ride| locals(ride).contains(&ride.riders[0]));
    let fifth =
        |ride: &Ride| (ride.riders[0] - locals(ride).start) as usize * 5 / locals(ride).len();
    assert_near(share(&rides, |ride| fifth(ride) == 0), 0.8);
}

#[test]
fn only_scattered_rides_leave_their_citys_entry() {
    for (scattered, entry_count) in [(false, 1), (true, WORKERS)] {
        let arrivals = arrivals(Source::Cities, Shape { scattered, ..Shape::default() }, WORKERS);
        let of_one_city = arrivals.iter().filter(|arrival| ride(arrival).city == 3);
        let entries: HashSet<_> = of_one_city.map(|arrival| arrival.entry).collect();
        assert_eq!(entries.len(), entry_count);
    }
}

#[test]
fn reads_cover_three_to_eight_keys() {
    let shape = Shape { read_only_share: 0.3, ..Shape::default() };
    let key_count = |arrival: &Arrival| match &arrival.request {
        Request::Statement { accounts, .. } => accounts.len(),
        _ => 0,
    };
    let arrivals = arrivals(Source::Cities, shape, WORKERS);
    (3..=8).for_each(|count| assert_near(share(&arrivals, |at| key_count(at) == count), 0.05));
}

#[test]
fn hot_rides_enter_at_forty_workers() {
    let (arrivals, promo) =
        (arrivals(Source::HotRides, Shape::default(), 300), population().global_promo());
    assert!(arrivals.iter().all(|arrival| ride(arrival).promo == Some(promo)));
    assert_eq!(arrivals.iter().map(|at| at.entry).collect::<HashSet<_>>().len(), 40);
    assert_near(arrivals.len() as f64, 6.0 * RATE);
}

#[test]
fn a_twentieth_of_riders_go_from_idle_to_the_busiest() {
    let shape = Shape { storm: Some(Storm::Waking), ..Shape::default() };
    let (arrivals, population) = (arrivals(Source::Cities, shape, WORKERS), population());
    let [before, after] = around_event(&arrivals);
    let first_idle = 1 + before.iter().map(|arrival| ride(arrival).city).max().unwrap();
    let first_idle_rider = population.riders_of(first_idle as usize).start;
    let riders = population.riders_of(CITY_COUNT - 1).end;
    assert_near(f64::from(riders - first_idle_rider) / f64::from(riders), 0.05);
    assert!(before.iter().flat_map(|at| &ride(at).riders).all(|rider| *rider < first_idle_rider));
    assert_near(share(after, |arrival| ride(arrival).city == first_idle), 0.143);
    assert_near(share(after, |arrival| arrival.entry == 5), 1.0 / WORKERS as f64);
}

#[test]
fn every_citys_entry_changes() {
    let shape = Shape { storm: Some(Storm::Rerouting), ..Shape::default() };
    let arrivals = arrivals(Source::Cities, shape, WORKERS);
    let [before, after] = around_event(&arrivals);
    let old: HashMap<_, _> = before.iter().map(|at| (ride(at).city, at.entry)).collect();
    assert!(after.iter().all(|arrival| old[&ride(arrival).city] != arrival.entry));
}

#[test]
fn a_flood_wants_every_key_once_from_the_worker_that_used_it_last() {
    let arrivals = arrivals(Source::FloodTransfers, Shape::default(), WORKERS);
    let (mut last_entries, mut moves) = (HashMap::new(), [0.0; 6]);
    for arrival in &arrivals {
        let Request::Transfer(transfer) = arrival.request else { panic!("{arrival:?}") };
        for account in [transfer.from, transfer.to] {
            let last_entry = last_entries.insert(account, arrival.entry);
            let has_moved = last_entry.is_some_and(|entry| entry != arrival.entry);
            moves[arrival.due.as_secs() as usize] += f64::from(has_moved);
        }
    }
    assert_eq!(last_entries.len(), population().count(Kind::Savings) as usize);
    assert_eq!([moves[0], moves[1], moves[5]], [0.0; 3]);
    moves[2..4].iter().for_each(|moved| assert_near(*moved, 2.0 * RATE));
}

#[test]
fn over_half_of_the_skewed_transfers_touch_one_account_which_pays_as_often_as_it_is_paid() {
    let transfer = |arrival: Arrival| match arrival.request {
        Request::Transfer(transfer) => transfer,
        other => panic!("{other:?} is no transfer"),
    };
    let arrivals = arrivals(Source::SkewedTransfers, Shape::default(), WORKERS);
    let transfers: Vec<_> = arrivals.into_iter().map(transfer).collect();
    assert!(transfers.iter().all(|transfer| transfer.from != transfer.to));
    assert_near(share(&transfers, |transfer| transfer.from == 0), 0.287);
    assert_near(share(&transfers, |transfer| transfer.to == 0), 0.287);
}
