//! `status`, its JSON, the page and the metrics agree about a rollback, and none takes silence for an answer.

use std::{fs, time::Duration};

use rustix::process::Signal;
use serde_json::json;

use crate::{
    a_withdrawal_counts_as_a_recall::{publish_with_the_new_key, rotate_and_free},
    browser::Browser,
    harbour::Harbour,
    stations_can_be_watched::http,
};

/// A boat that only relays a track speaks in its turn after shore's next list, which alone can take two minutes.
const NEXT_LIST: Duration = Duration::from_secs(110);

fn wait_reported(harbour: &Harbour, boat: usize, version: u32) {
    harbour.wait_until(&format!("shore knows that boat {boat} runs {version}"), || {
        harbour.status("shore")["fleet"]["boats"][boat]["report"]["state"]["running"] == version
    });
}

/// Waits until the JSON names just these boats, and then holds the text and the metrics to the same.
fn assert_unreverted(harbour: &Harbour, version: u32, boats: &[(u16, &str)]) {
    let ids: Vec<_> = boats.iter().map(|(id, _)| id).collect();
    harbour.wait_until(&format!("{boats:?} are unreverted"), || {
        let recall = &harbour.status("shore")["overview"]["recall"];
        recall["version"] == version && recall["not_reverted"] == json!(ids)
    });
    let text = harbour.at_shore("status");
    let line = text.lines().find(|line| line.contains(&format!("not reverted from version {version}")));
    assert_eq!(line.is_some(), !boats.is_empty(), "{text}");
    assert!(boats.iter().all(|(_, name)| line.unwrap().contains(name)), "{text}");
    let gauge = format!("\ndriftnet_fleet_unreverted {}\n", boats.len());
    harbour.wait_until(&gauge, || http(harbour, "shore", "GET /metrics", "", "").contains(&gauge));
}

#[test]
fn a_boat_is_unreverted_until_it_says_otherwise_even_across_a_restart_and_a_newer_release() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.release(2);
    wait_reported(&harbour, 1, 2);
    harbour.stop("brant", Signal::KILL);
    harbour.at_shore("rollback 2");
    assert_unreverted(&harbour, 2, &[(2, "brant (heard ")]);
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    assert_unreverted(&harbour, 2, &[(2, "brant (not heard since shore started)")]);

    harbour.release(3);
    assert!(harbour.at_shore("status").contains("not reverted from version 2"));
    if let Some(page) = Browser::open(&harbour) {
        page.wait_for("#notices", "1 boat has not reverted from version 2");
    }
    harbour.start("brant");
    harbour.wait_until("brant has answered", || !harbour.at_shore("status").contains("not reverted"));
}

#[test]
fn a_boat_that_names_no_model_is_unreverted_if_the_last_that_it_named_is_rolled_back() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    for boat in ["auk", "brant"] {
        harbour.configure(boat, "[detector]\nactivate = 'test ! -e hangs || sleep 100'\nstop = 'sleep 100'");
    }
    let wait_loading = |harbour: &Harbour, boat: usize| {
        harbour.wait_until(&format!("boat {boat} names no model"), || {
            harbour.status("shore")["fleet"]["boats"][boat]["report"]["state"]["running"].is_null()
        });
    };
    harbour.start_all();
    harbour.release(2);
    [0, 1].into_iter().for_each(|boat| wait_reported(&harbour, boat, 2));
    fs::write(harbour.path("brant/hangs"), "").unwrap();
    harbour.at_shore("rollback 2");
    wait_loading(&harbour, 1);
    harbour.stop("brant", Signal::KILL);
    wait_reported(&harbour, 0, 1);

    // Both boats then name no model, but auk has said that it left version 2.
    fs::write(harbour.path("auk/hangs"), "").unwrap();
    harbour.release(3);
    wait_loading(&harbour, 0);
    assert_eq!(harbour.status("shore")["overview"]["unreverted"][0]["boats"], json!([2]));
}

