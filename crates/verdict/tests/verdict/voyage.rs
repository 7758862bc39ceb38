//! A fleet that takes one release after another. Boats switch as soon as they are staged, and are heard at once.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_base::{BitSet, BoatId, Rng, seconds};
use driftnet_verdict::*;

use crate::fleet::{WELL, time, tour};

const START: u32 = 1_000_000;

pub struct Voyage {
    pub now: u32,
    /// The rules of the next stage.
    pub metrics: Vec<Metric>,
    pub soak_s: u32,
    pub boats: Vec<Vessel>,
    /// The versions that shore has found healthy.
    pub passed: BTreeSet<u64>,
    /// Whether boats say what their lost mates had in hand, as those on version 0.4.0 do not.
    pub has_last_words: bool,
    /// The size of the stage that would follow, without which shore draws no more boats.
    pub next_size: Option<usize>,
    /// That of the last finding, for a test that hands it back.
    pub waited_until: Clock,
    /// The boats that run 0.4.0, and so do not say what they have in hand.
    pub mute: Vec<u16>,
    stages: BTreeMap<u64, Vec<(Option<BitSet>, Plan)>>,
    rolled_back: BTreeSet<u64>,
    has_rotated: bool,
}

pub struct Vessel {
    pub id: BoatId,
    pub version: u64,
    pub logbook: Logbook,
    /// Since when the boat has been cut off, both ways.
    pub away_since: Option<u32>,
    pub can_switch: bool,
    /// `Waiting` or `Held`, if that keeps it from any newer version.
    pub kept: Option<Runs>,
    tries: BTreeMap<u64, u8>,
    report: Option<(u64, Measurements)>,
    /// What went with that report.
    said: (Option<Runs>, Vec<LastWord>),
}

impl Voyage {
    /// After five minutes of good scores and latencies on version 1.
    pub fn new(size: usize) -> Self {
        let vessel = |Candidate { id, .. }| {
            let mut logbook = Logbook::new(time(START), id, Some(seconds(10)), Saved::default());
            logbook.set_clock(time(START), Clock(START));
            logbook.note_load(time(START), 1);
            Vessel {
                id,
                version: 1,
                logbook,
                away_since: None,
                can_switch: true,
                kept: None,
                tries: BTreeMap::new(),
                report: None,
                said: (None, Vec::new()),
            }
        };
        let (boats, metrics) = (tour(size).into_iter().map(vessel).collect(), vec![Metric::score(0.03)]);
        let (passed, stages, rolled_back) = Default::default();
        let mut voyage = Self {
            now: START,
            metrics,
            soak_s: 300,
            boats,
            passed,
            has_last_words: false,
            next_size: None,
            waited_until: Clock::default(),
            mute: Vec::new(),
            stages,
            rolled_back,
            has_rotated: false,
        };
        voyage.sail_with(300, |_| vec![(Metric::SCORE, WELL), ("latency", 40.0)]);
        voyage
    }

    pub fn stage(&mut self, version: u64, size: usize, pinned: &[u16], style: Style) {
        let pinned = Vec::from_iter(pinned.iter().copied().map(BoatId));
        let order = Order { fleet: self.boats.len(), size, pinned: &pinned, named: &[], style };
        let mut tour = tour(order.fleet);
        tour.iter_mut().zip(&self.boats).for_each(|(it, boat)| it.is_heard = boat.said.0 != Some(Runs::Held));
        let earlier = self.views(|it| it == version);
        let cohort = draw(&order, &earlier, &tour, &mut Rng::with_seed(version)).unwrap();
        let plan =
            Plan { lots: cohort.lots, ..Plan::new(Clock(self.now), self.soak_s, self.metrics.clone()) };
        self.stages.entry(version).or_default().push((cohort.boats, plan));
    }

    pub fn pin(&mut self, version: u64, boats: &[u16]) {
        self.stage(version, boats.len(), boats, Style::ByHand);
    }

