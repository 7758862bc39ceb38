//! What a command sees of the boats' checkpoint. The decisions are tested in virtual time, in the lab.

use std::fs;

use rustix::process::Signal;

use crate::harbour::Harbour;

const UNHEARD: &str = "no boat has confirmed";

fn with_a_witness() -> Harbour {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.open_api("shore", "");
    harbour.start_all();
    harbour
}

/// Waits until every place has the checkpoint of shore's last order.
fn wait_witnessed(harbour: &Harbour) {
    harbour.wait_until("every place has the checkpoint", || {
        let is_aboard = harbour.status("shore")["fleet"]["no_boat_knows_last_order"] == false;
        let places = ["shore/data", "shore/second", "auk/data", "auk/second"];
        let [first, rest @ ..] = places.map(|place| fs::read(harbour.path(place).join("checkpoint")).ok());
        is_aboard && first.is_some() && rest.iter().all(|it| *it == first)
    });
}

#[test]
fn a_pause_and_a_revocation_warn_if_no_boat_has_heard() {
    let mut harbour = with_a_witness();
    harbour.holder("ana", "admin");
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 100 --gate");
    wait_witnessed(&harbour);
    harbour.stop("auk", Signal::KILL);
    for order in ["rollout 2 pause", "token revoke ana"] {
        assert!(
            harbour.warnings(&format!("{order} --config shore/driftnet.toml")).contains(UNHEARD),
            "{order}"
        );
    }
}

#[test]
fn after_a_start_an_admins_request_waits_for_a_boat() {
    let mut harbour = with_a_witness();
    let ana = harbour.holder("ana", "admin");
    wait_witnessed(&harbour);
    ["auk", "shore"].iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    harbour.start("shore");
    let mut listing = ana.command("token list").stdout(std::process::Stdio::null()).spawn().unwrap();
    (0..10).for_each(|_| assert_eq!(ana.json("status")["fleet"]["recovered"], false));
    assert!(listing.try_wait().unwrap().is_none(), "it was answered with no boat in range");
    harbour.start("auk");
    assert!(listing.wait().unwrap().success());
}

#[test]
fn a_station_that_may_be_behind_says_so_at_a_backup_and_at_a_rotation() {
    let mut harbour = with_a_witness();
    harbour.publish(2);
    wait_witnessed(&harbour);
    harbour.at_shore("export records --records-only");
    assert!(harbour.ok("rotate release --fleet fleet --records records").contains("Do that at shore"));
    let warns = |harbour: &Harbour, station: &str| {
        let line = format!("import fleet/amendments --dry-run --config {station}/driftnet.toml");
        harbour.warnings(&line).contains("cannot tell all that the rotation withdraws")
    };
    assert!(warns(&harbour, "auk") && !warns(&harbour, "shore"));
    assert!(!harbour.warnings("backup current --config shore/driftnet.toml").contains("may lack"));

    ["auk", "shore"].iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    harbour.start("shore");
    assert!(harbour.warnings("backup doubtful --config shore/driftnet.toml").contains("may lack"));
    assert!(warns(&harbour, "shore"));
}
