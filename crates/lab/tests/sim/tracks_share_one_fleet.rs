//! Two tracks in the simulator. The checker holds each to the promises by itself.

use std::path::Path;

use driftnet_lab::{
    checker,
    director::Outcome,
    history::Happening,
    scenario::{Chart, Scenario},
    sim,
};

use crate::seeds::Figures;

/// The second track reaches its boats only through one that does not run it.
const POSITIONS: &str =
    "name,x,y,group\nshore,0,0,shore\nauk,0.9,0,old\nbrant,1.8,0,gpu\ncoot,1.8,0.3,gpu\ndiver,2.6,0,gpu\n";
const BOTH: &str = "{ at = '0s', do = 'publish', version = 2, delta = '1MB' },
    { at = '0s', do = 'publish', version = 3, delta = '200kB', track = 'sorter' },
    { at = '0s', do = 'rollout', version = 2, stages = [50, 100], soak = '40s' },
    { at = '0s', do = 'rollout', version = 3, stages = [50, 100], soak = '40s' },";

fn scenario(events: &str, expect: &str) -> anyhow::Result<Scenario> {
    let text = format!(
        "limit = '60m'\nevent = [{BOTH}{events}]\nexpect = {{ {expect} }}\n[fleet]\npositions = ''\nmodel = '5MB'\n\
         [fleet.tracks.sorter]\nmodel = '2MB'\nboats = 'group:gpu'"
    );
    Scenario::parse(&text, Chart::read(POSITIONS.as_bytes()).unwrap())
}

#[track_caller]
fn play(scenario: anyhow::Result<Scenario>) -> Outcome {
    let outcome = sim::run(&scenario.unwrap(), sim::Options::default()).unwrap();
    assert!(outcome.report.passed(), "{:#?}", outcome.report);
    outcome
}

#[test]
fn a_sick_release_is_recalled_while_the_other_track_rolls_on() {
    let events =
        "{ at = '10m', do = 'publish', version = 4, delta = '200kB', track = 'sorter', health = 0.2 },
        { after = '0s', do = 'publish', version = 5, delta = '200kB' },
        { after = '0s', do = 'rollout', version = 4, stages = [50, 100], soak = '40s' },
        { after = '0s', do = 'rollout', version = 5, stages = [50, 100], soak = '40s' },
        { at = '20m', do = 'power-cut', boats = ['all', 'shore'] },
        { after = '5s', do = 'start', boats = 'same' },";
    let Outcome { report, .. } =
        play(scenario(events, "running = [5, 3], rolled_back = [4], settled_within = '2m'"));
    assert_eq!(report.running, [(3, 3), (5, 4)].into());
}

#[test]
fn the_checker_sees_a_fault_on_one_track_that_the_other_would_hide() {
    let Outcome { history, .. } =
        play(scenario("{ at = '10m', do = 'rollback', version = 3 }", "running = 2"));
    let mut unreverted = history.clone();
    unreverted.retain(|line| line.t < 600.0 || !matches!(line.event, Happening::Running { .. }));
    let found =
        Vec::from_iter(checker::check(&unreverted).iter().map(|it| format!("{} {}", it.promise, it.track)));
    assert_eq!(found, ["2 sorter"; 3]);

    let mut crossed = history;
    let revert = crossed.iter_mut().rfind(|line| matches!(line.event, Happening::Running { .. })).unwrap();
    revert.track = Default::default();
    assert!(checker::check(&crossed).iter().any(|it| it.promise == 1 && it.track.is_default()));
}

#[test]
fn a_release_cannot_name_an_unknown_track_or_a_base_on_another() {
    for (keys, why) in [("track = 'sroter'", "default, sorter"), ("base = 3", "another track")] {
        let event = format!("{{ at = '0s', do = 'publish', version = 4, delta = '1kB', {keys} }}");
        assert!(format!("{:#}", scenario(&event, "").unwrap_err()).contains(why));
    }
}

