//! Refusing to read records that are only partly [loaded](leaseflow_protocol::load).
//!
//! The engine runs nothing on a closed cluster, but these reads go round it. Batches are loaded in any
//! order, so a standby or an unfinished restore may have half of a transfer.

use leaseflow_protocol::load::Load;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Code, Problem};

use crate::shell::Shell;

const ADVICE: &str = "what it has loaded is no one cut, so its books need not balance; for an export \
                      or a listing of it even so, pass --as-loaded, or as_loaded=true over HTTP";
const CHANGED: &str = "a restore or a promotion went on during this read; try again";

/// How much must be loaded for a read to be answered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wanted {
    Everything,
    AsLoaded,
}

/// The load as it was before a read began.
#[derive(Clone)]
pub(crate) struct Loaded {
    wanted: Wanted,
    load: Option<Box<Load>>,
}

impl Wanted {
    pub(crate) fn of(as_loaded: bool) -> Self {
        if as_loaded { Self::AsLoaded } else { Self::Everything }
    }

    /// Call it before the read, with the store's view.
    pub(crate) fn check(self, view: &View) -> Result<Loaded, Problem> {
        view.check_is_not_replaced()?;
        match view.load.as_deref().filter(|load| self == Self::Everything && load.is_partial()) {
            Some(load) => {
                Err(Problem::new(Code::Unavailable, format!("{}; {ADVICE}", load.why_closed())))
            }
            None => Ok(Loaded { wanted: self, load: view.load.clone() }),
        }
    }

    /// Gives what `read` does, if the load allowed it throughout.
    pub(crate) async fn read<T>(
        self,
        shell: &Shell,
        read: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        // An old view will do, since any later change of the load fails the confirmation.
        let known = self.check(&shell.standing.borrow().view);
        let loaded = match known {
            Ok(loaded) => loaded,
            Err(_) => {
                shell.check_is_not_replaced()?;
                self.check(&shell.current_view().await?)?
            }
        };
        let answer = read.await?;
        loaded.confirm(&shell.current_view().await?).map(|()| answer)
    }
}

impl Loaded {
    /// Call it after the read, with the store's view. The cluster may have been closed meanwhile.
    pub(crate) fn confirm(&self, view: &View) -> Result<(), Problem> {
        self.wanted.check(view)?;
        if self.wanted == Wanted::Everything && view.load != self.load {
            return Err(Problem::new(Code::Unavailable, CHANGED));
        }
        Ok(())
    }
}
