//! Writing generations again, as one and without their dead rows.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::generation::Generation;
use super::lane::Free;
use super::merged::{Direction, Merged};
use super::tending::{Leave, Shared};
use super::writer::Writer;
use crate::storage::volume::Allotment;
use crate::threads::in_background;

const BYTES_PER_ROOM_CHECK: usize = 256 << 10;

/// Merges `inputs` into a sealed generation, and a young one of the rows that do not fit. Says
/// whether it had its turn.
pub(super) fn rewrite(
    shared: &Shared,
    inputs: &[Arc<Generation>],
    leave: &Leave,
    drops_hidden: bool,
    room: &Allotment,
) -> io::Result<bool> {
    let Ok(_turn) = shared.parts.settings.merge_turns.try_acquire() else { return Ok(false) };
    let work = || merge(shared, inputs, leave, drops_hidden, room);
    // It holds no lock, so it can give way to checkpoints too, which entries may be waiting for.
    let outputs = if shared.parts.settings.has_threads { in_background(work) } else { work() };
    outputs?.map_or(Ok(false), |outputs| shared.parts.replace(inputs, &outputs).map(|()| true))
}

/// `None` if the table is being closed.
fn merge(
    Shared { parts, is_closing, .. }: &Shared,
    inputs: &[Arc<Generation>],
    leave: &Leave,
    drops_hidden: bool,
    room: &Allotment,
) -> io::Result<Option<Vec<Arc<Generation>>>> {
    let mut rows = Merged::of(inputs, &[], Direction::Forward)?;
    // They are durable before these go, since they were written before the manifest will be.
    let hiding = drops_hidden.then(|| parts.mutable.clone().cursor(inputs[0].first_key()));
    let mut hiding = hiding.into_iter().flatten().peekable();
    let (mut outputs, mut writer, mut unchecked_bytes) = (Vec::new(), None, BYTES_PER_ROOM_CHECK);
    let mut take = |key: &[u8], row: &[u8]| -> io::Result<()> {
        let mut is_hidden = false;
        while let Some(later) = hiding.next_if(|it| it.as_ref().map_or(true, |it| *it.0 <= *key)) {
            is_hidden = later?.0 == key;
        }
        if is_hidden || leave.covers(key, row) {
            return Ok(());
        }
        unchecked_bytes += key.len() + row.len();
        if unchecked_bytes > BYTES_PER_ROOM_CHECK {
            room.check()?;
            unchecked_bytes = 0;
        }
        let free = Free::of(key, row).ok_or_else(|| io::Error::other("a row is not free"))?;
        let output = match &mut writer {
            Some(writer) => writer,
            None => {
                writer.insert(Writer::new(parts.create_file()?, free.lane, outputs.is_empty())?)
            }
        };
        output.push(key, row, free)?;
        if let Some(full) = writer.take_if(|it| it.rows() == parts.settings.sealed_rows) {
            outputs.push(full.finish()?);
        }
        Ok(())
    };
    while rows.next(&mut take)?.transpose()?.is_some() {
        if is_closing.load(Ordering::Relaxed) {
            return Ok(None);
        }
    }
    outputs.extend(writer.map(Writer::finish).transpose()?);
    Ok(Some(outputs))
}
