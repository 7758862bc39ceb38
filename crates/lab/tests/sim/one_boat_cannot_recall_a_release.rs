use driftnet_lab::{scenario::Scenario, sim};

use crate::common;

/// Honest boats hold their reports back while a release moves, so for a while shore has heard only the liar.
#[test]
fn not_while_it_is_the_only_boat_that_shore_has_heard() {
    for kind in ["links", "channel"] {
        let text = format!(
            "warm_up = '1s'\nlimit = '20m'\nfleet = {{ positions = '', model = '10MB' }}\n\
             radio = {{ kind = '{kind}' }}\nexpect = {{ running = 2, rolled_back = [] }}\nevent = [
                {{ at = '0s', do = 'publish', version = 2, delta = '10MB' }},
                {{ at = '0s', do = 'stage', version = 2, percent = 100 }},
                {{ at = '0s', do = 'hostile', boats = 'boat3', tactic = 'slander' }},
            ]"
        );
        let scenario = Scenario::parse(&text, common::chart(&[[0.8, 0.0], [1.6, 0.0], [2.4, 0.0]])).unwrap();
        let report = sim::run(&scenario, sim::Options::default()).unwrap().report;
        assert!(report.passed(), "{kind}: {:?}", report.unmet);
    }
}
