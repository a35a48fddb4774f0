//! Keeping a shard from being used with another copy of some other shard than the one it knows.
//!
//! A drill that names one live shard by mistake looks just like a restore of the rest to other
//! servers, and so do workers that were left with a replaced shard. Only an operator can say which.
//!
//! So each shard remembers the *topologies* that workers have joined with: every shard's life, and
//! where it was reached. A shard that is not where it remembers itself is a copy, and has no say. Of
//! the others, those that remember the latest topology must find every shard where they left it, and
//! so must any that is not from a dump, unless it is known to have missed one:
//!
//! | Since then | Who has a say | Outcome |
//! |---|---|---|
//! | Failovers, restarts, restores in place | All | Nothing has moved |
//! | New names for the same servers | All | Nothing has moved |
//! | Every shard was copied elsewhere | None | A cluster of its own |
//! | Some were copied elsewhere | The rest | Refused, unless an operator confirms it |
//!
//! The code that confirms it is a digest of what the worker found, so it is good for nothing else.

use std::collections::BTreeMap;

use leaseflow_protocol::store::Incarnation;
use tokio_postgres::Row;
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;
use crate::binding::Binding;
use crate::database::Database;
use crate::error::in_shard;
use crate::rollback::location::Location;

/// A row of `leaseflow.topologies`.
struct Topology {
    generation: i64,
    incarnation: String,
    retired_through: i64,
    locations: Vec<Location>,
}

impl Topology {
    fn decode(row: &Row, shards: usize) -> Result<Self, Error> {
        let column = |name| -> Result<Vec<String>, Error> {
            let column = Some(row.try_get(name)?).filter(|all: &Vec<_>| all.len() == shards);
            column.ok_or_else(|| Error::malformed("a shard's list of the others"))
        };
        let (lives, systems) = (column("lives")?, column("systems")?);
        let (primaries, addresses) = (column("primaries")?, column("addresses")?);
        let backends = column("backends")?;
        let location = |shard: usize| Location {
            life: lives[shard].clone(),
            system: systems[shard].clone(),
            primary: primaries[shard].clone(),
            backend: backends[shard].clone(),
            addresses: addresses[shard].split('\n').map(String::from).collect(),
        };
        Ok(Self {
            generation: row.try_get("generation")?,
            incarnation: row.try_get("incarnation")?,
            retired_through: row.try_get("retired_through")?,
            locations: (0..shards).map(location).collect(),
        })
    }
}

/// Where a worker finds the shards, and what each of them remembers.
pub(crate) struct Survey<'a> {
    databases: &'a [Database],
    bindings: &'a [Binding],
    /// The incarnation that served this worker, if it was running.
    predecessor: Option<String>,
    locations: Vec<Location>,
    memories: Vec<Vec<Topology>>,
}

impl<'a> Survey<'a> {
    /// Writes nothing.
    pub(crate) async fn of(
        databases: &'a [Database],
        bindings: &'a [Binding],
        predecessor: Option<Incarnation>,
    ) -> Result<Self, Error> {
        let predecessor = predecessor.map(|incarnation| incarnation.to_string());
        let mut survey =
            Self { databases, bindings, predecessor, locations: Vec::new(), memories: Vec::new() };
        for (index, (database, binding)) in (0..).zip(databases.iter().zip(bindings)) {
            survey.add(database, binding).await.map_err(in_shard(index))?;
        }
        Ok(survey)
    }

    async fn add(&mut self, database: &Database, binding: &Binding) -> Result<(), Error> {
        let mut session = database.connect_bound(binding).await?;
        let sql = "select * from leaseflow.topologies where generation >= 0";
        let rows = session.call(sql, &[]).await?;
        let memory = rows.iter().map(|row| Topology::decode(row, self.databases.len()));
        self.memories.push(memory.collect::<Result<_, _>>()?);
        self.locations.push(Location::of(database, binding, &mut session).await?);
        Ok(())
    }

    /// What an operator gives to have these shards used together. It changes once they have been.
    pub(crate) fn code(&self) -> String {
        let found = (self.bindings[0].incarnation.0, self.last_generation());
        format!("{:016x}", xxh3_64(format!("{found:?}").as_bytes()))
    }

    /// Fails if a shard that may be in use knows some other shard at other servers.
    ///
    /// A name may mean other servers on a drill's machine. A running worker has been served at these
    /// names, so it follows them to servers that were made anew, but not to a shard that never served it.
    pub(crate) fn check_none_has_moved(&self) -> Result<(), Error> {
        let last = self.originals().map(|shard| self.generation(shard)).max();
        let has_a_say =
            |shard: &usize| Some(self.generation(*shard)) == last || self.may_be_current(*shard);
        for original in self.originals().filter(has_a_say) {
            let follows_names = self.predecessor.is_some()
                && (self.served_at(original).is_some() || !self.may_be_current(original));
            for (index, location) in self.locations.iter().enumerate() {
                let known: Vec<_> =
                    self.latest(original).map(|all| &all.locations[index]).collect();
                let is_still = |known: &&Location| {
                    location.is_at(known) && (follows_names || !location.may_be_made_anew(known))
                };
                if !known.iter().chain(&self.aliases(original, index)).any(is_still) {
                    let (was, advice) = (known[0].addresses.join(", "), self.advice());
                    return Err(in_shard(index as u16)(Error::Refused(format!(
                        "it is not the one that was last used, at {was}, and shard {original} may be \
                         a live one, which this worker would take over; {advice}"
                    ))));
                }
            }
        }
        Ok(())
    }

