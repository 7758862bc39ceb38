//! No wall clock shortens a hold or a holdback, or keeps a hold from being replaced.

use std::time::Duration;

use driftnet_release::*;
use driftnet_shore::*;

use crate::{
    sea::{MINUTE, Sea, plan, well},
    shore_alone::*,
    three_shores::*,
};

const DAY: u64 = 86_400;

/// What a boat would take from the latest list: the number of its hold, and the seconds left.
fn listed_for(shore: &ShoreAlone, boat: u16) -> Option<(u32, u32)> {
    let MissingList { instructions, clock, .. } = &shore.missing_list;
    instructions.iter().rev().filter(|it| it.is_for(BoatId(boat))).find_map(|it| match it.task {
        Task::Hold(hold) => Some((it.number, hold.left_s(*clock))),
        Task::SendLog => None,
    })
}

fn hold_of(boat: u16, seconds: u64) -> Order {
    let boats = Addressees { names: vec![format!("boat{boat}")], ..Addressees::default() };
    Order::Hold { boats, length: Duration::from_secs(seconds), on_every_track: true }
}

/// Returns the order's number.
fn give(shore: &mut ShoreAlone, order: Order) -> u32 {
    shore.order(order).unwrap().unwrap();
    shore.wait(2);
    listed_for(shore, 1).unwrap().0
}

fn obey(shore: &mut ShoreAlone, number: u32) {
    shore.hear([1], |it| (it.health.shore_hold, it.health.is_held) = (Some(number), true));
}

fn shown(shore: &ShoreAlone) -> Option<HoldView> {
    shore.view().boats[0].hold
}

fn own_orders(shore: &ShoreAlone) -> Vec<Hold> {
    let own = shore.view().audit.into_iter().filter(|it| it.who.is_none());
    own.filter_map(|it| if let AuditAction::Held { hold, .. } = it.action { Some(hold) } else { None })
        .collect()
}

fn restore(shore: &mut ShoreAlone) {
    shore.restart_with(notes_of_restore(&shore.notes(), 0, 7).0);
}

fn rotation_to(next: &Secret<role::Rollout>) -> Verified<Record> {
    let keys = Keys { rollout: next.public(), ..FLEET.trust.keys() };
    let rotation = Rotation { keys, releases: [(NEW, RELEASE.release.id())].into(), stages: [].into() };
    Change::Rotate(rotation).sign(&FLEET.root, &FLEET.trust).unwrap()
}

#[test]
fn a_restart_with_any_clock_leaves_what_was_left() {
    for lead_s in [0, 39 * DAY, 41 * DAY, 100 * DAY] {
        let mut shore = ShoreAlone::new();
        shore.clock_lead_s = 40 * DAY;
        shore.restart();
        let number = give(&mut shore, hold(6 * 3600));
        let Task::Hold(taken) = shore.missing_list.instructions[0].task else { panic!("it is a hold") };
        shore.wait(1000);
        shore.clock_lead_s = lead_s;
        shore.restart();
        // An order under the wrong date must not make shore forget the hold either.
        shore.order(hold_of(2, 60)).unwrap().unwrap();
        shore.wait(2);
        assert_eq!(taken.left_s(shore.missing_list.clock), taken.length_s, "the list shortens it");
        let (listed, left_s) = listed_for(&shore, 1).unwrap();
        assert!(listed == number && (20_595..20_610).contains(&left_s), "{lead_s}: {left_s}");
        obey(&mut shore, number);
        assert!(shown(&shore).is_some_and(|it| it.confirmed && it.left_s > 20_500), "{lead_s}");
    }
}

#[test]
fn shore_ends_a_hold_on_time_for_a_boat_that_has_counted_less() {
    let mut shore = ShoreAlone::new();
    let number = give(&mut shore, hold(100));
    obey(&mut shore, number);
    shore.wait(90);
    assert_eq!((listed_for(&shore, 1), own_orders(&shore)), (None, vec![]));
    shore.wait(6);
    assert_eq!(listed_for(&shore, 1), Some((number + 1, 0)));
    assert_eq!(shore.view().boats[0].hold_order.unwrap().again_as, Some(number + 1));
    shore.restart();
    shore.wait(200);
    assert_eq!(own_orders(&shore).len(), 1);
}

