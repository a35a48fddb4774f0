//! The audit log of a secured worker, while nothing can commit.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use leaseflow_client::{Answer, Code, Credentials, Error, Operation, Scope, TokenSpec};
use leaseflow_net::access::tokens;
use leaseflow_net::tls::{Authority, Transport};
use leaseflow_worker::{Config, Worker};

use crate::fixture::{TestStore, config, connect, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_call_whose_event_cannot_commit_does_nothing_but_a_revocation_goes_on() {
    let (folder, store) = (tempfile::tempdir().unwrap(), TestStore::new());
    let authority = Authority::at(folder.path().join("certs"));
    authority.issue("worker", &["127.0.0.1".to_owned()], 1).unwrap();
    let transport = Transport::secured(&authority.node_dir("worker")).unwrap();
    let worker =
        Worker::start(Config { transport, ..config("worker") }, store.clone()).await.unwrap();
    worker.ready().await;
    let operator =
        Credentials { tls_dir: Some(authority.node_dir("worker")), ..Default::default() };
    let client = connect(&[worker.url()], &operator).await;
    let spec = |name: &str| TokenSpec::new(name, vec![Scope::Read]);
    client.create_token(&spec("stolen")).await.unwrap();

    store.journals_stuck.store(true, SeqCst);
    tokens::set_audited(&*store, true, None).await.unwrap();
    let hurried = client.with_timeout(Duration::from_secs(2));
    eventually(async || {
        let refusal = hurried.create_token(&spec("unseen")).await.unwrap_err();
        matches!(refusal, Error::Refused(it) if it.code == Code::Unavailable && it.message.contains("audit log"))
    })
    .await;
    assert!(hurried.export("").await.is_err());
    let import = Operation::Import { id: "i".into(), pairs: vec![("a".into(), "1".into())] };
    assert!(matches!(hurried.submit(import).await, Answer::Unknown(_)));
    client.revoke_token("stolen").await.unwrap();
    assert_eq!(client.tokens().await.unwrap(), []);

    store.journals_stuck.store(false, SeqCst);
    eventually(async || client.create_token(&spec("seen")).await.is_ok()).await;
    assert_eq!(client.get("a").await.unwrap(), None);
}
