//! The names of a module's variables and objects, which `quickjs/state.c` gives them.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_void};
use std::fmt;

use rquickjs_sys::{JSAtom, JSContext, JSValue};

use crate::bundle::{BUILT_IN_MODULE, PACKAGES, owner_of};
use crate::sandbox::call::Program;
use crate::sandbox::loading::{HOLDER_BYTES_MAX, Loading};
use crate::sandbox::patched;
use crate::sandbox::quickjs::Context;

/// An object or a variable of the snapshot.
pub(super) type Thing = *mut c_void;

unsafe extern "C" {
    fn JS_MakeLazyObjects(context: *mut JSContext);
    fn JS_NameState(context: *mut JSContext, tx: JSValue);
    fn JS_HolderOf(thing: Thing) -> JSAtom;
    fn JS_SpellHolder(context: *mut JSContext, holder: JSAtom, text: *mut [u8; HOLDER_BYTES_MAX]);
    fn JS_IsOwnVariable(thing: Thing) -> bool;
    fn JS_IsLastIndex(thing: Thing, address: *const c_void) -> bool;
    fn JS_IsSlot(thing: Thing, address: *const c_void) -> bool;
    fn JS_IsImmortalValue(value: *const JSValue) -> bool;
}

pub(in crate::sandbox) fn make_lazy_objects(context: Context) {
    // SAFETY: the context is the running guest's.
    unsafe { JS_MakeLazyObjects(context.0) };
}

/// No object may be made between this and the seal.
pub(in crate::sandbox) fn name_all(program: &Program) {
    // SAFETY: both are the running guest's.
    unsafe { JS_NameState(program.context.0, program.tx.raw()) };
}

/// Two things have the same number if they have the same holder.
pub(super) fn number_of(thing: Thing) -> JSAtom {
    // SAFETY: the thing is in the snapshot, which is only read.
    unsafe { JS_HolderOf(thing) }
}

pub(super) fn is_own_variable(thing: Thing) -> bool {
    // SAFETY: as in `number_of`.
    unsafe { JS_IsOwnVariable(thing) }
}

pub(super) fn is_last_index(thing: Thing, address: usize) -> bool {
    // SAFETY: as in `number_of`.
    unsafe { JS_IsLastIndex(thing, address as _) }
}

/// Whether `thing` has a variable or a plain property at this address, at present.
pub(super) fn is_slot(thing: Thing, address: usize) -> bool {
    // SAFETY: as in `number_of`.
    unsafe { JS_IsSlot(thing, address as _) }
}

/// Whether this is a slot whose present value could be put back after any assignment.
pub(super) fn can_be_reset(thing: Thing, address: usize) -> bool {
    // SAFETY: a slot has a value.
    is_slot(thing, address) && unsafe { JS_IsImmortalValue(address as _) }
}

/// Each of these words, which are in order, with the thing that it is now part of.
pub(super) fn things_of(context: Context, words: &[usize]) -> Vec<(usize, Thing)> {
    let mut found = Vec::new();
    patched::list_state(context, |thing, addresses| {
        let rest = &words[words.partition_point(|it| *it < addresses.start)..];
        let within = rest.iter().take_while(|it| **it < addresses.end);
        found.extend(within.map(|it| (*it, thing)));
    });
    found
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    Guarded,
    Allowed,
    /// It is the prelude's, as the stack of the latest error is.
    Runtime,
}

/// `file#variable`, or `globalThis`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder(String);

impl Holder {
    pub(super) fn of(context: Context, thing: Thing) -> Self {
        let mut text = [0; HOLDER_BYTES_MAX];
        // SAFETY: as in `number_of`, and the text has the room that C expects.
        unsafe { JS_SpellHolder(context.0, number_of(thing), &mut text) };
        Self(CStr::from_bytes_until_nul(&text).unwrap_or_default().to_string_lossy().into())
    }

    /// Without the suffix of a module that the compiler has made for that file.
    fn file(&self) -> &str {
        let file = self.0.rsplit_once('#').map_or(&*self.0, |(it, _)| it.trim_end_matches('#'));
        file.split('?').next().unwrap_or(file)
    }

    pub(super) fn standing(&self, loading: &Loading) -> Standing {
        let allows_all_of = |name| loading.allows(&format!("{name}#*"));
        let file = self.file();
        if file.split(':').next() == Some(BUILT_IN_MODULE) {
            Standing::Runtime
        } else if loading.allows(&self.0) || allows_all_of(file) || allows_all_of(owner_of(file)) {
            Standing::Allowed
        } else {
            Standing::Guarded
        }
    }

    /// All of its package, if it is in one, since a package's names change with its releases.
    pub(super) fn widened(self) -> Self {
        if self.0.contains(PACKAGES) { Self(format!("{}#*", owner_of(self.file()))) } else { self }
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.rsplit_once('#') {
            Some((_, variable)) => write!(out, "`{variable}` of {}", self.file()),
            None => write!(out, "a global"),
        }
    }
}

/// The arguments of the `allowAtLoad` that allows these.
pub(super) fn allowance_for(holders: &BTreeSet<Holder>) -> String {
    Vec::from_iter(holders.iter().map(|it| format!("{:?}", it.0))).join(", ")
}
