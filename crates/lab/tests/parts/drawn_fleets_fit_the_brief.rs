//! Every fleet is checked as its positions file reads, by a search that shares nothing with the drawing.

use clap::ValueEnum;
use driftnet_lab::{
    fleets::{BOATS, FEWEST_BOATS, Kind, draw},
    scenario::{Chart, Point, SHORE},
};
use proptest::prelude::*;

fn file(kind: Kind, boats: usize, seed: u64) -> Vec<u8> {
    let mut file = Vec::new();
    draw(kind, boats, seed).unwrap().write(&mut file).unwrap();
    file
}

fn chart(kind: Kind, boats: usize, seed: u64) -> Chart {
    Chart::read(file(kind, boats, seed).as_slice()).unwrap()
}

fn in_range(a: Point, b: Point) -> bool {
    (a[0] - b[0]).hypot(a[1] - b[1]) <= 1.0
}

/// Each station's hops from shore, when the group `silent` relays nothing.
fn hops(chart: &Chart, silent: &str) -> Vec<Option<usize>> {
    let (points, silent) = (chart.points(), Vec::from_iter(chart.group(silent)));
    let mut hops = vec![None; points.len()];
    hops[SHORE] = Some(0);
    let mut queue = std::collections::VecDeque::from([SHORE]);
    while let Some(relay) = queue.pop_front() {
        for boat in chart.boats() {
            if hops[boat].is_none() && in_range(points[relay], points[boat]) {
                hops[boat] = hops[relay].map(|hops| hops + 1);
                queue.extend((!silent.contains(&boat)).then_some(boat));
            }
        }
    }
    hops
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn every_kind_fits(seed: u64, boats in prop_oneof![Just(BOATS), Just(FEWEST_BOATS), FEWEST_BOATS..BOATS]) {
        for &kind in Kind::value_variants() {
            let chart = chart(kind, boats, seed);
            let hops = hops(&chart, "");
            prop_assert_eq!(chart.boats().len(), boats, "{}", kind);
            prop_assert!(hops.iter().all(|hops| hops.is_some_and(|hops| hops <= 9)), "{}", kind);
            prop_assert_eq!(hops.iter().filter(|&&hops| hops == Some(1)).count(), 30.min(boats / 4), "{}", kind);
        }
    }

    #[test]
    fn the_crowd_is_three_hops_out_and_the_only_way_onward(seed: u64, size in 100..=900_usize) {
        let chart = chart(Kind::Crowd, size + 100, seed);
        let (points, hops) = (chart.points(), hops(&chart, "crowd"));
        let crowd = Vec::from_iter(chart.group("crowd"));
        prop_assert_eq!(crowd.len(), size);
        prop_assert!(crowd.iter().all(|&boat| hops[boat] == Some(3)));
        prop_assert!(crowd.iter().all(|&a| crowd.iter().all(|&b| in_range(points[a], points[b]))));
        prop_assert!(chart.group("onward").count() >= 65);
        prop_assert!(chart.group("onward").all(|boat| hops[boat].is_none()));
    }

    #[test]
    fn every_outpost_hangs_on_relays(seed: u64) {
        let hops = hops(&chart(Kind::Outposts, BOATS, seed), "relay");
        prop_assert!(hops.iter().flatten().count() <= 1 + 30 + 8);
    }
}

#[test]
fn a_seed_names_one_fleet() {
    for &kind in Kind::value_variants() {
        assert_eq!(file(kind, 200, 1), file(kind, 200, 1));
        assert_ne!(file(kind, 200, 1), file(kind, 200, 2));
    }
}

#[test]
fn a_larger_crowd_leaves_the_other_boats_where_they_were() {
    for seed in 0..20 {
        assert!(file(Kind::Crowd, 1000, seed).starts_with(&file(Kind::Crowd, 200, seed)), "seed {seed}");
    }
}
