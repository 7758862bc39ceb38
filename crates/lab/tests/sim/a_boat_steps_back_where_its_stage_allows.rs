//! With `step_back`, a boat that shore cannot help leaves a sick model by itself, and weather strands none.

use driftnet_lab::{
    checker,
    director::Outcome,
    history::{Happening, Line},
    scenario::{Point, Scenario},
    sim,
};

use crate::{common, simulated::event};

const TEN_MINUTES: &str = "sick_for_at_most = '10m'";
const ISLAND: &str = "['boat9', 'boat10', 'boat11', 'boat12']";

/// Twelve boats in a strait, whose disks take as long to read the model as Kestrel's do. The last four are the island.
#[track_caller]
fn play(radio: &str, events: &[String], expect: &str) -> Outcome {
    let points: Vec<Point> =
        (0..12).map(|at| [0.7 * f64::from(1 + at / 4), 0.1 * f64::from(at % 4)]).collect();
    let text = format!(
        "warm_up = '6m'\nlimit = '3h'\nsettled_for = '40m'\nradio = {{ kind = '{radio}' }}\n\
         fleet = {{ positions = '', model = '600kB', disk = '100kB/s', score_spread = 0.01 }}\n{}[expect]\n{expect}",
        events.concat()
    );
    let outcome =
        sim::run(&Scenario::parse(&text, common::chart(&points)).unwrap(), Default::default()).unwrap();
    let report = &outcome.report;
    assert!(report.passed() && report.settled_s.is_some(), "{}{report:#?}", events.concat());
    outcome
}

fn release(trigger: &str, version: u32, keys: &str, step_back: bool) -> String {
    event(trigger, "publish", &format!("version = {version}\ndelta = '20kB'\n{keys}"))
        + &event(
            "after = '1m'",
            "stage",
            &format!("version = {version}\npercent = 100\nstep_back = {step_back}"),
        )
}

fn shore_dies() -> String {
    event("after = '10s'", "kill", "boats = 'shore'")
}

fn weather(after: &str, by: f64, over: &str) -> String {
    event(&format!("after = '{after}'"), "weather", &format!("by = {by}\nover = '{over}'"))
}

fn count(history: &[Line], test: impl Fn(&Happening) -> bool) -> usize {
    history.iter().filter(|line| test(&line.event)).count()
}

#[test]
fn with_shore_down_no_boat_is_sick_for_ten_minutes() {
    for radio in ["links", "channel"] {
        for sickness in ["health = 0.3", "health = 0.88", "health = 0.7\nsick_after = '25m'"] {
            let events = [release("at = '0s'", 2, sickness, true), shore_dies()];
            play(radio, &events, &format!("{TEN_MINUTES}\nrunning = 1\nrolled_back = []"));
        }
    }
}

#[test]
fn without_the_licence_they_run_on() {
    let outcome =
        play("links", &[release("at = '0s'", 2, "health = 0.3", false), shore_dies()], "running = 2");
    assert!(outcome.report.longest_sick_s > Some(1800.0));
}

#[test]
fn an_island_that_is_cut_off_steps_back_alone_and_tells_shore_when_it_returns() {
    let events = [
        release("at = '0s'", 2, &format!("health = 0.5\nsick = {ISLAND}\nsick_after = '10m'"), true),
        event("after = '1m'", "cut", &format!("boats = {ISLAND}")),
    ];
    let report = play("channel", &events, &format!("{TEN_MINUTES}\nrolled_back = []")).report;
    assert_eq!(report.running, [(1, 4), (2, 8)].into());

    let events = [
        release("at = '0s'", 2, "health = 0.5", true),
        event("after = '10s'", "cut", "boats = 'shore'"),
        event("after = '50m'", "heal", ""),
    ];
    play("channel", &events, &format!("{TEN_MINUTES}\nrolled_back = [2]"));
}

#[test]
fn power_cuts_do_not_make_a_boat_forget() {
    let cut = event("after = '9m'", "power-cut", "boats = 'all'")
        + &event("after = '5s'", "start", "boats = 'same'");
    let events = [release("at = '0s'", 2, "health = 0.5", true), shore_dies(), cut.repeat(8)];
    play("links", &events, &format!("{TEN_MINUTES}\nrunning = 1"));
}

