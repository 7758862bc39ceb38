//! What the reports say about a staged version, boiled down to counts of boats.
//!
//! Each boat has one vote, however loud its numbers. Boats inside and outside the stage are counted by the same
//! rule, and those whose bad news is still on its way dilute both sides alike.

use std::time::Duration;

use driftnet_release::{BoatId, Health, Score, State, Version, Watch};
use serde::{Deserialize, Serialize};

use crate::{Heard, LATELY, Restarting};

/// Boats named in the evidence, of each kind.
pub(crate) const NAMED: usize = 32;
/// The fewest boats whose scores can stand in for another's missing baseline: a tenth of them is then one liar.
const FEWEST_PEERS: usize = 10;

/// What shore knows of one boat on the roster.
#[derive(Clone, Copy)]
pub struct Observation {
    pub boat: BoatId,
    pub membership: Membership,
    pub heard: Heard,
    /// How long ago that was.
    pub quiet: Duration,
    /// From its latest report.
    pub report: Option<(State, Health)>,
    /// The last score that it reported before it knew of the version's first stage.
    pub score_before: Option<Score>,
    /// It has said that it is unhealthy since before any stage included it.
    pub unhealthy_already: bool,
    pub restarting: Restarting,
    /// How often it has restarted on the version, up to a few, unless it did so as often before.
    pub restarts: usize,
    /// How long ago shore heard of the latest.
    pub since_restart: Option<Duration>,
    /// Its `health` command cannot be run.
    pub cannot_score: bool,
    /// Shore has asked it for a report, and had none.
    pub silent: bool,
    /// It runs a newer version, and so has nothing to say of this one.
    pub has_left: bool,
}

impl Observation {
    /// It is unhealthy by its own report, or because it keeps restarting.
    pub(crate) fn is_unhealthy(&self) -> bool {
        self.restarting != Restarting::No
            || self.report.is_some_and(|(state, health)| health.is_unhealthy(&state))
    }

    pub(crate) fn is_staged(&self) -> bool {
        self.membership != Membership::Outside && !self.has_left
    }

    pub(crate) fn runs(&self, version: Version) -> bool {
        self.report.is_some_and(|(state, _)| state.running == Some(version))
    }

    /// When it was last heard, it had run the version for a whole soak.
    pub(crate) fn has_covered(&self, version: Version, watch: Watch) -> bool {
        self.runs(version) && self.report.is_some_and(|(_, health)| health.watched_s >= watch.soak_s)
    }

    /// Other boats' scores can show that one without a baseline has fallen, but not that it has not.
    fn has_soaked(&self, version: Version, watch: Watch) -> bool {
        let is_telling = |(_, health): (State, Health)| {
            health.score.is_some() && health.baseline.is_some() && !watch.is_sagging(&health)
        };
        self.is_in_touch() && self.has_covered(version, watch) && self.report.is_some_and(is_telling)
    }

