//! Generated programs, on usual and odd inputs. Set `SEEDS=1000..1200` for a longer run.

use leaseflow_protocol::workflow::Invocation;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::inputs::fill;
use super::pair::Pair;
use crate::generated::{Grammar, LANGUAGE, PREAMBLE, seeds};
use crate::support::{ALLOWANCE, invocation};

const PROGRAMS_PER_SEED: usize = 100;

/// Gives the share of runs that traces made.
fn compare_programs(
    grammar: &Grammar<'static>,
    top_level: &str,
    body: &'static str,
    runs: u64,
) -> f64 {
    let (mut found, mut traced, mut all) = (vec![], 0, 0);
    // To make either of these would end every recording.
    let preamble = PREAMBLE.replace(" b = 10n,", "").replace(r#", symbol = Symbol("s")"#, "");
    for seed in seeds() {
        let bodies: Vec<_> = grammar.generate(body, seed).take(PROGRAMS_PER_SEED).collect();
        let workflows = bodies.iter().enumerate().map(|(index, body)| {
            format!(
                "export const p{index} = workflow({{ run(tx, a) {{ {} }} }});\n",
                body.typescript
            )
        });
        let source = format!("{ALLOWANCE}{top_level}\n{}", workflows.collect::<String>());
        let mut pair = Pair::of(&source.replace("PREAMBLE;", &preamble));
        let random = &mut StdRng::seed_from_u64(seed);
        for (index, body) in bodies.iter().enumerate() {
            let name = format!("p{index}");
            match compare_runs(&mut pair, &name, runs, random).and_then(|()| pair.stats(&name)) {
                Ok(stats) => (traced, all) = (traced + stats.traced, all + runs),
                Err(difference) => {
                    found.push(format!("seed {seed}: {}\n{difference}", body.javascript))
                }
            }
        }
    }
    assert!(found.is_empty(), "{} programs differ:\n{}", found.len(), found.join("\n"));
    println!("traces made {traced} runs of {all}");
    traced as f64 / all as f64
}

fn compare_runs(pair: &mut Pair, name: &str, runs: u64, random: &mut StdRng) -> Result<(), String> {
    for run in 0..runs {
        let odd_percent = if run < runs / 3 { 0 } else { 25 };
        let values = [("k", r#"{"p":#}"#), ("c", "#"), ("1", "#")];
        let values = values.map(|(key, it)| (key.into(), fill(it, random, odd_percent).into()));
        pair.books.keys = values.into();
        pair.books.id = ["1", "2", "1", r#"a"b"#].get(run as usize % 5).map(|it| it.to_string());
        let arguments = fill(r#"{"x":#,"y":#,"s":$,"t":$}"#, random, odd_percent);
        pair.compare(Invocation { now_unix_ms: 1000 + run, ..invocation(name, &arguments) })?;
    }
    Ok(())
}

#[test]
fn generated_programs_are_the_same_traced() {
    let grammar = Grammar::new(&[include_str!("programs.grammar")]);
    let body = r#"let n = a.x, m = 2, s = a.s, o = { p: a.y }, l = [a.x, 3];
        @statement «¦¦¦s = tx.schedule("p0", o, { «afterMs: n¦atMs: n, id: s» });»
        return [@value, n, m, s, o, l, G, T];"#;
    let share = compare_programs(&grammar, include_str!("preamble.js"), body, 90);
    assert!(share > 0.25, "only {share} were traced");
}

/// Little of it is traced, so this is mostly a test of declining.
#[test]
fn generated_programs_in_the_whole_language_are_the_same_traced() {
    let top_level = "let b = 10n; const symbol = Symbol(), logged = [];
        const log = (it) => (logged.push(typeof it, it === undefined || it !== it ? null : it), it);";
    let body = "PREAMBLE; i = a.x % 8; x = a.y % 8 / 4; s = a.s.slice(0, 8);
        { «@statement¦log(@primitive);¦log(@any);¦@with_parameters» } return logged;";
    let share = compare_programs(&Grammar::new(&LANGUAGE), top_level, body, 9);
    assert!(share > 0.02, "only {share} were traced");
}

#[test]
fn generated_closures_are_the_same_traced() {
    let top_level = "const watched = (...items) => items;";
    // What no trace follows is left out.
    let narrowed = "capture:
  later.push(«() => k¦() => own¦() => `${k} ${own}`»);
way_out:
  «continue¦continue¦break¦continue outer¦continue first¦break outer¦if (a.x > 9) throw 1»;";
    let grammar = Grammar::new(&[&LANGUAGE[..], &[narrowed]].concat());
    let body = "const later = []; let turn = 0, k = a.x, own = a.s; @outer_loop
        return later.map((it) => it() ?? null);";
    let share = compare_programs(&grammar, top_level, body, 9);
    assert!(share > 0.1, "only {share} were traced");
}
