use std::{fs, io, os::unix::fs::MetadataExt, process::Command};

use driftnet::BundleReader;
use rustix::process::Signal;

use crate::harbour::{DRIFTNET, Harbour};

const SHORE: &str = "--config shore/driftnet.toml";

#[test]
fn a_wrong_config_names_its_line() {
    let mut harbour = Harbour::new(&["auk"]);
    let boat = "boat --config auk/driftnet.toml";
    harbour.configure("auk", "rat = '2Mbps'");
    harbour.refused(boat, &["line 8", "unknown field `rat`"]);
    harbour.configure("auk", "[detector]\ncheck = []");
    harbour.refused(boat, &["line 9", "a list of strings"]);
    harbour.configure_radio("auk", "kind = 'channel'");
    harbour.refused(boat, &["set `interface`"]);
    harbour.configure_radio("auk", "kind = 'channel'\ninterface = 'no-such-radio'");
    harbour.refused("doctor --config auk/driftnet.toml", &[]);
    harbour.start("auk");
    let alert = harbour.events("auk", "no_radio")[0]["error"].to_string();
    assert!(alert.contains("no-such-radio") && alert.contains("ip link"), "{alert}");
    harbour.configure_radio("shore", "kind = 'channel'\ninterface = 'no-such-radio'");
    harbour.refused("shore --config shore/driftnet.toml", &["no-such-radio", "ip link"]);
    harbour.refused("boat --config nowhere.toml", &["nowhere.toml", "--config"]);
}

#[test]
fn a_blank_command_is_no_route_for_alerts() {
    let harbour = Harbour::new(&["auk"]);
    for blank in ["", "  "] {
        harbour.configure("shore", &format!("[notify]\ncommand = '{blank}'"));
        harbour.refused(&format!("test-notify {SHORE}"), &["the command is blank"]);
    }
}

#[test]
fn a_wrong_or_missing_key_signs_nothing() {
    let harbour = Harbour::running(&["auk"]);
    harbour.ok("new-fleet other --model model1");
    harbour.write_model(2);
    let publish = format!("publish model2 --version 2 {SHORE} --key");
    harbour.refused(&format!("{publish} nowhere.key"), &["nowhere.key", "release.key is needed"]);
    harbour.refused(&format!("{publish} fleet/rollout.key"), &["this is a rollout key"]);
    harbour.refused(&format!("{publish} fleet/roster"), &["not a Driftnet key"]);
    harbour.refused(&format!("{publish} other/release.key"), &["another fleet's"]);
    harbour.publish(2);
    harbour.refused("rollback 2 --config auk/driftnet.toml", &["--key"]);
    harbour.refused(&format!("rollback 2 {SHORE} --key other/rollout.key"), &["another fleet's"]);
}

#[test]
fn a_station_does_not_start_in_the_wrong_role_or_without_its_keys() {
    let harbour = Harbour::new(&["auk"]);
    harbour.refused("shore --config auk/driftnet.toml", &["rollout.key is needed"]);
    harbour.refused(&format!("boat {SHORE}"), &["driftnet enrol"]);
    fs::remove_file(harbour.path("auk/identity/frame.key")).unwrap();
    harbour.refused("boat --config auk/driftnet.toml", &["frame.key is needed"]);
}

#[test]
fn versions_rise_and_build_only_on_live_ones() {
    let harbour = Harbour::running(&["auk"]);
    harbour.publish(3);
    let publish = format!("publish model3 --key fleet/release.key {SHORE}");
    for version in 1..=2 {
        harbour.refused(&format!("{publish} --version {version}"), &["3"]);
    }
    // Publishing the same bytes under the same number again is no error.
    harbour.write_model_with_head(3, 1000);
    for version in 1..=3 {
        harbour.refused(&format!("{publish} --version {version}"), &["3"]);
    }
    harbour.refused(&format!("{publish} --version 4 --base 2"), &["version 2"]);
    harbour.at_shore("rollback 3");
    harbour.refused(&format!("{publish} --version 4 --base 3"), &["rolled back"]);
    harbour.refused(&format!("stage 3 --percent 100 {SHORE}"), &["rolled back"]);
    harbour.refused(&format!("rollback 1 {SHORE}"), &["factory"]);
    harbour.refused(&format!("publish nowhere --version 4 --key fleet/release.key {SHORE}"), &["nowhere"]);

    harbour.publish(4);
    for percent in ["0", "101", "NaN"] {
        harbour.refused(&format!("stage 4 --percent {percent} {SHORE}"), &["100"]);
    }
    harbour.refused("stage 4 --percent 100 --config auk/driftnet.toml", &["only shore"]);
    harbour.at_shore("stage 4 --percent 100");
    harbour.wait_running("auk", 4);
}

