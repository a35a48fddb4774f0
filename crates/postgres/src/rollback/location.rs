//! Where a worker found one shard, and whether that is where an earlier worker did.
//!
//! Nothing here is certain, since names change and copies share all their bytes. So each question says
//! which way it errs. What follows from the answers is for [`topology`](crate::rollback::topology) to decide.

use crate::Error;
use crate::binding::{Binding, start_in, tables_in};
use crate::database::Database;
use crate::session::Session;

const SERVER: &str = "select concat_ws(':', inet_server_addr(), inet_server_port()), \
    has_function_privilege('pg_control_system()', 'execute')";
const SYSTEM: &str = "select system_identifier::text from pg_control_system()";

/// One shard, as one worker found it.
pub(crate) struct Location {
    pub life: String,
    /// PostgreSQL's system identifier, which standbys and copies of disks share. Empty if the user may not ask.
    pub system: String,
    /// What the name of the server that answered stood for.
    pub primary: String,
    /// That server's own idea of its address, since one gateway may stand for many servers.
    pub backend: String,
    /// One for each server in the URL.
    pub addresses: Vec<String>,
}

impl Location {
    pub(crate) async fn of(
        database: &Database,
        binding: &Binding,
        session: &mut Session,
    ) -> Result<Self, Error> {
        let (server, mut system) = (session.call_for_row(SERVER, &[]).await?, String::new());
        if server.try_get(1)? {
            system = session.call_for_row(SYSTEM, &[]).await?.try_get(0)?;
        }
        Ok(Self {
            life: binding.life.name.clone(),
            system,
            primary: database.address_at(session.endpoint.address),
            backend: server.try_get(0)?,
            addresses: database.addresses(),
        })
    }

    /// A standby that was split off is a copy, so one address in common is not enough.
    pub(crate) fn is_at(&self, known: &Self) -> bool {
        self.life == known.life
            || self.primary == known.primary && self.backend == known.backend
            || 2 * known.addresses_in_common(self) > known.addresses.len()
    }

    /// Errs the other way, since a live shard that is taken for a copy has no protection.
    pub(crate) fn may_be(&self, known: &Self) -> bool {
        let is_near = self.is_at(known)
            || self.addresses_in_common(known) > 0
            || known.addresses.contains(&self.primary)
            || self.addresses.contains(&known.primary)
            || self.has_tables_of(known) && known.has_server(&self.backend);
        is_near && self.has_system_of(known) != Some(false)
    }

    /// With no system identifier, a dump on other servers cannot be told from one on the same, once they
    /// have restarted.
    pub(crate) fn may_be_made_anew(&self, known: &Self) -> bool {
        let is_kept = self.has_tables_of(known) || start_in(&self.life) == start_in(&known.life);
        !self.has_system_of(known).unwrap_or(is_kept)
    }

    /// Failovers and copies of disks keep them, and a dump does not.
    pub(crate) fn has_tables_of(&self, known: &Self) -> bool {
        tables_in(&self.life) == tables_in(&known.life)
    }

    fn has_system_of(&self, known: &Self) -> Option<bool> {
        (!self.system.is_empty() && !known.system.is_empty()).then(|| self.system == known.system)
    }

    /// A server knows its own address, by whatever name or tunnel it is reached.
    fn has_server(&self, backend: &str) -> bool {
        let mut servers = self.addresses.iter().filter_map(|address| address.split_once('/'));
        !backend.is_empty()
            && (self.backend == backend
                || servers.any(|(server, _database)| server.replace(['[', ']'], "") == backend))
    }

    fn addresses_in_common(&self, other: &Self) -> usize {
        self.addresses.iter().filter(|address| other.addresses.contains(address)).count()
    }
}
