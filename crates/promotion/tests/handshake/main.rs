//! A primary and two standbys, each with the real membership service and the real handshake, while
//! they and the archive between them are harmed at random. A seed always gives the same run.

mod archive;
mod endings;
mod lagging;
mod leases;
mod primary;
mod races;
mod seats;
mod standby;

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_machines::Meta;
use leaseflow_protocol::archive::{ArchiveRequest, Progress};
use leaseflow_protocol::standby::Consent;
use leaseflow_protocol::store::{MetaRequest, Reply};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::archive::Archive;
use self::primary::Primary;
use self::standby::Standby;

const SEEDS: u64 = 1000;
const STEP_MS: u64 = 100;
const HARM_MS: u64 = 90_000;
const FAULT_MS_MAX: u64 = 120_000;
const END_MS: u64 = 600_000;

/// Each lasts for a while, and strikes one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    /// It does nothing, and then forgets what was in its memory.
    Crash,
    Pause,
    StoreDown,
    ArchiveDown,
    ReadOnlyArchive,
    /// What a read finds is out of date by the time that it arrives.
    SlowReads,
    /// The standbys' request for a guard is deleted, as if they had ended.
    LostRequest,
    /// Segments get through more slowly than they are made.
    SlowUploads,
    /// Only small objects get through.
    StalledUploads,
    /// Its tenure hears of no new view, and commits until it is sealed.
    Deaf,
    Gap,
    /// The cuts that are written meanwhile cannot be read until it ends.
    Damage,
    FullDisk,
}

const FAULTS: [Fault; 13] = [
    Fault::Crash,
    Fault::Pause,
    Fault::StoreDown,
    Fault::ArchiveDown,
    Fault::ReadOnlyArchive,
    Fault::SlowReads,
    Fault::LostRequest,
    Fault::SlowUploads,
    Fault::StalledUploads,
    Fault::Deaf,
    Fault::Gap,
    Fault::Damage,
    Fault::FullDisk,
];

struct World {
    now_ms: u64,
    random: StdRng,
    archive: Archive,
    /// What the operator has allowed so far.
    consent: Consent,
    /// When a standby opened.
    opened_ms: Option<u64>,
    /// What this run has come across.
    reached: BTreeSet<&'static str>,
}

/// What either kind of cluster has.
#[derive(Default)]
struct Site {
    meta: Meta,
    /// When the latest of each kind began, and when it ends.
    faults: BTreeMap<Fault, (u64, u64)>,
    now_ms: u64,
}

impl Site {
    fn since_ms(&self, fault: Fault) -> Option<u64> {
        self.faults.get(&fault).filter(|(_, end_ms)| self.now_ms < *end_ms).map(|it| it.0)
    }

    fn has_any(&self, faults: &[Fault]) -> bool {
        faults.iter().any(|fault| self.since_ms(*fault).is_some())
    }

    fn runs(&self) -> bool {
        !self.has_any(&[Fault::Crash, Fault::Pause])
    }

    fn reads(&self) -> bool {
        !self.has_any(&[Fault::ArchiveDown])
    }

    fn writes(&self) -> bool {
        !self.has_any(&[Fault::ArchiveDown, Fault::ReadOnlyArchive])
    }

    fn ask(&mut self, request: MetaRequest) -> Reply {
        self.meta.apply(request, self.now_ms)
    }

    fn tell(&mut self, request: ArchiveRequest) {
        self.ask(MetaRequest::Archive(request));
    }

    fn progress(&mut self) -> Progress {
        match self.ask(MetaRequest::Archive(ArchiveRequest::Resolved)) {
            Reply::Archive(progress) => *progress,
            other => panic!("{other:?}"),
        }
    }

