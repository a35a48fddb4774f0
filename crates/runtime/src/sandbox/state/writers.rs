//! Telling own code's changes from a package's, by making the run again and watching its turns.
//!
//! A *turn* lasts until control passes from own code to a package's, or back. To watch every run
//! would cost each call of a function, so only one that has changed a guarded word is repeated.

use std::cell::Cell;
use std::ptr;

use foldhash::HashSet;
use rquickjs_sys::JSRuntime;

use super::Run;
use super::holders::{Thing, is_own_variable, things_of};
use crate::limits::CPU_MS_CEILING;
use crate::sandbox::call::{Call, Program};
use crate::sandbox::counters::Stage;
use crate::sandbox::load::Workflow;
use crate::sandbox::quickjs::{Context, Handle, Thrown};
use crate::sandbox::{Guest, run_workflow};

unsafe extern "C" {
    fn JS_WatchTurns(runtime: *mut JSRuntime, on_turn: Option<extern "C" fn(bool)>);
    fn JS_IsOwnTurn(runtime: *mut JSRuntime) -> bool;
}

/// One that the real run changed.
struct Word {
    address: usize,
    /// As the last turn left it.
    value: Cell<u64>,
    is_changed: Cell<bool>,
    is_changed_by_own_code: Cell<bool>,
}

thread_local! {
    static WATCHED: Cell<*const [Word]> = const { Cell::new(ptr::from_ref(&[])) };
}

pub(super) struct OwnChanges {
    pub things: Vec<Thing>,
    /// Whether the heap is as a repeat of the run left it. If not, it has been rolled back.
    pub is_repeated: bool,
}

/// Those among `words`, which are in order, and are all the guarded words that the run changed.
pub(super) fn own_changes(guest: &mut Guest, run: Run<'_>, words: &[usize]) -> OwnChanges {
    let context = guest.program.context;
    guest.isolate.roll_back();
    let rolled_back = |keeps: &dyn Fn(&(usize, Thing)) -> bool| {
        let things = things_of(context, words).into_iter().filter(keeps).map(|it| it.1).collect();
        OwnChanges { things, is_repeated: false }
    };
    if !guest.state.may_rehearse {
        return rolled_back(&|_| true);
    }
    let Some(own) = repeat(guest, run, words) else {
        guest.isolate.roll_back();
        return rolled_back(&|(_, thing)| is_own_variable(*thing));
    };
    if own.is_empty() {
        return OwnChanges { things: Vec::new(), is_repeated: true };
    }
    // Memory that a package has freed may since be part of something that the run made.
    let lasting = HashSet::from_iter(things_of(context, &own));
    guest.isolate.roll_back();
    rolled_back(&|it| lasting.contains(it))
}

/// The words that own code changes in a repeat of the run, if one can be made. A repeat that went
/// another way than the run cannot show that there are none.
fn repeat(guest: &mut Guest, run: Run<'_>, words: &[usize]) -> Option<Vec<usize>> {
    let mut stage = Stage::before(run.log.calls()?, run.id);
    let watched = Vec::from_iter(words.iter().map(|&address| Word {
        address,
        value: guest.isolate.word_at(address).into(),
        is_changed: false.into(),
        is_changed_by_own_code: false.into(),
    }));
    let before = WATCHED.replace(ptr::from_ref(&*watched));
    let cpu_ms = CPU_MS_CEILING as u32;
    let report = guest.call(run.workflow, run.invocation, Some(&mut stage), cpu_ms, run_watched);
    // `abort` ends a run in the middle of a turn.
    // SAFETY: this only reads the runtime, and no guest is running.
    end_turn(unsafe { JS_IsOwnTurn(guest.program.context.runtime()) });
    WATCHED.set(before);
    let is_alike =
        report.is_success() == run.result.is_some() && watched.iter().all(|it| it.is_changed.get());
    let own = watched.iter().filter(|it| it.is_changed_by_own_code.get());
    let own = Vec::from_iter(own.map(|it| it.address));
    (report.has_ended() && (is_alike || !own.is_empty())).then_some(own)
}

/// It owns nothing, since the guest may be abandoned at any read of its heap.
extern "C" fn end_turn(was_own: bool) {
    // SAFETY: `repeat` withdraws its words before it drops them.
    for word in unsafe { &*WATCHED.get() } {
        // SAFETY: it is a word of the snapshot.
        let value = unsafe { (word.address as *const u64).read_volatile() };
        word.is_changed.set(word.is_changed.get() || word.value.get() != value);
        if word.value.replace(value) != value && was_own {
            word.is_changed_by_own_code.set(true);
        }
    }
}

fn run_watched(
    call: &Call<'_>,
    program: &Program,
    workflow: &Workflow,
    arguments: &Handle,
) -> Result<(), Thrown> {
    // SAFETY: the runtime is the running guest's, and the rollback undoes this.
    unsafe { JS_WatchTurns(program.context.runtime(), Some(end_turn)) };
    run_workflow(call, program, workflow, arguments)
}

/// For a guest that is called again after a repeat, with no rollback.
pub(in crate::sandbox) fn stop_watching(context: Context) {
    // SAFETY: the runtime is the running guest's.
    unsafe { JS_WatchTurns(context.runtime(), None) };
}
