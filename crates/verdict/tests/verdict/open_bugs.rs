//! Expected failures. Each names its file in journal/bugs.

use driftnet_verdict::*;

use crate::{fleet::WELL, voyage::Voyage};

/// What is left of 6.50.
#[test]
#[should_panic(expected = "the fall is excused")]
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

/// 6.53.
#[test]
#[should_panic(expected = "the storm recalls it")]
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

/// 6.54.
#[test]
#[should_panic(expected = "the squall recalls it")]
fn a_squall_over_pinned_canaries_recalls_no_complete_rollout() {
    let mut voyage = Voyage::new(32);
    for (size, pinned) in [(3, &[4, 5, 6][..]), (32, &[])] {
        voyage.stage(2, size, pinned, Style::Rollout { hold_back: 0 });
        voyage.sail(900, |_| WELL);
    }
    voyage.passed.insert(2);
    assert!(!voyage.recalls(2, 400, |boat| if boat.id.0 <= 9 { 0.6 } else { WELL }), "the squall recalls it");
}
