//! Healthy, sick, or not enough evidence.
//!
//! Are more of the staged boats down than chance explains, given how many of the others are? That is Fisher's
//! exact test. It is looked at every second, so it uses the Haybittle-Peto boundary: a strict level for every
//! look during the soak, and a milder one at its end. The minimum effect size is each boat's own, in
//! [`Gauge`](crate::Gauge). journal/18 has the error rates.
//!
//! Whatever the test says, nothing is sick without a [`quorum`]. It goes by the boats that the stage includes,
//! so no timing or loss of reports can lower it. Two boats are a quorum of three, but may be two liars, so a
//! rollout that is free to do so first stages one more boat to settle it.

use std::time::Duration;

use driftnet_release::Watch;
use serde::{Deserialize, Serialize};

use super::{Evidence, one_boat_wider};
use crate::{Time, time::seconds};

const DURING_SOAK: f64 = 0.001;
const AFTER_SOAK: f64 = 0.005;
/// So many staged boats that say they are down are not believed, as long as they are under one in `FORGIVEN`.
const LIARS: usize = 2;
const FORGIVEN: usize = 4;
pub const FEWEST_CANARIES: usize = LIARS * FORGIVEN + 1;
/// One newcomer in this many may be silent. Over twice the 5% of boats that may be captured.
const SILENT: usize = 6;
/// With nobody left to compare with, one boat in this many may be down: the 5% that may be captured.
const USUALLY_DOWN: usize = 20;
/// With one staged boat in this many down, whatever the cause, a bad version could be hiding among them.
const STORM: usize = 4;
/// A stage of a fifth of the fleet is the last word before 100%. In a small fleet it has too few of an island's
/// boats for any test, so there it is enough that one staged boat in 25 is down, and no other at all.
const LAST_WORD: usize = 5;
const ISLAND: usize = 25;
/// Only a healthy version goes to more than this percent of the fleet.
const IN_DOUBT: f64 = 50.0;
/// A sick verdict must stand for two samples, so that a storm's first victims are not taken for the version's.
const CONFIRM: Duration = seconds(20);
/// Time for a report that was swallowed to be missed, shouted, and carried home. A guess; see journal/34.
const SHOUTED: Duration = seconds(240);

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
    /// More staged boats are down than others, though not so many that it proves anything.
    Suspect,
    /// The same, and the soak is over; or one of a handful of canaries stays silent. Only a wider stage can tell more.
    Inconclusive,
    /// Two of three or four canaries stay down. Either they lie or the rest do, and one more boat will tell.
    Split,
    /// Many boats are down, on old and new versions alike.
    Weather,
    /// It looks sick, and will be rolled back if it stays so.
    Confirming,
    /// Scores fell with no boat left to compare with. The operator must decide.
    FleetWideDrop,
}

