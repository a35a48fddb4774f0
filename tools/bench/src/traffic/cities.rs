//! Where rides happen, where their requests enter, and how a storm changes both.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::weighted::WeightedAliasIndex;

use super::Storm;
use crate::job::{CITY_COUNT, zipf_weights};

/// The share of riders and drivers whose cities wake in a storm.
const WAKING_SHARE: f64 = 0.05;
/// Its multiples fall evenly between whole numbers, and in no order.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

pub(super) struct Cities {
    storm: Option<Storm>,
    worker_count: usize,
    calm: WeightedAliasIndex<f64>,
    /// Where visitors come from, if only a few cities have rides.
    homes: Option<WeightedAliasIndex<f64>>,
    /// After the shift, in a storm that wakes cities.
    woken: Option<WeightedAliasIndex<f64>>,
    /// The workers that each city's clients send to.
    entries: Vec<Vec<usize>>,
}

impl Cities {
    pub(super) fn new(worker_count: usize, storm: Option<Storm>, count: Option<usize>) -> Self {
        let table = |weights| WeightedAliasIndex::new(weights).expect("the weights are positive");
        let zipf = zipf_weights(CITY_COUNT);
        if storm != Some(Storm::Waking) {
            let homes = count.map(|_| table(zipf.clone()));
            let zipf = count.map_or(zipf, zipf_weights);
            let entries = deal(&zipf, worker_count);
            return Self { storm, worker_count, calm: table(zipf), homes, woken: None, entries };
        }
        // The smallest cities sleep, and then take the top ranks. The rest share what is left.
        let holds_the_share = |first: &usize| zipf[*first..].iter().sum::<f64>() >= WAKING_SHARE;
        let awake_count = (0..CITY_COUNT).rfind(holds_the_share).expect("all cities hold it all");
        let (calm, top_ranks) = (zipf_weights(awake_count), &zipf[..CITY_COUNT - awake_count]);
        let left = 1.0 - top_ranks.iter().sum::<f64>();
        let woken = calm.iter().map(|weight| weight * left).chain(top_ranks.to_vec()).collect();
        let entries = [deal(&calm, worker_count), deal(top_ranks, worker_count)].concat();
        Self {
            storm,
            worker_count,
            calm: table(calm),
            homes: None,
            woken: Some(table(woken)),
            entries,
        }
    }

    /// `shifted` is how far the storm has got, from 0 to 1.
    pub(super) fn draw(&self, shifted: f64, random: &mut impl Rng) -> usize {
        match &self.woken {
            Some(woken) if random.random_bool(shifted) => random.sample(woken),
            _ => random.sample(&self.calm),
        }
    }

    /// A city that a visitor may come from.
    pub(super) fn draw_home(&self, shifted: f64, random: &mut impl Rng) -> usize {
        match &self.homes {
            Some(homes) => random.sample(homes),
            None => self.draw(shifted, random),
        }
    }

    pub(super) fn entry(&self, city: usize, shifted: f64, random: &mut impl Rng) -> usize {
        let dealt = *self.entries[city].choose(random).expect("every city was dealt");
        let turn = ((city + 1) as f64 * GOLDEN_RATIO).fract();
        if self.storm == Some(Storm::Rerouting) && shifted > turn {
            (dealt + self.worker_count / 2) % self.worker_count
        } else {
            dealt
        }
    }
}

/// Gives each city, largest first, to the least loaded worker, or to as many as
/// it has fair shares.
fn deal(weights: &[f64], worker_count: usize) -> Vec<Vec<usize>> {
    let mut loads = vec![0.0_f64; worker_count];
    let mut by_load: Vec<usize> = (0..worker_count).collect();
    let deal_city = |weight: &f64| {
        by_load.sort_by(|one, other| loads[*one].total_cmp(&loads[*other]));
        let entries = &by_load[..(weight * worker_count as f64).ceil() as usize];
        entries.iter().for_each(|worker| loads[*worker] += weight / entries.len() as f64);
        entries.to_vec()
    };
    weights.iter().map(deal_city).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_load_is_about_even_and_only_big_cities_are_split() {
        let weights = zipf_weights(CITY_COUNT);
        for (worker_count, excess_max) in [(1, 1.001), (4, 1.01), (40, 1.05), (300, 1.15)] {
            let mut loads = vec![0.0; worker_count];
            for (entries, weight) in deal(&weights, worker_count).iter().zip(&weights) {
                let fair_shares = weight * worker_count as f64;
                assert_eq!(entries.len() > 1, fair_shares > 1.0);
                entries.iter().for_each(|at| loads[*at] += fair_shares / entries.len() as f64);
            }
            assert!(loads.iter().all(|load| *load < excess_max), "{loads:?}");
        }
    }
}
