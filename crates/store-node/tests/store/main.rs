//! Real nodes, with real disks and sockets, in this process.

mod cluster;
mod disks;
mod forgetting;
mod operation;
mod privacy;
mod replication;
mod spreading;
mod tombstones;

mod replicated {
    async fn open() -> (leaseflow_store::Client, crate::cluster::Cluster) {
        let cluster = crate::cluster::Cluster::up(3, |_| ()).await;
        (cluster.client().await, cluster)
    }

    leaseflow_contract::tests!(open);
}

/// Through a client that has not heard which group has what.
mod spread {
    async fn open() -> (leaseflow_store::Client, crate::cluster::Cluster) {
        let cluster = crate::cluster::Cluster::up(1, |_| ()).await;
        let wanted = leaseflow_store::GroupCounts { journals: 4, records: 7 };
        cluster.client().await.spread(wanted, drop).await.unwrap();
        (cluster.client().await, cluster)
    }

    leaseflow_contract::tests!(open);
}

mod embedded {
    async fn open() -> (leaseflow_store::Client, impl Sized) {
        let directory = tempfile::tempdir().unwrap();
        let store = leaseflow_store_node::Embedded::open(directory.path()).await.unwrap();
        (store.client().clone(), (store, directory))
    }

    leaseflow_contract::tests!(open);
}
