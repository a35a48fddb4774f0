//! The Leaseflow cluster under test, reached only as any user would reach it.
//!
//! A cluster that was started here is killed, and its folder removed, when the
//! [`Testbed`] is dropped. One that was named by URL is never stopped or paused.

mod archive;
mod books;
mod clients;
mod consumers;
mod history;
mod http;
mod image;
mod parts;
mod restore;
mod subject;

use std::env;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, ensure};
use leaseflow_client::{Client, Credentials, Lease, Pool};
use leaseflow_cluster::{Cluster, Cores, Guard, Node, Release, Role, Spec, SyncStretch};
use leaseflow_harness::Ports;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

pub(crate) use self::clients::Clients;
pub(crate) use self::consumers::Consumers;
use crate::args::{ClusterArgs, LoadArgs};
use crate::choices::Scenario;
use crate::postgres_tuning;
use crate::traffic::Share;
use crate::zones::Zones;

/// The example's modules.
const SOURCES: [(&str, &str); 6] = [
    ("filed.ts", include_str!("../../../../examples/kestrel/filed.ts")),
    ("events.ts", include_str!("../../../../examples/kestrel/events.ts")),
    ("counters.ts", include_str!("../../../../examples/kestrel/counters.ts")),
    ("index.ts", include_str!("../../../../examples/kestrel/index.ts")),
    ("settle.ts", include_str!("../../../../examples/kestrel/settle.ts")),
    ("accounts.ts", include_str!("../../../../examples/kestrel/accounts.ts")),
];
/// The example, but each receipt expires after `TTL_MS`.
const EXPIRING: &str = r#"
import { workflow } from "leaseflow";
import { receiptKey } from "./accounts";
import { settle as lasting, type Ride } from "./settle";
export { transfer, order, statement, publishTariff } from "./index";
export const settle = workflow({
  keys: (ride: Ride) => lasting.keys!(ride),
  run(tx, ride) {
    const result = lasting.run(tx, ride);
    tx.expire(receiptKey(ride.id), tx.now + TTL_MS);
    return result;
  },
});
"#;
/// For setting up and checking, which are not timed and may be large.
const ADMIN_TIMEOUT: Duration = Duration::from_secs(120);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const SILENCE_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Testbed {
    /// One for each worker, which it prefers to the others.
    clients: Vec<Client>,
    worker_urls: Vec<String>,
    store_urls: Vec<String>,
    /// The workers that this generator sends to, and the nodes that it reads the metrics of.
    part: Share,
    pub(crate) credentials: Credentials,
    /// Where its data is saved once the accounts are open, unless it started from there.
    image: Option<PathBuf>,
    /// Those that its workers were not given.
    spare_cores: Cores,
    zones: Option<Arc<Zones>>,
    /// `worker_urls`, as the clients of each zone dial them.
    dialled_urls: Vec<Vec<String>>,
    sync_ms: Option<SyncStretch>,
    /// Before `folder`, so that the nodes are gone before their files are.
    own: Option<(Guard, Ports)>,
    folder: TempDir,
}

impl Testbed {
    pub(crate) async fn open(
        args: &ClusterArgs,
        release: &Release,
        part: Share,
        image: Option<PathBuf>,
    ) -> Result<Self> {
        let folder = args.new_folder()?;
        let (mut spare_cores, mut zones) = (Cores::default(), None);
        let (worker_urls, store_urls, own) = match &args.url {
            Some(url) => {
                (discover_workers(url, &args.credentials).await?, args.store_urls.clone(), None)
            }
            None => {
                let (cluster, ports);
                (cluster, ports, zones) =
                    start(args, release, folder.path(), image.as_deref()).await?;
                spare_cores = cluster.spec.cores(None);
                let stores = cluster.with_role(Role::Store).map(|node| node.url.clone()).collect();
                (cluster.worker_urls(), stores, Some((cluster, ports)))
            }
        };
        ensure!(part.count <= worker_urls.len(), "there are more parts than workers; use fewer");
        let credentials = own.as_ref().map_or(args.credentials.clone(), |own| own.0.credentials());
        let mut clients = Vec::new();
        for url in &worker_urls {
            clients
                .push(Client::connect_with([url], &credentials).await?.with_timeout(ADMIN_TIMEOUT));
        }
        let dialled_urls = match (&zones, &own) {
            (Some(zones), Some((cluster, _))) => zones.worker_urls(cluster),
            _ => vec![worker_urls.clone()],
        };
        Ok(Self {
            clients,
            worker_urls,
            store_urls,
            part,
            credentials,
            image,
            spare_cores,
            zones,
            dialled_urls,
            sync_ms: args.sync_ms,
            own,
            folder,
        })
    }

    pub(crate) fn workers(&self) -> usize {
        self.worker_urls.len()
    }

