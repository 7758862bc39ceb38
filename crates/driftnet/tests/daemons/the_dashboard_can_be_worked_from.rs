//! An operator can act on the dashboard, in a real browser at a laptop's size.

use std::{
    fs,
    process::{Command, Stdio},
};

use driftnet_release::{BoatId, Version};
use driftnet_shore::Alert;
use rustix::process::Signal;

use crate::{
    browser::Browser,
    harbour::{DRIFTNET, Harbour},
    the_dashboard_tells_the_truth::scoring,
};

#[test]
fn the_red_button_rolls_back_the_version_that_the_alert_names() {
    let harbour = Harbour::running(&["auk", "brant", "coot"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.release(2);
    harbour.publish(3);
    harbour.at_shore("stage 3 --percent 30");
    page.pretend(|fleet| fleet.alerts.push(Alert::OlderInDoubt(Version(2))));
    assert!(page.text("#notices").contains("version 2, which boats still run, may be sick"));
    assert_eq!(page.text("#orders button.trouble"), "Roll back 2");
    assert!(page.text("#orders").contains("Roll back 3"));
    page.press("#orders button", "Roll back 2");
    page.press("dialog button", "Roll back 2");
    harbour.wait_for("auk", "heard_rollback", 2);
}

#[test]
fn a_page_that_outlives_shore_gives_its_age_and_offers_no_order_that_cannot_work() {
    let mut harbour = Harbour::new(&["auk"]);
    let address = harbour.address("shore").to_string();
    let config = harbour.read("shore/driftnet.toml").replace("127.0.0.1:0", &address);
    fs::write(harbour.path("shore/driftnet.toml"), config).unwrap();
    harbour.start_all();
    harbour.release(2);
    let Some(page) = Browser::open(&harbour) else { return };
    page.press("#orders button", "Roll back 2");

    harbour.signal("shore", Signal::KILL);
    page.wait_for("#link", "Shore does not answer. This picture is");
    let first = page.text("#link");
    harbour.wait_until("the picture grows older", || page.text("#link") != first);
    assert_eq!([page.text("#orders button"), page.text("dialog")], ["", ""]);

    // The page borrows the harbour, which therefore cannot start shore itself.
    let mut shore = Command::new(DRIFTNET);
    let mut shore = harbour
        .group
        .spawn(shore.arg("shore").current_dir(harbour.path("shore")).stderr(Stdio::null()))
        .unwrap();
    page.wait_for("#link", "View only");
    assert!(page.text("#orders").contains("Shore has restarted") && page.text("#orders button").is_empty());
    page.run(&format!("location.href = {:?}", harbour.at_shore("dashboard").trim()));
    page.wait_for("#orders button", "Roll back 2");
    shore.kill().unwrap();
    shore.wait().unwrap();
}

#[test]
fn a_refusal_does_not_look_like_done() {
    let harbour = Harbour::running(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100");
    page.press("#orders button", "Pause");
    page.press("dialog button", "Pause");
    page.wait_for("#outcomes .newest", "Pause: Done");
    page.pretend(|_| ());
    harbour.at_shore("rollback 2");
    harbour.wait_until("the rollout has ended", || harbour.status("shore")["fleet"]["rollout"].is_null());
    page.press("#orders button", "Resume");
    page.press("dialog button", "Resume");
    page.wait_for("#outcomes .trouble", "Resume: Refused, and nothing has changed");
    let colours =
        "new Set([...document.querySelectorAll('#outcomes p')].map((it) => getComputedStyle(it).color))";
    assert_eq!(page.run(&format!("{colours}.size")), 2);
}

#[test]
fn after_a_recall_the_health_panel_shows_the_present() {
    let harbour = scoring(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.at_shore("rollout 2 --stages 100 --soak 5s --wait");
    harbour.at_shore("rollback 2");
    page.wait_for("#recall", "Version 2");
    page.wait_for("#health", "On version 1");
    page.pretend(|fleet| {
        for boat in &mut fleet.boats {
            let report = boat.report.as_mut().unwrap();
            (report.state.running, report.health.score) =
                (Some(Version(1)), Some(driftnet_release::Score::new(0.5)));
            boat.unhealthy = true;
        }
    });
    let health = page.text("#health");
    assert!(health.contains("0.500") && health.contains("2 of 2 unhealthy"), "{health}");
}

#[test]
fn publishing_moves_no_count_off_the_version_that_rolls_out() {
    let harbour = Harbour::running(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100");
    page.wait_for("#totals", "1 run version 2");
    harbour.publish(3);
    page.wait_for("#delivery", "Delivery of version 3");
    assert!(
        page.text("#totals").contains("1 run version 2") && page.text("#legend").contains("1 on version 2")
    );
    assert!(page.text("#headline").contains("Version 2"));
}

#[test]
fn the_boats_that_matter_are_named_and_can_be_searched_for() {
    let harbour = scoring(&["auk", "brant", "coot"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.at_shore("stage 2 --percent 100");
    harbour.at_shore("rollout 2 --stages 100");
    page.wait_for("#totals", "3 run version 2");
    page.wait_for("#headline", "Soaking");
    page.pretend(|fleet| {
        // A boat that keeps restarting is unhealthy, though its score has not fallen.
        fleet.boats[0].unhealthy = true;
        let evidence = &mut fleet.trial.as_mut().unwrap().finding.as_mut().unwrap().evidence;
        (evidence.unhealthy, evidence.awaited) = (vec![BoatId(1)], vec![BoatId(3)]);
    });
    let health = page.text("#health");
    assert!(health.contains("Unhealthy: auk.") && health.contains("Waiting for: coot."), "{health}");
    for (search, found) in
        [("Unhealthy", "auk"), ("brant,", "brant"), ("auk, ,awaited", "auk,coot"), (",", "auk,brant,coot")]
    {
        page.type_into("#boats input", search);
        assert_eq!(page.text("tbody td:first-child"), found, "{search}");
    }
}

#[test]
fn a_recall_with_a_long_note_and_failed_boats_leaves_room_for_the_table() {
    let boats = ["auk", "brant", "coot", "diver", "eider"];
    let mut harbour = Harbour::new(&boats);
    let check = "check = 'test $DRIFTNET_VERSION = 1 || { echo the model has an operator that this runtime lacks; false; }'";
    boats.iter().for_each(|boat| harbour.configure(boat, &format!("[detector]\n{check}")));
    harbour.start_all();
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.write_model(2);
    let note = "retrained-".repeat(49);
    harbour.at_shore(&format!(
        "publish model2 --version 2 --key fleet/release.key --note {note} --label <i>x</i>"
    ));
    harbour.at_shore("stage 2 --percent 100");
    page.wait_for("#troubles", "this runtime lacks");
    harbour.at_shore("rollback 2");
    page.wait_for("#recall", "<i>x</i>");
    page.pretend(|fleet| {
        let reports = fleet.boats.iter_mut().filter_map(|boat| boat.report.as_mut());
        reports.for_each(|report| report.diagnosis.disk = Some(driftnet_release::DiskTrouble::Full));
    });
    let fits = "{ const [table, panel] = ['#boats .scroll', '#boats'].map((it) => document.querySelector(it).getBoundingClientRect()); \
                table.height >= 200 && table.bottom <= panel.bottom && document.documentElement.scrollWidth <= 1280 }";
    assert_eq!(page.run(fits), true);
}

#[test]
fn resuming_a_gated_rollout_promises_no_stage_and_its_end_is_told() {
    let harbour = scoring(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.at_shore("rollout 2 --stages 50,100 --soak 5s --gate");
    page.wait_for("#headline", "Healthy");
    harbour.at_shore("rollout 2 pause");
    page.press("#orders button", "Resume");
    assert!(page.text("dialog").contains("the stage of 100% still waits for you"), "{}", page.text("dialog"));
    page.press("dialog button", "Resume");
    page.wait_for("#outcomes", "Resume: Done");
    harbour.at_shore("rollout 2 promote");
    page.wait_for("#headline .pill", "Complete");
    assert!(harbour.at_shore("status").contains("The rollout of version 2 is complete"));
}

#[test]
fn the_fleet_is_not_back_on_a_version_that_few_boats_run() {
    let harbour = Harbour::running(&["auk", "brant", "coot"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.release(2);
    page.wait_for("#totals", "3 run version 2");
    for version in [3, 4] {
        harbour.publish(version);
        harbour.at_shore(&format!("stage {version} --percent 30 --pin auk"));
        harbour.wait_running("auk", version);
    }
    harbour.at_shore("rollback 4");
    page.wait_for("#recall", "Version 4");
    page.wait_for("#totals", "1 run version 3");
    assert!(page.text("#totals").contains("2 run version 2") && !page.text("#headline").contains("Back on"));
}

#[test]
fn an_order_can_be_given_by_keyboard_under_a_name_with_a_full_stop() {
    let harbour = Harbour::running(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100");
    page.wait_for("#orders", "Pause");
    page.run("document.querySelector('#orders button').focus()");
    page.press_enter();
    page.type_into("#operator", "J. Smith");
    page.press_enter();
    page.wait_for("#audit", "Rollout paused (J. Smith, on the dashboard)");
    assert_eq!(page.run("document.activeElement.textContent"), "Resume");
}

#[test]
fn the_version_that_boats_went_back_to_has_a_plain_button() {
    let harbour = Harbour::running(&["auk"]);
    let Some(page) = Browser::open(&harbour) else { return };
    [2, 3].into_iter().for_each(|version| harbour.release(version));
    harbour.at_shore("rollback 3");
    page.wait_for("#headline", "Back on version 2");
    assert_eq!([page.text("#orders button"), page.text("#orders button.trouble")], ["Roll back 2", ""]);
    page.press("#orders button", "Roll back 2");
    page.press("dialog button", "Roll back 2");
    harbour.wait_for("auk", "heard_rollback", 2);
}

#[test]
fn an_order_needs_a_name_and_its_outcome_is_dated_and_goes_with_its_rollout() {
    let harbour = Harbour::running(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100");
    page.press("#orders button", "Pause");
    page.type_into("#operator", "  ");
    page.press_enter();
    assert!(page.text("dialog").contains("Pause the rollout") && page.text("#outcomes").is_empty());
    page.type_into("#operator", "`x`");
    page.press_enter();
    page.wait_for("#outcomes", ", version 2. Pause: Done");
    page.wait_for("#audit", "Rollout paused (`x`, on the dashboard)");

    harbour.publish(3);
    harbour.at_shore("rollout 3 --stages 50,100");
    page.wait_for("#headline", "Version 3");
    page.run("{ const now = Date.now; Date.now = () => now() + 60_000; }");
    harbour.wait_until("the outcome has gone", || page.text("#outcomes").is_empty());
}

#[test]
fn a_long_name_and_a_command_can_be_read() {
    let harbour = Harbour::running(&["northern-fulmar-of-the-minch-12"]);
    let Some(page) = Browser::open(&harbour) else { return };
    page.wait_for("tbody", "Runs 1");
    let fits = "((it) => it.scrollWidth <= it.clientWidth)(document.querySelector('td'))";
    assert_eq!(page.run(fits), true);
    page.pretend(|fleet| fleet.alerts.push(Alert::TokensSuspended));
    assert_eq!(page.text("#notices code"), "driftnet token list,driftnet token confirm");
    assert!(!page.text("body").contains('`'));
}
