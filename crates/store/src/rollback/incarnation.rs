//! Drawing the store's [`Incarnation`]s.
//!
//! A founder draws one at its first start. A replica draws one before it takes part, if its group
//! [may have gone back](crate::rollback::startup::may_have_gone_back). Each is above all that its node knows
//! of, and spreads with the placement map, in which the latest wins.
//!
//! - It is on the disk of every node that has not been given up on before that group goes on. So
//!   whatever is interrupted, no group serves a shorter history under the old incarnation.
//! - A node hangs up on the workers of any incarnation but its own (rule 15).

use std::io;

use leaseflow_protocol::store::Incarnation;

use crate::control::placement::PlacementMap;
use crate::membership::FIRST_LOG_ID;
use crate::raft::context::Context;

impl Context {
    /// For a node that is starting, and has read its placement map.
    pub(crate) fn draw_first_incarnation(&self) -> io::Result<()> {
        let mut placement = PlacementMap::clone(&self.directory.placement());
        let Some(group) = self.identity.shape.groups_on(self.identity.index).next() else {
            return Ok(());
        };
        if placement.incarnation == Incarnation::default()
            && self.disk.header(group)?.last == Some(FIRST_LOG_ID)
        {
            placement.incarnation = self.draw();
            self.disk.save_placement(&placement)?;
            self.directory.learn(placement);
        }
        Ok(())
    }

    /// Makes every worker start afresh, as the news reaches the nodes that it uses.
    pub(crate) async fn begin_incarnation(&self) -> io::Result<()> {
        let known = PlacementMap::clone(&self.directory.placement());
        self.learn(PlacementMap { incarnation: self.draw(), ..known }).await
    }

    /// The time comes first, so that it is most likely above those that every disk has forgotten.
    fn draw(&self) -> Incarnation {
        let known_ms = (self.directory.placement().incarnation.0 >> 64) as u64;
        let drawn_ms = (self.wall_ms)().max(known_ms.saturating_add(1));
        let salt = u64::from(self.identity.index) << 48 | crate::leadership::nonce() >> 16;
        Incarnation(u128::from(drawn_ms) << 64 | u128::from(salt))
    }
}
