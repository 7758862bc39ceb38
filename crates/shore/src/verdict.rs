//! Healthy, sick, or not enough evidence.
//!
//! The [`Rules`] weigh one moment's evidence. The [`Judge`] adds time: a version must stay sick to be recalled,
//! doubt that stays asks for a few more boats, and doubt that lasts alerts the operator.

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::{BoatId, Version, Watch};
use serde::{Deserialize, Serialize};

use self::{Doubt::*, Verdict::NotEnoughEvidence as Unsure};
use crate::{
    Evidence, Heard, Membership, Observation, Restarting,
    accusers::{Accusation, Lookout, Restarters, have_all_lost_alike, sift},
    evidence::{NAMED, Sagging, fell_in_a_late_soak},
    other_boats::OtherBoats,
    promotion::{Comparisons, RollCall, more_may_fall, most_are_low, most_have_risen, reports_get_through},
    rules::{FEWEST_CANARIES, Rules},
    unscored::Unscored,
};

/// A sick verdict must stand for two samples, so that a storm's first victims are not taken for the version's.
const CONFIRM: Duration = seconds(20);
/// Time for every score that a boat's reported one is the mean of to be new.
pub(crate) const SECOND_LOOK: Duration = seconds(60);
/// After a storm, boats recover one by one. The last of them are not the version's victims either.
const CLEARING: Duration = seconds(120);
/// Time for a report that was swallowed to be missed, flooded, and carried home. A guess; see journal/34.
pub(crate) const FLOODED: Duration = seconds(240);
/// Doubt alerts the operator after this long. It is the time that a release may take to arrive, so a soak that
/// is this late is not waiting for the radio.
const LASTING: Duration = seconds(900);
/// Doubt is over only once it has been gone for this long, which is ample time to log a verdict and act on it.
const LULL: Duration = seconds(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Healthy,
    Sick,
    NotEnoughEvidence(Doubt),
}

impl Verdict {
    pub(crate) fn looks_sick(self) -> bool {
        matches!(self, Self::Sick | Unsure(Confirming))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// Too few boats have reported a whole soak.
    Soaking,
    /// More staged boats are unhealthy than others, though not so many that it proves anything.
    Suspect,
    /// That has lasted, or a boat or two stay silent. Only more boats can settle it.
    Inconclusive,
    /// Many boats are unhealthy, on old and new versions alike.
    Weather,
    /// It looks sick, and will be rolled back if it stays so.
    Confirming,
    /// Scores fell with no boat left to compare with.
    FleetWideDrop,
    /// Too many boats of one stage have stopped reporting since their soak.
    Absent,
    /// The staged boats say that they are well, but score less than the others.
    Lower,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub verdict: Verdict,
    /// The doubt has lasted, or shore can do nothing to settle it. The operator must decide.
    pub alert: bool,
    /// The chance of this many staged boats being unhealthy, if the version made no difference.
    pub p_value: f64,
    pub evidence: Evidence,
}

/// What the judge must know besides the reports.
#[derive(Clone, Copy)]
pub struct Circumstances {
    /// Some of the other boats have just confirmed that they are well.
    pub checked: bool,
    pub widening: Widening,
    /// A healthy verdict may lead to a wider stage, or end a rollout.
    pub may_promote: bool,
}

/// Whether shore can stage a few more boats to settle a doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Widening {
    Possible,
    /// The rollout runs by itself, but has no room for more boats short of its next stage.
    NoRoom,
    /// The operator signs the stages: there is a pause, a gate or no rollout.
    Manual,
}

/// Judges one stage.
#[derive(Default)]
pub struct Judge {
    began: Since,
    /// While the version looks sick.
    accusation: Option<Accusation>,
    lookout: Lookout,
    unscored: Unscored,
    /// The stage's own boats should have settled it by now, and have not.
    stalled: Spell,
    /// It has had no verdict though one was due, here or at the stage that this one widens.
    undecided: Spell,
    /// After a storm, no version is called sick before this.
    clear_at: Option<Time>,
    /// Nor is any promoted before this, since the other boats' scores may still be the storm's.
    comparable_at: Option<Time>,
    /// The other boats are in a storm. At first, the staged boats' scores may still be from before it.
    storm: Since,
    others: OtherBoats,
    /// At least half of them are heard.
    others_heard: Since,
    /// Enough boats are unhealthy that the verdict may turn on which of the rest are silent.
    accused: bool,
    /// The staged boats have scored less than the others, here or at the stage that this one widens.
    were_lower: bool,
    /// They pass, but only just.
    close: Since,
    /// Until then, it is less than a second look since they were lower or nearly so.
    close_until: Option<Time>,
    /// No boat is left to compare with, and most score less than they used to, though they have not fallen.
    all_low: Since,
    called: Vec<BoatId>,
    /// The doubt alerted before shore's start, and has not been settled since.
    alerted_before: bool,
}

