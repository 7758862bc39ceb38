use std::{
    fs,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    faulty_disk::{Calls, EIO, FaultyDisk},
    harbour::Harbour,
    several_shores_share_one_log::Coast,
};

const SHORE: &str = "--config shore/driftnet.toml";

fn wait_until_held_off(harbour: &Harbour, boat: &str, version: u32) {
    let state = format!("holding off {version}");
    harbour.wait_until(&state, || {
        harbour.at_shore("status --boats").lines().any(|line| line.starts_with(boat) && line.contains(&state))
    });
}

#[test]
fn a_label_is_held_on_every_track_through_restarts_and_a_rollback_until_the_hold_is_ended() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.ok("label --fleet fleet brant --add survey");
    harbour.ok("new-track sorter --fleet fleet --model model1");
    harbour.at_shore("import fleet/sorter.track");
    harbour.release(2);
    harbour.wait_running("brant", 2);
    assert!(harbour.at_shore("hold 3days --only survey --wait --timeout 2m").contains("All have confirmed"));
    assert!(harbour.at_shore("status --track sorter").contains("more, confirmed: brant."));
    for station in ["shore", "brant"] {
        harbour.stop(station, Signal::KILL);
    }
    harbour.start("brant");
    assert!(harbour.ok("hold 0s --config brant/driftnet.toml").contains("shore's goes on"));
    harbour.start("shore");
    harbour.release(3);
    harbour.wait_running("auk", 3);
    wait_until_held_off(&harbour, "brant", 3);

    harbour.at_shore("rollback 2");
    harbour.wait_running("brant", 1);
    harbour.at_shore("hold 0s brant --track default --timeout 0s");
    harbour.wait_running("brant", 3);
    assert!(harbour.ok("status --track sorter --config brant/driftnet.toml").contains("is held"));
    let audit = harbour.at_shore("status --audit");
    for entry in ["survey` picks on hold for 72.0 h", "ended the hold of brant"] {
        assert!(audit.lines().any(|line| line.contains(entry) && line.contains("tester")), "{audit}");
    }
}

#[test]
fn both_orders_wait_for_a_boat_that_is_away_across_a_restart_of_shore() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    harbour.configure(
        "brant",
        r#"[detector]
        stop = "true"
        activate = "cat words; printf 'no \\033[2J\\033]0;memory\\a\\r\\n' >&2""#,
    );
    fs::write(harbour.path("brant/words"), "before the restart\n").unwrap();
    harbour.start_all();
    harbour
        .wait_until("its log is kept", || harbour.read("brant/data/log-tail").contains("before the restart"));
    harbour.stop("brant", Signal::KILL);
    fs::write(harbour.path("brant/words"), "på sjøen\n").unwrap();

    let ordered = Instant::now();
    assert_eq!(harbour.run(&format!("hold 70s brant --wait --timeout 1s {SHORE}")).status.code(), Some(4));
    let output = harbour.run(&format!("logs brant --timeout 1s {SHORE}"));
    assert!(
        output.status.code() == Some(4) && String::from_utf8_lossy(&output.stdout).contains("goes on asking")
    );
    harbour.release(2);
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    let status = harbour.at_shore("status");
    assert!(status.contains("not confirmed: brant.") && status.contains("Log asked for: brant."), "{status}");

    harbour.start("brant");
    harbour.wait_running("brant", 2);
    assert!(ordered.elapsed() >= Duration::from_secs(68));
    harbour
        .wait_until("the log comes", || harbour.at_shore("status --audit").contains("got the log of 1 boat"));
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    let log = harbour.at_shore("logs brant --saved");
    for words in
        ["hook: before the restart", r"hook: no \u{1b}[2J\u{1b}]0;memory\u{7}\r", r#""event":"started""#]
    {
        assert!(log.contains(words), "{log}");
    }
    assert!(log.lines().skip(1).all(|line| line.starts_with("brant| ") && !line.contains(char::is_control)));
    let logs: Value = serde_json::from_str(&harbour.at_shore("logs --all --json")).unwrap();
    assert!(
        logs["logs"][0]["boat"] == "auk" && logs["logs"][1]["text"].as_str().unwrap().contains("på sjøen")
    );
}

#[test]
fn a_log_that_came_and_was_lost_is_no_success() {
    let (mut harbour, disk) = (Harbour::new(&["auk"]), FaultyDisk::new());
    harbour.start_with("shore", disk.driftnet());
    harbour.start("auk");
    let lost = disk.fault(Calls::READ, "logs/1.json", EIO);
    let output = harbour.run(&format!("logs auk {SHORE}"));
    assert_eq!(output.status.code(), Some(8), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("ask again"), "{output:?}");

    drop(lost);
    assert!(harbour.at_shore("logs auk").contains("auk| "));
}

