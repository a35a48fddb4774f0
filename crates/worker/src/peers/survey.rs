//! Asking another worker for its figures.
//!
//! This has a connection of its own, so that a sample never waits behind leases,
//! nor they behind it. The other side closes one that is no longer used.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_net::wire::Writer;
use tokio::time::timeout;

use super::frames::Frame;
use super::outbound::{Dialed, dial};
use crate::shell::Shell;
use crate::stats::sample::Sample;

const SAMPLE_BYTES_MAX: usize = 1 << 20;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);

/// A way to one worker, which connects when it must.
#[derive(Default)]
pub(crate) struct SampleClient(Option<Dialed>);

impl SampleClient {
    pub(crate) async fn ask(&mut self, shell: &Shell, address: &str) -> Option<Arc<Sample>> {
        let kept = self.0.take();
        let asking = async {
            if let Some(dialed) = kept
                && let Ok(answered) = exchange(dialed).await
            {
                return Ok(answered);
            }
            exchange(dial(shell, address, SAMPLE_BYTES_MAX, || {}).await?).await
        };
        let (dialed, sample) = timeout(SAMPLE_TIMEOUT, asking).await.ok()?.ok()?;
        self.0 = Some(dialed);
        sample
    }
}

async fn exchange((mut reader, mut sink): Dialed) -> io::Result<(Dialed, Option<Arc<Sample>>)> {
    let mut writer = Writer::new(&mut sink);
    writer.push(&Frame::Survey);
    writer.flush().await?;
    let sample = reader.next().await?;
    Ok(((reader, sink), sample))
}
