//! A report as people read it.

use std::fmt::{Display, Formatter, Result};

use indicatif::HumanCount;

use super::{ClassSummary, Cost, Figures, Measured, Point, Report, Stages};
use crate::check::Books;
use crate::choices::System;
use crate::finding::{Finding, Goal, P99_MS_MAX};
use crate::floors::{Floor, Floors};
use crate::load::Summary;
use crate::system::Setting;
use crate::threads::ThreadCpu;
use crate::traffic::Class;
use crate::zones::Distance;

/// A shorter run may not see compaction.
const SECONDS_MIN: u32 = 60;
/// Threads that use less of all the CPU than this are only in the JSON.
const THREAD_SHARE_MIN: f64 = 0.005;
const WAIT_HEADINGS: [&str; 7] =
    ["commits/s", "p50 ms", "p99 ms", "p99.9 ms", "worst 10 s", "worst 1 s", "longest"];

/// As many decimals as suit its size.
pub(super) fn number(value: f64) -> String {
    match value.abs() {
        size if size.is_nan() => "n/a".to_owned(),
        f64::INFINITY => "∞".to_owned(),
        ..0.005 => "0".to_owned(),
        ..10.0 => format!("{value:.2}"),
        ..100.0 => format!("{value:.1}"),
        _ if value < 0.0 => format!("{value:.0}"),
        _ => HumanCount(value.round() as u64).to_string(),
    }
}

fn row(out: &mut Formatter<'_>, label: &str, cells: impl IntoIterator<Item: Display>) -> Result {
    write!(out, "  {label:<15}")?;
    cells.into_iter().try_for_each(|cell| write!(out, "{cell:>12}"))?;
    writeln!(out)
}

fn note(out: &mut Formatter<'_>, label: &str, text: &str) -> Result {
    writeln!(out, "  {label:<11}{text}")
}

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        let Setting { system, cores, workers, stores, accounts, protocol, secured, .. } =
            self.setting;
        let secured = if secured { ", secured" } else { "" };
        let nodes = match system {
            System::Leaseflow => {
                format!("{workers} workers, {stores} store nodes, {protocol} protocol{secured}")
            }
            peer => format!("{peer} on {stores} servers"),
        };
        let (scenario, accounts, seed) = (self.scenario, HumanCount(accounts), self.seed);
        writeln!(out, "\n{scenario}: {nodes}, {cores} cores, {accounts} accounts, seed {seed}\n")?;
        match &self.measured {
            Measured::Load(figures) => figures.fmt(out)?,
            Measured::Moves(costs) => write_costs(out, costs)?,
            Measured::Findings(findings) => {
                findings.iter().try_for_each(|finding| writeln!(out, "  {finding}"))?;
                writeln!(out)?;
            }
        }
        write_floors(out, &self.floors)?;
        write_conditions(out, &self.setting)?;
        write_books(out, &self.books)
    }
}

impl Measured {
    pub(crate) fn headline(&self) -> String {
        let Self::Load(figures) = self else { return "measured".to_owned() };
        let Figures { all, cpu_us, .. } = &**figures;
        let [rate, p50, p99, p999, workers, stores] = [
            all.committed_per_second,
            all.p50_ms,
            all.p99_ms,
            all.p999_ms,
            cpu_us.workers,
            cpu_us.stores,
        ]
        .map(number);
        format!(
            "{rate} commits a second, {} unanswered; p50 {p50}, p99 {p99}, p99.9 {p999} ms; \
             {workers} µs each in the workers and {stores} in the store",
            all.unanswered
        )
    }
}

impl Display for Figures {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        if !self.curve.is_empty() {
            write_curve(out, &self.curve)?;
        }
        let (rate, what) = match self.settles_per_second {
            0.0 => (self.all.committed_per_second, "workflows"),
            settles => (settles, "settles"),
        };
        let Self { seconds, warm_up_s, .. } = *self;
        write!(out, "  {} {what} a second at p99 {} ms", number(rate), number(self.all.p99_ms))?;
        writeln!(out, ", for {seconds} s after {warm_up_s} s of warm-up")?;
        if seconds < SECONDS_MIN {
            writeln!(out, "  (a run under {SECONDS_MIN} s may not include compaction)")?;
        }
        writeln!(out)?;
        row(out, "", WAIT_HEADINGS)?;
        for ClassSummary { class, summary } in &self.classes {
            write_waits(out, label(*class), summary)?;
        }
        if self.classes.len() > 1 {
            write_waits(out, "all", &self.all)?;
        }
        writeln!(out)?;
        self.findings.iter().try_for_each(|finding| writeln!(out, "  {finding}"))?;
        if !self.findings.is_empty() {
            writeln!(out)?;
        }
        write_threads(out, &self.threads)?;
        self.write_details(out)
    }
}

