//! One call into user code: what it may reach, and what it leaves for the host.
//!
//! A call may be abandoned whenever it touches a JavaScript value. So whatever
//! it allocates is owned here, outside its stack, and read only once it is over.

use std::cell::{Cell, RefCell};
use std::mem::{self, ManuallyDrop};
use std::ptr;

use leaseflow_protocol::failure::Fault;
use leaseflow_protocol::workflow::{Secret, Transaction};
use leaseflow_protocol::{Key, Value};
use rquickjs_sys as sys;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::collator::LatestCollator;
use super::crypto::Stream;
use super::loading::{Impurity, Loading};
use super::quickjs::{Atom, Context, Handle, Items, Permanent, Thrown, quickjs};
use crate::bundle::Bundle;
use crate::isolate::{allow_tick, halt};
use crate::limits::{Limit, Limits, MESSAGE_BYTES_MAX};

/// Of the stack that shows who read the clock, or drew, while the bundle loaded.
const STACK_BYTES_MAX: usize = 64 << 10;

/// Converting the largest values that the contract allows takes longer than
/// the CPU limit, so each whole block of a value earns a call more time. A
/// loop over small values earns nothing.
const BLOCK_BYTES: usize = 4 << 10;
const BLOCKS_PER_TICK: usize = 32;
const TICKS_EARNED_MAX: usize = 40;

/// Receives each line that user code writes with `console.log` and its kin.
pub type Console = Box<dyn FnMut(&str) + Send>;

/// Why a call gave no result, unless a limit is why.
#[derive(Clone, Copy)]
pub(super) enum Failure {
    /// The transaction said to stop.
    Stopped,
    /// It called `abort`, with `code` and `message`.
    Aborted,
    /// The runtime aborted it, with `message`.
    Fault(Fault),
    /// Its schema found the fault in `message`, from the arguments alone.
    Refused,
    /// It threw `message` from `stack`.
    Threw,
    /// It did what workflows cannot do.
    Misused(&'static str),
}

/// Kept from one call to the next only for their capacity.
#[derive(Default)]
pub(super) struct Buffers {
    /// Text on its way in or out. It never outlasts a call into user code.
    pub text: Vec<u8>,
    /// JSON being written. A getter that calls `tx.put` writes after its caller's part.
    pub json: Vec<u8>,
    pub items: Items,
    /// The names of the steps in progress, end to end.
    pub steps: Vec<u8>,
    /// The step that an exception last left.
    pub failed_step: Vec<u8>,
    pub code: Vec<u8>,
    pub message: Vec<u8>,
    pub stack: Vec<u8>,
    /// What `keys` returned.
    pub keys: Vec<Key>,
}

impl Buffers {
    pub(super) fn clear(&mut self) {
        let Self { text, json, items, steps, failed_step, code, message, stack, keys } = self;
        [text, json, steps, failed_step, code, message, stack].into_iter().for_each(Vec::clear);
        items.clear();
        keys.clear();
    }
}

/// The parts of the snapshot that calls start from.
pub(super) struct Program {
    pub context: Context,
    pub tx: Permanent,
    pub make_tx: Permanent,
    pub show: Permanent,
    pub describe_error: Permanent,
    pub reject_value: Permanent,
    pub to_json: ManuallyDrop<Atom>,
    /// The class of `{}` and of instances of user classes.
    pub plain_class: sys::JSClassID,
}

pub(super) struct Call<'a> {
    pub bundle: &'a Bundle,
    pub limits: &'a Limits,
    /// There is none while the bundle loads.
    pub program: Option<&'a Program>,
    /// There is one only while it does.
    pub loading: Option<&'a Loading>,
    /// There is one only while `run` is running.
    pub transaction: RefCell<Option<&'a mut dyn Transaction>>,
    pub console: RefCell<Option<&'a mut Console>>,
    pub buffers: RefCell<&'a mut Buffers>,
    pub now_unix_ms: u64,
    pub seed: u64,
    pub secret: Secret,
    pub progress: Progress,
}

