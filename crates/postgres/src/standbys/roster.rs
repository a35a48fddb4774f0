//! Which of the primary's replication connections are its known standbys'.
//!
//! A copy of a standby has its name, and PostgreSQL counts both, though no failover asks the copy. So a
//! name is not enough:
//!
//! - If the URL names all the shard's servers, a connection counts once a [roll call](crate::standbys::roll_call)
//!   has shown that it is one of theirs.
//! - If not, a name counts once all its connections have a commit, unless each has been seen at work beside an older one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio_postgres::types::PgLsn;

use crate::Error;
use crate::standbys::roll_call::Receiver;

/// When a process began, by its server's clock, which tells it from every other there.
pub(crate) type Start = SystemTime;

/// What a worker has learnt of each shard's standbys, by its URL.
#[derive(Clone, Default)]
pub struct Rosters(Arc<Mutex<BTreeMap<String, Arc<Mutex<Roster>>>>>);

impl Rosters {
    pub(crate) fn of(&self, url: &str, servers: usize) -> Arc<Mutex<Roster>> {
        let new = || Arc::new(Mutex::new(Roster::new(servers)));
        self.0.lock().entry(url.to_owned()).or_insert_with(new).clone()
    }
}

/// A URL may have a password.
impl std::fmt::Debug for Rosters {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Rosters").finish_non_exhaustive()
    }
}

/// A commit that the standbys are to have.
#[derive(Clone, Copy)]
pub(crate) struct Barrier {
    pub position: PgLsn,
    /// No later than it was logged, by the primary's clock.
    pub began: SystemTime,
}

/// The primary's end of one replication connection.
pub(crate) struct Sender<'a> {
    pub name: &'a str,
    pub start: Start,
    pub address: Option<IpAddr>,
    pub flushed: PgLsn,
}

/// What a server in the URL has shown itself to be.
pub(crate) enum Role {
    Primary,
    /// Its connection is one of `among`, which are all that had its name.
    Standby {
        name: String,
        among: Vec<Start>,
        /// Set if it may get the log from another server, so that those may all be copies'.
        relayed: Option<Arc<Receiver>>,
    },
}

/// A server's place in the URL, and where to ask it about a commit.
pub(crate) type Relayed = (usize, Arc<Receiver>);

/// What roll calls have shown of one server.
#[derive(Default)]
struct Answer {
    role: Option<Role>,
    /// Of the last, if it failed.
    failure: Option<Error>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

pub(crate) struct Roster {
    /// How many the URL names.
    servers: usize,
    /// For each run of a primary, since a deposed one may be tried beside its heir, and each server.
    answers: BTreeMap<(Start, usize), Answer>,
    copies: BTreeSet<Start>,
    /// For each name, where its copies connect from, if that is not where its standby does.
    copies_addresses: BTreeMap<String, BTreeSet<IpAddr>>,
}

impl Roster {
    fn new(servers: usize) -> Self {
        let (answers, copies_addresses) = Default::default();
        Self { servers, answers, copies: BTreeSet::new(), copies_addresses }
    }

    /// `None` while another roll call of `server` has it.
    pub(crate) fn turn(&mut self, primary: Start, server: usize) -> Option<OwnedMutexGuard<()>> {
        self.answers.entry((primary, server)).or_default().turn.clone().try_lock_owned().ok()
    }

    pub(crate) fn record(&mut self, primary: Start, server: usize, outcome: Result<Role, Error>) {
        let answer = self.answers.entry((primary, server)).or_default();
        if let Err(refusal @ Error::Refused(_)) = &outcome
            && answer.failure.as_ref() != Some(refusal)
        {
            tracing::warn!("{refusal}; until that is mended, it confirms no commit");
        }
        answer.failure = outcome.map(|role| answer.role = Some(role)).err();
    }

    /// For one that has failed to answer. It needs another roll call, unless it has had one since.
    pub(crate) fn forget(&mut self, primary: Start, (server, receiver): &Relayed) {
        self.answers.entry((primary, *server)).or_default().role.take_if(|role| {
            matches!(role, Role::Standby { relayed: Some(own), .. } if Arc::ptr_eq(own, receiver))
        });
    }

    /// How many servers the URL names, at most. Several proxies may all stand for the primary.
    pub(crate) fn servers_named(&self, primary: Start) -> usize {
        let primaries =
            self.roles(primary).filter(|role| matches!(role, Some(Role::Primary))).count();
        self.servers - primaries.saturating_sub(1)
    }

    /// How many names have `barrier` at a server that the URL names, and the servers to ask about others.
    pub(crate) fn count_named(
        &self,
        primary: Start,
        senders: &[Sender],
        barrier: Barrier,
    ) -> (usize, Vec<Relayed>) {
        let has_it = |start: &Start| {
            senders
                .iter()
                .any(|sender| sender.start == *start && sender.flushed >= barrier.position)
        };
        let names = self.roles(primary).enumerate().filter_map(|(server, role)| match role? {
            Role::Standby { name, among, relayed } if among.iter().all(has_it) => {
                Some((name, relayed.clone().map(|receiver| (server, receiver))))
            }
            _ => None,
        });
        let names = BTreeMap::from_iter(names);
        let direct = names.values().filter(|relayed| relayed.is_none()).count();
        (direct, names.into_values().flatten().collect())
    }

