//! Keeps frames off the default route, which may be a metered satellite link.
//!
//! A socket that is bound to `interface` can use no other. With none, Linux would fall back on the default route
//! whenever the radio is down. So a frame then goes only where a narrower route leads, and is pinned to that route's
//! interface: if the interface has gone down since the routes were read, the frame is lost and an error is counted.
//!
//! A wider route through a gateway, such as a tunnel's, is no better than the default once the radio's own has gone. So
//! the routes that have gone are remembered.
//!
//! Only the main table can be read without netlink. For an address that it lacks, the kernel is asked before each frame.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{self, IoSlice},
    net::{Ipv4Addr, SocketAddrV4, UdpSocket},
    os::fd::AsRawFd,
    time::Instant,
};

use driftnet_host::config;
use nix::{
    net::if_::if_nametoindex,
    sys::socket::{ControlMessage, MsgFlags, SockaddrIn, sendmsg},
};

use crate::station::timers;

/// Reserved addresses, to which only a default route leads. There are two, in case a router discards one.
const NOWHERE: [Ipv4Addr; 2] = [Ipv4Addr::new(240, 0, 0, 1), Ipv4Addr::new(203, 0, 113, 254)];
/// In place of an interface's index, this leaves the choice to the kernel.
const ANY_INTERFACE: u32 = 0;

pub struct Routes {
    /// The config names the radio's interface, so whatever routes that has are meant.
    is_bound: bool,
    /// The address that the socket listens on, which its frames must come from.
    source: Ipv4Addr,
    narrow: Table,
    read_at: Option<Instant>,
}

#[derive(Default)]
struct Table {
    /// In the order in which Linux tries them.
    present: Vec<Route>,
    /// The interface that last led to each network, by its mask and then its address.
    seen: BTreeMap<(Ipv4Addr, Ipv4Addr), u32>,
}

#[derive(Clone, Copy)]
struct Route {
    network: Ipv4Addr,
    mask: Ipv4Addr,
    interface: u32,
    has_a_gateway: bool,
}

impl Table {
    fn replace(&mut self, routes: Vec<Route>) {
        self.seen.extend(routes.iter().rev().map(|route| ((route.mask, route.network), route.interface)));
        self.present = routes;
    }

    fn interface_to(&self, to: Ipv4Addr) -> Option<u32> {
        let route = self.present.iter().find(|route| to & route.mask == route.network)?;
        let masks = (0..32).map(|hosts| Ipv4Addr::from_bits(u32::MAX << hosts));
        let mut narrower = masks.take_while(|&mask| route.has_a_gateway && mask > route.mask);
        Some(narrower.find_map(|mask| self.seen.get(&(mask, to & mask)).copied()).unwrap_or(route.interface))
    }
}

impl Routes {
    pub fn new(radio: &config::Radio) -> Self {
        let (is_bound, source) = (radio.interface.is_some(), *radio.bind.ip());
        Self { is_bound, source, narrow: Table::default(), read_at: None }
    }

    pub fn send(&mut self, socket: &UdpSocket, datagram: &[u8], to: SocketAddrV4) -> io::Result<()> {
        if self.is_bound || to.ip().is_loopback() {
            return socket.send_to(datagram, to).map(drop);
        }
        let way = libc::in_pktinfo {
            ipi_ifindex: self.interface_to(*to.ip())? as i32,
            ipi_spec_dst: libc::in_addr { s_addr: self.source.to_bits().to_be() },
            ipi_addr: libc::in_addr { s_addr: 0 },
        };
        let (data, way) = ([IoSlice::new(datagram)], [ControlMessage::Ipv4PacketInfo(&way)]);
        sendmsg(socket.as_raw_fd(), &data, &way, MsgFlags::empty(), Some(&SockaddrIn::from(to)))?;
        Ok(())
    }

    pub fn interface_to(&mut self, to: Ipv4Addr) -> io::Result<u32> {
        if self.read_at.is_none_or(|at| at.elapsed() >= timers::ROUTES_LIFETIME) {
            self.narrow.replace(narrow_routes()?);
            self.read_at = Some(Instant::now());
        }
        let in_another_table = || has_a_way_of_its_own(to).then_some(ANY_INTERFACE);
        self.narrow.interface_to(to).or_else(in_another_table).ok_or_else(|| {
            let why = format!("nothing leads to {to}, and a default route is used only with `interface`");
            io::Error::new(io::ErrorKind::NetworkUnreachable, why)
        })
    }
}

/// Whether the kernel would send there from another address than it uses on the default route. Nothing is sent.
fn has_a_way_of_its_own(to: Ipv4Addr) -> bool {
    let source_for = |to: Ipv4Addr| {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
        socket.connect((to, 9)).and_then(|()| socket.local_addr()).ok().map(|it| it.ip())
    };
    source_for(to).is_some_and(|source| NOWHERE.into_iter().all(|far| source_for(far) != Some(source)))
}

fn narrow_routes() -> io::Result<Vec<Route>> {
    let mut table = procfs::net::route().map_err(io::Error::other)?;
    // A VPN writes its default route as two halves.
    table.retain(|entry| entry.mask.to_bits().leading_ones() > 1);
    table.sort_by_key(|entry| (Reverse(entry.mask), entry.metrics));
    let routes = table.into_iter().filter_map(|entry| {
        let interface = if_nametoindex(entry.iface.as_str()).ok()?;
        let has_a_gateway = !entry.gateway.is_unspecified();
        Some(Route { network: entry.destination, mask: entry.mask, interface, has_a_gateway })
    });
    Ok(routes.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_of_another_link_does_not_stand_in_for_the_radio() {
        let route = |network: [u8; 4], bits: u32, interface, has_a_gateway| {
            let mask = Ipv4Addr::from_bits(u32::MAX << (32 - bits));
            Route { network: network.into(), mask, interface, has_a_gateway }
        };
        let (radio, tunnel) = (route([10, 1, 2, 0], 24, 2, false), route([10, 0, 0, 0], 8, 3, true));
        let (neighbour, mut table) = (Ipv4Addr::new(10, 1, 2, 9), Table::default());
        let mut way_with = |routes: &[Route]| {
            table.replace(routes.to_vec());
            table.interface_to(neighbour)
        };
        assert_eq!(way_with(&[radio, tunnel]), Some(2));
        assert_eq!(way_with(&[tunnel]), Some(2), "the radio is down");
        assert_eq!(way_with(&[Route { interface: 4, ..radio }, tunnel]), Some(4), "it was plugged in again");
        assert_eq!(way_with(&[route([10, 1, 0, 0], 16, 5, false), tunnel]), Some(5), "its network grew");
    }
}
