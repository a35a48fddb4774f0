//! Telling clients which routes to learn, and which to forget.

use leaseflow_protocol::advice::{Advice, ArgumentHash};
use leaseflow_protocol::request::Answer;

use super::state::Coordinator;
use crate::action::Action;
use crate::placement::HottestKey;
use crate::scheduler::{Job, Origin, Phase};
use crate::submission::Submission;

/// One answer in this many may tell its client to forget a route.
const RUNS_PER_RETRACTION: u64 = 64;

impl Coordinator {
    /// Gives any advice that should go with a job's answer.
    #[inline]
    pub(super) fn advise(&mut self, job: &Job, answer: &Answer) {
        let Origin::Client(ticket) = job.origin else { return };
        // A full holder refuses for far less than a hop costs, so the route to it is still right.
        if !matches!(answer, Answer::Decided { .. }) && !answer.is_overloaded() {
            return;
        }
        let (submission, mut advice) = (&*job.task.submission, None);
        if submission.priority.seed.is_multiple_of(RUNS_PER_RETRACTION) {
            advice = self.retraction(submission);
        }
        if advice.is_none() && matches!(job.phase, Phase::Forwarded { .. }) {
            advice = self.better_route(submission);
        }
        self.answers.extend(advice.map(|advice| Action::Advise(ticket, advice)));
    }

    /// Where a forwarded job's client could have sent it.
    fn better_route(&mut self, Submission { command, keys, .. }: &Submission) -> Option<Advice> {
        let (placement, (workflow, arguments)) = (&mut self.cx.placement, command.call()?);
        let HottestKey { key, home, weight } =
            placement.hottest(keys.iter()).filter(|it| !it.weight.withholds_advice)?;
        // One that is leaving passes on what is forwarded, but refuses clients.
        let home = self.cx.view.member(home).filter(|_| !placement.loads.is_leaving(home))?;
        Advice::new(key.name(), workflow, arguments, &home.profile.url, weight.strength)
            .filter(|advice| placement.check_clue(advice.argument_hash(), &key, keys))
    }

    /// Advice to forget the route that may have brought a job here.
    fn retraction(&mut self, submission: &Submission) -> Option<Advice> {
        let (Submission { command, keys, .. }, now_ms) = (submission, self.cx.now_ms);
        let (placement, (workflow, arguments)) = (&mut self.cx.placement, command.call()?);
        let misleading = placement.sample_clues(workflow, arguments, keys);
        let key = placement.funnelled(keys, now_ms).or_else(|| placement.new_stray(keys, now_ms));
        let of_key = key.and_then(|key| ArgumentHash::to(key.name(), workflow, arguments));
        // An answer has room for one, so they take turns.
        let clues = Vec::from_iter(of_key.into_iter().chain(misleading));
        let turn = (submission.priority.seed / RUNS_PER_RETRACTION) as usize;
        Advice::retracting(clues[turn.checked_rem(clues.len())?], workflow, arguments)
    }
}
