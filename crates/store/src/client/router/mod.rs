//! Taking each request to whichever groups now serve its shard.
//!
//! A request goes where the client last knew its keys to be, in parts if need be. A group
//! that no longer has them does nothing but show its key range, and the request is sent on
//! from here. So a worker sees the same shards for ever, and never hears of a handover.
//!
//! If a group does not answer, those that were split from it are asked what they have. Routing
//! plays no part in what is correct: a group serves only the keys in its own range.

mod claims;
mod links;
mod retries;

use std::collections::BTreeMap;
use std::convert::identity;
use std::iter::successors;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, OnceLock, RwLock};
use std::time::Duration;

use futures::future::{self, join_all};
use futures::{FutureExt, TryFutureExt};
use itertools::Itertools;
use leaseflow_machines::Claim;
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::admin::KeyPage;
use leaseflow_protocol::store::{
    JournalRequest, PendingReply, RecordRequest, Reply, Request, Shard, Unavailable,
};
use tokio::runtime::Handle;
use tokio::time::sleep;

use self::links::Links;
use super::search::Search;
use super::session::{Pending, Session};
use crate::command::{Command, Outcome, SplitStep, is_for_whole_shard, listing_of};
use crate::control::placement::PlacementMap;
use crate::control::splits::key_range::{KeyPlace, KeyRange, Spot, spot_of};
use crate::net::directory::Directory;
use crate::shape::{Group, Shape};

/// Each pause for a page that is on its way is a millisecond longer: a second in all.
pub(super) const DETOURS_MAX: u64 = 45;

/// The latest that each group has shown. One that is not here may have any of its share.
type KeyRanges = BTreeMap<Group, KeyRange>;

pub(crate) struct Router {
    pub directory: Directory,
    pub runtime: Handle,
    /// A worker's, in which it looks for a gateway.
    pub(super) zone: OnceLock<String>,
    links: Links,
    search: Arc<Search>,
    /// Listings have their own, since a page is slow and a session is answered in order.
    sessions: RwLock<BTreeMap<(Group, bool), Session>>,
    /// For deployments' code, behind which renewals must not wait.
    code_session: OnceLock<Session>,
    key_ranges: Mutex<Arc<KeyRanges>>,
    /// Rises whenever more of a long message to or from a journal has crossed.
    pub journal_progress: Arc<AtomicU64>,
    /// The same for all other groups.
    pub(super) other_progress: Arc<AtomicU64>,
}

impl Router {
    pub(crate) fn new(directory: Directory) -> Self {
        let (links, sessions, code_session, key_ranges, journal_progress) = Default::default();
        let search = Arc::new(Search::new(directory.clone()));
        let runtime = Handle::current();
        Self {
            directory,
            runtime,
            zone: OnceLock::new(),
            links,
            search,
            sessions,
            code_session,
            key_ranges,
            journal_progress,
            other_progress: Arc::default(),
        }
    }

    /// Sends `command` now.
    pub(crate) fn ask(&self, group: Group, command: &Command) -> Pending<Outcome> {
        if matches!(command, Command::Serve(Request::Meta(request)) if request.is_bulky()) {
            let session = self.code_session.get_or_init(|| self.open(group, true));
            return session.call(command).unwrap_or_else(|refusal| future::err(refusal).boxed());
        }
        let line = (group, command.about_records().and_then(listing_of).is_some());
        let sessions = self.sessions.read().expect("nothing panics while it holds the sessions");
        if let Some(session) = sessions.get(&line) {
            return session.call(command).unwrap_or_else(|refusal| future::err(refusal).boxed());
        }
        drop(sessions);
        if !self.directory.groups().contains(&group) {
            return future::err(Unavailable(format!("this store has no group {group}"))).boxed();
        }
        let mut sessions =
            self.sessions.write().expect("nothing panics while it holds the sessions");
        sessions.entry(line).or_insert_with(|| self.open_session(group));
        drop(sessions);
        self.ask(group, command)
    }

    pub(super) fn open_session(&self, group: Group) -> Session {
        self.open(group, false)
    }

