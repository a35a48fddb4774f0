//! A simulation of a cluster, its copies and the one archive that they all name.
//!
//! Each has a real meta shard, and a keeper that reads the head, asks the store, judges and writes,
//! with any of the others' steps between those. The live one fails over and is cut off at random.

use leaseflow_machines::Meta;
use leaseflow_protocol::archive::claim::{Claim, Head, NextHead, Predecessor, SILENCE_MS, Verdict};
use leaseflow_protocol::archive::{ArchiveRequest, Progress, Setting};
use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::standby::Pulse;
use leaseflow_protocol::store::{Incarnation, MetaRequest, Reply, Traces};
use leaseflow_protocol::time::Timeline;
use leaseflow_protocol::version::Program;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const STEP_MS: u64 = 100;

#[derive(Default)]
struct Cluster {
    meta: Meta,
    keeper: u64,
    claim: Claim,
    read: Option<Option<Head>>,
    unwritten: Option<Head>,
    heads_written: usize,
}

impl Cluster {
    /// A new incarnation of `meta`, as after a failover, a restore or a copy, with one worker.
    fn start_on(mut meta: Meta, keeper: u64, now_ms: u64) -> Self {
        let (incarnation, traces) = (Incarnation(keeper.into()), Traces::default());
        meta.apply(MetaRequest::BeginSuccession { incarnation, traces }, now_ms);
        let Reply::Succession(Some(begun)) = meta.apply(MetaRequest::Succession, now_ms) else {
            panic!("no succession began");
        };
        meta.apply(MetaRequest::CompleteSuccession(begun), now_ms);
        let [name, url, peer_address] = [keeper; 3].map(|it| it.to_string());
        let (lease_timeout_ms, program) = (600_000, Program::default());
        let profile = Profile { name, url, peer_address, lease_timeout_ms, program, zone: None };
        meta.apply(MetaRequest::Begin { profile, nonce: 0 }, now_ms);
        let mut cluster = Self { meta, keeper, ..Self::default() };
        let setting = Some(Setting { url: "url".into(), keep_ms: u64::MAX });
        cluster.ask(ArchiveRequest::Set { setting, after: Timeline(0), seen: 0, by: None }, now_ms);
        cluster.begin_term(now_ms);
        cluster
    }

    fn begin_term(&mut self, now_ms: u64) {
        let tenure = self.meta.view().live().next().unwrap().tenure;
        self.ask(ArchiveRequest::Keep(tenure, self.keeper), now_ms);
    }

    /// Another keeper begins in the same incarnation, and remembers nothing.
    fn replace_keeper(&mut self, keeper: u64, now_ms: u64) {
        *self = Self { meta: self.meta.clone(), keeper, ..Self::default() };
        self.begin_term(now_ms);
    }

    /// What an operator's `archive start` does, once the cluster has yielded to `rival`.
    fn succeed(&mut self, rival: &Head, now_ms: u64) {
        let Progress { settings: seen, archiving, .. } = self.ask(ArchiveRequest::Status, now_ms);
        assert_eq!(archiving, None);
        self.ask(ArchiveRequest::Succeed(Predecessor::at(rival), seen), now_ms);
        let setting = Some(Setting { url: "url".into(), keep_ms: u64::MAX });
        self.ask(ArchiveRequest::Set { setting, after: rival.timeline, seen, by: None }, now_ms);
        self.begin_term(now_ms);
    }

    fn ask(&mut self, request: ArchiveRequest, now_ms: u64) -> Progress {
        match self.meta.apply(MetaRequest::Archive(request), now_ms) {
            Reply::Archive(progress) => *progress,
            other => panic!("{other:?}"),
        }
    }

    fn step(&mut self, archive: &mut Option<Head>, pulse: Option<Pulse>, now_ms: u64) {
        let progress = self.ask(ArchiveRequest::Status, now_ms);
        let Progress { archiving, lineage, .. } = progress.clone();
        let Some((timeline, clock_ms)) = archiving.map(|it| (it.timeline, it.clock_ms)) else {
            return;
        };
        if let Some(head) = self.unwritten.take() {
            self.claim.handle_written(head.clone());
            self.heads_written += 1;
            return *archive = Some(head);
        }
        let Some(head) = self.read.take() else { return self.read = Some(archive.clone()) };
        let theirs = head.as_ref().map(|it| it.timeline).unwrap_or_default();
        match self.claim.judge((head.as_ref(), pulse), &progress, now_ms) {
            Verdict::Wait => {}
            Verdict::Yield => drop(self.ask(ArchiveRequest::Yield(timeline), now_ms)),
            Verdict::Succeed | Verdict::TakeBack(_) if theirs >= timeline => {
                self.ask(ArchiveRequest::Overtake(timeline, (theirs, 0)), now_ms);
            }
            _ => {
                let next @ NextHead { count, .. } = NextHead::after(head.as_ref(), self.keeper);
                self.ask(ArchiveRequest::Announce(timeline, next), now_ms);
                self.unwritten = Some(Head { count, lineage, clock_ms, timeline, last: None });
            }
        }
    }
}

