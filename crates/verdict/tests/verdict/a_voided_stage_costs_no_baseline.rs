//! A boat that has switched cannot measure its baseline again, so that outlasts the time in which a rotation leaves it with no stage.

use driftnet_verdict::*;

use crate::{
    fleet::WELL,
    voyage::{Vessel, Voyage},
};

const CANARIES: &[u16] = &[1, 2, 3, 4];

fn scores(on_old: f64, on_new: f64) -> impl Fn(&Vessel) -> f64 + Copy {
    move |boat| if boat.version == 2 { on_new } else { on_old }
}

fn soaking() -> Voyage {
    let mut voyage = Voyage::new(12);
    voyage.pin(2, CANARIES);
    voyage.sail(60, |_| WELL);
    voyage
}

#[test]
fn if_shore_signs_it_again() {
    for (in_the_gap, later) in [(WELL, WELL), (WELL, 0.2), (0.2, 0.2)] {
        let mut voyage = soaking();
        let stages = voyage.void(2);
        voyage.sail(60, scores(WELL, in_the_gap));
        voyage.sign_again(2, stages);
        assert_eq!(voyage.recalls(2, 400, scores(WELL, later)), later < WELL, "{in_the_gap} {later}");
        assert!(later < WELL || voyage.verdict(2) == Verdict::Promote);
    }
}

#[test]
fn or_the_operator_gives_a_new_one() {
    for (on_old, on_new, is_sick) in [(WELL, WELL, false), (WELL, 0.2, true), (0.2, 0.2, false)] {
        let mut voyage = soaking();
        voyage.void(2);
        voyage.sail(200, scores(on_old, on_new));
        voyage.pin(2, CANARIES);
        assert_eq!(voyage.recalls(2, 600, scores(on_old, on_new)), is_sick, "{on_old} {on_new}");
    }
}
