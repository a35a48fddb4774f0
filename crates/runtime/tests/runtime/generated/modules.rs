//! Generated graphs of modules have the same names, values and order of loading as in Node.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::seeds;
use crate::projects::Project;

const GRAPHS_PER_SEED: usize = 25;
const MODULES: [&str; 5] = ["0.mjs", "1.mjs", "2.mjs", "3.mjs", "4.mjs"];
/// Each file, one of its names, and its text. No two have a name in common, since Node 20 departs
/// from the standard where such a clash is itself exported.
const LEAVES: [(&str, &str, &str); 3] = [
    ("leaf.mjs", "a", "export let f = 1, a = 2; export default 4; bumps.push(() => a += 10);"),
    ("one.cjs", "b", "exports.e = 5; exports.b = 6; bumps.push(() => exports.b++);"),
    ("two.cjs", "c", "const c = 8, g = 9, Z = 11; module.exports = { g, Z, c };"),
];
const SHOW: &str = "const show = (it, depth) => Object(it) !== it ? it
    : depth && Object.entries(it).map(([name, value]) => [name, show(value, depth - 1)]);";

/// Most imports are of later files, and a few make cycles.
fn module(number: usize, random: &mut StdRng) -> String {
    let other = |random: &mut StdRng| {
        let first = if random.random_ratio(1, 8) { 1 } else { number + 1 };
        *[&MODULES[first..], &LEAVES.map(|it| it.0)].concat().choose(random).unwrap()
    };
    let mut lines = vec![format!("loaded.push({number});")];
    for _ in 0..random.random_range(1..4) {
        lines.push(format!("export * from './{}';", other(random)));
    }
    lines.push(format!("export let own{number} = {number}; export default {number};"));
    for (leaf, name, _) in LEAVES {
        let (from, name, file) = match random.random_range(0..4) {
            0 => ("default", format!("default_{name}"), leaf),
            1 => (name, name.to_owned(), *MODULES[1..].choose(random).unwrap()),
            _ => (name, name.to_owned(), leaf),
        };
        lines.push(match random.random_range(0..8) {
            0 if number == 0 => format!("export const {name} = 'hides the others';"),
            1 => format!("export {{ {from} as {name} }} from './{file}';"),
            2 | 3 => format!(
                "import {{ {from} as _{name} }} from './{file}'; export {{ _{name} as {name} }};"
            ),
            _ => continue,
        });
    }
    // Under a name of its own, since Node 20 takes one namespace by two routes for two.
    match (random.random_range(0..6), other(random)) {
        (0, file) => lines.push(format!("export * as all{number} from './{file}';")),
        (1, file) => {
            lines.push(format!("import * as all from './{file}'; export {{ all as all{number} }};"))
        }
        _ => {}
    }
    lines.shuffle(random);
    lines.join("\n")
}

fn write_graph(project: &Project, folder: usize, random: &mut StdRng) -> String {
    let write = |name: &str, text: &str| project.write(&format!("{folder}/{name}"), text);
    write("start.mjs", "globalThis.loaded = []; globalThis.bumps = [];");
    for (name, _, text) in LEAVES {
        write(name, &format!("loaded.push('{name}'); {text}"));
    }
    let main = "import './start.mjs'; import * as all from './0.mjs';";
    let result = "bumps.forEach((it) => it()); export const result = [loaded, show(all, 3)];";
    write("main.mjs", &format!("{main} {SHOW} {result}"));
    let written = MODULES.iter().enumerate().map(|(number, name)| {
        let text = module(number, random);
        write(name, &text);
        format!("// {name}\n{text}\n")
    });
    written.collect()
}

#[test]
fn generated_graphs_of_modules_are_as_in_node() {
    let (mut found, mut loaded, mut all) = (vec![], 0, 0);
    for seed in seeds() {
        let (project, random) = (Project::new(), &mut StdRng::seed_from_u64(seed));
        let graphs: Vec<_> =
            (0..GRAPHS_PER_SEED).map(|folder| write_graph(&project, folder, random)).collect();
        let mains = (0..GRAPHS_PER_SEED).map(|folder| format!("{folder}/main.mjs"));
        for ((main, nodes), graph) in mains.clone().zip(project.in_node(mains)).zip(graphs) {
            let [one, other] = ["leaf.mjs", "one.cjs"].map(|it| main.replace("main.mjs", it));
            let ours = project.in_sandbox_allowing(&main, &[&one, &other]);
            (loaded, all) = (loaded + usize::from(!nodes.is_null()), all + 1);
            // Node 20 also refuses some cycles that the standard resolves.
            if !nodes.is_null() && ours.as_ref() != Ok(&nodes) {
                found.push(format!("seed {seed}:\n{graph}  sandbox: {ours:?}\n  Node: {nodes:?}"));
            }
        }
    }
    assert!(found.is_empty(), "{} graphs differ:\n{}", found.len(), found.join("\n"));
    assert!(loaded * 3 > all, "only {loaded} of {all} link");
}
