//! Lasting falls accuse a release if the boats beside them are steady, even if those run it too.

use driftnet_base::BoatId;
use driftnet_verdict::*;

use crate::fleet::{Fleet, Member, WELL};

const ROLLOUT: Style = Style::Rollout { hold_back: 0 };

/// Every boat has run the release well for an hour.
fn long_after(stages: &[usize]) -> Fleet {
    let mut fleet = Fleet::new(stages[stages.len() - 1]);
    for &size in stages {
        fleet.stage(size, &[], if stages.len() == 1 { Style::ByHand } else { ROLLOUT });
        fleet.sail(300, |_| WELL);
    }
    fleet.has_passed = true;
    fleet.sail(3600, |_| WELL);
    fleet
}

fn recalls(fleet: &mut Fleet, span_s: u32, falls: impl Fn(&Member) -> bool) -> bool {
    (0..span_s / 10).any(|_| {
        fleet.sail(10, |boat| if falls(boat) { 0.5 } else { WELL });
        fleet.recall().is_some()
    })
}

#[test]
fn a_late_fall_of_half_the_fleet_is_recalled() {
    for stages in [&[6][..], &[12], &[3, 12], &[9, 30], &[6, 50, 200]] {
        assert!(recalls(&mut long_after(stages), 330, |boat| boat.id.0 % 2 == 0), "{stages:?}");
    }
}

#[test]
fn so_is_a_late_fall_of_most_of_a_stage() {
    for stages in [&[6, 12][..], &[4, 12], &[9, 30], &[27, 225, 900]] {
        let mut fleet = long_after(stages);
        let canaries = fleet.stages[0].0.clone().unwrap();
        assert!(recalls(&mut fleet, 330, |boat| canaries.contains(boat.id.0)), "{stages:?}");
    }
}

#[test]
fn so_is_a_late_fall_of_many_scattered_boats_at_one_age() {
    for (stages, one_in) in [(&[6, 50, 200][..], 3), (&[6, 50, 200], 7), (&[27, 225, 900], 10)] {
        let mut fleet = long_after(stages);
        let is_recalled = [300, 300, 330].into_iter().enumerate().any(|(stage, span_s)| {
            let aged = fleet.stages[stage].0.clone();
            let has_aged = |boat: &Member| aged.as_ref().is_none_or(|it| it.contains(boat.id.0));
            recalls(&mut fleet, span_s, |boat| boat.id.0 % one_in == 0 && has_aged(boat))
        });
        assert!(is_recalled, "{stages:?}");
    }
}

#[test]
fn a_late_fall_of_fewer_boats_only_alerts() {
    for (stages, one_in) in [(&[12][..], 3), (&[9, 30], 3), (&[6, 50, 200], 3), (&[27, 225, 900], 10)] {
        let mut fleet = long_after(stages);
        assert!(!recalls(&mut fleet, 900, |boat| boat.id.0 % one_in == 0), "{stages:?}");
        assert!(fleet.finding().alert.is_some());
    }
}

#[test]
fn nor_does_a_late_fall_of_many_neighbours_recall() {
    let mut fleet = long_after(&[6, 50, 200]);
    assert!(!recalls(&mut fleet, 900, |boat| boat.id.0 <= 66));
    assert!(fleet.finding().alert.is_some());
}

#[test]
fn a_storm_over_half_of_a_large_fleet_leaves_no_steady_neighbours() {
    for stages in [&[200][..], &[6, 50, 200]] {
        assert!(!recalls(&mut long_after(stages), 900, |boat| boat.id.0 <= 120), "{stages:?}");
    }
}

#[test]
fn a_front_that_reaches_the_other_half_two_minutes_later_recalls_nothing() {
    let mut fleet = long_after(&[12]);
    assert!(!recalls(&mut fleet, 120, |boat| boat.id.0 % 2 == 0));
    assert!(!recalls(&mut fleet, 900, |_| true));
    assert!(!recalls(&mut fleet, 120, |boat| boat.id.0 % 2 == 1));
    assert!(!recalls(&mut fleet, 600, |_| false));
}

