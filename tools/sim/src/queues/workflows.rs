//! User code that emits and schedules. It leaves in keys what it did, for the checks to read.

use leaseflow_protocol::Value;
use leaseflow_protocol::failure::{DEAD_LETTERS, Failure};
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::{Invocation, Schedule, Scheduled, Stop, Transaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(super) const POST: &str = "post";
const FIRE: &str = "fire";
/// Workflows emit to all but the last.
pub(super) const TOPICS: [&str; 3] = ["one", "other", DEAD_LETTERS];
/// A post's own dead letter has this place, and those of its timers follow.
pub(super) const LETTER: usize = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Post {
    pub number: usize,
    /// The topic of each event.
    pub topics: Vec<usize>,
    pub padding_bytes: usize,
    /// The delay of each timer, and any id, which other posts may have too.
    pub timers: Vec<(u64, Option<String>)>,
    /// It writes a hot key, and so is often forwarded.
    pub is_hot: bool,
    pub commits: bool,
    /// If it does not commit, that is by an exception.
    pub throws: bool,
}

/// A post's number, and a place among its events or its timers.
pub(super) type Place = (usize, usize);

/// In `posted/NUMBER`, for each timer: its id and time, or nothing if its id was scheduled before.
pub(super) type Posted = Vec<Option<(String, u64)>>;

/// Which event or dead letter this is.
pub(super) fn place_of(topic: &str, body: &[u8]) -> Place {
    if topic != DEAD_LETTERS {
        return parse::<(Place, String)>(body).0;
    }
    let Failure { workflow, arguments, .. } = parse(body);
    let arguments = arguments.expect("they are small");
    if workflow == POST {
        return (parse::<Post>(arguments.as_bytes()).number, LETTER);
    }
    let (number, timer): Place = parse(arguments.as_bytes());
    (number, LETTER + 1 + timer)
}

pub(super) fn timer_throws((number, timer): Place) -> bool {
    (number + timer) % 7 == 3
}

pub(super) fn post_id(number: usize) -> String {
    format!("post-{number}")
}

pub(super) fn posted_key(number: usize) -> String {
    format!("posted/{number}")
}

/// It holds the `tx.now` of each run.
pub(super) fn fired_key((number, timer): Place) -> String {
    format!("fired/{number}/{timer}")
}

pub(super) fn json(contents: &impl Serialize) -> Value {
    serde_json::to_vec(contents).expect("it is plain data").into()
}

pub(super) fn parse<T: DeserializeOwned>(json: &[u8]) -> T {
    serde_json::from_slice(json).expect("the engine passes values on unchanged")
}

pub(crate) fn keys(invocation: Invocation<'_>) -> Option<Vec<String>> {
    match invocation.workflow {
        POST => Some(vec![posted_key(parse::<Post>(invocation.arguments).number)]),
        FIRE => Some(vec![fired_key(parse(invocation.arguments))]),
        _ => None,
    }
}

/// `None` if it is some other workflow.
pub(crate) fn run(
    Invocation { workflow, arguments, now_unix_ms, .. }: Invocation<'_>,
    keys: &mut dyn Transaction,
) -> Option<Result<Outcome, Stop>> {
    match workflow {
        POST => Some(post(parse(arguments), now_unix_ms, keys)),
        FIRE => Some(fire(parse(arguments), now_unix_ms, keys)),
        _ => None,
    }
}

fn post(post: Post, now_ms: u64, keys: &mut dyn Transaction) -> Result<Outcome, Stop> {
    for (place, topic) in post.topics.iter().enumerate() {
        keys.emit(TOPICS[*topic], json(&((post.number, place), "-".repeat(post.padding_bytes))))?;
    }
    let mut posted = Posted::new();
    for (place, (after_ms, id)) in post.timers.iter().enumerate() {
        let (arguments, at_ms) = (json(&(post.number, place)), now_ms + after_ms);
        let timer = Schedule { workflow: FIRE, arguments, at_ms, id: id.as_deref() };
        let given = match keys.schedule(timer)? {
            Scheduled::New(given) | Scheduled::Repeat(given) => given,
            // As a workflow does that catches the error.
            Scheduled::IdReused => id.clone().expect("an id that is made up is new"),
        };
        let is_first = id.is_none() || keys.get(&given)?.is_none();
        if id.is_some() {
            keys.set(&given, Some(json(&true)))?;
        }
        posted.push(is_first.then_some((given, at_ms)));
    }
    if post.is_hot {
        keys.set("posted/latest", Some(json(&post.number)))?;
    }
    keys.set(&posted_key(post.number), Some(json(&posted)))?;
    let code = if post.throws { "exception" } else { "regretted" };
    Ok(if post.commits { Outcome::Committed { result: json(&posted) } } else { aborted(code) })
}

fn aborted(code: &str) -> Outcome {
    Outcome::Aborted { code: code.into(), message: String::new() }
}

fn fire(place: Place, now_ms: u64, keys: &mut dyn Transaction) -> Result<Outcome, Stop> {
    let key = &fired_key(place);
    let mut times: Vec<u64> = keys.get(key)?.map(|times| parse(&times)).unwrap_or_default();
    times.push(now_ms);
    keys.set(key, Some(json(&times)))?;
    Ok(if timer_throws(place) {
        aborted("exception")
    } else {
        Outcome::Committed { result: json(&()) }
    })
}
