//! Keeping two live processes from both acting as one node.
//!
//! Raft would count one's acknowledgements and the other's votes as if they came from one disk. So
//! a node stops if another answers with its index, at the address that it gives for itself or at
//! the one that its peers have for it. Only an address at which nobody answers is taken over.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use tokio::time::sleep;

use crate::net::Purpose;
use crate::raft::context::Context;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Context {
    /// Runs until another node answers there.
    pub(crate) async fn watch_own_address(&self) -> io::Result<Infallible> {
        loop {
            self.check_own_address().await?;
            self.boot.is_alone.set(()).ok();
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn check_own_address(&self) -> io::Result<()> {
        let Some(address) = self.directory.address(self.identity.index) else { return Ok(()) };
        self.check_address(address).await
    }

    /// Fails if the placement map has this node elsewhere, and another answers there.
    pub(crate) async fn check_former_address(&self) -> io::Result<()> {
        let (me, placement) = (self.identity.index, self.directory.placement());
        match placement.addresses.get(&me).map(|known| known.text.clone()) {
            Some(former) if Some(&former) != self.directory.address(me).as_ref() => {
                self.check_address(former).await
            }
            _ => Ok(()),
        }
    }

    async fn check_address(&self, address: String) -> io::Result<()> {
        let me = self.identity.index;
        match self.directory.with_address(me, &address).ask::<u64>(me, Purpose::BootId).await {
            Ok(boot_id) if boot_id != self.boot_id => Err(io::Error::other(format!(
                "store node {me} is already running at {address}; stop one of the two, or give \
                 this one a new index and an empty folder"
            ))),
            _ => Ok(()),
        }
    }
}
