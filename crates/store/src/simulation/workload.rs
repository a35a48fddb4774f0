//! Clients that race each other, and check every reply as it comes.
//!
//! Each thing that they touch only moves forward. So a reply is wrong if it shows
//! less than any client had been told before the call, or shows something else.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::store::{
    Claimed, JournalRequest, MetaRequest, RecordRequest, Reply, Request, Sequence, Store,
};
use leaseflow_protocol::{Key, Record, Tenure, Value};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::client::Client;
use crate::shape::Group;

const JOURNAL: Tenure = Tenure(1);
/// How many of a client's tenures claim at a time.
const TENURES: usize = 3;

/// All that any client has been told.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Knowledge {
    journal_end: Sequence,
    entries: BTreeMap<Sequence, Value>,
    /// Each key is claimed once, and never given up.
    claimed: BTreeMap<u32, Record>,
    deployments: BTreeMap<DeploymentId, u64>,
    pub replies: BTreeMap<Group, u64>,
}

pub(super) struct Workload {
    client: Client,
    knowledge: Rc<RefCell<Knowledge>>,
    random: RefCell<SmallRng>,
    tenures: RefCell<[Tenure; TENURES]>,
}

impl Workload {
    pub(super) fn new(client: Client, knowledge: Rc<RefCell<Knowledge>>, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let tenures = [(); TENURES].map(|()| Tenure(random.random())).into();
        Self { client, knowledge, random: random.into(), tenures }
    }

    pub(super) async fn run(self) {
        futures::join!(
            self.repeat(10, async || self.append().await),
            self.repeat(100, async || {
                let back = self.random.borrow_mut().random_range(0..40);
                let after = self.knowledge.borrow().journal_end.0.saturating_sub(back);
                self.read_journal(Sequence(after)).await.map(drop)
            }),
            self.repeat(30, async || {
                let known = self.knowledge.borrow().claimed.len() as u32;
                let number = self.random.borrow_mut().random_range(known.saturating_sub(2)..=known);
                self.claim(number).await
            }),
            self.repeat(200, async || self.deploy().await),
        );
    }

    /// Checks, once the faults are over, that nothing that was ever known is gone.
    pub(super) async fn audit(&self) {
        let (end, keys) = {
            let knowledge = self.knowledge.borrow();
            (knowledge.journal_end, knowledge.claimed.len() as u32)
        };
        let mut after = Sequence(0);
        while after < end {
            after = self.read_journal(after).await.unwrap_or(after);
        }
        let claims = (0..keys).map(|key| async move { while self.claim(key).await.is_none() {} });
        futures::future::join_all(claims).await;
        while self.deploy().await.is_none() {}
    }

    async fn repeat(&self, pause_ms_max: u64, step: impl AsyncFn() -> Option<()>) {
        loop {
            step().await;
            let pause_ms = self.random.borrow_mut().random_range(0..=pause_ms_max);
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        }
    }

    async fn call(&self, request: Request) -> Option<Reply> {
        let group = self.client.shape().group_of(&request);
        let reply = self.client.call(request).await.ok()?;
        self.count_reply(group);
        Some(reply)
    }

    fn count_reply(&self, group: Group) {
        *self.knowledge.borrow_mut().replies.entry(group).or_default() += 1;
    }

    async fn append(&self) -> Option<()> {
        let known = self.knowledge.borrow().journal_end;
        let pipelined = (1..=2).map(|ahead| async move {
            let sequence = Sequence(known.0 + ahead);
            let entry = self.random.borrow_mut().random::<u32>().to_string().into();
            let append = JournalRequest::Append { sequence, entry };
            let reply = self.call(Request::Journal(JOURNAL, append)).await?;
            let Reply::Journal { end, .. } = reply else { panic!("{reply:?}") };
            self.learn_end(known, end);
            Some(())
        });
        futures::future::join_all(pipelined).await.into_iter().collect()
    }

    /// Returns the last entry that it read.
    async fn read_journal(&self, after: Sequence) -> Option<Sequence> {
        let known = self.knowledge.borrow().journal_end;
        let reply = self.call(Request::Journal(JOURNAL, JournalRequest::Read { after })).await?;
        let Reply::Entries { entries, end } = reply else { panic!("{reply:?}") };
        self.learn_end(known, end);
        let mut knowledge = self.knowledge.borrow_mut();
        for (sequence, entry) in &entries {
            let first_seen = knowledge.entries.entry(*sequence).or_insert_with(|| entry.clone());
            assert_eq!(first_seen, entry, "journal entry {sequence:?} changed");
        }
        entries.last().map(|(sequence, _)| *sequence)
    }

    fn learn_end(&self, known: Sequence, end: Sequence) {
        assert!(end >= known, "the journal went back from {known:?} to {end:?}");
        let mut knowledge = self.knowledge.borrow_mut();
        knowledge.journal_end = knowledge.journal_end.max(end);
    }

    /// Mostly one that is registered, and so can be granted a key by a leader that is deposed.
    fn any_tenure(&self) -> Tenure {
        let (mut random, mut tenures) = (self.random.borrow_mut(), self.tenures.borrow_mut());
        let tenure = &mut tenures[random.random_range(0..TENURES)];
        if random.random_ratio(1, 10) {
            *tenure = Tenure(random.random());
        }
        *tenure
    }

    /// Succeeds once it is told who has the key for good.
    async fn claim(&self, number: u32) -> Option<()> {
        let key = Key::user(&number.to_string());
        let shard = self.client.layout().shard_of(&key);
        let claim = RecordRequest::claim(self.any_tenure(), vec![key], vec![]);
        let reply = self.call(Request::Records(shard, claim)).await?;
        let Reply::Claimed(claimed) = reply else { panic!("{reply:?}") };
        let [Claimed::Record(record @ Record { holder: Some(_), .. })] = &*claimed else {
            return None;
        };
        let first_seen =
            self.knowledge.borrow_mut().claimed.entry(number).or_insert(record.clone()).clone();
        assert_eq!(first_seen, *record, "key {number} was given to two tenures");
        Some(())
    }

    async fn deploy(&self) -> Option<()> {
        let nonce = self.random.borrow_mut().random();
        let known = self.knowledge.borrow().deployments.keys().last().copied();
        let deploy = MetaRequest::Deploy {
            code: Value::default(),
            nonce,
            note: Default::default(),
            replaces: None,
            by: None,
        };
        let reply = self.call(Request::Meta(deploy)).await?;
        let Reply::Deployed(id) = reply else { panic!("{reply:?}") };
        assert!(Some(id) > known, "{id:?} was given out after {known:?}");
        let earlier = self.knowledge.borrow_mut().deployments.insert(id, nonce);
        assert_eq!(earlier, None, "{id:?} was given out twice");
        Some(())
    }
}
