//! Which times an archive can restore, and looking for an object that one of them lacks.
//!
//! A survey asks for just what a restore would. It takes a tenth of the time, and rests for the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::time::{Tick, Timeline};
use tokio::time::sleep;

use crate::error::{Error, unless_lost};
use crate::layout::{Base, Name, PERIOD_TICKS, StoredCut, within};
use crate::objects::Archive;
use crate::threads::compute;

const RESTS: u32 = 9;
/// A request that hung says nothing of the load.
const REST_MAX: Duration = Duration::from_secs(60);
const OBJECTS_AT_ONCE: usize = 8;
const CUTS_AT_ONCE: usize = 32;

/// A base, and the cuts that a restore takes it for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    /// Where it is.
    pub timeline: Timeline,
    /// It says which is the first of those cuts.
    pub base: Base,
    /// The last, which is the first of the timeline's next base if it has one,
    pub last: Tick,
    /// its date,
    pub last_ms: u64,
    /// and the time from which the stretch may lack commits.
    pub whole_ms: u64,
}

impl Archive {
    /// Those of the timelines from `first` on, oldest first. Only their ends are read.
    pub async fn stretches(&self, first: Timeline) -> Result<Vec<Stretch>, Error> {
        let mut stretches = Vec::new();
        for timeline in self.timelines().await?.into_iter().rev().filter(|it| *it >= first) {
            // A base is written after its first cut, so they are looked for in the other order.
            let bases = self.bases(timeline).await?;
            let Some((mut last, cut)) = self.last_whole_cut(timeline).await? else { continue };
            let (mut last_ms, dating) = (cut.cut.unix_ms, self.dating(timeline, last).await);
            let mut whole_ms = unless_lost(dating)?.map_or(last_ms, |it| it.whole_ms);
            for after in bases.into_iter().rev() {
                let base = unless_lost(self.get::<Base>(timeline, Name::Base(after)).await)?;
                if let Some(base) = base.filter(|base| base.good_from <= last) {
                    let first = (base.good_from, base.good_from_ms);
                    stretches.push(Stretch { timeline, base, last, last_ms, whole_ms });
                    ((last, last_ms), whole_ms) = (first, first.1);
                }
            }
        }
        stretches.reverse();
        Ok(stretches)
    }

    /// Why a restore could not use an object, if it could not.
    pub async fn loss_of(&self, timeline: Timeline, name: Name) -> Result<Option<Error>, Error> {
        let read = match name {
            Name::Code(id) => self.code(timeline, id).await.map(drop),
            _ => self.check(timeline, name).await,
        };
        match read {
            Err(error @ Error::Unavailable(_)) => Err(error),
            read => Ok(read.err()),
        }
    }
}

/// An object that is missing or damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flaw {
    /// Which.
    pub name: Name,
    /// The first cut that needs it,
    pub tick: Tick,
    /// and the stretch's next that does not, if any.
    pub until: Option<Tick>,
}

/// How closely a [`Survey`] looks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// It lists the objects, which finds those that are missing.
    Names,
    /// It reads them too, which finds those that are damaged.
    Contents,
}

/// Some cuts of one period that had all their segments.
#[derive(Clone)]
struct Seen {
    last: Tick,
    /// How many segments were listed for them. While there are as many, they need not be read again.
    segments: usize,
    /// The first of them to name each.
    deployments: BTreeMap<DeploymentId, Tick>,
}

enum Stop {
    Found(Flaw),
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

fn require(is_there: bool, name: Name, tick: Tick) -> Result<(), Stop> {
    if is_there { Ok(()) } else { Err(Stop::Found(Flaw { name, tick, until: None })) }
}

/// Looks at stretches, again and again.
pub struct Survey {
    archive: Archive,
    depth: Depth,
    /// By their first cuts.
    seen: BTreeMap<(Timeline, Tick), Seen>,
    rested: Instant,
}

impl Survey {
    /// One that has seen nothing.
    pub fn new(archive: Archive, depth: Depth) -> Self {
        Self { archive, depth, seen: BTreeMap::new(), rested: Instant::now() }
    }

    /// Forgets what it has seen before this stretch.
    pub fn forget_before(&mut self, stretch: &Stretch) {
        self.seen = self.seen.split_off(&(stretch.timeline, stretch.base.after));
    }

    /// A stretch's flaws, up to the first that all later cuts share. It does not rest if it `is_urgent`.
    pub async fn look(&mut self, stretch: &Stretch, is_urgent: bool) -> Result<Vec<Flaw>, Error> {
        self.rested = Instant::now();
        let (timeline, mut deployments) = (stretch.timeline, BTreeMap::new());
        let mut flaws = match self.walk(stretch, &mut deployments, is_urgent).await {
            Ok(()) => Vec::new(),
            Err(Stop::Found(flaw)) => vec![flaw],
            Err(Stop::Failed(error)) => return Err(error),
        };
        let codes = self.archive.numbers_in(within(timeline, "code")).await?;
        let mut deployments = deployments.split_off(&DeploymentId(1)).into_iter().peekable();
        while let Some((id, tick)) = deployments.next() {
            let name = Name::Code(id);
            let is_lost = match self.depth {
                Depth::Names => !codes.contains(&id.0),
                Depth::Contents => self.archive.loss_of(timeline, name).await?.is_some(),
            };
            let until = deployments.peek().map(|(_, next)| *next);
            flaws.extend(is_lost.then_some(Flaw { name, tick, until }));
        }
        flaws.sort_by_key(|flaw| flaw.tick);
        Ok(flaws)
    }

