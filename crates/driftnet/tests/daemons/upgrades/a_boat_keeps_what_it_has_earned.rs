//! Kept releases, and the counts that rescue a boat from one, outlast restarts and the faults of a disk.

use std::{fs, thread, time::Duration};

use rustix::process::Signal;

use super::{CONFIG, DETECTOR, PROGRAM, key_of, launcher, launcher_on};
use crate::{
    faulty_disk::{Calls, EIO, Effect, FaultyDisk},
    harbour::Harbour,
};

impl Harbour {
    /// The release's `health` command shows which config is really in force.
    fn keep_config(&self, version: u32) {
        self.publish_config(version, &format!("detector.health = 'touch config{version}; echo 0.9'"));
        self.stage_on(CONFIG, version);
        self.wait_on("auk", CONFIG, version);
    }

    fn wait_in_force(&self, version: u32) {
        self.wait_on("auk", CONFIG, version);
        let sign = self.path(format!("auk/config{version}"));
        _ = fs::remove_file(&sign);
        self.wait_until("its commands run", || sign.exists());
    }

    /// The boat has kept config 2. Nothing runs.
    fn with_a_kept_config() -> Self {
        let mut harbour = Self::launched(&["auk"]);
        harbour.keep_config(2);
        harbour.stop_once_copied();
        harbour
    }

    fn stop_once_copied(&mut self) {
        self.wait_until("the second place has its copy", || {
            fs::read_dir(self.path("auk/second/kept"))
                .into_iter()
                .flatten()
                .flatten()
                .any(|it| it.path().extension().is_some_and(|it| it == "records"))
        });
        ["shore", "auk"].into_iter().for_each(|station| _ = self.stop(station, Signal::TERM));
    }
}

#[test]
fn a_config_that_could_not_be_read_for_a_while() {
    let (mut harbour, disk) = (Harbour::with_a_kept_config(), FaultyDisk::new());
    for in_both_places in ["slots.json", "driftnet-config@2"] {
        let fault = disk.fault(Calls::READ, in_both_places, EIO);
        harbour.start_with("auk", launcher_on(&disk));
        assert!(fault.struck() > 0);
        drop(fault);
        harbour.wait_in_force(2);
        harbour.stop("auk", Signal::TERM);
    }
}

#[test]
fn a_config_whose_data_folder_is_lost_unless_the_operator_removes_the_slots() {
    let mut harbour = Harbour::with_a_kept_config();
    fs::remove_dir_all(harbour.path("auk/data")).unwrap();
    fs::create_dir(harbour.path("auk/data")).unwrap();
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", CONFIG, 2);

    fs::remove_file(harbour.path("auk/data/slots.json")).unwrap();
    harbour.stop("auk", Signal::TERM);
    harbour.start_with("auk", launcher());
    harbour.wait_until("both places have forgotten it", || {
        !harbour.read("auk/second/slots.json").contains(CONFIG)
    });
    assert_ne!(harbour.status_on("auk", CONFIG)["running"], 2);
}

#[test]
fn a_program_whose_data_folder_is_lost() {
    let mut harbour = Harbour::launched(&["auk"]);
    harbour.publish_script(2, "");
    harbour.stage_on(PROGRAM, 2);
    harbour.wait_on("auk", PROGRAM, 2);
    harbour.stop_once_copied();
    fs::remove_dir_all(harbour.path("auk/data")).unwrap();
    fs::create_dir(harbour.path("auk/data")).unwrap();
    fs::remove_file(harbour.path("auk/starts")).unwrap();
    harbour.start_with("auk", launcher());
    assert!(harbour.read("auk/starts").starts_with("2\n"));
    harbour.wait_on("auk", PROGRAM, 2);
}

