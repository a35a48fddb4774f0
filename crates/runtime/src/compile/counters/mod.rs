//! Refusing a counter that outlives its function, in the project's own files.
//!
//! Every run starts from the state that the module had at load. So `++last` gives each run the same
//! number, and records that are named after it replace each other.
//!
//! A *counter* is a place that a function writes with something computed from its own value, or a
//! collection that it grows and measures, or draws from. A cache is none of those. It *outlives*
//! the function if a module's variable reaches it. What a run makes for itself or reads from a key
//! does not, so a class with `this.cents += n` is let be unless an instance of it is kept.
//!
//! This is judged from syntax. Each file gives rules, which are then followed across files by the
//! names of functions and top-level variables. A false alarm costs one `allowAtLoad`.

mod finder;
mod places;

use std::collections::{HashMap, HashSet};

use oxc::ast::ast::Program;
use oxc::semantic::Scoping;

use self::places::Path;

/// Something that may be true of the program. Each has a name as `places` gives it.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Fact {
    Always,
    /// This may be called at load, or by code whose result is stored in something that lasts.
    /// So its instances and its closures may outlive a run's functions.
    Kept(String),
    /// The object that this variable, parameter or result refers to outlives a run's functions.
    Lasts(String),
    /// Both of these are true.
    Both(Box<[Fact; 2]>),
}

/// A value that reaches a place.
struct Flow {
    from: Path,
    to: Path,
    /// Arithmetic or a call has made something else of it.
    is_computed: bool,
    kind: FlowKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FlowKind {
    Assignment,
    Argument,
    Result,
}

/// A change that a function makes.
struct Change {
    offset: u32,
    /// It outlives the function if any of these is true.
    lasts_if: Vec<Fact>,
    /// It counts only if the new value is computed from this place. With none, it always does.
    if_from: Option<Path>,
}

/// What one file has to do with counters.
#[derive(Default)]
pub(super) struct Counters {
    /// The second is true if the first is.
    rules: Vec<[Fact; 2]>,
    flows: Vec<Flow>,
    changes: Vec<Change>,
}

impl Counters {
    /// For a program that has been transformed. `file` tells its local names from other files'.
    pub(super) fn of(program: &Program<'_>, scoping: &Scoping, file: &str) -> Self {
        finder::find(program, scoping, file)
    }
}

/// For each of a project's files, the offset of its first counter that outlives its function.
pub(super) fn lasting(files: &[&Counters]) -> Vec<Option<u32>> {
    let facts = follow(files.iter().flat_map(|it| &it.rules));
    let mut sources = HashMap::<_, Vec<_>>::new();
    for flow in files.iter().flat_map(|it| &it.flows) {
        sources.entry(flow.to.root()).or_default().push(flow);
    }
    let is_counter = |change: &&Change| {
        change.lasts_if.iter().any(|it| holds(&facts, it))
            && change.if_from.as_ref().is_none_or(|it| is_computed_from_itself(it, &sources))
    };
    let first = |file: &&Counters| file.changes.iter().filter(is_counter).map(|it| it.offset).min();
    files.iter().map(first).collect()
}

fn holds(facts: &HashSet<&Fact>, fact: &Fact) -> bool {
    match fact {
        Fact::Both(both) => both.iter().all(|it| holds(facts, it)),
        _ => *fact == Fact::Always || facts.contains(fact),
    }
}

/// All that the rules lead to.
fn follow<'a>(rules: impl Iterator<Item = &'a [Fact; 2]>) -> HashSet<&'a Fact> {
    let (mut facts, mut left) = (HashSet::new(), Vec::from_iter(rules));
    loop {
        let before = facts.len();
        left.retain(|[given, then]| {
            let applies = holds(&facts, given);
            facts.extend(applies.then_some(then));
            !applies
        });
        if facts.len() == before {
            return facts;
        }
    }
}

/// Searches back from a place for a flow out of that same place, with a computation on the way.
fn is_computed_from_itself(place: &Path, sources: &HashMap<&str, Vec<&Flow>>) -> bool {
    let (mut seen, mut left) = (HashSet::new(), vec![(place, false, false)]);
    while let Some((at, was_computed, was_in_call)) = left.pop() {
        for flow in sources.get(at.root()).into_iter().flatten() {
            // A call's own arguments are among its sources already. Other calls' are not.
            if !at.is_within(&flow.to) || was_in_call && flow.kind == FlowKind::Argument {
                continue;
            }
            let is_computed = was_computed || flow.is_computed;
            if is_computed && flow.from.is_within(place) {
                return true;
            }
            let next = (&flow.from, is_computed, was_in_call || flow.kind == FlowKind::Result);
            left.extend(seen.insert(next).then_some(next));
        }
    }
    false
}
