//! The batches of imports and restores.
//!
//! Nobody can look one up or cancel it later. So a worker runs none after its timeout, and no call
//! here fails before that has passed.

use std::time::{Duration, Instant};

use leaseflow_protocol::request::import_batches;
use leaseflow_protocol::restore::{Mark, Step};

use crate::client::{decided, failure};
use crate::{Answer, Client, Code, Error, Id, Operation, Outcome, Problem, Value, new_id};

/// A worker notices a timeout only at its next tick.
const EXPIRY_MARGIN: Duration = Duration::from_millis(250);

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
        committed(self.submit_bulk(batch).await)
    }

    /// Shuts out whatever batches of [`Client::import_fenced`] are on their way from clients that
    /// have gone. Gives the epoch for this client's own.
    pub async fn fence_imports(&self) -> Result<Value, Error> {
        match self.submit_bulk(Operation::FenceImports).await {
            Answer::Found(Some(epoch)) => Ok(epoch),
            other => Err(failure(other)),
        }
    }

    /// Commits one batch of an import, and moves on to any later `epoch`. Calls that run in
    /// parallel are faster if each has another `copy`. It is written at most once for `id`.
    pub async fn import_fenced(
        &self,
        id: Id,
        pairs: Vec<(String, Value)>,
        epoch: &mut Value,
        copy: u8,
    ) -> Result<(), Error> {
        loop {
            let (id, pairs) = (id.clone(), pairs.clone());
            let batch = Operation::FencedImport { id, pairs, epoch: epoch.clone(), copy };
            match self.submit_bulk(batch).await {
                Answer::Found(Some(current)) => *epoch = current,
                Answer::Found(None) => {
                    let message = "another cluster now answers there";
                    return Err(Error::Unknown(Problem::new(Code::Unavailable, message)));
                }
                answer => return committed(answer),
            }
        }
    }

    /// Takes one step in the restore of a backup, and gives the cluster's mark, if it has one.
    pub async fn restore(&self, step: Step) -> Result<Option<Mark>, Error> {
        match self.submit_bulk(Operation::RestoreStep(step)).await {
            Answer::Found(None) => Ok(None),
            Answer::Found(Some(mark)) => {
                Mark::decode(&mark).map(Some).ok_or_else(|| failure(Answer::Found(Some(mark))))
            }
            other => Err(failure(other)),
        }
    }

    /// Gives up only when every copy that is still on its way would come too late to run.
    async fn submit_bulk(&self, batch: Operation) -> Answer {
        let deadline = Instant::now() + self.timeout;
        let answer = self.submit(batch).await;
        if matches!(answer, Answer::Unknown(_)) {
            tokio::time::sleep_until((deadline + EXPIRY_MARGIN).into()).await;
        }
        answer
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
