//! One of three shores is cut off from etcd, while its dashboard is open in a real browser.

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