#[test]
fn after_an_outage_status_promises_no_time_that_the_boat_has_spent() {
    let mut shore = ShoreAlone::new();
    let number = give(&mut shore, hold(3600));
    shore.skip_to(shore.time() + Duration::from_secs(1000));
    shore.restart();
    assert_eq!(shown(&shore), Some(HoldView { left_s: 3600, confirmed: false }));
    obey(&mut shore, number);
    assert!((2580..2600).contains(&shown(&shore).unwrap().left_s));
    shore.wait(2600);
    assert_eq!((shown(&shore), own_orders(&shore)), (None, vec![]));
}

#[test]
fn the_seconds_that_run_down_cause_no_more_lists() {
    let lists_in_an_hour = |seconds| {
        let mut shore = ShoreAlone::new();
        give(&mut shore, hold(seconds));
        shore.wait(3600);
        shore.missing_list.stamp.number
    };
    assert_eq!(lists_in_an_hour(DAY), lists_in_an_hour(0));
}

#[test]
fn a_hold_that_a_fast_clock_numbered_is_replaced_by_a_shore_that_has_lost_it() {
    for has_reported in [true, false] {
        let (mut shore, lost) = (ShoreAlone::new(), 400 * DAY as u32);
        has_reported.then(|| obey(&mut shore, lost));
        give(&mut shore, hold(600));
        obey(&mut shore, lost);
        let (number, left_s) = listed_for(&shore, 1).unwrap();
        assert!(number > lost && (590..=600).contains(&left_s), "{number}, {left_s}");
        assert_eq!(own_orders(&shore).len(), usize::from(!has_reported));
    }
}

#[test]
fn a_restored_shore_takes_no_lost_order_for_its_own_of_the_same_number() {
    let mut shore = ShoreAlone::new();
    restore(&mut shore);
    let number = give(&mut shore, hold(600));
    obey(&mut shore, number);
    assert!(!shown(&shore).unwrap().confirmed);
    let (again, _) = listed_for(&shore, 1).unwrap();
    obey(&mut shore, again);
    assert!(again > number && shown(&shore).unwrap().confirmed);
}

#[test]
fn a_number_that_the_fleet_has_seen_is_passed_though_it_comes_late() {
    let mut shore = ShoreAlone::new();
    let number = give(&mut shore, hold(600));
    let mut note = |number, is_in_log| {
        let Station::Shore(inner) = &mut shore.node else { panic!("it is shore") };
        inner.note_hold_number(number, is_in_log);
        shore.wait(3);
        listed_for(&shore, 1).unwrap().0
    };
    assert_eq!([note(number, true), note(u32::MAX, false)], [number; 2]);
    assert_eq!([note(number + 5000, false), note(number + 5000, false)], [number + 5001; 2]);
}

#[test]
fn also_after_the_boat_has_seemed_to_confirm_it() {
    let mut shore = ShoreAlone::new();
    let number = give(&mut shore, hold(600));
    obey(&mut shore, number);
    let Station::Shore(inner) = &mut shore.node else { panic!("it is shore") };
    inner.note_hold_number(number, false);
    shore.wait(3);
    assert!(listed_for(&shore, 1).is_some_and(|(again, _)| again > number));
}

#[test]
fn no_old_order_is_given_again_or_ended_over_one_that_is_lost() {
    for (is_restored, has_reported) in [(true, true), (true, false), (false, true)] {
        let mut shore = ShoreAlone::new();
        let number = give(&mut shore, hold(100));
        if is_restored {
            restore(&mut shore)
        } else {
            shore.restart()
        }
        has_reported.then(|| obey(&mut shore, number + 60));
        shore.wait(200);
        assert_eq!(own_orders(&shore), []);
    }
}

