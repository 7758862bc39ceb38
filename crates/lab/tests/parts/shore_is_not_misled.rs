//! Neither the order in which reports arrive, nor what a boat says of its neighbours, decides what shore believes or does.

use crate::shore_alone::{
    fleet::{noise, one_file},
    *,
};
use driftnet_release::*;
use driftnet_shore::*;

fn shown(shore: &ShoreAlone, boat: u16) -> Option<Version> {
    shore.view().boats[usize::from(boat) - 1].report.as_ref()?.state.running
}

fn written(shore: &mut ShoreAlone, boot: u16, running: Version) -> bytes::Bytes {
    let mut report = Report { boot, ..shore.report(7) };
    report.state.running = Some(running);
    report.sign(&key(7), &FLEET.trust)
}

#[test]
fn a_late_report_from_before_a_restart_does_not_replace_a_newer_one() {
    for (was_heard, lists_apart) in [(true, false), (true, true), (false, true)] {
        let mut shore = ShoreAlone::new();
        shore.hear([7].into_iter().filter(|_| was_heard), |report| report.boot = 1);
        let late = written(&mut shore, 1, NEW);
        shore.wait(if lists_apart { 120 } else { 0 });
        let newer = written(&mut shore, 2, Version::FACTORY);
        shore.deliver(newer);
        shore.deliver(late);
        assert_eq!(shown(&shore, 7), Some(Version::FACTORY), "{was_heard}, {lists_apart}");
    }
}

#[test]
fn nor_does_it_if_shore_has_restarted_since_both_were_written() {
    let mut shore = ShoreAlone::new();
    shore.hear([], |_| {});
    let late = written(&mut shore, 1, NEW);
    shore.wait(120);
    let newer = written(&mut shore, 2, Version::FACTORY);
    shore.restart();
    shore.deliver(newer);
    shore.deliver(late);
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY));
}

#[test]
fn two_boots_that_are_first_heard_in_the_wrong_order_are_put_right_by_the_poll() {
    let mut shore = ShoreAlone::new();
    shore.hear([], |_| {});
    let late = written(&mut shore, 1, NEW);
    let newer = written(&mut shore, 2, Version::FACTORY);
    shore.deliver(newer);
    shore.deliver(late);
    shore.wait(11);
    assert_eq!(MissingList::claimed(&shore.signed_missing_list).unwrap().polled, [BoatId(7)]);
    let answer = written(&mut shore, 2, Version::FACTORY);
    shore.deliver(answer);
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY));
}

#[test]
fn a_late_report_does_not_replace_a_newer_one_even_until_the_poll() {
    let mut shore = ShoreAlone::new();
    shore.hear([], |_| {});
    let late = written(&mut shore, 1, NEW);
    let newer = written(&mut shore, 2, Version::FACTORY);
    shore.restart();
    shore.deliver(newer);
    shore.deliver(late);
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY), "X2");
}

/// A boat that has just started has heard no list, or an old one from a neighbour.
#[test]
fn nor_does_one_that_names_a_later_list_than_the_newer() {
    for shore_restarts in [false, true] {
        let mut shore = ShoreAlone::new();
        shore.hear([], |_| {});
        let newer = written(&mut shore, 2, Version::FACTORY);
        shore.wait(120);
        let late = written(&mut shore, 1, NEW);
        shore_restarts.then(|| shore.restart());
        shore.deliver(newer);
        shore.deliver(late);
        assert_eq!(shown(&shore, 7), Some(Version::FACTORY), "{shore_restarts}");
    }
}

/// As a start that runs the factory version answers shore's latest question, if that asks it.
fn answer(shore: &mut ShoreAlone, boot: u16) -> Option<bytes::Bytes> {
    let stamp = shore.questions.last().filter(|question| question.asked.contains(7))?.stamp;
    Some(Report { boot, stamp, ..shore.report(7) }.sign(&key(7), &FLEET.trust))
}

