//! A dozen boats, four hops deep, under orders that pause deliveries, cap them or give them all the air. Every run also
//! passes the checker's rules for such orders.

use driftnet_lab::{history::Happening, scenario::Scenario, sim::Note};
use driftnet_release::Allowance;
use driftnet_shore::AuditAction;

use crate::simulated::{RADIOS, Run, event, release};

const TWO_RADIOS: &str = "kind = 'channel'\n[radios.2]\nkind = 'links'";
const BESIDE_CONTROL: &str = "other_traffic = { share = 0.05, pattern = 'relayed' }";

fn order(trigger: &str, allowance: &str, length: &str) -> String {
    event(trigger, "deliveries", &format!("allowance = {allowance}\nfor = '{length}'"))
}

fn publish(trigger: &str) -> String {
    event(trigger, "publish", "version = 2\ndelta = '2.9MB'")
}

fn restart(trigger: &str, boats: &str) -> String {
    let boats = format!("boats = '{boats}'");
    event(trigger, "kill", &boats) + &event("after = '1s'", "start", &boats)
}

fn seconds(radio: &str, events: &[String]) -> f64 {
    Run::passing(radio, events, "").report.releases[0].last_s.unwrap()
}

/// When the boat, or any boat, began to obey this allowance.
fn obeyed(run: &Run, boat: Option<&str>, obeyed: Allowance) -> Vec<f64> {
    run.times(boat, |it| matches!(it, Happening::Deliveries { allowance, .. } if *allowance == obeyed))
}

fn deliveries(run: &Run) -> Vec<f64> {
    run.times(None, |it| *it == Happening::Delivered { version: 2 })
}

#[test]
fn a_pause_stops_a_delivery_and_costs_no_chunk() {
    for radio in RADIOS.into_iter().chain([TWO_RADIOS]) {
        let usual = Run::passing(radio, &[publish("at = '0s'")], "");
        let halfway = "when = { version = 2, boats = 'boat1', hold = 0.3 }";
        let run = Run::passing(radio, &[publish("at = '0s'"), order(halfway, "'paused'", "5m")], "");
        let (paused, resumed) = (obeyed(&run, None, Allowance::Paused), obeyed(&run, None, Allowance::Usual));
        assert!(paused.len() == 12 && paused[11] - paused[0] < 30.0, "{radio}: {paused:?}");
        assert!(deliveries(&run).last() > resumed.first(), "{radio}");
        let [sent, usually] = [&run, &usual].map(|it| it.report.air.copies_sent_per_boat);
        assert!(sent < 1.5 * usually, "{radio}: {sent} for {usually}");
    }
}

#[test]
fn a_pause_outlasts_restarts_and_lets_a_rollback_through() {
    for radio in RADIOS {
        let events = [
            release("at = '0s'", 2, ""),
            order("at = '100s'", "'paused'", "1h"),
            event("after = '30s'", "publish", "version = 3\ndelta = '1MB'\nbase = 1"),
            event("after = '0s'", "kill", "boats = 'shore'"),
            restart("after = '10s'", "all"),
            event("after = '60s'", "start", "boats = 'shore'"),
            event("after = '60s'", "rollback", "version = 2"),
            order("after = '3m'", "'usual'", "0s"),
        ];
        let run = Run::passing(radio, &events, "running = 1");
        assert!(run.report.rollbacks[0].last_heard_s.unwrap() < 10.0, "{radio}");
        let resumed = obeyed(&run, Some("shore"), Allowance::Usual)[0];
        let delivered = run.times(None, |it| *it == Happening::Delivered { version: 3 });
        assert!(delivered.len() == 12 && delivered[0] > resumed, "{radio}: {delivered:?} {resumed}");
    }
}

#[test]
fn a_boat_whose_model_is_corrupt_mends_it_in_a_pause() {
    for radio in RADIOS {
        let events = [
            release("at = '0s'", 2, ""),
            order("at = '100s'", "'paused'", "1h"),
            event("after = '30s'", "rot", "boats = 'boat12'\nwhat = 'chunks'"),
            event("after = '0s'", "rot", "boats = 'boat12'\nwhat = 'running'"),
            restart("after = '0s'", "boat12"),
            order("after = '10m'", "'usual'", "0s"),
        ];
        let run = Run::passing(radio, &events, "running = 2");
        let damaged = run.times(Some("boat12"), |it| *it == Happening::Damaged { version: 2 })[0];
        let ran = run.times(Some("boat12"), |it| matches!(it, Happening::Running { version: 2, .. }));
        let in_the_pause = damaged..obeyed(&run, None, Allowance::Usual)[0];
        assert!(ran.iter().any(|at| in_the_pause.contains(at)), "{radio}: {ran:?} {in_the_pause:?}");
    }
}

#[test]
fn a_paused_delivery_counts_against_no_release() {
    (1..=4).for_each(passes_its_stages_after_a_pause);
}

