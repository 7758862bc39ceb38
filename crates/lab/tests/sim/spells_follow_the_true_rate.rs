//! Thirty boats, five hops deep, share their channel with vessel control, and their radios are not as quick as they are told.

use driftnet_lab::{
    fleets::{self, Kind},
    history::Happening,
    scenario::Scenario,
    sim,
};
use driftnet_shore::{Alert, AuditAction};

use crate::{
    common,
    simulated::{Run, event},
};

const EVEN: &str = "other_traffic = { share = 0.05, pattern = 'even' }";
const GATED: &str = "other_traffic = { share = 0.05, pattern = 'even', gate = 'every-hop' }";

/// Delivers 5 MB, with these further events.
fn play(seed: u64, radio: &str, events: &[String]) -> Run {
    let boats = Vec::from_iter((0..30).map(|at| [0.4 * (1 + at / 3) as f64, 0.25 * (at % 3) as f64]));
    let publish = event("at = '0s'", "publish", "version = 2\ndelta = '5MB'");
    let text = format!(
        "seed = {seed}\nwarm_up = '90s'\nlimit = '60m'\n[fleet]\npositions = ''\nmodel = '6MB'\n[radio]\n{radio}\n{publish}{}",
        events.concat()
    );
    let outcome =
        sim::run(&Scenario::parse(&text, common::chart(&boats)).unwrap(), Default::default()).unwrap();
    Run { report: outcome.report, history: outcome.history }
}

/// The run must keep every promise, and settle.
fn deliver(radio: &str, events: &[String]) -> Run {
    let run = play(1, radio, events);
    assert!(run.report.passed() && run.report.settled_s.is_some(), "{:#?}", run.report);
    run
}

fn at_rate(rate: &str, told: &str, traffic: &str) -> Run {
    deliver(&format!("rate = '{rate}'\nnominal_rate = '{told}'\n{traffic}"), &[])
}

fn change(second: u32, times: f64, boats: &str) -> String {
    event(&format!("at = '{second}s'"), "rate", &format!("times = {times:?}\nboats = {boats}"))
}

fn seconds(run: &Run) -> f64 {
    run.report.releases[0].last_s.unwrap()
}

/// The points of loss that the delivery added, over its whole length.
fn added_loss(run: &Run) -> f64 {
    let figures = run.report.other_traffic.as_ref().unwrap();
    100.0 * (figures.lost - figures.lost_alone)
}

fn wait(run: &Run) -> f64 {
    run.report.other_traffic.as_ref().unwrap().delay_s
}

/// The percents of the stated rate in the alerts that shore raised.
fn alerts(run: &Run) -> Vec<u8> {
    let percent = |event: &Happening| match event {
        Happening::Audit { action: AuditAction::Alerted(Alert::SlowRadio { percent, .. }), .. } => {
            Some(*percent)
        }
        _ => None,
    };
    run.history.iter().filter_map(|line| percent(&line.event)).collect()
}

/// So short a delivery spends a quarter of its time in the first rounds, which suit the stated rate.
#[test]
fn a_slow_radio_costs_control_no_more_and_is_about_as_quick_as_with_a_true_config() {
    for rate in ["1Mbps", "1400kbps"] {
        let [told, untold] = [rate, "2Mbps"].map(|told| at_rate(rate, told, EVEN));
        assert!(added_loss(&untold) < 3.0 && wait(&untold) < 0.08, "{:#?}", untold.report);
        assert!(seconds(&untold) < 1.5 * seconds(&told), "{} for {}", seconds(&untold), seconds(&told));
    }
}

#[test]
fn nor_does_a_radio_at_a_quarter_of_its_rate() {
    let run = at_rate("500kbps", "2Mbps", EVEN);
    assert!(added_loss(&run) < 3.0 && matches!(alerts(&run)[..], [20..=30]), "{:#?}", run.report);
}

/// An open bug: see journal/bugs/38.1-a-slow-radio-drowns-vessel-control.md.
#[test]
#[should_panic(expected = "control lost too much")]
fn not_even_in_the_worst_minute_of_a_wide_fleet() {
    for seed in [9201, 2, 3] {
        let text = format!(
            "seed = {seed}\nlimit = '100m'\nsettled_for = '1s'\n[fleet]\npositions = ''\nmodel = '16MB'
             [radio]\nrate = '500kbps'\nnominal_rate = '2Mbps'\n{EVEN}\n{}",
            event("at = '0s'", "publish", "version = 2\ndelta = '8MB'")
        );
        let scenario = Scenario::parse(&text, fleets::draw(Kind::Survey, 150, 9201).unwrap()).unwrap();
        let loss = sim::run(&scenario, Default::default()).unwrap().report.other_traffic.unwrap().loss;
        assert!(loss <= 0.03, "control lost too much: {loss}");
    }
}

#[test]
fn nor_one_beside_relayed_messages_whose_spells_hold_one_symbol() {
    let run = at_rate("1Mbps", "2Mbps", &EVEN.replace("even", "relayed"));
    assert!(added_loss(&run) < 3.0 && wait(&run) < 0.08, "{:#?}", run.report);
}

