use std::{
    fs,
    time::{Duration, Instant},
};

use rustix::process::Signal;

use super::{CONFIG, DETECTOR, LAUNCHER, PROGRAM, launcher, program_for};
use crate::{
    harbour::{DRIFTNET, Harbour, known_bug},
    real_broadcast_crosses_hops::Air,
};

const BOATS: [&str; 2] = ["auk", "brant"];
const HANG: &str = "touch ready; exec sleep 1000";
/// Freezes the daemon a moment after it has started.
const FREEZE: &str = "(sleep 0.5; kill -STOP $$; touch ready) &";

impl Harbour {
    /// Version 2 is rolled out. Each boat must come back from it, and shore must learn why and recall it.
    fn assert_recalled(&self, track: &str, why: &str) {
        self.at_shore(&format!("stage 2 --percent 100 --soak 10s --track {track}"));
        self.wait_for_shore_to_say(track, "auk", why);
        for trials in 2..=3 {
            self.wait_until("a boat has tried again", || {
                BOATS.iter().any(|it| self.count(it, "went_back", 2) >= trials)
            });
        }
        for boat in BOATS {
            self.wait_for(boat, "heard_rollback", 2);
            self.wait_on(boat, track, 1);
            self.wait_on(boat, "default", 1);
            self.assert_loads(boat, "1\n");
        }
        let audit = self.at_shore("status --audit");
        assert!(audit.contains(why), "{audit}");
    }

    /// Lines of shell that give the daemon a radio on which it hears only itself.
    fn deafen(&self) -> String {
        let mut address = self.address("auk");
        address.set_port(address.port() + 500);
        let edit = format!("s/^bind.*/bind = '{address}'/; s/^neighbours.*/neighbours = ['{address}']/");
        format!(
            "sed \"{edit}\" driftnet.toml > deaf.toml; touch ready; exec {DRIFTNET} boat --config deaf.toml"
        )
    }

    /// The boat has kept version 2, which is deaf from its next start on if it finds the file `deaf`. It then starts again,
    /// and hears nothing from shore for long enough to look back.
    fn looking_back(silence_shore: impl FnOnce(&mut Self)) -> Self {
        let mut harbour = Self::launched(&["auk"]);
        harbour.publish_script(2, &format!("if [ -e deaf ]; then {}; fi", harbour.deafen()));
        harbour.stage_on(PROGRAM, 2);
        harbour.wait_on("auk", PROGRAM, 2);
        harbour.stop("auk", Signal::TERM);
        silence_shore(&mut harbour);
        harbour.configure("auk", &format!("{DETECTOR}[upgrade]\nlook_back_after = '1m'"));
        harbour.start_with("auk", launcher());
        harbour.wait_for("auk", "activated", 2);
        harbour.wait_on("auk", PROGRAM, 1);
        harbour
    }

    /// Rolls a model back as soon as this program, on trial, has made the file `ready`.
    fn assert_leaves_model_in_time(&self, boat: &str, lines: &str) {
        self.release(2);
        self.wait_running(boat, 2);
        self.release(3);
        self.wait_running(boat, 3);
        self.publish_script(2, lines);
        self.stage_on(PROGRAM, 2);
        self.wait_until("the trial begins", || self.path(boat).join("ready").exists());
        let ordered = Instant::now();
        self.at_shore("rollback 3");
        self.wait_until("the model is reverted", || self.read(&format!("{boat}/loads")) != "1\n2\n3\n");
        let took = ordered.elapsed();
        println!("reverted after {took:?}");
        assert!(took <= Duration::from_secs(30), "{took:?}");
        self.wait_on(boat, "default", 2);
    }

    fn assert_reverts_in_time(&self, boat: &str, lines: &str) {
        self.assert_leaves_model_in_time(boat, lines);
        self.assert_loads(boat, "1\n2\n3\n2\n");
    }
}

#[test]
fn from_a_program_that_crashes_at_once() {
    let harbour = Harbour::launched(&BOATS);
    harbour.publish_script(2, "ulimit -c 0; kill -SEGV $$");
    harbour.assert_recalled(PROGRAM, "SIGSEGV");
}

