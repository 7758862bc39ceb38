use driftnet_base::{BoatId, Rng};
use driftnet_verdict::{Candidate, Order, Style, draw};

#[test]
fn three_canaries_cover_a_common_kind_and_two_rare_ones() {
    let kind = |number: u16| usize::from(number > 92) + usize::from(number > 96);
    let tour =
        Vec::from_iter((1..=100).map(|it| Candidate { id: BoatId(it), is_heard: true, kind: kind(it) }));
    let order = Order { fleet: 100, size: 3, pinned: &[], named: &[], style: Style::ByHand };
    for seed in 0..50 {
        let boats = draw(&order, &[], &tour, &mut Rng::with_seed(seed)).unwrap().boats.unwrap();
        assert_eq!(Vec::from_iter(boats.iter().map(kind)), [0, 1, 2]);
    }
}
