//! JWTs from an issuer on loopback: sound ones, and every kind of bad one.

use std::time::Duration;

use futures::future::join_all;
use leaseflow_client::{Code, Error, unix_ms};
use leaseflow_cluster::{Cluster, Spec};
use leaseflow_harness::{MockIssuer, Ports};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::Secured;
use super::expiring::{some_more, under_load};
use crate::harness::{BINARY, Place, Reply, eventually, leaseflow};

fn claims(life_s: u64) -> Value {
    json!({"sub": "u-17", "groups": ["staff", "support"], "exp": unix_ms() / 1000 + life_s})
}

fn adding<'a>(name: &'a str, url: &'a str, scopes: &'a str) -> [&'a str; 9] {
    [
        "issuers",
        "add",
        name,
        "--issuer",
        url,
        "--audience=leaseflow",
        "--claim=groups=support",
        "--scopes",
        scopes,
    ]
}

impl Secured {
    async fn with_issuer(scopes: &str) -> (Self, MockIssuer) {
        let (test, issuer) = (Self::start().await, MockIssuer::start().await.unwrap());
        test.operate(&adding("support", issuer.url(), scopes)).succeeds();
        (test, issuer)
    }

    async fn exchange(&self, jwt: &str) -> Reply {
        let api = self.api("worker-0", None);
        api.settle(api.request(Method::POST, "/v1/tokens/exchange").json(&json!({"jwt": jwt})))
            .await
    }

    async fn token_for(&self, jwt: &str) -> String {
        let reply = self.exchange(jwt).await;
        reply.body["token"].as_str().unwrap_or_else(|| panic!("{reply:?}")).to_owned()
    }

