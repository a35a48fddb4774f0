//! What a deploy or a rollback may undo.

use crate::harness::{TestCluster, WORKFLOWS};

#[tokio::test]
async fn a_rollback_removes_no_workflow_unasked() {
    let test = TestCluster::start().await;
    let source = format!(
        "import {{ workflow }} from 'leaseflow'; export * from {WORKFLOWS:?};
         export const giveBack = workflow({{ run: () => 1 }});"
    );
    let command = |words: &[&str]| test.worker(0).command(words);
    command(&["deploy", &test.place.write("more.ts", &source)]).succeeds();
    command(&["rollback", "1"]).fails_saying("would remove giveBack");
    command(&["run", "giveBack"]).succeeds();
    assert!(command(&["rollback", "1", "--allow-removing"]).succeeds().starts_with("deployment 3"));
    assert!(command(&["rollback", "2"]).succeeds().contains("giveBack"));
}

#[tokio::test]
async fn a_deploy_or_a_rollback_replaces_only_the_deployment_that_it_names() {
    let test = TestCluster::start().await;
    let mut current = 1;
    for words in [["deploy", WORKFLOWS], ["rollback", "1"]] {
        for flags in [&[][..], &["--allow-removing"]] {
            let replace = |number: u64| {
                let replaces = ["--replaces", &number.to_string()];
                test.worker(0).command(&[&words, flags, &replaces].concat())
            };
            replace(current - 1).fails_saying("another deployment was made");
            let deployed = replace(current).succeeds();
            current += 1;
            assert!(deployed.starts_with(&format!("deployment {current} ")), "{deployed}");
        }
    }
}
