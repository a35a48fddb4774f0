//! Where the time went: `Server-Timing`, and the log of slow requests.

use std::fs;
use std::time::Instant;

use futures::future::join_all;
use leaseflow_cluster::{Cluster, Spec};
use reqwest::Method;
use serde_json::json;

use crate::harness::{Api, BINARY, Place, STORES, TestCluster, WORKERS, eventually};

const TRACE: &str = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331";

/// Each stage's name and milliseconds.
async fn stages(worker: &Api, headers: &[(&str, &str)]) -> Option<Vec<(String, f64)>> {
    let request = worker.request(Method::POST, "/v1/workflows/increment").body(r#"{"keys":["a"]}"#);
    let request =
        headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
    let response = request.send().await.unwrap().error_for_status().unwrap();
    let stages = response.headers().get("server-timing")?.to_str().unwrap().split(", ");
    let stages = stages.map(|stage| stage.split_once(";dur=").unwrap());
    Some(stages.map(|(name, ms)| (name.to_owned(), ms.parse().unwrap())).collect())
}

#[tokio::test]
async fn a_slow_disk_shows_as_commit_in_the_header_and_the_log_wherever_the_request_ran() {
    let place = Place::new().await;
    let mut spec = Spec::new(BINARY, place.path("cluster"), WORKERS, STORES, place.base_port);
    (spec.store_flags, spec.worker_flags) =
        (vec!["--sync-ms=21".into()], vec!["--slow-ms=15".into()]);
    let test = TestCluster::adopt(Cluster::up(&spec).await.unwrap(), place);
    let (began, [sampled, unsampled]) =
        (Instant::now(), ["01", "02"].map(|it| format!("{TRACE}-{it}")));
    let traced = [("traceparent", &*sampled), ("idempotency-key", "ride-7")];
    let first = stages(test.worker(0), &traced).await.unwrap();
    assert!(first.iter().map(|(name, _)| name).eq(["queue", "gather", "run", "commit"]));
    assert!(first[1].1 > 0.0 && first[2].1 > 0.0 && first[3].1 >= 20.0, "{first:?}");
    assert!(first.iter().map(|(_, ms)| ms).sum::<f64>() <= 1e3 * began.elapsed().as_secs_f64());
    assert_eq!(stages(test.worker(0), &[("traceparent", &unsampled)]).await, None);
    assert_eq!(stages(test.worker(0), &[]).await, None);

    let forwarded = eventually("a request to be forwarded", async || {
        join_all((0..100).map(|_| test.worker(0).run("increment", json!({"keys": ["a"]})))).await;
        let stages = stages(test.worker(1), &[("leaseflow-trace", "1")]).await.unwrap();
        let metrics = test.worker(1).request(Method::GET, "/metrics").send().await.unwrap();
        let metrics = metrics.text().await.unwrap();
        (!metrics.contains("leaseflow_forwards_total 0")).then_some(stages)
    });
    assert!(forwarded.await[3].1 >= 20.0);

    let log = fs::read_to_string(&test.cluster.nodes()[0].log).unwrap();
    let lines: Vec<_> = log.lines().filter(|line| line.contains("a request was slow")).collect();
    let parts = ["ride-7", "increment", "commit_ms=", &sampled];
    assert!(parts.iter().all(|part| lines[0].contains(part)), "{}", lines[0]);
    assert!(lines.len() as u64 <= 10 * (began.elapsed().as_secs() + 2));
}
