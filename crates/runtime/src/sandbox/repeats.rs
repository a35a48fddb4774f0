//! Keeping an id that repeats from replacing what it named before.
//!
//! Every run starts from the same state, so a counter in a variable gives every run the same
//! numbers. What tells a counter from a cache is what it does: were a run made twice with nothing
//! undone between, the second would write under other names. A *rehearsal* does just that, on the
//! answers that the real run was given, and has no effects.
//!
//! A workflow whose rehearsal shows such a *counted* name goes *on guard* in its sandbox: it is not
//! traced, and whatever it writes unread is read first. A run fails only if a counted name was
//! taken, since to number things within one run is sound.

use std::cell::RefCell;
use std::mem::ManuallyDrop;

use foldhash::HashSet;
use leaseflow_protocol::collection::SortKey;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::{Ending, Invocation, Scheduled, SortedCall, Stop, Transaction};

use super::call::{Buffers, Call, Progress};
use super::load::Workflow;
use super::{Guest, json, patched, run_workflow};
use crate::isolate::take_input;
use crate::trace::tape::{self, Beyond, Reply, Request, Tape};

/// A workflow that writes is rehearsed at least this often.
const RUNS_PER_REHEARSAL: u64 = 256;
/// For both halves of a rehearsal, and again for their arguments. One that needs more shows nothing.
const REHEARSAL_CPU_MS: u32 = 50;
const SHAPES_MAX: usize = 4096;

