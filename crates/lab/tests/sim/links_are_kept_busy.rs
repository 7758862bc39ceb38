//! How fast and how thriftily a delta crosses point-to-point links, in virtual time.

use driftnet_lab::{
    director::Outcome,
    history::Happening,
    scenario::{Point, Scenario},
    sim::{self, Note, Options},
};

use crate::{common, seeds::Figures};

/// The air that the delta below takes on one link at 2 Mbps and 20% loss.
const FLOOR_S: f64 = 15.9;
const PUBLISH: &str = "[[event]]\nat = '0s'\ndo = 'publish'\nversion = 2\ndelta = '3MB'\n";

fn play(boats: &[Point], radio: &str, events: &str) -> Outcome {
    play_seed(1, boats, radio, events, |_| {})
}

fn play_seed(
    seed: u64,
    boats: &[Point],
    radio: &str,
    events: &str,
    watch: impl FnMut(&Note) + Send,
) -> Outcome {
    let scenario = common::scenario(boats, &format!("[radio]\nkind = 'links'\n{radio}\n{events}"));
    let outcome = sim::run_watched(&Scenario { seed, ..scenario }, Options::default(), watch).unwrap();
    assert!(outcome.report.passed(), "{:#?}", outcome.report);
    outcome
}

/// When the last boat but `boat1` held the delta, in floors.
fn last_of_the_rest(outcome: &Outcome) -> f64 {
    let rest = outcome.history.iter().filter(|line| line.boat != "boat1");
    let delivered = rest.filter(|line| matches!(line.event, Happening::Delivered { .. }));
    delivered.map(|line| line.t).fold(0.0, f64::max) / FLOOR_S
}

fn last(outcome: &Outcome) -> f64 {
    outcome.report.releases[0].last_s.unwrap() / FLOOR_S
}

/// Twenty boats that all hear shore and each other.
fn harbour() -> Vec<Point> {
    (0..20).map(|n| [0.1 + f64::from(n % 5) / 10.0, f64::from(n / 5) / 10.0]).collect()
}

/// The time of one boat beside shore, and how much of that it waited for the manifest.
fn lone_link(seed: u64, radio: &str) -> (f64, f64) {
    let mut manifests = Vec::new();
    let watch = |note: &Note| manifests.extend((note.event == Note::MANIFEST).then_some(note.at));
    let took = last(&play_seed(seed, &[[0.5, 0.0]], radio, PUBLISH, watch));
    (took, (manifests[1] - manifests[0]) as f64 / 1e6 / FLOOR_S)
}

/// A few lost frames in a row hold a manifest up for seconds, and no chunk can move until it comes. That counts in the mean.
/// The worst run is bounded as a whole, and more tightly without the part of that wait that is over the median.
#[track_caller]
fn assert_lone_link_takes(floors: f64, seeds: u64, radio: &str) {
    let runs = Vec::from_iter((1..=seeds).map(|seed| lone_link(seed, radio)));
    let over = |figure: &dyn Fn((f64, f64)) -> f64| {
        Figures::over_seeds(seeds, |seed| figure(runs[seed as usize - 1]))
    };
    let (took, waited) = (over(&|(took, _)| took), over(&|(_, waited)| waited));
    let moved = over(&|(took, wait)| took - (wait - waited.median()).max(0.0));
    assert!(took.mean() < floors, "usually over {floors}: {took:.3?}");
    assert!(took.worst() < floors * 1.3, "a whole run was over 1.3 times {floors}: {took:.3?}");
    assert!(moved.worst() < floors * 1.15, "once over 1.15 times {floors}: {moved:.3?}");
    assert!(waited.worst() * FLOOR_S < 10.0, "a manifest was held up: {waited:.3?}");
}

#[test]
fn a_lone_link_does_not_idle_between_chunks() {
    for (radio, floors) in [("", 1.25), ("latency = '1ms'\njitter = '0s'", 1.25), ("latency = '100ms'", 1.45)]
    {
        assert_lone_link_takes(floors, 32, radio);
    }
}

#[test]
fn a_radio_that_is_faster_than_it_says_is_used() {
    assert_lone_link_takes(1.0, 16, "rate = '2.6Mbps'\nnominal_rate = '2Mbps'");
}

