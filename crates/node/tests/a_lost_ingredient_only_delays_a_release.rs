//! A release on a rolled-back base, whose delta the neighbour no longer has. It offers the model instead.

mod bench;

use bench::{
    Bench, FLEET,
    fleet::{noise, one_file},
};
use driftnet_release::Part;

#[test]
fn by_three_minutes() {
    let second = FLEET.publish(&FLEET.factory, one_file(&noise(2, 2000)));
    let third = FLEET.publish(&second, one_file(&noise(3, 2000)));
    let mut bench = Bench::new();
    bench.deliver(&second);
    bench.pass(30);
    bench.hear(&FLEET.rollback(&second.release));
    bench.pass(1);
    bench.deliver(&third);
    bench.pass(181);
    assert!(bench.runs(&FLEET.factory));
    for part in [Part::Index, Part::Model] {
        bench.hear_part(&third, part);
        bench.pass(1);
    }
    assert!(bench.runs(&third));
}
