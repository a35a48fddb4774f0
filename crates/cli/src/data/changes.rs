//! `leaseflow changes`: the change feed, as JSON lines.

use std::io::Write;

use anyhow::{Context, Result, bail};
use futures::TryStreamExt;
use leaseflow_protocol::feed::{FeedQuery, Share};

use crate::output;
use crate::remote::Remote;
use crate::terminal::parse_time;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Go on from a line's cursor, or an export's. Without it, from the earliest that is kept.
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// From this time, such as 2027-01-08, 2027-01-08T09:30:00Z, or 2h for so long ago.
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "after")]
    since: Option<u64>,
    /// Up to this time.
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "follow")]
    until: Option<u64>,
    /// Only the changes to keys that begin with this.
    #[arg(long)]
    prefix: Option<String>,
    /// Only the changes to one share of the keys, such as 2/8, so that several readers can keep up.
    #[arg(long, value_name = "I/N")]
    share: Option<Share>,
    /// Keep printing. Without it, end once all that was acknowledged before now is printed.
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(
    Args { after, since, until, prefix, share, follow, remote }: Args,
) -> Result<()> {
    const UNWRITABLE: &str = "cannot write the feed";
    let prefix = prefix.unwrap_or_default();
    let query =
        FeedQuery { after, since_unix_ms: since, until_unix_ms: until, prefix, share, follow };
    let (mut out, mut chunks) =
        (output::stdout()?, remote.connect_to_follow().await?.changes(query));
    while let Some(chunk) = chunks.try_next().await? {
        let mut end = 0;
        let gap = str::from_utf8(&chunk)?.split_inclusive('\n').find_map(|line| {
            end += line.len();
            let (cursor, rest) = line.strip_prefix(r#"{"cursor":""#)?.split_once('"')?;
            rest.starts_with(r#","gap":"#).then_some(cursor)
        });
        out.write_all(&chunk[..end]).and_then(|()| out.flush()).context(UNWRITABLE)?;
        if let Some(cursor) = gap {
            bail!(
                "the feed has a gap, so it may lack commits; start again from `leaseflow export \
                 --cursor-file`, or go on without them with --after {cursor}"
            );
        }
    }
    Ok(())
}
