//! What the page shows is so, and an order from it is for what it showed.

use std::{fs, thread, time::Duration};

use driftnet_shore::{Doubt, FleetView, Verdict};
use rustix::process::Signal;

use crate::{browser::Browser, harbour::Harbour};

/// Each boat scores 0.5 once there is a file `bad`.
pub fn scoring(boats: &[&str]) -> Harbour {
    let mut harbour = Harbour::new(boats);
    let health = "health = 'if test -e ../bad; then echo 0.5; else echo 0.9; fi'\nhealth_every = '1s'";
    boats.iter().for_each(|boat| harbour.configure(boat, &format!("[detector]\n{health}")));
    harbour.start_all();
    harbour.publish(2);
    harbour
}

fn put_in_doubt(fleet: &mut FleetView) {
    let finding = fleet.trial.as_mut().unwrap().finding.as_mut().unwrap();
    (finding.verdict, finding.alert) = (Verdict::NotEnoughEvidence(Doubt::Soaking), true);
}

/// The page goes on showing what it has, as if its next look were still to come.
const FREEZE: &str = "window.ask = fetch; window.fetch = (to, how) => to === 'v1/order' ? ask(to, how) : new Promise(() => {})";

fn staged_percent(harbour: &Harbour, version: u32) -> f64 {
    let status = harbour.status("shore");
    let release = status["releases"].as_array().unwrap().iter().find(|it| it["version"] == version);
    release.unwrap()["staged_percent"].as_f64().unwrap()
}

