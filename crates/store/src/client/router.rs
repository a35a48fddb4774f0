//! Taking each request to whichever groups now serve its shard.
//!
//! A request goes where the client last knew its keys to be, in parts if need be. A group
//! that no longer has them does nothing but show its territory, and the request is sent on
//! from here. So a worker sees the same shards for ever, and never hears of a handover.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use futures::future::{self, join_all, try_join_all};
use futures::{FutureExt, TryFutureExt};
use itertools::Itertools;
use leaseflow_protocol::admin::KeyPage;
use leaseflow_protocol::forecast::Forecast;
use leaseflow_protocol::store::{
    PendingForecast, PendingReply, RecordRequest, Reply, Request, Shard, Unavailable,
};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::lane::{Lane, Listener, Pending, forecast_from};
use super::search::Search;
use crate::chart::Chart;
use crate::directory::Directory;
use crate::order::{Order, Outcome, is_for_whole_shard};
use crate::shape::{Group, Shape};
use crate::territory::{Place, Spot, Territory, spot_of};

/// Each pause for a page that is on its way is a millisecond longer: a second in all.
const DETOURS_MAX: u64 = 45;

/// The latest that each group has shown. One that is not here may have any of its share.
type Territories = BTreeMap<Group, Territory>;

/// Only a claim has a forecast.
type Sent = (PendingReply, Option<PendingForecast>);

pub(super) struct Router {
    directory: Directory,
    runtime: Handle,
    search: Arc<Search>,
    lanes: RwLock<BTreeMap<Group, Lane>>,
    territories: Mutex<Arc<Territories>>,
}

impl Router {
    pub(super) fn new(directory: Directory) -> Self {
        let (lanes, territories) = Default::default();
        let search = Arc::new(Search::new(directory.clone()));
        Self { directory, runtime: Handle::current(), search, lanes, territories }
    }

    /// Sends `order` now.
    pub(super) fn ask(&self, group: Group, order: &Order) -> Pending<Outcome> {
        self.ask_and_listen(group, order, None)
    }

    fn ask_and_listen(
        &self,
        group: Group,
        order: &Order,
        listener: Option<Listener>,
    ) -> Pending<Outcome> {
        let lanes = self.lanes.read().expect("nothing panics while it holds the lanes");
        if let Some(lane) = lanes.get(&group) {
            return lane
                .call(order, listener)
                .unwrap_or_else(|refusal| future::err(refusal).boxed());
        }
        drop(lanes);
        if !self.directory.groups().contains(&group) {
            return future::err(Unavailable(format!("this store has no group {group}"))).boxed();
        }
        let _within = self.runtime.enter();
        let open = || Lane::new(&self.directory, self.search.clone(), group);
        let mut lanes = self.lanes.write().expect("nothing panics while it holds the lanes");
        lanes.entry(group).or_insert_with(open);
        drop(lanes);
        self.ask_and_listen(group, order, listener)
    }

    /// Says whether it was news.
    pub(super) fn learn(&self, group: Group, territory: &Territory) -> bool {
        let mut known = self.territories.lock().expect("nothing panics while it is held");
        let is_news = known.get(&group).map_or(0, |known| known.revision) < territory.revision;
        if is_news {
            self.directory.learn(Chart::of_territory(territory));
            Arc::make_mut(&mut known).insert(group, territory.clone());
        }
        is_news
    }