#[test]
fn a_damaged_foreign_or_outdated_bundle_is_refused() {
    let harbour = Harbour::running(&["auk"]);
    harbour.write_model(2);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --out bundle");
    let mut damaged = fs::read(harbour.path("bundle")).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(harbour.path("damaged"), &damaged).unwrap();
    fs::write(harbour.path("short"), &damaged[..1000]).unwrap();
    harbour.refused(&format!("import damaged {SHORE}"), &["damaged"]);
    harbour.refused(&format!("import short {SHORE}"), &["cut short"]);
    harbour.refused(&format!("import fleet/roster {SHORE}"), &["publish --out"]);
    let foreign = format!("import {} {SHORE}", harbour.path("bundle").display());
    Harbour::running(&["brant"]).refused(&foreign, &["not signed by this fleet's release key"]);

    harbour.at_shore("publish model1 --version 2 --key fleet/release.key");
    harbour.refused(&format!("import bundle {SHORE}"), &["version 2"]);
}

#[test]
fn a_folder_has_one_daemon_and_commands_say_when_it_has_none() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.refused(&format!("status {SHORE}"), &["not running, or is still starting", "driftnet shore"]);
    harbour.start_all();
    harbour.refused(&format!("shore {SHORE}"), &["already running"]);
    harbour.refused("recover --config auk/driftnet.toml", &["already running"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.stop("shore", Signal::KILL);
    harbour.refused(&format!("rollback 2 {SHORE}"), &["not running"]);
}

#[test]
fn keys_are_private_and_never_overwritten() {
    let harbour = Harbour::new(&["auk"]);
    let keys = ["fleet/root.key", "fleet/frame.key", "auk/identity/boat.key", "shore/identity/rollout.key"];
    let before = keys.map(|key| harbour.read(key));
    harbour.refused("new-fleet fleet --model model1", &["exists"]);
    harbour.refused("new-shore --fleet fleet --out shore", &["exists"]);
    harbour.refused("enrol --fleet fleet --out elsewhere brant auk", &["auk", "already"]);
    harbour.refused("enrol --fleet fleet --out . brant fleet", &["exists"]);
    harbour.refused("enrol --fleet fleet --out . ../brant", &["letters"]);
    harbour.ok("enrol --fleet fleet --out . brant");
    assert_eq!(keys.map(|key| harbour.read(key)), before);
    assert!(keys.iter().all(|key| fs::metadata(harbour.path(key)).unwrap().mode() & 0o777 == 0o600));
}

#[test]
fn an_exit_code_is_true_though_nobody_reads_stderr() {
    let harbour = Harbour::running(&["auk"]);
    harbour.write_model(2);
    let lines = [
        ("publish model2 --version 2 --key fleet/release.key", 0),
        ("rollout 2 --wait --timeout 1s", 4),
        ("rollback 2 --out bundle", 0),
        ("rollback 77", 1),
    ];
    for (line, code) in lines {
        let (mut driftnet, (reader, writer)) = (Command::new(DRIFTNET), io::pipe().unwrap());
        drop(reader);
        driftnet.stderr(writer);
        assert_eq!(
            harbour.run_with(driftnet, &format!("{line} {SHORE}")).status.code(),
            Some(code),
            "`{line}`"
        );
    }
}

#[test]
fn a_bundle_that_ends_in_zeros_is_refused_wherever_they_begin() {
    let harbour = Harbour::running(&["auk"]);
    harbour.publish(2);
    harbour.at_shore("rollback 2");
    harbour.at_shore("export whole --records-only");
    let whole = fs::read(harbour.path("whole")).unwrap();
    let read = |bytes: &[u8]| BundleReader::new(bytes, None).and_then(|bundle| bundle.merge_into(None));
    for sound in 0..=whole.len() {
        let mut torn = whole.clone();
        torn[sound..].fill(0);
        assert_eq!(read(&torn).is_ok(), torn == whole, "zeros from byte {sound}");
    }
}

#[test]
fn a_list_of_names_saved_on_windows_enrols_the_same_boats() {
    let harbour = Harbour::new(&["auk"]);
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", r#""$0" "$@" $(printf 'brant\r\ntern\r\n')"#, crate::harbour::DRIFTNET]);
    assert!(harbour.run_with(shell, "enrol --fleet fleet --out .").status.success());
    assert!(harbour.path("brant").is_dir() && harbour.path("tern").is_dir());
}
