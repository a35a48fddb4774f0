//! The file that keeps a node's placement map.
//!
//! One that is missing or damaged counts as empty: the other nodes soon fill it again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use leaseflow_protocol::compat::{decode_stamped, stamped};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_store::parts::{Fault, PlacementMap, sync_directory, v19};

use crate::seal;

const NAME: &str = "chart";

pub(super) fn read(data: &Path) -> io::Result<PlacementMap> {
    match fs::read(data.join(NAME)) {
        Ok(bytes) => Ok(open(&bytes).unwrap_or_default()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(PlacementMap::default()),
        Err(error) => Err(Fault::of_read(data.join(NAME).display(), &error).into()),
    }
}

fn open(sealed: &[u8]) -> Option<PlacementMap> {
    let body = seal::body_of(sealed)?;
    let read = decode_stamped::<v19::PlacementMap, _>(&body, ClusterVersion::NEWEST);
    read.ok().map(|(_, placement)| placement)
}

pub(super) fn write(data: &Path, placement: &PlacementMap) -> io::Result<()> {
    let draft = data.join(NAME).with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&seal::close(&stamped(ClusterVersion::BASE, placement)))?;
    file.sync_all()?;
    fs::rename(&draft, data.join(NAME))?;
    sync_directory(data)
}
