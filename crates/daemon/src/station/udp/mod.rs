//! A radio, as one UDP socket. Nothing here blocks, and no error ends a daemon that runs: to the
//! protocol, a frame that could not be sent is one more lost frame.

mod everyone;
mod routes;

use std::{
    collections::VecDeque,
    fs, io,
    net::{SocketAddr, SocketAddrV4, UdpSocket},
    os::fd::{AsFd, BorrowedFd},
    time::Instant,
};

use anyhow::Result;
use driftnet_control::Traffic;
use driftnet_host::{
    config,
    radio_socket::{bind, group, join},
};
use driftnet_node::{RadioKind, RadioNumber};
use nix::net::if_::{if_indextoname, if_nametoindex};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;

use self::everyone::Everyone;
pub use self::routes::Routes;
use super::{
    sharing::{Datagrams, OwnFrames},
    timers,
};

/// Fewer datagrams than this are sent between two readings of the socket.
const MAX_ECHOES: usize = 256;
/// The DSCP class CS1, which Wi-Fi sends as background, and Linux's socket priority for bulk traffic.
const BACKGROUND: (u32, u32) = (0x20, 2);
/// Linux gives loopback this index in every network namespace.
const LOOPBACK: u32 = 1;

pub struct Udp {
    pub traffic: Traffic,
    /// The datagrams that the interface has counted too, which leaves out echoes and failures.
    put_on_air: Datagrams,
    taken_from_air: Datagrams,
    /// The interface's, when it was last looked at.
    mtu: Option<usize>,
    number: RadioNumber,
    /// `None` until the radio could first be opened.
    socket: Option<UdpSocket>,
    radio: config::Radio,
    everyone: Everyone,
    routes: Routes,
    /// The ends of the last datagrams sent, oldest first. A frame ends in its tag.
    sent: VecDeque<[u8; 16]>,
    failed: Option<Instant>,
    /// Whether the socket marks what it sends as background.
    is_background: bool,
    /// When a datagram last came, or the multicast group was last joined.
    quiet_since: Instant,
}

impl Udp {
    pub fn new(number: RadioNumber, radio: &config::Radio) -> Self {
        Self {
            traffic: Traffic::default(),
            put_on_air: Datagrams::default(),
            taken_from_air: Datagrams::default(),
            mtu: None,
            number,
            socket: None,
            radio: radio.clone(),
            everyone: Everyone::new(radio.broadcast(), &radio.neighbours),
            routes: Routes::new(radio),
            sent: VecDeque::new(),
            failed: None,
            is_background: false,
            quiet_since: Instant::now(),
        }
    }

    /// If this fails, each frame to send tries again.
    pub fn open(&mut self) -> Result<()> {
        self.socket = Some(bind(&self.radio, self.radio.bind)?);
        self.is_background = false;
        Ok(())
    }

    /// How many addresses a frame for everyone can go to.
    pub fn addresses(&self) -> usize {
        self.everyone.count()
    }

    pub fn port(&self) -> Option<u16> {
        Some(self.socket.as_ref()?.local_addr().ok()?.port())
    }

    /// Looks at the interface afresh, since its MTU decides how many frames a datagram is.
    pub fn own_frames(&mut self) -> OwnFrames {
        let interface = self.interface();
        let mtu =
            interface.as_ref().and_then(|it| fs::read_to_string(format!("/sys/class/net/{it}/mtu")).ok());
        self.mtu = mtu.and_then(|text| text.trim().parse().ok());
        OwnFrames { interface, sent: self.put_on_air, received: self.taken_from_air }
    }

    /// The interface that broadcasts leave by, unless that is loopback or cannot be told.
    pub fn interface(&mut self) -> Option<String> {
        let index = match &self.radio.interface {
            Some(name) => if_nametoindex(name.as_str()).ok()?,
            None => self
                .routes
                .interface_to(*self.radio.broadcast().filter(|to| !to.ip().is_loopback())?.ip())
                .ok()?,
        };
        if_indextoname(index).ok().filter(|_| index != LOOPBACK)?.into_string().ok()
    }