/// The part of a call that starts out empty.
#[derive(Default)]
pub(super) struct Progress {
    pub failure: Cell<Option<Failure>>,
    /// Where the innermost step's name starts in `steps`.
    pub step_start: Cell<usize>,
    /// The exception that left `failed_step`.
    pub failed_step_error: Slot,
    pub unhandled_rejections: Cell<u32>,
    pub latest_rejection: Slot,
    /// The value that is being read, which would leak if the guest's stack owned it.
    pub value_read: RefCell<Value>,
    pub lines_logged: Cell<u32>,
    /// Whether it has read the clock or drawn a random number, as another copy might not.
    pub is_impure: Cell<bool>,
    pub has_drawn: Cell<bool>,
    pub stream: Stream,
    pub collator: LatestCollator,
    blocks_converted: Cell<usize>,
    random_draws: Cell<u64>,
}

/// Holds a value for the rest of the call. The rollback releases the last one.
#[derive(Default)]
pub(super) struct Slot(Cell<Option<ManuallyDrop<Handle>>>);

impl Slot {
    pub(super) fn keep(&self, value: &Handle) {
        drop(self.take());
        self.0.set(Some(ManuallyDrop::new(value.clone())));
    }

    pub(super) fn take(&self) -> Option<Handle> {
        self.0.take().map(ManuallyDrop::into_inner)
    }

    pub(super) fn is(&self, value: &Handle) -> bool {
        let held = self.0.take();
        let is_same = held.as_ref().is_some_and(|held| held.is(value));
        self.0.set(held);
        is_same
    }
}

impl Call<'_> {
    /// Lets the host's functions find this call, for as long as the guest runs.
    pub(super) fn attach(&self, context: Context) {
        quickjs!(JS_SetContextOpaque(context.0, ptr::from_ref(self).cast_mut().cast()));
    }

    /// # Safety
    /// The result must not outlive the guest's present run, which began with `attach`.
    pub(super) unsafe fn attached<'a>(context: Context) -> &'a Call<'a> {
        // SAFETY: the caller's promise.
        unsafe { &*quickjs!(JS_GetContextOpaque(context.0)).cast() }
    }

    /// Ends the call. No `catch` or `finally` runs.
    pub(super) fn fail(&self, failure: Failure) -> ! {
        self.progress.failure.set(Some(failure));
        halt(None)
    }

    /// Ends the call with the pending exception, which nothing caught.
    pub(super) fn fail_with(&self, context: Context, describe: &Handle, thrown: Thrown) -> ! {
        let error = context.catch(thrown);
        if self.progress.failed_step_error.is(&error) {
            let buffers = &mut **self.buffers.borrow_mut();
            mem::swap(&mut buffers.steps, &mut buffers.failed_step);
        }
        let described = describe.call(&context.undefined(), [&error]).and_then(|parts| {
            let (message, stack) = (parts.item(0)?.text()?, parts.item(1)?.text()?);
            let mut buffers = self.buffers.borrow_mut();
            message.append_to(&mut buffers.message, MESSAGE_BYTES_MAX);
            stack.append_to(&mut buffers.stack, MESSAGE_BYTES_MAX);
            Ok(())
        });
        self.fail(match described {
            Ok(()) => Failure::Threw,
            Err(Thrown) => Failure::Misused("threw a value that cannot be shown; throw an Error"),
        })
    }

    /// Allows CPU time for converting a value of this size to or from JSON.
    pub(super) fn allow_for(&self, json_bytes: usize) {
        let blocks = &self.progress.blocks_converted;
        let earned = || (blocks.get() / BLOCKS_PER_TICK).min(TICKS_EARNED_MAX);
        let earned_before = earned();
        blocks.update(|blocks| blocks + json_bytes / BLOCK_BYTES);
        (earned_before..earned()).for_each(|_| allow_tick());
    }

    /// Copies a string to the `text` buffer, or ends the call with `limit` if it is too long.
    pub(super) fn copy_text(
        &self,
        string: &Handle,
        bytes_max: usize,
        limit: Limit,
    ) -> Result<(), Thrown> {
        let string = string.text()?;
        if string.bytes > bytes_max {
            halt(Some(limit));
        }
        let text = &mut self.buffers.borrow_mut().text;
        text.clear();
        string.append_to(text, bytes_max);
        Ok(())
    }

    /// Notes that the call is given something that another request would not be.
    pub(super) fn note(&self, context: Context, impurity: Impurity) {
        self.progress.is_impure.set(true);
        self.progress.has_drawn.update(|it| it || impurity == Impurity::Random);
        let Some(loading) = self.loading.filter(|it| it.note(self.limits, context, impurity))
        else {
            return;
        };
        let stack = (context.adopt(quickjs!(JS_NewError(context.0))))
            .and_then(|error| error.get(&context.atom(b"stack"))?.text())
            .map_err(|thrown| context.catch(thrown));
        let text = &mut self.buffers.borrow_mut().text;
        text.clear();
        if let Ok(stack) = &stack {
            stack.append_to(text, STACK_BYTES_MAX);
        }
        loading.blame(self.bundle, &lossy(text), impurity);
    }

    pub(super) fn now(&self, context: Context) -> f64 {
        self.note(context, Impurity::Clock);
        self.now_unix_ms as f64
    }

    /// The next number from 0 up to 1 that the seed gives.
    pub(super) fn random(&self, context: Context) -> f64 {
        self.note(context, Impurity::Random);
        let draw = self.progress.random_draws.replace(self.progress.random_draws.get() + 1);
        let input = [self.seed.to_le_bytes(), draw.to_le_bytes()];
        let bits = xxh3_64_with_seed(input.as_flattened(), 0) >> (64 - f64::MANTISSA_DIGITS);
        bits as f64 / (1_u64 << f64::MANTISSA_DIGITS) as f64
    }

    /// Ends the borrows, and keeps what explains a failure.
    pub(super) fn finish(self, passed: Option<Limit>) -> Report {
        Report {
            passed,
            failure: self.progress.failure.get(),
            has_drawn: self.progress.has_drawn.get(),
            step_start: self.progress.step_start.get(),
        }
    }
}

