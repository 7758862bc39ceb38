use rustix::process::Signal;

use crate::harbour::Harbour;

const AUK: &str = "--config auk/driftnet.toml";

#[test]
fn a_hold_outlasts_a_restart_yields_to_a_rollback_and_expires() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.release(2);
    harbour.wait_for("auk", "activated", 2);
    harbour.refused(&format!("hold 13h {AUK}"), &["12 hours"]);
    harbour.ok(&format!("hold 1h {AUK}"));
    harbour.stop("auk", Signal::KILL);
    harbour.start("auk");
    assert!(harbour.status("auk")["held_for_s"].as_u64() > Some(3000));

    // It goes on relaying, and builds the new version meanwhile.
    harbour.release(3);
    harbour.wait_running("brant", 3);
    harbour.wait_for("auk", "built", 3);
    harbour.at_shore("rollback 2");
    harbour.wait_running("auk", 1);
    assert_eq!(harbour.count("auk", "activated", 3), 0);

    harbour.ok(&format!("hold 1s {AUK}"));
    harbour.wait_running("auk", 3);
}

#[test]
fn shore_has_nothing_to_hold() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("shore");
    harbour.refused("hold 1h --config shore/driftnet.toml", &["nothing to hold", "pause"]);
}

#[test]
fn a_reboot_ends_a_hold() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.start("auk");
    harbour.ok(&format!("hold 1h {AUK}"));
    harbour.stop("auk", Signal::KILL);
    let this_boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    let note = harbour.read("auk/data/hold").replace(this_boot.trim(), "an earlier boot");
    std::fs::write(harbour.path("auk/data/hold"), note).unwrap();
    harbour.start("auk");
    assert_eq!(harbour.status("auk")["held_for_s"], 0);
}
