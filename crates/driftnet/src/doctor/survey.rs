//! Sends probes through the radio, and collects what the daemons in reach saw of them.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, SocketAddrV4, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use driftnet_daemon::station::udp::Routes;
use driftnet_host::{
    config,
    probe::{GROUPS, Kind, Notes, Probe, ProbeKey},
    radio_socket::bind,
};
use driftnet_node::{RadioKind, wire::MAX_DATAGRAM};
use driftnet_release::BoatId;

use super::timers;

/// How many probes are sent back to back. They must fit in a radio's queue of 64.
pub const TRAIN: u8 = 40;
/// How many lone probes of each size are sent. With 10 ms of jitter, the quickest of this many is within half a
/// millisecond of the floor.
const SINGLES: u8 = 24;
/// Frame times from one single to the next, so that none waits behind another, even if it is being repeated.
const SPACING: u32 = 4;
/// Each group is asked this many times, over a second apart. At 20% loss, one station in 60 is missed.
const ASKINGS: u16 = 4;
/// Each link takes seconds, so only this many are timed.
const LINKS_TIMED: usize = 6;
/// Linux charges a socket for three seconds with each frame to an address that is away. A roll call of this many fits
/// in its send buffer, and so never waits.
const ADDRESSES_PER_SOCKET: usize = 8;

/// What each station that answered saw, and its address.
type Answers = BTreeMap<BoatId, (SocketAddrV4, Notes)>;

/// What one station saw.
pub struct RadioPath {
    pub to: BoatId,
    /// Where the probes were sent.
    pub by: Vec<SocketAddrV4>,
    pub train: Notes,
    pub singles: Notes,
}

pub struct Survey {
    socket: UdpSocket,
    routes: Routes,
    key: ProbeKey,
    own: BoatId,
    start: Instant,
}

impl Survey {
    /// The survey has a port of its own, so that the station's daemon can go on running.
    pub fn open(radio: &config::Radio, key: ProbeKey, own: BoatId) -> Result<Self> {
        let socket = bind(radio, SocketAddrV4::new(*radio.bind.ip(), 0))?;
        socket.set_nonblocking(false)?;
        Ok(Self { socket, routes: Routes::new(radio), key, own, start: Instant::now() })
    }

    /// Returns how many stations answered, and the paths that were timed.
    pub fn run(&mut self, radio: &config::Radio) -> Result<(usize, Vec<RadioPath>)> {
        let (reached, roll) = self.call_the_roll(radio)?;
        let nominal = radio.nominal().bare_airtime(MAX_DATAGRAM);
        if radio.kind == RadioKind::Channel && !roll.is_empty() {
            return Ok((roll.len(), self.time(&reached, roll.len(), nominal)?));
        }
        let each = roll.values().take(LINKS_TIMED).map(|&(address, _)| self.time(&[address], 1, nominal));
        Ok((roll.len(), each.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect()))
    }

    /// Calls all addresses at once, in batches. Returns those of the batches in which someone answered, and the answers.
    fn call_the_roll(&self, radio: &config::Radio) -> Result<(Vec<SocketAddrV4>, Answers)> {
        let call = |batch: &[SocketAddrV4]| {
            let mut survey = Self::open(radio, self.key.clone(), self.own)?;
            let answers = survey.session(batch, &[Kind::Small; 4], timers::QUESTION_INTERVAL, 0)?;
            anyhow::Ok((if answers.is_empty() { Vec::new() } else { batch.to_vec() }, answers))
        };
        let everyone = radio.everyone();
        let called = thread::scope(|scope| {
            let calls = Vec::from_iter(
                everyone.chunks(ADDRESSES_PER_SOCKET).map(|batch| scope.spawn(move || call(batch))),
            );
            Vec::from_iter(calls.into_iter().map(|call| call.join().expect("a call does not panic")))
        });
        let merged = called.into_iter().reduce(|one, other| match (one, other) {
            (Ok((mut reached, mut roll)), Ok((batch, answers))) => {
                reached.extend(batch);
                roll.extend(answers);
                Ok((reached, roll))
            }
            (one, other) => one.or(other),
        });
        merged.unwrap_or_else(|| Ok(Default::default()))
    }

