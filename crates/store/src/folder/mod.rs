//! A node's data folder: the real [`Disk`].
//!
//! ```text
//! lock                   held by the running node
//! data/identity.json     whose folder this is, and its format
//! data/chart             which nodes have each group, as last heard
//! data/log/              raft-engine: every group's log and vote
//! data/tables/GROUP/N/   RocksDB: one group's table
//! data/condemned         why all of data/ must be set aside
//! damaged-TIME/          a data/ that was set aside; the first and the last are kept
//! ```
//!
//! Damage is never patched up in place. The node sets everything aside and
//! starts as an empty replica, which the gate already makes safe.

mod chart;
mod direct;
mod identity;
mod log;
mod marker;
mod merge;
mod reclaim;
mod run;
#[cfg(test)]
mod sabotage;
mod seal;
mod shredder;
mod table;
mod tables;
#[cfg(test)]
mod tests;
mod tuning;

use std::fs::{self, File, TryLockError};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use futures::future::BoxFuture;

use self::identity::Found;
use self::log::Logs;
pub use self::log::handles_panic;
use self::marker::MarkerFile;
use self::tables::Tables;
use crate::chart::Chart;
use crate::config::{Error, NodeConfig};
use crate::consensus::Entry;
use crate::disk::{Disk, Header, LogWrite, Marker, Table};
use crate::shape::{ClusterId, Group};

const DATA: &str = "data";
const DAMAGED_PREFIX: &str = "damaged-";
/// The first may have the most data, and the last shows what keeps going wrong.
const DAMAGED_FOLDERS_MAX: usize = 2;

/// A data folder that no other process is using.
pub(crate) struct Folder {
    config: NodeConfig,
    data: PathBuf,
    marker: Option<Arc<MarkerFile>>,
    _lock: File,
}

/// The cluster that a data folder belongs to, if it says.
pub(crate) fn cluster_of(directory: &Path) -> Option<ClusterId> {
    match identity::read(&directory.join(DATA)) {
        Ok(Found::Node(identity)) => Some(identity.cluster),
        _ => None,
    }
}

impl Folder {
    pub(crate) fn lock(config: &NodeConfig) -> Result<Self, Error> {
        let directory = &config.directory;
        fs::create_dir_all(directory).map_err(Error::at(directory))?;
        let lock = lock_file(&directory.join("lock"), open_for_lock)?;
        let marker = config.marker_path().map(|path| lock_file(&path, marker::open)).transpose()?;
        let marker = marker.map(|file| Arc::new(MarkerFile(file)));
        Ok(Self { config: config.clone(), data: directory.join(DATA), marker, _lock: lock })
    }

    /// Builds `data` under another name, so that a crash leaves all of it or none.
    pub(crate) fn create(&self) -> Result<(), Error> {
        if self.data.exists() {
            return Err(Error::AlreadyCreated(self.config.directory.clone()));
        }
        if self.config.index >= self.config.shape.nodes {
            let advice = "start it on an empty folder, and then add it to the store";
            return Err(Error::Config(format!("only a founding node is created; {advice}")));
        }
        let draft = self.config.directory.join("draft");
        let create = || {
            if draft.exists() {
                fs::remove_dir_all(&draft)?;
            }
            identity::write(&draft, self.config.identity())?;
            let founding = LogWrite::founding(self.config.identity());
            Logs::open(&draft, &self.config)?.commit(&founding.iter().collect::<Vec<_>>())?;
            sync_directory(&draft)?;
            fs::rename(&draft, &self.data)?;
            sync_directory(&self.config.directory)
        };
        create().map_err(Error::at(&self.config.directory))
    }

    pub(crate) fn check_identity(&self) -> Result<(), Error> {
        let (directory, expected) = (self.config.directory.clone(), self.config.identity());
        match identity::read(&self.data).map_err(Error::at(&self.data))? {
            Found::Format(format) => Err(Error::Format(directory, format)),
            Found::Node(found) if found != expected => {
                let (found, expected) = (found.to_string(), expected.to_string());
                Err(Error::Foreign { directory, found, expected })
            }
            Found::Node(_) | Found::Nothing => Ok(()),
        }
    }

    pub(crate) fn marker(&self) -> Option<Arc<dyn Marker>> {
        self.marker.clone().map(|marker| marker as _)
    }