#[test]
fn from_a_program_that_hangs() {
    let harbour = Harbour::launched(&BOATS);
    harbour.publish_script(2, HANG);
    harbour.assert_recalled(PROGRAM, "the daemon hung");
}

#[test]
fn from_a_program_for_another_processor() {
    /// No emulator runs this one.
    const VAX: u16 = 75;
    let harbour = Harbour::launched(&BOATS);
    harbour.publish_program(2, program_for(VAX));
    harbour.assert_recalled(PROGRAM, "Exec format error");
}

#[test]
fn from_a_program_that_cannot_talk_to_its_neighbours() {
    let harbour = Harbour::launched(&BOATS);
    harbour.publish_script(2, &harbour.deafen());
    harbour.assert_recalled(PROGRAM, "no way to shore");
}

#[test]
fn from_a_wrong_port_on_which_two_neighbours_still_hear_each_other() {
    const RADIO: &str = "kind = 'channel'\ninterface = 'radio'";
    let mut harbour = Harbour::upgradable(&BOATS);
    let Some(air) = Air::new(&harbour) else { return };
    harbour.configure_radio("shore", RADIO);
    harbour.start_with("shore", air.command(0, DRIFTNET));
    for (boat, host) in BOATS.into_iter().zip(1..) {
        let mut launcher = air.command(host, LAUNCHER);
        launcher.arg(DRIFTNET);
        harbour.configure_radio(boat, &format!("{RADIO}{DETECTOR}"));
        harbour.start_with(boat, launcher);
        harbour.wait_running(boat, 1);
    }
    harbour.publish_config(2, "radio.bind = '0.0.0.0:7475'");
    harbour.assert_recalled(CONFIG, "no way to shore");
}

#[test]
fn from_a_program_that_hears_shore_but_whose_reports_shore_cannot_verify() {
    let harbour = Harbour::upgradable(&BOATS).launch(&["auk"]);
    harbour.copy("auk/identity", "auk/wrong");
    harbour.copy("brant/identity/boat.key", "auk/wrong");
    let config = format!("identity = 'wrong'\n{}", harbour.read("auk/driftnet.toml"));
    fs::write(harbour.path("auk/mute.toml"), config).unwrap();
    harbour.publish_script(2, "set -- boat --config mute.toml");
    harbour.stage_on(PROGRAM, 2);
    harbour.wait_for("auk", "switching", 2);
    harbour.wait_for("auk", "went_back", 2);
    harbour.wait_for_shore_to_say(PROGRAM, "auk", "shore did not answer");
    harbour.assert_loads("auk", "1\n");
}

#[test]
fn from_a_config_with_which_it_reaches_shore_and_not_the_boat_behind_it() {
    let harbour = Harbour::launched(&BOATS);
    harbour.ok(&format!("hold 1h --track {CONFIG} --config brant/driftnet.toml"));
    harbour.publish_config(2, &format!("radio.neighbours = ['{}']", harbour.address("shore")));
    harbour.stage_on(CONFIG, 2);
    harbour.wait_for("auk", "switching", 2);
    harbour.wait_for("auk", "went_back", 2);
    assert_eq!(harbour.events("auk", "went_back")[0]["reason"], "the boat relayed nothing");
}

/// Whether auk keeps a config after one trial, with two boats behind it. The config has it send to `neighbours`.
fn keeps_with_two_behind(neighbours: &[&str], coot_sails_away: bool) -> bool {
    let boats = ["auk", "brant", "coot"];
    let harbour = Harbour::upgradable(&boats);
    let list = |names: &[&str]| Vec::from_iter(names.iter().map(|it| harbour.address(it).to_string()));
    for (boat, near) in [("auk", &["shore", "brant", "coot"][..]), ("brant", &["auk"]), ("coot", &["auk"])] {
        let radio =
            format!("kind = 'links'\nbind = '{}'\nneighbours = {:?}", harbour.address(boat), list(near));
        harbour.configure_radio(boat, &radio);
    }
    let config = format!("radio.neighbours = {:?}", list(neighbours));
    let mut harbour = harbour.launch(&boats);
    for boat in ["brant", "coot"] {
        harbour.ok(&format!("hold 1h --track {CONFIG} --config {boat}/driftnet.toml"));
    }
    harbour.publish_config(2, &config);
    harbour.stage_on(CONFIG, 2);
    harbour.wait_for("auk", "switching", 2);
    if coot_sails_away {
        harbour.stop("coot", Signal::TERM);
    }
    let went_back = || harbour.read("auk/log").contains("went_back");
    harbour.wait_until("the trial ends", || went_back() || harbour.status_on("auk", CONFIG)["running"] == 2);
    !went_back()
}

