//! A promoted standby on PostgreSQL, one of whose shards is restored from before the promotion.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;

use leaseflow_cluster::{Cluster, Role, Spec};
use leaseflow_harness::Ports;
use reqwest::Method;
use serde_json::json;
use tempfile::TempDir;

use super::standby::Site;
use super::{await_a_cut, lines_of, url_in};
use crate::backup::beside;
use crate::going_back::run;
use crate::harness::{Api, BINARY, Place, Reply, eventually};

const SERVERS_PER_SHARD: usize = 3;
const TOPICS: u64 = 32;
const PAYMENTS: u64 = 40;
const PAY: &str = r#"
    import { workflow } from "leaseflow";
    export const pay = workflow({
      run(tx, { number, topics }) {
        while (topics--) {
          tx.put(`paid:${number}:${topics}`, "x".repeat(4000));
          tx.emit(`topic-${topics}`, number);
        }
      },
    });"#;

#[tokio::test]
async fn every_event_comes_though_postgresql_restarts_while_a_shard_is_loaded_again() {
    // PostgreSQL does not run as root, so its folder must be where anyone can reach it.
    let (place, dir) = (Place::new().await, TempDir::new().unwrap());
    let ports = Ports::reserve(Spec::port_count(1, 2 * SERVERS_PER_SHARD)).unwrap();
    let spec = Spec::new(BINARY, dir.path(), 1, 0, ports.base()).on_postgres(Some(2));
    let (old, cluster) = tokio::join!(Site::up(&place, "old", 1, 1), Cluster::up(&spec));
    let (cluster, url) = (cluster.unwrap().down_on_drop(), url_in(&place));
    let (new, worker) =
        (Api::new(cluster.worker_urls().remove(0)), cluster.node("worker-0").unwrap());
    let later = cluster.with_role(Role::Store).nth(SERVERS_PER_SHARD).unwrap();
    beside(&old.api, &["deploy", &place.write("pay.ts", PAY)]).await.succeeds();
    beside(&old.api, &["archive", "start", &url]).await.succeeds();
    await_a_cut(&old.api).await;
    beside(&new, &["standby", "follow", &url]).await.succeeds();
    let dump = place.write("dump.sql", "");
    run("pg_dump", &["--schema=leaseflow", "--file", &dump, &later.url]);
    for number in 0..PAYMENTS {
        old.api.run("pay", json!({"number": number, "topics": TOPICS})).await.result();
    }
    assert!(beside(&new, &["standby", "promote"]).await.succeeds().contains("none was lost"));

    worker.kill().unwrap();
    let drop = async || later.sql("drop schema leaseflow cascade").await.ok();
    eventually("the worker's locks to end", drop).await;
    run("psql", &["-Xq", "--set=ON_ERROR_STOP=1", "--file", &dump, &later.url]);
    // Without the archive, the reload cannot end before the restart.
    let (archive, away) = (place.path("archive"), place.path("away"));
    fs::rename(&archive, &away).unwrap();
    worker.start().await.unwrap();
    eventually("it to be closed", async || {
        let response = new.request(Method::GET, "/v1/keys").send().await.ok()?;
        response.text().await.ok()?.find("--as-loaded")
    })
    .await;
    later.kill().unwrap();
    later.start().await.unwrap();
    fs::remove_dir_all(&archive).ok();
    fs::rename(away, archive).unwrap();

    eventually("it to open", async || {
        let response = new.request(Method::GET, "/v1/keys/paid:0:0").send().await.ok()?;
        response.error_for_status().ok()
    })
    .await;
    for topic in 0..TOPICS {
        let (path, received) =
            (format!("/v1/topics/topic-{topic}/receive"), RefCell::new(BTreeSet::new()));
        eventually(&path, async || {
            let reply = Reply::to(new.request(Method::POST, &path).body("{}")).await;
            let values =
                reply.body["events"].as_array()?.iter().map(|it| it["value"].as_u64().unwrap());
            received.borrow_mut().extend(values);
            received.borrow().iter().copied().eq(0..PAYMENTS).then_some(())
        })
        .await;
    }
    assert_eq!(lines_of(&new, &["export"]).await.len() as u64, TOPICS * PAYMENTS);
    assert_eq!(lines_of(&new, &["standby", "status", "--json"]).await[0]["hasEveryCommit"], false);
}