    pub(crate) fn client(&self) -> &Client {
        &self.clients[0]
    }

    /// Makes each zone's client, on the thread that will use them.
    pub(crate) fn pool_connector(&self) -> impl FnOnce() -> Result<Vec<Pool>> + Send + use<> {
        let (urls, dialled_urls) = (self.worker_urls.clone(), self.dialled_urls.clone());
        let (credentials, spare_cores) = (self.credentials.clone(), self.spare_cores.clone());
        move || {
            spare_cores.enter();
            dialled_urls.iter().map(|dialled| clients::pool(&urls, dialled, &credentials)).collect()
        }
    }

    fn http(&self) -> Result<reqwest::ClientBuilder> {
        Ok(self.credentials.http(&self.worker_urls[0])?)
    }

    /// Deploys the Kestrel example with `leaseflow deploy`, in place of whatever is deployed.
    async fn deploy(&self, args: &LoadArgs) -> Result<()> {
        if let Some(seconds) = args.receipt_ttl {
            let source = format!("const TTL_MS = {seconds}000;{EXPIRING}");
            std::fs::write(self.folder.path().join("expiring.ts"), source)?;
        }
        let entry = match (args.counters, args.events) {
            (true, _) => "counters.ts",
            (_, true) => "events.ts",
            _ if args.filed => "filed.ts",
            _ if args.receipt_ttl.is_some() => "expiring.ts",
            _ => "index.ts",
        };
        self.deploy_sources(&SOURCES, entry).await
    }

    pub(crate) async fn deploy_sources(&self, sources: &[(&str, &str)], entry: &str) -> Result<()> {
        for (name, source) in sources {
            std::fs::write(self.folder.path().join(name), source)?;
        }
        let mut command = Command::new(env::current_exe()?);
        command
            .args(["deploy", "--allow-removing"])
            .arg(self.folder.path().join(entry))
            .envs(self.credentials.environment());
        let output = command.args(["--url", &self.worker_urls[0]]).kill_on_drop(true).output();
        let output = output.await?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "cannot deploy the example: {}", complaint.trim());
        Ok(())
    }

    async fn set_id_window(&self, length_ms: u64) -> Result<()> {
        Ok(self.clients[0].set_id_window(Some(length_ms), 0).await.map(drop)?)
    }

    pub(crate) async fn lease(&self, key: &str) -> Result<Lease> {
        Ok(self.clients[0].lease(key).await?)
    }

    pub(crate) fn cluster(&self) -> Result<&Cluster> {
        Ok(&self.own.as_ref().context("only a cluster started here has nodes to signal")?.0)
    }

    pub(crate) fn zones(&self) -> Result<&Zones> {
        self.zones.as_deref().context("this cluster has no zones; pass --zones")
    }

    /// For those of a running cluster's workers that its operator brings back.
    pub(crate) async fn wait_until_ready(&self, workers: Share) -> Result<()> {
        let http = self.http()?.timeout(READY_POLL_INTERVAL * 10).build()?;
        for url in workers.of(&self.worker_urls) {
            let ready = async {
                let ask = || http.get(format!("{url}/readyz")).send();
                while !ask().await.is_ok_and(|response| response.status().is_success()) {
                    sleep(READY_POLL_INTERVAL).await;
                }
            };
            timeout(ADMIN_TIMEOUT, ready)
                .await
                .with_context(|| format!("{url} never came back"))?;
        }
        Ok(())
    }

    pub(crate) async fn url_of(&self, worker: &str) -> Result<String> {
        let view = self.clients[0].status().await?.view;
        let member = view.live().find(|member| member.profile.name == worker);
        Ok(member.with_context(|| format!("{worker} is not live"))?.profile.url.clone())
    }

    /// When the first health check was sent that then had no answer for `length`, if before `deadline`.
    pub(crate) async fn await_silence(
        &self,
        url: &str,
        length: Duration,
        deadline: Instant,
    ) -> Result<Option<Instant>> {
        let http = self.http()?.timeout(length).build()?;
        while let asked = Instant::now()
            && asked < deadline
        {
            if http.get(format!("{url}/healthz")).send().await.is_err_and(|it| it.is_timeout()) {
                return Ok(Some(asked));
            }
            sleep(SILENCE_POLL_INTERVAL).await;
        }
        Ok(None)
    }

    /// The store node that leads the most groups.
    pub(crate) async fn chief_leader(&self) -> Result<&Node> {
        let (http, mut leaders) = (self.http()?.timeout(ADMIN_TIMEOUT).build()?, Vec::new());
        for node in self.cluster()?.with_role(Role::Store) {
            let metrics = http.get(format!("{}/metrics", node.url)).send().await?.text().await?;
            let is_led =
                |line: &&str| line.starts_with("leaseflow_store_leader{") && line.ends_with(" 1");
            leaders.push((metrics.lines().filter(is_led).count(), node));
        }
        let chief = leaders.into_iter().filter(|(led, _)| *led > 0).max_by_key(|(led, _)| *led);
        Ok(chief.context("no store node says that it leads a group")?.1)
    }

    pub(crate) async fn live_tenures(&self) -> Result<Vec<u32>> {
        Ok(self.clients[0].status().await?.view.live().map(|member| member.tenure.0).collect())
    }

    pub(crate) async fn live_tenures_outside(&self, workers: Share) -> Result<Vec<u32>> {
        let (urls, view) =
            (Vec::from_iter(workers.of(&self.worker_urls)), self.clients[0].status().await?.view);
        let others = view.live().filter(|member| !urls.contains(&member.profile.url));
        Ok(others.map(|member| member.tenure.0).collect())
    }

    /// Stops the cluster, and adds to `error` where its logs have been left.
    pub(crate) fn keep_logs(self, error: Error) -> Error {
        let Self { own: Some((cluster, _)), folder, .. } = self else { return error };
        let data: Vec<PathBuf> = cluster.nodes().iter().map(|node| node.dir.clone()).collect();
        drop(cluster);
        // Data that will not go is only more to look at.
        data.iter().for_each(|dir| drop(std::fs::remove_dir_all(dir)));
        anyhow!("{error:#}\nThe nodes' logs are in {}", folder.keep().display())
    }
}