/// Plays `two-tracks` on a line with these changes. Returns the seconds that the small release took.
fn small_beside_large(changes: &[&str]) -> f64 {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/two-tracks.toml");
    let changes = changes.iter().chain(&["fleet.positions=line.csv"]).map(|it| it.parse().unwrap());
    let Outcome { report, .. } = play(Scenario::load(&file, &Vec::from_iter(changes)));
    let [large, small] = [2, 3].map(|version| report.release(version).unwrap());
    assert!(60.0 + small.last_s.unwrap() < large.median_s.unwrap());
    assert_eq!([large.ever_ran, small.ever_ran], [report.boats; 2]);
    small.last_s.unwrap()
}

/// On a channel, about one run in thirty takes over two minutes, as journal/bugs/symptoms.md says.
#[test]
fn a_small_release_passes_a_large_one_and_both_revert_at_once() {
    small_beside_large(&["radio.kind=links"]);
    let seconds = Figures::over_seeds(5, |seed| {
        small_beside_large(&[
            "radio.kind=channel",
            "expect.running_within.time='4m'",
            &format!("seed={seed}"),
        ])
    });
    assert!(seconds.count_over(119.0) <= 1 && seconds.median() < 100.0, "{seconds:?}");
}

/// The disk reads a model in 11 s. Whenever the rollback comes in the other track's switch, the revert must be in time.
#[test]
fn a_switch_on_one_track_gives_way_to_a_revert_on_another() {
    for delay in (0..40).step_by(4) {
        let text = format!(
            "limit = '60m'\nexpect.running = 2\nevent = [
                {{ at = '0s', do = 'publish', version = 2, delta = '100kB' }},
                {{ at = '0s', do = 'publish', version = 3, delta = '100kB', track = 'sorter' }},
                {{ at = '1m', do = 'stage', version = 3, percent = 100 }},
                {{ at = '9m', do = 'hold', boats = 'auk', for = '5m' }},
                {{ at = '10m', do = 'stage', version = 2, percent = 100 }},
                {{ at = '{}s', do = 'rollback', version = 3 }},
            ]\n[fleet]\npositions = ''\nmodel = '11MB'\ndisk = '1MB/s'\n[fleet.tracks.sorter]\nmodel = '11MB'",
            14 * 60 + delay
        );
        play(Scenario::parse(
            &text,
            Chart::read("name,x,y,group\nshore,0,0,shore\nauk,0.5,0,bay\n".as_bytes()).unwrap(),
        ));
    }
}

/// The seconds from two rollbacks at once until both fallbacks run. The models stand for 600 MB, and a kB/s for a MB/s.
fn two_reverts(disk: &str) -> f64 {
    let text = format!(
        "limit = '60m'\nevent = [
            {{ at = '0s', do = 'publish', version = 2, delta = '20kB' }},
            {{ at = '0s', do = 'publish', version = 3, delta = '20kB', track = 'sorter' }},
            {{ at = '1m', do = 'stage', version = 2, percent = 100 }},
            {{ at = '1m', do = 'stage', version = 3, percent = 100 }},
            {{ at = '10m', do = 'rollback', version = 2 }},
            {{ at = '10m', do = 'rollback', version = 3 }},
        ]\n[fleet]\npositions = ''\nmodel = '600kB'\ndisk = '{disk}'\n[fleet.tracks.sorter]\nmodel = '600kB'"
    );
    let chart = Chart::read("name,x,y,group\nshore,0,0,shore\nauk,0.5,0,bay\n".as_bytes()).unwrap();
    let history = sim::run(&Scenario::parse(&text, chart).unwrap(), sim::Options::default()).unwrap().history;
    let reverts = history.iter().filter(|it| it.t > 600.0 && matches!(it.event, Happening::Running { .. }));
    let [_, last] = Vec::from_iter(reverts)[..] else { panic!("each track loads one fallback") };
    last.t - 600.0
}

#[test]
fn two_large_models_revert_together_in_time() {
    assert!(two_reverts("80kB/s") <= 30.0);
}

/// A known issue: journal/bugs/3.100-two-large-reverts-at-once.md.
#[test]
#[should_panic(expected = "no revert in 30 s")]
fn even_on_a_disk_that_cannot_read_three_of_them_in_that_time() {
    assert!(two_reverts("55kB/s") <= 30.0, "no revert in 30 s");
}
