//! A stage passes only on its boats' word that they have soaked the release, and are well.

use driftnet_base::{BoatId, seconds};
use driftnet_verdict::*;

use crate::fleet::{Fleet, Member, WELL, sick, time};

fn first(boats: u16) -> Vec<BoatId> {
    (1..=boats).map(BoatId).collect()
}

fn latency() -> Metric {
    Metric { name: "latency".to_owned(), better: Better::Lower, drop: 10.0 }
}

/// Whether any look in this time finds the stage healthy.
fn passes(fleet: &mut Fleet, span_s: u32, score: impl Fn(&Member) -> f64) -> bool {
    (0..span_s / 10).any(|_| {
        fleet.sail(10, &score);
        fleet.finding().verdict == Verdict::Promote
    })
}

fn switch_on(boat: &mut Member, now: u32) {
    boat.logbook = Logbook::new(time(now), boat.id, Some(seconds(10)), Saved::default());
    boat.logbook.set_clock(time(now), Clock(now));
}

#[test]
fn boats_with_no_baseline_do_not_pass_the_last_stage() {
    let mut fleet = Fleet::new(12);
    fleet.boats[4..].iter_mut().for_each(|boat| switch_on(boat, fleet.now));
    fleet.stage(12, &[], Style::ByHand);
    assert!(!passes(&mut fleet, 900, |boat| if boat.id.0 > 4 { 0.1 } else { WELL }));
    assert!(fleet.finding().alert.is_some());
}

#[test]
fn a_boat_that_boots_into_a_stage_waits_for_its_baseline() {
    let mut fleet = Fleet::new(1);
    fleet.stage(1, &[], Style::ByHand);
    let mut logbook = Logbook::new(time(0), BoatId(1), Some(seconds(10)), Saved::default());
    logbook.follow(time(0), &[(2, &fleet.views())]);
    assert!(logbook.needs_baseline(time(60)), "while the old version loads");
    logbook.note_load(time(60), 1);
    assert!(logbook.needs_baseline(time(150)), "while `health` does not work yet");
    logbook.note_sample(time(160), &[(Metric::SCORE, WELL)]);
    assert!(!logbook.needs_baseline(time(160)));
}

#[test]
fn weather_excuses_no_more_than_it_cost_the_other_boats() {
    for (on_old, on_new, is_recalled) in [(0.91, 0.1, true), (0.5, 0.4, false)] {
        let mut fleet = Fleet::new(12);
        fleet.stage(3, &first(3), Style::ByHand);
        assert!(!passes(&mut fleet, 900, |boat| if boat.runs == Runs::This { on_new } else { on_old }));
        assert_eq!((fleet.recall().is_some(), fleet.finding().alert.is_none()), (is_recalled, is_recalled));
    }
    let mut fleet = Fleet::new(12);
    fleet.stage(3, &first(3), Style::ByHand);
    assert!(passes(&mut fleet, 300, |_| 0.5));
}

/// The harmed boats are those that no lot would show.
#[test]
fn the_last_stage_is_not_healthy_with_a_part_of_the_fleet_sick() {
    for (harmed, has_passed) in [(4, false), (11, false), (11, true)] {
        let mut fleet = Fleet::new(60);
        fleet.stage(60, &[], Style::Rollout { hold_back: 6 });
        let tosses = fleet.stages[0].1.lots.draws.iter().flat_map(|draw| &draw.tosses);
        let drawn: Vec<_> = tosses.map(|toss| toss.drawn).collect();
        let undrawn = fleet.staged().into_iter().filter(|boat| !drawn.contains(boat));
        let harmed: Vec<_> = undrawn.step_by(2).take(harmed).collect();
        let score = |boat: &Member| if harmed.contains(&boat.id) { 0.1 } else { WELL };
        fleet.sail(100, score);
        fleet.has_passed = has_passed;
        assert!(!passes(&mut fleet, 600, score), "{harmed:?}");
    }
}

#[test]
fn an_overdue_stage_does_not_pass_on_a_mere_majority() {
    let mut fleet = Fleet::new(900);
    fleet.stage(27, &[], Style::ByHand);
    fleet.staged()[..9].iter().for_each(|boat| fleet.boats[usize::from(boat.0) - 1].is_heard = false);
    assert!(!passes(&mut fleet, 1200, |_| WELL));
    assert!(passes(&mut fleet, 400, |_| WELL), "the boats are out of contact by now");
}

#[test]
fn the_boats_that_a_doubt_adds_must_soak_too() {
    let mut fleet = Fleet::new(30);
    fleet.stage(3, &[], Style::ByHand);
    fleet.sail(400, |_| WELL);
    fleet.stage(6, &[], Style::Again(Widening { size: 6, among: Default::default() }));
    assert!(!passes(&mut fleet, 290, |_| WELL) && passes(&mut fleet, 10, |_| WELL));
}

#[test]
fn a_stage_waits_for_its_pinned_canary() {
    let mut fleet = Fleet::new(100);
    fleet.next_size = Some(100);
    fleet.boats[0].is_heard = false;
    fleet.stage(10, &first(1), Style::ByHand);
    assert!(!passes(&mut fleet, 2000, |_| WELL));
    assert_eq!(fleet.finding().alert, Some(Alert::Stuck(Reason::Pinned)));
    fleet.boats[0].is_heard = true;
    assert!(passes(&mut fleet, 10, |_| WELL));
}

