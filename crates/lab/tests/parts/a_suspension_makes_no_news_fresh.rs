//! Shore's computer is suspended. Shore's own clock stands still meanwhile.

use std::time::Duration;

use crate::{
    shore_alone::ShoreAlone,
    three_shores::{FIRST, Reach, ThreeShores, hold},
};

const HOUR: u64 = 3600;

fn suspend_for_an_hour(shore: &mut ShoreAlone) {
    shore.node.handle_suspension(shore.time(), Duration::from_secs(HOUR));
}

#[test]
fn the_age_of_a_report_counts_it_and_a_hold_does_not() {
    let mut shore = ShoreAlone::new();
    shore.hear(1..=200, |_| {});
    assert_eq!(shore.order(hold(600)), Some(Ok(())));
    shore.pass_a_second();
    suspend_for_an_hour(&mut shore);
    shore.reports.clear();
    shore.hear([2], |_| {});
    let boats = shore.view().boats;
    let ages = |at: usize| [boats[at].heard_s_ago.unwrap(), boats[at].quiet_s, boats[at].last_ran.unwrap().1];
    assert!(ages(0).iter().all(|age| (HOUR..HOUR + 60).contains(age)), "{:?}", ages(0));
    assert!(ages(1).iter().all(|&age| age < 60), "{:?}", ages(1));
    assert_eq!([boats[0].is_silent(None), boats[1].is_silent(None)], [true, false]);
    assert!(boats[0].hold.unwrap().left_s > 540);
}

#[test]
fn a_leader_that_wakes_does_not_take_itself_for_the_leader_or_for_current() {
    let mut coast = ThreeShores::new();
    coast.set_reach(FIRST, Reach::Nothing);
    coast.wait(1);
    assert!(coast.view(FIRST).shores[0].leads);
    suspend_for_an_hour(&mut coast.shores[FIRST]);
    let view = coast.view(FIRST);
    assert!(!view.shores[0].leads && view.may_be_old.is_some());
    assert!(view.shores[1].unreachable_s >= Some(HOUR), "{:?}", view.shores);
    coast.set_reach(FIRST, Reach::All);
    coast.wait(5);
    assert_eq!(coast.view(FIRST).may_be_old, None);
}
