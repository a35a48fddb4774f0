//! The README's workflow and commands, run as they are printed.

use std::path::Path;
use std::process::Command;

use crate::harness::{BINARY, Place};

const README: &str = include_str!("../../../../README.md");

fn block_with(text: &str) -> &'static str {
    let block = README.split("```").skip(1).step_by(2).find(|block| block.contains(text));
    block.and_then(|block| block.split_once('\n')).expect("the README has such a block").1
}

#[tokio::test]
async fn the_readme_works_as_written() {
    let place = Place::new().await;
    place.write("pay.ts", block_with("export const pay"));
    let commands = block_with("cluster up").replace("7400", &place.base_port.to_string());
    let script = format!("trap 'leaseflow cluster down --dir cluster >&2' ERR\n{commands}");
    let path = std::env::var("PATH").unwrap();
    let output = Command::new("bash")
        .args(["-ec", &script])
        .current_dir(place.path(""))
        .env("PATH", format!("{}:{path}", Path::new(BINARY).parent().unwrap().display()))
        .env("LEASEFLOW_URL", format!("http://127.0.0.1:{}", place.base_port))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let printed: String = String::from_utf8(output.stdout).unwrap().split_whitespace().collect();
    assert_eq!(printed.matches(r#"{"left":380}"#).count(), 2, "{printed}");
    assert!(printed.contains(r#"{"cents":120}"#), "{printed}");
}
