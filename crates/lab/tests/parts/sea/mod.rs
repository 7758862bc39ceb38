//! A whole shore and 200 boats with real logbooks, on a radio with no delay. The test plays the detectors and the weather.

#![allow(dead_code, reason = "each test file uses its own share")]

mod boat;

use std::collections::BTreeSet;

use driftnet_lab::seed::{Dice, dice};
use driftnet_node::Time;
use driftnet_release::{BoatId, Version};
use driftnet_shore::*;

pub use self::boat::{Boat, Reading};
pub use crate::shore_alone::*;

pub const FAIR: f64 = 0.95;
pub const LULL: f64 = 0.85;
pub const STORM: f64 = 0.70;
pub const SICK: f64 = 0.50;
pub const MINUTE: u64 = 60;

/// A plan whose first stage has nine canaries.
pub const NINE_CANARIES: &[f64] = &[4.5, 25.0, 100.0];

pub struct Sea {
    pub shore: ShoreAlone,
    boats: Vec<Boat>,
    dice: Dice,
    /// When each boat last had power.
    on_the_air: Vec<Time>,
    /// These boats hear shore, and their reports are lost.
    pub unheard: BTreeSet<u16>,
    /// These boats run, and are cut off both ways.
    pub away: BTreeSet<u16>,
    /// These boats have no power, which their neighbours notice.
    pub dead: BTreeSet<u16>,
    /// These boats lose power every 12 s, and so never score.
    pub restarting: BTreeSet<u16>,
    /// The new version does not load on these boats.
    pub refusing: BTreeSet<u16>,
    pub on_hold: BTreeSet<u16>,
}

pub fn well(_: &Boat) -> f64 {
    FAIR
}

pub fn storm(_: &Boat) -> f64 {
    STORM
}

/// Each boat scores the first on the factory's version, and the second on the new.
pub fn scores(on_old: f64, on_new: f64) -> impl Fn(&Boat) -> f64 + Copy {
    move |boat| if boat.is_new() { on_new } else { on_old }
}

/// The new version sickens the boats that pass the test. A liar's reports are the same.
pub fn sick(test: impl Fn(u16) -> bool + Copy) -> impl Fn(&Boat) -> f64 + Copy {
    move |boat| if boat.is_new() && test(boat.id) { SICK } else { FAIR }
}

/// These boats score badly on any version.
pub fn down(boats: &[u16]) -> impl Fn(&Boat) -> f64 + Copy {
    move |boat| if boats.contains(&boat.id) { SICK } else { FAIR }
}

pub fn all_but(boats: &[u16]) -> BTreeSet<u16> {
    (1..=BOATS).filter(|boat| !boats.contains(boat)).collect()
}

pub fn set(boats: &[u16]) -> BTreeSet<u16> {
    boats.iter().copied().collect()
}

pub fn plan(stages: &[f64]) -> Plan {
    Plan { stages: stages.into(), ..Plan::default() }
}

pub fn gated(stages: &[f64]) -> Plan {
    Plan { gate: true, ..plan(stages) }
}

pub fn names(boats: &[u16]) -> Vec<String> {
    boats.iter().map(|boat| format!("boat{boat}")).collect()
}

impl Sea {
    /// Every boat has had each of these scores for so many minutes.
    pub fn after(weather: &[(f64, u64)]) -> Self {
        let shore = ShoreAlone::new();
        let boats = (1..=BOATS).map(|id| Boat::new(id, shore.time())).collect();
        let (unheard, away, dead, restarting, refusing, on_hold) = Default::default();
        let dice = dice(1, "scores", 0);
        let mut sea = Self {
            shore,
            boats,
            dice,
            on_the_air: vec![Time(0); BOATS.into()],
            unheard,
            away,
            dead,
            restarting,
            refusing,
            on_hold,
        };
        for &(score, minutes) in weather {
            sea.sail(minutes * MINUTE, |_| score);
        }
        sea
    }

    pub fn calm() -> Self {
        Self::after(&[(FAIR, 6)])
    }

    /// In fair weather, with the first stage just signed.
    pub fn rolling_out(plan: Plan) -> Self {
        Self::calm().begin(plan)
    }

    /// A good version has passed every stage of the plan.
    pub fn complete(plan: Plan) -> Self {
        let mut sea = Self::rolling_out(plan);
        sea.sail_until(30 * MINUTE, well, Self::is_complete).expect("a good rollout ends");
        sea
    }

    pub fn begin(mut self, plan: Plan) -> Self {
        self.order(Order::Begin(NEW, plan));
        self.shore.wait(2);
        self
    }

    #[track_caller]
    pub fn order(&mut self, order: Order) {
        assert_eq!(self.shore.order(order), Some(Ok(())));
    }

    pub fn stage(&mut self, version: Version, percent: f64) {
        self.order(Order::Stage(Staging {
            version,
            percent,
            watch: Watch::default(),
            picks: Picks::default(),
            named: None,
        }));
    }

    pub fn sail<R: Into<Reading>>(&mut self, seconds: u64, health: impl Fn(&Boat) -> R) {
        self.sail_until(seconds, health, |_| false);
    }

