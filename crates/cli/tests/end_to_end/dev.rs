//! `leaseflow dev`, as a developer at an editor uses it.

use std::fs::{self, File};

use serde_json::json;
use tokio::process::{Child, Command};

use crate::harness::{Api, BINARY, Place, eventually};

const MODULE: &str = r#"import { workflow } from "leaseflow";
import { step } from "./step";
export const count = workflow({
  run(tx) {
    tx.put("count", (tx.get("count") ?? 0) + step);
    console.log("counted to", tx.get("count"));
    return tx.get("count");
  },
});
export const fail = workflow({ run: () => JSON.parse("{") });"#;

fn start(place: &Place) -> (Child, Api) {
    let address = format!("127.0.0.1:{}", place.base_port);
    let output = File::create(place.path("output")).unwrap();
    let mut command = Command::new(BINARY);
    command.args(["dev", "main.ts", "--listen", &address]).current_dir(place.path(""));
    command.stdout(output.try_clone().unwrap()).stderr(output).kill_on_drop(true);
    (command.spawn().unwrap(), Api::new(format!("http://{address}")))
}

async fn wait_for_output(place: &Place, words: &str) {
    let output = || fs::read_to_string(place.path("output")).unwrap();
    eventually(words, async || output().contains(words).then_some(())).await;
}

#[tokio::test]
async fn each_save_is_deployed_and_a_broken_one_is_only_reported() {
    let place = Place::new().await;
    place.write("main.ts", MODULE);
    place.write("step.ts", "export const step: number = 1;");
    let (_process, api) = start(&place);
    wait_for_output(&place, "deployment 1").await;
    assert_eq!(api.run("count", json!({})).await.result(), 1);
    wait_for_output(&place, "counted to 1").await;
    api.run("fail", json!({})).await;
    wait_for_output(&place, "at main.ts:10").await;

    place.write("step.ts", "\nexport const step = ;");
    wait_for_output(&place, "step.ts:2").await;
    assert_eq!(api.run("count", json!({})).await.result(), 2);

    place.write("step.ts", "export const step = 5;\n\nthrow new Error('at load');");
    wait_for_output(&place, "step.ts:3").await;

    // Many editors save by renaming a new file over the old one.
    let draft = place.write("step.ts~", "export const step = 10;");
    fs::rename(draft, place.path("step.ts")).unwrap();
    wait_for_output(&place, "deployment 2").await;
    assert_eq!(api.run("count", json!({})).await.result(), 12);
}

#[tokio::test]
async fn what_was_committed_survives_a_kill() {
    let place = Place::new().await;
    place.write("main.ts", MODULE);
    place.write("step.ts", "export const step = 1;");
    for count in 1..=3 {
        let (mut process, api) = start(&place);
        wait_for_output(&place, "deployment").await;
        assert_eq!(api.run_as("first", "count", "{}").await.result(), 1);
        assert_eq!(api.run("count", json!({})).await.result(), count + 1);
        process.kill().await.unwrap();
    }
}
