//! `leaseflow status`: what each node says of itself.
//!
//! It needs no majority, since it matters most when there is none. A worker's overview asks
//! every node directly, and a store node can be asked about itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::{FutureExt, select_ok};
use leaseflow_client::{Code, Problem, Status};
use leaseflow_protocol::archive;
use leaseflow_protocol::guard::{LEASE_LATE_MS, LEASE_MS};
use leaseflow_protocol::load::REPLACED;
use leaseflow_protocol::membership::{Profile, View};
use leaseflow_protocol::overview::{HeldKey, Overview, StoreHealth, Vitals, WorkerHealth};
use leaseflow_protocol::standby::StandbyStatus;
use leaseflow_protocol::traces::TraceStats;
use leaseflow_protocol::version::Program;
use leaseflow_store::NodeStatus;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::output;
use crate::remote::Remote;
use crate::terminal::printable;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// The rest must be shown even if the store is down.
const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// That of the alert.
const LAG_MS_MAX: u64 = 30_000;
/// `--json` has more.
const HOT_KEYS_MAX: usize = 10;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    /// Exit with 1, and say why, unless every group has all its replicas up, every worker is ready,
    /// the code can run every due timer, and the archive or the standby is getting on.
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    remote: Remote,
}

/// The cluster, as far as it could be seen.
#[derive(Default, Serialize)]
struct Report {
    /// The worker that was asked. There is none if the URL is a store node's.
    worker: Option<Status>,
    /// How each workflow has been run.
    traces: Vec<TraceStats>,
    /// Of the whole cluster, hottest first.
    hot_keys: Vec<HeldKey>,
    /// Pairs of workers that reach each other only through a third.
    broken_links: BTreeSet<[String; 2]>,
    stores: Vec<StoreHealth>,
    /// The store nodes that some replica cannot go on without.
    awaiting: Vec<String>,
    /// What `--check` fails for.
    problems: Vec<String>,
    /// Those problems that are of no node.
    #[serde(skip)]
    notices: Vec<String>,
}

/// What any node answers to `GET /v1/status`.
#[derive(Deserialize)]
#[serde(untagged)]
enum Answer {
    Worker(Status),
    Store(NodeStatus),
    Waiting(Problem),
}

pub(crate) async fn run(Args { json, check, remote }: Args) -> Result<()> {
    if remote.credentials.token_file.is_some() {
        // This takes a token from the file. A store node is no worker, so an error may mean nothing.
        if let Err(error) = remote.connect().await
            && let Some(leaseflow_client::Error::Refused(_)) = error.downcast_ref()
        {
            return Err(error);
        }
    }
    let ask = async |url| get(&remote, url, "status").await.map(|answer| (url, answer));
    let ((url, answer), _) =
        select_ok(remote.urls.iter().map(|url| ask(url).boxed_local())).await?;
    let report = match answer {
        Answer::Worker(worker) => {
            let (overview, stuck) =
                tokio::join!(get(&remote, url, "overview"), stuck(&remote, url, &worker.view));
            Report::of_cluster(worker, overview?, stuck)
        }
        Answer::Store(status) => Report::of_store(url, status),
        Answer::Waiting(Problem { code: Code::Unavailable, message }) => {
            bail!("{url} is {message}")
        }
        Answer::Waiting(problem) => bail!(problem.message),
    };
    let printed = if json { serde_json::to_string_pretty(&report)? } else { report.to_string() };
    writeln!(output::stdout()?, "{}", printed.trim_end())?;
    if check {
        ensure!(report.problems.is_empty(), "{}", report.problems.join("; "));
        ensure!(report.worker.is_some(), "{url} knows only of itself; give --check a worker's URL");
    }
    Ok(())
}

fn problems(workers: &[WorkerHealth], stores: &[StoreHealth]) -> Vec<String> {
    let workers =
        workers.iter().filter_map(|WorkerHealth { name, vitals, expiry_reason, .. }| {
            Some(match vitals {
                _ if expiry_reason.is_some() => format!("{name} is being recovered"),
                Some(Vitals {
                    reason_not_ready: None,
                    lease_age_ms: Some(age_ms @ LEASE_LATE_MS..),
                    ..
                }) => {
                    format!(
                        "{name} has not read the archive for {} s, and stops serving at {} s",
                        age_ms / 1000,
                        LEASE_MS / 1000
                    )
                }
                Some(vitals) => {
                    format!("{name} is not ready: {}", vitals.reason_not_ready.as_ref()?)
                }
                None => format!("{name} does not answer"),
            })
        });
    let stores = stores.iter().filter(|store| !store.is_ready && !store.is_sound);
    let stores = stores.map(|StoreHealth { name, state, .. }| match state {
        Some(state) => format!("{name} is not ready: {state}"),
        None => format!("{name} has replicas, and does not answer"),
    });
    workers.chain(stores).collect()
}