struct World {
    dice: StdRng,
    now_ms: u64,
    head: Option<Head>,
    pulse: Option<Pulse>,
    live: Cluster,
    is_cut_off: bool,
    copies: Vec<Cluster>,
    dumps: Vec<Meta>,
}

impl World {
    /// The live cluster has been dumped a few times, with failovers between.
    fn new(seed: u64) -> Self {
        let (mut dice, (now_ms, head, is_cut_off, copies, dumps)) =
            (StdRng::seed_from_u64(seed), Default::default());
        let live = Cluster::start_on(Meta::default(), dice.random(), now_ms);
        let mut world = Self { dice, now_ms, head, pulse: None, live, is_cut_off, copies, dumps };
        for _ in 0..3 {
            world.run_for(3000);
            world.dumps.push(world.live.meta.clone());
            world.run_for(3000);
            world.perhaps_fail_over();
        }
        world.run_for(3000);
        world
    }

    fn perhaps_fail_over(&mut self) {
        if self.dice.random() {
            let next = Cluster::start_on(self.live.meta.clone(), self.dice.random(), self.now_ms);
            self.carry_on_with(next);
        }
    }

    /// The live worker runs on, with another incarnation of its store.
    fn carry_on_with(&mut self, next: Cluster) {
        self.live = Cluster { claim: self.live.claim.inherited(), ..next };
    }

    fn start_on_a_dump(&mut self) -> Cluster {
        let dump = self.dumps[self.dice.random_range(0..self.dumps.len())].clone();
        Cluster::start_on(dump, self.dice.random(), self.now_ms)
    }

    fn run_for(&mut self, length_ms: u64) {
        for _ in 0..length_ms / STEP_MS {
            self.now_ms += STEP_MS;
            self.live.ask(ArchiveRequest::Status, self.now_ms);
            let live = (!self.is_cut_off).then_some(&mut self.live);
            for cluster in self.copies.iter_mut().chain(live) {
                if self.dice.random_bool(0.8) {
                    cluster.step(&mut self.head, self.pulse, self.now_ms);
                }
            }
        }
    }

    fn start_copies(&mut self) {
        for _ in 0..3 {
            let (copy, pause_ms) =
                (self.start_on_a_dump(), self.dice.random_range(0..2 * SILENCE_MS));
            self.copies.push(copy);
            if !self.is_cut_off {
                self.perhaps_fail_over();
            }
            self.run_for(pause_ms);
        }
    }

    /// The live cluster is cut off, and a copy that has all of the archive starts among older ones.
    fn start_an_exact_copy(&mut self) {
        self.is_cut_off = true;
        let copy = Cluster::start_on(self.live.meta.clone(), self.dice.random(), self.now_ms);
        self.copies.push(copy);
        self.start_copies();
    }

    /// The live cluster's store has been restored, and an operator starts its archive again.
    fn start_again(&mut self) {
        self.run_for(SILENCE_MS);
        self.live.succeed(self.head.as_ref().unwrap(), self.now_ms);
    }

    fn assert_only_the_live_one_writes(&mut self, seed: u64) {
        self.run_for(2 * SILENCE_MS);
        let is_on = |cluster: &Cluster| cluster.meta.view().archive.is_some();
        assert!(is_on(&self.live) && !self.copies.iter().any(is_on), "seed {seed}");
        let Progress { lineage, .. } = self.live.ask(ArchiveRequest::Status, self.now_ms);
        assert_eq!(self.head.as_ref().unwrap().lineage, lineage, "seed {seed}");
    }
}

#[test]
fn no_copy_writes_an_archive_that_the_live_cluster_does() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        world.start_copies();
        world.assert_only_the_live_one_writes(seed);
        assert!(world.copies.iter().all(|copy| copy.heads_written == 0), "seed {seed}");
    }
}

#[test]
fn a_live_cluster_that_was_cut_off_takes_its_archive_back_from_a_copy() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        world.start_an_exact_copy();
        world.run_for(2 * SILENCE_MS);
        assert!(world.copies.iter().any(|copy| copy.heads_written > 0), "seed {seed}");
        world.is_cut_off = false;
        world.assert_only_the_live_one_writes(seed);
    }
}

