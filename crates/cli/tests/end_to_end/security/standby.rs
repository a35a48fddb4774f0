//! Tokens that are revoked at a standby, before its promotion and after.

use leaseflow_cluster::{Cluster, Spec};
use leaseflow_harness::Ports;

use super::Secured;
use crate::harness::{BINARY, Place, eventually, leaseflow};

#[tokio::test]
async fn a_revocation_at_a_standby_is_never_said_to_be_complete_while_the_token_is_good() {
    let (place, ports) = (Place::new().await, Ports::reserve(Spec::port_count(1, 1)).unwrap());
    let spec = Spec { secured: true, ..Spec::new(BINARY, place.path("old"), 1, 1, ports.base()) };
    let old = Cluster::up(&spec).await.unwrap().down_on_drop();
    let new =
        Secured::of(Spec::new(BINARY, place.path("cluster"), 1, 1, place.base_port), place).await;
    let (old_url, old_dir) =
        (old.worker_urls().remove(0), old.operator_dir().display().to_string());
    let at_old = |arguments: &[&str]| {
        let arguments = [arguments, &["--url", &old_url, "--tls-dir", &old_dir]].concat();
        leaseflow(&new.place.path(""), &arguments).succeeds().trim().to_owned()
    };
    let [in_use, _] =
        ["ann", "checkout"].map(|it| at_old(&["tokens", "create", it, "--scopes=admin"]));
    new.token("ann", "admin");
    let url = format!("file://{}", new.place.path("archive").display());
    at_old(&["archive", "start", &url]);
    new.operate(&["standby", "follow", &url]).succeeds();
    let status = async || new.operate(&["standby", "status"]).succeeds().find("following");
    eventually("the standby", status).await;
    new.operate(&["tokens", "revoke", "checkout"]).fails_saying("revoke it there");

    new.operate(&["standby", "promote"]).succeeds();
    eventually("the primary to stop", async || at_old(&["standby", "status"]).find("has stopped"))
        .await;
    let at_the_replaced =
        ["tokens", "revoke", "checkout", "--url", &old_url, "--tls-dir", &old_dir];
    leaseflow(&new.place.path(""), &at_the_replaced).fails_saying("at the promoted standby too");
    new.operate(&["tokens", "revoke", "ann"]).succeeds();
    let request = new.api("worker-0", Some(&in_use)).request(reqwest::Method::GET, "/v1/tokens");
    assert_eq!(request.send().await.unwrap().status(), 401);
    assert!(new.operate(&["tokens", "list"]).succeeds().contains("ann-standby"));
}