fn awaited_clocks(view: &View) -> Option<String> {
    let hosts = printable(&view.awaited_clocks.as_ref()?.0.join(" or "));
    Some(format!(
        "the time rests on one machine's clock, so timers and keys with deadlines wait for a \
         worker on {hosts}; if none will return, check the clock and restart a worker with \
         --trust-clock"
    ))
}

fn stuck_timer(workers: &[WorkerHealth]) -> Option<String> {
    let why = workers.iter().find_map(|worker| worker.vitals.as_ref()?.stuck_timer.as_ref())?;
    let advice = "deploy code that takes it, or cancel its id, which the workers' logs have";
    Some(format!("{}; {advice}", printable(why)))
}

/// Why the cluster's archive is not getting on, or the cluster as a standby.
async fn stuck(remote: &Remote, url: &str, view: &View) -> Option<String> {
    let behind = |lag_ms: Option<u64>| {
        lag_ms.filter(|ms| *ms > LAG_MS_MAX).map(|ms| format!("it is {} s behind", ms / 1000))
    };
    let what = if view.is_standby() { "standby" } else { "archive" };
    let ask = async {
        anyhow::Ok(if view.is_standby() {
            let StandbyStatus { trouble, lag_ms, .. } = get(remote, url, what).await?;
            trouble.or(behind(lag_ms))
        } else {
            let archive::Status { trouble, lag_ms, .. } = get(remote, url, what).await?;
            trouble.or(behind(lag_ms))
        })
    };
    let why = match timeout(STORE_TIMEOUT, ask).await {
        Ok(Ok(why)) => why?,
        _ if !view.is_standby() && view.archive.is_none() => return None,
        _ => "the store does not say how far it has got".to_owned(),
    };
    Some(format!("the {what} is not getting on: {}", printable(&why)))
}

async fn get<T: DeserializeOwned>(remote: &Remote, url: &str, what: &str) -> Result<T> {
    let http = remote.credentials.http(url)?.timeout(ANSWER_TIMEOUT.min(remote.timeout()));
    let response = http.build()?.get(format!("{}/v1/{what}", url.trim_end_matches('/'))).send();
    let response = response.await.map_err(|error| {
        let cause = anyhow::Error::new(error).root_cause().to_string();
        anyhow!("cannot reach {url}: {cause}; check the address, and that the node runs")
    })?;
    let answer = response.json().await.ok();
    answer.with_context(|| format!("{url} is not a Leaseflow node; check the address"))
}

impl Report {
    fn of_cluster(
        worker: Status,
        Overview { workers, traces, hot_keys, stores, .. }: Overview,
        stuck: Option<String>,
    ) -> Self {
        // Each once, though both of its ends may report it.
        let links = workers.iter().flat_map(|worker| {
            let others = worker.vitals.iter().flat_map(|vitals| &vitals.broken_links);
            others.map(|other| [other.min(&worker.name).clone(), other.max(&worker.name).clone()])
        });
        let awaited = stores.iter().filter(|store| store.is_awaited);
        let awaiting = awaited.map(|store| store.name.clone()).collect();
        let notice = worker.view.is_replaced().then(|| REPLACED.to_owned()).or(stuck);
        let notices = [notice, awaited_clocks(&worker.view), stuck_timer(&workers)];
        let notices = Vec::from_iter(notices.into_iter().flatten());
        let problems = problems(&workers, &stores).into_iter().chain(notices.clone()).collect();
        Self {
            worker: Some(worker),
            traces,
            hot_keys,
            broken_links: links.collect(),
            stores,
            awaiting,
            problems,
            notices,
        }
    }