/// What the nodes are started with.
pub(crate) async fn first_release(scenario: Scenario, args: &ClusterArgs) -> Result<Release> {
    match (scenario, &args.previous) {
        (Scenario::RollingUpgrade, Some(program)) => {
            let (program, name) = (path::absolute(program)?, program.display());
            let asked = Command::new(&program).args(["upgrade", "--help"]).output().await;
            ensure!(
                asked.with_context(|| format!("cannot run {name}"))?.status.success(),
                "{name} has no `upgrade` command, so its nodes cannot be replaced one at a time"
            );
            Ok(Release::of(program))
        }
        (Scenario::RollingUpgrade, None) => Ok(Release::before(env::current_exe()?)),
        _ => Ok(Release::of(env::current_exe()?)),
    }
}

async fn start(
    args: &ClusterArgs,
    release: &Release,
    folder: &Path,
    image: Option<&Path>,
) -> Result<(Guard, Ports, Option<Arc<Zones>>)> {
    let spec = Spec::new(env::current_exe()?, folder, args.worker_count(), args.stores, 0);
    let spec @ Spec { workers, stores, .. } = spec.on_postgres(args.postgres);
    eprintln!("starting {workers} workers and {stores} store nodes in {}", folder.display());
    let ports = Ports::reserve(Spec::port_count(workers, stores))?;
    let image = image.filter(|image| image::exists(image));
    let spec = Spec {
        worker_flags: args.worker_flags.clone(),
        store_flags: match args.postgres {
            Some(shards) => postgres_tuning::server_flags(shards.into(), &args.store_flags),
            None => args.store_flags.clone(),
        },
        base_port: ports.base(),
        secured: args.tls,
        zones: args.zones.unwrap_or(0).into(),
        existing_store: image.map(|image| image::restore(image, &spec)).transpose()?,
        ..spec
    };
    let mut spec = spec.run_by(release);
    spec.store_flags.extend(args.sync_ms.map(|stretch| format!("--sync-ms={stretch}")));
    let start_zones = |_| Zones::start(spec.zones, args.zone_rtt_ms, &spec.cores(None));
    // Between a hundred workers, relays take tens of thousands of descriptors.
    let needs_relays = args.zone_rtt_ms > 0.0 || args.may_cut_a_zone;
    let zones = args.zones.filter(|_| needs_relays).map(start_zones).transpose()?;
    if let Some(zones) = &zones {
        spec.router = zones.router(folder);
    }
    let cluster = Cluster::up(&spec).await.map_err(|error| match image {
        Some(image) => {
            error.context(format!("if the store has changed, remove {}", image.display()))
        }
        None => error,
    });
    Ok((cluster?.down_on_drop(), ports, zones))
}

/// In the order of their names.
async fn discover_workers(url: &str, credentials: &Credentials) -> Result<Vec<String>> {
    let view = Client::connect_with([url], credentials).await?.status().await?.view;
    let mut workers: Vec<_> = view.live().map(|it| (&it.profile.name, &it.profile.url)).collect();
    ensure!(!workers.is_empty(), "{url} knows of no live worker; see `leaseflow status`");
    workers.sort();
    Ok(workers.into_iter().map(|(_, url)| url.clone()).collect())
}
