//! A dozen simulated boats in four columns of three, each column one hop further from shore.

use driftnet_lab::{
    director::Outcome,
    history::{Happening, Line},
    report::Report,
    scenario::{Point, Scenario},
    sim,
};

pub const RADIOS: [&str; 2] = ["kind = 'channel'", "kind = 'links'"];

pub fn event(trigger: &str, action: &str, keys: &str) -> String {
    format!("[[event]]\n{trigger}\ndo = '{action}'\n{keys}\n")
}

/// Publishes a 2 MB delta and stages it for every boat.
pub fn release(trigger: &str, version: u32, keys: &str) -> String {
    event(trigger, "publish", &format!("version = {version}\ndelta = '2MB'\n{keys}"))
        + &event("after = '0s'", "stage", &format!("version = {version}\npercent = 100"))
}

pub fn boats() -> Vec<Point> {
    [0.7, 1.4, 2.1, 2.8].iter().flat_map(|&x| [[x, -0.3], [x, 0.0], [x, 0.3]]).collect()
}

pub fn scenario(radio: &str, events: &[String], expect: &str) -> Scenario {
    crate::common::scenario(&boats(), &format!("[radio]\n{radio}\n{}[expect]\n{expect}", events.concat()))
}

pub struct Run {
    pub report: Report,
    pub history: Vec<Line>,
}

impl Run {
    /// Plays the scenario, which must break no promise, meet its expectations and settle.
    #[track_caller]
    pub fn passing(radio: &str, events: &[String], expect: &str) -> Self {
        Self::passing_on(1, radio, events, expect)
    }

    #[track_caller]
    pub fn passing_on(seed: u64, radio: &str, events: &[String], expect: &str) -> Self {
        let scenario = Scenario { seed, ..scenario(radio, events, expect) };
        let Outcome { report, history } = sim::run(&scenario, sim::Options::default()).unwrap();
        assert!(report.passed() && report.settled_s.is_some(), "{radio}\n{}{report:#?}", events.concat());
        Self { report, history }
    }

    /// When such lines came from one boat, or from any boat.
    pub fn times(&self, boat: Option<&str>, matches: impl Fn(&Happening) -> bool) -> Vec<f64> {
        let from_boat = |line: &&Line| boat.map_or(line.boat != "shore", |boat| line.boat == boat);
        self.history.iter().filter(from_boat).filter(|line| matches(&line.event)).map(|line| line.t).collect()
    }
}
