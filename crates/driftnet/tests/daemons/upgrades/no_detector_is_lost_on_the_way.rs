use std::{fs, thread, time::Duration};

use driftnet_launcher::Slots;
use rustix::process::Signal;

use super::{CONFIG, DETECTOR, PROGRAM, launcher};
use crate::harbour::{Harbour, known_bug};

/// A detector that is another service. The file `has` names its version.
const SERVICE: &str = "[detector]\nactivate = 'echo $DRIFTNET_VERSION > has'\nstop = 'echo off > has'\n";

/// The boat runs version 2 by commands that came in a release of the config. `own` is in its own file.
fn with_released_commands(own: &str) -> Harbour {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", own);
    let harbour = harbour.launch(&["auk"]);
    harbour.publish_config(2, SERVICE);
    harbour.stage_on(CONFIG, 2);
    harbour.wait_on("auk", CONFIG, 2);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    assert_eq!(harbour.read("auk/has"), "2\n");
    harbour
}

fn assert_reverts_in_a_look_back(own: &str) {
    let mut harbour = with_released_commands(&format!("{own}\n[upgrade]\nlook_back_after = '1m'"));
    harbour.stop("shore", Signal::TERM);
    harbour.wait_until("it looks back", || !harbour.events("auk", "looking_back").is_empty());
    harbour.wait_on("auk", CONFIG, 1);
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    harbour.wait_on("auk", "default", 1);
    assert_eq!(harbour.read("auk/has"), "1\n");
}

#[test]
fn a_look_back_reverts_with_the_commands_that_came_by_radio() {
    assert_reverts_in_a_look_back("");
}

#[test]
fn and_not_with_those_that_they_replaced() {
    assert_reverts_in_a_look_back("[detector]\nactivate = 'true'\nstop = 'true'");
}

#[test]
fn a_boat_that_cannot_open_its_data_folder_runs_the_stop_that_came_by_radio() {
    let mut harbour = with_released_commands("");
    harbour.stop("auk", Signal::TERM);
    fs::rename(harbour.path("auk/data"), harbour.path("auk/away")).unwrap();
    harbour.refused("boat --config auk/driftnet.toml", &[]);
    assert_eq!(harbour.read("auk/has"), "off\n");
}

