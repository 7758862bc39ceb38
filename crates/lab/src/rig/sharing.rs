//! Stands in for what a host knows of other traffic, which in the rig exists only in the radio's model.
//!
//! Each daemon is configured as a user could configure it. `radio.counters` names a file, in which this keeps the counts of
//! the modelled interface. `radio.gate` names a socket, on which this takes the daemon's notices for the modelled gate.

use std::{
    fs::{self, File},
    io,
    os::unix::{fs::FileExt, net::UnixDatagram},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread,
};

use bytes::Bytes;
use driftnet_gate::notice::{Answer, LONGEST_DATAGRAM, NOTICE_EVERY, Notice, on_another_clock};
use driftnet_node::{InterfaceCounters, Rests, Time};
use nix::time::{ClockId, clock_gettime};

use super::{
    clock::Clock,
    radio::Models,
    threads::{StopOnDrop, lock, spawn},
};
use crate::scenario::{RadioNumber, Scenario, Station};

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

/// Its threads end when the result is dropped.
pub fn start(
    scenario: &Scenario,
    root: &Path,
    models: Arc<Mutex<Models<Bytes>>>,
    clock: Clock,
) -> io::Result<StopOnDrop> {
    let stop = StopOnDrop::default();
    for settings in scenario.all_radios().filter(|it| it.other_traffic.is_on()) {
        fs::create_dir_all(root.join(FOLDER))?;
        let mut hosts = Hosts { radio: settings.number, files: Vec::new(), gates: Vec::new() };
        for station in scenario.chart.stations() {
            hosts.files.push(File::create(path(root, hosts.radio, station, "counters"))?);
            if settings.other_traffic.is_gated() {
                hosts.gates.push(UnixDatagram::bind(path(root, hosts.radio, station, "gate"))?);
                hosts.gates[station].set_nonblocking(true)?;
            }
        }
        let (goes_on, models) = (stop.watch(), models.clone());
        spawn("sharing", move || {
            for look in (0..).take_while(|_| goes_on()) {
                hosts.pass_on_the_rests(&models, clock);
                if look % LOOKS_A_COUNT == 0 {
                    hosts.write_the_counts(&models);
                }
                thread::sleep(NOTICE_EVERY);
            }
        })?;
    }
    Ok(stop)
}

/// By station, for one radio. The air stands still while the models are locked, so these do their I/O outside the lock.
struct Hosts {
    radio: RadioNumber,
    files: Vec<File>,
    gates: Vec<UnixDatagram>,
}

impl Hosts {
    fn pass_on_the_rests(&self, models: &Mutex<Models<Bytes>>, clock: Clock) {
        let mut works = Vec::new();
        for medium in lock(models).media().of(Some(self.radio)) {
            works.extend((0..self.gates.len()).map(|station| medium.gate_works(station)));
        }
        let told = self
            .gates
            .iter()
            .enumerate()
            .filter_map(|(station, gate)| Some((station, last_rests(gate, works[station], clock)?)));
        let told = Vec::from_iter(told);
        for medium in lock(models).media().of(Some(self.radio)) {
            told.iter().for_each(|&(station, rests)| medium.publish_rests(station, rests));
        }
    }

    fn write_the_counts(&self, models: &Mutex<Models<Bytes>>) {
        let mut counts = Vec::new();
        for medium in lock(models).media().of(Some(self.radio)) {
            counts.extend((0..self.files.len()).map(|station| medium.interface_counters(station)));
        }
        self.files.iter().zip(counts).for_each(|(file, counters)| write(file, counters));
    }
}

/// Answers the notices that are waiting, and returns the rests of the last in the run's time.
fn last_rests(gate: &UnixDatagram, works: bool, clock: Clock) -> Option<Option<Rests>> {
    let (mut buffer, mut last) = ([0; LONGEST_DATAGRAM], None);
    while let Ok((length, daemon)) = gate.recv_from(&mut buffer) {
        last = serde_json::from_slice::<Notice>(&buffer[..length]).ok();
        let answer = serde_json::to_vec(&Answer { works_until_us: if works { u64::MAX } else { 0 } })
            .expect("it is plain data");
        // The daemon may be dead or paused.
        let _ = gate.send_to_addr(&answer, &daemon);
    }
    let in_the_runs_time = |rests| {
        let host_now = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has this clock");
        on_another_clock(rests, Time(0) + host_now.into(), Time(clock.now()))
    };
    last.map(|notice| notice.rests().map(in_the_runs_time))
}

/// Writes in place, since replacing a thousand files each second would keep the disk busy. The text never gets shorter.
fn write(
    file: &File,
    InterfaceCounters { frames_sent, bytes_sent, frames_received, bytes_received, .. }: InterfaceCounters,
) {
    let text = format!("{frames_sent} {bytes_sent} {frames_received} {bytes_received}\n");
    file.write_all_at(text.as_bytes(), 0).expect("the rig's folder can be written");
}
