//! The Rust client for Leaseflow.
//!
//! Most programs want a [`Client`], which makes ids and retries under them on
//! other workers. A [`Connection`] is one worker and one attempt, for programs
//! that choose workers and retry by themselves, such as a load generator.
//! Between them, a [`Pool`] makes one attempt, by the best route that it has learned.
//!
//! ```no_run
//! # async fn example() -> Result<(), leaseflow_client::Error> {
//! let client = leaseflow_client::Client::connect(["http://127.0.0.1:7400"]).await?;
//! let outcome = client.run("pay", r#"{"from": "ann", "to": "bo", "cents": 5}"#).await?;
//! # Ok(())
//! # }
//! ```

mod access;
mod admin;
mod archive;
mod body;
mod budget;
mod bulk;
mod client;
mod connection;
mod credentials;
mod deployments;
mod endpoint;
mod error;
mod home;
mod hosts;
mod pace;
mod plain;
mod pool;
mod recipient;
mod routes;
mod table;
mod token_file;
mod trials;
mod watch;

pub use body::Download;
pub use budget::RetryBudget;
pub use client::{Client, new_id};
pub use connection::Connection;
pub use credentials::Credentials;
pub use error::Error;
pub use hosts::LookUp;
pub use leaseflow_net::unix_ms;
pub use leaseflow_protocol::access::{Scope, TokenSpec};
pub use leaseflow_protocol::admin::{
    DeployOptions, Deployed, Deployments, KeyPage, KeyQuery, Lease, Status,
};
pub use leaseflow_protocol::request::{Answer, Code, Operation, Outcome, Problem};
pub use leaseflow_protocol::{Id, IdWindow, Value};
pub use pool::Pool;
pub use recipient::Completions;
pub use token_file::TokenFile;
