//! Running the same programs in the sandbox and in Node, and comparing what they log.

use std::fs;
use std::process::Command;

use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::workflow::Ending;
use leaseflow_runtime::{Limits, Sandbox};

use crate::generated::Code;
use crate::support::{ALLOWANCE, IMPORT, compile_files, run};

/// Has `log`, and `trace`, which runs a program and gives what each of its statements logged.
pub(crate) const HARNESS: &str = include_str!("node.js");
/// Of a statement or of its log, in a report.
const SHOWN_CHARS_MAX: usize = 1_500;

/// Statements that share a scope. One that throws logs that, and the next still runs.
pub(crate) type Program = Vec<Code>;
/// What each statement logged.
type Trace = Vec<String>;

/// Expects each expression to have the same value as in Node, or to throw the same kind of error.
#[track_caller]
pub(crate) fn assert_as_in_node(expressions: &str) {
    let lines = expressions.lines().map(str::trim).filter(|line| !line.is_empty());
    let programs = lines.map(|line| {
        let javascript = format!("log({line});");
        vec![Code { typescript: javascript.clone(), javascript }]
    });
    let differences = differences("", &programs.collect::<Vec<_>>());
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// The first difference in each program that has one. `preamble` declares each one's variables.
pub(crate) fn differences(preamble: &str, programs: &[Program]) -> Vec<String> {
    let traces = in_sandbox(preamble, programs).into_iter().zip(in_node(preamble, programs));
    let shown = |text: &str| text.chars().take(SHOWN_CHARS_MAX).collect::<String>();
    let compare = |(program, (ours, nodes)): (&Program, (Result<Trace, String>, Trace))| {
        let Ok(ours) = &ours else {
            let whole: Vec<_> = program.iter().map(|it| it.typescript.as_str()).collect();
            return Some(format!("it ended as {ours:?}\n  {}", shown(&whole.join("\n  "))));
        };
        assert_eq!((ours.len(), nodes.len()), (program.len(), program.len()));
        let at = (0..program.len()).find(|&at| ours[at] != nodes[at])?;
        let [code, ours, nodes] =
            [&program[at].typescript, &ours[at], &nodes[at]].map(|it| shown(it));
        Some(format!("{code}\n  sandbox: {ours}\n  Node:    {nodes}"))
    };
    programs.iter().zip(traces).filter_map(compare).collect()
}

fn function(preamble: &str, program: &Program, language: fn(&Code) -> &String) -> String {
    let guarded = |code| format!("try {{ {} }} catch (e) {{ log(e); }} next();\n", language(code));
    let body: String = program.iter().map(guarded).collect();
    format!("{}() => {{\n{preamble}\n{body}}}", if body.contains("await") { "async " } else { "" })
}

fn in_sandbox(preamble: &str, programs: &[Program]) -> Vec<Result<Trace, String>> {
    let workflows = programs.iter().enumerate().map(|(index, program)| {
        let function = function(preamble, program, |code| &code.typescript);
        // A workflow is synchronous, so only a module's top level can wait.
        let (top_level, result) = match function.starts_with("async") {
            true => (format!("const t{index} = await trace({function});"), format!("t{index}")),
            false => (String::new(), format!("trace({function})")),
        };
        format!("{top_level} export const p{index} = workflow({{ run: () => {result} }});\n")
    });
    // What is computed is compared, and not how fast.
    let limits = Limits { cpu_ms: 20_000, load_cpu_ms: 60_000, ..Limits::default() };
    let source = format!("{IMPORT}{ALLOWANCE}{HARNESS}{}", workflows.collect::<String>());
    let bundle = compile_files(&[("main.ts", &source)]).unwrap_or_else(|error| {
        panic!("{error}: {:?}", error.line.and_then(|line| source.lines().nth(line as usize - 1)))
    });
    let mut sandbox = Sandbox::load(&bundle, limits).unwrap();
    let traces = (0..programs.len()).map(|index| match run(&mut sandbox, &format!("p{index}")) {
        Ending::Finished(Outcome::Committed { result }) => {
            Ok(serde_json::from_slice(&result).unwrap())
        }
        ending => Err(format!("{ending:?}")),
    });
    traces.collect()
}

fn in_node(preamble: &str, programs: &[Program]) -> Vec<Trace> {
    let calls = programs.iter().map(|program| {
        let function = function(preamble, program, |code| &code.javascript);
        format!("console.log(JSON.stringify(await trace({function})));\n")
    });
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("programs.mjs");
    fs::write(&path, format!("{HARNESS}{}", calls.collect::<String>())).unwrap();
    let mut node = Command::new("node");
    node.arg(path).env("TZ", "UTC").env("LC_ALL", "en_US.UTF-8");
    let output = node.output().expect("this test needs Node.js");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let traces = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let traces: Vec<Trace> = traces.map(Result::unwrap).collect();
    assert_eq!(traces.len(), programs.len());
    traces
}
