//! The order that pauses deliveries, caps them or gives them all the air: by a command, the API and the dashboard.

use std::thread;

use rustix::process::Signal;

use crate::{api::HOST_NAME, browser::Browser, harbour::Harbour};

#[test]
fn a_pause_outlasts_restarts_until_it_is_ended_and_only_an_admin_takes_all_the_air() {
    let mut harbour = Harbour::with_api(&["auk"]);
    let said = harbour.at_shore("deliveries pause 2h --wait --timeout 2m");
    assert!(said.contains("Deliveries are paused") && said.contains("All boats have confirmed"), "{said}");
    harbour.release(2);
    harbour.wait_for("auk", "heard_stage", 2);
    for station in ["shore", "auk"] {
        harbour.stop(station, Signal::TERM);
    }
    harbour.start("auk");
    let aboard = harbour.status("auk");
    assert!(
        aboard["air_order"]["allowance"] == "paused" && aboard["releases"][0]["held_bytes"] == 0,
        "{aboard}"
    );
    harbour.start("shore");
    assert!(harbour.at_shore("status").contains("Deliveries are paused"));

    let (ci, admin) = (harbour.holder("ci", "release"), harbour.holder("ana", "admin"));
    for (body, status) in [
        (r#"{"order": "all-air", "length": "5m"}"#, 403),
        (r#"{"order": "cap", "length": "5m"}"#, 400),
        (r#"{"order": "pause", "length": "25h"}"#, 409),
        (r#"{"order": "cap", "percent": 40, "length": "1h"}"#, 204),
    ] {
        assert_eq!(ci.curl("POST /v1/deliveries", body).0, status, "{body}");
    }
    harbour.wait_running("auk", 2);
    let output = admin.run("deliveries all-air 1h --timeout 0s");
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("vessel control"));
    assert!(ci.ok("deliveries resume --wait --timeout 2m").contains("resumed as usual"));
    let audit = harbour.at_shore("status --audit");
    for entry in
        ["capped deliveries at 40% of the air for 60 min (token ci)", "all the air for 60 min (token ana)"]
    {
        assert!(audit.contains(entry), "{audit}");
    }
}

#[test]
fn the_dashboard_gives_the_order_once_it_is_confirmed() {
    let harbour = Harbour::with_api(&["auk"]);
    let link = format!("https://{HOST_NAME}/#{}", harbour.holder("ana", "release").token);
    let Some(page) = Browser::open_at(&harbour, &link) else { return };
    page.wait_for("#air button", "Order");
    page.press("#air button", "Order");
    page.wait_for("dialog h2", "Pause deliveries for an hour?");
    page.press("dialog button", "Pause deliveries");
    page.wait_for("#notices", "Deliveries are paused");
    page.wait_for("#audit", "Paused deliveries for 60 min (token ana)");
}

#[test]
fn a_wait_ends_with_8_if_another_order_of_the_same_kind_replaces_its_own() {
    let mut harbour = Harbour::with_api(&["auk"]);
    let ana = harbour.holder("ana", "release");
    harbour.stop("auk", Signal::TERM);
    let waiting = thread::spawn(move || ana.run("deliveries pause 6h --wait --timeout 2m"));
    harbour.wait_until("shore has the first order", || {
        harbour.status("shore")["fleet"]["air_order"].is_object()
    });
    harbour.at_shore("deliveries pause 10m --timeout 0s");
    harbour.start("auk");
    let output = waiting.join().unwrap();
    assert!(
        output.status.code() == Some(8) && String::from_utf8_lossy(&output.stderr).contains("replaced"),
        "{output:?}"
    );
}
