//! One run, from an empty folder to a report.
//!
//! Once the load has begun, whatever goes wrong with the cluster goes into the
//! history rather than ending the run, so that there is always a report. What goes
//! wrong with the checker itself ends the run with no report, and blames nobody.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail};
use futures::FutureExt;
use leaseflow_cluster::{Release, Role, Spec};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::process::{Resource, getrlimit};
use tokio::time::sleep;

use crate::copies::Copies;
use crate::deploy::Deployer;
use crate::faults::{Fault, Nemesis, Testbed};
use crate::history::{Event, Recorder};
use crate::load::{
    Bulk, Deadlines, Follower, Guests, Load, Posts, Trials, Visitors, Watchers, keep_rotating,
};
use crate::workload::Mix;
use crate::{Args, Report, features};

const TASKS_PER_SORTED_TASK: u32 = 10;
/// Rows reach generations only when a store node's buffers fill.
const SMALL_CACHE_MIB: u32 = 16;
const BULK_RATE_PER_CACHE_MIB: u32 = 200;
const FILE_COUNT_INTERVAL: Duration = Duration::from_millis(200);

/// Loads a cluster, harms it if it is our own, and checks what it answered.
pub async fn examine(args: &Args) -> Result<Report> {
    if let Some(fault) = args.faults().into_iter().find(|fault| !args.allows(*fault)) {
        bail!(
            "{fault:?} does not suit this store; drop it, or change --postgres or --spare-stores"
        );
    }
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let dir = match &args.dir {
        Some(dir) => dir.clone(),
        None => tempfile::Builder::new().prefix("leaseflow-verify-").tempdir()?.keep(),
    };
    fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
    eprintln!("seed {seed}; the history and the logs are in {}", dir.display());

    let history = dir.join("history.jsonl");
    let (recorder, writing) = Recorder::create(&history)?;
    let recording = async {
        recorder.record(Event::Demanded(args.demanded_features())).await;
        tokio::select! {
            recorded = record(args, seed, &dir, &recorder) => recorded?,
            shortage = shortage_of_files() => return Err(shortage),
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
        recorder.record(Event::Used(recorder.counts())).await;
        recorder.record(Event::End).await;
        Ok(())
    };
    let writing =
        async { writing.await?.with_context(|| format!("cannot write {}", history.display())) };
    tokio::try_join!(recording, writing)?;

    let report = tokio::task::spawn_blocking(move || Report::of(&history)).await??;
    fs::write(dir.join("report.txt"), report.to_string())?;
    if report.passed() && args.dir.is_none() {
        fs::remove_dir_all(&dir)?;
    }
    Ok(report)
}

/// Every link between nodes goes through this process, and would seem to fail once it had none.
async fn shortage_of_files() -> Error {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let are_plenty = |files: fs::ReadDir| (files.count() as u64) < limit - limit / 8;
    while fs::read_dir("/proc/self/fd").is_ok_and(are_plenty) {
        sleep(FILE_COUNT_INTERVAL).await;
    }
    anyhow!(
        "the checker itself has nearly used up its {limit} open files, which says nothing \
         of the cluster; raise `ulimit -n`, or start fewer nodes"
    )
}

async fn start_unless_given(args: &Args, binary: &Path, dir: &Path) -> Result<Option<Testbed>> {
    if !args.url.is_empty() {
        return Ok(None);
    }
    let (workers, spare_stores) = (args.workers.into(), usize::from(args.spare_stores));
    let stores = usize::from(args.stores) + spare_stores;
    let base_port = args.base_port.unwrap_or(0);
    let spec = Spec::new(binary, dir.join("cluster"), workers, stores, base_port);
    let spec = Spec { spare_stores, secured: args.tls, ..spec }.on_postgres(args.postgres);
    let mut spec = Spec { worker_flags: args.worker_flags.clone(), ..spec };
    if !spec.worker_flags.iter().any(|flag| flag.starts_with("--split-rate")) {
        spec.worker_flags.push("--split-rate=0".into());
    }
    if args.faults().contains(&Fault::LoseStoreNode) {
        spec.store_flags.push("--replace-after=3s".into());
    }
    if args.is_full() && args.postgres.is_none() {
        let cache_mib = SMALL_CACHE_MIB + args.bulk_rate / BULK_RATE_PER_CACHE_MIB;
        spec.store_flags.push(format!("--cache-mib={cache_mib}"));
    }
    let release = if args.upgrades() { Release::before(binary) } else { Release::of(binary) };
    Ok(Some(Testbed::start(spec.run_by(&release)).await?))
}

fn nemesis<'a>(
    testbed: &'a Testbed,
    load: &'a Arc<Load>,
    recorder: &'a Recorder,
    deployer: &'a Deployer,
    args: &'a Args,
    seed: u64,
) -> Nemesis<'a> {
    Nemesis {
        testbed,
        load,
        recorder,
        deployer,
        args,
        random: StdRng::seed_from_u64(seed),
        corrupted: None,
        is_upgrading: args.upgrades(),
        spread_for: args.stores.into(),
        spares: testbed
            .nodes(Role::Store)
            .into_iter()
            .rev()
            .take(args.spare_stores.into())
            .collect(),
    }
}

