//! The workflows that scripts run. Each takes a list of keys, whose values are counts.

use leaseflow_protocol::collection::{Entry, Range, SortKey};
use leaseflow_protocol::expiry::StoreTime;
use leaseflow_protocol::failure::Fault;
use leaseflow_protocol::limits::{VALUE_BYTES_CEILING, VALUE_BYTES_MAX};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::request::{Code, Outcome, Problem};
use leaseflow_protocol::trial::{Finding, Findings};
use leaseflow_protocol::workflow::{
    Deadline, Ending, Invocation, Runner, Schedule, Scheduled, SortedCall, Stop, Transaction,
};
use leaseflow_protocol::{Key, Value};

pub(super) const TTL_MS: u64 = 3_600_000;
pub(super) const HOLD_MS: u64 = 5000;
const TIMED: [&str; 7] = [
    "read_and_tell_time",
    "lend_until_undeclared",
    "hold",
    "hold_until",
    "hold_by_date_undeclared",
    "remind",
    "start",
];

#[derive(Default)]
pub(super) struct Workflows {
    pub are_deployed: bool,
    /// Without them, those that end in `_query` are workflows, as in an earlier deployment.
    pub has_queries: bool,
    pub runs: usize,
    pub store_time: StoreTime,
    /// What it runs, whichever workflow is called.
    pub instead: Option<&'static str>,
    pub trial: Option<Box<Self>>,
    pub findings: Findings,
}

impl Workflows {
    pub(super) fn deployed() -> Self {
        Self { are_deployed: true, has_queries: true, ..Self::default() }
    }
}

impl Runner for Workflows {
    /// With no code, an executor stands for one whose deployment differs from the entry's.
    fn is_query(&self, workflow: &str) -> bool {
        self.are_deployed && self.has_queries && workflow.ends_with("_query")
    }

    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<Key> {
        let names: Vec<String> = serde_json::from_slice(invocation.arguments).unwrap();
        if invocation.workflow == "add_joined" {
            return vec![Key::user(&names.join("/"))];
        }
        let is_declared = !invocation.workflow.ends_with("_undeclared");
        names.iter().filter(|_| is_declared).map(|name| Key::user(name)).collect()
    }

    fn store_time(&self) -> StoreTime {
        self.store_time
    }

    fn trial(&mut self, _: DeploymentId) -> Option<&mut dyn Runner> {
        self.trial.as_deref_mut().map(|it| it as _)
    }

    fn can_try(&self, _: &str) -> bool {
        true
    }

    fn tell_trial(&mut self, _: DeploymentId, workflow: &str, finding: Finding<'_>) {
        self.findings.count(workflow, finding);
    }