/// How a call went.
pub(super) struct Report {
    pub passed: Option<Limit>,
    pub failure: Option<Failure>,
    /// Whether it drew a random number.
    pub has_drawn: bool,
    step_start: usize,
}

impl Report {
    pub(super) fn is_success(&self) -> bool {
        self.passed.is_none() && self.failure.is_none()
    }

    /// Whether its code came to an end, good or bad, and was not stopped, refused or cut short.
    pub(super) fn has_ended(&self) -> bool {
        self.passed.is_none() && !matches!(self.failure, Some(Failure::Stopped | Failure::Refused))
    }

    /// What went wrong, if anything, then in which step and where.
    pub(super) fn explain(
        &self,
        limits: &Limits,
        buffers: &Buffers,
        bundle: &Bundle,
    ) -> Option<String> {
        let what = match (self.passed, self.failure) {
            (Some(limit), _) => limits.explain(limit),
            (None, Some(Failure::Misused(how))) => how.to_owned(),
            (None, Some(_)) => lossy(&buffers.message),
            (None, None) => return None,
        };
        let step = buffers.steps.get(self.step_start..).filter(|name| !name.is_empty());
        let step = step.map(|name| format!("in step \"{}\"", lossy(name)));
        let place = bundle.locate(&lossy(&buffers.stack)).map(|place| format!("at {place}"));
        let whereabouts: Vec<String> = step.into_iter().chain(place).collect();
        Some(if whereabouts.is_empty() {
            what
        } else {
            format!("{what} ({})", whereabouts.join(", "))
        })
    }
}

/// Decodes a text of the guest's into no more bytes than it has. Half of a surrogate pair becomes
/// one U+FFFD. If it was cut to a length, it may end in part of a character, which is left out.
pub(super) fn lossy(bytes: &[u8]) -> String {
    let mut bytes = bytes.to_vec();
    for start in 0..bytes.len() {
        if let Some(half @ [0xed, 0xa0..=0xbf, _]) = bytes.get_mut(start..start + 3) {
            char::REPLACEMENT_CHARACTER.encode_utf8(half);
        }
    }
    bytes.utf8_chunks().map(|chunk| chunk.valid()).collect()
}
