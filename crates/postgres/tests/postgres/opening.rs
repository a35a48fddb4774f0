//! What a worker checks before it uses a database, and what SQL readers see.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use futures::future::join_all;
use leaseflow_contract::insist;
use leaseflow_contract::records::put;
use leaseflow_postgres::{Config, Durability, Error, PostgresStore};
use leaseflow_protocol::Key;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::expiry::sheltered;
use leaseflow_protocol::store::{MetaRequest, Request, Store};

use crate::going_back::{as_worker, dump, restore, worker_config};
use crate::servers::{Servers, append, claim, connect, create, open, until};

const ALL_VALUES: &str =
    "select string_agg(concat(key, '=', value), ' ' order by key) from leaseflow.lagging_values";

/// Each with its unsafe value, and its default.
const RELOADED_SETTINGS: [(&str, &str, &str); 4] = [
    ("fsync", "off", "on"),
    ("full_page_writes", "off", "on"),
    ("zero_damaged_pages", "on", "off"),
    ("ignore_checksum_failure", "on", "off"),
];

pub(crate) async fn assert_refused(config: &Config, reason: &str) {
    let refusal = connect(config).await.err().expect("it should have been refused");
    assert!(refusal.contains(reason), "{refusal}");
}

#[tokio::test]
async fn weak_settings_are_refused_unless_accepted() {
    let servers = Servers::start().await;
    for (name, unsafe_value, default) in RELOADED_SETTINGS {
        servers.set(name, unsafe_value).await;
        assert_refused(&servers.config(), &format!("{name} is {unsafe_value}")).await;
        servers.set(name, default).await;
    }
    servers.set("synchronous_standby_names", "").await;
    assert_refused(&servers.config(), "synchronous_standby_names").await;

    servers.set("fsync", "off").await;
    let accepting = Config { durability: Durability::AsConfigured, ..servers.config() };
    insist(&open(&accepting).await.unwrap(), append(1)).await;
}

#[tokio::test]
async fn owning_the_database_and_reading_statistics_are_the_only_rights_needed() {
    let servers = Servers::start().await;
    let url = servers.database("owned").await.replacen("postgres@", "modest@", 1);
    assert_refused(&Config::new(vec![url.clone()]), "modest").await;
    let grant = "create user modest; alter database owned owner to modest";
    servers.primary().sql(grant).await.unwrap();
    let config = Config::new(vec![url.clone()]);
    assert_refused(&config, "grant pg_read_all_stats").await;
    let accepting = Config { durability: Durability::AsConfigured, ..config };
    insist(&open(&accepting).await.unwrap(), append(1)).await;
    servers.primary().sql("grant pg_read_all_stats to modest").await.unwrap();
    insist(&open(&Config::new(vec![url])).await.unwrap(), append(1)).await;
}

/// What a worker that starts now would be told, once every standby has `setting`.
async fn error_with_the_primary_down(servers: &Servers, config: &Config, setting: &str) -> Error {
    for standby in servers.shard().standbys() {
        until(standby, setting).await;
    }
    servers.primary().kill().unwrap();
    PostgresStore::connect(config).await.err().expect("there is no primary")
}

#[tokio::test]
async fn a_standby_is_known_for_one_whatever_the_default_isolation() {
    let servers = Servers::start().await;
    let config = Config::new(vec![servers.database("strict").await]);
    let strict = "alter database strict set default_transaction_isolation = serializable";
    servers.primary().sql(strict).await.unwrap();
    let setting = "select 1 from pg_db_role_setting";
    let error = error_with_the_primary_down(&servers, &config, setting).await;
    assert!(
        matches!(&error, Error::Unavailable(why) if why.contains("it is a standby")),
        "{error}"
    );
}

#[tokio::test]
async fn tables_are_made_however_the_database_reads_backslashes() {
    let servers = Servers::start().await;
    let config = Config::new(vec![servers.database("legacy").await]);
    let legacy = "alter database legacy set standard_conforming_strings = off";
    servers.primary().sql(legacy).await.unwrap();
    insist(&open(&config).await.unwrap(), append(1)).await;
}

#[tokio::test]
async fn a_publication_for_all_tables_stops_no_call() {
    let servers = Servers::start().await;
    servers.primary().sql("create publication everything for all tables").await.unwrap();
    let store = servers.open().await;
    // Each table is tried, since some are written only now and then.
    let changes = "do $$ declare name text; begin \
        for name in select tablename from pg_tables where schemaname = 'leaseflow' loop \
            execute format('delete from leaseflow.%I where false', name); \
        end loop; end $$";
    servers.primary().sql(changes).await.unwrap();
    insist(&store, Request::Meta(MetaRequest::Resign(Tenure(2)))).await;
    insist(&store, append(1)).await;
}

/// That is how `cluster up` finds out whether it is ready.
#[tokio::test]
async fn a_local_clusters_standby_can_be_asked_whatever_the_default_isolation() {
    let servers = Servers::start().await;
    let strict = "alter role postgres set default_transaction_isolation = serializable";
    servers.primary().sql(strict).await.unwrap();
    for standby in servers.shard().standbys() {
        until(standby, "select 1 from pg_db_role_setting").await;
    }
}

