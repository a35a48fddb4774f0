//! Serving a record group's requests.
//!
//! Claims are answered from the leader's memory. Everything else waits in the queue for a while,
//! and is then applied. How leaders come and go is in `failovers`.

use std::collections::BTreeSet;
use std::mem;

use leaseflow_machines::{Claim, Directive, Grants, MemoryTable, Sink, SoftAnswer};
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request, Shard, Unavailable};
use leaseflow_protocol::{AfterImage, Key, Record};
use tracing::debug;

use crate::agenda::MS;
use crate::group::{Entry, Group, Leader, UPKEEP_INTERVAL_US, answer};
use crate::network::Node;
use crate::store_client::{Caller, Order, Response};
use crate::violation::Checked;
use crate::world::{Event, World};

/// Writes to both tables, and notes what it wrote.
struct Replicas<'a>(&'a mut [MemoryTable; 2], Vec<AfterImage>);

impl Sink for Replicas<'_> {
    fn merge_record(&mut self, key: &Key, record: &Record, may_create: bool) {
        self.0.iter_mut().for_each(|table| table.merge_record(key, record, may_create));
        self.1.push(AfterImage { key: key.clone(), record: record.clone() });
    }
}

impl World {
    pub(crate) fn group(&mut self, shard: Shard) -> &mut Group {
        &mut self.groups[usize::from(shard.0)]
    }

    pub(crate) fn serve_claim(&mut self, caller: Caller, shard: Shard, claim: &Claim) -> Checked {
        claim.known.iter().try_for_each(|lead| self.ledger.observe_known(lead))?;
        self.consider_overtaking(caller.worker, shard, claim);
        let now_us = self.now_us();
        let reply = self.ask_the_deposed(caller, shard, claim).or_else(|| {
            let Group { records, tables, leader, .. } = self.group(shard);
            Some(answer((records, &tables[0]), &mut leader.as_mut()?.grants, claim, now_us))
        });
        debug!("{now_us} {shard:?} answers {claim:?} -> {reply:?}");
        for (key, answer) in claim.keys.iter().zip(reply.iter().flat_map(|reply| &reply.answers)) {
            self.ledger.observe_answer(key, answer, &mut self.tally)?;
        }
        if reply.as_ref().is_some_and(|reply| reply.answers.contains(&SoftAnswer::NotYet)) {
            self.keep_up(shard);
        }
        let is_grant = |answer: &SoftAnswer| matches!(answer, SoftAnswer::Granted(_));
        if reply.as_ref().is_some_and(|reply| reply.answers.iter().any(is_grant)) {
            self.consider_failover(caller.worker, shard);
        }
        self.respond(Node::Records(shard), caller, reply.map(Response::Soft).ok_or_else(no_leader));
        Ok(())
    }

    pub(crate) fn serve_by_log(&mut self, caller: Caller, shard: Shard, order: Order) -> Checked {
        match &order {
            Order::Serve(Request::Records(_, RecordRequest::WriteBack(images))) => {
                images.iter().try_for_each(|image| self.ledger.check_durable(&image))?;
            }
            Order::Serve(Request::Records(_, RecordRequest::Claim { known, .. })) => {
                known.iter().try_for_each(|image| self.ledger.observe_known(image))?;
            }
            _ => {}
        }
        let Some(Leader { grants, .. }) = &self.group(shard).leader else {
            self.respond(Node::Records(shard), caller, Err(no_leader()));
            return Ok(());
        };
        let mut directive = Directive { epoch: grants.epoch(), ..Directive::default() };
        if let Order::Serve(Request::Records(_, request)) = &order {
            grants.prepare(request, &mut directive);
        }
        let (directive, order, caller) = (Some(directive), Some(order), Some(caller));
        self.propose(shard, Entry { directive, order, caller, ends_upkeep: false });
        Ok(())
    }

    pub(crate) fn propose(&mut self, shard: Shard, entry: Entry) {
        let commit_us = self.group(shard).commit_us;
        let is_slow = self.faults.are_on && self.dice.chance(0.01);
        let due_us =
            self.now_us() + self.dice.within(0..=if is_slow { 300 * MS } else { commit_us });
        self.group(shard).log.push_back((due_us, entry));
        self.agenda.at(due_us, Event::Commit(shard));
    }

