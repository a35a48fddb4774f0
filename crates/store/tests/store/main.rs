//! Real nodes, with real disks and sockets, in this process.

mod cluster;
mod disks;
mod forgetting;
mod operation;
mod privacy;
mod replication;

mod replicated {
    async fn open() -> (leaseflow_store::Client, crate::cluster::Cluster) {
        let cluster = crate::cluster::Cluster::up(3, |_| ()).await;
        (cluster.client().await, cluster)
    }

    leaseflow_contract::tests!(open);
}

mod embedded {
    async fn open() -> (leaseflow_store::Embedded, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        (leaseflow_store::Embedded::open(directory.path()).await.unwrap(), directory)
    }

    leaseflow_contract::tests!(open);
}