#[tokio::test]
async fn others_refusals_are_not_the_shards_while_its_primary_may_come_back() {
    let servers = Servers::start().await;
    let config = Config::new(vec![servers.shard().url().replacen("postgres@", "unknown@", 1)]);
    let error = error_with_the_primary_down(&servers, &config, "select 1").await;
    assert!(matches!(&error, Error::Unavailable(why) if why.contains("\"unknown\"")), "{error}");
}

#[tokio::test]
async fn with_root_certificates_only_a_server_that_they_vouch_for_is_used() {
    let servers = Servers::start().await;
    servers.open().await;
    let primary = servers.primary();
    let trusting = |name: &str, pem: String| {
        fs::write(primary.dir.join(name), pem).unwrap();
        let file = primary.dir.join(name).display().to_string();
        Config { defaults: [("sslrootcert".to_owned(), file)].into(), ..servers.config() }
    };
    let certify = || rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (own, other) = (certify(), certify());
    let (right, wrong) =
        (trusting("server.crt", own.cert.pem()), trusting("other.crt", other.cert.pem()));
    assert!(PostgresStore::connect(&right).await.is_err(), "it fell back to plain text");

    // A server takes only a key that is its own, and private.
    for server in servers.shard().standbys().chain([primary]) {
        let key = server.dir.join("server.key");
        fs::write(server.dir.join("server.crt"), own.cert.pem()).unwrap();
        fs::write(&key, own.signing_key.serialize_pem()).unwrap();
        fs::set_permissions(&key, Permissions::from_mode(0o600)).unwrap();
        chown(&key, Some(server.dir.metadata().unwrap().uid()), None).unwrap();
        server.sql("alter system set ssl = on").await.unwrap();
        server.sql("select pg_reload_conf()").await.unwrap();
        until(server, "select 1 where current_setting('ssl') = 'on'").await;
    }
    insist(&open(&right).await.unwrap(), append(1)).await;
    assert!(PostgresStore::connect(&wrong).await.is_err());

    let urls = vec![format!("{}?sslmode=verify-full", servers.shard().url())];
    insist(&open(&Config { urls: urls.clone(), ..right }).await.unwrap(), append(2)).await;
    assert!(PostgresStore::connect(&Config { urls: urls.clone(), ..wrong }).await.is_err());
    assert_refused(&Config::new(urls), "set PGSSLROOTCERT").await;
}

#[tokio::test]
async fn workers_that_start_together_make_one_cluster() {
    let servers = Servers::start().await;
    let config = Config::new(vec![servers.shard().url(), servers.database("second").await]);
    let created = join_all((0..8).map(|_| create(&config))).await;
    let stores = join_all((0..8).map(|_| connect(&config))).await;
    let opened = stores.into_iter().map(|store| store.map(|store| store.cluster_id()));
    let ids: Vec<_> = created.into_iter().chain(opened).map(Result::unwrap).collect();
    assert!(ids.iter().all(|id| *id == ids[0]), "{ids:?}");
}

#[tokio::test]
async fn an_emptied_shard_is_never_taken_for_a_new_one() {
    let servers = Servers::start().await;
    let urls = vec![servers.database("first").await, servers.database("second").await];
    let config = Config::new(urls.clone());
    assert_refused(&config, "--create").await;
    let id = create(&config).await.unwrap();

    // This is also what a creation leaves that is cut short.
    restore(&urls[1], "");
    assert_refused(&config, "shard 1: it has no Leaseflow tables").await;
    assert_eq!(create(&config).await, Ok(id));
    let store = connect(&config).await.unwrap();
    insist(&store, Request::Meta(MetaRequest::Resign(Tenure(1)))).await;
    assert!(create(&config).await.unwrap_err().contains("start workers without --create"));

    for (index, url) in urls.iter().enumerate() {
        let saved = dump(url);
        restore(url, "");
        assert_refused(&config, &format!("shard {index}: it has no Leaseflow tables")).await;
        let refusal = create(&config).await.unwrap_err();
        assert!(refusal.contains(&format!("shard {index} has no Leaseflow tables")), "{refusal}");
        restore(url, &saved);
    }

    urls.iter().for_each(|url| restore(url, ""));
    assert_refused(&config, "no Leaseflow tables").await;
    let under_its_old_id = Config { cluster_id: Some(id), ..config.clone() };
    assert!(create(&under_its_old_id).await.unwrap_err().contains("leave out --cluster-id"));
    assert_ne!(create(&config).await.unwrap(), id);
    assert_refused(&under_its_old_id, "another cluster").await;
}

#[tokio::test]
async fn an_unlogged_table_is_refused() {
    let servers = Servers::start().await;
    servers.open().await;
    servers.primary().sql("alter table leaseflow.records set unlogged").await.unwrap();
    let config = worker_config(&[&servers.shard().url()]);
    assert_refused(&config, "alter table leaseflow.records set logged").await;
}

