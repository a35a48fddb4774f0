//! The batches of imports and restores.
//!
//! Nobody can look an import's up or cancel it later. So a worker runs one only once it has been confirmed,
//! and then as of a moment before that. None takes effect after its call has ended.

use bytes::Bytes;
use leaseflow_protocol::load::{Load, LoadStep, Stepped};
use leaseflow_protocol::load_parts::{PartOrder, PartReport};
use leaseflow_protocol::request::import_batches;
use reqwest::Method;

use crate::admin::unreadable;
use crate::client::decided;
use crate::{Answer, Client, Code, Error, Operation, Outcome, Problem, Value, body, new_id};

impl Client {
    /// Writes names and JSON values in order, in as few batches as the limits
    /// allow. Each batch is one transaction. For speed, make several calls at once.
    pub async fn import(
        &self,
        pairs: impl IntoIterator<Item = (String, Value)>,
    ) -> Result<(), Error> {
        for pairs in import_batches(pairs) {
            self.load(Operation::Import { id: new_id(), pairs }).await?;
        }
        Ok(())
    }

    /// Commits one [`Operation::Import`] or [`Operation::Restore`]. After an error it may have
    /// been written, but it will not be written later.
    pub async fn load(&self, batch: Operation) -> Result<(), Error> {
        committed(self.submit(batch).await)
    }

    /// Takes one step of a restore, and gives how that then stands. It may be repeated.
    pub async fn take_load_step(&self, step: &LoadStep) -> Result<Load, Error> {
        Ok(self.take_load_step_in(None, step).await?.load)
    }

    /// The same, but it is refused unless the store is still the incarnation that a step has named.
    pub async fn take_load_step_in(
        &self,
        incarnation: Option<&str>,
        step: &LoadStep,
    ) -> Result<Stepped, Error> {
        let query = incarnation.map(|it| format!("?incarnation={it}")).unwrap_or_default();
        let body = serde_json::to_vec(step).expect("a step is plain data");
        self.call(Method::POST, &format!("/v1/restore{query}"), body).await
    }

    /// Loads an encoded [batch](leaseflow_protocol::load::LoadBatch). It may be repeated.
    pub async fn load_batch(&self, batch: Bytes) -> Result<(), Error> {
        self.call(Method::POST, "/v1/restore/batches", batch).await
    }

    /// Has a worker read one part of an archive for itself. It may be repeated.
    pub async fn order_part(&self, order: &PartOrder) -> Result<PartReport, Error> {
        let sent = serde_json::to_vec(order).expect("an order is plain data");
        let response = self.request(Method::POST, "/v1/restore/parts", sent).await?;
        let report = postcard::from_bytes(&body::whole(response, self.timeout).await?).ok();
        let report = report.filter(|report: &PartReport| report.part == order.part);
        report.ok_or_else(|| unreadable("it is no report of the part"))
    }
}

fn committed(answer: Answer) -> Result<(), Error> {
    match decided(answer)? {
        Outcome::Committed { .. } => Ok(()),
        Outcome::Aborted { message, .. } => {
            Err(Error::Refused(Problem::new(Code::BadRequest, message)))
        }
    }
}
