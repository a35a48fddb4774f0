//! Finding which worker has made a connection.
//!
//! Each dial waits for this, and a failover is made of dials. So the kernel is asked about one
//! socket, as in sock_diag(7): to list them all takes a good part of a second on a busy machine.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use leaseflow_cluster::{Cluster, Role};
use nix::libc::{AF_INET, IPPROTO_TCP, NLM_F_REQUEST};
use nix::sys::socket::{AddressFamily, SockFlag, SockProtocol, SockType, socket};
use nix::unistd::{close, read, write};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// An `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// An `nlmsghdr` and an `inet_diag_msg`, which ends with the inode.
const REPLY_BYTES: usize = 88;
const ANY_STATE: [u8; 4] = [0xff; 4];
const ANY_INTERFACE: [u8; 4] = [0; 4];
const NO_COOKIE: [u8; 8] = [0xff; 8];

/// The zone of the worker whose socket has these two `ends`, its own first.
pub(super) fn zone_of(folder: &Path, ends: [SocketAddr; 2]) -> Option<usize> {
    let socket = socket_with(ends)?;
    let has_it = |pid| {
        let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|it| it == socket))
    };
    let cluster = Cluster::open(folder).ok()?;
    cluster.with_role(Role::Worker).find(|worker| worker.pid().is_some_and(has_it))?.zone
}

/// What a descriptor of that loopback socket links to.
fn socket_with(ends: [SocketAddr; 2]) -> Option<PathBuf> {
    let address = [Ipv4Addr::LOCALHOST.octets(), [0; 4], [0; 4], [0; 4]].concat();
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        &[AF_INET as u8, IPPROTO_TCP as u8, 0, 0],
        &ANY_STATE,
        &ends.map(|end| end.port().to_be_bytes()).concat(),
        &address.repeat(2),
        &ANY_INTERFACE,
        &NO_COOKIE,
    ]
    .concat();
    let (flags, protocol) = (SockFlag::SOCK_CLOEXEC, SockProtocol::NetlinkSockDiag);
    let kernel = socket(AddressFamily::Netlink, SockType::Datagram, flags, protocol).ok()?;
    let mut reply = [0; REPLY_BYTES];
    let length = write(kernel, &request).and_then(|_| read(kernel, &mut reply));
    close(kernel).ok()?;
    let inode = u32::from_ne_bytes(*reply.last_chunk()?);
    let is_found = length == Ok(REPLY_BYTES) && reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    is_found.then(|| format!("socket:[{inode}]").into())
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_socket_is_found_by_its_two_ends() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (own, other) = (caller.local_addr().unwrap(), caller.peer_addr().unwrap());
        let link = fs::read_link(format!("/proc/self/fd/{}", caller.as_raw_fd())).unwrap();
        assert_eq!(socket_with([own, other]), Some(link));
        assert_eq!(socket_with([own, own]), None);
    }
}
