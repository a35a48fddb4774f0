//! Keeping split values' [totals](leaseflow_protocol::totals) with each cut, so that the feed can
//! begin at any.
//!
//! No one worker could read every segment, or even a small object for each. So a segment's
//! [`Portions`] are reported to the store along with it, and whoever writes a cut gets them from
//! there. Only those that cannot be reported become an object beside the segment.

use std::sync::atomic::{AtomicBool, Ordering};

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
use crate::place::Copies;
use crate::spare_time::{SPARE_TIME, patience_for};
use crate::threads::{aside, compute};

const OBJECTS_AT_ONCE: usize = 256;
/// A shorter segment is packed in under a millisecond, which holds up no commit.
const SPARE_TIME_BYTES_MIN: usize = 256 << 10;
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
    ///
    /// `transactions` reads about `bytes`, and may be called twice.
    pub async fn put_segment<Transactions: Iterator<Item = Transaction>>(
        &self,
        timeline: Timeline,
        (tick, tenure): (Tick, Tenure),
        bytes: usize,
        transactions: impl FnOnce() -> Transactions + Clone + Send + 'static,
    ) -> Result<Option<Value>, Error> {
        let path = Name::Segment(tick, tenure).path(timeline);
        let seed = self.seed(&path);
        let pack = move |is_wanted: &AtomicBool| {
            let mut portions = Portions::default();
            let wanted = transactions().take_while(|_| is_wanted.load(Ordering::Relaxed));
            (packing::pack(wanted.inspect(|it| portions.note(it)), seed), portions)
        };
        let is_long = bytes >= SPARE_TIME_BYTES_MIN;
        let pack = move || {
            if is_long { SPARE_TIME.run(patience_for(bytes), pack) } else { pack(&true.into()) }
        };
        let (object, portions) = compute(pack).await?;
        self.put_packed(path, object, Copies::Same).await?;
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
