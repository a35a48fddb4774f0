//! Which release runs a node, for trying upgrades.

use std::path::PathBuf;

use leaseflow_protocol::version::ClusterVersion;

use crate::{Node, Spec, StoreKind};

const LIMIT_FLAG: &str = "--newest-version=";

/// A `leaseflow` program, or one that stands in for an earlier one.
#[derive(Clone, Debug)]
pub struct Release {
    program: PathBuf,
    limit: Option<String>,
}

impl Release {
    /// That program, as it is.
    pub fn of(program: impl Into<PathBuf>) -> Self {
        Self { program: program.into(), limit: None }
    }

    /// That program, held to the cluster version before its newest. Like the release before it, it
    /// then stores and sends nothing later, and refuses whatever is.
    pub fn before(program: impl Into<PathBuf>) -> Self {
        let limit = Some(format!("{LIMIT_FLAG}{}", ClusterVersion::NEWEST.0 - 1));
        Self { limit, ..Self::of(program) }
    }
}

impl Spec {
    /// The same cluster, created and run by `release`.
    pub fn run_by(mut self, release: &Release) -> Self {
        self.binary.clone_from(&release.program);
        self.worker_flags.extend(release.limit.clone());
        if self.store_kind == StoreKind::BuiltIn {
            self.store_flags.extend(release.limit.clone());
        }
        self
    }
}

impl Node {
    /// The same node, but that `release` starts it. It must not be a PostgreSQL server.
    pub fn run_by(&self, release: &Release) -> Self {
        let arguments = self.command.iter().skip(1).filter(|it| !it.starts_with(LIMIT_FLAG));
        let arguments = arguments.chain(&release.limit).cloned();
        let command = [release.program.display().to_string()].into_iter().chain(arguments);
        Self { command: command.collect(), ..self.clone() }
    }
}
