//! A delta is cleared away, and wanted again before a slow disk has finished saving it.

use crate::bench::{Bench, FLEET, publish};
use driftnet_node::Event;
use driftnet_release::Part;
use driftnet_store::Lane;

#[test]
fn a_chunk_that_is_saved_just_ahead_of_its_removal_is_not_held() {
    let second = publish(2, &FLEET.factory);
    let third = publish(3, &second);
    let delivered = Event::Delivered { version: second.release.version };
    let mut bench = Bench::new().woken();
    bench.hear(&second.records[0]);
    bench.work(&[Lane::Records]);
    bench.hear_part(&second, Part::Delta);
    for record in [&FLEET.rollback(&second.release), &third.records[0], &FLEET.stage(&third.release, 100.0)] {
        bench.hear(record);
        bench.work(&[Lane::Records]);
    }
    bench.work(&[Lane::Chunks]);
    assert!(!bench.events.contains(&delivered), "it says that it holds a delta that it has removed");

    bench.hear_part(&second, Part::Delta);
    bench.hear_part(&third, Part::Delta);
    bench.pass(60);
    assert!(bench.events.contains(&delivered) && bench.runs(&third));
}
