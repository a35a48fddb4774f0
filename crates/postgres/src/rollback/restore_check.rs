//! Asking the other shards, before each append, whether they have been restored.
//!
//! An answer from the cache waits only for an append (rule 2), which goes to one shard. Any other
//! may have gone back, and taken with it what the workflow read. So the append waits for a *look*
//! at each of them, begun after the workflow ran. One of three things comes of it:
//!
//! - The shard answers. If it is another life, the append is not sent.
//! - It turns a new connection away, or its tables are locked or missing. The append goes on.
//! - It says nothing. It is passed over until it answers again.
//!
//! To wait in those two cases would let any shard stop every key. If it has been restored after all,
//! the next incarnation still seals this journal before it serves (rule 16).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::binding::Binding;
use crate::database::Database;
use crate::schema::identity::Identity;
use crate::session::Session;

/// Patience is counted in these, so that a pause of this process is not taken for a shard's silence.
const TICK: Duration = Duration::from_millis(50);
/// Each attempt to connect starts a process on every server.
const RECONNECT_PAUSE: Duration = Duration::from_millis(25);
/// A restore in one transaction keeps the tables locked until it ends.
const SET_UP: &str = "set lock_timeout = '10ms'";
/// In place of a request's number, it lets them all go.
const SILENT: u64 = u64::MAX;

/// Watches one shard. Its connection closes once every clone is dropped.
#[derive(Clone)]
pub(crate) struct RestoreCheck {
    binding: Arc<Binding>,
    /// The number of the last request for a look. Those that come during one share the next.
    requested: watch::Sender<u64>,
    served: watch::Receiver<u64>,
}

impl RestoreCheck {
    pub(crate) fn start(
        database: &Database,
        identity: Identity,
        binding: &Binding,
        patience: Duration,
    ) -> Self {
        let ((requested, requests), (reporter, served)) = (watch::channel(0), watch::channel(0));
        let (database, binding) = (database.clone(), Arc::new(binding.clone()));
        let connection = Connection { database, identity, binding: binding.clone(), open: None };
        tokio::spawn(connection.serve(requests, reporter, patience));
        Self { binding, requested, served }
    }

    /// Fails if any of their shards answers, and the store is another incarnation.
    pub(crate) async fn consult(all: &[Self]) -> Result<(), Error> {
        join_all(all.iter().map(Self::wait_for_a_look)).await.into_iter().collect()
    }

    async fn wait_for_a_look(&self) -> Result<(), Error> {
        self.requested.send_modify(|last| *last += 1);
        let number = *self.requested.borrow();
        self.served.clone().wait_for(|served| *served >= number).await.ok();
        self.binding.check_is_current()
    }
}

struct Connection {
    database: Database,
    identity: Identity,
    binding: Arc<Binding>,
    open: Option<Session>,
}

impl Connection {
    async fn serve(
        mut self,
        mut requests: watch::Receiver<u64>,
        reporter: watch::Sender<u64>,
        patience: Duration,
    ) {
        while !reporter.is_closed() && requests.changed().await.is_ok() {
            let number = *requests.borrow_and_update();
            if self.look_within(patience, || _ = reporter.send_replace(SILENT)).await {
                reporter.send_replace(number);
            } else {
                // Appends wait for it again only once it is prompt.
                requests.mark_changed();
            }
            if self.open.is_none() {
                sleep(RECONNECT_PAUSE).await;
            }
        }
    }

    /// Says whether it was prompt. A look that is late is still finished, since it may bring news.
    async fn look_within(&mut self, patience: Duration, on_silence: impl FnOnce()) -> bool {
        let mut look = pin!(self.look());
        for _ in 0..patience.div_duration_f32(TICK) as u64 {
            if timeout(TICK, &mut look).await.is_ok() {
                return true;
            }
        }
        on_silence();
        look.await;
        false
    }

    /// The binding keeps what it finds, and the pools report what is wrong with the shard.
    async fn look(&mut self) {
        // That an old connection fails says nothing about the server that is there now.
        if let Some(session) = &mut self.open
            && session.check_binding().await.is_ok()
        {
            return;
        }
        self.open = None;
        self.open = self.connect().await.ok();
    }

    async fn connect(&self) -> Result<Session, Error> {
        let mut session = self.database.connect().await?;
        session.run_script(SET_UP).await?;
        self.identity.confirm(&mut session).await?;
        session.bind(&self.binding).await?;
        Ok(session)
    }
}
