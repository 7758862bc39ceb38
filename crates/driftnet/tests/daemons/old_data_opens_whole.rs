//! All that releases 0.1.0, 0.3.0 and 0.4.0 stored after real use, opened by today's program. verify/upgrade/README.md lists what is there.
//!
//! Each archive also has what that release itself said of each station, and these tests compare today's answers with it.

use std::{collections::BTreeMap, fs, path::PathBuf, process::Command, sync::Arc, time::UNIX_EPOCH};

use driftnet::Config;
use driftnet_release::{Direct, Score, Version};
use driftnet_store::{RealDisk, Store};
use rustix::{
    process::Signal,
    time::{ClockId, clock_gettime},
};
use serde_json::{Value, json};

use crate::{
    faulty_disk::{Calls, Effect, FaultyDisk},
    harbour::Harbour,
};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../verify/upgrade/fixtures");
const BOATS: [&str; 4] = ["auk", "brant", "cormorant", "eider"];
const DETECTOR: &str = "[detector]\nactivate = 'cat $DRIFTNET_MODEL/name > loaded'\nstop = 'echo none > loaded'\n\
                        health = 'cat data/current/score'\nhealth_every = '1s'";

fn old_fleet() -> Harbour {
    fleet_of("0.1.0")
}

/// Makes each of these functions a test of the fleet of each release.
macro_rules! of_each_release {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[test]
            fn of_0_1_0() {
                super::$test(super::fleet_of("0.1.0"));
            }

            #[test]
            fn of_0_3_0() {
                super::$test(super::fleet_of("0.3.0"));
            }

            #[test]
            fn of_0_4_0() {
                super::$test(super::fleet_of("0.4.0"));
            }
        }
    )*};
}

of_each_release!(
    each_station_has_all_that_it_had,
    the_second_places_are_enough_without_the_data_folders,
    the_backup_is_restored_whole,
    the_bundles_bring_a_boat_that_never_ran_up_to_date,
);

/// Only the addresses in the configs are changed, so that tests can run side by side.
fn fleet_of(release: &str) -> Harbour {
    let harbour = Harbour::empty(&BOATS);
    let unpack = Command::new("tar")
        .args(["--no-same-owner", "-xpzf", &format!("{FIXTURES}/{release}.tar.gz")])
        .current_dir(harbour.path(""))
        .status();
    assert!(unpack.unwrap().success());
    harbour.configure("shore", "[notify]\ncommand = 'echo $DRIFTNET_JSON >> notified-since'");
    for boat in BOATS {
        harbour.configure(boat, DETECTOR);
        fs::write(harbour.path(boat).join("loaded"), "").unwrap();
    }
    harbour
}

fn old_status(harbour: &Harbour, station: &str) -> Value {
    serde_json::from_str(&harbour.read(&format!("{station}.status.json"))).unwrap()
}

/// Each item of the list, with only these keys.
fn pick(list: &Value, keys: &[&str]) -> Vec<Vec<Value>> {
    list.as_array().unwrap().iter().map(|item| keys.iter().map(|key| item[key].clone()).collect()).collect()
}

fn assert_it_has_the_records_of(harbour: &Harbour, station: &str, witness: &str) {
    let (old, new) = (old_status(harbour, witness), harbour.status(station));
    let keys = ["version", "id", "description", "base", "rolled_back"];
    assert_eq!(pick(&new["releases"], &keys), pick(&old["releases"], &keys), "{station}");
    for key in ["records", "amendments", "epoch", "shut_out"] {
        assert_eq!(new[key], old[key], "{key} at {station}");
    }
}

/// Call while no neighbour runs, which could make up for a loss.
fn assert_it_has_everything(harbour: &Harbour, station: &str) {
    assert_it_has_the_records_of(harbour, station, station);
    let (old, new) = (old_status(harbour, station), harbour.status(station));
    let keys = ["built", "held_bytes", "allowed", "damaged"];
    assert_eq!(pick(&new["releases"], &keys), pick(&old["releases"], &keys), "{station}");
    if station == "shore" {
        assert_shore_remembers_its_orders(harbour);
    }
}

