//! Adding groups to a store that is serving, and handing them their share.
//!
//! An operator only asks a parent to split, and watches. The parent's leader does
//! the rest, so no page is left on its way because a command was stopped. Nothing is
//! remembered here: each step follows from what the two groups say.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use leaseflow_protocol::store::{Shard, Unavailable};
use leaseflow_protocol::version::ClusterVersion;
use tokio::time::{Instant, sleep, timeout};

use crate::client::Client;
use crate::client::router::misfit;
use crate::command::{Command, Outcome, SplitStep};
use crate::control::desired::DesiredPlacement;
use crate::control::moves::operator::{Progress, Roll, saves_nothing};
use crate::control::plan;
use crate::control::plan::Zones;
use crate::control::splits::key_range::{KeyPlace, KeyRange};
use crate::control::splits::lineage::SPREAD_GROUPS_MAX;
use crate::control::splits::room::Filling;
use crate::membership::Nodes;
use crate::net::{Purpose, Service};
use crate::rollback::startup::Report;
use crate::shape::{Group, NodeIndex};
use crate::status::Handover;

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// A node that takes longer over a report is named.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// How many groups a store has, or is to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupCounts {
    /// Of journal groups.
    pub journals: u16,
    /// Of record groups.
    pub records: u16,
}

/// A parent has heard of a later desired placement, so the groups that are left must be placed afresh.
struct NodesChanged;

impl Client {
    /// As far as this client has heard. Those that are still being filled count too.
    pub fn group_counts(&self) -> GroupCounts {
        let mut counts = GroupCounts { journals: 0, records: 0 };
        for group in self.directory.groups() {
            counts.journals += u16::from(matches!(group, Group::Journals(_)));
            counts.records += u16::from(matches!(group, Group::Records(_)));
        }
        counts
    }

    /// Adds groups, on the nodes that have fewest, until there are as many as `wanted`. Every
    /// node that has a replica must be running. None goes to a node that is being removed.
    /// If that leaves too few, it takes over from the command that is removing it.
    ///
    /// If this is stopped, the store still finishes the groups that it has begun.
    pub async fn spread(
        &self,
        wanted: GroupCounts,
        report: impl Fn(Progress),
    ) -> Result<(), Unavailable> {
        let now = self.group_counts();
        if wanted.journals < now.journals || wanted.records < now.records {
            let GroupCounts { journals, records } = now;
            let has = format!("the store has {journals} journal and {records} record groups");
            return Err(Unavailable(format!("{has}; to have fewer, back it up and restore it")));
        }
        let too_many = |wanted: u16, now: u16| wanted > now.max(SPREAD_GROUPS_MAX);
        if too_many(wanted.journals, now.journals) || too_many(wanted.records, now.records) {
            return Err(Unavailable(format!("ask for at most {SPREAD_GROUPS_MAX} of each kind")));
        }
        loop {
            self.directory.survey().await;
            let mut desired = self.directory.placement().desired.clone();
            let in_use = || -> Nodes { self.placement().into_values().flatten().collect() };
            if desired.revision == 0 {
                desired.nodes = in_use();
            }
            // A command that was stopped as it began may have left a desired placement from before a removal.
            let has_left = |node| self.directory.placement().has_left(self.shape(), node);
            let mut nodes: Nodes =
                desired.nodes.iter().copied().filter(|node| !has_left(*node)).collect();
            // The store may have taken others into use by itself.
            let known = self.directory.placement();
            if known.version() >= ClusterVersion::HEALING {
                nodes.extend(in_use().into_iter().filter(|node| !known.is_unwanted(*node)));
            }
            // Or one that was to bring a removed node back. If too few are left, this takes over.
            let is_too_narrow = nodes.len() < self.shape().replicas.into();
            let nodes = if is_too_narrow { &in_use() | &desired.nodes } else { nodes };
            let Roll { zones, down, stopped } = self.call_roll(&nodes).await?;
            if is_too_narrow && let Some(node) = down.keys().find(|node| has_left(**node)) {
                let why = format!("an unfinished command wants store node {node}, which is down");
                return Err(Unavailable(format!("{why}; run `stores balance` first")));
            }
            if let Some(refusal) = down.into_values().next() {
                return Err(refusal);
            }
            // The parent would wait for that replica, and so would this command.
            if let Some(node) = stopped.first() {
                return Err(Unavailable(format!(
                    "store node {node} has a replica that has stopped, and a split would mix its \
                     history with the others'; choose a history first, as `leaseflow status` says"
                )));
            }
            if let Some(node) = self.find_hung_log(&nodes).await {
                return Err(saves_nothing(node));
            }
            if is_too_narrow {
                self.set_desired(&[], &[], &mut &report).await?;
            } else if self.add_groups(wanted, &desired, &zones, &report).await.is_ok() {
                return Ok(());
            }
        }
    }

