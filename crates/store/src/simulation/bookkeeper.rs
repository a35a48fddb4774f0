//! A client that keeps books on keys of its own, and so knows what every reply must be.
//!
//! Each round is a whole tenure's life, with late copies of earlier rounds' requests. So it
//! leans on every rule of the contract that a group must hand down with its keys.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use leaseflow_machines::LeaderEpoch;
use leaseflow_protocol::id::{encode_date, forgettable_date_ms};
use leaseflow_protocol::store::{
    Claimed, JournalRequest, Listing, RecordRequest, Reply, Request, Sequence, Shard, Store,
};
use leaseflow_protocol::{AfterImage, Key, Record, Space, Tenure, Value};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::disk::SimulatedDisk;
use super::world::directory;
use crate::client::Client;
use crate::consensus::epoch_of;
use crate::shape::Group;

pub(super) const BOOKKEEPERS: u32 = 3;
const KEYS: usize = 120;
/// After the tenure that the other clients append to.
const FIRST_TENURE: u32 = 2;
/// An id is dated by its tenure, and forgotten this many later.
const ID_WINDOW: u64 = 30;

pub(super) struct Bookkeeper {
    client: Client,
    random: SmallRng,
    prefix: String,
    keys: Vec<Key>,
    /// The last after-image written back about each key, even if that removed it.
    books: BTreeMap<Key, Record>,
    history: Vec<AfterImage>,
    tenures: Vec<Tenure>,
    /// Only the first bookkeeper has ids, since they are forgotten for everyone.
    forgotten_before_ms: Option<u64>,
    disks: Vec<SimulatedDisk>,
    /// Each group's latest epoch, when it last confirmed the retirement of one of `tenures`.
    retired_in: BTreeMap<Group, LeaderEpoch>,
}

impl Bookkeeper {
    /// Ends with a full audit, once `is_over`.
    pub(super) async fn run(
        client: Client,
        disks: Vec<SimulatedDisk>,
        number: u32,
        seed: u64,
        is_over: Rc<Cell<bool>>,
    ) {
        let prefix = format!("books-{number}/");
        let key = |index: usize| {
            let space =
                if number == 0 && index.is_multiple_of(2) { Space::Id } else { Space::User };
            Key::new(space, &format!("{prefix}{index}"))
        };
        let (keys, random) = ((0..KEYS).map(key).collect(), SmallRng::seed_from_u64(seed));
        let (books, history, tenures, retired_in) = Default::default();
        let forgotten_before_ms = (number == 0).then_some(0);
        let mut keeper = Self {
            client,
            random,
            prefix,
            keys,
            books,
            history,
            tenures,
            forgotten_before_ms,
            disks,
            retired_in,
        };
        for tenure in (FIRST_TENURE + number..).step_by(BOOKKEEPERS as usize).map(Tenure) {
            let is_last = is_over.get();
            keeper.live(tenure, if is_last { KEYS } else { KEYS / 6 }).await;
            for shard in keeper.client.layout().shards() {
                if is_last || keeper.random.random_ratio(1, 4) {
                    keeper.check_scan(shard).await;
                    keeper.check_listing(shard).await;
                }
            }
            if is_last {
                return keeper.check_journals(&keeper.tenures).await;
            }
            // One that has heard of no new group.
            if keeper.random.random_ratio(1, 10) {
                keeper.client = Client::over(directory(keeper.client.shape()));
            }
        }
    }

    async fn live(&mut self, tenure: Tenure, key_count: usize) {
        let append = JournalRequest::Append { sequence: Sequence(1), entry: "only".into() };
        insist(&self.client, Request::Journal(tenure, append)).await;
        insist(&self.client, Request::Journal(tenure, JournalRequest::Seal)).await;
        self.tenures.push(tenure);
        let some = self.tenures.choose_multiple(&mut self.random, 3).copied().collect_vec();
        self.check_journals(&some).await;

        let chosen = self.keys.choose_multiple(&mut self.random, key_count).cloned();
        let by_shard = chosen.into_group_map_by(|key| self.client.layout().shard_of(key));
        for shard in self.client.layout().shards() {
            self.use_keys(shard, tenure, by_shard.get(&shard).cloned().unwrap_or_default()).await;
        }
        if let Some(before_ms) = &mut self.forgotten_before_ms {
            *before_ms = u64::from(tenure.0).saturating_sub(ID_WINDOW);
            let forget = RecordRequest::ForgetIds { before_ms: *before_ms, cursor: None };
            for shard in self.client.layout().shards() {
                self.ask(shard, forget.clone()).await;
            }
        }
    }

