//! What a workload does with a Leaseflow cluster.

use std::time::Duration;

use anyhow::Result;
use indicatif::ProgressBar;
use leaseflow_cluster::{Node, Role};

use super::{Clients, Testbed};
use crate::args::{LoadArgs, core_count};
use crate::check::{Audit, Books, Totals};
use crate::choices::{Protocol, System};
use crate::floors::Floors;
use crate::job::{Names, Population};
use crate::meter::Meter;
use crate::postgres_tuning;
use crate::system::Setting;
use crate::system::Subject;
use crate::usage::UsageWatch;
use crate::zones::Zones;

/// What a sender spends on a batched request, and on each packet of them with its answers' packet.
const REQUEST_US: f64 = 4.5;
const PACKET_US: f64 = 25.0;
const HTTP_SENDER_PER_SECOND: f64 = 14_000.0;
const ROUND_TRIP_TIMEOUT: Duration = Duration::from_secs(10);

impl Subject for Testbed {
    type Gateway = Clients;

    fn entries(&self) -> usize {
        self.workers()
    }

    fn setting(&self, args: &LoadArgs, accounts: u64) -> Setting {
        Setting {
            system: System::Leaseflow,
            cores: core_count(),
            workers: self.workers(),
            stores: self.store_urls.len(),
            accounts,
            protocol: args.protocol().name(),
            secured: self.worker_urls[0].starts_with("https:"),
            zones: self.zones.as_deref().map(Zones::take_distance),
            sync_stretch: self.sync_ms,
        }
    }

    async fn floors(&self) -> Result<Floors> {
        let http = self.http()?.timeout(ROUND_TRIP_TIMEOUT).build()?;
        let url = format!("{}/healthz", self.worker_urls[0]);
        let ask = async || Ok(http.get(&url).send().await?.bytes().await?);
        Floors::measure(self.folder.path(), ask).await
    }

    fn meter(&self) -> Result<Meter> {
        let own_nodes = self.own.iter().flat_map(|(cluster, _)| cluster.nodes());
        let servers: Vec<_> =
            own_nodes.filter(|node| node.is_postgres()).filter_map(Node::pid).collect();
        if servers.is_empty() {
            let [workers, stores] =
                [&self.worker_urls, &self.store_urls].map(|it| self.part.of(it));
            Meter::new(self.http()?, &workers, &stores, None)
        } else {
            Meter::new(self.http()?, &self.worker_urls, &[], Some(UsageWatch::new(servers)))
        }
    }

    fn processes(&self) -> Vec<(&'static str, u32)> {
        let nodes = self.own.iter().flat_map(|(cluster, _)| cluster.nodes());
        let role = |node: &Node| if node.role == Role::Worker { "worker" } else { "store" };
        let nodes = nodes.filter(|node| !node.is_postgres());
        nodes.filter_map(|node| Some((role(node), node.pid()?))).collect()
    }

    async fn set_up(
        &self,
        names: Names,
        population: &Population,
        args: &LoadArgs,
        progress: &ProgressBar,
    ) -> Result<()> {
        let is_restored = self.restore_old_rides(names, population, progress).await?;
        let rides_left = if is_restored { 0 } else { population.old_ride_count() };
        let population = &population.clone().with_old_rides(rides_left);
        if let Some((cluster, _)) = &self.own {
            postgres_tuning::make_spare_log_files(cluster, args).await?;
        }
        self.check_run_is_new(names).await?;
        if self.part.index == 0 {
            self.deploy(args).await?;
        }
        self.open_accounts(names, population, progress).await?;
        if self.part.index == 0 {
            if let Some(image) = self.image.as_ref().filter(|image| !super::image::exists(image)) {
                super::image::save(self.cluster()?, image).await?;
            }
            if let Some(seconds) = args.id_window {
                self.set_id_window(u64::from(seconds) * 1000).await?;
            }
            if let Some(url) = &args.archive {
                self.start_archive(url.clone()).await?;
            }
        }
        if let Some((cluster, _)) = &self.own {
            postgres_tuning::come_to_rest(cluster).await?;
        }
        // What the load meets is measured from here.
        self.zones.as_deref().map(Zones::take_distance);
        self.meet(names, "ready").await
    }

    fn sender_per_second(&self, args: &LoadArgs, per_second: f64) -> f64 {
        let packets = crate::load::packets_per_request(per_second, self.entries());
        match args.protocol() {
            Protocol::Batched | Protocol::Routed => 0.5e6 / (REQUEST_US + packets * PACKET_US),
            Protocol::Http => HTTP_SENDER_PER_SECOND,
        }
    }

    fn connector(
        &self,
        names: Names,
        args: &LoadArgs,
        _senders: usize,
    ) -> impl Fn() -> Result<Clients> + Clone + Send + 'static {
        let (urls, protocol) = (self.worker_urls.clone(), args.protocol());
        let (credentials, spare_cores) = (self.credentials.clone(), self.spare_cores.clone());
        let dialled_urls = self.dialled_urls.clone();
        move || {
            spare_cores.enter();
            Clients::new(&urls, &dialled_urls, &credentials, names, protocol)
        }
    }

    async fn read_books(
        &self,
        names: Names,
        audit: &mut Audit<'_>,
        progress: &ProgressBar,
    ) -> Result<()> {
        self.export_books(names, audit, progress).await
    }

    async fn judge(&self, names: Names, totals: Totals) -> Result<Books> {
        self.judge_together(names, totals).await
    }
}
