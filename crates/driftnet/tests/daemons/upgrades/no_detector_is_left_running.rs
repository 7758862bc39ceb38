//! A config may move the detector to another service. The file of each service has its version, or `off`.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use rustix::process::Signal;

use super::{CONFIG, launcher};
use crate::harbour::Harbour;

const PROMISED: Duration = Duration::from_secs(30);

fn commands(activate: &str, stop: &str) -> String {
    format!("[detector]\nactivate = '{activate}'\nstop = '{stop}'\n")
}

fn service(name: &str) -> String {
    commands(&format!("echo $DRIFTNET_VERSION > {name}"), &format!("echo off > {name}; echo {name} >> stops"))
}

/// The boat's own file has these commands, which have loaded model 2.
fn on_model_2(own: &str) -> Harbour {
    let harbour = Harbour::upgradable(&["auk"]);
    harbour.configure("auk", own);
    let harbour = harbour.launch(&["auk"]);
    take_model(&harbour, 2);
    harbour
}

fn take_model(harbour: &Harbour, version: u32) {
    harbour.release(version);
    harbour.wait_on("auk", "default", version);
}

fn keep(harbour: &Harbour, config: &str) {
    harbour.publish_config(2, config);
    harbour.stage_on(CONFIG, 2);
    harbour.wait_on("auk", CONFIG, 2);
}

fn has(harbour: &Harbour, service: &str) -> String {
    harbour.read(&format!("auk/{service}")).trim().to_owned()
}

fn revert(harbour: &Harbour) {
    let began = Instant::now();
    harbour.at_shore("rollback 2");
    harbour.wait_on("auk", "default", 1);
    assert!(began.elapsed() < PROMISED, "the revert took {:?}", began.elapsed());
}

#[test]
fn a_failed_configs_service_is_stopped_by_a_revert() {
    let harbour = on_model_2(&service("old"));
    harbour.publish_config(2, &commands("echo $DRIFTNET_VERSION > new; exit 1", "echo off > new"));
    harbour.stage_on(CONFIG, 2);
    harbour.wait_until("it goes back", || harbour.read("auk/log").contains("went_back"));
    harbour.at_shore(&format!("rollback 2 --track {CONFIG}"));
    harbour.wait_on("auk", CONFIG, 1);
    harbour.wait_on("auk", "default", 2);
    assert_ne!(has(&harbour, "new"), "");
    revert(&harbour);
    assert_eq!([has(&harbour, "old"), has(&harbour, "new")], ["1", "off"]);
}

#[test]
fn and_so_is_a_rolled_back_configs_even_after_a_restart() {
    let mut harbour = on_model_2(&service("old"));
    keep(&harbour, &service("new"));
    harbour.at_shore(&format!("rollback 2 --track {CONFIG}"));
    harbour.wait_on("auk", CONFIG, 1);
    harbour.wait_on("auk", "default", 2);
    harbour.stop("auk", Signal::TERM);
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", "default", 2);
    revert(&harbour);
    assert_eq!([has(&harbour, "old"), has(&harbour, "new"), has(&harbour, "stops")], ["1", "off", "new"]);
}

#[test]
fn an_outgoing_stop_waits_for_the_next_switch_and_runs_once() {
    let harbour = on_model_2(&service("old"));
    // After a rollback, each start suspects the detector.
    take_model(&harbour, 3);
    harbour.at_shore("rollback 3");
    harbour.wait_on("auk", "default", 2);
    keep(&harbour, &service("new"));
    assert_eq!([has(&harbour, "new"), has(&harbour, "stops")], ["2", ""]);
    take_model(&harbour, 4);
    assert_eq!([has(&harbour, "old"), has(&harbour, "new")], ["off", "4"]);
    harbour.at_shore("rollback 2");
    take_model(&harbour, 5);
    assert_eq!(has(&harbour, "stops"), "old");
}

#[test]
fn nor_does_it_run_for_the_rollback_of_an_older_model() {
    let harbour = on_model_2(&service("old"));
    take_model(&harbour, 3);
    keep(&harbour, &service("new"));
    harbour.at_shore("rollback 2");
    harbour.wait_for("auk", "heard_rollback", 2);
    thread::sleep(Duration::from_secs(3));
    assert_eq!([has(&harbour, "new"), has(&harbour, "stops")], ["3", ""]);
}

