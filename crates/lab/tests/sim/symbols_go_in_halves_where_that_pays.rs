//! Thirty boats, five hops deep, beside vessel control. No station is told which frames to use.

use driftnet_lab::{report::Report, scenario::Scenario, sim};
use driftnet_node::wire::Body;

use crate::{common, simulated::event};

const HEAVY: &str = "other_traffic = { share = 0.12, pattern = 'even' }";
const BOATS: usize = 30;

struct Delivery {
    report: Report,
    /// The whole symbols and the halves that each station sent. Shore is station 0.
    sent: Vec<[u32; 2]>,
}

impl Delivery {
    /// Of 5 MB, with these further events. The run must keep every promise, and settle.
    fn play(radio: &str, events: &[String]) -> Self {
        let boats = Vec::from_iter((0..BOATS).map(|at| [0.4 * (1 + at / 3) as f64, 0.25 * (at % 3) as f64]));
        let publish = event("at = '0s'", "publish", "version = 2\ndelta = '5MB'");
        let text = format!(
            "warm_up = '90s'\nlimit = '40m'\n[fleet]\npositions = ''\nmodel = '6MB'\n[radio]\n{radio}\n{publish}{}",
            events.concat()
        );
        let (scenario, mut sent) =
            (Scenario::parse(&text, common::chart(&boats)).unwrap(), vec![[0; 2]; BOATS + 1]);
        let outcome = sim::run_tapped(&scenario, sim::Options::default(), |frame| {
            if let (Body::Symbol(_, symbol), Some(sent)) =
                (&frame.body, sent.get_mut(scenario.chart.station(frame.sender)))
            {
                sent[usize::from(symbol.half.is_some())] += 1;
            }
        });
        let report = outcome.unwrap().report;
        assert!(report.passed() && report.settled_s.is_some(), "{report:#?}");
        Self { report, sent }
    }

    /// The share of these stations' symbols that went in halves.
    fn halved(&self, stations: std::ops::RangeInclusive<usize>) -> f64 {
        let sum = |kind: usize| self.sent[stations.clone()].iter().map(|it| f64::from(it[kind])).sum::<f64>();
        sum(1) / (2.0 * sum(0) + sum(1))
    }
}

#[test]
fn only_beside_heavy_traffic_of_one_hop_and_neither_among_gates_nor_under_a_cap() {
    let heavy = Delivery::play(HEAVY, &[]);
    let control = heavy.report.other_traffic.as_ref().unwrap();
    assert!(heavy.halved(0..=BOATS) > 0.95, "{:?}", heavy.sent);
    assert!(
        control.loss < 0.05 && control.worst_loss.unwrap() < 0.1 && control.delay_s < 0.08,
        "{control:#?}"
    );
    let (light, gated) = (HEAVY.replace("0.12", "0.03"), HEAVY.replace(" }", ", gate = 'every-hop' }"));
    for radio in ["", &light, &HEAVY.replace("even", "relayed"), &gated, &format!("share = 0.8\n{HEAVY}")] {
        assert_eq!(Delivery::play(radio, &[]).halved(0..=BOATS), 0.0, "{radio}");
    }
}

/// A station that does not yield greets as a release does that cannot read halves.
#[test]
fn a_boat_that_does_not_ask_for_halves_gets_whole_symbols_from_all_in_its_range() {
    let delivery = Delivery::play(&format!("{HEAVY}\nunyielding = ['boat2']"), &[]);
    assert_eq!(delivery.halved(0..=9), 0.0, "{:?}", delivery.sent);
    assert!(delivery.halved(10..=BOATS) > 0.95, "{:?}", delivery.sent);
}

#[test]
fn a_polluter_is_shut_out_since_its_neighbours_go_back_to_whole_symbols() {
    let polluter = event("at = '0s'", "hostile", "boats = ['boat14']\ntactic = 'pollute'");
    let [calm, polluted] = [vec![], vec![polluter]].map(|events| Delivery::play(HEAVY, &events));
    let [calm_s, polluted_s] = [&calm, &polluted].map(|it| it.report.releases[0].last_s.unwrap());
    assert!(
        polluted.halved(10..=18) < 0.5 && polluted_s < 2.0 * calm_s,
        "{calm_s} {polluted_s} {:?}",
        polluted.sent
    );
}