impl Verdict {
    /// Whether the version may go on to this share of the fleet.
    pub fn allows(self, percent: f64) -> bool {
        self == Self::Healthy || self == Self::NotEnoughEvidence(Doubt::Inconclusive) && percent <= IN_DOUBT
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub verdict: Verdict,
    /// The chance of this many staged boats being down, if the version made no difference.
    pub p_value: f64,
    pub evidence: Evidence,
}

/// What the judge must know besides the reports.
#[derive(Clone, Copy)]
pub struct Footing {
    /// Some of the other boats have just confirmed that they are well.
    pub checked: bool,
    /// Shore may sign a wider stage by itself.
    pub may_widen: bool,
}

/// Judges one version.
#[derive(Default)]
pub struct Judge {
    began_at: Option<Time>,
    sick_since: Option<Time>,
    accused_since: Option<Time>,
    short_handed_since: Option<Time>,
}

impl Judge {
    pub fn look(&mut self, now: Time, watch: Watch, evidence: Evidence, footing: Footing) -> Finding {
        let short_handed = lasted(&mut self.short_handed_since, is_short_handed(&evidence), now) >= SHOUTED;
        let (verdict, p_value) =
            weigh(evidence.clone(), short_handed, footing.may_widen && is_split(&evidence));
        let looked = lasted(&mut self.began_at, true, now);
        let sick = lasted(&mut self.sick_since, verdict == Verdict::Sick, now);
        // Not since the split, or a third boat could put off both verdicts for ever by changing its word.
        let is_accused =
            evidence.staged.down >= LIARS && verdict != Verdict::NotEnoughEvidence(Doubt::Weather);
        let accused = lasted(&mut self.accused_since, is_accused, now);
        let confirm = if footing.checked { CONFIRM.min(watch.soak() / 2) } else { SHOUTED };
        // After a restart, the boats that have not been heard again may be just the sick ones.
        let gathering = evidence.staged.boats < evidence.included && evidence.outside > 0;
        let doubt = match verdict {
            Verdict::Sick if sick < confirm => Some(Doubt::Confirming),
            Verdict::NotEnoughEvidence(Doubt::Split) if accused < SHOUTED => Some(Doubt::Suspect),
            Verdict::Healthy | Verdict::NotEnoughEvidence(Doubt::Inconclusive)
                if gathering && looked < watch.soak().min(SHOUTED) =>
            {
                Some(Doubt::Soaking)
            }
            _ => None,
        };
        Finding { verdict: doubt.map_or(verdict, Verdict::NotEnoughEvidence), p_value, evidence }
    }
}

/// How long something has held at every look.
fn lasted(since: &mut Option<Time>, holds: bool, now: Time) -> Duration {
    *since = holds.then(|| since.unwrap_or(now));
    since.map_or(Duration::ZERO, |since| now - since)
}

/// Most of a handful of newcomers have soaked. The rest may be captured, and never speak.
fn is_short_handed(&Evidence { newcomers, soaked, .. }: &Evidence) -> bool {
    newcomers < FEWEST_CANARIES && soaked * 2 > newcomers && (1..=LIARS).contains(&(newcomers - soaked))
}

/// No more have fallen than may be liars, those that are up do not outnumber them, and the stage has room to grow.
fn is_split(&Evidence { staged, down_already, included, outside, .. }: &Evidence) -> bool {
    let has_room = one_boat_wider(included + outside, included) <= IN_DOUBT;
    let disagree = (LIARS..included).contains(&staged.down) && included <= 2 * LIARS;
    disagree && staged.down - down_already <= LIARS && has_room
}

/// The fewest boats that can recall a version: one more than the liars, or most of a smaller stage. So one boat
/// never can, unless the operator has made it the only witness.
fn quorum(included: usize) -> usize {
    LIARS.min(included / 2) + 1
}

/// How many are down, of how many.
#[derive(Clone, Copy)]
struct Tally(usize, usize);

/// `short_handed` ends the soak without its last reports, and so never as healthy.
fn weigh(mut evidence: Evidence, short_handed: bool, split: bool) -> (Verdict, f64) {
    // Liars can drop the reports of the other canaries, so silence must not take away the margin against them.
    if evidence.included >= FEWEST_CANARIES {
        evidence.staged.boats = evidence.staged.boats.max(FEWEST_CANARIES);
    }
    let Evidence { staged, others, newcomers, soaked, down_already, .. } = evidence;
    let excused = if newcomers >= FEWEST_CANARIES { LIARS.max(newcomers / SILENT) } else { 0 };
    let soak_over = soaked + excused >= newcomers || short_handed;
    let level = if soak_over { AFTER_SOAK } else { DURING_SOAK };

    let alone = others.boats < FEWEST_CANARIES && others.boats * 2 <= staged.boats;
    let usual = Tally(staged.boats / USUALLY_DOWN, staged.boats);
    let others = if alone { usual } else { Tally(others.down, others.boats) };
    let staged = Tally(staged.down, staged.boats);
    let quorate = staged.0 >= quorum(evidence.included);
    let worse = quorate && staged.is_worse(others, level);
    let Tally(down, boats) = staged.believed();
    // Boats that are down on any version fall into a stage by chance. Only the test allows for that.
    let fell = down.saturating_sub(down_already);
    let island =
        soak_over && boats * LAST_WORD >= boats + others.1 && others.0 == 0 && fell * ISLAND >= boats.max(1);
    let sick = if alone { is_sick_in_last_soak(&evidence, usual, soak_over) } else { worse || island };
    let suspect = Tally(fell, boats).stands_out(others);
    let weather = down * STORM > boats && others.0 * 2 * STORM > others.1;
    let verdict = match () {
        () if split && (sick || suspect && !weather) => Verdict::NotEnoughEvidence(Doubt::Split),
        () if sick && quorate => Verdict::Sick,
        () if worse => Verdict::NotEnoughEvidence(Doubt::FleetWideDrop),
        () if weather => Verdict::NotEnoughEvidence(Doubt::Weather),
        () if suspect && soak_over || short_handed => Verdict::NotEnoughEvidence(Doubt::Inconclusive),
        () if suspect => Verdict::NotEnoughEvidence(Doubt::Suspect),
        () if !soak_over => Verdict::NotEnoughEvidence(Doubt::Soaking),
        () => Verdict::Healthy,
    };
    (verdict, fisher(staged.believed(), others))
}

/// No boat is left on an old version, but some have run the new one much longer than the rest. Weather fells
/// both kinds alike, so it is the version if either kind is worse off. A fall during a boat's soak counts however
/// late shore hears of it.
fn is_sick_in_last_soak(evidence: &Evidence, usual: Tally, soak_over: bool) -> bool {
    let Evidence { staged, down_in_soak, down_before, proven, proven_down, .. } = *evidence;
    let many_fell = Tally(down_in_soak, staged.boats).is_worse(usual, DURING_SOAK);
    if proven < FEWEST_CANARIES {
        return many_fell;
    }
    let (old_hands, rest) =
        (Tally(proven_down, proven), Tally(staged.down + down_before - proven_down, staged.boats - proven));
    !soak_over && old_hands.is_worse(rest, DURING_SOAK) || many_fell && rest.is_worse(old_hands, DURING_SOAK)
}

impl Tally {
    fn believed(self) -> Self {
        let Self(down, boats) = self;
        Self(down.saturating_sub(LIARS.min(boats.saturating_sub(1) / FORGIVEN)), boats)
    }