/// A known issue: journal/bugs/4.44-a-trial-passes-a-boat-that-does-not-relay.md.
#[test]
fn or_only_one_of_two_boats_behind_it() {
    known_bug("it kept a config that cuts off a boat", || {
        assert!(!keeps_with_two_behind(&["shore", "brant"], false), "it kept a config that cuts off a boat");
    });
}

#[test]
fn but_not_because_one_of_them_sails_away() {
    assert!(keeps_with_two_behind(&["shore", "brant", "coot"], true));
}

#[test]
fn nor_to_test_the_old_config_since_the_return_would_need_shore() {
    let harbour = Harbour::launched(&["auk"]);
    harbour.publish_config(2, "[detector]\nhealth = 'echo >> samples; test ! -e down && echo 0.9'");
    harbour.at_shore(&format!("stage 2 --percent 100 --soak 30s --step-back --track {CONFIG}"));
    harbour.wait_on("auk", CONFIG, 2);
    harbour.assert_a_fall_brings_no_step_back(|| {
        harbour.signal("shore", Signal::KILL);
        fs::write(harbour.path("auk/down"), "").unwrap();
    });
}

#[test]
fn from_a_config_that_breaks_one_of_the_detectors_commands() {
    let cases = [
        ("activate = 'echo no GPU; false'", "no GPU", "1\n1\n"),
        ("stop = ['/opt/no-such-program']", "`stop`", "1\n"),
        ("health = 'false'", "no sign of running", "1\n"),
        ("health = 'echo scor=0.9 load=3'", "no sign of running", "1\n"),
    ];
    std::thread::scope(|scope| {
        for (command, why, loads) in cases {
            scope.spawn(move || {
                let harbour = Harbour::launched(&["auk"]);
                harbour.publish_config(2, &format!("[detector]\n{command}"));
                harbour.stage_on(CONFIG, 2);
                for event in ["switching", "went_back"] {
                    harbour.wait_until(event, || harbour.read("auk/log").contains(event));
                }
                harbour.wait_on("auk", "default", 1);
                harbour.assert_loads("auk", loads);
                harbour.wait_for_shore_to_say(CONFIG, "auk", why);
            });
        }
    });
}

#[test]
fn for_good_from_a_config_that_knocks_the_detector_out_for_a_while() {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", &DETECTOR.replace("exec 9>", "[ ! -e wedged ] || exit 1; exec 9>"));
    let harbour = harbour.launch(&["auk"]);
    harbour.publish_config(2, "detector.activate = 'touch wedged; false'");
    harbour.stage_on(CONFIG, 2);
    for trials in 1..=3 {
        harbour.wait_until("a trial fails", || harbour.count("auk", "went_back", 2) == trials);
        if trials < 3 {
            std::thread::sleep(Duration::from_secs(60));
            assert!(harbour.read("auk/data/slots.json").contains(CONFIG), "the trial was struck off");
        }
        fs::remove_file(harbour.path("auk/wedged")).unwrap();
    }
    assert_eq!(harbour.events("auk", "went_back")[2]["gave_up"], true);
}

#[test]
fn from_kept_programs_that_no_longer_start_and_comes_forward_again_on_retry() {
    let mut harbour = Harbour::launched(&BOATS);
    for version in [2, 3] {
        harbour.publish_script(version, "[ ! -e broken ] || exit 9");
        harbour.stage_on(PROGRAM, version);
        BOATS.iter().for_each(|boat| harbour.wait_on(boat, PROGRAM, version));
    }
    harbour.stop("auk", Signal::TERM);
    fs::write(harbour.path("auk/broken"), "").unwrap();
    fs::remove_file(harbour.path("auk/starts")).unwrap();
    harbour.start_with("auk", launcher());
    assert_eq!(harbour.read("auk/starts"), "3\n3\n3\n2\n2\n2\n");
    // The boat gives up only after more trials, which together take over a minute.
    harbour.wait_until("it has had two of them", || harbour.read("auk/starts").lines().count() >= 8);
    harbour.wait_for_shore_to_say(PROGRAM, "auk", "could not load 3");

    fs::remove_file(harbour.path("auk/broken")).unwrap();
    harbour.at_shore("retry 3 auk --track driftnet");
    harbour.wait_on("auk", PROGRAM, 3);
}