fn assert_shore_remembers_its_orders(harbour: &Harbour) {
    let (old, new) = (&old_status(harbour, "shore")["fleet"], &harbour.status("shore")["fleet"]);
    let audit = audit_of(new);
    for mut entry in audit_of(old) {
        // The verdicts of the first release's judge are kept as a kind of their own. That release had no tracks.
        if entry[4] == "judged" && old["track"].is_null() {
            entry[4] = "past_verdict".into();
        }
        assert!(audit.contains(&entry), "{entry} is lost");
    }
    assert_eq!((&new["rollout"]["version"], &new["rollout"]["paused"]), (&json!(4), &json!(true)));
    for key in ["/stages", "/gate", "/watch/soak_s", "/picks/pin", "/picks/exclude"] {
        assert_eq!(new["rollout"]["plan"].pointer(key), old["rollout"]["plan"].pointer(key), "{key}");
    }
}

/// When each entry was made, by whom, about which version, and of which kind it is.
fn audit_of(fleet: &Value) -> Vec<Value> {
    let kind = |action: &Value| action.as_object().map_or(action.clone(), |it| json!(it.keys().next()));
    let sum_up =
        |it: &Value| json!([it["serial"], it["unix_s"], it["who"], it["version"], kind(&it["action"])]);
    fleet["audit"].as_array().unwrap().iter().map(sum_up).collect()
}

fn wait_loaded(harbour: &Harbour, boat: &str, version: u32) {
    harbour.wait_until(&format!("{boat} loads version {version}"), || {
        harbour.read(&format!("{boat}/loaded")) == version.to_string()
    });
}