/// With no cluster of our own, this only lets the time pass.
async fn harm(
    args: &Args,
    nemesis: Option<&mut Nemesis<'_>>,
    copies: Option<&mut Copies<'_>>,
) -> Result<()> {
    match (nemesis, copies) {
        (Some(nemesis), Some(copies)) => copies.harm_during(nemesis.run()).await,
        (Some(nemesis), None) => nemesis.run().await,
        (None, _) => sleep(args.duration()).map(Ok).await,
    }
}

#[allow(clippy::too_many_lines, reason = "it is one line for each kind of load, at each stage")]
async fn record(args: &Args, seed: u64, dir: &Path, recorder: &Recorder) -> Result<()> {
    let binary = args.binary.clone().map_or_else(std::env::current_exe, Ok)?;
    let testbed = start_unless_given(args, &binary, dir).await?;
    let urls = testbed.as_ref().map_or_else(|| args.url.clone(), Testbed::worker_urls);
    let own = testbed.as_ref().filter(|_| args.tls).map(Testbed::credentials);
    let credentials = own.as_ref().unwrap_or(&args.credentials);
    let deployer = &Deployer::new(&binary, dir, credentials.clone())?;
    deployer.deploy(&urls[0]).await?;
    let load = &Load::new(&urls, credentials, recorder.clone())?;
    load.open_banks().await?;
    let bulk = Bulk::new(&urls, credentials, args.bulk_rate)?;
    let posts = Posts::new(&urls, credentials, args.post_rate)?;
    let deadlines = Deadlines::new(&urls, credentials, !args.url.is_empty())?;
    let watchers = Watchers::new(&urls, credentials)?;
    let watching = watchers.start(recorder);
    let guests = Guests::new(&urls, own.as_ref(), recorder).await?;
    let visitors = Visitors::new(&urls, own.as_ref(), recorder).await?;
    let tried = args.has_trials().then_some(credentials);
    let trials = Trials::new(&urls, tried, deployer, recorder).await?;
    let mut follower = Follower::new(args, &urls, credentials, [&binary, dir], load).await?;
    let mut copies = Copies::start(args, testbed.as_ref(), dir, recorder, seed).await?;

    let [mut mix, mut sorted] = [Mix::new, Mix::sorted].map(|mix| mix(seed, urls.len()));
    let mut nemesis = testbed.as_ref().map(|it| nemesis(it, load, recorder, deployer, args, seed));
    let faults = harm(args, nemesis.as_mut(), copies.as_mut());
    let on_collections = load.generate(&mut sorted, args.rate.div_ceil(TASKS_PER_SORTED_TASK));
    let harmed = tokio::select! {
        harmed = faults => harmed,
        never = load.generate(&mut mix, args.rate) => never,
        never = bulk.generate(recorder) => never,
        never = on_collections => never,
        never = deadlines.generate(recorder) => never,
        never = watchers.generate() => never,
        never = features::scrape(testbed.as_ref(), recorder) => never,
        never = posts.generate() => never,
        never = guests.generate() => never,
        never = visitors.generate() => never,
        never = trials.generate(&urls) => never,
        never = keep_rotating(&urls, own.as_ref(), recorder) => never,
        never = follower.follow(recorder) => never,
    };
    if !recorder.note(harmed).await {
        load.give_up();
    }
    recorder.note(load.drain().await).await;
    recorder.note(bulk.drain().await).await;
    recorder.note(watchers.drain().await).await;
    drop(watching);
    recorder.note(trials.check_count().await).await;
    // Before the restart too, since that may make a gap.
    recorder.note(follower.compare().await).await;

    let is_up = match &mut nemesis {
        Some(nemesis) => recorder.note(nemesis.restart_everything().await).await,
        None => true,
    };
    if is_up {
        recorder.note(load.read_everything([&mix, &sorted]).await).await;
        recorder.note(bulk.read_everything().await).await;
        recorder.note(posts.drain().await).await;
        recorder.note(guests.check_counts().await).await;
        recorder.note(visitors.check_audit_log().await).await;
        recorder.note(follower.compare().await).await;
        follower.record_copy(load, [&mix, &sorted]).await;
        if let Some(copies) = copies {
            recorder.note(copies.compare(load, [&mix, &sorted]).await).await;
        }
    }
    if let Some(nemesis) = nemesis.filter(|_| is_up) {
        nemesis.report_crashes(&[]).await;
    }
    bulk.record_findings(recorder).await;
    deadlines.record_findings(recorder).await;
    posts.record_findings(recorder).await;
    Ok(())
}