    pub(super) fn send(self: &Arc<Self>, request: Request, detours: u64) -> Sent {
        let (shape, root) = (self.directory.shape, self.directory.shape.group_of(&request));
        let known = self.territories.lock().expect("nothing panics while it is held").clone();
        let group = match &request {
            Request::Records(_, whole) if is_for_whole_shard(whole) => {
                return (self.send_to_all(root, request), None);
            }
            _ if !known.contains_key(&root) => root,
            Request::Meta(_) => root,
            Request::Journal(tenure, _) => {
                descend(&known, root, |territory| territory.heir_of_tenure(shape, *tenure))
            }
            Request::Records(_, RecordRequest::Scan { cursor, .. }) => {
                let start = Place::of_cursor(cursor.as_ref()).unwrap_or_default();
                owner_of(&known, shape, root, start.spot())
            }
            Request::Records(shard, keyed) => {
                let owner = |key| owner_of(&known, shape, root, spot_of(key));
                let owners: Vec<_> = keyed.keys().map(owner).collect();
                if !owners.iter().all_equal() {
                    return self.send_in_parts(*shard, keyed, owners, detours);
                }
                owners.first().copied().unwrap_or(root)
            }
        };
        self.send_to(group, request, detours)
    }

    fn send_to(self: &Arc<Self>, group: Group, request: Request, detours: u64) -> Sent {
        let is_claim = matches!(request, Request::Records(_, RecordRequest::Claim { .. }));
        let (listener, forecast) = is_claim.then(oneshot::channel).unzip();
        let (router, order) = (self.clone(), Order::Serve(request));
        let sent = self.ask_and_listen(group, &order, listener);
        let reply = Box::pin(async move {
            match (sent.await?, order) {
                (Outcome::Reply(reply), _) => Ok(reply),
                (Outcome::Territory(territory), Order::Serve(request)) => {
                    let is_news = router.learn(group, &territory);
                    if !is_news || detours >= DETOURS_MAX {
                        await_page(group, detours).await?;
                    }
                    router.send(request, detours + 1).0.await
                }
                _ => Err(misfit(group)),
            }
        });
        (reply, forecast.map(forecast_from))
    }

    /// `owners` has the group of each of the request's keys.
    fn send_in_parts(
        self: &Arc<Self>,
        shard: Shard,
        request: &RecordRequest,
        owners: Vec<Group>,
        detours: u64,
    ) -> Sent {
        let groups: Vec<Group> = owners.iter().copied().sorted().dedup().collect();
        let send_part = |&group: &Group| {
            let part = part_of(request, owners.iter().map(|owner| *owner == group));
            self.send_to(group, Request::Records(shard, part), detours)
        };
        let (replies, forecasts): (Vec<_>, Vec<_>) = groups.iter().map(send_part).unzip();
        let (replies, first) = (try_join_all(replies), groups[0]);
        let record_count = match request {
            RecordRequest::Claim { keys, .. } | RecordRequest::Read(keys) => keys.len(),
            RecordRequest::Audit { .. } => {
                let joined =
                    replies.map(move |replies| join_audits(replies?).ok_or_else(|| misfit(first)));
                return (joined.boxed(), None);
            }
            _ => return (replies.map_ok(|_| Reply::Done).boxed(), None),
        };
        let part_of_key = |owner| groups.partition_point(|group| group < owner);
        let parts: Arc<[usize]> = owners[..record_count].iter().map(part_of_key).collect();
        let forecasts: Option<Vec<_>> = forecasts.into_iter().collect();
        let forecast = forecasts.map(|forecasts| join_forecasts(forecasts, parts.clone()).boxed());
        let joined =
            replies.map(move |replies| join_records(replies?, &parts).ok_or_else(|| misfit(first)));
        (joined.boxed(), forecast)
    }

    fn send_to_all(self: &Arc<Self>, root: Group, request: Request) -> PendingReply {
        let limit = match &request {
            Request::Records(_, RecordRequest::List(listing)) => Some(listing.limit),
            _ => None,
        };
        let sweeping = self.sweep(root, Arc::new(Order::Serve(request)), Place::default());
        Box::pin(async move {
            let mut replies = sweeping.await?;
            let Some(limit) = limit else { return Ok(replies.swap_remove(0)) };
            let pages = replies.into_iter().map(|reply| match reply {
                Reply::Keys(page) => Ok(page),
                _ => Err(misfit(root)),
            });
            Ok(Reply::Keys(KeyPage::merge(pages.try_collect()?, limit.into())))
        })
    }

