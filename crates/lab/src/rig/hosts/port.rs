//! One host's socket, and its map of the others.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use nix::sys::socket::{setsockopt, sockopt};

use super::{HUB, Host, packet::Packet, playable};
use crate::{
    rig::timers::RECEIVE_TIMEOUT,
    scenario::{Scenario, Station},
};

/// About a second of what the hub of 1,000 boats is sent. The kernel may grant less.
const RECEIVE_BUFFER: usize = 8 << 20;

/// Room for any UDP datagram.
pub const BUFFER: usize = 1 << 16;

/// A hash of the scenario and the list of hosts. Packets with another are dropped.
type Fingerprint = [u8; 8];

pub struct Port {
    socket: UdpSocket,
    fingerprint: Fingerprint,
    addresses: Vec<SocketAddr>,
    /// Each station's host.
    placement: Vec<Host>,
    pub own: Host,
}

pub struct Received {
    pub host: Host,
    pub address: SocketAddr,
    pub packet: Packet,
}

impl Port {
    pub fn open(scenario: &Scenario, hosts: &[String], own: Host) -> Result<Self> {
        let (boats, others) = (scenario.chart.boats().len(), hosts.len() - 1);
        ensure!(
            (1..=boats).contains(&others),
            "--hosts needs the hub, and then 1 to {boats} hosts for the boats"
        );
        ensure!(own <= others, "--hosts has no host {own}; the hub is 0 and the last is {others}");
        playable::check(scenario)?;
        let addresses = hosts.iter().map(|host| resolve(host)).collect::<Result<Vec<_>>>()?;
        let socket = bind(addresses[own]).with_context(|| format!("cannot listen on {}", hosts[own]))?;
        let hash = blake3::hash(format!("{scenario:?} {hosts:?}").as_bytes());
        let fingerprint = *hash.as_bytes().first_chunk().expect("a hash is longer");
        // Boats that are together in the positions file are usually neighbours, so most frames stay on their host.
        let place =
            |station| if scenario.chart.is_shore(station) { HUB } else { (station * others).div_ceil(boats) };
        let placement = scenario.chart.stations().map(place).collect();
        Ok(Self { socket, fingerprint, addresses, placement, own })
    }

    /// Makes a copy with a socket of its own, so that its answers do not go to the relay.
    pub fn with_new_socket(&self) -> io::Result<Self> {
        let socket = bind(SocketAddr::new(self.addresses[self.own].ip(), 0))?;
        Ok(Self { socket, addresses: self.addresses.clone(), placement: self.placement.clone(), ..*self })
    }

    /// Every host but the hub.
    pub fn boat_hosts(&self) -> Range<Host> {
        HUB + 1..self.addresses.len()
    }

    pub fn stations(&self) -> Vec<Station> {
        (0..self.placement.len()).filter(|&station| self.host_of(station) == self.own).collect()
    }

    pub fn host_of(&self, station: Station) -> Host {
        self.placement[station]
    }

    pub fn send(&self, host: Host, packet: &Packet) {
        self.send_to(self.addresses[host], packet);
    }

    /// A packet that cannot be sent is one more that is lost: the network may be down on purpose.
    pub fn send_to(&self, address: SocketAddr, packet: &Packet) {
        let bytes =
            postcard::to_stdvec(&(self.fingerprint, self.own, packet)).expect("a packet can be encoded");
        let _ = self.socket.send_to(&bytes, address);
    }

    /// Returns `None` after a timeout, or for a packet that is not of this run.
    pub fn receive(&self, buffer: &mut [u8; BUFFER]) -> Option<Received> {
        let (length, address) = self.socket.recv_from(buffer).ok()?;
        let (host, packet) = postcard::from_bytes(buffer[..length].strip_prefix(&self.fingerprint)?).ok()?;
        Some(Received { host, address, packet })
    }
}

fn resolve(host: &str) -> Result<SocketAddr> {
    let advice = || format!("cannot find an IPv4 address for {host:?}; write NAME:PORT");
    host.to_socket_addrs().with_context(advice)?.find(SocketAddr::is_ipv4).with_context(advice)
}

/// A machine may be known by an address that is not on any interface of its own.
fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let ip = if address.ip().is_loopback() { address.ip() } else { Ipv4Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((ip, address.port()))?;
    setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER)?;
    socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
    Ok(socket)
}