    /// A shard may be restored to other servers while the old ones run on, even under the same names.
    /// Workers that are left with those would take the other shards back, and serve all that was lost.
    ///
    /// A succession retires tenures only once it has sealed them at every shard. So if a shard has
    /// missed one, though it is in the same life as at its own last, a copy of it was sealed instead.
    /// That counts only if the shard that saw it had been used with this life before. Otherwise it was
    /// itself restored, from a history that this life had no part in.
    pub(crate) fn check_none_is_replaced(&self) -> Result<(), Error> {
        for (index, Binding { life, .. }) in self.bindings.iter().enumerate() {
            let has_gone_on = |original: usize| {
                let memory = self.memories[original].iter();
                let together = memory.filter(|known| known.locations[index].life == life.name);
                let then = together.map(|known| known.retired_through).max();
                let now = self.bindings[original].life.retired_through;
                life.sealed_through < now && then.is_some_and(|then| then < now)
            };
            if life.sealed_as.as_ref() == Some(&life.name) && self.originals().any(has_gone_on) {
                return Err(in_shard(index as u16)(Error::Unavailable(format!(
                    "the other shards have gone on with a copy of it; give that copy's URL, or {}",
                    self.advice()
                ))));
            }
        }
        Ok(())
    }

    /// Has every shard remember this topology. Once one does, no worker needs the code.
    pub(crate) async fn record(&self) -> Result<(), Error> {
        let (last, own) = (self.last_generation(), self.bindings[0].incarnation.to_string());
        let mut latest = self.memories.iter().flatten().filter(|known| known.generation == last);
        let generation = last + i64::from(latest.any(|known| known.incarnation != own));
        let column =
            |field: fn(&Location) -> String| Vec::from_iter(self.locations.iter().map(field));
        let lives = column(|location| location.life.clone());
        let systems = column(|location| location.system.clone());
        let primaries = column(|location| location.primary.clone());
        let backends = column(|location| location.backend.clone());
        let addresses = column(|location| location.addresses.join("\n"));
        for (index, (database, binding)) in (0..).zip(self.databases.iter().zip(self.bindings)) {
            let joining = async {
                let sql = "call leaseflow.join_with($1, $2, $3, $4, $5, $6, $7)";
                let retired = binding.life.retired_through;
                let mut session = database.connect_bound(binding).await?;
                session
                    .call(
                        sql,
                        &[
                            &generation,
                            &retired,
                            &lives,
                            &systems,
                            &primaries,
                            &backends,
                            &addresses,
                        ],
                    )
                    .await
            };
            joining.await.map_err(in_shard(index))?;
        }
        Ok(())
    }

    fn advice(&self) -> String {
        format!(
            "for a drill, name copies of all the shards, and pass --drill. Only if the live cluster is \
             to use these very URLs from now on, stop its other workers and start one with --confirm-shards {}",
            self.code()
        )
    }

    /// The shards that may be where they remember themselves, or are the only ones not from dumps.
    fn originals(&self) -> impl Iterator<Item = usize> {
        (0..self.locations.len()).filter(|&shard| {
            self.latest(shard).any(|known| {
                let (location, was) = (&self.locations[shard], &known.locations[shard]);
                let mut all = self.locations.iter().zip(&known.locations);
                location.may_be(was)
                    || self.predecessor.is_some() && location.is_at(was)
                    || location.has_tables_of(was) && !all.all(|(now, was)| now.has_tables_of(was))
            })
        })
    }

    /// A live shard that has restarted looks like one that was restored from an older disk, so another
    /// shard's generation may be higher and yet of another history. It is of the same one if it has this
    /// very life, as when a worker died before it told this shard of a topology that it told another.
    fn may_be_current(&self, shard: usize) -> bool {
        let (location, generation) = (&self.locations[shard], self.generation(shard));
        let is_later = |known: &Topology| {
            known.locations[shard].life == location.life && Some(known.generation) > generation
        };
        self.latest(shard).any(|known| location.has_tables_of(&known.locations[shard]))
            && !self.memories.iter().flatten().any(is_later)
    }

    /// The generation in which `shard` served this worker, if it remembers that.
    fn served_at(&self, shard: usize) -> Option<i64> {
        let is_own = |known: &&Topology| Some(&known.incarnation) == self.predecessor.as_ref();
        self.memories[shard].iter().filter(is_own).map(|known| known.generation).max()
    }

    /// Where `original` has known `shard` since it served this worker, or nothing if that has moved.
    /// Workers that know it by other names may have been alone in joining since.
    fn aliases(&self, original: usize, shard: usize) -> Vec<&Location> {
        let Some(served_at) = self.served_at(original) else { return Vec::new() };
        let mut generations = BTreeMap::<_, Vec<_>>::new();
        for known in self.memories[original].iter().filter(|known| known.generation >= served_at) {
            generations.entry(known.generation).or_default().push(&known.locations[shard]);
        }
        let mut aliases = Vec::<&Location>::new();
        for locations in generations.into_values() {
            let has_stayed =
                |location: &&Location| aliases.iter().any(|known| location.is_at(known));
            if !aliases.is_empty() && !locations.iter().any(has_stayed) {
                return Vec::new();
            }
            aliases.extend(locations);
        }
        aliases
    }

    fn generation(&self, shard: usize) -> Option<i64> {
        self.memories[shard].iter().map(|known| known.generation).max()
    }

    /// There are several if workers know the servers by different names.
    fn latest(&self, shard: usize) -> impl Iterator<Item = &Topology> {
        let last = self.generation(shard);
        self.memories[shard].iter().filter(move |known| Some(known.generation) == last)
    }

    fn last_generation(&self) -> i64 {
        self.memories.iter().flatten().map(|known| known.generation).max().unwrap_or_default()
    }
}
