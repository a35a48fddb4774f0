//! Making, listing and revoking tokens.
//!
//! The list is replaced whole, and only over the revision that it was made from. So
//! a change that reaches the store late cannot bring a revoked token back. Nor can the
//! token that a change is made `by` act after its own revocation, since that list must have it.
//! Each call here tries until the store answers, and the caller bounds the wait.

use std::time::Duration;

use leaseflow_protocol::access::{
    NewToken, Scope, TokenHash, TokenList, TokenSpec, TokenSpecs, wrong_or_revoked,
};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use leaseflow_protocol::time::calendar_time;
use leaseflow_protocol::version::ClusterVersion;
use ring::digest::{SHA256, digest};

use crate::unix_ms;

const TOKENS_MAX: usize = 1024;
const NAME_BYTES_MAX: usize = 64;
/// Lets scanners of source code and logs recognise a token.
const PREFIX: &str = "leaseflow_";
/// What [`make_way_for`] adds to a name.
pub const STANDBY_SUFFIX: &str = "-standby";
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Makes a token. Only its hash leaves this process, except in the result.
pub async fn create(
    store: &dyn Store,
    spec: TokenSpec,
    by: Option<TokenHash>,
) -> Result<NewToken, Problem> {
    let TokenSpec { name, scopes, .. } = &spec;
    check_name_and_scopes("a token", name, scopes)?;
    if spec.has_expired(unix_ms()) {
        return refuse("the token's end is in this worker's past; check both machines' clocks");
    }
    let (token, entry) = draw(spec.clone());
    let mut list = read(store).await;
    while !list.tokens.contains(&entry) {
        check_author(&list, by)?;
        check_can_audit(&list, spec.audit_reads)?;
        if list.tokens.iter().any(|(_, other)| other.name == *name) {
            return refuse(format!("a token is already named {name}; choose another name"));
        }
        if list.tokens.iter().filter(|(_, it)| !it.is_exchanged()).count() >= TOKENS_MAX {
            return refuse(format!("there are already {TOKENS_MAX} tokens; revoke some"));
        }
        list.tokens.push(entry.clone());
        list = replace(store, list).await;
    }
    tracing::info!("made the token {name}, with {scopes:?}");
    Ok(NewToken { token })
}

pub(super) fn check_name_and_scopes(
    what: &str,
    name: &str,
    scopes: &[Scope],
) -> Result<(), Problem> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_".contains(letter);
    if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.chars().all(is_plain) {
        return refuse(format!("{what}'s name is 1 to {NAME_BYTES_MAX} letters, digits, - or _"));
    }
    if scopes.is_empty() {
        return refuse(format!("{what} needs at least one scope"));
    }
    scopes.iter().try_for_each(Scope::check_is_exact).or_else(refuse)
}

pub(super) fn check_can_audit(list: &TokenList, audits_reads: bool) -> Result<(), Problem> {
    if audits_reads && !list.is_audited {
        return refuse(
            "the audit log is off, so no read would be in it; run `leaseflow audit start`",
        );
    }
    Ok(())
}

/// A new secret, and its entry. The secret states its end, so that a node can say why it is refused
/// long after the list has dropped it.
pub(super) fn draw(spec: TokenSpec) -> (String, (TokenHash, TokenSpec)) {
    let end = spec.expires_unix_ms.map(|end_ms| format!("_{end_ms}")).unwrap_or_default();
    let token = format!("{PREFIX}{}{end}", hex::encode(rand::random::<[u8; 32]>()));
    let entry = (hash(&token), spec);
    (token, entry)
}

/// What a token states can only get it refused.
pub(super) fn check_stated_end(token: &str) -> Result<(), Problem> {
    let end_ms = token.strip_prefix(PREFIX).and_then(|it| it.split_once('_')?.1.parse().ok());
    end_ms.filter(|end_ms| *end_ms <= unix_ms()).map_or(Ok(()), |end_ms| Err(expired(end_ms)))
}

pub(super) fn expired(end_ms: u64) -> Problem {
    let end = humantime::format_rfc3339_seconds(calendar_time(end_ms));
    let message =
        format!("the token has ended: it expired at {end}; sign in again, or make another");
    Problem::new(Code::Unauthenticated, message)
}

/// Takes off the list the tokens that have ended by both this clock and the store's, so that one
/// fast clock ends none for good. It tries once.
pub async fn drop_expired(store: &dyn Store) {
    let Ok(Reply::Clock { unix_ms: store_ms, .. }) =
        store.call(Request::Meta(MetaRequest::Clock)).await
    else {
        return;
    };
    let (now_ms, mut list) = (store_ms.min(unix_ms()), read(store).await);
    if list.tokens.extract_if(.., |(_, spec)| spec.has_expired(now_ms)).count() > 0 {
        replace(store, list).await;
    }
}

/// Turns the audit log on or off.
pub async fn set_audited(
    store: &dyn Store,
    is_on: bool,
    by: Option<TokenHash>,
) -> Result<(), Problem> {
    let mut list = read(store).await;
    while list.is_audited != is_on {
        check_author(&list, by)?;
        list = replace(store, TokenList { is_audited: is_on, ..list }).await;
    }
    Ok(())
}

/// Whether a restore or a promotion would bring this token along.
pub fn is_restorable(spec: &TokenSpec) -> bool {
    !spec.is_exchanged() && !spec.has_expired(unix_ms())
}

