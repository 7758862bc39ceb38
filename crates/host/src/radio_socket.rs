//! Opening a radio's UDP socket, which the daemon, `doctor` and a boat with no charter all do in the same way.

use std::{
    io,
    net::{Ipv4Addr, SocketAddrV4, UdpSocket},
};

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
use socket2::{Domain, InterfaceIndexOrAddress, Socket, Type};

use crate::config;

/// About two seconds of a 2 Mbps radio, the kernel's bookkeeping included. The kernel may grant less.
const RECEIVE_BUFFER: usize = 1 << 20;

pub fn bind(radio: &config::Radio, address: SocketAddrV4) -> Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_broadcast(true)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER)?;
    if let Some(name) = &radio.interface {
        socket
            .bind_device(Some(name.as_bytes()))
            .with_context(|| format!("cannot use interface {name}; set `interface` to one in `ip link`"))?;
    }
    let address = listening_address(radio, address)?;
    socket
        .bind(&address.into())
        .with_context(|| format!("cannot listen on {address}; stop what uses that port, or change `bind`"))?;
    if let Some(group) = group(radio) {
        join(&socket, group).with_context(|| format!("cannot join {group}; set `interface`"))?;
    }
    Ok(socket.into())
}

/// Whether this computer lacks the radio's interface, or the address that the radio is to listen on.
pub fn is_absent(radio: &config::Radio) -> bool {
    bind(radio, SocketAddrV4::new(*radio.bind.ip(), 0)).is_err_and(|error| {
        let lacks = if radio.interface.is_some() { Errno::NODEV } else { Errno::ADDRNOTAVAIL };
        error.downcast_ref().and_then(Errno::from_io_error) == Some(lacks)
    })
}

/// Linux gives no broadcast or multicast to a socket that is bound to one address. Where frames come that way, the
/// socket listens on every address, and `interface` keeps it to the radio.
pub fn listening_address(radio: &config::Radio, address: SocketAddrV4) -> Result<SocketAddrV4> {
    if address.ip().is_unspecified() || !radio.broadcast().is_some_and(reaches_many) {
        return Ok(address);
    }
    if radio.interface.is_some() {
        return Ok(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, address.port()));
    }
    ensure!(
        !radio.neighbours.is_empty(),
        "with `bind` set to {}, this station would hear no broadcast; name the radio with `interface`",
        address.ip()
    );
    Ok(address)
}

/// Only the kernel knows a subnet's broadcast address: it refuses to connect an ordinary socket to one. Nothing is sent.
pub fn reaches_many(to: SocketAddrV4) -> bool {
    let connect = || UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?.connect(to);
    to.ip().is_broadcast()
        || to.ip().is_multicast()
        || connect().is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
}

pub fn group(radio: &config::Radio) -> Option<Ipv4Addr> {
    radio.broadcast().map(|address| *address.ip()).filter(Ipv4Addr::is_multicast)
}

pub fn join(socket: &Socket, group: Ipv4Addr) -> io::Result<()> {
    let interface = InterfaceIndexOrAddress::Index(socket.device_index_v4()?.map_or(0, u32::from));
    socket.set_multicast_ttl_v4(1)?;
    socket.set_multicast_loop_v4(false)?;
    // A socket that believes itself a member cannot join. For any other, this fails.
    let _ = socket.leave_multicast_v4_n(&group, &interface);
    socket.join_multicast_v4_n(&group, &interface)
}
