//! The latest [trial](leaseflow_protocol::trial), and how it ends.
//!
//! An open trial is not among the deployments, so the first of those is always current. It joins
//! them as it ends: with its code if it is promoted, and otherwise without, so that nothing can
//! deploy that later.

use std::collections::BTreeMap;

use leaseflow_protocol::membership::{DeploymentId, Note};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::Reply;
use leaseflow_protocol::trial::{
    Findings, OVERTAKEN, Trial, TrialRequest, TrialState, TrialStatus,
};
use leaseflow_protocol::{Tenure, Value};
use serde::{Deserialize, Serialize};

use super::{Deployment, Meta};

/// Far more than a cluster has at once. The earliest are forgotten first.
const REPORTERS_MAX: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Latest {
    status: TrialStatus,
    /// What it will be among the deployments. It has its code only while the trial is open.
    entry: Deployment,
    /// The revision of the view that last set its share.
    set_in: u64,
    /// The last report of each tenure.
    sequences: BTreeMap<Tenure, u64>,
}

impl Meta {
    pub(super) fn open_trial(&self) -> Option<&Trial> {
        let status = &self.trial.as_ref()?.status;
        (status.state == TrialState::Open).then_some(&status.trial)
    }

    /// That of the open trial, if there is one.
    pub(super) fn trial_entry(&self) -> Option<&Deployment> {
        self.open_trial().and(self.trial.as_ref()).map(|latest| &latest.entry)
    }

    pub(super) fn trial_status(&self) -> Reply {
        Reply::Trial(self.trial.as_ref().map(|Latest { status, sequences, .. }| {
            let view = self.view();
            let loading = view.live().filter(|it| !sequences.contains_key(&it.tenure));
            let loading = loading.filter(|_| view.trial.is_some());
            let loading = loading.map(|member| member.profile.name.clone()).collect();
            Box::new(TrialStatus { loading, ..status.clone() })
        }))
    }

    pub(super) fn apply_to_trial(
        &mut self,
        request: TrialRequest,
        wall_ms: u64,
        digest_of: fn(&[u8]) -> u64,
    ) -> Reply {
        let open = self.open_trial().map(|trial| trial.deployment);
        match request {
            TrialRequest::Begin { code, nonce, note, trial, .. } => {
                let (id, digest, code) = (trial.deployment, digest_of(&code), Some(code));
                return self
                    .begin_trial(trial, Deployment { id, nonce, wall_ms, digest, note, code });
            }
            TrialRequest::Set { deployment, percent, revision, .. } if Some(deployment) == open => {
                if let Some(latest) = self.trial.as_mut().filter(|it| it.set_in <= revision) {
                    self.membership.announce();
                    latest.status.trial.percent = percent;
                    latest.set_in = self.membership.revision();
                }
            }
            TrialRequest::End { deployment, promotes, note, .. } if Some(deployment) == open => {
                if promotes {
                    self.close_trial(TrialState::Promoted, wall_ms);
                } else {
                    self.stop_trial(TrialState::Stopped, note, wall_ms);
                }
            }
            TrialRequest::Report { deployment, tenure, sequence, findings } => {
                self.add_findings(deployment, (tenure, sequence), findings, wall_ms);
                return Reply::Done;
            }
            TrialRequest::DeployUnlessOpen { code, nonce, note, replaces, .. } => {
                let refusal = self.open_trial().map(|open| Reply::Refused(open.refusal()));
                return self.answer_to_stale_deploy(nonce, replaces).or(refusal).unwrap_or_else(
                    || Reply::Deployed(self.deploy(digest_of(&code), code, nonce, note, wall_ms)),
                );
            }
            TrialRequest::Status | TrialRequest::Set { .. } | TrialRequest::End { .. } => {}
        }
        self.trial_status()
    }

    fn begin_trial(&mut self, trial: Trial, entry: Deployment) -> Reply {
        let mut known = self.trial_entry().into_iter().chain(&self.deployments);
        if let Some(repeated) = known.find(|known| known.nonce == entry.nonce) {
            return Reply::Deployed(repeated.id);
        }
        let (view, id) = (self.view(), entry.id);
        let refuse = |message: &str| Reply::Refused(Problem::new(Code::BadRequest, message));
        if let Some(open) = &view.trial {
            return Reply::Refused(open.refusal());
        } else if view.is_closed() {
            return refuse(view.why_closed());
        } else if view.deployment == DeploymentId(0) {
            return refuse("a trial needs current code to run beside; deploy without --trial");
        } else if id.0 != view.deployment.0 + 1 {
            return refuse(OVERTAKEN);
        }
        self.membership.announce();
        let status = TrialStatus {
            trial,
            state: TrialState::Open,
            began_unix_ms: entry.wall_ms,
            note: entry.note.clone(),
            ended_by: None,
            loading: Vec::new(),
            findings: Findings::default(),
        };
        let (set_in, sequences) = (self.membership.revision(), BTreeMap::new());
        self.trial = Some(Latest { status, entry, set_in, sequences });
        Reply::Deployed(id)
    }

    /// They count even after the trial's end, since its last runs are reported after that.
    fn add_findings(
        &mut self,
        deployment: DeploymentId,
        (tenure, sequence): (Tenure, u64),
        findings: Findings,
        wall_ms: u64,
    ) {
        let latest = self.trial.as_mut().filter(|latest| latest.entry.id == deployment);
        let Some(Latest { status, sequences, .. }) = latest else { return };
        if sequences.get(&tenure).is_some_and(|last| sequence <= *last) {
            return;
        }
        sequences.insert(tenure, sequence);
        if sequences.len() > REPORTERS_MAX {
            sequences.pop_first();
        }
        status.findings.add(findings);
        if status.state == TrialState::Open && status.findings.failures() >= status.trial.stop_after
        {
            let message = format!("trial {} stopped itself", deployment.0);
            let note = Note { author: "leaseflow".to_owned(), token: None, message };
            self.stop_trial(TrialState::Failed, note, wall_ms);
        }
    }

    /// Deploys the current code again.
    fn stop_trial(&mut self, state: TrialState, note: Note, wall_ms: u64) {
        let current = self.deployments.front().expect("a trial runs beside a deployment");
        let code: Value = current.code.clone().expect("the current deployment has its code");
        let (digest, nonce) = (current.digest, self.trial_entry().map_or(0, |it| !it.nonce));
        self.close_trial(state, wall_ms);
        self.deploy(digest, code, nonce, note, wall_ms);
    }

    /// Unless it is promoted, a deployment must follow in the same step.
    pub(super) fn close_trial(&mut self, state: TrialState, wall_ms: u64) {
        let open = self.trial.as_mut().filter(|latest| latest.status.state == TrialState::Open);
        let Some(Latest { status, entry, .. }) = open else { return };
        let (is_promoted, code) = (state == TrialState::Promoted, entry.code.take());
        let mut entry = entry.clone();
        if is_promoted {
            (entry.code, entry.wall_ms) = (code, wall_ms);
        } else {
            let colon = if entry.note.message.is_empty() { "" } else { ": " };
            entry.note.message = format!("a trial that was stopped{colon}{}", entry.note.message);
        }
        status.state = state;
        status.ended_by = Some(DeploymentId(entry.id.0 + u64::from(!is_promoted)));
        let id = self.membership.next_deployment();
        assert_eq!(id, entry.id, "every deployment ends the trial before it");
        self.remember(entry);
    }
}
