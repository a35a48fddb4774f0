//! Saving a cluster's data, so that any number of new clusters can start from it.
//!
//! This is for benchmarks, and is no backup: only the same version can read an image. It has a
//! folder for each store node, and the cluster's id, which is written last.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use leaseflow_cluster::{Cluster, Role, Spec};

const ID_FILE: &str = "cluster-id";

/// Whether `image` has been saved, and is whole.
pub(super) fn exists(image: &Path) -> bool {
    image.join(ID_FILE).exists()
}

/// Stops the cluster, copies its data to `image`, and starts it again.
pub(super) async fn save(cluster: &Cluster, image: &Path) -> Result<()> {
    let mut words = cluster.nodes().iter().flat_map(|node| &node.command);
    let id = words.find(|word| *word == "--cluster-id").and(words.next());
    let id = id.context("only a cluster on the built-in store has an image")?;
    cluster.down()?;
    let save = || {
        for node in cluster.with_role(Role::Store) {
            copy_folder(&node.dir, &image.join(&node.name))?;
        }
        fs::write(image.join(ID_FILE), id)
    };
    save().with_context(|| format!("cannot write {}; remove it", image.display()))?;
    for node in cluster.nodes().iter().rev() {
        node.start().await?;
    }
    cluster.wait_until_ready().await
}

/// Copies its data to where the store nodes of `spec` will look for it, and gives its cluster's id.
pub(super) fn restore(image: &Path, spec: &Spec) -> Result<String> {
    let restore = || {
        for name in (0..spec.stores).map(|index| format!("store-{index}")) {
            copy_folder(&image.join(&name), &spec.dir.join(&name))?;
        }
        fs::read_to_string(image.join(ID_FILE))
    };
    restore().with_context(|| format!("cannot copy {}", image.display()))
}

/// Fails if `to` exists.
fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    to.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            copy_folder(&from, &to)?;
        } else if !is_immutable(&from) || fs::hard_link(&from, &to).is_err() {
            fs::copy(&from, &to)?;
            // Or it would be written out in the middle of what is measured.
            File::open(&to)?.sync_all()?;
        }
    }
    Ok(())
}

/// RocksDB never changes a table's file, and they are nearly all of the bytes.
fn is_immutable(file: &Path) -> bool {
    file.extension().is_some_and(|extension| extension == "sst")
}