    fn of_store(url: &str, status: NodeStatus) -> Self {
        let awaiting = status.awaiting().iter().map(|index| format!("store-{index}")).collect();
        let statuses = BTreeMap::from([(status.index, Ok(status))]);
        let stores = leaseflow_store::health(&statuses, |_| Some(url.to_owned()));
        Self { problems: problems(&[], &stores), stores, awaiting, ..Self::default() }
    }
}

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.notices.iter().try_for_each(|notice| writeln!(out, "Attention: {notice}.\n"))?;
        self.worker.iter().try_for_each(|worker| write_workers(out, worker))?;
        for [one, other] in &self.broken_links {
            writeln!(out, "The link between {one} and {other} is broken; work goes round it.\n")?;
        }
        write_traces(out, &self.traces)?;
        if !self.hot_keys.is_empty() {
            writeln!(out, "Hot keys")?;
            for HeldKey { holder, hot } in self.hot_keys.iter().take(HOT_KEYS_MAX) {
                let (key, held_s) = (hot.key.escape_debug().to_string(), hot.held_ms / 1000);
                write!(out, "  {:>7.0}/s  {key:<24} ", hot.uses_per_second)?;
                writeln!(out, "at {holder} for {held_s} s: {}", hot.reason)?;
            }
            writeln!(out)?;
        }
        if !self.stores.is_empty() {
            writeln!(out, "Store nodes")?;
        }
        for StoreHealth { name, address, state, program, .. } in &self.stores {
            let state = state.as_deref().unwrap_or("does not answer");
            let program = program.as_ref().map_or(String::new(), Program::briefly);
            writeln!(out, "  {name:<12} {address:<24} {program:<12} {state}")?;
        }
        if let Some(healing) = self.stores.iter().find_map(|store| store.healing.as_ref()) {
            writeln!(out, "\nHealing: {}.", healing.note)?;
        }
        for advice in self.stores.iter().flat_map(|store| &store.advice).collect::<BTreeSet<_>>() {
            writeln!(out, "\nThe store says: {advice}.")?;
        }
        if !self.awaiting.is_empty() {
            writeln!(out, "\nThe store is waiting for {}.", self.awaiting.join(" and "))?;
            writeln!(out, "To give up on a node's data, see: leaseflow go-on-without --help")?;
        }
        Ok(())
    }
}

fn write_traces(out: &mut Formatter<'_>, traces: &[TraceStats]) -> fmt::Result {
    if traces.is_empty() {
        return Ok(());
    }
    writeln!(out, "Runs made as traces")?;
    for stats in traces {
        let (name, percent) = (stats.workflow.escape_debug().to_string(), 100.0 * stats.share());
        let why = stats.obstacle.as_ref().map(|it| format!("stopped by {}", it.escape_debug()));
        let line = format!("  {percent:>8.1}%  {name:<24} {}", why.unwrap_or_default());
        writeln!(out, "{}", line.trim_end())?;
    }
    writeln!(out)
}

fn write_workers(out: &mut Formatter<'_>, status: &Status) -> fmt::Result {
    match status.serving.0 {
        // It has yet to hear of the code, or to load it.
        0 if !status.ready => writeln!(out, "{} serves no deployment yet.\n", status.name)?,
        0 => writeln!(out, "Nothing is deployed.\n")?,
        number => writeln!(out, "Deployment {number}: {}\n", status.workflows.join(", "))?,
    }
    if let Some(trial) = &status.view.trial {
        writeln!(out, "Beside it, {}.\n", super::trial::summary(trial))?;
    }
    if status.view.revision > 0 {
        writeln!(out, "Cluster version {}\n", status.view.version)?;
    }
    let readiness = if status.ready { "ready" } else { "not ready" };
    writeln!(out, "Workers, as last seen by {}, which is {readiness}", status.name)?;
    let mut members: Vec<_> = status.view.members.iter().collect();
    // Shorter first, so that worker-2 comes before worker-10.
    members.sort_by_key(|member| (member.profile.name.len(), &member.profile.name));
    for member in members {
        let state = match member.expiry_reason {
            Some(reason) => format!("{reason:?}, being recovered").to_lowercase(),
            None => "live".to_owned(),
        };
        let Profile { name, url, program, .. } = &member.profile;
        writeln!(out, "  {name:<12} {url:<24} {:<12} {state}", program.briefly())?;
    }
    for name in &status.departed {
        writeln!(out, "  {name:<12} {:<37} gone within the last hour", "")?;
    }
    writeln!(out)
}
