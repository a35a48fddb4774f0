//! Running a workflow with traces and without, and comparing all that can be seen from outside.

use std::collections::BTreeMap;

use leaseflow_protocol::Value;
use leaseflow_protocol::collection::Misuse;
use leaseflow_protocol::portion::Places;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::traces::TraceStats;
use leaseflow_protocol::workflow::{
    Deadline, Ending, Invocation, Proof, Runner, Schedule, Scheduled, SortedCall, Stop, Transaction,
};
use leaseflow_runtime::{Bundle, Limits, Sandbox, Traces, Tracing};

use crate::support::{NOT_HELD, bundle, invocation};

/// No check hides a wrong trace.
pub(super) const UNCHECKED: Tracing =
    Tracing { runs_per_check: u64::MAX, learns_in_background: false };
/// To read this key throws.
pub(super) const MISUSED: &str = "misused";

/// Keys in a map, and a log of every call that had an effect or an answer.
#[derive(Clone, Default)]
pub(super) struct Books {
    pub keys: BTreeMap<String, Value>,
    pub id: Option<String>,
    pub log: Vec<String>,
    /// If it needs proofs: each one's key, calls and places.
    pub proofs: Option<Vec<(String, u32, Places)>>,
    misuse: Option<Misuse>,
}

impl Transaction for Books {
    fn get(&mut self, key: &str) -> Result<Option<Value>, Stop> {
        if key.contains(MISUSED) {
            self.misuse = Some(c"it is a collection");
            return Err(Stop);
        }
        self.log.push(format!("get {key}"));
        if key.contains(NOT_HELD) { Err(Stop) } else { Ok(self.keys.get(key).cloned()) }
    }

    fn set(&mut self, key: &str, value: Option<Value>) -> Result<(), Stop> {
        self.log.push(format!("set {key} {:?}", value.as_deref().map(String::from_utf8_lossy)));
        match value {
            Some(value) => self.keys.insert(key.into(), value),
            None => self.keys.remove(key),
        };
        Ok(())
    }

    fn set_expiring(&mut self, key: &str, value: Value, deadline: Deadline) -> Result<(), Stop> {
        self.log.push(format!("{deadline:?}"));
        self.set(key, Some(value))
    }

    fn expires_at(&mut self, key: &str) -> Result<Option<u64>, Stop> {
        Ok(self.get(key)?.map(|value| value.len() as u64))
    }

    fn sorted(&mut self, name: &str, call: SortedCall) -> Result<Option<Value>, Stop> {
        let value = self.get(name)?;
        self.log.push(format!("sorted {name} {call:?}"));
        match call {
            SortedCall::Get(_) => Ok(value),
            SortedCall::Range(_) => Ok(Some(r#"{"entries":[{"key":[1,"a"],"value":{}}]}"#.into())),
            _ => Ok(None),
        }
    }

    fn may_need_proof(&self) -> bool {
        self.proofs.is_some()
    }

    fn proof(&self) -> Proof {
        if self.may_need_proof() { Proof::Needed } else { Proof::Needless }
    }

    fn prove(&mut self, key: &str, calls: u32, places: Places) {
        self.proofs.as_mut().unwrap().push((key.into(), calls, places));
    }

    fn take_misuse(&mut self) -> Option<Misuse> {
        self.misuse.take()
    }

    fn id(&self) -> Option<&str> {
        self.id.as_deref()
    }

    fn is_timer(&mut self) -> Result<bool, Stop> {
        self.log.push("is_timer".into());
        Ok(self.id.as_deref() == Some("1"))
    }

    fn emit(&mut self, topic: &str, value: Value) -> Result<(), Stop> {
        self.log.push(format!("emit {topic} {}", String::from_utf8_lossy(&value)));
        Ok(())
    }

    fn schedule(&mut self, timer: Schedule<'_>) -> Result<Scheduled, Stop> {
        self.log.push(format!("{timer:?} {}", String::from_utf8_lossy(&timer.arguments)));
        Ok(match timer.id {
            Some("3") => Scheduled::IdReused,
            Some(id) => Scheduled::Repeat(id.into()),
            None => Scheduled::New(format!("timer-{}", timer.at_ms)),
        })
    }
}

pub(super) struct Pair {
    pub plain: Sandbox,
    pub traced: Sandbox,
    traces: Traces,
    pub books: Books,
}

impl Pair {
    pub(super) fn new(bundle: &Bundle) -> Self {
        // What is computed is compared, and not how fast.
        // Generated programs run at early times, so that their small numbers are deadlines.
        let early_times = leaseflow_runtime::EarlyTimes::RefusedUnlessNowIsEarly;
        let limits =
            Limits { cpu_ms: 20_000, load_cpu_ms: 60_000, early_times, ..Limits::default() };
        let mut sandboxes = [(); 2].map(|()| Sandbox::load(bundle, limits).unwrap());
        let traces = Sandbox::trace(&mut sandboxes[1..], UNCHECKED).unwrap();
        let [plain, traced] = sandboxes;
        Self { plain, traced, traces, books: Books::default() }
    }

    pub(super) fn of(source: &str) -> Self {
        Self::new(&bundle(source))
    }

    /// Keeps the writes of a commit. Says how the two differ, if they do.
    pub(super) fn compare(&mut self, invocation: Invocation<'_>) -> Result<Ending, String> {
        let [plain, traced] = [&mut self.plain, &mut self.traced].map(|sandbox| {
            let mut books = self.books.clone();
            let ending = sandbox.run(invocation, &mut books);
            ((ending, books.log, sandbox.stack()), books.keys)
        });
        if plain != traced {
            let arguments = String::from_utf8_lossy(invocation.arguments);
            return Err(format!(
                "with {arguments}\n  plain: {:?}\n  traced: {:?}",
                plain.0, traced.0
            ));
        }
        let ((ending, ..), keys) = plain;
        if matches!(ending, Ending::Finished(Outcome::Committed { .. })) {
            self.books.keys = keys;
        }
        Ok(ending)
    }

    /// Runs `main` twice with each, so that a path that is learned is used.
    #[track_caller]
    pub(super) fn run_all(&mut self, all_arguments: &[&str]) -> TraceStats {
        for arguments in [all_arguments, all_arguments].concat() {
            self.compare(invocation("main", arguments)).unwrap();
        }
        self.stats("main").unwrap()
    }

    /// Fails if a trace was found wrong as it was recorded.
    pub(super) fn stats(&self, workflow: &str) -> Result<TraceStats, String> {
        let stats = self.traces.stats().into_iter().find(|it| it.workflow == workflow);
        let stats = stats.unwrap_or_default();
        if stats.differences == 0 { Ok(stats) } else { Err("a recording differed".into()) }
    }
}