    fn run(&mut self, invocation: Invocation<'_>, transaction: &mut dyn Transaction) -> Ending {
        self.runs += 1;
        let keys: Vec<String> = serde_json::from_slice(invocation.arguments).unwrap();
        let counts: Result<Vec<u64>, Stop> = match self.instead.unwrap_or(invocation.workflow) {
            _ if !self.are_deployed => return Ending::UnknownWorkflow,
            name if let Some(ending) = bad_ending(name) => return ending,
            "add" | "add_query" => keys.iter().map(|key| add(transaction, key)).collect(),
            "read_and_add" => read(transaction, &keys[0])
                .and_then(|_| keys[1..].iter().map(|key| add(transaction, key)).collect()),
            "add_joined" => add(transaction, &keys.join("/")).map(|count| vec![count]),
            "add_existing_undeclared" => add_existing(transaction, &keys),
            "credit" => {
                let sums: Result<Vec<_>, _> = keys.iter().map(|it| add(transaction, it)).collect();
                transaction.prove(&keys[0], 2, 1);
                sums.map(|sums| sums[1..].to_vec())
            }
            name if TIMED.contains(&name) => go_by_the_time(transaction, invocation, &keys),
            "chase" => chase(transaction, &keys[0]).map(|link| vec![link]),
            "read" | "read_query" | "read_undeclared" => {
                keys.iter().map(|key| read(transaction, key)).collect()
            }
            "issue" => issue(transaction, &keys[0]).map(|number| vec![number]),
            "issue_counter" => issue_counter(transaction, &keys[0]).map(|number| vec![number]),
            "pop" => pop(transaction, &keys[0]).map(|item| vec![item]),
            "choose" => choose(transaction, &keys[0]).map(|count| vec![count]),
            "alternate" => alternate(transaction, &keys[0]).map(|count| vec![count]),
            "count" | "count_undeclared" => {
                keys.iter().map(|key| transaction.add(key, 10_000).map(|_| 10_000)).collect()
            }
            "take" => {
                keys.iter().map(|key| transaction.take(key, 100).map(Result::unwrap)).collect()
            }
            "emit_undeclared" => {
                let emit = |it: &String| transaction.emit("topic", it.clone().into()).map(|()| 0);
                keys.iter().map(emit).collect()
            }
            "emit_to_undeclared" => {
                keys.iter().map(|topic| transaction.emit(topic, "1".into()).map(|()| 0)).collect()
            }
            "add_and_draw" => {
                add(transaction, &keys[0]).map(|_| vec![invocation.secret.0[0].into()])
            }
            "file_undeclared" | "page_undeclared" | "page_query" | "book_undeclared" => {
                sorted(transaction, invocation.workflow, &keys)
            }
            "walk_undeclared" => walk(transaction, &keys).map(|count| vec![count]),
            "lend" => lend(transaction, &keys[0]).map(Vec::from_iter),
            "add_and_abort" => return add_and_abort(transaction, &keys[0]),
            "boast" => Ok(vec![u64::MAX; VALUE_BYTES_CEILING / 21]),
            "schedule_undeclared" => schedule(transaction, &keys).map(|()| Vec::new()),
            "bloat" => {
                let count = " ".repeat(VALUE_BYTES_MAX - 1) + "1";
                let bloat = |key| transaction.set(key, Some(count.clone().into())).map(|()| 1);
                keys.iter().map(String::as_str).map(bloat).collect()
            }
            "wander" => wander(transaction),
            "flit" => add(transaction, &format!("flit{}", FLITS.replace(FLITS.get() + 1)))
                .map(|count| vec![count]),
            "flood" => flood(transaction, &keys),
            "sprawl" => {
                (0..).map(|number| transaction.set(&number.to_string(), None).map(|()| 0)).collect()
            }
            _ => return Ending::UnknownWorkflow,
        };
        counts.map_or(Ending::Stopped, |counts| {
            Ending::Finished(Outcome::Committed {
                result: serde_json::to_vec(&counts).unwrap().into(),
            })
        })
    }
}

fn go_by_the_time(
    transaction: &mut dyn Transaction,
    invocation: Invocation<'_>,
    keys: &[String],
) -> Result<Vec<u64>, Stop> {
    match invocation.workflow {
        "read_and_tell_time" => {
            read(transaction, &keys[0]).map(|count| vec![count, invocation.now_unix_ms])
        }
        "lend_until_undeclared" => {
            let deadline = Deadline::At { unix_ms: keys[1].parse().unwrap() };
            let lent = transaction.set_expiring(&keys[0], "1".into(), deadline);
            lent.and_then(|()| read(transaction, &keys[0]))
                .map(|count| vec![count, invocation.now_unix_ms])
        }
        "hold" => {
            let deadline = Deadline::After { ttl_ms: HOLD_MS };
            let held = transaction.set_expiring(&keys[0], "1".into(), deadline);
            held.and_then(|()| transaction.expires_at(&keys[0])).map(Vec::from_iter)
        }
        "hold_until" => {
            let deadline = Deadline::At { unix_ms: invocation.now_unix_ms + HOLD_MS };
            let held = transaction.set_expiring(&keys[0], "1".into(), deadline);
            held.and_then(|()| transaction.expires_at(&keys[0])).map(Vec::from_iter)
        }
        "hold_by_date_undeclared" => {
            let key = invocation.now_unix_ms.to_string();
            let held =
                transaction.set_expiring(&key, "1".into(), Deadline::After { ttl_ms: HOLD_MS });
            held.and_then(|()| transaction.expires_at(&key)).map(Vec::from_iter)
        }
        "remind" => transaction.start_ms(0).and_then(|start_ms| {
            let at_ms = start_ms + HOLD_MS;
            schedule(transaction, &["add".into(), at_ms.to_string(), String::new()])?;
            Ok(vec![at_ms])
        }),
        _ => transaction.start_ms(0).map(|start_ms| vec![start_ms]),
    }
}

