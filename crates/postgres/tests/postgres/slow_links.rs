//! Links to a shard that are narrow, or whose answers come late.

use std::net::SocketAddr;
use std::time::Duration;

use leaseflow_contract::insist;
use leaseflow_postgres::Config;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Reply, Request, Sequence, Store};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::{sleep, timeout};

use crate::going_back::worker_config;
use crate::one_shard::two_shards;
use crate::servers::{PATIENCE, Servers, append, open, trusting_names};

/// More than the sockets between can hold, so that the server's own timeout is met too.
const ENTRY_BYTES: usize = 16 << 20;
const BYTES_PER_SECOND: u32 = 3 << 20;
const CHUNK_BYTES: usize = 256 << 10;
const TRIES_MAX: usize = 6;

async fn narrow_way_to(server: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_recv_buffer_size(CHUNK_BYTES as u32).unwrap();
            let (client, server) =
                (client.into_split(), socket.connect(server).await.unwrap().into_split());
            tokio::spawn(carry(client.0, server.1));
            tokio::spawn(carry(server.0, client.1));
        }
    });
    address
}

async fn carry(mut source: OwnedReadHalf, mut sink: OwnedWriteHalf) {
    let mut chunk = vec![0; CHUNK_BYTES];
    while let Ok(length @ 1..) = source.read(&mut chunk).await
        && sink.write_all(&chunk[..length]).await.is_ok()
    {
        sleep(Duration::from_secs(length as u64) / BYTES_PER_SECOND).await;
    }
}

async fn soon(store: &impl Store, request: JournalRequest) -> Reply {
    for _ in 0..TRIES_MAX {
        if let Ok(reply) = store.call(Request::Journal(Tenure(1), request.clone())).await {
            return reply;
        }
    }
    panic!("it never crossed");
}

/// It takes longer to cross than a call may be silent.
#[tokio::test]
async fn a_large_entry_is_appended_and_read_back_over_a_slow_link() {
    let servers = Servers::start().await;
    let address = narrow_way_to(servers.primary().peer_address).await;
    let url = format!("postgres://postgres@{address}/postgres");
    let store = open(&trusting_names(vec![url])).await.unwrap();
    let entry = vec![0; ENTRY_BYTES].into();
    soon(&store, JournalRequest::Append { sequence: Sequence(1), entry }).await;
    assert!(store.journal_progress() > 0);
    let reply = soon(&store, JournalRequest::Read { after: Sequence(0) }).await;
    assert!(matches!(reply, Reply::Entries { entries, .. } if entries[0].1.len() == ENTRY_BYTES));
}

/// The worker's patience is stretched, so that a wait for the other shard is plain on any machine.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_shard_that_answers_late_holds_up_no_append_at_another() {
    let (servers, first, second) = two_shards().await;
    let config = Config { patience: PATIENCE, ..worker_config(&[&first, &second]) };
    let worker = open(&config).await.unwrap();
    insist(&worker, append(1)).await;
    let backends =
        "select string_agg(pid::text, ' ') from pg_stat_activity where datname = 'first'";
    let backends = servers.primary().sql(backends).await.unwrap().unwrap();
    let signal_all = |signal| {
        for pid in backends.split(' ') {
            kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal).ok();
        }
    };
    signal_all(Signal::STOP);
    let reply = timeout(Duration::from_secs(2), worker.call(append(2))).await;
    signal_all(Signal::CONT);
    insist(&worker, append(2)).await;
    assert!(reply.is_ok(), "known issue: it waited for the other shard");
}