fn passes_its_stages_after_a_pause(seed: u64) {
    let events = [
        order("at = '0s'", "'paused'", "1h"),
        publish("after = '30s'"),
        event("after = '0s'", "rollout", "version = 2\nstages = [25, 100]\nsoak = '30s'"),
        order("after = '40m'", "'usual'", "0s"),
    ];
    let mut scenario = Scenario { seed, ..crate::simulated::scenario(RADIOS[1], &events, "running = 2") };
    scenario.limit.0 = 3_600_000_000;
    let outcome = driftnet_lab::sim::run(&scenario, Default::default()).unwrap();
    assert!(outcome.report.passed(), "{:#?}", outcome.report);
    let actions = outcome.history.iter().filter_map(|line| match &line.event {
        Happening::Audit { action, .. } => Some(action),
        _ => None,
    });
    let steps = actions.filter_map(|action| match action {
        AuditAction::Staged { percent, .. } => Some(format!("{percent}")),
        AuditAction::Judged { finding, .. } if finding.alert => Some(format!("{finding:?}")),
        _ => None,
    });
    assert_eq!(Vec::from_iter(steps), ["25", "100"], "seed {seed}");
}

#[test]
fn a_cap_slows_a_delivery_to_its_share() {
    for radio in RADIOS.into_iter().chain([TWO_RADIOS]) {
        let usual = seconds(radio, &[publish("at = '30s'")]);
        let capped = seconds(radio, &[order("at = '0s'", "{ capped = 25 }", "1h"), publish("at = '30s'")]);
        assert!((2.2..7.0).contains(&(capped / usual)), "{radio}: {capped} for {usual}");
    }
}

#[test]
fn a_delivery_regains_its_pace_after_a_cap() {
    let publish = event("at = '0s'", "publish", "version = 2\ndelta = '20MB'");
    let cap = order("when = { version = 2, boats = 'boat1', hold = 0.08 }", "{ capped = 20 }", "20s");
    let fleet = "[fleet]\npositions = ''\nmodel = '21MB'";
    let [usual, capped] = [publish.clone(), publish + &cap].map(|events| {
        let text = format!("warm_up = '20s'\nlimit = '20m'\n{fleet}\n[radio]\nkind = 'channel'\n{events}");
        let scenario = Scenario::parse(&text, crate::common::chart(&[[0.7, 0.0]])).unwrap();
        driftnet_lab::sim::run(&scenario, Default::default()).unwrap().report.releases[0].last_s.unwrap()
    });
    assert!(capped < usual + 120.0, "{capped} for {usual}");
}

/// The seconds that 12 MB take on a channel, and whether any station turned wary.
fn long_delivery(order: &str) -> (f64, bool) {
    let publish = event("at = '0s'", "publish", "version = 2\ndelta = '12MB'");
    let fleet = "[fleet]\npositions = ''\nmodel = '13MB'";
    let text =
        format!("warm_up = '20s'\nlimit = '20m'\n{fleet}\n[radio]\nkind = 'channel'\n{publish}{order}");
    let scenario = Scenario::parse(&text, crate::common::chart(&crate::simulated::boats())).unwrap();
    let mut is_wary = false;
    let watch = |note: &Note| is_wary |= note.event == "wary";
    let report = driftnet_lab::sim::run_watched(&scenario, Default::default(), watch).unwrap().report;
    assert!(report.passed(), "{report:#?}");
    (report.releases[0].last_s.unwrap(), is_wary)
}

#[test]
fn a_short_pause_costs_little_more_than_its_length() {
    let (usual, _) = long_delivery("");
    let (paused, is_wary) = long_delivery(&order("at = '70s'", "'paused'", "60s"));
    assert!(paused < usual + 100.0 && !is_wary, "{paused} for {usual}; wary: {is_wary}");
}

#[test]
fn the_long_rounds_that_follow_a_cap_turn_no_boat_wary() {
    assert!(!long_delivery(&order("at = '70s'", "{ capped = 20 }", "60s")).1);
}

#[test]
fn all_the_air_is_quicker_beside_other_traffic_but_lifts_no_cap() {
    let with_all = [order("at = '0s'", "'all'", "1h"), publish("at = '60s'")];
    let [yielding, quick] = [&with_all[1..], &with_all].map(|events| seconds(BESIDE_CONTROL, events));
    assert!(quick < 0.7 * yielding, "{quick} for {yielding}");
    let capped = Run::passing("share = 0.5", &with_all, "");
    assert!(capped.report.air.busiest_share.unwrap() <= 0.5);
}

#[test]
fn all_the_air_ends_on_a_boat_that_restarts_and_everywhere_without_shore() {
    let events = [
        order("at = '0s'", "'all'", "2h"),
        restart("at = '1m'", "boat5"),
        event("at = '12m'", "kill", "boats = 'shore'"),
        event("at = '23m'", "skew", "boats = 'boat1'\nby = '1s'"),
    ];
    let mut scenario = crate::simulated::scenario(RADIOS[0], &events, "");
    scenario.limit.0 = 1_800_000_000;
    let outcome = driftnet_lab::sim::run(&scenario, Default::default()).unwrap();
    let run = Run { report: outcome.report, history: outcome.history };
    assert_eq!(obeyed(&run, None, Allowance::All).len(), 12, "each boat takes it once");
    let (killed, ends) =
        (run.times(Some("shore"), |it| *it == Happening::Kill)[0], obeyed(&run, None, Allowance::Usual));
    assert!(
        ends.len() == 11 && ends.iter().all(|end| (350.0..602.0).contains(&(end - killed))),
        "{ends:?} {killed}"
    );
}
