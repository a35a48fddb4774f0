//! The objects that standbys write.
//!
//! | Beside `archive.json` | Has |
//! |---|---|
//! | `promoted` | The name of the standby that has claimed the owner's place |
//! | `standbys/CLUSTER` | A standby's seat, which tells it from its copies |
//! | `standbys/probe` | Nothing. It shows that an object can be created only once. |

use bytes::Bytes;
use leaseflow_protocol::standby::OUTRUN;
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::error::Error;
use crate::objects::Archive;

const PROMOTED: &str = "promoted";
const PROBE: &str = "standbys/probe";

fn seat_of(cluster: &str) -> Path {
    Path::from_iter(["standbys", cluster])
}

impl Archive {
    /// Names the standby that takes the owner's place, if any does.
    pub async fn promoted(&self) -> Result<Option<Bytes>, Error> {
        self.bytes(PROMOTED.into()).await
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
        self.check_owner().await?;
        for _ in 0..2 {
            if !self.put_first(PROBE, Vec::new()).await? {
                return Ok(());
            }
        }
        Err(Error::Refused(format!(
            "the server of {} ignores If-None-Match, so two standbys could be promoted; use one \
             that has conditional puts, or restore the archive into a new cluster",
            self.url
        )))
    }

    /// What the standby with this cluster id, or a copy of it, last wrote.
    pub async fn seat(&self, cluster: &str) -> Result<Option<Bytes>, Error> {
        self.bytes(seat_of(cluster)).await
    }

    /// Replaces that.
    pub async fn put_seat(&self, cluster: &str, entry: String) -> Result<(), Error> {
        self.check_owner().await?;
        let (store, path) = (self.store.clone(), seat_of(cluster));
        Ok(self
            .place
            .threads
            .aside(async move { store.put(&path, entry.into()).await })
            .await?
            .map(drop)?)
    }
}