#[test]
fn one_that_hangs_does_not_make_the_revert_late_and_is_reported() {
    let harbour = on_model_2(&commands("echo $DRIFTNET_VERSION > old", "sleep 1000"));
    keep(&harbour, &service("new"));
    revert(&harbour);
    assert_eq!([has(&harbour, "new"), has(&harbour, "stops")], ["1", ""]);
    harbour.wait_until("it tells of the failure", || {
        harbour.at_shore("status --boats").contains("an earlier config's `stop`")
    });
}

#[test]
fn one_that_has_failed_runs_again_when_its_model_is_rolled_back() {
    let harbour = on_model_2(&commands("echo $DRIFTNET_VERSION > old", "test -e mended && echo off > old"));
    keep(&harbour, &service("new"));
    take_model(&harbour, 3);
    fs::write(harbour.path("auk/mended"), "").unwrap();
    take_model(&harbour, 4);
    assert_eq!(has(&harbour, "old"), "2");
    harbour.at_shore("rollback 2");
    harbour.wait_until("the old service is off", || has(&harbour, "old") == "off");
    harbour.wait_on("auk", "default", 4);
}

#[test]
fn a_service_that_both_share_is_started_again() {
    let harbour = on_model_2(&service("one"));
    keep(&harbour, &commands("grep -qv off one && echo $DRIFTNET_VERSION reloaded > one", "echo idle > one"));
    take_model(&harbour, 3);
    assert_eq!([has(&harbour, "one"), has(&harbour, "stops")], ["3 reloaded", "one"]);
}

#[test]
fn a_service_that_a_second_try_has_started_is_stopped_by_the_next_revert() {
    let harbour = on_model_2(&service("old"));
    let fails_once = "! rm slip && echo $DRIFTNET_VERSION > new";
    keep(&harbour, &commands(fails_once, "echo off > new"));
    fs::write(harbour.path("auk/slip"), "").unwrap();
    take_model(&harbour, 3);
    assert_eq!([has(&harbour, "old"), has(&harbour, "new")], ["3", "3"]);
    harbour.at_shore("rollback 3");
    harbour.wait_on("auk", "default", 2);
    assert_eq!([has(&harbour, "old"), has(&harbour, "new")], ["off", "2"]);
}

/// The boat's own `activate` only asks a running service to load. A config that has a slip, and stops that service, has failed.
fn after_a_config_that_never_worked() -> Harbour {
    let harbour = on_model_2(&commands(
        "! { grep -q off one && touch refused; } && echo $DRIFTNET_VERSION > one",
        "echo idle > one",
    ));
    harbour.publish_config(2, &commands("exit 1", "echo off > one; echo one >> stops"));
    harbour.stage_on(CONFIG, 2);
    harbour.wait_until("it goes back", || harbour.read("auk/log").contains("went_back"));
    harbour.at_shore(&format!("rollback 2 --track {CONFIG}"));
    harbour.wait_on("auk", CONFIG, 1);
    harbour.wait_on("auk", "default", 2);
    harbour
}

#[test]
fn commands_that_never_worked_stop_nothing_at_a_switch() {
    let harbour = after_a_config_that_never_worked();
    take_model(&harbour, 3);
    assert_eq!([has(&harbour, "one"), has(&harbour, "stops")], ["3", ""]);
}

#[test]
fn and_only_once_at_a_revert() {
    let harbour = after_a_config_that_never_worked();
    harbour.at_shore("rollback 2");
    harbour.wait_until("a load has failed", || harbour.path("auk/refused").exists());
    fs::write(harbour.path("auk/one"), "started by hand").unwrap();
    harbour.wait_on("auk", "default", 1);
    assert_eq!([has(&harbour, "one"), has(&harbour, "stops")], ["1", "one"]);
}

#[test]
fn a_boat_that_gives_up_control_stops_nothing() {
    let harbour = on_model_2(&service("old"));
    keep(&harbour, &commands("true", "true"));
    take_model(&harbour, 3);
    assert_eq!(has(&harbour, "stops"), "");
}

#[test]
fn a_daemon_that_dies_in_the_revert_leaves_neither_service_running() {
    let mut harbour = on_model_2(&commands(
        "echo $DRIFTNET_VERSION > old",
        "test -e begun || { touch begun; sleep 1000; }; echo off > old",
    ));
    keep(&harbour, &service("new"));
    harbour.at_shore("rollback 2");
    harbour.wait_until("the outgoing `stop` has begun", || harbour.path("auk/begun").exists());
    harbour.stop("auk", Signal::KILL);
    harbour
        .wait_until("neither has model 2", || has(&harbour, "old") == "off" && has(&harbour, "new") != "2");
}