/// Shore must ask within two seconds.
fn is_asked_and_answers(shore: &mut ShoreAlone, boot: u16) {
    shore.questions.clear();
    shore.wait(2);
    let answer = answer(shore, boot).expect("X2: it was not asked");
    shore.deliver(answer);
}

/// A shore that lacks the rollout key hears two starts, of which the newer runs the factory version.
fn with_no_lists(is_in_order: bool) -> ShoreAlone {
    let mut shore = ShoreAlone::new();
    shore.restart_without_its_key();
    let mut reports = [written(&mut shore, 1, NEW), written(&mut shore, 2, Version::FACTORY)];
    (!is_in_order).then(|| reports.reverse());
    reports.into_iter().for_each(|report| shore.deliver(report));
    shore
}

#[test]
fn a_shore_that_signs_no_lists_still_follows_a_restart() {
    let mut shore = with_no_lists(true);
    is_asked_and_answers(&mut shore, 2);
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY));
    shore.wait(600);
    let heartbeat = written(&mut shore, 2, Version(3));
    shore.deliver(heartbeat);
    shore.wait(600);
    assert_eq!((shown(&shore, 7), shore.questions.len()), (Some(Version(3)), 1));
}

#[test]
fn and_is_not_misled_by_a_late_report() {
    assert_eq!(shown(&with_no_lists(false), 7), Some(Version::FACTORY), "X2");
}

#[test]
fn nor_by_a_late_answer_or_an_overtaken_one() {
    let mut shore = ShoreAlone::new();
    shore.restart_without_its_key();
    let first = written(&mut shore, 1, NEW);
    shore.deliver(first);
    shore.wait(2);
    let late = answer(&mut shore, 1).unwrap();
    let restarted = written(&mut shore, 2, Version::FACTORY);
    shore.deliver(restarted);
    shore.wait(11);
    let overtaken = answer(&mut shore, 2).unwrap();
    shore.wait(21);
    let answered = answer(&mut shore, 2).unwrap();
    let newest = written(&mut shore, 2, Version(3));
    shore.deliver(answered.clone());
    shore.deliver(newest);
    for report in [late, overtaken, answered] {
        shore.deliver(report);
        assert_eq!(shown(&shore, 7), Some(Version(3)));
    }
}

/// The start that is running has nothing to say for ten minutes.
#[test]
fn nor_for_long_by_a_late_report_that_is_the_first_it_hears() {
    let mut shore = ShoreAlone::new();
    let late = written(&mut shore, 1, NEW);
    shore.restart_without_its_key();
    shore.deliver(late);
    is_asked_and_answers(&mut shore, 2);
    shore.wait(8);
    is_asked_and_answers(&mut shore, 2);
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY));
}

#[test]
fn it_asks_a_silent_boat_ever_more_rarely_and_one_that_is_back_at_once() {
    let mut shore = with_no_lists(true);
    shore.wait(3600);
    assert!((8..=12).contains(&shore.questions.len()), "{}", shore.questions.len());
    let back = written(&mut shore, 2, Version::FACTORY);
    shore.deliver(back);
    is_asked_and_answers(&mut shore, 2);
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY));
}

#[test]
fn it_believes_a_start_that_has_answered_that_its_detector_runs_again() {
    let mut shore = ShoreAlone::new();
    shore.hear([7], |report| (report.state.running, report.state.waiting) = (None, Some(Waiting::Stopped)));
    shore.restart_without_its_key();
    let restarted = written(&mut shore, 2, Version::FACTORY);
    shore.deliver(restarted);
    assert!(shore.view().boats[6].no_model);
    is_asked_and_answers(&mut shore, 2);
    assert!(!shore.view().boats[6].no_model);
}