    fn open(&self, group: Group, finishes_answers: bool) -> Session {
        let _within = self.runtime.enter();
        let is_journals = matches!(group, Group::Journals(_));
        let progress =
            if is_journals { &self.journal_progress } else { &self.other_progress }.clone();
        Session::new(&self.directory, self.search.clone(), group, progress, finishes_answers)
    }

    /// Says whether it was news.
    pub(crate) fn learn(&self, group: Group, key_range: &KeyRange) -> bool {
        let mut known = self.key_ranges.lock().expect("nothing panics while it is held");
        let is_news = known.get(&group).map_or(0, |known| known.revision) < key_range.revision;
        if is_news {
            self.directory.learn(PlacementMap::of_key_range(key_range));
            Arc::make_mut(&mut known).insert(group, key_range.clone());
        }
        is_news
    }

    pub(super) fn send(self: &Arc<Self>, request: Request, detours: u64) -> PendingReply {
        let (shape, root) = (self.directory.shape, self.directory.shape.group_of(&request));
        let known = self.known();
        let group = match &request {
            Request::Records(shard, RecordRequest::RetireSlots { tenure, slots }) => {
                return self.retire_slots(*shard, *tenure, slots.as_slice().into());
            }
            Request::Records(_, whole) if is_for_whole_shard(whole) => {
                return self.send_to_all(root, request);
            }
            Request::Journal(_, JournalRequest::SealThrough) => {
                return self.send_to_all_journals(request);
            }
            _ if known.is_empty() => root,
            Request::Meta(_) => root,
            Request::Journal(tenure, _) => {
                descend(&known, root, |key_range| key_range.child_with_tenure(shape, *tenure))
            }
            Request::Records(_, RecordRequest::Scan { cursor, .. }) => {
                let start = KeyPlace::of_cursor(cursor.as_ref()).unwrap_or_default();
                owner_of(&known, shape, root, start.spot())
            }
            Request::Records(shard, keyed) => {
                let owner = |key: &_| owner_of(&known, shape, root, spot_of(key));
                let owners: Vec<_> = keyed.keys().map(|key| owner(&key)).collect();
                if !owners.iter().all_equal() {
                    return self.send_in_parts(*shard, keyed, owners, detours);
                }
                owners.first().copied().unwrap_or(root)
            }
        };
        self.send_to(group, request, detours)
    }

    fn send_to(self: &Arc<Self>, group: Group, request: Request, detours: u64) -> PendingReply {
        let request = match request {
            Request::Records(shard, RecordRequest::Claim { tenure, keys, known }) => {
                return self.claim((shard, group), Claim { tenure, keys, known }, detours);
            }
            other => other,
        };
        let (router, command) = (self.clone(), Command::Serve(request));
        let sent = self.ask(group, &command);
        Box::pin(async move {
            match (sent.await.inspect_err(|_| router.ask_descendants(group))?, command) {
                (Outcome::Reply(reply), _) => Ok(reply),
                (Outcome::KeyRange(key_range), Command::Serve(request)) => {
                    router.redirect(group, &key_range, request, detours).await
                }
                _ => Err(misfit(group)),
            }
        })
    }

    /// Finds out, for the next call, which records have left a group that is not there to say.
    fn ask_descendants(self: &Arc<Self>, silent: Group) {
        let (shape, known) = (self.directory.shape, self.known());
        let is_in_doubt = |group: &Group| {
            let mut ancestors = successors(shape.parent_of(*group), |it| shape.parent_of(*it));
            matches!(group, Group::Records(_))
                && ancestors.contains(&silent)
                && known.get(group).is_none_or(|known| !known.is_filled(shape, *group))
        };
        for group in self.directory.groups().into_iter().filter(is_in_doubt) {
            let router = self.clone();
            self.runtime.spawn(async move { router.show(group).await });
        }
    }

    async fn show(&self, group: Group) -> Result<KeyRange, Unavailable> {
        let Outcome::KeyRange(key_range) = self.ask(group, &Command::Step(SplitStep::Show)).await?
        else {
            return Err(misfit(group));
        };
        self.learn(group, &key_range);
        Ok(*key_range)
    }

    fn known(&self) -> Arc<KeyRanges> {
        self.key_ranges.lock().expect("nothing panics while it is held").clone()
    }