    pub fn socket(&self) -> Option<BorrowedFd<'_>> {
        self.socket.as_ref().map(AsFd::as_fd)
    }

    /// A datagram longer than `buffer` is cut short, and so fails its MAC.
    pub fn receive<'a>(&mut self, buffer: &'a mut [u8]) -> Option<(&'a [u8], SocketAddr)> {
        match self.socket.as_ref()?.recv_from(buffer) {
            Ok((len, from)) => {
                self.quiet_since = Instant::now();
                self.everyone.heard(self.quiet_since, from);
                self.traffic.received += 1;
                self.traffic.received_bytes += len as u64;
                self.taken_from_air.add(len, self.mtu);
                return Some((&buffer[..len], from));
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => self.recover(&error),
        }
        None
    }

    /// The kernel hands a broadcast back to its sender, once. Any other frame in our name has been on the air.
    pub fn is_echo(&mut self, datagram: &[u8]) -> bool {
        let place = self.sent.iter().position(|end| datagram.ends_with(end));
        let echo = place.and_then(|at| self.sent.remove(at));
        echo.inspect(|_| self.taken_from_air.take_back(datagram.len(), self.mtu)).is_some()
    }

    /// Call before each frame. On links a symbol is background, so that a radio which heeds marks sends all else first. Talk is
    /// not, since any of it may bring a rollback. On a channel a mark would change the backoff that schedules are timed by.
    pub fn mark(&mut self, is_symbol: bool) {
        let is_background = is_symbol && self.radio.kind == RadioKind::Links;
        let Some(socket) = self.socket.as_ref().filter(|_| is_background != self.is_background) else {
            return;
        };
        let (socket, (tos, priority)) =
            (SockRef::from(socket), if is_background { BACKGROUND } else { (0, 0) });
        match socket.set_tos_v4(tos).and_then(|()| socket.set_priority(priority)) {
            Ok(()) => self.is_background = is_background,
            Err(_) => self.traffic.errors += 1,
        }
    }

    /// Sends the datagram to one address, or to everyone.
    pub fn send(&mut self, to: Option<SocketAddrV4>, datagram: &[u8]) {
        if self.socket.is_none() && self.open().is_ok() {
            tracing::info!(event = "radio_opened", radio = u8::from(self.number));
        }
        let Some(socket) = &self.socket else {
            self.traffic.errors += 1;
            return;
        };
        // A radio that returns under its old index has forgotten its groups, and no error tells of that.
        if let Some(group) = group(&self.radio).filter(|_| self.quiet_since.elapsed() >= timers::RADIO_RETRY)
        {
            self.quiet_since = Instant::now();
            self.traffic.errors += u64::from(join(&SockRef::from(socket), group).is_err());
        }
        let mut failure = None;
        let mut send = |address| {
            match self.routes.send(socket, datagram, address) {
                Ok(()) => self.put_on_air.add(datagram.len(), self.mtu),
                Err(error) => failure = Some(error),
            }
            self.traffic.sent += 1;
            self.traffic.sent_bytes += datagram.len() as u64;
        };
        match to {
            Some(address) => send(address),
            None => self.everyone.for_each(Instant::now(), || is_half_empty(socket), send),
        }
        self.sent.extend(datagram.last_chunk());
        if self.sent.len() > MAX_ECHOES {
            self.sent.pop_front();
        }
        if let Some(error) = failure {
            self.recover(&error);
        }
    }

    pub fn answer_probe(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.mark(false);
        if let (Some(socket), SocketAddr::V4(to)) = (&self.socket, to) {
            // The doctor asks again.
            let _ = self
                .routes
                .send(socket, datagram, to)
                .map(|()| self.put_on_air.add(datagram.len(), self.mtu));
        }
    }

    fn recover(&mut self, error: &io::Error) {
        self.traffic.errors += 1;
        if self.failed.is_some_and(|at| at.elapsed() < timers::RADIO_RETRY) {
            return;
        }
        self.failed = Some(Instant::now());
        let radio = u8::from(self.number);
        if error.kind() == io::ErrorKind::WouldBlock || error.raw_os_error() == Some(libc::ENOBUFS) {
            return tracing::warn!(
                radio,
                "frames are being lost because the send buffer is full; is the radio slower than `rate`?"
            );
        }
        tracing::warn!(radio, %error, "frames are being lost before the radio; is its interface up?");
        // A radio that was unplugged returns as a new interface with the old name, which needs a new socket.
        // While the interface is still the same, the old socket holds the port and this fails.
        let _ = self.open();
    }
}

/// Linux calls a UDP socket writable while over half of its send buffer is free.
fn is_half_empty(socket: &UdpSocket) -> bool {
    poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default())) == Ok(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_that_would_hear_no_broadcast_is_refused_unless_an_interface_is_named() {
        let open = |to: &str| {
            let radio =
                format!("kind = 'channel'\nrate = '2Mbps'\nbind = '127.0.0.1:0'\nbroadcast = '{to}:7474'");
            Udp::new(RadioNumber::FIRST, &toml::from_str(&radio).unwrap())
                .open()
                .err()
                .map(|error| error.to_string())
        };
        assert!(open("127.255.255.255").unwrap().contains("`interface`"));
        assert_eq!(open("127.0.0.2"), None);
    }

    #[test]
    fn only_symbols_on_links_are_marked_as_background() {
        let marks = |kind: &str| {
            let radio = format!("kind = '{kind}'\nrate = '2Mbps'\nbind = '127.0.0.1:0'");
            let mut udp = Udp::new(RadioNumber::FIRST, &toml::from_str(&radio).unwrap());
            udp.open().unwrap();
            [false, true, false].map(|is_symbol| {
                udp.mark(is_symbol);
                let socket = SockRef::from(udp.socket.as_ref().unwrap());
                (socket.tos_v4().unwrap(), socket.priority().unwrap())
            })
        };
        assert_eq!([marks("links"), marks("channel")], [[(0, 0), BACKGROUND, (0, 0)], [(0, 0); 3]]);
    }

    #[test]
    fn only_the_first_copy_of_what_was_just_sent_is_an_echo() {
        let radio = toml::from_str("kind = 'channel'\nrate = '2Mbps'\nbind = '127.0.0.1:0'").unwrap();
        let mut udp = Udp::new(RadioNumber::FIRST, &radio);
        udp.send(None, &[1; 40]);
        assert!(!udp.is_echo(&[2; 40]) && udp.is_echo(&[1; 40]) && !udp.is_echo(&[1; 40]));
    }
}