#[test]
fn a_staged_boat_that_fell_silent_before_it_switched_is_unreverted() {
    let mut harbour = Harbour::running(&["auk", "brant", "coot"]);
    harbour.publish(2);
    wait_reported(&harbour, 1, 1);
    harbour.wait_until("brant has told of version 2", || {
        harbour.status("shore")["fleet"]["boats"][1]["report"]["state"]["newest"] == 2
    });
    ["brant", "coot"].iter().for_each(|boat| _ = harbour.stop(boat, Signal::KILL));
    harbour.at_shore("stage 2 --percent 60 --pin auk,brant");
    wait_reported(&harbour, 0, 2);
    harbour.at_shore("rollback 2");
    assert_unreverted(&harbour, 2, &[(2, "brant")]);
}

#[test]
fn an_earlier_recall_hides_no_later_rollback() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    harbour.wait_until("shore alerts", || harbour.at_shore("status").contains("version 2 was recalled"));
    harbour.release(3);
    wait_reported(&harbour, 1, 3);
    harbour.stop("brant", Signal::KILL);
    harbour.at_shore("rollback 3");
    assert_unreverted(&harbour, 3, &[(2, "brant")]);
    assert_eq!(harbour.status("shore")["fleet"]["alerts"], json!([]));
    harbour.start("brant");
    assert_unreverted(&harbour, 3, &[]);
}

#[test]
fn json_gives_a_position_in_degrees() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[position]\nlatitude = 60.5\nlongitude = -5.25");
    harbour.start_all();
    let position = || harbour.status("shore")["fleet"]["boats"][0]["report"]["position"].clone();
    harbour.wait_until("it is reported", || !position().is_null());
    for (key, degrees) in [("latitude", 60.5), ("longitude", -5.25)] {
        assert!((position()[key].as_f64().unwrap() - degrees).abs() < 1e-4, "{}", position());
    }
}

#[test]
fn with_no_activate_what_a_boat_runs_is_unconfirmed() {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    harbour.configure("brant", "[detector]\nactivate = 'true'\nstop = 'true'");
    harbour.start_all();
    for (place, (boat, is_unconfirmed)) in [("auk", true), ("brant", false)].into_iter().enumerate() {
        wait_reported(&harbour, place, 1);
        let table = harbour.at_shore("status --boats");
        let row = table.lines().find(|row| row.starts_with(boat)).unwrap();
        assert_eq!(row.contains("unconfirmed"), is_unconfirmed, "{table}");
        harbour.wait_running(boat, 1);
        assert_eq!(harbour.status(boat)["unconfirmed"], is_unconfirmed);
        let text = harbour.ok(&format!("status --config {boat}/driftnet.toml"));
        assert_eq!(
            [text.contains("unconfirmed"), !text.contains("runs version 1")],
            [is_unconfirmed; 2],
            "{text}"
        );
    }
}

#[test]
fn a_boat_that_the_roster_lacks_raises_an_alert_and_bars_the_all_clear() {
    let mut harbour = Harbour::empty(&["auk", "brant"]);
    harbour.write_model(1);
    harbour.ok("new-fleet fleet --model model1");
    harbour.ok("enrol --fleet fleet --out . auk");
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.ok("enrol --fleet fleet --out . brant");
    ["shore", "auk", "brant"].iter().for_each(|station| harbour.configure(station, ""));
    harbour.start_all();
    harbour.release(2);
    harbour.wait_running("brant", 2);
    harbour.wait_until("shore alerts", || {
        harbour.status("shore")["fleet"]["alerts"] == json!(["unknown_boats"])
    });
    harbour.stop("brant", Signal::KILL);
    harbour.at_shore("rollback 2");
    assert_unreverted(&harbour, 2, &[]);
    assert!(!harbour.at_shore("status").contains("Each boat"));

    harbour.stop("shore", Signal::TERM);
    harbour.copy("fleet/roster", "shore/identity");
    harbour.start("shore");
    assert_unreverted(&harbour, 2, &[(2, "brant")]);
    assert_eq!(harbour.status("shore")["fleet"]["alerts"], json!([]));

    harbour.ok("revoke --fleet fleet brant");
    harbour.at_shore("import fleet/amendments");
    assert_unreverted(&harbour, 2, &[]);
    assert!(harbour.at_shore("status").contains("leaves out the revoked boats: brant"));
}

