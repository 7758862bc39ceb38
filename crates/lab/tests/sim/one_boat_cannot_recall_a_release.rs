use std::time::Duration;

use driftnet_lab::{scenario::Scenario, sim};
use driftnet_node::Time;
use driftnet_release::{BoatId, Health, Score, State, Version, Watch};
use driftnet_shore::{
    Circumstances, Doubt, Finding, Heard, Judge, Membership, Observation, Restarting, Verdict, Widening,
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

fn observation(boat: usize, membership: Membership, report: Word) -> Observation {
    Observation {
        boat: BoatId(boat as u16 + 1),
        membership,
        heard: Heard::Lately,
        quiet: Duration::ZERO,
        report,
        score_before: None,
        unhealthy_already: false,
        restarting: Restarting::No,
        restarts: 0,
        cannot_score: false,
        silent: report.is_none(),
        since_restart: Some(Duration::ZERO),
        has_left: false,
    }
}

fn look(judge: &mut Judge, seconds: u64, observations: &[Observation], widening: Widening) -> Finding {
    let circumstances = Circumstances { checked: true, widening, may_promote: true };
    judge.look(Time(seconds * 1_000_000), NEW, Watch::default(), observations, circumstances)
}

fn is_recalled(observations: &[Observation]) -> bool {
    [Widening::Manual, Widening::Possible, Widening::NoRoom].into_iter().any(|widening| {
        let mut judge = Judge::default();
        (0..5).any(|tens| look(&mut judge, tens * 600, observations, widening).verdict == Verdict::Sick)
    })
}

/// Each fleet has its first `heard` boats say one true thing, the rest another, and one boat lie and perhaps keep restarting.
#[test]
fn whatever_it_says_and_whoever_else_is_heard() {
    for (boats, staged) in [2, 3, 4, 5, 8, 9, 10, 20, 100].into_iter().flat_map(stages) {
        let membership = |boat| if boat < staged { Membership::Newcomer } else { Membership::Outside };
        let splits = [0, 1, 2, staged - 1, staged].into_iter();
        for (split, truth) in splits.flat_map(|split| (0..25).map(move |truth| (split, truth))) {
            for (liar, lie) in [0, boats - 1].into_iter().flat_map(|liar| lies().map(|lie| (liar, lie))) {
                let honest =
                    |boat| truths(membership(boat))[if boat < split { truth / 5 } else { truth % 5 }];
                let mut fleet: Vec<_> =
                    (0..boats).map(|boat| observation(boat, membership(boat), honest(boat))).collect();
                for restarting in [Restarting::No, Restarting::FromTheStart, Restarting::OfLate] {
                    fleet[liar] =
                        Observation { restarting, restarts: 4, ..observation(liar, membership(liar), lie) };
                    assert!(
                        !is_recalled(&fleet),
                        "boat {liar} of {boats}, with {staged} staged: {lie:?}, {restarting:?}"
                    );
                }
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

/// Each minute it is unhealthy, then has not soaked, and is well for two seconds: too short to be acted on.
#[test]
fn nor_hold_one_up_by_wavering() {
    let word = |second| match second % 60 {
        0..40 => report(NEW, Some(0.95), 300, Some(1)),
        42..44 => report(NEW, Some(0.95), 300, None),
        _ => report(NEW, Some(0.95), 1, None),
    };
    let mut fleet = well(12, 3);
    let mut judge = Judge::default();
    let mut at = |second| {
        fleet[0].report = word(second);
        look(&mut judge, second, &fleet, Widening::Possible)
    };
    let findings: Vec<_> = (0..=900).map(&mut at).collect();
    assert_eq!(findings[240].verdict, Verdict::NotEnoughEvidence(Doubt::Inconclusive));
    assert!(findings[900].alert);
}

/// If it has a score, it may be telling of a storm, and is believed for 15 minutes.
#[test]
fn nor_save_a_sick_one_as_the_only_boat_outside_the_stage() {
    let fallen = report(OLD, Some(0.95), 900, Some(600));
    let failing = fallen.map(|(state, health)| (state, Health { score: None, ..health }));
    for (boats, (word, recalled)) in
        [3, 4].into_iter().flat_map(|boats| [(boats, (fallen, 900..1080)), (boats, (failing, 0..60))])
    {
        let mut fleet = well(boats, boats - 1);
        fleet.iter_mut().for_each(|boat| boat.report = report(NEW, Some(0.95), 60, Some(10)));
        fleet[boats - 1].report = word;
        let mut judge = Judge::default();
        let sick_at = (0..3600)
            .find(|&second| look(&mut judge, second, &fleet, Widening::NoRoom).verdict == Verdict::Sick);
        assert!(sick_at.is_some_and(|at| recalled.contains(&at)), "{boats} boats: {sick_at:?}");
    }
}

/// Every boat is well, and the staged ones have soaked.
fn well(boats: usize, staged: usize) -> Vec<Observation> {
    let membership = |boat| if boat < staged { Membership::Newcomer } else { Membership::Outside };
    (0..boats).map(|boat| observation(boat, membership(boat), truths(membership(boat))[3])).collect()
}
