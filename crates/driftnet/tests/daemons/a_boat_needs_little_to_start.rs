//! Nobody is aboard to mend a radio, a config or a disk. The boat still loads its model, reverts and catches up.

use std::{fs, net::UdpSocket, os::unix::fs::PermissionsExt, time::Duration};

use rustix::process::Signal;

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::{Harbour, known_bug},
};

const DETECTOR: &str =
    "[detector]\nactivate = 'cat $DRIFTNET_MODEL/name > loaded'\nstop = 'echo none > loaded'";
const BY_HAND: &str = "rollback 2 --key fleet/rollout.key --config auk/driftnet.toml";

/// The boat has run version 2, and is now off, as is its detector. Shore runs.
fn after_a_power_cut() -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", DETECTOR);
    harbour.start_all();
    harbour.release(2);
    harbour.wait_for("auk", "activated", 2);
    harbour.wait_until("it keeps its config", || harbour.path("auk/second/driftnet.toml").exists());
    harbour.stop("auk", Signal::KILL);
    fs::remove_file(harbour.path("auk/loaded")).unwrap();
    harbour
}

fn wait_loaded(harbour: &Harbour, version: &str) {
    harbour.wait_until(&format!("the detector has {version}"), || harbour.read("auk/loaded") == version);
}

fn take_the_port(harbour: &Harbour) -> Option<UdpSocket> {
    // Any process that is between fork and exec still holds its parent's sockets.
    let mut taken = None;
    harbour.wait_until("the test holds the boat's port", || {
        taken = UdpSocket::bind(harbour.address("auk")).ok();
        taken.is_some()
    });
    taken
}

/// A known issue: journal/bugs/17.150-the-radios-port-and-floods.md.
#[test]
fn another_program_cannot_keep_a_boat_off_the_air() {
    known_bug("gave up waiting until it hears the rollback", || {
        let mut harbour = after_a_power_cut();
        let _taken = take_the_port(&harbour);
        harbour.start("auk");
        harbour.at_shore("rollback 2");
        harbour.wait_until("it hears the rollback", || harbour.count("auk", "heard_rollback", 2) > 0);
    });
}

#[test]
fn with_no_radio_it_loads_takes_a_rollback_by_hand_and_joins_in_later() {
    let mut harbour = after_a_power_cut();
    let taken = take_the_port(&harbour);
    harbour.start("auk");
    assert_eq!(harbour.events("auk", "no_radio").len(), 1);
    wait_loaded(&harbour, "2");
    harbour.ok(BY_HAND);
    wait_loaded(&harbour, "1");

    drop(taken);
    harbour.wait_for("shore", "heard_rollback", 2);
}

#[test]
fn with_a_spoilt_config_it_runs_on_the_last_that_worked() {
    let mut harbour = after_a_power_cut();
    let (file, copy) = (harbour.path("auk/driftnet.toml"), harbour.path("auk/second/driftnet.toml"));
    assert_eq!(fs::metadata(copy).unwrap().permissions().mode() & 0o777, 0o600);
    harbour.configure("auk", "[disk]\nverions = 4");
    assert!(harbour.warnings("recover --config auk/driftnet.toml").contains("verions"));
    harbour.refused("doctor --no-radio --config auk/driftnet.toml", &[]);
    harbour.refused("boat --config auk/another.toml", &["another.toml"]);
    harbour.start("auk");
    assert!(harbour.events("auk", "config_unusable")[0]["error"].to_string().contains("verions"));
    wait_loaded(&harbour, "2");

    harbour.stop("auk", Signal::KILL);
    fs::remove_file(file).unwrap();
    harbour.start("auk");
    harbour.ok(BY_HAND);
    wait_loaded(&harbour, "1");
}

#[test]
fn with_an_empty_data_folder_it_catches_up() {
    let mut harbour = after_a_power_cut();
    fs::remove_dir_all(harbour.path("auk/data")).unwrap();
    fs::create_dir(harbour.path("auk/data")).unwrap();
    harbour.start("auk");
    harbour.wait_running("auk", 2);
    harbour.at_shore("rollback 2");
    harbour.wait_running("auk", 1);
}

/// By default the two places share a disk.
#[test]
fn and_with_both_places_empty() {
    let mut harbour = after_a_power_cut();
    for place in ["auk/data", "auk/second"] {
        fs::remove_dir_all(harbour.path(place)).unwrap();
        fs::create_dir(harbour.path(place)).unwrap();
    }
    let said = harbour.run("recover --config auk/driftnet.toml").stderr;
    assert!(!String::from_utf8_lossy(&said).contains("no readable charter"), "it cannot start");
    harbour.start("auk");
    harbour.wait_running("auk", 2);
}

