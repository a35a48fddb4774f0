//! The audit log: what is in it, and what cannot take that out.

use leaseflow_protocol::audit::AuditEvent;
use reqwest::Method;
use serde_json::json;

use super::Secured;
use crate::harness::{Place, eventually};

impl Secured {
    /// Each event of `caller`, as its action and its target.
    pub(super) fn audited(&self, caller: &str) -> Vec<String> {
        let lines = self.operate(&["audit", "--since=1d", "--json", "--caller", caller]).succeeds();
        let events = lines.lines().map(|line| serde_json::from_str::<AuditEvent>(line).unwrap());
        let spell = |event: AuditEvent| {
            assert!(event.from.is_loopback() && event.allowed == (event.action != "refusal"));
            format!("{} {}", event.action, event.target).trim().to_owned()
        };
        let mut spelled: Vec<_> = events.map(spell).collect();
        // A call that was slow is made again.
        spelled.dedup();
        spelled
    }
}

#[tokio::test]
async fn an_export_an_import_and_a_refusal_are_in_the_log_after_every_node_is_killed() {
    let test = Secured::start().await;
    let [ann, nosy, sly] = [("ann", "admin"), ("nosy", "read:wallet:"), ("sly", "read:wallet:")]
        .map(|(name, scopes)| test.token(name, scopes));
    test.operate(&["tokens", "create", "a", "--scopes=read", "--audit-reads"])
        .fails_saying("audit start");
    test.operate(&["audit", "start"]).succeeds();
    let as_ann = |arguments: &[&str]| test.command(&["--token", &ann], arguments).succeeds();
    as_ann(&["import", &test.place.write("rows", r#"{"key": "wallet:1", "value": 5}"#)]);
    as_ann(&["export", "--prefix=wallet:"]);
    as_ann(&["get", "wallet:1"]);
    test.api("worker-0", Some(&ann)).call(Method::POST, "/v1/outcomes/order-1/cancel").await;
    test.api("worker-0", Some(&nosy)).call(Method::GET, "/v1/export?prefix=promo:").await.message(
        403,
        "refused",
        "forbidden",
    );
    test.client(&sly).await.unwrap().get("promo:1").await.unwrap_err();
    test.api("worker-0", Some("wrong")).call(Method::GET, "/v1/backup?secret=1").await.message(
        401,
        "refused",
        "unauthenticated",
    );
    let refusals = [
        ("nosy", "refusal GET /v1/export?prefix=promo:"),
        ("sly", "refusal get promo:1"),
        ("(unknown)", "refusal GET /v1/backup"),
    ];
    let has_refusals = || refusals.iter().all(|(caller, event)| test.audited(caller) == [*event]);
    eventually("the refusals", async || has_refusals().then_some(())).await;

    test.cluster.nodes().iter().for_each(|node| node.kill().unwrap());
    for node in test.cluster.nodes() {
        node.start().await.unwrap();
    }
    test.cluster.wait_until_ready().await.unwrap();
    assert_eq!(test.audited("ann"), ["import wallet:1", "export wallet:", "cancel order-1"]);
    assert!(has_refusals());
    assert!(test.operate(&["audit"]).succeeds().contains(" start-audit\n"));
}

#[tokio::test]
async fn every_administrative_call_is_in_the_log_and_no_acknowledgement_hides_one() {
    let test = Secured::small(Place::new().await, "old").await;
    let ann = test.token("ann", "admin");
    test.operate(&["audit", "start"]).succeeds();
    let archive = format!("file://{}", test.place.path("archive").display());
    let issuer = [
        "issuers",
        "add",
        "sso",
        "--issuer=https://sso.invalid",
        "--audience=a",
        "--claim=a=b",
        "--scopes=read",
    ];
    let commands: [(&[&str], &str); 15] = [
        (&["deploy", crate::harness::WORKFLOWS, "--message=fares"], "deploy fares"),
        (&["rollback", "1"], "rollback 1"),
        (&["tokens", "create", "bo", "--scopes=read,run"], "create-token bo read,run"),
        (&["tokens", "revoke", "bo"], "revoke-token bo"),
        (&issuer, r#"add-issuer sso https://sso.invalid {"a": "b"} read"#),
        (&["issuers", "remove", "sso"], "remove-issuer sso"),
        (&["backup", "early"], "backup"),
        (&["dead-letters"], "dead-letters"),
        (&["archive", "start", &archive], "start-archive file://"),
        (&["changes", "--prefix=a"], "changes a"),
        (&["archive", "stop"], "stop-archive"),
        (&["upgrade", "finalize"], "finalize-upgrade"),
        (&["id-window", "--forever"], "set-id-window"),
        (&["audit"], "read-audit"),
        (&["audit", "stop"], "stop-audit"),
    ];
    for (arguments, _) in commands {
        test.command_at("worker-0", &["--token", &ann], arguments).succeeds();
    }
    test.command_at("worker-0", &["--token", &ann], &["export"]).succeeds();
    let logged = test.audited("ann");
    let is_in_turn =
        logged.iter().zip(commands).all(|(event, (_, start))| event.starts_with(start));
    assert!(is_in_turn && logged.len() == commands.len(), "{logged:#?}");

    let (admin, mut consumed) = (test.admin(), 0);
    let post = |path| admin.request(Method::POST, &format!("/v1/topics/leaseflow.audit{path}"));
    eventually("the topic's events", async || {
        let events =
            admin.settle(post("/receive").json(&json!({"leaseMs": 1000}))).await.body["events"]
                .take();
        let events = events.as_array().unwrap();
        let ids: Vec<_> = events.iter().map(|it| &it["id"]).collect();
        admin.settle(post("/ack").json(&json!({"ids": ids}))).await.result();
        consumed += events.iter().filter(|it| it["value"]["caller"] == "ann").count();
        (consumed >= logged.len()).then_some(())
    })
    .await;
    admin.settle(post(".record/receive")).await.message(400, "refused", "bad_request");
    assert!(!test.operate(&["topics"]).succeeds().contains("record"));
    test.operate(&["backup", "file"]).succeeds();
    assert_eq!(test.audited("ann"), logged);
    let new = test.replaced_by("new").await;
    new.operate(&["restore", "file"]).succeeds();
    assert_eq!(new.audited("ann"), logged);
}

#[tokio::test]
async fn a_token_whose_reads_are_audited_has_each_in_the_log_by_every_way() {
    let test = Secured::start().await;
    test.operate(&["audit", "start"]).succeeds();
    let token =
        test.operate(&["tokens", "create", "bo", "--scopes=read,run", "--audit-reads"]).succeeds();
    let api = test.api("worker-1", Some(token.trim()));
    api.put("a", json!(1)).await;
    api.get("a").await;
    test.client(token.trim()).await.unwrap().get("b").await.unwrap();
    for path in ["keys?prefix=c", "leases/d", "outcomes/e"] {
        api.call(Method::GET, &format!("/v1/{path}")).await;
    }
    for path in ["ranges/f", "dry-runs/remove"] {
        api.settle(api.request(Method::POST, &format!("/v1/{path}")).body("{}")).await;
    }
    let expected = [
        "run put",
        "get a",
        "get b",
        "list c",
        "lease d",
        "outcome e",
        "range f",
        "dry-run remove",
    ];
    assert_eq!(test.audited("bo"), expected);
}

#[tokio::test]
async fn no_workflow_writes_to_the_log() {
    let test = Secured::small(Place::new().await, "cluster").await;
    let code = r#"import { workflow } from "leaseflow";
        export const forge = workflow({ run: (tx, topic: string) => tx.emit(topic, 1) });"#;
    test.operate(&["deploy", &test.place.write("forge.ts", code), "--allow-removing"]).succeeds();
    for topic in ["leaseflow.audit", "leaseflow.audit.record"] {
        test.admin().run("forge", json!(topic)).await.message(409, "aborted", "exception");
    }
}
