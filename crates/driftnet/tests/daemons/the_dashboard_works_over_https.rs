//! The dashboard in a real browser, under a host name, with the API's tokens.

use crate::{api::HOST_NAME, browser::Browser, harbour::Harbour};

fn sign_in(page: &Browser, token: &str) {
    page.wait_for("#sign-in", "Sign in");
    page.type_into("#sign-in input", token);
    page.press_enter();
}

#[test]
fn a_stranger_sees_nothing_and_each_token_gets_what_its_role_allows() {
    let harbour = Harbour::with_api(&["auk"]);
    harbour.release(2);
    let (viewer, ana) = (harbour.holder("viewer", "view"), harbour.holder("ana", "release"));
    let Some(page) = Browser::open_at(&harbour, &format!("https://{HOST_NAME}/")) else { return };
    sign_in(&page, "a guess ☃");
    page.wait_for("#sign-in", "That token is wrong");
    assert!(!page.run("document.body.textContent").to_string().contains("auk"));

    sign_in(&page, &viewer.token);
    page.wait_for("#link", "View only");
    assert!(page.text("#boats").contains("auk") && page.text("#orders button, #sign-in").is_empty());
    harbour.at_shore("token revoke viewer");
    page.wait_for("#sign-in", "has been revoked");
    assert_eq!(page.text("main, #totals"), "");

    sign_in(&page, &ana.token);
    page.press("#orders button", "Roll back 2");
    assert_eq!(page.run("document.querySelector('#operator').checkVisibility()"), false);
    page.press("dialog button", "Roll back 2");
    page.wait_for("#audit", "Rolled back by the operator (token ana)");
    harbour.wait_for("auk", "heard_rollback", 2);
}

#[test]
fn each_track_has_a_tab_and_an_order_there_is_for_that_track_alone() {
    let harbour = Harbour::with_api(&["auk"]);
    harbour.release(2);
    harbour.write_model(11);
    harbour.write_model(12);
    harbour.ok("new-track sonar --fleet fleet --model model11");
    harbour.at_shore("import fleet/sonar.track");
    harbour.at_shore("publish model12 --track sonar --key fleet/release.key --label deep");
    harbour.at_shore("stage 2 --percent 100 --track sonar");
    let link = format!("https://{HOST_NAME}/#{}", harbour.holder("ana", "release").token);
    let Some(page) = Browser::open_at(&harbour, &link) else { return };
    page.wait_for("#tracks [aria-current] b", "default");
    page.wait_for("#tracks b", "default,sonar");
    assert!(page.run("location.hash") == "" && !page.text("#headline").contains("deep"));

    page.follow("#tracks a:last-child");
    page.wait_for("#tracks [aria-current] b", "sonar");
    page.wait_for("#headline", "deep");
    page.press("#orders button", "Roll back 2");
    assert!(page.text("dialog").contains("Track sonar: Roll back version 2"));
    page.press("dialog button", "Roll back 2");
    page.wait_for("#recall", "Version 2");

    page.follow("#tracks a:first-child");
    page.wait_for("#tracks [aria-current] b", "default");
    assert_eq!(page.text("#recall"), "");
    page.press("#orders button", "Roll back 2");
    assert!(page.text("dialog").contains("Track default: Roll back version 2"));
    let status = harbour.status("shore");
    assert_eq!(
        [&status, &status["tracks"]["sonar"]].map(|it| it["releases"][0]["rolled_back"].clone()),
        [false, true]
    );
}

#[test]
fn a_person_can_sign_out_and_change_the_token() {
    let harbour = Harbour::with_api(&["auk"]);
    let (viewer, ana) = (harbour.holder("viewer", "view"), harbour.holder("ana", "release"));
    let link = format!("https://{HOST_NAME}/#{}", viewer.token);
    let Some(page) = Browser::open_at(&harbour, &link) else { return };
    page.wait_for("#link", "View only");
    assert_eq!(page.text("header button"), "Sign out");
    page.press("header button", "Sign out");
    assert!(page.text("main").is_empty() && page.run("sessionStorage.length") == 0);
    sign_in(&page, &ana.token);
    page.wait_for("#link", "Live");
}

#[test]
fn a_revoked_token_is_called_revoked_on_loopback_too() {
    let harbour = Harbour::with_api(&["auk"]);
    let address = harbour.at_shore("dashboard");
    let link = format!("{}#{}", address.split_once('#').unwrap().0, harbour.holder("ana", "release").token);
    let Some(page) = Browser::open_at(&harbour, &link) else { return };
    page.wait_for("#link", "Live");
    harbour.at_shore("token revoke ana");
    page.wait_for("#link", "View only");
    assert!(page.text("#orders").contains("has been revoked"));
}
