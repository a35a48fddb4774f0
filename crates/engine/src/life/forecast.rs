//! Running on the forecast of a claim, so that it and the append become durable side by side.
//!
//! A key that is adopted from a forecast is held like any other. The journal names it as
//! a premise, and lets nothing leave until the claim's reply has confirmed that (rule 15).
//! Later workflows may have built on it by then, so a wrong one is never undone piece
//! by piece: the tenure ends, and recovery keeps the entries that came before it.

use std::iter;

use leaseflow_protocol::forecast::{ClaimNumber, Forecast, Premise};
use leaseflow_protocol::store::{Reply, Shard, Unavailable};

use super::Life;
use super::claims::Heard;
use crate::Counter;
use crate::config::RETRY_PAUSE_MS;

impl Life {
    pub(crate) fn handle_forecast(&mut self, shard: Shard, claim: ClaimNumber, forecast: Forecast) {
        let Some(mut batch) = self.claims.take_unforecast(shard, claim) else { return };
        for (claimed, record) in batch.iter_mut().zip(forecast) {
            claimed.heard = self.handle_forecast_key(*claimed, record);
            match claimed.heard {
                Heard::Nothing => {}
                Heard::Lead => self.stats.count(Counter::EarlyLeads),
                Heard::Premise(stamp) => {
                    self.stats.count(Counter::Premises);
                    let key = self.cache[claimed.slot].key.clone();
                    self.journal.assume(Premise { claim, key, stamp });
                }
            }
        }
        self.claims.put_back(shard, claim, batch);
    }

    pub(super) fn handle_claimed(
        &mut self,
        shard: Shard,
        claim: ClaimNumber,
        reply: Result<Reply, Unavailable>,
    ) {
        // Only this very claim can meet a premise that names it.
        if reply.is_err()
            && self.claims.repeat_if_premised(shard, claim, self.now_ms + RETRY_PAUSE_MS)
        {
            return self.stats.count(Counter::ClaimsRepeated);
        }
        let records = if let Ok(Reply::Records(records)) = reply { records } else { Vec::new() };
        let records = records.into_iter().map(Some).chain(iter::repeat(None));
        for (claimed, record) in self.claims.finish(shard, claim).into_iter().zip(records) {
            let Heard::Premise(stamp) = claimed.heard else {
                self.handle_claimed_key(claimed, record);
                continue;
            };
            let given = record.map(|record| (record.holder, record.stamp()));
            self.is_misled |= given != Some((Some(self.tenure), stamp));
        }
        if self.is_misled {
            return self.stats.count(Counter::WrongForecasts);
        }
        self.journal.confirm(claim);
        self.release_durable();
    }
}
