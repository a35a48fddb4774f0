//! A node's copy of the tokens that are good.
//!
//! A call that commits goes by this copy, and its worker's tenure answers for that: a revocation
//! waits until the tenure has the new copy, or is sealed. Any other call waits for a copy that was
//! asked for after it came, since this node's clock may have stood still. One question is out at a
//! time, and serves all the calls that came before it.
//!
//! A copy that has not been confirmed for [`TRUSTED_FOR`] allows only monitoring, which matters most
//! while the store is down. So that bounds a revocation which could not be seen through.
//!
//! A token that has an end is refused from then on by this node's clock. A worker also
//! [takes it off the list](super::tokens::drop_expired), which reaches nodes whose clocks are slow.
//!
//! A store that goes back may list a revoked token again. Each node that saw it go refuses it still,
//! and takes it off that list.

use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use leaseflow_protocol::access::{
    Bearer, GoodTokens, Need, TokenHash, TokenList, TokenSpec, cannot_check, wrong_or_revoked,
};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::sign_on::Issuer;
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::access::tokens::expired;
use crate::unix_ms;

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// However many unknown tokens are tried, the store is asked no more often than this.
const REFRESH_PAUSE: Duration = Duration::from_millis(50);
/// How long an unknown token waits for a newer copy.
pub(crate) const REFRESH_PATIENCE: Duration = Duration::from_secs(1);
/// Once the store has left a question unanswered for this long, monitoring does not wait for it.
const SILENCE_MAX: Duration = Duration::from_millis(500);
/// Outlasts an election in the store.
pub(crate) const TRUSTED_FOR: Duration = Duration::from_secs(5);
/// A request that waits is not checked at every moment, so it is given up this much sooner.
const RECHECK_MARGIN: Duration = Duration::from_millis(100);
/// A token that ended this long ago is refused by any clock that is fit for TLS.
const REMEMBERED_MS: u64 = 24 * 3600 * 1000;

/// Knows no token until it [follows](Keyring::follow) a store.
#[derive(Default)]
pub struct Keyring {
    known: watch::Sender<Known>,
    /// How many questions have been sent. No clock is trusted to order them.
    asked: AtomicU64,
    /// Asks for another after [`REFRESH_PAUSE`].
    wanted: Notify,
    /// Asks for another at once.
    needed: Notify,
    /// Apart from the rest, since every call asks.
    is_audited: AtomicBool,
}

#[derive(Default)]
struct Known {
    good: Arc<GoodTokens>,
    specs: HashMap<TokenHash, Arc<TokenSpec>>,
    /// When `good` must be listed again.
    next_end_ms: Option<u64>,
    issuers: Vec<Issuer>,
    /// With the end that each had.
    revoked: HashMap<TokenHash, Option<u64>>,
    /// When the last question that the store answered was sent.
    confirmed: Option<Instant>,
    /// Which that was.
    answered: u64,
    /// Those since have gone unanswered for [`SILENCE_MAX`].
    is_store_silent: bool,
}

/// What a caller may do at one moment.
pub struct Rights(pub(crate) Basis);

pub(crate) enum Basis {
    Everything,
    Fresh(Arc<TokenSpec>),
    Stale(Arc<TokenSpec>),
    /// At this time.
    Expired(u64),
    Unknown,
}

impl Keyring {
    /// One that knows nothing but the revocations which this has seen.
    pub fn successor(&self) -> Self {
        let known = Known { revoked: self.known.borrow().revoked.clone(), ..Known::default() };
        Self { known: watch::Sender::new(known), ..Self::default() }
    }

    /// Keeps the copy up to date.
    pub async fn follow(&self, store: &dyn Store) -> Infallible {
        loop {
            let mut asking = pin!(self.ask(store));
            tokio::select! {
                biased;
                () = &mut asking => {}
                () = stay_awake_for(SILENCE_MAX) => {
                    self.known.send_modify(|known| known.is_store_silent = true);
                    asking.await;
                }
            }
            let resting = async {
                sleep(REFRESH_PAUSE).await;
                _ = timeout(REFRESH_INTERVAL - REFRESH_PAUSE, self.wanted.notified()).await;
            };
            tokio::select! {
                () = self.needed.notified() => {}
                () = resting => {}
            }
        }
    }

