//! `leaseflow testbed`: the other end of `leaseflow/testing`, which unit-tests workflows.
//!
//! It reads a line of JSON for each question, and writes one for each answer, in the
//! same order. Answers are spelled as HTTP's are, but a value or a result is JSON text
//! in a string. A line with `log` is a workflow's console. It ends with its input.

mod queues;
mod solo;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use leaseflow_client::{Answer, Operation, Outcome, Problem, Value, new_id};
use leaseflow_engine::{Command, Event};
use leaseflow_protocol::request::Mode;
use leaseflow_runtime::{Console, EarlyTimes, Limits, Sandbox, compile};
use serde::Deserialize;
use serde_json::{Value as Json, json};

use self::queues::Testbed;
use self::solo::Solo;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// A TypeScript or JavaScript module that exports workflows.
    file: PathBuf,
}

/// Arguments and values come as JSON text, so that the engine is the first to judge them.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Question {
    Run {
        workflow: String,
        arguments: String,
        id: Option<String>,
        now: u64,
    },
    /// Only a query's first result.
    Watch {
        workflow: String,
        arguments: String,
        now: u64,
    },
    Get {
        key: String,
        #[serde(default)]
        now: u64,
    },
    Put {
        values: BTreeMap<String, String>,
    },
    Advance {
        from: u64,
        to: u64,
    },
    Events {
        topic: String,
    },
    List {
        prefix: String,
    },
    Range {
        key: String,
        options: String,
        now: u64,
    },
}

pub(crate) fn run(args: Args) -> Result<()> {
    let testbed = Testbed::new(Solo::start(load(&args.file)?));
    for line in io::stdin().lines() {
        let question = serde_json::from_str(&line?).context("the question is malformed")?;
        writeln!(io::stdout(), "{}", ask(&testbed, question)?)?;
    }
    Ok(())
}

fn load(file: &Path) -> Result<Sandbox> {
    let console: Console =
        Box::new(|line| drop(writeln!(io::stdout(), "{}", json!({"log": line}))));
    let limits = Limits { early_times: EarlyTimes::RefusedUnlessNowIsEarly, ..Limits::default() };
    Ok(Sandbox::load_with_console(&compile(file)?, limits, Some(console))?)
}

fn ask(testbed: &Testbed, question: Question) -> Result<Json> {
    spell(match question {
        Question::Run { workflow, arguments, id, now } => {
            let id = id.map(Into::into);
            testbed.run(Operation::Run { workflow, arguments: arguments.into(), id }, now)
        }
        Question::Watch { workflow, arguments, now } => {
            let (arguments, mode) = (arguments.into(), Mode::Watch(String::new()));
            testbed.run(Operation::RunWith { workflow, arguments, id: None, mode }, now)
        }
        Question::Get { key, now } => testbed.run(Operation::Get { key }, now),
        Question::List { prefix } => return Ok(json!({"keys": testbed.keys(&prefix)})),
        Question::Range { key, options, now } => {
            testbed.run(Command::Range(key, options.into()), now)
        }
        Question::Put { values } => {
            let pairs = values.into_iter().map(|(key, value)| (key, value.into())).collect();
            testbed.run(Operation::Import { id: new_id(), pairs }, 0)
        }
        Question::Advance { from, to } => return Ok(json!({"failed": testbed.advance(from, to)?})),
        Question::Events { topic } => {
            let spell =
                |event: &Event| Ok(json!({"id": event.id, "value": verbatim(&event.value)?}));
            let events: Result<Vec<_>> = testbed.take_events(&topic)?.iter().map(spell).collect();
            return Ok(json!({"events": events?}));
        }
    })
}

fn spell(answer: Answer) -> Result<Json> {
    Ok(match answer {
        Answer::Decided { outcome, .. } => spell_outcome(outcome)?,
        Answer::Found(Some(value)) => json!({"value": verbatim(&value)?}),
        Answer::Found(None) | Answer::Undecided => json!({}),
        Answer::IdReused { original } => {
            let mut refusal = spell(Answer::Refused(Problem::id_reused()))?;
            refusal["original"] = spell_outcome(original)?;
            refusal
        }
        Answer::Refused(Problem { code, message }) => {
            json!({"status": "refused", "code": code, "message": message})
        }
        Answer::Held(_) => unreachable!("the testbed confirms each batch"),
        Answer::Unknown(problem) => bail!("the engine gave no outcome: {}", problem.message),
    })
}

fn spell_outcome(outcome: Outcome) -> Result<Json> {
    Ok(match outcome {
        Outcome::Committed { result } => {
            json!({"status": "committed", "result": verbatim(&result)?})
        }
        Outcome::Aborted { code, message } => {
            json!({"status": "aborted", "code": code, "message": message})
        }
    })
}

/// Parsing it here would put an object's members in another order.
fn verbatim(json: &Value) -> Result<&str> {
    Ok(str::from_utf8(json)?)
}
