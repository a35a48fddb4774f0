//! Learned traces: running a workflow's usual paths without the interpreter.
//!
//! A run is a function from JSON text to JSON text, and nothing else outlives it. So along one
//! path through the code, every object, array, closure and call can be worked out in advance.
//! What is left is a *trace*: a few dozen operations on numbers and text, with guards.
//!
//! The interpreter stays the authority. It runs each new path first, and the recorder then follows
//! that run on another thread. The trace is kept only if it asks and answers the same, byte for
//! byte. A run that leaves the known paths starts again in the interpreter, as does any that would
//! throw or pass a limit. Some runs are made both ways, and a difference turns traces off.
//!
//! | Module | Is |
//! |---|---|
//! | `op`, `pattern`, `scalars` | The operations |
//! | `registers`, `replay`, `tree` | Doing them, which is all that a traced run does |
//! | `tape`, `sample` | What a run in the interpreter did, and comparing with that |
//! | `image`, `record` | The loaded code, and following a run through it |
//! | `additions` | Which numbers a trace only adds to, so that a hot key can be split |
//! | `learner`, `tracer`, `traces` | When to do which, and sharing what is learned |

mod additions;
pub(crate) mod image;
mod learner;
mod op;
mod pattern;
mod record;
mod registers;
mod replay;
mod sample;
mod scalars;
mod tape;
mod tracer;
mod traces;
mod tree;

pub(crate) use self::pattern::Pattern;
pub(crate) use self::tracer::Tracer;
pub use self::traces::{Traces, Tracing};
