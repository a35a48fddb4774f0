//! Which of our nodes opened a connection, when TLS hides its hello.

use std::io;

use procfs::process::{FDTarget, Process, all_processes};
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;

/// Fails if it has already hung up.
pub(super) async fn name(accepted: &TcpStream) -> io::Result<String> {
    let ends = (accepted.peer_addr()?, accepted.local_addr()?);
    let find = move || {
        let mut sockets = procfs::net::tcp().ok()?.into_iter();
        let inode = sockets.find(|it| (it.local_address, it.remote_address) == ends)?.inode;
        let owner = all_processes().ok()?.flatten().filter(is_ours).find(|it| has(it, inode))?;
        owner.cmdline().ok()?.into_iter().skip_while(|word| word != "--name").nth(1)
    };
    spawn_blocking(find).await?.ok_or_else(|| io::Error::other("no node has the other end"))
}

fn is_ours(process: &Process) -> bool {
    process.stat().is_ok_and(|stat| stat.ppid.cast_unsigned() == std::process::id())
}

fn has(process: &Process, socket: u64) -> bool {
    let mut files = process.fd().into_iter().flatten().flatten();
    files.any(|file| matches!(file.target, FDTarget::Socket(inode) if inode == socket))
}
