//! Which link carries this worker's messages to each tenure.
//!
//! A tenure that has no connection takes any on which it is heard. So an answer needs no dial, and a
//! worker that was fenced goes on with the connections of its last tenure.
//!
//! When a connection breaks it is dialled again at once, because a refusal is the first news that a
//! process has died, well before its lease runs out.

use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use leaseflow_engine::Envelope;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::{Member, View};
use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::link::Link;
use super::outbound::connect;
use crate::shell::Shell;

/// The engine's way out to other workers.
#[derive(Default)]
pub(crate) struct Peers(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// It has every tenure that a message is sent to.
    view: Arc<View>,
    ways: HashMap<Tenure, Way>,
}

struct Way {
    link: Arc<Link>,
    /// While the link has no connection. To drop this ends its dials.
    dialing: Option<DropGuard>,
}

impl Peers {
    pub(crate) fn send(&self, shell: &Arc<Shell>, envelope: Envelope) {
        let Table { view, ways } = &mut *self.0.lock();
        let Some(member) = view.member(envelope.to) else { return };
        let way = ways.entry(envelope.to);
        let way = way.or_insert_with(|| Way::dial(shell, view, member, Arc::default(), Ok(())));
        way.link.send(envelope, &shell.metrics);
    }

    pub(crate) fn handle_view(&self, view: Arc<View>) {
        let mut table = self.0.lock();
        table.ways.retain(|tenure, _| !view.is_retired(*tenure));
        table.view = view;
    }

    pub(super) fn view(&self) -> Arc<View> {
        self.0.lock().view.clone()
    }

    /// `tenure` has been heard on `link`, and reads what is sent there.
    pub(super) fn offer(&self, tenure: Tenure, link: &Arc<Link>) {
        let ways = &mut self.0.lock().ways;
        if ways.get(&tenure).is_none_or(|way| way.dialing.is_some())
            && let Some(old) = ways.insert(tenure, Way { link: link.clone(), dialing: None })
        {
            link.outbox.take_over(&old.link.outbox);
        }
    }

    /// Says whether `link` is still the way to `tenure`, which it then stays while it is connected.
    fn handle_dialed(&self, tenure: Tenure, link: &Arc<Link>) -> bool {
        let ways = &mut self.0.lock().ways;
        let way = ways.get_mut(&tenure).filter(|way| Arc::ptr_eq(&way.link, link));
        way.and_then(|way| way.dialing.take()).is_some()
    }

    /// The connection of `link` has `ended`, by an error or for being idle.
    pub(super) fn handle_end(&self, shell: &Arc<Shell>, link: Arc<Link>, ended: io::Result<()>) {
        let Table { view, ways } = &mut *self.0.lock();
        let served = ways.extract_if(|_, way| Arc::ptr_eq(&way.link, &link));
        let latest = served.map(|(tenure, _)| tenure).max();
        let Some(member) = latest.and_then(|tenure| view.member(tenure)) else { return };
        if let Err(error) = &ended {
            let Member { tenure, profile, .. } = member;
            tracing::info!("lost the connection to {tenure} at {}: {error}", profile.peer_address);
        }
        ways.insert(member.tenure, Way::dial(shell, view, member, link, ended));
    }
}

impl Way {
    fn dial(
        shell: &Arc<Shell>,
        view: &View,
        member: &Member,
        link: Arc<Link>,
        last: io::Result<()>,
    ) -> Self {
        let (tenure, profile, cancel) =
            (member.tenure, member.profile.clone(), CancellationToken::new());
        let way = Self { link: link.clone(), dialing: Some(cancel.clone().drop_guard()) };
        let (tasks, shell, workers) = (&shell.tasks, shell.clone(), view.members.len());
        tasks.spawn(async move {
            let connecting = connect(&shell, &link, tenure, &profile.peer_address, workers, last);
            if let Some(dialed) = cancel.run_until_cancelled(connecting).await
                && shell.peers.handle_dialed(tenure, &link)
            {
                let ended = link.carry(&shell, &profile.name, Some(tenure), dialed).await;
                shell.peers.handle_end(&shell, link, ended);
            }
        });
        way
    }
}
