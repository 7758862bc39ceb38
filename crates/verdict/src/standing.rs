//! How each boat stands by its own word alone: fallen, soaked, or neither yet.

use std::ops::Range;

use crate::{
    Boat, Change, Clock, Fault, Measurements, Runs, Stage, Tally,
    case::Scene,
    constants::{
        AWAY_AFTER_S, BEYOND_NOISE, FAULTS_IN_A_FALL, FAULTS_STAY_SLOTS, SLOTS, STAY_SLOTS, WITNESSES,
    },
    measurements::Tag,
    probe::Subject,
};

/// The boats that are evidence, and the staged ones that are not.
pub struct Standings<'a> {
    pub scene: &'a Scene<'a>,
    pub staged: Vec<Staged<'a>>,
    pub others: Vec<&'a Boat<'a>>,
    /// The staged boats that were last heard on a rolled-back version.
    pub unknown: Vec<&'a Boat<'a>>,
    /// The staged boats that wait for a safe moment.
    pub waiting: Vec<&'a Boat<'a>>,
    /// How many staged boats run a newer version.
    pub moved_on: usize,
    /// How many of those may have soaked this one well first.
    pub left_well: usize,
    /// How many staged boats are on `hold`.
    pub on_hold: usize,
    /// The staged boats that their neighbours have lost, and that are not known to have tried the release.
    pub strayed: Vec<&'a Boat<'a>>,
    subjects: Vec<Subject<'a>>,
}

pub struct Staged<'a> {
    pub boat: &'a Boat<'a>,
    /// The index of the first stage that includes it.
    pub stage: usize,
    /// Whether it has run the release for a whole soak, well or not.
    pub has_soaked: bool,
    pub fall: Option<Fall<'a>>,
    /// Whether its report may still show the faults that it kept having on the version before.
    inherits_faults: bool,
}

#[derive(Clone, Copy)]
pub struct Fall<'a> {
    pub subject: Subject<'a>,
    /// How long the boat had run the release when it fell. Zero if it was down before it switched.
    pub at_s: u32,
    /// Whether noise could explain it, or it is only a few recent faults. Any large fleet has such a fall on some boat.
    pub is_slight: bool,
}

impl<'a> Standings<'a> {
    pub fn new(scene: &'a Scene<'a>) -> Self {
        let counts = |it: &Subject| it.fault() != Some(Fault::Unmeasured) || scene.is_first_trial();
        let subjects = Subject::all(scene.plan).filter(counts).collect();
        let staged_on = |runs| {
            scene.case.boats.iter().filter(move |boat| boat.runs == runs && scene.staging(boat.id).is_some())
        };
        let (unknown, moved_on) = (staged_on(Runs::Unknown).collect(), staged_on(Runs::Newer).count());
        let left_well = staged_on(Runs::Newer).filter(|boat| scene.left_after_a_good_soak(boat)).count();
        let waiting = staged_on(Runs::Waiting).collect();
        let mut standings = Self {
            scene,
            staged: Vec::new(),
            others: Vec::new(),
            unknown,
            waiting,
            moved_on,
            left_well,
            on_hold: staged_on(Runs::Held).count(),
            strayed: Vec::new(),
            subjects,
        };
        let listeners = scene.listeners();
        let is_lost = |boat: &Boat| scene.witnesses(boat, &listeners) >= WITNESSES;
        let untried = staged_on(Runs::Older).chain(staged_on(Runs::Waiting));
        standings.strayed = untried.filter(|boat| is_lost(boat) && !scene.answers_for(boat)).collect();

        for boat in scene.boats() {
            let Some(stage) = scene.stages.iter().position(|stage| stage.includes(boat.id)) else {
                standings.others.push(boat);
                continue;
            };
            let ran_s = boat.measurements.filter(|_| boat.runs == Runs::This).map_or(0, |it| it.ran_s);
            let grave =
                |fault| Some(Fall { subject: Subject::Fault(fault), at_s: ran_s.max(1), is_slight: false });
            let measured =
                |subjects| Fall::of(boat.measurements?, scene.stages[stage].plan.signed_at, subjects);
            let fall = match boat.runs {
                Runs::Rejected => grave(Fault::Rejection),
                // A release can kill a boat as it loads, before the boat has said that it runs it.
                Runs::This | Runs::Older if is_lost(boat) && scene.answers_for(boat) => grave(Fault::Silence),
                Runs::This => measured(&standings.subjects).map(|fall| match fall.subject.fault() {
                    // No report says when `health` stopped, but the boat has yet to show a good soak.
                    Some(Fault::Unmeasured) if stage >= scene.planned => Fall { at_s: 1, ..fall },
                    _ => fall,
                }),
                _ => None,
            };
            let has_soaked = boat.runs == Runs::This && ran_s >= scene.plan.soak_s;
            let inherits_faults = boat.measurements.is_some_and(|it| it.inherits_faults(scene.tag(stage)));
            standings.staged.push(Staged { boat, stage, has_soaked, fall, inherits_faults });
        }
        standings
    }