impl Judge {
    /// The judge of a stage that adds a few boats to this one. The doubt is no younger for that.
    pub fn widened(&self) -> Self {
        let Self { undecided, were_lower, alerted_before, .. } = *self;
        let mut judge = Self { undecided, were_lower, alerted_before, ..Self::default() };
        (judge.others.are_needed, judge.unscored) = (self.others.are_needed, self.unscored.widened());
        judge
    }

    /// The audit log tells of a storm or of lower scores, so the stage does not pass on its own boats' word.
    pub(crate) fn need_other_boats(&mut self) {
        self.others.are_needed = true;
    }

    /// The judge of a stage whose last verdict alerted. It goes on alerting until the version is healthy.
    pub(crate) fn alerting() -> Self {
        Self { alerted_before: true, ..Self::default() }
    }

    pub(crate) fn forget_storm(&mut self) {
        self.clear_at = None;
    }

    /// Whether shore should find out which of the staged boats are silent.
    pub fn needs_answers(&self) -> bool {
        self.accused
    }

    /// The accusers that have yet to say so again.
    pub(crate) fn unconfirmed_accusers(&self) -> impl Iterator<Item = BoatId> {
        self.accusation.iter().flat_map(|accusation| &accusation.unconfirmed).copied()
    }

    /// The boats that must report soon to count for a promotion.
    pub(crate) fn called(&self) -> &[BoatId] {
        &self.called
    }

