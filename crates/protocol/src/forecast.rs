//! Running on a claim before it is durable. A store need not offer this.
//!
//! A *forecast* is what a claim would have given at some moment before it was applied.
//! It promises nothing. A worker that adopts a key from one names that as a [`Premise`]
//! in its journal, and an entry counts only if every premise up to it is *met*: the
//! claim really gave the key to that tenure, with that stamp. Since a stamp names one
//! state of a key, the worker then ran on just what it would have waited for.

use serde::{Deserialize, Serialize};

use crate::{Key, Record, Stamp};

/// A record for each key of a claim, in order. One with no holder says nothing. One with
/// another holder than the taker must be durable, since it is passed on as a fact.
pub type Forecast = Vec<Record>;

/// Numbers one tenure's claims from 1. A claim that is sent again keeps its number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClaimNumber(pub u64);

/// Where a claim stands among its tenure's. The default is for one that no premise will name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial {
    /// Its own number.
    pub number: ClaimNumber,
    /// Every premise that names this shard's claims up to here is met, and no more will be
    /// made. So the shard can forget what those claims gave.
    pub vouched: ClaimNumber,
}

/// That a claim gives its tenure a key, in one particular state.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Premise {
    /// Which claim.
    pub claim: ClaimNumber,
    /// Which of its keys.
    pub key: Key,
    /// Of the record that it gives.
    pub stamp: Stamp,
}
