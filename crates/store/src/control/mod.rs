//! Where each part of a store is, as replicas move and shards are spread over more groups.
//!
//! Every node has a [`placement`] map of groups to nodes, which [`gossip`] keeps level. An [`operator`]
//! states a [`desired`] placement, and a [`plan`] chooses the [`moves`] and [`splits`] that lead there.
//! Leaders take the steps. [`healing`] does the same with no operator. An [`upgrade`] spreads by the same map.

pub(crate) mod desired;
mod gossip;
pub(crate) mod healing;
mod leaders;
pub(crate) mod moves;
mod operator;
pub(crate) mod placement;
mod plan;
mod recall;
pub(crate) mod splits;
pub(crate) mod upgrade;
mod zones;