    pub fn stage_all(&mut self, version: u64) {
        self.stage(version, self.boats.len(), &[], Style::ByHand);
    }

    pub fn roll_back(&mut self, version: u64) {
        self.rolled_back.insert(version);
    }

    /// A rotation voids the version's stages, which are returned. Its boats stay on it.
    pub fn void(&mut self, version: u64) -> Vec<(Option<BitSet>, Plan)> {
        self.has_rotated = true;
        self.boats.iter_mut().for_each(|boat| boat.can_switch = false);
        self.stages.remove(&version).unwrap()
    }

    pub fn sign_again(&mut self, version: u64, stages: Vec<(Option<BitSet>, Plan)>) {
        self.stages.insert(version, stages);
    }

    /// The boat starts again at once, on the version that it ran.
    pub fn crash(&mut self, number: u16) {
        let (now, index) = (time(self.now), usize::from(number) - 1);
        let Vessel { id, logbook, .. } = &mut self.boats[index];
        *logbook = Logbook::new(now, *id, Some(seconds(10)), logbook.take_unsaved(now).unwrap());
        logbook.set_clock(now, Clock(self.now));
        self.spread_the_news();
        let Vessel { version, logbook, tries, .. } = &mut self.boats[index];
        tries.iter().for_each(|(&version, &count)| logbook.note_tries(version, count));
        logbook.note_crash(now);
        logbook.note_load(now, *version);
    }

    /// The boat hears of the newest stages, begins to check or load this version, and tells its neighbours.
    pub fn try_out(&mut self, number: u16, version: u64) {
        let could_switch = Vec::from_iter(self.boats.iter_mut().map(|it| std::mem::take(&mut it.can_switch)));
        self.spread_the_news();
        self.boats.iter_mut().zip(could_switch).for_each(|(boat, could)| boat.can_switch = could);
        let boat = &mut self.boats[usize::from(number) - 1];
        *boat.tries.entry(version).or_default() += 1;
        boat.logbook.note_trying(time(self.now), Some(version));
        self.tell_the_neighbours();
    }

    /// It does so, and is never heard again.
    pub fn die_loading(&mut self, number: u16, version: u64) {
        self.try_out(number, version);
        self.boats[usize::from(number) - 1].away_since = Some(self.now);
    }

    /// The boat starts again with an empty logbook.
    pub fn start_afresh(&mut self, number: u16) {
        let Vessel { id, version, logbook, .. } = &mut self.boats[usize::from(number) - 1];
        *logbook = Logbook::new(time(self.now), *id, Some(seconds(10)), Saved::default());
        logbook.set_clock(time(self.now), Clock(self.now));
        logbook.note_load(time(self.now), *version);
    }

    pub fn running(&self, version: u64) -> Vec<u16> {
        self.boats.iter().filter(|boat| boat.version == version).map(|boat| boat.id.0).collect()
    }

    pub fn sail(&mut self, span_s: u32, score: impl Fn(&Vessel) -> f64) {
        self.sail_with(span_s, |boat| vec![(Metric::SCORE, score(boat))]);
    }