    /// Such a node answers the roll, but no new group on it could start. A replica's report waits
    /// for the log that its tier shares.
    async fn find_hung_log(&self, nodes: &Nodes) -> Option<NodeIndex> {
        let replicas = self.placement().into_iter().flat_map(|(group, voters)| {
            (&voters & nodes).into_iter().map(move |node| ((node, group.tier()), group))
        });
        let one_of_each_log: BTreeMap<_, _> = replicas.collect();
        let asking = one_of_each_log.into_iter().map(async |((node, _), group)| {
            let purpose = Purpose::Replica(group, Service::Report);
            let mut connection = self.directory.dial(node, purpose).await.ok()?;
            timeout(REPORT_TIMEOUT, connection.receive::<Report>()).await.is_err().then_some(node)
        });
        join_all(asking).await.into_iter().flatten().next()
    }

    /// A split needs a report from each replica of both its groups. Says which of `group` give none.
    async fn name_silent(&self, group: Group) -> Option<Progress> {
        self.directory.survey().await;
        let asking = self.directory.membership(group).voters.into_iter().map(async |node| {
            let purpose = Purpose::Replica(group, Service::Report);
            self.directory.ask::<Report>(node, purpose).await.err().map(|_| format!("node {node}"))
        });
        let names = join_all(asking).await.into_iter().flatten().join(" and ");
        let why = format!(
            "{group}: no report from store {names}; start it, check its disk, or replace it"
        );
        (!names.is_empty()).then_some(Progress::Waiting(why))
    }

    async fn add_groups(
        &self,
        wanted: GroupCounts,
        desired: &DesiredPlacement,
        zones: &Zones,
        report: &impl Fn(Progress),
    ) -> Result<(), NodesChanged> {
        let shape = self.shape();
        let journals = (shape.journal_groups..wanted.journals).map(Group::Journals);
        let records = (shape.record_groups..wanted.records).map(Shard).map(Group::Records);
        let (known, mut placement) = (self.directory.placement(), self.placement());
        let filling = &Filling::default();
        let mut add = |child| {
            let step = if let Some(founding) = known.added.get(&child) {
                // Its parent may have gone back and forgotten it, and must not put it elsewhere.
                SplitStep::RestoreChild(child, founding.initial_nodes.clone())
            } else {
                let nodes = plan::initial_nodes(&placement, zones, child, shape.replicas.into());
                placement.entry(child).or_insert(nodes.clone());
                match desired.admits(&nodes) {
                    true => SplitStep::CreateChild(child, nodes),
                    false => SplitStep::CreateChildAsOf(child, nodes, desired.clone()),
                }
            };
            async move {
                if let SplitStep::CreateChild(_, nodes) | SplitStep::CreateChildAsOf(_, nodes, _) =
                    &step
                {
                    filling.begin(self, (child, nodes), report).await;
                }
                let settled = self.await_settled(desired, child, step, report).await;
                filling.end(child);
                settled
            }
        };
        stream::iter(journals).then(&mut add).try_collect::<()>().await?;
        // A page waits for two logs in turn, so about one group for each node is filled at a time.
        // That many in a row are all of different shards.
        let at_once = shape.nodes.min(shape.record_groups).into();
        stream::iter(records).map(add).buffered(at_once).try_collect().await
    }

