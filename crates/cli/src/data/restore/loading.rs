//! Loading a source's parts into a closed cluster, and opening it.

use std::collections::BTreeMap;
use std::mem;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use leaseflow_archive::Part;
use leaseflow_client::{Client, Error};
use leaseflow_engine::{Requeue, is_backed_up, is_outbox};
use leaseflow_protocol::Value;
use leaseflow_protocol::load::{Load, LoadStage, LoadStep, Stepped};
use leaseflow_protocol::load_parts::BATCHES_PER_PART_MAX;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::settings::Settings;
use crate::data::window::Window;
use crate::remote::Remote;
use crate::terminal::{printable, progress_bar};

/// Between telling the cluster how far it has got.
const ADVANCE_PAUSE: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const BATCHES_AT_ONCE_MIN: usize = 32;
/// The command's memory has room for so many, and so does any store.
const OWN_BATCHES_AT_ONCE_MAX: usize = 256;
/// They are about a second of a record group's work.
const BATCHES_PER_GROUP: usize = 32;
const IS_OPEN: &str = "this cluster is open already; restore into a new one";

pub(super) struct Target {
    pub(super) remote: Remote,
    pub(super) parallel: Option<u16>,
    pub(super) keep_closed: bool,
    pub(super) with_tokens: bool,
}

/// What is restored.
pub(super) struct Source<Parts> {
    pub(super) name: String,
    /// For people.
    pub(super) contents: String,
    pub(super) part_count: u64,
    /// Gives what is left for the command to load of each, once the load has begun.
    pub(super) parts: Parts,
    pub(super) settings: Settings,
}

/// Carries the queues' messages over, and none of their other keys.
#[derive(Default)]
struct Queues {
    requeue: Requeue,
    outboxes: BTreeMap<String, Value>,
    version: u32,
}

impl Queues {
    fn take_from(&mut self, part: &mut Part) -> Result<()> {
        self.version = part.version;
        let own = mem::take(&mut part.queued);
        for (key, value) in own.into_iter().filter(|(key, _)| is_backed_up(key.name())) {
            if is_outbox(key.name()) {
                self.outboxes.remove(key.name());
                self.outboxes.extend(value.map(|value| (key.name().to_owned(), value)));
            } else {
                let chunk = self.requeue.chunk(key.name(), value.as_deref());
                part.load(&chunk.context("a queue is damaged")?);
            }
        }
        Ok(())
    }

    /// The last part, and how many tenures it names.
    fn finish(mut self) -> Result<(Part, u32)> {
        let chunks = self.requeue.outboxes(self.outboxes.into_iter().collect());
        let chunks = chunks.context("an outbox is damaged")?;
        let mut part = Part::new(self.version + 1, []);
        let (links, tenures) = self.requeue.finish();
        chunks.iter().chain(&links).for_each(|write| part.load(write));
        Ok((part, tenures))
    }
}

struct Loading {
    /// Each prefers another of the workers that were named.
    clients: Vec<Client>,
    target: Target,
    /// As it was when this run began.
    load: Load,
    /// That of the store, then.
    incarnation: Option<String>,
    window: Window,
}

impl Target {
    /// How many batches may be in flight, however small the store is.
    pub(super) fn batches_at_once(&self) -> usize {
        self.batches_at_once_in(0).min(OWN_BATCHES_AT_ONCE_MAX)
    }

    /// How many the workers may send from their own memory, to so many record groups.
    pub(super) fn batches_at_once_in(&self, record_groups: usize) -> usize {
        let of_workers = self.remote.urls.len() * BATCHES_PER_PART_MAX as usize;
        let of_store = (record_groups * BATCHES_PER_GROUP).max(OWN_BATCHES_AT_ONCE_MAX);
        self.parallel.map_or(of_workers.clamp(BATCHES_AT_ONCE_MIN, of_store), usize::from)
    }

    pub(super) async fn restore<Parts: Stream<Item = Result<Part>>>(
        self,
        mut source: Source<impl FnOnce(Load) -> Parts>,
    ) -> Result<()> {
        let clients = self.remote.connect_to_each().await?;
        let begin = LoadStep::Begin(source.name);
        let Stepped { load, store_incarnation: incarnation, .. } =
            self.insist(async || clients[0].take_load_step_in(None, &begin).await).await?;
        if load.stage == LoadStage::Ended {
            ensure!(!self.keep_closed, IS_OPEN);
            eprintln!("this backup has been restored here already; nothing was changed");
            let end =
                LoadStep::End { source: load.source, tenures: 0, tokens: source.settings.tokens };
            return self.end(&clients[0], incarnation.as_deref(), &end).await;
        }
        if !self.with_tokens {
            source.settings.drop_tokens();
        }
        let (window, progress) = (
            Window::through(clients.clone(), self.remote.timeout()),
            progress_bar("loading", source.part_count),
        );
        let parts = (source.parts)(load.clone());
        let loading = Loading { clients, target: self, load, incarnation, window };
        let restored = loading.go_on(parts, source.settings, &progress).await;
        progress.finish_and_clear();
        restored.context("the restore is incomplete; run it again to go on")?;
        eprintln!("restored {}, in {:.1?}", source.contents, progress.elapsed());
        if loading.target.keep_closed {
            eprintln!("the cluster stays closed; to open it, run this without --keep-closed");
        }
        Ok(())
    }

