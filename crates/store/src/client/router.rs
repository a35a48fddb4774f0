//! Taking each request to whichever groups now serve its shard.
//!
//! A request goes where the client last knew its keys to be, in parts if need be. A group
//! that no longer has them does nothing but show its territory, and the request is sent on
//! from here. So a worker sees the same shards for ever, and never hears of a handover.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use futures::future::{self, try_join_all};
use futures::{FutureExt, TryFutureExt};
use itertools::Itertools;
use leaseflow_protocol::admin::KeyPage;
use leaseflow_protocol::store::{PendingReply, RecordRequest, Reply, Request, Shard, Unavailable};
use tokio::runtime::Handle;
use tokio::time::sleep;

use super::lane::{Lane, Pending};
use crate::chart::Chart;
use crate::directory::Directory;
use crate::order::{Order, Outcome, is_for_whole_shard};
use crate::shape::{Group, Shape};
use crate::territory::{Place, Spot, Territory, spot_of};

/// Each pause for a page that is on its way is a millisecond longer: a second in all.
const DETOURS_MAX: u64 = 45;

/// The latest that each group has shown. One that is not here may have any of its share.
type Territories = BTreeMap<Group, Territory>;

pub(super) struct Router {
    directory: Directory,
    runtime: Handle,
    surveying: Arc<tokio::sync::Mutex<()>>,
    lanes: RwLock<BTreeMap<Group, Lane>>,
    territories: Mutex<Arc<Territories>>,
}

impl Router {
    pub(super) fn new(directory: Directory) -> Self {
        let (surveying, lanes, territories) = Default::default();
        Self { directory, runtime: Handle::current(), surveying, lanes, territories }
    }

    /// Sends `order` now.
    pub(super) fn ask(&self, group: Group, order: &Order) -> Pending<Outcome> {
        let lanes = self.lanes.read().expect("nothing panics while it holds the lanes");
        if let Some(lane) = lanes.get(&group) {
            return lane.call(order).unwrap_or_else(|refusal| future::err(refusal).boxed());
        }
        drop(lanes);
        if !self.directory.groups().contains(&group) {
            return future::err(Unavailable(format!("this store has no group {group}"))).boxed();
        }
        let _within = self.runtime.enter();
        let open = || Lane::new(&self.directory, self.surveying.clone(), group);
        let mut lanes = self.lanes.write().expect("nothing panics while it holds the lanes");
        lanes.entry(group).or_insert_with(open);
        drop(lanes);
        self.ask(group, order)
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

    pub(super) fn send(self: &Arc<Self>, request: Request, detours: u64) -> PendingReply {
        let (shape, root) = (self.directory.shape, self.directory.shape.group_of(&request));
        let known = self.territories.lock().expect("nothing panics while it is held").clone();
        let group = match &request {
            Request::Records(_, whole) if is_for_whole_shard(whole) => {
                return self.send_to_all(root, request);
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

    fn send_to(self: &Arc<Self>, group: Group, request: Request, detours: u64) -> PendingReply {
        let (router, order) = (self.clone(), Order::Serve(request));
        let sent = self.ask(group, &order);
        Box::pin(async move {
            match (sent.await?, order) {
                (Outcome::Reply(reply), _) => Ok(reply),
                (Outcome::Territory(territory), Order::Serve(request)) => {
                    let is_news = router.learn(group, &territory);
                    if !is_news || detours >= DETOURS_MAX {
                        await_page(group, detours).await?;
                    }
                    router.send(request, detours + 1).await
                }
                _ => Err(misfit(group)),
            }
        })
    }

    /// `owners` has the group of each of the request's keys.
    fn send_in_parts(
        self: &Arc<Self>,
        shard: Shard,
        request: &RecordRequest,
        owners: Vec<Group>,
        detours: u64,
    ) -> PendingReply {
        let send_part = |&group: &Group| {
            let part = part_of(request, owners.iter().map(|owner| *owner == group));
            self.send_to(group, Request::Records(shard, part), detours)
                .map_ok(move |reply| (group, reply))
        };
        let parts = try_join_all(owners.iter().sorted().dedup().map(send_part));
        let record_count = match request {
            RecordRequest::Claim { keys, .. } | RecordRequest::Read(keys) => keys.len(),
            _ => return parts.map_ok(|_| Reply::Done).boxed(),
        };
        Box::pin(async move {
            let mut records = BTreeMap::new();
            for (group, reply) in parts.await? {
                let Reply::Records(part) = reply else { return Err(misfit(group)) };
                records.insert(group, part.into_iter());
            }
            let next = |group: &Group| {
                records.get_mut(group).and_then(Iterator::next).ok_or_else(|| misfit(*group))
            };
            owners[..record_count].iter().map(next).try_collect().map(Reply::Records)
        })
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
    part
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
