//! A run that the interpreter has made, kept for a trace to be recorded on or checked against.

use leaseflow_protocol::workflow::{Ending, Invocation, Secret};

use super::image::Entry;
use super::replay::Host;
use super::tape::{Beyond, Call, Tape};

pub(super) struct Sample {
    /// The workflow's number.
    pub workflow: usize,
    pub arguments: Vec<u8>,
    pub now_unix_ms: u64,
    pub id: Option<String>,
    pub calls: Vec<Call>,
    /// Those are all of its calls.
    pub is_whole: bool,
    pub ending: Ending,
}

/// How another way of making a run compares with the interpreter's.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    /// It made the same calls, and ended the same, byte for byte.
    Same,
    /// It gave up, and was the same until then.
    Unfinished,
    Different,
}

impl Sample {
    /// Makes the run again with `run`, which has no effects.
    pub(super) fn compare(
        &self,
        entry: &Entry,
        run: impl FnOnce(&mut Host<'_>) -> Option<Ending>,
    ) -> Verdict {
        // No trace draws a random number.
        let invocation = Invocation {
            workflow: &entry.name,
            arguments: &self.arguments,
            now_unix_ms: self.now_unix_ms,
            seed: 0,
            secret: Secret::default(),
        };
        let mut tape = Tape::new(self.calls.clone(), Beyond::Nothing { id: self.id.as_deref() });
        match run(&mut Host { invocation, limits: &entry.limits, transaction: &mut tape }) {
            None if tape.agrees_so_far() => Verdict::Unfinished,
            // It may have come to the end of the calls that were kept.
            Some(Ending::Stopped) if !self.is_whole => Verdict::Unfinished,
            Some(ending) if ending == self.ending && self.is_whole && tape.agrees() => {
                Verdict::Same
            }
            _ => Verdict::Different,
        }
    }
}
