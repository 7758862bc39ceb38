use crate::bench::Bench;
use driftnet_node::{Coordinates, Position};

#[test]
fn a_fix_lapses_unless_renewed() {
    let (mut bench, fix) = (Bench::new(), Position::new(Coordinates { latitude: 60.4, longitude: 5.3 }));
    assert_eq!(bench.node.status().position, None);
    for _ in 0..2 {
        bench.node.handle_position(bench.now, fix);
        bench.pass(8);
        assert_eq!(bench.node.status().position.and_then(Position::new), fix);
    }
    bench.pass(4);
    assert_eq!(bench.node.status().position, None);

    bench.node.handle_position(bench.now, fix);
    bench.node.handle_position(bench.now, None);
    assert_eq!(bench.node.status().position, None);
}
