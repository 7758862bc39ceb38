//! A click or a key on the dashboard gives the order that the person was looking at, or none.

use crate::{browser::Browser, harbour::Harbour};

#[test]
fn no_order_takes_anothers_place_under_the_pointer_or_the_focus() {
    let harbour = Harbour::running(&["auk"]);
    let Some(page) = Browser::open(&harbour) else { return };
    harbour.publish(2);
    page.wait_for("#orders button", "Roll back 2");
    page.wait_for("#totals", "1 run version 1");
    harbour.wait_until("shore is up to date", || page.text("#notices").is_empty());
    let place @ [x, y] = page.point_at("#orders button");
    page.run("document.querySelector('#orders button').focus()");
    harbour.publish(3);
    page.wait_for("#orders button", "Roll back 3");
    page.run("{ const now = performance.now.bind(performance); performance.now = () => now() + 60_000; }");
    page.pretend(|_| ());

    let there =
        page.run(&format!("document.elementsFromPoint({x}, {y}).slice(0, 2).map((it) => it.textContent)"));
    assert_eq!(there, serde_json::json!(["Roll back 2", "Roll back 3"]));
    page.press_enter();
    page.click_at(place);
    assert_eq!(page.text("dialog"), "");

    page.point_at("h1");
    harbour.wait_until("the old button has gone", || page.text("#covers s").is_empty());
    page.click_at(page.point_at("#orders button"));
    page.wait_for("dialog", "Roll back version 3");
}

#[test]
fn a_later_rollback_does_not_make_the_fallbacks_button_red() {
    let harbour = Harbour::running(&["auk"]);
    let Some(page) = Browser::open(&harbour) else { return };
    [2, 3].into_iter().for_each(|version| harbour.release(version));
    harbour.at_shore("rollback 3");
    harbour.publish(4);
    harbour.at_shore("rollback 4");
    page.wait_for("#recall", "Version 4");
    assert_eq!([page.text("#orders button"), page.text("#orders button.trouble")], ["Roll back 2", ""]);
}
