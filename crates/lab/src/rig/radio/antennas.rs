//! The radio's side of the loopback network: one UDP socket for each radio of each station.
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

use crate::{
    radio::MAX_DATAGRAM,
    rig::clock::Wall,
    scenario::{RadioNumber, Scenario, Station},
    units::Micros,
};

const DAEMONS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// This holds seconds of a 2 Mbps radio, so that a stall makes frames late and does not lose them. The kernel may grant less.
const RECEIVE_BUFFER: usize = 2 << 20;

pub struct Antennas {
    stations: usize,
    /// Each station's antenna for the first radio, then each one's for the next, and so on.
    all: Vec<Antenna>,
    radios: Vec<RadioNumber>,
    /// The place of each daemon's antenna, by the address of the daemon's socket.
    places: BTreeMap<SocketAddrV4, usize>,
}

struct Antenna {
    radio: RadioNumber,
    station: Station,
    socket: UdpSocket,
    port: u16,
}

/// A datagram that a daemon handed to its radio.
#[derive(Clone)]
pub struct Sent {
    /// The kernel's timestamp, which does not depend on when the rig reads the datagram.
    pub at: Micros,
    pub radio: RadioNumber,
    pub from: Station,
    pub to: Option<Station>,
    pub datagram: Bytes,
    /// How many datagrams this antenna has had no room for, since the start.
    pub overflowed: u32,
}

impl Antennas {
    pub fn raise(scenario: &Scenario) -> io::Result<Self> {
        let (stations, mut all) = (scenario.chart.stations(), Vec::new());
        let radios = Vec::from_iter(scenario.all_radios().map(|it| it.number));
        for (radio, station) in radios.iter().flat_map(|&radio| stations.clone().map(move |it| (radio, it))) {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
            setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER)?;
            setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
            setsockopt(&socket, sockopt::RxqOvfl, &1)?;
            all.push(Antenna { radio, station, port: socket.local_addr()?.port(), socket });
        }
        let places = all.iter().map(|it| SocketAddrV4::new(DAEMONS, it.port)).zip(0..).collect();
        Ok(Self { stations: stations.len(), all, radios, places })
    }

    /// Each antenna has a place below this.
    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn stations(&self) -> usize {
        self.stations
    }

    pub fn place(&self, radio: RadioNumber, station: Station) -> usize {
        self.radios.iter().position(|&it| it == radio).expect("it is the scenario's") * self.stations
            + station
    }

    pub fn daemon_address(&self, radio: RadioNumber, station: Station) -> SocketAddrV4 {
        SocketAddrV4::new(DAEMONS, self.all[self.place(radio, station)].port)
    }

    pub fn broadcast_address(&self, radio: RadioNumber, station: Station) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::LOCALHOST, self.all[self.place(radio, station)].port)
    }

    pub fn socket(&self, place: usize) -> impl AsFd {
        &self.all[place].socket
    }

    /// The next datagram waiting at the antenna in this place. Those of strangers, and of other radios, are dropped.
    pub fn receive(&self, place: usize, wall: Wall) -> io::Result<Option<Sent>> {
        let Antenna { radio, station: antenna, ref socket, .. } = self.all[place];
        // The spare byte shows that a datagram is too long.
        let mut buffer = [0; MAX_DATAGRAM + 1];
        let mut control = [0; 64];
        loop {
            let (socket, slices) = (socket.as_raw_fd(), &mut [IoSliceMut::new(&mut buffer)]);
            let message = recvmsg::<SockaddrIn>(socket, slices, Some(&mut control), MsgFlags::MSG_DONTWAIT);
            let message = match message {
                Err(Errno::EAGAIN) => return Ok(None),
                message => message?,
            };
            let sender =
                message.address.and_then(|from| self.places.get(&from.into())).map(|&it| &self.all[it]);
            let Some(from) = sender.filter(|it| it.radio == radio).map(|it| it.station) else {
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
            return Ok(Some(Sent {
                at,
                radio,
                from,
                to,
                datagram: Bytes::copy_from_slice(datagram),
                overflowed,
            }));
        }
    }

    /// Succeeds whether or not the daemon is there to hear it.
    pub fn deliver(&self, radio: RadioNumber, from: Station, to: Station, datagram: &[u8]) -> io::Result<()> {
        self.all[self.place(radio, from)].socket.send_to(datagram, self.daemon_address(radio, to)).map(drop)
    }
}
