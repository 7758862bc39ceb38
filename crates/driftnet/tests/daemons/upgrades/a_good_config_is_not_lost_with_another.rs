use std::fs;

use driftnet_launcher::Slots;
use rustix::process::Signal;

use super::{CONFIG, launcher};
use crate::harbour::Harbour;

/// The file `has` says whose commands loaded which version.
fn commands_of(author: &str) -> String {
    format!("[detector]\nactivate = 'echo {author} $DRIFTNET_VERSION > has'\nstop = 'echo off > has'\n")
}

const NO_COMMANDS: &str = "[detector]\nhealth_every = '2s'\n";
const FAILING: &str = "[detector]\nactivate = 'touch tried; exit 1'\nstop = 'true'\n";

/// The boat, whose own file has no commands, keeps each of these configs in turn, from version 2 on.
fn having_kept(configs: &[&str]) -> Harbour {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", "");
    keeping(harbour, configs)
}

fn keeping(harbour: Harbour, configs: &[&str]) -> Harbour {
    let harbour = harbour.launch(&["auk"]);
    for (version, config) in (2..).zip(configs) {
        harbour.publish_config(version, config);
        harbour.stage_on(CONFIG, version);
        harbour.wait_on("auk", CONFIG, version);
    }
    harbour
}

fn fail_a_trial(harbour: &Harbour, version: u32) {
    harbour.publish_config(version, FAILING);
    harbour.stage_on(CONFIG, version);
    harbour.wait_until("it is tried", || harbour.path("auk/tried").exists());
    harbour.wait_until("it goes back", || harbour.read("auk/log").contains("went_back"));
}

fn withdraw(harbour: &Harbour, version: u32) {
    harbour.at_shore("export records --records-only");
    harbour
        .ok(&format!("rotate release --track {CONFIG} --withdraw {version} --fleet fleet --records records"));
    let before = harbour.status("shore")["amendments"].clone();
    harbour.at_shore("import fleet/amendments --withdraw");
    let after = harbour.status("shore")["amendments"].clone();
    assert_ne!(before, after);
    harbour.wait_until("the boat has the rotation", || {
        harbour.status_on("auk", "default")["amendments"] == after
    });
}

/// What a start loads under config 3, once this other config is withdrawn.
fn loaded_without(mut harbour: Harbour, version: u32) -> String {
    withdraw(&harbour, version);
    harbour.wait_on("auk", CONFIG, 3);
    ["shore", "auk"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    fs::write(harbour.path("auk/has"), "nothing").unwrap();
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", "default", 1);
    harbour.read("auk/has")
}

#[test]
fn a_withdrawn_config_that_failed_leaves_the_inherited_commands() {
    let harbour = having_kept(&[&commands_of("owner"), NO_COMMANDS]);
    fail_a_trial(&harbour, 4);
    assert_eq!(loaded_without(harbour, 4), "owner 1\n");
}

#[test]
fn and_so_does_one_that_worked() {
    let harbour = having_kept(&[&commands_of("owner"), NO_COMMANDS, &commands_of("thief")]);
    assert_eq!(loaded_without(harbour, 4), "owner 1\n");
}

#[test]
fn a_failed_trial_does_not_save_the_commands_of_a_withdrawn_config() {
    let harbour = having_kept(&[&commands_of("thief"), NO_COMMANDS]);
    fail_a_trial(&harbour, 4);
    assert_eq!(loaded_without(harbour, 2), "nothing");
}

#[test]
fn a_withdrawal_ends_inherited_commands_with_no_restart() {
    let harbour = having_kept(&[&commands_of("owner"), &commands_of("thief"), NO_COMMANDS]);
    assert_eq!(harbour.read("auk/has"), "thief 1\n");
    withdraw(&harbour, 3);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    assert_eq!(harbour.read("auk/has"), "owner 2\n");
}

#[test]
fn a_sisters_data_folder_is_no_reset() {
    let boats = ["auk", "brant"];
    let mut harbour = Harbour::launched(&boats);
    harbour.publish_config(2, NO_COMMANDS);
    harbour.stage_on(CONFIG, 2);
    boats.into_iter().for_each(|boat| harbour.wait_on(boat, CONFIG, 2));
    ["shore", "auk", "brant"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    fs::rename(harbour.path("auk/data"), harbour.path("auk/dead")).unwrap();
    fs::rename(harbour.path("brant/data"), harbour.path("auk/data")).unwrap();
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", "default", 1);
    let slots: Slots = serde_json::from_str(&harbour.read("auk/second/slots.json")).unwrap();
    assert_eq!(slots.kept.len(), 1);
    harbour.wait_on("auk", CONFIG, 2);
}

#[test]
fn a_look_back_keeps_a_good_config_that_the_launcher_has_dropped() {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", "[upgrade]\nlook_back_after = '1m'");
    let mut harbour = keeping(harbour, &[NO_COMMANDS, &commands_of("third"), &commands_of("fourth")]);
    harbour.at_shore(&format!("rollback 4 --track {CONFIG}"));
    harbour.wait_on("auk", CONFIG, 3);
    harbour.stop("shore", Signal::TERM);
    harbour.wait_on("auk", CONFIG, 1);
    std::thread::sleep(std::time::Duration::from_secs(5));
    harbour.stop("auk", Signal::TERM);
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", CONFIG, 3);
    harbour.run(&format!("rollback 3 --track {CONFIG} --key fleet/rollout.key --config auk/driftnet.toml"));
    harbour.wait_on("auk", CONFIG, 2);
}