#[test]
fn falls_that_came_with_the_switch_recall_once_they_are_more_than_a_twentieth() {
    for (fallen, is_recalled) in [(10, false), (11, true)] {
        let mut fleet = Fleet::new(200);
        fleet.stage(200, &[], Style::ByHand);
        assert_eq!(recalls(&mut fleet, 600, |boat| boat.id.0 <= fallen), is_recalled);
    }
}

#[test]
fn a_storm_that_spares_a_few_boats_recalls_nothing() {
    for (boats, spared) in [(12, 2), (30, 7)] {
        assert!(!recalls(&mut long_after(&[boats]), 900, |boat| boat.id.0 > spared), "{boats}");
    }
}

/// Real boats tell of a fall once, and then say nothing until shore asks.
#[test]
fn shore_asks_whether_the_falls_have_lasted() {
    let (mut fleet, falls) = (long_after(&[12]), |boat: &Member| boat.id.0.is_multiple_of(2));
    assert!(!recalls(&mut fleet, 60, falls));
    assert!((60..330).step_by(10).any(|_| {
        let wanted = fleet.finding().wanted;
        fleet.boats.iter_mut().for_each(|boat| boat.is_heard = wanted.contains(&boat.id));
        recalls(&mut fleet, 10, falls)
    }));
}

/// The mates take their own baselines in the storm, and so never fall.
#[test]
fn a_storm_over_a_region_that_begins_as_a_stage_switches_recalls_nothing() {
    let mut fleet = Fleet::new(100);
    fleet.stage(3, &[], ROLLOUT);
    fleet.sail(300, |_| WELL);
    for size in [40, 100] {
        fleet.stage(size, &[], ROLLOUT);
        assert!(!recalls(&mut fleet, 600, |boat| boat.id.0 <= 20), "{size}: {:?}", fleet.recall());
    }
}

/// A seventh of 200 boats fall at one moment, an hour after a rollout that held six back.
fn is_recalled_at_dusk(hold_back: usize, place: impl Fn(BoatId) -> u16) -> bool {
    let mut fleet = Fleet::new(200);
    for (size, hold_back) in [(6, 0), (200, hold_back)] {
        fleet.stage(size, &[], Style::Rollout { hold_back });
        fleet.sail(300, |_| WELL);
    }
    fleet.has_passed = true;
    fleet.sail(3600, |_| WELL);
    fleet.line_up(place);
    recalls(&mut fleet, 600, |boat| boat.runs == Runs::This && boat.id.0 % 7 == 0)
}

#[test]
fn late_falls_that_lie_scattered_on_the_water_are_recalled_whenever_they_come() {
    assert!(is_recalled_at_dusk(6, |id| id.0));
}

#[test]
fn but_not_if_those_boats_have_sailed_off_together_or_cannot_be_placed_or_none_is_held_back() {
    assert!(!is_recalled_at_dusk(6, |id| id.0 + if id.0 % 7 == 0 { 1000 } else { 0 }));
    assert!(!is_recalled_at_dusk(6, |_| 0));
    assert!(!is_recalled_at_dusk(0, |id| id.0));
}

/// The boats of the last stage take no samples in the moments before they switch.
#[test]
fn a_storm_over_a_region_that_comes_during_its_checks_recalls_nothing() {
    let mut fleet = Fleet::new(400);
    fleet.stage(12, &[], ROLLOUT);
    fleet.sail(900, |_| WELL);
    fleet.stage(60, &[], ROLLOUT);
    fleet.sail(900, |_| WELL);
    fleet.stage(400, &[], ROLLOUT);
    assert!(!recalls(&mut fleet, 600, |boat| boat.id.0 <= 100), "{:?}", fleet.recall());
}
