//! Which boats' word a recall may rest on. A recall cannot be undone, so any other word only makes for doubt.
//!
//! A boat's word is not enough if it is old, if its fall may have come from a revert or a restart, if it has only come
//! down to where the canaries began, or if all that ails it is restarts that the version has not been shown to cause.

use std::time::Duration;

use driftnet_base::{Time, seconds};
use driftnet_release::{BoatId, Health, Score, State, Watch};

use crate::{
    Evidence, Heard, Membership, Observation, Restarting,
    evidence::median,
    promotion::spread,
    rules::{LIARS, STAGED_IN_STORM, liars},
    tally::Tally,
    verdict::{FLOODED, Since},
};

/// The restarts that show a boat to have caught them from the version, once earlier boats keep restarting.
const CAUGHT: usize = 2;

/// The accusers that are asked to say so again.
const ASKED: usize = 6;
/// Time for every score that a boat's reported one is the mean of to be new, and for the report to arrive.
const ALL_NEW: Duration = seconds(100);

impl Observation {
    /// Of a boat that has been counted against the version. With no baseline, shore alone can tell that it is well again.
    fn accuses(&self) -> bool {
        self.is_unhealthy() || self.report.is_some_and(|(_, it)| it.baseline.is_none() && it.score.is_some())
    }

    /// All of its reported score is newer than an accusation that has lasted this long.
    fn is_newer_than(&self, accused_for: Duration) -> bool {
        self.quiet.saturating_add(ALL_NEW) <= accused_for
    }
}

/// The boats that made a version look sick. Detectors that are cold one after another never add up to a recall.
pub(crate) struct Accusation {
    pub since: Time,
    /// The one that had been heard last comes first.
    boats: Vec<BoatId>,
    /// Those of the first few that have not reported since.
    pub unconfirmed: Vec<BoatId>,
}

impl Accusation {
    pub fn new(now: Time, firm: &Evidence, observations: &[Observation]) -> Self {
        let mut accusers: Vec<_> =
            observations.iter().filter(|it| firm.unhealthy.contains(&it.boat)).collect();
        accusers.sort_by_key(|it| it.quiet);
        Self { since: now, boats: accusers.iter().map(|it| it.boat).collect(), unconfirmed: Vec::new() }
    }

    /// At least half of them accuse it still.
    pub fn stands(&self, observations: &[Observation]) -> bool {
        let still = observations.iter().filter(|it| self.boats.contains(&it.boat) && it.accuses());
        still.count() * 2 >= self.boats.len()
    }

    /// Some staged boats had fallen before they switched, and so tell of a storm. That is the last word on the weather
    /// until a few of the other boats have said since the accusation that they are well.
    pub fn began_in_a_storm(&self, now: Time, observations: &[Observation]) -> bool {
        let fell_first = |it: &&Observation| {
            let is_early = |(_, it): (State, Health)| it.fell_at_s == Some(0) && !it.is_carried_over();
            it.report.is_some_and(is_early) && !it.unhealthy_already
        };
        let staged = || observations.iter().filter(|it| it.is_staged());
        let early = Tally::new(staged().filter(fell_first).count(), staged().count());
        let others = || observations.iter().filter(|it| it.membership == Membership::Outside && !it.has_left);
        let well = others().filter(|it| it.quiet < now - self.since && !it.is_unhealthy());
        early.unhealthy > liars(early.boats).max(1)
            && early.exceeds_one_in(STAGED_IN_STORM)
            && well.count() < others().count().div_ceil(2).min(LIARS + 1)
    }

    /// At least half of those that are asked have reported since, and have scored low for most of the time to `confirm`.
    pub fn is_repeated(
        &mut self,
        now: Time,
        watch: Watch,
        confirm: Duration,
        observations: &[Observation],
    ) -> bool {
        // By the boat's own clock, since its word that it is well again may be slow to come.
        let may_be_cold = |(_, health): (State, Health)| {
            let in_soak = health.fell_at_s.filter(|at| (1..=watch.soak_s).contains(at));
            let low_for = in_soak.and_then(|at| health.watched_s.checked_sub(at));
            low_for.is_some_and(|low_for| seconds(low_for.into()) < confirm * 3 / 4)
        };
        let has_repeated = |it: &Observation| {
            let is_lasting = it.restarting != Restarting::No || !it.report.is_some_and(may_be_cold);
            it.quiet < now - self.since && it.accuses() && is_lasting
        };
        let asked = &self.boats[..self.boats.len().min(ASKED)];
        let unconfirmed = observations.iter().filter(|it| asked.contains(&it.boat) && !has_repeated(it));
        self.unconfirmed = unconfirmed.map(|it| it.boat).collect();
        self.unconfirmed.len() * 2 <= asked.len()
    }
}

