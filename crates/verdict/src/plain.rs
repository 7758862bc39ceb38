//! The one plain rule, for where lots cannot decide: the fleet is tiny, the canaries were pinned, or no boat is left to
//! compare with.
//!
//! A release is recalled when most staged boats, or more than chance explains, fell and stay down, while the others
//! freshly report that they did not. If there are no others, only falls within the soak count. A boat that is
//! unheard counts for neither side.

use std::{collections::BTreeSet, ops::Range};

use crate::{
    Boat, Change, Evidence, Fault, Measurements, Rule, Runs, Stage, Toss,
    constants::{
        AWAY_AFTER_S, CHANCE, CHANCE_OF_LIARS, CHANCE_WITHOUT_TWO, FEWEST_ACCUSING, LASTING_S, LATE_CHANCE,
        LATE_PART, LIARS_SHARE, LONGEST_SLOT_S, LOST_AFTER_S, MOST_OTHERS, MOST_WANTED, ONE_NEIGHBOURHOOD,
        OTHERS_MAY_FALL, PLACES_IN_A_PART, SICK_PART, SLOTS, STAY_SLOTS, STEADY_GAIN, STEADY_SHARE,
        WITNESSES,
    },
    healthy::is_nearly_all,
    measurements::Tag,
    odds::{chance_of, median},
    probe::Subject,
    standing::{Fall, Staged, Standings, fall_in, stay},
};

/// What the rule makes of the falls, if they are enough to matter.
pub struct Falls<'a> {
    pub evidence: Evidence,
    pub is_proven: bool,
    /// The boats whose fresh reports the rule needs.
    pub needed: Vec<&'a Boat<'a>>,
}

/// The two sides that the rule compares.
#[derive(Default)]
pub struct Sides<'a, 'b> {
    pub fallen: Vec<&'b Staged<'a>>,
    /// How many boats could have been among the fallen.
    pub exposed: usize,
    /// So many falls are enough, whatever chance could explain.
    pub enough: usize,
    /// Whether fewer are enough if chance does not explain them.
    pub heeds_chance: bool,
    pub others: Vec<&'a Boat<'a>>,
    /// Whether the others heard of the stage at another time, and stand in because no boat heard of it with the staged.
    pub is_makeshift: bool,
    /// Whether the sides are compared over minutes, and not only over the newest slots.
    pub is_lasting: bool,
    /// If the falls [are late](Standings::are_late): how many boats have run the release as long as the exposed ones.
    pub late_among: Option<usize>,
}

/// What both sides are measured by, so that they have had the same weather.
struct Yardstick<'a> {
    subject: Subject<'a>,
    stage: Tag,
    span: Range<i64>,
}

impl Sides<'_, '_> {
    /// Whether so many falls are most of the boats, or more than chance explains.
    fn matters(&self, fell: usize, others_fell: usize, others: usize) -> bool {
        let chance_without = |few: usize| chance_of(fell - few, self.exposed - few, others_fell, others);
        if let Some(boats) = self.late_among {
            let is_general = self.fallen.len() as f64 >= LATE_PART * boats as f64;
            return fell >= self.enough && (is_general || chance_without(0) < LATE_CHANCE);
        }
        fell >= self.enough
            || self.heeds_chance
                && fell >= FEWEST_ACCUSING
                && chance_without(0) < CHANCE
                && chance_without(2) < CHANCE_WITHOUT_TWO
    }
}