#[test]
fn a_boat_that_has_lost_a_detectors_label_passes_its_trials() {
    let harbour = Harbour::upgradable(&["auk"]);
    let sorter =
        "[tracks.sorter]\nactivate = 'true'\nstop = 'true'\nhealth = 'echo 0.9'\nhealth_every = '1s'";
    harbour.configure("auk", &format!("{DETECTOR}{sorter}"));
    let harbour = harbour.launch(&["auk"]);
    harbour.ok("label auk --add gpu --fleet fleet");
    harbour.ok("new-track sorter --model model1/name --only gpu --fleet fleet");
    harbour.at_shore("import fleet/sorter.track");
    harbour.wait_on("auk", "sorter", 1);
    let heard = || harbour.events("auk", "heard_declaration").len();
    let before = heard();
    harbour.ok("label auk --remove gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.wait_until("the boat has lost the label", || heard() > before);
    harbour.keep_config(2);
}

#[test]
fn a_rotation_during_a_trial_stops_nothing() {
    let harbour = Harbour::launched(&["auk"]);
    harbour.publish_config(2, "detector.health = 'touch on-trial; [ -e warm ] && echo 0.9'");
    harbour.stage_on(CONFIG, 2);
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate release --fleet fleet --records records");
    harbour.wait_until("the trial begins", || harbour.path("auk/on-trial").exists());
    harbour.at_shore("import fleet/amendments");
    thread::sleep(Duration::from_secs(35));
    fs::write(harbour.path("auk/warm"), "").unwrap();
    harbour.wait_on("auk", CONFIG, 2);
    assert!(!harbour.events("auk", "heard_amendment").is_empty());
    assert!(harbour.events("auk", "nothing_to_run").is_empty());
}

#[test]
fn its_last_good_config_after_two_rollbacks_with_no_shore() {
    assert_two_rollbacks_lead_to([(4, 3), (3, 2)]);
}

#[test]
fn or_after_two_rollbacks_with_no_restart_between() {
    assert_two_rollbacks_lead_to([(3, 4), (4, 2)]);
}

/// Each pair is a version that is rolled back, and the one that is then in force.
fn assert_two_rollbacks_lead_to(steps: [(u32, u32); 2]) {
    let mut harbour = Harbour::launched(&["auk"]);
    (2..=4).for_each(|version| harbour.keep_config(version));
    harbour.stop("shore", Signal::TERM);
    for (version, in_force) in steps {
        // The daemon may end before it has answered.
        harbour.run(&format!(
            "rollback {version} --track {CONFIG} --key fleet/rollout.key --config auk/driftnet.toml"
        ));
        harbour.wait_in_force(in_force);
    }
    harbour.assert_loads("auk", "1\n");
}

#[test]
fn but_no_rollback_returns_it_to_a_release_that_it_has_left() {
    let mut harbour = Harbour::launched(&["auk"]);
    harbour.publish_script(2, "[ ! -e broken ] || exit 9");
    harbour.stage_on(PROGRAM, 2);
    harbour.wait_on("auk", PROGRAM, 2);
    harbour.wait_for("auk", "activated", 2);
    harbour.stop("auk", Signal::TERM);
    fs::write(harbour.path("auk/broken"), "").unwrap();
    harbour.publish_script(3, "");
    harbour.stage_on(PROGRAM, 3);
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", PROGRAM, 3);

    harbour.stop("shore", Signal::TERM);
    let starts = harbour.read("auk/starts");
    harbour.run(&format!("rollback 3 --track {PROGRAM} --key fleet/rollout.key --config auk/driftnet.toml"));
    harbour.wait_on("auk", PROGRAM, 1);
    harbour.wait_until("the packaged program starts", || {
        let log = harbour.read("auk/log");
        log.split_once("heard_rollback").is_some_and(|(_, since)| since.contains(r#""event":"started""#))
    });
    assert_eq!(harbour.read("auk/starts"), starts);
}

#[test]
fn a_config_for_a_label_that_it_has_lost() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", DETECTOR);
    harbour = harbour.launch(&["auk"]);
    harbour.ok("label auk --add gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    let made = harbour.ok(&format!("new-track {CONFIG} --only gpu --fleet fleet --json"));
    harbour.copy(
        serde_json::from_str::<serde_json::Value>(&made).unwrap()["key"].as_str().unwrap(),
        &key_of(CONFIG),
    );
    harbour.at_shore(&format!("import fleet/{CONFIG}.track"));
    harbour.keep_config(2);
    let heard = |harbour: &Harbour| harbour.events("auk", "heard_declaration").len();
    let before = heard(&harbour);
    harbour.ok("label auk --remove gpu --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.wait_until("the boat has lost the label", || heard(&harbour) > before);
    harbour.stop("auk", Signal::TERM);
    harbour.start_with("auk", launcher());
    harbour.wait_in_force(2);
}

#[test]
fn its_count_of_shores_silence() {
    let mut harbour = Harbour::with_a_kept_config();
    harbour.configure("auk", &format!("{DETECTOR}[upgrade]\nlook_back_after = '1m'"));
    let looks_back = |_| {
        harbour.start_with("auk", launcher());
        thread::sleep(Duration::from_secs(40));
        harbour.stop("auk", Signal::TERM);
        !harbour.events("auk", "looking_back").is_empty()
    };
    assert!((0..5).any(looks_back));
}

#[test]
fn but_it_asks_an_idle_shore_before_it_looks_back() {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", &format!("{DETECTOR}[upgrade]\nlook_back_after = '1m'"));
    let harbour = harbour.launch(&["auk"]);
    harbour.publish_config(2, "log.level = 'info'");
    harbour.at_shore(&format!("stage 2 --percent 100 --soak 5s --track {CONFIG}"));
    harbour.wait_on("auk", CONFIG, 2);
    thread::sleep(Duration::from_secs(180));
    assert!(harbour.events("auk", "looking_back").is_empty());
}

#[test]
fn a_trial_is_not_counted_if_the_disks_are_full_or_the_detector_is_down_without_it_too() {
    thread::scope(|scope| {
        for is_full in [true, false] {
            scope.spawn(move || {
                let (mut harbour, disk) = (Harbour::upgradable(&["auk"]), FaultyDisk::new());
                if !is_full {
                    harbour.configure("auk", &DETECTOR.replace("echo 0.9", "false"));
                }
                let full =
                    is_full.then(|| disk.fault(Calls::CHANGE, "slots.json", Effect::Fail(libc::ENOSPC)));
                harbour.start("shore");
                harbour.start_with("auk", launcher_on(&disk));
                harbour.publish_config(2, "log.level = 'info'");
                harbour.stage_on(CONFIG, 2);
                harbour.wait_for("auk", "switching", 2);
                harbour.wait_for("auk", "went_back", 2);
                drop(full);
                harbour.wait_until("the trial is struck off", || {
                    harbour.read("auk/data/slots.json").contains(r#""attempts": []"#)
                });
                assert_eq!(harbour.count("auk", "switching", 2), 1);
            });
        }
    });
}

#[test]
fn no_model_is_judged_by_a_config_on_trial() {
    assert_a_model_follows_a_failed_trial(&Harbour::launched(&["auk"]));
}

#[test]
fn a_model_whose_baseline_is_slow_goes_before_the_next_trial() {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", &DETECTOR.replace("echo 0.9", "sleep 4 && echo 0.9").replace("'1s'", "'10s'"));
    assert_a_model_follows_a_failed_trial(&harbour.launch(&["auk"]));
}

fn assert_a_model_follows_a_failed_trial(harbour: &Harbour) {
    harbour.publish_config(2, "[detector]\ncheck = 'touch judged; false'\nhealth = 'touch on-trial; false'");
    harbour.stage_on(CONFIG, 2);
    harbour.wait_until("the trial begins", || harbour.path("auk/on-trial").exists());
    harbour.release(2);
    harbour.wait_for("auk", "went_back", 2);
    assert!(!harbour.path("auk/judged").exists());
    harbour.wait_on("auk", "default", 2);
}