#[test]
fn from_a_program_that_goes_deaf_only_after_it_was_kept() {
    let harbour = Harbour::looking_back(|harbour| fs::write(harbour.path("auk/deaf"), "").unwrap());
    harbour.wait_for_shore_to_say(PROGRAM, "auk", "no way to shore");
    harbour.wait_until("the boat has tried again", || harbour.count("auk", "went_back", 2) > 1);
    harbour.wait_for("auk", "load_failed", 2);
    harbour.assert_loads("auk", "1\n1\n");
}

#[test]
fn and_stays_back_if_a_hold_then_keeps_it_from_another_trial() {
    let harbour = Harbour::looking_back(|harbour| {
        fs::write(harbour.path("auk/deaf"), "").unwrap();
        harbour.at_shore("hold 20d auk --timeout 0s");
    });
    fs::remove_file(harbour.path("auk/ready")).unwrap();
    let starts = harbour.events("auk", "started").len();
    harbour.wait_out(Duration::from_secs(120), "the look back is over", || {
        harbour.events("auk", "started").len() > starts
    });
    assert!(!harbour.path("auk/ready").exists(), "the deaf program has started again");
    harbour.at_shore("hold 0s auk --wait --timeout 2m");
    harbour.wait_for_shore_to_say(PROGRAM, "auk", "no way to shore");
}

#[test]
fn but_not_for_long_if_it_is_only_out_of_range() {
    let harbour = Harbour::looking_back(|harbour| _ = harbour.stop("shore", Signal::TERM));
    std::thread::sleep(Duration::from_secs(90));
    harbour.wait_on("auk", PROGRAM, 2);
    assert_eq!(harbour.count("auk", "went_back", 2), 0);
    harbour.assert_loads("auk", "1\n1\n");
}

#[test]
fn in_time_for_a_models_rollback_from_a_program_that_hangs() {
    Harbour::launched(&BOATS).assert_reverts_in_time("brant", HANG);
}

#[test]
fn in_time_for_a_models_rollback_from_a_program_that_freezes() {
    Harbour::launched(&BOATS).assert_reverts_in_time("auk", FREEZE);
}

#[test]
fn in_time_for_a_models_rollback_from_a_program_that_freezes_in_the_middle_of_the_revert() {
    let harbour = Harbour::upgradable(&BOATS);
    // Only the program on trial sets the variable, so only its `activate` freezes the daemon.
    let freeze =
        "[ -z \"$ON_TRIAL\" ] || { touch frozen; kill -STOP $ON_TRIAL; exit; }; echo $DRIFTNET_VERSION";
    // Brant hears only through auk, and the 30 seconds are promised from when it hears. So auk must not freeze.
    harbour.configure("brant", &DETECTOR.replace("echo $DRIFTNET_VERSION", freeze));
    let harbour = harbour.launch(&BOATS);
    harbour.assert_leaves_model_in_time("brant", "export ON_TRIAL=$$; touch ready");
    assert!(harbour.path("brant/frozen").exists());
    // The next daemon cannot tell how much of the revert's time is left, and may stop the detector first.
    assert_eq!(harbour.read("brant/loads").replace("3\nstop\n", "3\n"), "1\n2\n3\n2\n");
}

#[test]
fn in_time_for_a_models_rollback_from_a_program_that_is_deaf() {
    let harbour = Harbour::launched(&BOATS);
    harbour.assert_reverts_in_time("brant", &harbour.deafen());
}

#[test]
fn unless_the_program_is_good_and_then_that_reverts_the_model() {
    let harbour = Harbour::launched(&BOATS);
    harbour.assert_reverts_in_time("brant", "touch ready");
    harbour.wait_on("brant", PROGRAM, 2);
}
