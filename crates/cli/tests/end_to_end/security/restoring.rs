//! No restore makes a revoked token good, unless the operator asks for that.

use std::fs;

use leaseflow_cluster::Spec;
use reqwest::Method;

use super::Secured;
use crate::harness::{BINARY, Place, eventually, leaseflow};

impl Secured {
    pub(super) async fn small(place: Place, name: &str) -> Self {
        let spec = Spec::new(BINARY, place.path(name), 1, 1, place.base_port);
        Self::of(spec, place).await
    }

    pub(super) async fn replaced_by(self, name: &str) -> Self {
        drop(self.cluster);
        Self::small(self.place, name).await
    }

    async fn takes(&self, token: &str) -> bool {
        let status = self.api("worker-0", Some(token)).call(Method::GET, "/v1/keys/k").await.status;
        assert!(matches!(status, 401 | 404), "{status}");
        status == 404
    }

    fn says(&self, arguments: &[&str]) -> String {
        let finished = self.operate(arguments);
        let said = finished.stderr.clone();
        finished.succeeds();
        said
    }

    fn archive(&self, name: &str) -> String {
        format!("file://{}", self.place.path(name).display())
    }
}

#[tokio::test]
async fn no_source_gives_its_tokens_unasked_and_a_live_archive_gives_none_that_was_revoked() {
    let mut at = Secured::small(Place::new().await, "first").await;
    let [kept, leaked] = ["kept", "leaked"].map(|name| at.token(name, "read"));
    let [stopped, live] = ["stopped", "live"].map(|name| at.archive(name));
    at.says(&["backup", "file"]);
    at.says(&["archive", "start", &stopped]);
    at.says(&["archive", "stop"]);
    at.says(&["archive", "start", &live]);
    at.says(&["tokens", "revoke", "leaked"]);
    at.cluster.node("worker-0").unwrap().kill().unwrap();

    for (name, source) in [("a", "file"), ("b", &stopped), ("c", &live)] {
        at = at.replaced_by(name).await;
        let said = at.says(&["restore", source]);
        assert!(said.contains("leaving out these tokens"), "{said}");
        assert!(said.contains("s ago, and has no later commit"), "{said}");
        assert_eq!([at.takes(&kept).await, at.takes(&leaked).await], [false, false]);
    }
    at = at.replaced_by("d").await;
    at.says(&["restore", &live, "--with-tokens"]);
    assert_eq!([at.takes(&kept).await, at.takes(&leaked).await], [true, false]);
}

#[tokio::test]
async fn a_promotion_takes_no_token_from_an_archive_that_was_stopped() {
    let old = Secured::small(Place::new().await, "old").await;
    let (leaked, url) = (old.token("leaked", "read"), old.archive("archive"));
    old.says(&["archive", "start", &url]);
    old.says(&["archive", "stop"]);
    old.says(&["tokens", "revoke", "leaked"]);
    let new = old.replaced_by("new").await;
    new.says(&["standby", "follow", &url]);
    eventually("the standby", async || {
        new.operate(&["standby", "status"]).succeeds().find("following")
    })
    .await;
    let promote = ["standby", "promote", "--accept-data-loss", "--primary-is-stopped"];
    assert!(!new.says(&promote).contains("leaked"));
    assert!(!new.takes(&leaked).await);
}

#[tokio::test]
async fn a_second_restore_revives_no_token_that_was_revoked_after_the_first() {
    let lost = Secured::small(Place::new().await, "lost").await;
    let (leaked, url) = (lost.token("leaked", "read"), lost.archive("archive"));
    lost.says(&["archive", "start", &url]);
    let first = lost.replaced_by("first").await;
    first.says(&["restore", &url, "--with-tokens"]);
    first.says(&["tokens", "revoke", "leaked"]);
    let second = first.replaced_by("second").await;
    second.says(&["restore", &url]);
    assert!(!second.takes(&leaked).await);
}

#[tokio::test]
async fn a_restore_names_its_tokens_as_the_new_cluster_does() {
    let old = Secured::small(Place::new().await, "old").await;
    let restored = old.token("checkout", "read");
    old.says(&["backup", "file"]);
    let new = old.replaced_by("new").await;
    let own = new.token("checkout", "read");
    for _ in 0..2 {
        let said = new.says(&["restore", "file", "--with-tokens"]);
        assert!(said.contains("good here too: admin") && said.contains(", checkout-2\n"), "{said}");
    }
    assert!(new.takes(&restored).await);
    new.says(&["tokens", "revoke", "checkout-2"]);
    assert!(!new.says(&["restore", "file", "--with-tokens"]).contains("checkout"));
    assert!(new.takes(&own).await && !new.takes(&restored).await);
}

#[tokio::test]
async fn issuing_says_when_it_has_made_an_authority_and_makes_none_for_a_bad_host() {
    let place = Place::new().await;
    let issue = |node| leaseflow(&place.path(""), &["certs", "issue", "good", node]);
    issue("bad=127.0.0.1:7400").fails_saying("no scheme, port");
    assert!(!fs::exists(place.path("certs")).unwrap());
    assert!(issue("a=localhost").stderr.contains("Made a new authority"));
    assert!(!issue("a=localhost").stderr.contains("new authority"));
}
