//! `leaseflow`: the one program that runs nodes, uses a cluster and checks it.
//!
//! Each command is a module with its flags and a `run`. Results go to standard
//! output, and everything else to standard error. A failure exits non-zero.
//!
//! Commands are in `nodes`, `data` and `admin`, but for those that help to write workflows: `init`,
//! `dev` and `testbed`. The other files are what commands share.

/// The standard one panics if standard error is full or closed, which would abort the process.
macro_rules! eprintln {
    ($($line:tt)*) => {{
        _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($line)*)));
    }};
}

mod admin;
mod allocator;
mod data;
mod dev;
mod init;
mod logging;
mod node;
mod nodes;
mod output;
mod process;
mod remote;
mod settings;
mod terminal;
mod testbed;

use std::io::{self, Write};
use std::process::ExitCode;
use std::thread;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};
use leaseflow_protocol::version::{Program, Versions};
use tokio::runtime::{self, Runtime};

use crate::admin::{
    archive, audit, deploy, failures, id_window, issuers, login, standby, status, stores, tokens,
    topics, trial, upgrade,
};
use crate::data::{
    backup, changes, dead_letters, each, history, import, mirror, read, restore, run,
};
use crate::nodes::{certs, cluster, store, worker};

/// Short TypeScript workflows over shared keys, each one strictly serializable transaction.
#[derive(Debug, Parser)]
#[command(name = "leaseflow", version = Program::speaking(Versions::BUILT).to_string())]
enum Command {
    /// Make a small working project, with types and a test.
    Init(init::Args),
    /// Run everything in one process, and deploy a module on each save.
    Dev(dev::Args),
    /// Start or stop a cluster on this machine.
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one store node.
    Store(store::Args),
    /// Run one worker.
    Worker(worker::Args),
    /// Switch every worker to a module's workflows.
    Deploy(deploy::Args),
    /// Judge, widen, promote or stop new code that is on trial.
    #[command(subcommand)]
    Trial(trial::Command),
    /// List the latest deployments.
    Deployments(remote::Remote),
    /// Deploy the code of an earlier deployment again.
    Rollback(deploy::RollbackArgs),
    /// Run a workflow, and print its outcome.
    Run(run::Args),
    /// Print a key's value.
    Get(read::GetArgs),
    /// Show who changed one key, when, and from what to what, from the archive.
    History(history::Args),
    /// List the keys that begin with a prefix, in order.
    Keys(read::KeysArgs),
    /// Run a workflow once for each key that begins with a prefix.
    Each(each::Args),
    /// Show the nodes, the deployment, and what the store is waiting for.
    Status(status::Args),
    /// Show the latest exceptions and passed limits, with their ids and stacks.
    Failures(failures::Args),
    /// List every id that an exception or a limit aborted, or run them again.
    DeadLetters(dead_letters::Args),
    /// List each topic's backlog and its oldest event's age, or look at its events.
    Topics(topics::Args),
    /// Write keys from JSON lines.
    Import(import::Args),
    /// Print every key as JSON lines.
    Export(read::ExportArgs),
    /// Save every key and id, and the deployment, at one consistent snapshot.
    Backup(backup::Args),
    /// Load a backup into an empty cluster of any size.
    Restore(restore::Args),
    /// Back up continuously, to a folder or to S3.
    #[command(subcommand)]
    Archive(archive::Command),
    /// Follow another cluster's archive, and take its place.
    #[command(subcommand)]
    Standby(standby::Command),
    /// Print every committed transaction's changes, from the archive.
    Changes(changes::Args),
    /// Keep a copy of some keys, and of their changes, in PostgreSQL.
    Mirror(mirror::Args),
    /// Show or set how long ids are kept.
    IdWindow(id_window::Args),
    /// Add, remove and replace store nodes while the cluster serves.
    #[command(subcommand)]
    Stores(stores::Command),
    /// Give up on the data of a store node that is awaited and will never return.
    GoOnWithout(stores::GoOnArgs),
    /// Show the nodes' versions, and finalize a rolling upgrade.
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Make and revoke the certificates that secure a cluster.
    Certs(certs::Args),
    /// Make, list and revoke access tokens.
    #[command(subcommand)]
    Tokens(tokens::Command),
    /// Let people and programs exchange an OpenID Connect issuer's JWTs for tokens.
    #[command(subcommand)]
    Issuers(issuers::Command),
    /// Sign in at an issuer, and get a token.
    Login(login::Args),
    /// Show who made each administrative call and who was refused, or turn that log on or off.
    Audit(audit::Args),
    /// Print a script that completes commands and flags in a shell.
    Completions { shell: clap_complete::Shell },
    /// Measure a ride-settling job on a real cluster, and check its books.
    Bench(Box<leaseflow_bench::Args>),
    /// Check the promises on a real cluster, under faults.
    Verify(leaseflow_verify::Args),
    /// Serve one unit test, for `leaseflow/testing`.
    #[command(hide = true)]
    Testbed(testbed::Args),
}