/// There are too many to poll.
#[test]
fn a_boat_whose_starts_cannot_be_put_in_order_is_awaited_until_it_reports_again() {
    let mut shore = ShoreAlone::new();
    shore.hear([], |_| {});
    for boot in [1, 2] {
        for boat in 1..=BOATS {
            let report = Report { boot, ..shore.report(boat) };
            shore.deliver(report.sign(&key(boat), &FLEET.trust));
        }
    }
    shore.wait(120);
    assert_eq!(shore.missing_list.awaited.len(), usize::from(BOATS));
    shore.hear(1..=BOATS, |report| (report.boot, report.state.running) = (2, Some(NEW)));
    shore.wait(11);
    assert!(shore.missing_list.awaited.is_empty() && shown(&shore, BOATS) == Some(NEW));
}

/// The last boat takes the place on the tour that would be drawn, if the lots came from the manifest's name alone.
#[test]
fn a_captured_boat_cannot_make_itself_the_canary() {
    let was_the_canary = |&seed: &u64| {
        let mut shore = ShoreAlone::new();
        let next = FLEET.publish(&RELEASE, one_file(&noise(seed, 2000)));
        shore.publish(&next);
        let lot = |boat: u16| Hash::of(&[&next.release.id().0.0[..], &boat.to_le_bytes()].concat()).short();
        let mut tour = Vec::from_iter(1..BOATS);
        tour.sort_by_key(|&boat| lot(boat));
        let behind = tour[(lot(0) as usize % usize::from(BOATS)).saturating_sub(1)];
        shore.hear(1..=BOATS, |report| {
            report.neighbours = vec![BoatId(if report.boat.0 == BOATS { behind } else { 0 })];
        });
        let (version, watch, picks) = (next.release.version, Watch::default(), Picks::default());
        assert_eq!(
            shore.order(Order::Stage(Staging { version, percent: 0.5, watch, picks, named: None })),
            Some(Ok(()))
        );
        shore.cohorts[0].1.contains(&BoatId(BOATS))
    };
    assert!((2..10).filter(was_the_canary).count() <= 1);
}

#[test]
fn a_boat_that_draws_the_number_of_an_earlier_start_is_still_heard() {
    let mut shore = ShoreAlone::new();
    for (boot, serial, running) in [(1, 5000, NEW), (2, 5000, NEW), (1, 1, Version::FACTORY)] {
        shore.wait(700);
        for serial in serial..serial + 2 {
            let mut report = Report { boot, serial, ..shore.report(7) };
            report.state.running = Some(running);
            shore.deliver(report.sign(&key(7), &FLEET.trust));
            shore.wait(20);
        }
        assert_eq!((shown(&shore, 7), shore.view().alerts), (Some(running), vec![]));
    }
}

/// A shore that stands by repeats the list under the next number, which this one has then yet to reach.
#[test]
fn a_replay_is_not_taken_for_such_a_start_after_a_list_that_another_shore_repeated() {
    let mut shore = ShoreAlone::new();
    shore.hear([], |_| {});
    let old = written(&mut shore, 1, NEW);
    shore.deliver(old.clone());
    let mut report = Report { boot: 1, ..shore.report(7) };
    report.stamp.number += 1;
    let newer = report.sign(&key(7), &FLEET.trust);
    shore.deliver(newer);
    shore.deliver(old);
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY), "I4");
}

#[test]
fn nor_is_a_report_that_names_such_a_list_when_it_is_replayed_later() {
    let mut shore = ShoreAlone::new();
    shore.hear([], |_| {});
    let stamp = Stamp { number: shore.missing_list.stamp.number + 1, ..shore.missing_list.stamp };
    let mut old = Report { stamp, ..shore.report(7) };
    old.state.running = Some(NEW);
    let newer = Report { stamp, ..shore.report(7) };
    let [old, newer] = [old, newer].map(|it| it.sign(&key(7), &FLEET.trust));
    shore.deliver(old.clone());
    shore.deliver(newer);
    shore.wait(120);
    shore.deliver(old);
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY), "I4");
}