    /// Whether all the servers have answered, and none to `name`.
    pub(crate) fn is_outside(&self, primary: Start, name: &str) -> bool {
        self.roles(primary).all(|role| match role {
            Some(Role::Primary) => true,
            Some(Role::Standby { name: own, .. }) => own != name,
            None => false,
        })
    }

    /// How many names have `barrier` at all of their `senders`, and have one that is no copy.
    /// The rest must have it too, since a standby that connects after its copy is taken for one.
    pub(crate) fn count_unnamed(&mut self, senders: &[&Sender], barrier: Barrier) -> usize {
        self.note_copies(senders, barrier);
        let originals = senders.iter().filter(|sender| !self.is_copy(sender));
        let mut names = BTreeSet::from_iter(originals.map(|sender| sender.name));
        for behind in senders.iter().filter(|sender| sender.flushed < barrier.position) {
            names.remove(behind.name);
        }
        names.len()
    }

    /// The servers whose answer could make one more of `senders` count.
    pub(crate) fn unaccounted(&self, primary: Start, senders: &[Sender]) -> Vec<usize> {
        let is_open = |start: &Start| senders.iter().any(|sender| sender.start == *start);
        let (mut servers, mut known) = (Vec::new(), Vec::new());
        for (server, role) in self.roles(primary).enumerate() {
            match role {
                Some(Role::Primary) => {}
                Some(Role::Standby { name, among, .. }) if among.iter().all(is_open) => {
                    known.push(name.as_str())
                }
                _ => servers.push(server),
            }
        }
        if senders.iter().all(|sender| known.contains(&sender.name)) { Vec::new() } else { servers }
    }

    /// Why some of `senders` may not count.
    pub(crate) fn doubts(&self, primary: Start, senders: &[Sender]) -> Vec<String> {
        let copies = senders.iter().filter(|sender| self.is_copy(sender)).map(|Sender { name, .. }| {
            format!("a second server follows as {name}; if it has replaced the first, restart the workers")
        });
        self.answers(primary)
            .filter_map(|answer| Some(answer?.failure.as_ref()?.to_string()))
            .chain(copies)
            .collect()
    }

    /// A standby has one connection at a time, though the primary may not know that its last is dead.
    /// So the older must have something that was logged after the newer began.
    fn note_copies(&mut self, senders: &[&Sender], barrier: Barrier) {
        for newer in senders.iter().filter(|sender| sender.start < barrier.began) {
            let is_original = |older: &&&Sender| {
                older.name == newer.name
                    && older.start < newer.start
                    && older.flushed >= barrier.position
                    && !self.is_copy(older)
            };
            let Some(older) = senders.iter().find(is_original) else { continue };
            if self.copies.insert(newer.start) {
                let name = newer.name;
                tracing::warn!(
                    "two servers follow PostgreSQL's primary as {name}; the second cannot stand in for the first"
                );
            }
            if newer.address != older.address {
                self.copies_addresses
                    .entry(newer.name.to_owned())
                    .or_default()
                    .extend(newer.address);
            }
        }
    }

    fn is_copy(&self, sender: &Sender) -> bool {
        let addresses = self.copies_addresses.get(sender.name).zip(sender.address);
        self.copies.contains(&sender.start)
            || addresses.is_some_and(|(addresses, address)| addresses.contains(&address))
    }

    fn roles(&self, primary: Start) -> impl Iterator<Item = Option<&Role>> {
        self.answers(primary).map(|answer| answer?.role.as_ref())
    }

    fn answers(&self, primary: Start) -> impl Iterator<Item = Option<&Answer>> {
        (0..self.servers).map(move |server| self.answers.get(&(primary, server)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The clock and the log are both at `now`. Each sender is its start, its host and what it has.
    fn count(roster: &mut Roster, now: u64, senders: &[(u64, u8, u64)]) -> usize {
        let time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let senders = Vec::from_iter(senders.iter().map(|&(start, host, flushed)| Sender {
            name: "b",
            start: time(start),
            address: Some([10, 0, 0, host].into()),
            flushed: flushed.into(),
        }));
        let barrier = Barrier { position: now.into(), began: time(now) };
        roster.count_unnamed(&Vec::from_iter(&senders), barrier)
    }

    #[test]
    fn a_copy_is_known_by_its_address_though_it_connects_again_or_first() {
        let roster = &mut Roster::new(1);
        assert_eq!(count(roster, 10, &[(1, 1, 10), (2, 2, 10)]), 1);
        assert_eq!(count(roster, 20, &[(15, 2, 20)]), 0);
        assert_eq!(count(roster, 30, &[(15, 2, 30), (25, 1, 20)]), 0);
        assert_eq!(count(roster, 40, &[(25, 1, 40)]), 1);
    }

    /// After a restart of the primary, either may connect first.
    #[test]
    fn a_copy_that_is_older_than_its_standby_does_not_answer_for_both() {
        let roster = &mut Roster::new(1);
        assert_eq!(count(roster, 10, &[(1, 2, 10), (2, 1, 5)]), 0);
        assert_eq!(count(roster, 10, &[(1, 2, 10), (2, 1, 10)]), 1);
    }

    #[test]
    fn a_standby_whose_dead_connection_lingers_is_no_copy() {
        let roster = &mut Roster::new(1);
        assert_eq!(count(roster, 10, &[(1, 1, 10), (11, 2, 10)]), 1);
        assert_eq!(count(roster, 20, &[(1, 1, 10), (11, 2, 20)]), 0);
        assert_eq!(count(roster, 30, &[(11, 2, 30)]), 1);
    }
}
