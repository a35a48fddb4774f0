//! A breadth-first search of every state, so that a counterexample is a shortest one.
//!
//! Visited states are remembered by 128-bit fingerprint. The search is parallel,
//! but its result does not depend on the number of threads.

use std::fmt::{self, Display, Formatter};
use std::hash::{Hash, Hasher};
use std::mem;

use foldhash::HashSet;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_128;

/// How many states are expanded before their successors are merged.
const BATCH_STATES: usize = 4096;

/// The whole state of a model, and the steps that can follow it.
pub(crate) trait State: Clone + Eq + Hash + Send + Sync {
    type Scenario: Sync;
    type Step: Copy;

    /// Every step worth trying. Not all will be allowed.
    fn steps(&self, scenario: &Self::Scenario) -> Vec<Self::Step>;

    /// Returns `None`, and changes nothing, if the step is not allowed.
    fn take(&mut self, step: Self::Step) -> Option<()>;

    /// What is wrong with this state, in words.
    fn violation(&self) -> Option<String>;

    /// Where steps tell what they do. It is `Some` only while a counterexample is retold.
    fn story(&mut self) -> &mut Option<Vec<String>>;
}

/// What a search found.
pub struct Verdict {
    /// How many distinct states it reached.
    pub states: usize,
    /// How many steps away the furthest of them was.
    pub depth: usize,
    /// `None` if nothing is wrong in any state.
    pub counterexample: Option<Counterexample>,
}

/// A shortest way to a wrong state, in words.
pub struct Counterexample {
    steps: Vec<String>,
    violation: String,
}

/// How a state was first reached: indexes into the level before, and into that state's steps.
#[derive(Clone, Copy)]
struct Origin {
    parent: u32,
    step: u16,
}

struct Successor<World> {
    world: World,
    fingerprint: u128,
    origin: Origin,
}

/// Visits every state that can follow `start`.
pub(crate) fn explore<World: State>(scenario: &World::Scenario, start: World) -> Verdict {
    let mut seen = HashSet::from_iter([fingerprint(&start)]);
    let mut levels: Vec<Vec<Origin>> = Vec::new();
    let mut frontier = vec![start.clone()];
    while !frontier.is_empty() {
        let mut parents = (0..).zip(mem::take(&mut frontier)).peekable();
        let mut origins = Vec::new();
        while parents.peek().is_some() {
            let batch: Vec<_> = parents.by_ref().take(BATCH_STATES).collect();
            let expand = |(index, world)| unseen_successors(scenario, &world, index, &seen);
            let successors: Vec<_> = batch.into_par_iter().map(expand).collect();
            for Successor { world, fingerprint, origin } in successors.into_iter().flatten() {
                if world.violation().is_some() {
                    let counterexample = Some(retell(scenario, start, &levels, origin));
                    return Verdict { states: seen.len(), depth: levels.len() + 1, counterexample };
                }
                if seen.insert(fingerprint) {
                    frontier.push(world);
                    origins.push(origin);
                }
            }
        }
        levels.push(origins);
    }
    Verdict { states: seen.len(), depth: levels.len() - 1, counterexample: None }
}

fn unseen_successors<World: State>(
    scenario: &World::Scenario,
    world: &World,
    parent: u32,
    seen: &HashSet<u128>,
) -> Vec<Successor<World>> {
    let mut successors = Vec::new();
    let mut scratch = world.clone();
    for (index, step) in (0..).zip(world.steps(scenario)) {
        let is_allowed = scratch.take(step).is_some();
        // Most steps change nothing, and to compare is cheaper than to clone.
        if scratch == *world {
            continue;
        }
        assert!(is_allowed, "a step that is not allowed must change nothing");
        let world = mem::replace(&mut scratch, world.clone());
        let fingerprint = fingerprint(&world);
        if !seen.contains(&fingerprint) {
            successors.push(Successor {
                world,
                fingerprint,
                origin: Origin { parent, step: index },
            });
        }
    }
    successors
}

fn retell<World: State>(
    scenario: &World::Scenario,
    mut world: World,
    levels: &[Vec<Origin>],
    last: Origin,
) -> Counterexample {
    let mut path = vec![last];
    for level in levels.iter().rev() {
        path.push(level[path[path.len() - 1].parent as usize]);
    }
    let tell_step = |origin: &Origin| {
        *world.story() = Some(Vec::new());
        world.take(world.steps(scenario)[usize::from(origin.step)]);
        world.story().take().unwrap_or_default().join(" ")
    };
    let steps = path.iter().rev().map(tell_step).collect();
    let violation = world.violation().expect("the same steps end in the same state");
    Counterexample { steps, violation }
}

fn fingerprint(world: &impl Hash) -> u128 {
    let mut bytes = Bytes(Vec::with_capacity(512));
    world.hash(&mut bytes);
    xxh3_128(&bytes.0)
}

/// Gathers a state's bytes, since hashing them in one go is the faster way.
struct Bytes(Vec<u8>);

impl Hasher for Bytes {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn write_u8(&mut self, byte: u8) {
        self.0.push(byte);
    }

    fn write_usize(&mut self, length_or_variant: usize) {
        self.0.push(u8::try_from(length_or_variant).expect("everything in the model is small"));
    }

    fn finish(&self) -> u64 {
        xxh3_128(&self.0) as u64
    }
}

impl Display for Counterexample {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for (number, step) in (1..).zip(&self.steps) {
            writeln!(formatter, "{number:>3}. {step}")?;
        }
        write!(formatter, "Wrong: {}", self.violation)
    }
}
