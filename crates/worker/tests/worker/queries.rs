//! Retries of a workflow whose name a later deploy has given to a query.

use leaseflow_client::{Answer, DeployOptions, Operation, Outcome};
use leaseflow_net::wire::{Reader, encode_with_tail};
use leaseflow_protocol::batch::{Call, FRAME_BYTES_MAX, NEW_ID_MARK, Return};
use tokio::io::AsyncWriteExt;

use crate::batch::upgraded;
use crate::fixture::{Node, bundle, cluster};

/// Makes `pay` a workflow or a query, which says which it is and what id it sees.
async fn deploy(node: &Node, kind: &str) {
    let code = bundle(&format!(
        "import {{ {kind} }} from 'leaseflow';
         export const pay = {kind}({{ run: (tx) => `{kind} ${{tx.id}}` }});"
    ));
    let options = DeployOptions { allow_removing: true, ..DeployOptions::default() };
    node.client.deploy(code, &options).await.unwrap();
}

fn committed(text: &str) -> Outcome {
    Outcome::Committed { result: format!("{text:?}").into() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_replays_an_outcome_and_stores_none() {
    let (_store, [one, other]) = cluster().await;
    let pay = async |id| other.client.run_with_id("pay", "null", id).await.unwrap();
    deploy(&one, "workflow").await;
    assert_eq!(pay("paid").await, committed("workflow paid"));
    let cancelled = one.client.cancel("cancelled").await.unwrap();

    deploy(&one, "query").await;
    assert_eq!(pay("paid").await, committed("workflow paid"));
    assert_eq!(pay("cancelled").await, cancelled);
    assert_eq!(pay("new").await, committed("query undefined"));
    assert!(other.run("pay", "paid", "null").await.replayed);

    deploy(&one, "workflow").await;
    assert_eq!(pay("new").await, committed("workflow new"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_query_skips_the_lookup_of_an_id_that_is_marked_as_new() {
    let (_store, [node]) = cluster().await;
    let (source, mut sink) = upgraded(&node).await.into_split();
    let mut returns = Reader::new(source, FRAME_BYTES_MAX);
    let mut pay = async |mark: &[u8]| loop {
        let (workflow, arguments, id) = ("pay".into(), "null".into(), Some("id".into()));
        let operation = Operation::Run { workflow, arguments, id };
        let mut frame = Vec::new();
        encode_with_tail(&Call { number: 0, timeout_ms: 60_000, operation }, mark, &mut frame);
        sink.write_all(&frame).await.unwrap();
        match returns.next::<Return>().await.unwrap().answer {
            Answer::Decided { outcome, .. } => return outcome,
            other => assert!(other.is_overloaded(), "{other:?}"),
        }
    };
    deploy(&node, "workflow").await;
    assert_eq!(pay(&[NEW_ID_MARK]).await, committed("workflow id"));
    deploy(&node, "query").await;
    assert_eq!(pay(&[NEW_ID_MARK]).await, committed("query undefined"));
    assert_eq!(pay(&[]).await, committed("workflow id"));
}
