//! Access tokens, and what each lets its bearer do.
//!
//! Ids are global, and an outcome does not say whose it is. So the right to run a
//! workflow shows only the outcome of a request that its bearer can repeat in full.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::request::{Code, Operation, Problem};
use crate::self_describing::is_default;
use crate::sign_on::Issuer;
use crate::version::ClusterVersion;
use crate::workflow::is_topic;

/// One thing that a token allows. In text: `monitor`, `read`, `read:PREFIX`, `run:NAME`, `run`,
/// `consume:TOPIC`, `consume`, `deploy`, `backup`, `admin`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[display(rename_all = "snake_case")]
#[serde(try_from = "String", into = "String")]
pub enum Scope {
    /// Metrics, the state of the nodes, and the list of deployments. No key, value or outcome.
    Monitor,
    /// That, and every key and outcome.
    Read,
    /// Running one workflow.
    #[display("run:{_0}")]
    Run(String),
    /// Running any workflow.
    #[display("run")]
    RunAny,
    /// Deploying and rolling back, and what [`Scope::Monitor`] allows.
    Deploy,
    /// Everything.
    Admin,
    /// Receiving and acknowledging one topic's events.
    #[display("consume:{_0}")]
    Consume(String),
    /// The same for any topic.
    #[display("consume")]
    ConsumeAny,
    /// Taking a backup, which has every key and outcome.
    Backup,
    /// Reading the keys that begin with this. No outcome, and nothing that [`Scope::Monitor`] allows.
    #[display("read:{_0}")]
    ReadPrefix(String),
}

/// What a call asks of its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need<'a> {
    /// Any token at all.
    Token,
    /// See [`Scope::Monitor`].
    Monitor,
    /// See [`Scope::Read`].
    Read,
    /// The right to read this key, and so every key that begins with it.
    ReadWithin(&'a str),
    /// The right to read some keys. The call must then ask for [`Need::ReadWithin`].
    ReadSome,
    /// [`Need::Read`], to look an id up.
    Outcome,
    /// The right to run this workflow.
    Run(&'a str),
    /// The right to consume this topic.
    Consume(&'a str),
    /// Cancelling can stop any workflow, and shows its outcome.
    Cancel,
    /// A dry run shows what any workflow would write.
    DryRun,
    /// See [`Scope::Deploy`].
    Deploy,
    /// See [`Scope::Backup`].
    Backup,
    /// See [`Scope::Admin`].
    Admin,
}

impl<'a> Need<'a> {
    /// What `operation` asks of its caller.
    pub fn of(operation: &'a Operation) -> Self {
        match operation {
            Operation::Run { workflow, .. } | Operation::RunWith { workflow, .. } => {
                Self::Run(workflow)
            }
            Operation::Get { key } => Self::ReadWithin(key),
            Operation::Outcome { .. } => Self::Outcome,
            Operation::Cancel { .. } => Self::Cancel,
            Operation::Import { .. }
            | Operation::Confirm(_)
            | Operation::Restore { .. }
            | Operation::RestoreStep(_)
            | Operation::Unused(_) => Self::Admin,
        }
    }

    /// Whether a token with `scopes` will do.
    pub fn is_met_by(self, scopes: &[Scope]) -> bool {
        let has = |scope| scopes.contains(&scope);
        let is_met = match self {
            Self::Token => true,
            Self::Monitor => has(Scope::Monitor) || has(Scope::Read) || has(Scope::Deploy),
            Self::Read | Self::Outcome => has(Scope::Read),
            Self::ReadWithin(key) => {
                let covers_it =
                    |scope: &_| matches!(scope, Scope::ReadPrefix(it) if key.starts_with(it));
                has(Scope::Read) || scopes.iter().any(covers_it)
            }
            Self::ReadSome => {
                scopes.iter().any(|scope| matches!(scope, Scope::Read | Scope::ReadPrefix(_)))
            }
            Self::Run(workflow) => {
                let names_it = |scope: &_| matches!(scope, Scope::Run(name) if name == workflow);
                has(Scope::RunAny) || scopes.iter().any(names_it)
            }
            Self::Consume(topic) => {
                let names_it = |scope: &_| matches!(scope, Scope::Consume(name) if name == topic);
                has(Scope::ConsumeAny) || scopes.iter().any(names_it)
            }
            Self::Cancel | Self::DryRun => has(Scope::RunAny) && has(Scope::Read),
            Self::Deploy => has(Scope::Deploy),
            Self::Backup => has(Scope::Backup),
            Self::Admin => false,
        };
        is_met || has(Scope::Admin)
    }
}

impl fmt::Display for Need<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Token => write!(formatter, "any scope"),
            Self::Monitor => write!(formatter, "the scope monitor"),
            Self::Read | Self::Outcome => write!(formatter, "the scope read"),
            Self::ReadWithin("") => write!(formatter, "the scope read, or ask for its own prefix"),
            Self::ReadWithin(key) => write!(formatter, "the scope read, or read:{key:.128}"),
            Self::ReadSome => write!(formatter, "the scope read, or read:PREFIX"),
            Self::Run(workflow) => write!(formatter, "the scope run:{workflow:.128}"),
            Self::Consume(topic) => write!(formatter, "the scope consume:{topic:.128}"),
            Self::Cancel | Self::DryRun => write!(formatter, "the scopes run and read"),
            Self::Deploy => write!(formatter, "the scope deploy"),
            Self::Backup => write!(formatter, "the scope backup"),
            Self::Admin => write!(formatter, "the scope admin"),
        }
    }
}