#[test]
fn nor_one_among_gates() {
    let run = at_rate("1Mbps", "2Mbps", GATED);
    assert!(added_loss(&run) < 2.0 && wait(&run) < 0.25, "{:#?}", run.report);
}

#[test]
fn nor_one_under_a_cap() {
    let run = at_rate("1Mbps", "2Mbps", &format!("share = 0.5\n{EVEN}"));
    assert!(added_loss(&run) < 3.0 && run.report.air.busiest_share.unwrap() <= 0.5, "{:#?}", run.report);
}

/// An open bug: see journal/bugs/38.2-a-fall-in-the-rate-breaks-a-cap.md.
#[test]
#[should_panic(expected = "the cap was broken")]
fn a_cap_on_a_silent_channel_holds_when_the_radios_fall_back_in_mid_delivery() {
    for seed in 1..=3 {
        let run = play(seed, "share = 0.5", &[change(60, 0.5, "['shore', 'all']")]);
        assert!(run.report.air.busiest_share.unwrap() <= 0.5, "the cap was broken");
    }
}

/// An open bug: see journal/bugs/38.36-a-fall-in-the-rate-stalls-short-rests.md.
#[test]
#[should_panic(expected = "the delivery stalled")]
fn a_capped_delivery_goes_on_beside_other_traffic_when_the_radios_fall_back() {
    let radio = format!("share = 0.5\n{EVEN}");
    let [calm, fallen] =
        [1.0, 0.5].map(|times| seconds(&play(1, &radio, &[change(60, times, "['shore', 'all']")])));
    assert!(fallen < 2.5 * calm, "the delivery stalled: {fallen} s for {calm}");
}

/// An open bug: see journal/bugs/38.37-a-sharp-fall-in-the-rate-is-found-late.md.
#[test]
#[should_panic(expected = "control lost too much")]
fn a_fall_to_a_quarter_in_mid_delivery_spares_control() {
    let run = play(2, EVEN, &[change(60, 0.25, "['shore', 'all']")]);
    let loss = run.report.other_traffic.unwrap().loss;
    assert!(loss <= 0.05, "control lost too much: {loss}");
}

#[test]
fn spells_follow_a_radio_that_falls_back_in_mid_delivery_and_recovers() {
    let fall = change(40, 0.5, "['shore', 'all']");
    let [slow, mended] = [vec![fall.clone()], vec![fall, change(100, 1.0, "['shore', 'all']")]]
        .map(|events| deliver(EVEN, &events));
    assert!(added_loss(&slow) < 3.0 && added_loss(&mended) < 3.0, "{:#?} {:#?}", slow.report, mended.report);
    assert!(seconds(&mended) < 0.85 * seconds(&slow), "{} for {}", seconds(&mended), seconds(&slow));
}

#[test]
fn boats_whose_radios_alone_have_fallen_back_find_that_out() {
    let run = deliver(EVEN, &[change(0, 0.5, "'random:50%'")]);
    assert!(added_loss(&run) < 3.0 && matches!(alerts(&run)[..], [40..=60]), "{:#?}", run.report);
}

#[test]
fn a_right_rate_is_never_taken_for_a_slow_one() {
    let deferring = format!("propagation = 'physical'\nsense = 1.6\n{EVEN}");
    let airs =
        [deferring, format!("jitter = '40ms'\n{EVEN}"), EVEN.replace("0.05", "0.2"), "sense = 2.0".into()];
    for air in airs {
        assert!(alerts(&deliver(&air, &[])).is_empty(), "{air}");
    }
}

#[test]
fn a_silent_channel_far_under_its_rate_raises_an_alert() {
    let percents = ["2Mbps", "1400kbps", "1Mbps", "300kbps"].map(|rate| alerts(&at_rate(rate, "2Mbps", "")));
    assert!(matches!(percents.each_ref().map(Vec::as_slice), [[], [], [45..=55], [..=30]]), "{percents:?}");
}

#[test]
fn and_so_do_such_links() {
    let raised =
        ["2Mbps", "100kbps"].map(|rate| alerts(&at_rate(rate, "2Mbps", "kind = 'links'")).is_empty());
    assert_eq!(raised, [true, false]);
}

#[test]
fn a_boat_that_lies_about_its_neighbours_rates_neither_stops_a_delivery_nor_drowns_control() {
    let lie = |level: u8, names: &str| {
        let scheme = format!("{{ scheme = {{ names = '{names}', lies = {{ rate = {level} }} }} }}");
        [event("at = '0s'", "hostile", &format!("boats = ['boat2', 'boat14']\ntactic = {scheme}"))]
    };
    let honest = seconds(&deliver(EVEN, &[]));
    for names in ["own", "aliases"] {
        let slowed = seconds(&deliver(EVEN, &lie(9, names))) / honest;
        let hastened = deliver(&format!("rate = '1Mbps'\nnominal_rate = '2Mbps'\n{EVEN}"), &lie(1, names));
        assert!(slowed < 3.0 && added_loss(&hastened) < 3.0, "{names}: {slowed} {:#?}", hastened.report);
    }
}