/// The other boats score a drop less than before the first stage, and the accusers have not lost a drop more than they.
/// So it is the weather, though only the accusers' baselines were high enough to show it.
pub(crate) fn have_all_lost_alike(watch: Watch, observations: &[Observation]) -> bool {
    let loss = |it: &Observation| Some(Score::new(it.score_before?.value() - it.report?.1.score?.value()));
    let heard = || observations.iter().filter(|it| it.heard == Heard::Lately);
    let others = || heard().filter(|it| it.membership == Membership::Outside).filter_map(loss);
    // Scores do not explain a refusal or restarts.
    let has_only_fallen = |it: &Observation| {
        it.restarting == Restarting::No && it.report.is_some_and(|(it, _)| it.refused.is_none())
    };
    let accusers = heard().filter(|it| it.is_staged() && it.is_unhealthy());
    let own = median(accusers.map(|it| loss(it).filter(|_| has_only_fallen(it)).unwrap_or(Score::new(1.0))));
    let are_alike = |(own, theirs)| theirs > watch.drop && !watch.is_drop(own, theirs);
    others().count() > LIARS && own.zip(median(others())).is_some_and(are_alike)
}

/// The staged boats that have kept restarting since the version came to them.
#[derive(Default)]
pub(crate) struct Restarters {
    earlier: (usize, usize),
    newcomers: (usize, usize),
    /// Newcomers that have begun to.
    caught: usize,
}

impl Restarters {
    pub fn count(observations: &[Observation]) -> Self {
        let mut count = Self::default();
        for observation in observations.iter().filter(|it| it.is_staged()) {
            let is_new = observation.membership == Membership::Newcomer;
            let (restarting, boats) = if is_new { &mut count.newcomers } else { &mut count.earlier };
            let keeps_on = observation.restarting == Restarting::FromTheStart;
            *restarting += usize::from(keeps_on);
            *boats += 1;
            count.caught += usize::from(is_new && (observation.restarts >= CAUGHT || keeps_on));
        }
        count
    }

    /// Only the last boats to be staged restart, so it takes more boats to tell whether the version does it.
    pub fn need_company(&self) -> bool {
        self.newcomers.0 > 0 && self.earlier.0 == 0
    }

    /// The boats that came later restart too, at half the rate or more; or shore has none to add.
    pub fn blame_the_version(&self, none_to_add: bool) -> bool {
        let ((restarting, earlier), (_, newcomers)) = (self.earlier, self.newcomers);
        let has_spread =
            restarting > 0 && self.caught > 0 && 2 * self.caught * earlier >= restarting * newcomers;
        has_spread || none_to_add && self.need_company()
    }
}

/// Whether the canaries can show, at 100%, that no storm has returned. A canary whose baseline is a storm's raises no
/// alarm in the next one, so it takes their scores, and those must be newer than the accusation.
#[derive(Default)]
pub(crate) struct Lookout {
    accused: Since,
    accused_for: Duration,
    is_fair: bool,
    /// The most that the canaries have scored.
    best: Option<Score>,
    /// Those whose scores are wanted.
    pub asking: Vec<BoatId>,
}

impl Lookout {
    pub fn look(&mut self, now: Time, watch: Watch, is_accused: bool, observations: &[Observation]) {
        self.accused_for = self.accused.lasted(is_accused, now);
        self.is_fair = self.sees_fair_weather(watch, observations);
    }

