//! Making and opening an archive, by `archive.json`, which says whose it is.

use std::fs::{self, DirBuilder, Permissions};
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::time::Duration;

use leaseflow_protocol::self_describing::is_default;
use leaseflow_protocol::version::{ClusterVersion, Versions};
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::layout::TIMELINES;
use crate::objects::Archive;
use crate::place::Copies;

const IDENTITY: &str = "archive.json";
/// Rises with any change to what an object holds.
const FORMAT: u32 = 1;
/// The same with a [version](Identity::version), which releases that know only the first would ignore.
const VERSIONED_FORMAT: u32 = 2;
const OTHER_USERS: u32 = 0o007;

/// What an archive says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct Identity {
    /// How far back it keeps things, for whoever starts it again.
    #[serde(skip_serializing_if = "is_default")]
    pub keep_ms: Option<u64>,
    /// Whether a drill made it. A drill writes no other.
    #[serde(skip_serializing_if = "is_default")]
    pub is_drill: bool,
    /// Whether it has had a head, so that to have none is a loss.
    #[serde(skip_serializing_if = "is_default")]
    pub has_head: bool,
    /// Its cluster's. A program that does not speak it may run its code wrongly, or heed no head.
    #[serde(skip_serializing_if = "is_default")]
    pub version: Option<ClusterVersion>,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    format: u32,
    owner: String,
    #[serde(flatten)]
    identity: Identity,
}

impl Archive {
    /// Opens one that exists, whoever owns it.
    pub async fn open(url: &str) -> Result<Self, Error> {
        Self::open_with_patience(url, Duration::ZERO).await
    }

    /// The same, [with patience](Self::with_patience).
    pub async fn open_with_patience(url: &str, patience: Duration) -> Result<Self, Error> {
        let mut archive = Self::connect(url, "").await?.with_patience(patience);
        archive.owner = archive.stored().await?.owner.into();
        Ok(archive)
    }

    /// Opens one that must be `owner`'s.
    pub async fn open_as(url: &str, owner: &str) -> Result<Self, Error> {
        let archive = Self::connect(url, owner).await?;
        archive.check_owner().await.map(|()| archive)
    }

    /// The same, but if there is none, it makes one.
    pub async fn create(url: &str, owner: &str) -> Result<Self, Error> {
        let archive = Self::connect(url, owner).await?;
        archive.create_as(Identity::default()).await.map(|_| archive)
    }

    /// Makes the archive if its place has none. Gives the identity that it then has.
    pub async fn create_as(&self, identity: Identity) -> Result<Identity, Error> {
        if let Some(folder) = self.place.folder.clone() {
            let made = self
                .place
                .threads
                .compute(move || DirBuilder::new().recursive(true).mode(0o700).create(folder));
            let refused = |error| Error::Refused(format!("cannot make {}: {error}", self.url));
            made.await?.map_err(refused)?;
        }
        if self.bytes(IDENTITY.into()).await?.is_none() && self.timelines().await?.is_empty() {
            self.put_first(IDENTITY, self.json(identity)).await?;
        }
        self.identity().await
    }

    /// Keeps a folder's data from all but its user and its group, as far as the file system can.
    pub async fn shut_others_out(&self) -> Result<(), Error> {
        let Some(data) = self.place.folder.as_ref().map(|it| it.join(TIMELINES)) else {
            return Ok(());
        };
        let shut = move || match fs::metadata(&data).map(|it| it.permissions().mode()) {
            Ok(mode) if mode & OTHER_USERS == 0 => Ok(()),
            Ok(mode) => fs::set_permissions(&data, Permissions::from_mode(mode & !OTHER_USERS)),
            Err(_) => DirBuilder::new().mode(0o777 & !OTHER_USERS).create(&data),
        };
        self.place.threads.compute(shut).await.map(drop)
    }

    /// Names the cluster that writes it.
    pub fn owner(&self) -> &str {
        &self.owner
    }

    fn json(&self, identity: Identity) -> Vec<u8> {
        let format = identity.version.map_or(FORMAT, |_| VERSIONED_FORMAT);
        let stored = Stored { format, owner: self.owner.to_string(), identity };
        serde_json::to_vec(&stored).expect("it is plain data")
    }

    async fn stored(&self) -> Result<Stored, Error> {
        let url = &self.url;
        let json = self.bytes(IDENTITY.into()).await?.ok_or_else(|| {
            Error::Refused(format!(
                "{url} has no {IDENTITY}, so it is no archive; check that it is mounted here"
            ))
        })?;
        match serde_json::from_slice(&json) {
            Ok(Stored { identity: Identity { version: Some(version), .. }, .. })
                if version > Versions::own().newest =>
            {
                Err(Error::Refused(format!(
                    "{url} needs a release that speaks cluster version {version}; upgrade this one"
                )))
            }
            Ok(stored @ Stored { format: FORMAT | VERSIONED_FORMAT, .. }) => Ok(stored),
            Ok(_) => Err(Error::Refused(format!(
                "{url} is in another format; use the version of Leaseflow that made it"
            ))),
            Err(_) => Err(Error::Damaged(format!("{url}/{IDENTITY}"))),
        }
    }

    /// Fails unless its owner's archive is there now.
    pub async fn identity(&self) -> Result<Identity, Error> {
        match self.stored().await? {
            Stored { owner, identity, .. } if owner == *self.owner => Ok(identity),
            _ => Err(Error::Refused(format!(
                "{} is another cluster's archive; give each cluster its own",
                self.url
            ))),
        }
    }

    pub(crate) async fn check_owner(&self) -> Result<(), Error> {
        self.identity().await.map(drop)
    }

    /// Makes the place its owner's archive, unless it is another's.
    pub async fn adopt(&self) -> Result<(), Error> {
        self.put_first(IDENTITY, self.json(Identity::default())).await?;
        self.check_owner().await
    }

    /// Replaces it, if its owner's archive is there.
    pub async fn change_identity(&self, identity: Identity) -> Result<(), Error> {
        let (Some(folder), json) = (self.place.folder.clone(), self.json(identity.clone())) else {
            self.check_owner().await?;
            return self.put_identity(identity).await;
        };
        // If the folder is unmounted at any step, what is below its mount point is not made an archive.
        let draft = format!("{IDENTITY}.{:x}", RandomState::new().hash_one(0));
        self.check_owner().await?;
        self.place
            .threads
            .aside(self.place.clone().put(draft.as_str().into(), json, Copies::One))
            .await??;
        self.check_owner().await?;
        let renamed = self
            .place
            .threads
            .compute(move || fs::rename(folder.join(draft), folder.join(IDENTITY)))
            .await?;
        renamed.map_err(|error| Error::Unavailable(format!("{}: {error}", self.url)))
    }

    /// Replaces it, whatever is there. The caller must have seen that this is its archive.
    pub async fn put_identity(&self, identity: Identity) -> Result<(), Error> {
        self.place
            .threads
            .aside(self.place.clone().put(IDENTITY.into(), self.json(identity), Copies::One))
            .await?
    }
}