#[test]
fn a_storm_strands_no_boat_on_the_old_version() {
    let squall = weather("3m", -0.3, "0s") + &weather("150s", 0.0, "0s");
    for storm in [
        weather("2m", -0.3, "0s"),
        weather("0s", -0.3, "0s") + &weather("100s", 0.0, "0s"),
        weather("5m", -0.3, "10m") + &weather("12m", 0.0, "10m"),
        weather("5m", -0.06, "1m") + &weather("30m", 0.0, "1m"),
        squall.repeat(10),
    ] {
        let events = [release("at = '0s'", 2, "", true), shore_dies(), storm];
        let history = play("links", &events, "running = 2").history;
        assert!(count(&history, |it| matches!(it, Happening::SteppedBack { has_helped: false, .. })) >= 6);
        assert_eq!(count(&history, |it| matches!(it, Happening::SteppedBack { has_helped: true, .. })), 0);
    }
}

#[test]
fn nor_does_it_get_a_good_release_recalled_or_hold_its_rollout() {
    let events = [
        event("at = '0s'", "publish", "version = 2\ndelta = '20kB'"),
        event("after = '1m'", "rollout", "version = 2\nstages = [25, 100]\nstep_back = true"),
        weather("2m", -0.3, "1m")
            + &weather("8m", 0.0, "1m")
            + &weather("8m", -0.3, "0s")
            + &weather("5m", 0.0, "0s"),
    ];
    play("channel", &events, "running = 2\nrolled_back = []\nrollout_within = { version = 2, time = '45m' }");
}

#[test]
fn a_storm_hides_no_sickness() {
    let storm = weather("0s", -0.2, "0s") + &weather("20m", 0.0, "2m");
    let events = [release("at = '0s'", 2, "health = 0.6", true), shore_dies(), storm];
    play("links", &events, &format!("{TEN_MINUTES}\nrunning = 1"));
}

#[test]
fn no_other_boats_word_sends_a_boat_back() {
    let slander =
        event("after = '1m'", "hostile", "boats = ['boat2', 'boat6', 'boat10']\ntactic = 'slander'");
    let history =
        play("links", &[release("at = '0s'", 2, "", true), shore_dies(), slander], "running = 2").history;
    assert_eq!(count(&history, |it| matches!(it, Happening::SteppedBack { has_helped: true, .. })), 0);
}

/// Shore is up only for long enough to sign each record.
fn while_shore_is_up(after: &str, orders: String) -> String {
    event(&format!("after = '{after}'"), "heal", "")
        + &orders
        + &event("after = '20s'", "cut", "boats = 'shore'")
}

#[test]
fn a_boat_goes_back_one_version_and_never_to_one_that_it_has_rejected_or_that_is_rolled_back() {
    let publish = |version, keys| {
        event("after = '0s'", "publish", &format!("version = {version}\ndelta = '20kB'\n{keys}"))
    };
    let stage = |version| {
        event("after = '0s'", "stage", &format!("version = {version}\npercent = 100\nstep_back = true"))
    };
    let second = publish(2, "")
        + &publish(3, "health = 0.5\nsick_after = '6m'")
        + &publish(4, "health = 0.4\nsick_after = '6m'");
    let mut events = vec![second, while_shore_is_up("2m", stage(2)), while_shore_is_up("10m", stage(3))];
    play("links", &events, &format!("{TEN_MINUTES}\nrunning = 2"));

    let rollback = event("after = '9m'", "rollback", "version = 2\nvia = 'boat1'");
    play("links", &[events.concat(), rollback], &format!("{TEN_MINUTES}\nrunning = 1\nrolled_back = [2]"));

    events.push(while_shore_is_up("50m", stage(4)));
    let report = play("links", &events, &format!("{TEN_MINUTES}\nrunning = 2")).report;
    assert_eq!(report.release(4).unwrap().ever_ran, 12);
}

#[test]
fn a_boat_whose_detector_will_not_load_the_old_version_returns_to_the_new() {
    let events = [
        release("at = '0s'", 2, "health = 0.5\nsick_after = '5m'", true),
        shore_dies(),
        event("after = '2m'", "detector", "boats = 'boat1'\nmisbehaviour = 'refuses'"),
        event("after = '10m'", "detector", "boats = 'boat1'\nmisbehaviour = 'none'"),
    ];
    let history = play("links", &events, "running = 1").history;
    assert_eq!(count(&history, |it| *it == Happening::Stopped), 0);
}

#[test]
fn the_checker_allows_a_step_back_only_under_a_licence() {
    let mut history =
        play("links", &[release("at = '0s'", 2, "health = 0.3", true), shore_dies()], "").history;
    for line in &mut history {
        if let Happening::Stage { step_back, .. } = &mut line.event {
            assert!(std::mem::take(step_back));
        }
    }
    let violations = checker::check(&history);
    assert!(violations.len() >= 12 && violations.iter().all(|it| it.promise == 4), "{violations:?}");
}