/// Every file under the folder, with its bytes, and every link, with its target.
fn snapshot(folder: PathBuf) -> BTreeMap<PathBuf, Vec<u8>> {
    let of_entry = |path: PathBuf| match fs::read_link(&path) {
        Ok(target) => [(path, target.into_os_string().into_encoded_bytes())].into(),
        Err(_) if path.is_dir() => snapshot(path),
        Err(_) => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(folder).unwrap().flat_map(|entry| of_entry(entry.unwrap().path())).collect()
}

fn each_station_has_all_that_it_had(mut harbour: Harbour) {
    for station in ["shore", "auk", "brant", "cormorant"] {
        for _start in 0..2 {
            harbour.start(station);
            assert_it_has_everything(&harbour, station);
            harbour.stop(station, Signal::TERM);
        }
        harbour.ok(&format!("doctor --no-radio --config {station}/driftnet.toml"));
    }
}

#[test]
fn each_old_verdict_keeps_its_sentence_and_the_old_recall_its_reason() {
    let mut harbour = old_fleet();
    harbour.start("shore");
    let (old, new) = (harbour.read("audit.txt"), harbour.at_shore("status --audit"));
    let verdicts: Vec<_> = old.lines().filter_map(|line| line.split_once("  at ")).collect();
    assert!(verdicts.len() > 5);
    for (_, sentence) in verdicts {
        assert!(new.contains(sentence), "{sentence} is lost");
    }
    let said = harbour.run("rollout 3 wait --config shore/driftnet.toml");
    let reason = "at 25%, because 1 of 1 staged boats were unhealthy, against 0 of 3 on older versions.";
    assert!(String::from_utf8_lossy(&said.stdout).contains(reason), "{said:?}");
}

#[test]
fn the_paused_rollout_goes_on_to_its_end_and_can_be_rolled_back() {
    let mut harbour = old_fleet();
    harbour.start_all();
    // Shore has yet to hear that `eider` was enrolled.
    harbour.at_shore("import fleet/amendments");
    for (boat, version) in [("auk", 2), ("brant", 4), ("cormorant", 2), ("eider", 2)] {
        wait_loaded(&harbour, boat, version);
    }
    harbour.at_shore("rollout 4 resume");
    harbour.at_shore("rollout 4 promote");
    ["auk", "eider"].iter().for_each(|boat| wait_loaded(&harbour, boat, 4));
    harbour.at_shore("import rollback-4.bundle");
    BOATS.iter().for_each(|boat| wait_loaded(&harbour, boat, 2));
}

#[test]
fn shore_knows_its_second_place_and_so_does_not_pause_again() {
    let mut harbour = old_fleet();
    let (old, disk) = (harbour.read("shore/data/last-second"), FaultyDisk::new());
    // With the data folder dead, only a second place that shore has recognised can confirm an order.
    let dead = disk.fault(Calls::CHANGE, "shore/data", Effect::Fail(libc::EIO));
    harbour.start_with("shore", disk.driftnet());
    harbour.at_shore_only_in("second place", "rollback 4");
    assert_eq!(harbour.read("shore/data/last-second"), old);
    drop(dead);
    harbour.wait_until("the note has the place's new ID", || {
        let id = harbour.read("shore/second/id");
        !id.is_empty() && harbour.read("shore/data/last-second").contains(&id)
    });
}

#[test]
fn the_undelivered_notification_is_sent_and_no_delivered_one() {
    let mut harbour = old_fleet();
    let memory: Value = serde_json::from_str(&harbour.read("shore/data/notify-command.json")).unwrap();
    let recall = &memory["queue"][0]["notification"];
    assert_eq!(recall["kind"], "recalled");
    harbour.start("shore");
    harbour.wait_until("the recall is told", || {
        harbour.read("shore/notified-since").contains(recall["id"].as_str().unwrap())
    });
    assert!(!harbour.read("shore/notified-since").contains("rollout_complete"));
}

#[test]
fn the_hold_lasts_if_the_computer_has_not_been_restarted() {
    let mut harbour = old_fleet();
    let mut note: Value = serde_json::from_str(&harbour.read("cormorant/second/hold")).unwrap();
    note["boot"] = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap().into();
    note["until"] = json!({ "secs": clock_gettime(ClockId::Boottime).tv_sec + 3600, "nanos": 0 });
    fs::write(harbour.path("cormorant/data/hold"), note.to_string()).unwrap();
    fs::remove_file(harbour.path("cormorant/second/hold")).unwrap();
    harbour.start("cormorant");
    assert!((3000..=3600).contains(&harbour.status("cormorant")["held_for_s"].as_u64().unwrap()));
}

#[test]
fn shores_hold_and_token_of_0_3_0_stand_and_no_later_clock_ends_that_hold() {
    let mut harbour = fleet_of("0.3.0");
    let then = old_status(&harbour, "shore")["fleet"]["unix_s"].as_i64().unwrap();
    let lead_s = then - UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    harbour.start_with_clock_ahead("shore", lead_s + 86_400);
    assert!(harbour.at_shore("token list").contains("pipeline"));
    harbour.start("auk");
    let auk = |harbour: &Harbour| harbour.status("shore")["fleet"]["boats"][0].take();
    harbour.wait_until("auk confirms the hold as a length of time", || {
        let auk = auk(&harbour);
        auk["hold"]["confirmed"] == true && auk["hold_order"]["again_as"].is_u64()
    });
    harbour.stop("shore", Signal::TERM);
    harbour.start_with_clock_ahead("shore", lead_s + 100 * 86_400);
    // The request comes in a list with the new clock.
    harbour.at_shore("logs auk --timeout 2m");
    let left_s = harbour.status("auk")["held_for_s"].as_u64().unwrap();
    assert!((29 * 86_400 - 600..=29 * 86_400).contains(&left_s), "{left_s}");
}

#[test]
fn the_canary_keeps_its_baseline_and_its_soak() {
    let harbour = old_fleet();
    let disk = Arc::new(RealDisk::only_to_read(harbour.path("brant/data")));
    let (_, contents) = Store::open(disk, Arc::new(Direct)).unwrap();
    let on_trial = contents.built.iter().find(|release| release.version == Version(4)).unwrap();
    let checkpoint = contents.checkpoints[&on_trial.id()];
    assert_eq!((checkpoint.baseline, checkpoint.measured_on), (Score::new(0.95), Some(Version(2))));
    assert!(checkpoint.soaked_s >= 5);
}

fn the_second_places_are_enough_without_the_data_folders(mut harbour: Harbour) {
    let archive = || snapshot(harbour.path("shore/data/audit"));
    let (archived, audit) = (archive(), harbour.path("shore/data/audit"));
    for station in ["shore", "brant"] {
        fs::remove_dir_all(harbour.path(station).join("data")).unwrap();
        fs::create_dir(harbour.path(station).join("data")).unwrap();
        harbour.start(station);
    }
    assert_it_has_the_records_of(&harbour, "shore", "shore");
    assert_shore_remembers_its_orders(&harbour);
    assert_eq!(archived.len(), 1);
    harbour.wait_until("the archived volume is back", || {
        archived.iter().all(|(file, bytes)| audit.exists() && fs::read(file).is_ok_and(|it| it == *bytes))
    });
    assert_eq!(harbour.status("brant")["amendments"], 3);
    assert_eq!(harbour.count("brant", "heard_rollback", 3), 1);
}

fn the_backup_is_restored_whole(mut harbour: Harbour) {
    let archived = snapshot(harbour.path("shore/data/audit"));
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore backup --out shore");
    harbour.configure("shore", "");
    harbour.start("shore");
    assert_it_has_everything(&harbour, "shore");
    assert_eq!(snapshot(harbour.path("shore/data/audit")), archived);
}

fn the_bundles_bring_a_boat_that_never_ran_up_to_date(mut harbour: Harbour) {
    harbour.start("eider");
    for bundle in ["fleet/amendments", "export.bundle", "release-5.bundle", "rollback-4.bundle"] {
        harbour.ok(&format!("import {bundle} --config eider/driftnet.toml"));
    }
    wait_loaded(&harbour, "eider", 2);
    let releases = &harbour.status("eider")["releases"];
    let expected = [(5, false), (4, true), (3, true), (2, false), (1, false)];
    assert_eq!(json!(pick(releases, &["version", "rolled_back"])), json!(expected));
    assert_eq!(releases[0]["held_bytes"], releases[0]["delta_bytes"]);
}

#[test]
fn the_fleets_folder_still_signs_enrols_and_rotates() {
    let mut harbour = old_fleet();
    harbour.start("shore");
    harbour.start("auk");
    harbour.refused("enrol --fleet fleet --out . auk", &["already in the fleet"]);
    harbour.ok("enrol --fleet fleet --out . fulmar");
    harbour.ok("revoke --fleet fleet eider");
    harbour.ok("rotate --fleet fleet --records export.bundle root");
    harbour.at_shore("import fleet/amendments");
    let names = fs::read_dir(harbour.path("fleet")).unwrap().map(|it| it.unwrap().file_name());
    let key =
        names.map(|name| name.into_string().unwrap()).find(|name| name.starts_with("release-")).unwrap();
    harbour.write_model(6);
    harbour.at_shore(&format!("publish model6 --version 6 --key fleet/{key} --yes"));
    harbour.at_shore("stage 6 --percent 100");
    harbour.wait_running("auk", 6);
}

#[test]
fn every_config_is_taken() {
    let harbour = old_fleet();
    let more = ["backup/driftnet.toml", "shore/second/driftnet.toml", "auk/second/driftnet.toml"];
    let configs = snapshot(harbour.path("configs"));
    assert_eq!(configs.len(), 4);
    for file in configs.into_keys().chain(more.map(|it| harbour.path(it))) {
        Config::load(&file).unwrap();
    }
}

#[test]
fn a_disk_that_is_read_only_or_full_loses_nothing_and_stops_no_boat() {
    for errno in [libc::EROFS, libc::ENOSPC] {
        let (mut harbour, disk) = (old_fleet(), FaultyDisk::new());
        for station in ["brant", "shore"] {
            let refuse =
                |place| disk.fault(Calls::CHANGE, &format!("{station}/{place}"), Effect::Fail(errno));
            let faults = ["data", "second"].map(refuse);
            harbour.start_with(station, disk.driftnet());
            assert_it_has_everything(&harbour, station);
            wait_loaded(&harbour, "brant", 4);
            assert!(faults[0].struck() > 0);
            harbour.stop(station, Signal::KILL);
            drop(faults);
            harbour.start(station);
            assert_it_has_everything(&harbour, station);
            harbour.stop(station, Signal::KILL);
        }
    }
}

#[test]
fn a_first_start_that_is_killed_at_any_step_loses_nothing() {
    let disk = FaultyDisk::new();
    for (station, role) in [("brant", "boat"), ("shore", "shore")] {
        // The daemon is ended after two seconds, if it has not come to that step.
        for step in 1.. {
            let mut harbour = old_fleet();
            let kill = disk.fault_at(
                step..=step,
                Calls::CHANGE,
                harbour.path(station).to_str().unwrap(),
                Effect::Kill,
            );
            let (faulty, mut briefly) = (disk.driftnet(), Command::new("timeout"));
            briefly.args(["-s", "KILL", "2"]).arg(faulty.get_program());
            briefly.envs(faulty.get_envs().map(|(name, value)| (name, value.unwrap())));
            harbour.run_with(briefly, &format!("{role} --config {station}/driftnet.toml"));
            harbour.start(station);
            assert_it_has_everything(&harbour, station);
            if kill.struck() == 0 {
                assert!(step > 1);
                break;
            }
        }
    }
}

#[test]
fn what_a_later_release_wrote_is_refused_and_left_as_it_is() {
    let mut harbour = old_fleet();
    for folder in ["auk/data", "shore/data", "backup/data", "fleet/factory"] {
        fs::write(harbour.path(folder).join("format-3"), "").unwrap();
        // A start would clear this away.
        fs::write(harbour.path(folder).join("unfinished.0.draft"), "").unwrap();
    }
    // A later format may have no charter where this program looks for one.
    ["a", "b"]
        .iter()
        .for_each(|copy| fs::remove_file(harbour.path(format!("auk/data/charter.{copy}"))).unwrap());
    let folders = ["auk/data", "auk/second", "shore", "backup", "fleet"];
    let before = folders.map(|folder| snapshot(harbour.path(folder)));
    for line in [
        "boat --config auk/driftnet.toml",
        "recover --config auk/driftnet.toml",
        "guard --config auk/driftnet.toml",
        "shore --config shore/driftnet.toml",
        "backup copy --config shore/driftnet.toml",
        "restore backup --out restored",
        "enrol --fleet fleet --out . fulmar",
    ] {
        harbour.refused(line, &["a later Driftnet wrote it", "format 3"]);
    }
    assert!(folders.map(|folder| snapshot(harbour.path(folder))) == before);

    let mut bundle = fs::read(harbour.path("export.bundle")).unwrap();
    bundle["driftnet bundle ".len()] = b'2';
    fs::write(harbour.path("later.bundle"), bundle).unwrap();
    harbour.start("brant");
    harbour.refused("import later.bundle --config brant/driftnet.toml", &["later Driftnet"]);
}

#[test]
fn a_second_place_of_a_later_format_is_done_without() {
    let mut harbour = old_fleet();
    fs::write(harbour.path("brant/second/format-3"), "").unwrap();
    let before = snapshot(harbour.path("brant/second"));
    harbour.start("brant");
    harbour.only_in("data folder", "import rollback-4.bundle --config brant/driftnet.toml");
    harbour.ok("hold 1h --config brant/driftnet.toml");
    wait_loaded(&harbour, "brant", 2);
    assert!(harbour.status("brant")["second_place_error"].to_string().contains("a later Driftnet"));
    assert!(snapshot(harbour.path("brant/second")) == before);
}

/// Release 0.1.0 enrolled this boat after a rotation of the root key, and put no amendments in its `identity/`.
#[test]
fn a_boat_that_was_enrolled_after_a_rotation_keeps_what_vouches_for_its_licence() {
    let mut harbour = old_fleet();
    harbour.start("eider");
    harbour.wait_until("it keeps the amendments", || harbour.path("eider/chain").exists());
    harbour.stop("eider", Signal::KILL);
    harbour.ok("enrol --fleet fleet --out . fulmar");
    for boat in ["eider", "fulmar"] {
        let _ = fs::remove_dir_all(harbour.path(boat).join("second"));
        fs::remove_dir_all(harbour.path(boat).join("data")).unwrap();
        fs::create_dir(harbour.path(boat).join("data")).unwrap();
        let said = harbour.run(&format!("doctor --no-radio --config {boat}/driftnet.toml")).stdout;
        let said = String::from_utf8_lossy(&said);
        assert!(said.contains(&format!("{boat} has all that it needs")), "{said}");
    }
}
