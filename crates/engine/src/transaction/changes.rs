//! What a run's writes mean to a user, for the [feed](leaseflow_protocol::feed).
//!
//! A write to a user's key is a put or a delete, unless a layer *explains* it: it calls
//! [`Transaction::begin_change`], writes what it likes, and calls [`Transaction::end_change`].
//! Both do nothing while the archive is off.

use leaseflow_protocol::feed::{Change, Edit, Meaning};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::{Key, Space, Value};
use smallvec::SmallVec;

use super::keys::{Access, Transaction, USUAL_KEYS};
use crate::archive::{Transcript, Written};
use crate::layers::counters::Owner;

impl Transaction<'_> {
    /// What this run has written to `key`, if anything.
    pub(crate) fn written(&self, key: &Key) -> Option<&Option<Value>> {
        match &self.accesses[self.find(Space::User, key.name())?] {
            Access::Wrote(value) => Some(value),
            _ => None,
        }
    }

    /// A run that only found its id's outcome has not.
    pub(crate) fn has_written_an_id(&self) -> bool {
        self.accesses.iter().enumerate().any(|(place, access)| {
            matches!(access, Access::Wrote(_)) && self.key(place).space() == Space::Id
        })
    }

    /// The users' keys that it has read or written, or used an escrow of.
    pub(crate) fn used_keys(&self) -> Vec<Key> {
        let places = self.accesses.iter().enumerate();
        let used = places.filter(|(_, access)| !matches!(access, Access::Untouched));
        let of_user = |key: &Key| match key.space() {
            Space::User => Some(key.clone()),
            _ => Owner::of(key).map(|(_, counter)| Key::user(counter)),
        };
        let mut keys = Vec::from_iter(used.filter_map(|(place, _)| of_user(self.key(place))));
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// A layer is about to write the user's key `name`, in a way that is no put or delete.
    #[inline]
    pub(crate) fn begin_change(&mut self, name: &str) {
        let Some(explained) = &self.explained else { return };
        let key = self.key_named(Space::User, name);
        let put = self.written(&key).filter(|it| explained.values.get(&key) != Some(it)).cloned();
        if let Some((explained, value)) = self.explained.as_mut().zip(put) {
            // Or a loop of puts and adds would keep every value.
            while let Some(last) = explained.changes.iter().rposition(|change| change.key == key)
                && !matches!(explained.changes[last].edit, Edit::SetEntry { .. })
            {
                explained.changes.remove(last);
            }
            explained.values.insert(key.clone(), value.clone());
            explained.changes.push(Change { key, edit: Edit::Set(value) });
        }
    }

    /// It has done so, and `edits` say what that meant, if anything.
    #[inline]
    pub(crate) fn end_change<Edits: IntoIterator<Item = Edit>>(
        &mut self,
        name: &str,
        edits: impl FnOnce() -> Edits,
    ) {
        if self.explained.is_none() {
            return;
        }
        let key = self.key_named(Space::User, name);
        let written = self.written(&key).cloned();
        let Some(explained) = &mut self.explained else { return };
        explained.values.extend(written.map(|value| (key.clone(), value)));
        for edit in edits() {
            let last = explained.changes.iter_mut().rfind(|change| change.key == key);
            match (edit, last.map(|change| &mut change.edit)) {
                (Edit::Add(more), Some(Edit::Add(sum))) => *sum += more,
                (edit, _) => explained.changes.push(Change { key: key.clone(), edit }),
            }
        }
    }

    /// Adds a run that is about to be committed, and gives how many bytes that took.
    pub(crate) fn transcribe(
        &self,
        workflow: Option<(&str, DeploymentId)>,
        id: Option<&str>,
        notes: &[Change],
        transcript: &mut Transcript,
    ) -> usize {
        let explained = self.explained.as_ref().expect("it was told to explain");
        let mut writes = SmallVec::<[Written; USUAL_KEYS]>::new();
        for (place, (&index, access)) in self.gathered.iter().zip(&self.accesses).enumerate() {
            let (Access::Wrote(value), cell) = (access, &self.cells[index]) else { continue };
            let meaning = match cell.key.space() {
                _ if self.portions.contains(&place) => Meaning::Portion,
                Space::User if explained.values.get(&cell.key) != Some(value) => Meaning::Set,
                Space::Id if id.is_some_and(|id| cell.key.is(Space::Id, id)) => Meaning::Outcome,
                _ => Meaning::Hidden,
            };
            let (check, replaced) =
                (cell.key.stable_hash() as u8, (cell.writes > 0).then(|| cell.value.clone()));
            writes.push(Written { cell: index as u32, check, meaning, replaced });
        }
        transcript.push(workflow, &writes, [&explained.changes, notes])
    }
}