/// What a call is about.
#[derive(Clone, PartialEq, Eq)]
enum Name<'a> {
    Key(&'a str),
    Entry(&'a str, SortKey),
    Timer(&'a str),
}

impl<'a> Name<'a> {
    fn written_by(request: &'a Request) -> Option<Self> {
        Some(match request {
            Request::Set(key, Some(_)) | Request::SetExpiring(key, ..) => Self::Key(key),
            Request::Sorted(key, SortedCall::Put(entry)) => {
                Self::Entry(key, entry.clone().into_parts().0)
            }
            Request::Schedule(.., Some(id)) => Self::Timer(id),
            _ => return None,
        })
    }

    /// After this call, the run knows what the name holds.
    fn known_after(request: &'a Request) -> Option<Self> {
        match request {
            Request::Get(key) | Request::Set(key, None) => Some(Self::Key(key)),
            Request::Sorted(key, SortedCall::Get(entry) | SortedCall::Delete(entry)) => {
                Some(Self::Entry(key, entry.clone()))
            }
            _ => Self::written_by(request),
        }
    }

    /// A timer's own call says so.
    fn is_taken(&self, transaction: &mut dyn Transaction) -> Result<bool, Stop> {
        let held = match self {
            Self::Key(key) => transaction.get(key)?,
            Self::Entry(key, entry) => transaction.sorted(key, SortedCall::Get(entry.clone()))?,
            Self::Timer(_) => None,
        };
        Ok(held.is_some())
    }

    fn text(&self) -> &'a str {
        let (Self::Key(text) | Self::Entry(text, _) | Self::Timer(text)) = self;
        text
    }

    /// A step of a counter adds one digit at most. A list that has not been emptied adds more.
    fn is_a_step_from(&self, other: &Name<'_>) -> bool {
        self != other && self.text().len().abs_diff(other.text().len()) <= 1
    }

    fn refusal(&self) -> Ending {
        let what = match self {
            Self::Key(key) => format!("the key {key:?}"),
            Self::Entry(key, _) => format!("an entry of {key:?}"),
            Self::Timer(id) => format!("the timer {id:?}"),
        };
        let message = format!(
            "{what} already exists, and its name comes from a counter in a variable, which starts \
             again in every run; use crypto.randomUUID() or tx.id, or keep the counter in a key. \
             To replace a value on purpose, get it first"
        );
        Ending::Finished(Outcome::Aborted { code: "exception".to_owned(), message })
    }
}

/// What one sandbox knows of one workflow.
#[derive(Default)]
pub(super) struct Repeats {
    /// The position, first byte and length of each name that it has written. A new one is likely
    /// to be from a new path through the code, so that run is rehearsed.
    shapes: HashSet<(usize, Option<u8>, usize)>,
    runs: u64,
    /// How many calls its last run made, so that the next can make room for its own at once.
    latest_calls: usize,
    is_on_guard: bool,
}

impl Repeats {
    pub(super) fn is_on_guard(&self) -> bool {
        self.is_on_guard
    }

    /// Interprets a run. A sample is always rehearsed, since a trace would hide its later runs.
    pub(super) fn run(
        &mut self,
        guest: &mut Guest,
        workflow: &Workflow,
        invocation: Invocation<'_>,
        transaction: &mut dyn Transaction,
        is_sample: bool,
    ) -> Ending {
        if workflow.is_query {
            return guest.run(workflow, invocation, transaction);
        }
        let mut taken = Vec::new();
        let mut read_first = |position, request: &Request, live: Option<&mut dyn Transaction>| {
            if let Some(live) = live.filter(|_| self.is_on_guard)
                && let Some(name) = Name::written_by(request)
                && name.is_taken(live)?
            {
                taken.push(position);
            }
            Ok(())
        };
        let live = Beyond::Live { transaction, is_kept: true };
        let mut tape =
            Tape::new(Vec::with_capacity(self.latest_calls), live).watched_by(&mut read_first);
        let ending = guest.run(workflow, invocation, &mut tape);
        let (calls, _) = tape.into_calls();
        self.latest_calls = calls.len();
        let commits = matches!(ending, Ending::Finished(Outcome::Committed { .. }));
        if !commits || !(self.is_on_guard || self.is_due(&calls) || is_sample) {
            return ending;
        }

        let is_repeat =
            |at: usize| matches!(calls[at].1, Ok(Reply::Scheduled(Scheduled::Repeat(_))));
        let mut suspects: Vec<_> = unread_writes(&calls)
            .filter(|(at, _)| !self.is_on_guard || taken.contains(at) || is_repeat(*at))
            .collect();
        let id = transaction.id();
        let mut keep = |invocation, turns, suits: fn(&Name<'_>, &Name<'_>) -> bool| {
            if !suspects.is_empty() {
                let requests = guest.rehearse(workflow, invocation, id, &calls, turns);
                let name_at = |at: &usize| requests.get(*at).and_then(Name::written_by);
                suspects.retain(|(at, name)| name_at(at).is_some_and(|other| suits(name, &other)));
            }
        };
        keep(invocation, 2, |name, second| second.is_a_step_from(name));
        // A name that has something random in it does not repeat, though its generator has a state.
        keep(Invocation { seed: !invocation.seed, ..invocation }, 1, |name, other| name == other);
        match suspects.first() {
            None => ending,
            Some((_, name)) if self.is_on_guard => name.refusal(),
            // A run that is stopped for no reason has no effects, and is made again.
            Some(_) => {
                self.is_on_guard = true;
                Ending::Stopped
            }
        }
    }

    fn is_due(&mut self, calls: &[tape::Call]) -> bool {
        self.runs += 1;
        let mut is_due =
            self.runs.is_power_of_two() || self.runs.is_multiple_of(RUNS_PER_REHEARSAL);
        for (position, name) in writes(calls) {
            let shape = (position, name.text().bytes().next(), name.text().len());
            is_due |= self.shapes.len() < SHAPES_MAX && self.shapes.insert(shape);
        }
        is_due
    }
}

fn writes(calls: &[tape::Call]) -> impl Iterator<Item = (usize, Name<'_>)> {
    calls.iter().enumerate().filter_map(|(at, (request, _))| Some((at, Name::written_by(request)?)))
}

fn unread_writes(calls: &[tape::Call]) -> impl Iterator<Item = (usize, Name<'_>)> {
    writes(calls).filter(|(at, name)| {
        !calls[..*at].iter().any(|(earlier, _)| Name::known_after(earlier).as_ref() == Some(name))
    })
}

impl Guest {
    /// Makes a run once or twice with nothing undone between, and answers it as `calls` were.
    /// Gives what it asked the last time, as far as it came.
    fn rehearse(
        &mut self,
        workflow: &Workflow,
        invocation: Invocation<'_>,
        id: Option<&str>,
        calls: &[tape::Call],
        turns: usize,
    ) -> Vec<Request> {
        let (program, limits, mut asked) = (&self.program, &workflow.limits, Vec::new());
        let mut ignore = |_, _: &Request, _: Option<&mut dyn Transaction>| Ok(());
        let mut note = |_, request: &Request, _: Option<&mut dyn Transaction>| {
            asked.push(request.clone());
            Ok(())
        };
        let watchers: [tape::Watcher<'_>; 2] = [&mut ignore, &mut note];
        let mut hosts = watchers.map(|watcher| {
            let tape = Tape::new(calls.to_vec(), Beyond::Nothing { id });
            (tape.watched_by(watcher), Buffers::default())
        });
        let both = hosts.each_mut().map(|(tape, buffers)| Call {
            bundle: &self.bundle,
            limits,
            program: Some(program),
            loading: None,
            transaction: RefCell::new(Some(tape)),
            console: RefCell::new(None),
            buffers: RefCell::new(buffers),
            now_unix_ms: invocation.now_unix_ms,
            seed: invocation.seed,
            secret: invocation.secret,
            progress: Progress::default(),
        });
        self.isolate.call(REHEARSAL_CPU_MS, || {
            both[0].attach(program.context);
            let read = |call| json::read(call, program.context, invocation.arguments).ok();
            let copies = take_input(REHEARSAL_CPU_MS, 2 * limits.memory_bytes, || {
                ManuallyDrop::new(both.each_ref().map(read))
            });
            patched::bound_garbage(program.context);
            let _ = both.iter().zip(&*copies).skip(2 - turns).try_for_each(|(call, arguments)| {
                call.attach(program.context);
                run_workflow(call, program, workflow, arguments.as_ref()?).ok()
            });
        });
        drop(both);
        drop(hosts);
        asked
    }
}