    async fn use_keys(&mut self, shard: Shard, tenure: Tenure, keys: Vec<Key>) {
        let late = self.history.choose_multiple(&mut self.random, 20).cloned();
        let known =
            late.filter(|image| self.client.layout().shard_of(&image.key) == shard).collect();
        let claim = RecordRequest::claim(tenure, keys.clone(), known);
        let mut claimed = self.claim(shard, &claim, Some(tenure)).await;
        // A key may be delayed, and its tenure must then ask again.
        while claimed.iter().any(|record| record.holder.is_none()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
            claimed = self.claim(shard, &claim, Some(tenure)).await;
        }

        let mut images = Vec::new();
        for (key, mut record) in keys.into_iter().zip_eq(claimed) {
            let last_token = self.books.get(&key).map(|last| last.token);
            assert_eq!(record.holder, Some(tenure), "{key:?} is kept by a retired tenure");
            assert_eq!(record.value.as_ref(), self.value_of(&key), "{key:?} has the wrong value");
            assert!(Some(record.token) > last_token, "the token of {key:?} has not risen");
            record.value = self
                .random
                .random_ratio(4, 5)
                .then(|| encode_date(tenure.0.into()).to_vec().into());
            record.version.0 += 1;
            if self.random.random() {
                record.pass_to(None);
            }
            images.push(AfterImage { key, record });
        }
        self.ask(shard, RecordRequest::WriteBack(images.clone().into())).await;
        self.ask(shard, RecordRequest::Retire(tenure)).await;
        self.note_retirement(shard);
        self.books.extend(images.iter().map(|image| (image.key.clone(), image.record.clone())));
        self.history.extend(images);
        let late = self.claim(shard, &claim, None).await;
        assert!(late.iter().all(|record| record.holder.is_none()), "{tenure} is not retired");
    }

    fn note_retirement(&mut self, shard: Shard) {
        for disk in &self.disks {
            for (group, leader) in disk.state().durable.last_leaders() {
                if self.client.shape().root_of(group) == Group::Records(shard) {
                    let epoch = self.retired_in.entry(group).or_default();
                    *epoch = epoch_of(leader).max(*epoch);
                }
            }
        }
    }

    /// Asks until it gets no hint, which only a deposed leader can give of this client's keys.
    ///
    /// Every tenure but `live` is retired. A leader that was deposed before a retirement cannot know
    /// of it, so its answer is passed over if it names such a holder. No other leader's is.
    async fn claim(
        &self,
        shard: Shard,
        claim: &RecordRequest,
        live: Option<Tenure>,
    ) -> Vec<Record> {
        let router = self.client.router();
        loop {
            router.take_answering_epochs();
            let Reply::Claimed(claimed) = self.ask(shard, claim.clone()).await else { panic!() };
            let record = |one| if let Claimed::Record(record) = one { Some(record) } else { None };
            let Some(records) = claimed.into_iter().map(record).collect::<Option<Vec<_>>>() else {
                continue;
            };
            let is_deposed = |(group, epoch)| Some(&epoch) < self.retired_in.get(&group);
            let is_retired = |holder| Some(holder) != live && self.tenures.contains(&holder);
            let names_retired = records.iter().filter_map(|record| record.holder).any(is_retired);
            if !(names_retired && router.take_answering_epochs().into_iter().any(is_deposed)) {
                return records;
            }
        }
    }

    fn value_of(&self, key: &Key) -> Option<&Value> {
        let record = self.books.get(key)?;
        // Every holder in the books is retired.
        let date_ms = forgettable_date_ms(key, &Record { holder: None, ..record.clone() });
        record.value.as_ref().filter(|_| date_ms.is_none() || date_ms >= self.forgotten_before_ms)
    }

    /// In order.
    fn keys_with_values(&self, shard: Shard, space: Space) -> impl Iterator<Item = &Key> {
        let keys = self.books.keys().filter(move |key| key.space() == space);
        keys.filter(move |key| {
            self.client.layout().shard_of(key) == shard && self.value_of(key).is_some()
        })
    }

    async fn check_scan(&self, shard: Shard) {
        for space in [Space::User, Space::Id] {
            let (mut found, mut next) = (Vec::new(), Some(None));
            while let Some(cursor) = next {
                let page = self
                    .ask(shard, RecordRequest::Scan { space, prefix: String::new(), cursor })
                    .await;
                let Reply::Page { images, cursor } = page else { panic!() };
                found.extend(
                    images.into_iter().filter(|image| image.key.name().starts_with(&self.prefix)),
                );
                next = cursor.map(Some);
            }
            let found =
                found.iter().map(|image| (&image.key, image.record.value.as_ref())).sorted();
            let expected = self.keys_with_values(shard, space).map(|key| (key, self.value_of(key)));
            assert_eq!(found.collect_vec(), expected.collect_vec(), "a scan is wrong");
        }
    }

    async fn check_listing(&self, shard: Shard) {
        let (mut found, mut next) = (Vec::new(), Some(String::new()));
        while let Some(start) = next {
            let listing = Listing { prefix: self.prefix.clone(), start, limit: 20 };
            let Reply::Keys(page) = self.ask(shard, RecordRequest::List(listing)).await else {
                panic!()
            };
            found.extend(page.keys);
            next = page.next;
        }
        let expected = self.keys_with_values(shard, Space::User).map(Key::name);
        assert_eq!(found, expected.collect_vec(), "a listing is wrong");
    }

    async fn check_journals(&self, tenures: &[Tenure]) {
        let checks = tenures.iter().map(async |&tenure| {
            let late = JournalRequest::Append { sequence: Sequence(2), entry: "late".into() };
            let hard_state = insist(&self.client, Request::Journal(tenure, late)).await;
            assert_eq!(
                hard_state,
                Reply::Journal { end: Sequence(1), sealed: true },
                "of {tenure}"
            );
        });
        futures::future::join_all(checks).await;
    }

    async fn ask(&self, shard: Shard, request: RecordRequest) -> Reply {
        insist(&self.client, Request::Records(shard, request)).await
    }
}

pub(super) async fn insist(client: &Client, request: Request) -> Reply {
    loop {
        if let Ok(reply) = client.call(request.clone()).await {
            return reply;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
