//! Kestrel's job, in terms that belong to no system under test.
//!
//! Accounts and requests are numbers here. [`Names`] spells them for a system,
//! and reads them back from its books.

mod names;
mod population;
mod request;

pub(crate) use self::names::{Names, Ticket};
pub(crate) use self::population::{Account, CITY_COUNT, Kind, Population, zipf_weights};
pub(crate) use self::request::{
    Call, DISCOUNT_CENTS, Order, Receipt, Reply, Request, Ride, Settled, Statement, Transfer,
    fee_percent,
};
