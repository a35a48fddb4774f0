//! Keeping split values' [totals](leaseflow_protocol::totals) with each cut, so that the feed can
//! begin at any.
//!
//! No one worker could read every segment, or even a small object for each. So a segment's
//! [`Portions`] are reported to the store along with it, and whoever writes a cut gets them from
//! there. Only those that cannot be reported become an object beside the segment.

use std::mem;
use std::sync::{Arc, Mutex};

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::archive::{Cut, ReportedPortions};
use leaseflow_protocol::feed::Transaction;
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::totals::Portions;
use leaseflow_protocol::{Tenure, Value};

use crate::error::Error;
use crate::layout::Name;
use crate::objects::Archive;
use crate::packing;
use crate::threads::aside;

const OBJECTS_AT_ONCE: usize = 256;
const REPORTED_BYTES_MAX: usize = 16 << 10;
/// What is reported has no name to seed its checksum with.
const REPORTED_SEED: u64 = 0;

/// None take no bytes, so the store always has room to say that.
fn encode(portions: &Portions) -> Value {
    match portions.is_empty() {
        true => Value::default(),
        false => packing::pack([portions], REPORTED_SEED).into(),
    }
}

fn decode(bytes: &[u8]) -> Option<Portions> {
    let mut portions = Portions::default();
    if !bytes.is_empty() {
        packing::unpack(packing::checked(bytes, REPORTED_SEED)?, |only| portions = only)?;
    }
    Some(portions)
}

impl Archive {
    /// Writes a segment. It gives its portions to be reported, or else has written those too.
    pub async fn put_segment(
        &self,
        timeline: Timeline,
        (tick, tenure): (Tick, Tenure),
        transactions: impl Iterator<Item = Transaction> + Send + 'static,
    ) -> Result<Option<Value>, Error> {
        const UNPOISONED: &str = "a panic has failed the put";
        let portions = Arc::new(Mutex::new(Portions::default()));
        let noted = portions.clone();
        let transactions = transactions.inspect(move |it| noted.lock().expect(UNPOISONED).note(it));
        self.put(timeline, Name::Segment(tick, tenure), transactions).await?;
        let portions = mem::take(&mut *portions.lock().expect(UNPOISONED));
        let encoded = encode(&portions);
        if encoded.len() <= REPORTED_BYTES_MAX {
            return Ok(Some(encoded));
        } else if !portions.is_empty() {
            self.put(timeline, Name::Portions(tick, tenure), [portions]).await?;
        }
        Ok(None)
    }

    /// For each of some cuts, the portions of its segments, in the order of their tenures.
    pub async fn portions(
        &self,
        timeline: Timeline,
        cuts: &[(Tick, Cut)],
        reported: ReportedPortions,
    ) -> Result<Vec<Vec<Portions>>, Error> {
        let segments =
            cuts.iter().flat_map(|(tick, cut)| cut.tenures.iter().map(|it| (*tick, *it)));
        let (archive, segments) = (self.clone(), Vec::from_iter(segments));
        let read = async move {
            let read = |segment| archive.portions_of(timeline, segment, &reported);
            stream::iter(segments).map(read).buffered(OBJECTS_AT_ONCE).try_collect::<Vec<_>>().await
        };
        let mut all = aside(read).await??.into_iter();
        Ok(cuts.iter().map(|(_, cut)| all.by_ref().take(cut.tenures.len()).collect()).collect())
    }

    async fn portions_of(
        &self,
        timeline: Timeline,
        (tick, tenure): (Tick, Tenure),
        reported: &ReportedPortions,
    ) -> Result<Portions, Error> {
        let Some(kept) = reported.get(&tick).and_then(|of_cut| of_cut.get(&tenure)) else {
            return Ok(self
                .find(timeline, Name::Portions(tick, tenure))
                .await?
                .unwrap_or_default());
        };
        if let Some(portions) = kept.as_deref().and_then(decode) {
            return Ok(portions);
        }
        let note = |portions: &mut Portions, transaction| portions.note(&transaction);
        self.fold(timeline, Name::Segment(tick, tenure), Portions::default(), note).await
    }
}
