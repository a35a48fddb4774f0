//! A log tells damage from a write that a power cut tore, and keeps no file that it has no use for.

use std::collections::BTreeMap;

use itertools::Itertools;
use leaseflow_protocol::store::Shard;
use leaseflow_store::parts::{Group, Header, Index, Landmark};
use openraft::LogIdOptionExt;

use super::lost_extents::crashes;
use super::sabotage::{batch_bounds, entry, files, folder_in, image_of, scratch};
use super::shortages::append;
use super::*;
use crate::log::format::SECTOR_BYTES;

const BUSY: Group = Group::Meta;
/// Its entries last long enough to be moved to the rewrite queue.
const SLOW: Group = Group::Journals(0);
const JOURNALS: &str = "data/log/journals";

fn live(disk: &OpenFolder, rounds: usize) -> io::Result<()> {
    (0..rounds).try_for_each(|_| {
        append(disk, SLOW, 1).and(append(disk, BUSY, 20))?;
        disk.reclaim()
    })
}

/// Oldest first.
fn log_files(directory: &Path, ending: &str) -> Vec<PathBuf> {
    let files = files(&directory.join(JOURNALS)).into_iter();
    let files = files.filter(|file| file.extension().is_some_and(|found| found == ending));
    files.map(|file| Path::new(JOURNALS).join(file)).collect()
}

fn headers(logs: &Logs) -> io::Result<[Header; 2]> {
    logs.verify()?;
    Ok([logs.header(BUSY)?, logs.header(SLOW)?])
}

fn reopen(directory: &Path) -> io::Result<[Header; 2]> {
    let folder = folder_in(directory);
    headers(&Logs::open(&folder.data, &folder.config, Tier::Journals, Suspects::default())?)
}

fn is_damage(error: &io::Error) -> bool {
    matches!(Fault::within(error), Some(Fault::Corrupt(_)))
}

/// Flips the lowest bit at each of the `places` of each file in turn.
fn no_flip_goes_unnoticed(ending: &str, places: impl Fn(&[u8]) -> Vec<usize>) -> io::Result<()> {
    let first = scratch()?;
    let disk = folder_in(first.path()).open()?;
    live(&disk, 16)?;
    let (expected, mut noticed) = (headers(disk.logs_of(BUSY))?, 0);
    for file in log_files(first.path(), ending) {
        let sound = fs::read(first.path().join(&file))?;
        for place in places(&sound) {
            let (image, mut bytes) = (image_of(first.path())?, sound.clone());
            bytes[place] ^= 1;
            fs::write(image.path().join(&file), &bytes)?;
            match reopen(image.path()) {
                Ok(found) => assert_eq!(found, expected, "{file:?} at {place} lost writes"),
                Err(error) => {
                    assert!(is_damage(&error), "{file:?} at {place}: {error}");
                    let left = fs::read(image.path().join(&file))?;
                    assert_eq!(left.get(place), bytes.get(place), "{file:?} was cut");
                    noticed += 1;
                }
            }
        }
    }
    assert!(noticed > 0, "no flip did any harm");
    Ok(())
}

/// Each batch's length, the place of its footer, its first entry and its checksum.
fn in_every_batch(bytes: &[u8]) -> Vec<usize> {
    let batches = batch_bounds(bytes).into_iter().tuple_windows();
    batches.flat_map(|(start, end)| [start + 6, start + 15, start + 20, end - 1]).collect()
}

#[test]
fn a_flipped_bit_in_an_appended_batch_is_never_taken_for_a_torn_end() -> io::Result<()> {
    no_flip_goes_unnoticed("raftlog", in_every_batch)
}

#[test]
fn a_flipped_bit_in_a_rewritten_batch_is_never_taken_for_a_torn_end() -> io::Result<()> {
    no_flip_goes_unnoticed("rewrite", in_every_batch)
}

#[test]
fn a_flipped_bit_in_the_header_of_a_file_is_damage() -> io::Result<()> {
    let places = |_: &[u8]| vec![0, 60, 62, 68];
    no_flip_goes_unnoticed("raftlog", places).and(no_flip_goes_unnoticed("rewrite", places))
}