impl<'a> Standings<'a> {
    /// Applies the rule to the falls. `None` if they are too few, or if the other boats fell too.
    pub fn falls(&self) -> Option<Falls<'a>> {
        self.strongest(&self.sides())
    }

    pub fn strongest(&self, sides: &[Sides<'a, '_>]) -> Option<Falls<'a>> {
        sides.iter().filter_map(|sides| self.compare(sides)).max_by_key(|falls| falls.is_proven)
    }

    /// Applies the rule to the boats that have clearly fallen, against the rest of the fleet. Each good toss speaks for a
    /// release, so lots are slow to convict one that harms few boats. `None` if the fallen boats may all be captured.
    pub fn clear_falls(&self) -> Option<Falls<'a>> {
        let fallen: Vec<_> = self.staged.iter().filter(|it| it.fall.is_some_and(Fall::is_clear)).collect();
        if self.may_be_captured(&fallen) {
            return None;
        }
        let others = self.others.iter().copied().filter(|boat| self.scene.unheard_s(boat) < AWAY_AFTER_S);
        let others = others.step_by(self.others.len().div_ceil(MOST_WANTED / 2).max(1)).collect();
        self.compare(&Sides {
            fallen,
            exposed: self.staged.len(),
            enough: usize::MAX,
            heeds_chance: true,
            others,
            ..Sides::default()
        })
    }

    /// Whether the fleet may have so many captured boats, and the lot could well have drawn them. Extra draws are made near
    /// the doubt, so for that the boats on one part of the tour count as one.
    fn may_be_captured(&self, fallen: &[&Staged]) -> bool {
        let (fleet, staged) = (self.scene.case.boats.len(), self.staged.len());
        let liars = (LIARS_SHARE * fleet as f64).ceil() as usize;
        let is_found =
            |toss: &&Toss| !toss.controls.is_empty() && fallen.iter().any(|it| it.boat.id == toss.drawn);
        let parts = || {
            BTreeSet::from_iter(self.scene.tosses().filter(is_found).map(|it| it.place / PLACES_IN_A_PART))
        };
        let may_be_drawn = |found: usize| {
            found < FEWEST_ACCUSING
                || chance_of(found, staged, liars.saturating_sub(found), fleet - staged) >= CHANCE_OF_LIARS
        };
        fallen.len() <= liars && may_be_drawn(parts().len())
    }

    fn compare(&self, sides: &Sides<'a, '_>) -> Option<Falls<'a>> {
        if !sides.matters(sides.fallen.len(), 0, sides.others.len()) {
            return None;
        }
        let yardstick = self.yardstick(sides)?;
        let subject = yardstick.subject;
        let (evidence, others) = self.measure(sides, &yardstick);
        let fell = evidence.boats.len() + usize::from(evidence.fell_otherwise);
        let steady = others.iter().filter(|&&other| is_steady(subject, other, evidence.staged)).count();
        let others_fell = others.len() - steady;

        let is_behind =
            |it: &&&Staged| self.scene.fresh(it.boat).is_none_or(|it| it.end() < yardstick.span.end);
        let may_have_fallen = sides.fallen.len().min(fell + sides.fallen.iter().filter(is_behind).count());
        let is_weather = others_fell as f64 > OTHERS_MAY_FALL * sides.others.len() as f64;
        if is_weather || !sides.matters(may_have_fallen, 0, sides.others.len()) {
            return None;
        }
        // The other boats are from all over the fleet, and a storm may lie over just a few staged ones.
        let is_control = |it: &Boat| it.runs == Runs::Older && it.measurements.is_some();
        let nearest = match subject {
            Subject::Metric(..) => self.nearest_to(&sides.fallen, is_control),
            Subject::Fault(_) => Vec::new(),
        };
        let changes = nearest.iter().filter_map(|boat| self.change(boat, &yardstick));
        let fell_nearby = changes.filter(|&it| !is_steady(subject, it, evidence.staged)).count();
        if 2 * fell_nearby > nearest.len() {
            return None;
        }
        // One boat that goes silent has more likely sailed out of range, and one that cannot start `health` has run short.
        let fewest = if matches!(subject.fault(), Some(Fault::Silence | Fault::Unmeasured)) { 2 } else { 1 };
        let others_are_steady = sides.others.is_empty() || 2 * steady > sides.others.len();
        // Noise makes no group of boats fall together, but it does make one or two.
        let is_sure = fell >= FEWEST_ACCUSING || sides.fallen.iter().all(|it| it.is_shown_fallen());
        // Another boat that has gone silent cannot say so. An outage takes boats of both sides.
        let unheard = sides.others.iter().filter(|boat| self.scene.unheard_s(boat) >= LOST_AFTER_S).count();
        let is_outage = subject.fault() == Some(Fault::Silence)
            && unheard > 0
            && chance_of(fell, sides.exposed, unheard, sides.others.len()) >= CHANCE;
        // Shore looks for as long as boats run the release, so one captured boat could wait for a storm, and stay steady.
        let lacks_a_witness = subject.fault().is_none()
            && !sides.others.is_empty()
            && steady < WITNESSES
            && self.came_after_the_soak(&sides.fallen);
        let is_proven = others_are_steady
            && !lacks_a_witness
            && !is_outage
            && is_sure
            && evidence.boats.len() >= fewest
            && sides.matters(fell, others_fell, others.len());
        let needed = sides
            .others
            .iter()
            .copied()
            .chain(sides.fallen.iter().map(|it| it.boat))
            .chain(nearest)
            .collect();
        Some(Falls { evidence, is_proven, needed })
    }

    /// What the fresh reports of both sides show, and the change of each of the other boats.
    fn measure(&self, sides: &Sides<'a, '_>, yardstick: &Yardstick) -> (Evidence, Vec<Change>) {
        let subject = yardstick.subject;
        let is_comparable = self.heard_with(&sides.fallen, yardstick.stage);
        let (otherwise, alike): (Vec<&Staged>, Vec<_>) =
            sides.fallen.iter().partition(|it| self.is_down_otherwise(it, subject));
        let others = sides.others.iter().filter(|boat| sides.is_makeshift || is_comparable(boat));
        let (heard, others): (Vec<&Boat>, Vec<_>) =
            others.filter_map(|&boat| Some((boat, self.change(boat, yardstick)?))).unzip();
        // Faults that a boat had before it switched accuse the release only once they have ended on the old version.
        let had_faults = |boat: &Boat| {
            let since = boat.measurements.and_then(|it| it.since(yardstick.stage));
            subject.fault().is_some_and(Fault::is_counted) && since.is_some_and(|it| it.had_faults)
        };
        let has_recovered = |(boat, change): &(&&Boat, &Change)| {
            boat.runs == Runs::Older && had_faults(boat) && change.now < 1.0
        };
        let have_ended = heard.iter().zip(&others).filter(has_recovered).count() >= WITNESSES;
        let alike = alike.into_iter().filter(|it| is_comparable(&it.boat));
        let alike = alike.filter(|it| !had_faults(it.boat) || have_ended);
        let (boats, changes): (_, Vec<_>) =
            alike.filter_map(|it| Some((it.boat.id, self.fall(it, yardstick)?))).unzip();
        let evidence = Evidence {
            rule: Rule::Plain,
            metric: subject.name(),
            fault: subject.fault(),
            boats,
            fell_otherwise: otherwise.len() as u16,
            out_of: sides.exposed,
            staged: Change::median(&changes),
            others: (!others.is_empty()).then(|| Change::median(&others)),
        };
        (evidence, others)
    }

    /// The ways in which the fleet is split in two.
    fn sides(&self) -> Vec<Sides<'a, '_>> {
        if self.staged.iter().all(|it| it.fall.is_none()) {
            return Vec::new();
        }
        let planned = self.scene.planned;
        let (mut waiting, switched): (Vec<_>, Vec<_>) =
            self.present().partition(|it| it.boat.runs == Runs::Older && it.fall.is_none());
        // The last few to say that they have switched are more likely cut off than on the old version.
        if is_nearly_all(switched.len(), self.present().count()) {
            waiting.retain(|it| self.scene.fresh(it.boat).is_some());
        }
        let boats = |side: &[&Staged<'a>]| side.iter().map(|it| it.boat).collect::<Vec<_>>();
        let is_on_time = self.heard_with(&switched, self.scene.tag(planned));
        let mut others = [self.others.clone(), boats(&waiting)].concat();
        others.retain(&is_on_time);
        // One boat may be captured, so it decides only a stage that has no other, even on hold or waiting.
        let most =
            (self.strength() / 2 + 1).max((self.staged.len() + self.on_hold + self.waiting.len()).min(2));
        let mut sides = Vec::new();
        let is_in_soak = |fall: Fall| (1..=self.scene.plan.soak_s).contains(&fall.at_s);
        if others.is_empty() && !self.others.is_empty() {
            // The two sides' baselines are of different weather, so only a fall that came with the switch counts.
            sides.push(Sides {
                is_makeshift: true,
                ..self.side(&switched, most, self.others.clone(), is_in_soak)
            });
        } else if others.is_empty() {
            // Every boat runs the release. Weather would strike those that have soaked well too, so they stand in.
            let fell_in_soak = |it: &&Staged| it.fall.is_some_and(is_in_soak);
            let (soaked, young): (Vec<_>, Vec<_>) = switched
                .iter()
                .copied()
                .partition(|it| it.stage < planned && it.has_soaked && !fell_in_soak(it));
            sides.push(self.side(&young, most, boats(&soaked), is_in_soak));
            let (mut fallen, rest): (Vec<_>, Vec<_>) =
                switched.iter().copied().partition(|it| fell_in_soak(it) && it.fall.is_some_and(is_telling));
            self.drop_falls_shared_by_veterans(&mut fallen);
            let part = ((switched.len() as f64 * SICK_PART).ceil() as usize).max(FEWEST_ACCUSING);
            if fallen.len() >= part && rest.len() >= fallen.len() {
                sides.push(Sides {
                    exposed: switched.len(),
                    ..self.side(&fallen, part, boats(&rest), is_in_soak)
                });
            }
        } else {
            sides.push(self.side(&switched, most, others.clone(), |_| true));
        }
        // A sickness that comes with age strikes the boats that switched first, and has yet to reach the rest.
        let counts = |fall: Fall| fall.at_s > 0 && is_telling(fall);
        let age_s = median(
            switched.iter().filter_map(|it| it.fall.filter(|&it| counts(it))).map(|it| it.at_s.into()),
        );
        // Boats that came late are young by no lot, and share their weather.
        let (earlier, mut later): (Vec<_>, Vec<_>) =
            switched.iter().copied().partition(|it| f64::from(self.ran_by_now_s(it.boat)) >= age_s);
        later.retain(|it| is_on_time(&it.boat));
        if !later.is_empty() {
            let half = self.strength().div_ceil(2).max(FEWEST_ACCUSING).min(most);
            sides.push(self.side(&earlier, half, [others, boats(&later)].concat(), counts));
        }
        sides
    }

    /// `counts` says whether a fall counts.
    fn side<'b>(
        &self,
        exposed: &[&'b Staged<'a>],
        enough: usize,
        others: Vec<&'a Boat<'a>>,
        counts: impl Fn(Fall) -> bool,
    ) -> Sides<'a, 'b> {
        let fallen: Vec<_> = exposed.iter().copied().filter(|it| it.fall.is_some_and(&counts)).collect();
        // A stage that has passed did so with the falls of its soak, and with the good soaks of the boats that have left.
        let is_known = |it: &&&Staged| it.fall.is_some_and(|fall| fall.at_s <= self.scene.plan.soak_s);
        let is_old_news =
            self.scene.case.has_passed && 2 * fallen.iter().filter(is_known).count() > fallen.len();
        let soaked_well = if is_old_news { self.left_well } else { 0 };
        Sides {
            late_among: self.are_late(&fallen).then_some(exposed.len() + self.elsewhere()),
            fallen,
            exposed: exposed.len() + soaked_well,
            // A boat or two that are alone on a version are not most of its boats.
            enough: (enough + soaked_well / 2)
                .max(FEWEST_ACCUSING.min(enough + self.left_well + self.unknown.len())),
            heeds_chance: true,
            others: self.sample(others),
            ..Sides::default()
        }
    }

    /// Whether most of these falls came after a good soak, in a fleet that has several kinds of weather and is past the
    /// release's first trial. Shore looks for as long as boats run it, so some storm will spare the few other boats.
    fn are_late(&self, fallen: &[&Staged]) -> bool {
        let scene = self.scene;
        scene.is_last()
            && !scene.is_first_trial()
            && scene.case.boats.len() > ONE_NEIGHBOURHOOD
            && self.came_after_the_soak(fallen)
    }

    /// Whether no more than half of these falls began in the soak.
    fn came_after_the_soak(&self, fallen: &[&Staged]) -> bool {
        let is_in_soak = |fall: Fall| (1..=self.scene.plan.soak_s).contains(&fall.at_s);
        2 * fallen.iter().filter(|it| it.fall.is_some_and(is_in_soak)).count() <= fallen.len()
    }

    /// The boats to ask, of these that the fallen could be compared with.
    pub fn sample(&self, mut others: Vec<&'a Boat<'a>>) -> Vec<&'a Boat<'a>> {
        let is_present = |boat: &&Boat| self.scene.unheard_s(boat) < AWAY_AFTER_S;
        if others.iter().any(is_present) {
            others.retain(is_present);
        }
        let step = others.len().div_ceil(MOST_OTHERS).max(1);
        others.into_iter().step_by(step).collect()
    }

    /// A test for whether a boat heard of the stage at about the same time as most of these did. One that heard of it at
    /// another time took its baseline in other weather.
    fn heard_with(&self, boats: &[&Staged], stage: Tag) -> impl Fn(&&Boat) -> bool + use<> {
        let minutes_late = move |boat: &Boat| Some(f64::from(boat.measurements?.since(stage)?.minutes_late));
        let usual = median(boats.iter().filter_map(|it| minutes_late(it.boat)));
        move |boat| minutes_late(boat).is_none_or(|it| (it - usual).abs() <= 1.0)
    }

    /// The subject of most of the falls, up to a moment that most boats of each side have reported on.
    fn yardstick(&self, sides: &Sides<'a, '_>) -> Option<Yardstick<'a>> {
        let count = |test: &dyn Fn(&Staged) -> bool| sides.fallen.iter().filter(|it| test(it)).count();
        // A metric comes before any fault, since it is the one in which the others can show the weather.
        let rank = |&subject: &Subject| {
            let fell = count(&|it| it.fall.is_some_and(|it| it.subject == subject));
            (fell > 1 && subject.fault().is_none(), fell)
        };
        let subject = Subject::all(self.scene.plan).max_by_key(rank)?;
        // Every fallen boat still ran its old version when it heard of the earliest of their stages.
        let stage = sides.fallen.iter().map(|it| it.stage).min()?;
        let fallen: Vec<_> = sides.fallen.iter().filter_map(|it| self.scene.fresh(it.boat)).collect();
        let others: Vec<_> = sides.others.iter().filter_map(|boat| self.scene.fresh(boat)).collect();
        let lower_quartile = |side: &[&Measurements]| {
            let mut ends: Vec<_> = side.iter().map(|it| it.end()).collect();
            ends.sort_unstable();
            ends.get(ends.len() / 4).copied()
        };
        let end = [&fallen, &others].into_iter().filter_map(|side| lower_quartile(side)).min();
        let slot_s = median(fallen.iter().chain(&others).map(|it| it.slot_s() as f64)) as i64;
        let lasting_slots = i64::from(LASTING_S) / slot_s.max(LONGEST_SLOT_S.into());
        let lasting_s = if sides.is_lasting { lasting_slots * slot_s } else { 0 };
        let until = |end: Option<i64>| {
            let span = stay(subject, end.map_or(0, |end| end - end.rem_euclid(slot_s.max(1))), slot_s);
            span.start.min(span.end - lasting_s)..span.end
        };
        let span = until(end);
        // Older reports of the other boats are of no use once the fallen boats' own no longer reach back that far.
        let newest = until(lower_quartile(&fallen));
        let is_in_reach = newest.end - span.start <= SLOTS as i64 * slot_s;
        Some(Yardstick {
            subject,
            stage: self
                .first_prelude(sides)
                .filter(|_| subject.fault().is_none())
                .unwrap_or(self.scene.tag(stage)),
            span: if is_in_reach { span } else { newest },
        })
    }

    /// Names the levels from before the first of the fallen boats switched, if most of those had waited for a safe moment,
    /// and shore has such levels of both sides.
    fn first_prelude(&self, sides: &Sides<'a, '_>) -> Option<Tag> {
        let fallen = || sides.fallen.iter().map(|it| it.boat);
        let put_off = || fallen().filter_map(|boat| Some((self.scene.prelude(boat.id)?, boat.id)));
        let (_, first) = put_off().min().filter(|_| 2 * put_off().count() > sides.fallen.len())?;
        self.scene
            .shared_prelude(first, fallen())
            .and(self.scene.shared_prelude(first, sides.others.iter().copied()))
    }

    /// Whether the boat is down with faults of another kind than the `subject`, and that is still known.
    fn is_down_otherwise(&self, staged: &Staged, subject: Subject) -> bool {
        let fault = staged.fall.filter(|fall| fall.subject != subject).and_then(|fall| fall.subject.fault());
        matches!(fault, Some(Fault::Rejection | Fault::Silence))
            || fault.is_some() && self.scene.fresh(staged.boat).is_some()
    }

    fn fall(&self, staged: &Staged, Yardstick { subject, stage, span }: &Yardstick) -> Option<Change> {
        if let Some(Fault::Rejection | Fault::Silence) = subject.fault() {
            return staged.fall.filter(|fall| fall.subject == *subject).map(|_| Change::count(1.0));
        }
        let heard = self.scene.fresh(staged.boat).filter(|it| it.end() >= span.end)?;
        fall_in(*subject, heard, *stage, span.clone())
    }

    fn change(&self, other: &Boat<'a>, Yardstick { subject, stage, span }: &Yardstick) -> Option<Change> {
        let heard = self.scene.fresh(other).filter(|it| it.end() >= span.end)?;
        let change = subject.change(heard, *stage, span.clone())?;
        let is_own = |it: &Stage| Tag::of_stage(it.plan.signed_at) == *stage && it.includes(other.id);
        // A staged boat counts no crash until it tries the release, so its slots are all that it can show.
        if subject.fault() == Some(Fault::Crashes)
            && other.runs == Runs::Older
            && self.scene.stages.iter().any(is_own)
        {
            let shown = change.now.max(heard.faults(heard.last(SLOTS as u32)));
            return (shown >= 1.0).then(|| Change::count(shown));
        }
        // A boat that was switched off had no faults either, and that shows nothing.
        let counts = match subject {
            Subject::Fault(Fault::Recent) => {
                change.now >= 1.0 || heard.loaded_at() <= span.start.midpoint(span.end)
            }
            Subject::Fault(Fault::Unmeasured) => {
                change.now >= 1.0 || !heard.has_stopped_measuring(*stage, heard.last(2 * STAY_SLOTS))
            }
            Subject::Fault(_) => true,
            Subject::Metric(_, tag) => heard.covers(span) && !heard.has_a_gap(*tag, span),
        };
        counts.then_some(change)
    }

    /// Whether the boats that are not staged have fallen about as often as those that are, in the same way and about as
    /// far. This spares a recall or an alert, and passes no stage. One boat's word is not enough, since it may be captured.
    pub fn others_show_weather(&self) -> bool {
        let latest = |boat: &Boat, subject: Subject, since: Tag| {
            let heard = boat.measurements?;
            fall_in(subject, heard, since, stay(subject, heard.end(), heard.slot_s()))
        };
        let own = |it: &Staged| {
            Some(it.boat.measurements?.own_baseline(self.scene.stages[it.stage].plan.signed_at))
        };
        let fallen = self.staged.iter().filter(|it| it.fall.is_some());
        let preludes = fallen.filter_map(|it| Some(self.scene.prelude(it.boat.id)?.1));
        let starts =
            BTreeSet::from_iter((0..self.scene.stages.len()).map(|it| self.scene.tag(it)).chain(preludes));
        let usual_fall = |subject: Subject<'a>| {
            let fallen = self.staged.iter().filter(|it| it.fall.is_some_and(|fall| fall.subject == subject));
            let changes: Vec<_> = fallen.filter_map(|it| latest(it.boat, subject, own(it)?)).collect();
            (!changes.is_empty()).then(|| (subject, Change::median(&changes)))
        };
        let falls: Vec<_> = Subject::all(self.scene.plan).filter_map(usual_fall).collect();
        let fell_alike = |boat: &&&Boat| {
            falls.iter().any(|&(subject, staged)| {
                let mut own = starts.iter().filter_map(|&since| latest(boat, subject, since));
                own.any(|change| !is_steady(subject, change, staged))
            })
        };
        let fallen = self.staged.iter().filter(|it| it.fall.is_some()).count();
        let others_fallen = self.others.iter().filter(fell_alike).count();
        others_fallen >= WITNESSES && 2 * others_fallen * self.staged.len() >= fallen * self.others.len()
    }
}

/// Whether a fall counts where both sides run the release. Power cuts alone often give a few boats a few faults.
fn is_telling(fall: Fall) -> bool {
    !fall.is_slight && fall.subject.fault() != Some(Fault::Crashes)
}

/// Whether one of the other boats did not fall as the `staged` boats did.
fn is_steady(subject: Subject, other: Change, staged: Change) -> bool {
    match subject {
        Subject::Fault(_) => other.now < 1.0,
        Subject::Metric(..) => {
            let fall = subject.gain(staged);
            subject.gain(other) > STEADY_GAIN.min(STEADY_SHARE * fall).max(fall + 1.0)
        }
    }
}
