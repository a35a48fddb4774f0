//! The batches of imports and restores.
//!
//! Nobody can look one up or cancel it later. So a worker runs one only once it has been confirmed,
//! and then as of a moment before that. None takes effect after its call has ended.

use leaseflow_protocol::request::import_batches;
use leaseflow_protocol::restore::{Mark, RestoreStep};

use crate::client::{decided, failure};
use crate::{Answer, Client, Code, Error, Operation, Outcome, Problem, Value, new_id};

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

    /// Takes one step in the restore of a backup, and gives the cluster's mark, if it has one.
    pub async fn restore(&self, step: RestoreStep) -> Result<Option<Mark>, Error> {
        match self.submit(Operation::RestoreStep(step)).await {
            Answer::Found(None) => Ok(None),
            Answer::Found(Some(mark)) => {
                Mark::decode(&mark).map(Some).ok_or_else(|| failure(Answer::Found(Some(mark))))
            }
            other => Err(failure(other)),
        }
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