    /// Sends on a request that `group` has turned down by showing its key range.
    pub(super) async fn redirect(
        self: &Arc<Self>,
        group: Group,
        key_range: &KeyRange,
        request: Request,
        detours: u64,
    ) -> Result<Reply, Unavailable> {
        if !self.learn(group, key_range) || detours >= DETOURS_MAX {
            await_page(group, detours).await?;
        }
        self.send(request, detours + 1).await
    }

    /// `owners` has the group of each of the request's keys.
    fn send_in_parts(
        self: &Arc<Self>,
        shard: Shard,
        request: &RecordRequest,
        owners: Vec<Group>,
        detours: u64,
    ) -> PendingReply {
        let groups: Vec<Group> = owners.iter().copied().sorted().dedup().collect();
        let send_part = |&group: &Group| {
            let part = part_of(request, owners.iter().map(|owner| *owner == group));
            self.send_to(group, Request::Records(shard, part), detours)
        };
        let (replies, first) = (all_or_first_error(groups.iter().map(send_part)), groups[0]);
        let (RecordRequest::Claim { keys, .. } | RecordRequest::Read(keys)) = request else {
            return replies.map_ok(|_| Reply::Done).boxed();
        };
        let part_of_key = |owner| groups.partition_point(|group| group < owner);
        let parts: Vec<usize> = owners[..keys.len()].iter().map(part_of_key).collect();
        replies.map(move |replies| join(replies?, &parts).ok_or_else(|| misfit(first))).boxed()
    }

    /// A child that this misses has only later tenures: its parent leaves it none that it has sealed.
    fn send_to_all_journals(self: &Arc<Self>, request: Request) -> PendingReply {
        let groups = self.directory.groups().into_iter();
        let sent = groups
            .filter(|group| matches!(group, Group::Journals(_)))
            .map(|group| self.send_to(group, request.clone(), 0));
        let merge = |replies| Reply::merge_traces(replies).ok_or(misfit(Group::Journals(0)));
        all_or_first_error(sent).map(move |replies| merge(replies?)).boxed()
    }

    /// Retires `tenure` at each group that has nothing at stake but `slots` (rule 4). An old key range
    /// will do to decide that, and no group waits for another.
    fn retire_slots(
        self: &Arc<Self>,
        shard: Shard,
        tenure: Tenure,
        slots: Arc<[u16]>,
    ) -> PendingReply {
        let shape = self.directory.shape;
        let retire_at = |group| {
            let (router, slots) = (self.clone(), slots.clone());
            async move {
                let may_retire = |key_range: &KeyRange| {
                    key_range
                        .slots_at_stake(shape, group)
                        .all(|it| slots.binary_search(&it).is_ok())
                };
                let is_known_to = router.known().get(&group).is_some_and(may_retire);
                if is_known_to || may_retire(&router.show(group).await?) {
                    let retire = Request::Records(shard, RecordRequest::Retire(tenure));
                    router.ask(group, &Command::Serve(retire)).await?;
                }
                Ok(())
            }
        };
        let groups = self.directory.groups().into_iter();
        let groups = groups.filter(|group| shape.root_of(*group) == Group::Records(shard));
        let outcomes = join_all(groups.map(retire_at));
        outcomes.map(|all| all.into_iter().try_for_each(identity).map(|()| Reply::Done)).boxed()
    }

    fn send_to_all(self: &Arc<Self>, root: Group, request: Request) -> PendingReply {
        let command = Arc::new(Command::Serve(request));
        let listing = command.about_records().and_then(listing_of).map(|it| (it.0.limit, it.1));
        let sweeping = self.sweep(root, command, KeyPlace::default());
        Box::pin(async move {
            let mut replies = sweeping.await?;
            if matches!(replies[0], Reply::Traces(_)) {
                return Reply::merge_traces(replies).ok_or_else(|| misfit(root));
            }
            let token = |reply: &Reply| if let Reply::Token(it) = reply { Some(*it) } else { None };
            if let Some(highest) = replies.iter().filter_map(token).max() {
                let has_ended = replies.contains(&Reply::Done);
                return Ok(if has_ended { Reply::Done } else { Reply::Token(highest) });
            }
            let Some((limit, reverse)) = listing else { return Ok(replies.swap_remove(0)) };
            let pages = replies.into_iter().map(|reply| match reply {
                Reply::Keys(page) => Ok(page),
                _ => Err(misfit(root)),
            });
            Ok(Reply::Keys(KeyPage::merge(pages.try_collect()?, limit.into(), reverse)))
        })
    }

