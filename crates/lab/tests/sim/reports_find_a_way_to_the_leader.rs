//! Three shores and an island, with no radio between them, on a backhaul that does not join every pair of stations.

use driftnet_lab::{
    director::Outcome,
    scenario::{Chart, Scenario},
    sim,
};

const SHORES: [&str; 3] = ["shore", "shore-west", "shore-east"];
const GROUPS: [&str; 4] = ["home", "west", "east", "isle"];

/// Each shore has a group of boats, and the first boat of the isle is a gateway. One group has most of the fleet.
fn chart(largest: &str) -> Chart {
    let mut csv = String::from("name,x,y,group\n");
    for (at, shore) in SHORES.iter().enumerate() {
        csv += &format!("{shore},{},0,shore\n", 10 * at);
    }
    for (at, group) in GROUPS.iter().enumerate() {
        let boats = if *group == largest { 9 } else { 1 };
        (1..=boats).for_each(|boat| csv += &format!("{group}{boat},{},0.{boat},{group}\n", 10 * at));
    }
    Chart::read(csv.as_bytes()).unwrap()
}

/// Only the boats of one group are harmed by the release, so nothing but their reports can have it recalled.
fn is_recalled(unlinked: &[[&str; 2]], harmed: &str) -> bool {
    let text = format!(
        "warm_up = '3m'\nlimit = '10m'\nsettled_for = '3m'
         event = [
             {{ at = '0s', do = 'publish', version = 2, delta = '100kB', sick = 'group:{harmed}', health = 0.2 }},
             {{ after = '60s', do = 'stage', version = 2, percent = 100 }},
         ]
         backhaul = {{ gateways = ['isle1'], unlinked = {unlinked:?} }}
         expect = {{ running = 1, rolled_back = [2], sick_for_at_most = '3m' }}
         fleet = {{ positions = '', model = '1MB' }}"
    );
    let Outcome { report, .. } =
        sim::run(&Scenario::parse(&text, chart(harmed)).unwrap(), sim::Options::default()).unwrap();
    report.passed()
}

/// The links from this station to every shore but one.
fn all_but<'a>(station: &'a str, reached: &str) -> Vec<[&'a str; 2]> {
    SHORES.into_iter().filter(|&it| it != reached && it != station).map(|shore| [station, shore]).collect()
}

#[test]
fn a_gateway_may_reach_any_one_shore() {
    let failed = SHORES.map(|reached| !is_recalled(&all_but("isle1", reached), "isle"));
    assert_eq!(failed, [false; 3]);
}

#[test]
fn any_one_link_between_shores_may_be_broken() {
    let mut failed = Vec::new();
    for (at, one) in SHORES.into_iter().enumerate() {
        let other = SHORES[(at + 1) % 3];
        // The gateway is no way round, and lies beyond one end of the broken link.
        let unlinked = [all_but("isle1", other), vec![[one, other]]].concat();
        failed.extend(GROUPS.into_iter().filter(|it| !is_recalled(&unlinked, it)).map(|it| (one, other, it)));
    }
    assert_eq!(failed, []);
}

#[test]
fn a_gateway_may_be_the_only_way_between_shores() {
    let failed = SHORES
        .into_iter()
        .zip(GROUPS)
        .filter(|(apart, its_boats)| !is_recalled(&all_but(apart, ""), its_boats));
    assert_eq!(Vec::from_iter(failed), []);
}