#[test]
fn a_hold_or_a_log_that_shore_stops_asking_for_is_not_thereby_answered() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.stop("brant", Signal::KILL);
    let brant = || harbour.status("shore")["fleet"]["boats"][1].clone();
    let exit_code =
        |line| harbour.run(&format!("{line} --config shore/driftnet.toml")).status.code().unwrap();
    std::thread::scope(|scope| {
        let replaced = scope.spawn(|| exit_code("hold 6h brant --wait --timeout 100s"));
        harbour.wait_until("it is ordered", || !brant()["hold"].is_null());
        harbour.at_shore("hold 0s brant --timeout 0s");
        assert_eq!(replaced.join().unwrap(), 8);

        harbour.ok("revoke --fleet fleet brant");
        let hold = scope.spawn(|| exit_code("hold 6h brant --wait --timeout 20s"));
        let log = scope.spawn(|| exit_code("logs brant --timeout 100s"));
        harbour.wait_until("both are ordered", || {
            brant()["hold"]["left_s"] != 0 && brant()["log_awaited"] == true
        });
        harbour.at_shore("import fleet/amendments");
        assert_eq!([hold.join().unwrap(), log.join().unwrap()], [4, 8]);
    });
}

#[test]
fn a_boat_stays_unreverted_though_a_rotation_voids_its_stage() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    harbour.at_shore("stage 2 --percent 50 --pin auk");
    harbour.at_shore("export records --records-only");
    harbour.at_shore("stage 2 --percent 100");
    harbour.wait_running("brant", 2);
    harbour.stop("brant", Signal::KILL);
    harbour.at_shore("rollback 2");
    harbour.ok("rotate --fleet fleet --records records release");
    harbour.at_shore("import fleet/amendments --withdraw");
    harbour.stop("shore", Signal::TERM);
    harbour.start("shore");
    assert_unreverted(&harbour, 2, &[(2, "brant")]);
}

#[test]
fn a_restored_shore_shows_no_hold_that_the_boat_says_was_replaced() {
    let mut harbour = Harbour::running(&["auk"]);
    harbour.at_shore("hold 30d auk --wait");
    harbour.at_shore("backup copy");
    harbour.at_shore("hold 0s auk --wait");
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok("restore copy --out shore");
    harbour.start("shore");
    wait_reported(&harbour, 0, 1);
    harbour.wait_until("shore agrees", || harbour.status("shore")["fleet"]["boats"][0]["hold"].is_null());
}

#[test]
fn a_shore_is_no_boat_in_range() {
    let harbour = Harbour::running(&["auk"]);
    for (station, boats) in [("shore", 1), ("auk", 0)] {
        let metrics = || http(&harbour, station, "GET /metrics", "", "");
        harbour.wait_until("they have met", || metrics().contains("\ndriftnet_neighbours 1\n"));
        assert!(metrics().contains(&format!("\ndriftnet_boats_in_range {boats}\n")));
    }
}

/// Brant is given a track's label and loses it again, all while it is off. A version of that track is rolled back.
fn with_a_boat_that_never_ran_a_track() -> Harbour {
    let mut harbour = Harbour::new(&["auk", "brant"]);
    ["shore", "auk"].iter().for_each(|station| harbour.start(station));
    let label = |change: &str| {
        harbour.ok(&format!("label {change} deep --fleet fleet"));
        harbour.at_shore("import fleet/amendments");
    };
    label("auk --add");
    harbour.ok("new-track sonar --fleet fleet --model model1 --only deep");
    harbour.at_shore("import fleet/sonar.track");
    harbour.write_model(2);
    for order in ["publish model2 --key fleet/release.key", "stage 2 --percent 100", "rollback 2"] {
        harbour.at_shore(&format!("{order} --track sonar"));
    }
    ["brant --add", "brant --remove"].into_iter().for_each(label);
    harbour.wait_until("auk has all that", || harbour.status("auk")["neighbours_in_step"] == 1);
    harbour.start("brant");
    harbour.wait_until("brant knows the track", || harbour.status("brant")["tracks"]["sonar"].is_object());
    harbour
}

