//! Migrations, and workers of two releases that replay one log.

use std::time::Duration;

use leaseflow_contract::insist;
use leaseflow_postgres::{Config, Error, PostgresStore};
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use leaseflow_protocol::version::{ClusterVersion, Versions};
use leaseflow_protocol::{Key, Tenure};

use crate::servers::{Servers, claim, open};

const OLD: ClusterVersion = ClusterVersion::BASE;
const NEW: ClusterVersion = ClusterVersion::NEWEST;

fn of_old(config: Config) -> Config {
    Config { versions: Versions { oldest: OLD, newest: OLD }, ..config }
}

/// Once it has logged a request.
async fn version(store: &PostgresStore) -> ClusterVersion {
    insist(store, Request::Meta(MetaRequest::Resign(Tenure(9)))).await;
    let Reply::View(view) = insist(store, Request::Meta(MetaRequest::View)).await else { panic!() };
    view.version
}

#[tokio::test]
async fn the_previous_release_opens_every_shard_until_the_version_is_raised() {
    let servers = Servers::start().await;
    let config = Config::new(vec![servers.shard().url(), servers.database("second").await]);
    let old = open(&of_old(config.clone())).await.unwrap();
    assert_eq!(version(&old).await, OLD);
    let new = open(&config).await.unwrap();
    assert_eq!([version(&new).await, version(&old).await], [OLD; 2]);
    open(&of_old(config.clone())).await.unwrap();

    new.raise_version(NEW).await.unwrap();
    assert_eq!(version(&new).await, NEW);
    // As if the first shard had been restored from before.
    let go_back = "update leaseflow.meta_checkpoint set cluster_version = 20";
    servers.primary().sql(go_back).await.unwrap();
    let refusal = open(&of_old(config)).await.err().unwrap();
    assert!(refusal.contains("run a later release as this worker"), "{refusal}");

    let error = old.call(Request::Meta(MetaRequest::View)).await.unwrap_err();
    assert!(error.0.contains("does not speak"), "{error}");
    assert!(old.halted().await.to_string().contains("run the release"));
    assert!(old.call(claim(1, &[Key::user("key")])).await.is_err());
}

#[tokio::test]
async fn a_worker_stops_at_a_request_that_it_cannot_decode() {
    let servers = Servers::start().await;
    let store = servers.open().await;
    assert_eq!(version(&store).await, NEW);
    let log = r"update leaseflow.meta_end set last = last + 1;
        insert into leaseflow.meta_log select last, 0, '\xffffffffffffffffffff147f' from leaseflow.meta_end";
    servers.primary().sql(log).await.unwrap();
    assert!(store.call(Request::Meta(MetaRequest::View)).await.is_err());
    assert!(store.halted().await.to_string().contains("cannot be decoded"));
}

#[tokio::test]
async fn the_first_migration_shuts_out_schema_13_and_is_not_taken_for_a_restore() {
    let servers = Servers::start().await;
    version(&servers.open().await).await;
    let as_before = "alter table leaseflow.meta_checkpoint drop cluster_version, drop migrated_through; \
        update leaseflow.shard set schema_version = 13";
    servers.primary().sql(as_before).await.unwrap();
    let read = async |sql| servers.primary().sql(sql).await.unwrap().unwrap();
    let copy = "select name || pg_relation_filenode('leaseflow.records') from leaseflow.this_copy";
    let before = read(copy).await;

    let config = servers.config();
    leaseflow_net::fan_out::all_or_first_error([(); 4].map(|()| open(&config))).await.unwrap();
    assert_eq!(read("select schema_version::text from leaseflow.shard").await, "14");
    assert_eq!(read("select cluster_version::text from leaseflow.meta_checkpoint").await, "20");
    assert_eq!(read(copy).await, before);
}

#[tokio::test]
async fn a_migration_gives_way_to_a_long_reader_and_names_it() {
    let servers = Servers::start().await;
    version(&servers.open().await).await;
    servers
        .primary()
        .sql("update leaseflow.meta_checkpoint set migrated_through = 14")
        .await
        .unwrap();
    let mut login: tokio_postgres::Config = servers.shard().url().parse().unwrap();
    let (reader, connection) =
        login.application_name("report").connect(tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    reader.batch_execute("begin; select from leaseflow.token_floor").await.unwrap();

    let config = servers.config();
    let is_named =
        |error: Error| matches!(error, Error::Unavailable(it) if it.contains("report with pid"));
    let naming = async { while !is_named(PostgresStore::connect(&config).await.err().unwrap()) {} };
    tokio::time::timeout(Duration::from_secs(120), naming).await.unwrap();
    reader.batch_execute("commit").await.unwrap();
    open(&config).await.unwrap();
}

/// `pg_restore --clean` drops what its dump has, and then fails to drop a schema that has more.
#[tokio::test]
async fn migrations_add_nothing_that_an_earlier_dump_would_leave_behind() {
    let servers = Servers::start().await;
    version(&servers.open().await).await;
    let names = "select string_agg(name, ' ') from (
        select proname from pg_proc where pronamespace = 'leaseflow'::regnamespace union
        select relname from pg_class where relnamespace = 'leaseflow'::regnamespace and relkind <> 'i'
    ) objects (name)";
    let files = std::fs::read_dir("sql").unwrap().map(|entry| entry.unwrap().path());
    let first: String = files.flat_map(std::fs::read_to_string).collect();
    for name in servers.primary().sql(names).await.unwrap().unwrap().split(' ') {
        assert!(
            [' ', '('].iter().any(|end| first.contains(&format!("leaseflow.{name}{end}"))),
            "{name}"
        );
    }
}

#[tokio::test]
async fn a_migration_keeps_the_options_of_the_view_for_reports() {
    let servers = Servers::start().await;
    version(&servers.open().await).await;
    let as_before = "alter view leaseflow.lagging_values set (security_barrier = true); \
        update leaseflow.meta_checkpoint set migrated_through = 15";
    servers.primary().sql(as_before).await.unwrap();
    servers.open().await;
    let options = "select reloptions[1] from pg_class where relname = 'lagging_values'";
    assert_eq!(servers.primary().sql(options).await.unwrap().unwrap(), "security_barrier=true");
}
