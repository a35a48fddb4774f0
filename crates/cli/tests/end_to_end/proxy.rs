//! A proxy in front of one worker, which can hold back what passes through it.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::{Api, PATIENCE};

/// A worker drops the work of a client that has hung up, so that news is kept from it for a while.
const LINGER: Duration = Duration::from_millis(500);

/// Which way bytes go.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Way {
    Up,
    Down,
}

/// It runs on the test's runtime, so commands that use it must run beside that.
pub(crate) struct Proxy {
    pub(crate) api: Api,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    is_released: bool,
    held: usize,
    open: usize,
}

impl Proxy {
    /// Stalls each connection at the first `trigger` that goes that way, until it is released.
    pub(crate) async fn holding(worker: &Api, way: Way, trigger: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let api = Api::new(format!("http://{}", listener.local_addr().unwrap()));
        let (address, trigger) = (worker.url.replace("http://", ""), Arc::<str>::from(trigger));
        let state = watch::Sender::<State>::default();
        let shared = state.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let worker = TcpStream::connect(&address).await.unwrap();
                let (state, trigger) = (shared.clone(), trigger.clone());
                state.send_modify(|state| state.open += 1);
                tokio::spawn(async move {
                    let (client, worker) = (client.into_split(), worker.into_split());
                    let trigger = |this_way| (way == this_way).then_some(&*trigger);
                    tokio::join!(
                        pass(client.0, worker.1, trigger(Way::Up), &state),
                        pass(worker.0, client.1, trigger(Way::Down), &state),
                    );
                    state.send_modify(|state| state.open -= 1);
                });
            }
        });
        Self { api, state }
    }

    pub(crate) async fn wait_until_holding(&self) {
        self.wait_until(|state| state.held > 0).await;
    }

    /// Delivers what was held.
    pub(crate) fn let_go(&self) {
        self.state.send_modify(|state| state.is_released = true);
    }

    /// The same, and waits until both sides have closed every connection.
    pub(crate) async fn release(&self) {
        self.let_go();
        self.wait_until(|state| state.open == 0).await;
    }

    async fn wait_until(&self, condition: impl FnMut(&State) -> bool) {
        let mut state = self.state.subscribe();
        tokio::time::timeout(PATIENCE, state.wait_for(condition)).await.unwrap().unwrap();
    }
}

async fn pass(
    mut source: impl AsyncRead + Unpin,
    mut sink: impl AsyncWrite + Unpin,
    mut trigger: Option<&str>,
    state: &watch::Sender<State>,
) {
    let (mut bytes, mut seen) = (vec![0; 64 << 10], String::new());
    while let Ok(count @ 1..) = source.read(&mut bytes).await {
        // The trigger may come in two pieces.
        let kept = seen.floor_char_boundary(seen.len().saturating_sub(trigger.map_or(0, str::len)));
        seen.drain(..kept);
        seen += &String::from_utf8_lossy(&bytes[..count]);
        if trigger.take_if(|trigger| seen.contains(*trigger)).is_some() {
            state.send_modify(|state| state.held += 1);
            state.subscribe().wait_for(|state| state.is_released).await.unwrap();
        }
        if sink.write_all(&bytes[..count]).await.is_err() {
            break;
        }
    }
    tokio::time::sleep(LINGER).await;
    sink.shutdown().await.ok();
}