#[test]
fn a_hold_awaits_no_word_on_a_track_that_the_boat_does_not_run() {
    with_a_boat_that_never_ran_a_track().at_shore("hold 1h brant --wait --timeout 2m");
}

#[test]
fn a_boat_that_never_ran_a_track_is_cleared_of_its_rollback() {
    let harbour = with_a_boat_that_never_ran_a_track();
    harbour.wait_out(NEXT_LIST, "brant is cleared", || {
        !harbour.at_shore("status --track sonar").contains("not reverted")
    });
}

fn replace_shore(harbour: &mut Harbour, command: &str) {
    harbour.stop("shore", Signal::KILL);
    fs::remove_dir_all(harbour.path("shore")).unwrap();
    harbour.ok(&format!("{command} --out shore"));
    harbour.configure("shore", "");
    harbour.start("shore");
    harbour
        .wait_until("it has caught up", || harbour.at_shore("status --audit").contains("since the restore"));
}

#[test]
fn a_new_shore_lists_a_boat_that_lost_its_label_and_clears_one_that_never_had_it() {
    let mut harbour = Harbour::running(&["auk", "coot", "brant"]);
    harbour.ok("label auk,brant --add deep --fleet fleet");
    harbour.ok("new-track sonar --fleet fleet --model model1 --only deep");
    harbour.at_shore("import fleet/sonar.track");
    harbour.write_model(2);
    harbour.at_shore("publish model2 --key fleet/release.key --track sonar");
    harbour.at_shore("stage 2 --percent 100 --track sonar");
    harbour.wait_for("brant", "activated", 2);
    harbour.stop("brant", Signal::KILL);
    harbour.ok("label brant --remove deep --fleet fleet");
    harbour.at_shore("import fleet/amendments");
    harbour.wait_for("auk", "activated", 2);
    replace_shore(&mut harbour, "new-shore --fleet fleet");
    harbour.at_shore("rollback 2 --track sonar");
    let only_brant_is_listed = || {
        let status = harbour.at_shore("status --track sonar");
        status.lines().any(|line| line.contains("1 boat has not reverted") && line.contains("brant"))
    };
    // Coot only relays the track.
    harbour.wait_out(NEXT_LIST, "only brant is listed", only_brant_is_listed);
}

#[test]
fn a_restored_shore_lists_a_boat_on_a_withdrawn_version_that_the_fleet_has_moved_past() {
    let mut harbour = Harbour::running(&["auk", "coot", "brant"]);
    harbour.at_shore("backup copy");
    harbour.release(2);
    harbour.wait_running("brant", 2);
    harbour.stop("brant", Signal::KILL);
    harbour.at_shore("export records --records-only");
    harbour.ok("rotate --fleet fleet --records records release --withdraw 2");
    harbour.at_shore("import fleet/amendments --withdraw");
    publish_with_the_new_key(&harbour, 3);
    harbour.at_shore("stage 3 --percent 100");
    ["auk", "coot"].iter().for_each(|boat| harbour.wait_for(boat, "activated", 3));
    replace_shore(&mut harbour, "restore copy");
    wait_listed(&harbour, &[3]);
}

fn wait_listed(harbour: &Harbour, boats: &[u16]) {
    harbour.wait_until(&format!("only {boats:?} are listed"), || {
        harbour.status("shore")["overview"]["unreverted"][0]["boats"] == json!(boats)
    });
}

