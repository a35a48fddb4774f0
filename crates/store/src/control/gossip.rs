//! How a node keeps its placement map: on its disk, and level with every other node's.
//!
//! News is durable before it is acted on or passed on. So a node that has said
//! that it knows of its membership in a group will open that replica at every start.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join;
use leaseflow_net::fan_out::all_or_first_error;
use tokio::time::sleep;

use crate::control::placement::{Address, Boot, PlacementMap};
use crate::membership::Nodes;
use crate::net::Connection;
use crate::raft::context::Context;
use crate::rollback::creation;
use crate::shape::NodeIndex;
use crate::threads::blocking;

const GOSSIP_INTERVAL: Duration = Duration::from_secs(1);
/// Until any node has answered, since this one is not ready before that.
const FIRST_GOSSIP_INTERVAL: Duration = Duration::from_millis(40);

impl Context {
    /// Runs until the disk fails.
    pub(crate) async fn gossip(&self) -> io::Result<Infallible> {
        loop {
            self.announce().await?;
            let was_in_touch = self.is_in_touch();
            let (founders, added): (Nodes, Nodes) =
                self.other_nodes().into_iter().partition(|node| *node < self.identity.shape.nodes);
            let asking_founders = async {
                self.exchange_placements(&founders).await?;
                self.boot.has_asked_founders.set(()).ok();
                let refusing: Nodes = self.refusals.lock().keys().copied().collect();
                for node in refusing {
                    self.give_way_to_rival(node).await?;
                }
                Ok(())
            };
            try_join(asking_founders, self.exchange_placements(&added)).await?;
            sleep(if was_in_touch { GOSSIP_INTERVAL } else { FIRST_GOSSIP_INTERVAL }).await;
        }
    }

    /// Whether it has seen another node's placement map since it started, if there is another.
    pub(crate) fn is_in_touch(&self) -> bool {
        self.has_gossiped.load(Ordering::Relaxed) || self.other_nodes().is_empty()
    }

    pub(crate) fn other_nodes(&self) -> Nodes {
        &self.directory.nodes() - &[self.identity.index].into()
    }

    /// Returns those that did not answer.
    pub(crate) async fn exchange_placements(&self, nodes: &Nodes) -> io::Result<Nodes> {
        let exchanges = nodes.iter().map(async |&node| {
            let swapped = self.swap_placements(node).await;
            self.healing.record_gossip(node, swapped.is_ok());
            let Ok(theirs) = swapped.inspect_err(|error| self.log_refusal(node, error)) else {
                return Ok(Some(node));
            };
            self.refusals.lock().remove(&node);
            self.boot.given_up.lock().remove(&node);
            self.learn(theirs).await?;
            self.note_answer(node).await?;
            self.has_gossiped.store(true, Ordering::Relaxed);
            io::Result::Ok(None)
        });
        Ok(all_or_first_error(exchanges).await?.into_iter().flatten().collect())
    }

    /// Fails if the two maps are of different creations, since neither node then learns anything.
    pub(crate) async fn swap_placements(&self, node: NodeIndex) -> io::Result<PlacementMap> {
        if node >= self.identity.shape.nodes {
            self.hear_founders_first().await;
        }
        let ours = self.directory.placement();
        let theirs = self.directory.swap_placements(node, &ours).await?;
        if !ours.creation.conflicts_with(&theirs.creation) {
            return Ok(theirs);
        }
        let _saving = self.saving_placement.lock().await;
        if self.directory.adopt_creation(Some(self.identity.index), node, &theirs) {
            return Err(io::ErrorKind::Interrupted.into());
        }
        Err(io::Error::other(format!("store node {node}: {}", creation::REFUSAL)))
    }

    /// An empty disk keeps the first creation that it hears of, and any other node or caller may be
    /// left from an earlier store.
    async fn hear_founders_first(&self) {
        if self.directory.placement().creation.id().is_none() {
            self.boot.has_asked_founders.wait().await;
        }
    }

    /// A node of another version or cluster would otherwise only seem to be down.
    fn log_refusal(&self, node: NodeIndex, error: &io::Error) {
        let reason = error.to_string();
        if error.kind() == io::ErrorKind::Other
            && self.refusals.lock().insert(node, reason.clone()).is_none_or(|last| last != reason)
        {
            tracing::warn!("this node is turned away by {reason}");
        }
    }

