//! A fleet whose boats all keep a logbook, switch as soon as they are staged, and are heard at once.

use std::cell::RefCell;

use driftnet_base::{BitSet, BoatId, Coordinates, Position, Rng, Time, seconds};
use driftnet_verdict::*;

pub const WELL: f64 = 0.95;
const START: u32 = 1_000_000;

pub struct Fleet {
    pub now: u32,
    pub metrics: Vec<Metric>,
    pub soak_s: u32,
    pub sample_every_s: u32,
    pub next_size: Option<usize>,
    pub in_transit_until: Clock,
    pub paused_until: Clock,
    pub has_passed: bool,
    /// Whether boats that are staged wait for [`Fleet::let_switch`].
    pub has_may_switch: bool,
    pub held_before: Vec<BoatId>,
    pub positions: Vec<(BoatId, Position)>,
    pub stages: Vec<(Option<BitSet>, Plan)>,
    pub boats: Vec<Member>,
    /// What the last finding left for the next.
    shortfalls: RefCell<Vec<Shortfall>>,
    pub preludes: RefCell<Vec<Prelude>>,
    rng: Rng,
}

pub struct Member {
    pub id: BoatId,
    pub runs: Runs,
    pub logbook: Logbook,
    /// Whether shore gets its reports.
    pub is_heard: bool,
    /// Whether its last `health` is still running, so that it takes no sample.
    pub health_is_busy: bool,
    report: Option<(Runs, Measurements)>,
}

impl Member {
    /// The boat crashes, and is running its version again at once.
    pub fn crash(&mut self, now: u32, stages: &[(Option<BitSet>, Plan)]) {
        let saved = self.logbook.take_unsaved(time(now)).expect("a boat in its soak has something to save");
        self.logbook = Logbook::new(time(now), self.id, Some(seconds(10)), saved);
        self.logbook.set_clock(time(now), Clock(now));
        self.logbook.follow(time(now), &[(2, &views(stages))]);
        self.logbook.note_crash(time(now));
        self.logbook.note_load(time(now), if self.runs == Runs::This { 2 } else { 1 });
    }
}

pub fn time(second: u32) -> Time {
    Time::default() + seconds(second.into())
}

pub fn tour(size: usize) -> Vec<Candidate> {
    (1..=size as u16).map(|number| Candidate { kind: 0, id: BoatId(number), is_heard: true }).collect()
}

impl Fleet {
    /// After five minutes of good scores and latencies.
    pub fn new(size: usize) -> Self {
        Self::sampling_every(10, size)
    }

    pub fn sampling_every(sample_every_s: u32, size: usize) -> Self {
        let member = |Candidate { id, .. }| {
            let mut logbook =
                Logbook::new(time(START), id, Some(seconds(sample_every_s.into())), Saved::default());
            logbook.set_clock(time(START), Clock(START));
            logbook.note_load(time(START), 1);
            Member { id, runs: Runs::Older, logbook, is_heard: true, health_is_busy: false, report: None }
        };
        let boats = tour(size).into_iter().map(member).collect();
        let metrics = vec![Metric::score(0.03)];
        let mut fleet = Self {
            now: START,
            metrics,
            soak_s: 300,
            sample_every_s,
            next_size: None,
            has_passed: false,
            has_may_switch: false,
            held_before: Vec::new(),
            positions: Vec::new(),
            in_transit_until: Clock::default(),
            paused_until: Clock::default(),
            stages: Vec::new(),
            boats,
            shortfalls: RefCell::default(),
            preludes: RefCell::default(),
            rng: Rng::with_seed(1),
        };
        fleet.sail_with(300, |_| vec![(Metric::SCORE, WELL), ("latency", 40.0)]);
        fleet
    }

    /// The boats report that they lie in a line, so many hundreds of metres from its start.
    pub fn line_up(&mut self, place: impl Fn(BoatId) -> u16) {
        let at = |id| Position::new(Coordinates { latitude: f64::from(place(id)) / 1000.0, longitude: 0.0 });
        self.positions = self.boats.iter().map(|boat| (boat.id, at(boat.id).unwrap())).collect();
    }

