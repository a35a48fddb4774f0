//! Tenures, deployments and access tokens.

use std::time::Duration;

use leaseflow_protocol::SnapshotEpoch;
use leaseflow_protocol::access::{Scope, TokenList, TokenSpec};
use leaseflow_protocol::membership::{DeploymentId, ExpiryReason, Note, Profile, Renewal, View};
use leaseflow_protocol::store::{Incarnation, MetaRequest, Reply, Request, Store, Traces};
use leaseflow_protocol::trial::{Counts, Findings, Trial, TrialRequest, TrialState, TrialStatus};
use leaseflow_protocol::{IdWindow, Tenure};

use crate::insist;

const LONG_LEASE_MS: u32 = 600_000;

async fn ask(store: &dyn Store, request: MetaRequest) -> Reply {
    insist(store, Request::Meta(request)).await
}

async fn begin(store: &dyn Store, address: &str, nonce: u64, lease_timeout_ms: u32) -> Tenure {
    let (name, url, peer_address) = (address.into(), address.into(), address.into());
    let profile = Profile {
        name,
        url,
        peer_address,
        lease_timeout_ms,
        program: Default::default(),
        zone: None,
    };
    match ask(store, MetaRequest::Begin { profile, nonce }).await {
        Reply::Begun(tenure, view) if view.member(tenure).is_some() => tenure,
        other => panic!("beginning got {other:?}"),
    }
}

async fn view(store: &dyn Store) -> View {
    match ask(store, MetaRequest::View).await {
        Reply::View(view) => view,
        other => panic!("a view got {other:?}"),
    }
}

async fn expiry_reason(store: &dyn Store, tenure: Tenure) -> Option<ExpiryReason> {
    view(store).await.member(tenure).expect("it is not retired").expiry_reason
}

async fn renew(store: &dyn Store, tenure: Tenure) {
    let (serving, silent, gone) = (DeploymentId(0), Vec::new(), Vec::new());
    ask(
        store,
        MetaRequest::Renew(Renewal {
            tenure,
            revision: 0,
            serving,
            snapshot: SnapshotEpoch(0),
            silent,
            gone,
            stall: None,
        }),
    )
    .await;
}

/// A repeat gets the same tenure, a successor replaces it, and nothing revives it.
pub async fn a_tenure_begins_once_and_ends_for_ever(store: &dyn Store) {
    let first = begin(store, "here", 1, LONG_LEASE_MS).await;
    assert_eq!(begin(store, "here", 1, LONG_LEASE_MS).await, first);
    let second = begin(store, "here", 2, LONG_LEASE_MS).await;
    assert!(second > first);
    renew(store, first).await;
    assert_eq!(expiry_reason(store, first).await, Some(ExpiryReason::Replaced));
    ask(store, MetaRequest::Retire(first)).await;
    renew(store, first).await;
    assert!(view(store).await.is_retired(first));
    ask(store, MetaRequest::Resign(second)).await;
    assert_eq!(expiry_reason(store, second).await, Some(ExpiryReason::Resigned));
}

