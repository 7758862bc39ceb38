//! A shore that crashes, is isolated, has a wrong clock or is new leaves the sound ones to do their work.

use driftnet_shore::{Alert, AuditAction, Order, Plan, Trouble};

use crate::{shore_alone::NEW, three_shores::*};

#[test]
fn a_shore_that_keeps_crashing_loses_the_lead_and_the_charge_and_someone_is_told() {
    for (life_s, reach) in [(1, Reach::All), (15, Reach::All), (1, Reach::OnlyLinks), (7, Reach::OnlyLinks)] {
        let mut coast = ThreeShores::new();
        ALL.into_iter().for_each(|shore| coast.set_reach(shore, reach));
        for _ in 0..8 {
            coast.set_reach(FIRST, Reach::Off);
            coast.wait(2);
            coast.start(FIRST, reach);
            coast.wait(life_s);
        }
        assert_eq!(coast.leader().map(|it| it != FIRST), (reach == Reach::All).then_some(true), "{life_s} s");
        // A shore enters its alerts again each time that it takes charge.
        let alert =
            AuditAction::Alerted(Alert::Shore { name: NAMES[FIRST].into(), trouble: Trouble::Unreachable });
        assert_eq!(coast.view(WEST).audit.iter().filter(|it| it.action == alert).count(), 1, "{life_s} s");
    }
}

#[test]
fn a_leader_with_no_links_hands_over_unless_it_is_the_only_shore_up() {
    let mut coast = ThreeShores::new();
    coast.set_reach(FIRST, Reach::OnlyLog);
    coast.wait(35);
    assert_eq!(coast.leader(), Some(WEST));
    coast.set_reach(FIRST, Reach::Off);
    coast.set_reach(EAST, Reach::Off);
    coast.wait(35);
    assert_eq!(coast.leader(), Some(WEST));
}

#[test]
fn no_shores_clock_ends_a_hold_even_once_that_shore_leads_and_stages() {
    for fast in [FIRST, EAST] {
        let mut coast = ThreeShores::new();
        coast.order(FIRST, hold(3600));
        coast.shores[fast].clock_lead_s = 7200;
        coast.start(fast, Reach::All);
        let others = ALL.into_iter().filter(|&it| it != fast);
        others.clone().for_each(|shore| coast.set_reach(shore, Reach::Off));
        coast.wait(15);
        coast.order(fast, Order::Begin(NEW, Plan { stages: vec![100.0], ..Plan::default() }));
        coast.wait(3);
        assert_eq!(coast.shores[fast].percent(), 100.0);
        others.for_each(|shore| coast.start(shore, Reach::All));
        coast.wait(15);
        for shore in ALL {
            assert!((3500..3600).contains(&coast.view(shore).boats[0].hold.unwrap().left_s));
        }
    }
}

#[test]
fn a_clock_that_was_mended_ends_no_later_hold() {
    for has_earlier_hold in [false, true] {
        let mut coast = ThreeShores::new();
        if has_earlier_hold {
            coast.order(FIRST, hold(600));
        }
        for shore in ALL {
            coast.shores[shore].clock_lead_s = 7200;
            coast.start(shore, Reach::All);
            coast.wait(15);
        }
        // A shore that has not read of the hold can only go by its wall clock.
        coast.set_reach(EAST, if has_earlier_hold { Reach::All } else { Reach::Off });
        coast.order(FIRST, hold(3600));
        coast.wait(3);
        ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
        for shore in [EAST, WEST, FIRST] {
            coast.start(shore, Reach::All);
            coast.wait(15);
        }
        for shore in ALL {
            assert!((3500..3600).contains(&coast.view(shore).boats[0].hold.unwrap().left_s));
        }
    }
}

#[test]
fn a_new_shore_signs_no_list_until_it_has_joined() {
    let mut coast = ThreeShores::new();
    let last = coast.shores[EAST].missing_list.clone();
    coast.shores[EAST].lose_disk();
    coast.start(EAST, Reach::Nothing);
    coast.wait(120);
    assert!(coast.shores[EAST].missing_list == last);
}

#[test]
fn nor_does_it_keep_a_shore_without_a_majority_from_taking_charge() {
    let mut coast = ThreeShores::new();
    coast.shores[FIRST].lose_disk();
    ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
    ALL.into_iter().for_each(|shore| coast.start(shore, Reach::OnlyLinks));
    let last = coast.shores[WEST].missing_list.clone();
    coast.wait(30);
    assert!(coast.shores[WEST].missing_list != last);
}

#[test]
fn new_shores_begin_the_log_again_once_all_are_there_and_a_boat_has_been_met() {
    for has_boat_first in [false, true] {
        let mut coast = ThreeShores::new();
        ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
        coast.shores.iter_mut().for_each(|shore| shore.lose_disk());
        (coast.log, coast.has_founder) = (SharedLog::default(), false);
        ALL.into_iter().for_each(|shore| coast.start(shore, Reach::All));
        for (has_boat, has_all) in [(has_boat_first, !has_boat_first), (true, true)] {
            coast.set_reach(EAST, if has_all { Reach::All } else { Reach::Nothing });
            for _ in 0..60 {
                has_boat.then(|| coast.shores[FIRST].meet_a_boat());
                coast.wait(1);
            }
            assert_eq!(coast.leader().is_some(), has_boat && has_all);
        }
        coast.order(EAST, hold(60));
        assert_eq!(coast.view(WEST).audit[0].action, AuditAction::Restored);
    }
}

#[test]
fn nor_does_the_clock_of_a_shore_that_missed_the_hold_and_starts_first() {
    let mut coast = ThreeShores::new();
    coast.order(FIRST, hold(600));
    for shore in ALL {
        coast.shores[shore].clock_lead_s = 7200;
        coast.start(shore, Reach::All);
        coast.wait(15);
    }
    coast.set_reach(EAST, Reach::Off);
    coast.order(FIRST, hold(3600));
    ALL.into_iter().for_each(|shore| coast.set_reach(shore, Reach::Off));
    coast.start(EAST, Reach::All);
    coast.wait(15);
    assert!(coast.view(EAST).boats[0].hold.is_some_and(|it| it.left_s > 3500), "the hold has ended");
}

#[test]
fn no_shore_shares_a_log_with_one_that_is_too_old() {
    let mut coast = ThreeShores::new();
    coast.outdated = Some(EAST);
    coast.start(EAST, Reach::All);
    coast.wait(20);
    for shore in [FIRST, WEST] {
        let why = coast.view(shore).may_be_old.expect("it reads the log").to_string();
        assert!(why.contains("shore-east runs") && why.contains("install 0.3.0 or later"), "{why}");
        assert!(!coast.view(shore).shores[0].leads);
    }
    coast.outdated = None;
    coast.start(EAST, Reach::All);
    coast.wait(5);
    coast.order(WEST, hold(60));
}
