//! Thirty boats, five hops deep, share their channel with vessel control. No station is told of it.

use driftnet_lab::{report::Report, scenario::Scenario, sim};

use crate::{common, simulated::event};

const EVEN: &str = "other_traffic = { share = 0.05, pattern = 'even' }";
const RELAYED: &str = "other_traffic = { share = 0.1, pattern = 'relayed' }";
const BOATS: usize = 30;

/// Delivers 5 MB, with these further events. The run must keep every promise, and settle.
fn deliver(radio: &str, events: &[String]) -> Report {
    deliver_after("90s", radio, events)
}

/// The same, when the stations have been running for so long.
fn deliver_after(warm_up: &str, radio: &str, events: &[String]) -> Report {
    let boats = Vec::from_iter((0..BOATS).map(|at| [0.4 * (1 + at / 3) as f64, 0.25 * (at % 3) as f64]));
    let publish = event("at = '0s'", "publish", "version = 2\ndelta = '5MB'");
    let text = format!(
        "warm_up = '{warm_up}'\nlimit = '40m'\n[fleet]\npositions = ''\nmodel = '6MB'\n[radio]\n{radio}\n{publish}{}",
        events.concat()
    );
    let scenario = Scenario::parse(&text, common::chart(&boats)).unwrap();
    let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
    assert!(report.passed() && report.settled_s.is_some(), "{report:#?}");
    report
}

fn seconds(report: &Report) -> f64 {
    report.releases[0].last_s.unwrap()
}

/// The points of loss that the delivery added, over its whole length.
fn added_loss(report: &Report) -> f64 {
    let figures = report.other_traffic.as_ref().unwrap();
    100.0 * (figures.lost - figures.lost_alone)
}

/// Shore is station 0.
fn unyielding(stations: impl Iterator<Item = usize>) -> String {
    let name = |station| if station == 0 { "shore".to_owned() } else { format!("boat{station}") };
    format!("unyielding = {:?}", Vec::from_iter(stations.map(name)))
}

#[test]
fn few_messages_are_lost_whether_they_go_one_hop_or_many() {
    let silent = seconds(&deliver("", &[]));
    for (traffic, most_lost, most_slowed) in [(EVEN, 3.0, 3.0), (RELAYED, 4.0, 4.5)] {
        let heedless = deliver(&format!("{traffic}\n{}", unyielding(0..=BOATS)), &[]);
        let report = deliver(traffic, &[]);
        let [lost, lost_anyhow] = [&report, &heedless].map(added_loss);
        assert!(lost < most_lost && lost_anyhow > most_lost.max(4.0 * lost), "{lost} and {lost_anyhow}");
        assert!(seconds(&report) < most_slowed * silent, "{silent} {report:#?}");
        assert!(report.other_traffic.unwrap().delay_s < 0.08);
    }
}

/// Senders that cannot hear each other then wait for each other, and would fill the rests between their spells.
#[test]
fn messages_wait_little_where_radios_sense_further_than_they_hear() {
    for sense in [1.8, 2.5] {
        let report = deliver(&format!("{EVEN}\nsense = {sense}"), &[]);
        assert!(report.other_traffic.as_ref().unwrap().delay_s < 0.08, "{report:#?}");
    }
}

#[test]
fn few_full_frames_are_lost() {
    let report = deliver(&EVEN.replace(" }", ", size = '1400B' }"), &[]);
    assert!(added_loss(&report) < 1.5, "{report:#?}");
    assert!(report.other_traffic.unwrap().delay_s < 0.09);
}

#[test]
fn traffic_has_room_in_the_first_minute_after_a_start() {
    let worst_minute = deliver_after("5s", RELAYED, &[]).other_traffic.unwrap().loss;
    assert!(worst_minute < 0.06, "{worst_minute}");
}

/// As while a fleet takes a new program. Whoever coordinates, the others can keep its schedule.
#[test]
fn stations_that_yield_and_stations_that_do_not_feed_each_other() {
    let all_yield = seconds(&deliver(RELAYED, &[]));
    for first in [0, 1] {
        let report = deliver(&format!("{RELAYED}\n{}", unyielding((first..=BOATS).step_by(2))), &[]);
        assert!(seconds(&report) < 2.0 * all_yield, "{all_yield} {report:#?}");
    }
}