#[test]
fn a_flipped_compression_type_is_damage() -> io::Result<()> {
    let places = |bytes: &[u8]| {
        batch_bounds(bytes).into_iter().tuple_windows().map(|(start, _)| start + 7).collect()
    };
    no_flip_goes_unnoticed("raftlog", places).and(no_flip_goes_unnoticed("rewrite", places))
}

/// As after a power cut, which may leave the extents a little out of date.
#[test]
fn a_sound_batch_shows_that_a_broken_one_before_it_was_not_torn() -> io::Result<()> {
    let first = scratch()?;
    let disk = folder_in(first.path()).open()?;
    let (image, file) = (image_of(first.path())?, log_files(first.path(), "raftlog").remove(0));
    append(&disk, BUSY, 1).and(append(&disk, BUSY, 1))?;
    let mut bytes = fs::read(first.path().join(&file))?;
    let broken = batch_bounds(&bytes)[1];
    bytes[broken] ^= 1;
    fs::write(image.path().join(&file), &bytes)?;
    assert!(reopen(image.path()).is_err_and(|error| is_damage(&error)));
    assert!(fs::read(image.path().join(&file))? == bytes);
    Ok(())
}

/// Cuts the power during `work`, with all that it wrote to the newest file there but one sector.
/// Says how many such cuts it tried.
fn tear(
    directory: &Path,
    disk: &OpenFolder,
    ending: &str,
    work: impl FnOnce() -> io::Result<()>,
) -> io::Result<usize> {
    let (before, expected) = (image_of(directory)?, headers(disk.logs_of(BUSY))?);
    let file = log_files(directory, ending).pop().expect("a queue always has a file");
    work()?;
    let Ok(new) = fs::read(directory.join(&file)) else { return Ok(0) };
    let (mut old, mut cuts) = (fs::read(before.path().join(&file))?, 0);
    old.resize(new.len(), 0);
    for start in (0..new.len()).step_by(SECTOR_BYTES) {
        let (sector, mut torn) = (start..new.len().min(start + SECTOR_BYTES), new.clone());
        torn[sector.clone()].copy_from_slice(&old[sector]);
        if torn != new {
            let image = image_of(before.path())?;
            fs::write(image.path().join(&file), torn)?;
            let found = reopen(image.path())?;
            assert!(found == expected || found == headers(disk.logs_of(BUSY))?);
            cuts += 1;
        }
    }
    Ok(cuts)
}

#[test]
fn a_torn_write_is_not_damage() -> io::Result<()> {
    let (first, mut cuts) = (scratch()?, [0, 0]);
    let disk = folder_in(first.path()).open()?;
    for _ in 0..16 {
        cuts[0] += tear(first.path(), &disk, "raftlog", || append(&disk, BUSY, 20).map(drop))?;
        append(&disk, SLOW, 2)?;
        cuts[1] += tear(first.path(), &disk, "rewrite", || disk.reclaim())?;
    }
    assert!(cuts.iter().all(|cuts| *cuts > 0));
    Ok(())
}

#[test]
fn a_file_whose_header_never_reached_the_disk_is_begun_again() -> io::Result<()> {
    let first = scratch()?;
    append(&*folder_in(first.path()).open()?, BUSY, 1)?;
    File::create(first.path().join(JOURNALS).join("0000000000000002.raftlog"))?;
    append(&*folder_in(first.path()).open()?, BUSY, 1)?;
    assert_eq!(reopen(first.path())?[0].last.next_index(), 2);
    Ok(())
}

fn has_gap(files: &[PathBuf]) -> bool {
    let number = |file: &PathBuf| file.file_stem()?.to_str()?.parse::<u64>().ok();
    files.iter().filter_map(number).tuple_windows().any(|(one, next)| next != one + 1)
}

#[test]
fn files_that_were_spare_at_a_crash_are_not_kept_for_ever() -> io::Result<()> {
    let first = scratch()?;
    let disk = folder_in(first.path()).open()?;
    (0..40).try_for_each(|_| append(&disk, BUSY, 20).map(drop))?;
    disk.reclaim()?;
    let image = image_of(first.path())?;
    assert!(has_gap(&log_files(image.path(), "raftlog")), "it was meant to delete some");
    assert_eq!(reopen(image.path())?, headers(disk.logs_of(BUSY))?);
    assert!(!has_gap(&log_files(image.path(), "raftlog")), "the files before the gap are left");
    Ok(())
}

