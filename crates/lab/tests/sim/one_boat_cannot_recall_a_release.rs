use std::time::Duration;

use driftnet_lab::{scenario::Scenario, sim};
use driftnet_node::Time;
use driftnet_release::{
    BoatId,
    verdict::{self, *},
};

use crate::common;

const SIGNED_AT: u32 = 1_000_000;
const EVERY_S: u32 = 10;

/// What shore has of one boat.
type Word = (Runs, Option<Measurements>);

/// A boat's past, as it tells it.
#[derive(Clone, Copy, Debug)]
struct Tale {
    runs: Runs,
    /// Its score before the stage, unless a restart has cost it that.
    before: Option<f64>,
    /// How long ago it switched, or else heard of the stage.
    for_s: u32,
    /// Its score since, and from when that has been 0.5. With no score, `health` fails.
    score: Option<f64>,
    fell_at_s: u32,
    crashes: usize,
}

const WELL: Tale = Tale {
    runs: Runs::This,
    before: Some(0.95),
    for_s: 330,
    score: Some(0.95),
    fell_at_s: u32::MAX,
    crashes: 0,
};
const OUTSIDE: Tale = Tale { runs: Runs::Older, ..WELL };

/// One stage, whose boats are the first few. They are pinned, or else a fair draw has fallen on them.
struct Fleet {
    size: usize,
    cohort: Cohort,
    plan: Plan,
}

impl Fleet {
    fn new(size: usize, staged: usize, is_drawn: bool) -> Self {
        let id = |boat: usize| BoatId(boat as u16 + 1);
        let controls = |drawn| (staged + drawn..size).step_by(staged).take(39).map(id).collect();
        let tosses = (0..staged).map(|at| Toss { place: at as u8, drawn: id(at), controls: controls(at) });
        let tosses: Vec<_> = tosses.filter(|toss| is_drawn && !toss.controls.is_empty()).collect();
        let draws = Vec::from_iter((!tosses.is_empty()).then_some(Draw { tosses }));
        let boats = (staged < size).then(|| (0..staged).map(|boat| id(boat).0).collect());
        let cohort = Cohort { boats, lots: Lots { draws, ..Lots::default() } };
        let plan =
            Plan { lots: cohort.lots.clone(), ..Plan::new(Clock(SIGNED_AT), 300, vec![Metric::score(0.03)]) };
        Self { size, cohort, plan }
    }

    fn stage(&self) -> verdict::Stage<'_> {
        verdict::Stage { boats: self.cohort.boats.as_ref(), plan: &self.plan }
    }

    /// The report of a boat that is written so long after the stage.
    fn word(&self, boat: usize, tale: Tale, at_s: u32) -> Word {
        let time = |seconds: u32| Time(u64::from(seconds) * 1_000_000);
        let every = Duration::from_secs(EVERY_S.into());
        let mut logbook = Logbook::new(Time(0), BoatId(boat as u16 + 1), Some(every), Saved::default());
        logbook.note_load(Time(0), 1);
        for second in (0..300).step_by(EVERY_S as usize) {
            tale.before.into_iter().for_each(|score| logbook.note_sample(time(second), &[("score", score)]));
        }
        logbook.follow(time(300), &[&[self.stage()]]);
        if tale.runs == Runs::This {
            logbook.note_load(time(300), 2);
        }
        for second in (0..=tale.for_s).step_by(EVERY_S as usize) {
            match tale.score.map(|score| if second >= tale.fell_at_s { 0.5 } else { score }) {
                Some(score) => logbook.note_sample(time(300 + second), &[("score", score)]),
                None => logbook.note_failed_sample(time(300 + second)),
            }
        }
        let now = time(300 + tale.for_s);
        (0..tale.crashes).for_each(|_| logbook.note_crash(now));
        logbook.set_clock(now, Clock(SIGNED_AT + at_s));
        (tale.runs, Some(logbook.measurements(now)))
    }

    fn judge<'a>(&self, words: impl Iterator<Item = &'a Word>, at_s: u32, can_widen: bool) -> Finding {
        let boat = |((runs, measurements), id): (&'a Word, u16)| Boat {
            id: BoatId(id),
            runs: *runs,
            measurements: measurements.as_ref(),
        };
        judge(&Case {
            now: Clock(SIGNED_AT + at_s),
            listening_since: Clock(0),
            stages: &[self.stage()],
            boats: &Vec::from_iter(words.zip(1..).map(boat)),
            next_size: can_widen.then_some(self.size),
            has_passed: false,
        })
    }
}

