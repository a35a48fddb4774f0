//! The store's client in each worker: the real [`ResendQueue`], and the calls that surround it.
//!
//! As in `leaseflow-store`, a claim first goes to the leader's memory. Keys that need the log are
//! then claimed through that, and any that turn out to be free are asked for once more.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_engine::Call;
use leaseflow_machines::{Claim, LeaderEpoch, Resend, ResendQueue, SoftAnswer, SoftReply};
use leaseflow_protocol::store::{Claimed, RecordRequest, Reply, Request, Shard, Unavailable};
use leaseflow_protocol::{AfterImage, Record};

use crate::agenda::MS;
use crate::network::Node;

/// The calls that one claim may make before the engine is told that it failed.
const TRIES_MAX: u32 = 8;
const RETRY_PAUSE_US: u64 = 16 * MS;
/// What the real client puts in each call of a resend, so that a full table takes it about 64.
pub(crate) const RESEND_BYTES_MAX: usize = 1 << 20;
/// Smaller calls let faults strike between them. After this many, the rest are of the real size.
const SMALL_RESEND_CALLS_MAX: u32 = 512;

/// What a client sends to a shard.
#[derive(Clone, Debug)]
pub(crate) enum Order {
    /// Goes through the shard's log.
    Serve(Request),
    Claim(Shard, Claim),
    Resend(Shard, Resend),
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most responses are the large one")]
pub(crate) enum Response {
    Logged(Reply),
    Soft(SoftReply),
}

/// Who waits for a reply, and under which number.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub(crate) worker: usize,
    pub(crate) number: u64,
}

/// What a call is for.
pub(crate) enum Purpose {
    Engine(Call),
    Claim(Claiming),
    Resend(Shard, Resend),
}

/// An engine's claim, with the answers so far.
pub(crate) struct Claiming {
    call: Call,
    shard: Shard,
    claim: Claim,
    claimed: Vec<Option<Claimed>>,
    tries: u32,
}

/// A call that is to be made after a pause, in microseconds.
pub(crate) type Outgoing = (Purpose, Order, u64);

#[derive(Default)]
pub(crate) struct StoreClient {
    pub(crate) resend_bytes_max: usize,
    keepers: BTreeMap<Shard, ResendQueue>,
    resending: BTreeSet<Shard>,
    /// How many calls of each unfinished resend have been applied.
    resend_calls: BTreeMap<Shard, u32>,
    /// By the calls' numbers.
    pub(crate) awaited: BTreeMap<u64, Purpose>,
    pub(crate) outgoing: Vec<Outgoing>,
    /// Grants that have been accepted, and that the ledger has yet to see.
    pub(crate) accepted: Vec<AfterImage>,
    pub(crate) replies_ignored: u64,
}

impl Order {
    pub(crate) fn receiver(&self) -> Node {
        match self {
            Self::Serve(request) => Node::serving(request),
            Self::Claim(shard, _) | Self::Resend(shard, _) => Node::Records(*shard),
        }
    }
}

impl StoreClient {
    pub(crate) fn handle_call(&mut self, call: Call, request: Request) {
        let Request::Records(shard, RecordRequest::Claim { tenure, keys, known }) = request else {
            return self.outgoing.push((Purpose::Engine(call), Order::Serve(request), 0));
        };
        self.keepers.entry(shard).or_default().handle_claim(tenure);
        let (claimed, claim) = (vec![None; keys.len()], Claim { tenure, keys, known });
        let order = Order::Claim(shard, claim.clone());
        let claiming = Claiming { call, shard, claim, claimed, tries: 1 };
        self.outgoing.push((Purpose::Claim(claiming), order, 0));
    }

    pub(crate) fn handle_epoch(&mut self, shard: Shard, epoch: LeaderEpoch) {
        self.keepers.entry(shard).or_default().handle_epoch(epoch);
        self.resend(shard, 0);
    }

    /// Returns what the engine is to be told, if anything.
    pub(crate) fn handle_response(
        &mut self,
        number: u64,
        response: Result<Response, Unavailable>,
    ) -> Option<(Call, Result<Reply, Unavailable>)> {
        match (self.awaited.remove(&number)?, response) {
            (Purpose::Resend(shard, resend), response) => {
                if response.is_ok() {
                    self.keepers.entry(shard).or_default().handle_resent(&resend);
                    let calls = self.resend_calls.entry(shard).or_default();
                    *calls = if resend.concluded.is_empty() { *calls + 1 } else { 0 };
                }
                self.resending.remove(&shard);
                self.resend(shard, if response.is_ok() { 0 } else { RETRY_PAUSE_US });
                None
            }
            (Purpose::Engine(call) | Purpose::Claim(Claiming { call, .. }), Err(unavailable)) => {
                Some((call, Err(unavailable)))
            }
            (Purpose::Engine(call), Ok(Response::Logged(reply))) => Some((call, Ok(reply))),
            (Purpose::Claim(claiming), Ok(Response::Soft(reply))) => self.keep(claiming, reply),
            (Purpose::Claim(mut claiming), Ok(Response::Logged(Reply::Claimed(logged)))) => {
                let is_held =
                    |one: &Claimed| !matches!(one, Claimed::Record(Record { holder: None, .. }));
                claiming.fill(logged.into_iter().map(|one| Some(one).filter(is_held)));
                let pause_us = if claiming.tries > 2 { RETRY_PAUSE_US } else { 0 };
                self.go_on(claiming, false, pause_us)
            }
            (_, Ok(response)) => unreachable!("{response:?} answers another kind of call"),
        }
    }

