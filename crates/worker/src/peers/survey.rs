//! Asking another worker for its figures, for a cutoff, or how far it has written back.
//!
//! This has a connection of its own, so that a sample never waits behind leases,
//! nor they behind it. The other side closes one that is no longer used.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use leaseflow_engine::Cutoff;
use leaseflow_net::wire::Writer;
use leaseflow_protocol::membership::Member;
use leaseflow_protocol::store::Sequence;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::frames::Frame;
use super::link::Halves;
use super::outbound::{Terms, dial};
use crate::shell::Shell;
use crate::stats::sample::Sample;

const TERMS: Terms = Terms { reply_bytes_max: 1 << 20, is_shared: false, is_doubted: false };
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);

/// A way to one worker, which connects when it must.
#[derive(Default)]
pub(crate) struct SampleClient(Option<Halves>);

impl SampleClient {
    pub(crate) async fn ask(&mut self, shell: &Shell, address: &str) -> Option<Arc<Sample>> {
        self.call(shell, address, &Frame::Survey).await?
    }

    /// See [`leaseflow_engine::Engine::hurry_write_back`].
    pub(crate) async fn hurry_write_back(
        &mut self,
        shell: &Shell,
        member: &Member,
        entry: Sequence,
    ) -> Option<Sequence> {
        let frame = Frame::HurryWriteBack(member.tenure, entry);
        self.call(shell, &member.profile.peer_address, &frame).await?
    }

    /// See [`leaseflow_engine::Engine::cut_off`].
    pub(crate) async fn cut_off(
        &mut self,
        shell: &Shell,
        member: &Member,
        made: Option<Cutoff>,
    ) -> Option<(Cutoff, bool)> {
        self.call(shell, &member.profile.peer_address, &Frame::CutOff(member.tenure, made)).await?
    }

    /// See [`report_here`](crate::admin::trials::report_here).
    pub(crate) async fn report_trial(&mut self, shell: &Shell, member: &Member) -> Option<bool> {
        self.call(shell, &member.profile.peer_address, &Frame::ReportTrial).await
    }

    async fn call<T: DeserializeOwned>(
        &mut self,
        shell: &Shell,
        address: &str,
        frame: &Frame,
    ) -> Option<T> {
        let kept = self.0.take();
        let asking = async {
            if let Some(dialed) = kept
                && let Ok(answered) = exchange(dialed, frame).await
            {
                return Ok(answered);
            }
            exchange(dial(shell, address, TERMS, || {}).await?, frame).await
        };
        let (dialed, answer) = timeout(SAMPLE_TIMEOUT, asking).await.ok()?.ok()?;
        self.0 = Some(dialed);
        Some(answer)
    }
}

async fn exchange<T: DeserializeOwned>(
    (mut reader, mut sink): Halves,
    frame: &Frame,
) -> io::Result<(Halves, T)> {
    let mut writer = Writer::new(&mut sink);
    writer.push(frame);
    writer.flush().await?;
    let answer = reader.next().await?;
    Ok(((reader, sink), answer))
}
