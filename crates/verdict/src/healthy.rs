//! The one test for "healthy", which is the same at every stage, and for the end of a holdback.
//!
//! A boat is well if it has soaked the release, and shows every watched metric within a drop of its baseline, allowing
//! for what its neighbours lost. A stage is healthy if:
//! - nearly all its boats that are in contact are well, and in any case most of those that it was meant to have;
//! - hardly more of its boats have fallen than of the others;
//! - each of its pinned boats has tried the release;
//! - it is large, or none of its boats has died as it loaded the release.
//!
//! A boat that shows nothing is not well. A boat on `hold` is not among those in contact, but is awaited if it is pinned.
//! A boat that waits for a safe moment stays in every count.

use std::{cell::OnceCell, ops::Range};

use driftnet_base::BoatId;

use crate::{
    Boat, Fault, Measurements, Metric, Reason, Runs, Shortfall,
    constants::{
        ASK_AFTER_S, AWAY_AFTER_S, BEAT_SLOTS, BOOT_S, FALLEN_ONE_IN, FEWEST_ACCUSING, LOST_AFTER_S,
        MOST_ASKED_OTHERS, NEARLY_ALL, ONE_MAY_FALL_AMONG, SLOTS, SMALL_STAGE, STAY_SLOTS, WINDOW_SLOTS,
        WITNESSES,
    },
    measurements::Tag,
    neighbours::{Neighbours, Since},
    plan::uncompared,
    probe::Subject,
    standing::{Staged, Standings},
};

/// What one staged boat has shown.
#[derive(Clone, Copy, PartialEq)]
enum Condition<'a> {
    Well,
    /// Its metrics are well, but it has crashed or `health` has failed, as happens on any version.
    Faulty,
    /// A metric is a drop worse than the weather explains.
    Low,
    /// That is more than noise too, or the boat rejects the release, or has gone silent.
    Down,
    Unsoaked,
    /// It has soaked, and its report is too old.
    Unheard,
    Unmeasured(&'a Metric),
    NoBaseline,
    /// It is well in all but a metric that was named after it had switched. The later boats must answer for that one.
    WellSoFar,
    /// It has just restarted, and cannot show its metrics yet.
    Excused,
}

impl Condition<'_> {
    fn is_low(self) -> bool {
        matches!(self, Self::Low | Self::Down)
    }
}

