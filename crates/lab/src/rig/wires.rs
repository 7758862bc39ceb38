//! The backhaul's network in the rig: relays on loopback that add its latency, keep to its rate, and can be cut.
//!
//! A cut closes nothing. Bytes wait until it is healed or one end gives up, as they do behind a dead router.

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use super::{
    threads::{lock, spawn},
    timers::POLL_INTERVAL,
};
use crate::scenario::{BackhaulSettings, Station};

/// The relay reads this much at a time, and holds so many reads in flight.
const READ_SIZE: usize = 32 << 10;
const IN_FLIGHT: usize = 1024;

pub struct Wires {
    settings: BackhaulSettings,
    uplinks: Mutex<BTreeMap<Station, Uplink>>,
}

#[derive(Default)]
struct Uplink {
    side: usize,
    sends_until: Option<Instant>,
    receives_until: Option<Instant>,
}

/// A port that the kernel has given to the rig at `127.0.0.1`. No other rig can then get it, so one of this rig's programs
/// can listen on the same number at `127.0.0.2`, however often it restarts.
pub struct ReservedPort {
    listener: TcpListener,
    pub outer: SocketAddr,
    pub inner: SocketAddr,
}

impl ReservedPort {
    pub fn new() -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let outer = listener.local_addr()?;
        Ok(Self { listener, outer, inner: (Ipv4Addr::new(127, 0, 0, 2), outer.port()).into() })
    }
}

impl Wires {
    pub fn new(settings: &BackhaulSettings) -> Arc<Self> {
        Arc::new(Self { settings: settings.clone(), uplinks: Mutex::default() })
    }

    pub fn set_side(&self, stations: &[Station], side: usize) {
        stations.iter().for_each(|&station| lock(&self.uplinks).entry(station).or_default().side = side);
    }

    pub fn join(&self, one: Station, other: Station) -> bool {
        let side = |station| lock(&self.uplinks).entry(station).or_default().side;
        side(one) == side(other)
    }

    /// Carries each call to `entrance` on to station `to` at `target`. `caller` says which station has called from an address.
    pub fn relay(
        self: &Arc<Self>,
        entrance: &ReservedPort,
        (to, target): (Station, SocketAddr),
        caller: impl Fn(SocketAddr) -> Option<Station> + Clone + Send + 'static,
    ) -> io::Result<()> {
        let (wires, listener) = (self.clone(), entrance.listener.try_clone()?);
        let connect = move |near: TcpStream| {
            let far = TcpStream::connect(target)?;
            let from = caller(near.peer_addr()?).ok_or(io::ErrorKind::NotFound)?;
            wires.clone().pump((from, near.try_clone()?), (to, far.try_clone()?))?;
            wires.clone().pump((to, far), (from, near))
        };
        // A call that cannot be put through is closed, and its caller dials again.
        // Finding the caller takes time, in which the calls behind this one must not time out.
        spawn("backhaul", move || {
            for near in listener.incoming().flatten() {
                let connect = connect.clone();
                let _ = spawn("backhaul", move || _ = connect(near));
            }
        })?;
        Ok(())
    }

    fn pump(
        self: Arc<Self>,
        (from, mut source): (Station, TcpStream),
        (to, mut sink): (Station, TcpStream),
    ) -> io::Result<()> {
        sink.set_nodelay(true)?;
        let (wires, (send, in_flight)) = (self.clone(), mpsc::sync_channel::<(Instant, Vec<u8>)>(IN_FLIGHT));
        spawn("backhaul", move || {
            for (arrival, bytes) in in_flight {
                thread::sleep(arrival - Instant::now());
                while !wires.join(from, to) {
                    thread::sleep(POLL_INTERVAL);
                }
                if bytes.is_empty() || sink.write_all(&bytes).is_err() {
                    break;
                }
            }
            let _ = sink.shutdown(Shutdown::Both);
        })?;
        spawn("backhaul", move || {
            let mut buffer = vec![0; READ_SIZE];
            loop {
                let length = source.read(&mut buffer).unwrap_or(0);
                let sent = self.occupy(from, to, length);
                let arrival = sent + Duration::from_micros(self.settings.latency.0);
                if send.send((arrival, buffer[..length].to_vec())).is_err() || length == 0 {
                    return;
                }
                thread::sleep(sent - Instant::now());
            }
        })?;
        Ok(())
    }

    /// Returns when so many bytes will have left one station and entered the other, latency aside.
    fn occupy(&self, from: Station, to: Station, bytes: usize) -> Instant {
        let (now, mut uplinks) = (Instant::now(), lock(&self.uplinks));
        let takes = Duration::from_secs_f64(bytes as f64 * 8.0 / self.settings.rate.0 as f64);
        let extend = |until: &mut Option<Instant>| *until.insert(until.map_or(now, |it| it.max(now)) + takes);
        let sent = extend(&mut uplinks.entry(from).or_default().sends_until);
        sent.max(extend(&mut uplinks.entry(to).or_default().receives_until))
    }
}
