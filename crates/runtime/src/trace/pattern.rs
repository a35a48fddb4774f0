//! Regular expressions, which QuickJS's own engine runs for a trace.

use std::ffi::c_int;
use std::sync::Arc;

/// Instructions in one match. Nothing can interrupt it, so it must be short.
const STEPS_MAX: c_int = 8192;

/// A compiled regular expression that is neither global nor sticky.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Pattern(Arc<[u8]>);

unsafe extern "C" {
    /// From `quickjs/inspect.c`.
    fn JS_MatchPattern(bytecode: *const u8, text: *const u8, bytes: c_int, steps: c_int) -> c_int;
}

impl Pattern {
    /// # Safety
    /// QuickJS must have compiled `bytecode`, since its engine trusts it.
    pub(crate) unsafe fn new(bytecode: &[u8]) -> Self {
        Self(bytecode.into())
    }

    /// Gives nothing unless `text` is ASCII, and the answer is soon found.
    pub(super) fn matches(&self, text: &[u8]) -> Option<bool> {
        let bytes = c_int::try_from(text.len()).ok().filter(|_| text.is_ascii())?;
        // SAFETY: the bytecode is QuickJS's, and the text has this many bytes.
        let answer = unsafe { JS_MatchPattern(self.0.as_ptr(), text.as_ptr(), bytes, STEPS_MAX) };
        (answer >= 0).then_some(answer == 1)
    }
}