    async fn await_settled(
        &self,
        desired: &DesiredPlacement,
        child: Group,
        create_child: SplitStep,
        report: &impl Fn(Progress),
    ) -> Result<(), NodesChanged> {
        let shape = self.shape();
        let parent = shape.parent_of(child).expect("it is not a founding group");
        let (mut reported, mut awaited, mut asked_at) = (None, None, Instant::now());
        loop {
            let progress = match self.show_after(parent, create_child.clone()).await {
                Ok(key_range) => match key_range.children.iter().find(|had| had.group == child) {
                    Some(child) if child.is_settled() => return Ok(()),
                    None if key_range.desired > *desired => return Err(NodesChanged),
                    // The command that set this desired placement may not have got as far as this group.
                    None if key_range.desired < *desired && desired.revision > 0 => {
                        self.show_after(parent, SplitStep::DesiredPlacement(desired.clone()))
                            .await
                            .ok();
                        None
                    }
                    _ => Handover::of(shape, parent, &key_range).map(Progress::Spreading),
                },
                Err(Unavailable(why)) => Some(Progress::Waiting(format!("{parent}: {why}"))),
            };
            if progress != reported {
                progress.iter().cloned().for_each(report);
                (reported, asked_at) = (progress, Instant::now());
            }
            if let Some(Progress::Spreading(Handover { to, percent, .. })) = &reported
                && *to == child.to_string()
                && asked_at.elapsed() > REPORT_TIMEOUT
            {
                let mut now = self.name_silent(parent).await;
                if now.is_none() && percent.is_none() {
                    now = self.name_silent(child).await;
                }
                now.iter().filter(|_| now != awaited).cloned().for_each(report);
                (awaited, asked_at) = (now, Instant::now());
            }
            sleep(WATCH_INTERVAL).await;
        }
    }

    /// Hands `child` all that is its due, as `clear` lets each page go. Any number of callers may do so at once.
    pub(crate) async fn hand_down<F: Future<Output = Range<KeyPlace>>>(
        &self,
        parent: Group,
        child: Group,
        clear: impl Fn(Range<KeyPlace>) -> F,
    ) -> Result<(), Unavailable> {
        // Nothing is released until the child has shown that it serves, and has its parent's desired placement.
        let desired = SplitStep::DesiredPlacement(self.directory.placement().desired.clone());
        let mut held = self.show_after(child, desired).await?.places.end;
        // A page has no group while it is held.
        let (mut keys, mut longest_hold) = (0, Duration::ZERO);
        let measure =
            async |start: KeyPlace| match self.take(parent, SplitStep::Measure(start)).await? {
                Outcome::Measured(end) => Ok(end),
                _ => Err(misfit(parent)),
            };
        let mut measured = None;
        while held < KeyPlace::of_slot(self.shape().slots_of(child).end) {
            let end = match measured.take() {
                Some((start, Ok(end))) if start == held => end,
                _ => measure(held.clone()).await?,
            };
            let page = clear(held..end).await;
            let released_at = Instant::now();
            let Outcome::Chunk(chunk) = self.take(parent, SplitStep::Release(page)).await? else {
                return Err(misfit(parent));
            };
            keys += chunk.images.len();
            // The next page is measured meanwhile, which saves one round of Raft in three.
            let next = chunk.places.end.clone();
            let adopting = self.show_after(child, SplitStep::Adopt(chunk));
            let (adopted, next_end) = futures::join!(adopting, measure(next.clone()));
            (held, measured) = (adopted?.places.end, Some((next, next_end)));
            longest_hold = longest_hold.max(released_at.elapsed());
        }
        self.show_after(parent, SplitStep::Settle(child)).await?;
        tracing::info!(%child, keys, ?longest_hold, "a new group has its share");
        Ok(())
    }

    pub(crate) async fn take(&self, group: Group, step: SplitStep) -> Result<Outcome, Unavailable> {
        self.router.ask(group, &Command::Step(step)).await
    }

    pub(crate) async fn show_after(
        &self,
        group: Group,
        step: SplitStep,
    ) -> Result<KeyRange, Unavailable> {
        let Outcome::KeyRange(key_range) = self.take(group, step).await? else {
            return Err(misfit(group));
        };
        self.router.learn(group, &key_range);
        Ok(*key_range)
    }
}
