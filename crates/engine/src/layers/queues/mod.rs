//! Events and timers: durable queues, made of ordinary keys and ordinary transactions.
//!
//! ```text
//!  emit, schedule      sort              link            take, open         remove
//!  ─────────────▶ outbox ───▶ chunk ───────────▶ index ───────────▶ consumer ───▶ (gone)
//! ```
//!
//! A workflow's commit appends its messages to an *outbox*, a key of its own tenure, so it waits
//! for nobody. Every few milliseconds one transaction *sorts* the outboxes into *chunks*, each of
//! one queue. A queue's [`index`] says when each of its chunks is next worth opening. Opening one
//! leases the messages that are due, as SQS's visibility timeout does, and an acknowledgement
//! removes them. A topic is a queue. So are the timers, whose consumer is the workers themselves.
//!
//! These always hold:
//!
//! - A message is in exactly one outbox or chunk, from its commit until it is removed.
//! - A chunk is made once, at one site. After that it only loses messages, and their times only rise. So
//!   whatever was once seen of it stays a safe thing to tell its index, however late or often.
//!   Only an event whose consumer shortens its lease falls due sooner, and at worst it waits out the old lease.
//! - Every chunk is in its queue's index, or its maker's lists of chunks to link lead to it.
//! - No step waits for a group that is known to be lost, unless that has its queue's index. What is
//!   there already is passed over, and is never taken to be gone.
//! - Only its own tenure appends to an outbox, and only once the *registry* names that tenure.
//!   So when it is retired, others can find its outboxes and empty them for good.
//! - A timer runs under an id, so however often it is delivered, it takes effect once.
//! - While a timer's message exists, its id is pinned, so no id window forgets it. It holds a
//!   placeholder, and then the outcome, whether the timer, a client or a cancel decides that. So a
//!   timer may run however late. An id that a workflow chose stays pinned for good. Removing the message
//!   unpins one that was made up, at a date no earlier than any delivery, or the client that decided
//!   it, said that it was first sent (rule 14).
//!
//! Removed messages cost nothing, and a backlog rests in the store. It is scanned only if the store
//! may have gone back, which can break any of those rules. So no step takes one for granted.
//!
//! | Module | Is |
//! |---|---|
//! | `format` | The keys, and what they hold |
//! | `index` | A priority queue that spills to keys |
//! | `posting` | What a workflow's commit adds |
//! | `sorting` | How an outbox becomes chunks, which gives each event its id |
//! | `steps`, `emptying`, `chunks` | Each transaction after that |
//! | `lists` | The chunks that a tenure has yet to link, and how the sweeper finds them |
//! | `requeue` | What a restore loads |
//! | `sites` | Where a key goes while its own group is lost |
//!
//! The loops that ask for those steps are clients of the engine, in [`relay`](crate::relay).

pub(crate) mod chunks;
pub(crate) mod emptying;
pub(crate) mod format;
#[cfg(test)]
mod golden;
pub(crate) mod index;
mod lists;
mod posting;
mod requeue;
pub(crate) mod sites;
mod sorting;
pub(crate) mod steps;

pub(crate) use self::format::{OUTBOXES, is_index, outbox_key, outbox_of};
pub use self::format::{Stamp, is_backed_up, is_outbox};
pub(crate) use self::posting::{Posting, Sender, check_identified, check_restored, with_pin};
pub use self::requeue::Requeue;
pub use self::sorting::{Waiting, batches_of_queues, messages_in};
pub(crate) use self::steps::QueueStep;