    /// More are down than the others' rate explains, by two standard deviations of such a count. Without that
    /// margin, liars spread over the whole fleet hold up every stage that has a few more than its share of them.
    fn stands_out(self, others: Self) -> bool {
        let expected = (others.0 * self.1) as f64 / others.1.max(1) as f64;
        self.0 as f64 > expected + 2.0 * expected.sqrt()
    }

    fn is_worse(self, others: Self, level: f64) -> bool {
        // A handful of boats can never reach the level. Then all of them down but the liars, and no other, has to do.
        let honest = Self(self.1, self.1).believed();
        let plainest = || fisher(honest.believed(), Self(0, others.1));
        self.believed().0 > 0 && others.1 > 0 && fisher(self.believed(), others) <= level.max(plainest())
    }
}

/// The chance that the first group has at least so many of all the boats that are down.
fn fisher(Tally(down, boats): Tally, Tally(others_down, others): Tally) -> f64 {
    if down == 0 {
        return 1.0;
    }
    let mut ln_factorial = vec![0.0];
    (1..=boats + others).for_each(|n| ln_factorial.push(ln_factorial[n - 1] + (n as f64).ln()));
    let ln_choose = |n: usize, k: usize| ln_factorial[n] - ln_factorial[k] - ln_factorial[n - k];
    let all_down = down + others_down;
    let ways = |k| ln_choose(boats, k) + ln_choose(others, all_down - k);
    (down..=boats.min(all_down)).map(|k| (ways(k) - ln_choose(boats + others, all_down)).exp()).sum()
}

#[cfg(test)]
mod tests {
    use super::{Tally, fisher};

    #[test]
    fn fisher_agrees_with_the_lady_tasting_tea() {
        assert!((fisher(Tally(4, 4), Tally(0, 4)) - 1.0 / 70.0).abs() < 1e-12);
        assert!((fisher(Tally(3, 4), Tally(1, 4)) - 17.0 / 70.0).abs() < 1e-12);
    }
}
