//! A simulation of a cluster, its copies and the one archive that they all name.
//!
//! Each has a real meta shard, and a keeper that reads the head, asks the store, judges and writes,
//! with any of the others' steps between those. The live one fails over and is cut off at random.

use leaseflow_machines::Meta;
use leaseflow_protocol::archive::claim::{Claim, Head, SILENCE_MS, Verdict};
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
        let profile = Profile { name, url, peer_address, lease_timeout_ms, program };
        let Reply::Begun(tenure, _) = meta.apply(MetaRequest::Begin { profile, nonce: 0 }, now_ms)
        else {
            panic!("no tenure began");
        };
        let mut cluster = Self { meta, ..Self::default() };
        let setting = Some(Setting { url: "url".into(), keep_ms: u64::MAX });
        cluster.ask(ArchiveRequest::Set { setting, after: Timeline(0), seen: 0, by: None }, now_ms);
        cluster.ask(ArchiveRequest::Keep(tenure, keeper), now_ms);
        cluster
    }

    fn ask(&mut self, request: ArchiveRequest, now_ms: u64) -> Progress {
        match self.meta.apply(MetaRequest::Archive(request), now_ms) {
            Reply::Archive(progress) => *progress,
            other => panic!("{other:?}"),
        }
    }

    fn step(&mut self, archive: &mut Option<Head>, pulse: Option<Pulse>, now_ms: u64) {
        let Progress { archiving, lineage, .. } = self.ask(ArchiveRequest::Status, now_ms);
        let Some((timeline, clock_ms)) = archiving.map(|it| (it.timeline, it.clock_ms)) else {
            return;
        };
        if let Some(head) = self.unwritten.take() {
            self.claim.handle_written(head.clone());
            self.heads_written += 1;
            return *archive = Some(head);
        }
        let Some(head) = self.read.take() else { return self.read = Some(archive.clone()) };
        let (count, theirs) =
            head.as_ref().map(|it| (it.count + 1, it.timeline)).unwrap_or_default();
        match self.claim.judge((head.as_ref(), pulse), (&lineage, clock_ms), now_ms) {
            Verdict::Wait => {}
            Verdict::Yield => drop(self.ask(ArchiveRequest::Yield(timeline), now_ms)),
            Verdict::Succeed | Verdict::TakeBack(_) if theirs >= timeline => {
                self.ask(ArchiveRequest::Overtake(timeline, (theirs, 0)), now_ms);
            }
            _ => self.unwritten = Some(Head { count, lineage, clock_ms, timeline, last: None }),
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
        world.is_cut_off = true;
        world.start_copies();
        world.run_for(2 * SILENCE_MS);
        assert!(world.copies.iter().any(|copy| copy.heads_written > 0), "seed {seed}");
        world.is_cut_off = false;
        world.assert_only_the_live_one_writes(seed);
    }
}

#[test]
fn a_failover_goes_on_archiving_at_once_and_a_restore_after_the_silence() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        assert!(world.live.heads_written > 0, "seed {seed}");
        world.live = world.start_on_a_dump();
        world.assert_only_the_live_one_writes(seed);
    }
}

#[test]
fn a_live_cluster_takes_its_archive_back_from_a_copy_that_began_during_its_failover() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        world.is_cut_off = true;
        world.start_copies();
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
        world.run_for(seed * STEP_MS);
        world.head = late;
        world.assert_only_the_live_one_writes(seed);
    }
}

#[test]
fn a_live_cluster_that_needs_long_for_each_head_does_not_look_ended() {
    let mut world = World::new(0);
    let copy = world.start_on_a_dump();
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
fn a_worker_that_is_started_on_the_old_store_does_not_displace_the_restored_one() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        let old = world.live.meta.clone();
        world.live = world.start_on_a_dump();
        world.run_for(2 * SILENCE_MS);
        world.copies.push(Cluster::start_on(old, world.dice.random(), world.now_ms));
        world.assert_only_the_live_one_writes(seed);
    }
}