    /// Goes on until the store answers.
    async fn ask(&self, store: &dyn Store) {
        let mut known = Some(self.known.borrow().good.revision);
        loop {
            let question = (self.asked.fetch_add(1, SeqCst) + 1, Instant::now());
            match store.call(Request::Meta(MetaRequest::Tokens { known })).await {
                Ok(Reply::Tokens(mut list)) => {
                    if !self.drop_revived(&mut list) {
                        return self.confirm(question, Some(list));
                    }
                    // Its revisions are no longer those that this copy goes by.
                    known = None;
                    drop(store.call(Request::Meta(MetaRequest::ReplaceTokens(list))).await);
                    sleep(REFRESH_PAUSE).await;
                }
                Ok(Reply::Done) => return self.confirm(question, None),
                _ => sleep(REFRESH_PAUSE).await,
            }
        }
    }

    /// Takes out the tokens that were revoked before, and tells whether there were any.
    fn drop_revived(&self, list: &mut TokenList) -> bool {
        let known = self.known.borrow();
        let revived = list.tokens.extract_if(.., |(hash, _)| known.revoked.contains_key(hash));
        let names: Vec<_> = revived.map(|(_, spec)| spec.name).collect();
        if !names.is_empty() {
            tracing::warn!("the store has gone back; revoking the tokens {names:?} again");
        }
        !names.is_empty()
    }

    fn confirm(&self, (number, asked): (u64, Instant), changed: Option<TokenList>) {
        self.known.send_modify(|known| {
            (known.answered, known.confirmed, known.is_store_silent) = (number, Some(asked), false);
            if let Some(TokenList { revision, tokens, issuers, is_audited }) = changed {
                self.is_audited.store(is_audited, SeqCst);
                known.issuers = issuers;
                let specs = tokens.into_iter().map(|(hash, spec)| (hash, Arc::new(spec)));
                let before = std::mem::replace(&mut known.specs, specs.collect());
                // Otherwise they were lost with the store's state, and may be restored with it.
                if revision > known.good.revision {
                    let gone = before.into_iter().filter(|(it, _)| !known.specs.contains_key(it));
                    known.revoked.extend(gone.map(|(hash, spec)| (hash, spec.expires_unix_ms)));
                    let long_ago_ms = unix_ms().saturating_sub(REMEMBERED_MS);
                    known.revoked.retain(|_, end_ms| end_ms.is_none_or(|it| it > long_ago_ms));
                }
                known.list_good(revision);
            }
        });
    }

    /// For the requests that are waiting. `None` if the copy is out of date.
    pub fn good_tokens(&self) -> Option<Arc<GoodTokens>> {
        if self.known.borrow().next_end_ms.is_some_and(|end_ms| end_ms <= unix_ms()) {
            self.known.send_modify(|known| known.list_good(known.good.revision));
        }
        let known = self.known.borrow();
        (known.confirmed?.elapsed() + RECHECK_MARGIN < TRUSTED_FOR).then(|| known.good.clone())
    }

    /// Whether the audit log is on.
    pub fn is_audited(&self) -> bool {
        self.is_audited.load(SeqCst)
    }

    /// Whether the end of some token on the list has come, by this node's clock.
    pub fn has_expired_tokens(&self) -> bool {
        let now_ms = unix_ms();
        self.known.borrow().specs.values().any(|spec| spec.has_expired(now_ms))
    }

    /// The issuers as they are now. Anybody can cause this.
    pub async fn issuers(&self) -> Result<Vec<Issuer>, Problem> {
        self.look_up(TRUSTED_FOR).await?;
        Ok(self.known.borrow().issuers.clone())
    }

