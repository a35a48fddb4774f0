//! Where a node's settings come from: its flags, then variables, then its file.
//!
//! All three are spellings of the same flags, so a new flag needs nothing here:
//! `--cache-mib 512` is `LEASEFLOW_CACHE_MIB=512`, and `cache-mib = 512` in the file.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches};
use toml::{Table, Value};

const NODE_COMMANDS: [&str; 2] = ["worker", "store"];
/// A node that was created again at each start would forget that it had lost its disk.
const ONLY_A_FLAG: &str = "create";

/// Gives each flag of a node its variable.
pub(crate) fn with_variables(program: clap::Command) -> clap::Command {
    let add = |flag: Arg| match flag.get_long().filter(|name| *name != ONLY_A_FLAG) {
        Some(name) => {
            let variable = format!("LEASEFLOW_{}", name.to_uppercase().replace('-', "_"));
            flag.env(variable).hide_env_values(true)
        }
        None => flag,
    };
    let add_all =
        |program: clap::Command, name| program.mut_subcommand(name, |it| it.mut_args(add));
    NODE_COMMANDS.into_iter().fold(program, add_all)
}

/// The command line, followed by whatever a node's file sets and nothing else does.
pub(crate) fn arguments(program: &clap::Command) -> Result<Vec<OsString>> {
    let mut arguments: Vec<OsString> = std::env::args_os().collect();
    // What is missing may be in the file, and what is wrong is reported by the real parse.
    if let Ok(given) = program.clone().ignore_errors(true).try_get_matches_from(&arguments)
        && let Some((name, given)) = given.subcommand()
        && let Some(node) = program.find_subcommand(name).filter(|_| NODE_COMMANDS.contains(&name))
        && let Some(file) = given.get_one::<PathBuf>("config")
    {
        let flags = flags_in(file, node, given);
        arguments.extend(flags.with_context(|| format!("cannot use {}", file.display()))?);
    }
    Ok(arguments)
}

fn flags_in(file: &Path, node: &clap::Command, given: &ArgMatches) -> Result<Vec<OsString>> {
    let text = fs::read_to_string(file)?;
    // The parser's own report quotes the line, which may have a password in it.
    let table: Table = text.parse().map_err(|error: toml::de::Error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        anyhow!("line {}: {}", before.split('\n').count(), error.message())
    })?;
    let mut flags = Vec::new();
    for (name, value) in table {
        let is_it = |flag: &&Arg| flag.get_long() == Some(&name) && flag.get_env().is_some();
        let Some(flag) = node.get_arguments().find(is_it).filter(|_| name != "config") else {
            bail!("a file cannot set `{name}`; see `leaseflow {} --help`", node.get_name());
        };
        if given.value_source(flag.get_id().as_str()) > Some(ValueSource::DefaultValue) {
            continue;
        }
        let is_switch = matches!(flag.get_action(), ArgAction::SetTrue);
        for value in value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice) {
            match value {
                Value::Boolean(is_on) if is_switch => {
                    flags.extend(is_on.then(|| format!("--{name}")))
                }
                _ if is_switch => bail!("`{name}` must be true or false"),
                Value::String(text) => flags.push(format!("--{name}={text}")),
                Value::Integer(number) => flags.push(format!("--{name}={number}")),
                _ => bail!("`{name}` must be a string, a whole number or a list of them"),
            }
        }
    }
    Ok(flags.into_iter().map(OsString::from).collect())
}
