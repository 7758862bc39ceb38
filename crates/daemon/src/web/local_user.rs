//! Which user of this computer is at the far end of a connection on loopback.

use std::net::SocketAddr;

use procfs::process::Process;
use rustix::process::geteuid;

/// The two ends of a connection. Each request carries this as an extension.
#[derive(Clone, Copy)]
pub struct Ends {
    pub own: SocketAddr,
    pub peer: SocketAddr,
}

impl Ends {
    /// Whether the peer is root or the station's own user, who can read the station's folders anyway.
    pub fn is_from_the_owner(self) -> bool {
        let Ok(process) = Process::myself() else { return false };
        let plain = |it: SocketAddr| (it.ip().to_canonical(), it.port());
        let mut sockets = [process.tcp(), process.tcp6()].into_iter().flatten().flatten();
        // A socket that has been closed has no inode, and is listed as root's.
        sockets.any(|it| {
            [it.local_address, it.remote_address].map(plain) == [self.peer, self.own].map(plain)
                && it.inode != 0
                && [0, geteuid().as_raw()].contains(&it.uid)
        })
    }
}
