//! A backup's file, as a source.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::AsFd;
use std::path::Path;
use std::{iter, mem};

use anyhow::{Context, Result, ensure};
use futures::stream;
use leaseflow_archive::Part;
use leaseflow_engine::Requeue;
use leaseflow_protocol::restore::{Batch, Kind};
use leaseflow_protocol::{Key, Space};

use super::loading::{Source, Target};
use super::settings::Settings;
use super::tell_age;
use crate::data::backup_contents::{Contents, from_the_start};

/// With no `target`, it only checks.
pub(super) async fn restore(path: &Path, target: Option<Target>) -> Result<()> {
    let name = path.display();
    let mut file = open(path).with_context(|| format!("cannot read {name}"))?;
    // It is read more than once, and no write may come before it is known to be whole.
    if target.is_some() && (path == Path::new("-") || !file.metadata()?.is_file()) {
        file = copy_of(file).with_context(|| format!("cannot copy {name} to a temporary file"))?;
    }
    let checked = Contents::check(&file).with_context(|| format!("{name} cannot be restored"))?;
    let (contents, Contents { ending, batches: part_count, mut marked, tokens, .. }) =
        (checked.to_string(), checked);
    tell_age(ending.taken_unix_ms);
    let Some(target) = target else {
        eprintln!("{name} is whole, with {contents}");
        return Ok(());
    };
    let (nonce, mut batches) = (ending.nonce, Some(from_the_start(&file)?));
    let next = || {
        let Some(unread) = &mut batches else { return Ok(None) };
        if let Some(batch) = unread.next()? {
            return Ok(Some(part_of(batch, &mut marked)));
        }
        let is_same = batches.take().is_some_and(|read| read.into_ending().nonce == nonce);
        ensure!(is_same, "the file was overwritten while it was read");
        let unknown = mem::take(&mut marked)
            .into_iter()
            .map(|id| (Key::id(&id), Some(Requeue::pinned(None))));
        Ok(Some(Part::new(1, unknown)))
    };
    let parts = stream::iter(iter::repeat_with(next).map_while(Result::transpose));
    let settings = Settings {
        unix_ms: ending.taken_unix_ms,
        code: ending.code,
        id_window: ending.id_window,
        tokens,
    };
    target
        .restore(Source {
            name: format!("backup {nonce:x}"),
            contents,
            part_count,
            parts: |_| parts,
            settings,
        })
        .await
}

/// `marked` has the ids of timers with markers, less those that have been met.
fn part_of(Batch { kind, pairs }: Batch, marked: &mut BTreeSet<String>) -> Part {
    let pairs = pairs.into_iter().filter(|_| kind != Kind::Markers);
    let writes = pairs.map(|(name, value)| {
        let is_marked = kind == Kind::Ids && marked.remove(&name);
        let value = if is_marked { Requeue::pinned(Some(value)) } else { value };
        (Key::new(kind.space().unwrap_or(Space::Queue), &name), Some(value))
    });
    Part::new(1, writes)
}

fn open(path: &Path) -> io::Result<File> {
    if path == "-" {
        Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
    } else {
        File::open(path)
    }
}

fn copy_of(mut source: File) -> io::Result<File> {
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut source, &mut copy)?;
    copy.rewind().map(|()| copy)
}