    async fn rest(&mut self) {
        sleep(REST_MAX.min(self.rested.elapsed() * RESTS)).await;
        self.rested = Instant::now();
    }

    async fn walk(
        &mut self,
        stretch: &Stretch,
        deployments: &mut BTreeMap<DeploymentId, Tick>,
        is_urgent: bool,
    ) -> Result<(), Stop> {
        let &Stretch { timeline, base: Base { after, good_from, ref pages, .. }, .. } = stretch;
        let listed = self.archive.numbers_in(within(timeline, &format!("pages/{after}"))).await?;
        for page in pages {
            require(listed.binary_search(page).is_ok(), Name::Page(after, *page), after)?;
        }
        let pages = Vec::from_iter(pages.iter().map(|page| (Name::Page(after, *page), after)));
        self.read(timeline, &pages).await?;
        let mut first = after.next();
        while first <= stretch.last {
            let last = stretch.last.min(Tick((first.0 / PERIOD_TICKS + 1) * PERIOD_TICKS - 1));
            let (seen, outcome) = self.walk_period(timeline, first..=last, good_from).await?;
            for (&id, &tick) in &seen.deployments {
                deployments.entry(id).or_insert(tick);
            }
            outcome?;
            if self.depth == Depth::Names {
                self.seen.insert((timeline, first), seen);
            }
            if !is_urgent {
                self.rest().await;
            }
            first = last.next();
        }
        Ok(())
    }

    /// Gives what it saw even if it stops at a flaw, since the cuts before that need their code.
    async fn walk_period(
        &mut self,
        timeline: Timeline,
        ticks: RangeInclusive<Tick>,
        good_from: Tick,
    ) -> Result<(Seen, Result<(), Stop>), Error> {
        let ((first, last), archive) = (ticks.into_inner(), self.archive.clone());
        let cuts = archive.ticks_in(timeline, first.0 / PERIOD_TICKS).await?;
        let segments = segments_in(&archive, timeline, first.0 / PERIOD_TICKS).await?;
        let count = |last| segments.iter().filter(|it| (first..=last).contains(&it.0)).count();
        let is_unchanged = |seen: &&Seen| {
            let has_cuts = (first.0..=seen.last.0).all(|it| cuts.binary_search(&Tick(it)).is_ok());
            seen.last <= last && has_cuts && seen.segments == count(seen.last)
        };
        let (unseen, mut deployments) = match self.seen.get(&(timeline, first)).filter(is_unchanged)
        {
            Some(seen) => (seen.last.next(), seen.deployments.clone()),
            None => (first, BTreeMap::new()),
        };
        let read = |tick| archive.get::<StoredCut>(timeline, Name::Cut(Tick(tick)));
        let read = stream::iter(unseen.0..=last.0).map(read).buffered(CUTS_AT_ONCE);
        let read: Vec<_> = read.map(|read| read.map(|stored| stored.cut)).collect().await;
        let mut needed = Vec::new();
        let listed = (unseen.0..).map(Tick).zip(read).try_for_each(|(tick, cut)| {
            let cut = unless_lost(cut)?.ok_or(Stop::Found(Flaw {
                name: Name::Cut(tick),
                tick,
                until: None,
            }))?;
            if tick >= good_from {
                deployments.entry(cut.deployment).or_insert(tick);
            }
            for tenure in cut.tenures {
                require(segments.contains(&(tick, tenure)), Name::Segment(tick, tenure), tick)?;
                needed.push((Name::Segment(tick, tenure), tick));
            }
            Ok(())
        });
        let outcome = self.read(timeline, &needed).await.and(listed);
        Ok((Seen { last, segments: count(last), deployments }, outcome))
    }

    /// Each is given with the first cut that needs it.
    async fn read(&mut self, timeline: Timeline, objects: &[(Name, Tick)]) -> Result<(), Stop> {
        if self.depth == Depth::Names {
            return Ok(());
        }
        for some in objects.chunks(OBJECTS_AT_ONCE) {
            let checks = join_all(some.iter().map(|it| self.archive.check(timeline, it.0))).await;
            for (&(name, tick), check) in some.iter().zip(checks) {
                require(unless_lost(check)?.is_some(), name, tick)?;
            }
            self.rest().await;
        }
        Ok(())
    }
}

pub(crate) async fn segments_in(
    archive: &Archive,
    timeline: Timeline,
    period: u64,
) -> Result<BTreeSet<(Tick, Tenure)>, Error> {
    let names = archive.names_in(within(timeline, &format!("log/{period}"))).await?;
    let parse = |name: String| {
        let (tick, tenure) = name.split_once('-')?;
        Some((Tick(tick.parse().ok()?), Tenure(tenure.parse().ok()?)))
    };
    compute(move || names.into_iter().filter_map(parse).collect()).await
}
