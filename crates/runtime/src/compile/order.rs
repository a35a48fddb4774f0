//! Refusing files that `tsc`'s output would load in another order, where that could be seen.
//!
//! As CommonJS, a file is loaded where its import stands, and here before all of its importer. And
//! `tsc` drops some imports for which `inlining` has no stand-in.

use std::collections::{BTreeMap, BTreeSet};

use super::effects::Effect;
use super::unit::{Format, Unit, Units, by_name};

/// A unit's place among the units, and an offset in its text.
pub(super) type Place = (usize, u32);

/// A statement whose effect `tsc` would leave out, or would move past one that it bears on.
pub(super) fn misplaced(units: &[Unit], dropped: &BTreeSet<Place>) -> Option<Place> {
    if dropped.is_empty() && !units.iter().any(|it| it.loading.is_in_place) {
        return None;
    }
    let theirs = effects_in_order(units, dropped, |unit| unit.loading.is_in_place);
    let turns: BTreeMap<_, _> = theirs.iter().map(|(place, _)| place).zip(1..).collect();
    let (mut latest, mut latest_change) = (0, 0);
    for (place, effect) in effects_in_order(units, &BTreeSet::new(), |_| false) {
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
    let mut left: Vec<_> =
        effects.used.iter().filter_map(|it| unit.module.imports.get(it)).collect();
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
    Run(Place, Effect),
}

fn effects_in_order(
    units: &[Unit],
    dropped: &BTreeSet<Place>,
    is_in_place: fn(&Unit) -> bool,
) -> Vec<(Place, Effect)> {
    let all = by_name(units);
    let numbers: BTreeMap<_, _> = units.iter().map(|unit| &unit.module.name).zip(0..).collect();
    let (mut effects, mut loaded, mut left) = (Vec::new(), BTreeSet::new(), vec![Step::Load(0)]);
    while let Some(step) = left.pop() {
        match step {
            Step::Run(place, effect) => effects.push((place, effect)),
            Step::Load(number) if loaded.insert(number) => {
                let unit = &units[number];
                let is_in_place = is_in_place(unit) || unit.format == Format::CommonJs;
                let imports = unit.usage.specifiers.iter();
                let loads = imports.filter(|(_, at)| !dropped.contains(&(number, *at)));
                let loads = loads.filter_map(|(specifier, at)| {
                    let load = Step::Load(numbers[unit.module.imports.get(specifier)?]);
                    Some((if is_in_place { *at } else { 0 }, load))
                });
                let runs = effects_of(unit, &all).iter();
                let runs = runs.map(|&(at, effect)| (at, Step::Run((number, at), effect)));
                let mut steps: Vec<_> = loads.chain(runs).collect();
                steps.sort_by_key(|(at, _)| *at);
                left.extend(steps.into_iter().rev().map(|(_, step)| step));
            }
            Step::Load(_) => {}
        }
    }
    effects
}
