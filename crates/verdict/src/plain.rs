//! The one plain rule, for where lots cannot decide: the fleet is tiny, the canaries were pinned, or no boat is left to
//! compare with.
//!
//! A release is recalled when most staged boats, or more than chance explains, fell and stay down, while the others
//! freshly report that they did not. If there are no others, only falls within the soak count. A stage passes when nearly
//! all its boats have soaked well. A boat that is unheard counts for neither.

use std::ops::Range;

use crate::{
    Boat, Change, Evidence, Fault, Measurements, Plan, Reason, Rule, Runs, Tally,
    case::Scene,
    constants::{
        AWAY_AFTER_S, CHANCE, FAULTS_IN_A_FALL, FEWEST_ACCUSING, MOST_OTHERS, NEARLY_ALL, SLOTS, STAY_SLOTS,
        STEADY_GAIN, WITNESSES,
    },
    measurements::Tag,
    odds::chance_of,
    probe::Subject,
};

/// The fleet, sorted by what each boat says of itself.
pub struct Count<'a> {
    scene: &'a Scene<'a>,
    staged: Vec<Staged<'a>>,
    others: Vec<&'a Boat<'a>>,
}

struct Staged<'a> {
    boat: &'a Boat<'a>,
    fall: Option<Fall<'a>>,
}

#[derive(Clone, Copy)]
struct Fall<'a> {
    subject: Subject<'a>,
    change: Change,
    /// How long the boat had run the release when it fell, and how long it has been down.
    at_s: u32,
    lasted_s: u32,
}

/// What the rule makes of the falls, if they are enough to matter.
pub struct Falls<'a> {
    pub evidence: Evidence,
    pub is_proven: bool,
    /// The boats whose fresh reports the rule needs.
    pub needed: Vec<&'a Boat<'a>>,
}

impl<'a> Count<'a> {
    pub fn new(scene: &'a Scene<'a>) -> Self {
        let mut count = Self { scene, staged: Vec::new(), others: Vec::new() };
        let witnesses: Vec<_> =
            scene.boats().filter(|it| it.measurements.is_some_and(|it| !it.lost.is_empty())).collect();
        let subjects: Vec<_> = Subject::all(scene.plan).collect();
        for boat in scene.boats() {
            match scene.staging(boat.id).map(|stage| Tag::of_stage(stage.plan.signed_at)) {
                Some(_) if boat.runs == Runs::This && scene.witnesses(boat, &witnesses) >= WITNESSES => {
                    count.staged.push(Staged { boat, fall: Some(Fall::grave(boat, Fault::Silence)) });
                }
                Some(stage) => count.staged.push(Staged { boat, fall: Fall::of(boat, stage, &subjects) }),
                None => count.others.push(boat),
            }
        }
        count
    }

    pub fn tally(&self) -> Tally {
        let ids = |test: &dyn Fn(&Staged) -> bool| {
            self.staged.iter().filter(|it| test(it)).map(|it| it.boat.id).collect()
        };
        let stage = Tag::of_stage(self.scene.plan.signed_at);
        let subjects: Vec<_> = Subject::all(self.scene.plan).collect();
        let has_fallen = |boat: &&&Boat| {
            boat.measurements.is_some_and(|it| Fall::measured(it, stage, &subjects).is_some())
        };
        Tally {
            staged: self.staged.len(),
            soaked: self.staged.iter().filter(|it| it.fall.is_none() && self.has_soaked(it.boat)).count(),
            fallen: ids(&|it| it.fall.is_some()),
            awaited: ids(&|it| it.fall.is_none() && !self.has_soaked(it.boat)),
            others: self.others.len(),
            others_fallen: self.others.iter().filter(has_fallen).map(|boat| boat.id).collect(),
            excused: self.scene.case.boats.len() - self.staged.len() - self.others.len(),
        }
    }

    fn has_soaked(&self, boat: &Boat) -> bool {
        boat.runs == Runs::This && boat.measurements.is_some_and(|it| it.ran_s >= self.scene.plan.soak_s)
    }