#[test]
fn a_boat_on_a_withdrawn_version_stays_listed_whatever_becomes_of_the_next_with_its_number() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.release(2);
    ["auk", "brant"].iter().for_each(|boat| harbour.wait_running(boat, 2));
    harbour.stop("brant", Signal::KILL);
    harbour.at_shore("export records --records-only");
    rotate_and_free(&harbour, "records", &[2]);
    harbour.at_shore("import fleet/amendments --withdraw");
    wait_reported(&harbour, 0, 1);
    publish_with_the_new_key(&harbour, 2);
    harbour.at_shore("stage 2 --percent 50 --pin auk");
    wait_reported(&harbour, 0, 2);
    wait_listed(&harbour, &[2]);
    harbour.stop("shore", Signal::KILL);
    harbour.start("shore");
    wait_listed(&harbour, &[2]);
    harbour.stop("auk", Signal::KILL);
    harbour.at_shore("rollback 2");
    wait_listed(&harbour, &[1, 2]);
}

/// Brant is enrolled after the backup, takes this stage and goes off. Returns the status of a restored shore that rolls it back.
fn status_without_a_later_boat(stage: &str) -> String {
    let mut harbour = Harbour::empty(&["auk", "brant"]);
    harbour.write_model(1);
    harbour.ok("new-fleet fleet --model model1");
    harbour.ok("enrol --fleet fleet --out . auk");
    harbour.ok("new-shore --fleet fleet --out shore");
    harbour.ok("enrol --fleet fleet --out . brant");
    ["shore", "auk", "brant"].iter().for_each(|station| harbour.configure(station, ""));
    harbour.at_shore("backup copy");
    harbour.copy("fleet/roster", "shore/identity");
    harbour.start_all();
    harbour.publish(2);
    harbour.at_shore(stage);
    ["auk", "brant"].iter().for_each(|boat| harbour.wait_running(boat, 2));
    harbour.stop("brant", Signal::KILL);
    // Auk may still hold a report of brant's.
    harbour.stop("auk", Signal::TERM);
    harbour.start("auk");
    replace_shore(&mut harbour, "restore copy");
    harbour.at_shore("rollback 2");
    assert_unreverted(&harbour, 2, &[]);
    harbour.at_shore("status")
}

#[test]
fn a_stage_that_names_a_boat_which_the_roster_lacks_bars_the_all_clear() {
    let status = status_without_a_later_boat("stage 2 --percent 90");
    assert!(!status.contains("Each boat") && status.contains("roster lacks"), "{status}");
}

/// No record names the boat, but the checkpoint counts it.
#[test]
fn so_does_a_stage_for_everyone() {
    assert!(!status_without_a_later_boat("stage 2 --percent 100").contains("Each boat"), "a false all-clear");
}

#[test]
fn a_stage_that_a_rotation_voided_counts_though_another_of_its_share_was_signed() {
    let mut harbour = Harbour::running(&["auk", "brant"]);
    harbour.publish(2);
    harbour.at_shore("export records --records-only");
    harbour.at_shore("rollout 2 --stages 50,100 --gate --exclude auk");
    harbour.wait_running("brant", 2);
    harbour.at_shore("rollout 2 pause");
    harbour.stop("brant", Signal::KILL);
    // Brant's last report would keep it listed, and would have shore sign the paused version's stage again.
    let restart = |harbour: &mut Harbour| {
        ["shore", "auk"].iter().for_each(|station| _ = harbour.stop(station, Signal::TERM));
        ["shore", "auk"].iter().for_each(|station| harbour.start(station));
    };
    restart(&mut harbour);
    harbour.ok("rotate --fleet fleet --records records release");
    harbour.at_shore("import fleet/amendments --withdraw");
    restart(&mut harbour);
    harbour.at_shore("stage 2 --percent 50 --pin auk");
    harbour.at_shore("rollback 2");
    wait_listed(&harbour, &[2]);
}