impl Figures {
    fn write_details(&self, out: &mut Formatter<'_>) -> Result {
        let Summary { due, aborted, unanswered, resent, .. } = self.all;
        let [due, aborted, unanswered, resent] = [due, aborted, unanswered, resent].map(HumanCount);
        let text =
            format!("{due} due, {aborted} aborted, {unanswered} unanswered, {resent} resent");
        note(out, "requests", &text)?;

        let [workers, stores, per_core] =
            [self.cpu_us.workers, self.cpu_us.stores, self.committed_per_core_second].map(number);
        let text = match self.cpu_us.workers {
            0.0 => format!("{stores} µs a commit in the servers"),
            _ => format!("{workers} µs a commit in workers, {stores} in the store"),
        };
        note(out, "CPU", &format!("{text}: {per_core} a second per core"))?;

        let Stages { queue, gather, run, commit } = self.stages_ms;
        if !queue.is_nan() {
            let text =
                format!("queue {queue:.2}, gather {gather:.2}, run {run:.2}, commit {commit:.2}");
            note(out, "mean ms", &text)?;
        }

        let [local, moves] = [100.0 * self.local_share, self.lease_moves_per_second].map(number);
        if !self.lease_moves_per_second.is_nan() {
            note(out, "leases", &format!("{local}% of workflows local, {moves} moves a second"))?;
        }

        if self.unsent > 0 {
            let text = format!(
                "{} requests, for which the generator had no room",
                HumanCount(self.unsent)
            );
            note(out, "NOT SENT", &text)?;
        }
        let [cpu, lag] = [self.cpu_us.generator, self.send_lag_p99_ms].map(number);
        note(
            out,
            "generator",
            &format!("{cpu} µs a commit; sent late by p99 {lag} ms, which counts"),
        )
    }
}

impl Display for Finding {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        let figure = format!("{:<48}{:>10} {:<9}", self.name, number(self.value), self.unit);
        let verdict = if self.met == Some(true) { "met" } else { "MISSED" };
        match self.goal {
            None => out.write_str(figure.trim_end()),
            Some(Goal::AtMost(max)) => write!(out, "{figure} {verdict}: at most {}", number(max)),
            Some(Goal::AtLeast(min)) => write!(out, "{figure} {verdict}: at least {}", number(min)),
        }
    }
}

fn label(class: Class) -> &'static str {
    match class {
        Class::Rides => "rides",
        Class::HotRides => "hot rides",
        Class::Reads => "reads",
        Class::Transfers => "transfers",
        Class::Orders => "orders",
        Class::Tariffs => "new tariffs",
    }
}

fn write_waits(out: &mut Formatter<'_>, label: &str, summary: &Summary) -> Result {
    let Summary { committed_per_second, p50_ms, p99_ms, p999_ms, .. } = *summary;
    let (worst, longest) = (summary.worst_second_p99_ms, summary.longest_ms);
    let worst_ten = summary.worst_ten_seconds_p99_ms;
    row(
        out,
        label,
        [committed_per_second, p50_ms, p99_ms, p999_ms, worst_ten, worst, longest].map(number),
    )
}

fn write_threads(out: &mut Formatter<'_>, threads: &[ThreadCpu]) -> Result {
    let all_us: f64 = threads.iter().map(|thread| thread.cpu_us).sum();
    let headings = ["threads", "µs a commit", "in kernel", "queued", "switches", "busiest %"];
    for role in threads.chunk_by(|one, other| one.role == other.role) {
        row(out, role[0].role, headings)?;
        for thread in role.iter().filter(|thread| thread.cpu_us >= THREAD_SHARE_MIN * all_us) {
            let ThreadCpu { cpu_us, system_us, queued_us, switches, busiest_cores, .. } = *thread;
            let figures = [cpu_us, system_us, queued_us, switches, 100.0 * busiest_cores];
            let cells = [thread.count.to_string()].into_iter().chain(figures.map(number));
            row(out, &thread.name, cells)?;
        }
        writeln!(out)?;
    }
    Ok(())
}

fn write_curve(out: &mut Formatter<'_>, curve: &[Point]) -> Result {
    let mut points = curve.to_vec();
    points.sort_by(|one, other| one.offered_per_second.total_cmp(&other.offered_per_second));
    row(out, "offered/s", WAIT_HEADINGS)?;
    for Point { offered_per_second, seconds, all, .. } in &points {
        write_waits(out, &format!("{}, {seconds} s", number(*offered_per_second)), all)?;
    }
    if let Some(point) = curve.first().filter(|_| !curve.iter().any(Point::holds)) {
        writeln!(out, "  No rate held p99 within {} ms.", point.p99_ms_max)?;
    }
    writeln!(out)
}

