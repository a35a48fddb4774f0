//! Seeing the whole cluster from any one worker.
//!
//! Each worker takes a sample of itself every second. When somebody asks, one
//! worker fetches the others' over the peer port, and adds them up. However many
//! people ask, it does that at most about once a second, and never when nobody does.

mod merge;
mod sampler;

use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::future::{join, join_all};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::Member;
use leaseflow_protocol::overview::{Overview, WorkerHealth};
use tokio::sync::Mutex;

use self::merge::Surveyed;
pub(crate) use self::sampler::keep_sampling;
use crate::clock::unix_ms;
use crate::inbox::Standing;
use crate::peers::SampleClient;
use crate::shell::Shell;

/// A little under a second, so that a page that asks each second always gets news.
const FRESH_TIME: Duration = Duration::from_millis(800);

/// What is kept between overviews.
#[derive(Default)]
pub(crate) struct Survey {
    /// Kept from one survey to the next, since a handshake costs more than a sample.
    clients: HashMap<Tenure, SampleClient>,
    last: Option<(Instant, Arc<Overview>)>,
}

/// Takes a few seconds at most, whoever is down.
pub(crate) async fn gather(shell: &Shell, survey: &Mutex<Survey>) -> Arc<Overview> {
    let asked = Instant::now();
    let mut survey = survey.lock().await;
    // Whoever queued behind a slow survey shares its result.
    if let Some((ended, overview)) = &survey.last
        && asked.saturating_duration_since(*ended) < FRESH_TIME
    {
        return overview.clone();
    }
    let standing = shell.standing.borrow().clone();
    let (workers, stores) = join(survey.ask_workers(shell, &standing), shell.store.health()).await;
    let overview = Arc::new(Overview {
        gathered_by: shell.config.name.clone(),
        gathered_unix_ms: unix_ms(),
        deployment: standing.view.deployment,
        version: standing.view.version,
        departed: standing.departed(),
        stores,
        ..merge::merge(workers)
    });
    survey.last = Some((Instant::now(), overview.clone()));
    overview
}

impl Survey {
    async fn ask_workers(&mut self, shell: &Shell, standing: &Standing) -> Vec<Surveyed> {
        // A survey that is cancelled closes its connections, so none is left with a reply unread.
        let mut old_clients = mem::take(&mut self.clients);
        let asking = standing.view.members.iter().map(|member| {
            let mut client = old_clients.remove(&member.tenure).unwrap_or_default();
            async move {
                let sample = match member.expiry_reason {
                    Some(_) => None,
                    None if Some(member.tenure) == standing.tenure => shell.sample.borrow().clone(),
                    None => client.ask(shell, &member.profile.peer_address).await,
                };
                ((member.tenure, client), (introduce(member), sample))
            }
        });
        let mut workers: Vec<Surveyed>;
        (self.clients, workers) = join_all(asking).await.into_iter().unzip();
        if standing.tenure.is_none() {
            let (name, url) = (shell.config.name.clone(), String::new());
            let own = WorkerHealth {
                name,
                url,
                tenure: None,
                expiry_reason: None,
                vitals: None,
                program: Default::default(),
            };
            workers.retain(|(worker, _)| worker.name != own.name);
            workers.push((own, shell.sample.borrow().clone()));
        }
        workers
    }
}

fn introduce(Member { tenure, profile, expiry_reason, .. }: &Member) -> WorkerHealth {
    let (name, url) = (profile.name.clone(), profile.url.clone());
    WorkerHealth {
        name,
        url,
        tenure: Some(*tenure),
        expiry_reason: *expiry_reason,
        vitals: None,
        program: profile.program.clone(),
    }
}
