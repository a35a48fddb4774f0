//! Real nodes, with real disks and sockets, in this process.

mod cluster;
mod disks;
mod forgetting;
mod operation;
mod privacy;
mod replication;
mod spreading;

mod replicated {
    async fn open() -> (leaseflow_store::Client, crate::cluster::Cluster) {
        let cluster = crate::cluster::Cluster::up(3, |_| ()).await;
        (cluster.client().await, cluster)
    }

    leaseflow_contract::tests!(open);
    leaseflow_contract::tests!(open =>
        forecasts::only_the_winner_of_a_race_is_forecast_to_win,
        forecasts::a_claim_of_many_keys_is_forecast_whole,
        forecasts::an_audit_that_closes_is_final,
    );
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
    leaseflow_contract::tests!(open =>
        forecasts::only_the_winner_of_a_race_is_forecast_to_win,
        forecasts::a_claim_of_many_keys_is_forecast_whole,
        forecasts::an_audit_that_closes_is_final,
    );
}

mod embedded {
    async fn open() -> (leaseflow_store::Embedded, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        (leaseflow_store::Embedded::open(directory.path()).await.unwrap(), directory)
    }

    leaseflow_contract::tests!(open);
    leaseflow_contract::tests!(open =>
        forecasts::only_the_winner_of_a_race_is_forecast_to_win,
        forecasts::a_claim_of_many_keys_is_forecast_whole,
        forecasts::an_audit_that_closes_is_final,
    );
}