/// The store's own clock drives this, while somebody else renews.
pub async fn a_tenure_that_stops_renewing_expires(store: &dyn Store) {
    let silent = begin(store, "silent", 1, 300).await;
    let steady = begin(store, "steady", 2, LONG_LEASE_MS).await;
    for _ in 0..1000 {
        renew(store, steady).await;
        if expiry_reason(store, silent).await.is_some() {
            break;
        }
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    assert_eq!(expiry_reason(store, silent).await, Some(ExpiryReason::Expired));
    assert_eq!(expiry_reason(store, steady).await, None);
}

/// A late repeat does not put old code back.
pub async fn a_deployment_happens_once(store: &dyn Store) {
    let deploy = |code: &str, nonce| {
        ask(
            store,
            MetaRequest::Deploy {
                code: code.into(),
                nonce,
                note: Note::default(),
                replaces: None,
                by: None,
            },
        )
    };
    assert_eq!(deploy("old", 7).await, Reply::Deployed(DeploymentId(1)));
    assert_eq!(deploy("new", 8).await, Reply::Deployed(DeploymentId(2)));
    assert_eq!(deploy("old", 7).await, Reply::Deployed(DeploymentId(1)));
    assert_eq!(view(store).await.deployment, DeploymentId(2));
    let code = |id| ask(store, MetaRequest::Code(DeploymentId(id)));
    assert_eq!(code(2).await, Reply::Code(Some("new".into())));
    assert_eq!(code(3).await, Reply::Code(None));
}

/// So two at once cannot each be checked against what the other replaces.
pub async fn a_deployment_replaces_only_the_one_that_it_names(store: &dyn Store) {
    let deploy = |nonce, replaces| {
        let (note, replaces) = (Note::default(), Some(DeploymentId(replaces)));
        ask(store, MetaRequest::Deploy { code: "code".into(), nonce, note, replaces, by: None })
    };
    assert_eq!(deploy(7, 0).await, Reply::Deployed(DeploymentId(1)));
    assert_eq!(deploy(8, 0).await, Reply::Done);
    assert_eq!(deploy(7, 0).await, Reply::Deployed(DeploymentId(1)));
    assert_eq!(deploy(9, 1).await, Reply::Deployed(DeploymentId(2)));
}

/// Those of the same code have the same digest.
pub async fn deployments_are_listed_newest_first(store: &dyn Store) {
    for (nonce, code) in (0..).zip(["one", "other", "one"]) {
        let note = Note { message: code.into(), ..Note::default() };
        ask(
            store,
            MetaRequest::Deploy { code: code.into(), nonce, note, replaces: None, by: None },
        )
        .await;
    }
    let Reply::Deployments(listed) = ask(store, MetaRequest::Deployments).await else {
        panic!("not a list of deployments")
    };
    let numbers: Vec<_> = listed.iter().map(|each| (each.id.0, each.has_code)).collect();
    assert_eq!(numbers, [(3, true), (2, true), (1, true)]);
    assert_eq!(listed[1].note.message, "other");
    assert!(listed[0].digest == listed[2].digest && listed[0].digest != listed[1].digest);
}

async fn ask_of_trial(store: &dyn Store, request: TrialRequest) -> Reply {
    ask(store, MetaRequest::Trial(Box::new(request))).await
}

async fn trial_after(store: &dyn Store, request: TrialRequest) -> TrialStatus {
    let Reply::Trial(Some(status)) = ask_of_trial(store, request).await else { panic!("no trial") };
    *status
}

async fn begin_trial(store: &dyn Store, number: u64, nonce: u64) -> Reply {
    let trial =
        Trial { deployment: DeploymentId(number), percent: 5, compare: false, stop_after: 2 };
    let (code, note) = ("new".into(), Note::default());
    ask_of_trial(store, TrialRequest::Begin { code, nonce, note, trial, by: None }).await
}

async fn deploy_old_code(store: &dyn Store, nonce: u64) -> Reply {
    let (code, note) = ("old".into(), Note::default());
    ask(store, MetaRequest::Deploy { code, nonce, note, replaces: None, by: None }).await
}

/// It does so by deploying the current code again, and its own code is then gone.
pub async fn a_trial_counts_each_report_once_and_stops_itself(store: &dyn Store) {
    let deployment = DeploymentId(2);
    deploy_old_code(store, 1).await;
    assert_eq!(begin_trial(store, 2, 2).await, Reply::Deployed(deployment));
    let report = |sequence| {
        let workflows = [("pay".to_owned(), Counts { failures: 1, ..Counts::default() })].into();
        let findings = Findings { workflows, ..Findings::default() };
        ask_of_trial(
            store,
            TrialRequest::Report { deployment, tenure: Tenure(1), sequence, findings },
        )
    };
    report(1).await;
    report(1).await;
    assert_eq!(trial_after(store, TrialRequest::Status).await.state, TrialState::Open);
    report(2).await;
    assert_eq!(trial_after(store, TrialRequest::Status).await.state, TrialState::Failed);
    assert_eq!(begin_trial(store, 2, 2).await, Reply::Deployed(deployment));
    let view = view(store).await;
    assert_eq!((view.deployment, view.trial), (DeploymentId(3), None));
    assert_eq!(
        ask(store, MetaRequest::Code(view.deployment)).await,
        Reply::Code(Some("old".into()))
    );
    assert_eq!(ask(store, MetaRequest::Code(deployment)).await, Reply::Code(None));
}

/// Nor does a late request about an earlier trial.
pub async fn only_a_promotion_makes_a_trials_code_current(store: &dyn Store) {
    let promote = |number| {
        let (deployment, note) = (DeploymentId(number), Note::default());
        trial_after(store, TrialRequest::End { deployment, promotes: true, note, by: None })
    };
    let current = async || ask(store, MetaRequest::Code(view(store).await.deployment)).await;
    assert!(matches!(begin_trial(store, 1, 1).await, Reply::Refused(_)));
    deploy_old_code(store, 2).await;
    begin_trial(store, 2, 3).await;
    assert!(matches!(begin_trial(store, 2, 4).await, Reply::Refused(_)));
    let deploy_plainly = |nonce| {
        let (code, note, replaces) = ("other".into(), Note::default(), None);
        ask_of_trial(
            store,
            TrialRequest::DeployUnlessOpen { code, nonce, note, replaces, by: None },
        )
    };
    assert!(matches!(deploy_plainly(8).await, Reply::Refused(_)));
    assert_eq!(trial_after(store, TrialRequest::Status).await.state, TrialState::Open);
    assert_eq!(deploy_old_code(store, 5).await, Reply::Deployed(DeploymentId(3)));
    assert_eq!(promote(2).await.state, TrialState::Stopped);
    assert!(matches!(begin_trial(store, 2, 6).await, Reply::Refused(_)));
    begin_trial(store, 4, 7).await;
    assert_eq!(promote(2).await.state, TrialState::Open);
    assert_eq!(current().await, Reply::Code(Some("old".into())));
    assert_eq!(promote(4).await.ended_by, Some(DeploymentId(4)));
    assert_eq!(current().await, Reply::Code(Some("new".into())));
    assert_eq!(deploy_plainly(9).await, Reply::Deployed(DeploymentId(5)));
    begin_trial(store, 6, 10).await;
    assert_eq!(deploy_plainly(9).await, Reply::Deployed(DeploymentId(5)), "it is a repeat");
    assert_eq!(current().await, Reply::Code(Some("other".into())));
}

/// The list of tokens is replaced only over the revision that the change was made from.
pub async fn a_late_change_does_not_bring_a_revoked_token_back(store: &dyn Store) {
    let spec = TokenSpec::new("app", vec![Scope::Run("pay".into())]);
    let with = |revision| TokenList::new(revision, vec![([7; 32], spec.clone())]);
    let without = |revision| TokenList::new(revision, Vec::new());
    let replace = |list| ask(store, MetaRequest::ReplaceTokens(list));
    assert_eq!(replace(with(0)).await, Reply::Tokens(with(1)));
    assert_eq!(replace(without(1)).await, Reply::Tokens(without(2)));
    assert_eq!(replace(with(0)).await, Reply::Tokens(without(2)));
    let since = |known| ask(store, MetaRequest::Tokens { known: Some(known) });
    assert_eq!(since(1).await, Reply::Tokens(without(2)));
    assert_eq!(since(2).await, Reply::Done);
}

/// Its worker may have sent it before the revocation, or have been suspended through that.
pub async fn a_revoked_token_changes_neither_the_code_nor_the_id_window(store: &dyn Store) {
    let (by, spec) = (Some([7; 32]), TokenSpec::new("ci", vec![Scope::Admin]));
    let deploy = |nonce| {
        let (code, note) = ("code".into(), Note::default());
        ask(store, MetaRequest::Deploy { code, nonce, note, replaces: None, by })
    };
    let tenure = begin(store, "a", 1, LONG_LEASE_MS).await;
    let list = TokenList::new(0, vec![([7; 32], spec)]);
    ask(store, MetaRequest::ReplaceTokens(list)).await;
    assert_eq!(deploy(1).await, Reply::Deployed(DeploymentId(1)));

    let before = view(store).await.revision;
    ask(store, MetaRequest::ReplaceTokens(TokenList::new(1, Vec::new()))).await;
    let revoked = view(store).await;
    assert!(revoked.revision > before && revoked.tokens_revision == 2);
    assert_eq!(ask(store, MetaRequest::Heard(revoked.revision)).await, Reply::Behind(vec![tenure]));
    assert_eq!(deploy(2).await, Reply::Revoked);
    let window = IdWindow { length_ms: Some(60_000), horizon_ms: 5 };
    let set = MetaRequest::SetIdWindow { window, revision: revoked.revision, by };
    assert_eq!(ask(store, set).await, Reply::Revoked);
    assert_eq!(view(store).await, revoked);
}

/// Nor is any retired. Afterwards they are numbered above all that another shard knew of.
pub async fn no_tenure_begins_during_a_succession(store: &dyn Store) {
    let (old, forgotten) = (begin(store, "a", 1, LONG_LEASE_MS).await, Tenure(50_000));
    let profile = view(store).await.members[0].profile.clone();
    let traces =
        Traces { last_tenure: Some(forgotten), ids_forgotten_before_ms: 500, ..Traces::default() };
    let beginning = MetaRequest::BeginSuccession { incarnation: Incarnation(7), traces };
    ask(store, beginning.clone()).await;
    assert_eq!(expiry_reason(store, old).await, Some(ExpiryReason::Superseded));
    assert_eq!(ask(store, MetaRequest::Begin { profile, nonce: 2 }).await, Reply::Done);
    assert!(!view(store).await.is_retired(forgotten));

    let Reply::Succession(Some(succession)) = ask(store, MetaRequest::Succession).await else {
        panic!("no succession has begun");
    };
    ask(store, MetaRequest::CompleteSuccession(succession)).await;
    let new = begin(store, "a", 2, LONG_LEASE_MS).await;
    assert!(new > succession.earlier && succession.earlier > forgotten);
    for late in [beginning, MetaRequest::CompleteSuccession(succession)] {
        ask(store, late).await;
    }
    let view = view(store).await;
    assert!(view.is_retired(old) && view.is_retired(forgotten) && !view.has_ended(new));
    assert_eq!(view.id_window.horizon_ms, 500);
}
