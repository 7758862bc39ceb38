//! Shuts the lanes with ballast, and sends a marker after it to see that they hold.
//!
//! A marker is sent to the radio, as any packet is. The rules drop it there, and put a copy in each lane. So a marker that
//! leaves both lanes on time shows that the rules and the queues are all in place.

use std::{
    io::{self, ErrorKind, Read},
    os::fd::{AsFd, AsRawFd, BorrowedFd},
    time::Duration,
};

use anyhow::{Context, Result};
use driftnet_base::Time;
use driftnet_gate::Lane;
use nix::{
    errno::Errno,
    ifaddrs::getifaddrs,
    libc::{BPF_ABS, BPF_H, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, ETH_P_ALL},
    sys::socket::{bind, setsockopt, sockopt::SndBufForce},
};
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use crate::{
    now,
    plumbing::{BURST, DEPTH, ETHERTYPE, LEASE_TAG, MARKER_TAG, Plumbing, RATE, bytes_in},
};

/// With the kernel's bookkeeping, a piece of ballast fits in four pages.
const PIECE: usize = 15_000;
/// Two addresses and the EtherType.
const HEADER: usize = 14;
/// The shortest Ethernet frame.
const MARKER: usize = 60;
/// Where a marker says when each lane should let it go.
const DUE_TIMES: usize = HEADER + 4;

type Openings = [Time; Lane::ALL.len()];

pub struct Lanes {
    radio: Socket,
    queues: [Queue; Lane::ALL.len()],
    ballast: Vec<u8>,
}

struct Queue {
    /// Sends the ballast, and sees the markers leave.
    socket: Socket,
    /// When the ballast sent so far will have drained.
    drained_at: Time,
}

impl Lanes {
    pub fn open(plumbing: &Plumbing) -> Result<Self> {
        let queue = |lane| -> Result<Queue> {
            let socket = packet_socket(&plumbing.device(lane), ETH_P_ALL as u16)?;
            setsockopt(&socket, SndBufForce, &(2 * bytes_in(DEPTH)))?;
            Ok(Queue { socket, drained_at: Time(0) })
        };
        let [own, relayed] = Lane::ALL.map(queue);
        Ok(Self {
            radio: packet_socket(&plumbing.radio, 0)?,
            queues: [own?, relayed?],
            ballast: frame(PIECE),
        })
    }

    /// Holds other traffic until these times.
    pub fn shut(&mut self, until: Openings) -> Result<()> {
        self.signal(LEASE_TAG, &[]);
        self.fill(until)
    }

    /// Shuts the lanes without leading any traffic into them.
    pub fn test(&mut self, until: Time) -> Result<()> {
        self.fill([until; _])
    }

    fn fill(&mut self, until: Openings) -> Result<()> {
        let mut queues = self.queues.iter_mut().zip(until);
        let filled = queues.try_for_each(|(queue, until)| queue.fill(until, &self.ballast));
        filled.context("a lane's device is gone or down")
    }

    /// When the first lane opens.
    pub fn open_at(&self) -> Time {
        self.queues.iter().map(|queue| queue.drained_at).min().expect("there are lanes")
    }

    pub fn send_marker(&self) {
        let due_times = self.queues.each_ref().map(|queue| queue.drained_at.0.to_be_bytes());
        self.signal(MARKER_TAG, due_times.as_flattened());
    }

    /// The kernel reports the rules' drop as an error. Whether all went well shows when a marker leaves the lanes.
    fn signal(&self, tag: u32, body: &[u8]) {
        let mut frame = [&frame(HEADER), &tag.to_be_bytes()[..], body].concat();
        frame.resize(MARKER, 0);
        let _ = self.radio.send(&frame);
    }

    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.queues.iter().map(|queue| queue.socket.as_fd())
    }

    /// When the next marker that has left this lane was due to.
    pub fn next_marker(&mut self, lane: Lane) -> Result<Option<Time>> {
        let mut marker = [0; MARKER];
        match self.queues[lane as usize].socket.read(&mut marker) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
            read => read.context("a lane's device is gone or down")?,
        };
        let (due_times, _) = marker[DUE_TIMES..].as_chunks();
        let due = Time(u64::from_be_bytes(due_times[lane as usize]));
        self.queues[lane as usize].run_late_by(now() - due);
        Ok(Some(due))
    }
}

impl Queue {
    /// The packets among the ballast take time too, and so do the kernel's late timers. A lane is hardly ever idle in a
    /// delivery, so that would add up unless less ballast followed.
    fn run_late_by(&mut self, late: Duration) {
        self.drained_at = (self.drained_at + late).min(now() + DEPTH);
    }

    /// The clock is read for each piece, so a gate that is held up meanwhile sends no ballast for time that has passed.
    fn fill(&mut self, until: Time, ballast: &[u8]) -> io::Result<()> {
        loop {
            let from = self.drained_at.max(Time(now().0.saturating_sub(BURST.as_micros() as u64)));
            let length = bytes_in(until - from).min(ballast.len());
            if length < MARKER {
                return Ok(());
            }
            match self.socket.send(&ballast[..length]) {
                // A flood of other traffic has filled the queue.
                Err(error) if error.raw_os_error() == Some(Errno::ENOBUFS as i32) => return Ok(()),
                sent => sent?,
            };
            self.drained_at = from + Duration::from_micros(length as u64) / RATE;
        }
    }
}

fn frame(length: usize) -> Vec<u8> {
    let mut frame = vec![0; length];
    frame[HEADER - 2..HEADER].copy_from_slice(&ETHERTYPE.to_be_bytes());
    frame
}

/// With a `protocol` of 0 it only sends. Otherwise it also sees the markers, and no other traffic.
fn packet_socket(interface: &str, protocol: u16) -> Result<Socket> {
    let socket = Socket::new(Domain::PACKET, Type::RAW, Some(Protocol::from(i32::from(protocol.to_be()))))
        .context("the gate needs CAP_NET_RAW")?;
    socket.set_nonblocking(true)?;
    socket.attach_filter(&[
        SockFilter::new((BPF_LD | BPF_H | BPF_ABS) as u16, 0, 0, HEADER as u32 - 2),
        SockFilter::new((BPF_JMP | BPF_JEQ | BPF_K) as u16, 0, 1, ETHERTYPE.into()),
        SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, MARKER as u32),
        SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, 0),
    ])?;
    let mut addresses = getifaddrs()?.filter(|it| it.interface_name == interface).filter_map(|it| it.address);
    let link = addresses.find_map(|address| address.as_link_addr().copied());
    let link = link.filter(|link| link.hatype() == nix::libc::ARPHRD_ETHER);
    bind(socket.as_raw_fd(), &link.with_context(|| format!("{interface} is neither Ethernet nor Wi-Fi"))?)?;
    Ok(socket)
}
