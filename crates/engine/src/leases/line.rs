//! A *line* of the cache: all that a tenure knows about one key.

use std::collections::VecDeque;
use std::sync::Arc;

use leaseflow_protocol::id::is_placeholder;
use leaseflow_protocol::store::Sequence;
use leaseflow_protocol::{FencingToken, Key, Record, Space, Stamp, Tenure};

use crate::ids::{Attempt, JobId};
use crate::layers::queues;
use crate::peers::{Grant, LeaseRequest};
use crate::placement::{Heat, Role, Terms};
use crate::transaction::SequenceHint;

const LARGE_BYTES_MIN: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lease {
    None,
    /// The record's holder will revoke it before writing.
    Shared,
    Held,
}

#[derive(Debug)]
pub(super) struct Line {
    pub key: Key,
    /// These two are changed only through the cache, which keeps them in step and counts the bytes.
    pub record: Record,
    pub lease: Lease,
    /// The last journal entry with an after-image about this key.
    pub journaled_at: Sequence,
    /// Some journal has an after-image with its token, or is being given one.
    pub is_token_journaled: bool,
    pub heat: Heat,
    /// Passes of the clock hand that it survives without another use. Zero when it comes.
    pub credit: u8,
    pub role: Role,
    /// It was unknown here, and has been claimed. That is an attempt, with nothing to remember.
    pub awaits_first_claim: bool,
    /// It has been given away, and has not been packed since.
    pub awaits_packing: bool,
    /// It is on the list of keys to reconcile.
    pub is_dirty: bool,
    /// See [`watched`](super::watched).
    pub is_watched: bool,
    /// Its sharers only watch it, so they are no sign that it is hot.
    pub is_shared_cold: bool,
    /// How many parts may be writing it, all of them this executor's.
    pub running: u8,
    pub executor: u16,
    /// Its place in the latest part that it was given to.
    pub cell: u32,
    first_user: Option<User>,
    contention: Option<Box<Contention>>,
}

/// A job that needs the key.
#[derive(Clone, Copy, Debug)]
pub(super) struct User {
    pub job: JobId,
    pub exclusive: bool,
    /// The job's round of gathering does not end until the key has come.
    pub awaiting: bool,
}

/// What only a key that several want has any need of.
#[derive(Debug, Default)]
pub(super) struct Contention {
    /// After the first, in the order that they came.
    later_users: VecDeque<User>,
    /// Other workers' requests, oldest workflow first.
    pub requests: Vec<QueuedRequest>,
    /// It has been handed off in answer to this request, and that is not yet durable.
    pub grant: Option<Box<(LeaseRequest, Grant)>>,
    pub acquisition: Option<Box<Acquisition>>,
    pub revocation: Option<Revocation>,
    /// That workflows name other keys after its value, and until when to believe it.
    pub sequence_hint: Option<(Arc<SequenceHint>, u64)>,
    /// When it was lent, if it has not come back.
    pub lent_ms: Option<u64>,
    /// When a timer will next mark it dirty.
    pub wake_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct QueuedRequest {
    pub request: LeaseRequest,
    pub quantum: Quantum,
}

/// Jobs that were ready by this turn run before a lease request, whatever their age.
/// Without that, a contested key would do one workflow for each trip.
#[derive(Clone, Copy, Debug)]
pub(super) struct Quantum {
    pub turn: u64,
    /// It must end, since such a job may be held back by one that waits for the asker.
    pub until_ms: u64,
}

/// The attempt in progress.
#[derive(Debug)]
pub(super) struct Acquisition {
    pub attempt: Attempt,
    /// The newest durable record that is known.
    pub last_known: Record,
    /// Whom the store last said to ask. That grant may be lost, and its token given again,
    /// so it is never passed on, and counts only until that tenure answers or we claim again.
    pub hint: Option<(Tenure, FencingToken)>,
    /// `None` if the key is wanted only to answer other workers' requests.
    pub terms: Option<Terms>,
    pub state: AttemptState,
    pub backoffs: u32,
    /// A read lease with this stamp or an older one has been revoked.
    pub revoked: Stamp,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum AttemptState {
    ToAsk,
    Asking {
        sent: Terms,
        until_ms: u64,
    },
    /// The last known record names a holder that is being recovered.
    AwaitingRetirement {
        until_ms: u64,
    },
    ToClaim {
        at_ms: u64,
    },
    Claiming,
}

/// A holder's wait for its sharers. The record does not change meanwhile.
#[derive(Debug)]
pub(super) struct Revocation {
    pub pending: Vec<Tenure>,
    pub send_at_ms: u64,
}

impl Line {
    #[inline]
    pub(super) fn new(key: Key, now_ms: u64) -> Self {
        Self {
            key,
            record: Record::default(),
            lease: Lease::None,
            journaled_at: Sequence::default(),
            is_token_journaled: false,
            heat: Heat::new(0.0, now_ms),
            credit: 0,
            role: Role::default(),
            awaits_first_claim: false,
            awaits_packing: false,
            is_dirty: false,
            is_watched: false,
            is_shared_cold: false,
            running: 0,
            executor: 0,
            cell: 0,
            first_user: None,
            contention: None,
        }
    }

