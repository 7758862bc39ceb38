//! Tells systemd that the station is ready, and then that its protocol loop still turns.
//!
//! Under any other parent this does nothing.

use std::{
    env, io,
    os::{
        linux::net::SocketAddrExt,
        unix::{
            ffi::OsStrExt,
            net::{SocketAddr, UnixDatagram},
        },
    },
    time::{Duration, Instant},
};

use sd_notify::NotifyState;

/// How many signs of life are sent within systemd's limit, so that a late one does no harm.
const SIGNS_A_LIMIT: u32 = 3;

pub struct Watchdog {
    /// `Duration::MAX` if nobody watches.
    every: Duration,
    last: Instant,
}

impl Watchdog {
    /// Call this once the sockets listen.
    pub fn ready() -> Self {
        tell(NotifyState::Ready);
        let every = sd_notify::watchdog_enabled().map_or(Duration::MAX, |limit| limit / SIGNS_A_LIMIT);
        Self { every, last: Instant::now() }
    }

    pub fn time_left(&self) -> Duration {
        self.every.saturating_sub(self.last.elapsed())
    }

    pub fn feed(&mut self) {
        if self.time_left().is_zero() {
            tell(NotifyState::Watchdog);
            self.last = Instant::now();
        }
    }
}

/// The crate's own `notify` takes every name for a path, but one that begins with `@` is an abstract socket's.
fn send(state: &NotifyState) -> io::Result<()> {
    let Some(name) = env::var_os("NOTIFY_SOCKET") else { return Ok(()) };
    let address = match name.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(&name),
    };
    UnixDatagram::unbound()?.send_to_addr(format!("{state}\n").as_bytes(), &address?).map(drop)
}

fn tell(state: NotifyState) {
    if let Err(error) = send(&state) {
        tracing::warn!(%error, "cannot reach systemd");
    }
}