#[test]
fn a_log_that_cannot_be_saved_is_asked_for_until_it_is() {
    let harbour = Harbour::running(&["auk"]);
    fs::write(harbour.path("shore/data/logs"), "").unwrap();
    let output = harbour.run(&format!("logs auk --timeout 15s {SHORE}"));
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    harbour.wait_until("a save has failed", || harbour.read("shore/log").contains("cannot be kept"));

    fs::remove_file(harbour.path("shore/data/logs")).unwrap();
    harbour.wait_until("the log is saved", || harbour.at_shore("logs auk --saved").contains("auk| "));
}

#[test]
fn an_order_for_no_clear_set_of_boats_is_refused() {
    let harbour = Harbour::running(&["auk"]);
    for (line, hint) in [
        ("hold 1h", "--only LABEL"),
        ("hold 1h auk --all", "in one way"),
        ("hold 1h auk,awk", "no boat is named \"awk\""),
        ("hold 1h --only survey", "no labels"),
        ("hold 31days auk", "30 days at most"),
        ("logs", "in one way"),
        ("logs awk --saved", "no boat is named"),
    ] {
        harbour.refused(&format!("{line} {SHORE}"), &[hint]);
    }
    harbour.refused("logs auk --config auk/driftnet.toml", &["only shore"]);
    assert_eq!(harbour.status("shore")["fleet"]["audit"], json!([]));
}

#[test]
fn both_orders_need_a_release_token_from_afar() {
    let harbour = Harbour::with_api(&["auk"]);
    let (viewer, officer) = (harbour.holder("wall", "view"), harbour.holder("officer", "release"));
    ["hold 1h auk", "logs auk", "logs auk --saved"].iter().for_each(|line| viewer.refused(line, "release"));
    assert_eq!(officer.json("hold 1h auk --wait --timeout 2m")["unconfirmed"], json!([]));
    assert!(officer.ok("logs auk").contains("heard_hold"));

    assert_eq!(officer.curl("POST /v1/hold", r#"{"boats": {}, "length": "1h"}"#).0, 400);
    assert_eq!(officer.curl("POST /v1/hold", r#"{"boats": {"names": ["auk"]}, "length": "0s"}"#).0, 204);
    harbour.wait_until("the hold ends", || harbour.status("auk")["held_for_s"] == 0);
    assert_eq!(officer.curl("POST /v1/logs", r#"{"boats": {"all": true}}"#).0, 204);
    let text = || officer.curl("GET /v1/boats/auk/log", "").1["logs"][0]["text"].take();
    harbour.wait_until("a newer log comes", || text().as_str().unwrap().contains(r#""seconds":0"#));
    assert_eq!(viewer.curl("GET /v1/boats/auk/log", "").0, 403);
    assert_eq!(
        harbour
            .at_shore("status --audit")
            .lines()
            .filter(|it| it.contains("auk") && it.contains("officer"))
            .count(),
        3
    );
}

#[test]
fn either_of_two_shores_takes_both_orders_and_both_have_the_answers() {
    let coast = Coast::running();
    let at = |shore, line: &str| coast.harbour.ok(&format!("{line} --config {shore}/driftnet.toml"));
    for (one, other, length) in [("shore", "shore-west", "5h"), ("shore-west", "shore", "9h")] {
        at(one, &format!("hold {length} auk --wait --timeout 2m"));
        let log = at(one, "logs auk");
        assert!(at(other, "status").contains(&format!("{}.0 h more, confirmed: auk", &length[..1])));
        let (_, lines) = log.split_once('\n').unwrap();
        coast.harbour.wait_until("both have the log", || at(other, "logs auk --saved").ends_with(lines));
    }
}

#[test]
fn a_shore_that_restarts_a_day_fast_ends_no_hold() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.at_shore("hold 6h auk --wait --timeout 2m");
    harbour.stop("shore", Signal::TERM);
    harbour.start_with_clock_ahead("shore", 86_400);
    // The request comes in a list with the new clock.
    harbour.at_shore("logs auk --timeout 2m");
    assert!(harbour.status("auk")["held_for_s"].as_u64() > Some(5 * 3600));
    harbour.wait_until("shore shows it", || {
        harbour.status("shore")["fleet"]["boats"][0]["hold"]["left_s"].as_u64() > Some(5 * 3600)
    });
}
