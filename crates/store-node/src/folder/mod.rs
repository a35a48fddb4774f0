//! A node's data folder: the real [`Disk`].
//!
//! ```text
//! lock                   held by the running node
//! data/identity.json     whose folder this is, and its format
//! data/chart             which nodes have each group, as last heard
//! data/log/TIER/         raft-engine: the logs and votes of one tier's groups
//! data/log/TIER/extents  how much of that must be there
//! data/tables/GROUP/N/   one group's table: RocksDB, and generations/
//! data/condemned         why all of data/ is to be quarantined
//! damaged-TIME/          a data/ that was quarantined
//! ```
//!
//! Damage is never patched up in place. Once it is [proven](leaseflow_store::parts::Suspects), the node sets
//! everything [aside](quarantine) and starts as an empty replica, which the startup check already makes safe.
//! But data that may be the only copy of a write stays where it is, and its node stays stopped.

#[cfg(test)]
mod generation_faults;
mod identity;
#[cfg(test)]
mod inject;
#[cfg(test)]
mod log_faults;
#[cfg(test)]
mod lost_extents;
mod marker;
#[cfg(test)]
mod only_copy;
mod open;
mod placement;
#[cfg(test)]
mod power_cuts;
mod quarantine;
#[cfg(test)]
mod sabotage;
#[cfg(test)]
mod shortages;
#[cfg(test)]
mod thread_shortage;

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use leaseflow_protocol::version::{ClusterVersion, Versions};
use leaseflow_store::parts::{
    Creation, Disk, DiskPart, Fault, LogEnds, LogWrite, Marker, PlacementMap, Suspects, Tier,
    UNREADABLE_PATIENCE, create_durably, is_in_memory, sync_directory,
};
use leaseflow_store::{ClusterId, Error, NodeConfig};

use self::identity::Found;
use self::marker::MarkerFile;
use self::open::OpenFolder;
use self::quarantine::CONDEMNED;
use crate::log;
use crate::log::Logs;

const DATA: &str = "data";
/// One that a crash left is deleted, so it has a name that nobody else would choose.
const DRAFT: &str = ".leaseflow-store-draft";

/// A data folder that no other process is using.
pub(crate) struct Folder {
    config: NodeConfig,
    data: PathBuf,
    marker: Option<Arc<MarkerFile>>,
    suspects: Suspects,
    /// The last corruption that a fresh open looked for, and did not find.
    unconfirmed: Option<Fault>,
    /// Since when no open has got past a read error.
    unreadable_since: Option<Instant>,
    pub unreadable_patience: Duration,
    /// What the last open could read, if it got as far as the ends of the logs.
    pub readable: Option<(PlacementMap, LogEnds)>,
    _lock: File,
}

/// The cluster that a data folder belongs to, if it says.
pub(crate) fn cluster_of(directory: &Path) -> Option<ClusterId> {
    match identity::read(&directory.join(DATA)) {
        Ok(Found::Node(identity, _)) => Some(identity.cluster),
        _ => None,
    }
}

impl Folder {
    pub(crate) fn lock(config: &NodeConfig) -> Result<Self, Error> {
        let directory = &config.directory;
        create_durably(directory).map_err(Error::at(directory))?;
        let lock = lock_file(&directory.join("lock"), open_for_lock)?;
        if let Some(folder) = &config.marker_directory
            && !is_in_memory(folder).map_err(Error::at(folder))?
        {
            return Err(Error::MarkerOnDisk(folder.clone()));
        }
        let marker = config.marker_path().map(|path| lock_file(&path, marker::open)).transpose()?;
        let marker = marker.map(|file| Arc::new(MarkerFile(file)));
        Ok(Self {
            config: config.clone(),
            data: directory.join(DATA),
            marker,
            suspects: Suspects::default(),
            unconfirmed: None,
            unreadable_since: None,
            unreadable_patience: UNREADABLE_PATIENCE,
            readable: None,
            _lock: lock,
        })
    }

    /// Builds `data` under another name, so that a crash leaves all of it or none.
    pub(crate) fn create(&self) -> Result<(), Error> {
        if self.data.exists() {
            if let Ok(format @ Found::Format(_)) = identity::read(&self.data) {
                return self.accept(format);
            }
            if !self.data.join(log::DIRECTORY).exists()
                && cluster_of(&self.config.directory).is_none()
            {
                let path = self.data.display();
                return Err(Error::Config(format!(
                    "{path} is in the way, and is not a store's; choose another folder"
                )));
            }
            return Err(Error::AlreadyCreated(self.config.directory.clone()));
        }
        if self.config.index >= self.config.shape.nodes {
            let advice = "start it on an empty folder, and then add it to the store";
            return Err(Error::Config(format!("only a founding node is created; {advice}")));
        }
        let draft = self.config.directory.join(DRAFT);
        let create = || {
            if draft.exists() {
                fs::remove_dir_all(&draft)?;
            }
            identity::write(&draft, self.config.identity(), ClusterVersion::BASE)?;
            let creation = Creation::of_founder(self.config.identity(), rand::random());
            let founded_at = Some(Versions::own().newest);
            placement::write(
                &draft,
                &PlacementMap { creation, founded_at, ..PlacementMap::default() },
            )?;
            let founding = LogWrite::founding(self.config.identity());
            for tier in Tier::ALL {
                let writes = Vec::from_iter(founding.iter().filter(|it| it.group.tier() == tier));
                Logs::open(&draft, &self.config, tier, Suspects::default())?.commit(&writes)?;
            }
            sync_directory(&draft)?;
            fs::rename(&draft, &self.data)?;
            sync_directory(&self.config.directory)
        };
        create().map_err(Error::at(&self.config.directory))
    }

