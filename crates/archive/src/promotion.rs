//! The objects that standbys write, and those by which their primary shows its guard.
//!
//! | Beside `archive.json` | Has |
//! |---|---|
//! | `promoted` | The name of the standby that has claimed the owner's place |
//! | `standbys/CLUSTER` | A standby's seat, which tells it from its copies |
//! | `standbys/probe` | Nothing. It shows that an object can be created only once. |
//! | `standbys/consents/STANDBY/WHAT` | Nothing. An operator has given that standby this [`Consent`]. |
//! | `standbys/guard-request` | A number that every standby which wants a guard keeps changing |
//! | `guard/held/NUMBER`, `guard/lifted/NUMBER` | Nothing. The highest of each are the [`Marks`]. |

use bytes::Bytes;
use leaseflow_protocol::guard::Marks;
use leaseflow_protocol::standby::{Consent, OUTRUN};
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::error::Error;
use crate::objects::Archive;

const PROMOTED: &str = "promoted";
const PROBE: &str = "standbys/probe";
const GUARD_REQUEST: &str = "standbys/guard-request";
const HELD: &str = "guard/held";
const LIFTED: &str = "guard/lifted";
const CONSENTS: [(Consent, &str); 2] =
    [(Consent::DataLoss, "data-loss"), (Consent::PrimaryIsStopped, "primary-is-stopped")];

fn seat_of(cluster: &str) -> Path {
    Path::from_iter(["standbys", cluster])
}

impl Archive {
    /// Names the standby that takes the owner's place, if any does.
    pub async fn promoted(&self) -> Result<Option<Bytes>, Error> {
        // A folder that is not mounted seems to have no claim.
        self.check_is_mounted().await?;
        let promoted = self.bytes(PROMOTED.into()).await?;
        self.check_is_mounted().await.map(|()| promoted)
    }

    /// When that claim was written, by the clock of the archive's server.
    pub async fn claimed_ms(&self) -> Result<Option<u64>, Error> {
        let store = self.store.clone();
        match self.place.threads.aside(async move { store.head(&PROMOTED.into()).await }).await? {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(found?.last_modified.timestamp_millis().try_into().ok()),
        }
    }

    /// Whether that is `standby`. Fails if it is another.
    pub async fn is_claimed_by(&self, standby: &str) -> Result<bool, Error> {
        match self.promoted().await? {
            Some(promoted) if promoted != standby => Err(Error::Refused(OUTRUN.to_owned())),
            promoted => Ok(promoted.is_some()),
        }
    }

    /// Has the owner stop for good. Only the first standby to ask succeeds.
    pub async fn promote(&self, standby: &str) -> Result<(), Error> {
        self.check_creates_once().await?;
        self.put_first(PROMOTED, standby.into()).await?;
        self.is_claimed_by(standby).await.map(drop)
    }

    /// Refuses a server that ignores a put's condition, where two standbys could both be promoted.
    pub async fn check_creates_once(&self) -> Result<(), Error> {
        let effect = "two standbys could be promoted; use one that has conditional puts, or restore \
                      the archive into a new cluster";
        self.probe(PROBE, effect).await
    }

    /// What the standby with this cluster id, or a copy of it, last wrote.
    pub async fn seat(&self, cluster: &str) -> Result<Option<Bytes>, Error> {
        self.bytes(seat_of(cluster)).await
    }

    /// Replaces that.
    pub async fn put_seat(&self, cluster: &str, entry: String) -> Result<(), Error> {
        self.put_plain(seat_of(cluster), entry).await
    }

    /// The most that an operator has allowed the promotion of `standby`.
    pub async fn consent(&self, standby: &str) -> Result<Consent, Error> {
        let names = self.names_in(Path::from_iter(["standbys", "consents", standby])).await?;
        let given = CONSENTS.iter().filter(|(_, name)| names.iter().any(|it| it == name));
        Ok(given.map(|(consent, _)| *consent).max().unwrap_or_default())
    }

    /// Raises that.
    pub async fn put_consent(&self, standby: &str, consent: Consent) -> Result<(), Error> {
        let Some((_, name)) = CONSENTS.iter().find(|it| it.0 == consent) else { return Ok(()) };
        self.put_plain(Path::from_iter(["standbys", "consents", standby, name]), String::new())
            .await
    }

    /// What a standby that wants a guard last wrote.
    pub async fn guard_request(&self) -> Result<Option<Bytes>, Error> {
        self.bytes(GUARD_REQUEST.into()).await
    }

    /// Replaces that, given a new random number.
    pub async fn request_guard(&self, nonce: u64) -> Result<(), Error> {
        self.put_plain(GUARD_REQUEST.into(), nonce.to_string()).await
    }

    /// Deletes it. A standby that still wants a guard soon asks again.
    pub async fn withdraw_guard_request(&self) -> Result<(), Error> {
        self.delete_at(GUARD_REQUEST.into()).await
    }

    /// What the owner has said of its guards.
    pub async fn guard_marks(&self) -> Result<Marks, Error> {
        let last = async |folder: &str| {
            Ok::<_, Error>(self.numbers_in(folder.into()).await?.pop().unwrap_or(0))
        };
        let (held, lifted) = (last(HELD).await?, last(LIFTED).await?);
        self.check_is_mounted().await.map(|()| Marks { held, lifted })
    }

    /// Says that every tenure of the owner has heard of this guard.
    pub async fn mark_guard(&self, number: u64) -> Result<(), Error> {
        self.put_plain(format!("{HELD}/{number}").into(), String::new()).await
    }

    /// Says that no standby may count on this guard, or on any that the archive has.
    pub async fn mark_lifted(&self, number: u64) -> Result<(), Error> {
        let number = number.max(self.guard_marks().await?.latest());
        self.put_plain(format!("{LIFTED}/{number}").into(), String::new()).await
    }

    /// The same, and gives whether the owner may now end the guard. It may not if a standby has
    /// claimed the archive, since that one may be counting on it.
    pub async fn lift_guard(&self, number: u64) -> Result<bool, Error> {
        if self.promoted().await?.is_some() {
            return Ok(false);
        }
        self.mark_lifted(number).await?;
        // A standby reads the marks after its claim, so one of the two sees what the other wrote.
        Ok(self.promoted().await?.is_none())
    }

    pub(crate) async fn put_plain(&self, path: Path, entry: String) -> Result<(), Error> {
        self.check_owner().await?;
        let store = self.store.clone();
        Ok(self
            .place
            .threads
            .aside(async move { store.put(&path, entry.into()).await })
            .await?
            .map(drop)?)
    }
}