#[test]
fn a_shore_that_signs_no_lists_does_not_keep_to_a_wrong_guess() {
    let mut shore = ShoreAlone::new();
    shore.restart_without_its_key();
    let [late, later] = [(); 2].map(|()| written(&mut shore, 1, NEW));
    let newer = written(&mut shore, 2, Version::FACTORY);
    shore.deliver(newer);
    shore.deliver(late);
    for _ in 0..2 {
        shore.wait(600);
        let heartbeat = written(&mut shore, 2, Version::FACTORY);
        shore.deliver(heartbeat);
    }
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY), "I5");
    shore.wait(700);
    shore.deliver(later);
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY));
}

/// A relay holds the report until the lists under the new key have reached the number that it names.
fn assert_a_rotation_dates_nothing_anew(is_used_up: bool) {
    let (mut shore, next) = (ShoreAlone::new(), Secret::from_seed([9; 32]));
    shore.restart_with_the_next_key(next.clone());
    shore.hear([7], |report| report.boot = 1);
    shore.wait(3600);
    let (late, number) = (written(&mut shore, 1, NEW), shore.missing_list.stamp.number);
    if is_used_up {
        let thiefs =
            MissingList { stamp: Stamp { number: u32::MAX - 9, shore_boot: 1 }, ..Default::default() };
        shore.receive(driftnet_node::wire::Message::MissingList(
            thiefs.sign(&FLEET.rollout_key, &FLEET.trust),
        ));
        shore.wait(11);
    }
    rotate_to(&mut shore, &next);
    for _ in 0..2 {
        shore.wait(20);
        shore.hear([7], |report| report.boot = 2);
    }
    assert!(shore.missing_list.stamp.number < 1000);
    while shore.missing_list.stamp.number < number {
        shore.wait(10);
    }
    shore.deliver(late);
    assert_eq!((shown(&shore, 7), shore.view().alerts), (Some(Version::FACTORY), vec![]), "J3");
}

#[test]
fn a_late_report_from_before_a_rotation_does_not_pass_for_a_new_one() {
    assert_a_rotation_dates_nothing_anew(false);
}

#[test]
fn nor_if_a_thief_had_used_the_numbers_up() {
    assert_a_rotation_dates_nothing_anew(true);
}

/// The thief shows one boat a list in shore's name, with a number that shore has yet to reach.
#[test]
fn nor_if_it_names_a_list_that_the_thief_made_up() {
    let (mut shore, next) = (ShoreAlone::new(), Secret::from_seed([9; 32]));
    shore.restart_with_the_next_key(next.clone());
    shore.hear([7, 8], |report| report.boot = 1);
    let stamp = Stamp { number: shore.missing_list.stamp.number + 8, ..shore.missing_list.stamp };
    let mut late = Report { boot: 1, stamp, ..shore.report(7) };
    late.state.running = Some(NEW);
    rotate_to(&mut shore, &next);
    for _ in 0..2 {
        shore.wait(20);
        shore.hear([7], |report| report.boot = 2);
    }
    // What shore had heard still counts, so it need not ask again.
    assert!(!shore.missing_list.awaited.contains(8));
    while shore.missing_list.stamp.number < stamp.number {
        shore.wait(10);
    }
    shore.deliver(late.sign(&key(7), &FLEET.trust));
    assert_eq!(shown(&shore, 7), Some(Version::FACTORY), "J3");
}

fn rotate_to(shore: &mut ShoreAlone, next: &Secret<role::Rollout>) {
    let keys = Keys { rollout: next.public(), ..FLEET.trust.keys() };
    let rotation = Rotation { keys, releases: [(NEW, RELEASE.release.id())].into(), stages: [].into() };
    let rotation = Change::Rotate(rotation).sign(&FLEET.root, &FLEET.trust).unwrap();
    assert_eq!(shore.submit(&rotation), Some(Ok(())));
}