    /// Asks `group`, once it has the places before `due`, and then each child that it had
    /// released any to by then. In that order no place is missed, however they move: a page
    /// that is released later carries the request's effect with it.
    fn sweep(self: &Arc<Self>, group: Group, order: Arc<Order>, due: Place) -> Pending<Vec<Reply>> {
        let (router, mut sent) = (self.clone(), self.ask(group, &order));
        Box::pin(async move {
            let mut detours = 0;
            let (reply, territory) = loop {
                let Outcome::Partial(reply, territory) = sent.await? else {
                    return Err(misfit(group));
                };
                if territory.places.end >= due {
                    break (reply, territory);
                }
                await_page(group, detours).await?;
                (sent, detours) = (router.ask(group, &order), detours + 1);
            };
            router.learn(group, &territory);
            let bequests = territory.bequests(router.directory.shape);
            let heirs =
                try_join_all(bequests.map(|(heir, due)| router.sweep(heir, order.clone(), due)));
            Ok([reply].into_iter().chain(heirs.await?.into_iter().flatten()).collect())
        })
    }
}

fn owner_of(known: &Territories, shape: Shape, root: Group, spot: Spot<'_>) -> Group {
    descend(known, root, |territory| territory.heir_of(shape, spot))
}

fn descend(
    known: &Territories,
    mut group: Group,
    heir: impl Fn(&Territory) -> Option<Group>,
) -> Group {
    while let Some(child) = known.get(&group).and_then(&heir).filter(|child| *child > group) {
        group = child;
    }
    group
}

/// `request` with only some of its keys. `is_kept` is in the order of [`RecordRequest::keys`].
fn part_of(request: &RecordRequest, mut is_kept: impl Iterator<Item = bool>) -> RecordRequest {
    let (mut part, mut is_kept) = (request.clone(), || is_kept.next() == Some(true));
    if let RecordRequest::Claim { keys, .. } | RecordRequest::Read(keys) = &mut part {
        keys.retain(|_| is_kept());
    }
    if let RecordRequest::Claim { known: facts, .. } | RecordRequest::WriteBack(facts) = &mut part {
        facts.retain(|_| is_kept());
    }
    if let RecordRequest::Audit { premises, .. } = &mut part {
        premises.retain(|_| is_kept());
    }
    part
}

/// `parts` says which reply has each key's record.
fn join_records(replies: Vec<Reply>, parts: &[usize]) -> Option<Reply> {
    let records =
        |reply| if let Reply::Records(records) = reply { Some(records.into_iter()) } else { None };
    let mut records: Vec<_> = replies.into_iter().map(records).collect::<Option<_>>()?;
    parts.iter().map(|part| records[*part].next()).collect::<Option<_>>().map(Reply::Records)
}

/// The keys of a part that has no forecast get records that say nothing.
async fn join_forecasts(forecasts: Vec<PendingForecast>, parts: Arc<[usize]>) -> Option<Forecast> {
    let forecasts = join_all(forecasts).await.into_iter();
    let mut records: Vec<_> = forecasts.map(|forecast| forecast.into_iter().flatten()).collect();
    Some(parts.iter().map(|part| records[*part].next().unwrap_or_default()).collect())
}

fn join_audits(replies: Vec<Reply>) -> Option<Reply> {
    let unmet = |reply| if let Reply::Unmet(unmet) = reply { Some(unmet) } else { None };
    let unmet: Vec<_> = replies.into_iter().map(unmet).collect::<Option<_>>()?;
    Some(Reply::Unmet(unmet.concat()))
}

async fn await_page(group: Group, detours: u64) -> Result<(), Unavailable> {
    if detours >= DETOURS_MAX {
        return Err(Unavailable(format!("some keys are still on their way to {group}")));
    }
    sleep(Duration::from_millis(detours)).await;
    Ok(())
}

pub(super) fn misfit(group: Group) -> Unavailable {
    Unavailable(format!("{group} gave an answer that does not fit"))
}
