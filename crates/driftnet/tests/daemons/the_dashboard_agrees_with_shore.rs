//! The dashboard, in a real browser, says what `status` and the audit log say, and offers only what would be obeyed.

use driftnet_release::{Allowance, Version, Waiting};
use driftnet_shore::{AirOrderView, Alert, Doubt, FleetView, Unproven, Verdict};

use crate::{api::Holder, browser::Browser, harbour::Harbour};

fn under_the_rule() -> (Harbour, [Holder; 3]) {
    let harbour = Harbour::with_api(&["auk", "brant"]);
    let people = [("ci", "release"), ("ana", "approve"), ("bo", "release")]
        .map(|(name, role)| harbour.holder(name, role));
    harbour.at_shore("two-people on");
    (harbour, people)
}

/// Returns the digest.
fn publish(harbour: &Harbour, by: &Holder, version: u32) -> String {
    harbour.write_model(version);
    let published = by.json(&format!("publish model{version} --version {version} --key fleet/release.key"));
    published["digest"].as_str().unwrap().into()
}

fn sign_in(page: &Browser, who: &Holder) {
    page.run(&format!("location.hash = {:?}", who.token));
}

fn wait_for_buttons(harbour: &Harbour, page: &Browser, labels: &str) {
    harbour.wait_until(&format!("the buttons are {labels}"), || page.text("#orders button") == labels);
}

fn is_cut_short(page: &Browser, selector: &str) -> bool {
    page.run(&format!(
        "[...document.querySelectorAll({selector:?})].some((it) => it.scrollWidth > it.clientWidth)"
    )) == true
}

#[test]
fn an_approval_is_asked_for_and_recorded_in_full() {
    let (harbour, [ci, ana, _]) = under_the_rule();
    let Some(page) = Browser::open(&harbour) else { return };
    let digest = publish(&harbour, &ci, 2);
    page.wait_for("#headline .pill", "Awaits approval");
    assert!(!page.text("#headline").contains("driftnet rollout"));
    let said = ana.ok(&format!("approve 2 --digest {digest} --stages 50,100 --gate"));
    assert!(said.contains("no holdback"), "two boats are too few for the usual one: {said}");
    page.wait_for("#audit", &format!("approved, for the digest {digest} (token ana)"));

    harbour.wait_staged(2, 50.0);
    publish(&harbour, &ci, 3);
    page.press("#orders button", "Approve version 3");
    let asked = page.text("dialog");
    assert!(asked.contains("This ends the rollout of version 2") && asked.contains("no holdback"), "{asked}");
    assert!(!is_cut_short(&page, "dialog"));
    page.press("dialog button", "Approve version 3");
    page.wait_for("#audit", "that ends the rollout of version 2");
    assert!(harbour.at_shore("status --audit").contains("that ends the rollout of version 2"));
    harbour.at_shore("rollback 3");
    page.wait_for("#headline .pill", "Rollout ended");
}

#[test]
fn each_person_is_offered_only_what_shore_would_obey() {
    let (harbour, [ci, ana, bo]) = under_the_rule();
    let Some(page) = Browser::open(&harbour) else { return };
    let digest = publish(&harbour, &ci, 2);
    let are_offered = |who, labels| {
        sign_in(&page, who);
        wait_for_buttons(&harbour, &page, labels);
    };
    are_offered(&ana, "Approve version 2");
    assert_eq!(page.text("#air"), "");
    are_offered(&ci, "Roll back 2");
    assert!(page.text("#air").contains("Pause deliveries") && !page.text("#air").contains("all the air"));

    ana.ok(&format!("approve 2 --digest {digest} --stages 50,100 --gate"));
    harbour.wait_staged(2, 50.0);
    are_offered(&ci, "Pause,Roll back 2");
    ci.ok("rollout 2 pause");
    are_offered(&ci, "Resume,Roll back 2");
    ci.ok("rollout 2 resume");
    bo.ok("rollout 2 pause");
    are_offered(&ci, "Roll back 2");
    are_offered(&bo, "Resume,Promote to 100%,Roll back 2");
    are_offered(&ana, "Promote to 100%");
}