#[test]
fn a_missing_file_is_damage_and_costs_no_other_file() -> io::Result<()> {
    let first = scratch()?;
    let disk = folder_in(first.path()).open()?;
    append(&disk, SLOW, 1)?;
    (0..10).try_for_each(|_| append(&disk, BUSY, 20).map(drop))?;
    for missing in log_files(first.path(), "raftlog") {
        let image = image_of(first.path())?;
        fs::remove_file(image.path().join(&missing))?;
        let contents = || -> BTreeMap<_, _> {
            let files = log_files(image.path(), "raftlog").into_iter();
            files.map(|file| (file.clone(), fs::read(image.path().join(file)).ok())).collect()
        };
        let before = contents();
        assert!(reopen(image.path()).is_err_and(|error| is_damage(&error)), "{missing:?}");
        assert!(contents() == before);
    }
    Ok(())
}

/// Such a file looks whole, and may have had the last that an idle group wrote.
#[test]
fn an_older_file_that_is_cut_between_two_batches_is_damage() -> io::Result<()> {
    let first = scratch()?;
    let disk = folder_in(first.path()).open()?;
    for _ in 0..8 {
        append(&disk, BUSY, 20)?;
    }
    disk.reclaim()?;
    append(&disk, BUSY, 50).and(append(&disk, SLOW, 1)).and(append(&disk, SLOW, 50))?;
    let file = log_files(first.path(), "raftlog").pop().expect("a queue always has a file");
    append(&disk, BUSY, 1)?;
    let bounds = batch_bounds(&fs::read(first.path().join(&file))?);
    for end in &bounds[..bounds.len() - 1] {
        let image = image_of(first.path())?;
        File::options().write(true).open(image.path().join(&file))?.set_len(*end as u64)?;
        assert!(reopen(image.path()).is_err_and(|error| is_damage(&error)), "cut at {end}");
    }
    Ok(())
}

/// A node's two logs both begin with batches of one size, as does the one that replaces either.
#[test]
fn a_log_never_gives_the_entry_that_another_has_in_the_same_place() -> io::Result<()> {
    for terms in [[1, 2], [3, 4]] {
        let first = scratch()?;
        let disk = folder_in(first.path()).open()?;
        for (group, term) in [SLOW, Group::Records(Shard(0))].into_iter().zip(terms) {
            let entries = vec![entry(term, 0)];
            let header = Header { last: Some(entries[0].log_id), ..Header::default() };
            disk.logs_of(group).commit(&[&LogWrite { group, entries, header, index: None }])?;
            assert_eq!(Some(disk.entries(group, 0..1, usize::MAX)?[0].log_id), header.last);
        }
    }
    Ok(())
}

/// That copy would have a sound checksum, and be the only one.
#[test]
fn nor_does_it_rewrite_that_entry_as_its_own() -> io::Result<()> {
    let (first, other) = (scratch()?, Group::Records(Shard(0)));
    let disk = folder_in(first.path()).open()?;
    for (group, term) in [(SLOW, 1), (other, 2)] {
        let entries = vec![entry(term, 0)];
        let header = Header { last: Some(entries[0].log_id), ..Header::default() };
        disk.logs_of(group).commit(&[&LogWrite { group, entries, header, index: None }])?;
    }
    disk.entries(other, 0..1, usize::MAX)?;
    (0..16).try_for_each(|_| append(&disk, BUSY, 20).and_then(|_| disk.reclaim()))?;
    assert!(!first.path().join(JOURNALS).join("0000000000000001.raftlog").exists());
    assert_eq!(disk.entries(SLOW, 0..1, usize::MAX)?[0].log_id, entry(1, 0).log_id);
    Ok(())
}

#[test]
fn a_new_node_frees_its_rewritten_entries_with_no_restart() -> io::Result<()> {
    let first = scratch()?;
    let mut folder = folder_in(first.path());
    folder.create().map_err(io::Error::other)?;
    let disk = folder.open()?;
    live(&disk, 1000)?;
    let count = log_files(first.path(), "rewrite").len();
    assert!(count <= 8, "{count} files hold some fifty entries");
    assert_eq!(reopen(image_of(first.path())?.path())?, headers(disk.logs_of(BUSY))?);
    Ok(())
}

