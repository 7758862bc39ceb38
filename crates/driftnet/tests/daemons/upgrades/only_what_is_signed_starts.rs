use std::{env::consts::ARCH, fs, process::Command};

use rustix::process::Signal;

use super::{CONFIG, LAUNCHER, PROGRAM, key_of, launcher, program_for, write_executable};
use crate::harbour::{DRIFTNET, Harbour};

const FORGERY: &str = "#!/bin/sh\necho forged >> starts\n";
const X86_64: u16 = 62;
const AARCH64: u16 = 183;

/// The launcher's file, with this program as its only kept slot.
fn keeping(name: &str) -> String {
    format!(r#"{{"kept": [{{"kind": "program", "name": "{name}"}}], "attempts": []}}"#)
}

impl Harbour {
    /// The boat has kept version 2 of the program, and is switched off.
    fn upgraded() -> Self {
        let mut harbour = Self::launched(&["auk"]);
        harbour.publish_script(2, "");
        harbour.stage_on(PROGRAM, 2);
        harbour.wait_on("auk", PROGRAM, 2);
        harbour.stop("auk", Signal::TERM);
        fs::remove_file(harbour.path("auk/starts")).unwrap();
        harbour
    }

    fn refuses_to_publish(&self, track: &str, what: &str, hints: &[&str]) {
        let options =
            format!("--version 2 --track {track} --key {} --config shore/driftnet.toml", key_of(track));
        self.refused(&format!("publish {what} {options}"), hints);
    }
}

#[test]
fn a_slot_that_was_altered_is_passed_over_until_it_is_repaired() {
    let mut harbour = Harbour::upgraded();
    let program = harbour.path(format!("auk/data/current@driftnet/driftnet-{ARCH}"));
    assert!(Command::new("chmod").arg("u+w").arg(&program).status().unwrap().success());
    write_executable(&program, FORGERY);
    // With a sound copy in the second place, the launcher would start that.
    _ = fs::remove_dir_all(harbour.path("auk/second/kept"));
    harbour.start_with("auk", launcher());
    assert_eq!(harbour.read("auk/starts"), "");
    harbour.wait_on("auk", PROGRAM, 2);
    assert_eq!(harbour.read("auk/starts"), "2\n");
}

#[test]
fn a_slot_that_nobody_signed_is_not_started_whatever_the_launchers_file_says() {
    let mut harbour = Harbour::upgradable(&["auk"]);
    let name = "driftnet@2-0123456789abcdef";
    write_executable(&harbour.path(format!("auk/data/versions/{name}/driftnet-{ARCH}")), FORGERY);
    for text in [&keeping(name), "{\"kept\": [\0\0"] {
        fs::write(harbour.path("auk/data/slots.json"), text).unwrap();
        harbour.start_with("auk", launcher());
        assert_eq!(harbour.read("auk/starts"), "");
        harbour.stop("auk", Signal::TERM);
    }
}

#[test]
fn nor_is_a_slot_that_is_signed_but_not_staged() {
    let mut harbour = Harbour::launched(&["auk"]);
    harbour.publish_script(2, "");
    harbour.wait_for("auk", "delivered", 2);
    harbour.wait_for("shore", "built", 2);
    harbour.stop("auk", Signal::TERM);
    // A boat builds no release before its stage, so the folder comes from shore.
    let folders = fs::read_dir(harbour.path("shore/data/versions")).unwrap();
    let mut names = folders.map(|folder| folder.unwrap().file_name().into_string().unwrap());
    let name = names.find(|name| name.starts_with("driftnet@2-") && !name.ends_with(".link")).unwrap();
    harbour.copy(&format!("shore/data/versions/{name}"), "auk/data/versions");
    fs::write(harbour.path("auk/data/slots.json"), keeping(&name)).unwrap();
    harbour.start_with("auk", launcher());
    assert_eq!(harbour.read("auk/starts"), "");
    harbour.refused(&format!("slot {name} --config auk/driftnet.toml"), &["no stage"]);
}

#[test]
fn a_rolled_back_slot_does_not_start_from_an_old_copy_of_the_data_folder() {
    let mut harbour = Harbour::upgraded();
    harbour.copy("auk/data", "old");
    harbour.start_with("auk", launcher());
    let before = fs::read(harbour.path("auk/second/records")).unwrap_or_default();
    harbour.at_shore("rollback 2 --track driftnet");
    harbour.wait_on("auk", PROGRAM, 1);
    harbour.wait_until("the second place has it", || {
        fs::read(harbour.path("auk/second/records")).unwrap() != before
    });
    ["auk", "shore"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));

    fs::rename(harbour.path("auk/data"), harbour.path("new")).unwrap();
    fs::rename(harbour.path("old"), harbour.path("auk/data")).unwrap();
    harbour.start_with("auk", launcher());
    harbour.wait_on("auk", PROGRAM, 1);
    assert_eq!(harbour.read("auk/starts"), "2\n");
}