#[test]
fn a_question_is_taken_back_when_its_verdict_changes() {
    let harbour = scoring(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.at_shore("rollout 2 --stages 50,100 --soak 5s --gate --pin auk");
    page.wait_for("#headline", "Healthy");
    page.press("#orders button", "Promote to 100%");
    assert!(page.text("dialog").contains("Just now that is: healthy"));
    fs::write(harbour.path("bad"), "").unwrap();
    page.wait_for("#outcomes", "Promote to 100%: Not sent");
    assert_eq!(page.text("dialog"), "");
}

#[test]
fn shore_refuses_a_promotion_whose_rollout_was_replaced() {
    let harbour = scoring(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.at_shore("rollout 2 --stages 50,100 --gate");
    page.wait_for("#headline", "Soaking");
    page.run(FREEZE);
    page.press("#orders button", "Promote to 100%");
    harbour.publish(3);
    harbour.at_shore("rollout 3 --stages 50,100 --gate");
    page.press("dialog button", "Promote to 100%");
    harbour.wait_until("it is answered", || !page.text("#outcomes").contains("Waiting for shore"));
    assert_eq!(staged_percent(&harbour, 2), 50.0, "{}", page.text("#outcomes"));
}

#[test]
fn no_cancel_is_offered_once_an_order_is_sent() {
    let harbour = scoring(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.at_shore("rollout 2 --stages 50,100 --gate");
    page.wait_for("#headline", "Soaking");
    page.press("#orders button", "Promote to 100%");
    let sent = "document.querySelector('#confirm').click(); document.querySelector('dialog').open";
    assert_eq!(page.run(sent), false);
    page.wait_for("#outcomes", "Promote to 100%: Done");
    assert_eq!(staged_percent(&harbour, 2), 100.0);
}

#[test]
fn a_rollout_keeps_its_button_when_an_unstaged_release_is_rolled_back() {
    let harbour = scoring(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.at_shore("rollout 2 --stages 50,100");
    harbour.publish(3);
    harbour.at_shore("rollback 3");
    page.wait_for("#audit", "Rolled back");
    assert!(page.text("#orders").contains("Roll back 2") && !page.text("#headline").contains("Back on"));
}

#[test]
fn the_fleet_goes_back_to_a_version_that_it_ran() {
    let harbour = Harbour::running(&["auk"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.release(2);
    harbour.publish(3);
    harbour.release(4);
    harbour.at_shore("rollback 4");
    page.wait_for("#headline", "Back on version");
    assert!(page.text("#headline").contains("Back on version 2"), "{}", page.text("#headline"));
}

#[test]
fn a_version_that_is_first_staged_after_a_recall_is_no_fallback() {
    let harbour = Harbour::running(&["auk"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.publish(2);
    harbour.release(3);
    harbour.at_shore("rollback 3");
    harbour.at_shore("stage 2 --percent 100");
    page.wait_for("#headline", "ersion 2");
    assert!(!page.text("#headline").contains("Back on"), "Z9: no boat had run it");
    assert!(page.text("#orders").contains("Roll back 2"));
}

#[test]
fn publishing_hides_no_alert() {
    let harbour = scoring(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.at_shore("rollout 2 --stages 100 --soak 10s --wait");
    harbour.publish(3);
    page.wait_for("#headline", "Version 3");
    // As shore gives it when every boat has fallen. The verdict has tests of its own.
    page.pretend(put_in_doubt);
    page.wait_for("#headline", "Needs you");
}

#[test]
fn a_shore_with_no_verdict_does_not_say_that_no_boat_runs_it() {
    let harbour = Harbour::running(&["auk"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.release(2);
    // As a shore that stands by gives it.
    page.pretend(|fleet| fleet.trial.as_mut().unwrap().finding = None);
    page.wait_for("#stages", "100%");
    assert!(!page.text("#headline").contains("No boat runs it"), "{}", page.text("#headline"));
}

#[test]
fn a_large_fleets_totals_are_fetched_more_often_than_its_rows() {
    let harbour = scoring(&["auk"]);
    let Some(page) = Browser::open(&harbour) else { return };
    page.run(
        "window.ask = fetch; window.asked = []; window.fetch = async (to, how) => {
            const reply = await ask(to, how), picture = await reply.json();
            asked.push([to, 'boats' in picture]);
            picture.boats &&= Array.from({ length: 20000 }, (_, n) =>
                ({ ...picture.boats[0], id: n + 1, name: `boat${n}`, keywords: `boat${n}`, hops: 1, neighbours: [n >> 1] }));
            return Response.json(picture, { headers: reply.headers });
        }",
    );
    harbour.wait_until("it has asked twice", || page.run("asked.length > 1") == true);
    assert_eq!(page.run("asked.slice(0, 2).join()"), "v1/fleet,true,v1/overview,false");
    page.type_into("#boats input", "boat19999");
    page.wait_for("#matches", "1 of 20,000");
    harbour.publish(3);
    page.wait_for("#audit", "v3");
}

/// Every station hears every other. A boat refuses a release if its folder has a file `refuses`.
fn all_in_range(boats: &[&str]) -> Harbour {
    let mut harbour = Harbour::new(boats);
    let all = [&["shore"], boats].concat();
    for &station in &all {
        let others = all.iter().filter(|it| **it != station).map(|it| harbour.address(it).to_string());
        let (own, others) = (harbour.address(station), Vec::from_iter(others));
        let detector = if station == "shore" {
            ""
        } else {
            "[detector]\ncheck = 'test ! -e refuses'\nhealth = 'echo 0.95'\nhealth_every = '1s'"
        };
        harbour.configure_radio(
            station,
            &format!("kind = 'links'\nbind = '{own}'\nneighbours = {others:?}\n{detector}"),
        );
    }
    harbour.start_all();
    // A boat misses only a neighbour that it has heard for ten seconds.
    thread::sleep(Duration::from_secs(25));
    harbour
}

#[test]
fn a_staged_boat_that_falls_silent_is_called_silent() {
    let harbour = all_in_range(&["auk", "brant", "coot"]);
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 30,100 --soak 30s --gate --pin coot");
    let Some(page) = Browser::open(&harbour) else { return };
    page.wait_for("#totals", "1 run version 2");
    harbour.signal("coot", Signal::TERM);
    // No boat counts as lost any sooner.
    thread::sleep(Duration::from_secs(120));
    page.wait_for("#health", "Staged: 0 of 1 unhealthy, 1 out of contact");
    assert!(page.text("#totals").contains("0 unhealthy"), "{}", page.text("#boats"));
    page.wait_for("#troubles", "coot silent for");
    assert!(page.text("#totals").contains("1 out of contact") && !page.text("tbody").contains("unhealthy"));
}

#[test]
fn an_unknown_track_is_not_blamed_on_shore() {
    let harbour = Harbour::running(&["auk"]);
    let link = harbour.at_shore("dashboard").trim().replace('#', "?track=sonar#");
    let Some(page) = Browser::open_at(&harbour, &link) else { return };
    page.wait_for("#link", "sonar");
    assert!(page.text("#orders").contains("sonar") && !page.text("body").contains("does not answer"));
}

#[test]
fn a_stopped_boat_and_one_that_cannot_load_are_told_apart_everywhere() {
    let harbour = all_in_range(&["auk", "brant", "coot", "diver", "eider"]);
    harbour.signal("coot", Signal::TERM);
    fs::write(harbour.path("brant/refuses"), "").unwrap();
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 40,100 --soak 10s --gate --pin coot --pin brant");
    let Some(page) = Browser::open(&harbour) else { return };
    page.wait_for("#troubles code", "check");
    // No boat counts as lost any sooner.
    let quiet_s = || harbour.status("shore")["fleet"]["boats"][2]["quiet_s"].as_u64().unwrap();
    harbour.wait_until("coot has long been quiet", || quiet_s() >= 100);
    page.wait_for("#totals", "1 out of contact");
    page.wait_for("#headline", "1 is unhealthy and 1 is out of contact");
    let health = page.text("#health");
    let facts = [
        "1 of 5 unhealthy because of version 2, 1 out of contact",
        "Unhealthy: brant.",
        "Out of contact: coot.",
        "Staged: 1 of 2 unhealthy, 1 out of contact",
    ];
    assert!(facts.iter().all(|fact| health.contains(fact)), "{health}");
    assert_eq!(page.run("document.querySelectorAll('#health .bar.trouble').length"), 0);
    assert!(page.text("#totals").contains("1 unhealthy"));
    for text in [page.text("body"), harbour.at_shore("status")] {
        assert!(text.contains(facts[3]) && !text.contains("2 boats have got worse"), "{text}");
    }
    assert!(!page.text("body").contains('`'));
}

#[test]
fn a_track_with_no_factory_model_says_that_its_detectors_stop() {
    let mut harbour = Harbour::new(&["auk"]);
    harbour.configure("auk", "[tracks.sorter]\nactivate = 'true'\nstop = 'true'");
    harbour.start_all();
    harbour.ok("new-track sorter --fleet fleet");
    harbour.at_shore("import fleet/sorter.track");
    harbour.write_model(2);
    harbour.at_shore("publish model2 --version 2 --key fleet/release.key --track sorter");
    harbour.at_shore("stage 2 --percent 100 --track sorter");
    let Some(page) = Browser::open_at(&harbour, harbour.at_shore("dashboard --track sorter").trim()) else {
        return;
    };
    page.wait_for("#totals", "1 run version 2");
    page.press("#orders button", "Roll back 2");
    let warning = "each boat that runs this version stops its detector";
    assert!(page.text("dialog").contains(warning), "{}", page.text("dialog"));
    page.type_into("#operator", "tester");
    page.press("dialog button", "Roll back 2");
    page.wait_for("#totals", "1 stopped, with no model");
    page.wait_for("#legend", "1 stopped, with no model");
    assert_eq!(page.text("#headline .pill.warning"), "Detectors stopped");
    assert!(
        page.text("tbody").contains("its detector is stopped")
            && !page.text("#totals").contains("run version")
    );
    for line in ["status --track sorter --config shore/driftnet.toml", "status --config auk/driftnet.toml"] {
        assert!(harbour.ok(line).contains("no model, so its detector is stopped"), "{line}");
    }
    assert!(harbour.at_shore("status").contains("No model, so the detector is stopped on 1 of 1 boat"));
    assert!(harbour.at_shore("rollback 2 --track sorter").contains(warning));
}

#[test]
fn an_entry_names_a_version_only_if_it_is_about_one() {
    let harbour = Harbour::running(&["auk"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.publish(2);
    harbour.at_shore("token create ana --role view");
    harbour.ok("new-track sorter --fleet fleet");
    harbour.at_shore("import fleet/sorter.track");
    page.wait_for("#audit", "sorter");
    let (shown, printed) = (page.text("#audit li div"), harbour.at_shore("status --audit"));
    assert!(shown.contains("v2 Published") && shown.contains(",View token ana made"), "{shown}");
    assert!(printed.contains(" 2  published") && printed.contains(" -  view token ana made"), "{printed}");
    // The entry on the delivery of version 2 may come before the track's, or after it.
    assert!(shown.split(',').filter(|it| it.contains("sorter")).all(|it| !it.contains("v2")), "{shown}");
}

#[test]
fn an_alert_about_an_earlier_recall_names_the_latest_too() {
    let harbour = Harbour::running(&["auk"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.release(2);
    harbour.wait_running("auk", 2);
    harbour.ok("rollback 2 --key fleet/rollout.key --config auk/driftnet.toml");
    page.wait_for("#notices", "ALERT: version 2 was recalled");
    harbour.publish(3);
    harbour.at_shore("rollback 3");
    page.wait_for("#recall", "Version 3");
    assert!(
        page.text("#notices").contains("version 3 is rolled back, and before that version 2 was recalled")
    );
}