impl Scope {
    /// Fails if it looks like a pattern or a list, which would match nothing. Parsing lets that
    /// pass, since a token that is stored may have one.
    pub fn check_is_exact(&self) -> Result<(), String> {
        match self {
            Self::Run(name) if name.contains(['*', '?', ',']) || name.trim() != name => {
                Err(format!(
                    "{:?} is not a scope; give the exact name of each workflow, as in \
                 run:pay,run:refund, or `run` for all",
                    self.to_string()
                ))
            }
            Self::ReadPrefix(prefix) if prefix.contains(['*', '?']) || prefix.trim() != prefix => {
                Err(format!(
                    "{:?} is not a scope; give just what the keys begin with, as in read:wallet:",
                    self.to_string()
                ))
            }
            _ => Ok(()),
        }
    }
}

impl FromStr for Scope {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Some(topic) = text.strip_prefix("consume:").filter(|topic| is_topic(topic)) {
            return Ok(Self::Consume(topic.to_owned()));
        }
        if let Some(prefix) = text.strip_prefix("read:").filter(|prefix| !prefix.is_empty()) {
            return Ok(Self::ReadPrefix(prefix.to_owned()));
        }
        Ok(match (text, text.strip_prefix("run:")) {
            ("monitor", _) => Self::Monitor,
            ("read", _) => Self::Read,
            ("run", _) => Self::RunAny,
            ("consume", _) => Self::ConsumeAny,
            ("deploy", _) => Self::Deploy,
            ("backup", _) => Self::Backup,
            ("admin", _) => Self::Admin,
            (_, Some(workflow)) if !workflow.is_empty() => Self::Run(workflow.to_owned()),
            _ => {
                return Err(
                    "a scope is monitor, read, read:PREFIX, run:WORKFLOW, run, consume:TOPIC, consume, deploy, backup or admin, \
                     with the exact name of a workflow or a topic",
                );
            }
        })
    }
}

impl TryFrom<String> for Scope {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Scope> for String {
    fn from(scope: Scope) -> Self {
        scope.to_string()
    }
}

/// What may be shown of a token, and all that is needed to ask for one.
///
/// The previous release refuses a field that it does not know, so it never takes a token that ends
/// for one that does not. This has no layout in postcard, except within a [`TokenList`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenSpec {
    /// For people, and to revoke it by.
    pub name: String,
    /// What it allows.
    pub scopes: Vec<Scope>,
    /// Its end, if it has one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub expires_unix_ms: Option<u64>,
    /// Whether the audit log has each of its reads and runs too.
    #[serde(default, skip_serializing_if = "is_default")]
    pub audit_reads: bool,
    /// The caller that made it, or the issuer that vouched for it. The cluster fills this in.
    #[serde(default, skip_serializing_if = "is_default")]
    pub maker: Option<String>,
    /// The names of the [`Issuer`]s that gave it, if a JWT was exchanged for it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub issuers: Vec<String>,
}

impl TokenSpec {
    /// One that never ends.
    pub fn new(name: impl Into<String>, scopes: Vec<Scope>) -> Self {
        Self { name: name.into(), scopes, ..Self::default() }
    }

    /// Whether a JWT was exchanged for it. Such tokens may share a name, and are never restored.
    pub fn is_exchanged(&self) -> bool {
        !self.issuers.is_empty()
    }