    pub fn look(
        &mut self,
        now: Time,
        version: Version,
        watch: Watch,
        observations: &[Observation],
        circumstances: Circumstances,
    ) -> Finding {
        let Circumstances { checked, widening, may_promote } = circumstances;
        let with_the_unscored = self.unscored.look(now, version, watch, observations);
        let observations = with_the_unscored.as_deref().unwrap_or(observations);
        let looked = self.began.lasted(true, now);
        let has_lasted = self.undecided.since.is_some_and(|since| now - since >= LASTING);
        let mut evidence = Evidence::gather(version, watch, observations);
        let is_due = evidence.soaked > 0 || looked >= watch.soak();

        let restarters = Restarters::count(observations);
        let restart_alone = self.do_staged_boats_restart_alone(now, evidence.outside, observations);
        let none_to_add = evidence.outside == 0
            || widening == Widening::NoRoom
            || widening == Widening::Manual && has_lasted && restart_alone;
        let left =
            observations.iter().filter(|it| it.has_left && it.membership != Membership::Outside).count();
        let fell_late = fell_in_a_late_soak(version, watch, observations);
        let unsifted = Rules {
            evidence: &evidence,
            firm: &evidence,
            left,
            fell_late,
            widening,
            overdue: false,
            has_lasted,
        };
        self.lookout.look(now, watch, unsifted.is_sick(), observations);
        let sifted = sift(watch, observations, restarters.blame_the_version(none_to_add), &self.lookout);
        let firm = sifted.as_ref().map(|sifted| Evidence::gather(version, watch, sifted));
        let firm = firm.as_ref().unwrap_or(&evidence);
        let strict = Rules { firm, ..unsifted };

        let roll = match may_promote {
            true => RollCall::before_promotion(version, watch, observations, looked),
            false => {
                RollCall::afterwards(observations, if self.alerted_before { Duration::MAX } else { looked })
            }
        };
        let scores = if is_due { self.compare(now, version, watch, observations) } else { Vec::new() };
        let is_lower = scores.iter().any(|it| it.are_lower(self.were_lower, has_lasted));
        let is_close =
            scores.iter().any(Comparisons::are_close) || more_may_fall(version, watch, observations);
        if is_close || is_lower {
            self.close_until = Some(now + watch.soak().min(SECOND_LOOK));
        }
        // The other boats' first alarm may be a storm's, which reaches their scores first and so closes the gap.
        let is_close = is_close || evidence.others.unhealthy > 0 && Some(now) < self.close_until;
        let are_low = most_are_low(version, watch, observations);
        let is_all_low = self.all_low.lasted(are_low && evidence.outside == 0, now) >= FLOODED;
        let weigh = |rules: Rules| match rules.verdict() {
            Verdict::Healthy | Unsure(Soaking) if is_lower => Unsure(Lower),
            Unsure(Soaking) if is_all_low => Unsure(FleetWideDrop),
            Verdict::Healthy | Unsure(Soaking) if !may_promote && !roll.absent.is_empty() => Unsure(Absent),
            Verdict::Healthy if !roll.absent.is_empty() => {
                Unsure(if reports_get_through(observations) { Absent } else { Soaking })
            }
            verdict => verdict,
        };
        let sagging = Sagging::count(version, watch, observations);
        let (verdict, overdue) = self.allow_for_waiting(now, is_due, strict, sagging, weigh);
        // Waiting settles neither restarts that may be the version's, nor a stage with no boat left to speak.
        let lacks_witnesses = restarters.need_company() || strict.all_but_the_mute_accuse();
        let needs_boats = evidence.included == 0
            || self.unscored.need_company()
            || verdict == Unsure(Suspect) && lacks_witnesses && strict.is_sick();
        // After a restart, the boats that have not been heard again may be just the sick ones, or those whose scores
        // would show the sickness.
        let gathering = evidence.staged.boats + left < evidence.included && evidence.outside > 0
            || evidence.others.boats < evidence.outside.div_ceil(2).min(FEWEST_CANARIES);
        let second_look =
            if may_promote && is_close { watch.soak().min(SECOND_LOOK) } else { Duration::ZERO };
        let is_too_close = self.close.lasted(is_close && verdict == Verdict::Healthy, now) < second_look;
        let have_lost = scores.iter().any(Comparisons::have_lost);
        let is_held = are_low || have_lost || verdict == Unsure(Weather);
        let is_turning = self.may_weather_be_turning(now, watch, strict, is_held);
        self.others.are_needed |= is_turning || is_lower;
        let accusers = sifted.as_deref().unwrap_or(observations);
        // A boat that restarts is given as long to speak for the version as a silent one.
        let checked = checked && !strict.rests_on_the_mute();
        let verdict = match self.confirmed(now, verdict, firm, accusers, watch, checked) {
            Verdict::Healthy if is_turning && may_promote && evidence.outside > 0 => Unsure(Soaking),
            Verdict::Healthy if is_too_close || gathering && looked < watch.soak().min(FLOODED) => {
                Unsure(Soaking)
            }
            Unsure(Suspect | Soaking) if overdue || needs_boats => Unsure(Inconclusive),
            Unsure(Absent | Lower) if overdue && widening == Widening::Possible => Unsure(Inconclusive),
            verdict => verdict,
        };
        // One boat alone could feign a storm and then keep silent, so it is waited for only until the doubt has lasted.
        let passes = verdict == Verdict::Healthy && may_promote && evidence.outside > usize::from(has_lasted);
        let awaits_others = self.others.are_awaited(now, passes);
        let verdict = if awaits_others { Unsure(Soaking) } else { verdict };

        let alert = self.alerts(now, verdict, is_due, overdue, widening);
        self.were_lower = verdict == Unsure(Lower) || self.were_lower && verdict != Verdict::Healthy;
        let p_value = strict.p_value();
        if verdict == Unsure(Absent) {
            evidence.awaited = roll.absent.into_iter().take(NAMED).collect();
        } else if awaits_others {
            evidence.awaited = self.others.asking.clone();
        }
        self.called = [&self.lookout.asking[..], &roll.asking, &self.others.asking].concat();
        Finding { verdict, alert, p_value, evidence }
    }

    /// Other boats that are not heard may be restarting too, or have no power at all. So it takes a restart of a staged
    /// boat after half of them have been heard for long enough to count theirs.
    fn do_staged_boats_restart_alone(
        &mut self,
        now: Time,
        outside: usize,
        observations: &[Observation],
    ) -> bool {
        let is_heard = |it: &&Observation| it.heard == Heard::Lately && it.report.is_some();
        let heard = observations.iter().filter(|it| it.membership == Membership::Outside).filter(is_heard);
        let heard_for = self.others_heard.lasted(heard.count() * 2 >= outside, now);
        let restarters =
            observations.iter().filter(|it| it.is_staged() && it.restarting == Restarting::FromTheStart);
        restarters.filter_map(|it| it.since_restart).any(|ago| ago + FLOODED <= heard_for)
    }

    /// With all the other boats, and after a change in the weather also with those whose scores are fresh.
    fn compare(
        &mut self,
        now: Time,
        version: Version,
        watch: Watch,
        observations: &[Observation],
    ) -> Vec<Comparisons> {
        self.others.are_needed |= most_have_risen(version, watch, observations);
        self.others.look(now, watch, observations);
        let fresh = self.others.without_old_scores(now, observations);
        fresh
            .as_deref()
            .into_iter()
            .chain([observations])
            .map(|it| Comparisons::of(version, watch, it))
            .collect()
    }