#[test]
fn and_so_is_one_that_is_far_slower() {
    // Windows are sized by the configured rate, so at a four-hundredth of that they overfill the radio's queue.
    for (kbps, told, most) in
        [(250, "2Mbps", 2.0), (500, "11Mbps", 2.0), (1000, "54Mbps", 2.0), (250, "100Mbps", 3.0)]
    {
        let radio = format!("rate = '{kbps}kbps'\nnominal_rate = '{told}'");
        let floors = |seed| lone_link(seed, &radio).0 * f64::from(kbps) / 2000.0;
        let worst = Figures::over_seeds(4, floors).worst();
        assert!(worst < most, "{radio}: {worst} times its airtime");
    }
}

#[test]
fn twenty_boats_take_little_longer_than_one_and_send_little_twice() {
    let outcome = play(&harbour(), "", PUBLISH);
    assert!(last(&outcome) < 1.9, "{}", last(&outcome));
    assert!(outcome.report.air.copies_sent_per_boat < 1.42, "{:?}", outcome.report.air);
}

#[test]
fn a_nearly_deaf_boat_does_not_hold_up_the_rest() {
    let deafen = "[[event]]\nat = '0s'\ndo = 'radio'\nloss = 0.8\nboats = 'boat1'\n";
    let (without, with) =
        (play(&harbour(), "", PUBLISH), play(&harbour(), "", &format!("{deafen}{PUBLISH}")));
    assert!(last_of_the_rest(&with) < last_of_the_rest(&without) * 1.15);
    assert_eq!(with.report.releases[0].delivered, 20);
}

#[test]
fn a_latecomer_is_not_drowned_by_a_crowds_offers() {
    let crowd: Vec<Point> =
        (0..300).map(|n| [0.1 + f64::from(n % 20) / 40.0, f64::from(n / 20) / 40.0]).collect();
    let pause = "[[event]]\nat = '0s'\ndo = 'pause'\nboats = 'boat1'\n";
    let resume = "[[event]]\nat = '30s'\ndo = 'resume'\nboats = 'boat1'\n";
    let a_third = PUBLISH.replace("3MB", "1MB");
    let took = (last(&play(&crowd, "", &format!("{pause}{a_third}{resume}"))) - 30.0 / FLOOR_S) * 3.0;
    assert!(took < 2.5, "{took}");
}

#[test]
fn a_boat_with_one_provider_keeps_up_with_the_crowd_around_that_provider() {
    let mut boats: Vec<Point> = vec![[1.75, 0.0], [0.8, 0.0]];
    boats.extend((0..60).map(|n| [0.1 + f64::from(n % 10) / 20.0, f64::from(n / 10) / 20.0]));
    let outcome = play(&boats, "", PUBLISH);
    assert!(last(&outcome) < 1.3 * last_of_the_rest(&outcome), "{}", last(&outcome));
}

#[test]
fn a_rollback_does_not_wait_behind_data() {
    let line: Vec<Point> = (1..=9).map(|hop| [0.8 * f64::from(hop), 0.0]).collect();
    let next = "[[event]]\nat = '0s'\ndo = 'publish'\nversion = 3\nbase = 1\ndelta = '3MB'\n";
    let rollback =
        "[[event]]\nat = '20s'\ndo = 'rollback'\nversion = 2\n[expect]\nrollback_heard_within = '5s'";
    play(&line, "", &format!("{PUBLISH}{next}{rollback}"));
}

#[test]
fn a_boat_that_was_paused_does_not_blame_its_provider() {
    let pause = "[[event]]\nat = '5s'\ndo = 'pause'\nboats = 'boat1'\n";
    let resume = "[[event]]\nafter = '30s'\ndo = 'resume'\nboats = 'boat1'\n";
    let events = format!("{PUBLISH}{pause}{resume}");
    let took = Figures::over_seeds(16, |seed| {
        last(&play_seed(seed, &[[0.5, 0.0]], "", &events, |_| {})) - 30.0 / FLOOR_S
    });
    assert!(took.worst() < 1.5, "{took:.3?}");
}

#[test]
fn a_manifest_crosses_nine_hops_without_waiting_at_each_to_be_whole() {
    let line: Vec<Point> = (1..=9).map(|hop| [0.8 * f64::from(hop), 0.0]).collect();
    let took = Figures::over_seeds(8, |seed| {
        let mut manifests = Vec::new();
        let watch = |note: &Note| manifests.extend((note.event == Note::MANIFEST).then_some(note.at));
        play_seed(seed, &line, "", PUBLISH, watch);
        (manifests[9] - manifests[0]) as f64 / 1e6
    });
    assert!(took.worst() < 2.5, "{took:.3?}");
}
