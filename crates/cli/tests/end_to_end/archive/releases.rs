//! A standby that runs an earlier release than its primary.

use leaseflow_cluster::{Cluster, Spec};
use leaseflow_harness::Ports;
use leaseflow_protocol::version::ClusterVersion;

use super::lab::Lab;
use crate::backup::beside;
use crate::harness::{Api, BINARY};

#[tokio::test]
async fn no_worker_of_an_earlier_release_opens_an_archive() {
    let (lab, ports) = (Lab::archived().await, Ports::reserve(Spec::port_count(1, 1)).unwrap());
    // Releases that know of no versions open only the first format.
    let identity = std::fs::read_to_string(lab.place.path("archive/archive.json")).unwrap();
    assert!(identity.contains(r#""format":2"#), "{identity}");
    let flags = vec![format!("--newest-version={}", ClusterVersion::OLDEST_SERVED)];
    let spec = Spec::new(BINARY, lab.place.path("standby"), 1, 1, ports.base());
    let spec = Spec { store_flags: flags.clone(), worker_flags: flags, ..spec };
    let cluster = Cluster::up(&spec).await.unwrap().down_on_drop();
    let earlier = Api::new(cluster.worker_urls().remove(0));
    beside(&earlier, &["standby", "follow", &lab.url]).await.fails_saying("upgrade this one");
}
