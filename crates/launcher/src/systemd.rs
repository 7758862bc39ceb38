//! Messages to systemd. Under any other parent they go nowhere.

use std::{
    env, io,
    os::{
        linux::net::SocketAddrExt,
        unix::{
            ffi::OsStrExt,
            net::{SocketAddr, UnixDatagram},
        },
    },
};

pub const SOCKET: &str = "NOTIFY_SOCKET";

/// Sends a state such as `READY=1`. The crate `sd-notify` takes every socket's name for a path, but one that begins with
/// `@` is an abstract socket's.
pub fn notify(state: &str) -> io::Result<()> {
    let Some(name) = env::var_os(SOCKET) else { return Ok(()) };
    let address = match name.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(&name),
    };
    UnixDatagram::unbound()?.send_to_addr(format!("{state}\n").as_bytes(), &address?).map(drop)
}

/// Going back through several slots may take longer than systemd allows a start, so this asks for more time too.
pub fn feed_watchdog() {
    let _ = notify("WATCHDOG=1\nEXTEND_TIMEOUT_USEC=5000000");
}
