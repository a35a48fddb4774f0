//! An operator whose shell has the wrong variables, or who names the wrong port.

use leaseflow_cluster::Spec;
use tokio::process::Command;
use tokio::time::timeout;

use super::Secured;
use crate::harness::{BINARY, Finished, PATIENCE, Place};

const OPERATOR: &str = "cluster/certs/nodes/operator";

async fn run(place: &Place, variables: &[(&str, &str)], line: &str) -> Finished {
    let mut command = Command::new(BINARY);
    command.args(line.split(' ')).envs(variables.to_vec()).current_dir(place.path(""));
    timeout(PATIENCE, command.kill_on_drop(true).output()).await.unwrap().unwrap().into()
}

async fn small_cluster() -> Secured {
    let place = Place::new().await;
    Secured::of(Spec::new(BINARY, place.path("cluster"), 1, 1, place.base_port), place).await
}

#[tokio::test]
async fn the_flag_tls_dir_overrides_the_authority_in_a_variable_but_not_in_a_flag() {
    let test = small_cluster().await;
    run(&test.place, &[], "certs issue operator --dir old").await.succeeds();
    for command in ["status", "tokens list"] {
        let line = format!("{command} --url {}", test.url("worker-0"));
        let (ca, dir) = (("LEASEFLOW_CA", "old/ca.pem"), ("LEASEFLOW_TLS_DIR", OPERATOR));
        run(&test.place, &[ca], &format!("{line} --tls-dir {OPERATOR}")).await.succeeds();
        run(&test.place, &[ca, dir], &line).await.fails_saying("LEASEFLOW_CA");
        let both = format!("{line} --tls-dir {OPERATOR} --ca old/ca.pem");
        run(&test.place, &[], &both).await.fails_saying("--ca");
    }
}

#[tokio::test]
async fn a_bad_token_that_hides_a_certificate_is_named() {
    let test = small_cluster().await;
    let line = format!("tokens list --url {} --tls-dir {OPERATOR}", test.url("worker-0"));
    let refused = run(&test.place, &[("LEASEFLOW_TOKEN", "another-clusters")], &line).await;
    refused.fails_saying("unset LEASEFLOW_TOKEN");
}

#[tokio::test]
async fn stores_says_that_it_needs_a_certificate_and_a_peer_address() {
    let test = small_cluster().await;
    let peer =
        format!("stores resume --stores {}", test.cluster.node("store-0").unwrap().peer_address);
    run(&test.place, &[], &peer).await.fails_saying("needs an operator's certificate");
    let http = test.url("store-0").replace("https://", "stores resume --stores ");
    let operator = [("LEASEFLOW_TLS_DIR", OPERATOR)];
    run(&test.place, &operator, &http).await.fails_saying("its peer address");
}

#[tokio::test]
async fn a_node_refuses_an_operators_certificate_that_it_inherits_in_place_of_its_own() {
    let (place, markers) = (Place::new().await, tempfile::tempdir_in("/dev/shm").unwrap());
    run(&place, &[], "certs issue own=127.0.0.1 other=localhost operator").await.succeeds();
    let create = async |in_file: &str, in_variable: &str| {
        let settings = format!(
            r#"cluster-id = "1"
            index = 0
            stores = ["127.0.0.1:{}"]
            dir = "{in_file}-{in_variable}"
            marker-dir = {:?}
            tls-dir = "certs/nodes/{in_file}""#,
            place.base_port,
            markers.path()
        );
        place.write("store.toml", &settings);
        let dir = format!("certs/nodes/{in_variable}");
        run(&place, &[("LEASEFLOW_TLS_DIR", &dir)], "store --config store.toml --create").await
    };
    create("own", "operator").await.fails_saying("LEASEFLOW_TLS_DIR overrides `tls-dir`");
    create("own", "missing").await.fails_saying("missing/node.pem");
    for (in_file, in_variable, warns) in
        [("missing", "other", false), ("operator", "operator", true)]
    {
        let created = create(in_file, in_variable).await;
        assert_eq!(created.stderr.contains("names no host"), warns, "{created:?}");
        created.succeeds();
    }
}