#[test]
fn a_detector_that_a_failed_start_has_stopped_is_started_again() {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", SERVICE);
    let harbour = harbour.launch(&["auk"]);
    let astray = format!("data = 'gone'\n{}", harbour.read("auk/driftnet.toml"));
    fs::write(harbour.path("auk/astray.toml"), astray).unwrap();
    harbour.publish_script(2, "set -- boat --config astray.toml");
    harbour.stage_on(PROGRAM, 2);
    harbour.wait_until("it goes back", || harbour.read("auk/log").contains("went_back"));
    assert!(harbour.read("auk/log").contains(r#""stopped":true"#));
    harbour.wait_until("the detector runs again", || harbour.read("auk/has") == "1\n");
}

/// The boat starts alone, with its config set aside.
fn set_aside(mut harbour: Harbour) -> Harbour {
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    let mut slots: Slots = serde_json::from_str(&harbour.read("auk/data/slots.json")).unwrap();
    slots.set_aside = std::mem::take(&mut slots.kept);
    for place in ["data", "second"] {
        fs::write(harbour.path(format!("auk/{place}/slots.json")), serde_json::to_vec(&slots).unwrap())
            .unwrap();
    }
    harbour.start_with("auk", launcher());
    harbour
}

#[test]
fn a_config_that_is_set_aside_runs_no_health_and_no_command_once_it_is_rolled_back() {
    let harbour = Harbour::launched(&["auk"]);
    harbour.publish_config(2, &format!("{SERVICE}health = 'touch ran; echo 0.9'"));
    harbour.stage_on(CONFIG, 2);
    harbour.wait_on("auk", CONFIG, 2);
    harbour.configure("auk", &DETECTOR.replace("kill -0 $(cat detector.pid)", "touch own"));
    let harbour = set_aside(harbour);
    harbour.wait_until("its own `health` runs", || harbour.path("auk/own").exists());
    harbour.ok(&format!("rollback 2 --track {CONFIG} --key fleet/rollout.key --config auk/driftnet.toml"));
    harbour.wait_until("its own `activate` runs", || harbour.read("auk/loads") == "1\n1\n");
}

#[test]
fn the_commands_of_a_withdrawn_config_are_not_inherited() {
    let harbour = with_released_commands("");
    let starts = harbour.events("auk", "started").len();
    harbour.at_shore("export records --records-only");
    harbour.ok(&format!("rotate release --track {CONFIG} --withdraw 2 --fleet fleet --records records"));
    harbour.at_shore("import fleet/amendments --withdraw");
    harbour.wait_until("it leaves the config", || harbour.events("auk", "started").len() > starts);
    harbour.release(3);
    harbour.wait_running("auk", 3);
    assert_ne!(harbour.read("auk/has"), "3\n");
}

#[test]
fn a_config_that_is_set_aside_still_gives_the_commands_for_a_revert() {
    let harbour = set_aside(with_released_commands("[detector]\nactivate = 'true'\nstop = 'true'"));
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    harbour.wait_on("auk", "default", 1);
    assert_eq!(harbour.read("auk/has"), "1\n");
}

/// A daemon outlives its killed launcher by a moment, and `recover` fails for as long as that holds the data folder.
fn restart(harbour: &mut Harbour, signal: Signal) {
    harbour.stop("auk", signal);
    harbour.wait_until("the daemon is gone", || {
        harbour.run("recover --config auk/driftnet.toml").status.success()
    });
    harbour.start_with("auk", launcher());
}

fn taken_down_by_activate(own: &str) -> Harbour {
    ended_in_activate(own, Signal::KILL)
}

/// The boat's config is set aside, and three more runs have ended in the midst of that config's `activate`.
fn ended_in_activate(own: &str, signal: Signal) -> Harbour {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", own);
    let mut harbour = harbour.launch(&["auk"]);
    let activate = "[ ! -e fatal ] || { echo >> fatal; sleep 60; }";
    harbour.publish_config(2, &format!("[detector]\nactivate = '{activate}'\nstop = 'touch stopped'\n"));
    harbour.stage_on(CONFIG, 2);
    harbour.wait_on("auk", CONFIG, 2);
    fs::write(harbour.path("auk/fatal"), "").unwrap();
    fs::write(harbour.path("auk/has"), "off\n").unwrap();
    harbour = set_aside(harbour);
    for loads in 1..=3 {
        harbour.wait_until("`activate` runs", || harbour.read("auk/fatal").len() == loads);
        restart(&mut harbour, signal);
    }
    harbour
}

#[test]
fn an_inherited_activate_that_takes_the_boat_down_gives_way_to_the_boats_own() {
    let harbour = taken_down_by_activate(SERVICE);
    harbour
        .wait_until("it loads", || harbour.read("auk/has") == "1\n" || harbour.read("auk/fatal").len() > 3);
    assert_eq!(harbour.read("auk/fatal").len(), 3);
    assert!(harbour.path("auk/stopped").exists(), "the other commands' detector may still run");
}

#[test]
fn or_waits_until_the_boat_has_taken_a_better_config() {
    let mut harbour = taken_down_by_activate("");
    harbour.start("shore");
    harbour.at_shore(&format!("rollback 2 --track {CONFIG}"));
    harbour.publish_config(3, SERVICE);
    harbour.stage_on(CONFIG, 3);
    harbour
        .wait_until("it loads", || harbour.read("auk/has") == "1\n" || harbour.read("auk/fatal").len() > 3);
    assert_eq!(harbour.read("auk/fatal").len(), 3);
    harbour.wait_on("auk", CONFIG, 3);
}

#[test]
fn an_inherited_activate_that_reboots_the_boat_in_order_gives_way_too() {
    let harbour = ended_in_activate(SERVICE, Signal::TERM);
    harbour
        .wait_until("it loads", || harbour.read("auk/has") == "1\n" || harbour.read("auk/fatal").len() > 3);
    assert_eq!(harbour.read("auk/fatal").len(), 3);
}

/// A known issue: journal/bugs/4.121-clean-stops-count-against-an-activate.md.
#[test]
fn clean_stops_do_not_count_against_an_inherited_activate() {
    known_bug("it gave up a sound command", || {
        let harbour = ended_in_activate(SERVICE, Signal::TERM);
        harbour.wait_until("it loads", || {
            harbour.read("auk/has") == "1\n" || harbour.read("auk/fatal").len() > 3
        });
        assert_eq!(harbour.read("auk/fatal").len(), 4, "it gave up a sound command");
    });
}

/// A known issue: journal/bugs/4.51-a-configs-command-takes-the-boat-down.md.
#[test]
fn an_inherited_detector_that_takes_the_boat_down_once_it_has_loaded_gives_way_too() {
    known_bug("it started that detector again", || {
        let harbour = Harbour::upgradable(&["auk"]);
        harbour.configure("auk", "[detector]\nactivate = 'echo own > by'\nstop = 'true'");
        let harbour = harbour.launch(&["auk"]);
        harbour.publish_config(2, "[detector]\nactivate = 'echo released > by'\nstop = 'true'");
        harbour.stage_on(CONFIG, 2);
        harbour.wait_on("auk", CONFIG, 2);
        let mut harbour = set_aside(harbour);
        for _ in 0..4 {
            harbour.wait_on("auk", "default", 1);
            harbour.wait_until("it has saved that the load ended", || {
                harbour.read("auk/data/detectors.json").contains(r#""unended": {}"#)
            });
            restart(&mut harbour, Signal::KILL);
        }
        harbour.wait_on("auk", "default", 1);
        assert!(harbour.read("auk/by") == "own\n", "it started that detector again");
    });
}

#[test]
fn crashes_after_a_rollback_lead_to_the_config_that_the_launcher_had_dropped() {
    let harbour = Harbour::launched(&["auk"]);
    for version in 2..=4 {
        harbour.publish_config(version, &format!("[disk]\nscrub_mb_per_s = {version}"));
        harbour.stage_on(CONFIG, version);
        harbour.wait_on("auk", CONFIG, version);
    }
    harbour.at_shore(&format!("rollback 4 --track {CONFIG}"));
    harbour.wait_on("auk", CONFIG, 3);
    let harbour = set_aside(harbour);
    harbour.wait_until("it names its config", || !harbour.status_on("auk", CONFIG)["running"].is_null());
    assert!(harbour.status_on("auk", CONFIG)["running"] == 2, "it fell past its last good config");
    thread::sleep(Duration::from_secs(40));
    assert!(harbour.status_on("auk", CONFIG)["running"] == 2, "it did not stay on that config");
}

/// Without the trial, the reload comes after three minutes. A count that began again after it would take 270 s.
#[test]
fn a_trial_does_not_put_off_the_reload_of_a_dead_detector() {
    let harbour = Harbour::upgradable(&["auk"]);
    // Another process may soon have the dead detector's number.
    harbour.configure(
        "auk",
        &DETECTOR.replace("kill -0 $(cat detector.pid)", "! flock --nonblock detector.lock true"),
    );
    let harbour = harbour.launch(&["auk"]);
    harbour.publish_script(2, "[ -e died ] || kill $(cat detector.pid); touch died");
    harbour.stage_on(PROGRAM, 2);
    harbour.wait_until("the detector dies", || harbour.path("auk/died").exists());
    thread::sleep(Duration::from_secs(120));
    harbour.wait_until("it is loaded again", || harbour.read("auk/loads") == "1\n1\n");
}

#[test]
fn a_damaged_nameplate_leaves_no_detector_behind() {
    let harbour = Harbour::launched(&["auk"]);
    let first = harbour.detector("auk");
    harbour.publish_script(2, "echo rot > identity/boat.toml");
    harbour.stage_on(PROGRAM, 2);
    harbour.wait_on("auk", PROGRAM, 2);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    assert!(!harbour.is_alive("auk", &first));
}
