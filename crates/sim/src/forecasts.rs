//! Shards that forecast claims, and leaders that are lost before they commit them.
//!
//! A lost leader's claim is applied late or never. Whatever reaches the shard in
//! between may make its forecast wrong, as it could at the next leader. It may also
//! go on forecasting, from a state that is older than the claims it is sent.

use leaseflow_machines::MemoryStore;
use leaseflow_protocol::store::Request;

use crate::agenda::MS;
use crate::dice::Dice;
use crate::network::Node;
use crate::worker::Input;
use crate::world::{Event, World};

pub(crate) struct Forecasts {
    /// That a claim is forecast. A store that gives none is simulated too.
    chance: f64,
    /// That its leader is then lost, while faults are on.
    failover_chance: f64,
    /// That a fault strikes its worker just then, so that recovery finds it in doubt.
    ambush_chance: f64,
    /// That a forecast comes from a lost leader, while faults are on.
    stale_chance: f64,
    /// The store as one such leader last saw it.
    stale: Option<MemoryStore>,
}

impl Forecasts {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        Self {
            chance: dice.pick(&[0.0, 0.5, 1.0, 1.0, 1.0]),
            failover_chance: dice.pick(&[0.0, 0.01, 0.05, 0.3]),
            ambush_chance: dice.pick(&[0.0, 0.2]),
            stale_chance: dice.pick(&[0.0, 0.0, 0.02, 0.2]),
            stale: None,
        }
    }
}

impl World {
    /// Perhaps sends a forecast. Says whether the request is to be applied now.
    pub(crate) fn forecast(&mut self, worker: usize, number: u64, request: &Request) -> bool {
        let is_stale = self.faults.are_on && self.dice.chance(self.forecasts.stale_chance);
        let stale = self.forecasts.stale.as_ref().filter(|_| is_stale);
        let forecast = stale.unwrap_or(&self.store).forecast(request);
        self.tally.add("stale_forecasts", stale.and(forecast.as_ref()).is_some().into());
        let Some(forecast) = forecast.filter(|_| self.dice.chance(self.forecasts.chance)) else {
            return true;
        };
        for arrival_us in self.arrivals_us(Node::serving(request), Node::Worker(worker)) {
            let input = Input::Forecast(number, forecast.clone());
            self.agenda.at(arrival_us, Event::Input(worker, input));
        }
        if !self.faults.are_on || !self.dice.chance(self.forecasts.failover_chance) {
            return true;
        }
        self.tally.add("failovers_after_forecasts", 1);
        if self.forecasts.stale_chance > 0.0 && self.dice.chance(0.5) {
            self.forecasts.stale = Some(self.store.clone());
        }
        if self.dice.chance(0.8) {
            let again = Event::Store { worker, number, request: request.clone() };
            self.agenda.after(self.dice.magnitude(MS..=1000 * MS), again);
        }
        if self.dice.chance(self.forecasts.ambush_chance) {
            self.agenda.after(self.dice.magnitude(MS..=50 * MS), Event::Fault(Some(worker)));
        }
        false
    }
}