fn empty(harbour: &Harbour, places: &[&str]) {
    for place in places {
        fs::remove_dir_all(harbour.path(place)).unwrap();
        fs::create_dir(harbour.path(place)).unwrap();
    }
}

/// An older program put no charter in `identity/`, which the daemon may not write to.
#[test]
fn so_does_one_that_was_enrolled_earlier_and_has_run_since() {
    let mut harbour = Harbour::new(&["auk"]);
    fs::remove_file(harbour.path("auk/identity/charter")).unwrap();
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.stop("auk", Signal::KILL);
    empty(&harbour, &["auk/data", "auk/second"]);
    let said = harbour.run("recover --config auk/driftnet.toml").stderr;
    assert!(!String::from_utf8_lossy(&said).contains("no readable charter"), "it cannot start");
    harbour.start("auk");
    harbour.wait_running("auk", 2);
}

/// The boat has lost its charter before this program ever ran there, so only a neighbour has one.
#[test]
fn even_if_an_older_program_enrolled_it() {
    let mut harbour = Harbour::new(&["auk"]);
    fs::remove_file(harbour.path("auk/identity/charter")).unwrap();
    empty(&harbour, &["auk/data"]);
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("auk", 2);
}

/// This neighbour has the fleet's frame key, and the charter of another root key.
#[test]
fn but_it_takes_no_charter_that_does_not_fit_its_licence() {
    let (harbour, mut other) = (Harbour::new(&["auk"]), Harbour::new(&["auk"]));
    fs::remove_file(harbour.path("auk/identity/charter")).unwrap();
    empty(&harbour, &["auk/data"]);
    harbour.copy("shore/identity/frame.key", other.path("shore/identity").to_str().unwrap());
    harbour.copy("shore/driftnet.toml", other.path("shore").to_str().unwrap());
    other.start("shore");
    harbour.refused("boat --config auk/driftnet.toml", &["no readable charter"]);
    assert!(other.status("shore")["traffic"]["received"].as_u64() > Some(0));
}

#[test]
fn so_does_shore_with_an_empty_data_folder() {
    let mut harbour = after_a_power_cut();
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore/data")).unwrap();
    fs::create_dir(harbour.path("shore/data")).unwrap();
    assert_it_starts(&harbour, "shore --config shore/driftnet.toml");
}

#[test]
fn it_then_rolls_back_alone_and_publishes_once_it_has_met_a_boat() {
    let mut harbour = after_a_power_cut();
    harbour.publish(3);
    harbour.publish(4);
    harbour.at_shore("rollout 3");
    harbour.stop("shore", Signal::KILL);
    empty(&harbour, &["shore/data"]);
    let (disk, slow) = (FaultyDisk::new(), Effect::Slow(Duration::from_secs(1)));
    let slow = disk.fault(Calls::READ, "shore/second/charter", slow);
    harbour.start_with("shore", disk.driftnet());
    drop(slow);
    assert_eq!(harbour.status("shore")["fleet"]["restored"], true);
    harbour.at_shore("rollback 4");
    assert_eq!(harbour.status("shore")["fleet"]["rollout"]["paused"], true);

    harbour.start("auk");
    harbour.wait_for("auk", "heard_rollback", 4);
    // No boat had this one.
    harbour.at_shore("stage 3 --percent 100");
    harbour.wait_running("auk", 3);
    harbour.wait_for("shore", "built", 3);
    harbour.release(5);
    harbour.wait_running("auk", 5);
    harbour.at_shore("backup copy");
}

/// V35. They may be mount points, and it could confirm a rollback that the disks then hide.
#[test]
fn shore_waits_on_two_empty_places_if_it_has_not_noted_where_they_were() {
    let mut harbour = after_a_power_cut();
    harbour.stop("shore", Signal::KILL);
    _ = fs::remove_file(harbour.path("shore/places.json"));
    empty(&harbour, &["shore/data", "shore/second"]);
    let said = harbour.run("recover --config shore/driftnet.toml").stderr;
    assert!(String::from_utf8_lossy(&said).contains("no readable charter"), "V35");
    harbour.refused("shore --config shore/driftnet.toml", &["no readable charter"]);
}