/// A copy of a running shore's memory is put back, so this run has seen the boat confirm the old order.
#[test]
fn nor_is_one_of_this_run_that_the_boat_has_confirmed() {
    let mut shore = ShoreAlone::new();
    let number = give(&mut shore, hold(0));
    obey(&mut shore, number);
    let Station::Shore(inner) = &mut shore.node else { panic!("it is shore") };
    inner.note_hold_number(number + 60, false);
    obey(&mut shore, number + 60);
    assert_eq!(own_orders(&shore), []);
}

fn hear_of_a_lost_order(shore: &mut ShoreAlone, number: u32) {
    let Station::Shore(inner) = &mut shore.node else { panic!("it is shore") };
    inner.note_hold_number(number, false);
    shore.wait(3);
}

/// An image of shore is put back. Its next order has the number of the first that it has lost, which the boat names.
#[test]
fn a_number_confirms_no_hold_once_shore_hears_that_lost_orders_have_passed_it() {
    for had_reported in [false, true] {
        let mut shore = ShoreAlone::new();
        had_reported.then(|| shore.hear([1], |_| {}));
        let number = give(&mut shore, hold(600));
        obey(&mut shore, number);
        assert!(shown(&shore).unwrap().confirmed);
        hear_of_a_lost_order(&mut shore, number + 5);
        obey(&mut shore, number);
        assert!(!shown(&shore).unwrap().confirmed);
        let next = give(&mut shore, hold(600));
        obey(&mut shore, next);
        assert!(next > number + 5 && shown(&shore).unwrap().confirmed);
    }
}

/// No boat had confirmed the order when shore froze. Its replacement gave another a minute later.
#[test]
fn a_frozen_shore_gives_no_order_again_over_its_replacements() {
    for (length_s, does_clock_stop) in [(0, false), (3600, false), (0, true)] {
        for by_checkpoint in [false, true] {
            let mut shore = ShoreAlone::new();
            let number = give(&mut shore, hold(length_s));
            (!does_clock_stop).then(|| shore.skip_to(shore.time() + Duration::from_secs(600)));
            shore.pass_a_second();
            by_checkpoint.then(|| hear_of_a_lost_order(&mut shore, number + 60));
            obey(&mut shore, number + 60);
            assert_eq!(own_orders(&shore), [], "{length_s} s, {does_clock_stop}, {by_checkpoint}");
        }
    }
}

#[test]
fn a_restored_shore_ends_a_hold_that_a_fast_clock_numbered() {
    let (mut shore, lost) = (ShoreAlone::new(), 400 * DAY as u32);
    restore(&mut shore);
    give(&mut shore, hold(0));
    obey(&mut shore, lost);
    assert!(listed_for(&shore, 1).is_some_and(|(number, left_s)| number > lost && left_s == 0));
}

/// The command of 0.3.0 waits for the number that it was first told, and takes any higher one for a later order.
#[test]
fn an_order_keeps_its_number_in_the_view_when_shore_has_ended_it() {
    let mut shore = ShoreAlone::new();
    let number = give(&mut shore, hold(3));
    shore.wait(10);
    let seen = |shore: &ShoreAlone| {
        let boat = shore.view().boats.remove(0);
        (boat.hold_order.unwrap().number, boat.report.and_then(|it| it.health.shore_hold))
    };
    assert_eq!(seen(&shore), (number, None));
    let (end, _) = listed_for(&shore, 1).unwrap();
    obey(&mut shore, end);
    assert_eq!((end, seen(&shore)), (number + 1, (number, Some(number))));
}