#[test]
fn a_cap_holds_and_does_not_collapse() {
    let silent = seconds(&deliver("share = 0.8", &[]));
    let report = deliver("share = 0.8\nother_traffic = { share = 0.1, pattern = 'even' }", &[]);
    assert!(seconds(&report) < 3.5 * silent && added_loss(&report) < 3.0, "{silent} {report:#?}");
    assert!(report.air.busiest_share.unwrap() <= 0.8);
}

/// With spells between the cap's own rests, it took over twice as long as in silence.
#[test]
fn a_cap_and_other_traffic_share_one_set_of_rests() {
    let silent = seconds(&deliver("share = 0.5", &[]));
    for (traffic, most_slowed, most_delay) in
        [(EVEN.into(), 1.9, 0.08), (EVEN.replace(" }", ", gate = 'every-hop' }"), 1.5, 0.25)]
    {
        let report = deliver(&format!("share = 0.5\n{traffic}"), &[]);
        assert!(seconds(&report) < most_slowed * silent && added_loss(&report) < 2.0, "{silent} {report:#?}");
        assert!(
            report.air.busiest_share.unwrap() <= 0.5 && report.other_traffic.unwrap().delay_s < most_delay
        );
    }
}

#[test]
fn those_rests_keep_the_cap_among_senders_that_defer_to_each_other() {
    for air in ["propagation = 'physical'\nsense = 1.3", "propagation = 'physical'\nsense = 2", "sense = 2"] {
        let report = deliver(&format!("share = 0.5\n{air}\n{EVEN}"), &[]);
        assert!(report.air.busiest_share.unwrap() <= 0.5, "{report:#?}");
    }
}

/// Under an order for all the air, stations act as if the traffic had ended.
#[test]
fn a_cap_holds_while_its_rests_turn_long_and_short_again_and_under_a_lower_one() {
    let order = |at, allowance| event(at, "deliveries", &format!("allowance = {allowance}\nfor = '80s'"));
    let orders = [order("at = '40s'", "'all'"), order("at = '220s'", "{ capped = 30 }")];
    let report = deliver(&format!("share = 0.5\n{EVEN}"), &orders);
    assert!(seconds(&report) > 300.0 && report.air.busiest_share.unwrap() <= 0.5, "{report:#?}");
}

#[test]
fn a_rollback_does_not_wait_for_the_rests() {
    let report = deliver(RELAYED, &[event("at = '100s'", "rollback", "version = 2")]);
    assert!(report.rollbacks[0].last_heard_s.unwrap() < 10.0, "{report:#?}");
}

#[test]
fn a_boat_that_claims_heavy_traffic_slows_the_fleet_no_further_than_the_floor() {
    let silent = seconds(&deliver("", &[]));
    let lie =
        event("at = '0s'", "hostile", "boats = ['boat14']\ntactic = { scheme = { lies = { traffic = 9 } } }");
    let slowed = seconds(&deliver("", &[lie])) / silent;
    assert!((1.5..6.5).contains(&slowed), "{slowed}");
}

#[test]
fn gates_make_a_delivery_quicker_and_hold_no_message_for_long() {
    let [plain, gated] =
        [EVEN.into(), EVEN.replace(" }", ", gate = 'every-hop' }")].map(|it| deliver(&it, &[]));
    assert!(seconds(&gated) < 0.9 * seconds(&plain) && added_loss(&gated) < 2.0, "{plain:#?} {gated:#?}");
    assert!((0.1..0.25).contains(&gated.other_traffic.unwrap().delay_s));
}

#[test]
fn spells_turn_short_around_gates_that_die_and_long_again_when_they_work() {
    let gated = EVEN.replace(" }", ", gate = 'every-hop' }");
    let die = event("at = '0s'", "gate-off", "boats = ['boat4', 'boat14', 'boat24']");
    let work = event("at = '10s'", "gate-on", "boats = 'all'");
    let [dead, mended] = [vec![die.clone()], vec![die, work]].map(|events| deliver(&gated, &events));
    assert!(added_loss(&dead) < 4.0 && seconds(&mended) < 0.9 * seconds(&dead), "{dead:#?} {mended:#?}");
}