pub struct Checkup<'a, 'b> {
    standings: &'b Standings<'a>,
    neighbours: &'b Neighbours<'a>,
    /// The steady boats of the earlier stages, and those of the last. Each is gathered only if some boat needs it.
    steady: [OnceCell<Neighbours<'a>>; 2],
    shortfalls: &'b [Shortfall],
    /// The name of the boats' usual levels, if those are all that the release can be compared with.
    usual: Option<Tag>,
    boats: Vec<(&'b Staged<'a>, Condition<'a>)>,
}

impl<'a, 'b> Checkup<'a, 'b> {
    pub fn new(
        standings: &'b Standings<'a>,
        neighbours: &'b Neighbours<'a>,
        shortfalls: &'b [Shortfall],
    ) -> Self {
        let usual = uncompared(&standings.scene.stages).map(Tag::of_usual);
        let mut checkup =
            Self { standings, neighbours, steady: Default::default(), shortfalls, usual, boats: Vec::new() };
        checkup.boats = standings.present().map(|it| (it, checkup.condition(it))).collect();
        checkup
    }

    /// Whether the stage is healthy, or why not.
    pub fn result(&self) -> Result<(), Reason> {
        let Standings { scene, staged, unknown, waiting, moved_on, left_well, on_hold, .. } = self.standings;
        let unknown_here = unknown.iter().filter(|boat| scene.unheard_s(boat) < AWAY_AFTER_S).count();
        let earlier = self.count(|it| it == Condition::WellSoFar);
        let in_contact = self.count(|it| it != Condition::Excused) + unknown_here + waiting.len() - earlier;
        let (free, meant) = (staged.len() + unknown.len() + waiting.len() + moved_on, scene.meant());
        if 2 * free <= meant && *on_hold > 0 {
            return Err(Reason::Held);
        }
        let all = free.max(meant) - earlier;
        // A holdback outlasts the stages of newer releases, so the good soaks of their boats stay counted.
        let left_well = if scene.plan.lots.held.is_empty() { 0 } else { *left_well };
        let is_enough = |count: usize| is_nearly_all(count, in_contact) && 2 * (count + left_well) > all;

        let faulty = self.count(|it| it == Condition::Faulty);
        let well = self.count(|it| it == Condition::Well) + self.usual_among(faulty, in_contact);
        if is_enough(well) && !self.too_many_fell() {
            return match () {
                () if self.pinned().any(|id| waiting.iter().any(|boat| boat.id == id)) => Err(Reason::Moment),
                () if self.awaits_a_pinned_boat() => Err(Reason::Pinned),
                () if meant < SMALL_STAGE => self.none_has_died(),
                () => Ok(()),
            };
        }
        let hopeful = well + self.count(|it| matches!(it, Condition::Unsoaked | Condition::Unheard));
        if !is_enough(hopeful) && is_enough(hopeful + waiting.len())
            || !waiting.is_empty() && !is_enough(in_contact - waiting.len())
        {
            return Err(Reason::Moment);
        }
        if !is_enough(self.count(|it| it != Condition::Unsoaked)) {
            let overdue = self.needed().filter(|it| !it.has_soaked && scene.fresh(it.boat).is_none());
            let may_have = self.count(|it| it != Condition::Unsoaked) + overdue.count();
            return Err(if is_enough(may_have) { Reason::Unheard } else { Reason::Soaking });
        }
        let is_missing = |metric: &&Metric| {
            !is_nearly_all(in_contact - self.count(|it| it == Condition::Unmeasured(metric)), in_contact)
        };
        if let Some(metric) = scene.plan.metrics.iter().find(is_missing) {
            return Err(Reason::Unmeasured(metric.name.clone()));
        }
        let lacks_word = !is_enough(well) && is_enough(well + self.count(|it| it == Condition::Unheard));
        Err(if lacks_word { Reason::Unheard } else { Reason::Inconclusive })
    }

    /// A soak can be shorter than the time that neighbours take to miss a boat, so a small stage waits that out.
    fn none_has_died(&self) -> Result<(), Reason> {
        let scene = self.standings.scene;
        let unmeasured = || self.standings.staged.iter().filter(|it| !self.standings.outlived_the_load(it));
        let has_died = |it: &&Staged| it.is_silent() && scene.had_it(it.boat);
        let dead = Vec::from_iter(unmeasured().filter(has_died).map(|it| it.boat.id));
        let overdue = 2 * BEAT_SLOTS * scene.plan.slot_s()..LOST_AFTER_S + ASK_AFTER_S;
        let may_have_died = |it: &Staged| it.fall.is_none() && overdue.contains(&scene.unheard_s(it.boat));
        match () {
            () if !dead.is_empty() => Err(Reason::Died(dead)),
            () if unmeasured().any(may_have_died) => Err(Reason::Unheard),
            () => Ok(()),
        }
    }

    /// The boats whose fresh reports may show the stage to be healthy.
    pub fn wanted(&self) -> impl Iterator<Item = &'a Boat<'a>> {
        let others = &self.standings.others;
        let needs_weather = self.boats.iter().any(|&(it, shown)| shown.is_low() || it.fall.is_some());
        let others = others.iter().step_by(others.len().div_ceil(MOST_ASKED_OTHERS).max(1));
        self.needed().map(|it| it.boat).chain(others.copied().filter(move |_| needs_weather))
    }

    /// Whether most staged boats are worse off than the weather explains.
    pub fn most_are_down(&self) -> bool {
        2 * self.count(Condition::is_low) > self.standings.staged.len() + self.standings.waiting.len()
    }

    /// How many staged boats are clearly worse off than the weather explains.
    pub fn down(&self) -> usize {
        self.count(|it| it == Condition::Down)
    }

    /// Whether most boats have soaked, and yet too many are awaited for a stage of this size to do without them. Such a
    /// stage can only wait until they answer, or are out of contact. What keeps several boats away would keep away that
    /// share of the new ones too.
    pub fn would_still_wait(&self, size: usize) -> bool {
        let awaited = self.count(|it| matches!(it, Condition::Unsoaked | Condition::Unheard));
        let (staged, soaked) = (self.standings.staged.len(), self.count(|it| it != Condition::Unsoaked));
        let missing = staged - soaked;
        let to_come =
            if missing < FEWEST_ACCUSING { 0 } else { missing * size.saturating_sub(staged) / staged };
        let is_too_many = |awaited: usize, of: usize| !is_nearly_all(of.saturating_sub(awaited), of);
        2 * soaked > staged && is_too_many(awaited, self.boats.len()) && is_too_many(awaited + to_come, size)
    }

    fn count(&self, test: impl Fn(Condition<'a>) -> bool) -> usize {
        self.boats.iter().filter(|&&(_, condition)| test(condition)).count()
    }

    /// The staged boats that should have soaked by now, and whose last report will not do.
    fn needed(&self) -> impl Iterator<Item = &'b Staged<'a>> {
        let scene = self.standings.scene;
        let open = self.boats.iter().filter(|(_, it)| !(scene.is_last() && *it == Condition::Well));
        open.map(|&(it, _)| it).filter(|it| {
            // A boat that had not switched is most likely still downloading, and asking it would take the release's air.
            let soaks = if it.boat.runs == Runs::Older { 3 } else { 1 };
            self.standings.ran_by_now_s(it.boat) >= scene.plan.soak_s.saturating_mul(soaks)
        })
    }

    fn condition(&self, staged: &Staged<'a>) -> Condition<'a> {
        let scene = self.standings.scene;
        let fault = staged.fall.and_then(|fall| fall.subject.fault());
        if matches!(fault, Some(Fault::Rejection | Fault::Silence)) {
            return Condition::Down;
        }
        let Some(heard) = staged.boat.measurements.filter(|_| staged.has_soaked) else {
            return Condition::Unsoaked;
        };
        let own = scene.stages[staged.stage].plan;
        let given = scene.plan.metrics.iter().filter(|metric| !heard.does_without(metric, scene.plan, own));
        let flaws = given.filter_map(|metric| self.flaw(staged, heard, metric));
        match flaws.max_by_key(|&it| {
            (it == Condition::Down, it.is_low(), it != Condition::WellSoFar, it != Condition::Excused)
        }) {
            Some(flaw) if flaw.is_low() => flaw,
            // A boat speaks when its scores change, so at the last stage its report stands, and the fleet is not polled.
            _ if !scene.is_last() && scene.fresh(staged.boat).is_none() => Condition::Unheard,
            Some(Condition::Excused) if fault.is_some() && !self.others_have_faults() => Condition::Down,
            Some(flaw) => flaw,
            None if fault.is_some() => Condition::Faulty,
            None => Condition::Well,
        }
    }

    /// What keeps a boat that has soaked from being well in this metric.
    fn flaw(&self, staged: &Staged, heard: &Measurements, metric: &'a Metric) -> Option<Condition<'a>> {
        let (scene, subject) = (self.standings.scene, Subject::of(metric));
        let own = scene.stages[staged.stage].plan;
        match (heard.measures(&metric.name), heard.baseline(&metric.name, own.signed_at)) {
            (true, Some(_)) => {}
            (false, Some(_)) if u32::from(heard.loaded_s) < BOOT_S.min(heard.ran_s) => {
                return Some(Condition::Excused);
            }
            (false, _) => return Some(Condition::Unmeasured(metric)),
            (true, None) if own.metrics.iter().all(|it| it.name != metric.name) => {
                return Some(Condition::WellSoFar);
            }
            (true, None) => return Some(Condition::NoBaseline),
        }
        let owed = Shortfall::find(self.shortfalls, staged.boat.id, metric);
        let (tag, stage) = (Tag::of_metric(&metric.name), heard.own_baseline(own.signed_at));
        let usual = self.usual.and_then(|usual| heard.before(tag, usual));
        let over = |slots: u32| {
            let span = heard.current(slots);
            let change = subject.change(heard, stage, span.clone())?;
            let mut gain = subject.gain(change);
            if gain <= -1.0 {
                let since = self.neighbours.common_start(staged.boat, staged.stage);
                // A boat whose own baseline is later than its neighbours' is not excused what it had lost by then.
                let shared = subject.change(heard, since.tag(scene), span.clone());
                gain = shared.map_or(gain, |it| gain.min(subject.gain(it)));
                let loss = self.neighbours.loss(staged.boat, subject, since, span.clone());
                gain -= if let Since::Stage(_) = since {
                    loss.min(self.luck(staged, subject, span))
                } else {
                    loss
                };
            }
            let gain = usual
                .into_iter()
                .chain(owed)
                .map(|level| metric.gain(level, change.now))
                .fold(gain, f64::min);
            Some(match gain <= -1.0 {
                true if heard.exceeds_noise(tag, stage, gain * metric.drop, slots)? => Condition::Down,
                true => Condition::Low,
                false => Condition::Well,
            })
        };
        // The long window dilutes a fall that has only just begun.
        let has_fallen = staged.fall.is_some_and(|fall| fall.subject == subject);
        if has_fallen && over(2 * STAY_SLOTS) == Some(Condition::Down) {
            return Some(Condition::Down);
        }
        over(WINDOW_SLOTS[1]).or_else(|| over(SLOTS as u32)).filter(|it| it.is_low())
    }

    /// How much of the boat's baseline was a spell of fine weather, as a gain of zero or less. The last stage leaves too few
    /// boats on the old version to show that. But boats that switched at another stage measured the same spell, and what they
    /// have lost since without falling below their own baselines is not the release's doing.
    fn luck(&self, staged: &Staged, metric: Subject, span: Range<i64>) -> f64 {
        let scene = self.standings.scene;
        if !scene.is_last() {
            return 0.0;
        }
        let of_the_last = staged.stage < scene.planned;
        let is_steady =
            |it: &&Staged| (it.stage >= scene.planned) == of_the_last && it.has_soaked && it.fall.is_none();
        let boats = || self.standings.present().filter(is_steady).map(|it| it.boat).collect();
        let steady = self.steady[usize::from(of_the_last)].get_or_init(|| Neighbours::among(scene, boats()));
        steady.loss(staged.boat, metric, Since::Stage(staged.stage), span)
    }

    fn has_faults(&self, other: &Boat) -> bool {
        self.standings.falls_of(other).any(|fall| fall.subject.fault().is_some())
    }

    fn others_have_faults(&self) -> bool {
        self.others().any(|boat| self.has_faults(boat))
    }

    /// The unstaged boats in contact. Those with fresh reports would be no fair sample, since boats speak of changes.
    fn others(&self) -> impl Iterator<Item = &'a Boat<'a>> {
        self.standings.others.iter().copied().filter(|boat| self.standings.scene.age_s(boat) < AWAY_AFTER_S)
    }

    /// How many of the `faulty` boats the others' share accounts for, with two standard errors for bad luck.
    fn usual_among(&self, faulty: usize, staged: usize) -> usize {
        if faulty == 0 {
            return 0;
        }
        let usual = expected(staged, self.others().map(|boat| self.has_faults(boat)));
        faulty.min((usual + 2.0 * usual.sqrt()).ceil() as usize)
    }

    /// Whether the boats that fell on the release exceed the others' share by more than a few liars could. Extra draws
    /// are made where the doubt lies, so their boats count among the others, as they were before they switched.
    fn too_many_fell(&self) -> bool {
        let Standings { scene, staged, .. } = self.standings;
        let planned = || self.boats.iter().filter(|(it, _)| it.stage <= scene.planned);
        let has_fallen = |(it, condition): &&(&Staged, Condition)| {
            *condition == Condition::Down && it.fall.is_some_and(|fall| fall.at_s > 0)
        };
        let too_many = match staged.len() {
            ..ONE_MAY_FALL_AMONG => 1,
            boats => FEWEST_ACCUSING.max(boats.div_ceil(FALLEN_ONE_IN)),
        };
        let is_low = |other: &Boat, metric: Subject| {
            let heard = other.measurements?;
            let span = heard.current(WINDOW_SLOTS[1]);
            let mut change = metric.change(heard, scene.tag(scene.planned), span.clone())?;
            if let Some(extra) = scene.staging(other.id) {
                change.now = heard.baseline(&metric.name(), extra.plan.signed_at)?;
            }
            let gain = metric.gain(change);
            Some(gain <= -1.0 && gain - self.neighbours.usual_loss(metric, scene.planned, span) <= -1.0)
        };
        let is_down = |other: &Boat| Subject::metrics(scene.plan).any(|it| is_low(other, it) == Some(true));
        let beyond = planned().filter(has_fallen).count().checked_sub(too_many);
        let others =
            self.others().chain(staged.iter().filter(|it| it.stage > scene.planned).map(|it| it.boat));
        beyond.is_some_and(|beyond| beyond as f64 >= expected(planned().count(), others.map(is_down)))
    }

    /// The operator who promoted an earlier stage did without its pinned boats.
    pub fn pinned(&self) -> impl Iterator<Item = BoatId> {
        let scene = self.standings.scene;
        scene.stages[scene.planned..].iter().flat_map(|stage| stage.plan.lots.pinned())
    }

    fn awaits_a_pinned_boat(&self) -> bool {
        let Standings { scene, staged, .. } = self.standings;
        self.pinned().any(|id| {
            scene
                .case
                .boats
                .iter()
                .any(|boat| boat.id == id && matches!(boat.runs, Runs::Unknown | Runs::Held))
                || staged
                    .iter()
                    .any(|it| it.boat.id == id && !it.has_soaked && it.boat.runs != Runs::Rejected)
        })
    }
}

/// How many of so many staged boats would be in some state, given whether each of the `others` is.
fn expected(staged: usize, others: impl Iterator<Item = bool>) -> f64 {
    let (count, all) = others.fold((0, 0), |(count, all), is_so| (count + usize::from(is_so), all + 1));
    if all < WITNESSES { 0.0 } else { (count * staged) as f64 / all as f64 }
}

/// Whether so many are nine in ten of the boats. Two may always be missing, if that leaves three quarters.
pub fn is_nearly_all(count: usize, of: usize) -> bool {
    count as f64 >= NEARLY_ALL * of as f64 || count + (FEWEST_ACCUSING - 1).min(of / 4) >= of
}
