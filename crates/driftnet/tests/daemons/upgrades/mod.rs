//! Driftnet upgrades its own program and config. Each boat runs under the real launcher, with a detector that the daemon
//! itself supervises, since that is the kind most easily lost.

mod a_boat_goes_back;
mod a_boat_keeps_what_it_has_earned;
mod a_cap_sent_by_radio_passes_its_trial;
mod a_fleet_upgrades_itself;
mod a_good_config_is_not_lost_with_another;
mod a_power_cut_strands_no_boat;
mod no_detector_is_left_running;
mod no_detector_is_lost_on_the_way;
mod no_one_file_breaks_a_promise;
mod only_what_is_signed_starts;

use std::{
    env::consts::ARCH,
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::Command,
};

use serde_json::Value;

use crate::{
    faulty_disk::FaultyDisk,
    harbour::{DRIFTNET, Harbour},
};

const LAUNCHER: &str = env!("CARGO_BIN_EXE_driftnet-launcher");
const PROGRAM: &str = "driftnet";
const CONFIG: &str = "driftnet-config";
/// Each detector holds a lock for as long as it lives, so the next one notes an `overlap` if it starts too soon.
const DETECTOR: &str = "
[detector]
activate = '''
    exec 9> detector.lock; flock --nonblock 9 || echo overlap >> loads
    echo $DRIFTNET_VERSION >> loads; sleep 1000 & echo $! > detector.pid'''
stop = 'echo stop >> loads'
health = 'kill -0 $(cat detector.pid) && echo 0.9'
check = 'true'
health_every = '1s'
";

fn launcher() -> Command {
    let mut launcher = Command::new(LAUNCHER);
    launcher.arg(DRIFTNET);
    launcher
}

/// The launcher, and all that it starts, on a faulty disk.
fn launcher_on(disk: &FaultyDisk) -> Command {
    let mut launcher = launcher();
    launcher.envs(disk.driftnet().get_envs().map(|(name, value)| (name, value.unwrap())));
    launcher
}

fn write_executable(path: &Path, bytes: impl AsRef<[u8]>) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, bytes).unwrap();
    fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
}

/// A real program, relabelled as one for the processor with this ELF number.
fn program_for(machine: u16) -> Vec<u8> {
    let mut program = fs::read("/bin/true").unwrap();
    program[18..20].copy_from_slice(&machine.to_le_bytes());
    program
}

impl Harbour {
    /// A fleet that has both tracks. Nothing runs yet.
    fn upgradable(boats: &[&str]) -> Self {
        let harbour = Self::empty(boats);
        harbour.write_model(1);
        harbour.ok("new-fleet fleet --model model1");
        [PROGRAM, CONFIG].into_iter().for_each(|track| harbour.add_own_track(track));
        harbour.ok(&format!("enrol --fleet fleet --out . {}", boats.join(" ")));
        harbour.ok("new-shore --fleet fleet --out shore");
        harbour.configure("shore", "");
        boats.iter().for_each(|boat| harbour.configure(boat, DETECTOR));
        harbour
    }

    fn add_own_track(&self, track: &str) {
        let made = self.ok(&format!("new-track {track} --fleet fleet --json"));
        let made: Value = serde_json::from_str(&made).unwrap();
        self.copy(made["key"].as_str().unwrap(), &key_of(track));
    }

    fn launched(boats: &[&str]) -> Self {
        Self::upgradable(boats).launch(boats)
    }

    fn launch(mut self, boats: &[&str]) -> Self {
        self.start("shore");
        boats.iter().for_each(|boat| self.start_with(boat, launcher()));
        boats.iter().for_each(|boat| self.wait_running(boat, 1));
        self
    }

    /// A program that notes its start, runs some lines of shell, and then is the real one.
    fn publish_script(&self, version: u32, lines: &str) {
        let script = format!("#!/bin/sh\necho {version} >> starts\n{lines}\nexec {DRIFTNET} \"$@\"\n");
        self.publish_program(version, script);
    }

    fn publish_program(&self, version: u32, bytes: impl AsRef<[u8]>) {
        write_executable(&self.path(format!("program{version}/driftnet-{ARCH}")), bytes);
        self.publish_on(PROGRAM, version, &format!("program{version} --yes"));
    }

    fn publish_config(&self, version: u32, text: &str) {
        fs::write(self.path("overlay.toml"), text).unwrap();
        self.publish_on(CONFIG, version, "overlay.toml");
    }

    fn publish_on(&self, track: &str, version: u32, what: &str) {
        self.at_shore(&format!("publish {what} --version {version} --track {track} --key {}", key_of(track)));
    }

    fn stage_on(&self, track: &str, version: u32) {
        self.at_shore(&format!("stage {version} --percent 100 --track {track}"));
    }

    /// `Null` while one daemon is taking the place of another.
    fn status_on(&self, station: &str, track: &str) -> Value {
        let output = self.run(&format!("status --json --track {track} --config {station}/driftnet.toml"));
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    fn wait_on(&self, boat: &str, track: &str, version: u32) {
        self.wait_until(&format!("{boat} runs version {version} of {track}"), || {
            self.status_on(boat, track)["running"] == version
        });
    }

    fn wait_for_shore_to_say(&self, track: &str, boat: &str, words: &str) {
        self.wait_until(&format!("shore says of {boat}: {words}"), || {
            let table = self.at_shore(&format!("status --boats --track {track}"));
            table.lines().any(|line| line.starts_with(boat) && line.contains(words))
        });
    }

    fn detector(&self, boat: &str) -> String {
        self.read(&format!("{boat}/detector.pid")).trim().into()
    }

    /// A zombie has no files, and a stranger that has taken over the number has others.
    fn is_alive(&self, boat: &str, pid: &str) -> bool {
        fs::read_link(format!("/proc/{pid}/fd/9"))
            .is_ok_and(|file| file == self.path(boat).join("detector.lock"))
    }

    /// The detector is alive, and has been given just these commands.
    fn assert_loads(&self, boat: &str, loads: &str) {
        assert_eq!(self.read(&format!("{boat}/loads")), loads, "{boat}");
        assert!(self.is_alive(boat, &self.detector(boat)), "{boat}'s detector has died");
    }
}

fn key_of(track: &str) -> String {
    format!("{track}.key")
}
