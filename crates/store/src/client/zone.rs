//! Beginning a worker's tenure in a journal group that is led in its own zone.

use std::sync::Arc;
use std::time::Duration;

use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Unavailable};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::Client;

/// A tenure that ends sooner may have had a sick journal group, which the next must be free to leave.
const SOUND_TENURE_MIN: Duration = Duration::from_secs(20);
const SURVEY_TIMEOUT: Duration = Duration::from_millis(200);

pub(super) struct Zone {
    name: String,
    /// When the last tenure was begun.
    begun: Mutex<Option<Instant>>,
}

impl Client {
    /// For a worker in the zone that store nodes know by this name.
    pub fn in_zone(self, name: Option<String>) -> Self {
        name.iter().for_each(|name| _ = self.router.zone.set(name.clone()));
        Self { zone: name.map(|name| Arc::new(Zone { name, begun: Mutex::default() })), ..self }
    }
}

impl Zone {
    pub(super) async fn begin(
        self: Arc<Self>,
        client: Client,
        profile: Profile,
        nonce: u64,
    ) -> Result<Reply, Unavailable> {
        let (directory, send) = (&client.directory, |it| client.router.send(Request::Meta(it), 0));
        let near = || directory.placement().tenures_led_in(directory.shape, &self.name);
        if near().is_none() {
            // A new store's nodes have heard of each other's zones by the time that it serves.
            send(MetaRequest::Clock).await?;
            _ = timeout(SURVEY_TIMEOUT, directory.survey()).await;
        }
        let was_sound = self.begun.lock().is_none_or(|at| at.elapsed() >= SOUND_TENURE_MIN);
        let request = match near().filter(|_| was_sound) {
            Some(numbers) => MetaRequest::BeginAmong(profile, nonce, numbers),
            None => MetaRequest::Begin { profile, nonce },
        };
        let reply = send(request).await?;
        if matches!(reply, Reply::Begun(..)) {
            *self.begun.lock() = Some(Instant::now());
        }
        Ok(reply)
    }
}
