//! Taking each step of a [load](leaseflow_protocol::load), and writing its batches.
//!
//! Any worker may take any step, at the same time as any other. Each moves the load on by a
//! compare-and-set, and only once what that stage asks for is done.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_engine::{Requeue, check_loaded, is_backed_up, messages_in};
use leaseflow_net::access::tokens;
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::access::{TokenHash, wrong_or_revoked};
use leaseflow_protocol::expiry::resheltered;
use leaseflow_protocol::load::{Load, LoadBatch, LoadStage, LoadStep};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::standby::Followed;
use leaseflow_protocol::store::{Layout, MetaRequest, RecordRequest, Reply, Request, Shard};
use leaseflow_protocol::{AfterImage, FencingToken, Key, Packer, Record, Space, Value, Version};
use tokio::time::sleep;

use crate::admin::deployments::off_the_runtime;
use crate::archive::progress;
use crate::reads::records::write_back_every_journal;
use crate::shell::{Shell, misfit};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const HAS_DATA: &str = "this cluster has data: keys, ids, events or timers; restore into a new one";
const WAS_LOADED: &str = "this cluster has had a restore; restore into a new one";
pub(crate) const IN_DOUBT: &str =
    "the store was restarted or restored, and may have lost some of this restore; run it again";
/// So many lead to billions of messages. Tenures' numbers must not be used up.
const TENURES_MAX: u32 = 1 << 20;

fn refusal(message: &str) -> Problem {
    Problem::new(Code::BadRequest, message)
}

pub(crate) async fn current(shell: &Shell) -> Result<Load, Problem> {
    Ok(*shell.current_view().await?.load.unwrap_or_default())
}

/// The load, if it is `source`'s.
fn own(load: Load, source: &str) -> Result<Load, Problem> {
    match load.stage {
        LoadStage::Abandoning | LoadStage::Abandoned => {
            Err(refusal("a restore into this cluster was abandoned; restore into a new one"))
        }
        LoadStage::Unbegun | LoadStage::Closing => {
            Err(refusal("no restore has begun here; run it again"))
        }
        _ if load.source != source => {
            Err(refusal("this cluster has data from another backup; restore into a new one"))
        }
        _ if load.is_in_doubt() => Err(refusal(IN_DOUBT)),
        _ => Ok(load),
    }
}

pub(crate) struct Loader<'a> {
    pub(crate) shell: &'a Shell,
    pub(crate) by: Option<TokenHash>,
}