    fn keep(
        &mut self,
        mut claiming: Claiming,
        reply: SoftReply,
    ) -> Option<(Call, Result<Reply, Unavailable>)> {
        let (shard, keys) = (claiming.shard, claiming.rest().keys);
        let answers = self.keepers.entry(shard).or_default().handle_reply(&keys, reply);
        self.replies_ignored += u64::from(answers.is_none());
        self.resend(shard, 0);
        let is_news = |answers: &Vec<_>| answers.iter().any(|it| *it != SoftAnswer::NotYet);
        let Some(answers) = answers.filter(is_news) else {
            return self.go_on(claiming, false, RETRY_PAUSE_US);
        };
        claiming.fill(keys.into_iter().zip(answers).map(|(key, answer)| match answer {
            SoftAnswer::Granted(record) => {
                self.accepted.push(AfterImage { key, record: record.clone() });
                Some(Claimed::Record(record))
            }
            SoftAnswer::Denied(claimed) => Some(claimed),
            SoftAnswer::NotYet => Some(Claimed::Record(Record::default())),
            SoftAnswer::NeedsLog => None,
        }));
        self.go_on(claiming, true, 0)
    }

    fn go_on(
        &mut self,
        mut claiming: Claiming,
        is_logged: bool,
        pause_us: u64,
    ) -> Option<(Call, Result<Reply, Unavailable>)> {
        if !claiming.claimed.contains(&None) {
            let claimed = claiming.claimed.into_iter().flatten().collect();
            return Some((claiming.call, Ok(Reply::Claimed(claimed))));
        }
        if claiming.tries == TRIES_MAX {
            return Some((claiming.call, Err(Unavailable(String::new()))));
        }
        claiming.tries += 1;
        let order = match (claiming.shard, claiming.rest()) {
            (shard, Claim { tenure, keys, known }) if is_logged => {
                Order::Serve(Request::Records(shard, RecordRequest::Claim { tenure, keys, known }))
            }
            (shard, rest) => Order::Claim(shard, rest),
        };
        self.outgoing.push((Purpose::Claim(claiming), order, pause_us));
        None
    }

    fn resend(&mut self, shard: Shard, pause_us: u64) {
        let is_long = self.resend_calls.get(&shard).is_some_and(|it| *it >= SMALL_RESEND_CALLS_MAX);
        let bytes_max = if is_long { RESEND_BYTES_MAX } else { self.resend_bytes_max };
        if let Some(resend) = self.keepers[&shard].poll_resend(bytes_max)
            && self.resending.insert(shard)
        {
            let order = Order::Resend(shard, resend.clone());
            self.outgoing.push((Purpose::Resend(shard, resend), order, pause_us));
        }
    }
}

impl Claiming {
    /// A claim of the keys that have no answer yet.
    fn rest(&self) -> Claim {
        let gaps = self.claim.keys.iter().zip(&self.claimed).filter(|(_, it)| it.is_none());
        let keys: Vec<_> = gaps.map(|(key, _)| key.clone()).collect();
        let known = self.claim.known.iter().filter(|image| keys.contains(&image.key));
        Claim { tenure: self.claim.tenure, known: known.cloned().collect(), keys }
    }

    fn fill(&mut self, answers: impl Iterator<Item = Option<Claimed>>) {
        let gaps = self.claimed.iter_mut().filter(|claimed| claimed.is_none());
        gaps.zip(answers).for_each(|(gap, answer)| *gap = answer);
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::{Key, Tenure};

    use super::*;

    #[test]
    fn a_long_replay_ends_with_calls_of_the_real_size_and_the_next_begins_small() {
        let (mut client, shard) = (StoreClient::default(), Shard(0));
        let keys: Vec<_> = (0..7000).map(|index| Key::user(&index.to_string())).collect();
        for epoch in 1..=2 {
            let answers = vec![SoftAnswer::Granted(Record::default()); keys.len()];
            let keeper = client.keepers.entry(shard).or_default();
            keeper.handle_reply(
                &keys,
                SoftReply { epoch: LeaderEpoch(epoch), answers, oldest: 0, next: 1 },
            );
            keeper.handle_claim(Tenure(1));
            client.handle_epoch(shard, LeaderEpoch(epoch + 1));
            let mut sizes = Vec::new();
            while let Some((purpose, Order::Resend(_, resend), _)) = client.outgoing.pop() {
                sizes.push(resend.grants.len());
                client.awaited.insert(0, purpose);
                client.handle_response(0, Ok(Response::Logged(Reply::Done)));
            }
            assert_eq!((sizes.len(), sizes.iter().sum()), (513, keys.len()));
        }
    }
}
