//! A cluster that falls behind near its peak catches up, once its store is warm.

use std::collections::BTreeMap;

use leaseflow_protocol::store::Reply;
use xxhash_rust::xxh3::xxh3_64;

use super::packet::{Body, Kind};
use super::world::World;
use super::{A, B, C};
use crate::config::TICK_MS;
use crate::{Counter, Ticket};

const CITIES: usize = 12;
/// A ride claims its id and an account that has not been used before.
const KEYS_PER_RIDE: usize = 2;
const PEAK_RIDES_PER_TICK: usize = 20;
const BACKOFF_MS_MAX: u64 = 1000;

struct Ride {
    number: usize,
    due_ms: u64,
    tries: u32,
}

/// Rides that come at a fixed rate, and are sent again until they commit, with no retry budget.
#[derive(Default)]
struct Traffic {
    rides: usize,
    open: Vec<(Ticket, Ride)>,
    /// By when each is sent, and then by its number.
    unsent: BTreeMap<(u64, usize), Ride>,
    /// How many more keys the store can give now.
    credit: isize,
}

impl Traffic {
    /// The store can serve `capacity` rides a tick. Gives the longest wait of any, finished or not.
    fn offer(&mut self, world: &mut World, seconds: u64, rate: usize, capacity: usize) -> u64 {
        let mut longest_ms = 0;
        for _ in 0..seconds * 1000 / TICK_MS {
            for number in self.rides..self.rides + rate {
                let ride = Ride { number, due_ms: world.now_ms, tries: 0 };
                self.unsent.insert((ride.due_ms, number), ride);
            }
            self.rides += rate;
            self.send(world);
            world.wait(TICK_MS);
            self.serve_claims(world, capacity * KEYS_PER_RIDE);
            for (ticket, ride) in self.open.extract_if(.., |it| world.answer(it.0).is_some()) {
                longest_ms = longest_ms.max(world.now_ms - ride.due_ms);
                if !world.answer(ticket).is_some_and(|it| it.is_overloaded()) {
                    world.result(ticket);
                    continue;
                }
                let backoff_ms = BACKOFF_MS_MAX.min(TICK_MS << ride.tries.min(10));
                let due_ms = world.now_ms + xxh3_64(&ticket.0.to_le_bytes()) % backoff_ms;
                self.unsent.insert((due_ms, ride.number), Ride { tries: ride.tries + 1, ..ride });
            }
        }
        let waiting = self.unsent.values().chain(self.open.iter().map(|(_, ride)| ride));
        waiting.map(|ride| world.now_ms - ride.due_ms).fold(longest_ms, u64::max)
    }

    fn send(&mut self, world: &mut World) {
        while let Some(next) = self.unsent.first_entry().filter(|it| it.key().0 <= world.now_ms) {
            let ride = next.remove();
            let (city, name) = (ride.number % CITIES, ride.number.to_string());
            let keys = [&*format!("city/{city}"), &name];
            self.open.push((world.submit(city % 3, "add", &keys, Some(&name)), ride));
        }
    }

    fn serve_claims(&mut self, world: &mut World, keys: usize) {
        self.credit = self.credit.min(0) + keys as isize;
        let first = (world.now_ms / TICK_MS) as usize;
        let mut turns = [A, B, C].into_iter().cycle().skip(first % 3);
        while self.credit > 0
            && let Some(worker) =
                turns.by_ref().take(3).find(|it| world.is_in_flight(*it, Kind::ClaimReply))
        {
            let packet = world.intercept(worker, Kind::ClaimReply);
            let Body::Reply(_, Reply::Claimed(keys)) = &packet.body else { unreachable!() };
            self.credit -= keys.len() as isize;
            world.inject(packet);
        }
    }
}

#[test]
fn a_cluster_that_starts_cold_near_its_peak_catches_up_as_fast_as_its_spare_capacity_allows() {
    let (rate, cold_capacity, cold_seconds) = (PEAK_RIDES_PER_TICK * 9 / 10, 8, 3);
    // With the usual floors, so few rides would all be let in, and none refused.
    let mut world = World::with(|config| (config.cluster_jobs_min, config.flow_jobs_min) = (24, 8));
    let mut traffic = Traffic::default();
    [A, B, C].into_iter().for_each(|worker| world.hold(worker, Kind::ClaimReply));
    assert!(traffic.offer(&mut world, cold_seconds, rate, cold_capacity) > 1000);
    assert!(world.count(Counter::Overloaded) > 1000);
    let backlog = cold_seconds * (rate - cold_capacity) as u64;
    let least_seconds = backlog / (PEAK_RIDES_PER_TICK - rate) as u64;
    traffic.offer(&mut world, least_seconds + 2, rate, PEAK_RIDES_PER_TICK);
    let longest_ms = traffic.offer(&mut world, 1, rate, PEAK_RIDES_PER_TICK);
    assert!(longest_ms <= 50, "{longest_ms}");
}
