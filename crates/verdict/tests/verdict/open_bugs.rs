//! Expected failures. Each names its file in journal/bugs.

use driftnet_verdict::*;

use crate::{
    fleet::{Fleet, WELL, sick},
    voyage::Voyage,
    weather_after_a_rollout::{complete, sick_on_2},
};

/// What is left of 6.21. A good fix in a storm gives the same reports.
#[test]
#[should_panic(expected = "the sick fix passes")]
fn a_late_sickness_of_every_boat_does_not_hide_the_same_in_its_fix() {
    let mut voyage = complete(12);
    voyage.sail(400, |_| 0.6);
    voyage.stage(3, 3, &[], Style::ByHand);
    voyage.sail(400, |_| 0.6);
    assert!(voyage.verdict(3) != Verdict::Promote, "the sick fix passes");
}

/// What is left of 7.4. The canaries never switch, and take no samples.
#[test]
#[should_panic(expected = "it is not recalled")]
fn a_release_whose_check_starves_health_is_recalled() {
    let mut fleet = Fleet::new(30);
    fleet.boats.iter_mut().for_each(|boat| boat.runs = Runs::Held);
    fleet.stage(6, &[], Style::ByHand);
    let staged = fleet.stages[0].0.clone().unwrap();
    for boat in &mut fleet.boats {
        (boat.runs, boat.health_is_busy) = (Runs::Older, staged.contains(boat.id.0));
    }
    fleet.sail(900, |_| WELL);
    assert!(fleet.recall().is_some(), "it is not recalled");
}

/// What is left of 7.5. A storm over the whole fleet gives the same reports.
#[test]
#[should_panic(expected = "it is not recalled")]
fn a_sick_release_is_recalled_while_all_other_boats_are_cut_off() {
    let mut fleet = Fleet::new(30);
    fleet.stage(6, &[], Style::ByHand);
    fleet.boats.iter_mut().for_each(|boat| boat.is_heard = boat.runs == Runs::This);
    fleet.sail(900, sick(0.5));
    assert!(fleet.recall().is_some(), "it is not recalled");
}

/// What is left of 7.9. Boats that die as they load the release give the same reports.
#[test]
#[should_panic(expected = "the outage recalls it")]
fn canaries_that_sail_away_as_they_are_staged_recall_nothing() {
    let mut voyage = Voyage::new(30);
    voyage.stage(2, 6, &[], Style::ByHand);
    voyage.sail(10, |_| WELL);
    let now = voyage.now;
    voyage.boats.iter_mut().filter(|boat| boat.version == 2).for_each(|boat| boat.away_since = Some(now));
    assert!(!voyage.recalls(2, 600, |_| WELL), "the outage recalls it");
}

/// What is left of 7.11. A storm over the whole fleet gives the same reports.
#[test]
#[should_panic(expected = "it is not recalled")]
fn a_late_sickness_of_twelve_boats_is_recalled() {
    assert!(complete(12).recalls(2, 900, sick_on_2), "it is not recalled");
}

/// 7.14. Each boat is heard once in 100 seconds.
#[test]
#[should_panic(expected = "it has not passed")]
fn slow_reports_do_not_lengthen_a_short_soak() {
    let mut fleet = Fleet::sampling_every(1, 30);
    fleet.soak_s = 10;
    fleet.stage(9, &[], Style::ByHand);
    for turn in 0..6 {
        fleet.boats.iter_mut().for_each(|boat| boat.is_heard = boat.id.0 % 10 == turn);
        fleet.sail(10, |_| WELL);
    }
    assert!(fleet.finding().verdict == Verdict::Promote, "it has not passed");
}