#[test]
fn no_store_that_is_behind_writes_the_archive_however_long_the_live_one_is_away() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        world.is_cut_off = true;
        world.start_copies();
        world.run_for(4 * SILENCE_MS);
        assert!(world.copies.iter().all(|copy| copy.heads_written == 0), "seed {seed}");
        // Its workers were stopped, so they remember nothing.
        world.live = Cluster::start_on(world.live.meta.clone(), world.dice.random(), world.now_ms);
        world.is_cut_off = false;
        world.assert_only_the_live_one_writes(seed);
    }
}

#[test]
fn old_disks_do_not_catch_up_with_the_archive_by_letting_their_clock_run() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        let (meta, keeper) = (world.live.meta.clone(), world.live.keeper);
        let mut copy = Cluster { meta, keeper, ..Cluster::default() };
        world.run_for(2000);
        world.is_cut_off = true;
        // It is no new incarnation, so its last term lasts until that keeper's lease has run out.
        for _ in 0..100 {
            world.run_for(STEP_MS);
            copy.ask(ArchiveRequest::Status, world.now_ms);
        }
        copy.replace_keeper(world.dice.random(), world.now_ms);
        world.copies.push(copy);
        world.run_for(2 * SILENCE_MS);
        assert_eq!(world.copies[0].heads_written, 0, "seed {seed}");
    }
}

#[test]
fn the_archive_stays_on_however_many_keepers_in_a_row_write_no_head() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        for _ in 0..100 {
            world.now_ms += STEP_MS;
            world.live.replace_keeper(world.dice.random(), world.now_ms);
            // It ends before it has read the head, or has judged it, or has written the next.
            for _ in 0..world.dice.random_range(0..=seed % 3) {
                world.live.step(&mut world.head, None, world.now_ms);
            }
        }
        world.assert_only_the_live_one_writes(seed);
    }
}

#[test]
fn a_failover_goes_on_archiving_at_once_and_a_restore_once_an_operator_asks() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        assert!(world.live.heads_written > 0, "seed {seed}");
        world.live = world.start_on_a_dump();
        world.start_again();
        assert_eq!(world.live.heads_written, 0, "seed {seed}");
        world.perhaps_fail_over();
        world.assert_only_the_live_one_writes(seed);
    }
}

#[test]
fn an_operators_order_is_void_once_the_rival_has_gone_on() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        let mut copy = world.start_on_a_dump();
        (0..2).for_each(|_| copy.step(&mut world.head, None, world.now_ms));
        copy.succeed(world.head.as_ref().unwrap(), world.now_ms);
        world.run_for(SILENCE_MS);
        world.is_cut_off = true;
        world.copies.push(copy);
        world.run_for(4 * SILENCE_MS);
        assert_eq!(world.copies[0].heads_written, 0, "seed {seed}");
    }
}

#[test]
fn a_live_cluster_takes_its_archive_back_from_a_copy_that_began_during_its_failover() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        world.start_an_exact_copy();
        world.run_for(2 * SILENCE_MS);
        (0..3).for_each(|_| world.perhaps_fail_over());
        world.is_cut_off = false;
        world.assert_only_the_live_one_writes(seed);
    }
}

#[test]
fn a_restored_cluster_goes_on_however_late_its_last_head_arrives() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        while world.live.unwritten.is_none() {
            world.run_for(STEP_MS);
        }
        let (late, restored) = (world.live.unwritten.take(), world.start_on_a_dump());
        world.carry_on_with(restored);
        world.start_again();
        world.run_for(seed * STEP_MS);
        world.head = late;
        world.assert_only_the_live_one_writes(seed);
    }
}

#[test]
fn a_live_cluster_that_needs_long_for_each_head_does_not_look_ended() {
    let mut world = World::new(0);
    let mut copy = world.start_on_a_dump();
    (0..2).for_each(|_| copy.step(&mut world.head, None, world.now_ms));
    copy.succeed(world.head.as_ref().unwrap(), world.now_ms);
    world.copies.push(copy);
    for nonce in 0..200 {
        world.pulse = Some(Pulse { tick: Default::default(), nonce });
        world.is_cut_off = nonce % 20 != 19;
        world.run_for(1000);
    }
    world.assert_only_the_live_one_writes(0);
    assert_eq!(world.copies[0].heads_written, 0);
}

#[test]
fn the_old_store_does_not_displace_the_restored_one_even_if_its_workers_ran_on() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        let restored = world.start_on_a_dump();
        let old = std::mem::replace(&mut world.live, restored);
        world.start_again();
        world.run_for(2 * SILENCE_MS);
        let restarted = Cluster::start_on(old.meta.clone(), world.dice.random(), world.now_ms);
        world.copies.extend([restarted, Cluster { read: None, unwritten: None, ..old }]);
        world.assert_only_the_live_one_writes(seed);
    }
}