/// Both boats still run the first version, and say this of the second.
fn waiting(fleet: &mut FleetView, held_percent: u8, why: Waiting) {
    fleet.trial.as_mut().unwrap().finding.as_mut().unwrap().verdict =
        Verdict::NotEnoughEvidence(Doubt::Soaking);
    for report in fleet.boats.iter_mut().flat_map(|boat| &mut boat.report) {
        let state = &mut report.state;
        (state.running, state.newest) = (Some(Version::FACTORY), Version(2));
        (state.held_percent, state.waiting) = (held_percent, Some(why));
    }
}

#[test]
fn the_headline_the_bars_and_the_rows_say_that_boats_wait() {
    let harbour = Harbour::running(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.publish(2);
    harbour.at_shore("rollout 2 --stages 50,100 --gate");
    harbour.wait_staged(2, 50.0);
    harbour.at_shore("rollout 2 promote");
    page.wait_for("#totals", "2 run version 2");
    page.wait_for("#stages", "Done");
    page.wait_for("#stages", "soaked");

    page.pretend(|fleet| waiting(fleet, 100, Waiting::Held));
    assert_eq!(page.text("#headline .pill"), "Waiting");
    assert!(
        page.text("#stages").contains("0 of 1 known to run it") && !page.text("#stages").contains("Done")
    );

    page.pretend(|fleet| {
        waiting(fleet, 0, Waiting::Downloading);
        fleet.air_order = Some(AirOrderView {
            number: 1,
            allowance: Allowance::Paused,
            left_s: 600,
            is_logged: true,
            unconfirmed: Vec::new(),
            unable: vec!["brant".into()],
            ended: Vec::new(),
        });
    });
    assert_eq!(page.text("#headline .pill"), "Deliveries paused");
    page.wait_for("tr[data-boat=auk]", "waiting for deliveries of 2 to resume");
    page.wait_for("tr[data-boat=brant]", "downloading 2");
}

#[test]
fn a_notice_moves_no_button_and_a_cut_off_shore_offers_no_order_about_deliveries() {
    let harbour = Harbour::running(&["auk"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.release(2);
    page.wait_for("#stages", "soaked");
    let place = |alerts| {
        page.pretend(|fleet| fleet.alerts = alerts);
        page.run("document.querySelector('#rollout').offsetTop")
    };
    assert_eq!(place(Vec::new()), place(vec![Alert::HearsNoBoat]));
    assert!(page.text("#air").contains("Pause deliveries"));
    page.pretend(|fleet| fleet.may_be_old = Some(Unproven::CutOff { why: "etcd does not answer".into() }));
    assert_eq!(page.text("#air"), "");
}

#[test]
fn a_boat_that_shore_has_not_heard_is_shown_whole_and_signing_out_beside_it_breaks_nothing() {
    let harbour = Harbour::running(&["auk", "brant"]);
    let Some(page) = Browser::open(&harbour) else { return };
    page.wait_for("#totals", "2 run version 1");
    page.run("window.errors = []; addEventListener('error', ({ message }) => errors.push(message))");
    page.pretend(|fleet| {
        let [auk, brant] = &mut fleet.boats[..] else { panic!("there are two boats") };
        (auk.name, auk.labels) =
            ("northern-fulmar-of-the-outer-banks".into(), vec!["sonar-mk2".parse().unwrap()]);
        (auk.report, auk.heard_s_ago) = (None, None);
        brant.quiet_s = 5000;
    });
    page.wait_for("tbody", "sonar-mk2");
    assert!(page.text("tbody").contains("Unknown") && !is_cut_short(&page, "td:first-child"));
    page.press("header button", "Sign out");
    page.run("window.looks = 0");
    harbour.wait_until("the page has drawn again", || page.run("looks > 1") == true);
    assert_eq!(page.run("errors.join()"), "");
}
