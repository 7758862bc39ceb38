//! Hours can lie between a stage and the switch. What befalls a boat meanwhile is not the new version's doing.

use driftnet_base::BoatId;
use driftnet_verdict::*;

use crate::{
    fleet::{WELL, time},
    voyage::{Vessel, Voyage},
};

const CANARIES: &[u16] = &[1, 2, 3, 4];
const KEPT: [Runs; 2] = [Runs::Waiting, Runs::Held];

fn well(_: &Vessel) -> f64 {
    WELL
}

fn keep(voyage: &mut Voyage, boats: &[u16], kept: Option<Runs>) {
    boats.iter().for_each(|&boat| voyage.boats[usize::from(boat) - 1].kept = kept);
}

/// Version 2 is staged on boats that are kept from it.
fn staged(boats: usize, canaries: &[u16], kept: Runs, has_last_words: bool) -> Voyage {
    let mut voyage = Voyage::new(boats);
    voyage.has_last_words = has_last_words;
    voyage.pin(2, canaries);
    keep(&mut voyage, canaries, Some(kept));
    voyage.sail(600, well);
    voyage
}

#[test]
fn canaries_that_die_at_the_end_of_a_wait_or_a_hold_recall_the_release() {
    for kept in KEPT {
        let mut voyage = staged(12, &[1, 2, 3, 4, 5, 6], kept, true);
        CANARIES.iter().for_each(|&boat| voyage.die_loading(boat, 2));
        assert!(voyage.recalls(2, 150, well), "{kept:?}");
    }
}

#[test]
fn if_nobody_can_say_what_they_had_shore_alerts() {
    let mut voyage = staged(12, &[1, 2, 3, 4, 5, 6], Runs::Waiting, false);
    CANARIES.iter().for_each(|&boat| voyage.die_loading(boat, 2));
    assert!(!voyage.recalls(2, 180, well));
    assert_eq!(voyage.finding(2).alert, Some(Alert::Strayed(CANARIES.iter().copied().map(BoatId).collect())));
}

#[test]
fn canaries_that_sail_off_before_they_have_tried_it_recall_nothing() {
    for (kept, has_last_words) in KEPT.into_iter().flat_map(|kept| [(kept, false), (kept, true)]) {
        let mut voyage = staged(12, CANARIES, kept, has_last_words);
        voyage.boats[..CANARIES.len()].iter_mut().for_each(|boat| boat.away_since = Some(voyage.now));
        assert!(!voyage.recalls(2, 2400, well) && voyage.finding(2).alert.is_some(), "{kept:?}");
    }
}

#[test]
fn nor_do_those_that_left_just_before_the_stage() {
    let mut voyage = Voyage::new(12);
    voyage.has_last_words = true;
    voyage.boats[..CANARIES.len()].iter_mut().for_each(|boat| boat.away_since = Some(voyage.now));
    voyage.pin(2, CANARIES);
    assert!(!voyage.recalls(2, 600, well) && voyage.finding(2).alert.is_some());
}

#[test]
fn boats_that_die_while_they_wait_for_the_next_release_recall_the_one_that_they_run() {
    let mut voyage = Voyage::new(12);
    voyage.has_last_words = true;
    voyage.pin(2, CANARIES);
    voyage.sail(100, well);
    keep(&mut voyage, CANARIES, Some(Runs::Waiting));
    voyage.pin(3, CANARIES);
    voyage.sail(100, well);
    voyage.boats[..CANARIES.len()].iter_mut().for_each(|boat| boat.away_since = Some(voyage.now));
    assert!(voyage.recalls(2, 150, well) && !voyage.is_sick(3));
}

#[test]
fn so_do_boats_that_keep_crashing_meanwhile() {
    for kept in KEPT {
        let mut voyage = Voyage::new(16);
        voyage.stage(2, 4, &[], Style::ByHand);
        voyage.sail(200, well);
        let boats = voyage.running(2);
        keep(&mut voyage, &boats, Some(kept));
        voyage.stage(3, 4, &boats, Style::ByHand);
        voyage.sail(10, well);
        let is_recalled = (0..8).any(|_| {
            boats.iter().for_each(|&boat| voyage.crash(boat));
            voyage.recalls(2, 30, well)
        });
        assert!(is_recalled && !voyage.is_sick(3), "{kept:?}");
    }
}

#[test]
fn power_cuts_before_the_switch_do_not_count_against_the_release() {
    for (kept, cuts, gap_s) in
        KEPT.into_iter().flat_map(|kept| [(kept, 1, 10), (kept, 3, 10), (kept, 3, 400)])
    {
        let mut voyage = Voyage::new(16);
        voyage.stage(2, 4, &[], Style::ByHand);
        keep(&mut voyage, &Vec::from_iter(1..=16), Some(kept));
        voyage.sail(0, well);
        let is_staged = |boat: &&Vessel| boat.logbook.in_hand(time(voyage.now)).is_some();
        let canaries = Vec::from_iter(voyage.boats.iter().filter(is_staged).map(|boat| boat.id.0));
        for _ in 0..cuts {
            canaries.iter().for_each(|&boat| voyage.crash(boat));
            voyage.sail(40, well);
        }
        voyage.sail(gap_s, well);
        keep(&mut voyage, &Vec::from_iter(1..=16), None);
        assert!(!voyage.recalls(2, 400, well), "{kept:?}, {cuts} cuts, {gap_s} s before");
        assert_eq!((voyage.running(2), voyage.verdict(2)), (canaries, Verdict::Promote));
    }
}