    async fn status_of_read(&self, token: &str, key: &str) -> u16 {
        self.api("worker-0", Some(token)).call(Method::GET, &format!("/v1/keys/{key}")).await.status
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_jwt_reads_its_prefix_is_refused_the_rest_and_fails_once_it_has_expired() {
    let (test, issuer) = Secured::with_issuer("read:wallet:").await;
    test.admin().put("wallet:1", json!(5)).await;
    test.operate(&["audit", "start"]).succeeds();
    // Each try is longer, so that a slow machine gets through in time.
    let mut life_s = 2;
    let (jwt, token, end_ms) = eventually("a JWT in use", async || {
        life_s *= 2;
        let jwt = issuer.sign(&claims(life_s));
        let given = test.exchange(&jwt).await.body;
        let (token, end_ms) =
            (given["token"].as_str()?.to_owned(), given["expires_unix_ms"].as_u64()?);
        let statuses = [
            test.status_of_read(&token, "wallet:1").await,
            test.status_of_read(&token, "promo:1").await,
        ];
        (unix_ms() < end_ms).then(|| {
            assert_eq!((statuses, &given["name"]), ([200, 403], &json!("support/u-17")));
            (jwt, token, end_ms)
        })
    })
    .await;
    sleep(Duration::from_millis(end_ms.saturating_sub(unix_ms()))).await;
    let reply = test.api("worker-1", Some(&token)).call(Method::GET, "/v1/keys/wallet:1").await;
    assert!(reply.message(401, "refused", "unauthenticated").contains("it expired at"));
    assert!(
        test.exchange(&jwt).await.message(401, "refused", "unauthenticated").contains("expired")
    );
    assert_eq!(test.audited("support/u-17")[0], "sign-in read:wallet:");
    test.assert_kept_nowhere(&jwt);
    test.assert_kept_nowhere(&token);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forged_oversized_or_unmatched_jwt_gets_no_token_and_says_why() {
    let (test, issuer) = Secured::with_issuer("admin").await;
    let stranger = MockIssuer::start().await.unwrap();
    let with = |name: &str, value: Value| {
        let mut claims = claims(3600);
        claims[name] = value;
        claims
    };
    let sound = issuer.sign(&claims(3600));
    let parts: Vec<_> = sound.split('.').collect();
    let of_another = issuer.sign(&with("sub", json!("root")));
    let headed = |header: Value, signature: &str| {
        format!("{}.{}.{signature}", MockIssuer::encode(header.to_string()), parts[1])
    };
    let by_secret = headed(json!({"alg": "HS256", "kid": "secret"}), "");
    let secret = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, b"secret");
    let tag =
        MockIssuer::encode(ring::hmac::sign(&secret, by_secret.trim_end_matches('.').as_bytes()));
    for (jwt, why) in [
        (String::new(), "no signed JWT"),
        ("a.b.c".into(), "no signed JWT"),
        (headed(json!({"alg": "none"}), ""), "no signed JWT"),
        (by_secret + &tag, "no key of its issuer"),
        (headed(json!({"alg": "ES256"}), parts[2]), "no key of its issuer"),
        (
            [parts[0], of_another.split('.').nth(1).unwrap(), parts[2]].join("."),
            "no key of its issuer",
        ),
        (stranger.sign(&with("iss", json!(issuer.url()))), "no key of its issuer"),
        (stranger.sign(&claims(3600)), "its issuer is not in"),
        (issuer.sign(&with("exp", json!(1))), "it has expired"),
        (issuer.sign(&with("exp", Value::Null)), "has no exp"),
        (issuer.sign(&with("nbf", json!(unix_ms() / 1000 + 3000))), "not valid yet"),
        (issuer.sign(&with("sub", json!("x".repeat(256)))), "its sub"),
    ] {
        let reply = test.exchange(&jwt).await;
        assert!(reply.message(401, "refused", "unauthenticated").contains(why), "{why}: {reply:?}");
    }
    for unmatched in [with("aud", json!("other")), with("groups", json!(["supporters"]))] {
        test.exchange(&issuer.sign(&unmatched)).await.message(403, "refused", "forbidden");
    }
    for bytes in [12_300, 20_000] {
        let oversized = issuer.sign(&with("pad", json!("x".repeat(bytes))));
        test.exchange(&oversized).await.message(413, "refused", "too_large");
    }
    assert_eq!(stranger.fetches(), 0);
    assert!(!test.operate(&["tokens", "list"]).succeeds().contains("support"));
    test.token_for(&sound).await;
    test.operate(&adding("plain", "http://sso.invalid", "read"))
        .fails_saying("must be an https URL");
}

#[tokio::test]
async fn a_token_that_ends_while_its_jwt_cannot_be_exchanged_is_a_passing_fault() {
    let (test, issuer) = Secured::with_issuer("monitor").await;
    test.replace("token", &format!("\u{feff}{}", test.token("first", "monitor")));
    let client = test.client_by_file("token").await;
    issuer.set_hung(true);
    test.replace("token", &issuer.sign(&claims(3600)));
    test.operate(&["tokens", "revoke", "first"]).succeeds();
    let failure = eventually("the token's end", async || client.deployments().await.err()).await;
    assert!(
        !matches!(&failure, Error::Refused(it) if it.code == Code::Unauthenticated),
        "{failure}"
    );
    issuer.set_hung(false);
    eventually("the JWT to be exchanged", async || client.deployments().await.ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuers_outage_stops_only_new_exchanges_and_a_flood_does_not_reach_it() {
    let (test, issuer) = Secured::with_issuer("run,read").await;
    test.replace("jwt", &issuer.sign(&claims(3600)));
    under_load(&test, "jwt", async |done| {
        some_more(done).await;
        issuer.set_hung(true);
        issuer.rotate().unwrap();
        let jwt = issuer.sign(&claims(3600));
        test.replace("jwt", &jwt);
        let (api, began, before) = (test.api("worker-0", None), Instant::now(), issuer.fetches());
        let exchange = || {
            Reply::to(api.request(Method::POST, "/v1/tokens/exchange").json(&json!({"jwt": jwt})))
        };
        eventually("the issuer to be blamed", async || {
            let replies = join_all((0..50).map(|_| exchange())).await;
            assert!(replies.iter().all(|reply| reply.status != 200));
            replies
                .iter()
                .find(|it| it.status == 503 && it.text.contains("cannot use the issuer"))
                .map(drop)
        })
        .await;
        some_more(done).await;
        // Each of two workers asks at most once a second.
        assert!((issuer.fetches() - before) as u64 <= 2 * (began.elapsed().as_secs() + 1));

        issuer.set_hung(false);
        let admin = test.admin();
        let has_two = async || {
            (admin.call(Method::GET, "/v1/tokens").await.text.matches("support/u-17").count() >= 2)
                .then_some(())
        };
        eventually("the new JWT to be exchanged", has_two).await;
        some_more(done).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_jwt_has_every_matching_rules_scopes_and_removing_one_revokes_its_token() {
    let (test, issuer) = Secured::with_issuer("read:wallet:").await;
    let jwt = issuer.sign(&claims(3600));
    let narrow = test.token_for(&jwt).await;
    test.operate(&adding("more", issuer.url(), "read:promo:")).succeeds();
    let wide = test.token_for(&jwt).await;
    assert_eq!(
        [test.status_of_read(&wide, "wallet:1").await, test.status_of_read(&wide, "promo:1").await],
        [404; 2]
    );
    assert!(test.operate(&["issuers", "list"]).succeeds().contains("groups=support  read:promo:"));
    test.operate(&["issuers", "remove", "more"]).succeeds();
    assert_eq!(
        [
            test.status_of_read(&wide, "wallet:1").await,
            test.status_of_read(&narrow, "wallet:1").await
        ],
        [401, 404]
    );
    let second = test.token_for(&jwt).await;
    test.operate(&["tokens", "revoke", "support/u-17"]).succeeds();
    assert_eq!(
        [
            test.status_of_read(&narrow, "wallet:1").await,
            test.status_of_read(&second, "wallet:1").await
        ],
        [401; 2]
    );
    test.token("exchange", "read");
    test.operate(&["tokens", "revoke", "exchange"]).succeeds();
}

#[tokio::test(flavor = "multi_thread")]
async fn login_waits_for_the_person_and_saves_a_token_that_only_its_owner_can_read() {
    let (test, issuer) = Secured::with_issuer("read:wallet:").await;
    test.admin().put("wallet:1", json!(5)).await;
    let api = test.api("worker-0", None);
    let post =
        async |path, body: &Value| api.settle(api.request(Method::POST, path).json(body)).await;
    let attempt = post("/v1/sign-in", &json!({})).await.body["attempt"].take();
    assert_eq!(
        post("/v1/sign-in/poll", &attempt).await.body,
        json!({"signed_in": null, "slow_down_ms": 0})
    );
    let wrong = json!({"issuer": "support", "device_code": "guess"});
    post("/v1/sign-in/poll", &wrong).await.message(403, "refused", "forbidden");

    issuer.approve(issuer.sign(&claims(3600)));
    let finished = test.command(&["--token-file=saved"], &["login"]);
    assert!(
        finished.stderr.contains("ABCD-1234") && finished.stderr.contains("as support/u-17"),
        "{finished:?}"
    );
    let mode = std::os::unix::fs::MetadataExt::mode(&test.place.path("saved").metadata().unwrap());
    assert_eq!((finished.succeeds(), mode & 0o077), (String::new(), 0));
    assert_eq!(test.command(&["--token-file=saved"], &["get", "wallet:1"]).succeeds().trim(), "5");
    test.command(&[], &["login", "other"]).fails_saying("no such issuer");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_promoted_standby_has_its_primarys_issuers_and_audit_log() {
    let (place, ports) = (Place::new().await, Ports::reserve(Spec::port_count(1, 1)).unwrap());
    let spec = Spec { secured: true, ..Spec::new(BINARY, place.path("old"), 1, 1, ports.base()) };
    let old = Cluster::up(&spec).await.unwrap().down_on_drop();
    let (new, issuer) = (Secured::small(place, "new").await, MockIssuer::start().await.unwrap());
    let (old_url, old_dir) =
        (old.worker_urls().remove(0), old.operator_dir().display().to_string());
    let at_old = |arguments: &[&str]| {
        let arguments = [arguments, &["--url", &old_url, "--tls-dir", &old_dir]].concat();
        leaseflow(&new.place.path(""), &arguments).succeeds()
    };
    let archive = format!("file://{}", new.place.path("archive").display());
    at_old(&["audit", "start"]);
    at_old(&adding("support", issuer.url(), "read:wallet:"));
    at_old(&adding("removed", issuer.url(), "admin"));
    at_old(&["archive", "start", &archive]);
    new.operate(&["standby", "follow", &archive]).succeeds();
    eventually("the standby", async || {
        new.operate(&["standby", "status"]).succeeds().find("following")
    })
    .await;
    at_old(&["issuers", "remove", "removed"]);
    new.operate(&["issuers", "remove", "support"]).fails_saying("revoke it there");
    new.operate(&["standby", "promote"]).succeeds();

    let token = new.token_for(&issuer.sign(&claims(3600))).await;
    assert_eq!(
        [new.status_of_read(&token, "wallet:1").await, new.status_of_read(&token, "a").await],
        [404, 403]
    );
    assert!(new.audited("(certificate)").contains(&"remove-issuer removed".to_owned()));
    assert_eq!(new.audited("support/u-17")[0], "sign-in read:wallet:");
}
