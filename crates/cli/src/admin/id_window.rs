//! `leaseflow id-window`: how long the cluster keeps ids.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use humantime::{format_duration, parse_duration};

use crate::remote::Remote;
use crate::terminal::{confirm, time};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Forget ids after this long, such as 24h. From then on, every request with an id
    /// must say when it was first sent. That cannot be undone.
    #[arg(value_parser = parse_duration)]
    length: Option<Duration>,
    /// Forget no more ids.
    #[arg(long, conflicts_with = "length")]
    forever: bool,
    /// Do not ask first.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let client = args.remote.connect().await?;
    let length_ms = args.length.map(|length| length.as_millis().try_into()).transpose()?;
    let mut window = client.view().await?.id_window;
    if let Some(length) = args.length
        && window.length_ms.is_none_or(|old_ms| length_ms < Some(old_ms))
    {
        let warning = format!(
            "This forgets the outcomes of ids older than {}, and from now on refuses any id that \
             does not say when it was first sent. It cannot be undone.",
            format_duration(length)
        );
        confirm(&warning, args.yes)?;
    }
    if length_ms.is_some() || args.forever {
        window = client.set_id_window(length_ms, 0).await?;
    }
    let mut output = io::stdout();
    match window.length_ms.map(Duration::from_millis) {
        Some(length) => writeln!(output, "ids are kept for {}", format_duration(length))?,
        None => writeln!(output, "ids are kept for ever")?,
    }
    if window.horizon_ms > 0 {
        writeln!(output, "those first sent before {} have expired", time(window.horizon_ms))?;
    }
    Ok(())
}
