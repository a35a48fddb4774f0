//! Access tokens, and what each lets its bearer do.
//!
//! Ids are global, and an outcome does not say whose it is. So the right to run a
//! workflow shows only the outcome of a request that its bearer can repeat in full.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::request::{Code, Operation, Problem};
use crate::workflow::is_topic;

/// One thing that a token allows. In text: `monitor`, `read`, `run:NAME`, `run`,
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
    /// The same, to look an id up.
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
            Operation::Get { .. } => Self::Read,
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
                    "a scope is monitor, read, run:WORKFLOW, run, consume:TOPIC, consume, deploy, backup or admin, \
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenSpec {
    /// For people, and to revoke it by.
    pub name: String,
    /// What it allows.
    pub scopes: Vec<Scope>,
}

/// The SHA-256 of a token, which is all that the cluster keeps of it.
pub type TokenHash = [u8; 32];

/// Every token that is good, as the meta shard keeps them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TokenList {
    /// Rises by one with each change.
    pub revision: u64,
    /// The oldest first.
    pub tokens: Vec<(TokenHash, TokenSpec)>,
}

crate::self_describing!(TokenList);

impl TokenList {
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
}

/// The SHA-256 of the public key of each certificate that has been revoked.
pub type RevokedKeys = BTreeSet<[u8; 32]>;

impl Bearer {
    const ON_NO_LIST: u64 = u64::MAX;

    /// Whoever showed a node's certificate, whose public key has this SHA-256.
    pub fn of_certificate(hash: [u8; 32]) -> Self {
        Self { hash, revision: Self::ON_NO_LIST }
    }

    /// Fails unless its request may still begin. `tokens` is `None` if they are out of date.
    pub fn check(&self, tokens: Option<&GoodTokens>, keys: &RevokedKeys) -> Result<(), Problem> {
        if self.revision == Self::ON_NO_LIST {
            let message = "the certificate is revoked; see `leaseflow certs --help`";
            let revoked = || Problem::new(Code::Unauthenticated, message);
            return (!keys.contains(&self.hash)).then_some(()).ok_or_else(revoked);
        }
        let GoodTokens { revision, hashes } = tokens.ok_or_else(cannot_check)?;
        // An earlier list lacks a token that is new.
        let is_good = *revision <= self.revision || hashes.contains(&self.hash);
        is_good.then_some(()).ok_or_else(wrong_or_revoked)
    }
}

/// For a token that is on no list.
pub fn wrong_or_revoked() -> Problem {
    let message = "the token is wrong or revoked; see `leaseflow tokens --help`";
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
