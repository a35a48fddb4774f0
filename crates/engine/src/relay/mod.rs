//! The loops that deliver events and run timers, by asking for the [queues](crate::layers::queues)' steps.
//!
//! They are clients of the engine like any other, written as futures that wait only for their
//! [`Host`]. So a server, the simulator and the testbed all run the same ones. Any may stop at any
//! point, or run beside a copy of itself. Where no workflow emits or schedules, all that they do
//! is for one worker to read a few records from when a tenure ends until it is retired.
//!
//! | Module | Is |
//! |---|---|
//! | `host` | How they ask for a step, and wait |
//! | `clock`, `reading`, `witness`, `timekeeping` | When a key expires, a timer is due, and a lease is over |
//! | `batch_size` | How many timers a worker takes at once |
//! | `state` | What one worker's loops share |
//! | `delivery` | From outboxes to indexes |
//! | `checking` | Finding what a store that went back has left out of those |
//! | `consumer`, `timers` | From indexes to whoever receives events, and to timers' workflows |
//! | `backlog` | What waits, for people and their alerts |
//! | `reclaiming` | Having the store drop expired keys |
//! | `recalling` | Freeing the timers that were leased while every clock was ahead |

mod backlog;
mod batch_size;
mod checking;
mod clock;
mod consumer;
mod delivery;
mod host;
mod reading;
mod recalling;
mod reclaiming;
mod state;
mod timekeeping;
mod timers;
mod witness;

pub use self::consumer::{Event, Receive};
pub use self::host::Host;
pub use self::state::Queues;
pub use self::timekeeping::Expired;
