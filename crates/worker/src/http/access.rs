//! The HTTP calls about tokens and issuers, and the switch of the audit log.

use axum::Json;
use axum::body::Body;
use futures::FutureExt;
use leaseflow_net::access::{Caller, issuers, tokens};
use leaseflow_protocol::access::{NewToken, Scope, TokenList, TokenSpec, TokenSpecs};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::sign_on::{Issuer, Issuers};

use super::call::{Call, malformed};
use super::spelling::Failure;
use crate::admin::rollout;
use crate::archive::revocations;
use crate::sign_on::check_url;
use crate::standby::orders;

/// Every node keeps every token's name and scopes in memory.
const SETTING_BYTES_MAX: usize = 4 << 10;
const TOKENS_ARE_LATE: &str =
    "the store did not answer in time; list the tokens to see what it did";
const ARCHIVE_IS_LATE: &str = "the token can do nothing more here, but the archive has yet to hear \
    of that, so a restore or a promotion would bring it back; see `leaseflow archive status`";
const NO_TOKEN_AND_ARCHIVE_IS_LATE: &str = "nothing was revoked now, since that name is not in \
    `leaseflow tokens list`. If it was revoked earlier, the archive may have yet to hear of that";
const REVOKE_AT_THE_STANDBY: &str = "this cluster now has no such token, but it has been replaced; \
    revoke it at the promoted standby too";
const REVOCATION_IS_LATE: &str = "the token is off the list, but some worker has yet to confirm \
                                  that it can do nothing there; check the status, and revoke it again";
const ISSUERS_ARE_LATE: &str =
    "the store did not answer in time; list the issuers to see what it did";

type Reply<T> = Result<Json<T>, Failure>;

pub(super) async fn create_token(call: Call, body: Body) -> Reply<NewToken> {
    let mut spec: TokenSpec = call.json(body, SETTING_BYTES_MAX).await?;
    if spec.maker.is_some() || spec.is_exchanged() {
        return Err(
            malformed("the cluster fills in a token's maker and issuers; leave them out").into()
        );
    }
    call.audit("create-token", &format!("{} {}", spec.name, spelled(&spec.scopes))).await?;
    let creating = async {
        let is_known = call.shell.keyring.is_some();
        spec.maker = is_known.then(|| call.caller.rights().holder().to_owned());
        tokens::create(&*call.shell.store, spec, call.caller.token()).await
    };
    call.change(TOKENS_ARE_LATE, creating).await.map(Json)
}

pub(super) async fn tokens(call: Call) -> Reply<TokenSpecs> {
    Ok(Json(call.ask(async { Ok(tokens::list(&*call.shell.store).await) }).await?))
}

pub(super) async fn revoke_token(mut call: Call) -> Reply<TokenSpecs> {
    let (name, by) = (call.subject("")?, call.caller.token());
    call.audit_if_able("revoke-token", &name).await?;
    spare_caller_if(&mut call, |own| own.name == name).await?;
    let left = call.change(TOKENS_ARE_LATE, tokens::revoke(&*call.shell.store, &name, by)).await;
    let lacks_it = |theirs: &TokenList| {
        theirs.tokens.iter().all(|(_, it)| it.name != name || it.is_exchanged())
    };
    see_through(&call, left, lacks_it).await
}

pub(super) async fn add_issuer(call: Call, body: Body) -> Reply<Issuers> {
    let issuer: Issuer = call.json(body, SETTING_BYTES_MAX).await?;
    check_url(&issuer.url).map_err(malformed)?;
    let Issuer { name, url, claims, scopes, .. } = &issuer;
    call.audit("add-issuer", &format!("{name} {url} {claims:?} {}", spelled(scopes))).await?;
    let adding = issuers::add(&*call.shell.store, issuer, call.caller.token());
    call.change(ISSUERS_ARE_LATE, adding).await.map(Json)
}

pub(super) async fn issuers(call: Call) -> Reply<Issuers> {
    let list = call.ask(tokens::read(&*call.shell.store).map(Ok)).await?;
    Ok(Json(Issuers { issuers: list.issuers }))
}

pub(super) async fn remove_issuer(mut call: Call) -> Reply<Issuers> {
    let (name, by) = (call.subject("")?, call.caller.token());
    call.audit_if_able("remove-issuer", &name).await?;
    spare_caller_if(&mut call, |own| own.issuers.contains(&name)).await?;
    let left = call.change(ISSUERS_ARE_LATE, issuers::remove(&*call.shell.store, &name, by)).await;
    see_through(&call, left, |theirs| theirs.issuers.iter().all(|it| it.name != name)).await
}

/// Otherwise a call that revokes its own token could be cut short by its success.
async fn spare_caller_if(
    call: &mut Call,
    is_revoked: impl Fn(&TokenSpec) -> bool,
) -> Result<(), Problem> {
    call.confirm_afresh().await?;
    if call.caller.rights().token().is_some_and(is_revoked) {
        call.caller = Caller::default();
    }
    Ok(())
}

/// Waits until what was taken off the list can do nothing, here or after a restore or a promotion.
async fn see_through<T>(
    call: &Call,
    left: Result<T, Failure>,
    lacks_it: impl Fn(&TokenList) -> bool,
) -> Reply<T> {
    // If there is no such name, this may be the repeat of a call that got no further.
    if let Ok(_) | Err(Failure::Refused(Problem { code: Code::BadRequest, .. })) = left {
        let enforced = call.within(REVOCATION_IS_LATE, rollout::complete(&call.shell)).await;
        enforced.map_err(Failure::Unknown)?;
        call.ask(orders::check_stays_revoked(&call.shell, lacks_it)).await?;
        let archived = revocations::until_archived(&call.shell).map(Ok);
        let late = if left.is_ok() { ARCHIVE_IS_LATE } else { NO_TOKEN_AND_ARCHIVE_IS_LATE };
        call.within(late, archived).await.map_err(Failure::Unknown)?;
        if call.ask(call.shell.current_view()).await?.is_replaced() {
            return Err(Failure::Refused(Problem::new(Code::BadRequest, REVOKE_AT_THE_STANDBY)));
        }
    }
    left.map(Json)
}

pub(super) async fn start_audit(call: Call, body: Body) -> Reply<serde_json::Value> {
    call.nothing(body).await?;
    if call.shell.keyring.is_none() {
        return Err(malformed("an open cluster knows no callers; secure it first").into());
    }
    let answer = set_audited(&call, true).await?;
    call.audit("start-audit", "").await.map_err(Failure::Unknown)?;
    Ok(answer)
}

pub(super) async fn stop_audit(call: Call, body: Body) -> Reply<serde_json::Value> {
    call.nothing(body).await?;
    call.audit_if_able("stop-audit", "").await?;
    set_audited(&call, false).await
}

async fn set_audited(call: &Call, is_on: bool) -> Reply<serde_json::Value> {
    let setting = async {
        tokens::set_audited(&*call.shell.store, is_on, call.caller.token()).await?;
        rollout::complete(&call.shell).await
    };
    let late = "that has not reached every worker yet; check the status, and run it again";
    call.change(late, setting).await?;
    Ok(Json(serde_json::json!({ "on": is_on })))
}

pub(super) fn spelled(scopes: &[Scope]) -> String {
    Vec::from_iter(scopes.iter().map(Scope::to_string)).join(",")
}
