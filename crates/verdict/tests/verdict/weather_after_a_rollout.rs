//! Shore looks at a version for as long as boats run it, so it meets every kind of weather.

use driftnet_verdict::*;

use crate::{
    fleet::WELL,
    voyage::{Vessel, Voyage},
};

/// Version 2 has passed its last stage, which has the default holdback.
pub fn complete(boats: usize) -> Voyage {
    let mut voyage = Voyage::new(boats);
    for size in [boats / 4, boats] {
        voyage.stage(2, size, &[], Style::Rollout { hold_back: default_hold_back(boats) });
        voyage.sail(600, |_| WELL);
    }
    voyage.passed.insert(2);
    voyage
}

pub fn sick_on_2(boat: &Vessel) -> f64 {
    if boat.version == 2 { 0.6 } else { WELL }
}

#[test]
fn from_twenty_boats_up_a_late_sickness_is_told_from_a_storm() {
    for boats in [20, 30, 59, 100] {
        assert!(complete(boats).recalls(2, 300, sick_on_2), "{boats} boats");
        assert!(!complete(boats).recalls(2, 600, |_| 0.6), "{boats} boats");
    }
}

#[test]
fn a_late_storm_that_happens_to_spare_the_held_boats_recalls_nothing() {
    let mut voyage = Voyage::new(100);
    voyage.stage(2, 100, &[], Style::Rollout { hold_back: 6 });
    voyage.sail(7200, |_| WELL);
    voyage.passed.insert(2);
    assert!(!voyage.recalls(2, 600, |boat| if boat.id.0 <= 55 { sick_on_2(boat) } else { WELL }));
}

/// The controls had no room for their baselines of the first stage while version 3 was live.
#[test]
fn the_rollback_of_a_newer_version_in_a_storm_does_not_recall_the_last() {
    let mut voyage = complete(100);
    for size in 1..=5 {
        voyage.stage(3, size, &[], Style::ByHand);
        voyage.sail(100, |_| 0.7);
    }
    voyage.roll_back(3);
    assert!(!voyage.recalls(2, 600, |_| 0.7));
}

#[test]
fn the_first_boat_to_return_to_a_version_is_not_most_of_its_boats() {
    let mut voyage = Voyage::new(30);
    voyage.pin(2, &[1, 2, 3, 4, 5, 6]);
    voyage.sail(400, |_| WELL);
    voyage.pin(3, &[2, 3, 4, 5, 6]);
    voyage.sail(100, |_| WELL);
    voyage.boats[1..6].iter_mut().for_each(|boat| boat.can_switch = false);
    voyage.roll_back(3);
    assert!(!voyage.recalls(2, 100, |boat| if boat.id.0 == 1 { 0.6 } else { WELL }));
}

#[test]
fn a_rollback_of_a_much_worse_version_excuses_no_further_fall() {
    let mut voyage = Voyage::new(8);
    voyage.stage_all(2);
    voyage.sail(400, |_| WELL);
    voyage.sail(900, |_| 0.8);
    voyage.stage_all(3);
    voyage.sail(10, |_| 0.8);
    voyage.roll_back(2);
    voyage.sail(150, |_| 0.8);
    assert!(voyage.recalls(3, 400, |_| 0.6), "the fall is excused");
}

#[test]
fn a_dip_in_the_soak_does_not_date_a_later_storm() {
    let mut voyage = Voyage::new(8);
    voyage.stage_all(2);
    voyage.sail(100, |_| 0.93);
    voyage.sail(60, |_| 0.9);
    voyage.sail(600, |_| 0.93);
    assert_eq!(voyage.verdict(2), Verdict::Promote);
    voyage.passed.insert(2);
    assert!(!voyage.recalls(2, 400, |_| 0.6), "the storm recalls it");
}

#[test]
fn a_squall_over_pinned_canaries_recalls_no_complete_rollout() {
    let mut voyage = Voyage::new(32);
    for (size, pinned) in [(3, &[4, 5, 6][..]), (32, &[])] {
        voyage.stage(2, size, pinned, Style::Rollout { hold_back: 0 });
        voyage.sail(900, |_| WELL);
    }
    voyage.passed.insert(2);
    assert!(!voyage.recalls(2, 400, |boat| if boat.id.0 <= 9 { 0.6 } else { WELL }), "the squall recalls it");
}

#[test]
fn a_fall_after_the_soak_takes_two_steady_boats_since_one_may_be_captured() {
    for (staged, is_recalled) in [(&[1, 2, 3, 4, 5][..], false), (&[1, 2, 3, 4], true)] {
        let mut voyage = Voyage::new(6);
        voyage.pin(2, staged);
        voyage.sail(900, |_| WELL);
        voyage.passed.insert(2);
        assert_eq!(voyage.recalls(2, 600, sick_on_2), is_recalled, "{staged:?}");
    }
}

#[test]
fn boats_that_have_yet_to_revert_still_count_among_those_that_ran_a_version() {
    let mut voyage = Voyage::new(100);
    voyage.stage(2, 100, &[], Style::Rollout { hold_back: 3 });
    voyage.sail(7200, |_| WELL);
    voyage.passed.insert(2);
    let boats = voyage.running(2);
    voyage.pin(3, &boats[9..]);
    voyage.sail(100, |_| WELL);
    voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
    voyage.roll_back(3);
    assert!(!voyage.recalls(2, 600, |boat| if boats[..6].contains(&boat.id.0) { 0.6 } else { WELL }));
}
