//! Generated classes do what `tsc` makes of them, by each way that it has of compiling fields.

use super::{Grammar, seeds};
use crate::node::HARNESS;
use crate::projects::Project;

const CLASSES_PER_SEED: usize = 25;
const CLASSES_PER_FILE: usize = 200;

#[test]
fn generated_classes_are_as_tsc_compiles_them() {
    let grammar = Grammar::new(&[include_str!("classes.grammar")]);
    let classes = seeds().flat_map(|seed| grammar.generate("@class", seed).take(CLASSES_PER_SEED));
    let classes: Vec<_> = classes.map(|it| it.typescript).collect();
    classes.chunks(CLASSES_PER_FILE).for_each(compare);
}

fn compare(classes: &[String]) {
    let guarded = |class| format!("try {{ {class} }} catch (e) {{ log(e); }} next();\n");
    let body: String = classes.iter().map(guarded).collect();
    let source = format!(
        "{HARNESS} const key = 'b', outer = 6; export const result = trace(() => {{ {body} }});"
    );
    for options in [
        r#""target": "es2022""#,
        r#""target": "es2022", "useDefineForClassFields": false"#,
        r#""target": "es2020""#,
    ] {
        let project = Project::new();
        project.write("tsconfig.json", &format!(r#"{{"compilerOptions": {{{options}}}}}"#));
        project.write("classes.mts", &source);
        project.build();
        let nodes = project.in_node(["built/classes.mjs".to_owned()]).remove(0);
        let ours = project.in_sandbox("classes.mts").unwrap();
        for (at, class) in classes.iter().enumerate() {
            assert!(nodes[at].is_string());
            assert_eq!(ours[at], nodes[at], "{options}: {class}");
        }
    }
}