#[test]
fn with_both_places_empty_shore_learns_all_from_a_boat() {
    let mut harbour = after_a_power_cut();
    harbour.stop("shore", Signal::KILL);
    empty(&harbour, &["shore/data", "shore/second"]);
    assert_it_starts(&harbour, "shore --config shore/driftnet.toml");
    harbour.start("shore");
    assert_eq!(harbour.status("shore")["fleet"]["restored"], true);
    harbour.start("auk");
    harbour.wait_for("shore", "built", 2);
    harbour.at_shore("rollback 2");
    wait_loaded(&harbour, "1");
}

#[test]
fn wherever_that_start_is_killed_shore_knows_that_it_may_be_behind() {
    let (mut harbour, disk) = (after_a_power_cut(), FaultyDisk::new());
    for step in 1.. {
        harbour.stop("shore", Signal::KILL);
        empty(&harbour, &["shore/data"]);
        let kill = disk.fault_at(step..=step, Calls::CHANGE, "shore/data", Effect::Kill);
        harbour.run_with(disk.driftnet(), "recover --config shore/driftnet.toml");
        harbour.start("shore");
        assert_eq!(harbour.status("shore")["fleet"]["restored"], true, "step {step}");
        if kill.struck() == 0 {
            return;
        }
        // Or the next would find that in the second place.
        harbour.start("auk");
        harbour.wait_until("it catches up", || harbour.status("shore")["fleet"]["restored"] == false);
        harbour.stop("auk", Signal::KILL);
    }
}

#[test]
fn shore_makes_no_data_folder_of_a_mount_point_while_its_last_is_there() {
    let mut harbour = after_a_power_cut();
    harbour.wait_until("it keeps its config", || harbour.path("shore/second/driftnet.toml").exists());
    harbour.stop("shore", Signal::KILL);
    let config = harbour.read("shore/driftnet.toml");
    fs::write(harbour.path("shore/driftnet.toml"), format!("data = 'card'\n{config}")).unwrap();
    fs::create_dir(harbour.path("shore/card")).unwrap();
    harbour.refused("shore --config shore/driftnet.toml", &["card"]);
    assert!(!harbour.path("shore/card/charter.a").exists());
}

#[test]
fn and_leaves_one_that_it_has_made_once_its_disk_is_mounted() {
    let mut harbour = after_a_power_cut();
    harbour.stop("shore", Signal::KILL);
    fs::rename(harbour.path("shore/data"), harbour.path("unmounted")).unwrap();
    fs::create_dir(harbour.path("shore/data")).unwrap();
    harbour.start("shore");
    harbour.at_shore("rollback 2");
    fs::rename(harbour.path("shore/data"), harbour.path("underneath")).unwrap();
    fs::rename(harbour.path("unmounted"), harbour.path("shore/data")).unwrap();
    harbour.wait_until("it ends", || !harbour.events("shore", "stopped").is_empty());
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    assert_eq!(harbour.status("shore")["releases"][0]["rolled_back"], true);
}

fn assert_it_starts(harbour: &Harbour, line: &str) {
    let mut briefly = std::process::Command::new("timeout");
    briefly.args(["30", env!("CARGO_BIN_EXE_driftnet")]);
    let said = harbour.run_with(briefly, line).stderr;
    let said = String::from_utf8_lossy(&said);
    assert!(!said.contains("no readable charter"), "it cannot start: {said}");
}

#[test]
fn but_not_with_another_fleets_charter() {
    let (other, harbour) = (after_a_power_cut(), Harbour::new(&["auk"]));
    harbour.copy(other.path("auk/second/.").to_str().unwrap(), "auk/second");
    let config = harbour.read("auk/driftnet.toml");
    fs::write(harbour.path("auk/driftnet.toml"), "spoilt").unwrap();
    harbour.refused("boat --config auk/driftnet.toml", &["line 1"]);

    fs::write(harbour.path("auk/driftnet.toml"), config).unwrap();
    fs::remove_dir_all(harbour.path("auk/data")).unwrap();
    fs::create_dir(harbour.path("auk/data")).unwrap();
    harbour.refused("boat --config auk/driftnet.toml", &["no readable charter"]);
}

#[test]
fn a_second_place_that_hangs_holds_nothing_up() {
    let (mut harbour, disk) = (after_a_power_cut(), FaultyDisk::new());
    let fault = disk.fault(Calls::READ | Calls::STAT | Calls::WRITE, "auk/second", Effect::Hang);
    harbour.start_with("auk", disk.driftnet());
    wait_loaded(&harbour, "2");
    harbour.only_in("data folder", BY_HAND);
    wait_loaded(&harbour, "1");
    assert!(fault.struck() > 0);
}

