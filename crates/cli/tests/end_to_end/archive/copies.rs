//! Workers on copies of a PostgreSQL cluster's database, which name the live one's archive.

use serde_json::json;

use super::{await_a_cut, status, url_in};
use crate::backup::beside;
use crate::going_back::{ExtraWorker, on_postgres, run};
use crate::harness::{WORKFLOWS, eventually};

#[tokio::test]
async fn no_copy_writes_the_archive_until_the_live_cluster_has_ended() {
    let (_dir, test, server) = on_postgres().await;
    let [live, marked, unmarked, restored, early] =
        ["live", "marked", "unmarked", "restored", "early"].map(|name| {
            run("psql", &["-Xq", &format!("--command=create database {name}"), &server]);
            format!("{}/{name}", server.rsplit_once('/').unwrap().0)
        });
    ExtraWorker::create(&[&live]).await;
    let (worker, url) = (ExtraWorker::start(&[&live]).await, url_in(&test.place));
    beside(&worker.api, &["deploy", WORKFLOWS]).await.succeeds();
    let dump = test.place.write("dump.sql", "");
    run("pg_dump", &["--schema=leaseflow", "--file", &dump, &live]);
    run("psql", &["-Xq", "--set=ON_ERROR_STOP=1", "--file", &dump, &early]);
    beside(&worker.api, &["archive", "start", &url]).await.succeeds();
    run("pg_dump", &["--schema=leaseflow", "--file", &dump, &live]);
    for copy in [&marked, &unmarked, &restored] {
        run("psql", &["-Xq", "--set=ON_ERROR_STOP=1", "--file", &dump, copy]);
    }
    run("psql", &["-Xq", "--command=comment on schema leaseflow is 'drill'", &marked]);
    beside(&worker.api, &["archive", "start", &url, "--keep=100d"]).await.succeeds();
    await_a_cut(&worker.api).await;
    await_a_cut(&worker.api).await;
    let timelines = || test.place.path("archive/timelines").read_dir().unwrap().count();

    let drill = ExtraWorker::start_with(&[&marked], &["--drill"]).await;
    let copy = ExtraWorker::start(&[&unmarked]).await;
    for api in [&drill.api, &copy.api] {
        api.put("trial", json!(1)).await;
        eventually("it to be off", async || status(api).await["url"].as_null()).await;
    }
    beside(&copy.api, &["status", "--check"]).await.fails_saying("another copy of this cluster");
    beside(&copy.api, &["archive", "start", &url])
        .await
        .fails_saying("another copy of this cluster");
    beside(&drill.api, &["archive", "start", &url]).await.fails_saying("a drill leaves");
    await_a_cut(&worker.api).await;
    assert_eq!((timelines(), &status(&worker.api).await["gaps"]), (1, &json!([])));

    drop(worker);
    let successor = ExtraWorker::start(&[&restored]).await;
    eventually("it to be off", async || status(&successor.api).await["url"].as_null()).await;
    for advice in ["this store is behind", "tokens list"] {
        beside(&successor.api, &["status", "--check"]).await.fails_saying(advice);
    }
    assert_eq!(timelines(), 1);
    beside(&successor.api, &["archive", "start", &url]).await.succeeds();
    await_a_cut(&successor.api).await;
    assert_eq!(status(&successor.api).await["keepMs"], 100 * 86_400_000_u64);
    drop(successor);
    let unnamed = ExtraWorker::start(&[&early]).await;
    beside(&unnamed.api, &["archive", "start", &url]).await.succeeds();
    beside(&drill.api, &["archive", "stop"]).await.succeeds();
    beside(&drill.api, &["archive", "start", &format!("{url}-of-the-drill")]).await.succeeds();
}
