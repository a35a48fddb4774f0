//! A controller's I/O: asking the nodes how they stand, and asking leaders for steps.
//!
//! It remembers only since when nodes have been sound, and which copies have stalled. Its successor
//! starts with neither, and takes up any move from the placement map.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::future::select_ok;
use leaseflow_protocol::overview::{Healing, HealingActivity};
use tokio::time::{Instant, sleep};

use super::decide::{Action, Decision, decide, switched_off};
use super::state::HealingConfig;
use super::survey::Survey;
use crate::client::Client;
use crate::command::{NoStep, SplitStep, Stepped};
use crate::control::desired::DesiredPlacement;
use crate::control::placement::PlacementMap;
use crate::membership::Nodes;
use crate::net::{Purpose, Service};
use crate::raft::context::Context;
use crate::shape::{Group, NodeIndex};
use crate::status::NodeStatus;

const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a move is pressed before the choice is made again.
const PERSISTENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A copy has stalled once it has taken this long, and longer than the slowest rate explains.
const COPY_PATIENCE: Duration = Duration::from_secs(60);
const COPY_BYTES_PER_SECOND_MIN: u64 = 2 << 20;
const STALL_MEMORY: Duration = Duration::from_secs(3600);

pub(crate) struct Controller {
    client: Client,
    config: HealingConfig,
    /// As of the last survey, so that an action which was chosen before a command is refused after it.
    desired: DesiredPlacement,
    sound_since: BTreeMap<NodeIndex, Instant>,
    /// The copy that it last asked for, and how long it has spent on that.
    copying: Option<((Group, NodeIndex), Duration)>,
    stalled_at: BTreeMap<(Group, NodeIndex), Instant>,
}

/// Runs a controller whenever this node `leads` the meta group.
pub(crate) async fn control(context: &Context, leads: impl Fn() -> bool) -> io::Result<Infallible> {
    loop {
        context.healing.report.lock().take();
        while !leads() || context.other_nodes().is_empty() {
            sleep(RETRY_PAUSE).await;
        }
        let client = Client::over(context.directory.copy());
        let mut controller = Controller::new(client, context.healing.config);
        while leads() {
            if let Some(Decision { report, .. }) =
                switched_off(controller.config, context.version())
            {
                publish(context, report);
                sleep(SURVEY_INTERVAL).await;
                continue;
            }
            let survey = controller.survey(context.entry_time_ms(Group::Meta)).await;
            let Decision { action, report } = decide(&survey);
            publish(context, report);
            let has_got_on = match action {
                Some(action) if leads() => controller.act(&survey, action).await,
                _ => false,
            };
            sleep(if has_got_on { RETRY_PAUSE } else { SURVEY_INTERVAL }).await;
        }
    }
}

fn publish(context: &Context, report: Healing) {
    if context.healing.report.lock().replace(report.clone()).is_some_and(|last| last == report) {
        return;
    }
    match report.activity {
        HealingActivity::Stuck => tracing::warn!("healing: {}", report.note),
        _ => tracing::info!("healing: {}", report.note),
    }
}

impl Controller {
    pub(crate) fn new(client: Client, config: HealingConfig) -> Self {
        let (desired, sound_since, copying, stalled_at) = Default::default();
        Self { client, config, desired, sound_since, copying, stalled_at }
    }

    /// `now_ms` is the store's time.
    pub(crate) async fn survey(&mut self, now_ms: u64) -> Survey {
        let (directory, mut answers) = (&self.client.directory, self.client.status().await);
        let mut running = |node| answers.remove(&node)?.ok().filter(|it| it.fault.is_none());
        let statuses: BTreeMap<_, _> =
            directory.nodes().into_iter().map(|node| (node, running(node))).collect();
        let sound = statuses.iter().filter(|(_, it)| it.as_ref().is_some_and(NodeStatus::is_sound));
        let since = |node| self.sound_since.get(node).copied().unwrap_or_else(Instant::now);
        self.sound_since = sound.map(|(node, _)| (*node, since(node))).collect();
        self.stalled_at.retain(|_, at| at.elapsed() < STALL_MEMORY);

        let settled =
            self.sound_since.iter().filter(|(_, at)| at.elapsed() >= self.config.settling());
        let (settled, map) = (settled.map(|(node, _)| *node).collect(), directory.placement());
        self.desired = map.desired.clone();
        let survey = Survey::of((directory.shape, self.config, now_ms), &map, &statuses, &settled);
        Survey { stalled: self.stalled_at.keys().copied().collect(), ..survey }
    }

    /// Says whether it has been carried out.
    pub(crate) async fn act(&mut self, survey: &Survey, action: Action) -> bool {
        match action {
            Action::Excuse(excused) => {
                self.client.directory.learn(PlacementMap { excused, ..PlacementMap::default() });
                !self.client.directory.swap_with_all().await.is_empty()
            }
            Action::Split(child, nodes) => {
                let parent = survey.shape.parent_of(child).expect("it is not a founding group");
                let step = SplitStep::CreateChildAsOf(child, nodes, self.desired.clone());
                self.client.show_after(parent, step).await.is_ok_and(|it| it.child(child).is_some())
            }
            Action::Place(group, target) => {
                let (began, view) = (Instant::now(), &survey.groups[&group]);
                let is_done = self.place(survey, group, &target).await;
                let newcomer =
                    target.difference(&view.membership.voters).next().filter(|_| !is_done);
                self.copying = newcomer.map(|&node| {
                    let before = self.copying.filter(|(copy, _)| *copy == (group, node));
                    (
                        (group, node),
                        before.map_or(Duration::ZERO, |(_, spent)| spent) + began.elapsed(),
                    )
                });
                let patience =
                    COPY_PATIENCE + Duration::from_secs(view.bytes / COPY_BYTES_PER_SECOND_MIN);
                let stalled = self.copying.take_if(|(_, spent)| *spent > patience);
                self.stalled_at.extend(stalled.map(|(copy, _)| (copy, Instant::now())));
                is_done
            }
        }
    }

    async fn place(&self, survey: &Survey, group: Group, target: &Nodes) -> bool {
        let (directory, deadline) = (&self.client.directory, Instant::now() + PERSISTENCE);
        let (purpose, known) =
            (Purpose::Replica(group, Service::Heal), &survey.groups[&group].membership);
        let (nodes, mut since) = (&known.nodes() | target, known.since);
        while Instant::now() < deadline {
            let request = (&self.desired, target, since);
            let asking = nodes
                .iter()
                .map(|node| Box::pin(directory.converse::<Stepped>(*node, purpose, &request)));
            match select_ok(Vec::from_iter(asking)).await.map(|(stepped, _)| stepped) {
                Ok(Ok(membership)) => {
                    since = membership.since;
                    let is_done = membership.voters == *target && membership.nodes() == *target;
                    directory.learn(PlacementMap::of_group(group, membership));
                    if is_done {
                        return true;
                    }
                }
                Ok(Err(NoStep::TakenOver)) => break,
                Ok(Err(NoStep::NotYet(_))) | Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
        false
    }
}
