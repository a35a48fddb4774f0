//! Which of the primary's replication connections are its known standbys'.
//!
//! A copy of a standby has its name, and PostgreSQL counts both, though no failover asks the copy. So a
//! name is not enough. A connection counts once a [roll call](crate::standbys::roll_call) has shown that
//! it is of a server that the URL names, and that server confirms each commit with safe settings.

use std::collections::BTreeMap;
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

/// The primary's end of one replication connection.
pub(crate) struct Sender<'a> {
    pub name: &'a str,
    pub start: Start,
    pub flushed: PgLsn,
}

/// What a server in the URL has shown itself to be.
pub(crate) enum Role {
    Primary,
    /// Its connection is one of `among`, which are all that had its name.
    Standby {
        name: String,
        among: Vec<Start>,
        receiver: Arc<Receiver>,
    },
}

/// A server's place in the URL, and where to ask it about a commit.
pub(crate) type Contact = (usize, Arc<Receiver>);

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
}

impl Roster {
    fn new(servers: usize) -> Self {
        Self { servers, answers: BTreeMap::new() }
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

    /// For a standby that has failed to answer, or shown unsafe settings. It needs another roll call, unless it has had one since.
    pub(crate) fn forget(&mut self, primary: Start, (server, receiver): &Contact) {
        self.answers.entry((primary, *server)).or_default().role.take_if(|role| {
            matches!(role, Role::Standby { receiver: own, .. } if Arc::ptr_eq(own, receiver))
        });
    }

    /// How many servers the URL names, at most. Several proxies may all stand for the primary.
    pub(crate) fn servers_named(&self, primary: Start) -> usize {
        let primaries =
            self.roles(primary).filter(|role| matches!(role, Some(Role::Primary))).count();
        self.servers - primaries.saturating_sub(1)
    }

    /// The servers that the URL names, and whose names have `barrier`. Only each itself can confirm
    /// that, since it may get the log from a copy, or have just been given unsafe settings.
    pub(crate) fn likely_to_have(
        &self,
        primary: Start,
        senders: &[Sender],
        barrier: PgLsn,
    ) -> BTreeMap<String, Contact> {
        let has_it = |start: &Start| {
            senders.iter().any(|sender| sender.start == *start && sender.flushed >= barrier)
        };
        let names = self.roles(primary).enumerate().filter_map(|(server, role)| match role? {
            Role::Standby { name, among, receiver } if among.iter().all(has_it) => {
                Some((name.clone(), (server, receiver.clone())))
            }
            _ => None,
        });
        names.collect()
    }

    /// Whether all the servers have answered, and none to `name`.
    pub(crate) fn is_outside(&self, primary: Start, name: &str) -> bool {
        self.roles(primary).all(|role| match role {
            Some(Role::Primary) => true,
            Some(Role::Standby { name: own, .. }) => own != name,
            None => false,
        })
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

    /// Why some servers do not count.
    pub(crate) fn doubts(&self, primary: Start) -> impl Iterator<Item = String> {
        self.answers(primary).filter_map(|answer| Some(answer?.failure.as_ref()?.to_string()))
    }

    fn roles(&self, primary: Start) -> impl Iterator<Item = Option<&Role>> {
        self.answers(primary).map(|answer| answer?.role.as_ref())
    }

    fn answers(&self, primary: Start) -> impl Iterator<Item = Option<&Answer>> {
        (0..self.servers).map(move |server| self.answers.get(&(primary, server)))
    }
}