    fn is_in_touch(&self) -> bool {
        self.heard == Heard::Lately && !self.silent
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// No stage includes it.
    Outside,
    /// The widest stage added it, and so its soak is the one that is waited for.
    Newcomer,
    /// It is of the first stage, and there has been a wider one.
    Canary,
    /// It is of a stage between those two.
    Earlier,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    /// The boats that a stage includes and those that none does, whether or not they have been heard from.
    pub included: usize,
    pub outside: usize,
    /// The boats in the stage. Those that would not load the version are unhealthy.
    pub staged: Group,
    /// The boats on older versions.
    pub others: Group,
    /// Staged boats that became unhealthy during their own soak.
    pub unhealthy_in_soak: usize,
    pub refused: usize,
    pub restarting: usize,
    /// Staged boats that were not unhealthy when last heard, and do not answer.
    pub silent: usize,
    /// Staged boats that have reported a whole soak, or are unhealthy.
    pub answered: usize,
    /// Boats of earlier stages that have been through their own soak, how many of them are unhealthy now, and how many
    /// of those fell only after it.
    pub proven: usize,
    pub proven_unhealthy: usize,
    pub proven_fell_later: usize,
    /// The boats of the first stage, once there is a wider one, and how many of them are proven and unhealthy.
    pub canaries: usize,
    pub canaries_unhealthy: usize,
    /// Staged boats that are unhealthy and have not switched yet, so that the version is not to blame.
    pub unhealthy_before: usize,
    /// Staged boats that are unhealthy on the version, and were before it came to them.
    pub unhealthy_already: usize,
    /// The boats that the widest stage added, and how many of them have answered.
    pub newcomers: usize,
    pub soaked: usize,
    /// Some of the staged boats that are unhealthy, and some of those that shore is waiting for.
    pub unhealthy: Vec<BoatId>,
    pub awaited: Vec<BoatId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// Only those that have been heard from.
    pub boats: usize,
    pub unhealthy: usize,
    /// Medians, for people.
    pub score: Option<Score>,
    pub baseline: Option<Score>,
}

impl Evidence {
    pub fn gather(version: Version, watch: Watch, observations: &[Observation]) -> Self {
        let outside =
            observations.iter().filter(|observation| observation.membership == Membership::Outside).count();
        let mut evidence = Self { included: observations.len() - outside, outside, ..Self::default() };
        let floor = floor(watch, earlier_scores(version, observations), observations.len());
        let alarms_last = LATELY.saturating_add(age_of_accusations(observations));
        let (mut staged, mut others) = (Vec::new(), Vec::new());
        for observation in observations {
            let is_outside = observation.membership == Membership::Outside;
            let outlasts = is_outside && observation.quiet < alarms_last;
            let report = observation.report.filter(|_| observation.heard != Heard::Never || outlasts);
            let low =
                report.is_some_and(|(_, it)| it.baseline.is_none() && it.score.is_some() && it.score < floor);
            let fell = |health: Health| health.fell_at_s.is_some() || low;
            let unhealthy = report.is_some_and(|(_, health)| {
                health.trial == Some(version) && fell(health) || observation.restarting != Restarting::No
            });
            if is_outside {
                // A boat that is unhealthy keeps saying so. Once it has stopped, it cannot make a storm of a sick
                // version, unless the accusers stopped with it.
                let report = report.filter(|_| !unhealthy || outlasts);
                report.inspect(|_| evidence.others.count(unhealthy));
                others.extend(report.map(|(_, health)| health));
                continue;
            }
            let blamed = report
                .is_some_and(|report| evidence.count_staged(version, watch, observation, report, unhealthy));
            let answered = blamed || observation.has_left || observation.has_soaked(version, watch);
            evidence.count_answer(observation, answered);
            let is_silent = observation.silent && !blamed;
            evidence.silent += usize::from(is_silent);
            let on_version = report.filter(|(state, _)| state.running == Some(version) && !is_silent);
            staged.extend(on_version.map(|(_, health)| health));
        }
        evidence.staged.describe(&staged);
        evidence.others.describe(&others);
        evidence
    }

    /// Returns whether it counts against the version.
    fn count_staged(
        &mut self,
        version: Version,
        watch: Watch,
        observation: &Observation,
        (state, health): (State, Health),
        unhealthy: bool,
    ) -> bool {
        let (runs, refused) = (state.running == Some(version), state.refused == Some(version));
        // A boat that keeps restarting may seldom get as far as to say what it runs.
        let restarting = observation.restarting != Restarting::No && (runs || state.running.is_none());
        let blamed = refused || restarting || runs && unhealthy;
        // A boat without a baseline has no checkpoint, so this may not be its first soak.
        let fell_early =
            health.baseline.and(health.fell_at_s).is_some_and(|at| (1..=watch.soak_s).contains(&at));
        let in_soak = blamed && (refused || fell_early || observation.restarting == Restarting::FromTheStart);
        // A fall that outlasts a restart may not accuse the version, but it still tells of the weather.
        let fell_later = health.fell_at_s > Some(watch.soak_s) || health.is_carried_over();
        let has_been_through = health.watched_s >= watch.soak_s || fell_later;
        let proven = observation.membership != Membership::Newcomer && runs && has_been_through;

        self.staged.count(blamed);
        self.unhealthy_in_soak += usize::from(in_soak);
        self.refused += usize::from(refused);
        self.restarting += usize::from(restarting);
        self.proven += usize::from(proven);
        self.proven_unhealthy += usize::from(proven && blamed);
        self.canaries_unhealthy +=
            usize::from(proven && blamed && observation.membership == Membership::Canary);
        self.proven_fell_later += usize::from(proven && blamed && (fell_later || !in_soak));
        self.unhealthy_before += usize::from(unhealthy && !blamed);
        self.unhealthy_already += usize::from(unhealthy && runs && observation.unhealthy_already);
        if blamed {
            name(&mut self.unhealthy, observation.boat);
        }
        blamed
    }

