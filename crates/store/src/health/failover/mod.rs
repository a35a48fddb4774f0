//! Replacing a leader early: one whose process is seen to be gone, or one that is impaired.
//!
//! Both only start an ordinary election, with its pre-vote. So a mistake costs no
//! right answer, and replicas that still hear their leader turn the candidate down.
//!
//! An impaired leader is not asked to hand over, since its network is what has failed. Once a
//! quorum of its followers agree, they stop taking its entries, and so it is as good as gone.
//! Only if they are no quorum without it, and it is clients that it fails, do they ask.

pub(crate) mod backoff;
mod hand_back;
mod hold_down;
mod partial_cuts;
mod replace;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;

use self::hold_down::HoldDown;
use crate::consensus::{Leadership, Vote};

#[derive(Default)]
pub(crate) struct Failover {
    seeking_leader: tokio::sync::Mutex<()>,
    pub ignored_leader: Arc<Mutex<Option<Vote>>>,
    /// When it last had a leader.
    led_at: Mutex<Option<tokio::time::Instant>>,
    hold_down: Mutex<HoldDown>,
    /// Whether it is this replica's turn to be handed its group back.
    pub has_turn: AtomicBool,
    /// The last leadership that it tried to hand over, and when.
    pub offered: Mutex<Option<(Leadership, tokio::time::Instant)>>,
}
