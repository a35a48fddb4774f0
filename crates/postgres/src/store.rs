//! Opening the store, and choosing a pool for each request.
//!
//! Renewals, appends and claims each have pools of their own, so that none of them
//! waits behind another, or behind a write-back.

use std::future::{pending, ready};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::TryFutureExt;
use futures::future::BoxFuture;
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::store::{
    Incarnation, JournalRequest, Layout, MetaRequest, PendingRaise, PendingReply, RecordRequest,
    Reply, Request, Store, Unavailable,
};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{AfterImage, PackedImages};

use crate::binding::Binding;
use crate::calls::batch::Batch;
use crate::connection::transfer::Link;
use crate::database::Database;
use crate::error::in_shard;
use crate::pool::Pool;
use crate::rollback::incarnation;
use crate::rollback::restore_check::RestoreCheck;
use crate::rollback::topology::Survey;
use crate::schema::identity::{self, Identity};
use crate::schema::version::Versioning;
use crate::{Config, Error, heartbeat};

/// With two, an append need not wait for the one before it to be replicated.
const APPEND_CONNECTIONS: usize = 2;
/// A busy worker's claims are more than one server process can make.
const CLAIM_CONNECTIONS: usize = 4;
/// One server process writes back only about ten thousand workflows a second.
const BACKGROUND_CONNECTIONS: usize = 4;
/// A larger write-back is shared among those connections.
const WRITE_BACK_IMAGES_MAX: usize = 256;

/// A worker's connections to every shard.
pub struct PostgresStore {
    cluster_id: u64,
    /// One for each shard, or none.
    bindings: Vec<Binding>,
    layout: Layout,
    versioning: Arc<Versioning>,
    meta: Pool,
    shards: Vec<Pools>,
}

struct Pools {
    link: Arc<Link>,
    /// On all the other shards.
    restore_checks: Arc<[RestoreCheck]>,
    appends: Pool,
    claims: Pool,
    background: Pool,
}

impl PostgresStore {
    /// Makes the tables of a new cluster, and returns its id. It may be repeated until a worker has
    /// used them.
    pub async fn create(config: &Config) -> Result<u64, Error> {
        if config.cluster_id.is_some() {
            // Or the old cluster's workers would take it for theirs, with every key gone.
            let reason = "a new cluster gets a new id, so leave out --cluster-id; if this cluster \
                          has had data, restore that instead";
            return Err(Error::Refused(reason.to_owned()));
        }
        identity::create(&databases(config)?).await
    }

    /// Checks every shard, and brings its tables up to date.
    pub async fn connect(config: &Config) -> Result<Self, Error> {
        let databases = databases(config)?;
        let cluster_id = identity::identify(&databases, config.cluster_id).await?;
        let count = databases.len() as u16;
        let mut bindings = Vec::new();
        if config.is_bound_to_incarnation {
            bindings = incarnation::bindings(&databases).await?;
        }
        if bindings.len() > 1 {
            Versioning::check(&databases, config.versions).await?;
            join(&databases, &bindings, config).await?;
        }
        // Only now, since a shard that is named by mistake must be left as it is.
        let versioning = Arc::new(Versioning::open(&databases, config.versions).await?);
        let identity = |index| Identity { cluster_id, index, count };
        let check = |(index, (database, binding))| {
            RestoreCheck::start(database, identity(index), binding, config.patience)
        };
        let restore_checks: Vec<_> =
            (0..).zip(databases.iter().zip(&bindings)).map(check).collect();
        let others = |index| -> Arc<[_]> {
            let others = (0..).zip(&restore_checks).filter(|(other, _)| *other != index);
            others.map(|(_, check)| check.clone()).collect()
        };
        let pool = |index: u16, restore_checks: &[RestoreCheck], connections| {
            let place = usize::from(index);
            Pool::start(
                &databases[place],
                identity(index),
                bindings.get(place),
                restore_checks,
                &versioning,
                connections,
            )
        };
        let pools = |index| Pools {
            link: databases[usize::from(index)].link(),
            restore_checks: others(index),
            appends: pool(index, &others(index), APPEND_CONNECTIONS),
            claims: pool(index, &[], CLAIM_CONNECTIONS),
            background: pool(index, &[], BACKGROUND_CONNECTIONS),
        };
        let (meta, shards) = (pool(0, &[], 1), (0..count).map(pools).collect());
        Ok(Self { cluster_id, bindings, layout: Layout::even(count), versioning, meta, shards })
    }

    /// Drawn at random when the tables were created.
    pub fn cluster_id(&self) -> u64 {
        self.cluster_id
    }

    /// Ends once the membership service has logged what this program cannot read. Every call then
    /// fails, so the worker should stop.
    pub async fn halted(&self) -> Error {
        self.versioning.halt.wait().await.clone()
    }

    /// Clients are given these replies with no append, and with no call to the other shards.
    fn restore_checks_for(&self, request: &Request) -> Option<Arc<[RestoreCheck]>> {
        let shard = match request {
            Request::Meta(MetaRequest::Deployments) => 0,
            Request::Records(shard, RecordRequest::Read(_)) => usize::from(shard.0),
            _ => return None,
        };
        Some(self.shards.get(shard)?.restore_checks.clone())
    }

