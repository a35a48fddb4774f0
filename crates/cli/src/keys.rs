//! `leaseflow keys`: the names of the keys that begin with a prefix.

use std::io::{self, BufWriter, Write};

use anyhow::Result;

use crate::remote::Remote;
use crate::terminal::printable;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// What the names begin with. Without it, every key is listed.
    prefix: Option<String>,
    /// Stop after this many.
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    /// Print each name as a JSON string, which is exact even if it has control characters.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let client = args.remote.connect().await?;
    let prefix = args.prefix.unwrap_or_default();
    let mut wanted = args.limit.unwrap_or(usize::MAX);
    let mut next = Some(String::new());
    let mut out = BufWriter::new(io::stdout());
    while let Some(start) = next.filter(|_| wanted > 0) {
        let page = client.keys(&prefix, &start).await?;
        for key in page.keys.into_iter().take(wanted) {
            let name = if args.json { serde_json::to_string(&key)? } else { printable(&key) };
            writeln!(out, "{name}")?;
            wanted -= 1;
        }
        out.flush()?;
        next = page.next;
    }
    Ok(())
}
