//! Which generations a table has, and the only two ways in which that changes (G4).
//!
//! A row that moves is shown in its new place before it leaves the old. One that is dropped is
//! shown until that is durable, since the row that hides it may go as soon as it is not.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use leaseflow_protocol::FencingToken;
use leaseflow_protocol::compat::{split_stamp, stamped};
use leaseflow_protocol::version::ClusterVersion;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use super::allowance::Portion;
use super::files::{Files, Stored};
use super::generation::{Generation, Listed};
use super::lane::deadline_ms_of;
use super::settings::Settings;
use super::view::{Current, View};
use crate::codec::{decode, encode};
use crate::storage::Table;
use crate::storage::table::changes::Change;

/// After every record.
pub(super) const MANIFEST_KEY: &[u8] = &[0xfe];

/// How far [sweeping](super::sweep) has got.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sweeps {
    /// Where the one that is under way goes on.
    pub next_key: Option<Vec<u8>>,
    /// How many rows it has left in the mutable part, or the last one did.
    pub rows_left: u64,
    /// The bytes that it has read, and those among them of dead rows.
    pub read_bytes: u64,
    pub dead_bytes: u64,
    /// The low-water mark when the last one ended, if any has.
    pub last_mark: Option<FencingToken>,
    /// The expiry horizon then.
    pub last_horizon_ms: u64,
    /// No row of the mutable part has an earlier one, unless a sweep has found it dead.
    pub first_deadline_ms: Option<u64>,
    /// How much the mutable part has been given since then.
    pub credit: u64,
}

impl Sweeps {
    pub(super) fn note_deadline(&mut self, row_key: &[u8], row: &[u8]) {
        let deadline_ms = deadline_ms_of(row_key, row);
        if deadline_ms < self.first_deadline_ms.unwrap_or(u64::MAX) {
            self.first_deadline_ms = Some(deadline_ms);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub files: Vec<Listed>,
    pub sweeps: Sweeps,
}

impl Manifest {
    pub(super) fn decode(row: &[u8]) -> io::Result<Self> {
        let body = split_stamp(row).filter(|it| it.0 == ClusterVersion::GENERATIONS);
        decode(body.ok_or_else(|| io::Error::other("a table's manifest is of another version"))?.1)
    }
}

/// Both parts of a table.
pub(super) struct Parts {
    pub current: Current,
    pub files: Arc<dyn Files>,
    pub mutable: Arc<dyn Table>,
    pub settings: Arc<Settings>,
    portion: Portion,
    next_number: AtomicU64,
    /// [`Sweeps::first_deadline_ms`], for those who cannot wait for the writer.
    pub first_deadline_ms: Mutex<Option<u64>>,
    writing: Mutex<Writing>,
}

/// Whoever has this is the table's only writer.
pub(super) struct Writing {
    pub sweeps: Sweeps,
    /// A table that has always been small has none.
    pub has_manifest: bool,
    /// Nobody then knows what is listed.
    has_failed: bool,
}

impl Parts {
    pub(super) fn open(
        mutable: Arc<dyn Table>,
        current: Current,
        files: Arc<dyn Files>,
        settings: Arc<Settings>,
    ) -> io::Result<Self> {
        let manifest = mutable.get(MANIFEST_KEY)?.map(|row| Manifest::decode(&row)).transpose()?;
        let has_manifest = manifest.is_some();
        let Manifest { files: listed, sweeps } = manifest.unwrap_or_default();
        let open = |it: &Listed| Generation::open(Stored::open(&files, it.number)?, *it);
        let all = listed.iter().map(|it| open(it).map(Arc::new)).collect::<io::Result<Vec<_>>>()?;
        let portion = Portion::new(settings.clone());
        current.set(View::default().changed(&[], &all, (&portion, &settings))?);
        let numbers = files.numbers()?;
        let unlisted =
            numbers.iter().filter(|number| listed.iter().all(|it| it.number != **number));
        unlisted.for_each(|number| files.remove(*number));
        let next_number = numbers.iter().max().map_or(0, |last| last.saturating_add(1)).into();
        let first_deadline_ms = sweeps.first_deadline_ms.into();
        let writing = Mutex::new(Writing { sweeps, has_manifest, has_failed: false });
        Ok(Self {
            current,
            files,
            mutable,
            settings,
            portion,
            next_number,
            first_deadline_ms,
            writing,
        })
    }

    pub(super) fn create_file(&self) -> io::Result<Stored> {
        Stored::create(&self.files, self.next_number.fetch_add(1, Ordering::Relaxed))
    }

    pub(super) fn begin_writing(&self) -> io::Result<MutexGuard<'_, Writing>> {
        let writing = Some(self.writing.lock()).filter(|writing| !writing.has_failed);
        writing.ok_or_else(|| io::Error::other("an earlier write to the table has failed"))
    }

    /// Only the tender may call it, since no file may be deleted meanwhile.
    pub(super) fn refit_filters(&self) -> io::Result<()> {
        self.current.refit(&self.settings, || self.begin_writing())
    }

    /// Reads the mutable part, and gives the view that goes with what was read.
    pub(super) fn read<T>(&self, read: impl Fn(&Arc<dyn Table>) -> T) -> (T, Arc<View>) {
        loop {
            let (view, result) = (self.current.get(), read(&self.mutable));
            if Arc::ptr_eq(&view, &self.current.view.read()) {
                return (result, view);
            }
        }
    }

    /// Adds generations, and makes sorted `changes` to the mutable part, all at once.
    pub(super) fn add(
        &self,
        writing: &mut Writing,
        added: &[Arc<Generation>],
        changes: Vec<(&[u8], Change<'_>)>,
    ) -> io::Result<()> {
        self.current.set(self.current.get().changed(
            &[],
            added,
            (&self.portion, &self.settings),
        )?);
        writing.has_manifest |= !added.is_empty();
        self.write(writing, &self.current.get(), changes)
    }

    /// Puts `added` in the place of those that are `gone`.
    pub(super) fn replace(
        &self,
        gone: &[Arc<Generation>],
        added: &[Arc<Generation>],
    ) -> io::Result<()> {
        let mut writing = self.begin_writing()?;
        let before = self.current.get();
        let after = before.changed(gone, added, (&self.portion, &self.settings))?;
        self.current.set(before.expecting(added));
        self.write(&mut writing, &after, Vec::new())?;
        self.mutable.flush().inspect_err(|_| writing.has_failed = true)?;
        gone.iter().for_each(|generation| generation.file.set_kept(false));
        self.current.set(after);
        Ok(())
    }

    fn write(
        &self,
        writing: &mut Writing,
        view: &View,
        changes: Vec<(&[u8], Change<'_>)>,
    ) -> io::Result<()> {
        view.generations.iter().for_each(|generation| generation.file.set_kept(true));
        let files = view.generations.iter().map(|it| it.listed).collect();
        let manifest = Manifest { files, sweeps: writing.sweeps.clone() };
        let row = encode(&stamped(ClusterVersion::GENERATIONS, &manifest));
        let manifest = writing.has_manifest.then_some((MANIFEST_KEY, Change::Put(&row)));
        let written = self.mutable.write(&mut changes.into_iter().chain(manifest));
        written.inspect_err(|_| writing.has_failed = true)
    }
}