    /// Takes the last step, and names its tokens as the cluster does.
    async fn end(&self, client: &Client, incarnation: Option<&str>, step: &LoadStep) -> Result<()> {
        let ended = self.insist(async || client.take_load_step_in(incarnation, step).await).await?;
        match ended.token_names {
            Some(names) if names.is_empty() => {}
            Some(names) => {
                eprintln!(
                    "these tokens are good here too: {}\nrevoke again any that you have revoked since",
                    printable(&names.join(", "))
                )
            }
            None => eprintln!("see `leaseflow tokens list` for the tokens that are good here"),
        }
        Ok(())
    }

    /// Every call may be repeated, so a worker that dies costs only time.
    async fn insist<T>(&self, call: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        let deadline = Instant::now() + self.remote.timeout();
        loop {
            match call().await {
                Err(Error::Unknown(_) | Error::Address(_)) if Instant::now() < deadline => {
                    sleep(RETRY_PAUSE).await
                }
                answer => return answer,
            }
        }
    }
}

impl Loading {
    async fn go_on(
        &self,
        parts: impl Stream<Item = Result<Part>>,
        settings: Settings,
        progress: &ProgressBar,
    ) -> Result<()> {
        let (mut queues, loaded) = (Queues::default(), watch::Sender::new(0));
        let parts =
            parts.map(|part| part.and_then(|mut part| queues.take_from(&mut part).map(|()| part)));
        let parts = parts.inspect_ok(|part| progress.inc((!part.is_continued).into()));
        tokio::select! {
            sent = self.send(parts, self.load.parts, &loaded) => sent?,
            () = self.keep_advancing(loaded.subscribe()) => {}
        }
        let (last, tenures) = queues.finish()?;
        self.send(stream::iter([Ok(last)]), 0, &loaded).await?;
        progress.finish_and_clear();
        if self.target.keep_closed {
            return self.note_that_all_is_loaded().await;
        }
        let client = &self.clients[0];
        settings.set_id_window(client).await?;
        settings.deploy(client, self.load.deployment).await?;
        let end =
            LoadStep::End { source: self.load.source.clone(), tenures, tokens: settings.tokens };
        self.target.end(client, self.incarnation.as_deref(), &end).await
    }

    /// Workers then answer exports and listings. A batch names no incarnation, so this step is also
    /// what shows that the store has not gone back since.
    async fn note_that_all_is_loaded(&self) -> Result<()> {
        let step = LoadStep::Advance(self.load.source.clone(), Load::PARTS_ALL);
        let ask =
            async || self.clients[0].take_load_step_in(self.incarnation.as_deref(), &step).await;
        ensure!(self.target.insist(ask).await?.load.stage.is_closed(), IS_OPEN);
        Ok(())
    }

    /// Passes over the first few parts, and tells `loaded` how many are done.
    async fn send(
        &self,
        parts: impl Stream<Item = Result<Part>>,
        skipped: u64,
        loaded: &watch::Sender<u64>,
    ) -> Result<()> {
        let mut count = 0;
        let batches = parts.map(|part| {
            let Part { version, is_continued, batches, .. } = part?;
            count += u64::from(!is_continued);
            let number = count - 1;
            // A part counts as progress even if a worker has loaded all of it.
            let mark = batches.is_empty().then_some(None);
            let batches = batches.into_iter().filter(move |_| number >= skipped);
            let batches =
                batches.map(move |it| Some(it.encode(&self.load.source, version))).chain(mark);
            anyhow::Ok(stream::iter(batches).map(move |batch| anyhow::Ok((number, batch))))
        });
        let mut clients = self.clients.iter().cycle();
        let sends = batches.try_flatten().map_ok(|(number, batch)| {
            let client = clients.next().expect("there is a worker");
            async move {
                let Some(batch) = batch.map(bytes::Bytes::from) else { return Ok(number) };
                let attempt = async || {
                    self.target.insist(async || client.load_batch(batch.clone()).await).await
                };
                self.window.send_bytes(batch.len(), attempt).await?;
                Ok(number)
            }
        });
        // In order, so all the parts before that of a batch are done when it is.
        let mut sent = pin!(sends.try_buffered(self.target.batches_at_once()));
        while let Some(number) = sent.try_next().await? {
            loaded.send_if_modified(|loaded| mem::replace(loaded, number) != number);
        }
        Ok(())
    }

    /// If this fails, another run only has more to do again.
    async fn keep_advancing(&self, mut loaded: watch::Receiver<u64>) {
        while loaded.changed().await.is_ok() {
            let advance = LoadStep::Advance(self.load.source.clone(), *loaded.borrow());
            drop(self.clients[0].take_load_step_in(self.incarnation.as_deref(), &advance).await);
            sleep(ADVANCE_PAUSE).await;
        }
    }
}
