//! `leaseflow status`: what each node says of itself.
//!
//! It needs no majority, since it matters most when there is none. A worker
//! tells it the members and where the store is, and it then asks each store node.

mod text;

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use futures::FutureExt;
use futures::future::{join, select_ok};
use leaseflow_client::{Code, Credentials, Problem, Status};
use leaseflow_net::tls::Transport;
use leaseflow_protocol::overview::{HeldKey, Overview};
use leaseflow_store::{Client, NodeIndex, NodeStatus};
use serde::{Deserialize, Serialize};

use crate::remote::Remote;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

/// The cluster, as far as it could be seen.
#[derive(Serialize)]
struct Report {
    /// The worker that was asked. There is none if the URL is a store node's.
    worker: Option<Status>,
    /// Of the whole cluster, hottest first.
    hot_keys: Vec<HeldKey>,
    /// Pairs of workers that reach each other only through a third.
    broken_links: BTreeSet<[String; 2]>,
    stores: Vec<StoreReport>,
    /// The store nodes that some replica cannot go on without.
    awaiting: Vec<String>,
}

#[derive(Serialize)]
struct StoreReport {
    index: NodeIndex,
    name: String,
    address: String,
    /// `None` if it did not answer.
    status: Option<NodeStatus>,
}

/// What any node answers to `GET /v1/status`.
#[derive(Deserialize)]
#[serde(untagged)]
enum Answer {
    Worker(Status),
    Store(NodeStatus),
    Waiting(Problem),
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let report = gather(&args.remote).await?;
    let printed =
        if args.json { serde_json::to_string_pretty(&report)? } else { report.to_string() };
    Ok(writeln!(io::stdout(), "{}", printed.trim_end())?)
}

async fn gather(remote: &Remote) -> Result<Report> {
    let asking = remote.urls.iter().map(|url| ask(remote, url).boxed());
    let ((url, answer), _) = select_ok(asking).await?;
    let (worker, overview, stores) = match answer {
        Answer::Worker(worker) => {
            let stores = ask_stores(&worker.store_addresses, url, &remote.credentials);
            let (overview, stores) = join(overview(remote, url), stores).await;
            // The rest matters most when a worker is too ill to give this.
            let overview = overview.inspect_err(|error| eprintln!("note: no hot keys: {error}"));
            (Some(worker), overview.unwrap_or_default(), stores?)
        }
        Answer::Store(status) => {
            (None, Overview::default(), vec![StoreReport::new(status.index, url, Some(status))])
        }
        Answer::Waiting(problem) if problem.code == Code::Unavailable => {
            bail!("{url} is {}", problem.message)
        }
        Answer::Waiting(problem) => bail!(problem.message),
    };
    let statuses = stores.iter().filter_map(|store| store.status.as_ref());
    let mut awaited: Vec<NodeIndex> = statuses.flat_map(NodeStatus::awaiting).collect();
    awaited.sort_unstable();
    awaited.dedup();
    let name = |index| match stores.iter().find(|store| store.index == index) {
        Some(store) => store.name.clone(),
        None => default_name(index),
    };
    let (awaiting, broken_links) =
        (awaited.into_iter().map(name).collect(), broken_links(&overview));
    Ok(Report { worker, hot_keys: overview.hot_keys, broken_links, awaiting, stores })
}

/// Each once, though both of its ends may report it.
fn broken_links(overview: &Overview) -> BTreeSet<[String; 2]> {
    let links = overview.workers.iter().flat_map(|worker| {
        let others = worker.vitals.iter().flat_map(|vitals| &vitals.broken_links);
        others.map(|other| [other.min(&worker.name).clone(), other.max(&worker.name).clone()])
    });
    links.collect()
}

async fn ask<'a>(remote: &Remote, url: &'a str) -> Result<(&'a str, Answer)> {
    let response = get(remote, url, "status")?.send().await.map_err(|error| {
        let cause = anyhow::Error::new(error).root_cause().to_string();
        anyhow!("cannot reach {url}: {cause}; check the address, and that the node runs")
    })?;
    let answer = response.json().await.ok();
    Ok((url, answer.with_context(|| format!("{url} is not a Leaseflow node; check the address"))?))
}

async fn overview(remote: &Remote, url: &str) -> Result<Overview> {
    let response = get(remote, url, "overview")?.send().await?;
    Ok(response.error_for_status()?.json().await?)
}

fn get(remote: &Remote, url: &str, what: &str) -> Result<reqwest::RequestBuilder> {
    let http = remote.credentials.http(url)?.timeout(ANSWER_TIMEOUT.min(remote.timeout()));
    Ok(http.build()?.get(format!("{}/v1/{what}", url.trim_end_matches('/'))))
}

async fn ask_stores(
    addresses: &[String],
    worker_url: &str,
    credentials: &Credentials,
) -> Result<Vec<StoreReport>> {
    let transport = match &credentials.tls_dir {
        _ if !worker_url.starts_with("https:") => Transport::default(),
        Some(dir) => Transport::secured(dir)?,
        None => {
            eprintln!("note: to see the store nodes, pass --tls-dir, or one's own --url");
            return Ok(Vec::new());
        }
    };
    let Ok(store) = Client::connect_over(&transport, addresses).await else {
        let silent = |(index, address): (_, &String)| StoreReport::new(index, address, None);
        return Ok((0..).zip(addresses).map(silent).collect());
    };
    let nodes = store.status().await.into_iter();
    let address = |index| store.address(index).unwrap_or_default();
    Ok(nodes.map(|(index, status)| StoreReport::new(index, &address(index), status.ok())).collect())
}

impl StoreReport {
    fn new(index: NodeIndex, address: &str, status: Option<NodeStatus>) -> Self {
        let name = status.as_ref().map_or_else(|| default_name(index), |node| node.name.clone());
        Self { index, name, address: address.to_owned(), status }
    }
}

/// A node that does not answer cannot say what it is called.
fn default_name(index: NodeIndex) -> String {
    format!("store-{index}")
}
