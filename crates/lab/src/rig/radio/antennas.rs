//! The radio's side of the loopback network: one UDP socket for each station.
//!
//! A station's antenna is `127.0.0.1:P` and its daemon binds `127.0.0.2:P`. The kernel chooses `P` and the
//! antenna holds it for the whole run, so rigs can run side by side and a restarted daemon finds its port free.
//!
//! A frame is delivered from its sender's antenna. To a daemon that is the neighbour's address, so a unicast
//! comes back to the antenna of the station it is meant for. A broadcast goes to the sender's own antenna.

use std::{
    collections::BTreeMap,
    io::{self, IoSliceMut},
    net::{Ipv4Addr, SocketAddrV4, UdpSocket},
    os::fd::{AsFd, AsRawFd},
};

use bytes::Bytes;
use nix::{
    errno::Errno,
    sys::{
        socket::{ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, setsockopt, sockopt},
        time::TimeValLike,
    },
};

use crate::{radio::MAX_DATAGRAM, rig::clock::Wall, scenario::Station, units::Micros};

const DAEMONS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// This holds seconds of a 2 Mbps radio, so that a stall makes frames late and does not lose them. The kernel may grant less.
const RECEIVE_BUFFER: usize = 2 << 20;

pub struct Antennas {
    sockets: Vec<UdpSocket>,
    ports: Vec<u16>,
    stations: BTreeMap<SocketAddrV4, Station>,
}

/// A datagram that a daemon handed to its radio.
#[derive(Clone)]
pub struct Sent {
    /// The kernel's timestamp, which does not depend on when the rig reads the datagram.
    pub at: Micros,
    pub from: Station,
    pub to: Option<Station>,
    pub datagram: Bytes,
    /// How many datagrams this antenna has had no room for, since the start.
    pub overflowed: u32,
}

impl Antennas {
    pub fn raise(stations: usize) -> io::Result<Self> {
        let mut antennas = Self { sockets: Vec::new(), ports: Vec::new(), stations: BTreeMap::new() };
        for station in 0..stations {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
            setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER)?;
            setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
            setsockopt(&socket, sockopt::RxqOvfl, &1)?;
            antennas.ports.push(socket.local_addr()?.port());
            antennas.sockets.push(socket);
            antennas.stations.insert(antennas.daemon_address(station), station);
        }
        Ok(antennas)
    }

    pub fn count(&self) -> usize {
        self.sockets.len()
    }

    pub fn daemon_address(&self, station: Station) -> SocketAddrV4 {
        SocketAddrV4::new(DAEMONS, self.ports[station])
    }

    pub fn broadcast_address(&self, station: Station) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::LOCALHOST, self.ports[station])
    }

    pub fn socket(&self, station: Station) -> impl AsFd {
        &self.sockets[station]
    }

    /// The next datagram waiting at this station's antenna. Strangers' datagrams are dropped.
    pub fn receive(&self, antenna: Station, wall: Wall) -> io::Result<Option<Sent>> {
        // The spare byte shows that a datagram is too long.
        let mut buffer = [0; MAX_DATAGRAM + 1];
        let mut control = [0; 64];
        loop {
            let (socket, slices) = (self.sockets[antenna].as_raw_fd(), &mut [IoSliceMut::new(&mut buffer)]);
            let message = recvmsg::<SockaddrIn>(socket, slices, Some(&mut control), MsgFlags::MSG_DONTWAIT);
            let message = match message {
                Err(Errno::EAGAIN) => return Ok(None),
                message => message?,
            };
            let Some(&from) = message.address.and_then(|from| self.stations.get(&from.into())) else {
                continue;
            };
            let (mut at, mut overflowed, length) = (0, 0, message.bytes);
            for note in message.cmsgs()? {
                match note {
                    ControlMessageOwned::ScmTimestampns(stamp) => {
                        at = wall.moment(stamp.num_microseconds() as Micros);
                    }
                    ControlMessageOwned::RxqOvfl(count) => overflowed = count,
                    _ => {}
                }
            }
            let (to, datagram) = ((antenna != from).then_some(antenna), &buffer[..length]);
            return Ok(Some(Sent { at, from, to, datagram: Bytes::copy_from_slice(datagram), overflowed }));
        }
    }

    /// Succeeds whether or not the daemon is there to hear it.
    pub fn deliver(&self, from: Station, to: Station, datagram: &[u8]) -> io::Result<()> {
        self.sockets[from].send_to(datagram, self.daemon_address(to)).map(drop)
    }
}
