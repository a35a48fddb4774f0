//! What the clients were told, kept for the audit.
//!
//! Each sender fills a page of its own for each stretch of load, so pages need no
//! lock, and the ledger is no more than all of them.

use std::hash::BuildHasher;

use super::Violations;
use crate::job::{Call, Receipt, Reply, Request, Ride, Ticket, Transfer};

/// The line of an id that must have no receipt.
pub(super) const NO_RECEIPT: u32 = 0;
const RESERVED_LINES_MAX: usize = 1 << 28;

pub(crate) struct Page {
    pub(super) number: u16,
    /// For each ticket, the digest of its receipt.
    pub(super) lines: Vec<u32>,
    /// Rides that aborted for lack of funds.
    pub(super) short: Vec<Ride>,
    /// Committed transfers, which leave no receipt.
    pub(super) transfers: Vec<Transfer>,
    pub(crate) violations: Violations,
}

impl Page {
    /// Has room for `lines`, since growing a long page would stall its sender.
    pub(crate) fn new(number: u16, lines: usize) -> Self {
        let (lines, violations) =
            (Vec::with_capacity(lines.min(RESERVED_LINES_MAX)), Violations::default());
        Self { number, lines, short: Vec::new(), transfers: Vec::new(), violations }
    }

    pub(crate) fn issue_ticket(&mut self) -> Ticket {
        self.lines.push(NO_RECEIPT);
        Ticket { page: self.number, line: self.lines.len() as u32 - 1 }
    }

    pub(crate) fn receipt_count(&self) -> u64 {
        self.lines.iter().filter(|line| **line != NO_RECEIPT).count() as u64
    }

    /// Notes a call's final outcome, once.
    pub(crate) fn record(&mut self, call: &Call, reply: &Reply) {
        match (&call.request, call.ticket, reply) {
            (Request::Settle(ride), Some(ticket), Reply::Settled(settled)) => {
                self.lines[ticket.line as usize] = digest(&ride.receipt(settled));
            }
            (Request::Settle(ride), _, Reply::Short) => self.short.push(ride.clone()),
            (Request::Transfer(transfer), _, Reply::Done) => self.transfers.push(*transfer),
            (Request::Order(order), _, Reply::Done) => self.transfers.extend(order.transfers()),
            _ => {}
        }
    }
}

pub(super) fn digest(receipt: &Receipt) -> u32 {
    (foldhash::quality::FixedState::default().hash_one(receipt) as u32).max(NO_RECEIPT + 1)
}
