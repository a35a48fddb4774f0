//! `leaseflow restore`: a backup into a cluster that has never been used.
//!
//! The cluster keeps [a mark](leaseflow_protocol::restore) of how far it has got, so running it
//! again goes on where it stopped. It loads keys and ids, then the timers' markers, then the code,
//! and then events and timers. So a new cluster runs nothing until all that it could touch is there.
//!
//! While keys or ids are missing, it goes on only if nothing else has used the cluster. What comes
//! after those only adds, and leaves alone any code or id window that somebody has set since.

mod unused;

use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use leaseflow_client::{Client, Error};
use leaseflow_protocol::membership::{Deployment, DeploymentId};
use leaseflow_protocol::restore::{BATCHES_AHEAD_MAX, Batch, Kind, Mark, RestoreStep, Stage};

use crate::admin::deploy::Note;
use crate::data::backup_contents::{Contents, from_the_start, keys_in};
use crate::data::window::Window;
use crate::remote::Remote;
use crate::terminal::time;

const HAS_OTHER: &str = "this cluster has data from another backup; restore into a new one";
const ABANDONED: &str = "a restore into this cluster was abandoned; restore into a new one";
/// Between looks at a cluster that another run of this command is loading.
const BUSY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// What `leaseflow backup` saved. `-` is standard input. A pipe is first copied to $TMPDIR.
    #[arg(required_unless_present = "abandon")]
    file: Option<PathBuf>,
    /// Only check that the file is whole and can be restored, and say what is in it.
    #[arg(long)]
    check: bool,
    /// Give up for good on a restore that has not ended, and keep just what it has loaded.
    #[arg(long, conflicts_with_all = ["file", "check"])]
    abandon: bool,
    /// How many batches to have in flight at most.
    #[arg(long, value_name = "N", default_value_t = 32)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=BATCHES_AHEAD_MAX.into()))]
    parallel: u16,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let Some(path) = &args.file else { return abandon(&args.remote.connect().await?).await };
    let name = path.display();
    let mut file = open(path).with_context(|| format!("cannot read {name}"))?;
    // It is read more than once, and no write may come before it is known to be whole.
    if !args.check && (path == Path::new("-") || !file.metadata()?.is_file()) {
        file = copy_of(file).with_context(|| format!("cannot copy {name} to a temporary file"))?;
    }
    let contents = Contents::check(&file).with_context(|| format!("{name} cannot be restored"))?;
    if args.check {
        eprintln!("{name} is whole, with {contents}");
        return Ok(());
    }
    let client = args.remote.connect().await?;
    let mark = begin(&client, &file, contents.ending.nonce).await?;
    if mark.stage == Stage::Ended {
        eprintln!("this backup has been restored here already; nothing was changed");
        return Ok(());
    }
    let style = ProgressStyle::with_template("{bar} {human_pos} of {human_len}, {eta} left")?;
    let progress = ProgressBar::new((contents.keys + contents.ids) as u64).with_style(style);
    let (parallel, window) = (args.parallel, Window::new(args.remote.timeout()));
    let restore = Restore { client, file, contents, mark, progress, parallel, window };
    let (restored, Restore { contents, progress, .. }) = (restore.go_on().await, &restore);
    progress.finish_and_clear();
    restored.context("the restore is incomplete; run it again to go on")?;
    eprintln!("restored {contents}, in {:.1?}", progress.elapsed());
    Ok(())
}

async fn abandon(client: &Client) -> Result<()> {
    let mut mark = client.restore(RestoreStep::Read).await?;
    while let Some(Mark { nonce, .. }) = mark.clone().filter(Mark::is_open) {
        mark = client.restore(RestoreStep::Reach { nonce, stage: Stage::Abandoned }).await?;
    }
    match mark.map(|mark| mark.stage) {
        Some(Stage::Abandoned) => eprintln!(
            "the restore is abandoned; what it had loaded stays. If it had yet to load the ids or \
             the id window, a retry of an old request may take effect again"
        ),
        _ => eprintln!("no restore is unfinished here; nothing was changed"),
    }
    Ok(())
}

fn open(path: &Path) -> io::Result<File> {
    if path == "-" {
        Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
    } else {
        File::open(path)
    }
}

fn copy_of(mut source: File) -> io::Result<File> {
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut source, &mut copy)?;
    copy.rewind().map(|()| copy)
}

/// Gives this backup's mark, if the cluster is fit for it. If not, nothing is changed.
async fn begin(client: &Client, file: &File, nonce: u64) -> Result<Mark> {
    loop {
        let mark = client.restore(RestoreStep::Read).await?;
        match &mark {
            Some(mark) if mark.stage == Stage::Abandoned => bail!(ABANDONED),
            Some(mark) if mark.nonce != nonce && !mark.is_blank() => bail!(HAS_OTHER),
            Some(mark) if mark.stage > Stage::Loading => return Ok(mark.clone()),
            _ => {}
        }
        if unused::is_unused(client, file, mark.as_ref()).await? {
            let deployment = id_of(&latest(client).await?);
            return take_step(client, nonce, RestoreStep::Begin { nonce, deployment }).await;
        }
        if client.restore(RestoreStep::Read).await? == mark {
            ensure!(
                mark.is_none_or(|mark| mark.is_blank()),
                "this cluster has data from use since this restore stopped; restore into a new one"
            );
            bail!("this cluster has data: keys, ids, events or timers; restore into a new one");
        }
        tokio::time::sleep(BUSY_PAUSE).await;
    }
}

