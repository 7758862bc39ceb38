//! Counts what a swarm drew. It reads the scenarios as `sim` does, so it says what ran and not what was meant.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use crate::{
    scenario::{Action, Chart, Propagation, RadioKind, SHORE, Scenario, Station},
    units::{MILLISECOND, SECOND},
};

/// For each heading, in how many scenarios each thing is found.
#[derive(Default)]
pub struct Drawn(BTreeMap<&'static str, BTreeMap<String, usize>>);

impl Drawn {
    pub fn count(&self, heading: &str, what: &str) -> usize {
        self.0.get(heading).and_then(|counts| counts.get(what)).copied().unwrap_or(0)
    }

    pub(super) fn add(&mut self, scenario: &Scenario) {
        let settings = settings(scenario).into_iter().filter(|(.., is_so)| *is_so);
        let events = scenario.events.iter().map(|event| describe(&event.action));
        let found: BTreeSet<_> =
            settings.map(|(heading, what, _)| (heading, what.into())).chain(events).collect();
        for (heading, what) in found {
            *self.0.entry(heading).or_default().entry(what).or_default() += 1;
        }
    }
}

impl fmt::Display for Drawn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(heading, counts)| {
            let counts = Vec::from_iter(counts.iter().map(|(what, count)| format!("{what} {count}")));
            writeln!(f, "{heading}: {}", counts.join(", "))
        })
    }
}

fn settings(
    Scenario { fleet, radio, radios, chart, .. }: &Scenario,
) -> Vec<(&'static str, &'static str, bool)> {
    let (boats, is_channel) = (chart.boats().len(), radio.kind == RadioKind::Channel);
    vec![
        ("fleets", "under ten", boats < 10),
        ("fleets", "tens", (10..100).contains(&boats)),
        ("fleets", "hundreds", boats >= 100),
        ("fleets", "lone relay", has_lone_relay(chart)),
        ("fleets", "tracks", !fleet.tracks.is_empty()),
        ("fleets", "several shores", chart.group("shore").count() > 1),
        ("fleets", "drifting", fleet.drift > 0.0),
        ("radios", "links", !is_channel),
        ("radios", "channel", is_channel),
        ("radios", "physical", radio.propagation == Propagation::Physical),
        ("radios", "shadowing", radio.shadowing > 0.0),
        ("radios", "interference", radio.interference > 0.0),
        ("radios", "wide sense", is_channel && radio.sense > 1.0),
        ("radios", "fades", radio.loss_burst.0 > 0),
        ("radios", "long latency", radio.latency.0 >= 100 * MILLISECOND),
        ("radios", "corruption", radio.corrupt.0 > 0.0),
        ("radios", "cap", radio.share.is_some()),
        ("radios", "other traffic", radio.other_traffic.is_on()),
        ("radios", "gates", radio.other_traffic.is_gated()),
        ("radios", "several", !radios.is_empty()),
        ("stations", "wall clock", fleet.shore_keeps_time),
        ("stations", "no gnss", !fleet.gnss),
        ("stations", "processor time", fleet.decode.0 > 0),
        ("stations", "slow disk", fleet.disk.0 <= 1_000_000),
        ("stations", "shared disk", fleet.shared_disk.is_some()),
        ("stations", "rare samples", fleet.sample_every.0 > 10 * SECOND),
    ]
}

fn describe(action: &Action) -> (&'static str, String) {
    let (heading, debug) = match action {
        Action::Hostile { tactic, .. } => ("attackers", format!("{tactic:?}")),
        Action::Detector { misbehaviour, .. } => ("detectors", format!("{misbehaviour:?}")),
        _ => ("events", format!("{action:?}")),
    };
    (heading, kebab_case(debug.split([' ', '(']).next().unwrap_or_default()))
}

fn kebab_case(name: &str) -> String {
    let parted =
        name.chars().flat_map(|letter| letter.is_uppercase().then_some('-').into_iter().chain([letter]));
    parted.skip(1).collect::<String>().to_lowercase()
}

/// Whether all that reaches two boats or more must pass through one honest boat.
fn has_lone_relay(chart: &Chart) -> bool {
    let pirates: Vec<_> = chart.group("pirates").collect();
    let honest: Vec<_> = chart.boats().filter(|boat| !pirates.contains(boat)).collect();
    let points = chart.points();
    let hears = |one: Station, other: Station| {
        let ([x, y], [u, v]) = (points[one], points[other]);
        (x - u).hypot(y - v) <= 1.0
    };
    // A crowd's relays come first, and it would take long to try all its boats.
    honest.iter().take(30).any(|relay| {
        let (mut reached, mut beyond) = (vec![SHORE], honest.clone());
        beyond.retain(|boat| boat != relay);
        while let Some(station) = reached.pop() {
            reached.extend(beyond.extract_if(.., |boat| hears(station, *boat)));
        }
        beyond.len() >= 2
    })
}
