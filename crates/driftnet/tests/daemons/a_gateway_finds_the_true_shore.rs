//! Neither a gateway's clock nor a certificate that has outlived its shore cuts the gateway off.

use std::{fs, process::Command};

use rustix::process::Signal;

use crate::{
    harbour::{DRIFTNET, Harbour},
    several_shores_share_one_log::etcd_address,
};

const CLOCK_AT_1970: &str = r#"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    return syscall(SYS_clock_gettime, clock == CLOCK_REALTIME ? CLOCK_MONOTONIC : clock, time);
}"#;

/// The gateway auk, and a shore in the folder `ashore` that is on the backhaul and out of radio range.
fn gateway_and_shore(ashore: &str) -> Harbour {
    let harbour = Harbour::empty(&["auk", "shore-old"]);
    harbour.write_model(1);
    harbour.ok("new-fleet fleet --model model1");
    harbour.ok("enrol --fleet fleet --out . auk tern");
    harbour.ok("new-shore --fleet fleet --out shore");
    let [listen, bind, nobody] = [0, 1, 2].map(|place| etcd_address(&harbour, place));
    for station in ["auk", "shore"] {
        harbour.ok(&format!("certify --fleet fleet {station} --out {station}/identity"));
    }
    harbour.copy("shore", "shore-old");
    harbour.configure("auk", &format!("[backhaul]\nshores = ['{listen}']"));
    let radio = format!("kind = 'links'\nbind = '{bind}'\nneighbours = ['{nobody}']");
    harbour.configure_radio(ashore, &format!("{radio}\n[backhaul]\nlisten = '{listen}'"));
    harbour
}

fn wait_for_a_report(harbour: &Harbour, shore: &str) {
    harbour.wait_until("shore has the gateway's report", || {
        !harbour.status(shore)["fleet"]["boats"][0]["report"].is_null()
    });
}

#[test]
fn a_gateway_whose_clock_is_at_1970_hears_a_rollback() {
    let mut harbour = gateway_and_shore("shore");
    fs::write(harbour.path("clock.c"), CLOCK_AT_1970).unwrap();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "clock.c", "-o", "clock.so"]).current_dir(harbour.path(""));
    assert!(cc.status().unwrap().success());
    let mut driftnet = Command::new(DRIFTNET);
    driftnet.env("LD_PRELOAD", harbour.path("clock.so"));
    harbour.start("shore");
    harbour.start_with("auk", driftnet);
    harbour.publish(2);
    harbour.at_shore("rollback 2");
    harbour.wait_for("auk", "heard_rollback", 2);
}

#[test]
fn a_gateway_reports_by_radio_once_the_shore_on_its_backhaul_is_revoked() {
    let mut harbour = gateway_and_shore("shore-old");
    harbour.start("shore-old");
    harbour.start("auk");
    wait_for_a_report(&harbour, "shore-old");
    harbour.ok("export --config auk/driftnet.toml records --records-only");
    harbour.ok("revoke --fleet fleet shore");
    harbour.ok("rotate --fleet fleet --records records rollout");
    harbour.ok("import --config auk/driftnet.toml fleet/amendments");
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.configure("shore", "");

    // A start empties shore's table of reports, and makes a boat report.
    ["auk", "shore-old"].into_iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
    ["shore-old", "auk"].into_iter().for_each(|station| harbour.start(station));
    harbour
        .wait_until("the gateway is back", || harbour.status("shore-old")["fleet"]["gateways"][0] == "auk");
    harbour.start("shore");
    wait_for_a_report(&harbour, "shore");
    assert!(
        harbour.status("shore-old")["fleet"]["boats"][0]["report"].is_null(),
        "the revoked shore has a report"
    );
}

#[test]
fn and_goes_on_reporting_by_the_backhaul_if_only_a_boat_is() {
    let mut harbour = gateway_and_shore("shore");
    harbour.start("shore");
    harbour.ok("revoke --fleet fleet tern");
    harbour.at_shore("import fleet/amendments");
    harbour.start("auk");
    harbour.wait_until("the gateway knows of it", || !harbour.events("auk", "heard_amendment").is_empty());
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    wait_for_a_report(&harbour, "shore");
}