    pub fn tally(&self) -> Tally {
        let ids = |test: fn(&&Staged) -> bool| self.staged.iter().filter(test).map(|it| it.boat.id);
        let staged = self.staged.len() + self.unknown.len() + self.waiting.len();
        let others_fallen = self.others.iter().filter(|boat| self.falls_of(boat).any(Fall::is_shown));
        Tally {
            staged,
            soaked: self.staged.iter().filter(|it| !it.is_shown_fallen() && it.has_soaked).count(),
            fallen: ids(|it| it.is_shown_fallen()).collect(),
            awaited: ids(|it| !it.is_shown_fallen() && !it.has_soaked)
                .chain(self.unknown.iter().map(|boat| boat.id))
                .collect(),
            lost: ids(|it| it.is_silent()).chain(self.strayed.iter().map(|boat| boat.id)).collect(),
            waiting: self.waiting.len(),
            others: self.others.len(),
            others_fallen: others_fallen.map(|boat| boat.id).collect(),
            excused: self.scene.case.boats.len() - staged - self.others.len(),
        }
    }

    /// The falls of a boat that is not staged, since each stage.
    pub fn falls_of(&self, other: &Boat) -> impl Iterator<Item = Fall<'a>> {
        let signed = self.scene.stages.iter().map(|stage| stage.plan.signed_at);
        signed.filter_map(|signed_at| Fall::of(other.measurements?, signed_at, &self.subjects))
    }

    /// The staged boats, without those that have long been away and were not down when they went.
    pub fn present(&self) -> impl Iterator<Item = &Staged<'a>> {
        self.staged.iter().filter(|it| it.fall.is_some() || self.scene.unheard_s(it.boat) < AWAY_AFTER_S)
    }

    /// The staged boats whose last report showed the start of a fall, and too little of it to count. A relay may be
    /// dropping the reports that followed.
    pub fn falling(&self) -> impl Iterator<Item = &'a Boat<'a>> {
        let boats = self.staged.iter().filter(|it| it.fall.is_none() && it.boat.runs == Runs::This);
        boats.map(|it| it.boat).filter(|boat| boat.measurements.is_some_and(|it| it.fell_at_s.is_some()))
    }

    /// How many staged boats were last heard on a newer version, be it live or rolled back.
    pub fn elsewhere(&self) -> usize {
        self.moved_on + self.unknown.len()
    }

    /// How many staged boats are present, with those that wait for a safe moment. Captured boats need not wait, so the few
    /// that have switched are not most of a stage.
    pub fn strength(&self) -> usize {
        self.present().count() + self.waiting.len()
    }

    /// How many staged boats have fallen, or begun to.
    pub fn down(&self) -> usize {
        self.staged.iter().filter(|it| it.fall.is_some()).count() + self.falling().count()
    }

    /// How long the boat has run the release by now, if it has gone on since its last report.
    pub fn ran_by_now_s(&self, boat: &Boat) -> u32 {
        let ran_s = boat.measurements.filter(|_| boat.runs == Runs::This).map_or(0, |it| it.ran_s);
        ran_s.saturating_add(self.scene.age_s(boat))
    }

    /// The staged boats that have been down for a whole soak, or that reject the release.
    pub fn long_fallen(&self) -> impl Iterator<Item = &'a Boat<'a>> {
        let has_lasted = |it: &&Staged| {
            let lasted_s = it
                .fall
                .filter(|fall| !fall.is_slight)
                .map(|fall| self.ran_by_now_s(it.boat).saturating_sub(fall.at_s));
            it.boat.runs == Runs::Rejected || lasted_s >= Some(self.scene.plan.soak_s)
        };
        // Where power cuts strike the whole fleet, some boats always have several.
        let usual_rate = self.others_crash_rate();
        let is_bad_luck = move |it: &&Staged| {
            let usual = |(crashes, span_s): (f64, f64)| {
                crashes <= usual_rate * span_s + BEYOND_NOISE * (usual_rate * span_s).sqrt()
            };
            it.fall.is_some_and(|fall| fall.subject == Subject::Fault(Fault::Crashes))
                && crashes_since(it.boat, &self.scene.stages[it.stage]).is_some_and(usual)
        };
        self.staged.iter().filter(has_lasted).filter(move |it| !is_bad_luck(it)).map(|it| it.boat)
    }

    /// How often in a second a boat may crash without the release. A few other boats can all have been lucky, so their count
    /// is raised by two standard errors. The highest boat's rate counts as the second's, since one boat may be captured.
    fn others_crash_rate(&self) -> f64 {
        let longest = |boat: &&Boat| self.scene.stages.iter().find_map(|stage| crashes_since(boat, stage));
        let counts: Vec<_> = self.others.iter().filter_map(longest).collect();
        let mut rates: Vec<_> = counts.iter().map(|(crashes, span_s)| crashes / span_s).collect();
        rates.sort_unstable_by(|one, other| other.total_cmp(one));
        let most = rates.get(WITNESSES - 1).copied().unwrap_or(0.0);
        let crashes: f64 = counts.iter().map(|(crashes, span_s)| crashes.min(most * span_s)).sum();
        (crashes + 2.0 * crashes.sqrt()) / counts.iter().map(|(_, span_s)| span_s).sum::<f64>().max(1.0)
    }
}