    fn pool_for(&self, request: &Request) -> Option<&Pool> {
        Some(match request {
            // Code may take seconds to cross, which renewals cannot wait for.
            Request::Meta(request) if request.is_bulky() => &self.shards[0].background,
            Request::Meta(_) => &self.meta,
            Request::Journal(tenure, request) => {
                let pools = &self.shards[tenure.0 as usize % self.shards.len()];
                let is_append = matches!(request, JournalRequest::Append { .. });
                if is_append { &pools.appends } else { &pools.background }
            }
            Request::Records(shard, request) => {
                let pools = self.shards.get(usize::from(shard.0))?;
                let is_claim = matches!(request, RecordRequest::Claim { .. });
                if is_claim { &pools.claims } else { &pools.background }
            }
        })
    }
}

impl Store for PostgresStore {
    fn layout(&self) -> &Layout {
        &self.layout
    }

    fn journal_progress(&self) -> u64 {
        self.shards.iter().map(|pools| pools.link.append_progress.load(Ordering::Relaxed)).sum()
    }

    fn progress(&self) -> u64 {
        self.shards.iter().map(|pools| pools.link.progress.load(Ordering::Relaxed)).sum()
    }

    fn has_durable_claims(&self) -> bool {
        true
    }

    fn incarnation(&self) -> Option<Incarnation> {
        self.bindings.first().map(|binding| binding.incarnation)
    }

    fn superseded(&self) -> BoxFuture<'_, ()> {
        let Some(binding) = self.bindings.first() else { return Box::pin(pending()) };
        let mut is_superseded = binding.is_superseded.subscribe();
        let pools = self.shards.iter().map(|pools| &pools.background).collect();
        Box::pin(async move {
            tokio::select! {
                never = heartbeat::keep_beating(pools), if self.shards.len() > 1 => match never {},
                _ = is_superseded.wait_for(|is| *is) => {}
            }
        })
    }

    fn raise_version(&self, version: ClusterVersion) -> PendingRaise<'_> {
        Box::pin(async move {
            if version > self.versioning.newest {
                return Err(Unavailable(format!("this worker does not speak version {version}")));
            }
            let raise = |pools: &Pools| pools.background.call(Batch::RaiseVersion(version));
            all_or_first_error(self.shards.iter().map(raise)).await?;
            self.versioning.enforce(version);
            Ok(())
        })
    }

    fn call(&self, request: Request) -> PendingReply {
        if let Request::Journal(_, JournalRequest::SealThrough) = request {
            let seal = |pools: &Pools| pools.background.call(Batch::new(request.clone()));
            let misfit = || Unavailable(Error::malformed("a reply").to_string());
            let sealing = all_or_first_error(self.shards.iter().map(seal));
            return Box::pin(async move { Reply::merge_traces(sealing.await?).ok_or_else(misfit) });
        }
        let Some(pool) = self.pool_for(&request) else {
            return Box::pin(ready(Err(Unavailable("there is no such shard".to_owned()))));
        };
        let restore_checks = self.restore_checks_for(&request);
        let reply = match Batch::new(request) {
            Batch::Records(RecordRequest::WriteBack(images)) => {
                write_in_slices(pool, &images, RecordRequest::WriteBack)
            }
            Batch::Records(RecordRequest::Load(images)) => {
                write_in_slices(pool, &images, RecordRequest::Load)
            }
            batch => pool.call(batch),
        };
        let Some(restore_checks) = restore_checks else { return reply };
        Box::pin(async move {
            RestoreCheck::consult(&restore_checks)
                .await
                .map_err(|error| Unavailable(error.to_string()))?;
            reply.await
        })
    }
}

fn databases(config: &Config) -> Result<Vec<Database>, Error> {
    let database =
        |(index, url): (u16, &String)| Database::new(url, config).map_err(in_shard(index));
    (0..=u16::MAX).zip(&config.urls).map(database).collect()
}

/// Writes nothing unless these shards may be used together.
async fn join(databases: &[Database], bindings: &[Binding], config: &Config) -> Result<(), Error> {
    let survey = Survey::of(databases, bindings, config.predecessor).await?;
    let is_confirmed = config.confirmation == Some(survey.code());
    if !is_confirmed {
        survey.check_none_is_replaced()?;
    }
    // Before a code is offered, since none would help.
    heartbeat::outlast_rivals(databases, bindings, config).await?;
    if !is_confirmed {
        survey.check_none_has_moved()?;
    }
    survey.record().await
}

fn write_in_slices(
    pool: &Pool,
    images: &PackedImages,
    request: fn(PackedImages) -> RecordRequest,
) -> PendingReply {
    let mut images: Vec<AfterImage> = images.iter().collect();
    // Each connection then works in its own part of the index.
    images.sort_unstable_by(|one, other| one.key.cmp(&other.key));
    let slices = images
        .chunks(WRITE_BACK_IMAGES_MAX)
        .map(|slice| pool.call(Batch::Records(request(slice.to_vec().into()))));
    Box::pin(all_or_first_error(slices).map_ok(|_| Reply::Done))
}
