//! A client's claims: answered from a leader's memory where they can be, and else by its log.
//!
//! Every grant goes through the group's [`ResendQueue`](leaseflow_machines::ResendQueue) before the
//! caller sees it, and is resent from here when the group has a new leader. So to the caller a
//! soft grant is as good as a durable one.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use leaseflow_machines::{Claim, SoftAnswer};
use leaseflow_protocol::store::{
    Claimed, PendingReply, RecordRequest, Reply, Request, Shard, Unavailable,
};
use leaseflow_protocol::{Key, Record};
use tokio::time::{Instant, sleep, sleep_until};

use super::{DETOURS_MAX, Router, misfit};
use crate::client::search::CALL_TIMEOUT;
use crate::command::{ClaimOutcome, Command, Outcome};
use crate::shape::Group;

const RELOGGING_PAUSE: Duration = Duration::from_millis(16);

impl Router {
    /// Sends `claim` now, if the leader of `group` is known.
    pub(super) fn claim(
        self: &Arc<Self>,
        (shard, group): (Shard, Group),
        claim: Claim,
        detours: u64,
    ) -> PendingReply {
        let (router, mut may_use_gateway) = (self.clone(), true);
        let mut sent = self.send_claim(group, &claim, may_use_gateway);
        Box::pin(async move {
            let (waiting, mut news) = (OnceLock::new(), None);
            let answers = loop {
                let outcome = match sent {
                    Some(answered) => answered.await.unwrap_or(ClaimOutcome::NotNow),
                    None => ClaimOutcome::NotNow,
                };
                match outcome {
                    ClaimOutcome::Answered(reply) => match router.keep(group, &claim.keys, reply) {
                        Some(answers) if !is_all_delayed(&answers) => break answers,
                        _ => {}
                    },
                    ClaimOutcome::KeyRange(key_range) => {
                        let Claim { tenure, keys, known } = claim;
                        let request = RecordRequest::Claim { tenure, keys, known };
                        let request = Request::Records(shard, request);
                        return router.redirect(group, &key_range, request, detours).await;
                    }
                    ClaimOutcome::Misrouted => return Err(misfit(group)),
                    // The fault may be the gateway's, or its link's.
                    ClaimOutcome::NotNow => may_use_gateway = false,
                }
                let (retries, deadline) = waiting
                    .get_or_init(|| (router.links.retries(group), Instant::now() + CALL_TIMEOUT));
                tokio::select! {
                    biased;
                    () = sleep_until(*deadline) => {
                        router.ask_descendants(group);
                        return Err(Unavailable(format!("no leader of {group} granted in time")));
                    }
                    () = news.unwrap_or_else(|| retries.news()) => {}
                    () = Box::pin(retries.await_turn(&router.directory.detector)) => {}
                }
                // From now, since news may overtake a refusal that comes by a gateway.
                news = Some(retries.news());
                sent = router.send_claim(group, &claim, may_use_gateway);
            };
            waiting.get().inspect(|(retries, _)| retries.handle_news());
            let mut claimed: Vec<_> = answers.into_iter().map(settled).collect();
            if claimed.contains(&None) {
                router.claim_by_log((shard, group), claim, &mut claimed, detours).await?;
            }
            Ok(Reply::Claimed(claimed.into_iter().flatten().collect()))
        })
    }

    /// Fills the gaps in `claimed`. A logged claim shows the keys that are the taker's already,
    /// and registers it, so that it can then be granted the rest.
    async fn claim_by_log(
        self: &Arc<Self>,
        (shard, group): (Shard, Group),
        mut claim: Claim,
        claimed: &mut [Option<Claimed>],
        detours: u64,
    ) -> Result<(), Unavailable> {
        let command = Command::Serve(Request::Records(shard, rest_of(&claim, claimed)));
        if let Outcome::Reply(Reply::Claimed(logged)) = self.ask(group, &command).await? {
            let is_held =
                |one: &Claimed| !matches!(one, Claimed::Record(Record { holder: None, .. }));
            fill(claimed, logged.into_iter().map(|one| Some(one).filter(is_held)));
            // These are written now. To send them again might take longer than it stays registered.
            claim.known.clear();
        }
        if claimed.contains(&None) && detours < DETOURS_MAX {
            // Being sent to the log twice is a sign of a leader that has been deposed.
            if detours > 0 {
                sleep(RELOGGING_PAUSE).await;
            }
            let request = Request::Records(shard, rest_of(&claim, claimed));
            if let Reply::Claimed(granted) = self.send(request, detours + 1).await? {
                fill(claimed, granted.into_iter().map(Some));
            }
        }
        if claimed.contains(&None) { Err(misfit(group)) } else { Ok(()) }
    }
}

/// Such a claim is tried again here. If only some of its keys are delayed, the caller is given the
/// others, since only part of its work may need the rest.
fn is_all_delayed(answers: &[SoftAnswer]) -> bool {
    !answers.is_empty() && answers.iter().all(|answer| *answer == SoftAnswer::NotYet)
}

/// `None` if the log must answer. A record with no holder tells the caller to try again.
fn settled(answer: SoftAnswer) -> Option<Claimed> {
    match answer {
        SoftAnswer::Granted(record) => Some(Claimed::Record(record)),
        SoftAnswer::Denied(claimed) => Some(claimed),
        SoftAnswer::NotYet => Some(Claimed::Record(Record::default())),
        SoftAnswer::NeedsLog => None,
    }
}

/// A claim of the keys that have no answer yet.
fn rest_of(claim: &Claim, claimed: &[Option<Claimed>]) -> RecordRequest {
    let unanswered = claim.keys.iter().zip(claimed).filter(|(_, claimed)| claimed.is_none());
    let keys: Vec<Key> = unanswered.map(|(key, _)| key.clone()).collect();
    let known = claim.known.iter().filter(|image| keys.contains(&image.key)).cloned().collect();
    RecordRequest::Claim { tenure: claim.tenure, keys, known }
}

fn fill(claimed: &mut [Option<Claimed>], answers: impl Iterator<Item = Option<Claimed>>) {
    let gaps = claimed.iter_mut().filter(|claimed| claimed.is_none());
    gaps.zip(answers).for_each(|(gap, answer)| *gap = answer);
}