#[test]
fn a_program_does_not_run_if_the_package_could_not_read_what_it_writes() {
    let mut harbour = Harbour::upgradable(&["auk"]);
    let older = format!(
        r#"#!/bin/sh
[ "$1" = slot ] && {{ {DRIFTNET} "$@" | sed 's/"format":[0-9]*/"format":1/'; exit; }}
DRIFTNET_LAUNCH=$(printf %s "$DRIFTNET_LAUNCH" | sed 's/"format":1/"format":null/') exec {DRIFTNET} "$@"
"#
    );
    write_executable(&harbour.path("older"), older);
    let mut launcher = Command::new(LAUNCHER);
    launcher.arg(harbour.path("older"));
    harbour.start("shore");
    harbour.start_with("auk", launcher);
    harbour.publish_script(2, "");
    harbour.stage_on(PROGRAM, 2);
    harbour.wait_for_shore_to_say(PROGRAM, "auk", "which the package cannot read");
}

#[test]
fn publish_refuses_the_models_key_and_what_it_can_see_is_wrong() {
    let harbour = Harbour::launched(&["auk"]);
    for (text, hint) in [
        ("[radio", "line 1"),
        ("radio.prot = 1", "prot"),
        ("radio.bind = '0.0.0.0:99999'", "radio.bind"),
        ("data = 'elsewhere'", "cannot change `data`"),
        ("[transfer]\nstrategy = 'pull'", "cannot change `transfer.strategy`"),
        ("radio.kind = 'channel'", "cannot change `radio.kind`"),
        ("second = 'elsewhere'", "cannot change `second`"),
        ("\"identity\" = 'elsewhere'", "cannot change `identity`"),
    ] {
        fs::write(harbour.path("overlay.toml"), text).unwrap();
        harbour.refuses_to_publish(CONFIG, "overlay.toml --yes", &[hint]);
    }
    fs::write(harbour.path("overlay.toml"), "radio.share = 7").unwrap();
    harbour.refuses_to_publish(CONFIG, "overlay.toml", &["`share` must be"]);
    harbour.refuses_to_publish(CONFIG, "model1 --yes", &["is one file"]);
    harbour.refuses_to_publish(PROGRAM, "model1 --yes", &["driftnet-x86_64, driftnet-aarch64"]);

    let arm = harbour.path("both/driftnet-aarch64");
    write_executable(&harbour.path("both/driftnet-x86_64"), program_for(X86_64));
    harbour.refuses_to_publish(PROGRAM, "both", &["driftnet-aarch64 is missing"]);
    for (bytes, hint) in [
        (program_for(X86_64), "for another processor"),
        (program_for(AARCH64)[..1000].to_vec(), "cut short"),
        (b"<html>".to_vec(), "not a 64-bit Linux program"),
    ] {
        write_executable(&arm, bytes);
        harbour.refuses_to_publish(PROGRAM, "both", &[hint]);
    }
    fs::remove_file(&arm).unwrap();
    fs::write(&arm, program_for(AARCH64)).unwrap();
    harbour.refuses_to_publish(PROGRAM, "both", &["not executable"]);

    write_executable(&arm, program_for(AARCH64));
    let with_models_key = "publish both --version 2 --track driftnet --key fleet/release.key";
    harbour.refused(&format!("{with_models_key} --config shore/driftnet.toml"), &["release.key"]);
    harbour.publish_on(PROGRAM, 2, "both");
}