    fn count_answer(&mut self, observation: &Observation, answered: bool) {
        let is_new = observation.membership == Membership::Newcomer;
        self.answered += usize::from(answered);
        self.canaries += usize::from(observation.membership == Membership::Canary);
        self.newcomers += usize::from(is_new);
        self.soaked += usize::from(is_new && answered);
        if !answered {
            name(&mut self.awaited, observation.boat);
        }
    }
}

impl Group {
    fn count(&mut self, unhealthy: bool) {
        self.boats += 1;
        self.unhealthy += usize::from(unhealthy);
    }

    fn describe(&mut self, healths: &[Health]) {
        self.score = quantile(healths.iter().filter_map(|health| health.score).collect(), 2);
        self.baseline = quantile(healths.iter().filter_map(|health| health.baseline).collect(), 2);
    }
}

/// How many staged boats fell in a soak that began after most of the others had ended theirs.
pub(crate) fn fell_in_a_late_soak(version: Version, watch: Watch, observations: &[Observation]) -> usize {
    let running = observations.iter().filter(|it| it.is_staged() && it.runs(version));
    let healths = running.filter_map(|it| it.report).map(|(_, health)| health);
    let fell = healths.clone().filter(|it| it.fell_at_s.is_some_and(|at| (1..=watch.soak_s).contains(&at)));
    let usual = fell.clone().next().and_then(|_| median(healths.map(|it| it.watched_s)));
    fell.filter(|it| Some(it.watched_s.saturating_add(watch.soak_s)) <= usual).count()
}

/// The staged boats that are in touch and have run the version for a soak, but score too little to have soaked.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sagging {
    pub staged: usize,
    pub newcomers: usize,
}

impl Sagging {
    pub fn count(version: Version, watch: Watch, observations: &[Observation]) -> Self {
        let sags = |it: &&Observation| {
            let is_low = it.report.is_some_and(|(_, health)| watch.is_sagging(&health));
            is_low && it.is_in_touch() && it.has_covered(version, watch) && !it.is_unhealthy()
        };
        let boats = || observations.iter().filter(|it| it.is_staged()).filter(sags);
        let newcomers = boats().filter(|it| it.membership == Membership::Newcomer).count();
        Self { staged: boats().count(), newcomers }
    }
}

/// How long ago the middle one of the staged boats that are unhealthy said so.
fn age_of_accusations(observations: &[Observation]) -> Duration {
    let accusers =
        observations.iter().filter(|it| it.is_staged() && it.heard != Heard::Never && it.is_unhealthy());
    median(accusers.map(|it| it.quiet)).unwrap_or_default()
}

/// Of an even number, the lower of the two in the middle.
pub(crate) fn median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}

/// What the boats scored on older versions.
fn earlier_scores(version: Version, observations: &[Observation]) -> Vec<Score> {
    let earlier = |(state, health): (State, Health)| match health.baseline {
        Some(baseline) if health.trial == Some(version) => Some(baseline),
        _ => health.score.filter(|_| state.running < Some(version)),
    };
    let heard = observations.iter().filter(|observation| observation.heard != Heard::Never);
    heard.filter_map(|observation| earlier(observation.report?)).collect()
}

/// A boat that never scored an older version, or has lost its disk, has no baseline. It is unhealthy if it scores a
/// drop below what nine boats in ten scored on older versions. One boat's word is not enough for that.
fn floor(watch: Watch, earlier: Vec<Score>, fleet: usize) -> Option<Score> {
    let enough = earlier.len() >= (fleet / 2).clamp(2, FEWEST_PEERS);
    Some(Score::new(quantile(earlier, 10).filter(|_| enough)?.value() - watch.drop.value()))
}

/// The score that one in `parts` lies below.
fn quantile(mut scores: Vec<Score>, parts: usize) -> Option<Score> {
    let rank = scores.len() / parts;
    (!scores.is_empty()).then(|| *scores.select_nth_unstable(rank).1)
}

fn name(list: &mut Vec<BoatId>, boat: BoatId) {
    list.extend((list.len() < NAMED).then_some(boat));
}
