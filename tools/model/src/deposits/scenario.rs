//! What is checked: the rules, and the bounds of a search.

use clap::{Args, ValueEnum, value_parser};

/// Something that deposits cannot do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ValueEnum)]
pub enum Rule {
    /// It promises nothing after it has made a deposit.
    LogIsClosedFirst,
    /// With it, the holders are a quorum. So any other quorum has one of them.
    HoldersMakeAQuorum,
    /// A holder takes a deposit only into room that it made before, and that has not been reclaimed.
    RoomIsMadeFirst,
    /// A peer's answer counts only once what it holds has been reclaimed.
    HearingReclaims,
    /// Its marker names the holders, and is good only once one of them has been heard.
    MarkerNamesHolders,
    /// Word that a holder has dropped a deposit counts only for that very deposit.
    ReleaseNamesItsDeposit,
    /// Every holder must have had the deposit.
    EveryHolderVouches,
    /// Its disk must have all that the deposit shows.
    DiskCoversDeposit,
    /// A holder whose log has a later membership, with other quorums, vouches for nothing.
    MembersAreTheSame,
}

/// The size of the group, and how often each event may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Args)]
pub struct Scenario {
    /// How many other replicas there are.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(2..=4))]
    pub peers: u8,
    /// Votes and entries that it acknowledges.
    #[arg(long, default_value_t = 1)]
    pub promises: u8,
    /// Clean stops that it begins.
    #[arg(long, default_value_t = 1)]
    pub partings: u8,
    /// Starts.
    #[arg(long, default_value_t = 2)]
    pub starts: u8,
}
