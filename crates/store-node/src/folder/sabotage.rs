//! Every file of a real folder, damaged in many ways.
//!
//! Each time, the node must get going again without aborting, and then read only what it
//! once had. That may be old, or nothing at all: the startup check makes those safe.

use std::collections::BTreeMap;
use std::io::Read;
use std::os::unix::fs::{FileExt, symlink};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{panic, thread};

use leaseflow_protocol::version::ClusterVersion;
use leaseflow_store::parts::{
    Change, Disk, Entry, Group, Header, Leadership, LogId, PlacementMap, Proposal, Table,
};
use openraft::{EntryPayload, LogIdOptionExt};
use raft_engine::env::{FileSystem, Permission};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use walkdir::WalkDir;

use super::*;
use crate::log::fail_stop::FailStop;

const ROUNDS: u64 = 240;
const ROUNDS_PER_FLUSH: u64 = 60;
/// Small, so that the log has many files, and moves and recycles them.
const LOG_RETAINED_BYTES: u64 = 8 << 10;
/// A log file that is cut here has lost every batch, and looks whole.
const LOG_FILE_HEADER_BYTES: usize = 69;
const BLOCK_BYTES: u64 = 4 << 10;
const BUSY: Group = Group::Journals(0);
/// Stops early, so that its entries are moved to the log's other queue of files.
const IDLE: Group = Group::Journals(1);
const STEADY: Group = Group::Meta;