    pub fn views(&self) -> Vec<Stage<'_>> {
        views(&self.stages)
    }

    pub fn stage(&mut self, size: usize, pinned: &[BoatId], style: Style) {
        let order = Order { fleet: self.boats.len(), size, pinned, named: &[], style };
        let cohort = draw(&order, &views(&self.stages), &tour(self.boats.len()), &mut self.rng).unwrap();
        let plan =
            Plan { lots: cohort.lots, ..Plan::new(Clock(self.now), self.soak_s, self.metrics.clone()) };
        self.stages.push((cohort.boats, plan));
        let stages = views(&self.stages);
        for boat in &mut self.boats {
            boat.logbook.follow(time(self.now), &[(2, &stages)]);
            if boat.runs == Runs::Older && stages.iter().any(|stage| stage.includes(boat.id)) {
                if self.has_may_switch {
                    boat.runs = Runs::Waiting;
                    boat.logbook.note_put_off(time(self.now), 2);
                } else {
                    boat.runs = Runs::This;
                    boat.logbook.note_load(time(self.now), 2);
                }
            }
        }
    }

    /// So many of the boats that wait find their moment.
    pub fn let_switch(&mut self, count: usize) {
        for boat in self.boats.iter_mut().filter(|boat| boat.runs == Runs::Waiting).take(count) {
            boat.runs = Runs::This;
            boat.logbook.note_load(time(self.now), 2);
        }
    }

    pub fn staged(&self) -> Vec<BoatId> {
        self.boats.iter().filter(|boat| boat.runs == Runs::This).map(|boat| boat.id).collect()
    }

    pub fn sail(&mut self, span_s: u32, score: impl Fn(&Member) -> f64) {
        self.sail_with(span_s, |boat| vec![(Metric::SCORE, score(boat))]);
    }

    pub fn sail_with(&mut self, span_s: u32, health: impl Fn(&Member) -> Vec<(&'static str, f64)>) {
        for _ in 0..span_s / self.sample_every_s {
            self.now += self.sample_every_s;
            for boat in &mut self.boats {
                let values = health(boat);
                if !boat.health_is_busy {
                    boat.logbook.note_sample(time(self.now), &values);
                }
                if boat.is_heard {
                    boat.report = Some((
                        boat.runs,
                        boat.logbook
                            .measurements_of(time(self.now), if boat.runs == Runs::This { 2 } else { 1 }),
                    ));
                }
            }
        }
    }

    pub fn finding(&self) -> Finding {
        let boats = self.boats.iter().map(|boat| Boat {
            id: boat.id,
            runs: boat.report.as_ref().map_or(Runs::Older, |&(runs, _)| runs),
            measurements: boat.report.as_ref().map(|(_, measurements)| measurements),
        });
        let finding = judge(&Case {
            now: Clock(self.now),
            listening_since: Clock(START),
            in_transit_until: self.in_transit_until,
            paused_until: self.paused_until,
            stages: &self.views(),
            newer: &[],
            newer_rolled_back: &[],
            version: 2,
            staying: &[],
            last_words: &[],
            held_before: &self.held_before,
            positions: &self.positions,
            is_gated: false,
            boats: &boats.collect::<Vec<_>>(),
            next_size: self.next_size,
            has_passed: self.has_passed,
            shortfalls: &self.shortfalls.take(),
            preludes: &self.preludes.take(),
            waited_until: Clock::default(),
        });
        self.shortfalls.replace(finding.shortfalls.clone());
        self.preludes.replace(finding.preludes.clone());
        finding
    }

    pub fn recall(&self) -> Option<Evidence> {
        if let Verdict::Recall(evidence) = self.finding().verdict { Some(evidence) } else { None }
    }
}

fn views(stages: &[(Option<BitSet>, Plan)]) -> Vec<Stage<'_>> {
    stages.iter().map(|(boats, plan)| Stage { boats: boats.as_ref(), plan }).collect()
}

/// The score of a boat on a release that makes it this low.
pub fn sick(score: f64) -> impl Fn(&Member) -> f64 {
    move |boat| if boat.runs == Runs::This { score } else { WELL }
}