    /// The staged boats, without those that have long been away.
    fn present(&self) -> impl Iterator<Item = &Staged<'a>> {
        self.staged.iter().filter(|it| it.fall.is_some() || self.scene.unheard_s(it.boat) < AWAY_AFTER_S)
    }

    /// The staged boats that have been down for a whole soak.
    pub fn long_fallen(&self) -> impl Iterator<Item = &'a Boat<'a>> {
        let has_lasted = |it: &&Staged| {
            it.fall.is_some_and(|fall| {
                fall.lasted_s.saturating_add(self.scene.age_s(it.boat)) >= self.scene.plan.soak_s
            })
        };
        self.staged.iter().filter(has_lasted).map(|it| it.boat)
    }

    /// The staged boats that should have soaked by now, by their last report.
    pub fn ripe(&self) -> impl Iterator<Item = &'a Boat<'a>> {
        let is_ripe = |boat: &&Boat| {
            let ran_s = boat.measurements.filter(|_| boat.runs == Runs::This).map_or(0, |it| it.ran_s);
            ran_s.saturating_add(self.scene.age_s(boat)) >= self.scene.plan.soak_s
        };
        let is_settled = |it: &Staged| self.scene.is_last() && it.fall.is_none() && self.has_soaked(it.boat);
        self.present().filter(move |it| !is_settled(it)).map(|it| it.boat).filter(is_ripe)
    }

    /// Whether nearly all the staged boats have soaked, and unless `falls_are_explained`, have soaked well.
    pub fn clear(&self, falls_are_explained: bool) -> Result<(), Reason> {
        // A boat speaks when its scores change, so at the last stage its latest report stands, and the fleet is not polled.
        let is_heard = |it: &&Staged| self.scene.is_last() || self.scene.fresh(it.boat).is_some();
        let soaked: Vec<_> = self.present().filter(|it| self.has_soaked(it.boat)).filter(is_heard).collect();
        let is_enough = |count: usize| {
            let planned = self.scene.stages[self.scene.planned].boats.map_or(usize::MAX, |boats| boats.len());
            let due = self.present().count().min(planned);
            count as f64 >= NEARLY_ALL * due as f64 && 2 * count > self.staged.len().min(planned)
        };
        if !is_enough(soaked.len()) {
            let unheard = self.ripe().filter(|boat| self.scene.fresh(boat).is_none()).count();
            return Err(if unheard > 0 && is_enough(soaked.len() + unheard) {
                Reason::Unheard
            } else {
                Reason::Soaking
            });
        }
        for metric in &self.scene.plan.metrics {
            let has_value =
                |it: &&&Staged| it.boat.measurements.is_some_and(|it| it.latest(&metric.name).is_some());
            if 2 * soaked.iter().filter(has_value).count() <= soaked.len() {
                return Err(Reason::Unmeasured(metric.name.clone()));
            }
        }
        let is_well = |it: &&&Staged| {
            it.fall.is_none() && it.boat.measurements.is_some_and(|it| it.fell_at_s.is_none())
        };
        let well = soaked.iter().filter(is_well).count();
        if falls_are_explained || well as f64 >= NEARLY_ALL * soaked.len() as f64 {
            Ok(())
        } else {
            Err(Reason::Inconclusive)
        }
    }

    /// Applies the rule to the falls. `None` if they are too few, or if the other boats fell too.
    pub fn falls(&self) -> Option<Falls<'a>> {
        let mut fallen: Vec<_> = self.staged.iter().filter_map(|it| Some((it.boat, it.fall?))).collect();
        if fallen.is_empty() {
            return None;
        }
        let waiting = self
            .staged
            .iter()
            .filter(|it| it.boat.runs == Runs::Older && it.fall.is_none())
            .map(|it| it.boat);
        let mut others = self.sample(self.others.iter().copied().chain(waiting));
        let switched = self.staged.iter().filter(|it| it.boat.runs != Runs::Older || it.fall.is_some());
        let mut switched = switched.count();
        if others.is_empty() {
            // Boats that had already soaked when the rest fell are then all that can show the weather.
            let soak_s = self.scene.plan.soak_s;
            fallen.retain(|(_, fall)| fall.at_s <= soak_s);
            let is_veteran = |it: &&Staged| {
                it.fall.map_or(it.boat.measurements.is_some_and(|it| it.ran_s > 2 * soak_s), |fall| {
                    fall.at_s > soak_s
                })
            };
            others = self.sample(self.staged.iter().filter(is_veteran).map(|it| it.boat));
            switched -= self.staged.iter().filter(is_veteran).count();
        }
        self.compare(&fallen, switched, &others)
    }

    /// Some of these boats that are not away, spread evenly by number.
    fn sample(&self, boats: impl Iterator<Item = &'a Boat<'a>>) -> Vec<&'a Boat<'a>> {
        let boats: Vec<_> = boats.collect();
        let present: Vec<_> =
            boats.iter().copied().filter(|it| self.scene.unheard_s(it) < AWAY_AFTER_S).collect();
        let boats = if present.is_empty() { boats } else { present };
        boats.iter().copied().step_by(boats.len().div_ceil(MOST_OTHERS).max(1)).collect()
    }

    fn compare(
        &self,
        fallen: &[(&'a Boat<'a>, Fall)],
        switched: usize,
        others: &[&'a Boat<'a>],
    ) -> Option<Falls<'a>> {
        let subject = commonest(fallen, self.scene.plan)?;
        let matters = |fell: usize, others_fell: usize, others: usize| {
            let is_beyond_chance =
                || fell >= FEWEST_ACCUSING && chance_of(fell, switched, others_fell, others) < CHANCE;
            2 * fell > self.present().count() || is_beyond_chance()
        };
        if !matters(fallen.len(), 0, others.len()) {
            return None;
        }
        let is_current =
            |(boat, fall): &&(&Boat, Fall)| self.scene.fresh(boat).is_some() || fall.lasted_s == u32::MAX;
        let current: Vec<_> = fallen.iter().filter(is_current).collect();
        // The others must have reported on the time in which the staged boats were down.
        let mut ends: Vec<_> = current
            .iter()
            .filter_map(|(boat, _)| self.scene.fresh(boat))
            .map(|it| it.last(STAY_SLOTS).start)
            .collect();
        ends.sort_unstable();
        let since = ends.get(ends.len() / 2).copied().unwrap_or(0);
        let stage = Tag::of_stage(self.scene.plan.signed_at);
        let change = |boat: &&Boat<'a>| {
            let heard = self.scene.fresh(boat).filter(|it| it.end() >= since)?;
            subject.change(heard, stage, heard.last(window(subject)))
        };
        let changes: Vec<_> = others.iter().filter_map(change).collect();
        let steady = changes.iter().filter(|&&change| is_steady(subject, change)).count();
        if 4 * (changes.len() - steady) > others.len() {
            return None;
        }
        let did_not_fall = others.is_empty() || 2 * steady > others.len();
        let alike: Vec<_> =
            fallen.iter().filter(|(_, fall)| fall.subject == subject).map(|it| it.1.change).collect();
        Some(Falls {
            evidence: Evidence {
                rule: Rule::Plain,
                metric: subject.name(),
                fault: subject.fault(),
                boats: fallen.iter().map(|(boat, _)| boat.id).collect(),
                out_of: switched,
                staged: Change::median(&alike),
                others: (!changes.is_empty()).then(|| Change::median(&changes)),
            },
            is_proven: did_not_fall && matters(current.len(), changes.len() - steady, changes.len()),
            needed: others.iter().copied().chain(fallen.iter().map(|&(boat, _)| boat)).collect(),
        })
    }
}