#[tokio::test]
async fn no_call_is_answered_while_any_table_is_unlogged_or_emptied() {
    let servers = Servers::start().await;
    let (primary, url) = (servers.primary(), servers.shard().url());
    let mut store = as_worker(&[&url]).await;
    let list = "select string_agg(tablename, ' ') from pg_tables where schemaname = 'leaseflow'";
    for table in primary.sql(list).await.unwrap().unwrap().split(' ') {
        insist(&store, append(1)).await;
        primary.sql(&format!("alter table leaseflow.{table} set unlogged")).await.unwrap();
        let refusal = store.call(append(1)).await.expect_err(table).0;
        // To rewrite that table ends the shard's life, which is noticed first.
        let is_named = refusal.contains(&format!("leaseflow.{table} set logged"));
        assert!(is_named || table == "shard", "{refusal}");
        primary.sql(&format!("alter table leaseflow.{table} set logged")).await.unwrap();
        if table == "shard" {
            store = as_worker(&[&url]).await;
        }
    }
    insist(&store, append(1)).await;
    primary.sql("truncate leaseflow.records").await.unwrap();
    let refusal = store.call(append(2)).await.unwrap_err().0;
    assert!(refusal.contains("has not been loaded"), "{refusal}");
}

#[tokio::test]
async fn urls_that_are_swapped_missing_foreign_or_empty_are_refused() {
    let servers = Servers::start().await;
    let (first, second) = (servers.shard().url(), servers.database("second").await);
    let (foreign, empty) = (servers.database("other").await, servers.database("empty").await);
    let of = |urls: &[&String]| Config::new(urls.iter().map(|url| url.to_string()).collect());
    let store = open(&of(&[&first, &second])).await.unwrap();
    insist(&store, Request::Meta(MetaRequest::Resign(Tenure(1)))).await;
    open(&of(&[&foreign])).await.unwrap();

    assert_refused(&of(&[&second, &first]), "it is shard 1 of 2").await;
    assert_refused(&of(&[&first]), "it is shard 0 of 2").await;
    assert_refused(&of(&[&first, &foreign]), "another cluster").await;
    assert_refused(&of(&[&first, &empty]), "no Leaseflow tables").await;
    assert_refused(&of(&[&empty, &second]), "no Leaseflow tables").await;
    let cluster_id = Some(store.cluster_id());
    assert_refused(&Config { cluster_id, ..of(&[&foreign]) }, "another cluster").await;
    assert_refused(&Config { cluster_id, ..of(&[&empty]) }, "no Leaseflow tables").await;

    servers.primary().sql("update leaseflow.shard set schema_version = 999").await.unwrap();
    assert_refused(&of(&[&first, &second]), "version 999").await;
}

#[tokio::test]
async fn sql_readers_see_users_values_and_nothing_else() {
    let servers = Servers::start().await;
    let store = servers.open().await;
    put(&store, &Key::user("wallet/é"), r#"{"cents":5}"#.into()).await;
    put(&store, &Key::user("zero\0"), r#""\u0000""#.into()).await;
    put(&store, &Key::user("split"), "\0counter".into()).await;
    put(&store, &Key::id("ride"), "not JSON".into()).await;
    insist(&store, claim(1, &[Key::user("unwritten")])).await;

    let expected = r#"split= wallet/é={"cents":5} zero\000="\ufffd""#;
    assert_eq!(servers.primary().sql(ALL_VALUES).await.unwrap().unwrap(), expected);
}

#[tokio::test]
async fn a_zero_character_in_one_value_does_not_break_a_report() {
    let servers = Servers::start().await;
    let store = servers.open().await;
    put(&store, &Key::user("wallet/ann"), r#"{"cents":5,"note":"\\u0000"}"#.into()).await;
    put(&store, &Key::user("wallet/bob"), r#"{"cents":7,"note":"\\\u0000\u0000"}"#.into()).await;

    let report = "select concat_ws(' ', sum((value->>'cents')::bigint), \
        string_agg(value->>'note', ' ' order by key)) \
        from leaseflow.lagging_values where key like 'wallet/%'";
    let expected = "12 \\u0000 \\\u{fffd}\u{fffd}";
    assert_eq!(servers.primary().sql(report).await.unwrap().unwrap(), expected);
}

#[tokio::test]
async fn sql_readers_see_a_value_until_its_deadline_though_it_is_sheltered() {
    let servers = Servers::start().await;
    let store = servers.open().await;
    for (name, horizon_ms) in [("plain", 0), ("sheltered", 1 << 51)] {
        put(&store, &Key::user(name), sheltered("5".into(), 1 << 50, horizon_ms)).await;
        put(&store, &Key::user(&format!("{name}/old")), sheltered("7".into(), 1, horizon_ms)).await;
    }
    assert_eq!(servers.primary().sql(ALL_VALUES).await.unwrap().unwrap(), "plain=5 sheltered=5");
}