    /// Asks `group`, once it has the places before `due`, and then each child that it had
    /// released any to by then. In that order no place is missed, however they move: a page
    /// that is released later carries the request's effect with it.
    fn sweep(
        self: &Arc<Self>,
        group: Group,
        command: Arc<Command>,
        due: KeyPlace,
    ) -> Pending<Vec<Reply>> {
        let (router, mut sent) = (self.clone(), self.ask(group, &command));
        Box::pin(async move {
            let mut detours = 0;
            let (reply, key_range) = loop {
                let Outcome::Partial(reply, key_range) = sent.await? else {
                    return Err(misfit(group));
                };
                if key_range.places.end >= due {
                    break (reply, key_range);
                }
                await_page(group, detours).await?;
                (sent, detours) = (router.ask(group, &command), detours + 1);
            };
            router.learn(group, &key_range);
            let released = key_range.released(router.directory.shape);
            let successors = all_or_first_error(
                released.map(|(successor, due)| router.sweep(successor, command.clone(), due)),
            );
            Ok([reply].into_iter().chain(successors.await?.into_iter().flatten()).collect())
        })
    }
}

/// A group that has adopted `spot` was released it, whatever is known of its ancestors.
fn owner_of(known: &KeyRanges, shape: Shape, root: Group, spot: Spot<'_>) -> Group {
    let last_known = known.last_key_value().map_or(root, |(group, _)| *group);
    let heirs = successors(Some(root), |parent| {
        let mut children = shape.children_of(*parent).take_while(|child| *child <= last_known);
        children.find(|child| shape.slots_of(*child).contains(&spot.0))
    });
    let has_adopted = |heir: &Group| known.get(heir).is_some_and(|it| spot < it.places.end.spot());
    let last_adopter = heirs.filter(has_adopted).last().unwrap_or(root);
    descend(known, last_adopter, |key_range| key_range.child_with(shape, spot))
}

fn descend(
    known: &KeyRanges,
    mut group: Group,
    successor: impl Fn(&KeyRange) -> Option<Group>,
) -> Group {
    while let Some(child) = known.get(&group).and_then(&successor).filter(|child| *child > group) {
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
    match &mut part {
        RecordRequest::Claim { known, .. } => known.retain(|_| is_kept()),
        RecordRequest::WriteBack(images) | RecordRequest::Load(images) => {
            *images = images.iter().filter(|_| is_kept()).collect()
        }
        _ => {}
    }
    part
}

/// `parts` says which reply has the answer for each key.
fn join(replies: Vec<Reply>, parts: &[usize]) -> Option<Reply> {
    fn deal<T>(lists: Vec<Vec<T>>, parts: &[usize]) -> Option<Vec<T>> {
        let mut lists: Vec<_> = lists.into_iter().map(Vec::into_iter).collect();
        parts.iter().map(|part| lists.get_mut(*part)?.next()).collect()
    }
    let (mut claimed, mut read) = (Vec::new(), Vec::new());
    for reply in replies {
        match reply {
            Reply::Claimed(part) => claimed.push(part),
            Reply::Records(part) => read.push(part),
            _ => return None,
        }
    }
    match (claimed.is_empty(), read.is_empty()) {
        (false, true) => deal(claimed, parts).map(Reply::Claimed),
        (true, false) => deal(read, parts).map(Reply::Records),
        _ => None,
    }
}

async fn await_page(group: Group, detours: u64) -> Result<(), Unavailable> {
    if detours >= DETOURS_MAX {
        return Err(Unavailable(format!("some keys are still on their way to {group}")));
    }
    sleep(Duration::from_millis(detours)).await;
    Ok(())
}

pub(crate) fn misfit(group: Group) -> Unavailable {
    Unavailable(format!("{group} gave an answer that does not fit"))
}