    /// The name of the token that an `Authorization` header has, if it is on the list.
    pub fn name_in(&self, authorization: &str) -> Option<String> {
        let hash = super::tokens::hash(super::guard::bearer_token(authorization)?);
        Some(self.known.borrow().specs.get(&hash)?.name.clone())
    }

    /// Fetches a new copy at once, unless this one has that revision.
    pub fn hear_of(&self, revision: u64) {
        if self.known.borrow().good.revision < revision {
            self.needed.notify_one();
        }
    }

    /// Waits for a copy that has every change made before now. Anybody can cause this, so it pauses.
    pub(crate) async fn look_up(&self, patience: Duration) -> Result<(), Problem> {
        self.next_copy(&self.wanted, patience, |_| false).await
    }

    /// The same with no pause, for a token that was good.
    pub(crate) async fn catch_up(&self, patience: Duration) -> Result<(), Problem> {
        self.next_copy(&self.needed, patience, |_| false).await
    }

    /// The same, but it fails as soon as the store is known to be silent.
    pub(crate) async fn catch_up_unless_silent(&self) -> Result<(), Problem> {
        self.next_copy(&self.needed, Duration::MAX, |known| known.is_store_silent).await
    }

    async fn next_copy(
        &self,
        bell: &Notify,
        patience: Duration,
        gives_up: impl Fn(&Known) -> bool,
    ) -> Result<(), Problem> {
        let (asked, mut known) = (self.asked.load(SeqCst), self.known.subscribe());
        bell.notify_one();
        let waiting = known.wait_for(|known| known.answered > asked || gives_up(known));
        match timeout(patience, waiting).await {
            Ok(Ok(known)) if known.answered > asked => Ok(()),
            _ => Err(cannot_check()),
        }
    }

    /// A token's rights, with the revision of the very copy that gave them.
    pub(crate) fn admit(&self, hash: TokenHash) -> (Rights, Bearer) {
        let known = self.known.borrow();
        (known.rights(&hash), Bearer { hash, revision: known.good.revision })
    }

    pub(crate) fn rights(&self, hash: &TokenHash) -> Rights {
        self.known.borrow().rights(hash)
    }
}

/// Sleeps in steps, of which a suspension takes only one. Otherwise a node that woke would find the
/// store silent, just when it is likeliest to have missed a revocation.
async fn stay_awake_for(time: Duration) {
    const STEPS: u32 = 10;
    for _ in 0..STEPS {
        sleep(time / STEPS).await;
    }
}

impl Known {
    fn list_good(&mut self, revision: u64) {
        let now_ms = unix_ms();
        let ends = self.specs.values().filter_map(|spec| spec.expires_unix_ms);
        self.next_end_ms = ends.filter(|end_ms| *end_ms > now_ms).min();
        let ended = self.specs.iter().filter(|(_, spec)| spec.has_expired(now_ms));
        let (hashes, ended) =
            (self.specs.keys().copied().collect(), ended.map(|(it, _)| *it).collect());
        self.good = Arc::new(GoodTokens { revision, hashes, ended });
    }

    fn rights(&self, hash: &TokenHash) -> Rights {
        let is_fresh = self.confirmed.is_some_and(|confirmed| confirmed.elapsed() < TRUSTED_FOR);
        let spec = self.specs.get(hash).cloned();
        if let Some(end_ms) = spec.as_ref().and_then(|spec| spec.expires_unix_ms)
            && end_ms <= unix_ms()
        {
            return Rights(Basis::Expired(end_ms));
        }
        Rights(match spec {
            Some(spec) if is_fresh => Basis::Fresh(spec),
            Some(spec) => Basis::Stale(spec),
            None => Basis::Unknown,
        })
    }
}

impl Rights {
    /// The token that they come from, if any.
    pub fn token(&self) -> Option<&TokenSpec> {
        let (Basis::Fresh(spec) | Basis::Stale(spec)) = &self.0 else { return None };
        Some(spec)
    }

    /// Its name.
    pub fn token_name(&self) -> Option<&str> {
        Some(&self.token()?.name)
    }

