//! Retries of a workflow whose name a later deploy has given to a query.

use leaseflow_protocol::admin::DeployOptions;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};

use crate::fixture::{Node, TestStore, bundle, cluster};

fn code(name: &str, kind: &str) -> Vec<u8> {
    bundle(&format!(
        "import {{ {kind} }} from 'leaseflow'; export const {name} = {kind}({{ run: () => '{kind}' }});"
    ))
}

async fn deploy(node: &Node, code: Vec<u8>) -> DeploymentId {
    let options = DeployOptions { allow_removing: true, ..DeployOptions::default() };
    node.client.deploy(code, &options).await.unwrap().deployment
}

/// Stores the code just as it is, as an earlier release does.
async fn publish(store: &TestStore, code: Vec<u8>) {
    let (code, note) = (code.into(), Default::default());
    let deploy = MetaRequest::Deploy { code, nonce: 1, note, replaces: None, by: None };
    store.call(Request::Meta(deploy)).await.unwrap();
}

/// Gives the kind of code that answered.
async fn pay(node: &Node, id: &str) -> String {
    loop {
        let answer = node.run("pay", id, "null").await;
        if !answer.text.contains("a deploy is under way") {
            return answer.json()["result"].as_str().expect(&answer.text).to_owned();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retry_gets_its_first_outcome_however_its_workflow_became_a_query() {
    let (_store, [one, other]) = cluster().await;
    let early_query = deploy(&one, code("pay", "query")).await;
    deploy(&one, code("pay", "workflow")).await;
    assert_eq!(pay(&one, "first").await, "workflow");
    let answers = async || [pay(&other, "first").await, pay(&other, "new").await];

    deploy(&other, code("pay", "query")).await;
    assert_eq!(answers().await, ["workflow", "query"]);
    deploy(&one, code("unrelated", "workflow")).await;
    deploy(&other, code("pay", "query")).await;
    assert_eq!(answers().await, ["workflow", "query"]);
    one.client.roll_back(early_query.0, &DeployOptions::default()).await.unwrap();
    assert_eq!(answers().await, ["workflow", "query"]);

    deploy(&one, code("pay", "workflow")).await;
    assert_eq!(pay(&other, "new").await, "workflow", "the query used up its id");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stored_code_brings_its_former_workflows_to_another_cluster() {
    let ((store, [node]), (target, [restored])) = (cluster().await, cluster().await);
    let stored = async |store: &TestStore, id| {
        let reply = store.call(Request::Meta(MetaRequest::Code(id))).await;
        let Ok(Reply::Code(Some(code))) = reply else { panic!("{reply:?}") };
        code.to_vec()
    };
    let unaware = stored(&target, deploy(&restored, code("pay", "query")).await).await;
    deploy(&node, code("pay", "workflow")).await;
    let backed_up = stored(&store, deploy(&node, code("pay", "query")).await).await;
    assert!(backed_up != unaware);
    assert!(stored(&target, deploy(&restored, backed_up.clone()).await).await == backed_up);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn code_that_no_longer_loads_is_replaced_and_may_have_had_any_workflow() {
    let (store, [node]) = cluster().await;
    deploy(&node, code("pay", "workflow")).await;
    pay(&node, "first").await;
    publish(&store, b"damaged".to_vec()).await;
    deploy(&node, code("pay", "query")).await;
    assert_eq!([pay(&node, "first").await, pay(&node, "new").await], ["workflow", "query"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue")]
async fn a_retry_gets_its_first_outcome_though_an_earlier_release_removed_its_workflow() {
    let (store, [node]) = cluster().await;
    deploy(&node, code("pay", "workflow")).await;
    pay(&node, "first").await;
    publish(&store, code("unrelated", "workflow")).await;
    deploy(&node, code("pay", "query")).await;
    assert_eq!(pay(&node, "first").await, "workflow", "known issue");
}
