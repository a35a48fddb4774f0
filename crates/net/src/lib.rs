//! How Leaseflow's processes talk, whatever they have to say.
//!
//! [`wire`] frames messages, [`tls`] secures the connections under them, and
//! [`access`] decides who may do what at an HTTP port. [`names`] dials, [`streams`] shares one
//! connection, and [`fan_out`] waits for many calls at once. [`scheduling`] gets a core for the
//! threads that carry them.

pub mod access;
pub mod fan_out;
pub mod lines;
pub mod names;
pub mod scheduling;
pub mod streams;
pub mod text;
pub mod tls;
pub mod wire;

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::sync::LazyLock;
use std::time::SystemTime;

use leaseflow_protocol::store::MachineId;

/// After an election, every worker calls at once.
const BACKLOG_CONNECTIONS_MAX: i32 = 4096;

/// A listener that does not block, for any runtime to take. An error says what to do.
pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let bound = TcpListener::bind(address).and_then(|listener| {
        socket2::SockRef::from(&listener).listen(BACKLOG_CONNECTIONS_MAX)?;
        listener.set_nonblocking(true).map(|()| listener)
    });
    bound.map_err(|error| {
        let (port, ip) = (address.port(), address.ip());
        let message = match error.kind() {
            ErrorKind::AddrInUse => {
                format!("port {port} is in use on {ip}; choose another, or stop what is using it")
            }
            _ => format!("cannot listen on {address}: {error}; check that it is this machine's"),
        };
        io::Error::new(error.kind(), message)
    })
}

/// The machine whose clocks this process reads. It is the default if the kernel does not say.
pub fn machine_id() -> MachineId {
    static ID: LazyLock<MachineId> = LazyLock::new(|| {
        let boot_id = std::fs::read("/proc/sys/kernel/random/boot_id");
        boot_id.map(|text| MachineId::of(&text)).unwrap_or_default()
    });
    *ID
}

/// The wall clock, as processes tell it to each other. Nothing relies on it to be right.
pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}
