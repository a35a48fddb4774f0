//! Taking tokens off the list once they have ended.
//!
//! Each node refuses a token from its end, by its own clock. This makes a revocation of that, which
//! also reaches calls that are waiting, and nodes whose clocks are slow.

use std::sync::Arc;
use std::time::Duration;

use leaseflow_net::access::{Keyring, tokens};
use tokio::time::sleep;

use crate::shell::Shell;

/// About how often some worker of the cluster looks.
const INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn keep_dropping(shell: Arc<Shell>, keyring: Arc<Keyring>) {
    loop {
        // Every worker takes turns, so no one clock or worker is relied on.
        let workers = shell.standing.borrow().view.live().count().max(1);
        sleep(INTERVAL.mul_f64(workers as f64 * (0.5 + rand::random::<f64>()))).await;
        if keyring.has_expired_tokens() {
            tokens::drop_expired(&*shell.store).await;
        }
    }
}
