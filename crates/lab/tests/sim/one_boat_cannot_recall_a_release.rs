use driftnet_lab::{scenario::Scenario, sim};
use driftnet_node::Time;
use driftnet_release::{BoatId, Health, Score, State, Version, Watch};
use driftnet_shore::{
    Circumstances, Evidence, Heard, Judge, Membership, Observation, Restarting, Verdict, Widening,
};

use crate::common;

const OLD: Version = Version(1);
const NEW: Version = Version(2);

type Word = Option<(State, Health)>;

fn report(running: Version, baseline: Option<f64>, watched_s: u32, fell_at_s: Option<u32>) -> Word {
    let state =
        State { running: Some(running), newest: NEW, held_percent: 100, waiting: None, refused: None };
    let (score, baseline) = (Some(Score::new(0.95)), baseline.map(Score::new));
    Some((state, Health { score, trial: Some(NEW), baseline, watched_s, fell_at_s }))
}

/// What shore may have from a boat that is well: nothing, or word from before its switch, from its soak, from after
/// it, or from after a restart that cost it its baseline.
fn truths(membership: Membership) -> [Word; 5] {
    let running = if membership == Membership::Outside { OLD } else { NEW };
    let well = |running, watched_s| report(running, Some(0.95), watched_s, None);
    [None, well(OLD, 900), well(running, 60), well(running, 300), report(running, None, 300, None)]
}

/// It fell in its soak, or after; the version would not load; it used to score so well that all others look low.
fn lies() -> [Word; 4] {
    let refusing = |(state, health)| (State { refused: Some(NEW), ..state }, health);
    [
        report(NEW, Some(0.95), 300, Some(1)),
        report(NEW, Some(0.95), 900, Some(600)),
        report(OLD, None, 0, None).map(refusing),
        report(NEW, Some(1.0), 300, None),
    ]
}

fn is_recalled(words: impl Iterator<Item = (Membership, Word)>) -> bool {
    let observation = |((membership, report), boat)| Observation {
        boat: BoatId(boat),
        membership,
        heard: Heard::Lately,
        report,
        unhealthy_already: false,
        restarting: Restarting::No,
        silent: report.is_none(),
    };
    let observations: Vec<_> = words.zip(1..).map(observation).collect();
    let (watch, mut judge) = (Watch::default(), Judge::default());
    let evidence = Evidence::gather(NEW, watch, &observations);
    let circumstances = Circumstances { checked: true, widening: Widening::Manual };
    let mut look =
        |minutes: u64| judge.look(Time(minutes * 60_000_000), watch, evidence.clone(), circumstances);
    [0, 10, 20].into_iter().any(|minutes| look(minutes).verdict == Verdict::Sick)
}

/// Each fleet has its first `heard` boats say one true thing, the rest another, and one boat lie.
#[test]
fn whatever_it_says_and_whoever_else_is_heard() {
    for (boats, staged) in [2, 3, 4, 5, 8, 9, 10, 20, 100].into_iter().flat_map(stages) {
        let membership = |boat| if boat < staged { Membership::Newcomer } else { Membership::Outside };
        let splits = [0, 1, 2, staged - 1, staged].into_iter();
        for (split, truth) in splits.flat_map(|split| (0..25).map(move |truth| (split, truth))) {
            for (liar, lie) in [0, boats - 1].into_iter().flat_map(|liar| lies().map(|lie| (liar, lie))) {
                let honest =
                    |boat| truths(membership(boat))[if boat < split { truth / 5 } else { truth % 5 }];
                let words =
                    (0..boats).map(|boat| (membership(boat), if boat == liar { lie } else { honest(boat) }));
                assert!(!is_recalled(words), "boat {liar} of {boats}, with {staged} staged: {lie:?}");
            }
        }
    }
}

/// A stage of one boat has no other boat to confirm it, so it starts from two.
fn stages(boats: usize) -> impl Iterator<Item = (usize, usize)> {
    (2..=boats).filter(move |&staged| staged <= 10 || staged == boats).map(move |staged| (boats, staged))
}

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