impl Command {
    fn node(&self) -> Option<&node::Args> {
        match self {
            Self::Store(args) => Some(&args.node),
            Self::Worker(args) => Some(&args.node),
            _ => None,
        }
    }

    fn log_filter(&self) -> &'static str {
        match self {
            // The libraries under the store narrate every election and retry.
            Self::Store(_) | Self::Worker(_) => "info,openraft=off,raft_engine=warn",
            Self::Dev(_) => "warn,openraft=off,workflow=debug",
            _ => "warn",
        }
    }

    fn runtime(&self) -> io::Result<Runtime> {
        let mut builder = runtime::Builder::new_multi_thread();
        match self {
            // This is the network's thread. The worker starts its others itself.
            Self::Worker(_) => builder = runtime::Builder::new_current_thread(),
            // These put load on a cluster, and may need every core for it.
            Self::Bench(_) | Self::Verify(_) => {}
            _ => _ = builder.worker_threads(2),
        }
        builder.enable_all().build()
    }
}

fn main() -> ExitCode {
    process::abort_on_panic();
    let ending = parse().and_then(run_on_its_thread);
    let has_failed = ending.is_err();
    logging::finish(move || process::exit_at_once(has_failed));
    ending.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn parse() -> Result<Command> {
    let program = settings::with_variables(Command::command());
    let arguments = settings::arguments(&program)?;
    Ok(Command::from_arg_matches(&program.get_matches_from(arguments))?)
}

fn print_completions(shell: clap_complete::Shell) -> io::Result<()> {
    // The generator panics if it cannot write, as on a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "leaseflow", &mut script);
    io::stdout().write_all(&script)
}

/// A thread that has run a workflow blocks signals for good, and the engine's thread may run
/// them. So it is not the main thread, which is left to take SIGTERM.
fn run_on_its_thread(command: Command) -> Result<ExitCode> {
    command.node().inspect(|node| node.cores.enter());
    if let Some(newest) = command.node().and_then(|node| node.newest_version) {
        Versions::limit_own(newest);
    }
    if matches!(command, Command::Store(_) | Command::Worker(_)) {
        allocator::purge_in_background();
    }
    if !matches!(command, Command::Worker(_)) {
        return run(command);
    }
    let network = thread::Builder::new().name("network".to_owned()).spawn(|| {
        leaseflow_net::scheduling::be_prompt_alone();
        run(command)
    })?;
    network.join().expect("a panic stops the process")
}

fn run(command: Command) -> Result<ExitCode> {
    let serves = matches!(command, Command::Store(_) | Command::Worker(_) | Command::Dev(_));
    logging::start(command.log_filter(), command.node(), serves)?;
    process::raise_open_file_limit();
    let runtime = command.runtime()?;
    runtime.block_on(async {
        match command {
            Command::Run(args) => return run::run(args).await,
            Command::Each(args) => return each::run(args).await,
            Command::Init(args) => init::run(args)?,
            Command::Testbed(args) => testbed::run(args)?,
            Command::Dev(args) => dev::run(args).await?,
            Command::Store(args) => store::run(args).await?,
            Command::Worker(args) => worker::run(args).await?,
            Command::Deploy(args) => deploy::run(args).await?,
            Command::Trial(command) => trial::run(command).await?,
            Command::Deployments(remote) => deploy::list(remote).await?,
            Command::Rollback(args) => deploy::roll_back(args).await?,
            Command::Status(args) => status::run(args).await?,
            Command::Failures(args) => failures::run(args).await?,
            Command::DeadLetters(args) => dead_letters::run(args).await?,
            Command::Topics(args) => topics::run(args).await?,
            Command::Stores(command) => stores::run(command).await?,
            Command::GoOnWithout(args) => stores::go_on_without(args).await?,
            Command::Cluster(command) => cluster::run(command).await?,
            Command::Upgrade(command) => upgrade::run(command).await?,
            Command::Certs(args) => certs::run(args)?,
            Command::Tokens(command) => tokens::run(command).await?,
            Command::Issuers(command) => issuers::run(command).await?,
            Command::Login(args) => login::run(args).await?,
            Command::Audit(args) => audit::run(args).await?,
            Command::Completions { shell } => print_completions(shell)?,
            Command::Get(args) => read::get(args).await?,
            Command::History(args) => history::run(args).await?,
            Command::Keys(args) => read::keys(args).await?,
            Command::Import(args) => import::run(args).await?,
            Command::Export(args) => read::export(args).await?,
            Command::Backup(args) => backup::run(args).await?,
            Command::Restore(args) => restore::run(args).await?,
            Command::Archive(command) => archive::run(command).await?,
            Command::Standby(command) => standby::run(command).await?,
            Command::Changes(args) => changes::run(args).await?,
            Command::Mirror(args) => mirror::run(args).await?,
            Command::IdWindow(args) => id_window::run(args).await?,
            Command::Bench(args) => leaseflow_bench::run(*args).await?,
            Command::Verify(args) => leaseflow_verify::run(args).await?,
        }
        Ok(ExitCode::SUCCESS)
    })
}