    /// Refuses a stranger's folder. One that cannot be read just now is left to the next open.
    pub(crate) fn check_identity(&self) -> Result<(), Error> {
        identity::read(&self.data).map_or(Ok(()), |found| self.accept(found))
    }

    fn accept(&self, found: Found) -> Result<(), Error> {
        let (directory, expected) = (self.config.directory.clone(), self.config.identity());
        match found {
            Found::Format(format) => Err(Error::Format(directory, format)),
            Found::Node(found, _) if found != expected => {
                let (found, expected) = (found.to_string(), expected.to_string());
                Err(Error::Foreign { directory, found, expected })
            }
            Found::Node(..) | Found::Nothing => Ok(()),
        }
    }

    pub(crate) fn marker(&self) -> Option<Arc<dyn Marker>> {
        self.marker.clone().map(|marker| marker as _)
    }

    /// Nothing of the last opening may still be in use. Damaged data is quarantined only if it
    /// `is_spare`, which is to say that the other nodes have every write that it acknowledged.
    pub(crate) fn open_asking(
        &mut self,
        is_spare: impl FnOnce(&Self) -> io::Result<bool>,
    ) -> io::Result<Arc<OpenFolder>> {
        let opened = self.open_and_verify();
        let is_damaged = match opened.as_ref().map_err(Fault::within) {
            Err(Some(Fault::Unreadable(_))) => {
                let since = self.unreadable_since.get_or_insert_with(Instant::now);
                since.elapsed() >= self.unreadable_patience
            }
            other => {
                self.unreadable_since = None;
                matches!(other, Err(Some(Fault::Corrupt(_))))
            }
        };
        let damage = match opened {
            Err(damage) if is_damaged => damage,
            opened => return opened,
        };
        let directory = self.config.directory.display();
        if self.config.shape.replicas == 1 {
            return Err(io::Error::other(format!(
                "{directory} is damaged ({damage}), and there is no other replica; restore it from \
                 a backup"
            )));
        }
        if is_spare(self)? {
            self.quarantine(&damage.to_string())?;
            self.suspects.clear_all();
            (self.unconfirmed, self.unreadable_since) = (None, None);
            return self.open_and_verify();
        }
        let advice = format!(
            "{directory} is damaged ({damage}), and is kept, since it may have the only copy of a \
             write. Start the other store nodes. If they cannot serve, see the runbook"
        );
        // The others may need this data, and whatever is wrong with it will be found again.
        if fs::remove_file(self.data.join(CONDEMNED)).is_ok() {
            tracing::warn!("{advice}");
            return self.open_and_verify();
        }
        Err(io::Error::other(advice))
    }

    #[cfg(test)]
    pub(crate) fn open(&mut self) -> io::Result<Arc<OpenFolder>> {
        self.open_asking(|_| Ok(true))
    }

    /// Whether the last open met a read error, and not wrong bytes.
    pub(crate) fn is_unreadable(&self) -> bool {
        self.unreadable_since.is_some()
    }

    /// Lets go of the copies that were quarantined. Call it when every replica has caught up.
    pub(crate) fn mark_caught_up(&self) {
        // Unmarked, they are only kept for longer.
        quarantine::mark_replaced(&self.config.directory).ok();
    }

    fn open_and_verify(&mut self) -> io::Result<Arc<OpenFolder>> {
        self.readable = None;
        let found = identity::read(&self.data)?;
        let is_anonymous = found == Found::Nothing;
        self.accept(found).map_err(io::Error::other)?;
        if self.data.join(CONDEMNED).try_exists()? {
            let reason = fs::read_to_string(self.data.join(CONDEMNED));
            return Err(Fault::Corrupt(reason.unwrap_or_else(|_| CONDEMNED.into())).into());
        }
        if is_anonymous && self.data.join(log::DIRECTORY).try_exists()? {
            return Err(Fault::Corrupt("its identity file is missing or wrong".into()).into());
        }
        let disk = OpenFolder::open(&self.data, &self.config, &self.suspects)?;
        sync_directory(&self.data)?;
        sync_directory(&self.config.directory)?;
        let verified = self.verify_suspects(&disk);
        if verified.is_err() {
            self.readable = self.log_ends(&disk).ok().map(|ends| (disk.placement(), ends));
        }
        verified.map(|()| Arc::new(disk))
    }

    fn log_ends(&self, disk: &OpenFolder) -> io::Result<LogEnds> {
        let mut ends = LogEnds::new();
        for group in disk.placement().groups(self.config.shape) {
            ends.extend(disk.header(group)?.last.map(|last| (group, last)));
        }
        Ok(ends)
    }

    fn verify_suspects(&mut self, disk: &OpenFolder) -> io::Result<()> {
        while let Some((place, fault)) = self.suspects.first() {
            match place {
                DiskPart::Log(tier) => disk.verify_log(tier)?,
                // Only lookups check a table's filters. Two openings have now found the same.
                DiskPart::Table(_) if self.unconfirmed.as_ref() == Some(&fault) => {
                    Err(fault.clone())?
                }
                DiskPart::Table(group) => disk.verify_table(group, &fault)?,
            }
            tracing::warn!(%fault, "that was not found again, so the data is kept");
            self.suspects.clear(place);
            if matches!(fault, Fault::Corrupt(_)) {
                self.unconfirmed = Some(fault);
            }
        }
        Ok(())
    }

    fn quarantine(&self, reason: &str) -> io::Result<()> {
        let aside = quarantine::add(&self.config.directory, &self.data)?;
        tracing::error!(
            reason,
            aside = %aside.display(),
            "this node's data is damaged, and will be copied from its peers; \
             delete what was set aside once the node is ready"
        );
        Ok(())
    }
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