/// What shore may have from a boat that is well: nothing, or word from before its switch, from its soak, from after
/// it, or from after a restart that cost it its baseline.
fn truths(fleet: &Fleet, boat: usize, is_staged: bool, at_s: u32) -> [Word; 5] {
    let well = if is_staged { WELL } else { OUTSIDE };
    let tales = [OUTSIDE, Tale { for_s: 60, ..well }, well, Tale { before: None, ..well }];
    let [first, second, third, fourth] = tales.map(|tale| fleet.word(boat, tale, at_s));
    [(Runs::Older, None), first, second, third, fourth]
}

/// It fell in its soak, or after; the version would not load; it used to score so well that all others look low; or its
/// `health` fails. With each, it may keep crashing too.
fn lies() -> impl Iterator<Item = Tale> {
    let lies = [
        Tale { fell_at_s: 0, ..WELL },
        Tale { for_s: 900, fell_at_s: 600, ..WELL },
        Tale { runs: Runs::Rejected, ..WELL },
        Tale { before: Some(1.0), ..WELL },
        Tale { score: None, ..WELL },
    ];
    lies.into_iter().flat_map(|lie| [lie, Tale { crashes: 9, ..lie }])
}

/// Each fleet has its first few boats say one true thing, the rest another, and one boat lie.
#[test]
fn whatever_it_says_and_whoever_else_is_heard() {
    let fleets = [2, 3, 4, 5, 8, 9, 10, 20, 100].into_iter().flat_map(stages);
    for ((size, staged), is_drawn) in fleets.flat_map(|it| [(it, false), (it, true)]) {
        let fleet = Fleet::new(size, staged, is_drawn);
        for at_s in [60, 400, 900, 2400] {
            let honest: Vec<_> = (0..size).map(|boat| truths(&fleet, boat, boat < staged, at_s)).collect();
            for (liar, lie) in [0, size - 1].into_iter().flat_map(|liar| lies().map(move |lie| (liar, lie))) {
                let told = fleet.word(liar, lie, at_s);
                let splits = [0, 1, 2, staged - 1, staged].into_iter();
                for (split, truth) in splits.flat_map(|split| (0..25).map(move |truth| (split, truth))) {
                    let word = |boat: usize| match boat {
                        _ if boat == liar => &told,
                        _ => &honest[boat][if boat < split { truth / 5 } else { truth % 5 }],
                    };
                    let verdict = fleet.judge((0..size).map(word), at_s, truth % 2 == 0).verdict;
                    assert!(
                        !matches!(verdict, Verdict::Recall(_)),
                        "boat {liar} of {size}, {staged} staged, at {at_s} s: {lie:?}, {split}, {truth}, {verdict:?}"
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

/// It has fallen, or has not soaked. Either way, shore must promote, draw more boats or alert.
#[test]
fn nor_hold_one_up_in_silence() {
    let fleet = Fleet::new(12, 3, true);
    for lie in [Tale { fell_at_s: 0, ..WELL }, Tale { for_s: 0, ..WELL }] {
        let tale =
            |boat| if boat == 0 { lie } else { Tale { for_s: 900, ..if boat < 3 { WELL } else { OUTSIDE } } };
        let words: Vec<_> = (0..12).map(|boat| fleet.word(boat, tale(boat), 900)).collect();
        let finding = fleet.judge(words.iter(), 900, true);
        assert!(!matches!(finding.verdict, Verdict::Wait(_)) || finding.alert.is_some(), "{finding:?}");
    }
}

/// A fall that the only other boat shares may be a storm, so shore can only alert. A failing command shows no storm.
#[test]
fn nor_save_a_sick_one_in_silence_as_the_only_boat_outside_the_stage() {
    for size in [3, 4] {
        let fleet = Fleet::new(size, size - 1, false);
        let finding = |lie: Tale, at_s| {
            let tale = |boat| if boat + 1 < size { Tale { fell_at_s: 0, ..WELL } } else { lie };
            let words: Vec<_> =
                (0..size).map(|boat| fleet.word(boat, Tale { for_s: at_s, ..tale(boat) }, at_s)).collect();
            fleet.judge(words.iter(), at_s, false)
        };
        let fallen = finding(Tale { fell_at_s: 0, ..OUTSIDE }, 900);
        assert!(fallen.verdict != Verdict::Promote && fallen.alert.is_some(), "{fallen:?}");
        let failing = finding(Tale { score: None, ..OUTSIDE }, 900);
        assert!(matches!(failing.verdict, Verdict::Recall(_)) || failing.alert.is_some(), "{failing:?}");
    }
}
