//! `leaseflow history`: who changed one key, when, and from what to what.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufWriter, Write};

use anyhow::{Result, ensure};
use leaseflow_protocol::history::{Held, HistoryQuery, LINES_MAX, Line, Transition};
use serde_json::value::RawValue;

use crate::output;
use crate::remote::Remote;
use crate::terminal::{exact_time, parse_time, printable};

const HEADINGS: Row = ["TIME", "WORKFLOW", "ID", "DEPLOYMENT", "CALLER", "CHANGE"];

type Row<Cell = &'static str> = [Cell; 6];

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// One key, or one collection.
    key: String,
    /// From this time, such as 2027-01-08, 2027-01-08T09:30:00Z, or 2h for so long ago. Without it, the last day.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// Up to this time. Without it, up to all that was acknowledged before now.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Print each line as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(Args { key, since, until, json, remote }: Args) -> Result<()> {
    let (client, mut out) = (remote.connect().await?, BufWriter::new(output::stdout()?));
    let mut query = HistoryQuery {
        since_unix_ms: since,
        until_unix_ms: until,
        after: None,
        limit: Some(LINES_MAX),
    };
    let (mut headings, mut widths, mut gaps) = (Some(HEADINGS.map(String::from)), [0; 6], 0);
    loop {
        let page = client.history(&key, &query).await?;
        gaps += page.lines.iter().filter(|line| line.gap.is_some()).count();
        if json {
            for line in &page.lines {
                writeln!(out, "{}", serde_json::to_string(line)?)?;
            }
        } else {
            let rows =
                Vec::from_iter(headings.take().into_iter().chain(page.lines.iter().map(row)));
            print(&mut out, &rows, &mut widths)?;
        }
        out.flush()?;
        query.after = page.next;
        if query.after.is_none() {
            break;
        }
    }
    ensure!(gaps == 0, "the archive has a gap in that time, so the history may lack changes there");
    Ok(())
}

fn print(out: &mut impl Write, rows: &[Row<String>], widths: &mut Row<usize>) -> Result<()> {
    for (width, cell) in rows.iter().flat_map(|row| row.iter().enumerate()) {
        widths[width] = widths[width].max(cell.chars().count());
    }
    for [cells @ .., change] in rows {
        for (cell, width) in cells.iter().zip(*widths) {
            write!(out, "{cell:width$}  ")?;
        }
        writeln!(out, "{change}")?;
    }
    Ok(())
}

fn row(line: &Line) -> Row<String> {
    let Line { at, workflow, id, deployment, caller, aborted, changes, gap, .. } = line.clone();
    let at = at.or(gap.as_ref().map(|gap| gap.from.clone()));
    let gap = gap.map(|gap| format!("gap until {}: {}", gap.to, gap.reason));
    let aborted = aborted.map(|code| format!("aborted: {code}"));
    let what = Vec::from_iter(gap.into_iter().chain(aborted).chain(changes.iter().map(describe)));
    [at, workflow, id, deployment.map(|it| it.to_string()), caller, Some(what.join("; "))]
        .map(|cell| printable(cell.as_deref().unwrap_or("-")))
}

fn describe(Transition { sort_key, add, before, after }: &Transition) -> String {
    let entry = sort_key.as_ref().map(|it| format!("{it}: ")).unwrap_or_default();
    let added = add.map(|add| format!(" ({add:+})")).unwrap_or_default();
    let whole = || format!("{} -> {}", shown(before.as_ref()), shown(after.as_ref()));
    let fields =
        before.as_ref().zip(after.as_ref()).and_then(|(old, new)| changed_fields(old, new));
    format!("{entry}{}{added}", fields.unwrap_or_else(whole))
}

fn shown(held: Option<&Held>) -> String {
    match held {
        None => "(unknown)".to_owned(),
        Some(Held { value: None, .. }) => "(none)".to_owned(),
        Some(Held { value: Some(value), expires_at_ms: None }) => value.to_string(),
        Some(Held { value: Some(value), expires_at_ms: Some(end_ms) }) => {
            format!("{value} until {}", exact_time(*end_ms))
        }
    }
}

/// `None` unless both are objects, and only some of their fields differ.
fn changed_fields(before: &Held, after: &Held) -> Option<String> {
    type Fields<'a> = BTreeMap<String, &'a RawValue>;
    let [old, new] = [before, after].map(|it| serde_json::from_str(it.value.as_ref()?.get()).ok());
    let (old, new): (Fields<'_>, Fields<'_>) = old.zip(new)?;
    let change = |name: &String| {
        let [old, new] =
            [&old, &new].map(|fields| fields.get(name).map_or("(none)", |it| it.get()));
        (old != new).then(|| format!("{name}: {old} -> {new}"))
    };
    let names = BTreeSet::from_iter(old.keys().chain(new.keys()));
    let changes = Vec::from_iter(names.into_iter().filter_map(change));
    (!changes.is_empty() && before.expires_at_ms == after.expires_at_ms).then(|| changes.join(", "))
}
