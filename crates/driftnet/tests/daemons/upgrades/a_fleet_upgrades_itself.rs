use std::{env::consts::ARCH, fs, path::PathBuf, process::Command};

use rustix::process::Signal;

use super::{CONFIG, DETECTOR, PROGRAM, launcher};
use crate::harbour::{DRIFTNET, Harbour};

const BOATS: [&str; 3] = ["auk", "brant", "coot"];

impl Harbour {
    /// The file that the kernel runs as the boat's daemon.
    fn daemons_program(&self, boat: &str) -> PathBuf {
        let mut processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
        let daemon = processes.find(|process| {
            let words = fs::read_to_string(process.join("cmdline")).unwrap_or_default();
            words.split('\0').nth(1) == Some("boat")
                && fs::read_link(process.join("cwd")).ok() == Some(self.path(boat))
        });
        fs::read_link(daemon.unwrap().join("exe")).unwrap()
    }
}

#[test]
fn the_real_program_spreads_in_stages_and_is_rolled_back_with_no_detector_disturbed() {
    let harbour = Harbour::launched(&BOATS);
    assert!(
        Command::new("strip")
            .args([DRIFTNET, "-o"])
            .arg(harbour.path("stripped"))
            .status()
            .unwrap()
            .success()
    );
    harbour.publish_program(2, fs::read(harbour.path("stripped")).unwrap());
    harbour.at_shore("rollout 2 --track driftnet --stages 30,100 --soak 10s --wait --timeout 10m");
    for boat in BOATS {
        harbour.wait_on(boat, PROGRAM, 2);
        harbour.wait_for_shore_to_say(PROGRAM, boat, "runs 2");
        let slot = harbour.path(format!("{boat}/data/current@driftnet/driftnet-{ARCH}"));
        assert_eq!(harbour.daemons_program(boat), slot.canonicalize().unwrap());
    }

    harbour.at_shore("rollback 2 --track driftnet");
    for boat in BOATS {
        harbour.wait_until("the daemon has started again", || harbour.count(boat, "heard_rollback", 2) == 2);
        harbour.wait_on(boat, PROGRAM, 1);
        assert_eq!(harbour.daemons_program(boat), fs::canonicalize(DRIFTNET).unwrap());
        harbour.wait_running(boat, 1);
        harbour.assert_loads(boat, "1\n");
    }
}

#[test]
fn an_inherited_detector_makes_way_for_the_next_model_and_ends_with_the_launcher() {
    let mut harbour = Harbour::launched(&["auk"]);
    harbour.publish_script(2, "");
    harbour.stage_on(PROGRAM, 2);
    harbour.wait_on("auk", PROGRAM, 2);
    harbour.assert_loads("auk", "1\n");

    for version in [2, 3] {
        let before = harbour.detector("auk");
        harbour.release(version);
        harbour.wait_running("auk", version);
        assert!(!harbour.is_alive("auk", &before));
    }
    assert!(harbour.stop("auk", Signal::TERM).success());
    harbour.wait_until("the detector has ended", || !harbour.is_alive("auk", &harbour.detector("auk")));

    harbour.stop("shore", Signal::TERM);
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", PROGRAM, 2);
    harbour.wait_running("auk", 3);
    harbour.assert_loads("auk", "1\n2\n3\n3\n");
}

#[test]
fn a_config_is_laid_over_the_boats_own_and_rolled_back_apart_from_the_program() {
    let harbour = Harbour::launched(&["auk"]);
    let own = harbour.read("auk/driftnet.toml");
    harbour.publish_config(2, "[detector]\nhealth = 'echo 0.77'");
    harbour.publish_script(2, "");
    [CONFIG, PROGRAM].into_iter().for_each(|track| harbour.stage_on(track, 2));
    [CONFIG, PROGRAM].into_iter().for_each(|track| harbour.wait_on("auk", track, 2));
    harbour.wait_for_shore_to_say("default", "auk", "0.770");
    assert_eq!(harbour.read("auk/second/driftnet.toml"), own);

    harbour.at_shore("rollback 2 --track driftnet-config");
    harbour.wait_for_shore_to_say("default", "auk", "0.900");
    assert!(!harbour.at_shore("status").contains("restarted"), "planned switches are no crashes");
    harbour.wait_on("auk", PROGRAM, 2);
    harbour.assert_loads("auk", "1\n");
}

#[test]
fn a_boat_switches_only_while_shore_answers_and_only_under_the_launcher() {
    let mut harbour = Harbour::new(&BOATS[..2]);
    BOATS[..2].iter().for_each(|boat| harbour.configure(boat, DETECTOR));
    harbour.start("auk");
    let mut harbour = harbour.launch(&["brant"]);
    harbour.add_own_track(PROGRAM);
    harbour.at_shore("import fleet/driftnet.track");
    harbour.wait_on("brant", PROGRAM, 1);
    harbour.ok("hold 1h --track driftnet --config brant/driftnet.toml");
    harbour.publish_script(2, "");
    harbour.stage_on(PROGRAM, 2);
    harbour.wait_for("brant", "built", 2);
    harbour.wait_for_shore_to_say(PROGRAM, "auk", "not started by driftnet-launcher");

    harbour.stop("shore", Signal::KILL);
    harbour.ok("hold 0s --track driftnet --config brant/driftnet.toml");
    std::thread::sleep(std::time::Duration::from_secs(50));
    assert_eq!(harbour.read("brant/starts"), "");
    harbour.start("shore");
    harbour.wait_on("brant", PROGRAM, 2);
    assert_eq!(harbour.status_on("auk", PROGRAM)["running"], 1);
}
