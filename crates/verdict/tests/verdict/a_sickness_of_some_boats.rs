//! A release that harms only some of the boats that run it.

use driftnet_base::{BitSet, Rng};
use driftnet_verdict::*;

use crate::fleet::{Fleet, Member, WELL, tour};

const ROLLOUT: Style = Style::Rollout { hold_back: 0 };

fn sick_among(boats: &BitSet) -> impl Fn(&Member) -> f64 {
    |boat| if boat.runs == Runs::This && boats.contains(boat.id.0) { 0.5 } else { WELL }
}

fn tosses(fleet: &Fleet) -> Vec<Toss> {
    fleet.stages[0].1.lots.draws[0].tosses.clone()
}

#[test]
fn controls_that_sicken_after_their_own_switch_do_not_speak_for_the_release() {
    let mut fleet = Fleet::new(900);
    fleet.stage(27, &[], ROLLOUT);
    let tosses = tosses(&fleet);
    let drawn = tosses.iter().step_by(2).map(|toss| toss.drawn);
    let controls: Vec<_> = tosses.iter().skip(1).step_by(2).map(|toss| toss.controls[0]).collect();
    fleet.stage(27 + controls.len(), &controls, Style::ByHand);
    fleet.sail(100, sick_among(&drawn.chain(controls).map(|boat| boat.0).collect()));
    assert!(matches!(fleet.recall(), Some(Evidence { rule: Rule::Lots { .. }, .. })));
}

#[test]
fn alarms_with_a_single_score_make_shore_ask_their_groups() {
    let mut fleet = Fleet::new(900);
    fleet.stage(225, &[], ROLLOUT);
    let harmed: Vec<_> = tosses(&fleet).into_iter().step_by(5).collect();
    let sick = harmed.iter().map(|toss| toss.drawn.0).collect();
    fleet.sail(40, sick_among(&sick));
    fleet.boats.iter_mut().for_each(|boat| boat.is_heard = false);
    fleet.sail(50, sick_among(&sick));
    let wanted = fleet.finding().wanted;
    assert!(harmed.iter().take(20).flat_map(Toss::members).all(|boat| wanted.contains(&boat)));
}

#[test]
fn an_extra_draw_stays_near_the_doubt_and_spares_most_of_its_controls() {
    let among: BitSet = (100..108).chain(150..158).collect();
    let style = Style::Again(Widening { size: 3, among: among.clone() });
    let order = Order { fleet: 900, size: 3, pinned: &[], named: &[], style };
    let cohorts = (0..100).map(|seed| draw(&order, &[], &tour(900), &mut Rng::with_seed(seed)).unwrap());
    let drawn: Vec<_> = cohorts.flat_map(|it| it.boats.unwrap().iter().collect::<Vec<_>>()).collect();
    assert!(drawn.iter().all(|boat| (100..158).contains(boat)));
    assert!(2 * drawn.iter().filter(|&&boat| among.contains(boat)).count() < drawn.len());
}

#[test]
fn a_stage_that_has_used_up_its_controls_is_judged_beside_its_steady_boats() {
    let mut fleet = Fleet::new(30);
    fleet.stage(9, &[], ROLLOUT);
    fleet.stage(29, &[], Style::Again(Widening { size: 29, among: BitSet::default() }));
    let sick = fleet.staged().iter().step_by(8).map(|boat| boat.0).collect();
    fleet.sail(400, sick_among(&sick));
    assert!(fleet.recall().is_some(), "{:?}", fleet.finding().verdict);
}

#[test]
fn the_lots_convict_a_minority_long_after_the_rollout() {
    let mut fleet = Fleet::new(200);
    for size in [50, 200] {
        fleet.stage(size, &[], ROLLOUT);
        fleet.sail(600, |_| WELL);
    }
    fleet.has_passed = true;
    let sick = tosses(&fleet)[..20].iter().map(|toss| toss.drawn.0).collect();
    fleet.sail(100, sick_among(&sick));
    assert!(matches!(fleet.recall(), Some(Evidence { rule: Rule::Lots { .. }, .. })));
}

#[test]
fn an_island_that_misses_the_rollout_has_lots_of_its_own_in_the_last_stage() {
    let mut tour = tour(200);
    tour[100..140].iter_mut().for_each(|boat| boat.is_heard = false);
    let order = Order { fleet: 200, size: 200, pinned: &[], named: &[], style: ROLLOUT };
    let lots = draw(&order, &[], &tour, &mut Rng::with_seed(1)).unwrap().lots;
    let is_away = |toss: &&Toss| toss.members().all(|boat| (101..=140).contains(&boat.0));
    assert!(lots.draws.iter().map(|it| it.tosses.iter().filter(is_away).count()).eq([10, 10]));
}
