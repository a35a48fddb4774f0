//! A backup, as the batches that a restore sends.
//!
//! A backup is checked by making those very batches, so one that passes can be restored.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::fmt;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind, PipeReader, Read, Seek, Write};
use std::path::Path;
use std::thread;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use leaseflow_client::Download;
use leaseflow_engine::{batches_of_queues, check_restorable, entries_in};
use leaseflow_protocol::access::{TokenHash, TokenSpec};
use leaseflow_protocol::backup::{self, Ending, Reader, Section};
use leaseflow_protocol::collection::is_collection;
use leaseflow_protocol::restore::{Batch, Kind};

use crate::terminal::time;

/// A cluster with this many times fewer keys or ids than a backup may be a new one that awaits it.
const SHRINKAGE_MAX: usize = 10;

/// In the order of the file, which has keys and ids before the rest.
pub(crate) struct Batches<R> {
    reader: Reader<BufReader<R>>,
    ready: VecDeque<Batch>,
    ending: Option<Ending>,
    tokens: Vec<(TokenHash, TokenSpec)>,
}

impl<R: Read> Batches<R> {
    pub(crate) fn new(source: R) -> Result<Self> {
        let reader = Reader::new(BufReader::new(source))?;
        Ok(Self { reader, ready: VecDeque::new(), ending: None, tokens: Vec::new() })
    }

    pub(crate) fn next(&mut self) -> Result<Option<Batch>> {
        while self.ready.is_empty() && self.ending.is_none() {
            match self.reader.section()? {
                Section::Keys(pairs) => self.ready.push_back(Batch { kind: Kind::Keys, pairs }),
                Section::Ids(pairs) => self.ready.push_back(Batch { kind: Kind::Ids, pairs }),
                Section::Pages(pairs) => self.ready.push_back(Batch { kind: Kind::Pages, pairs }),
                Section::Queues(pairs) => {
                    self.ready.extend(batches_of_queues(pairs).context("an outbox is damaged")?);
                }
                Section::Tokens(tokens) => {
                    let entry = |(hash, name, scopes)| (hash, TokenSpec::new(name, scopes));
                    self.tokens = tokens.into_iter().map(entry).collect();
                }
                Section::TokenList(list) => self.tokens = list.tokens,
                Section::End(ending) => self.ending = Some(ending),
            }
            self.ready.retain(|batch| !batch.pairs.is_empty());
        }
        Ok(self.ready.pop_front())
    }

    /// For when there is no next batch.
    pub(crate) fn into_ending(self) -> Ending {
        self.ending.expect("the batches stop only at the end")
    }
}

/// Each entry of a collection counts as a key, as it does in an import.
fn keys_in(batch: &Batch) -> usize {
    let count = |value: &[u8]| if is_collection(value) { entries_in(value).count() } else { 1 };
    batch.pairs.iter().map(|(_, value)| count(value)).sum()
}

/// What is in a backup that is whole.
pub(crate) struct Contents {
    pub(crate) keys: usize,
    pub(crate) ids: usize,
    kinds: HashSet<Kind>,
    pub(crate) batches: u64,
    /// The ids of the timers that have markers, as only old backups' do.
    pub(crate) marked: BTreeSet<String>,
    pub(crate) tokens: Vec<(TokenHash, TokenSpec)>,
    pub(crate) ending: Ending,
}

impl Contents {
    /// Reads it from end to end.
    pub(crate) fn check(source: impl Read) -> Result<Self> {
        let (mut batches, mut kinds) = (Batches::new(source)?, HashSet::new());
        let (mut keys, mut ids, mut count, mut marked) = (0, 0, 0, BTreeSet::new());
        while let Some(batch) = batches.next()? {
            check_restorable(&batch).map_err(|problem| anyhow::anyhow!(problem.message))?;
            match batch.kind {
                Kind::Keys | Kind::Pages => keys += keys_in(&batch),
                Kind::Ids => ids += batch.pairs.len(),
                Kind::Markers => {
                    marked.extend(batch.pairs.iter().map(|(name, _)| name["t/".len()..].to_owned()))
                }
                Kind::Chunks => {}
            }
            count += 1;
            kinds.insert(batch.kind);
        }
        batches.reader.check_is_alone()?;
        let tokens = std::mem::take(&mut batches.tokens);
        Ok(Self { keys, ids, kinds, batches: count, marked, tokens, ending: batches.into_ending() })
    }

    /// Whether `path` is a backup that may have far more than this.
    pub(crate) fn would_wipe_out(&self, path: &Path) -> io::Result<bool> {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            opened => opened?,
        };
        let reader = match Reader::new(BufReader::new(file)) {
            Ok(reader) => reader,
            Err(backup::Error::NotABackup | backup::Error::Incomplete) => return Ok(false),
            Err(backup::Error::Io(error)) => return Err(error),
            Err(_) => return Ok(self.keys == 0),
        };
        let mut old = Batches { reader, ready: VecDeque::new(), ending: None, tokens: Vec::new() };
        let (mut keys, mut ids) = (0, 0);
        loop {
            let Ok(batch) = old.next() else { return Ok(self.keys == 0) };
            let Some(batch) = batch else { break };
            match batch.kind {
                Kind::Keys | Kind::Pages => keys += keys_in(&batch),
                Kind::Ids => ids += batch.pairs.len(),
                Kind::Markers | Kind::Chunks => {}
            }
            if self.kinds.is_empty() || keys > SHRINKAGE_MAX * self.keys {
                return Ok(true);
            }
        }
        // One with no keys is judged by its ids, unless a window may have taken those.
        let lacks_ids =
            keys == 0 && !self.ending.id_window.is_in_force() && ids > SHRINKAGE_MAX * self.ids;
        let lacks_code = self.ending.code.is_none() && old.into_ending().code.is_some();
        Ok(lacks_ids || self.keys == 0 && lacks_code)
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { keys, ids, ending, .. } = self;
        write!(formatter, "{keys} keys and {ids} ids as of {}", time(ending.taken_unix_ms))
    }
}

/// The file stays open, since a later backup may take its name.
pub(crate) fn from_the_start(mut file: &File) -> Result<Batches<impl Read>> {
    file.rewind()?;
    Batches::new(file)
}

/// Gives each chunk to `write`, and all of them to `read`, which may stop early.
pub(crate) async fn relay<T: Send + 'static>(
    mut chunks: Download,
    mut write: impl FnMut(&[u8]) -> Result<()>,
    read: impl FnOnce(PipeReader) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (copy, mut copier) = io::pipe()?;
    let reading = thread::spawn(|| read(copy));
    while let Some(chunk) = chunks.try_next().await? {
        write(&chunk)?;
        if copier.write_all(&chunk).is_err() {
            break;
        }
    }
    drop(copier);
    reading.join().expect("a panic stops the process")
}
