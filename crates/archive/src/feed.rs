//! The change feed: a cut's transactions as JSON lines, and the cursors between them.
//!
//! Transactions are in the order of their times, then of their tenures, and then of their places in
//! their segments. A cursor is those three. So the order is the same for every reader.

mod leftovers;
mod merge;
mod times;

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::io::Write;
use std::str::FromStr;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use leaseflow_protocol::expiry::spelled;
use leaseflow_protocol::feed::{CallerMark, Edit, Share, Transaction};
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::{Key, SnapshotEpoch, Value, Version, on_one_line};

pub use self::merge::{Lines, Rest};
pub use self::times::Kept;
use crate::error::Error;
use crate::history::time;
use crate::layout::StoredCut;
use crate::objects::Archive;
use crate::threads::aside;

/// One is checked while the last is sent.
const CUTS_AT_ONCE: usize = 2;

/// A transaction's time, its tenure, and its number in its segment.
type Place = (Version, u64, u64);

/// A place in the feed. What follows it is all that has a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    /// Which timeline.
    pub timeline: Timeline,
    place: Place,
    /// An export has the transactions from before this snapshot, which all are in that cut.
    exported: Option<(SnapshotEpoch, Tick)>,
}

impl Cursor {
    /// Just after a cut.
    pub fn after(timeline: Timeline, cut: Tick) -> Self {
        Self { timeline, place: (cut.next().first_time(), 0, 0), exported: None }
    }

    /// The same, but it passes over what `snapshot` has, which is nothing after the cut `through`.
    pub fn without(self, snapshot: SnapshotEpoch, through: Tick) -> Self {
        Self { exported: Some((snapshot, through)), ..self }
    }

    pub(crate) fn at(timeline: Timeline, place: Place) -> Self {
        Self { timeline, place, exported: None }
    }

    /// Whether it continues an export.
    pub fn is_an_exports(&self) -> bool {
        self.exported.is_some()
    }

    /// Whether its reader has yet to be given this transaction.
    fn is_before(&self, place: Place, transaction: &Transaction) -> bool {
        place > self.place && self.exported.is_none_or(|(it, _)| transaction.snapshot >= it)
    }

    /// Where its reader is once it has had a cut.
    fn past(self, cut: Tick) -> Self {
        let exported = self.exported.filter(|(_, through)| *through > cut);
        Self { exported, ..Self::after(self.timeline, cut) }
    }

    /// The next cut.
    pub fn tick(&self) -> Tick {
        self.place.0.tick().unwrap_or_default()
    }
}

impl Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (time, tenure, place) = self.place;
        write!(formatter, "{:x}-{:x}-{tenure:x}-{place:x}", self.timeline.0, time.0)?;
        self.exported
            .map_or(Ok(()), |(snapshot, tick)| write!(formatter, "-{:x}-{:x}", snapshot.0, tick.0))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let numbers: Option<Vec<_>> =
            text.trim().split('-').map(|it| u64::from_str_radix(it, 16).ok()).collect();
        let cursor = match numbers.as_deref() {
            Some(&[timeline, time, tenure, place, ref rest @ ..])
                if matches!(rest.len(), 0 | 2) =>
            {
                Some(Self {
                    timeline: Timeline(timeline),
                    place: (Version(time), tenure, place),
                    exported: rest
                        .first_chunk()
                        .map(|&[snapshot, tick]| (SnapshotEpoch(snapshot), Tick(tick))),
                })
            }
            _ => None,
        };
        let advice = "that is no cursor; give one from a line of the feed, or from an export";
        cursor
            .filter(|it| it.place.0.tick().is_some())
            .ok_or_else(|| Error::Refused(advice.to_owned()))
    }
}

/// Which keys' changes a reader wants.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    /// What their names begin with.
    pub prefix: String,
    /// Its part of those, if readers share them out.
    pub share: Option<Share>,
}

impl Filter {
    fn wants(&self, key: &Key) -> bool {
        key.encoded()[1..].starts_with(self.prefix.as_bytes())
            && self.share.is_none_or(|it| it.has(key))
    }
}

