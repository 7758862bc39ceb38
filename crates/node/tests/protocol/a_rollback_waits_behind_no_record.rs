//! However many records wait for the disk, a rollback is saved and obeyed at once, and the backlog is bounded.

use std::time::Duration;

use crate::bench::{fleet::Published, *};
use driftnet_node::Event;
use driftnet_release::{TrackName, Version};
use driftnet_store::Lane;

fn running_the_second() -> (Bench, Published) {
    let (mut boat, second) = (Bench::new(), publish(2, &FLEET.factory));
    boat.deliver(&second);
    boat.pass(30);
    assert!(boat.runs(&second));
    (boat, second)
}

fn hear_stages(boat: &mut Bench, version: &Published, count: u32) {
    (1..=count).for_each(|n| boat.hear(&FLEET.stage(&version.release, f64::from(n) / 100.0)));
}

#[test]
fn it_is_saved_as_soon_as_the_save_under_way_has_ended() {
    let (mut boat, second) = running_the_second();
    hear_stages(&mut boat, &second, 300);
    boat.hear(&FLEET.rollback(&second.release));
    for _ in 0..2 {
        boat.run_job(Lane::Records);
        boat.report_jobs();
    }
    assert!(boat.events.contains(&Event::HeardRollback { version: Version(2) }));
    assert!(boat.restart().node.ledger().is_rolled_back(&second.release));
}

#[test]
fn the_revert_does_not_wait_for_a_save_that_hangs() {
    let (mut boat, second) = running_the_second();
    hear_stages(&mut boat, &second, 1);
    boat.hear(&FLEET.rollback(&second.release));
    boat.wait(1.0);
    boat.work(&[Lane::Swaps]);
    boat.answer(true);
    boat.work(&[Lane::Swaps]);
    assert!(boat.runs(&FLEET.factory));
}

#[test]
fn a_boat_with_a_backlog_takes_only_urgent_records_until_that_is_saved() {
    let (mut boat, second) = running_the_second();
    hear_stages(&mut boat, &second, 3000);
    let held = boat.node.status().records;
    assert!(held < 2100, "{held}");
    boat.hear(&FLEET.rollback(&second.release));
    assert!(boat.node.ledger().is_rolled_back(&second.release));
    boat.work(&[Lane::Records]);
    hear_stages(&mut boat, &second, 3000);
    assert!(boat.node.status().records > 3000);
}

#[test]
fn nor_do_measurements_pile_up_before_it() {
    let (boat, second) = running_the_second();
    let mut boat = boat.restart_sampling(Duration::from_secs(1));
    boat.pass(30);
    boat.node.handle_sample(boat.now, TrackName::DEFAULT, &[("score", 0.9)]);
    let third = publish(3, &second);
    boat.hear(&third.records[0]);
    hear_stages(&mut boat, &third, 1);
    boat.work(&[Lane::Records]);
    for _ in 0..10 {
        boat.wait(1.0);
        boat.node.handle_sample(boat.now, TrackName::DEFAULT, &[("score", 0.9)]);
    }
    boat.hear(&FLEET.rollback(&second.release));
    for _ in 0..2 {
        boat.run_job(Lane::Records);
        boat.report_jobs();
    }
    assert!(boat.events.contains(&Event::HeardRollback { version: Version(2) }));
}