fn flood(transaction: &mut dyn Transaction, keys: &[String]) -> Result<Vec<u64>, Stop> {
    transaction.set_limits(usize::MAX, usize::MAX, usize::MAX);
    let value = Value::from(" ".repeat(1 << 20) + "1");
    keys.iter().map(|key| transaction.set(key, Some(value.clone())).map(|()| 1)).collect()
}

fn read(transaction: &mut dyn Transaction, key: &str) -> Result<u64, Stop> {
    Ok(transaction.get(key)?.map_or(0, |value| serde_json::from_slice(&value).unwrap()))
}

fn add(transaction: &mut dyn Transaction, key: &str) -> Result<u64, Stop> {
    let count = read(transaction, key)? + 1;
    transaction.set(key, Some(count.to_string().into()))?;
    Ok(count)
}

/// Takes a workflow to run on `x`, a time, and ids. For an empty one, `timer` gets what is made up.
/// `reused` counts those that are refused.
fn schedule(transaction: &mut dyn Transaction, arguments: &[String]) -> Result<(), Stop> {
    let (workflow, at_ms) = (&arguments[0], arguments[1].parse().unwrap());
    for id in &arguments[2..] {
        let (arguments, id) = (r#"["x"]"#.into(), Some(id.as_str()).filter(|id| !id.is_empty()));
        match transaction.schedule(Schedule { workflow, arguments, at_ms, id })? {
            Scheduled::New(given) if id.is_none() => {
                transaction.set("timer", Some(format!("{given:?}").into()))?;
            }
            Scheduled::IdReused => drop(add(transaction, "reused")?),
            _ => {}
        }
    }
    Ok(())
}

/// Takes a collection, a number and a count. `file` puts that many entries from the number on, and
/// `page` reads them. `book` reads the number's hundred, and puts it if that has fewer than the count.
fn sorted(
    transaction: &mut dyn Transaction,
    workflow: &str,
    arguments: &[String],
) -> Result<Vec<u64>, Stop> {
    let [number, count] = [1, 2].map(|place| arguments[place].parse::<u64>().unwrap());
    let put = |transaction: &mut dyn Transaction, number: u64| {
        let key = SortKey::parse(format!("[{number}]").as_bytes()).unwrap();
        let entry = Entry::new(key, format!("{number:90}").into()).unwrap();
        transaction.sorted(&arguments[0], SortedCall::Put(entry)).map(drop)
    };
    let options = match workflow {
        "file_undeclared" => {
            return (number..number + count)
                .try_for_each(|it| put(transaction, it))
                .map(|()| vec![]);
        }
        "page_undeclared" | "page_query" => format!(r#"{{"from":[{number}],"limit":{count}}}"#),
        _ => format!(r#"{{"from":[{}],"to":[{}]}}"#, number / 100 * 100, number / 100 * 100 + 100),
    };
    let page = transaction
        .sorted(&arguments[0], SortedCall::Range(Range::parse(options.as_bytes()).unwrap()))?;
    let page: serde_json::Value = serde_json::from_slice(&page.unwrap()).unwrap();
    let found = Vec::from_iter(
        page["entries"].as_array().unwrap().iter().flat_map(|it| it["value"].as_u64()),
    );
    if workflow == "book_undeclared" && (found.len() as u64) < count {
        put(transaction, number)?;
    }
    Ok(found)
}

/// Takes a collection, `true` to go in reverse, and `next` or `delete` as the way to each next page.
/// Counts its entries.
fn walk(transaction: &mut dyn Transaction, arguments: &[String]) -> Result<u64, Stop> {
    let [name, reverse, way] = arguments else { panic!("it takes three arguments") };
    let (mut count, mut after) = (0, "null".to_owned());
    loop {
        let options = format!(r#"{{"limit":10,"reverse":{reverse},"after":{after}}}"#);
        let range = SortedCall::Range(Range::parse(options.as_bytes()).unwrap());
        let page = transaction.sorted(name, range)?.unwrap();
        let page: serde_json::Value = serde_json::from_slice(&page).unwrap();
        for entry in page["entries"].as_array().unwrap() {
            count += 1;
            if way == "delete" {
                let key = SortKey::parse(entry["key"].to_string().as_bytes()).unwrap();
                transaction.sorted(name, SortedCall::Delete(key))?;
            } else {
                after = entry["key"].to_string();
            }
        }
        if page["next"].is_null() {
            return Ok(count);
        }
    }
}

/// Takes the next number, and writes a key that is named after it.
fn issue(transaction: &mut dyn Transaction, counter: &str) -> Result<u64, Stop> {
    let number = add(transaction, counter)?;
    add(transaction, &format!("{counter}/{number}"))?;
    Ok(number)
}

/// The same, but the new key is a counter, at which a reconnaissance run stops. So each takes a
/// claim.
fn issue_counter(transaction: &mut dyn Transaction, counter: &str) -> Result<u64, Stop> {
    let number = add(transaction, counter)?;
    transaction.add(&format!("{counter}/{number}"), 1).map(|_| number)
}

/// Takes the item that the head names, if there is one.
fn pop(transaction: &mut dyn Transaction, head: &str) -> Result<u64, Stop> {
    let key = format!("{head}/{}", read(transaction, head)?);
    if read(transaction, &key)? == 0 {
        return Ok(0);
    }
    transaction.set(&key, None)?;
    add(transaction, head)
}

/// Adds to one of two keys, by whether the switch is odd.
fn choose(transaction: &mut dyn Transaction, switch: &str) -> Result<u64, Stop> {
    let side = read(transaction, switch)? % 2;
    add(transaction, &format!("{switch}/{side}"))
}

/// The same, but it turns the switch first.
fn alternate(transaction: &mut dyn Transaction, switch: &str) -> Result<u64, Stop> {
    add(transaction, switch)?;
    choose(transaction, switch)
}

/// Stops at the first key that has no value.
fn add_existing(transaction: &mut dyn Transaction, keys: &[String]) -> Result<Vec<u64>, Stop> {
    let mut counts = Vec::new();
    for key in keys {
        if read(transaction, key)? == 0 {
            break;
        }
        counts.push(add(transaction, key)?);
    }
    Ok(counts)
}

/// Follows each count to the link that it names, and gives the first that is absent.
fn chase(transaction: &mut dyn Transaction, list: &str) -> Result<u64, Stop> {
    let mut link = 0;
    while let next @ 1.. = read(transaction, &format!("{list}/{link}"))? {
        link = next;
    }
    Ok(link)
}

/// Gives the deadline.
fn lend(transaction: &mut dyn Transaction, key: &str) -> Result<Option<u64>, Stop> {
    transaction.set_expiring(key, "1".into(), Deadline::After { ttl_ms: TTL_MS })?;
    transaction.expires_at(key)
}

/// That of a workflow which touches no key.
fn bad_ending(workflow: &str) -> Option<Ending> {
    Some(match workflow {
        "picky" => Ending::Refused(Problem::new(Code::InvalidArguments, "no")),
        "wary" => Ending::Failed(Fault::Arguments, "no".into()),
        "decline" => Ending::Finished(Fault::Limit.outcome("over the cap".into())),
        "throw" => Ending::Failed(Fault::Exception, "no".into()),
        _ => return None,
    })
}

fn add_and_abort(transaction: &mut dyn Transaction, key: &str) -> Ending {
    let aborted = Outcome::Aborted { code: "no".into(), message: String::new() };
    add(transaction, key).map_or(Ending::Stopped, |_| Ending::Finished(aborted))
}

thread_local! {
    /// How often `flit` has run, which wants another key each time.
    static FLITS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// Misses one more key at each try.
fn wander(transaction: &mut dyn Transaction) -> Result<Vec<u64>, Stop> {
    let step = |number| transaction.add(&format!("step{number}"), 1).map(|_| 1);
    (0..40).map(step).collect()
}