    fn time(&mut self, to: &[SocketAddrV4], expected: usize, nominal: Duration) -> Result<Vec<RadioPath>> {
        let trains = self.session(to, &[Kind::Train; TRAIN as usize], Duration::ZERO, expected)?;
        let slowest = trains.values().filter_map(|(_, notes)| notes.frame_time(1)).fold(0.0, f64::max);
        let frame = Duration::from_micros(slowest as u64)
            .min(timers::FIRST_ANSWER_TIMEOUT / u32::from(TRAIN))
            .max(nominal);
        let kinds = [Kind::Small, Kind::Large].repeat(SINGLES.into());
        let singles = self.session(to, &kinds, frame * SPACING / 2, expected)?;
        let path = |(boat, (_, train))| {
            Some(RadioPath { to: boat, by: to.into(), train, singles: singles.get(&boat)?.1 })
        };
        Ok(trains.into_iter().filter_map(path).collect())
    }

    /// Sends these probes, `gap` apart. Then asks until the `expected` stations have answered, or those that will.
    fn session(
        &mut self,
        to: &[SocketAddrV4],
        kinds: &[Kind],
        gap: Duration,
        expected: usize,
    ) -> Result<Answers> {
        let session = self.send_probes(to, kinds, gap)?;
        let (mut answers, began, mut asked) = (BTreeMap::new(), Instant::now(), 0);
        while asked < ASKINGS && (expected == 0 || answers.len() < expected) {
            for group in 0..GROUPS {
                self.send(to, &Probe::Question { session, group }, 0)?;
                self.collect(session, &mut answers)?;
            }
            // Until the first answer, the questions may still be queued behind the probes.
            if !answers.is_empty() || expected == 0 || began.elapsed() > timers::FIRST_ANSWER_TIMEOUT {
                asked += 1;
            }
        }
        Ok(answers)
    }

    /// Begins a session, and returns its number.
    pub fn send_probes(&mut self, to: &[SocketAddrV4], kinds: &[Kind], gap: Duration) -> Result<u32> {
        let session = getrandom::u32()?;
        for (&kind, number) in kinds.iter().zip(0..) {
            let probe = Probe::Test { session, number, kind, sent: self.start.elapsed().as_micros() as i64 };
            self.send(to, &probe, if kind == Kind::Small { 0 } else { MAX_DATAGRAM })?;
            thread::sleep(gap);
        }
        Ok(session)
    }

    /// Asks the station at the end of the path once.
    pub fn ask(&mut self, path: &RadioPath, session: u32) -> Result<Option<Notes>> {
        let mut answers = Answers::new();
        self.send(&path.by, &Probe::Question { session, group: path.to.0 % GROUPS }, 0)?;
        self.collect(session, &mut answers)?;
        Ok(answers.get(&path.to).map(|&(_, notes)| notes))
    }

    /// Sends one full frame that no station heeds.
    pub fn send_filler(&mut self, path: &RadioPath) -> Result<()> {
        self.send(&path.by, &Probe::Question { session: 0, group: GROUPS }, MAX_DATAGRAM)
    }

    fn collect(&self, wanted: u32, answers: &mut Answers) -> io::Result<()> {
        let (until, mut buffer) = (Instant::now() + timers::QUESTION_INTERVAL, [0; MAX_DATAGRAM]);
        while let Some(left) = until.checked_duration_since(Instant::now()).filter(|left| !left.is_zero()) {
            self.socket.set_read_timeout(Some(left))?;
            if let Ok((len, SocketAddr::V4(address))) = self.socket.recv_from(&mut buffer)
                && let Some(Probe::Answer { session, from, notes }) = self.key.open(&buffer[..len])
                && session == wanted
                && from != self.own
            {
                answers.insert(from, (address, notes));
            }
        }
        Ok(())
    }

    /// It fails only if no address can be sent to, since a routed mesh has no route to a listed neighbour that is away.
    fn send(&mut self, to: &[SocketAddrV4], probe: &Probe, len: usize) -> Result<()> {
        let datagram = self.key.seal(probe, len);
        let sent = to.iter().map(|&address| {
            let sent = self.routes.send(&self.socket, &datagram, address);
            sent.with_context(|| {
                format!("cannot send to {address}; is the interface up, with an IPv4 address?")
            })
        });
        sent.reduce(Result::or).unwrap_or(Ok(()))
    }
}