impl Archive {
    /// The lines from `cursor` through the cut `last`, a cut at a time. Each is known to be whole.
    pub fn feed(
        &self,
        cursor: Cursor,
        last: Tick,
        filter: Filter,
    ) -> impl Stream<Item = Result<Box<Lines>, Error>> + use<> {
        let cuts = self.noted_cuts(cursor.timeline, cursor.tick(), last).boxed();
        let dated = stream::try_unfold(
            (self.clone(), cuts, None),
            move |(archive, mut cuts, before)| async move {
                let Some((tick, noted)) = cuts.try_next().await? else { return Ok(None) };
                let dating = archive.dating_of((cursor.timeline, tick), &noted, before).await?;
                Ok::<_, Error>(Some(((tick, noted.0, dating), (archive, cuts, Some(dating)))))
            },
        );
        let archive = self.clone();
        let read = move |(tick, StoredCut { cut, .. }, dating): (Tick, _, _)| {
            let from = if tick == cursor.tick() { cursor } else { cursor.past(tick.previous()) };
            let (archive, filter) = (archive.clone(), filter.clone());
            async move { aside(Lines::open(archive, from, (cut, dating), filter)).await? }
        };
        // An error takes its turn, so that all the cuts before it are given.
        dated.map_ok(read).map(|read| async move { read?.await }).buffered(CUTS_AT_ONCE)
    }
}

/// The line that says that commits between two times may be missing.
pub fn gap_line(cursor: Cursor, (from_ms, to_ms): (u64, u64), reason: &str) -> Vec<u8> {
    let (from, to) = (time(from_ms).to_string(), time(to_ms).to_string());
    let gap = serde_json::json!({ "from": from, "to": to, "reason": reason });
    format!("{{\"cursor\":\"{cursor}\",\"gap\":{gap}}}\n").into_bytes()
}

/// A time as every line has it.
pub fn spelled_time(unix_ms: u64) -> String {
    time(unix_ms).to_string()
}

/// All that one cut's lines are made by, besides their transactions.
struct Style {
    filter: Filter,
    /// The cut's date.
    at: String,
    callers: BTreeMap<CallerMark, Arc<str>>,
}

fn push_line(text: &mut Vec<u8>, cursor: Cursor, transaction: &Transaction, style: &Style) {
    let Style { filter, at, callers } = style;
    let mut changes = transaction.changes().filter(|(key, _)| filter.wants(key)).peekable();
    let wants_all = filter.prefix.is_empty() && filter.share.is_none();
    if changes.peek().is_none() && !(wants_all && transaction.workflow.is_some()) {
        return;
    }
    push(text, format_args!("{{\"cursor\":\"{cursor}\",\"at\":\"{at}\""));
    if let Some((workflow, deployment)) = &transaction.workflow {
        push_string(text, ",\"workflow\":", &String::from_utf8_lossy(workflow));
        transaction.id().inspect(|id| push_string(text, ",\"id\":", id));
        push(text, format_args!(",\"deployment\":{}", deployment.0));
    }
    if let Some(name) = transaction.caller().and_then(|mark| callers.get(&mark)) {
        push_string(text, ",\"caller\":", name);
    }
    text.extend(b",\"changes\":[");
    while let Some((key, edit)) = changes.next() {
        push_string(text, "{\"key\":", key.name());
        match edit {
            Edit::Set(value) => push_value(text, value.as_ref()),
            Edit::Add(change) => push(text, format_args!(",\"add\":{change}")),
            Edit::SetEntry { sort_key, value } => {
                text.extend(b",\"sortKey\":".iter().chain(&*sort_key));
                push_value(text, value.as_ref());
            }
        }
        text.extend(if changes.peek().is_some() { &b"},"[..] } else { b"}" });
    }
    text.extend(b"]}\n");
}

fn push_value(text: &mut Vec<u8>, stored: Option<&Value>) {
    let Some(stored) = stored else { return text.extend(b",\"deleted\":true") };
    text.extend(b",\"value\":");
    text.extend(on_one_line(&spelled(stored)));
}

fn push_string(text: &mut Vec<u8>, before: &str, string: &str) {
    text.extend(before.as_bytes());
    serde_json::to_writer(text, string).expect("memory takes any write");
}

fn push(text: &mut Vec<u8>, more: fmt::Arguments<'_>) {
    text.write_fmt(more).expect("memory takes any write");
}
