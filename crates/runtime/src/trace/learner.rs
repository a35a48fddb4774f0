//! What is known of each workflow's paths, and learning more from a [`Sample`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use parking_lot::Mutex;

use super::additions::{KeyUse, key_uses};
use super::image::Image;
use super::op::Op;
use super::record::{Declined, record};
use super::replay::Replay;
use super::sample::{Sample, Verdict};
use super::tree::Tree;
use crate::bundle::Bundle;
use crate::panics::catching;

const PATHS_MAX: u32 = 256;
const TREE_BYTES_MAX: usize = 1 << 20;
/// Each sample that teaches nothing halves the share of untraced runs that are sampled, this often.
const HALVINGS_MAX: u32 = 10;
/// The first few do not, so that some odd runs do not hold up the learning of the usual ones.
const FAILURES_FORGIVEN: u32 = 8;
/// A full tree is forgotten after this many samples that it had no room for, since the usual
/// paths may have changed.
const MISSES_BEFORE_FORGETTING: u32 = 256;

pub(super) struct Learner {
    pub image: Image,
    bundle: Bundle,
    /// By the workflows' numbers.
    pub workflows: Vec<Learned>,
}

#[derive(Default)]
pub(super) struct Learned {
    /// It changes whenever the tree does, so that a run need take no lock.
    pub version: AtomicU64,
    /// Samples that have taught nothing lately.
    failures: AtomicU32,
    pub knowledge: Mutex<Knowledge>,
}

#[derive(Default)]
pub(super) struct Knowledge {
    pub tree: Arc<Tree>,
    /// Times that a trace was not as the interpreter. After one there are no traces, for good.
    pub differences: u64,
    /// Why the latest sample that taught nothing did not.
    pub obstacle: Option<String>,
    misses_when_full: u32,
}

impl Learned {
    /// One untraced run in this many is worth sampling.
    pub(super) fn runs_per_sample(&self) -> u64 {
        1 << self.failures.load(Relaxed).saturating_sub(FAILURES_FORGIVEN)
    }

    pub(super) fn turn_off(&self) {
        let mut knowledge = self.knowledge.lock();
        knowledge.differences += 1;
        knowledge.obstacle =
            Some("a difference from the interpreter, which is a bug to report".into());
        self.replace_tree(&mut knowledge, Tree::default());
    }

    fn replace_tree(&self, knowledge: &mut Knowledge, tree: Tree) {
        knowledge.tree = Arc::new(if knowledge.differences == 0 { tree } else { Tree::default() });
        self.version.fetch_add(1, Relaxed);
    }

    fn fail(&self, obstacle: String) {
        let failures = self.failures.load(Relaxed) + 1;
        self.failures.store(failures.min(FAILURES_FORGIVEN + HALVINGS_MAX), Relaxed);
        let mut knowledge = self.knowledge.lock();
        if knowledge.differences == 0 {
            knowledge.obstacle = Some(obstacle);
        }
    }

    fn miss_when_full(&self) {
        self.fail("too many paths, as where lists or the names of properties vary".into());
        let mut knowledge = self.knowledge.lock();
        knowledge.misses_when_full = (knowledge.misses_when_full + 1) % MISSES_BEFORE_FORGETTING;
        if knowledge.misses_when_full == 0 {
            self.replace_tree(&mut knowledge, Tree::default());
        }
    }
}

impl Learner {
    pub(super) fn new(image: Image, bundle: Bundle) -> Self {
        let workflows = image.workflows.iter().map(|_| Learned::default()).collect();
        Self { image, bundle, workflows }
    }

    /// A recorder that panics or is wrong costs the workflow its traces, and nothing more.
    pub(super) fn study(&self, sample: &Sample, replay: &mut Replay) {
        if !matches!(catching(|| self.learn(sample, replay)), Ok(Some(()))) {
            self.workflows[sample.workflow].turn_off();
        }
    }

    /// Those of a sample's path, if it can be traced. `replay` is left as a run of that would leave it.
    pub(super) fn key_uses(&self, sample: &Sample, replay: &mut Replay) -> Option<Arc<[KeyUse]>> {
        let found = catching(|| match self.record(sample, replay) {
            (Verdict::Same, Some(Ok(ops))) => Some(key_uses(&ops)),
            _ => None,
        });
        found.ok()?
    }

    fn record(
        &self,
        sample: &Sample,
        replay: &mut Replay,
    ) -> (Verdict, Option<Result<Vec<Op>, Declined>>) {
        let (entry, mut recorded) = (&self.image.workflows[sample.workflow], None);
        let verdict = sample.compare(entry, |host| {
            let recorded = recorded.insert(record(&self.image, entry, replay, host));
            recorded.as_ref().ok().map(|(_, ending)| ending.clone())
        });
        (verdict, recorded.map(|recorded| recorded.map(|(ops, _)| ops)))
    }

    /// Gives nothing if it finds a difference.
    fn learn(&self, sample: &Sample, replay: &mut Replay) -> Option<()> {
        let (entry, learned) =
            (&self.image.workflows[sample.workflow], &self.workflows[sample.workflow]);
        let tree = learned.knowledge.lock().tree.clone();
        match sample.compare(entry, |host| tree.run(replay, host)) {
            Verdict::Different => return None,
            // An earlier sample took the same path.
            Verdict::Same => return Some(()),
            Verdict::Unfinished if tree.paths == PATHS_MAX || tree.bytes() > TREE_BYTES_MAX => {
                learned.miss_when_full();
                return Some(());
            }
            Verdict::Unfinished => {}
        }
        let (verdict, recorded) = self.record(sample, replay);
        match (verdict, recorded?) {
            (Verdict::Different, _) => return None,
            (Verdict::Same, Ok(ops)) => {
                let tree = tree.with(ops)?;
                learned.replace_tree(&mut learned.knowledge.lock(), tree);
                learned.failures.store(learned.failures.load(Relaxed) / 2, Relaxed);
            }
            (_, Ok(_)) => learned.fail("an exception, or over 32 KiB of values".into()),
            (_, Err(Declined { what, stack })) => learned.fail(match self.bundle.locate(&stack) {
                Some(place) => format!("{what}, at {place}"),
                None => what,
            }),
        }
        Some(())
    }
}