    /// Learns all that any node knows. Returns those that did not answer, and have not left.
    pub(crate) async fn consult_everyone(&self) -> io::Result<Nodes> {
        Ok(&self.ask_everyone().await? - &self.departed())
    }

    /// The same, but returns those that have left too.
    pub(crate) async fn ask_everyone(&self) -> io::Result<Nodes> {
        let (mut consulted, mut silent) = (Nodes::new(), Nodes::new());
        // An empty disk knows only the initial nodes, whose placement maps may name others to ask.
        while let unconsulted = &self.other_nodes() - &consulted
            && !unconsulted.is_empty()
        {
            silent.extend(self.exchange_placements(&unconsulted).await?);
            consulted.extend(unconsulted);
        }
        Ok(silent)
    }

    pub(crate) async fn serve_placement(&self, mut caller: Connection) -> io::Result<()> {
        let news: PlacementMap = caller.receive().await?;
        let learning = async {
            // Founders that are new wait for each other's answers.
            if news.creation.id().is_some() {
                self.hear_founders_first().await;
            }
            self.learn(news).await
        };
        caller.while_open(learning).await?;
        caller.send(self.directory.placement().as_ref()).await
    }

    pub(crate) async fn learn(&self, mut news: PlacementMap) -> io::Result<()> {
        if self.directory.placement().creation.conflicts_with(&news.creation) {
            return Ok(());
        }
        // No node adds a founding group. One that believed this would open it twice at every start.
        news.added.retain(|group, _| self.identity.shape.parent_of(*group).is_some());
        // An old disk must not come to look as if it had been there for a later boot.
        let heard = news.boots.remove(&self.identity.index);
        if self
            .boot
            .announced
            .get()
            .zip(heard)
            .is_some_and(|(own, heard)| own.is_found_stale_by(&heard))
        {
            self.boot.is_found_stale.set(()).ok();
        }
        self.save(news).await
    }

    pub(crate) async fn record_boot(&self, boot: Boot) -> io::Result<()> {
        let boots = [(self.identity.index, *self.boot.announced.get_or_init(|| boot))].into();
        self.save(PlacementMap { boots, ..PlacementMap::default() }).await
    }

    async fn save(&self, news: PlacementMap) -> io::Result<()> {
        let (saving, directory) =
            (self.saving_placement.clone().lock_owned().await, &self.directory);
        let mut placement = PlacementMap::clone(&directory.placement());
        let keeps_its_history = placement.ruling < news.ruling
            && news.ruling.heard.contains(&self.identity.index)
            && !placement.creation.conflicts_with(&news.creation);
        if keeps_its_history {
            placement.ruling = news.ruling.clone();
        }
        let is_news = placement.merge(news) || keeps_its_history;
        // Whoever has such a floor turns this node away, and says why.
        if !is_news || placement.version_floor() > directory.versions.newest {
            return Ok(());
        }
        self.note_strangers(&placement)?;
        let (disk, directory) = (self.disk.clone(), directory.clone());
        blocking(move || {
            let _saving = saving;
            disk.save_placement(&placement).map(|()| directory.learn(placement))
        })
        .await
    }

    /// An address has revision 0 until its node is in touch, so that an empty disk's first word never
    /// displaces that of a node that is running.
    async fn announce(&self) -> io::Result<()> {
        let (is_in_touch, placement) = (self.is_in_touch(), self.directory.placement());
        self.check_former_address().await?;
        let me = self.identity.index;
        let Some(text) = self.directory.address(me) else { return Ok(()) };
        let zone = self.zone.clone();
        let is_right = |known: &Address| known.text == text && known.zone == zone;
        let revision = match placement.addresses.get(&me) {
            Some(known) if is_right(known) && (known.revision > 0 || !is_in_touch) => {
                return Ok(());
            }
            Some(known) => known.revision.saturating_add(1),
            None => 0,
        };
        let addresses = [(me, Address { revision, text, zone })].into();
        self.learn(PlacementMap { addresses, ..PlacementMap::default() }).await
    }
}