    fn advance(&mut self, World { now_ms, random, .. }: &mut World, kinds: &[Fault]) {
        self.now_ms = *now_ms;
        if *now_ms < HARM_MS && random.random_ratio(1, 100) {
            let longest_ms = *[1000, 8000, FAULT_MS_MAX].choose(random).unwrap();
            let end_ms = *now_ms + random.random_range(STEP_MS..longest_ms);
            self.faults.insert(*kinds.choose(random).unwrap(), (*now_ms, end_ms));
        }
    }
}

fn run(seed: u64) -> BTreeSet<&'static str> {
    let mut random = StdRng::seed_from_u64(seed);
    // With few kinds in a run, each goes deep.
    let count = random.random_range(1..=FAULTS.len() / 2);
    let kinds: Vec<_> = FAULTS.choose_multiple(&mut random, count).copied().collect();
    let asked_ms = random.random_range(20_000..HARM_MS);
    let rival_ms = asked_ms + *[0, 500, END_MS].choose(&mut random).unwrap();
    let dies_ms =
        random.random_ratio(1, 4).then(|| asked_ms + random.random_range(0..20_000) - 10_000);
    let accepted_ms = asked_ms + *[0, 0, 30_000, END_MS].choose(&mut random).unwrap();
    let (archive, consent, reached) = Default::default();
    let mut world = World { now_ms: 0, random, archive, consent, opened_ms: None, reached };
    let mut primary = Primary::new(dies_ms);
    let mut standbys = [Standby::new(0, asked_ms), Standby::new(1, rival_ms)];
    let mut end_ms = END_MS;
    while world.now_ms < end_ms {
        world.now_ms += STEP_MS;
        // The operator tells no lie, and says that the primary is stopped only as a last resort.
        world.consent = match world.now_ms {
            now_ms if now_ms > HARM_MS + FAULT_MS_MAX && dies_ms.is_some() => {
                Consent::PrimaryIsStopped
            }
            now_ms if now_ms >= accepted_ms => Consent::DataLoss,
            _ => Consent::None,
        };
        // Until there is something to follow, only what does a primary no harm.
        let kinds =
            if world.archive.latest_base().is_some() { &kinds[..] } else { &[Fault::FullDisk] };
        primary.site.advance(&mut world, kinds);
        primary.step(&mut world);
        for standby in &mut standbys {
            standby.site.advance(&mut world, kinds);
            standby.step(&mut world, &primary);
        }
        if standbys.iter().any(|standby| standby.opened.is_some()) {
            world.opened_ms.get_or_insert(world.now_ms);
            end_ms = end_ms.min(world.now_ms.max(HARM_MS + FAULT_MS_MAX) + 10_000);
        }
    }
    let opened: Vec<_> = standbys.iter().filter_map(|standby| standby.opened).collect();
    let [(commits, is_whole)] = opened[..] else { panic!("{} standbys opened", opened.len()) };
    assert!(!is_whole || commits == primary.commits.len(), "it lacks commits, and says it has all");
    assert!(dies_ms.is_some() || primary.site.meta.view().is_replaced(), "both clusters serve");
    world.reached.insert(if is_whole { "a planned switch" } else { "an unplanned switch" });
    world.reached
}

#[test]
fn two_clusters_never_both_serve_and_no_commit_is_lost_unasked_whatever_is_harmed() {
    let named =
        |seed| std::panic::catch_unwind(|| run(seed)).unwrap_or_else(|_| panic!("seed {seed}"));
    let reached: BTreeSet<_> = (0..SEEDS).flat_map(named).collect();
    let expected = [
        "a planned switch",
        "an unplanned switch",
        "a claim over an exposed backlog",
        "a claim that could not be answered",
        "a claim behind a gap",
        "a crossing",
        "a crossing after the claim",
        "a failed check",
        "a late commit that is not acknowledged",
        "a rival's claim",
        "a wait for consent",
        "a wait for the operator to stop the primary",
        "a lapsed lease",
        "a primary that is cut off as its standby opens",
        "a lifted guard",
        "a guard that a claim keeps",
    ];
    assert_eq!(reached, expected.into());
}