impl Staged<'_> {
    /// Whether its neighbours have lost it, and the release answers for that.
    pub fn is_silent(&self) -> bool {
        self.fall.is_some_and(|it| it.subject == Subject::Fault(Fault::Silence))
    }

    pub fn is_shown_fallen(&self) -> bool {
        let keeps_failing = |it: &Measurements| it.faults(it.last(FAULTS_STAY_SLOTS)) >= FAULTS_IN_A_FALL;
        if self.inherits_faults {
            let is_counted = |fall: Fall| fall.subject.fault().is_some_and(Fault::is_counted);
            return self.fall.is_some_and(|fall| fall.is_shown() && !is_counted(fall));
        }
        self.fall.is_some_and(Fall::is_shown)
            || self.boat.runs == Runs::This && self.boat.measurements.is_some_and(keeps_failing)
    }
}

impl<'a> Fall<'a> {
    /// Whether to name the boat to the operator. A fault is a fact, but a low score may be noise.
    fn is_shown(self) -> bool {
        !self.is_slight || self.subject.fault().is_some()
    }

    /// Whether a metric fell on the release, by more than noise.
    pub fn is_clear(self) -> bool {
        self.at_s > 0 && !self.is_slight && self.subject.fault().is_none()
    }

    /// The first of these subjects in which the boat is down at the end of its report.
    fn of(boat: &Measurements, signed_at: Clock, subjects: &[Subject<'a>]) -> Option<Self> {
        let stage = boat.own_baseline(signed_at);
        let exposed_s =
            if stage == Tag::of_stage(signed_at) { boat.until.since(signed_at) } else { boat.ran_s };
        subjects.iter().find_map(|&subject| {
            let span = stay(subject, boat.end(), boat.slot_s());
            let window_s = (span.end - span.start) as u32;
            let change = fall_in(subject, boat, stage, span)?;
            let at_s = match (subject, boat.fell_at_s) {
                (Subject::Metric(..), Some(at_s)) => at_s,
                (Subject::Fault(_), _) if boat.since(stage)?.had_faults => 0,
                // Crashes are only counted, so the first is taken to have come after their mean interval.
                (Subject::Fault(Fault::Crashes), _) => (exposed_s / (change.now as u32 + 1)).max(1),
                _ => boat.ran_s.saturating_sub(window_s).max(1),
            };
            let is_slight = match subject {
                Subject::Metric(_, metric) => !boat.stands_out(metric, stage),
                Subject::Fault(fault) => fault == Fault::Recent && change.now < 2.0 * FAULTS_IN_A_FALL,
            };
            Some(Self { subject, at_s, is_slight })
        })
    }
}

/// How often the boat has crashed since it heard of the stage, and the seconds from the stage to its report.
fn crashes_since(boat: &Boat, stage: &Stage) -> Option<(f64, f64)> {
    let (heard, signed_at) = (boat.measurements?, stage.plan.signed_at);
    let crashes = heard.crashes_since(signed_at)?;
    Some((crashes.into(), heard.until.since(signed_at).max(1).into()))
}

/// The span up to `end` for which a boat must have been down.
pub fn stay(subject: Subject, end: i64, slot_s: i64) -> Range<i64> {
    let half = if subject.fault().is_some() { FAULTS_STAY_SLOTS } else { STAY_SLOTS };
    end - 2 * i64::from(half) * slot_s..end
}

pub fn halves(span: Range<i64>) -> [Range<i64>; 2] {
    let middle = span.start.midpoint(span.end);
    [span.start..middle, middle..span.end]
}

/// The boat's change since the stage, if it was down in both halves of the span. A burst of faults is no fall.
pub fn fall_in(subject: Subject, boat: &Measurements, stage: Tag, span: Range<i64>) -> Option<Change> {
    let change = |span| subject.change(boat, stage, span);
    let whole = change(span.clone())?;
    let [earlier, later] = halves(span.clone());
    let is_down = match subject {
        Subject::Metric(..) => {
            let is_low = |half| change(half).is_some_and(|it| subject.gain(it) <= -1.0);
            boat.covers(&span) && is_low(later) && is_low(earlier)
        }
        Subject::Fault(Fault::Unmeasured) => whole.now >= 1.0,
        Subject::Fault(_) if whole.now < FAULTS_IN_A_FALL => false,
        Subject::Fault(Fault::Crashes) => {
            boat.faults(span) >= 1.0 && whole.now - boat.faults(boat.last(SLOTS as u32)) >= 2.0
        }
        Subject::Fault(_) => boat.faults(later) >= 1.0 && boat.faults(earlier) >= 1.0,
    };
    is_down.then_some(whole)
}