#[test]
fn after_a_rotation_a_hold_is_listed_only_once_it_is_entered_afresh() {
    for is_cut_off in [false, true] {
        let (mut shore, next) = (ShoreAlone::new(), Secret::from_seed([3; 32]));
        let number = give(&mut shore, hold(600));
        shore.wait(100);
        let credentials = credentials(vec![FLEET.rollout_key.clone(), next.clone()]);
        shore.add_record(rotation_to(&next));
        let membership = Membership { name: "shore".into(), is_founder: true };
        shore.restart_as(if is_cut_off { credentials.among_several(membership) } else { credentials });
        let before = shore.signed_missing_list.clone();
        shore.wait(30);
        // The report is from before the order, and so from before any that has replaced it.
        obey(&mut shore, number - 1);
        shore.wait(70);
        assert_ne!(shore.signed_missing_list, before);
        let listed = listed_for(&shore, 1);
        assert_eq!(listed.is_none(), is_cut_off);
        assert!(
            listed.is_none_or(|(again, left_s)| again > number && (390..=510).contains(&left_s)),
            "{listed:?}"
        );
    }
}

#[test]
fn a_burst_of_holds_for_boats_that_are_away_delays_no_other() {
    let mut shore = ShoreAlone::new();
    for boat in 2..=BOATS {
        shore.order(hold_of(boat, DAY)).unwrap().unwrap();
    }
    give(&mut shore, hold(DAY));
    shore.wait(100);
    for boat in [40, 90, 140, 190] {
        shore.hear([boat], |_| {});
        shore.wait(5);
        assert!(listed_for(&shore, boat).is_some(), "boat{boat} is back, and waits");
    }
}

#[test]
fn a_shore_that_was_down_takes_the_others_count() {
    let mut coast = ThreeShores::new();
    coast.set_reach(EAST, Reach::Off);
    coast.order(WEST, hold(600));
    coast.wait(300);
    coast.start(EAST, Reach::All);
    coast.wait(15);
    assert!((280..290).contains(&coast.view(EAST).boats[0].hold.unwrap().left_s));
    coast.wait(300);
    assert!(ALL.iter().all(|&it| own_orders(&coast.shores[it]).len() == 1));
}

/// The boats then go by the clock in shore's lists.
fn restart_with_lead(shore: &mut ShoreAlone, lead_s: u64) {
    (shore.clock_lead_s, shore.heard_lead_s) = (lead_s, 0);
    shore.restart();
    shore.wait(1);
    shore.heard_lead_s = shore.missing_list.clock + 1 - shore.clock().0;
}

#[test]
fn a_fast_clock_ends_no_holdback_and_a_slow_one_prolongs_none() {
    for lead_s in [0, 2 * DAY] {
        let mut sea = Sea::calm();
        restart_with_lead(&mut sea.shore, DAY);
        sea.sail(11 * MINUTE, well);
        let hold_back = Some(HoldBack { percent: None, for_s: 3600 });
        sea = sea.begin(Plan { hold_back, ..plan(&[100.0]) });
        sea.sail(20 * MINUTE, well);
        restart_with_lead(&mut sea.shore, lead_s);
        let took = sea.sail_until(60 * MINUTE, well, |sea| sea.trial().held_back.is_empty());
        assert!(took.is_some_and(|it| (39 * MINUTE..42 * MINUTE).contains(&it)), "{lead_s}: {took:?}");
    }
}

/// The entry is one that 0.3.0 wrote, but for its dates and its boat.
#[test]
fn a_hold_that_an_earlier_release_dated_is_counted_from_what_is_left() {
    for (age_s, left_s) in [(3600, 18_000), (DAY, 0)] {
        let mut shore = ShoreAlone::new();
        let held = serde_json::json!({
            "whom": "boat1", "hold": { "track": null, "since": 1000, "length_s": 21_600 }, "boats": BitSet::from_iter([1]),
        });
        let note = serde_json::json!({
            "format": 3, "serial": 9, "unix_s": 1000, "track": "default", "version": 2, "action": { "held": held },
            "who": "operator", "scores": [], "basis": {},
        });
        shore.clock_lead_s = 1000 + age_s;
        shore.restart_with(vec![note.to_string().into()]);
        shore.wait(3);
        shore.clock_lead_s += 3 * DAY;
        shore.restart();
        shore.wait(3);
        assert!(listed_for(&shore, 1).unwrap().1.abs_diff(left_s) < 10, "{:?}", listed_for(&shore, 1));
        assert_eq!(own_orders(&shore).len(), usize::from(left_s > 0));
    }
}