async fn take_step(client: &Client, nonce: u64, step: RestoreStep) -> Result<Mark> {
    own_mark(client.restore(step).await?, nonce)
}

fn own_mark(mark: Option<Mark>, nonce: u64) -> Result<Mark> {
    let mark = mark.context("another cluster now answers there")?;
    ensure!(mark.stage != Stage::Abandoned, ABANDONED);
    ensure!(mark.nonce == nonce, HAS_OTHER);
    Ok(mark)
}

async fn latest(client: &Client) -> Result<Option<Deployment>> {
    Ok(client.deployments().await?.deployments.into_iter().next())
}

fn id_of(deployment: &Option<Deployment>) -> DeploymentId {
    deployment.as_ref().map_or(DeploymentId(0), |it| it.id)
}

struct Restore {
    client: Client,
    file: File,
    contents: Contents,
    /// As it was when this run began.
    mark: Mark,
    progress: ProgressBar,
    parallel: u16,
    window: Window,
}

impl Restore {
    async fn go_on(&self) -> Result<()> {
        let (window, mut number) = (self.contents.ending.id_window, 0);
        self.load(&[Kind::Keys, Kind::Pages, Kind::Ids], &mut number).await?;
        self.reach(Stage::Loaded).await?;
        self.load(&[Kind::Markers], &mut number).await?;
        if self.reach(Stage::Loaded).await? == Stage::Loaded {
            // Its own length comes last, since the outcome of a timer may not be pinned yet.
            if window.is_in_force() {
                self.client
                    .set_id_window(self.window_length_ms().await?, window.horizon_ms)
                    .await?;
            }
            self.deploy().await?;
            self.reach(Stage::Deployed).await?;
        }
        self.load(&[Kind::Chunks], &mut number).await?;
        if window.length_ms.is_some() && self.window_length_ms().await?.is_none() {
            self.client.set_id_window(window.length_ms, window.horizon_ms).await?;
        }
        self.reach(Stage::Ended).await.map(drop)
    }

    async fn window_length_ms(&self) -> Result<Option<u64>> {
        Ok(self.client.view().await?.id_window.length_ms)
    }

    /// Gives the stage that it is then at, which another run may have taken further.
    async fn reach(&self, stage: Stage) -> Result<Stage> {
        let nonce = self.mark.nonce;
        Ok(take_step(&self.client, nonce, RestoreStep::Reach { nonce, stage }).await?.stage)
    }

    async fn deploy(&self) -> Result<()> {
        let ending = &self.contents.ending;
        let Some(code) = &ending.code else { return Ok(()) };
        let message = format!("restored from a backup of {}", time(ending.taken_unix_ms));
        let is_newer =
            |it: &&Deployment| it.id != self.mark.deployment && it.note.message != message;
        let mut options = Note { message: Some(message.clone()), author: None }.options(true);
        options.was_accepted = true;
        let mut current = latest(&self.client).await?;
        loop {
            if let Some(Deployment { id, .. }) = current.as_ref().filter(is_newer) {
                let news =
                    "was made since this restore began, so it stays in place of the backup's";
                self.progress.suspend(|| eprintln!("deployment {} {news}", id.0));
                return Ok(());
            }
            let seen = id_of(&current);
            let deployed = self.client.deploy_over(seen, code.to_vec(), &options).await;
            if let Err(Error::Refused(_)) = deployed {
                current = latest(&self.client).await?;
            }
            if id_of(&current) == seen {
                return Ok(deployed.map(drop)?);
            }
        }
    }

    /// Loads the batches of these kinds that are missing. They are numbered on from `number`.
    async fn load(&self, kinds: &[Kind], number: &mut u64) -> Result<()> {
        if !kinds.iter().any(|kind| self.contents.kinds.contains(kind)) {
            return Ok(());
        }
        let (nonce, mut batches) = (self.mark.nonce, from_the_start(&self.file)?);
        let all = std::iter::from_fn(|| batches.next().transpose());
        let wanted = all.filter(|batch| batch.as_ref().map_or(true, |it| kinds.contains(&it.kind)));
        let load = async |(number, batch): (u64, Result<Batch>)| {
            let batch = batch?;
            let shown = match batch.kind {
                Kind::Keys | Kind::Pages => keys_in(&batch),
                Kind::Ids => batch.pairs.len(),
                Kind::Markers | Kind::Chunks => 0,
            };
            if !self.mark.has(number) {
                let step = RestoreStep::Load { nonce, number, batch: batch.clone() };
                let attempt = async || self.client.restore(step.clone()).await;
                own_mark(self.window.send(&batch.pairs, attempt).await?, nonce)?;
            }
            self.progress.inc(shown as u64);
            anyhow::Ok(())
        };
        // In order, so that none gets far ahead of one that is held up.
        let loads = stream::iter((*number..).zip(wanted)).map(load).buffered(self.parallel.into());
        *number = loads.try_fold(*number, async |number, ()| Ok(number + 1)).await?;
        ensure!(batches.into_ending().nonce == nonce, "the file was overwritten while it was read");
        Ok(())
    }
}