    /// Whether its end has come by `now_unix_ms`.
    pub fn has_expired(&self, now_unix_ms: u64) -> bool {
        self.expires_unix_ms.is_some_and(|end_ms| end_ms <= now_unix_ms)
    }

    /// The first version that can store it.
    pub fn version(&self) -> ClusterVersion {
        let has_prefix = self.scopes.iter().any(|scope| matches!(scope, Scope::ReadPrefix(_)));
        if has_prefix || *self != Self::new(&*self.name, self.scopes.clone()) {
            ClusterVersion::CREDENTIALS
        } else {
            ClusterVersion::default()
        }
    }
}

/// The SHA-256 of a token, which is all that the cluster keeps of it.
pub type TokenHash = [u8; 32];

/// Every token that is good, as the meta shard keeps them, and the settings that change with them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TokenList {
    /// Rises by one with each change.
    pub revision: u64,
    /// The oldest first.
    pub tokens: Vec<(TokenHash, TokenSpec)>,
    /// Whose JWTs can be exchanged for tokens, the oldest first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub issuers: Vec<Issuer>,
    /// Whether the [audit log](crate::audit) is on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_audited: bool,
}

crate::self_describing!(TokenList);

impl TokenList {
    /// One with only tokens.
    pub fn new(revision: u64, tokens: Vec<(TokenHash, TokenSpec)>) -> Self {
        Self { revision, tokens, ..Self::default() }
    }

    /// Whether the token with this hash is good.
    pub fn has(&self, hash: &TokenHash) -> bool {
        self.tokens.iter().any(|(other, _)| other == hash)
    }
}

/// The token or certificate that a request was let in with. It goes wherever the request does,
/// since the worker that let it in may be cut off or dead by the time that this is revoked.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bearer {
    /// Its token's, or that of its certificate's key.
    pub hash: TokenHash,
    /// That of a [`TokenList`] which has it. A certificate has one that no list will reach.
    pub revision: u64,
}

/// What a [`TokenList`] says of requests that have been let in already.
#[derive(Debug, Default)]
pub struct GoodTokens {
    /// The list's.
    pub revision: u64,
    /// Its tokens'.
    pub hashes: BTreeSet<TokenHash>,
    /// Those of them whose end has come, by this node's clock.
    pub ended: BTreeSet<TokenHash>,
}

/// The SHA-256 of the public key of each certificate that has been revoked.
pub type RevokedKeys = BTreeSet<[u8; 32]>;

impl Bearer {
    const ON_NO_LIST: u64 = u64::MAX;

    /// Whoever showed a node's certificate, whose public key has this SHA-256.
    pub fn of_certificate(hash: [u8; 32]) -> Self {
        Self { hash, revision: Self::ON_NO_LIST }
    }

    /// Whether it is that, and has no token.
    pub fn is_certificate(&self) -> bool {
        self.revision == Self::ON_NO_LIST
    }

    /// Fails unless its request may still begin. `tokens` is `None` if they are out of date.
    pub fn check(&self, tokens: Option<&GoodTokens>, keys: &RevokedKeys) -> Result<(), Problem> {
        if self.is_certificate() {
            let message = "the certificate is revoked; see `leaseflow certs --help`";
            let revoked = || Problem::new(Code::Unauthenticated, message);
            return (!keys.contains(&self.hash)).then_some(()).ok_or_else(revoked);
        }
        let GoodTokens { revision, hashes, ended } = tokens.ok_or_else(cannot_check)?;
        // An earlier list lacks a token that is new.
        let is_good = *revision <= self.revision || hashes.contains(&self.hash);
        (is_good && !ended.contains(&self.hash)).then_some(()).ok_or_else(wrong_or_revoked)
    }
}

/// For a token that is on no list.
pub fn wrong_or_revoked() -> Problem {
    let message = "the token is wrong, revoked or expired; see `leaseflow tokens --help`";
    Problem::new(Code::Unauthenticated, message)
}

/// For any token, at a node whose list is out of date.
pub fn cannot_check() -> Problem {
    let message = "this node cannot reach the store to check the token; try again";
    Problem::new(Code::Unavailable, message)
}

/// The answer to `GET /v1/tokens`, and to revoking one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenSpecs {
    /// The oldest first.
    pub tokens: Vec<TokenSpec>,
}

/// The answer to `POST /v1/tokens`. It is not `Debug`, so that it cannot end up in a log.
#[derive(Serialize, Deserialize)]
pub struct NewToken {
    /// The secret, which is never shown again.
    pub token: String,
}