impl<'a> Fall<'a> {
    fn of(boat: &Boat, stage: Tag, subjects: &[Subject<'a>]) -> Option<Self> {
        match boat.runs {
            Runs::Rejected => Some(Self::grave(boat, Fault::Rejection)),
            Runs::This => Self::measured(boat.measurements?, stage, subjects),
            // A boat that crashes before it can load the release again still has the faults.
            Runs::Older => Self::measured(boat.measurements?, stage, &[Subject::Fault(Fault::Recent)]),
            Runs::Testing | Runs::Excused => None,
        }
    }

    /// The fall of a boat that rejects the release, or has gone silent on it. No later report is needed to confirm it.
    fn grave(boat: &Boat, fault: Fault) -> Self {
        let at_s = boat.measurements.filter(|_| boat.runs == Runs::This).map_or(0, |it| it.ran_s);
        Self { subject: Subject::Fault(fault), change: Change::count(1.0), at_s, lasted_s: u32::MAX }
    }

    fn measured(boat: &Measurements, stage: Tag, subjects: &[Subject<'a>]) -> Option<Self> {
        subjects.iter().find_map(|&subject| {
            let fell_in =
                |span: Range<i64>| subject.change(boat, stage, span).filter(|&it| is_fall(subject, it));
            let whole = boat.last(window(subject));
            let change = fell_in(whole.clone())?;
            let mut at_s = boat.ran_s.saturating_sub((whole.end - whole.start) as u32);
            if let Subject::Metric(..) = subject {
                let middle = whole.start.midpoint(whole.end);
                boat.covers(&whole).then_some(())?;
                fell_in(whole.start..middle).and(fell_in(middle..whole.end))?;
                at_s = boat.fell_at_s.unwrap_or(at_s);
            }
            Some(Self { subject, change, at_s, lasted_s: boat.ran_s.saturating_sub(at_s).min(u32::MAX - 1) })
        })
    }
}

fn window(subject: Subject) -> u32 {
    if let Subject::Metric(..) = subject { 2 * STAY_SLOTS } else { SLOTS as u32 }
}

/// One fault is too common to be a fall by itself.
fn is_fall(subject: Subject, change: Change) -> bool {
    if subject.fault().is_some() { change.now >= FAULTS_IN_A_FALL } else { subject.gain(change) <= -1.0 }
}

fn is_steady(subject: Subject, change: Change) -> bool {
    if subject.fault().is_some() { change.now < 1.0 } else { subject.gain(change) > STEADY_GAIN }
}

/// The subject in which most of these boats fell.
fn commonest<'a>(fallen: &[(&Boat, Fall<'a>)], plan: &'a Plan) -> Option<Subject<'a>> {
    Subject::all(plan)
        .max_by_key(|&subject| fallen.iter().filter(|(_, fall)| fall.subject == subject).count())
}