/// Adds another cluster's tokens, with their ends. One whose name is taken gets a number after that.
pub async fn add_restored(
    store: &dyn Store,
    restored: &[(TokenHash, TokenSpec)],
    by: Option<TokenHash>,
) -> Result<(), Problem> {
    let mut list = read(store).await;
    let restored: Vec<_> = restored.iter().filter(|(_, spec)| is_restorable(spec)).collect();
    if restored.len() > 2 * TOKENS_MAX {
        return refuse("no cluster has so many tokens");
    }
    while !restored.iter().all(|(hash, _)| list.has(hash)) {
        check_author(&list, by)?;
        let Some(version) = version_while_closed(store).await? else { break };
        for (hash, spec) in &restored {
            version.require(spec.version(), "restoring these tokens")?;
            let name = &spec.name;
            let mut names =
                [name.clone()].into_iter().chain((2..).map(|it| format!("{name}-{it}")));
            let free = names.find(|name| list.tokens.iter().all(|(_, other)| other.name != *name));
            let missing = free.filter(|_| !list.has(hash));
            list.tokens.extend(missing.map(|name| (*hash, TokenSpec { name, ..spec.clone() })));
        }
        list = replace(store, list).await;
    }
    Ok(())
}

/// `None` once another has opened the cluster, since what is missing may have been revoked there.
pub(super) async fn version_while_closed(
    store: &dyn Store,
) -> Result<Option<ClusterVersion>, Problem> {
    match store.call(Request::Meta(MetaRequest::View)).await {
        Ok(Reply::View(view)) if view.is_closed() => Ok(Some(view.version)),
        Ok(_) => Ok(None),
        Err(error) => Err(Problem::new(Code::Unavailable, error.to_string())),
    }
}

/// Renames those of a standby's own that have the names of its primary's, which are the ones in use.
pub async fn make_way_for(store: &dyn Store, theirs: &TokenList) {
    let is_in = |list: &TokenList, name: &str| list.tokens.iter().any(|(_, it)| it.name == name);
    let is_in_the_way = |(hash, it): &(_, TokenSpec)| {
        !it.is_exchanged() && !theirs.has(hash) && is_in(theirs, &it.name)
    };
    let mut list = read(store).await;
    while let Some(place) = list.tokens.iter().position(is_in_the_way) {
        let mut name = list.tokens[place].1.name.clone();
        while is_in(&list, &name) || is_in(theirs, &name) {
            name += STANDBY_SUFFIX;
        }
        list.tokens[place].1.name = name;
        list = replace(store, list).await;
    }
}

/// Every token that is good.
pub async fn list(store: &dyn Store) -> TokenSpecs {
    specs(read(store).await)
}

/// Revokes every token called `name`, and gives those that are left.
pub async fn revoke(
    store: &dyn Store,
    name: &str,
    by: Option<TokenHash>,
) -> Result<TokenSpecs, Problem> {
    let mut list = read(store).await;
    check_author(&list, by)?;
    let named: Vec<_> = list.tokens.iter().filter(|(_, spec)| spec.name == name).cloned().collect();
    if named.is_empty() {
        return refuse("no token has that name; see `leaseflow tokens list`");
    }
    while named.iter().any(|entry| list.tokens.contains(entry)) {
        check_author(&list, by)?;
        list.tokens.retain(|other| !named.contains(other));
        list = replace(store, list).await;
    }
    tracing::info!("revoked the token {name}");
    Ok(specs(list))
}

/// A token has 256 random bits, so a slow or salted hash would add nothing.
pub(crate) fn hash(token: &str) -> TokenHash {
    digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

pub(super) fn check_author(list: &TokenList, by: Option<TokenHash>) -> Result<(), Problem> {
    by.is_none_or(|by| list.has(&by)).then_some(()).ok_or_else(wrong_or_revoked)
}

fn specs(list: TokenList) -> TokenSpecs {
    TokenSpecs { tokens: list.tokens.into_iter().map(|(_, spec)| spec).collect() }
}

pub(super) fn refuse<T>(message: impl Into<String>) -> Result<T, Problem> {
    Err(Problem::new(Code::BadRequest, message))
}

/// Every token that is good, with its hash.
pub async fn read(store: &dyn Store) -> TokenList {
    ask(store, MetaRequest::Tokens { known: None }).await
}

pub(super) async fn replace(store: &dyn Store, list: TokenList) -> TokenList {
    ask(store, MetaRequest::ReplaceTokens(list)).await
}

async fn ask(store: &dyn Store, request: MetaRequest) -> TokenList {
    loop {
        if let Ok(Reply::Tokens(list)) = store.call(Request::Meta(request.clone())).await {
            return list;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::access::Need;

    use super::*;

    #[test]
    fn a_stored_scope_with_a_star_still_loads_and_matches_nothing() {
        let stored = postcard::to_stdvec(&("app", vec!["run:*", "run:pay*"])).unwrap();
        let (_, scopes): (String, Vec<Scope>) = postcard::from_bytes(&stored).unwrap();
        assert_eq!(scopes.len(), 2);
        assert!(!Need::Run("pay").is_met_by(&scopes) && !Need::Run("payout").is_met_by(&scopes));
    }

    #[test]
    fn a_prefix_allows_no_key_outside_it_and_nothing_but_keys() {
        let scopes = ["read:wallet:".parse().unwrap()];
        for key in ["wallet:", "wallet:1", "wallet::", "wallet:\u{10ffff}"] {
            assert!(Need::ReadWithin(key).is_met_by(&scopes), "{key}");
        }
        for key in ["", "w", "wallet", "wallet9", "wallet;", "Wallet:1", " wallet:", "a/wallet:1"] {
            assert!(!Need::ReadWithin(key).is_met_by(&scopes), "{key}");
        }
        for need in [Need::Read, Need::Outcome, Need::Monitor, Need::DryRun, Need::Backup] {
            assert!(!need.is_met_by(&[scopes[0].clone(), Scope::RunAny]), "{need:?}");
        }
    }
}
