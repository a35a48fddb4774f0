//! Adding and removing issuers, and storing the tokens that they give.
//!
//! Issuers are in the same list as [`tokens`](super::tokens), and change by the same rule. So an
//! issuer and its tokens go in one step, and an exchange that is under way then stores nothing.

use leaseflow_protocol::access::{TokenHash, TokenList, TokenSpec};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::sign_on::{Issuer, Issuers};
use leaseflow_protocol::store::Store;

use super::tokens::{
    check_author, check_can_audit, check_name_and_scopes, draw, read, refuse, replace,
    version_while_closed,
};

const ISSUERS_MAX: usize = 64;
/// Apart from the tokens that are made by hand, so that these can never crowd those out.
const EXCHANGED_MAX: usize = 2048;
/// The processes of one service share a subject. One more takes the place of its oldest token.
const PER_SUBJECT_MAX: usize = 256;

/// Adds one. It may be repeated.
pub async fn add(
    store: &dyn Store,
    issuer: Issuer,
    by: Option<TokenHash>,
) -> Result<Issuers, Problem> {
    let Issuer { name, scopes, .. } = &issuer;
    check_name_and_scopes("an issuer", name, scopes)?;
    // Some issuers give anybody a JWT, with any audience.
    if issuer.audience.is_empty() || issuer.claims.is_empty() {
        return refuse(
            "an issuer needs an audience, and at least one claim, such as groups=support; to let \
             in all to whom it gives that audience, use the claim aud=AUDIENCE",
        );
    }
    let mut list = read(store).await;
    while !list.issuers.contains(&issuer) {
        check_author(&list, by)?;
        check_can_audit(&list, issuer.audit_reads)?;
        if list.issuers.iter().any(|other| other.name == *name) {
            return refuse(format!("an issuer is already named {name}; choose another name"));
        }
        if list.issuers.len() >= ISSUERS_MAX {
            return refuse(format!("there are already {ISSUERS_MAX} issuers; remove some"));
        }
        list.issuers.push(issuer.clone());
        list = replace(store, list).await;
    }
    Ok(Issuers { issuers: list.issuers })
}

/// Removes the one called `name`, with every token that it had a part in.
pub async fn remove(
    store: &dyn Store,
    name: &str,
    by: Option<TokenHash>,
) -> Result<Issuers, Problem> {
    let mut list = read(store).await;
    check_author(&list, by)?;
    let Some(issuer) = list.issuers.iter().find(|it| it.name == name).cloned() else {
        return refuse("no issuer has that name; see `leaseflow issuers list`");
    };
    while list.issuers.contains(&issuer) {
        check_author(&list, by)?;
        list.issuers.retain(|other| *other != issuer);
        list.tokens.retain(|(_, spec)| !spec.issuers.contains(&issuer.name));
        list = replace(store, list).await;
    }
    Ok(Issuers { issuers: list.issuers })
}

/// Stores a token, if all the issuers that it was `granted` by still stand. Gives its secret.
pub async fn give(
    store: &dyn Store,
    spec: TokenSpec,
    granted: &[Issuer],
) -> Result<String, Problem> {
    let (token, entry) = draw(spec);
    let is_its = |(_, other): &(_, TokenSpec)| other.name == entry.1.name;
    let mut list = read(store).await;
    while !list.has(&entry.0) {
        if !granted.iter().all(|issuer| list.issuers.contains(issuer)) {
            return Err(Problem::new(
                Code::Unavailable,
                "an issuer was removed meanwhile; try again",
            ));
        }
        if list.tokens.iter().filter(|it| is_its(it)).count() >= PER_SUBJECT_MAX
            && let Some(oldest) = list.tokens.iter().position(is_its)
        {
            list.tokens.remove(oldest);
        }
        if list.tokens.iter().filter(|(_, it)| it.is_exchanged()).count() >= EXCHANGED_MAX {
            let message = format!(
                "{EXCHANGED_MAX} tokens from issuers are in use; revoke some, or wait for their ends"
            );
            return Err(Problem::new(Code::Overloaded, message));
        }
        list.tokens.push(entry.clone());
        list = replace(store, list).await;
    }
    Ok(token)
}

/// Gives a standby that is being promoted its primary's issuers, and turns the audit log on if that
/// had it on. Of two issuers with one name, its own stays.
pub async fn inherit(store: &dyn Store, theirs: &TokenList) -> Result<(), Problem> {
    let mut list = read(store).await;
    loop {
        let is_new = |it: &&Issuer| list.issuers.iter().all(|own| own.name != it.name);
        let new: Vec<_> = theirs.issuers.iter().filter(is_new).cloned().collect();
        if new.is_empty() && (list.is_audited || !theirs.is_audited) {
            return Ok(());
        }
        if version_while_closed(store).await?.is_none() {
            return Ok(());
        }
        list.issuers.extend(new);
        list.is_audited |= theirs.is_audited;
        list = replace(store, list).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use leaseflow_machines::MemoryStore;
    use leaseflow_protocol::access::Scope;
    use leaseflow_protocol::store::{Layout, PendingReply, Request};

    use super::*;

    struct Memory(Layout, Mutex<MemoryStore>);

    impl Store for Memory {
        fn layout(&self) -> &Layout {
            &self.0
        }

        fn call(&self, request: Request) -> PendingReply {
            Box::pin(std::future::ready(self.1.lock().unwrap().apply(request, 0)))
        }
    }

    async fn with_issuers(names: [&str; 2]) -> (Memory, [Issuer; 2]) {
        let store = Memory(Layout::even(1), MemoryStore::new(Layout::even(1)).into());
        let issuers = names.map(|name| Issuer {
            name: name.into(),
            url: "https://sso.invalid".into(),
            audience: "leaseflow".into(),
            claims: [("groups".into(), name.into())].into(),
            scopes: vec![Scope::Read],
            audit_reads: false,
        });
        for issuer in &issuers {
            add(&store, issuer.clone(), None).await.unwrap();
        }
        (store, issuers)
    }

    async fn give_by(store: &Memory, name: &str, granted: &[Issuer]) -> Result<String, Problem> {
        let issuers = granted.iter().map(|it| it.name.clone()).collect();
        give(store, TokenSpec { issuers, ..TokenSpec::new(name, vec![Scope::Read]) }, granted).await
    }

    #[tokio::test]
    async fn an_issuer_takes_its_tokens_with_it_and_gives_no_more() {
        let (store, both) = with_issuers(["kept", "gone"]).await;
        for (name, granted) in [("a", &both[..1]), ("b", &both[1..]), ("c", &both[..])] {
            give_by(&store, name, granted).await.unwrap();
        }
        remove(&store, "gone", None).await.unwrap();
        assert!(give_by(&store, "late", &both).await.is_err());
        let left: Vec<_> = read(&store).await.tokens.into_iter().map(|(_, it)| it.name).collect();
        assert_eq!(left, ["a"]);
    }

    #[tokio::test]
    async fn one_subject_crowds_out_only_its_own_tokens() {
        let (store, both) = with_issuers(["one", "other"]).await;
        give_by(&store, "calm", &both).await.unwrap();
        for _ in 0..PER_SUBJECT_MAX + 10 {
            give_by(&store, "busy", &both).await.unwrap();
        }
        let tokens = read(&store).await.tokens;
        assert_eq!((tokens.len(), &*tokens[0].1.name), (PER_SUBJECT_MAX + 1, "calm"));
    }
}