impl Loader<'_> {
    pub(crate) async fn take(&self, step: LoadStep) -> Result<Load, Problem> {
        use LoadStage::{Abandoned, Abandoning, Closing, Ended, Ending, Loading, Unbegun};
        let mut first_revision = None;
        loop {
            let load = current(self.shell).await?;
            let is_unchanged = *first_revision.get_or_insert(load.revision) == load.revision;
            match (&step, load.stage) {
                _ if load.is_replaced() => return Err(refusal(load.why_closed())),
                (LoadStep::Begin(source), Unbegun) => self.close(load, source).await?,
                (LoadStep::Begin(source), Closing) => self.begin(load, source).await?,
                (LoadStep::Begin(source), _)
                    if load.is_in_doubt() && load.source == *source && !load.is_standby() =>
                {
                    let Begun { token, ended } = begin_at_every_shard(self.shell).await?;
                    let token = if ended.is_empty() { load.token.max(token) } else { load.token };
                    self.replace(Load { parts: 0, token, ..load }, 0).await?;
                }
                (LoadStep::Begin(source), Loading) if is_unchanged && !load.is_standby() => {
                    self.replace(own(load, source)?, 0).await?;
                }
                (LoadStep::Abandon | LoadStep::AbandonAt(_), Loading)
                    if load.is_standby()
                        && load.is_in_doubt()
                        && !matches!(step, LoadStep::AbandonAt(seen) if seen != load.revision) =>
                {
                    self.abandon_reopening(load).await?;
                }
                (LoadStep::Abandon | LoadStep::AbandonAt(_) | LoadStep::End { .. }, Loading)
                    if load.is_standby() =>
                {
                    return Err(refusal(load.why_closed()));
                }
                (_, Ending) => self.open(load, Ended).await?,
                (_, Abandoning) => self.open(load, Abandoned).await?,
                (&LoadStep::AbandonAt(seen), _) if seen != load.revision => return Ok(load),
                (LoadStep::Abandon | LoadStep::AbandonAt(_), Closing | Loading) => {
                    self.replace(Load { stage: Abandoning, ..load }, 0).await?
                }
                (LoadStep::Abandon | LoadStep::AbandonAt(_), _) => return Ok(load),
                (&LoadStep::Advance(ref source, parts), Loading) if parts > load.parts => {
                    self.replace(Load { parts, ..own(load, source)? }, 0).await?;
                }
                (LoadStep::End { source, tenures, tokens }, Loading) => {
                    let load = own(load, source)?;
                    if *tenures > TENURES_MAX {
                        return Err(refusal("no backup has so many events and timers"));
                    }
                    tokens::add_restored(&*self.shell.store, tokens, self.by).await?;
                    self.replace(Load { stage: Ending, ..load }, *tenures).await?;
                }
                (
                    LoadStep::Begin(source)
                    | LoadStep::Advance(source, _)
                    | LoadStep::End { source, .. },
                    _,
                ) => {
                    return own(load, source);
                }
            }
        }
    }

    /// Does nothing if the load has changed since `load` was read.
    pub(crate) async fn replace(&self, load: Load, tenures: u32) -> Result<(), Problem> {
        let load = Box::new(Load { revision: load.revision + 1, ..load });
        let request = MetaRequest::ReplaceLoad { load, tenures, by: self.by };
        let reply = self.shell.ask_store(Request::Meta(request)).await;
        if reply == Reply::Revoked { Err(wrong_or_revoked()) } else { Ok(()) }
    }

    /// Only a standby that was open before may open without its archive.
    async fn abandon_reopening(&self, load: Load) -> Result<(), Problem> {
        let is_any_ended = !begin_at_every_shard(self.shell).await?.ended.is_empty();
        let followed = Followed::of(&load).filter(|it| is_any_ended || it.opening.is_some());
        let followed = followed.ok_or_else(|| refusal(load.why_closed()))?;
        let released = progress::current(self.shell).await.standby.released;
        let token = followed.token_of(released, load.token);
        self.replace(Load { stage: LoadStage::Abandoning, token, ..load }, 0).await
    }

    /// It looks first, so that a cluster in use is not even disturbed.
    async fn close(&self, load: Load, source: &str) -> Result<(), Problem> {
        write_back_every_journal(self.shell.store.as_ref()).await?;
        if leftovers(self.shell).await?.is_none() && current(self.shell).await? == load {
            return Err(refusal(HAS_DATA));
        }
        let View { archive, deployment, .. } = self.shell.current_view().await?;
        if archive.is_some() {
            return Err(refusal(
                "this cluster's archive is on; stop it, and start it after the restore",
            ));
        }
        self.replace(
            Load { stage: LoadStage::Closing, source: source.to_owned(), deployment, ..load },
            0,
        )
        .await
    }

    async fn begin(&self, load: Load, source: &str) -> Result<(), Problem> {
        self.await_retirements().await?;
        let leftovers = leftovers(self.shell).await?;
        // Otherwise they may be what another worker has loaded since.
        if current(self.shell).await? != load {
            return Ok(());
        }
        let Some(mut leftovers) = leftovers else {
            return self.replace(Load { stage: LoadStage::Unbegun, ..load }, 0).await;
        };
        for AfterImage { record, .. } in &mut leftovers {
            *record = Record {
                token: record.token,
                version: Version(record.version.0 + 1),
                ..Record::default()
            };
        }
        write(self.shell, write_backs(self.shell.store.layout(), leftovers)).await?;
        let Begun { token, ended } = begin_at_every_shard(self.shell).await?;
        if !ended.is_empty() {
            let is_current = current(self.shell).await? == load;
            self.replace(Load { stage: LoadStage::Unbegun, ..load }, 0).await?;
            return if is_current { Err(refusal(WAS_LOADED)) } else { Ok(()) };
        }
        self.replace(
            Load { stage: LoadStage::Loading, source: source.to_owned(), token, ..load },
            0,
        )
        .await
    }

    pub(crate) async fn open(&self, load: Load, stage: LoadStage) -> Result<(), Problem> {
        let end_at = async |shard| {
            let mut next = Some(None);
            while let Some(cursor) = next {
                let end =
                    Request::Records(shard, RecordRequest::EndLoad { token: load.token, cursor });
                let Reply::Page { cursor, .. } = self.shell.ask_store(end).await else {
                    return Err(misfit());
                };
                next = cursor.map(Some);
            }
            Ok(())
        };
        all_or_first_error(self.shell.store.layout().shards().map(end_at)).await?;
        let lacks_end = stage == LoadStage::Abandoned && !load.is_standby();
        let tenures = if lacks_end { self.loaded_tenures().await? } else { 0 };
        self.replace(Load { stage, ..load }, tenures).await
    }

    /// What [`LoadStep::End`] would have said of the outboxes that were loaded.
    async fn loaded_tenures(&self) -> Result<u32, Problem> {
        let key = Requeue::registry();
        let shard = self.shell.store.layout().shard_of(&key);
        let read = Request::Records(shard, RecordRequest::Read(vec![key]));
        let Reply::Records(records) = self.shell.ask_store(read).await else {
            return Err(misfit());
        };
        let last = records.iter().find_map(|it| Requeue::last_tenure_in(it.value.as_deref()?));
        Ok(last.map_or(0, |tenure| tenure.0.min(TENURES_MAX)))
    }

    async fn await_retirements(&self) -> Result<(), Problem> {
        while self.shell.current_view().await?.members.iter().any(|it| it.expiry_reason.is_some()) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

pub(crate) struct Begun {
    /// The shards whose load has ended, though the membership service may have gone back to before
    /// that. Clients may have written there since, and a higher token would overwrite that.
    pub(crate) ended: BTreeSet<Shard>,
    /// One that every other shard takes, and that is above every deletion's there.
    pub(crate) token: FencingToken,
}

pub(crate) async fn begin_at_every_shard(shell: &Shell) -> Result<Begun, Problem> {
    let begin_at = async |shard| match shell
        .ask_store(Request::Records(shard, RecordRequest::BeginLoad))
        .await
    {
        Reply::Token(token) => Ok((token, None)),
        Reply::Done => Ok((FencingToken(0), Some(shard))),
        _ => Err(misfit()),
    };
    let replies = all_or_first_error(shell.store.layout().shards().map(begin_at)).await?;
    Ok(Begun {
        ended: replies.iter().filter_map(|(_, ended)| *ended).collect(),
        token: replies.iter().map(|(token, _)| *token).fold(FencingToken(1), Ord::max),
    })
}

pub(crate) async fn load_batch(shell: &Shell, batch: LoadBatch) -> Result<(), Problem> {
    Leave::ask(shell, &batch.source).await?.write(batch.version, batch.writes.into_iter()).await
}

/// Whether the load takes batches of `source`. It is `false` once that has been loaded.
fn goes_on(view: &View, source: &str) -> Result<bool, Problem> {
    if own(*view.load.clone().unwrap_or_default(), source)?.stage != LoadStage::Loading {
        return Ok(false);
    }
    let Some(node) = &view.full_node else { return Ok(true) };
    Err(refusal(&format!("the disk of {node} is nearly full; grow it, or add store nodes")))
}

/// What the store said of the load, before a batch or a whole part of it.
pub(crate) struct Leave<'a> {
    shell: &'a Shell,
    source: &'a str,
    token: FencingToken,
    went_on: bool,
}