    pub fn sail_with(&mut self, span_s: u32, health: impl Fn(&Vessel) -> Vec<(&'static str, f64)>) {
        self.spread_the_news();
        let away: Vec<_> = self.boats.iter().map(|boat| boat.away_since).collect();
        for _ in 0..span_s / 10 {
            self.now += 10;
            let now = time(self.now);
            self.tell_the_neighbours();
            for boat in &mut self.boats {
                boat.logbook.note_sample(now, &health(boat));
                if boat.away_since.is_none() {
                    boat.logbook
                        .look_around(now, |mate| Some(away[usize::from(mate.0) - 1].map_or(now, time)));
                    boat.report = Some((boat.version, boat.logbook.measurements(now)));
                    boat.said = (boat.kept, boat.logbook.last_words().to_vec());
                }
            }
        }
    }

    /// Whether any look in this time finds the version sick.
    pub fn recalls(&mut self, version: u64, span_s: u32, score: impl Fn(&Vessel) -> f64) -> bool {
        (0..span_s / 10).any(|_| {
            self.sail(10, &score);
            self.is_sick(version)
        })
    }

    pub fn is_sick(&self, version: u64) -> bool {
        matches!(self.verdict(version), Verdict::Recall(_))
    }

    pub fn verdict(&self, version: u64) -> Verdict {
        self.finding(version).verdict
    }

    pub fn finding(&self, version: u64) -> Finding {
        let witnesses = self.boats.iter().filter(|_| self.has_last_words);
        let last_words = witnesses.flat_map(|boat| boat.said.1.iter().map(|&word| (boat.id, word)));
        let boats = self.boats.iter().map(|boat| Boat {
            id: boat.id,
            runs: match boat.report.as_ref().map_or(1, |&(running, _)| running) {
                running if self.rolled_back.contains(&running) => Runs::Unknown,
                running if running > version => Runs::Newer,
                running if running == version => Runs::This,
                _ => boat.said.0.unwrap_or(Runs::Older),
            },
            measurements: boat.report.as_ref().map(|(_, measurements)| measurements),
        });
        let case = Case {
            now: Clock(self.now),
            listening_since: Clock(START),
            in_transit_until: Clock::default(),
            paused_until: Clock::default(),
            stages: &self.views(|it| it == version),
            newer: &self.views(|it| it > version && !self.rolled_back.contains(&it)),
            newer_rolled_back: &self.views(|it| it > version && self.rolled_back.contains(&it)),
            version,
            staying: &Vec::from_iter(self.boats.iter().filter(|it| it.said.0.is_some()).map(|it| it.id)),
            last_words: &Vec::from_iter(last_words),
            held_before: &[],
            positions: &[],
            is_gated: false,
            boats: &boats.collect::<Vec<_>>(),
            next_size: self.next_size,
            has_passed: self.passed.contains(&version),
            shortfalls: &[],
            preludes: &[],
            waited_until: self.waited_until,
        };
        judge(&case)
    }

    fn tell_the_neighbours(&mut self) {
        let now = time(self.now);
        let heard = self.boats.iter().filter(|boat| boat.away_since.is_none() && self.has_last_words);
        let heard = heard.filter(|boat| !self.mute.contains(&boat.id.0));
        for (id, version) in
            Vec::from_iter(heard.filter_map(|boat| Some((boat.id, boat.logbook.in_hand(now)?))))
        {
            self.boats.iter_mut().for_each(|boat| boat.logbook.note_in_hand(now, id, version));
        }
    }

    fn spread_the_news(&mut self) {
        let mut boats = std::mem::take(&mut self.boats);
        let live = self.stages.keys().copied().filter(|it| !self.rolled_back.contains(it));
        let live: Vec<_> = live.map(|version| (version, self.views(|it| it == version))).collect();
        let live: Vec<_> = live.iter().map(|(version, stages)| (*version, &stages[..])).collect();
        for boat in boats.iter_mut().filter(|boat| boat.away_since.is_none()) {
            if self.has_rotated {
                boat.logbook.note_standing(self.views(|_| true).iter().map(|it| it.plan.signed_at));
            }
            boat.logbook.follow(time(self.now), &live);
            let target = live.iter().rfind(|(_, stages)| stages.iter().any(|it| it.includes(boat.id)));
            let target = target.map_or(1, |&(version, _)| version);
            if target > boat.version && boat.kept.is_some() {
                boat.logbook.note_put_off(time(self.now), target);
            } else if target != boat.version && boat.can_switch {
                boat.version = target;
                boat.logbook.note_load(time(self.now), target);
            }
        }
        self.boats = boats;
    }

    fn views(&self, is_wanted: impl Fn(u64) -> bool) -> Vec<Stage<'_>> {
        let stages = self.stages.iter().filter(|(version, _)| is_wanted(**version)).flat_map(|(_, it)| it);
        stages.map(|(boats, plan)| Stage { boats: boats.as_ref(), plan }).collect()
    }
}