/// All that a node could read from its folder.
struct Contents {
    logs: BTreeMap<Group, (Header, Vec<LogId>)>,
    rows: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Contents {
    fn empty() -> Self {
        let logs = [BUSY, IDLE, STEADY].map(|group| (group, Default::default()));
        Self { logs: logs.into(), rows: Vec::new() }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Harm {
    Remove,
    CutAt(u64),
    FlipAt(u64),
    ZeroBlockAt(u64),
    AddJunk,
    /// Of a log file. Its extents go too, so that nothing shows the loss before raft-engine meets it.
    LoseBatchesAndExtents,
}

impl Harm {
    pub(super) fn inflict(self, path: &Path) -> io::Result<()> {
        let (file, bytes) = (File::options().write(true).open(path)?, fs::read(path)?);
        match self {
            Self::Remove => fs::remove_file(path),
            Self::CutAt(offset) => file.set_len(offset),
            Self::FlipAt(offset) => file.write_all_at(&[bytes[offset as usize] ^ 0x41], offset),
            Self::ZeroBlockAt(offset) => {
                let start = offset - offset % BLOCK_BYTES;
                let length = BLOCK_BYTES.min(bytes.len() as u64 - start);
                file.write_all_at(&vec![0; length as usize], start)
            }
            Self::AddJunk => file.write_all_at(&[0xa5; 100], bytes.len() as u64),
            Self::LoseBatchesAndExtents => {
                file.set_len(LOG_FILE_HEADER_BYTES as u64)?;
                fs::remove_file(path.with_file_name("extents"))
            }
        }
    }

    /// Both ends of a file have structure that a random place would seldom hit.
    pub(super) fn all_for(bytes: &[u8], places: usize, random: &mut StdRng) -> Vec<Self> {
        let mut harms = vec![Self::Remove, Self::AddJunk];
        if let Some(last) = bytes.iter().rposition(|byte| *byte != 0) {
            let anywhere = (0..places).map(|_| random.random_range(0..=last));
            for offset in [0, LOG_FILE_HEADER_BYTES.min(last), last].into_iter().chain(anywhere) {
                let kinds = [Self::CutAt, Self::FlipAt, Self::ZeroBlockAt];
                harms.extend(kinds.map(|harm| harm(offset as u64)));
            }
        }
        harms
    }
}

pub(super) fn folder_in(directory: &Path) -> Folder {
    let (peers, unused) = (vec![String::new(); 3], ([127, 0, 0, 1], 0).into());
    let mut config = NodeConfig::new(ClusterId(1), 0, directory.into(), peers, unused, unused);
    (config.shape.journal_groups, config.shape.record_groups) = (2, 1);
    (config.log_retained_bytes, config.marker_directory) = (LOG_RETAINED_BYTES, None);
    Folder { unreadable_patience: Duration::ZERO, ..Folder::lock(&config).unwrap() }
}

pub(super) fn entry(term: u64, index: u64) -> Entry {
    let noise: [u8; 200] = StdRng::seed_from_u64(index).random();
    let proposal = Proposal { commands: vec![noise.to_vec().into()], ..Proposal::default() };
    let log_id = LogId::new(Leadership::unelected(term, 0), index);
    Entry {
        log_id,
        payload: EntryPayload::Normal(proposal.pack(Tier::Records, ClusterVersion::NEWEST)),
    }
}

fn read(disk: &OpenFolder, table: Arc<dyn Table>) -> io::Result<Contents> {
    let mut logs = BTreeMap::new();
    for group in [BUSY, IDLE, STEADY] {
        let header = disk.header(group)?;
        let indexes = header.purged.next_index()..header.last.next_index();
        let entries = disk.entries(group, indexes, usize::MAX)?;
        logs.insert(group, (header, entries.iter().map(|entry| entry.log_id).collect()));
    }
    Ok(Contents { logs, rows: table.cursor(&[]).collect::<io::Result<_>>()? })
}

/// Leaves in `image` what a crash would, and returns all that the folder has ever held.
fn live(directory: &Path, image: &Path, random: &mut StdRng) -> io::Result<Vec<Contents>> {
    let disk = folder_in(directory).open()?;
    let table = disk.open_table(STEADY)?;
    let mut past = Vec::new();
    for round in 0..ROUNDS {
        past.push(read(&disk, table.clone())?);
        for (group, is_due) in [(BUSY, true), (IDLE, round < 20), (STEADY, round % 4 == 0)] {
            let mut header = disk.header(group)?;
            let end = header.last.next_index();
            // A new leader sometimes writes over the end of the log.
            let start = if end > 2 && random.random_ratio(1, 8) { end - 2 } else { end };
            let entries: Vec<_> = (start..start + 3).map(|index| entry(round, index)).collect();
            header.last = Some(entry(round, start + 2).log_id);
            if is_due {
                disk.logs_of(group).commit(&[&LogWrite { group, entries, header, index: None }])?;
            }
            if group == BUSY && round % 30 == 29 {
                header.purged = Some(disk.entries(group, end - 9..end, 0)?[0].log_id);
                past.push(read(&disk, table.clone())?);
                disk.logs_of(group).commit(&[&LogWrite {
                    group,
                    entries: Vec::new(),
                    header,
                    index: None,
                }])?;
            }
        }
        disk.reclaim()?;
        let row: [u8; 100] = random.random();
        table.write(&mut [(&round.to_be_bytes()[..], Change::Put(&row))].into_iter())?;
        if round % ROUNDS_PER_FLUSH == ROUNDS_PER_FLUSH - 1 {
            table.flush()?;
        }
    }
    disk.save_placement(&PlacementMap::default())?;
    past.push(read(&disk, table.clone())?);
    copy(directory, image).map(|()| past)
}

pub(super) const FILE_HEADER_BYTES: usize = 69;

pub(super) fn scratch() -> io::Result<TempDir> {
    tempfile::tempdir_in("/dev/shm")
}

/// What killing the process would leave.
pub(super) fn image_of(directory: &Path) -> io::Result<TempDir> {
    let image = scratch()?;
    copy(directory, image.path()).map(|()| image)
}

/// Where each batch begins, and where the last one ends. In a file that was used before, some
/// may be left from then.
pub(super) fn batch_bounds(bytes: &[u8]) -> Vec<usize> {
    let next = |start: &usize| {
        let length = (u64::from_be_bytes(*bytes[*start..].first_chunk()?) >> 8) as usize;
        Some(start + length).filter(|end| length > 0 && *end <= bytes.len())
    };
    std::iter::successors(Some(FILE_HEADER_BYTES), next).collect()
}

pub(super) fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(folder).sort_by_file_name().into_iter().map(Result::unwrap);
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.map(|entry| entry.path().strip_prefix(folder).unwrap().into()).collect()
}

pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    files(from).iter().try_for_each(|file| {
        fs::create_dir_all(to.join(file).parent().unwrap())?;
        fs::copy(from.join(file), to.join(file)).map(drop)
    })
}

/// Starts as a node does: again, if the first try fails.
fn recover(directory: &Path, past: &[Contents]) -> Result<(), String> {
    let mut folder = folder_in(directory);
    folder.check_identity().map_err(|error| error.to_string())?;
    let mut start = || folder.open().and_then(|disk| read(&disk, disk.open_table(STEADY)?));
    let found = start().or_else(|_| start()).map_err(|error| format!("it is stuck: {error}"))?;
    for (group, log) in &found.logs {
        if past.iter().all(|once| once.logs.get(group) != Some(log)) {
            return Err(format!("{group} has a log that it never had"));
        }
    }
    if past.iter().all(|once| once.rows != found.rows) {
        return Err("it has a table that it never had".into());
    }
    Ok(())
}

/// `SEED=n PLACES=100` searches further.
#[test]
fn a_node_recovers_from_any_damage_to_any_file() -> io::Result<()> {
    static WOULD_ABORT: AtomicBool = AtomicBool::new(false);
    static HAS_PANICKED_IN_REPLAY: AtomicBool = AtomicBool::new(false);
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let is_of_the_log = panic.location().is_some_and(|at| at.file().contains("raft-engine"));
        WOULD_ABORT.fetch_or(is_of_the_log && !crate::handles_panic(), Ordering::Relaxed);
        let is_on_pool = rayon::current_thread_index().is_some();
        HAS_PANICKED_IN_REPLAY.fetch_or(is_of_the_log && is_on_pool, Ordering::Relaxed);
        report(panic);
    }));
    let setting = |name| std::env::var(name).ok().and_then(|text| text.parse::<usize>().ok());
    let random = &mut StdRng::seed_from_u64(setting("SEED").unwrap_or(0) as u64);
    let (first, image) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let past = live(first.path(), image.path(), random)?;

    let try_all = |file: &Path, harms: Vec<Harm>| {
        let failures = harms.into_iter().filter_map(|harm| {
            let scratch = tempfile::tempdir().unwrap();
            copy(image.path(), scratch.path()).unwrap();
            harm.inflict(&scratch.path().join(file)).unwrap();
            let failure = recover(scratch.path(), &past).err()?;
            Some(format!("{} {harm:?}: {failure}", file.display()))
        });
        failures.collect::<Vec<_>>()
    };
    let files = files(image.path());
    assert!(files.iter().any(|file| file.extension().is_some_and(|ending| ending == "rewrite")));
    let failures: Vec<_> = thread::scope(|scope| {
        let tries = files.iter().map(|file| {
            let bytes = fs::read(image.path().join(file)).unwrap();
            let mut harms = Harm::all_for(&bytes, setting("PLACES").unwrap_or(1), random);
            if file.extension().is_some_and(|ending| ending == "raftlog") {
                harms.push(Harm::LoseBatchesAndExtents);
            }
            scope.spawn(|| try_all(file, harms))
        });
        tries.collect::<Vec<_>>().into_iter().flat_map(|tried| tried.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "{failures:#?}");
    assert!(!WOULD_ABORT.load(Ordering::Relaxed), "a panic above would have ended the process");
    assert!(HAS_PANICKED_IN_REPLAY.load(Ordering::Relaxed), "no harm made the replay panic");
    Ok(())
}

#[test]
fn a_bad_sector_is_damage() -> io::Result<()> {
    // Reading its first page fails just as a bad sector does.
    const UNREADABLE: &str = "/proc/self/mem";
    for file in ["identity.json", "tables/meta/0/CURRENT"] {
        let scratch = tempfile::tempdir()?;
        folder_in(scratch.path()).open()?.open_table(STEADY)?;
        let path = scratch.path().join(DATA).join(file);
        fs::remove_file(&path)?;
        symlink(UNREADABLE, path)?;
        let past = [Contents::empty()];
        assert_eq!(recover(scratch.path(), &past), Ok(()), "{file}");
    }
    let scratch = tempfile::tempdir()?;
    let files = FailStop::over(scratch.path(), false)?;
    let mut log = files.new_reader(files.open(UNREADABLE, Permission::ReadOnly)?.into())?;
    assert!(log.read(&mut [0]).is_err() && matches!(files.fault(), Some(Fault::Unreadable(_))));
    Ok(())
}
