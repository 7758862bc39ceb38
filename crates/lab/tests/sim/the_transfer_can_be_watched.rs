//! The trace, the drawing and the explanation of a run.

use driftnet_lab::{
    director::Outcome,
    scenario::Scenario,
    sim::{self, Note},
    watch::{Drawing, Explanation, Timelines, Trace},
};
use serde_json::Value;

use crate::{
    common,
    simulated::{RADIOS, event, release, scenario},
};

fn trace(scenario: &Scenario, threads: usize, boats: &[String], events: &[String]) -> (Outcome, String) {
    let mut text = Vec::new();
    let mut trace = Trace::new(scenario, boats, events, &mut text).unwrap();
    let options = sim::Options { threads: threads.try_into().ok(), progress: false };
    let outcome = sim::run_watched(scenario, options, |note| trace.add(note)).unwrap();
    trace.finish().unwrap();
    (outcome, String::from_utf8(text).unwrap())
}

fn lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Returns the explanation for the slowest boat too.
fn watch(scenario: &Scenario) -> (Timelines<'_>, Outcome, String) {
    let mut timelines = Timelines::new(scenario);
    let outcome = sim::run_watched(scenario, sim::Options::default(), |note| timelines.add(note)).unwrap();
    let text = Explanation { timelines: &timelines, history: &outcome.history, slowest: 1 }.to_string();
    (timelines, outcome, text)
}

/// The sum of the slowest boat's seconds whose cause has these words.
fn seconds(explanation: &str, cause: &str) -> f64 {
    let lines = explanation.split("\n\n").nth(1).unwrap().lines();
    let lines = lines.filter(|line| line.contains('%') && line.contains(cause));
    lines.map(|line| line.split_whitespace().next().unwrap().parse::<f64>().unwrap()).sum()
}

#[test]
fn a_trace_changes_nothing_and_is_the_same_on_any_threads() {
    // Enough boats for a window to be shared among threads.
    let boats: Vec<_> =
        (0..60).map(|boat| [0.5 + 0.03 * f64::from(boat), 0.1 * f64::from(boat % 4)]).collect();
    let scenario =
        common::scenario(&boats, &format!("[radio]\n{}\n{}", RADIOS[0], release("at = '0s'", 2, "")));
    let (outcome, text) = trace(&scenario, 1, &[], &[]);
    assert!(text == trace(&scenario, 3, &[], &[]).1);
    assert!(outcome.history == sim::run(&scenario, sim::Options::default()).unwrap().history);

    let lines = lines(&text);
    assert!(lines.is_sorted_by_key(|line| line["t"].as_f64()));
    assert!(lines.iter().any(|line| line["reason"] == "joined" && line["coordinator"] == "shore"));
    assert!(lines.iter().any(|line| line["event"] == "win" && line["boat"] == "shore"));
}

#[test]
fn a_trace_can_be_filtered() {
    let scenario = scenario(RADIOS[1], &[release("at = '0s'", 2, "")], "");
    let lines = lines(&trace(&scenario, 1, &["boat7".into()], &["manifest".into()]).1);
    assert!(matches!(&lines[..], [line] if line["boat"] == "boat7" && line["version"] == 2), "{lines:?}");
    assert!(Trace::new(&scenario, &["nobody".into()], &[], Vec::new()).is_err());
}

#[test]
fn every_strategy_is_explained_and_drawn() {
    for (radio, strategy, cause) in
        [(0, "tdma", "it received"), (0, "pull", "receiving, by pull"), (1, "unicast", "receiving, by pull")]
    {
        let radio = format!("{}\n[transfer]\nstrategy = '{strategy}'", RADIOS[radio]);
        let scenario = scenario(&radio, &[release("at = '0s'", 2, "")], "");
        let (timelines, outcome, text) = watch(&scenario);
        assert!((seconds(&text, "") - outcome.report.releases[0].last_s.unwrap()).abs() < 0.5, "{text}");
        assert!(seconds(&text, cause) > 5.0 && seconds(&text, "down") == 0.0, "{text}");
        assert_eq!(text.contains("rounds:"), strategy == "tdma", "{text}");

        let svg = Drawing(&timelines).to_string();
        assert!([">shore<", ">hop 1<", ">hop 3<"].map(|label| svg.find(label).unwrap()).is_sorted());
        assert!(svg.contains("stroke:rgb") && !svg.contains("NaN"));
    }
}