    /// Whether the two groups' scores may be of different weather: a storm has just begun, or it or lower scores have
    /// only just ceased to hold the stage.
    fn may_weather_be_turning(&mut self, now: Time, watch: Watch, rules: Rules, is_held: bool) -> bool {
        let (wait, is_storm) = (watch.soak().min(CLEARING), rules.others_are_in_a_storm());
        if is_held {
            self.comparable_at = Some(now + wait);
        }
        self.storm.lasted(is_storm, now) < wait && is_storm || Some(now) < self.comparable_at
    }

    /// Whether the doubt has lasted, or wants more boats and cannot have them.
    fn alerts(
        &mut self,
        now: Time,
        verdict: Verdict,
        is_due: bool,
        overdue: bool,
        widening: Widening,
    ) -> bool {
        // A late soak is no news to an operator who signs the stages.
        let is_late = (is_due || self.undecided.since.is_some()) && widening != Widening::Manual;
        let is_undecided = matches!(verdict, Unsure(doubt) if doubt != Soaking || is_late);
        let wants_boats =
            verdict == Unsure(Inconclusive) || overdue && matches!(verdict, Unsure(Absent | Lower));
        self.alerted_before &= verdict != Verdict::Healthy;
        self.undecided.lasted(is_undecided, now) >= LASTING
            || self.alerted_before
            || verdict == Unsure(FleetWideDrop)
            || wants_boats && widening != Widening::Possible
    }

    /// The verdict, and whether the stage's own boats should have settled it by now.
    fn allow_for_waiting(
        &mut self,
        now: Time,
        is_due: bool,
        strict: Rules,
        sagging: Sagging,
        weigh: impl Fn(Rules) -> Verdict,
    ) -> (Verdict, bool) {
        // Judged without the leniency that waiting brings, or the wait would begin again once it had paid off.
        let at_once = weigh(strict);
        // A version that looks sick by turns is stalled too, or one boat could put off every verdict by wavering.
        // A soak that only seems unfinished, because shore hears nobody, is not.
        let is_stalled = matches!(at_once, Verdict::Sick | Unsure(Suspect | Absent | Lower))
            || at_once == Unsure(Soaking) && strict.is_short_handed(sagging) && strict.verdict() == at_once;
        let overdue = self.stalled.lasted(is_due && is_stalled, now) >= FLOODED;
        self.accused = (at_once == Unsure(Suspect) || strict.evidence.silent > 0) && strict.silence_matters();
        (if overdue { weigh(Rules { overdue, ..strict }) } else { at_once }, overdue)
    }

    /// A version is sick only once it has looked so for a while, on the word of the same boats.
    fn confirmed(
        &mut self,
        now: Time,
        verdict: Verdict,
        firm: &Evidence,
        observations: &[Observation],
        watch: Watch,
        checked: bool,
    ) -> Verdict {
        if matches!(verdict, Unsure(Weather | FleetWideDrop)) {
            self.clear_at = Some(now + CLEARING);
        }
        if verdict != Verdict::Sick {
            self.accusation = None;
            return verdict;
        }
        let standing = self.accusation.take().filter(|accusation| accusation.stands(observations));
        let accusation = standing.unwrap_or_else(|| Accusation::new(now, firm, observations));
        let accusation = self.accusation.insert(accusation);
        let is_unheard_storm =
            now - accusation.since >= FLOODED && accusation.began_in_a_storm(now, observations);
        if is_unheard_storm || have_all_lost_alike(watch, observations) {
            self.clear_at = Some(now + CLEARING);
        }
        // A storm that every boat is still in has not begun to clear.
        let is_clearing =
            Some(now) < self.clear_at && [firm.staged, firm.others].iter().any(|it| it.unhealthy < it.boats);
        let confirm = CONFIRM.min(watch.soak() / 2);
        let wait = if accusation.is_repeated(now, watch, confirm, observations) && checked {
            confirm
        } else {
            FLOODED
        };
        if now - accusation.since < wait || is_clearing { Unsure(Confirming) } else { verdict }
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Since(Option<Time>);

impl Since {
    /// How long something has held at every look.
    pub fn lasted(&mut self, holds: bool, now: Time) -> Duration {
        self.0 = holds.then(|| self.0.unwrap_or(now));
        self.0.map_or(Duration::ZERO, |since| now - since)
    }
}

/// Like [`Since`], but a break shorter than [`LULL`] does not set it back.
#[derive(Clone, Copy, Default)]
struct Spell {
    since: Option<Time>,
    lull: Since,
}

impl Spell {
    fn lasted(&mut self, holds: bool, now: Time) -> Duration {
        if self.lull.lasted(!holds, now) >= LULL {
            self.since = None;
        }
        if holds { now - *self.since.get_or_insert(now) } else { Duration::ZERO }
    }
}
