//! `leaseflow get`, `keys` and `export`: one key, a listing, and a snapshot that `import` can read.

use std::fs;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use leaseflow_client::KeyQuery;
use leaseflow_protocol::collection::is_collection;
use leaseflow_protocol::limits::LISTING_KEYS_MAX;

use crate::output::{self, Destination};
use crate::remote::Remote;
use crate::terminal::{parse_time, printable};

#[derive(Debug, clap::Args)]
pub(crate) struct GetArgs {
    /// The key's name.
    key: String,
    /// Print the value that it had at this time, from the archive: 2027-01-08T12:00:00Z, or 2h for so long ago.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<u64>,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn get(args: GetArgs) -> Result<()> {
    let client = args.remote.connect().await?;
    if let Some(at_ms) = args.at {
        let value = client.get_at(&args.key, at_ms).await?.value;
        let value = value.with_context(|| format!("the key {:?} had no value then", args.key))?;
        return Ok(writeln!(output::stdout()?, "{value}")?);
    }
    let value = client.get(&args.key).await?;
    let value = value.with_context(|| format!("the key {:?} has no value", args.key))?;
    Ok(writeln!(output::stdout()?, "{}", String::from_utf8_lossy(&value))?)
}

#[derive(Debug, clap::Args)]
pub(crate) struct KeysArgs {
    /// What the names begin with. Without it, every key is listed.
    prefix: Option<String>,
    /// Stop after this many.
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    /// Begin at this name.
    #[arg(long, value_name = "KEY")]
    start: Option<String>,
    /// Go from the last name to the first.
    #[arg(long)]
    reverse: bool,
    /// Print JSON lines of {"key", "value"}. Unlike an export, they are not of one moment.
    #[arg(long)]
    values: bool,
    /// Print each name as a JSON string, which is exact even if it has control characters.
    #[arg(long)]
    json: bool,
    /// List a standby or an unfinished restore, though what it has loaded is no one cut.
    #[arg(long)]
    as_loaded: bool,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn keys(args: KeysArgs) -> Result<()> {
    let KeysArgs { prefix, limit, start, reverse, values, json, as_loaded, remote } = args;
    let client = remote.connect().await?;
    let mut query = KeyQuery {
        prefix: prefix.unwrap_or_default(),
        start,
        limit: None,
        reverse,
        values,
        as_loaded,
    };
    if query.start.is_some() {
        // Only a page with no start brings the records up to date, for every page after it.
        client
            .list(&KeyQuery { start: None, limit: Some(1), values: false, ..query.clone() })
            .await?;
    }
    let mut wanted = limit.unwrap_or(usize::MAX);
    let mut out = BufWriter::new(output::stdout()?);
    while wanted > 0 {
        query.limit = Some(wanted.min(query.limit.unwrap_or(LISTING_KEYS_MAX).into()) as u16);
        let (page, values) = client.list_and_advance(&mut query).await?;
        for (index, key) in page.keys.iter().enumerate() {
            let name = serde_json::to_string(key)?;
            match values.get(index) {
                Some(value) if is_collection(value) => {
                    writeln!(out, r#"{{"key":{name},"collection":true}}"#)?;
                }
                Some(value) => {
                    let value = String::from_utf8(leaseflow_protocol::on_one_line(value))?;
                    writeln!(out, r#"{{"key":{name},"value":{value}}}"#)?;
                }
                None => writeln!(out, "{}", if json { name } else { printable(key) })?,
            }
        }
        out.flush()?;
        wanted = if page.next.is_some() { wanted.saturating_sub(page.keys.len()) } else { 0 };
    }
    Ok(())
}

#[derive(Debug, clap::Args)]
pub(crate) struct ExportArgs {
    /// Only the keys that begin with this. No others are read.
    #[arg(long)]
    prefix: Option<String>,
    /// Once it is whole, write here the cursor from which `changes --after` continues it exactly.
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    /// Export a standby or an unfinished restore, though what it has loaded is no one cut.
    #[arg(long, conflicts_with = "cursor_file")]
    as_loaded: bool,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn export(args: ExportArgs) -> Result<()> {
    const INCOMPLETE: &str = "the export is incomplete";
    let mut out = output::stdout()?;
    if let Some(path) = &args.cursor_file {
        // An earlier export's cursor must not vouch for this one.
        let forget = || match Destination::of(path)? {
            Destination::File(file) if file.exists() => fs::write(file, ""),
            _ => Ok(()),
        };
        forget().with_context(|| format!("cannot write {}", path.display()))?;
    }
    let (client, prefix) = (args.remote.connect().await?, args.prefix.unwrap_or_default());
    let (mut chunks, cursor) = match args.cursor_file {
        Some(_) => client.export_with_cursor(&prefix).await?,
        None if args.as_loaded => (client.export_as_loaded(&prefix).await?, String::new()),
        None => (client.export(&prefix).await?, String::new()),
    };
    while let Some(chunk) = chunks.try_next().await? {
        out.write_all(&chunk).context(INCOMPLETE)?;
    }
    out.flush().context(INCOMPLETE)?;
    let Some(path) = args.cursor_file else { return Ok(()) };
    fs::write(&path, cursor).with_context(|| format!("cannot write {}", path.display()))
}
