//! Where settings come from: flags, then variables, then a node's file.
//!
//! All three are spellings of the same flags, so a new flag needs nothing here:
//! `--cache-mib 512` is `LEASEFLOW_CACHE_MIB=512`, and `cache-mib = 512` in the file.

use std::any::TypeId;
use std::error::Error;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches};
use leaseflow_net::text;
use leaseflow_net::tls::names_no_host;
use leaseflow_protocol::number::whole_number;
use toml::de::{DeTable, DeValue};

const NODE_COMMANDS: [&str; 2] = ["worker", "store"];
/// A node that was created again at each start would forget that it had lost its disk.
const ONLY_A_FLAG: &str = "create";

/// Gives each flag of a node its variable.
fn with_variables(program: clap::Command) -> clap::Command {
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

/// Parses the command line, followed by whatever a node's file sets and nothing else does.
pub(crate) fn parse(program: clap::Command) -> Result<ArgMatches> {
    let program = with_variables(program);
    let mut arguments: Vec<OsString> = std::env::args_os().collect();
    // What is missing may be in the file, and what is wrong is reported by the real parse.
    let given = program.clone().ignore_errors(true).try_get_matches_from(&arguments);
    let given = given.unwrap_or_default();
    if let Some((name, given)) = given.subcommand()
        && let Some(node) = program.find_subcommand(name).filter(|_| NODE_COMMANDS.contains(&name))
        && let Some(file) = given.get_one::<PathBuf>("config")
    {
        let flags = flags_in(file, node, given);
        arguments.extend(flags.with_context(|| format!("cannot use {}", file.display()))?);
    }
    Ok(without_overridden_ca(program, &given).get_matches_from(arguments))
}

/// The flag `--tls-dir` names an authority too, and so overrides `LEASEFLOW_CA` as `--ca` would.
fn without_overridden_ca(command: clap::Command, given: &ArgMatches) -> clap::Command {
    if let Some((name, given)) = given.subcommand() {
        return command.mut_subcommand(name, |it| without_overridden_ca(it, given));
    }
    command.mut_args(|flag| {
        let is_overridden = flag.get_id() == "ca"
            && given.value_source("tls_dir") == Some(ValueSource::CommandLine);
        if is_overridden { flag.env(None) } else { flag }
    })
}

fn flags_in(file: &Path, node: &clap::Command, given: &ArgMatches) -> Result<Vec<OsString>> {
    let bytes = text::read(file)?;
    let line_at = |offset: usize| {
        format!("line {}", 1 + bytes.iter().take(offset).filter(|byte| **byte == b'\n').count())
    };
    let text = str::from_utf8(&bytes).map_err(|error| {
        anyhow!("{}: it is not UTF-8 text; save it as UTF-8", line_at(error.valid_up_to()))
    })?;
    // The parser's own report quotes the line, which may have a password in it.
    let table = DeTable::parse(text).map_err(|error| {
        anyhow!("{}: {}", line_at(error.span().map_or(0, |span| span.start)), error.message())
    })?;
    let mut flags = Vec::new();
    for (name, value) in table.get_ref() {
        let setting = flags_of(name.get_ref(), value.get_ref(), node, given);
        flags.extend(setting.with_context(|| line_at(name.span().start))?);
    }
    Ok(flags.into_iter().map(OsString::from).collect())
}

/// What one setting adds to the command line.
fn flags_of(
    name: &str,
    value: &DeValue<'_>,
    node: &clap::Command,
    given: &ArgMatches,
) -> Result<Vec<String>> {
    let flag_named = |name: &str| {
        let is_it = |flag: &&Arg| flag.get_long() == Some(name) && flag.get_env().is_some();
        node.get_arguments().find(is_it).filter(|_| name != "config")
    };
    let Some(flag) = flag_named(name) else {
        let meant = name.to_lowercase().replace('_', "-");
        ensure!(flag_named(&meant).is_none(), "`{name}` must be spelled `{meant}`");
        bail!("a file cannot set `{name}`; see `leaseflow {} --help`", node.get_name());
    };
    if given.value_source(flag.get_id().as_str()) > Some(ValueSource::DefaultValue) {
        if let ("tls-dir", Some(dir)) = (name, value.as_str()) {
            refuse_operators_certificate(dir.as_ref(), given)?;
        }
        return Ok(Vec::new());
    }
    if matches!(flag.get_action(), ArgAction::SetTrue) {
        let is_on = value.as_bool().with_context(|| format!("`{name}` must be true or false"))?;
        return Ok(is_on.then(|| format!("--{name}")).into_iter().collect());
    }
    let values = match value.as_array() {
        Some(items) => items.iter().map(|item| item.get_ref()).collect(),
        None => vec![value],
    };
    let is_list = matches!(flag.get_action(), ArgAction::Append);
    ensure!(is_list || values.len() <= 1, "`{name}` takes one value, and not a list");
    let spell = |value| {
        let text = text_of(value, flag).with_context(|| format!("`{name}` is not valid"))?;
        Ok(format!("--{name}={text}"))
    };
    values.into_iter().map(spell).collect()
}

/// Commands read `LEASEFLOW_TLS_DIR` too, so a node may inherit it from an operator's shell.
fn refuse_operators_certificate(overridden: &Path, given: &ArgMatches) -> Result<()> {
    if given.value_source("tls_dir") == Some(ValueSource::EnvVariable)
        && let Some(dir) = given.get_one::<PathBuf>("tls_dir")
        && names_no_host(dir)
        && !names_no_host(overridden)
    {
        bail!(
            "LEASEFLOW_TLS_DIR overrides `tls-dir` with {}, whose certificate is an operator's: it \
             names no host, so no client could reach this node; unset that variable",
            dir.display()
        );
    }
    Ok(())
}

/// Fails as the flag itself would, but without quoting the value.
fn text_of(value: &DeValue<'_>, flag: &Arg) -> Result<String> {
    let parser = flag.get_value_parser();
    let counts =
        [TypeId::of::<u16>(), TypeId::of::<u32>(), TypeId::of::<u64>(), TypeId::of::<usize>()];
    let is_count = counts.iter().any(|count| parser.type_id() == *count);
    let text = match value {
        DeValue::String(text) => Some(text.to_string()),
        DeValue::Integer(it) => {
            i128::from_str_radix(it.as_str(), it.radix()).ok().map(|it| it.to_string())
        }
        DeValue::Float(it) if is_count => whole_number(it.as_str()).map(|it| it.to_string()),
        _ => None,
    };
    let text =
        text.context(if is_count { "it must be a whole number" } else { "it must be in quotes" })?;
    let alone = Arg::new("value").long("value").value_parser(parser.clone());
    let alone = alone.ignore_case(flag.is_ignore_case_set());
    let command = clap::Command::new("").arg(alone.value_delimiter(flag.get_value_delimiter()));
    let Err(error) = command.try_get_matches_from(["", &format!("--value={text}")]) else {
        return Ok(text);
    };
    let choices: Vec<_> =
        flag.get_possible_values().iter().map(|it| it.get_name().to_owned()).collect();
    match error.source() {
        Some(cause) => bail!("{cause}"),
        None if choices.is_empty() => bail!("{}", error.kind()),
        None => bail!("it must be one of {}", choices.join(", ")),
    }
}
