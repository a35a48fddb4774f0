//! Saving a cluster's data, so that any number of new clusters can start from it.
//!
//! This is for benchmarks, and is no backup: only the same version can read an image. It has a
//! folder for each store node, and the cluster's id, which is written last.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result};

use crate::{Cluster, Node, Role};

const ID_FILE: &str = "cluster-id";

impl Cluster {
    /// Whether `image` has been saved, and is whole.
    pub fn has_image(image: &Path) -> bool {
        image.join(ID_FILE).exists()
    }

    /// Stops the cluster, copies its data to `image`, and starts it again.
    pub async fn save_image(&self, image: &Path) -> Result<()> {
        let mut words = self.nodes.iter().flat_map(|node| &node.command);
        let id = words.find(|word| *word == "--cluster-id").and(words.next());
        let id = id.context("only a cluster on the built-in store has an image")?;
        self.down()?;
        let save = || {
            for node in self.with_role(Role::Store) {
                copy_folder(&node.dir, &image.join(&node.name))?;
            }
            fs::write(image.join(ID_FILE), id)
        };
        save().with_context(|| format!("cannot write {}; remove it", image.display()))?;
        for node in self.nodes.iter().rev() {
            node.start().await?;
        }
        self.wait_until_ready().await
    }
}

pub(crate) fn cluster_id(image: &Path) -> Result<String> {
    fs::read_to_string(image.join(ID_FILE))
        .with_context(|| format!("cannot read {}", image.display()))
}

pub(crate) fn restore(image: &Path, node: &Node) -> Result<()> {
    copy_folder(&image.join(&node.name), &node.dir)
        .with_context(|| format!("cannot copy {} from {}", node.name, image.display()))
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