#[test]
fn the_phases_and_the_shares_of_time_agree_with_the_report() {
    let scenario = scenario(RADIOS[0], &[release("at = '0s'", 2, "")], "");
    let (_, outcome, text) = watch(&scenario);
    let figures = |words: &str| -> Vec<f64> {
        let line = text.lines().find(|line| line.contains(words)).unwrap();
        line.split([' ', ',', '%']).filter(|it| it.contains('.')).filter_map(|it| it.parse().ok()).collect()
    };
    let times = figures("had the whole delta");
    assert!(
        times.is_sorted() && (times[2] - outcome.report.releases[0].last_s.unwrap()).abs() < 0.1,
        "{text}"
    );
    // A boat that holds the delta has spent at least the delta's airtime in hearing it.
    let airtime = scenario.releases().next().unwrap().delta.0 as f64 * 8.0 / scenario.radio.rate.0 as f64;
    let needed = figures("By its symbols")[1] / 100.0 * times[1];
    assert!((0.9..1.4).contains(&(needed / airtime)), "{needed} s for {airtime} s in {text}");
    assert!((figures("By its rounds").iter().sum::<f64>() - 100.0).abs() < 0.5, "{text}");
}

#[test]
fn the_explanation_finds_what_was_done_to_a_boat() {
    for (fault, cure, cause) in
        [("cut", "heal", "manifest"), ("kill", "start", "down"), ("pause", "resume", "down")]
    {
        let boat = "boats = ['boat12']";
        let events =
            [event("at = '0s'", fault, boat), release("at = '0s'", 2, ""), event("at = '200s'", cure, boat)];
        let scenario = scenario(RADIOS[0], &events, "");
        let text = watch(&scenario).2;
        assert!(text.contains("for its manifest: boat12") && text.contains("\nboat12, at hop 4"), "{text}");
        assert!((199.0..230.0).contains(&seconds(&text, cause)), "{text}");
    }
}

#[test]
fn a_collision_is_marked_for_its_sender_and_its_listeners() {
    let scenario = scenario(RADIOS[0], &[release("at = '0s'", 2, "")], "");
    let mut timelines = watch(&scenario).0;
    let before = Drawing(&timelines).to_string();
    let note = |event: &str, reason: &str| Note {
        at: scenario.warm_up.0 + 20_000_000,
        station: 0,
        event: event.into(),
        reason: reason.into(),
        fields: vec![("micros", 2_000_000.into())],
    };
    timelines.add(&note("collision", "two_neighbours_won"));
    (0..100).for_each(|_| timelines.add(&note("round", "collision")));
    let after = Drawing(&timelines).to_string();
    let crosses =
        |svg: &str| svg.lines().find(|line| line.contains("collisions")).unwrap().matches('M').count();
    assert_eq!(crosses(&after), crosses(&before) + 1);
    assert!(after.contains("collided: 1") && after.contains("#d33"));
}

#[test]
fn an_event_that_the_lab_does_not_know_is_counted() {
    let scenario = scenario(RADIOS[0], &[], "");
    let mut timelines = Timelines::new(&scenario);
    timelines.add(&Note { event: "gossip".into(), reason: "idle".into(), ..Note::default() });
    let text = Explanation { timelines: &timelines, history: &[], slowest: 3 }.to_string();
    assert!(text.contains("gossip: 1 idle"), "{text}");
    assert!(!Drawing(&timelines).to_string().contains("NaN"));
}