#[test]
fn a_slip_in_the_name_of_its_identity_folder_spoils_a_config_too() {
    let mut harbour = after_a_power_cut();
    let config = harbour.read("auk/driftnet.toml");
    fs::write(harbour.path("auk/driftnet.toml"), format!("identity = 'idenity'\n{config}")).unwrap();
    harbour.start("auk");
    assert!(harbour.events("auk", "config_unusable")[0]["error"].to_string().contains("idenity"));
    wait_loaded(&harbour, "2");
}

#[test]
fn the_last_config_is_found_though_only_the_lost_one_named_the_second_place() {
    let mut harbour = after_a_power_cut();
    let (file, config) = (harbour.path("auk/driftnet.toml"), harbour.read("auk/driftnet.toml"));
    fs::write(&file, format!("second = 'card'\n{config}")).unwrap();
    fs::remove_dir_all(harbour.path("auk/second")).unwrap();
    harbour.start("auk");
    harbour.wait_until("it keeps its config in both", || {
        ["auk/card", "auk/second"].iter().all(|place| harbour.path(place).join("driftnet.toml").exists())
    });
    harbour.stop("auk", Signal::KILL);
    fs::remove_file(file).unwrap();
    harbour.start("auk");
    harbour.ok(BY_HAND);
    wait_loaded(&harbour, "1");
}

#[test]
fn so_does_one_in_the_name_of_its_data_folder_until_that_is_there() {
    let mut harbour = after_a_power_cut();
    let config = harbour.read("auk/driftnet.toml");
    fs::write(harbour.path("auk/driftnet.toml"), format!("data = 'card'\n{config}")).unwrap();
    harbour.copy("auk/data", "auk/unmounted");
    harbour.start("auk");
    assert!(harbour.events("auk", "config_unusable")[0]["error"].to_string().contains("card"));
    wait_loaded(&harbour, "2");
    harbour.ok(BY_HAND);
    wait_loaded(&harbour, "1");

    fs::rename(harbour.path("auk/unmounted"), harbour.path("auk/card")).unwrap();
    harbour.wait_until("it ends", || !harbour.events("auk", "stopped").is_empty());
    harbour.stop("auk", Signal::KILL);
    harbour.start("auk");
    assert!(harbour.events("auk", "config_unusable").is_empty());
    assert_eq!(harbour.status("auk")["releases"][0]["rolled_back"], true);
}

/// The config names a new card, of which there is only the mount point.
fn with_an_empty_mount_point() -> Harbour {
    let harbour = after_a_power_cut();
    let config = harbour.read("auk/driftnet.toml");
    fs::write(harbour.path("auk/driftnet.toml"), format!("data = 'card'\n{config}")).unwrap();
    fs::create_dir(harbour.path("auk/card")).unwrap();
    harbour
}

#[test]
fn the_doctor_does_not_make_a_data_folder_of_a_mount_point() {
    let mut harbour = with_an_empty_mount_point();
    let doctor = harbour.run("doctor --no-radio --config auk/driftnet.toml");
    assert_eq!(fs::read_dir(harbour.path("auk/card")).unwrap().count(), 0);
    assert!(!doctor.status.success() && String::from_utf8_lossy(&doctor.stdout).contains("no data folder"));
    harbour.start("auk");
    wait_loaded(&harbour, "2");
}

#[test]
fn nor_does_recover_if_the_last_config_is_slow_to_read() {
    let (harbour, disk) = (with_an_empty_mount_point(), FaultyDisk::new());
    let _slow = disk.fault(Calls::READ, "auk/second/driftnet.toml", Effect::Slow(Duration::from_millis(300)));
    harbour.run_with(disk.driftnet(), "recover --config auk/driftnet.toml");
    assert_eq!(fs::read_dir(harbour.path("auk/card")).unwrap().count(), 0);
}

#[test]
fn a_hold_goes_with_the_boat_to_the_folder_that_appears() {
    let mut harbour = with_an_empty_mount_point();
    harbour.copy("auk/data", "auk/unmounted");
    harbour.start("auk");
    harbour.ok("hold 1h --config auk/driftnet.toml");
    fs::rename(harbour.path("auk/unmounted"), harbour.path("auk/card")).unwrap();
    harbour.wait_until("it ends", || !harbour.events("auk", "stopped").is_empty());
    harbour.stop("auk", Signal::KILL);
    harbour.start("auk");
    assert!(harbour.status("auk")["held_for_s"].as_u64() > Some(3000), "the hold is gone");
}
