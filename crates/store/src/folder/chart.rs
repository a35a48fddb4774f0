//! The file that keeps a node's chart.
//!
//! One that cannot be read counts as empty: the other nodes soon fill it again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use super::{seal, sync_directory};
use crate::chart::Chart;

const NAME: &str = "chart";

pub(super) fn read(data: &Path) -> Chart {
    fs::read(data.join(NAME)).ok().and_then(|bytes| seal::open(&bytes)).unwrap_or_default()
}

pub(super) fn write(data: &Path, chart: &Chart) -> io::Result<()> {
    let draft = data.join(NAME).with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&seal::close(chart))?;
    file.sync_all()?;
    fs::rename(&draft, data.join(NAME))?;
    sync_directory(data)
}
