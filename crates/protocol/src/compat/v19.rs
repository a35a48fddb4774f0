//! The meta shard's requests and state as they were in version 19. Never change these.
//!
//! Each field and variant has the name that today's type reads it by, and means what it does there.

#![expect(missing_docs, reason = "today's types have the documentation")]

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Value;

#[derive(Serialize, Deserialize)]
pub enum MetaRequest {
    Begin { profile: Profile, nonce: u64 },
    Renew(Renewal),
    Resign(u32),
    Retire(u32),
    View,
    Deploy { code: Value, nonce: u64, note: Note, replaces: Option<u64> },
    Code(u64),
    Deployments,
    HoldSnapshot { nonce: u64, is_stalled: bool },
    EndSnapshot { nonce: u64 },
    SetIdWindow { window: IdWindow, revision: u64 },
    Tokens { known: Option<u64> },
    ReplaceTokens(TokenList),
    Heard(u64),
    Await { tenures: Vec<u32>, waited_ms: u64 },
    Clock,
    Succession,
    BeginSuccession { incarnation: u128, traces: Traces },
    CompleteSuccession(Succession),
}

#[derive(Serialize, Deserialize)]
pub struct Profile {
    name: String,
    url: String,
    peer_address: String,
    lease_timeout_ms: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Renewal {
    tenure: u32,
    revision: u64,
    serving: u64,
    snapshot: u64,
    silent: Vec<u32>,
    gone: Vec<u32>,
    stall: Option<Stall>,
}

#[derive(Serialize, Deserialize)]
enum Stall {
    Waiting,
    Failing,
}

#[derive(Serialize, Deserialize)]
pub struct Note {
    author: String,
    token: Option<String>,
    message: String,
}

#[derive(Serialize, Deserialize)]
pub struct IdWindow {
    length_ms: Option<u64>,
    horizon_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct TokenList {
    revision: u64,
    tokens: Vec<([u8; 32], TokenSpec)>,
}

#[derive(Serialize, Deserialize)]
struct TokenSpec {
    name: String,
    scopes: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Traces {
    last_tenure: Option<u32>,
    untrimmed: BTreeSet<u32>,
    ids_forgotten_before_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Succession {
    incarnation: u128,
    earlier: u32,
    is_complete: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Meta {
    membership: Membership,
    deployments: Vec<Deployment>,
    tokens: TokenList,
}

#[derive(Serialize, Deserialize)]
struct Deployment {
    id: u64,
    nonce: u64,
    wall_ms: u64,
    digest: u64,
    note: Note,
    code: Option<Value>,
}

#[derive(Serialize, Deserialize)]
struct Membership {
    members: BTreeMap<u32, MemberState>,
    tenures_begun: u32,
    deployment: u64,
    revision: u64,
    clock_ms: u64,
    last_wall_ms: u64,
    next_unreachable_ms: u64,
    snapshots: Snapshots,
    horizon: Horizon,
    succession: Option<Succession>,
}

#[derive(Serialize, Deserialize)]
struct MemberState {
    member: Member,
    changed_in: u64,
    nonce: u64,
    renewed_ms: u64,
    grace_ms: u64,
    stall: Option<Stall>,
    stalled_ms: u64,
    revision: u64,
    snapshot: u64,
    silent: Vec<u32>,
    accusers: usize,
    accused_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Member {
    tenure: u32,
    profile: Profile,
    verdict: Option<ExpiryReason>,
    serving: u64,
}

#[derive(Serialize, Deserialize)]
enum ExpiryReason {
    Expired,
    Gone,
    Unreachable,
    Stalled,
    Replaced,
    Resigned,
    Awaited,
    Superseded,
}

#[derive(Serialize, Deserialize)]
struct Snapshots {
    latest: u64,
    reader: Option<u64>,
    is_stalled: bool,
    open_until_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Horizon {
    window: IdWindow,
    forget_before_ms: u64,
    set_in: u64,
    moved_in: u64,
    moved_ms: u64,
    moved_wall_ms: u64,
}
