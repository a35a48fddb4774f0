//! A shard that is restored in place, beneath connections that stay open.

use std::io::Write;
use std::process::Command;
use std::time::Duration;

use leaseflow_cluster::postgres::find_program;
use leaseflow_contract::insist;
use leaseflow_postgres::{Config, Error, PostgresStore};
use leaseflow_protocol::store::{
    JournalRequest, MetaRequest, RecordRequest, Request, Sequence, Store,
};
use leaseflow_protocol::{AfterImage, Key, Record, Tenure, Version};
use tempfile::NamedTempFile;

use crate::servers::{Servers, append, claim, in_reply, keys, open, records, trusting_names};

fn run(program: &str, arguments: &[&str]) -> String {
    let output = Command::new(find_program(program).unwrap()).args(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Without the lines that differ from one dump to the next.
pub(crate) fn dump(url: &str) -> String {
    let script = run("pg_dump", &["--schema=leaseflow", url]);
    let is_random =
        |line: &&str| line.starts_with("\\restrict") || line.starts_with("\\unrestrict");
    script.split_inclusive('\n').filter(|line| !is_random(line)).collect()
}

pub(crate) fn restore(url: &str, dump: &str) {
    let mut file = NamedTempFile::new().unwrap();
    write!(file, "drop schema if exists leaseflow cascade; {dump}").unwrap();
    run("psql", &["-Xq", "--set=ON_ERROR_STOP=1", "--file", file.path().to_str().unwrap(), url]);
}

/// However crowded the machine, it takes no shard for silent.
pub(crate) fn worker_config(urls: &[&str]) -> Config {
    let config = trusting_names(urls.iter().copied().map(String::from).collect());
    Config { is_bound_to_incarnation: true, patience: Duration::from_secs(3600), ..config }
}

pub(crate) async fn as_worker(urls: &[&str]) -> PostgresStore {
    open(&worker_config(urls)).await.unwrap()
}

/// Writing back the last version of a record that was claimed, which no longer has a holder.
fn write_back(key: &Key, claimed: &Record, version: u64, value: Option<&str>) -> Request {
    let (version, value) = (Version(version), value.map(Into::into));
    let record = Record { token: claimed.token, version, value, ..Record::default() };
    records(RecordRequest::WriteBack(vec![AfterImage { key: key.clone(), record }].into()))
}

#[tokio::test]
async fn a_worker_that_wakes_after_a_restore_changes_nothing_in_it() {
    let servers = Servers::start().await;
    let (url, keys) = (&servers.primary().url, keys(2));
    let store = as_worker(&[url]).await;
    let claimed = in_reply(insist(&store, claim(1, &keys[..1])).await).remove(0);
    insist(&store, append(1)).await;
    let backup = dump(url);

    let journal = |request| Request::Journal(Tenure(1), request);
    let calls = [
        // The backup has that entry's writes nowhere else.
        journal(JournalRequest::Trim { through: Sequence(1) }),
        journal(JournalRequest::Seal),
        append(2),
        write_back(&keys[0], &claimed, 1, Some("half of a later workflow")),
        claim(1, &keys),
        records(RecordRequest::Retire(Tenure(1))),
        Request::Meta(MetaRequest::Resign(Tenure(1))),
    ];
    let mut workers = Vec::new();
    for call in &calls {
        let worker = as_worker(&[url]).await;
        // Pools have up to four connections, which take turns.
        for _ in 0..4 {
            insist(&worker, call.clone()).await;
        }
        workers.push(worker);
    }
    restore(url, &backup);
    for (worker, call) in workers.iter().zip(calls) {
        assert!(worker.call(call).await.is_err());
    }
    let after = dump(url);
    assert!(after == backup, "{:?}", after.lines().zip(backup.lines()).find(|(a, b)| a != b));
}

/// The primary keys are there from the start, and a parallel restore loads the small tables while it loads the large.
#[tokio::test]
async fn no_worker_joins_while_data_is_restored_into_tables_that_were_made_first() {
    let servers = Servers::start().await;
    let (primary, config) = (servers.primary(), worker_config(&[&servers.primary().url]));
    servers.open().await;
    let assert_waits = async || {
        let error = PostgresStore::connect(&config).await.err().expect("it should have waited");
        assert!(matches!(error, Error::Unavailable(_)), "{error}");
    };
    primary.sql("delete from leaseflow.token_floor").await.unwrap();
    assert_waits().await;
    primary.sql("insert into leaseflow.token_floor values (0)").await.unwrap();

    let load = "insert into leaseflow.records (token, version, key) values (1, 1, 'uann')";
    let loader = servers.in_transaction(load).await;
    assert_waits().await;
    loader.batch_execute("commit").await.unwrap();
    open(&config).await.unwrap();
}

/// A load that fails leaves its table empty, and a restore goes on to the next unless told to stop.
#[tokio::test]
async fn no_worker_joins_a_restore_in_which_a_tables_load_has_failed() {
    let servers = Servers::start().await;
    let (url, store) = (&servers.primary().url, servers.open().await);
    for request in [append(1), claim(1, &keys(1)), Request::Meta(MetaRequest::Resign(Tenure(2)))] {
        insist(&store, request).await;
    }
    let backup = dump(url);
    for (start, _) in backup.match_indices("\nCOPY ") {
        let (load, rest) = backup[start..].split_once("\n\\.\n").unwrap();
        restore(url, &format!("{}\n{rest}", &backup[..start]));
        let error = PostgresStore::connect(&worker_config(&[url])).await.err();
        assert!(matches!(error, Some(Error::Unavailable(_))), "{error:?} without {load}");
    }
    restore(url, &backup);
    as_worker(&[url]).await;
}

/// Like [`restore`], but it goes on after an error, as `psql` does by default. Gives the errors.
fn restore_with(flags: &[&str], url: &str, dump: &str) -> String {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(dump.as_bytes()).unwrap();
    restore(url, "");
    let mut psql = Command::new(find_program("psql").unwrap());
    let output = psql.args(flags).args(["-Xq", "--file"]).arg(file.path()).arg(url).output();
    String::from_utf8(output.unwrap().stderr).unwrap()
}

#[tokio::test]
async fn no_worker_joins_a_restore_row_by_row_that_has_left_a_row_out() {
    let servers = Servers::start().await;
    let (url, keys) = (&servers.primary().url, keys(2));
    let claimed = in_reply(insist(&servers.open().await, claim(1, &keys)).await);
    for form in ["--inserts", "--column-inserts", "--rows-per-insert=2"] {
        let backup = run("pg_dump", &["--schema=leaseflow", form, url]);
        let (before, after) = backup.rsplit_once("INSERT INTO leaseflow.records").unwrap();
        let failing = format!("{before}INSERT INTO nowhere{after}");
        for flags in [&[][..], &["--single-transaction", "--set=ON_ERROR_ROLLBACK=on"]] {
            let errors = restore_with(flags, url, &failing);
            let error = PostgresStore::connect(&worker_config(&[url])).await.err();
            assert!(matches!(error, Some(Error::Unavailable(_))), "{form} {flags:?}: {error:?}");
            assert!(errors.contains("with --single-transaction"), "{errors}");
        }
        assert_eq!(restore_with(&["--single-transaction"], url, &backup), "");
        let read = records(RecordRequest::Read(keys.clone()));
        assert_eq!(in_reply(insist(&as_worker(&[url]).await, read).await), claimed);
    }
}

/// Their journals may be on a shard that was not restored, and have taken commits since this was.
#[tokio::test]
async fn a_succession_writes_back_keys_that_a_restored_shard_never_had_and_none_that_were_deleted()
{
    let servers = Servers::start().await;
    let (url, keys) = (&servers.primary().url, keys(3));
    let (store, [deleted_before, deleted_since, kept]) = (servers.open().await, [0, 1, 2]);
    let mut claimed = in_reply(insist(&store, claim(1, &keys[..1])).await);
    insist(&store, write_back(&keys[deleted_before], &claimed[deleted_before], 2, None)).await;
    let backup = dump(url);
    claimed.extend(in_reply(insist(&store, claim(1, &keys[1..])).await));
    restore(url, &backup);

    let worker = as_worker(&[url]).await;
    insist(&worker, Request::Journal(Tenure(9), JournalRequest::SealThrough)).await;
    // Journals are recovered in any order.
    insist(&worker, write_back(&keys[deleted_since], &claimed[deleted_since], 2, None)).await;
    for key in [deleted_before, deleted_since, kept] {
        insist(&worker, write_back(&keys[key], &claimed[key], 1, Some("written"))).await;
    }
    insist(&worker, records(RecordRequest::RetireThrough(Tenure(9)))).await;
    let read = in_reply(insist(&worker, records(RecordRequest::Read(keys))).await);
    let values: Vec<_> = read.into_iter().map(|record| record.value).collect();
    assert_eq!(values, [None, None, Some("written".into())]);
}
