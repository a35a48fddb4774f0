//! Several systems' runs of one scenario, side by side.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};

use super::text::number;
use super::{Figures, Measured, Report};
use crate::choices::System;

pub(crate) struct Comparison<'a>(pub(crate) &'a [Report]);

/// The lowest and the highest.
type Range = [f64; 2];

impl Display for Comparison<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        let mut systems = BTreeMap::<System, Vec<&Figures>>::new();
        for Report { setting, measured, .. } in self.0 {
            if let Measured::Load(figures) = measured {
                systems.entry(setting.system).or_default().push(figures);
            }
        }
        let tried = systems.values().flatten().find_map(|figures| figures.curve.first());
        let is_search = tried.is_some();
        if let Some(point) = tried {
            writeln!(out, "The highest rate at p99 ≤ {} ms\n", point.p99_ms_max)?;
        } else {
            writeln!(out, "At the rate given. Leave out --rate to find each one's highest.\n")?;
        }
        // A search that found no rate ends with a run that missed, whose rate is no result.
        let missed = |figures: &&Figures| is_search && !holds(figures);
        let rates = |runs: &[&Figures]| {
            (!runs.iter().any(missed)).then(|| range(runs, |figures| figures.settles_per_second))
        };
        let ours = systems.get(&System::Leaseflow).and_then(|runs| rates(runs));

        row(out, "", ["settles/s", "p50 ms", "p99 ms", "CPU µs each", "Leaseflow's lead"])?;
        for (system, runs) in &systems {
            let lead = ours.zip(rates(runs)).filter(|_| is_search && *system != System::Leaseflow);
            let lead = lead.map(|(ours, theirs)| [ours[0] / theirs[1], ours[1] / theirs[0]]);
            let misses = runs.iter().copied().filter(missed).count();
            let cells = [
                rates(runs).map_or(format!("missed in {misses} of {}", runs.len()), spell),
                spell(range(runs, |figures| figures.all.p50_ms)),
                spell(range(runs, |figures| figures.all.p99_ms)),
                spell(range(runs, |figures| figures.cpu_us.workers + figures.cpu_us.stores)),
                lead.map_or(String::new(), |lead| format!("{} times", spell(lead))),
            ];
            row(out, &system.to_string(), cells)?;
        }
        if systems.contains_key(&System::Redis) {
            writeln!(out, "\n  Redis promises less: a failover can lose acknowledged rides.")?;
        }
        Ok(())
    }
}

fn holds(figures: &Figures) -> bool {
    let reported = figures.curve.iter().rfind(|point| point.all == figures.all);
    reported.is_some_and(super::Point::holds)
}

fn range(runs: &[&Figures], figure: fn(&Figures) -> f64) -> Range {
    [f64::min, f64::max].map(|pick| runs.iter().copied().map(figure).fold(f64::NAN, pick))
}

fn spell(range: Range) -> String {
    let [low, high] = range.map(number);
    if low == high { low } else { format!("{low} to {high}") }
}

fn row(out: &mut Formatter<'_>, label: &str, cells: [impl Display; 5]) -> Result {
    let [rate, p50, p99, cpu, lead] = cells;
    let line = format!("  {label:<23}{rate:>20}{p50:>14}{p99:>14}{cpu:>16}{lead:>20}");
    writeln!(out, "{}", line.trim_end())
}