#[test]
fn busy_groups_entries_are_not_rewritten_though_the_node_has_gained_groups() -> io::Result<()> {
    let first = scratch()?;
    let mut folder = folder_in(first.path());
    // Each keeps 80 entries, which is a third more than this.
    (folder.config.shape.journal_groups, folder.config.log_retained_bytes) = (1, 14 << 10);
    let disk = folder.open()?;
    for group in (0..3).map(Group::Journals).cycle().take(90) {
        append(&disk, group, 30).and_then(|_| disk.reclaim())?;
        for file in log_files(first.path(), "rewrite") {
            let bytes = fs::read(first.path().join(file))?;
            assert!(bytes.iter().filter(|byte| **byte != 0).count() < 2 << 10);
        }
    }
    assert!(log_files(first.path(), "raftlog").len() < 10);
    Ok(())
}

/// Fills a log, as a leader's is once a snapshot has arrived. Gives the write that drops all but `kept` entries.
fn write_long_log(disk: &OpenFolder, rounds: usize, kept: u64) -> io::Result<LogWrite> {
    let (mut header, mut index) = (disk.header(SLOW)?, Index::default());
    for _ in 0..rounds {
        let start = header.last.next_index();
        let entries: Vec<_> = (start..start + 20).map(|number| entry(1, number)).collect();
        let id = entries[19].log_id;
        header.last = Some(id);
        index.push(Landmark { id, offset: id.index * 200 });
        let write = LogWrite { group: SLOW, entries, header, index: Some(index.clone()) };
        disk.logs_of(SLOW).commit(&[&write]).and_then(|()| disk.reclaim())?;
    }
    header.purged = Some(entry(1, header.last.next_index() - kept).log_id);
    index.trim(header.purged, header.last);
    Ok(LogWrite { group: SLOW, entries: Vec::new(), header, index: Some(index) })
}

#[test]
fn a_long_log_that_is_dropped_gives_back_its_rewritten_files() -> io::Result<()> {
    // It may be dropped at any point between two compactions.
    for rounds in (100..200).step_by(25) {
        let first = scratch()?;
        let mut folder = folder_in(first.path());
        folder.create().map_err(io::Error::other)?;
        let disk = folder.open()?;
        let dropping = write_long_log(&disk, rounds, 30)?;
        let rewritten_bytes = || -> io::Result<u64> {
            let files = log_files(first.path(), "rewrite").into_iter();
            files.map(|file| Ok(fs::metadata(first.path().join(file))?.len())).sum()
        };
        let before = rewritten_bytes()?;
        assert!(before > 200 << 10, "it was meant to be rewritten, and {before} bytes were");
        disk.logs_of(SLOW).commit(&[&dropping]).and_then(|()| disk.reclaim())?;
        let after = rewritten_bytes()?;
        assert!(after < before / 4, "thirty entries take {after} bytes of {before}");
        assert_eq!(reopen(image_of(first.path())?.path())?, headers(disk.logs_of(BUSY))?);
    }
    Ok(())
}

#[test]
fn no_crash_while_they_are_given_back_loses_an_entry_and_that_is_done_once() -> io::Result<()> {
    let first = scratch()?;
    let mut folder = folder_in(first.path());
    folder.create().map_err(io::Error::other)?;
    let disk = folder.open()?;
    // So many that raft-engine copies them in several batches.
    disk.logs_of(SLOW).commit(&[&write_long_log(&disk, 175, 1500)?])?;
    let (expected, old) = (headers(disk.logs_of(BUSY))?, log_files(first.path(), "rewrite"));
    let images = crashes(first.path(), || disk.reclaim())?;
    let new = log_files(first.path(), "rewrite");
    assert!(new.first() > old.last(), "it was meant to be compacted");
    for image in images {
        let disk = folder_in(image.path()).open()?;
        assert_eq!(headers(disk.logs_of(BUSY))?, expected);
        disk.reclaim()?;
        drop(disk);
        assert_eq!(reopen(image.path())?, expected);
    }
    (0..5).try_for_each(|_| disk.reclaim())?;
    assert_eq!(log_files(first.path(), "rewrite"), new);
    Ok(())
}
