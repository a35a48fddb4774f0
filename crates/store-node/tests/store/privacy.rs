//! Other users of a node's machine.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use leaseflow_store_node::Node;

use crate::cluster::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn they_can_read_neither_the_data_nor_the_marker() {
    let cluster = Cluster::up(1, |_| ()).await;
    for path in [cluster.directory(0).join("data"), cluster.configs[0].marker_path().unwrap()] {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_one_put_in_the_markers_place_is_not_followed() {
    let cluster = Cluster::plan(1, |_| ());
    let (config, victim) = (&cluster.configs[0], cluster.scratch.path().join("victim"));
    fs::write(&victim, "precious").unwrap();
    symlink(&victim, config.marker_path().unwrap()).unwrap();
    let error = Node::create(config).unwrap_err().to_string();
    assert!(error.contains("another user"), "{error}");
}
