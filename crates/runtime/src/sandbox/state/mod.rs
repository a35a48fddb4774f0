//! Own code may not change what its module had when it loaded, since no change outlasts a run.
//!
//! *Own code* is what is in no package. Each variable and object of the module has a *holder*, such
//! as `main.ts#cache`, which errors show and `allowAtLoad` takes. For those that are not allowed:
//!
//! 1. A deploy fails if own code could change one, as far as [`foresight`] can tell.
//! 2. A run whose own code changed one all the same is aborted. [`writers`] tells whose code it was.
//! 3. What a package's code changes is left to [`counters`].
//!
//! Code from cluster version 26 has no holders, and all its changes are left to `counters`.
//! `journal/module-state.md` has the designs that lost.

mod foresight;
mod holders;
mod writers;

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use leaseflow_protocol::Value;
use leaseflow_protocol::workflow::Invocation;
use rquickjs_sys::JSValue;

pub(super) use self::foresight::foresee;
use self::holders::{Holder, Standing, allowance_for, things_of};
pub(super) use self::holders::{make_lazy_objects, name_all};
pub(super) use self::writers::stop_watching;
use super::counters::{self, Log, Rehearsals};
use super::load::{Workflow, Workflows};
use super::loading::Loading;
use super::quickjs::Context;
use super::{Guest, patched};
use crate::bundle::{ALLOWANCE_IS_EARLY, Bundle};
use crate::isolate::{Isolate, Words};

/// Which parts of a loaded module its runs may change.
#[derive(Default)]
pub(super) struct ModuleState {
    /// Whether it has the rules of cluster version 27.
    pub has_holders: bool,
    /// If not, own code makes every change, so no run is rehearsed, and none needs a log.
    pub may_rehearse: bool,
    pub guarded: Words,
    /// What has been allowed, and each pattern's `lastIndex`.
    allowed: Words,
    /// The addresses of the allowed values that can be put back, and of the things that have them.
    resettable: HashMap<usize, usize>,
    /// The addresses of the objects and variables that own code may change.
    pub unguarded: HashSet<usize>,
}

impl ModuleState {
    pub(super) fn of(
        bundle: &Bundle,
        isolate: &Isolate,
        context: Context,
        loading: &Loading,
    ) -> Self {
        let has_holders = !bundle.is_from_before_version_27();
        let may_rehearse = !has_holders || bundle.has_packages();
        let mut state = Self { has_holders, may_rehearse, ..Self::default() };
        let mut standings = HashMap::default();
        patched::list_state(context, |thing, addresses| {
            let start = addresses.start;
            let standing = match thing {
                _ if !has_holders => Standing::Guarded,
                _ if holders::is_last_index(thing, start) => Standing::Allowed,
                _ => *(standings.entry(holders::number_of(thing)))
                    .or_insert_with(|| Holder::of(context, thing).standing(loading)),
            };
            match standing {
                Standing::Guarded => return isolate.add_words(&mut state.guarded, addresses),
                Standing::Allowed if may_rehearse => {
                    if holders::can_be_reset(thing, start) {
                        state.resettable.insert(start, thing as usize);
                    }
                    isolate.add_words(&mut state.allowed, addresses);
                }
                Standing::Allowed | Standing::Runtime => {}
            }
            // A pattern's other properties are guarded.
            if !holders::is_last_index(thing, start) {
                state.unguarded.insert(thing as usize);
            }
        });
        state
    }

    /// Puts back what it can of the allowed state, so that no rehearsal takes that for a package's
    /// count. A list or a map that has grown cannot be, since its old memory has been freed.
    pub(super) fn reset_allowed(&self, isolate: &mut Isolate) {
        let changed = Vec::from_iter(isolate.changes(&self.allowed));
        if changed.is_empty() {
            return;
        }
        // The place of an iterator of matches is guarded, though it is a `lastIndex`.
        let guarded = HashSet::from_iter(isolate.changes(&self.guarded));
        // A value has two words.
        let starts = changed.into_iter().flat_map(|it| [it, it - size_of::<u64>()]);
        for start in starts.filter(|it| !guarded.contains(it)) {
            if self.resettable.get(&start).is_some_and(|it| holders::is_slot(*it as _, start)) {
                isolate.reset(start..start + size_of::<JSValue>());
            }
        }
    }
}

/// Why a new deploy fails by the rules of version 26, if they would abort runs for what it allows.
/// The bundle checks that itself too, but only if this release compiled it: see `compile/checks.rs`.
pub(super) fn ignored_allowance(workflows: &Workflows, loading: &Loading) -> Option<String> {
    let checked = workflows.values().filter(|it| !it.may_count && loading.allows_a_variable());
    let owner = checked.map(|it| &it.owner).min()?;
    Some(format!("{ALLOWANCE_IS_EARLY} allowAtLoad({owner:?})"))
}

/// A run that has just committed, thrown or called `abort`, and whose heap is not yet rolled back.
#[derive(Clone, Copy)]
pub(super) struct Run<'a> {
    pub workflow: &'a Workflow,
    pub invocation: Invocation<'a>,
    pub log: &'a Log,
    pub id: Option<&'a str>,
    /// There is none unless it committed.
    pub result: Option<&'a Value>,
    pub has_drawn: bool,
}

/// What to abort with, for a run that has changed a guarded word. A rollback must follow.
pub(super) fn fault_of(guest: &mut Guest, run: Run<'_>) -> Option<String> {
    let deadline_ms = counters::deadline_ms();
    if !guest.state.has_holders {
        let counter = Rehearsals::new(guest, run, deadline_ms)?.find()?;
        return Some(counter.explain(&format!("{:?}", run.workflow.owner)));
    }
    let mut words = Vec::from_iter(guest.isolate.changes(&guest.state.guarded));
    words.sort_unstable();
    let context = guest.program.context;
    let own = writers::own_changes(guest, run, &words);
    if !own.things.is_empty() {
        let holders = BTreeSet::from_iter(own.things.iter().map(|it| Holder::of(context, *it)));
        let names = Vec::from_iter(holders.iter().map(Holder::to_string));
        return Some(format!("this run changes {}{}", names.join(", "), advice(&holders)));
    }
    if !own.is_repeated {
        Rehearsals::new(guest, run, deadline_ms)?.repeat()?;
    }
    guest.state.reset_allowed(&mut guest.isolate);
    let has_allowed_change = guest.isolate.has_changed(&guest.state.allowed);
    let mut rehearsals = Rehearsals::new(guest, run, deadline_ms)?;
    // That carries over between rehearsals, and may be what counts.
    if has_allowed_change && !rehearsals.moves_any(&words)? {
        return None;
    }
    let counter = rehearsals.find()?;
    guest.isolate.roll_back();
    let holders = things_of(context, &words).into_iter().map(|(_, it)| Holder::of(context, it));
    Some(counter.explain(&allowance_for(&holders.map(Holder::widened).collect())))
}

/// Ends a sentence about a change to these.
fn advice(holders: &BTreeSet<Holder>) -> String {
    format!(
        ", but every run starts from the module as it loaded, so no later run would see that. Keep \
         what must last in a key, and make the rest inside `run`. Or, if each run may start afresh, \
         import allowAtLoad from \"leaseflow\" and call allowAtLoad({})",
        allowance_for(holders)
    )
}
