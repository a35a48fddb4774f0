//! Each application's keys, which are numbered, and how its requests are drawn.

use std::ops::Range;

use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Zipf};
use serde_json::json;

const TRADERS: u32 = 100_000;
const MARKETS: u32 = 1_000;
const CARDS: u32 = 50_000;
const CARDS_PER_CUSTOMER: u32 = 2;
const CUSTOMERS: u32 = CARDS / CARDS_PER_CUSTOMER;
const COMPANIES: u32 = 100;
const MERCHANTS: u32 = 2_000;
const BOOKS: u32 = 200;
const BOOK_KEYS: u32 = 64;
const PRICES: u32 = 20_000;
const DOCUMENTS: u32 = 2_000;
const DOCUMENT_BYTES: usize = 50_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    /// A trade writes its trader, and three markets.
    HotSets,
    /// A payment names a card and a merchant. The card leads to its customer, and that to a
    /// balance and to a company's budget.
    Indirect,
    /// One request in five reads a whole book. The others write two keys of one.
    WideReads,
    /// One request in ten reads 64 prices of its own choice. The others write one.
    ScatteredReads,
    /// One request in four rewrites a document. The others read one.
    LargeValues,
}

#[derive(Debug)]
pub(super) struct Request {
    pub(super) is_write: bool,
    pub(super) named: Vec<u32>,
    /// Those whose counts it is answered with.
    pub(super) reached: Vec<u32>,
}

/// One of `keys`, by Zipf's law.
fn popular(keys: Range<u32>, random: &mut SmallRng) -> u32 {
    let ranks = Zipf::new(keys.len() as f64, 1.0).expect("there are some");
    keys.start + ranks.sample(random) as u32 - 1
}

fn distinct(count: usize, mut draw: impl FnMut() -> u32) -> Vec<u32> {
    let mut keys = Vec::with_capacity(count);
    while keys.len() < count {
        let key = draw();
        if !keys.contains(&key) {
            keys.push(key);
        }
    }
    keys
}

impl Shape {
    pub(super) fn key_count(self) -> u32 {
        match self {
            Self::HotSets => MARKETS + TRADERS,
            Self::Indirect => CARDS + 2 * CUSTOMERS + COMPANIES + MERCHANTS,
            Self::WideReads => BOOKS * BOOK_KEYS,
            Self::ScatteredReads => PRICES,
            Self::LargeValues => DOCUMENTS,
        }
    }

    /// Cards come first, and then customers, balances, budgets and merchants.
    fn links(self, key: u32) -> Option<Vec<u32>> {
        match (self, key.checked_sub(CARDS)) {
            (Self::Indirect, None) => Some(vec![CARDS + key / CARDS_PER_CUSTOMER]),
            (Self::Indirect, Some(customer @ ..CUSTOMERS)) => {
                Some(vec![key + CUSTOMERS, CARDS + 2 * CUSTOMERS + customer % COMPANIES])
            }
            _ => None,
        }
    }

    fn reached_from(self, key: u32) -> Vec<u32> {
        let Some(links) = self.links(key) else { return vec![key] };
        links.into_iter().flat_map(|link| self.reached_from(link)).collect()
    }

    pub(super) fn opening_value(
        self,
        key: u32,
        name: impl Fn(u32) -> String,
        random: &mut SmallRng,
    ) -> String {
        let mut item = json!({ "count": 0 });
        if let Some(links) = self.links(key) {
            item["links"] = links.into_iter().map(name).collect();
        }
        if self == Self::LargeValues {
            item["text"] = Alphanumeric.sample_string(random, DOCUMENT_BYTES).into();
        }
        item.to_string()
    }

    pub(super) fn draw(self, random: &mut SmallRng) -> Request {
        let all = 0..self.key_count();
        let (is_write, named) = match self {
            Self::HotSets => {
                let mut keys = vec![random.random_range(MARKETS..all.end)];
                keys.extend(distinct(3, || popular(0..MARKETS, random)));
                (true, keys)
            }
            Self::Indirect => {
                let merchant = popular(all.end - MERCHANTS..all.end, random);
                (true, vec![random.random_range(0..CARDS), merchant])
            }
            Self::WideReads => {
                let first = popular(0..BOOKS, random) * BOOK_KEYS;
                match random.random_ratio(1, 5) {
                    true => (false, (first..first + BOOK_KEYS).collect()),
                    false => (true, distinct(2, || first + random.random_range(0..BOOK_KEYS))),
                }
            }
            Self::ScatteredReads => match random.random_ratio(1, 10) {
                true => (false, distinct(BOOK_KEYS as usize, || random.random_range(all.clone()))),
                false => (true, vec![random.random_range(all)]),
            },
            Self::LargeValues => (random.random_ratio(1, 4), vec![random.random_range(all)]),
        };
        let reached = named.iter().flat_map(|key| self.reached_from(*key)).collect();
        Request { is_write, named, reached }
    }

    /// Whether a read could have seen these counts at one instant.
    pub(super) fn is_whole(self, counts: &[u32]) -> bool {
        self != Self::WideReads || counts.iter().sum::<u32>().is_multiple_of(2)
    }
}