    /// Whether the audit log is to have each of its reads and runs.
    pub fn audits_reads(&self) -> bool {
        self.token().is_some_and(|spec| spec.audit_reads)
    }

    /// What a secured node's records call their holder. No token's name begins with a bracket.
    pub fn holder(&self) -> &str {
        match &self.0 {
            Basis::Everything => "(certificate)",
            _ => self.token_name().unwrap_or(Self::STRANGER),
        }
    }

    /// The holder of a credential that is not good.
    pub const STRANGER: &str = "(unknown)";

    /// Whether they meet `need`.
    pub fn allow(&self, need: Need<'_>) -> bool {
        match &self.0 {
            Basis::Everything => true,
            Basis::Fresh(spec) => need.is_met_by(&spec.scopes),
            Basis::Stale(spec) => {
                matches!(need, Need::Token | Need::Monitor) && need.is_met_by(&spec.scopes)
            }
            Basis::Expired(_) | Basis::Unknown => false,
        }
    }

    /// Says why they do not meet `need`, if they do not.
    pub fn check(&self, need: Need<'_>) -> Result<(), Problem> {
        match &self.0 {
            _ if self.allow(need) => Ok(()),
            Basis::Stale(spec) if need.is_met_by(&spec.scopes) => Err(cannot_check()),
            Basis::Fresh(spec) | Basis::Stale(spec) => {
                let message =
                    format!("the token {:?} may not do this; use one with {need}", spec.name);
                Err(Problem::new(Code::Forbidden, message))
            }
            Basis::Expired(end_ms) => Err(expired(*end_ms)),
            _ => Err(wrong_or_revoked()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use futures::FutureExt;
    use futures::future::join_all;
    use leaseflow_machines::MemoryStore;
    use leaseflow_protocol::access::Scope;
    use leaseflow_protocol::store::{Layout, PendingReply, Unavailable};

    use super::*;
    use crate::access::tokens;

    /// Has nothing to answer with once it is cut off.
    struct Reachable(Layout, Mutex<Option<MemoryStore>>);

    impl Store for Reachable {
        fn layout(&self) -> &Layout {
            &self.0
        }

        fn call(&self, request: Request) -> PendingReply {
            let reply = self.1.lock().unwrap().as_mut().map(|store| store.apply(request, 0));
            Box::pin(std::future::ready(reply.unwrap_or(Err(Unavailable("cut off".into())))))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_cannot_hear_of_revocations_soon_allows_only_monitoring() {
        let store = Reachable(Layout::even(1), Some(MemoryStore::new(Layout::even(1))).into());
        let keyring = Keyring::default();
        let script = async {
            let spec = TokenSpec::new("root", vec![Scope::Admin]);
            let hash = tokens::hash(&tokens::create(&store, spec, None).await.unwrap().token);
            let check = |need| keyring.rights(&hash).check(need).map_err(|problem| problem.code);
            keyring.catch_up(REFRESH_PATIENCE).await.unwrap();
            sleep(2 * TRUSTED_FOR).await;
            *store.1.lock().unwrap() = None;
            sleep(TRUSTED_FOR / 2).await;
            assert_eq!(check(Need::Read), Ok(()));
            assert!(keyring.good_tokens().is_some_and(|good| good.hashes.contains(&hash)));
            sleep(TRUSTED_FOR / 2).await;
            assert_eq!(check(Need::Read), Err(Code::Unavailable));
            assert_eq!(check(Need::Monitor), Ok(()));
            assert!(keyring.good_tokens().is_none());
            assert!(keyring.catch_up(REFRESH_PATIENCE).await.is_err());
        };
        tokio::select! {
            () = script => {}
            never = keyring.follow(&store) => match never {},
        }
    }

    /// Takes [`ROUND_TRIP`] to answer, with what it had when it was asked.
    struct Distant(Reachable);

    const ROUND_TRIP: Duration = Duration::from_millis(10);

    impl Store for Distant {
        fn layout(&self) -> &Layout {
            self.0.layout()
        }

        fn call(&self, request: Request) -> PendingReply {
            let reply = self.0.call(request);
            Box::pin(sleep(ROUND_TRIP).then(|()| reply))
        }
    }

    /// Gives `script` a store that answers it at once, and a node that knows the token `root`.
    async fn with_root(script: impl AsyncFnOnce(&Reachable, &Keyring, TokenHash)) {
        let store = Reachable(Layout::even(1), Some(MemoryStore::new(Layout::even(1))).into());
        let (store, keyring) = (Distant(store), Keyring::default());
        let script = async {
            let spec = TokenSpec::new("root", vec![Scope::Admin]);
            let hash = tokens::hash(&tokens::create(&store, spec, None).await.unwrap().token);
            sleep(TRUSTED_FOR).await;
            assert!(may_read(&keyring, hash).await);
            script(&store.0, &keyring, hash).await;
        };
        tokio::select! {
            () = script => {}
            never = keyring.follow(&store) => match never {},
        }
    }

    async fn may_read(keyring: &Keyring, hash: TokenHash) -> bool {
        keyring.catch_up(TRUSTED_FOR).await.is_ok() && keyring.rights(&hash).allow(Need::Read)
    }

    /// Tokio's clock is paused, and the wall clock is not.
    #[tokio::test(start_paused = true)]
    async fn a_token_is_refused_from_its_end_though_it_is_still_on_the_list() {
        with_root(async |store, keyring, root| {
            let mut list = tokens::read(store).await;
            let ending = |end_ms| TokenSpec {
                expires_unix_ms: Some(end_ms),
                ..TokenSpec::new("ending", vec![Scope::Read])
            };
            list.tokens.extend([([1; 32], ending(1000)), ([2; 32], ending(u64::MAX))]);
            store.call(Request::Meta(MetaRequest::ReplaceTokens(list))).await.unwrap();
            assert!(may_read(keyring, [2; 32]).await && may_read(keyring, root).await);
            let refusal = keyring.rights(&[1; 32]).check(Need::Token).unwrap_err();
            assert_eq!(refusal.code, Code::Unauthenticated);
            assert!(refusal.message.contains("it expired at 1970-01-01T00:00:01Z"));
            assert!(keyring.has_expired_tokens());
            let waiting =
                |hash| keyring.admit(hash).1.check(keyring.good_tokens().as_deref(), &[].into());
            assert!(waiting([1; 32]).is_err() && waiting([2; 32]).is_ok());
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn one_fast_clock_takes_no_token_off_the_list() {
        with_root(async |store, _, _| {
            let mut list = tokens::read(store).await;
            list.tokens[0].1.expires_unix_ms = Some(1000);
            let replacing = Request::Meta(MetaRequest::ReplaceTokens(list));
            store.call(replacing).await.unwrap();
            // This store's clock stands at 0.
            tokens::drop_expired(store).await;
            assert_eq!(tokens::list(store).await.tokens.len(), 1);
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_token_stays_revoked_when_the_store_goes_back() {
        with_root(async |store, keyring, hash| {
            let spec = TokenSpec::new("root", vec![Scope::Admin]);
            let kept = ([7; 32], TokenSpec { name: "kept".into(), ..spec.clone() });
            tokens::revoke(store, "root", None).await.unwrap();
            assert!(!may_read(keyring, hash).await);
            let mut earlier = MemoryStore::new(Layout::even(1));
            let list = TokenList::new(0, vec![(hash, spec), kept.clone()]);
            earlier.apply(Request::Meta(MetaRequest::ReplaceTokens(list)), 0).unwrap();
            *store.1.lock().unwrap() = Some(earlier);
            assert!(!may_read(keyring, hash).await && may_read(keyring, kept.0).await);
            assert_eq!(tokens::list(store).await.tokens, [kept.1]);
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue")]
    async fn a_token_stays_revoked_when_the_store_goes_back_and_every_node_restarts() {
        with_root(async |store, _, hash| {
            let (list, mut earlier) =
                (tokens::read(store).await, MemoryStore::new(Layout::even(1)));
            let list = TokenList { revision: 0, ..list };
            earlier.apply(Request::Meta(MetaRequest::ReplaceTokens(list)), 0).unwrap();
            tokens::revoke(store, "root", None).await.unwrap();
            let restarted = Keyring::default();
            restarted.ask(&Reachable(Layout::even(1), Some(earlier).into())).await;
            assert!(!restarted.rights(&hash).allow(Need::Read), "known issue");
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_whose_clock_stood_still_does_not_trust_a_token_that_was_revoked_meanwhile() {
        with_root(async |store, keyring, hash| {
            // The answer to this question is on its way all the while.
            keyring.needed.notify_one();
            tokio::task::yield_now().await;
            tokens::revoke(store, "root", None).await.unwrap();
            // This stops the node and its clock together.
            std::thread::sleep(TRUSTED_FOR);
            assert!(!may_read(keyring, hash).await);
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn nor_does_one_that_wakes_to_find_the_store_out_of_reach() {
        with_root(async |store, keyring, hash| {
            tokens::revoke(store, "root", None).await.unwrap();
            *store.1.lock().unwrap() = None;
            std::thread::sleep(TRUSTED_FOR);
            assert!(!may_read(keyring, hash).await);
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_does_not_take_its_own_suspension_for_the_silence_of_the_store() {
        with_root(async |store, keyring, hash| {
            tokens::revoke(store, "root", None).await.unwrap();
            // The question that is out meanwhile is lost, and so must be asked again on waking.
            let memory = store.1.lock().unwrap().take();
            let mut before = pin!(keyring.catch_up_unless_silent());
            assert!(timeout(ROUND_TRIP / 2, &mut before).await.is_err());
            tokio::time::advance(TRUSTED_FOR).await;
            *store.1.lock().unwrap() = memory;
            assert_eq!(tokio::join!(before, keyring.catch_up_unless_silent()), (Ok(()), Ok(())));
            assert!(!keyring.rights(&hash).allow(Need::Monitor));
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_token_that_is_revoked_while_its_call_is_under_way_changes_no_other() {
        with_root(async |store, _, hash| {
            let spec = |name: &str| TokenSpec::new(name, vec![Scope::Admin]);
            tokens::create(store, spec("other"), None).await.unwrap();
            let list = tokens::list(store).await;
            let memory = store.1.lock().unwrap().take();
            let far = Distant(Reachable(Layout::even(1), memory.into()));
            // Both have read the list, with their token on it, by the time that this is revoked.
            let (made, revoked, _) = tokio::join!(
                biased;
                tokens::create(&far, spec("successor"), Some(hash)),
                tokens::revoke(&far, "other", Some(hash)),
                tokens::revoke(&far.0, "root", None),
            );
            assert_eq!(
                (made.err(), revoked.err()),
                (Some(wrong_or_revoked()), Some(wrong_or_revoked()))
            );
            assert_eq!(tokens::list(&far).await.tokens, list.tokens[1..]);
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn calls_share_a_question_and_monitoring_waits_for_a_silent_store_only_once() {
        with_root(async |store, keyring, hash| {
            let (began, asked) = (Instant::now(), keyring.asked.load(SeqCst));
            join_all((0..100).map(|_| may_read(keyring, hash))).await;
            assert!(began.elapsed() <= 2 * ROUND_TRIP && keyring.asked.load(SeqCst) <= asked + 2);

            let (began, memory) = (Instant::now(), store.1.lock().unwrap().take());
            for _ in 0..100 {
                assert!(keyring.catch_up_unless_silent().await.is_err());
                assert!(keyring.rights(&hash).allow(Need::Monitor));
            }
            assert!(began.elapsed() <= SILENCE_MAX + ROUND_TRIP);

            *store.1.lock().unwrap() = memory;
            sleep(2 * REFRESH_PAUSE).await;
            tokens::revoke(store, "root", None).await.unwrap();
            assert!(!may_read(keyring, hash).await);
        })
        .await;
    }
}
