//! Recording a trace, by following one run through QuickJS's bytecode on an [`Image`].
//!
//! Only numbers and strings can be unknown. Everything else is known while recording, and is kept
//! true by guards. The recorder never throws: it declines whatever would, and whatever it does not
//! know. It need not be fast, since it runs once for a path.

#![forbid(unsafe_code)]

mod bytecode;
mod calls;
mod collections;
mod frame;
mod json;
mod natives;
mod objects;
mod operators;
mod recorder;
mod strings;

use leaseflow_protocol::workflow::Ending;

use self::frame::unexpected;
use self::recorder::{Followed, Halt, Recorder, decline};
use super::image::{Entry, Image, Term};
use super::op::Op;
use super::replay::{Host, Replay};

/// What a run did that a trace cannot.
pub(super) struct Declined {
    pub what: String,
    /// Where, as a JavaScript stack.
    pub stack: String,
}

pub(super) fn record(
    image: &Image,
    entry: &Entry,
    replay: &mut Replay,
    host: &mut Host<'_>,
) -> Result<(Vec<Op>, Ending), Declined> {
    let arguments = host.invocation.arguments;
    let mut recorder = Recorder::new(image, replay, host);
    let Err(halt) = follow_run(&mut recorder, entry, arguments);
    match halt {
        Halt::Ended(ending) => Ok((recorder.ops, ending)),
        Halt::Declined(what) => Err(Declined { what, stack: recorder.stack }),
    }
}

fn follow_run(
    recorder: &mut Recorder<'_, '_>,
    entry: &Entry,
    arguments: &[u8],
) -> Followed<std::convert::Infallible> {
    if recorder.replay.begin(arguments).is_none() {
        return decline("arguments of over 32 KiB");
    }
    let arguments = recorder.parse(0)?;
    let result = recorder.call(entry.run, entry.definition, &[entry.tx, arguments])?;
    let json = recorder.json(if result == Term::Undefined { Term::Null } else { result })?;
    recorder.emit(Op::Return { json })?;
    unexpected()
}
