//! Refusing files that `tsc`'s output would load in another order, where that could be seen.
//!
//! As CommonJS, a file is loaded where its import stands, and here before all of its importer. And
//! `tsc` drops some imports for which `inlining` has no stand-in. An ES module that is required
//! is loaded here before the file that requires it, even if that call is never made.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::effects::Effect;
use super::unit::{Format, Unit, Units, by_name};

/// A unit's place among the units, and an offset in its text.
pub(super) type Place = (usize, u32);

const IMPORTED: &str = "this runs as its file loads, and by tsconfig.json tsc's output would run it \
    at another time, or never. Move imports above other code, and make a const enum a plain \
    one. Or set \"module\" to \"preserve\", and \"isolatedModules\"";
const REQUIRED: &str = "this runs as its file loads, and Node could run it at another time, or never, \
    since a TypeScript file or ES module is loaded here before the file that calls `require` for it. \
    Use `import`, or move that call to the top of its file";

/// When the calls of `require` that are not certain are taken to be made.
#[derive(Clone, Copy)]
enum Uncertain {
    InPlace,
    Last,
    Never,
}

/// One way to load the files.
#[derive(Clone, Copy)]
struct Way<'a> {
    dropped: &'a BTreeSet<Place>,
    hoists_imports: bool,
    hoists_required_modules: bool,
    uncertain: Uncertain,
}

/// A statement whose effect `tsc` or Node would leave out, or would move past one that it bears on.
pub(super) fn misplaced(
    units: &[Unit],
    dropped: &BTreeSet<Place>,
) -> Option<(Place, &'static str)> {
    let plain = Way {
        dropped: &BTreeSet::new(),
        hoists_imports: true,
        hoists_required_modules: false,
        uncertain: Uncertain::InPlace,
    };
    if (!dropped.is_empty() || units.iter().any(|it| it.loading.is_in_place))
        && let Some(place) =
            difference(units, plain, Way { dropped, hoists_imports: false, ..plain })
    {
        return Some((place, IMPORTED));
    }
    if units.iter().all(|it| it.format != Format::CommonJs) {
        return None;
    }
    [Uncertain::Never, Uncertain::InPlace, Uncertain::Last].into_iter().find_map(|uncertain| {
        let theirs = Way { uncertain, ..plain };
        Some((
            difference(units, Way { hoists_required_modules: true, ..theirs }, theirs)?,
            REQUIRED,
        ))
    })
}

fn difference(units: &[Unit], ours: Way<'_>, theirs: Way<'_>) -> Option<Place> {
    let theirs = effects_in_order(units, theirs);
    let turns: BTreeMap<_, _> = theirs.iter().map(|(place, _)| place).zip(1..).collect();
    let (mut latest, mut latest_change) = (0, 0);
    for (place, effect) in effects_in_order(units, ours) {
        match (turns.get(&place), effect) {
            (None, Effect::Reads) => {}
            (Some(&turn), Effect::Reads) if turn > latest_change => latest = latest.max(turn),
            (Some(&turn), Effect::Changes) if turn > latest => {
                (latest, latest_change) = (turn, turn)
            }
            _ => return Some(place),
        }
    }
    None
}

fn effects_of<'a>(unit: &'a Unit, units: &Units<'a>) -> &'a [(u32, Effect)] {
    let (effects, mut seen) = (&unit.loading.effects, BTreeSet::new());
    let mut left: Vec<_> = effects.used.iter().filter_map(|it| unit.file_of(it)).collect();
    while let Some(used) = left.pop().map(|it| units[it.as_str()]) {
        if used.loading.effects.has_state || used.format == Format::Json {
            return &effects.at_most;
        }
        left.extend(used.module.imports.values().filter(|it| seen.insert(*it)));
    }
    &effects.at_least
}

enum Step {
    Load(usize),
    /// Loads the ES modules that a file is, or may come to require.
    Hoist(usize),
    Run(Place, Effect),
}

fn effects_in_order(units: &[Unit], way: Way<'_>) -> Vec<(Place, Effect)> {
    let all = by_name(units);
    let numbers: BTreeMap<_, _> = units.iter().map(|unit| &unit.module.name).zip(0..).collect();
    let imports_of = |number: usize| -> Vec<(u32, usize)> {
        let Unit { usage, module, .. } = &units[number];
        let kept = usage.specifiers.iter().filter(|(_, at)| !way.dropped.contains(&(number, *at)));
        kept.filter_map(|(it, at)| Some((*at, numbers[module.imports.get(it)?]))).collect()
    };
    let (mut effects, mut left) = (Vec::new(), VecDeque::from([Step::Load(0)]));
    let (mut loaded, mut hoisted) = (BTreeSet::new(), BTreeSet::new());
    while let Some(step) = left.pop_back() {
        match step {
            Step::Run(place, effect) => effects.push((place, effect)),
            Step::Hoist(number) if units[number].format != Format::CommonJs => {
                left.push_back(Step::Load(number));
            }
            Step::Hoist(number) if hoisted.insert(number) => {
                left.extend(imports_of(number).iter().rev().map(|it| Step::Hoist(it.1)));
            }
            Step::Load(number) if loaded.insert(number) => {
                let (unit, mut steps) = (&units[number], Vec::new());
                let is_in_place = unit.loading.is_in_place && !way.hoists_imports;
                for (at, other) in imports_of(number) {
                    let load = Step::Load(other);
                    match (unit.loading.requires.calls.get(&at), way.uncertain) {
                        (Some(call), Uncertain::Last) if !call.is_certain => left.push_front(load),
                        (Some(call), Uncertain::Never) if !call.is_certain => {}
                        (Some(call), _) => steps.push((call.statement, load)),
                        (None, _) => steps.push((if is_in_place { at } else { 0 }, load)),
                    }
                }
                let runs = effects_of(unit, &all).iter();
                steps.extend(runs.map(|&(at, effect)| (at, Step::Run((number, at), effect))));
                steps.sort_by_key(|(at, _)| *at);
                left.extend(steps.into_iter().rev().map(|(_, step)| step));
                if way.hoists_required_modules && unit.format == Format::CommonJs {
                    left.push_back(Step::Hoist(number));
                }
            }
            Step::Load(_) | Step::Hoist(_) => {}
        }
    }
    effects
}
