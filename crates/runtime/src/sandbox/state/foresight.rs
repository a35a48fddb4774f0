//! Failing a deploy whose own code could change its module. `quickjs/foresight.c` finds where.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_char, c_int, c_void};

use foldhash::HashMap;
use rquickjs_sys::{JSAtom, JSContext, JSValue};

use super::advice;
use super::holders::{Holder, Standing, Thing, number_of};
use crate::bundle::Bundle;
use crate::sandbox::load::Workflows;
use crate::sandbox::loading::Loading;
use crate::sandbox::quickjs::Context;

/// For all of a bundle's workflows. Steps are counted, and not time, so that every machine agrees.
const STEPS_MAX: i64 = 1 << 27;

/// For each holder, a thing of its and the first frame that could change it.
type Found = HashMap<JSAtom, (Thing, String)>;

unsafe extern "C" {
    fn JS_ForeseeChanges(
        context: *mut JSContext,
        definition: JSValue,
        report: unsafe extern "C" fn(*mut c_void, Thing, *const c_char, c_int, c_int),
        listener: *mut c_void,
    ) -> i64;
}

unsafe extern "C" fn report(
    found: *mut c_void,
    thing: Thing,
    file: *const c_char,
    line: c_int,
    column: c_int,
) {
    // SAFETY: it is the map in `foresee`, and the name ends with a NUL.
    let (found, file) = unsafe { (&mut *found.cast::<Found>(), CStr::from_ptr(file)) };
    let frame = || format!("at a function ({}:{line}:{column})", file.to_string_lossy());
    found.entry(number_of(thing)).or_insert_with(|| (thing, frame()));
}

/// Why a new deploy fails, if it does.
pub(in crate::sandbox) fn foresee(
    context: Context,
    bundle: &Bundle,
    workflows: &Workflows,
    loading: &Loading,
) -> Option<String> {
    let (mut found, mut steps) = (Found::default(), 0);
    let mut workflows = Vec::from_iter(workflows.values());
    workflows.sort_by_key(|it| it.number);
    for workflow in workflows {
        let (definition, listener) = (workflow.definition.raw(), (&raw mut found).cast());
        // SAFETY: this only reads the heap, and no guest is running.
        steps += unsafe { JS_ForeseeChanges(context.0, definition, report, listener) };
        if steps > STEPS_MAX {
            break;
        }
    }
    let named = found.into_values().map(|(thing, frame)| (Holder::of(context, thing), frame));
    let faults =
        BTreeMap::from_iter(named.filter(|(it, _)| it.standing(loading) == Standing::Guarded));
    let places = Vec::from_iter(faults.iter().map(|(holder, frame)| {
        let place = bundle.locate(frame).unwrap_or_else(|| "a run".to_owned());
        format!("{place} can change {holder}")
    }));
    (!places.is_empty()).then(|| places.join("; ") + &advice(&faults.into_keys().collect()))
}
