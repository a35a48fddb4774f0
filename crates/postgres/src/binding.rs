//! Tying a connection to one life of its shard, and so to one [`Incarnation`].
//!
//! A connection is checked when it is made. Tables can be restored beneath it, so each call checks
//! again before it writes, in `sql/shard.sql`, and before its reply is believed.
//!
//! A shard that was not restored keeps its life, and so would go on serving the old incarnation.
//! There it is the next one's succession that ends the binding.

use leaseflow_protocol::store::Incarnation;
use tokio::sync::watch;
use tokio_postgres::Row;

use crate::Error;

/// A dump has neither the ids of its database and tables, nor those of the transactions that wrote it.
pub(crate) const LIFE: &str = "select concat_ws(' ', extract(epoch from pg_postmaster_start_time()), \
    (select oid from pg_database where datname = current_database()), shard.tableoid, shard.xmin) \
    as name, incarnation, life, sealed_through, retired_through \
    from leaseflow.shard, leaseflow.succession";

/// A shard's life, and how far the last succession has got there.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Life {
    pub name: String,
    pub sealed_by: Option<String>,
    /// The name that it had when `sealed_through` last rose.
    pub sealed_as: Option<String>,
    pub sealed_through: i64,
    pub retired_through: i64,
}

impl Life {
    pub(crate) fn decode(row: &Row) -> Result<Self, Error> {
        Ok(Self {
            name: row.try_get("name")?,
            sealed_by: row.try_get("incarnation")?,
            sealed_as: row.try_get("life")?,
            sealed_through: row.try_get("sealed_through")?,
            retired_through: row.try_get("retired_through")?,
        })
    }

    fn is_sealed_by(&self, incarnation: Incarnation) -> bool {
        self.sealed_by.as_ref().is_some_and(|name| *name == incarnation.to_string())
    }
}

/// Ties one shard's connections to an incarnation.
#[derive(Clone)]
pub(crate) struct Binding {
    pub incarnation: Incarnation,
    /// As it was found.
    pub life: Life,
    /// All the shards share it.
    pub is_superseded: watch::Sender<bool>,
}

impl Binding {
    /// Takes what [`LIFE`] gave. Only this incarnation's own succession may have changed that.
    pub(crate) fn check(&self, row: &Row) -> Result<(), Error> {
        let life = Life::decode(row)?;
        if life.name != self.life.name || life != self.life && !life.is_sealed_by(self.incarnation)
        {
            self.is_superseded.send_replace(true);
        }
        self.check_is_current()
    }

    /// Fails once any shard has shown another incarnation.
    pub(crate) fn check_is_current(&self) -> Result<(), Error> {
        if *self.is_superseded.borrow() {
            let reason = "the store has failed over, restarted or been restored";
            return Err(Error::Unavailable(reason.to_owned()));
        }
        Ok(())
    }
}

/// The part of a life's name that stands for its server's run.
pub(crate) fn start_in(life: &str) -> Option<&str> {
    life.split_once(' ').map(|(started_at, _tables)| started_at)
}

/// The part of a life's name that stands for its copy of the tables.
pub(crate) fn tables_in(life: &str) -> Option<&str> {
    life.split_once(' ').map(|(_started_at, tables)| tables)
}
