//! Keeping split values' [`Totals`] with each cut, so that the feed can begin at any.
//!
//! No one worker could read every segment. So a segment that has portions gets a small object beside
//! it, with the last write of each, and whoever writes a cut reads only those.

use std::mem;
use std::sync::{Arc, Mutex};

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::archive::Cut;
use leaseflow_protocol::feed::Transaction;
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::totals::{Portions, Totals};

use crate::error::Error;
use crate::layout::Name;
use crate::objects::Archive;

const OBJECTS_AT_ONCE: usize = 128;

impl Archive {
    /// Writes a segment, and its portions.
    pub async fn put_segment(
        &self,
        timeline: Timeline,
        (tick, tenure): (Tick, Tenure),
        transactions: impl Iterator<Item = Transaction> + Send + 'static,
    ) -> Result<(), Error> {
        const UNPOISONED: &str = "a panic has failed the put";
        let portions = Arc::new(Mutex::new(Portions::default()));
        let noted = portions.clone();
        let transactions = transactions.inspect(move |it| noted.lock().expect(UNPOISONED).note(it));
        self.put(timeline, Name::Segment(tick, tenure), transactions).await?;
        let portions = mem::take(&mut *portions.lock().expect(UNPOISONED));
        if portions.is_empty() {
            return Ok(());
        }
        self.put(timeline, Name::Portions(tick, tenure), [portions]).await
    }

    /// Brings `totals` from the cut before `tick` to `cut`.
    pub async fn advance_totals(
        &self,
        timeline: Timeline,
        (tick, cut): (Tick, &Cut),
        totals: &mut Totals,
    ) -> Result<(), Error> {
        let read = |tenure| self.find::<Portions>(timeline, Name::Portions(tick, tenure));
        let found = stream::iter(cut.tenures.clone()).map(read).buffered(OBJECTS_AT_ONCE);
        let found: Vec<_> = found.try_collect().await?;
        totals.advance(tick, &Vec::from_iter(found.into_iter().flatten()));
        Ok(())
    }
}
