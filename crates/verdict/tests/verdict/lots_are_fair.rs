//! What a draw promises: the right number of boats, a fair lot, and a stage that stays small.

use driftnet_base::{BoatId, Rng, seconds};
use driftnet_verdict::*;
use proptest::prelude::*;

use crate::fleet::{Fleet, tour};

fn first_stage(fleet: usize, size: usize, style: Style, tour: &[Candidate], seed: u64) -> Cohort {
    draw(&Order { fleet, size, pinned: &[], named: &[], style }, &[], tour, &mut Rng::with_seed(seed))
        .unwrap()
}

fn plan(lots: Lots) -> Plan {
    Plan { lots, ..Plan::new(Clock(1), 300, vec![Metric::score(0.03)]) }
}

proptest! {
    #[test]
    fn a_stage_has_its_size_and_its_controls_are_outside_it(fleet in 2..2000_usize, share in 0.0..1.0, seed: u64) {
        let size = 1 + ((fleet - 1) as f64 * share) as usize;
        let Cohort { boats, lots } = first_stage(fleet, size, Style::ByHand, &tour(fleet), seed);
        let boats = boats.unwrap();
        prop_assert_eq!(boats.len(), size);
        let mut seen = std::collections::BTreeSet::new();
        for toss in lots.draws.iter().flat_map(|draw| &draw.tosses) {
            prop_assert!(boats.contains(toss.drawn.0));
            prop_assert!(toss.controls.iter().all(|control| !boats.contains(control.0)));
            prop_assert!(toss.members().all(|member| seen.insert(member)));
        }
        prop_assert_eq!(plan(lots).check(), Ok(()));
    }

    #[test]
    fn the_last_stage_includes_all_but_the_held_boats(fleet in 2..2000_usize, seed: u64) {
        let hold_back = default_hold_back(fleet);
        let cohort = first_stage(fleet, fleet, Style::Rollout { hold_back }, &tour(fleet), seed);
        let plan = plan(cohort.lots);
        prop_assert_eq!(plan.check(), Ok(()));
        let stage = Stage { boats: cohort.boats.as_ref(), plan: &plan };
        prop_assert_eq!(tour(fleet).iter().filter(|boat| !stage.includes(boat.id)).count(), hold_back);
        prop_assert!(stage.includes(BoatId(5000)), "a boat that is enrolled later");
    }
}

#[test]
fn every_member_of_a_group_is_as_likely_to_be_drawn() {
    let mut drawn = [0; 101];
    for seed in 0..10_000 {
        let cohort = first_stage(100, 4, Style::ByHand, &tour(100), seed);
        cohort.boats.unwrap().iter().for_each(|boat| drawn[usize::from(boat)] += 1);
    }
    // Each is expected 400 times, with a deviation of 20.
    assert!(drawn[1..].iter().all(|count| (320..480).contains(count)), "{drawn:?}");
}

#[test]
fn boats_that_shore_has_heard_are_drawn_first() {
    let mut tour = tour(100);
    tour[10..].iter_mut().for_each(|boat| boat.is_heard = false);
    for size in [3, 10, 25] {
        let boats = first_stage(100, size, Style::ByHand, &tour, 1).boats.unwrap();
        assert_eq!(boats.iter().filter(|&boat| boat <= 10).count(), size.min(10));
    }
    let order = Order { fleet: 100, size: 11, pinned: &[], named: &[], style: Style::ByHand };
    assert_eq!(draw(&order, &[], &tour[..10], &mut Rng::with_seed(1)), Err(TooFewBoats));
}

#[test]
fn the_lots_of_ten_thousand_boats_take_a_few_kilobytes() {
    for (size, most) in [(300, 2500), (2500, 3500), (10_000, 9000)] {
        let lots = first_stage(10_000, size, Style::Rollout { hold_back: 32 }, &tour(10_000), 1).lots;
        let bytes = postcard::to_stdvec(&lots).unwrap().len();
        assert!(bytes < most, "{bytes} bytes for {size}");
    }
}

#[test]
fn an_island_that_hears_every_stage_at_once_takes_them_in_turn() {
    let mut fleet = Fleet::new(900);
    [27, 225, 900].into_iter().for_each(|size| {
        fleet.stage(size, &[], Style::Rollout { hold_back: 18 });
        fleet.now += 1;
    });
    let stages = fleet.views();
    let waits = |wait_s| {
        fleet
            .boats
            .iter()
            .filter(|it| turn(&stages, it.id).is_some_and(|it| it.after_ready == seconds(wait_s)))
            .count()
    };
    assert_eq!([0, 120, 240, 360].map(waits), [27, 198, 225, 432]);
}

#[test]
fn a_stage_for_everyone_that_is_signed_by_hand_waits_for_nothing() {
    let mut fleet = Fleet::new(900);
    fleet.stage(27, &[], Style::Rollout { hold_back: 18 });
    fleet.stage(900, &[], Style::ByHand);
    assert!(fleet.boats.iter().all(|boat| turn(&fleet.views(), boat.id) == Some(Turn::default())));
}