    pub(super) fn is_writable(&self) -> bool {
        self.lease == Lease::Held && self.record.sharers().is_empty()
    }

    pub(super) fn is_usable(&self, exclusive: bool) -> bool {
        if exclusive { self.is_writable() } else { self.lease != Lease::None }
    }

    /// Whether it is held, and placement has a say in where it belongs.
    pub(super) fn is_at_home(&self) -> bool {
        self.lease == Lease::Held && !self.is_borrowed() && self.key.space() != Space::Escrow
    }

    /// An id is used once. Of a queue's keys only the index has a home, and the rest come to the work.
    #[inline]
    pub(super) fn can_be_hot(&self) -> bool {
        match self.key.space() {
            Space::Id => false,
            Space::Queue => queues::is_index(&self.key),
            Space::User | Space::Escrow | Space::Page => true,
        }
    }

    /// Whether it costs more to move than any work does. Each move journals the value, and writes it back.
    pub(super) fn is_large(&self) -> bool {
        self.record.value_bytes() >= LARGE_BYTES_MIN && self.key.space() == Space::User
    }

    pub(super) fn is_borrowed(&self) -> bool {
        self.requests().iter().any(|queued| queued.request.terms.is_lender)
    }

    #[inline]
    pub(super) fn is_decided_id(&self) -> bool {
        self.is_usable(false)
            && self.key.space() == Space::Id
            && self.record.value.as_deref().is_some_and(|value| !is_placeholder(value))
    }

    pub(super) fn contention(&self) -> Option<&Contention> {
        self.contention.as_deref()
    }

    pub(super) fn contention_mut(&mut self) -> &mut Contention {
        self.contention.get_or_insert_default()
    }

    pub(super) fn if_contended(&mut self) -> Option<&mut Contention> {
        self.contention.as_deref_mut()
    }

    pub(super) fn requests(&self) -> &[QueuedRequest] {
        self.contention().map_or(&[], |contention| &contention.requests)
    }

    pub(super) fn acquisition(&self) -> Option<&Acquisition> {
        self.contention()?.acquisition.as_deref()
    }

    pub(super) fn end_attempt(&mut self) {
        self.awaits_first_claim = false;
        if let Some(contention) = self.if_contended() {
            contention.acquisition = None;
        }
    }

    pub(super) fn user_count(&self) -> usize {
        usize::from(self.first_user.is_some())
            + self.contention().map_or(0, |it| it.later_users.len())
    }

    pub(super) fn users(&self) -> impl Iterator<Item = &User> {
        self.first_user.iter().chain(self.contention.iter().flat_map(|it| &it.later_users))
    }

    pub(super) fn users_mut(&mut self) -> impl Iterator<Item = &mut User> {
        self.first_user
            .iter_mut()
            .chain(self.contention.iter_mut().flat_map(|it| &mut it.later_users))
    }

    pub(super) fn last_user_mut(&mut self) -> Option<&mut User> {
        let later = self.contention.as_mut().and_then(|it| it.later_users.back_mut());
        later.or(self.first_user.as_mut())
    }

    pub(super) fn add_user(&mut self, user: User) {
        match self.first_user {
            None => self.first_user = Some(user),
            Some(_) => self.contention_mut().later_users.push_back(user),
        }
    }

    pub(super) fn remove_user(&mut self, job: JobId) {
        let later = self.contention.as_mut().map(|it| &mut it.later_users);
        if self.first_user.is_some_and(|user| user.job == job) {
            self.first_user = later.and_then(VecDeque::pop_front);
        } else {
            let removed =
                later.and_then(|users| users.remove(users.iter().position(|it| it.job == job)?));
            removed.expect("a job is a user of each key that it needs");
        }
    }

    /// Whether no job, watch, worker or attempt has an interest in it.
    pub(super) fn is_idle(&self) -> bool {
        self.first_user.is_none()
            && self.running == 0
            && !self.is_watched
            && !self.awaits_first_claim
            && self.contention().is_none_or(|it| {
                it.requests.is_empty()
                    && it.grant.is_none()
                    && it.acquisition.is_none()
                    && it.revocation.is_none()
            })
    }

    /// Whether nothing at all refers to it, so that it may be evicted or forgotten.
    pub(super) fn is_at_rest(&self) -> bool {
        self.is_idle() && !self.is_dirty
    }

    pub(super) fn shrink_if_idle(&mut self) {
        if self.contention.is_some() && self.is_idle() {
            self.contention = None;
        }
    }
}
