//! Who may do what at a node's HTTP port.
//!
//! A node is *open* or *secured*, as its [`Transport`](crate::tls::Transport) is.
//! An open node trusts whoever can reach it. A secured one asks each call for a
//! token with the right scope, or for a node's certificate, which allows everything:
//! its holder could write to the store directly. That is how the first token is made.
//! Neither kind of node obeys a web page from another origin.
//!
//! The metrics that workers and store nodes have in common are here too.

mod browsers;
mod failure;
mod guard;
pub mod issuers;
mod keyring;
mod process;
mod serve;
pub mod tokens;

pub use failure::{Failure, invite_retry, json};
pub use guard::{Caller, GuardWait, guard, let_in};
pub use keyring::{Keyring, Rights};
pub use process::{Usage, count_dropped_log_lines, scrape};
pub use serve::{Entrance, IDLE_TIMEOUT, bounded_http, serve, uncached};
