//! When a trace vouches that a number was only added to, the interpreter agrees for any other.

use leaseflow_protocol::Value;
use leaseflow_protocol::portion::{Places, numbers};
use leaseflow_protocol::workflow::{Ending, Runner};
use leaseflow_runtime::Sandbox;

use super::pair::{Books, Pair};
use crate::generated::{Grammar, seeds};
use crate::support::{invocation, main_with};

const PROGRAMS_PER_SEED: usize = 300;
/// What the other workers' portions hold.
const ELSEWHERE: [i64; 3] = [-5, 2001, 1 << 51];
const ARGUMENTS: [&str; 4] = [
    r#"{"x":2,"y":7,"key":"c"}"#,
    r#"{"x":-5,"y":0,"key":"k"}"#,
    r#"{"x":0.1,"y":1,"key":"c"}"#,
    r#"{"x":9007000000000001,"y":-9007000000000001,"key":"k"}"#,
];

fn run(sandbox: &mut Sandbox, workflow: &str, arguments: &str, offset: i64) -> (Ending, Books) {
    let mut books = Books::default();
    let value = |p: i64| Value::from(format!(r#"{{"p":{p},"s":"x1","q":2}}"#));
    books.keys = [("k".into(), value(5 + offset)), ("c".into(), value(40))].into();
    books.proofs = Some(Vec::new());
    (sandbox.run(invocation(workflow, arguments), &mut books), books)
}

/// Takes the calls that named `key` out of the log, and gives the places that were proved for all.
fn take_proved(books: &mut Books, key: &str) -> Places {
    let calls = books.log.extract_if(.., |call| call.split(' ').nth(1) == Some(key)).count();
    let proofs = books.proofs.iter().flatten().filter(|proof| proof.0 == key);
    let (proved, places) = proofs.fold((0, Places::MAX), |all, it| (all.0 + it.1, all.1 & it.2));
    if proved as usize == calls { places } else { 0 }
}

fn with_first_number_raised(value: &Value, offset: i64) -> Option<Value> {
    let (mut json, span) = (String::from_utf8(value.to_vec()).ok()?, numbers(value).next()?.1);
    let sum = json[span.clone()].parse::<i64>().ok()? + offset;
    json.replace_range(span, &sum.to_string());
    Some(json.into())
}

#[test]
fn what_a_trace_vouches_for_holds_in_the_interpreter() {
    let grammar = Grammar::new(&[include_str!("additions.grammar")]);
    let body = r#"let o = tx.get("k"), c = tx.get("c"), n = o.p, out = 0;
        @statement @statement «@statement¦» tx.put("c", c); «tx.put("k", o);¦tx.put("k", o);¦»
        return out;"#;
    let (mut proved, mut all) = (0, 0);
    for seed in seeds() {
        let bodies: Vec<_> = grammar.generate(body, seed).take(PROGRAMS_PER_SEED).collect();
        let named = || bodies.iter().enumerate().map(|(n, it)| (format!("p{n}"), &it.typescript));
        let workflows = named().map(|(name, body)| main_with(body).replacen("main", &name, 1));
        let mut pair = Pair::of(&workflows.collect::<String>());
        for (name, body) in named() {
            // The first of each is proved by a recording, and the second by a trace.
            for arguments in ARGUMENTS.iter().flat_map(|it| [it, it]) {
                let (ending, mut part) = run(&mut pair.traced, &name, arguments, 0);
                all += 1;
                if take_proved(&mut part, "k") & 1 == 0 {
                    continue;
                }
                proved += 1;
                let left = part.keys.remove("k").unwrap();
                for offset in ELSEWHERE {
                    let (due, mut whole) = run(&mut pair.plain, &name, arguments, offset);
                    take_proved(&mut whole, "k");
                    assert_eq!(
                        (with_first_number_raised(&left, offset), &ending, &part.log),
                        (whole.keys.remove("k"), &due, &whole.log),
                        "seed {seed}, with {arguments} and {offset} more: {body}"
                    );
                }
            }
        }
    }
    println!("{proved} runs of {all} were proved");
    assert!(proved > all / 5, "only {proved} of {all} were proved");
}

#[test]
fn the_usual_ways_of_adding_are_vouched_for() {
    let cases = [
        ("const it = tx.get('k'); it.p += a.x; tx.put('k', it);", 0b11),
        (
            "const it = tx.get('k') ?? {}; tx.put('k', { ...it, p: (it.p ?? 0) - a.x, q: it.q + 1 });",
            0b11,
        ),
        ("const it = tx.get('k'); it.p += Math.floor(a.y / it.q); tx.put('k', it);", 0b01),
        (
            "for (const n of [a.x, a.y]) tx.put('k', { ...tx.get('k'), p: n + tx.get('k').p });",
            0b11,
        ),
        ("return tx.get('k').s;", 0b11),
        ("const it = tx.get('k'); it.p++; tx.put('k', it); return it.p;", 0b10),
        ("const it = tx.get('k'); it.p += a.x / 8; tx.put('k', it);", 0b10),
    ];
    for (body, due) in cases {
        let (_, mut books) = run(&mut Pair::of(&main_with(body)).traced, "main", ARGUMENTS[0], 0);
        assert_eq!(take_proved(&mut books, "k") & 0b11, due, "{body}");
    }
}
