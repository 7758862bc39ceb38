//! One of three shores is cut off from etcd, while its dashboard is open in a real browser.

use rustix::process::Signal;

use crate::{browser::Browser, three_shores::ThreeShores};

/// The boat runs version 2, and then 3, whose rollout waits at its gate.
fn in_a_rollout() -> ThreeShores {
    let three = ThreeShores::running();
    three.harbour.release(2);
    three.harbour.wait_running("auk", 2);
    three.harbour.publish(3);
    three.harbour.at_shore("rollout 3 --stages 50,100 --gate");
    three.harbour.wait_running("auk", 3);
    three
}

#[test]
fn a_recall_at_another_shore_is_shown_and_no_red_button_is_left_for_the_good_version() {
    let three = in_a_rollout();
    let Some(page) = Browser::open(&three.harbour) else { return };
    page.wait_for("#orders button.trouble", "Roll back 3");
    three.cut_off_the_first(true);
    page.wait_for("#headline", "reaches no majority");
    three.at_west("rollback 3");
    page.wait_for("#totals", "1 run version 2");
    assert_eq!(page.text("#link"), "May be old");
    assert!(page.text("#recall").contains("Version 3") && !page.text("#headline").contains("rollout of"));
    assert_eq!([page.text("#orders button"), page.text("#orders button.trouble")], ["Roll back 2", ""]);
    page.press("#orders button", "Roll back 2");
    assert!(page.text("dialog").contains("may be old. Version 3 is rolled back already"));
    assert!(three.harbour.at_shore("status").contains("Version 3 is recalled"));
}

#[test]
fn a_pause_that_may_have_ended_is_not_shown_as_the_present() {
    let three = in_a_rollout();
    three.harbour.at_shore("rollout 3 pause");
    let Some(page) = Browser::open(&three.harbour) else { return };
    page.wait_for("#headline .pill", "Paused");
    three.cut_off_the_first(true);
    page.wait_for("#headline", "reaches no majority");
    three.at_west("rollout 3 resume");
    assert_eq!(page.text("#link, #headline .pill"), "May be old,May be old");
    let status = three.harbour.at_shore("status");
    assert!(status.contains("As this shore last knew it: The rollout of version 3"), "{status}");

    three.cut_off_the_first(false);
    page.wait_for("#link", "Live");
    assert!(!page.text("#headline").contains("aused"));
}

#[test]
fn only_a_rollback_is_offered_and_it_goes_at_the_end_of_the_log() {
    let three = in_a_rollout();
    let Some(page) = Browser::open(&three.harbour) else { return };
    three.cut_off_the_first(true);
    page.wait_for("#headline", "reaches no majority");
    three.at_west("rollout 3 pause");
    page.wait_for("#totals", "1 run version 3");
    assert_eq!(page.text("#orders button"), "Roll back 3");
    page.press("#orders button", "Roll back 3");
    page.press("dialog button", "Roll back 3");
    page.wait_for("#totals", "1 run version 2");
    assert_eq!(page.text("#orders button"), "Roll back 2");

    three.cut_off_the_first(false);
    three.wait_in_touch("shore");
    page.wait_for("#audit", "Rollout ended by the rollback");
    page.wait_for("#audit", "Rolled back by the operator (tester, on the dashboard)");
    let audit = page.text("#audit");
    assert!(audit.find("Rolled back by") < audit.find("Rollout paused"), "{audit}");
}

#[test]
fn a_shore_that_starts_while_it_is_cut_off_says_so_and_can_roll_back() {
    let mut three = in_a_rollout();
    let token = three.harbour.at_shore("token create ana --role release");
    three.isolate_the_first();
    three.harbour.stop("shore", Signal::TERM);
    three.harbour.start("shore");
    let Some(page) = Browser::open_on(&three.harbour, "shore", "May be old") else { return };
    page.wait_for("#notices", "because this shore reaches no majority");
    page.press("#orders button", "Roll back 3");
    page.press("dialog button", "Roll back 3");
    page.wait_for("#totals", "1 run version 2");

    // This shore cannot know whether a token has been revoked, and says that instead of timing out.
    page.run(&format!("location.hash = {:?}", token.trim()));
    page.wait_for("#link", "has not reached etcd");
}

#[test]
fn its_rollback_is_a_recall_at_the_other_shores_at_once_and_gets_its_name_later() {
    let three = ThreeShores::running();
    for version in [2, 3] {
        three.harbour.release(version);
        three.harbour.wait_running("auk", version);
    }
    three.isolate_the_first();
    let Some(page) = Browser::open_on(&three.harbour, "shore-west", "Live") else { return };
    page.wait_for("#headline", "The first shore reaches no majority");
    page.wait_for("#orders button.trouble", "Roll back 3");
    page.run(
        "window.pictures = []; new MutationObserver(() => pictures.push(['#orders', '#orders .trouble', '#recall:not([hidden]) h2']
            .map((it) => document.querySelector(it)?.textContent ?? ''))).observe(document.body, { subtree: true, childList: true })",
    );
    three.harbour.at_shore("rollback 3");
    page.wait_for("#recall", "a station that shore cannot name");
    page.wait_for("#notices", "version 3 was recalled");
    let pictures: Vec<[String; 3]> = serde_json::from_value(page.run("pictures")).unwrap();
    let after: Vec<_> = pictures.iter().filter(|[orders, ..]| orders == "Roll back 2").collect();
    assert!(!after.is_empty(), "{pictures:?}");
    assert!(after.iter().all(|[_, red, recall]| red.is_empty() && recall.contains("Version 3")), "{after:?}");

    three.cut_off_the_first(false);
    let named = "It was rolled back by the operator (tester)";
    page.wait_for("#recall", named);
    for shore in ["shore", "shore-west", "shore-east"] {
        let status = || three.harbour.ok(&format!("status --config {shore}/driftnet.toml"));
        three.harbour.wait_until(&format!("{shore} has the name"), || {
            Some(status()).is_some_and(|it| it.contains(named) && !it.contains("was recalled"))
        });
    }
}

#[test]
fn its_rollback_keeps_the_stage_that_it_only_heard_of() {
    let three = ThreeShores::running();
    three.harbour.publish(2);
    three.isolate_the_first();
    three.at_west("rollout 2 --stages 50,100 --gate");
    let Some(page) = Browser::open_on(&three.harbour, "shore", "May be old") else { return };
    page.wait_for("#stages", "50%");
    page.wait_for("#totals", "1 run version 2");
    page.press("#orders button", "Roll back 2");
    page.press("dialog button", "Roll back 2");
    page.wait_for("#recall", "It had been staged to 50%");
    page.wait_for("#recall", "Each boat of its stages has since said that it does not run it");
}