    pub(crate) fn open(&self) -> io::Result<Arc<OpenFolder>> {
        let damage = Damage::in_folder(&self.data);
        if let Some(reason) = damage.reported() {
            self.set_aside(&reason)?;
        }
        if identity::read(&self.data)? == Found::Nothing {
            if self.data.join(log::DIRECTORY).exists() {
                self.set_aside("its identity file is missing or unreadable")?;
            }
            identity::write(&self.data, self.config.identity())?;
        }
        let logs = Logs::open(&self.data, &self.config)?;
        let tables = Tables::open(&self.data, &self.config)?;
        sync_directory(&self.data)?;
        sync_directory(&self.config.directory)?;
        Ok(Arc::new(OpenFolder { data: self.data.clone(), logs, tables, damage }))
    }

    fn set_aside(&self, reason: &str) -> io::Result<()> {
        let directory = &self.config.directory;
        if self.config.shape.replicas == 1 {
            return Err(io::Error::other(format!(
                "{} is damaged ({reason}), and there is no other replica; restore it from a backup",
                directory.display()
            )));
        }
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let aside = directory.join(format!("{DAMAGED_PREFIX}{now_ms}"));
        make_room_for_damaged(directory)?;
        fs::rename(&self.data, &aside)?;
        tracing::error!(
            reason,
            aside = %aside.display(),
            "this node's data is damaged, and will be copied from its peers; \
             delete what was set aside once the node is ready"
        );
        sync_directory(directory)
    }
}

pub(crate) struct OpenFolder {
    data: PathBuf,
    logs: Logs,
    tables: Tables,
    damage: Damage,
}

impl OpenFolder {
    /// Gives back the space of purged entries and deleted files. Call it now and then.
    pub(crate) fn reclaim(&self) -> io::Result<()> {
        self.logs.reclaim()?;
        self.tables.reclaim();
        // Whoever found damage may have been serving a peer, which stops nothing.
        self.damage.reported().map_or(Ok(()), |reason| Err(io::Error::other(reason)))
    }
}

impl Disk for OpenFolder {
    fn header(&self, group: Group) -> io::Result<Header> {
        self.logs.header(group)
    }

    fn entries(&self, group: Group, indexes: Range<u64>, bytes: usize) -> io::Result<Vec<Entry>> {
        self.logs.entries(group, indexes, bytes)
    }

    fn commit<'a>(&'a self, writes: &'a [&LogWrite]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async { self.logs.commit(writes) })
    }

    fn open_table(&self, group: Group) -> io::Result<Arc<dyn Table>> {
        self.tables.current(group)
    }

    fn stage_table(&self, group: Group) -> io::Result<Arc<dyn Table>> {
        self.tables.stage(group)
    }

    fn erase(&self, group: Group) -> io::Result<()> {
        self.tables.erase(group)?;
        self.logs.erase(group)
    }

    fn chart(&self) -> Chart {
        chart::read(&self.data)
    }

    fn save_chart(&self, chart: &Chart) -> io::Result<()> {
        chart::write(&self.data, chart)
    }

    fn condemn(&self, reason: String) -> io::Error {
        self.damage.report(reason)
    }
}

/// The note that has a folder set aside.
#[derive(Clone)]
struct Damage(PathBuf);

impl Damage {
    fn in_folder(data: &Path) -> Self {
        Self(data.join("condemned"))
    }

    fn report(&self, reason: String) -> io::Error {
        // If the note cannot be written, the damage will be found again.
        fs::write(&self.0, &reason).ok();
        io::Error::new(io::ErrorKind::InvalidData, reason)
    }

    fn reported(&self) -> Option<String> {
        fs::read(&self.0).ok().map(|reason| String::from_utf8_lossy(&reason).into_owned())
    }
}

/// Otherwise a disk that keeps failing would fill with copies.
fn make_room_for_damaged(directory: &Path) -> io::Result<()> {
    let mut folders = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let time_ms = |name: &str| name.strip_prefix(DAMAGED_PREFIX)?.parse::<u128>().ok();
        folders.extend(entry.file_name().to_str().and_then(time_ms).map(|ms| (ms, entry.path())));
    }
    folders.sort();
    folders.iter().skip(DAMAGED_FOLDERS_MAX - 1).try_for_each(|(_, path)| fs::remove_dir_all(path))
}

fn open_for_lock(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).open(path)
}

fn lock_file(path: &Path, open: fn(&Path) -> io::Result<File>) -> Result<File, Error> {
    let file = open(path).map_err(Error::at(path))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(Error::Locked(path.into())),
        Err(TryLockError::Error(error)) => Err(Error::at(path)(error)),
    }
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