fn write_costs(out: &mut Formatter<'_>, costs: &[Cost]) -> Result {
    type Measure = fn(&Cost) -> f64;
    let measures: [(&str, Measure); 11] = [
        ("p50 ms", |cost| cost.p50_ms),
        ("p99 ms", |cost| cost.p99_ms),
        ("worker CPU µs", |cost| cost.worker_cpu_us),
        ("store CPU µs", |cost| cost.store_cpu_us),
        ("lease moves", |cost| cost.lease_moves),
        ("claims", |cost| cost.claims),
        ("forwards", |cost| cost.forwards),
        ("store calls", |cost| cost.store_calls),
        ("  appends", |cost| cost.appends),
        ("peer messages", |cost| cost.peer_messages),
        ("peer bytes", |cost| cost.peer_bytes),
    ];
    for crowd in costs.chunk_by(|one, other| one.clients == other.clients) {
        row(out, &format!("{} at a time", crowd[0].clients), crowd.iter().map(|cost| cost.case))?;
        for (label, measure) in measures {
            row(out, label, crowd.iter().map(measure).map(number))?;
        }
        writeln!(out)?;
    }
    Ok(())
}

fn write_floors(out: &mut Formatter<'_>, floors: &Floors) -> Result {
    let show = |Floor { p50_ms, p99_ms }| format!("p50 {p50_ms:.3}, p99 {p99_ms:.3} ms");
    let (fdatasync, round_trip) = (show(floors.fdatasync), show(floors.round_trip));
    note(out, "floors", &format!("fdatasync {fdatasync}; round trip {round_trip}"))?;
    if floors.commit_p99_ms() > P99_MS_MAX {
        let text = format!("These alone rule out {P99_MS_MAX} ms here");
        note(out, "", &format!("{text}. A run without --rate gives the whole curve."))?;
    }
    Ok(())
}

fn write_conditions(out: &mut Formatter<'_>, setting: &Setting) -> Result {
    if let Some(Distance { count, rtt_ms, one_way: Floor { p50_ms, p99_ms } }) = setting.zones {
        let took = format!("one way took p50 {p50_ms:.3}, p99 {p99_ms:.3} ms");
        note(out, "zones", &format!("{count}, with round trips of {rtt_ms} ms; {took}"))?;
    }
    setting.sync_stretch.map_or(Ok(()), |ms| note(out, "syncs", &format!("stretched to {ms} ms")))
}

fn write_books(out: &mut Formatter<'_>, books: &Books) -> Result {
    let [accounts, receipts, wrong] =
        [books.accounts, books.receipts, books.violations.count].map(HumanCount);
    if books.violations.count == 0 {
        let state = if books.were_read {
            let others =
                [(books.earlier_receipts, "of earlier runs"), (books.old_receipts, "old ones")];
            let others = others.into_iter().filter(|(count, _)| *count > 0);
            let others: Vec<_> =
                others.map(|(count, what)| format!(" and {} {what}", HumanCount(count))).collect();
            format!("balanced: {accounts} accounts, {receipts} receipts{}", others.concat())
        } else {
            "NOT READ".to_owned()
        };
        return note(out, "books", &format!("{state}, no wrong answer"));
    }
    note(out, "books", &format!("WRONG in {wrong} places, among them:"))?;
    books.violations.examples.iter().try_for_each(|example| writeln!(out, "    {example}"))
}

/// The lowest and highest figures of each scenario over its runs.
pub(crate) struct Ranges<'a>(pub(crate) &'a [Report]);

impl Display for Ranges<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        let summary = |report: &Report| match &report.measured {
            Measured::Load(figures) => Some((report.scenario, figures.all)),
            Measured::Moves(_) | Measured::Findings(_) => None,
        };
        let mut runs: Vec<_> = self.0.iter().filter_map(summary).collect();
        runs.sort_by_key(|(scenario, _)| *scenario as usize);
        for runs in runs.chunk_by(|one, other| one.0 == other.0) {
            let range = |figure: fn(&Summary) -> f64| {
                let values = || runs.iter().map(|(_, all)| figure(all));
                let [low, high] = [f64::min, f64::max].map(|pick| values().fold(f64::NAN, pick));
                format!("{} to {}", number(low), number(high))
            };
            let (rate, p99) = (range(|all| all.committed_per_second), range(|all| all.p99_ms));
            let (scenario, count) = (runs[0].0, runs.len());
            writeln!(out, "{scenario}, {count} runs: {rate} commits a second, at p99 {p99} ms")?;
        }
        Ok(())
    }
}