    /// Returns how long it took, unless the time ran out.
    pub fn sail_until<R: Into<Reading>>(
        &mut self,
        most_s: u64,
        health: impl Fn(&Boat) -> R,
        is_done: impl Fn(&Self) -> bool,
    ) -> Option<u64> {
        (1..=most_s).find(|_| {
            self.second(&|boat| health(boat).into());
            is_done(self)
        })
    }

    /// Whether shore recalls the new version within this time.
    pub fn recalls<R: Into<Reading>>(&mut self, most_s: u64, health: impl Fn(&Boat) -> R) -> bool {
        self.sail_until(most_s, health, Self::is_recalled).is_some()
    }

    /// Whether a stage of this share, or a wider one, is signed within this time.
    pub fn reaches<R: Into<Reading>>(
        &mut self,
        percent: f64,
        most_s: u64,
        health: impl Fn(&Boat) -> R,
    ) -> bool {
        self.sail_until(most_s, health, |sea| sea.percent() >= percent).is_some()
    }

    fn second(&mut self, health: &dyn Fn(&Boat) -> Reading) {
        self.shore.pass_a_second();
        for boat in (1..=BOATS).filter(|boat| !self.dead.contains(boat)) {
            self.on_the_air[usize::from(boat) - 1] = self.shore.time();
        }
        let mut boats = std::mem::take(&mut self.boats);
        let mut dice = std::mem::replace(&mut self.dice, dice(0, "", 0));
        let mut reports = Vec::new();
        for boat in boats.iter_mut().filter(|boat| !self.dead.contains(&boat.id)) {
            reports.extend(boat.live_a_second(self, health, &mut dice));
        }
        (self.boats, self.dice) = (boats, dice);
        let is_lost = |boat: &BoatId| self.unheard.contains(&boat.0) || self.away.contains(&boat.0);
        reports.retain(|report| !is_lost(&report.boat));
        if !reports.is_empty() {
            self.shore.meet_a_boat();
        }
        for report in reports {
            self.shore.deliver(report.sign(&key(report.boat.0), &FLEET.trust));
        }
    }

    fn last_on_the_air(&self, boat: u16) -> Time {
        self.on_the_air[usize::from(boat) - 1]
    }

    pub fn boat(&mut self, id: u16) -> &mut Boat {
        &mut self.boats[usize::from(id) - 1]
    }

    /// Each of these boats loses power, and starts again at once.
    pub fn restart_boats(&mut self, boats: impl IntoIterator<Item = u16>) {
        let now = self.shore.time();
        boats.into_iter().for_each(|id| self.boat(id).crash(now));
    }

    pub fn running(&self, version: Version) -> Vec<u16> {
        self.boats.iter().filter(|boat| boat.running == version).map(|boat| boat.id).collect()
    }

    /// The boats of the stage that was signed at this place in the order.
    pub fn cohort(&self, stage: usize) -> Vec<u16> {
        self.shore.cohorts[stage].1.iter().map(|boat| boat.0).collect()
    }

    pub fn canaries(&self) -> Vec<u16> {
        self.cohort(0)
    }

    pub fn percent(&self) -> f64 {
        self.shore.percent()
    }

    pub fn is_recalled(&self) -> bool {
        self.shore.is_rolled_back()
    }

    pub fn is_complete(&self) -> bool {
        self.shore.has_logged(|action| *action == AuditAction::Ended(Ending::Complete))
    }

    pub fn trial(&self) -> TrialView {
        self.shore.view().trial.expect("a version is on trial")
    }

    pub fn finding(&self) -> Finding {
        self.trial().finding.expect("shore has judged it")
    }

    /// Whether status shows an alert about the version on trial, and the audit log has one too.
    pub fn alerts(&self) -> bool {
        self.shore.view().trial.and_then(|trial| trial.finding).is_some_and(|it| it.alert)
            && self.has_alerted()
    }

    pub fn has_alerted(&self) -> bool {
        self.shore.has_logged(|action| matches!(action, AuditAction::Judged { finding, .. } if finding.alert))
    }

    /// The last verdicts in the audit log, for the message of a test that fails.
    pub fn story(&self) -> String {
        let lines = self.shore.view().audit.into_iter().filter_map(|entry| match entry.action {
            AuditAction::Judged { percent, finding } => Some(format!(
                "{} s, version {} at {percent}%: {:?}, alert {}. {}\n",
                entry.unix_s, entry.version, finding.verdict, finding.alert, finding.reason
            )),
            _ => None,
        });
        let lines: Vec<_> = lines.collect();
        format!(
            "at {} s\n{}",
            self.shore.time().0 / 1_000_000,
            lines[lines.len().saturating_sub(8)..].concat()
        )
    }
}

/// As `assert!`, and tells what shore has made of the story so far.
macro_rules! check {
    ($sea:ident, $holds:expr $(, $case:expr)?) => {
        assert!($holds, "{} {:?}, {}", stringify!($holds), ($(&$case,)?), $sea.story())
    };
}
pub(crate) use check;