/// A sick release scores in any weather what the old version does in the storm.
#[test]
fn a_release_that_goes_straight_to_every_boat_in_a_storm_passes_only_once_the_boats_recover() {
    for (fair_min, storm_min) in [(60, 5), (10, 5), (600, 120)] {
        let mut fleet = Fleet::new(12);
        fleet.sail(60 * fair_min, |_| WELL);
        fleet.sail(60 * storm_min, |_| 0.7);
        fleet.stage(12, &[], Style::ByHand);
        assert!(!passes(&mut fleet, 1200, |_| 0.7), "a storm of {storm_min} minutes");
        assert!(fleet.finding().alert.is_some());
        assert!(passes(&mut fleet, 300, |_| WELL));
    }
}

/// A known limit: as far back as the boats remember, they have scored what they score on the release.
#[test]
#[should_panic(expected = "the sick release passed")]
fn nor_does_it_pass_on_boats_that_started_in_the_storm() {
    let mut fleet = Fleet::new(12);
    for boat in &mut fleet.boats {
        switch_on(boat, fleet.now);
        boat.logbook.note_load(time(fleet.now), 1);
    }
    fleet.sail(300, |_| 0.7);
    fleet.stage(12, &[], Style::ByHand);
    assert!(!passes(&mut fleet, 1200, |_| 0.7), "the sick release passed");
}

/// Two canaries of five are too few for a recall.
#[test]
fn a_storm_that_takes_the_other_boats_down_to_the_sick_ones_passes_nothing() {
    let mut fleet = Fleet::new(30);
    fleet.stage(5, &[], Style::ByHand);
    let harmed = fleet.staged()[..2].to_vec();
    assert!(!passes(&mut fleet, 400, |boat| if harmed.contains(&boat.id) { 0.7 } else { WELL }));
    assert!(!passes(&mut fleet, 3600, |_| 0.7));
    assert!(passes(&mut fleet, 300, |_| WELL), "it was a squall after all");
}

/// A known limit: these are the reports of a good release in a storm, which must not be held.
#[test]
#[should_panic(expected = "the sick release passed")]
fn nor_does_a_storm_that_hides_the_sickness_from_the_start() {
    let mut fleet = Fleet::new(30);
    fleet.stage(5, &[], Style::ByHand);
    assert!(!passes(&mut fleet, 1200, |_| 0.7), "the sick release passed");
}

#[test]
fn a_score_is_judged_wherever_boats_give_it() {
    for scorers in [0, 6] {
        let mut fleet = Fleet::new(12);
        fleet.metrics.push(latency());
        let health = |boat: &Member| {
            let score = (boat.id.0 <= scorers).then(|| (Metric::SCORE, sick(0.1)(boat)));
            score.into_iter().chain([("latency", 40.0)]).collect()
        };
        fleet.sail_with(400, health);
        fleet.stage(4, &[], Style::ByHand);
        fleet.sail_with(300, health);
        assert_eq!(fleet.finding().verdict == Verdict::Promote, scorers == 0);
    }
}

#[test]
fn no_number_of_other_metrics_hides_a_watched_one() {
    let names: Vec<&str> = (0..400).map(|class| &*format!("class_{class}").leak()).collect();
    for (classes, is_slow) in [(40, false), (40, true), (400, false)] {
        let mut fleet = Fleet::new(12);
        fleet.metrics.push(latency());
        for boat in &mut fleet.boats {
            switch_on(boat, fleet.now);
            boat.logbook.note_load(time(fleet.now), 1);
        }
        let health = |boat: &Member| {
            let (score, latency) = match boat.runs {
                Runs::This if is_slow => (WELL, 90.0),
                Runs::This => (0.1, 40.0),
                _ => (WELL, 40.0),
            };
            let others = names[..classes].iter().map(|&name| (name, 0.5));
            others.chain([("latency", latency), (Metric::SCORE, score)]).collect()
        };
        fleet.sail_with(300, health);
        fleet.stage(3, &[], Style::ByHand);
        fleet.sail_with(120, health);
        assert!(fleet.recall().is_some(), "{classes} classes");
    }
}

/// A region has a fine spell just before one of two stages. Its boats of that stage then score this.
fn passes_after_a_fine_spell(before_the_last: bool, later: f64) -> bool {
    let mut fleet = Fleet::new(200);
    let spell = |is_on: bool| move |boat: &Member| if is_on && boat.id.0 <= 80 { 0.99 } else { 0.9 };
    fleet.sail(400, spell(!before_the_last));
    fleet.stage(50, &[], Style::Rollout { hold_back: 0 });
    let first = fleet.staged();
    fleet.sail(400, spell(before_the_last));
    fleet.stage(200, &[], Style::Rollout { hold_back: 0 });
    let is_lucky = |boat: &Member| boat.id.0 <= 80 && first.contains(&boat.id) != before_the_last;
    passes(&mut fleet, 900, |boat| if is_lucky(boat) { later } else { 0.9 })
}

#[test]
fn a_fine_spell_in_one_stages_baselines_does_not_hold_up_the_last_stage_or_excuse_more_than_itself() {
    for before_the_last in [true, false] {
        assert!(passes_after_a_fine_spell(before_the_last, 0.9), "{before_the_last}");
        assert!(!passes_after_a_fine_spell(before_the_last, 0.8), "{before_the_last}");
    }
}