impl<'a> Leave<'a> {
    pub(crate) async fn ask(shell: &'a Shell, source: &'a str) -> Result<Self, Problem> {
        let view = shell.current_view().await?;
        let went_on = matches!(goes_on(&view, source), Ok(true));
        Ok(Self { shell, source, token: view.load.unwrap_or_default().token, went_on })
    }

    /// A view names every worker, so one for each batch would fill the membership service's link.
    /// It is asked for again only after a failure, or if this worker's own view is against the load.
    /// The store turns away a batch that is late even so.
    pub(crate) async fn write(
        &self,
        version: u32,
        writes: impl Iterator<Item = (Key, Option<Value>)> + Send + 'static,
    ) -> Result<(), Problem> {
        let Self { shell, source, token, went_on } = *self;
        let requests = prepare(shell, (token, version), writes.map(checked)).await?;
        let mut left = Vec::from_iter(requests.into_iter().map(fenced));
        let send = async |request: Request| (shell.store.call(request.clone()).await, request);
        let mut is_sure =
            went_on && matches!(goes_on(&shell.standing.borrow().view, source), Ok(true));
        while mem::take(&mut is_sure) || goes_on(&shell.current_view().await?, source)? {
            for (reply, request) in join_all(mem::take(&mut left).into_iter().map(send)).await {
                match reply {
                    Ok(Reply::Done) => {}
                    Ok(_) => return Err(misfit()),
                    Err(_) => left.push(request),
                }
            }
            if left.is_empty() {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

fn fenced(request: Request) -> Request {
    match request {
        Request::Records(shard, RecordRequest::WriteBack(images)) => {
            Request::Records(shard, RecordRequest::Load(images))
        }
        other => other,
    }
}

pub(crate) fn checked(write: (Key, Option<Value>)) -> Result<(Key, Option<Value>), Problem> {
    check_loaded(&write.0, write.1.as_ref()).map(|()| write)
}

/// `writes` is walked on another thread.
pub(crate) async fn prepare(
    shell: &Shell,
    (token, version): (FencingToken, u32),
    writes: impl Iterator<Item = Result<(Key, Option<Value>), Problem>> + Send + 'static,
) -> Result<Vec<Request>, Problem> {
    let (version, store) = (Version(version.into()), shell.store.clone());
    let horizon_ms = shell.standing.borrow().view.expired_before_ms;
    let image = move |(key, value): (Key, Option<Value>)| {
        let value = value.map(|value| resheltered(key.space(), value, horizon_ms));
        AfterImage { key, record: Record { value, token, version, ..Record::default() } }
    };
    off_the_runtime(move || {
        let images: Vec<_> = writes.map(|write| write.map(image)).collect::<Result<_, _>>()?;
        Ok(write_backs(store.layout(), images))
    })
    .await
}

fn write_backs(layout: &Layout, images: impl IntoIterator<Item = AfterImage>) -> Vec<Request> {
    let mut by_shard = BTreeMap::<Shard, Packer>::new();
    for image in images {
        by_shard.entry(layout.shard_of(&image.key)).or_default().push(&image);
    }
    let write_back =
        |(shard, it): (_, Packer)| Request::Records(shard, RecordRequest::WriteBack(it.packed()));
    by_shard.into_iter().map(write_back).collect()
}

pub(crate) async fn write(shell: &Shell, requests: Vec<Request>) -> Result<(), Problem> {
    let replies = join_all(requests.into_iter().map(|request| shell.ask_store(request))).await;
    replies.iter().all(|reply| *reply == Reply::Done).then_some(()).ok_or_else(misfit)
}

/// The records that empty queues have left, or `None` if there is any other with a value.
async fn leftovers(shell: &Shell) -> Result<Option<Vec<AfterImage>>, Problem> {
    let is_leftover = |AfterImage { key, record }: &AfterImage| {
        let Some(value) = &record.value else { return true };
        let is_empty =
            || messages_in(key.name(), value).is_some_and(|messages| messages.is_empty());
        key.space() == Space::Queue && (!is_backed_up(key.name()) || is_empty())
    };
    let of_shard = async |shard| {
        let mut all = Vec::new();
        for space in Space::ALL {
            let mut next = Some(None);
            while let Some(cursor) = next {
                let scan = RecordRequest::Scan { space, prefix: String::new(), cursor };
                let Reply::Page { images, cursor } =
                    shell.ask_store(Request::Records(shard, scan)).await
                else {
                    return Err(misfit());
                };
                if !images.iter().all(is_leftover) {
                    return Ok(None);
                }
                all.extend(images);
                next = cursor.map(Some);
            }
        }
        Ok(Some(all))
    };
    let found = all_or_first_error(shell.store.layout().shards().map(of_shard)).await?;
    Ok(found.into_iter().collect::<Option<Vec<_>>>().map(|found| found.concat()))
}
