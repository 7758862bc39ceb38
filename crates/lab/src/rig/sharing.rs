//! Stands in for what a host knows of other traffic, which in the rig exists only in the radio's model.
//!
//! Each daemon is configured as a user could configure it. `radio.counters` names a file, in which this keeps the counts of
//! the modelled interface. `radio.gate` names a socket, on which this takes the daemon's notices for the modelled gate.
//!
//! The model may be on another machine, so all that passes between them is [`Told`] one way and [`Reading`] the other.

use std::{
    fs::{self, File},
    io,
    os::unix::{fs::FileExt, net::UnixDatagram},
    path::{Path, PathBuf},
    sync::Mutex,
    thread,
};

use driftnet_gate::notice::{Answer, LONGEST_DATAGRAM, NOTICE_EVERY, Notice, on_another_clock};
use driftnet_node::Time;
use nix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::{
    radio::Models,
    threads::{StopOnDrop, lock, spawn},
};
use crate::{
    scenario::{RadioNumber, Scenario, Station},
    units::Micros,
};

const FOLDER: &str = "sharing";
/// The counts are written at every so many looks at the sockets.
const LOOKS_A_COUNT: usize = 4;

/// The keys that the table of a station's radio needs.
pub fn keys(scenario: &Scenario, root: &Path, radio: RadioNumber, station: Station) -> toml::Table {
    let traffic =
        scenario.all_radios().find(|it| it.number == radio).expect("it is the scenario's").other_traffic;
    let keys =
        [("counters", traffic.is_on()), ("gate", traffic.is_gated())].into_iter().filter(|(_, is_on)| *is_on);
    keys.map(|(key, _)| (key.into(), path(root, radio, station, key).display().to_string().into())).collect()
}

fn path(root: &Path, radio: RadioNumber, station: Station, key: &str) -> PathBuf {
    root.join(format!("{FOLDER}/{radio}-{station}.{key}"))
}

/// What one machine's daemons have told their gates on one radio, since the last look.
#[derive(Serialize, Deserialize)]
pub struct Told {
    radio: RadioNumber,
    /// Every station of the machine, with its last notice, if any, in the run's time.
    notices: Vec<(Station, Option<Notice>)>,
}

/// What the model says of one station's host.
#[derive(Serialize, Deserialize)]
pub struct Reading {
    gate_works: bool,
    /// In the order of the file.
    counts: [u64; 4],
}

impl Told {
    /// Returns a reading for each station. The air stands still while the models are locked, so this does no I/O.
    pub fn pass_on<F: Clone>(&self, models: &Mutex<Models<F>>) -> Vec<Reading> {
        let mut readings = Vec::new();
        for medium in lock(models).media().of(Some(self.radio)) {
            for &(station, notice) in &self.notices {
                notice.inspect(|notice| medium.publish_rests(station, notice.rests()));
                let it = medium.interface_counters(station);
                let counts = [it.frames_sent, it.bytes_sent, it.frames_received, it.bytes_received];
                readings.push(Reading { gate_works: medium.gate_works(station), counts });
            }
        }
        readings
    }
}

/// Serves these stations until the result is dropped. `now` gives the run's time. `ask` gives the answer of
/// [`Told::pass_on`], or no readings if the model is out of reach.
pub fn start(
    scenario: &Scenario,
    root: &Path,
    stations: &[Station],
    now: impl Fn() -> Micros + Send + 'static,
    mut ask: impl FnMut(Told) -> Vec<Reading> + Send + 'static,
) -> io::Result<StopOnDrop> {
    let (stop, mut radios) = (StopOnDrop::default(), Vec::new());
    for settings in scenario.all_radios().filter(|it| it.other_traffic.is_on()) {
        fs::create_dir_all(root.join(FOLDER))?;
        let open = |&it| Interface::open(root, settings.number, it, settings.other_traffic.is_gated());
        radios.push((settings.number, stations.iter().map(open).collect::<io::Result<Vec<_>>>()?));
    }
    let goes_on = stop.watch();
    spawn("sharing", move || {
        for look in (0..).take_while(|_| goes_on()) {
            for (radio, interfaces) in &mut radios {
                let notices = interfaces.iter().map(|it| (it.station, it.last_notice(&now))).collect();
                for (interface, reading) in interfaces.iter_mut().zip(ask(Told { radio: *radio, notices })) {
                    interface.gate_works = reading.gate_works;
                    if look % LOOKS_A_COUNT == 0 {
                        interface.write(reading.counts);
                    }
                }
            }
            thread::sleep(NOTICE_EVERY);
        }
    })?;
    Ok(stop)
}

/// One station's, on one radio.
struct Interface {
    station: Station,
    counters: File,
    gate: Option<UnixDatagram>,
    gate_works: bool,
}

impl Interface {
    fn open(root: &Path, radio: RadioNumber, station: Station, is_gated: bool) -> io::Result<Self> {
        let counters = File::create(path(root, radio, station, "counters"))?;
        let gate = is_gated.then(|| bind(&path(root, radio, station, "gate"))).transpose()?;
        Ok(Self { station, counters, gate, gate_works: false })
    }

    /// Answers the notices that are waiting, and returns the last in the run's time.
    fn last_notice(&self, now: impl Fn() -> Micros) -> Option<Notice> {
        let (gate, mut buffer, mut last) = (self.gate.as_ref()?, [0; LONGEST_DATAGRAM], None);
        while let Ok((length, daemon)) = gate.recv_from(&mut buffer) {
            last = serde_json::from_slice::<Notice>(&buffer[..length]).ok();
            let answer = Answer { works_until_us: if self.gate_works { u64::MAX } else { 0 } };
            // The daemon may be dead or paused.
            let _ = gate.send_to_addr(&serde_json::to_vec(&answer).expect("it is plain data"), &daemon);
        }
        let in_the_runs_time = |rests| {
            let host_now = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has this clock");
            on_another_clock(rests, Time(0) + host_now.into(), Time(now()))
        };
        last.map(|notice| Notice::new(notice.port, notice.rests().map(in_the_runs_time)))
    }

    /// Writes in place, since replacing a thousand files each second would keep the disk busy. The text never gets shorter.
    fn write(&self, counts: [u64; 4]) {
        let text = counts.map(|count| count.to_string()).join(" ") + "\n";
        self.counters.write_all_at(text.as_bytes(), 0).expect("the rig's folder can be written");
    }
}

/// A host that is started again finds its old socket in the way.
fn bind(path: &Path) -> io::Result<UnixDatagram> {
    if path.exists() {
        fs::remove_file(path)?;
    }
    let socket = UnixDatagram::bind(path)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}
