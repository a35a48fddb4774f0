//! Sending generations to another replica as the files that they are.
//!
//! A snapshot is a stream of rows in order. It has the mutable part's, the last of which is the
//! manifest, and then a row for each piece of each file that is listed there. Both ends check each
//! file against its checksum in the manifest.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use itertools::Either;

use super::generation::{Generation, Listed, pieces};
use super::manifest::{MANIFEST_KEY, Manifest, Parts};
use super::view::View;
use super::writer::Output;
use crate::storage::Sorted;
use crate::storage::volume::SnapshotRoom;

const PIECE_PREFIX: u8 = 0xff;
/// The sender bears only so much silence.
const TURN_WAIT_MAX: Duration = Duration::from_secs(1);

type Row = io::Result<(Vec<u8>, Vec<u8>)>;

pub(super) fn export(parts: &Parts) -> impl Iterator<Item = Row> + Send + use<> {
    let (rows, view) = parts.read(|mutable| mutable.clone().cursor(&[]));
    // The files are kept for as long as this takes, but not their filters.
    let View { generations, coming, .. } = &*view;
    let held = [&generations[..], coming].concat();
    rows.flat_map(move |row| match &row {
        Ok((key, manifest)) if key == MANIFEST_KEY => match listed_in(manifest, &held) {
            Ok(listed) => Either::Left([row].into_iter().chain(rows_of(listed))),
            Err(error) => Either::Right([Err(error)].into_iter()),
        },
        _ => Either::Right([row].into_iter()),
    })
}

fn listed_in(manifest: &[u8], held: &[Arc<Generation>]) -> io::Result<Vec<Arc<Generation>>> {
    let find = |listed| held.iter().find(|it| it.listed == listed).cloned();
    let listed = Manifest::decode(manifest)?.files.into_iter().map(find);
    Ok(listed.collect::<Option<_>>().expect("G4: a view has all that may be listed"))
}

fn rows_of(listed: Vec<Arc<Generation>>) -> Box<dyn Iterator<Item = Row> + Send> {
    Box::new(listed.into_iter().enumerate().flat_map(|(place, generation)| {
        pieces(generation).map(move |it| it.map(|(offset, piece)| (key_of(place, offset), piece)))
    }))
}

fn key_of(place: usize, offset: u64) -> Vec<u8> {
    [&[PIECE_PREFIX][..], &(place as u64).to_be_bytes(), &offset.to_be_bytes()].concat()
}

/// A snapshot that a staged table is being filled with.
#[derive(Default)]
pub(super) struct Arrival {
    awaited: VecDeque<Listed>,
    output: Option<Output>,
    arrived: usize,
    pub room: Option<SnapshotRoom>,
}

impl Arrival {
    pub(super) fn write(&mut self, parts: &Parts, changes: Sorted<'_, '_>) -> io::Result<()> {
        self.room.iter().try_for_each(SnapshotRoom::check)?;
        let (rows, others): (Vec<_>, Vec<_>) = changes.partition(|(key, _)| *key < MANIFEST_KEY);
        if !rows.is_empty() {
            parts.mutable.write(&mut rows.into_iter())?;
        }
        for (key, change) in others {
            if key == MANIFEST_KEY {
                self.handle_manifest(parts, change.made_to(&[]))?;
            } else {
                self.handle_piece(parts, key, change.made_to(&[]))?;
            }
        }
        Ok(())
    }

    fn handle_manifest(&mut self, parts: &Parts, row: &[u8]) -> io::Result<()> {
        let mut writing = parts.begin_writing()?;
        if !parts.settings.is_allowed() || writing.has_manifest {
            return Err(io::Error::other("this node cannot take a snapshot's generations yet"));
        }
        let Manifest { files, sweeps } = Manifest::decode(row)?;
        (self.awaited, writing.sweeps, writing.has_manifest) = (files.into(), sweeps, true);
        Ok(())
    }

    fn handle_piece(&mut self, parts: &Parts, key: &[u8], piece: &[u8]) -> io::Result<()> {
        let offset = self.output.as_ref().map_or(0, |output| output.written_bytes);
        let next = self.awaited.front().filter(|_| key == key_of(self.arrived, offset));
        let listed =
            *next.ok_or_else(|| io::Error::other("a snapshot's files are out of order"))?;
        let mut output = match self.output.take() {
            Some(output) => output,
            None => Output::to(parts.create_file()?),
        };
        let turn = parts.settings.arrival_turn.try_lock_for(TURN_WAIT_MAX);
        output.write(piece)?;
        drop(turn);
        if output.written_bytes < listed.bytes {
            self.output = Some(output);
        } else if (output.written_bytes, output.hasher.digest()) == (listed.bytes, listed.checksum)
        {
            let listed = Listed { number: output.file.number, ..listed };
            let generation = Arc::new(Generation::open(output.file, listed)?);
            // One at a time, since the sender bears only so much silence.
            parts.add(
                &mut *parts.begin_writing()?,
                std::slice::from_ref(&generation),
                Vec::new(),
            )?;
            self.arrived += 1;
            self.awaited.pop_front();
        } else {
            return Err(io::Error::other("a snapshot's file was damaged on its way"));
        }
        Ok(())
    }

    pub(super) fn check_whole(&self) -> io::Result<()> {
        if self.awaited.is_empty() {
            Ok(())
        } else {
            Err(io::Error::other("a snapshot lacks a file"))
        }
    }
}
