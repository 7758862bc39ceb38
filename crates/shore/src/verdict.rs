//! Healthy, sick, or not enough evidence.
//!
//! The [`Rules`] weigh one moment's evidence. The [`Judge`] adds time: a version must stay sick to be recalled,
//! doubt that stays asks for a few more boats, and doubt that lasts alerts the operator.

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::Watch;
use serde::{Deserialize, Serialize};

use crate::{Evidence, rules::Rules};

/// A sick verdict must stand for two samples, so that a storm's first victims are not taken for the version's.
const CONFIRM: Duration = seconds(20);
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
    sick: Since,
    /// The stage's own boats should have settled it by now, and have not.
    stalled: Spell,
    /// It has had no verdict though one was due, here or at the stage that this one widens.
    undecided: Spell,
    /// After a storm, no version is called sick before this.
    clear_at: Option<Time>,
    /// Enough boats are unhealthy that the verdict may turn on which of the rest are silent.
    accused: bool,
}

impl Judge {
    /// The judge of a stage that adds a few boats to this one. The doubt is no younger for that.
    pub fn widened(&self) -> Self {
        Self { undecided: self.undecided, ..Self::default() }
    }

    /// Whether shore should find out which of the staged boats are silent.
    pub fn needs_answers(&self) -> bool {
        self.accused
    }

    pub fn look(
        &mut self,
        now: Time,
        watch: Watch,
        evidence: Evidence,
        circumstances: Circumstances,
    ) -> Finding {
        use {Doubt::*, Verdict::NotEnoughEvidence as Unsure};

        let Circumstances { checked, widening } = circumstances;
        let looked = self.began.lasted(true, now);
        let is_due = evidence.soaked > 0 || looked >= watch.soak();
        let has_lasted = self.undecided.since.is_some_and(|since| now - since >= LASTING);
        // Judged without the leniency that waiting brings, or the wait would begin again once it had paid off.
        let strict = Rules { evidence: &evidence, widening, overdue: false, has_lasted };
        let at_once = strict.verdict();
        // A version that looks sick by turns is stalled too, or one boat could put off every verdict by wavering.
        let is_stalled = matches!(at_once, Verdict::Sick | Unsure(Suspect))
            || at_once == Unsure(Soaking) && strict.is_short_handed();
        let overdue = self.stalled.lasted(is_due && is_stalled, now) >= FLOODED;
        self.accused = (at_once == Unsure(Suspect) || evidence.silent > 0) && strict.silence_matters();

        let verdict = if overdue { Rules { overdue, ..strict }.verdict() } else { at_once };
        if matches!(verdict, Unsure(Weather | FleetWideDrop)) {
            self.clear_at = Some(now + CLEARING);
        }
        let sick = self.sick.lasted(verdict == Verdict::Sick, now);
        let confirm = if checked { CONFIRM.min(watch.soak() / 2) } else { FLOODED };
        // After a restart, the boats that have not been heard again may be just the sick ones.
        let gathering = evidence.staged.boats < evidence.included && evidence.outside > 0;
        let verdict = match verdict {
            Verdict::Sick if sick < confirm || Some(now) < self.clear_at => Unsure(Confirming),
            Verdict::Healthy if gathering && looked < watch.soak().min(FLOODED) => Unsure(Soaking),
            Unsure(Suspect | Soaking) if overdue => Unsure(Inconclusive),
            verdict => verdict,
        };

        // A late soak is no news to an operator who signs the stages.
        let is_late = (is_due || self.undecided.since.is_some()) && widening != Widening::Manual;
        let is_undecided = matches!(verdict, Unsure(doubt) if doubt != Soaking || is_late);
        let alert = self.undecided.lasted(is_undecided, now) >= LASTING
            || verdict == Unsure(FleetWideDrop)
            || verdict == Unsure(Inconclusive) && widening != Widening::Possible;
        Finding { verdict, alert, p_value: strict.p_value(), evidence }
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
