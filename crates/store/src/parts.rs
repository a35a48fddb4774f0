//! What `leaseflow-store-node` needs in order to run the store on real disks, sockets and threads.
//!
//! No other crate should use these names.

pub use crate::codec::{decode, encode, encode_after};
pub use crate::command::{Answer, ClaimOutcome, Command, Outcome};
pub use crate::compat::v19;
pub use crate::config::is_in_memory;
pub use crate::consensus::{
    Entry, HardState, Leadership, LogId, Proposal, Vote, entry_bytes, epoch_of,
};
pub use crate::control::healing::state::HealingState;
pub use crate::control::placement::PlacementMap;
pub use crate::host::{Host, Opened};
pub use crate::metrics::Metrics;
pub use crate::net::directory::Directory;
pub use crate::net::{Connection, DIAL_TIMEOUT, Network, Purpose, tuned};
pub use crate::raft::context::{Context, OwnBoot};
pub use crate::raft::log::commit::Committer;
pub use crate::raft::log::index::{Index, Landmark};
pub use crate::rollback::creation::Creation;
pub use crate::rollback::notes::Notes;
pub use crate::scheduling::{SmallSteps, give_way, giving_way};
pub use crate::shape::{Group, Identity, Tier};
pub use crate::state_machine::listing::UNREAD;
pub use crate::state_machine::{CacheBudget, StateMachine, encode_answer};
pub use crate::status::Room;
pub use crate::storage::damage::{
    DiskPart, Fault, Suspects, UNREADABLE_PATIENCE, names_a_shortage,
};
pub use crate::storage::durable::{WRITE_BYTES_MAX, create_durably, sync_directory};
pub use crate::storage::retention::Retention;
pub use crate::storage::table::changes::{Change, combine, settle};
pub use crate::storage::table::generations::files::Directory as GenerationFolder;
pub use crate::storage::table::generations::{Current, Layered, Settings};
pub use crate::storage::table::rows::{is_obsolete_row, rows_of_slots};
pub use crate::storage::volume::{Allotment, Volume};
pub use crate::storage::{
    Cursor, Disk, Header, Holders, LogEnds, LogWrite, Marker, Marks, Sorted, Stop, Table, Visit,
};
pub use crate::threads::{
    CLAIM_READERS_MAX, GROUP_HELPERS_MAX, blocking, runtime_of_one_thread, spawn,
};
