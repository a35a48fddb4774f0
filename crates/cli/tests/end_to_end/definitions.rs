//! A workflow's `args` and `limits`, across deploys, workers and backups.

use reqwest::Method;
use serde_json::json;

use crate::harness::{TestCluster, WORKERS, WORKFLOWS};

fn deploy(cluster: &TestCluster, source: &str) {
    let header = format!("import {{ workflow }} from 'leaseflow'; export * from {WORKFLOWS:?};");
    let module = cluster.place.write("module.ts", &format!("{header}{source}"));
    cluster.worker(0).command(&["deploy", &module]).succeeds();
}

#[tokio::test]
async fn bad_arguments_use_up_no_id_and_a_new_schema_changes_no_outcome() {
    let cluster = TestCluster::start().await;
    let at_most = |most: u32| {
        format!(
            "const validate = (n) => n > {most} ? {{ issues: [{{ message: 'too much' }}] }} : {{ value: n }};
            export const give = workflow({{
                args: {{ '~standard': {{ validate }} }}, keys: () => ['given'], run: (tx, n) => tx.add('given', n) }});"
        )
    };
    deploy(&cluster, &at_most(10));
    for worker in &cluster.workers {
        let refused = worker.run_as("gift", "give", "11").await;
        assert_eq!(refused.message(400, "refused", "invalid_arguments"), "too much");
        assert_eq!(worker.call(Method::GET, "/v1/outcomes/gift").await.status, 404);
    }
    let first = cluster.worker(1).run_as("gift", "give", "10").await;
    first.result();

    deploy(&cluster, &at_most(5));
    for worker in &cluster.workers {
        let repeat = worker.run_as("gift", "give", "10").await;
        assert!(repeat.replayed && repeat.text == first.text, "{repeat:?}");
        worker.run_as("gift", "give", "11").await.message(422, "refused", "id_reused");
        worker.run_as("other", "give", "10").await.message(400, "refused", "invalid_arguments");
    }
    assert_eq!(cluster.worker(WORKERS - 1).get("given").await, Some(json!(10)));
}

#[tokio::test]
async fn limits_can_be_raised_to_their_ceilings_and_what_they_allow_is_restored() {
    let cluster = TestCluster::start().await;
    deploy(
        &cluster,
        "const run = (tx, [count, bytes, name = 'k']) => {
            for (let n = 0; n < count; n++) tx.put(name + n, 'x'.repeat(bytes - 2)) };
        export const many = workflow({ limits: { keys: 256, cpuMs: 500 }, run });
        export const large = workflow({ limits: { valueBytes: 256 << 10, cpuMs: 500 }, run });
        export const small = workflow({ limits: { keyBytes: 3, argumentsBytes: 12 }, run });",
    );
    let run = async |worker, name, arguments| cluster.worker(worker).run(name, arguments).await;
    for (name, arguments, limit) in [
        ("many", json!([257, 2]), "limit of 256"),
        ("large", json!([65, 2]), "limit of 64"),
        ("large", json!([1, (256 << 10) + 1]), "limit of 262144"),
        ("small", json!([1, 2, "abc"]), "limit of 3"),
    ] {
        assert!(
            run(0, name, arguments).await.message(409, "aborted", "limit_exceeded").contains(limit)
        );
    }
    run(0, "small", json!([1, 2, "too long"])).await.message(413, "refused", "too_large");
    let dry = cluster.worker(0).command(&["run", "many", "[100, 2]", "--dry-run"]).succeeds();
    assert!(dry.contains("k99"), "{dry}");
    run(1, "many", json!([256, 64 << 10])).await.result();
    run(2, "large", json!([64, 256 << 10])).await.result();

    let exported = cluster.worker(3).command(&["export", "--prefix", "k63"]).succeeds();
    assert!(exported.len() > 256 << 10);
    let import = |flags: &[&str]| cluster.worker(3).command_with_input(flags, &exported);
    import(&["import", "-"]).fails_saying("line 1");
    import(&["import", "-", "--value-bytes", "262144"]).succeeds();

    let backup = cluster.place.path("backup").display().to_string();
    cluster.worker(0).command(&["backup", &backup]).succeeds();
    let backup = std::fs::read(backup).unwrap();
    drop(cluster);
    let restored = TestCluster::start().await;
    std::fs::write(restored.place.path("backup"), backup).unwrap();
    restored
        .worker(0)
        .command(&["restore", restored.place.path("backup").to_str().unwrap()])
        .succeeds();
    assert!(restored.worker(1).command(&["export", "--prefix", "k63"]).succeeds() == exported);
}
