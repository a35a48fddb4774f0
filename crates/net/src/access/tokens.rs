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
use ring::digest::{SHA256, digest};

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
    let TokenSpec { name, scopes } = &spec;
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_".contains(letter);
    if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.chars().all(is_plain) {
        return refuse(format!("a token's name is 1 to {NAME_BYTES_MAX} letters, digits, - or _"));
    }
    if scopes.is_empty() {
        return refuse("a token needs at least one scope");
    }
    scopes.iter().try_for_each(Scope::check_is_exact).or_else(refuse)?;
    let token = format!("{PREFIX}{}", hex::encode(rand::random::<[u8; 32]>()));
    let entry = (hash(&token), spec.clone());
    let mut list = read(store).await;
    while !list.tokens.contains(&entry) {
        check_author(&list, by)?;
        if list.tokens.iter().any(|(_, other)| other.name == *name) {
            return refuse(format!("a token is already named {name}; choose another name"));
        }
        if list.tokens.len() >= TOKENS_MAX {
            return refuse(format!("there are already {TOKENS_MAX} tokens; revoke some"));
        }
        list.tokens.push(entry.clone());
        list = replace(store, list).await;
    }
    tracing::info!("made the token {name}, with {scopes:?}");
    Ok(NewToken { token })
}

/// Adds another cluster's tokens. One whose name is taken gets a number after that.
pub async fn add_restored(
    store: &dyn Store,
    restored: &[(TokenHash, TokenSpec)],
    by: Option<TokenHash>,
) -> Result<(), Problem> {
    let mut list = read(store).await;
    if restored.len() > 2 * TOKENS_MAX {
        return refuse("no cluster has so many tokens");
    }
    while !restored.iter().all(|(hash, _)| list.has(hash)) {
        check_author(&list, by)?;
        // Once another has opened the cluster, one that is missing may have been revoked there.
        match store.call(Request::Meta(MetaRequest::View)).await {
            Ok(Reply::View(view)) if view.is_closed() => {}
            Ok(_) => break,
            Err(error) => return Err(Problem::new(Code::Unavailable, error.to_string())),
        }
        for (hash, TokenSpec { name, scopes }) in restored {
            let mut names =
                [name.clone()].into_iter().chain((2..).map(|it| format!("{name}-{it}")));
            let free = names.find(|name| list.tokens.iter().all(|(_, other)| other.name != *name));
            let missing = free.filter(|_| !list.has(hash));
            list.tokens
                .extend(missing.map(|name| (*hash, TokenSpec { name, scopes: scopes.clone() })));
        }
        list = replace(store, list).await;
    }
    Ok(())
}

/// Renames those of a standby's own that have the names of its primary's, which are the ones in use.
pub async fn make_way_for(store: &dyn Store, theirs: &TokenList) {
    let is_in = |list: &TokenList, name: &str| list.tokens.iter().any(|(_, it)| it.name == name);
    let is_in_the_way = |(hash, it): &(_, TokenSpec)| !theirs.has(hash) && is_in(theirs, &it.name);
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

/// Revokes the token called `name`, and gives those that are left.
pub async fn revoke(
    store: &dyn Store,
    name: &str,
    by: Option<TokenHash>,
) -> Result<TokenSpecs, Problem> {
    let mut list = read(store).await;
    check_author(&list, by)?;
    let Some(entry) = list.tokens.iter().find(|(_, spec)| spec.name == name).cloned() else {
        return refuse("no token has that name; see `leaseflow tokens list`");
    };
    while list.tokens.contains(&entry) {
        check_author(&list, by)?;
        list.tokens.retain(|other| *other != entry);
        list = replace(store, list).await;
    }
    tracing::info!("revoked the token {name}");
    Ok(specs(list))
}

/// A token has 256 random bits, so a slow or salted hash would add nothing.
pub(crate) fn hash(token: &str) -> TokenHash {
    digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn check_author(list: &TokenList, by: Option<TokenHash>) -> Result<(), Problem> {
    by.is_none_or(|by| list.has(&by)).then_some(()).ok_or_else(wrong_or_revoked)
}

fn specs(list: TokenList) -> TokenSpecs {
    TokenSpecs { tokens: list.tokens.into_iter().map(|(_, spec)| spec).collect() }
}

fn refuse<T>(message: impl Into<String>) -> Result<T, Problem> {
    Err(Problem::new(Code::BadRequest, message))
}

/// Every token that is good, with its hash.
pub async fn read(store: &dyn Store) -> TokenList {
    ask(store, MetaRequest::Tokens { known: None }).await
}

async fn replace(store: &dyn Store, list: TokenList) -> TokenList {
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
        let TokenSpec { scopes, .. } = postcard::from_bytes(&stored).unwrap();
        assert_eq!(scopes.len(), 2);
        assert!(!Need::Run("pay").is_met_by(&scopes) && !Need::Run("payout").is_met_by(&scopes));
    }
}
