//! Clients that fight over a few keys as workers do, so that soft grants are always outstanding.
//!
//! They share one [`Truth`], which stands for their journals. Every grant is judged by it as it
//! arrives: nobody else may hold the key, and it must have the last value and a new token. A key is
//! held for a while, and its write-back is late, so most faults find grants that no log has.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use leaseflow_protocol::store::{
    Claimed, RecordRequest, Reply, Request, Shard, Store, Unavailable,
};
use leaseflow_protocol::{AfterImage, Key, Record, Tenure};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::bookkeeper::insist;
use super::world::directory;
use crate::client::Client;

pub(super) const KEYS: usize = 96;
const CLAIMED_KEYS_MAX: usize = 6;
const HELD_KEYS: usize = 8;
/// Late write-backs are of the last few seconds' after-images, since those straddle the floor.
const LATE_IMAGES_MAX: usize = 1000;
const ROUNDS_PER_TENURE: u32 = 60;

#[derive(Default)]
pub(super) struct Truth {
    /// The last that was journaled of each key, which always hands it to nobody.
    records: BTreeMap<Key, Record>,
    holders: BTreeMap<Key, Tenure>,
    /// Any of these may come again, as a lead or a write-back.
    history: Vec<AfterImage>,
    tenures_begun: u32,
    /// The keys that have been granted since this was last cleared.
    pub granted: BTreeSet<Key>,
}

pub(super) struct Rival {
    client: Client,
    truth: Rc<RefCell<Truth>>,
    random: SmallRng,
    tenure: Tenure,
    held: BTreeMap<Key, Record>,
    unwritten: BTreeMap<Key, Record>,
}

impl Rival {
    pub(super) async fn run(client: Client, truth: Rc<RefCell<Truth>>, seed: u64) {
        let (random, held, unwritten) = (SmallRng::seed_from_u64(seed), [].into(), [].into());
        let mut rival = Self { client, truth, random, tenure: Tenure(0), held, unwritten };
        loop {
            rival.truth.borrow_mut().tenures_begun += 1;
            rival.tenure = Tenure(rival.truth.borrow().tenures_begun);
            while !rival.random.random_ratio(1, ROUNDS_PER_TENURE) {
                let shard = rival.client.layout().shards().choose(&mut rival.random).unwrap();
                rival.claim(shard).await;
                rival.free_some();
                if rival.random.random_ratio(1, 3) {
                    rival.write_back(shard).await;
                }
                sleep(Duration::from_millis(rival.random.random_range(0..20))).await;
            }
            rival.be_recovered().await;
        }
    }

    async fn claim(&mut self, shard: Shard) {
        let keys = (0..KEYS).map(|number| Key::user(&format!("rivals/{number}")));
        let keys = keys.filter(|key| self.is_in(shard, key) && !self.held.contains_key(key));
        let keys = keys.collect_vec();
        let count = self.random.random_range(1..=CLAIMED_KEYS_MAX);
        let keys = keys.choose_multiple(&mut self.random, count).cloned().collect_vec();
        let known = keys.iter().filter_map(|key| self.lead(key)).collect();
        let claim = RecordRequest::claim(self.tenure, keys.clone(), known);
        let Ok(reply) = self.call(Request::Records(shard, claim)).await else { return };
        let Reply::Claimed(claimed) = reply else { panic!("{reply:?}") };
        for (key, claimed) in keys.into_iter().zip_eq(claimed) {
            if let Claimed::Record(record) = claimed
                && record.holder == Some(self.tenure)
            {
                self.adopt(key, record);
            }
        }
    }

    /// Its own unwritten after-image must go with its claim, or it might be shown a token that it
    /// has handed away. Otherwise any after-image will do, however old.
    fn lead(&mut self, key: &Key) -> Option<AfterImage> {
        let truth = self.truth.borrow();
        let record = self.unwritten.get(key).or_else(|| match self.random.random_range(0..3) {
            0 => truth.records.get(key),
            1 => truth
                .history
                .iter()
                .filter(|image| image.key == *key)
                .choose(&mut self.random)
                .map(|image| &image.record),
            _ => None,
        });
        Some(AfterImage { key: key.clone(), record: record?.clone() })
    }

    fn adopt(&mut self, key: Key, record: Record) {
        let mut truth = self.truth.borrow_mut();
        let rival = truth.holders.insert(key.clone(), self.tenure);
        assert_eq!(rival, None, "{key:?} has two holders, the second with {record:?}");
        let last = truth.records.get(&key).cloned().unwrap_or_default();
        assert_eq!(record.value, last.value, "{key:?} went from {last:?} to {record:?}");
        assert!(record.token > last.token, "{key:?} went from {last:?} to {record:?}");
        truth.granted.insert(key.clone());
        self.held.insert(key, record);
    }

    /// Each was written, deleted or only read.
    fn free_some(&mut self) {
        let mut truth = self.truth.borrow_mut();
        while self.held.len() > HELD_KEYS {
            let key = self.held.keys().choose(&mut self.random).unwrap().clone();
            let mut record = self.held.remove(&key).unwrap();
            if self.random.random_ratio(3, 4) {
                record.value =
                    self.random.random::<bool>().then(|| truth.history.len().to_string().into());
                record.version.0 += 1;
            }
            record.pass_to(None);
            truth.holders.remove(&key);
            truth.records.insert(key.clone(), record.clone());
            truth.history.push(AfterImage { key: key.clone(), record: record.clone() });
            self.unwritten.insert(key, record);
        }
    }

    async fn write_back(&mut self, shard: Shard) {
        let request = self.write_back_of(shard);
        if self.call(request).await.is_ok() {
            self.unwritten.retain(|key, _| self.client.layout().shard_of(key) != shard);
        }
    }

    /// With late copies of others'.
    fn write_back_of(&mut self, shard: Shard) -> Request {
        let late = {
            let history = &self.truth.borrow().history;
            let recent = &history[history.len().saturating_sub(LATE_IMAGES_MAX)..];
            recent.choose_multiple(&mut self.random, 8).cloned().collect_vec()
        };
        let own =
            self.unwritten.clone().into_iter().map(|(key, record)| AfterImage { key, record });
        let images = own.chain(late).filter(|image| self.is_in(shard, &image.key)).collect();
        Request::Records(shard, RecordRequest::WriteBack(images))
    }

    /// Its worker may have died, and so never resend what it kept.
    async fn be_recovered(&mut self) {
        if self.random.random_ratio(1, 3) {
            self.client = Client::over(directory(self.client.shape()));
            sleep(Duration::from_millis(self.random.random_range(0..500))).await;
        }
        self.held.clear();
        for shard in self.client.layout().clone().shards() {
            let write_back = self.write_back_of(shard);
            insist(&self.client, write_back).await;
            let is_freed = |key: &Key, holder| holder == self.tenure && self.is_in(shard, key);
            self.truth.borrow_mut().holders.retain(|key, holder| !is_freed(key, *holder));
            insist(&self.client, Request::Records(shard, RecordRequest::Retire(self.tenure))).await;
        }
        self.unwritten.clear();
    }

    async fn call(&self, request: Request) -> Result<Reply, Unavailable> {
        let (sent, reply) = (turmoil::sim_elapsed(), self.client.call(request.clone()).await);
        tracing::debug!(?sent, now = ?turmoil::sim_elapsed(), ?self.tenure, ?request, ?reply);
        reply
    }

    fn is_in(&self, shard: Shard, key: &Key) -> bool {
        self.client.layout().shard_of(key) == shard
    }
}
