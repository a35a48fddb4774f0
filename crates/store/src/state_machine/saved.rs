//! The rows of a table that are not records: how far it has applied the log,
//! and what its group keeps in memory. They sort before every record.

use std::io;
use std::sync::Arc;

use leaseflow_protocol::compat::stamped;
use openraft::type_config::alias;

use super::attendance::Attendance;
use super::backlogs::Backlogs;
use super::history::History;
use super::state::State;
use crate::codec::{decode, encode};
use crate::consensus::Types;
use crate::shape::Group;
use crate::storage::{Cursor, Disk, Table};

/// The first key of any table.
const APPLIED_KEY: &[u8] = &[0];
const HISTORY_KEY: &[u8] = &[0, 0];
const ATTENDANCE_KEY: &[u8] = &[0, 1];
const BACKLOGS_KEY: &[u8] = &[0, 2];
const STATE_PREFIX: u8 = 1;
/// The state is cut up, so that no row is too large for a message.
const PART_BYTES: usize = 256 << 10;

/// The last entry that a table reflects, and its group's membership by then.
pub(crate) type Applied = alias::SnapshotMetaOf<Types>;

pub(crate) struct Saved {
    pub applied: Applied,
    pub history: History,
    pub attendance: Attendance,
    pub backlogs: Backlogs,
    /// Empty if it was never saved.
    pub state: Vec<u8>,
}

impl Saved {
    /// Reads a table that nobody is writing to.
    pub(crate) fn read(table: Arc<dyn Table>) -> io::Result<Self> {
        let applied = table.get(APPLIED_KEY)?.map(|bytes| decode(&bytes)).transpose()?;
        let history = table.get(HISTORY_KEY)?.map(|bytes| decode(&bytes)).transpose()?;
        let attendance = table.get(ATTENDANCE_KEY)?.map(|bytes| decode(&bytes)).transpose()?;
        let backlogs = table.get(BACKLOGS_KEY)?.map(|bytes| decode(&bytes)).transpose()?;
        let parts = (0..).map_while(|part| table.get(&part_key(part)).transpose());
        let state = parts.collect::<io::Result<Vec<_>>>()?.concat();
        Ok(Self {
            applied: applied.unwrap_or_default(),
            history: history.unwrap_or_default(),
            attendance: attendance.unwrap_or_default(),
            backlogs: backlogs.unwrap_or_default(),
            state,
        })
    }

    /// How much a table that is not open has applied.
    pub(crate) fn peek(disk: &dyn Disk, group: Group) -> io::Result<Applied> {
        disk.peek_row(group, APPLIED_KEY)?.map_or(Ok(Applied::default()), |row| decode(&row))
    }
}

/// What saves all these in `table`, in order. An empty row deletes.
pub(super) fn rows(
    table: &dyn Table,
    applied: &Applied,
    history: &History,
    attendance: &Attendance,
    backlogs: &Backlogs,
    state: &State,
) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let mut rows = vec![
        (APPLIED_KEY.to_vec(), encode(applied)),
        (HISTORY_KEY.to_vec(), encode(history)),
        (ATTENDANCE_KEY.to_vec(), encode(attendance)),
    ];
    rows.extend(backlogs.have_begun().then(|| (BACKLOGS_KEY.to_vec(), encode(backlogs))));
    let state = stamped(state.version, state);
    let Parts(parts) = postcard::to_io(&state, Parts::default()).map_err(io::Error::other)?;
    let mut parts = parts.into_iter();
    for key in (0..).map(part_key) {
        let part = parts.next();
        if part.is_none() && table.get(&key)?.is_none() {
            break;
        }
        rows.push((key, part.unwrap_or_default()));
    }
    Ok(rows)
}

/// A journal group's state is all of its journals, so it is cut up as it is encoded, and not copied.
#[derive(Default)]
struct Parts(Vec<Vec<u8>>);

impl io::Write for Parts {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.0.last().is_none_or(|part| part.len() == PART_BYTES) {
            self.0.push(Vec::with_capacity(PART_BYTES));
        }
        let part = self.0.last_mut().expect("there is one with room");
        part.write(&bytes[..bytes.len().min(PART_BYTES - part.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Every row of a table at one moment, and how far it had applied the log by then.
pub(super) fn export(table: Arc<dyn Table>) -> io::Result<(Applied, Cursor)> {
    let mut rows = table.export();
    let first = rows.next().transpose()?;
    let applied = first.as_ref().map(|(_, bytes)| decode(bytes)).transpose()?;
    Ok((applied.unwrap_or_default(), Box::new(first.map(Ok).into_iter().chain(rows))))
}

fn part_key(part: u32) -> Vec<u8> {
    [&[STATE_PREFIX][..], &part.to_be_bytes()].concat()
}