    pub(crate) fn commit(&mut self, shard: Shard) -> Checked {
        let now_us = self.now_us();
        while let Some((_, entry)) = self.group(shard).log.pop_front_if(|(due, _)| *due <= now_us) {
            let reply = self.apply_entry(shard, &entry)?;
            if let Some(caller) = entry.caller {
                self.respond(Node::Records(shard), caller, Ok(Response::Logged(reply)));
            }
            if let Some(leader) = self.group(shard).leader.as_mut().filter(|_| entry.ends_upkeep) {
                leader.grants.finish_upkeep();
                leader.is_keeping_up = false;
                if leader.grants.is_pressed() {
                    self.keep_up(shard);
                }
            }
        }
        self.transfer_if_due(shard)
    }

    pub(crate) fn apply_entry(&mut self, shard: Shard, entry: &Entry) -> Checked<Reply> {
        let Group { records, tables, leader, .. } = &mut self.groups[usize::from(shard.0)];
        let (mut replicas, low_water_mark) =
            (Replicas(tables, Vec::new()), records.low_water_mark());
        let mut sink = Grants::watch(leader.as_mut().map(|it| &mut it.grants), &mut replicas);
        if let Some(directive) = &entry.directive {
            let is_applied = records.apply_directive(&mut sink, directive);
            self.tally.add("directives_of_another_epoch", (!is_applied).into());
            self.tally.add("grants_persisted", directive.persist.len() as u64);
            self.tally.add("clients_unregistered", directive.unregister.len() as u64);
        }
        let mut request = None;
        match &entry.order {
            Some(Order::Serve(whole @ Request::Records(_, part))) => {
                records.apply(&mut sink, part);
                request = Some((whole, part));
            }
            Some(Order::Resend(_, resend)) => {
                records.apply_resend(&mut sink, resend);
                self.tally.add("grants_replayed", resend.grants.len() as u64);
            }
            _ => {}
        }
        drop(sink);
        self.tally.add("floors_raised", (records.low_water_mark() > low_water_mark).into());
        let written = replicas.1;
        let Ok(reply) = request.map_or(Ok(Reply::Done), |(_, it)| records.answer(&tables[0], it));
        debug!("{} {shard:?} applies {entry:?} -> {reply:?}", self.agenda.now_us());
        written
            .into_iter()
            .try_for_each(|image| self.ledger.observe_write(image, &mut self.tally))?;
        if let Some((request, _)) = request {
            self.ledger.observe(request, &reply, &self.workers, &mut self.tally)?;
        }
        Ok(reply)
    }

    /// What a leader does every [`UPKEEP_INTERVAL_US`], and its replicas now and then.
    pub(crate) fn tend(&mut self, shard: Shard) -> Checked {
        self.agenda.after(UPKEEP_INTERVAL_US, Event::Tend(shard));
        let Group { records, tables, compaction_chance, .. } =
            &mut self.groups[usize::from(shard.0)];
        for table in tables.iter_mut().filter(|_| self.dice.chance(*compaction_chance)) {
            let dropped = table.extract_if(.., |key, record| records.is_obsolete(key, record));
            self.tally.add("tombstones_dropped", dropped.count() as u64);
        }
        self.keep_up(shard);
        self.shorten_grace(shard)?;
        self.transfer_if_due(shard)
    }

    pub(crate) fn keep_up(&mut self, shard: Shard) {
        let now_ms = self.now_us() / MS;
        let Group { records, leader, .. } = self.group(shard);
        let Some(leader) = leader.as_mut().filter(|leader| !leader.is_keeping_up) else { return };
        let Some(directive) = leader.grants.poll_upkeep(records, now_ms) else { return };
        leader.is_keeping_up = true;
        let entry = Entry { directive: Some(directive), ..Entry::default() };
        // A copy that seemed to have failed may be applied all the same.
        if self.faults.are_on && self.dice.chance(0.1) {
            self.propose(shard, entry.clone());
        }
        self.propose(shard, Entry { ends_upkeep: true, ..entry });
    }

    /// Tells the clients of the epoch again, and the membership service who is still awaited.
    fn shorten_grace(&mut self, shard: Shard) -> Checked {
        let now_us = self.now_us();
        let Group { records, leader: Some(leader), .. } = self.group(shard) else { return Ok(()) };
        let awaited: &BTreeSet<_> = records.awaited();
        if awaited.is_empty() {
            return Ok(());
        }
        let has_shrunk = mem::replace(&mut leader.awaited_count, awaited.len()) > awaited.len();
        if has_shrunk || awaited.len() > records.registered().len() {
            leader.stragglers_since_us = now_us;
        }
        let waited_ms = (now_us - leader.stragglers_since_us) / MS;
        let tenures = awaited.iter().copied().collect();
        self.announce_epoch(shard);
        self.apply(Request::Meta(MetaRequest::Await { tenures, waited_ms })).map(drop)
    }
}

fn no_leader() -> Unavailable {
    Unavailable(String::new())
}