    /// They score as they did, no less than the accusers used to, and far more than those do now.
    fn sees_fair_weather(&mut self, watch: Watch, observations: &[Observation]) -> bool {
        let is_last = observations.iter().all(|it| it.membership != Membership::Outside);
        let canaries = || observations.iter().filter(|it| is_last && it.membership == Membership::Canary);
        let score = |it: &Observation| it.report?.1.score;
        self.best = self.best.max(median(canaries().filter_map(score)));
        let accused = self.accused_for;
        let is_fresh = |it: &&Observation| it.is_newer_than(accused);
        let unheard = canaries().filter(|it| accused >= ALL_NEW && !it.has_left && !is_fresh(it));
        self.asking = unheard.map(|it| it.boat).take(2 * ASKED).collect();
        let fresh: Vec<_> = canaries().filter(is_fresh).filter_map(score).collect();
        if fresh.len() * 2 <= canaries().count().min(2 * ASKED) {
            return false;
        }
        let accusers = || observations.iter().filter(|it| it.is_unhealthy());
        let were: Vec<_> = accusers().filter_map(|it| it.report?.1.baseline).collect();
        let spread = |scores: &[Score]| spread(&Vec::from_iter(scores.iter().map(|it| it.value())));
        let scores = [
            self.best,
            median(were.iter().copied()),
            median(fresh.iter().copied()),
            median(accusers().filter_map(score)),
        ];
        let [Some(best), Some(usual), Some(level), Some(low)] = scores else { return false };
        let far = watch.drop.value() + spread(&were).max(spread(&fresh));
        !watch.is_drop(best.max(usual), level) && level.value() - low.value() > far
    }

    /// How low the weather may be with no alarm from the canaries, once no boat is left outside to compare with. That is
    /// the middle baseline of those that are well. But a boat that switched in a storm reports its usual score for one.
    /// So if most are below theirs it goes by their scores, and until those are fresh it may be any.
    fn storm_level(&self, watch: Watch, observations: &[Observation]) -> Option<Score> {
        if self.is_fair || observations.iter().any(|it| it.membership == Membership::Outside) {
            return None;
        }
        let canaries = || observations.iter().filter(|it| it.membership == Membership::Canary);
        let well = || canaries().filter(|it| !it.is_unhealthy());
        let low = || well().filter(|it| it.report.is_some_and(|(_, health)| watch.is_sagging(&health)));
        if low().count() * 2 <= canaries().count() {
            return median(well().filter_map(|it| it.report?.1.baseline));
        }
        let is_telling = |it: &Observation| it.is_newer_than(self.accused_for) || self.accused_for >= FLOODED;
        median(low().filter_map(|it| if is_telling(it) { it.report?.1.score } else { Some(Score::new(0.0)) }))
    }
}

/// The same fleet without the word that is not enough for a recall. `None` if there is no such word.
pub(crate) fn sift(
    watch: Watch,
    observations: &[Observation],
    restarts_count: bool,
    lookout: &Lookout,
) -> Option<Vec<Observation>> {
    let is_accuser = |it: &Observation| it.is_staged() && it.is_unhealthy();
    let canaries = observations.iter().any(is_accuser).then(|| lookout.storm_level(watch, observations))?;
    let falls_short = |it: &Observation| {
        let has_levelled = |health| canaries.is_some_and(|level| has_come_down_to(level, health, watch));
        let is_weak = |(_, health): (State, Health)| health.is_carried_over() || has_levelled(health);
        it.heard != Heard::Lately || it.report.is_some_and(is_weak)
    };
    let mut sifted = None;
    for (place, it) in observations.iter().enumerate().filter(|(_, it)| is_accuser(it)) {
        let counts = restarts_count && it.restarting == Restarting::FromTheStart && it.heard == Heard::Lately;
        let restarting = if counts { it.restarting } else { Restarting::No };
        let report = if falls_short(it) { it.report.map(withdrawn) } else { it.report };
        if (restarting, report) != (it.restarting, it.report) {
            // One that never lasts until it has a score counts on neither side.
            let is_mute = restarting != it.restarting && report.is_none_or(|(_, it)| it.score.is_none());
            sifted.get_or_insert_with(|| observations.to_vec())[place] =
                Observation { restarting, report, silent: it.silent || is_mute, ..*it };
        }
    }
    sifted
}

/// It neither accuses the version nor vouches for it.
fn withdrawn((state, health): (State, Health)) -> (State, Health) {
    (State { refused: None, ..state }, Health { score: None, fell_at_s: None, ..health })
}

/// A baseline may rise until its boat switches. So if the canaries switched in bad weather, and it returns, only the
/// later boats fall, and only to about where the canaries began. Boats differ, so that is as far below it as they
/// were above.
fn has_come_down_to(canaries: Score, health: Health, watch: Watch) -> bool {
    health.baseline.zip(health.score).is_some_and(|(baseline, score)| {
        watch.is_drop(baseline, canaries)
            && canaries.value() - score.value() <= baseline.value() - canaries.value()
    })
}
