//! What is in flight, sorted into the kinds that a script can hold up.

use std::cell::RefCell;
use std::rc::Rc;

use leaseflow_protocol::Key;
use leaseflow_protocol::store::{
    Groups, JournalRequest, RecordGroup, RecordRequest, Reply, Request, Shard,
};

use crate::peers::{LeaseReply, Message};
use crate::{Call, Envelope, Executed};

/// What a script can hold up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Append,
    AppendReply,
    Claim,
    ClaimReply,
    WriteBack,
    Seal,
    Retire,
    Membership,
    Forward,
    Grant,
    ReadLease,
    Revoke,
    Released,
    Pong,
    Results,
    Other,
}

/// A call that a worker made, or something on its way to that worker.
#[derive(Clone)]
pub(super) struct Packet {
    pub worker: usize,
    pub kind: Kind,
    pub body: Body,
}

impl Packet {
    pub(super) fn is_call_to(&self, shard: Shard) -> bool {
        matches!(&self.body, Body::Call(_, Request::Records(to, _)) if *to == shard)
    }

    /// One that names no key is for all of its shard's groups, unless it makes do with any.
    pub(super) fn needs(&self, group: RecordGroup, groups: &Groups) -> bool {
        let Body::Call(_, Request::Records(shard, request)) = &self.body else { return false };
        let mut owners = request.keys().map(|key| groups.group_of(&key)).peekable();
        *shard == groups.shard_of(group)
            && !matches!(request, RecordRequest::RetireSlots { .. })
            && (owners.peek().is_none() || owners.any(|it| it == group))
    }

    pub(super) fn asks_for(&self, key: &Key) -> bool {
        let Body::Call(_, Request::Records(_, request)) = &self.body else { return false };
        matches!(request, RecordRequest::Claim { keys, .. } | RecordRequest::Read(keys)
            if keys.contains(key))
    }

    /// The same envelope, with another message in it.
    pub(super) fn carrying(self, message: Message) -> Self {
        let Body::Peer(envelope) = self.body else { panic!("this packet is not from a peer") };
        Self { body: Body::Peer(Envelope { message, ..envelope }), ..self }
    }
}

#[derive(Clone)]
pub(super) enum Body {
    Call(Call, Request),
    Reply(Call, Reply),
    Peer(Envelope),
    Results(Rc<RefCell<Option<Executed>>>),
}

pub(super) fn request_kind(request: &Request) -> Kind {
    match request {
        Request::Journal(_, JournalRequest::Append { .. }) => Kind::Append,
        Request::Records(_, RecordRequest::Claim { .. }) => Kind::Claim,
        Request::Records(_, RecordRequest::WriteBack(_)) => Kind::WriteBack,
        Request::Journal(_, JournalRequest::Seal) => Kind::Seal,
        Request::Records(_, RecordRequest::Retire(_)) => Kind::Retire,
        Request::Meta(_) => Kind::Membership,
        _ => Kind::Other,
    }
}

pub(super) fn message_kind(envelope: &Envelope) -> Kind {
    match &envelope.message {
        Message::Reply(.., reply)
            if matches!(**reply, LeaseReply::Grant(_) | LeaseReply::Free { .. }) =>
        {
            Kind::Grant
        }
        Message::Reply(.., reply) if matches!(**reply, LeaseReply::ReadLease(_)) => Kind::ReadLease,
        Message::Forward { .. } | Message::LaggingForward { .. } => Kind::Forward,
        Message::Revoke(..) => Kind::Revoke,
        Message::Released(..) => Kind::Released,
        Message::Pong(_) => Kind::Pong,
        _ => Kind::Other,
    }
}