#[test]
fn a_small_stage_is_not_healthy_once_one_of_its_boats_has_died_as_it_loaded() {
    for soak_s in [30, 300] {
        let mut voyage = Voyage::new(30);
        (voyage.has_last_words, voyage.soak_s) = (true, soak_s);
        voyage.stage(2, 6, &[], Style::ByHand);
        voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
        voyage.sail(0, well);
        let unlucky =
            voyage.boats.iter().find(|boat| boat.logbook.in_hand(time(voyage.now)).is_some()).unwrap().id;
        voyage.die_loading(unlucky.0, 2);
        voyage.boats.iter_mut().for_each(|boat| boat.can_switch = true);
        for _ in 0..60 {
            voyage.sail(10, well);
            assert_ne!(voyage.verdict(2), Verdict::Promote, "with a soak of {soak_s} s");
        }
        assert_eq!(voyage.finding(2).alert, Some(Alert::Fallen(vec![unlucky])));
    }
}

/// The stage has so many boats, and so many of those are on hold.
fn with_held_canaries(fleet: usize, canaries: usize, held: usize, next_size: Option<usize>) -> Voyage {
    let mut voyage = Voyage::new(fleet);
    voyage.next_size = next_size;
    voyage.stage(2, canaries, &[], Style::ByHand);
    voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
    voyage.sail(0, well);
    let is_staged = |boat: &&mut Vessel| boat.logbook.in_hand(time(voyage.now)).is_some();
    voyage.boats.iter_mut().filter(is_staged).take(held).for_each(|boat| boat.kept = Some(Runs::Held));
    voyage.boats.iter_mut().for_each(|boat| boat.can_switch = true);
    voyage.sail(320, well);
    voyage
}

#[test]
fn a_stage_passes_only_on_most_of_the_boats_that_it_was_meant_to_have() {
    assert_eq!(with_held_canaries(16, 8, 3, Some(16)).verdict(2), Verdict::Promote);
    for held in [4, 7, 8] {
        let mut voyage = with_held_canaries(16, 8, held, Some(16));
        let Verdict::TossAgain(widening) = voyage.verdict(2) else {
            panic!("with {held} held, nobody is drawn")
        };
        voyage.stage(2, widening.size, &[], Style::Again(widening));
        voyage.sail(10, well);
        assert!(voyage.running(2).len() >= 5 && voyage.verdict(2) != Verdict::Promote);
        voyage.sail(320, well);
        assert_eq!(voyage.verdict(2), Verdict::Promote, "with {held} held");
    }
}

#[test]
fn shore_alerts_if_it_cannot_replace_the_held_canaries_with_32_boats() {
    let stuck = Some(Alert::Stuck(Reason::Held));
    assert_eq!(with_held_canaries(16, 8, 7, None).finding(2).alert, stuck);
    let at_the_limit = with_held_canaries(200, 80, 71, Some(200)).verdict(2);
    assert!(matches!(at_the_limit, Verdict::TossAgain(Widening { size: 112, .. })), "{at_the_limit:?}");
    assert_eq!(with_held_canaries(200, 80, 72, Some(200)).finding(2).alert, stuck);
}

#[test]
fn a_report_names_seven_lost_boats_and_first_those_that_had_the_release() {
    for lost in [MOST_LOST, MOST_LOST + 1] {
        let mut voyage = Voyage::new(30);
        voyage.has_last_words = true;
        voyage.stage(2, 1, &[], Style::ByHand);
        voyage.sail(10, well);
        let canary = BoatId(voyage.running(2)[0]);
        let mut controls = voyage.boats.iter_mut().filter(|boat| boat.id != canary);
        controls.by_ref().take(lost - 1).for_each(|boat| boat.away_since = Some(voyage.now));
        let witness = usize::from(controls.next().unwrap().id.0) - 1;
        voyage.boats[usize::from(canary.0) - 1].away_since = Some(voyage.now);
        voyage.sail(130, well);
        let words = voyage.boats[witness].logbook.last_words();
        assert_eq!((words.len(), words[0].boat, words[0].version), (MOST_LOST, canary, Some(2)));
    }
}

#[test]
fn canaries_on_0_4_0_that_die_beside_newer_boats_recall_the_release() {
    let mut voyage = Voyage::new(12);
    (voyage.has_last_words, voyage.mute) = (true, CANARIES.to_vec());
    voyage.pin(2, CANARIES);
    voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
    voyage.sail(10, well);
    CANARIES.iter().for_each(|&boat| voyage.die_loading(boat, 2));
    assert!(voyage.recalls(2, 150, well));
}

#[test]
fn a_stage_is_not_late_while_its_boats_load_after_a_long_wait() {
    for kept in KEPT {
        let mut voyage = staged(16, CANARIES, kept, true);
        voyage.sail(2400, well);
        voyage.waited_until = voyage.finding(2).waited_until;
        voyage.next_size = Some(16);
        keep(&mut voyage, CANARIES, None);
        voyage.boats.iter_mut().for_each(|boat| boat.can_switch = false);
        voyage.sail(20, well);
        let Finding { verdict, alert, .. } = voyage.finding(2);
        assert_eq!((verdict, alert), (Verdict::Wait(Reason::Soaking), None), "{kept:?}");
        // A load that never ends is late after all.
        voyage.sail(2400, well);
        assert!(matches!(voyage.verdict(2), Verdict::TossAgain(_)), "{kept:?}");
    }
}
