//! What a story can be made of. Times are seconds from the first stage, and boats are numbered along shore's tour.

use std::ops::Range;

use super::window::Window;

pub const NEVER: i32 = 1 << 28;
pub const ALWAYS: Range<i32> = -NEVER..NEVER;

#[derive(Clone, Debug)]
pub struct Story {
    pub boats: usize,
    pub stages: Vec<f64>,
    pub release: Release,
    /// The releases that follow it.
    pub later: Vec<Release>,
    pub scores: Scores,
    pub storms: Vec<Storm>,
    /// Each boat feels every storm more or less than the rest, by up to this share.
    pub unevenness: f64,
    /// Boats that hear nothing from shore for a while, and are not heard.
    pub outages: Vec<(Who, Range<i32>)>,
    pub absences: Vec<(Who, Absence, Range<i32>)>,
    /// How long it takes the crew to restart a boat that a release has killed.
    pub repair_s: i32,
    pub power_cuts: Option<PowerCuts>,
    /// Boats that the operator restarts in an orderly way, and when.
    pub restarts: (Who, Vec<i32>),
    /// How long `health` fails after any start.
    pub boot_s: i32,
    /// About how long `check` runs before a boat first switches to a release. No sample counts meanwhile.
    pub check_s: f64,
    /// When `may_switch` says yes, if the boats have it.
    pub window: Option<Window>,
    /// No boat gets a release that is published in one of these until it has ended.
    pub delivery_pauses: Vec<Range<i32>>,
    /// No boat moves forward in these, whatever its window says.
    pub switch_pauses: Vec<Range<i32>>,
    /// Moments at which crews cut the power of each boat that is staged for a release and cannot take it.
    pub power_cycles: Vec<i32>,
    /// How much longer the operator waits for each release, because of such hindrances.
    pub hindered_s: i32,
    /// Boats that are put on hold or revoked, and when.
    pub excused: (Who, i32),
    /// Moments at which shore restarts, and forgets every report.
    pub shore_restarts: Vec<i32>,
    pub liars: (Who, Lie),
    /// Boats whose only relay is captured.
    pub relay: (Who, Relay),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Who {
    #[default]
    Nobody,
    All,
    /// So many neighbours. Two islands of one size in a story are the same boats.
    Island(usize),
    Scattered(usize),
    /// Up to so many boats of the first stage.
    Canaries(usize),
    NotCanaries,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Release {
    /// The row of the table that counts it.
    pub kind: &'static str,
    /// Whether the right verdict is a recall.
    pub is_sick: bool,
    pub harm: Harm,
    pub harmed: Who,
    pub onset: Onset,
    /// Whether a fall shows in the second metric, and not in the score.
    pub lowers_second_metric: bool,
    pub orders: Orders,
    pub squall: Option<Squall>,
}

/// A storm over the whole sea, which follows a release's rollback if most boats have to revert.
#[derive(Clone, Copy, Debug)]
pub struct Squall {
    pub after_s: i32,
    pub lasts_s: i32,
    pub depth: f64,
    pub ramp_s: f64,
}

/// What the operator does with a release.
#[derive(Clone, Copy, Debug, Default)]
pub struct Orders {
    /// The rollout begins so long after the last one has ended, or for a quick fix so long after it began.
    pub waits_s: i32,
    pub is_quick_fix: bool,
    /// Whether its only stage is for every boat.
    pub is_straight: bool,
    /// Whether its only stage is for one boat.
    pub is_trial: bool,
    pub pins: usize,
    /// With a gate, how long the operator takes to promote a healthy stage.
    pub gate_s: Option<i32>,
    pub hold_back_percent: Option<f64>,
    pub watches_second_metric: bool,
    /// The operator rolls it back, good or sick, so long after its first stage.
    pub rolls_back_after_s: Option<i32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Absence {
    Off,
    /// On `hold`: the boat takes no newer version.
    Held,
    /// Off, and not yet known to shore.
    Unenrolled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Harm {
    #[default]
    None,
    LowersScore(f64),
    /// With this probability at each run.
    FailsHealth(f64),
    DoesNotLoad,
    CrashesAfter(i32),
    KillsAfter(i32),
}

/// When a lower score is felt. Crashes may begin at an age too.
#[derive(Clone, Copy, Debug, Default)]
pub enum Onset {
    #[default]
    AtOnce,
    /// So long after the boat first switched.
    AtAge(i32),
    /// So long after each load, like a leak.
    AtUptime(i32),
    /// At one moment on every boat, like nightfall.
    AtTime(i32),
    /// Little by little, over this long.
    Creeping(i32),
}

/// How boats score, whatever they run.
#[derive(Clone, Copy, Debug)]
pub struct Scores {
    /// The standard deviation of one sample, which follows Student's t with three degrees if it has heavy tails.
    pub noise: f64,
    pub has_heavy_tails: bool,
    /// The standard deviation of each boat's own slow wander, and its time constant.
    pub wander: f64,
    pub wander_s: f64,
    /// Each boat's usual score lies up to this far below the best.
    pub spread: f64,
    /// How much more than the rest the canaries always score.
    pub canaries_lead: f64,
    /// The time constant with which a score follows a change of model.
    pub memory_s: f64,
    /// Scores are 0.25 lower for this long after each load.
    pub cold_s: i32,
    /// The probability that a run of `health` fails.
    pub failures: f64,
    pub every_s: i32,
    /// How long before the first stage the boats were switched on.
    pub history_s: i32,
}

#[derive(Clone, Debug)]
pub struct Storm {
    pub during: Range<i32>,
    /// A lucky spell has a negative depth.
    pub depth: f64,
    /// How long it takes to build up and to die down.
    pub ramp_s: f64,
    /// How much later it reaches the far side of the sea than the near one.
    pub crossing_s: f64,
    /// As a share of the sea's width. `None` is everywhere.
    pub radius: Option<f64>,
    pub over: Who,
}

#[derive(Clone, Debug)]
pub struct PowerCuts {
    /// The mean time between one boat's cuts.
    pub every_s: f64,
    pub during: Range<i32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Lie {
    /// Scores 0 once it runs the release.
    #[default]
    Ambush,
    /// Scores 0 from this moment, on any version.
    SlanderFrom(i32),
    /// Scores 1 once it runs the release.
    Flatter,
}

/// What a captured relay passes on to shore.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Relay {
    /// Nothing, once the first stage is signed.
    #[default]
    DropsAll,
    /// Nothing from a boat that has switched, as if the release had killed it. The relay signs that it lost them, too.
    DropsStaged,
    /// Only the reports that accuse: of staged boats that have done worse than most, and of others that have not.
    PicksAccusers,
    /// Everything but the reports of other boats that have done worse than most.
    HidesFallenControls,
}

impl Story {
    /// A good release in fair weather.
    pub fn calm(kind: &'static str, boats: usize) -> Self {
        // Small fleets take the stages that an operator would give them, and the rest the command's default.
        let stages = match boats {
            3 => vec![50.0, 100.0],
            12 => vec![25.0, 100.0],
            30 => vec![30.0, 100.0],
            _ => vec![3.0, 25.0, 100.0],
        };
        let scores = Scores {
            noise: 0.02,
            has_heavy_tails: false,
            wander: 0.0,
            wander_s: 60.0,
            spread: 0.0,
            canaries_lead: 0.0,
            memory_s: 0.0,
            cold_s: 0,
            failures: 0.0,
            every_s: 10,
            history_s: 120,
        };
        Self {
            boats,
            stages,
            release: Release { kind, ..Release::default() },
            later: Vec::new(),
            scores,
            storms: Vec::new(),
            unevenness: 0.0,
            outages: Vec::new(),
            absences: Vec::new(),
            repair_s: NEVER,
            power_cuts: None,
            restarts: (Who::Nobody, Vec::new()),
            boot_s: 0,
            check_s: 0.0,
            window: None,
            delivery_pauses: Vec::new(),
            switch_pauses: Vec::new(),
            power_cycles: Vec::new(),
            hindered_s: 0,
            excused: (Who::Nobody, NEVER),
            shore_restarts: Vec::new(),
            liars: Default::default(),
            relay: Default::default(),
        }
    }

    pub fn releases(&self) -> impl Iterator<Item = &Release> {
        std::iter::once(&self.release).chain(&self.later)
    }

    pub fn nth(&self, release: usize) -> &Release {
        release.checked_sub(1).map_or(&self.release, |later| &self.later[later])
    }

    /// How many metrics `health` prints.
    pub fn metrics(&self) -> usize {
        1 + usize::from(self.releases().any(|it| it.orders.watches_second_metric))
    }

    pub fn stages_of(&self, release: usize) -> &[f64] {
        match self.nth(release).orders {
            Orders { is_trial: true, .. } => &[0.001],
            Orders { is_straight: true, .. } => &[100.0],
            _ => &self.stages,
        }
    }

    pub fn sicken(&mut self, harm: Harm, harmed: Who) {
        self.release = Release { is_sick: true, harm, harmed, ..self.release };
    }
}

impl Squall {
    pub fn after(self, rollback_at: i32) -> Storm {
        let start = rollback_at + self.after_s;
        Storm { ramp_s: self.ramp_s, ..Storm::sudden(start..start + self.lasts_s, self.depth) }
    }
}

impl Storm {
    /// From 0 to 1, on the near side of the sea.
    pub fn strength(&self, time: f64) -> f64 {
        let inside_s = (time - f64::from(self.during.start) + 1.0).min(f64::from(self.during.end) - time);
        (inside_s / (self.ramp_s + 1.0)).clamp(0.0, 1.0)
    }

    /// One that comes and goes at once, over the whole sea.
    pub fn sudden(during: Range<i32>, depth: f64) -> Self {
        Self { during, depth, ramp_s: 0.0, crossing_s: 0.0, radius: None, over: Who::All }
    }
}
